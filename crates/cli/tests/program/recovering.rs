//! Power cuts after which a sequencer is gone, with and without an old disk among the others.

use std::{
    collections::BTreeMap,
    fs,
    io::{BufRead, BufReader},
    process::Command,
};

use lockstep_client::{Error, Options, api};
use lockstep_model::{Topology, log::RECENT_BRANCHES};
use lockstep_platform::ClusterFile;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    exports::connect,
    feeds::over_http,
    harness::{Running, Site, eventually},
};

const ONE_LANE: Topology = Topology { lanes: 1, partitions: 1 };
const TWO_LANES: Topology = Topology { lanes: 2, partitions: 2 };
const A: &str = "seq-0-0";
const B: &str = "seq-0-1";
const C: &str = "seq-0-2";
const REPLICAS: [&str; 3] = ["rep-0-0", "rep-0-1", "rep-0-2"];

/// A cluster whose nodes the test starts and stops one by one.
struct Cluster {
    nodes: BTreeMap<String, Running>,
    file: ClusterFile,
    site: Site,
}

impl Cluster {
    fn new(topology: Topology, prepare: impl FnOnce(&mut Site, &mut ClusterFile)) -> Cluster {
        let mut site = Site::new();
        let mut file = ClusterFile::local(topology, site.port).unwrap();
        // So that replicas keep no evidence, unless a test stops one gently.
        file.settings.checkpoint_interval_s = Some(3600);
        fs::create_dir(site.path("shop")).unwrap();
        file.save(&site.path("shop/cluster.toml")).unwrap();
        prepare(&mut site, &mut file);
        file.save(&site.path("shop/cluster.toml")).unwrap();

        let mut cluster = Cluster { nodes: BTreeMap::new(), file, site };
        cluster.start_all_but(&[]);
        cluster.site.expect(0, "init");
        topology
            .nodes()
            .for_each(|node| cluster.await_report(&node.to_string(), "\"serving\":true"));
        cluster.put("alice");
        cluster
    }

    fn start(&mut self, name: &str) {
        self.nodes.insert(name.into(), self.site.spawn(&format!("node --dir shop --name {name}")));
    }

    fn start_all_but(&mut self, absent: &[&str]) {
        let names: Vec<_> = self.file.topology().nodes().map(|node| node.to_string()).collect();
        names
            .iter()
            .filter(|name| !absent.contains(&name.as_str()))
            .for_each(|name| self.start(name));
    }

    /// Kills the node, and clears its machine's memory.
    fn cut_power(&mut self, name: &str) {
        self.nodes.remove(name);
        _ = fs::remove_file(format!("/dev/shm/lockstep-{}-{name}", self.file.id));
    }

    fn cut_all_power(&mut self) {
        self.file.topology().nodes().for_each(|node| self.cut_power(&node.to_string()));
    }

    fn signal(&self, name: &str, signal: Signal) {
        kill_process(Pid::from_child(&self.nodes[name].0), signal).unwrap();
    }

    fn put(&self, owner: &str) {
        eventually(|| {
            self.site.command(&format!("put sword {owner}")).output().unwrap().status.success()
        });
    }

    fn owner(&self) -> String {
        let mut output = None;
        eventually(|| {
            output.insert(self.site.command("get sword").output().unwrap()).status.success()
        });
        String::from_utf8(output.unwrap().stdout).unwrap().trim().into()
    }

    /// Waits until the node's entry in `status --json` contains these words.
    #[track_caller]
    fn await_report(&self, name: &str, words: &str) {
        eventually(|| {
            let output = self.site.command("status --json").output().unwrap();
            let status: serde_json::Value =
                serde_json::from_slice(&output.stdout).unwrap_or_default();
            let mut nodes = status["nodes"].as_array().into_iter().flatten();
            nodes.any(|node| node["name"] == name && node.to_string().contains(words))
        });
    }

