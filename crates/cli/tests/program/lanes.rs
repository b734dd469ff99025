//! `lockstep resize --lanes`, on running clusters.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Command,
};

use rustix::process::{Pid, Signal, kill_process};

use crate::{
    feeds::{changes, position},
    harness::{Site, eventually},
    load::under_load,
    restores::{files_in, lose, rows},
};

fn lanes(site: &Site) -> Option<u64> {
    let status = site.command("status --json").output().unwrap().stdout;
    serde_json::from_slice::<serde_json::Value>(&status).ok()?["lanes"].as_u64()
}

fn join(site: &Site, zone: u16) -> String {
    let port = site.port + 21 + 2 * zone;
    format!("join seq-1-{zone} --host 127.0.0.1 --port {port} --dir host-{zone}")
}

fn kill(site: &Site, name: &str) {
    site.signal(name, Signal::KILL);
    eventually(|| site.has_ended(name));
}

#[test]
fn ids_the_feed_the_backup_and_clients_go_on_through_changes_of_the_lanes() {
    let site = Site::new();
    let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    site.expect(0, "backup --to vault");
    let order = |number: usize| site.json(0, &format!("put order-{number} 1 --id order-{number}"));
    let mut first_answers = vec![order(0)];
    for (flags, count) in [("--lanes 3", 3), ("--partitions 3 --lanes 2", 2)] {
        under_load(&site, || site.expect(0, &format!("resize --dir shop {flags}")));
        assert_eq!(lanes(&site), Some(count));
        first_answers.push(order(first_answers.len()));
    }
    assert!(!site.path("shop/seq-2-0").exists());
    for log in files_in(&site.path("shop/logs")) {
        assert!(!fs::read_to_string(&log).unwrap().contains("the target holds epochs"), "{log:?}");
    }

    assert!(up.stop(Signal::TERM));
    let up = site.up("up --dir shop --partitions 3 --lanes 2");
    assert_eq!(Vec::from_iter((0..3).map(order)), first_answers);
    let positions = Vec::from_iter(first_answers.iter().map(position));
    let fed = changes(&site, &format!("--prefix order- --from {} --to now", positions[0]));
    assert_eq!(Vec::from_iter(fed.iter().map(position)), positions);

    let stored = rows(&site);
    site.expect(0, "backup --to vault");
    lose(&site, up, "shop");
    assert_eq!(site.json(0, "backup --check vault")["gaps"], serde_json::json!([]));
    site.expect(0, "restore --from vault --dir shop");
    let _up = site.up("up --dir shop --port PORT");
    assert!(rows(&site) == stored);
}

#[test]
fn nodes_catch_up_from_empty_folders_and_from_those_of_an_earlier_era() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    let start = |name: &str| {
        let node = site.spawn(&format!("node --dir shop --name {name}"));
        site.await_serving(name);
        node
    };
    let (mut nodes, folder) = (Vec::new(), |name| site.path("shop").join(name));
    for name in ["seq-0-1", "rep-1-1"] {
        kill(&site, name);
        assert!(
            Command::new("cp")
                .arg("-a")
                .args([folder(name), site.path(name)])
                .status()
                .unwrap()
                .success()
        );
        nodes.push(start(name));
    }
    nodes.push(under_load(&site, || {
        kill(&site, "rep-0-2");
        site.expect(0, "resize --dir shop --lanes 2");
        start("rep-0-2")
    }));

    let stored = rows(&site);
    for name in ["seq-0-1", "rep-1-1", "seq-1-0", "seq-0-2", "rep-1-0"] {
        kill(&site, name);
        fs::remove_dir_all(folder(name)).unwrap();
        if site.path(name).exists() {
            fs::rename(site.path(name), folder(name)).unwrap();
        }
        nodes.push(start(name));
    }
    site.expect(0, "verify --timeout 120");
    assert!(rows(&site) == stored);
}

