//! What an operator does about bad code or a hostile token, also while a partition is down.

use std::{fs, io::Write, thread, time::Duration};

use lockstep_model::{NodeId, PartitionId, Zone};
use rustix::process::{Signal, kill_process};
use serde_json::json;

use crate::{
    harness::eventually,
    secure_shop::{Shop, ask},
};

/// A module that has none of the marketplace's procedures: `(func (export "p") (param i32))`.
const BAD_BUILD: &[u8] = b"\0asm\x01\0\0\0\x01\x05\x01\x60\x01\x7f\0\x03\x02\x01\0\x07\x05\x01\x01p\0\0\x0a\x04\x01\x02\0\x0b";

fn open_shop(partitions: u16) -> Shop {
    let shop = Shop::open(partitions);
    fs::write(shop.site.path("bad.wasm"), BAD_BUILD).unwrap();
    shop
}

/// A call of `marketplace.view` that involves only this partition.
fn view_on(shop: &Shop, partition: PartitionId) -> String {
    let mut names = (0..).map(|number| format!("p{number}"));
    let is_there =
        |name: &String| shop.cluster.topology().partition_of(name.as_bytes()) == partition;
    let player = names.find(is_there).unwrap();
    format!("call marketplace.view {player} --read {{{player}}}/coins")
}

#[track_caller]
fn expect_reason(shop: &Shop, exit_code: i32, line: &str, reason: &str) {
    assert_eq!(shop.site.json(exit_code, line)["reason"]["code"], reason, "lockstep {line}");
}

fn modules_and_tokens_are_managed_without(dead: PartitionId) {
    let shop = open_shop(2);
    let site = &shop.site;
    let token = shop.token("hostile", "--role application --allow marketplace.*");
    let [view, view_on_dead] = [PartitionId(1 - dead.0), dead].map(|at| view_on(&shop, at));
    let replicas = Zone::ALL.map(|zone| NodeId::Replica(dead, zone).to_string());
    replicas.iter().for_each(|name| site.signal(name, Signal::KILL));
    // Once the sequencers have noticed, they refuse whatever needs the dead partition.
    eventually(|| site.command(&view_on_dead).output().unwrap().status.code() == Some(4));

    site.expect(0, "deploy marketplace bad.wasm");
    expect_reason(&shop, 3, &view, "unknown_procedure");
    site.expect(0, "rollback marketplace");
    site.expect(0, &format!("{view} --token-file hostile"));

    site.expect(0, "disable marketplace.view");
    expect_reason(&shop, 3, &view, "procedure_disabled");
    site.expect(0, "enable marketplace.view");
    site.expect(0, &view);
    site.expect(0, "disable marketplace.inventory");

    site.expect(0, "token revoke hostile");
    assert!(
        site.expect(4, &format!("{view} --token-file hostile")).err.contains("unauthenticated")
    );
    shop.token("successor", "--role application --allow marketplace.*");
    let listed = site.json(0, "modules")["modules"].clone();
    assert_eq!((&listed[0]["version"], &listed[0]["disabled"]), (&json!(6), &json!(["inventory"])));

    eventually(|| replicas.iter().all(|name| site.has_ended(name)));
    let _returned =
        replicas.each_ref().map(|name| site.spawn(&format!("node --dir shop --name {name}")));
    replicas.iter().for_each(|name| site.await_serving(name));
    site.expect(0, "verify");

    // With the other partition gone, every answer now comes from the catalog of the one that returned.
    eventually(|| site.command(&view_on_dead).output().unwrap().status.success());
    for zone in Zone::ALL {
        site.signal(&NodeId::Replica(PartitionId(1 - dead.0), zone).to_string(), Signal::KILL);
    }
    eventually(|| site.command(&view).output().unwrap().status.code() == Some(4));
    assert_eq!(site.json(0, "modules")["modules"], listed);
    site.expect(0, &format!("{view_on_dead} --token-file successor"));
    assert_eq!(site.json(0, "token revoke successor")["version"], 4);
    assert_eq!(shop.https(&replicas[0], &token, "GET /v1/status"), 401);
}