    /// A and C give the sword to Bob while B is down. Then C is paused, and A and B return from a
    /// power cut, A on a copy of its disk from when the sword was Alice's. So are the registrars'
    /// files, which would otherwise give the copy away.
    fn forget_bob(&mut self, before_the_cut: impl FnOnce(&mut Cluster)) {
        self.restore_a_copy(&REPLICAS, before_the_cut);
        [A, B].into_iter().for_each(|name| self.await_report(name, "until it hears from seq-0-2"));
    }

    fn restore_a_copy(&mut self, registrars: &[&str], before_the_cut: impl FnOnce(&mut Cluster)) {
        self.cut_power(B);
        self.nodes.remove(A);
        let paths = registrars.iter().map(|name| self.site.path(&format!("shop/{name}/registrar")));
        let records: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
        let [disk, copy] = ["shop/seq-0-0", "copy"].map(|path| self.site.path(path));
        assert!(Command::new("cp").arg("-a").args([&disk, &copy]).status().unwrap().success());
        self.start(A);
        self.put("bob");
        before_the_cut(self);

        self.signal(C, Signal::STOP);
        REPLICAS.into_iter().chain([A]).for_each(|name| self.cut_power(name));
        fs::remove_dir_all(&disk).unwrap();
        fs::rename(copy, disk).unwrap();
        records.into_iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        self.start_all_but(&[C]);
    }

    fn replace(&self, name: &str, flags: &str) -> Running {
        let port = self.site.port + 28;
        let line = format!(
            "replace {name} --host 127.0.0.1 --port {port} --cluster shop/cluster.toml --dir new{flags}"
        );
        self.site.watch(self.site.command(&line))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.cut_all_power();
    }
}

/// Reads a watched process's standard error up to the first line with these words.
#[track_caller]
fn await_line(process: &mut Running, words: &str) {
    let lines = BufReader::with_capacity(1, process.0.stderr.as_mut().unwrap()).lines();
    let mut lines = lines.map(Result::unwrap);
    let found = lines.find(|line| line.contains(words) || line.contains("serves clients"));
    assert!(found.as_ref().is_some_and(|line| line.contains(words)), "{found:?}");
}

fn reboot(cluster: &mut Cluster, meanwhile: &str) {
    cluster.cut_all_power();
    let mut shell = Command::new("sh");
    shell.args(["-c", meanwhile]).current_dir(cluster.site.path(""));
    assert!(shell.status().unwrap().success());
    cluster.start_all_but(&[]);
    cluster.put("bob");
}

#[test]
fn a_client_that_saw_a_lost_write_can_neither_fork_nor_change_the_configuration() {
    let mut cluster = Cluster::new(ONE_LANE, |_, _| {});
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(connect(&cluster.site));
    reboot(&mut cluster, "cp -a shop copy");
    eventually(|| runtime.block_on(client.put("shield", "ann")).committed().is_ok());
    reboot(&mut cluster, "rm -r shop && mv copy shop");

    let is_refused = |outcome: Result<(), Error>| match outcome.unwrap_err() {
        Error::NotCommitted(answer) => {
            answer.reason().is_some_and(|it| it.code == "history_changed")
        }
        _ => false,
    };
    let by_fork = async || client.fork(Options::default()).get("shield").await.map(drop);
    eventually(|| is_refused(runtime.block_on(by_fork())));
    let change = api::ConfigChange { recording: Some(true), ..Default::default() };
    eventually(|| is_refused(runtime.block_on(client.change_config(change.clone())).map(drop)));
}

