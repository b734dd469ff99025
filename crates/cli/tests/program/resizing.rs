//! `lockstep resize` and `lockstep join`, on running clusters.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader},
};

use lockstep_model::Slot;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    harness::{Site, eventually},
    load::under_load,
};

fn partitions(site: &Site, flags: &str) -> usize {
    let status = site.json(0, &format!("status{flags}"));
    let nodes = status["nodes"].as_array().unwrap().iter();
    BTreeSet::from_iter(nodes.filter_map(|node| node["partition"].as_u64())).len()
}

fn rows(site: &Site) -> BTreeSet<String> {
    site.expect(0, "export").out.lines().map(String::from).collect()
}

#[test]
fn a_cluster_grows_and_shrinks_under_load_and_restarts_at_its_new_size() {
    let site = Site::new();
    let up = site.up("up --dir D --partitions 2 --lanes 1 --port PORT");
    let orders =
        || Vec::from_iter((0..12).map(|n| site.json(0, &format!("put k{n} 1 --id order-{n}"))));
    let first_answers = orders();

    under_load(&site, || site.expect(0, "resize --dir D --partitions 4 --lanes 1 --yes"));
    assert_eq!((partitions(&site, ""), orders()), (4, first_answers.clone()));
    let before = rows(&site);

    assert!(up.stop(Signal::TERM));
    let _up = site.up("up --dir D --partitions 4");
    for size in [1, 3] {
        site.expect(0, &format!("resize --dir D --partitions {size} --yes"));
        eventually(|| partitions(&site, "") == size);
        assert_eq!((orders(), rows(&site)), (first_answers.clone(), before.clone()));
        assert!(!site.path("D/rep-3-0").exists());
    }
    site.expect(0, "verify --timeout 120");
}

#[test]
fn machines_join_with_one_address_and_a_killed_resize_resumes() {
    let site = Site::new();
    let _up = site.up("up --dir D --partitions 1 --lanes 1 --port PORT");
    (0..12).for_each(|n| drop(site.expect(0, &format!("put k{n} {n}"))));
    let before = rows(&site);
    let join = |zone: u16| {
        format!(
            "join rep-1-{zone} --host 127.0.0.1 --port {} --dir host-{zone}",
            site.port + 21 + 2 * zone
        )
    };
    site.expect_error(&join(0), "is not joining");
    site.expect(2, "resize --lanes 0");
    site.expect(2, "resize --partitions 0");
    let lonely = site.expect(1, "resize --partitions 2 --join-timeout 1 --yes");
    assert!(lonely.err.contains("stays at 1 partitions"), "{}", lonely.err);

    let version = || site.json(0, "config")["version"].as_u64().unwrap();
    let (idle, first) = (version(), site.spawn("resize --partitions 2 --yes"));
    eventually(|| version() >= idle + 2);
    site.expect_error("resize --partitions 3 --yes", "another `lockstep resize` is running");
    first.stop(Signal::KILL);

    let [restarted, _second, _third] = [0, 1, 2].map(|zone| site.spawn(&join(zone)));
    site.expect(0, "resize --partitions 2 --yes");
    assert_eq!((partitions(&site, ""), rows(&site)), (2, before));
    restarted.stop(Signal::KILL);
    let restarted = site.spawn("node --dir host-0 --name rep-1-0");
    site.await_serving("rep-1-0");
    site.expect(0, "verify --timeout 120");
    restarted.stop(Signal::KILL);

    for (lost, line) in
        [("host-0/rep-1-0", "node --dir host-0 --name rep-1-0"), ("host-0", &join(0))]
    {
        fs::remove_dir_all(site.path(lost)).unwrap();
        let restarted = site.spawn(line);
        site.await_serving("rep-1-0");
        site.expect(0, "verify --timeout 120");
        restarted.stop(Signal::KILL);
    }
}

#[test]
fn an_added_replica_catches_up_from_an_old_folder_and_from_an_empty_one_unless_it_is_replaced() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
    let (folder, old) = (site.path("shop/rep-1-0"), site.path("old"));
    let kill = || {
        site.signal("rep-1-0", Signal::KILL);
        eventually(|| site.has_ended("rep-1-0"));
    };
    site.expect(0, "resize --dir shop --partitions 2 --isolate a --yes");
    kill();
    fs::rename(&folder, &old).unwrap();
    site.expect(0, "resize --dir shop --partitions 1 --yes");
    site.expect(0, "put a 1");
    site.expect(0, "resize --dir shop --partitions 2 --isolate a --yes");
    kill();
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(&old, &folder).unwrap();
    for kind in ["old", "empty"] {
        let restarted = site.spawn("node --dir shop --name rep-1-0");
        site.await_serving("rep-1-0");
        site.expect(0, "verify --timeout 120");
        restarted.stop(Signal::KILL);
        fs::rename(&folder, site.path(kind)).unwrap();
    }

    let successor =
        site.spawn("replace rep-1-0 --host 127.0.0.1 --cluster shop/cluster.toml --dir E");
    site.await_serving("rep-1-0");
    successor.stop(Signal::KILL);
    fs::rename(site.path("empty"), &folder).unwrap();
    site.expect_error("node --dir shop --name rep-1-0", "has been replaced");

    // An empty folder at the successor's address is the successor without its disk.
    fs::remove_dir_all(&folder).unwrap();
    let _emptied = site.spawn("node --dir shop --name rep-1-0");
    site.await_serving("rep-1-0");
    site.expect(0, "verify --timeout 120");
}

