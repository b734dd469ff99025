//! A cluster from `up` to its end.

use std::fs;

use rustix::process::Signal;

use crate::harness::{Site, eventually};

const MARKETPLACE: &[u8] = include_bytes!("../../../../examples/marketplace/marketplace.wasm");

#[test]
fn a_first_trade_happens_once_and_survives_a_restart() {
    let site = Site::new();
    let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    fs::write(site.path("marketplace.wasm"), MARKETPLACE).unwrap();
    site.expect(0, "deploy marketplace.wasm");
    site.expect(0, "call marketplace.create_player alice 100 sword sharp");
    site.expect(0, "put {bob}/coins 100");

    let trade = "call marketplace.trade alice bob sword 30";
    let first = site.json(0, &format!("{trade} --id order-1"));
    assert_eq!(site.json(0, &format!("{trade} --id order-1")), first);
    assert!(site.expect(3, trade).err.contains("no such item"));
    site.expect_error("up --dir shop", "in use by another process");
    site.expect_error("node --dir shop --name rep-0-0", "in use by another process");
    assert!(up.stop(Signal::INT) && site.ports_are_free());

    site.expect_error("up --dir shop --partitions 3", "made with --partitions 2");
    let up = site.up("up --dir shop");
    assert_eq!(site.expect(0, "get {alice}/coins").out, "130\n");
    let bob = site.expect(0, "get --prefix {bob}/").out;
    let cells: Vec<_> = bob.split_whitespace().collect();
    assert_eq!(cells, ["{bob}/coins", "70", "{bob}/i/sword", "sharp"]);
    site.expect(0, "delete {bob}/i/sword");
    site.expect(7, "get {bob}/i/sword");
    site.expect(0, "verify");

    // Not even killing `up` leaves a node behind.
    up.stop(Signal::KILL);
    eventually(|| site.ports_are_free());
}

#[test]
fn the_front_door_outlives_nodes_and_a_wiped_replica_is_brought_back_by_hand() {
    let site = Site::new();
    let up = site.up("up --dir shop --port PORT");
    site.expect(0, "put k before");
    site.signal("seq-0-0", Signal::STOP);
    site.signal("rep-0-1", Signal::KILL);

    site.expect(0, "put k after --timeout 60");
    assert_eq!(site.node("seq-0-0")["serving"], false);
    assert_eq!(site.node("rep-0-1")["reachable"], false);
    assert_eq!(site.json(8, "verify")["verified"], false);

    fs::remove_dir_all(site.path("shop/rep-0-1")).unwrap();
    let replica = site.spawn("node --dir shop --name rep-0-1");
    eventually(|| site.node("rep-0-1")["serving"] == true);
    site.expect(0, "verify");

    assert!(replica.stop(Signal::TERM));
    assert!(up.stop(Signal::TERM) && site.ports_are_free());
}