#[test]
fn modules_and_tokens_are_managed_while_partition_0_is_down() {
    modules_and_tokens_are_managed_without(PartitionId(0));
}

#[test]
fn modules_and_tokens_are_managed_while_partition_1_is_down() {
    modules_and_tokens_are_managed_without(PartitionId(1));
}

#[test]
fn a_roll_back_and_a_disabled_procedure_outlive_a_restart_and_mistakes_are_explained() {
    let mut shop = open_shop(1);
    let site = &shop.site;
    let good = site.json(0, "modules")["modules"][0].clone();
    expect_reason(&shop, 3, "rollback marketplace", "version_unavailable");
    for line in ["rollback market", "disable market.view", "enable marketplace.veiw"] {
        expect_reason(&shop, 4, line, "not_deployed");
    }
    assert!(site.expect(4, "disable marketplace.veiw").err.contains("it has buy, cancel"));
    expect_reason(&shop, 4, "disable marketplace", "invalid");

    for _ in 0..2 {
        assert_eq!(site.json(0, "disable marketplace.view")["modules"][0]["version"], 2);
    }
    let bad = site.json(0, "deploy marketplace bad.wasm")["modules"][0].clone();
    let earlier =
        json!([{"version": 2, "digest": good["digest"], "size_bytes": good["size_bytes"]}]);
    assert_eq!((&bad["restorable"], &bad["size_bytes"]), (&earlier, &json!(BAD_BUILD.len())));

    assert!(shop.up.stop(Signal::INT));
    shop.up = shop.site.up("up --dir shop");
    let site = &shop.site;
    assert_eq!(site.json(0, "rollback marketplace")["modules"][0]["digest"], good["digest"]);
    expect_reason(&shop, 3, "rollback marketplace", "version_unavailable");
    site.expect(0, "call marketplace.transfer ann bob 1");
    expect_reason(&shop, 3, "call marketplace.view ann", "procedure_disabled");

    // A procedure that the current code lacks can still be enabled.
    site.expect(0, "rollback marketplace --to 3");
    site.expect(0, "enable marketplace.view");
    site.expect(0, "verify");
}

#[test]
fn changes_that_were_held_on_their_way_beyond_their_timeout_are_refused() {
    let shop = Shop::open(1);
    shop.token("game", "--role read-only");
    let held = |line: &str| {
        ask(shop.connect_tls("seq-0-0").unwrap(), &shop.root, &format!("{line}?sent_after_ms=0"))
    };
    // This changes nothing, and is refused once the log is 10 s old.
    eventually(|| held("POST /v1/procedures/marketplace.trade/enable") == 422);
    assert_eq!(held("POST /v1/procedures/marketplace.trade/disable"), 422);
    assert_eq!(held("DELETE /v1/tokens/game"), 422);
    // A time of day would never be too old.
    let ahead = "DELETE /v1/tokens/game?sent_after_ms=1700000000000";
    assert_eq!(ask(shop.connect_tls("seq-0-0").unwrap(), &shop.root, ahead), 400);
    shop.site.expect(0, "get {ann}/coins --token-file game");
    shop.site.expect(0, "token revoke game");
}

#[test]
fn a_revocation_that_waits_at_a_paused_sequencer_does_not_end_a_later_token_of_that_name() {
    let shop = Shop::open(1);
    let site = &shop.site;
    shop.token("game", "--role read-only");
    let pid = site.pid("seq-0-2");
    let mut stream = shop.connect_tls("seq-0-2").unwrap();
    stream.flush().unwrap();
    stream.sock.set_read_timeout(None).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    let root = shop.root.clone();
    let held = thread::spawn(move || ask(stream, &root, "DELETE /v1/tokens/game"));
    // A change to the tokens is tried for 10 s.
    thread::sleep(Duration::from_secs(11));
    site.expect(0, "token revoke game");
    shop.token("game", "--role read-only");
    kill_process(pid, Signal::CONT).unwrap();

    assert_ne!(held.join().unwrap(), 200);
    site.expect(0, "get {ann}/coins --token-file game");
}
