//! Replicas agree while some interpret a module and others run it as machine code.

use rustix::process::Signal;

use crate::{
    harness::{Site, eventually},
    load::under_load,
};

fn has_compiled(site: &Site, replica: &str) -> bool {
    site.node(replica)["counters"]["compiled_modules"] == 1
}

#[test]
fn a_restarted_replica_interprets_what_its_siblings_have_compiled_and_then_switches_under_load() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
    site.expect(0, "bench --players 2000 --rate 1000 --warmup 0 --seconds 5 --timeout-ms 60000");
    eventually(|| has_compiled(&site, "rep-0-0") && has_compiled(&site, "rep-0-2"));

    // After a checkpoint it has no calls to replay, so its module is not busy.
    let epoch = |kind: &str| site.node("rep-0-1")[kind].as_u64().unwrap();
    let reached = epoch("epoch");
    eventually(|| epoch("durable_epoch") >= reached);
    site.signal("rep-0-1", Signal::KILL);
    eventually(|| site.has_ended("rep-0-1"));
    let _replica = site.spawn("node --dir shop --name rep-0-1");
    site.await_serving("rep-0-1");

    // An abort's message is part of its receipt, and so of the hash.
    site.expect(0, "call marketplace.create_player ann 100 sword sharp --id 1");
    site.expect(0, "call marketplace.create_player bob 100 --id 2");
    site.expect(0, "call marketplace.trade ann bob sword 30 --id 3");
    site.expect(3, "call marketplace.trade ann bob sword 30 --id 4");
    site.expect(3, "call marketplace.transfer ann bob many --id 5");
    site.expect(0, "verify --timeout 120");
    assert!(!has_compiled(&site, "rep-0-1"));

    under_load(&site, || eventually(|| has_compiled(&site, "rep-0-1")));
}
