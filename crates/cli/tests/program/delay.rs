//! `up --delay-ms`, and the stage times and frame counts through which a delay is seen.

use rustix::process::Signal;

use crate::harness::{Site, eventually};

const NOTE: &str = "every peer link is delayed by 2.5 ms each way";

#[test]
fn a_delay_shows_in_the_stages_outlasts_a_restarted_node_and_ends_with_its_flag() {
    let site = Site::new();
    let up = site.up("up --dir shop --port PORT --delay-ms 2.5");
    assert!(site.expect(0, "status").out.contains(NOTE));

    site.signal("rep-0-1", Signal::KILL);
    eventually(|| site.has_ended("rep-0-1"));
    let node = site.spawn("node --dir shop --name rep-0-1");
    site.await_serving("rep-0-1");
    assert_eq!(site.node("rep-0-1")["counters"]["link_delay_us"], 2500);

    // A commit takes a round trip, however fast the machine is.
    let report = site.json(0, "bench --players 2000 --rate 500 --warmup 0 --seconds 3");
    let median = &report["stages"]["median"];
    assert!(median["stage_ms"]["lane_commit"].as_f64().unwrap() >= 4.0, "{median:#}");
    assert!(median["total_ms"].as_f64().unwrap() >= 15.0, "{median:#}");
    let slices = &report["frames"]["kinds"]["slices"];
    assert!(slices["frames_per_transaction"].as_f64().unwrap() > 0.0, "{slices:#}");

    assert!(node.stop(Signal::TERM) && up.stop(Signal::TERM));
    let _up = site.up("up --dir shop");
    assert!(!site.expect(0, "status").out.contains("delayed"));
    assert!(site.expect(2, "up --dir other --delay-ms 1001").err.contains("from 0 to 1000"));
}

#[test]
fn a_delay_between_zones_shows_in_a_commit() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT --zone-delay-ms 10");
    assert!(site.expect(0, "status").out.contains("links between zones are delayed by 10 ms"));
    let report = site.json(0, "bench --players 2000 --rate 500 --warmup 0 --seconds 3");
    let median = &report["stages"]["median"];
    assert!(median["stage_ms"]["lane_commit"].as_f64().unwrap() >= 16.0, "{median:#}");
}