#[test]
fn sequencers_join_with_one_address_and_the_change_needs_no_operator_once_it_has_paused() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    site.expect(0, "put a 1");
    site.expect_error(&join(&site, 0), "is not joining");
    site.expect_error("resize --lanes 2 --join-timeout 1", "stays at 1 lanes");
    kill(&site, "seq-0-2");
    site.expect_error("resize --lanes 2", "seq-0-2 does not serve");
    let _restarted = site.spawn("node --dir shop --name seq-0-2");
    site.await_serving("seq-0-2");

    // The pause waits a while for a dead replica, so the command is killed before the close.
    kill(&site, "rep-1-2");
    let mut resize = site.watch(site.command("resize --lanes 2"));
    let mut notes = BufReader::new(resize.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(notes.any(|line| line.starts_with("waiting for seq-1-0")));
    let _joined = [0, 1, 2].map(|zone| site.spawn(&join(&site, zone)));
    assert!(notes.any(|line| line.starts_with("transactions wait")));
    resize.stop(Signal::KILL);
    eventually(|| lanes(&site) == Some(2));
    ["seq-1-0", "seq-0-0", "seq-0-1", "seq-0-2"].into_iter().for_each(|it| site.await_serving(it));
    site.expect(0, "put b 2");

    let shrunk = site.expect(0, "resize --lanes 1");
    assert!(shrunk.out.contains("you may stop and erase seq-1-0 seq-1-1 seq-1-2"), "{shrunk:?}");
    assert_eq!((lanes(&site), rows(&site).len()), (Some(1), 2));
}

#[test]
fn a_secure_cluster_gives_up_a_founding_lane_and_gets_it_back() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 2 --secure --port PORT");
    let admin = "--ca shop/certs/ca.pem --token-file shop/certs/root.token";
    site.expect(0, &format!("put a 7 {admin}"));
    for lanes in [1, 3] {
        site.expect(0, &format!("resize --dir shop --lanes {lanes}"));
        assert!(site.expect(0, &format!("get a {admin}")).out.contains('7'));
    }
    site.expect(0, &format!("verify --timeout 120 {admin}"));
}

#[test]
fn a_sequencer_that_loses_its_folder_during_the_stop_holds_up_no_other() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 2 --port PORT");
    // The pause waits a while for a dead replica.
    kill(&site, "rep-1-2");
    let mut nodes = Vec::new();
    for count in [1, 2] {
        let mut resize = site.watch(site.command(&format!("resize --dir shop --lanes {count}")));
        let mut notes = BufReader::new(resize.0.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(notes.any(|line| line.starts_with("transactions wait")));
        resize.stop(Signal::KILL);
        kill(&site, "seq-0-1");
        fs::remove_dir_all(site.path("shop/seq-0-1")).unwrap();
        eventually(|| lanes(&site) == Some(count));
        site.expect(0, "put a 1 --timeout 120");
        nodes.push(site.spawn("node --dir shop --name seq-0-1"));
        (0..3 * count).for_each(|it| site.await_serving(&format!("seq-{}-{}", it / 3, it % 3)));
    }
}

#[test]
fn a_resize_waits_for_nodes_that_are_away_for_a_moment() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
    let [sequencer, replicas @ ..] = ["seq-0-1", "rep-0-0", "rep-0-1"].map(|it| site.pid(it));
    let signal =
        |pids: &[Pid], signal| pids.iter().for_each(|&it| kill_process(it, signal).unwrap());

    signal(&replicas, Signal::STOP);
    let mut resize = site.watch(site.command("resize --lanes 2"));
    let mut notes = BufReader::new(resize.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(notes.any(|line| line.contains("most replicas of partition 0 cannot be reached")));
    signal(&replicas, Signal::CONT);

    assert!(notes.any(|line| line.starts_with("waiting for seq-1-0")));
    signal(&[sequencer], Signal::STOP);
    let _joined = [0, 1, 2].map(|zone| site.spawn(&join(&site, zone)));
    assert!(notes.any(|line| line.contains("does not serve")));
    signal(&[sequencer], Signal::CONT);

    let rest = Vec::from_iter(notes);
    assert!(resize.0.wait().unwrap().success(), "{rest:?}");
    assert_eq!(lanes(&site), Some(2));
}
