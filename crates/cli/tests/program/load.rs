//! Traffic for faults to happen under: the benchmark, which ends by checking every answer.

use std::io::{BufRead, BufReader, read_to_string};

use serde_json::Value;

use crate::harness::Site;

/// Does `mischief` once trades are flowing. None may fail, the books must balance, and afterwards
/// every replica must equal its siblings. On a slow machine the mischief may outlast the traffic,
/// so the benchmark's own comparison excuses dead replicas.
pub fn under_load<T>(site: &Site, mischief: impl FnOnce() -> T) -> T {
    let flags = "--players 2000 --rate 500 --cross 0.5 --warmup 0 --seconds 10 --timeout-ms 60000";
    let mut bench = site.watch(site.command(&format!("bench --json --allow-dead 2 {flags}")));
    let mut progress = BufReader::new(bench.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.starts_with("measuring")), "the benchmark did not start");

    let kept = mischief();

    let complaints: Vec<_> = progress.collect();
    let report = read_to_string(bench.0.stdout.take().unwrap()).unwrap();
    let report: Value = serde_json::from_str(&report).unwrap_or_else(|_| panic!("{complaints:?}"));
    assert_eq!(report["checked"], true, "{report:#}");
    assert_eq!(report["classes"]["trade"]["failed"], 0, "{report:#}");
    site.expect(0, "verify --timeout 120");
    kept
}
