//! A machine is given up for dead and replaced under load, and then comes back to life.

use std::{fs, time::Duration};

use lockstep_client::{Client, Options};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::{
    harness::{Site, eventually},
    load::under_load,
};

const UP: &str = "up --dir shop --partitions 2 --lanes 2 --port PORT";
const REPLACED: &str = "has been replaced by the machine at 127.0.0.2";

/// The `spare`th pair of ports that `up` leaves free.
fn replace(site: &Site, name: &str, dir: &str, spare: u16) -> String {
    let port = site.port + 26 + 2 * spare;
    format!("replace {name} --host 127.0.0.2 --port {port} --cluster shop/cluster.toml --dir {dir}")
}

fn name_of_first(site: &Site, is_wanted: impl Fn(&Value) -> bool) -> String {
    let mut found = None;
    eventually(|| {
        let status = site.json(0, "status");
        found = status["nodes"].as_array().unwrap().iter().find(|node| is_wanted(node)).cloned();
        found.is_some()
    });
    found.unwrap()["name"].as_str().unwrap().into()
}

fn sibling(name: &str, steps: u8) -> String {
    let (group, zone) = name.rsplit_once('-').unwrap();
    format!("{group}-{}", (zone.parse::<u8>().unwrap() + steps) % 3)
}

fn replace_the_first_that(is_wanted: impl Fn(&Value) -> bool) {
    let site = Site::new();
    let _up = site.up(UP);
    let (name, _new, _sleeper) = under_load(&site, || {
        let name = name_of_first(&site, is_wanted);
        let command = replace(&site, &name, "new", 0);
        site.expect_error(&command, "is answering");
        assert!(!site.path("new").exists());

        site.signal("rep-1-2", Signal::KILL);
        let old = site.pid(&name);
        kill_process(old, Signal::STOP).unwrap();
        let new = site.spawn(&command);
        site.await_serving(&name);

        kill_process(old, Signal::CONT).unwrap();
        let log = site.path(&format!("shop/logs/{name}.log"));
        eventually(|| fs::read_to_string(&log).unwrap().contains(REPLACED));
        eventually(|| rustix::process::test_kill_process(old).is_err());
        site.expect_error(&format!("node --dir shop --name {name}"), REPLACED);

        // This one slept through it all, and has only the old cluster file.
        let sleeper = site.spawn("node --dir shop --name rep-1-2");
        eventually(|| {
            fs::read_to_string(site.path("shop/rep-1-2/membership"))
                .is_ok_and(|it| it.contains(&name))
        });

        new.stop(Signal::KILL);
        let new = site.spawn(&command);
        site.await_serving(&name);
        (name, new, sleeper)
    });

    // With a sibling gone, a lane has no majority unless the new machine counts.
    site.signal(&sibling(&name, 1), Signal::KILL);
    site.expect(0, "put k v --timeout 120");
}

#[test]
fn a_replica_is_replaced() {
    replace_the_first_that(|node| node["name"] == "rep-0-1");
}

#[test]
fn a_name_returns_to_a_former_replacement_that_never_heard_of_its_successor() {
    let (site, name) = (Site::new(), "rep-0-1");
    let _up = site.up(UP);
    site.await_serving(name);
    site.signal(name, Signal::KILL);
    eventually(|| site.node(name)["serving"] != true);
    for (dir, spare) in [("first", 0), ("second", 1), ("first", 0)] {
        let new = site.spawn(&replace(&site, name, dir, spare));
        site.await_serving(name);
        new.stop(Signal::KILL);
    }
}

#[test]
fn a_lane_leader_is_replaced() {
    replace_the_first_that(|node| node["lane_leader"] == true);
}

#[test]
fn the_leader_of_the_epoch_log_is_replaced() {
    replace_the_first_that(|node| node["epoch_leader"] == true);
}

#[test]
fn a_client_keeps_trading_while_every_sequencer_that_it_knew_is_replaced() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    let _nodes = under_load(&site, || {
        [0, 1, 2].map(|zone| {
            let name = format!("seq-0-{zone}");
            site.signal(&name, Signal::KILL);
            let new = site.spawn(&replace(&site, &name, "new", zone));
            site.await_serving(&name);
            new
        })
    });
    // An old machine that never heard the news is told, though all whom it would talk to have moved.
    let (code, log) = site.watch(site.command("node --dir shop --name seq-0-0")).end();
    assert!(code == Some(1) && log.contains(REPLACED), "{log}");
}

#[test]
fn a_client_reaches_a_new_machine_that_a_fork_found_on_a_runtime_since_ended() {
    let (site, max_wait) = (Site::new(), Duration::from_secs(120));
    let _up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    let lasting = Runtime::new().unwrap();
    let client = lasting.block_on(Client::connect(&format!("127.0.0.1:{}", site.port))).unwrap();
    site.signal("rep-0-1", Signal::KILL);
    eventually(|| site.node("rep-0-1")["reachable"] == false);
    let _new = site.spawn(&replace(&site, "rep-0-1", "new", 0));
    site.await_serving("rep-0-1");

    let by_a_fork = async { client.fork(Options::default()).compare_hashes(max_wait).await };
    assert!(Runtime::new().unwrap().block_on(by_a_fork).unwrap().passed());
    let comparison = lasting.block_on(client.compare_hashes(max_wait)).unwrap();
    assert!(comparison.passed(), "{comparison:?}");
}

#[test]
fn a_node_that_moved_within_the_folder_of_up_is_restarted_by_up() {
    let site = Site::new();
    let up = site.up("up --dir shop --port PORT");
    site.expect(0, "put k v");
    site.signal("seq-0-1", Signal::KILL);
    eventually(|| site.node("seq-0-1")["reachable"] == false);
    let new = site.spawn(&replace(&site, "seq-0-1", "shop", 0));
    site.await_serving("seq-0-1");
    assert!(new.stop(Signal::TERM) && up.stop(Signal::TERM));

    let _up = site.up("up --dir shop");
    assert_eq!(site.expect(0, "get k").out, "v\n");
}

#[test]
fn in_a_secure_cluster_the_new_machine_needs_a_certificate_for_its_host() {
    let site = Site::new();
    let _up = site.up("up --dir shop --secure --port PORT");
    let admin = "--ca shop/certs/ca.pem --token-file shop/certs/root.token";
    let node = || site.json(0, &format!("status {admin}"))["nodes"][1].clone();
    kill_process(Pid::from_raw(node()["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL)
        .unwrap();
    eventually(|| node()["reachable"] == false);
    let start = || {
        let mut command = site.command(&replace(&site, "seq-0-1", "new", 0));
        let token = fs::read_to_string(site.path("shop/certs/root.token")).unwrap();
        command.env("LOCKSTEP_CA", "shop/certs/ca.pem").env("LOCKSTEP_TOKEN", token);
        site.watch(command)
    };

    let (code, log) = start().end();
    assert!(code == Some(1) && log.contains("lockstep certs --host 127.0.0.2"), "{log}");
    site.expect(0, "certs --cluster shop/cluster.toml --host 127.0.0.2");
    let new = start();
    eventually(|| node()["serving"] == true);

    // A renewal names no host, and the cluster file still has the old one.
    site.expect(0, "certs --cluster shop/cluster.toml");
    new.stop(Signal::KILL);
    let _renewed = start();
    eventually(|| node()["serving"] == true);
}