/// Epochs list only the last few branches, and a new era's list none of the old one's.
#[test]
fn a_lost_history_stays_refused_through_many_power_cuts_and_a_change_of_lanes() {
    let mut cluster = Cluster::new(TWO_LANES, |_, _| {});
    let ask = |cluster: &Cluster, query: &str| {
        let mut page = serde_json::Value::Null;
        eventually(|| {
            page = over_http(&cluster.site, query);
            page["reason"]["code"] != "not_serving"
        });
        page["cursor"].as_str().or(page["reason"]["code"].as_str()).unwrap().to_owned()
    };
    let kept = ask(&cluster, "");
    reboot(&mut cluster, "cp -a shop copy");
    let lost = ask(&cluster, "");
    reboot(&mut cluster, "rm -r shop && mv copy shop");
    (0..=RECENT_BRANCHES).for_each(|_| reboot(&mut cluster, ""));
    let position = lost.split('@').next().unwrap();
    eventually(|| ask(&cluster, &format!("?from={position}")).contains('@'));
    let check = || {
        assert_eq!(ask(&cluster, &format!("?from={lost}")), "history_changed");
        assert!(ask(&cluster, &format!("?from={kept}")).contains('@'));
    };
    check();
    cluster.site.expect(0, "resize --lanes 1 --yes");
    cluster.site.await_serving(A);
    check();
}

#[test]
fn replace_waits_while_the_old_machine_may_hold_the_only_copy() {
    let mut cluster = Cluster::new(ONE_LANE, |_, _| {});
    cluster.forget_bob(|_| {});
    let mut replacement = cluster.replace(C, "");
    await_line(&mut replacement, "--accept-data-loss");

    cluster.signal(C, Signal::CONT);
    let (code, log) = replacement.end();
    assert!(code == Some(1) && log.contains("is answering"), "{log}");
    assert_eq!(cluster.owner(), "bob");
}

#[test]
fn an_empty_machine_does_not_vouch_for_an_old_disk() {
    let mut cluster = Cluster::new(ONE_LANE, |_, _| {});
    cluster.forget_bob(|_| {});
    let _replacement = cluster.replace(C, " --accept-data-loss");
    cluster.await_report(A, "seq-0-2 lost the data that would show it");
    let read = cluster.site.command("get sword").output().unwrap();
    assert!(matches!(read.status.code(), Some(4 | 5)), "{read:?}");
}

#[test]
fn recover_refuses_a_folder_whose_name_the_registrars_have_seen_start_since() {
    let mut cluster = Cluster::new(ONE_LANE, |_, _| {});
    cluster.restore_a_copy(&[], |_| {});
    cluster.await_report(A, "has missed an enrolment");
    cluster.site.expect_error("recover --accept-data-loss", "not a majority");

    cluster.signal(C, Signal::CONT);
    assert_eq!(cluster.owner(), "bob");
}

#[test]
fn recover_names_the_registrars_that_it_lacks() {
    let mut cluster = Cluster::new(ONE_LANE, |_, _| {});
    cluster.cut_all_power();
    cluster.start_all_but(&[C, REPLICAS[1], REPLICAS[2]]);
    [A, B].into_iter().for_each(|name| cluster.await_report(name, "until it hears from seq-0-2"));
    cluster.site.expect_error("recover --accept-data-loss", "these do not: rep-0-1, rep-0-2");

    cluster.start(REPLICAS[1]);
    cluster.await_report(REPLICAS[1], "\"reachable\":true");
    cluster.site.expect(0, "recover --accept-data-loss");
    assert_eq!(cluster.owner(), "alice");
}

#[test]
fn recover_refuses_a_disk_that_a_replica_proves_old() {
    let mut cluster = Cluster::new(ONE_LANE, |_, _| {});
    cluster.forget_bob(|cluster| {
        // Each replica takes a last checkpoint, and at least one has run Bob's write.
        for name in REPLICAS {
            assert!(cluster.nodes.remove(name).unwrap().stop(Signal::TERM));
        }
    });
    REPLICAS.into_iter().for_each(|name| cluster.await_report(name, "\"reachable\":true"));
    let refusal = cluster.site.expect(1, "recover --accept-data-loss").err;
    assert!(refusal.contains("provably an old copy") && refusal.contains("rep-0-"), "{refusal}");

    cluster.signal(C, Signal::CONT);
    assert_eq!(cluster.owner(), "bob");
}

