//! Several replicas in one process: `lockstep node --name A --name B`, and `lockstep up --packed`.

use std::{collections::BTreeSet, fs};

use rustix::process::{Signal, kill_process};

use crate::{
    harness::{Site, eventually},
    load::under_load,
};

const PACKED: &str = "node --dir shop --name rep-0-1 --name rep-1-1";

fn kill_packed(site: &Site) {
    site.signal("rep-0-1", Signal::KILL);
    eventually(|| site.has_ended("rep-0-1") && site.has_ended("rep-1-1"));
}

#[test]
fn a_packed_process_is_killed_under_load_and_its_replicas_come_back_apart_and_together() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT --packed");
    let pids = ["rep-0-1", "rep-1-1", "rep-0-2", "seq-0-1"].map(|it| site.pid(it).as_raw_pid());
    assert_eq!((pids[0], BTreeSet::from(pids).len()), (pids[1], 3));
    let log = fs::read_to_string(site.path("shop/logs/packed-0-1.log")).unwrap();
    assert!(
        log.contains("name=rep-1-1") && log.lines().all(|it| it.contains("name=rep-")),
        "{log}"
    );

    let process = under_load(&site, || {
        kill_packed(&site);
        let alone = site.spawn("node --dir shop --name rep-1-1");
        site.await_serving("rep-1-1");
        assert!(alone.stop(Signal::TERM));
        fs::remove_dir_all(site.path("shop/rep-0-1")).unwrap();
        let process = site.spawn(PACKED);
        ["rep-0-1", "rep-1-1"].into_iter().for_each(|it| site.await_serving(it));
        process
    });
    site.expect(0, "verify");
    assert!(process.stop(Signal::TERM));
}

#[test]
fn a_secure_packed_cluster_changes_its_lanes_and_shrinks_and_grows() {
    let mut site = Site::new();
    let up = site.up("up --dir shop --partitions 3 --lanes 1 --port PORT --packed --secure");
    let token = fs::read_to_string(site.path("shop/certs/root.token")).unwrap();
    site.env =
        vec![("LOCKSTEP_CA", "shop/certs/ca.pem".into()), ("LOCKSTEP_TOKEN", token.trim().into())];
    let pid = site.pid("rep-0-0");
    for flags in ["--lanes 2", "--partitions 2", "--partitions 3"] {
        under_load(&site, || site.expect(0, &format!("resize --dir shop {flags}")));
        assert_eq!([site.pid("rep-0-0"), site.pid("rep-1-0")], [pid; 2]);
    }
    site.expect(0, "verify");

    assert!(up.stop(Signal::TERM));
    let _up = site.up("up --dir shop --packed");
    assert_eq!(site.pid("rep-0-0"), site.pid("rep-2-0"));
    assert_ne!(site.pid("rep-0-0"), site.pid("rep-1-0"));
    site.expect(0, "verify");
}

#[test]
fn a_process_restarts_when_a_folder_is_swapped_and_goes_on_without_a_replica_that_is_replaced() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT --packed");
    let pid = site.pid("rep-0-1");
    let logged = |text| {
        fs::read_to_string(site.path("shop/logs/packed-0-1.log")).unwrap().matches(text).count()
    };
    let _new = under_load(&site, || {
        fs::rename(site.path("shop/rep-0-1"), site.path("former")).unwrap();
        fs::create_dir(site.path("shop/rep-0-1")).unwrap();
        eventually(|| logged("serves clients") == 4);
        ["rep-0-1", "rep-1-1"].into_iter().for_each(|it| site.await_serving(it));

        kill_process(pid, Signal::STOP).unwrap();
        let flags = format!("--port {} --cluster shop/cluster.toml --dir new", site.port + 26);
        let new = site.spawn(&format!("replace rep-1-1 --host 127.0.0.2 {flags}"));
        site.await_serving("rep-1-1");
        kill_process(pid, Signal::CONT).unwrap();
        eventually(|| logged("rep-1-1 has stopped, and the other replicas go on") == 1);
        site.await_serving("rep-0-1");
        new
    });
    assert_eq!((site.pid("rep-0-1"), logged("has been replaced by the machine")), (pid, 1));
}

#[test]
fn a_replica_that_cannot_run_or_waits_for_its_volume_holds_up_no_other() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 3 --lanes 1 --port PORT --packed");
    kill_packed(&site);
    fs::remove_dir_all(site.path("shop/rep-1-1")).unwrap();
    std::os::unix::fs::symlink("unmounted", site.path("shop/rep-1-1")).unwrap();
    // The third is running elsewhere.
    let process = site.watch(site.command(&format!("{PACKED} --name rep-2-2")));
    site.await_serving("rep-0-1");
    site.signal("rep-0-1", Signal::TERM);
    let (code, log) = process.end();
    assert!(code == Some(1) && log.contains("have failed, as the log says: rep-2-2"), "{log}");
}

#[test]
fn the_replicas_of_a_process_report_its_processor_time_and_memory_once() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 4 --lanes 1 --port PORT --packed");
    site.expect(0, "bench --players 2000 --rate 1000 --warmup 0 --seconds 2");
    let process = format!("/proc/{}", site.pid("rep-0-0").as_raw_pid());
    let share = site.node("rep-0-0");
    let field = |file: &str, at: usize| -> f64 {
        let text = fs::read_to_string(format!("{process}/{file}")).unwrap();
        text.split(' ').nth(at).unwrap().parse().unwrap()
    };
    let cpu_seconds = (field("stat", 13) + field("stat", 14)) / 100.0;
    let resident_bytes = field("statm", 1) * rustix::param::page_size() as f64;
    for (name, whole) in [("cpu_seconds", cpu_seconds), ("resident_bytes", resident_bytes)] {
        let part = share[name].as_f64().unwrap();
        assert!(0.0 < part && part < whole / 2.0, "{name}: {part} of {whole}");
    }
}

#[test]
fn what_cannot_share_a_process_is_refused() {
    let site = Site::new();
    for (flags, complaint) in [
        ("--name seq-0-0", "only replicas can share a process"),
        ("--name rep-0-1", "is given twice"),
        ("--name rep-1-2", "rep-1-1 and rep-1-2 hold the same partition"),
        ("--listen 127.0.0.1:PORT", "give --listen only an address"),
        ("--trust-disk --accept-data-loss", "run that replica by itself"),
    ] {
        site.expect_error(&format!("{PACKED} {flags}"), complaint);
    }
}
