//! `lockstep config`, on a running cluster.

use rustix::process::Signal;
use serde_json::json;

use crate::harness::Site;

#[test]
fn a_change_takes_the_next_version_and_outlasts_a_restart() {
    let site = Site::new();
    let up = site.up("up --dir D --partitions 2 --port PORT");
    let first = site.json(0, "config");
    assert_eq!([&first["version"], &first["recording"]], [&json!(0), &json!(false)]);
    assert_eq!(first["slot_owners"], json!([0, 1]));

    let changed = site.json(0, "config --recording on --if-version 0");
    assert_eq!([&changed["version"], &changed["recording"]], [&json!(1), &json!(true)]);
    assert!(changed["since_epoch"].as_u64() > Some(0));
    let stale = site.expect(4, "config --recording off --if-version 7");
    assert!(stale.err.contains("the configuration is now at version"), "{}", stale.err);
    site.expect(2, "config --recording maybe");

    site.expect(0, "put key value");
    assert!(up.stop(Signal::TERM));
    let _up = site.up("up --dir D --partitions 2 --port PORT");
    let kept = site.json(0, "config");
    assert_eq!([&kept["version"], &kept["recording"]], [&json!(1), &json!(true)]);
    assert_eq!(site.json(0, "config --recording off")["version"], 2);
    site.expect(0, "verify");
}