#[test]
fn recover_resumes_a_secure_cluster_after_a_power_cut_with_a_sequencer_gone() {
    let mut cluster = Cluster::new(TWO_LANES, |site, _| {
        site.expect(0, "certs --cluster shop/cluster.toml");
        let root = fs::read_to_string(site.path("shop/certs/root.token")).unwrap();
        site.env = vec![("LOCKSTEP_CA", "shop/certs/ca.pem".into()), ("LOCKSTEP_TOKEN", root)];
    });
    let reader = cluster.site.expect(0, "token create reader --role read-only").out;
    fs::write(cluster.site.path("reader"), reader).unwrap();
    assert!(cluster.site.expect(0, "recover").out.contains("Nothing is waiting"));

    cluster.cut_all_power();
    cluster.start_all_but(&[B, C, "seq-1-0"]);
    ["seq-1-1", "seq-1-2", A]
        .into_iter()
        .for_each(|name| cluster.await_report(name, "lockstep recover"));
    cluster.site.expect_error("recover --accept-data-loss", "not a majority");

    cluster.start(C);
    cluster.start("seq-1-0");
    [C, "seq-1-0"].into_iter().for_each(|name| cluster.await_report(name, "lockstep recover"));
    let mut replacement = cluster.replace(B, "");
    await_line(&mut replacement, "lockstep recover");
    cluster.site.expect(4, "recover --accept-data-loss --token-file reader");
    let asked = cluster.site.expect(1, "recover");
    assert!(asked.out.contains("ASSUME") && asked.err.contains("--accept-data-loss"), "{asked:?}");
    cluster.await_report(C, "\"serving\":false");

    cluster.site.expect(0, "recover --accept-data-loss");
    assert_eq!(cluster.owner(), "alice");
    cluster.await_report(B, "\"serving\":true");
}

#[test]
fn where_disks_are_never_restored_the_cluster_returns_from_a_power_cut_unaided() {
    let mut cluster =
        Cluster::new(TWO_LANES, |_, file| file.settings.disks_never_restored = Some(true));
    cluster.cut_all_power();
    cluster.start_all_but(&[B]);
    assert_eq!(cluster.owner(), "alice");
}

#[test]
fn a_name_that_returns_to_its_first_machine_does_not_vote_with_the_log_that_it_left_there() {
    let mut cluster =
        Cluster::new(ONE_LANE, |_, file| file.settings.disks_never_restored = Some(true));
    cluster.cut_power(C);
    let spare = cluster.replace(C, "");
    cluster.await_report(C, "\"serving\":true");
    cluster.cut_power(A);
    let put = format!("put sword bob --endpoint {}", cluster.file.nodes[1].api);
    eventually(|| cluster.site.command(&put).output().unwrap().status.success());

    drop(spare);
    cluster.signal(B, Signal::STOP);
    cluster.start(A);
    cluster.await_report(A, "its lane has no leader");
    let line = format!("replace {C} --host 127.0.0.1 --dir shop --accept-data-loss");
    cluster.nodes.insert(C.into(), cluster.site.spawn(&line));
    cluster.await_report(C, "its log is from before it was replaced");
    cluster.site.expect_error("recover --accept-data-loss", "not a majority");

    cluster.signal(B, Signal::CONT);
    cluster.await_report(C, "\"serving\":true");
    assert_eq!(cluster.owner(), "bob");
}

/// The runbook's last resort.
#[test]
fn a_survivor_and_an_empty_folder_that_are_both_trusted_enrol_with_each_other() {
    let mut cluster = Cluster::new(ONE_LANE, |_, _| {});
    // Whatever is acknowledged from now on is on the survivor's disk.
    cluster.cut_power(C);
    cluster.put("bob");
    [A, B].into_iter().for_each(|name| cluster.cut_power(name));
    fs::remove_dir_all(cluster.site.path("shop").join(B)).unwrap();
    let trust = |cluster: &mut Cluster, name: &str| {
        let line = format!("node --dir shop --name {name} --trust-disk --accept-data-loss");
        cluster.nodes.insert(name.into(), cluster.site.spawn(&line));
    };
    trust(&mut cluster, A);
    cluster.await_report(A, "waits to enrol with a majority");
    trust(&mut cluster, B);
    assert_eq!(cluster.owner(), "bob");
}

