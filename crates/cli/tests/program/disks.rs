//! One node's disk fills up, fails or rots under load. Nobody else notices, and the node comes back.

use std::{
    fs,
    io::{Write, read_to_string},
    net::TcpStream,
    process::Command,
};

use lockstep_platform::ClusterFile;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use crate::{
    harness::{Running, Site, eventually},
    load::under_load,
};

const UP: &str = "up --dir shop --partitions 2 --lanes 1 --port PORT";
const SEQUENCER: &str = "seq-0-0";
const REPLICA: &str = "rep-0-0";

fn kill(site: &Site, name: &str) {
    let pid = site.pid(name);
    site.signal(name, Signal::KILL);
    eventually(|| rustix::process::test_kill_process(pid).is_err());
}

/// A replica writes nothing but checkpoints, so the next one started is to take many.
fn checkpoint_often(site: &Site) {
    let path = site.path("shop/cluster.toml");
    let mut file = ClusterFile::load(&path).unwrap();
    file.settings.checkpoint_interval_s = Some(1);
    file.save(&path).unwrap();
}

fn sick_disk_library(site: &Site) -> String {
    let (source, library) = ("tests/program/sick_disk.c", site.path("sick_disk.so"));
    let compiled =
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(compiled.unwrap().success());
    library.display().to_string()
}

fn start_on_a_sick_disk(site: &Site, name: &str) -> Running {
    let mut node = site.command(&format!("node --dir shop --name {name}"));
    node.env("LD_PRELOAD", sick_disk_library(site));
    site.watch(node)
}

/// `strike` breaks the disk of the node that it is given, which must stop and give this `reason`.
fn stops_and_comes_back(name: &str, reason: &str, strike: impl FnOnce(&Site, &Running)) {
    let site = Site::new();
    let _up = site.up(UP);
    kill(&site, name);
    checkpoint_often(&site);
    let node = start_on_a_sick_disk(&site, name);
    site.await_serving(name);

    let _node = under_load(&site, || {
        strike(&site, &node);
        let (code, log) = node.end();
        let last_words = log.lines().last().unwrap_or_default();
        assert_eq!(code, Some(1), "{log}");
        for part in ["the disk failed", name, reason, "start the node again"] {
            assert!(last_words.contains(part), "{log}");
        }
        let node = site.spawn(&format!("node --dir shop --name {name}"));
        site.await_serving(name);
        node
    });
}

fn fill(site: &Site, _: &Running) {
    fs::write(site.path("disk-full"), "").unwrap();
}

fn fail_syncs(site: &Site, _: &Running) {
    fs::write(site.path("syncs-fail"), "").unwrap();
}

fn limit_file_size(_: &Site, node: &Running) {
    let limit = Rlimit { current: Some(100), maximum: Some(100) };
    prlimit(Some(Pid::from_child(&node.0)), Resource::Fsize, limit).unwrap();
}

#[test]
fn a_full_disk_stops_a_sequencer() {
    stops_and_comes_back(SEQUENCER, "No space left", fill);
}

#[test]
fn a_full_disk_stops_a_replica() {
    stops_and_comes_back(REPLICA, "No space left", fill);
}

/// `ops/alerts.test.yml` shows that these values fire the alerts.
#[test]
fn a_full_backup_target_raises_both_alerts_stops_no_trade_and_leaves_no_gap() {
    let mut site = Site::new();
    let library = sick_disk_library(&site);
    site.env.extend([("LD_PRELOAD", library)]);
    let _up = site.up(UP);
    site.expect(0, "backup --to vault");
    let cluster = ClusterFile::load(&site.path("shop/cluster.toml")).unwrap();
    let everywhere = |name: &str, holds: fn(f64) -> bool| {
        cluster.topology().replicas().all(|it| holds(metric(&cluster.node(it).unwrap().api, name)))
    };

    let is_failing = || site.node(REPLICA)["notes"].to_string().contains("No space left");
    under_load(&site, || {
        fs::write(site.path("vault-full"), "").unwrap();
        eventually(|| is_failing() && everywhere("lockstep_backup_failing", |it| it == 1.0));
    });
    eventually(|| everywhere("lockstep_backup_lag_seconds", |it| it > 30.0));
    eventually(|| everywhere("lockstep_serving", |it| it == 1.0));
    let rows_hash = site.json(0, "verify --timeout 120")["rows_hash"].take();

    fs::remove_file(site.path("vault-full")).unwrap();
    eventually(|| everywhere("lockstep_backup_failing", |it| it == 0.0));
    site.expect(0, "backup --to vault");
    eventually(|| everywhere("lockstep_backup_lag_seconds", |it| it < 30.0));
    assert_eq!(site.json(0, "backup --check vault")["gaps"], serde_json::json!([]));
    assert_eq!(site.json(0, "restore --from vault --dir copy")["rows_hash"], rows_hash);
}

