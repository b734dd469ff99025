//! The example `fill`, and the benchmark's check for data that is too large to read whole.

use std::{fs, path::Path, process::Command};

use lockstep_model::Topology;
use lockstep_platform::ClusterFile;

use crate::{harness::Site, restores::rows};

#[test]
fn filled_stores_hold_the_benchmarks_players() {
    let (site, items) = (Site::new(), "--items 12 --item-bytes 700");
    fs::create_dir(site.path("shop")).unwrap();
    let cluster = ClusterFile::local(Topology { partitions: 2, lanes: 1 }, 7401).unwrap();
    cluster.save(&site.path("shop/cluster.toml")).unwrap();
    let program = Path::new(env!("CARGO_BIN_EXE_lockstep")).with_file_name("examples/fill");
    let mut fill = Command::new(program);
    fill.arg("--dir").arg(site.path("shop")).args(["--players", "1000"]).args(items.split(' '));
    assert!(fill.output().unwrap().status.success());
    assert!(!fill.output().unwrap().status.success(), "it must not fill a cluster twice");

    let _up = site.up("up --dir shop --port PORT");
    assert_eq!(rows(&site).len(), 13_000);
    let bench = "bench --players 1200 --rate 300 --drop-rate 300 --drop-bots 0.9 --seconds 1 --seed 1 \
                 --sample-data";
    assert_eq!(site.json(0, &format!("{bench} {items}"))["checked"], true);
    site.expect_error(&format!("{bench} --items 12 --item-bytes 701"), "was altered");
}