#[test]
fn trusting_a_disk_needs_the_loss_to_be_accepted() {
    Site::new()
        .expect_error("node --dir shop --name seq-0-0 --trust-disk", "lose acknowledged writes");
}

#[test]
fn logs_that_all_seem_damaged_are_kept_and_can_be_put_back() {
    let mut cluster = Cluster::new(ONE_LANE, |_, _| {});
    cluster.cut_all_power();
    let shop = cluster.site.path("shop");
    let path = |name: &str, file: &str| shop.join(name).join(file);
    for name in [A, B, C] {
        fs::rename(path(name, "data/salt"), path(name, "data/salt.moved")).unwrap();
    }
    // The second start must not overwrite what the first has set aside.
    for copy in ["doubted-1", "doubted-2"] {
        for name in [A, B, C] {
            cluster.start(name);
            eventually(|| {
                path(name, copy).exists() && path(name, "data/000000000002.log").exists()
            });
            cluster.cut_power(name);
            fs::remove_file(path(name, "data/salt")).unwrap();
        }
    }

    for name in [A, B, C] {
        fs::remove_dir_all(path(name, "data")).unwrap();
        fs::rename(path(name, "doubted-1"), path(name, "data")).unwrap();
        fs::rename(path(name, "data/salt.moved"), path(name, "data/salt")).unwrap();
    }
    cluster.start_all_but(&[]);
    assert_eq!(cluster.owner(), "alice");
    eventually(|| [A, B, C].iter().all(|name| !path(name, "doubted-2").exists()));
}

/// Blanks the rest of the segment that holds `value`, from the block in which that begins.
fn blank_log_from(cluster: &Cluster, name: &str, value: &str) {
    for file in fs::read_dir(cluster.site.path(&format!("shop/{name}/data"))).unwrap() {
        let path = file.unwrap().path();
        let mut log = fs::read(&path).unwrap();
        let at = log.windows(value.len()).position(|bytes| bytes == value.as_bytes());
        if let Some(at) = at.filter(|_| path.extension().is_some_and(|it| it == "log")) {
            log[at / 4096 * 4096..].fill(0);
            fs::write(path, log).unwrap();
        }
    }
}

#[test]
fn a_log_whose_end_is_blank_does_not_vote_even_if_disks_are_never_restored() {
    let mut cluster =
        Cluster::new(ONE_LANE, |_, file| file.settings.disks_never_restored = Some(true));
    cluster.cut_power(B);
    // It fills several blocks, so that the copy of the last one cannot make good the damage.
    let bob = format!("robert{}", "o".repeat(10_000));
    cluster.put(&bob);
    cluster.cut_all_power();
    blank_log_from(&cluster, A, "robert");

    cluster.start_all_but(&[C]);
    eventually(|| cluster.site.path(&format!("shop/{A}/doubted-1")).exists());
    cluster.await_report(B, "its lane has no leader");
    cluster.await_report(A, "seq-0-2");
    cluster.site.expect_error("recover --accept-data-loss", "not a majority");
    cluster.start(C);
    assert!(cluster.owner() == bob);
}

#[test]
fn containers_that_are_replaced_beside_a_dead_peer_serve_again_if_they_got_sigterm() {
    let mut cluster = Cluster::new(ONE_LANE, |_, _| {});
    cluster.cut_power(C);
    for (name, before, after) in [(A, "alice", "bob"), (B, "bob", "carol")] {
        assert!(cluster.nodes.remove(name).unwrap().stop(Signal::TERM));
        cluster.cut_power(name);
        cluster.start(name);
        assert_eq!(cluster.owner(), before);
        cluster.put(after);
    }

    // Each is stopped in turn, and only the second machine keeps its memory.
    [A, B].into_iter().for_each(|it| assert!(cluster.nodes.remove(it).unwrap().stop(Signal::TERM)));
    cluster.cut_power(A);
    [A, B].into_iter().for_each(|name| cluster.start(name));
    assert_eq!(cluster.owner(), "carol");
}