fn metric(address: &str, name: &str) -> f64 {
    let mut socket = TcpStream::connect(address).unwrap();
    write!(socket, "GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let page = read_to_string(socket).unwrap();
    let line = page.lines().find(|line| line.split(['{', ' ']).next() == Some(name));
    line.map_or(f64::NAN, |line| line.rsplit(' ').next().unwrap().parse().unwrap())
}

#[test]
fn a_failed_sync_stops_a_sequencer() {
    stops_and_comes_back(SEQUENCER, "Input/output error", fail_syncs);
}

#[test]
fn a_failed_sync_stops_a_replica() {
    stops_and_comes_back(REPLICA, "Input/output error", fail_syncs);
}

#[test]
fn a_failed_sync_of_the_manifest_costs_a_replica_no_data() {
    let site = Site::new();
    let _up = site.up(UP);
    kill(&site, REPLICA);
    checkpoint_often(&site);
    let node = start_on_a_sick_disk(&site, REPLICA);
    site.await_serving(REPLICA);
    fs::write(site.path("manifest-syncs-fail"), "").unwrap();
    assert_eq!(node.end().0, Some(1));

    let node = site.watch(site.command(&format!("node --dir shop --name {REPLICA}")));
    site.await_serving(REPLICA);
    site.signal(REPLICA, Signal::TERM);
    let (code, log) = node.end();
    assert!(code == Some(0) && !log.contains("corrupt"), "{log}");
}

#[test]
fn a_limit_on_file_size_stops_a_sequencer() {
    stops_and_comes_back(SEQUENCER, "File too large", limit_file_size);
}

#[test]
fn a_limit_on_file_size_stops_a_replica() {
    stops_and_comes_back(REPLICA, "File too large", limit_file_size);
}

/// Flips a bit early in each of the node's files of this kind. In a table that is a block of rows,
/// so the store still opens, and the damage is met while serving.
fn rots_and_is_repaired(name: &str, extension: &str, cure: &str) {
    let site = Site::new();
    let _up = site.up(UP);
    kill(&site, name);
    checkpoint_often(&site);
    let healthy = site.spawn(&format!("node --dir shop --name {name}"));
    site.await_serving(name);

    let node = under_load(&site, || {
        let loaded = site.node(name)["epoch"].as_u64().unwrap();
        eventually(|| {
            name == SEQUENCER || site.node(name)["durable_epoch"].as_u64() > Some(loaded)
        });
        healthy.stop(Signal::KILL);
        for file in fs::read_dir(site.path(&format!("shop/{name}/data"))).unwrap() {
            let path = file.unwrap().path();
            if path.extension().is_some_and(|it| it == extension) {
                let mut bytes = fs::read(&path).unwrap();
                bytes.iter_mut().skip(40).take(1).for_each(|byte| *byte ^= 1);
                fs::write(&path, bytes).unwrap();
            }
        }
        let node = site.watch(site.command(&format!("node --dir shop --name {name}")));
        site.await_serving(name);
        node
    });
    eventually(|| !site.path(&format!("shop/{name}/doubted-1")).exists());
    site.signal(name, Signal::TERM);
    let (code, log) = node.end();
    assert!(code == Some(0) && log.contains("corrupt") && log.contains(cure), "{log}");
}

#[test]
fn a_sequencer_discards_a_corrupt_log() {
    rots_and_is_repaired(SEQUENCER, "log", "sets its data aside");
}

#[test]
fn a_replica_mends_corrupt_tables() {
    rots_and_is_repaired(REPLICA, "sst", "the store is whole again");
}

#[test]
fn a_disk_is_not_trusted_once_the_node_itself_has_emptied_it() {
    let site = Site::new();
    assert!(site.up(UP).stop(Signal::TERM));
    let path = site.path(&format!("shop/{SEQUENCER}/data/salt"));
    let mut salt = fs::read(&path).unwrap();
    salt[0] ^= 1;
    fs::write(&path, salt).unwrap();

    // It has no recovery peer, so only the flag could let it vote.
    let _node =
        site.spawn(&format!("node --dir shop --name {SEQUENCER} --trust-disk --accept-data-loss"));
    let cluster = ClusterFile::load(&site.path("shop/cluster.toml")).unwrap();
    let api = &cluster.node(SEQUENCER.parse().unwrap()).unwrap().api;
    let mut status = String::new();
    eventually(|| {
        let output = site.command(&format!("status --json --endpoint {api}")).output().unwrap();
        status = String::from_utf8(output.stdout).unwrap();
        status.contains("its lane has no leader")
    });
    assert!(status.contains("cannot tell whether its disk is old"), "{status}");
}

#[test]
fn under_up_a_node_restarts_on_the_folder_that_takes_the_place_of_its_own() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT --partitions 1");
    site.expect(0, "put key value");
    for (name, place) in [("rep-0-0", "rep-0-0"), ("seq-0-1", "seq-0-1/data")] {
        let place = site.path(&format!("shop/{place}"));
        fs::rename(&place, site.path(name)).unwrap();
        fs::create_dir(&place).unwrap();
        eventually(|| fs::read_dir(&place).unwrap().next().is_some());
        let log = fs::read_to_string(site.path(&format!("shop/logs/{name}.log"))).unwrap();
        assert!(log.contains("is no longer the folder") && !log.contains("/proc/"), "{log}");
        site.expect(0, "status --wait --timeout 120");
    }
    site.expect(0, "verify --timeout 120");
}