#[test]
fn a_secure_cluster_gives_a_hot_tag_a_partition_of_its_own() {
    let site = Site::new();
    let _up = site.up("up --dir D --partitions 1 --lanes 1 --secure --port PORT");
    let admin = " --ca D/certs/ca.pem --token-file D/certs/root.token";
    site.expect(0, &format!("put {{drop}}/stock 7{admin}"));
    site.expect(0, "resize --dir D --partitions 2 --isolate drop --yes");
    let config = site.json(0, &format!("config{admin}"));
    let owners = config["slot_owners"].as_array().unwrap();
    let slot = usize::from(Slot::of_tag(b"drop").0);
    assert!(owners.iter().enumerate().all(|(at, owner)| (*owner == 1) == (at == slot)));
    assert!(site.expect(0, &format!("get {{drop}}/stock{admin}")).out.contains('7'));
    site.expect(0, &format!("verify --timeout 120{admin}"));
}

#[test]
fn the_plan_knows_which_slots_are_large_and_which_are_hot() {
    let site = Site::new();
    let _up = site.up("up --dir D --partitions 1 --lanes 1 --memory-mb 512 --port PORT");
    let row = |n| {
        let value = String::from_iter((0..100_000).map(|_| fastrand::alphanumeric()));
        format!("{}\n", serde_json::json!({"key": format!("{{atlas}}/{n}"), "value": value}))
    };
    fs::write(site.path("rows"), String::from_iter((0..300).map(row))).unwrap();
    site.expect(0, "import rows");
    let flags = "--players 2000 --rate 0 --drop-rate 1000 --warmup 0 --seconds 600";
    let mut bench = site.watch(site.command(&format!("bench {flags}")));
    let mut progress = BufReader::new(bench.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(progress.any(|line| line.starts_with("measuring")), "the benchmark did not start");
    let hottest = || site.json(0, "status")["overview"]["hot_keys"][0].clone();
    eventually(|| hottest()["writes_per_second"].as_u64() > Some(500));
    let [large, hot] =
        ["{atlas}", hottest()["key"].as_str().unwrap()].map(|it| Slot::of_key(it.as_bytes()).0);

    let plan = site.expect(0, "resize --dir D --partitions 2").out;
    assert!([large, hot].iter().all(|slot| plan.contains(&format!("slot {slot},"))), "{plan}");
    let owners = site.json(0, "config")["slot_owners"].clone();
    let company = owners.as_array().unwrap().iter().filter(|it| **it == owners[usize::from(hot)]);
    assert!(company.count() < 8000, "{plan}");
    assert_eq!(hottest()["partition"], owners[usize::from(hot)]);
}

#[test]
fn retired_registrars_are_watched_and_can_all_be_replaced() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    site.expect(0, "resize --dir shop --partitions 1");
    let retired = || site.json(0, "status")["retired_registrars"].clone();
    eventually(|| retired().as_array().unwrap().len() == 3);
    site.expect(0, "status --wait 120");
    eventually(|| site.expect(0, "targets").out.matches("\"registrar\"").count() == 3);

    for zone in 0..3 {
        eventually(|| {
            let pid = retired()[zone]["pid"].as_i64().and_then(|it| Pid::from_raw(it as i32));
            pid.is_some_and(|it| kill_process(it, Signal::KILL).is_ok())
        });
        eventually(|| site.has_ended(&format!("rep-1-{zone}")));
    }
    let stopped = &site.json(8, "status --wait 0.1")["overview"]["registrars"]["stopped"];
    assert_eq!(stopped.as_array().unwrap().len(), 3);
    let _new = [0, 1, 2].map(|zone| {
        let (port, home) = (site.port + 21 + 2 * zone, "--cluster shop/cluster.toml --dir new");
        site.spawn(&format!("replace rep-1-{zone} --host 127.0.0.1 --port {port} {home}"))
    });
    site.expect(0, "status --wait 120");

    // This start needs four of the six registrars.
    for name in ["seq-0-1", "seq-0-2"] {
        site.signal(name, Signal::KILL);
        eventually(|| site.has_ended(name));
    }
    let _restarted = site.spawn("node --dir shop --name seq-0-2");
    site.await_serving("seq-0-2");
}
