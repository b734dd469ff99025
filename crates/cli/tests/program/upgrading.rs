//! Upgrades: from the previous program, which `make previous-program` builds, and to a script that stands in for the next.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use lockstep_client::{Client, api};
use lockstep_model::{
    Topology,
    codec::{self, FORMAT_VERSION},
    era::Era,
};
use lockstep_node::Handover;
use lockstep_platform::successor::{Successor, VARIABLE};

use rustix::process::Signal;

use crate::{
    harness::{Running, Site, eventually},
    load::under_load,
    restores::{lose, rows},
};

const TOPOLOGY: Topology = Topology { partitions: 2, lanes: 2 };

/// The previous program founds a cluster, and this one starts it again.
fn unfinalised() -> (Site, Running) {
    let mut site = Site::new();
    let previous = site.program.with_file_name(format!("lockstep-format-{}", FORMAT_VERSION - 1));
    let present = std::mem::replace(&mut site.program, previous);
    let up = site.up("up --dir shop --partitions 2 --lanes 2 --port PORT");
    site.expect(0, "put coins 5");
    assert!(up.stop(Signal::TERM));
    site.program = present;
    let up = site.up("up --dir shop");
    (site, up)
}

fn kill(site: &Site, name: &str) {
    site.signal(name, Signal::KILL);
    eventually(|| site.has_ended(name));
}

fn assert_all_have_format(site: &Site, format: u32) {
    let status = site.json(0, "status --wait 120");
    let builds = &status["overview"]["builds"];
    let stage = if format == FORMAT_VERSION { "none" } else { "unfinalised" };
    assert_eq!((&builds["format"], &builds["upgrade"]), (&format.into(), &stage.into()));
    site.expect(0, "verify --timeout 120");
}

#[test]
fn clients_and_the_backup_go_on_through_an_upgrade() {
    let (site, up) = unfinalised();
    site.expect(0, "backup --to vault");
    under_load(&site, || site.expect(0, "upgrade finalise"));
    assert_all_have_format(&site, FORMAT_VERSION);

    let stored = rows(&site);
    site.expect(0, "backup --to vault");
    lose(&site, up, "shop");
    assert_eq!(site.json(0, "backup --check vault")["gaps"], serde_json::json!([]));
    site.expect(0, "restore --from vault --dir shop");
    let _up = site.up("up --dir shop --port PORT");
    assert!(rows(&site) == stored);
}

#[test]
fn replicas_share_a_process_only_once_the_upgrade_is_finalised() {
    let (site, up) = unfinalised();
    assert!(up.stop(Signal::TERM));
    for line in ["up --dir shop --packed", "node --dir shop --name rep-0-0 --name rep-1-0"] {
        site.expect_error(line, "run each replica in a process of its own until");
    }
    let (folder, old) = (site.path("shop/rep-0-0"), site.path("old"));
    assert!(Command::new("cp").arg("-a").args([&folder, &old]).status().unwrap().success());
    let up = site.up("up --dir shop");
    site.expect(0, "upgrade finalise");
    assert_all_have_format(&site, FORMAT_VERSION);

    // An old disk keeps only its own replica out of a process.
    ["rep-0-0", "rep-1-0"].into_iter().for_each(|name| kill(&site, name));
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(old, folder).unwrap();
    let process = site.watch(site.command("node --dir shop --name rep-0-0 --name rep-1-0"));
    site.await_serving("rep-1-0");
    site.signal("rep-1-0", Signal::TERM);
    let (code, log) = process.end();
    assert!(code == Some(1) && log.contains("start this replica by itself once"), "{log}");
    assert!(up.stop(Signal::TERM));
    let _up = site.up("up --dir shop --packed");
    assert_all_have_format(&site, FORMAT_VERSION);
    assert!(site.expect(0, "get coins").out.contains('5'));
}

#[test]
fn nodes_that_were_away_at_the_close_learn_of_it_from_upgraded_peers() {
    let (site, _up) = unfinalised();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::connect(&format!("127.0.0.1:{}", site.port))).unwrap();
    runtime.block_on(client.promise_format(FORMAT_VERSION, &[])).unwrap();
    let away = ["seq-0-1", "rep-0-1", "rep-1-2"];
    away.iter().for_each(|name| kill(&site, name));
    site.expect(0, "put coins 6 --timeout 120");
    let change = api::ConfigChange { format: Some(FORMAT_VERSION), ..Default::default() };
    runtime.block_on(client.change_config(change)).unwrap();
    eventually(|| runtime.block_on(client.config()).is_ok_and(|it| it.format == FORMAT_VERSION));
    site.expect(0, "put swords 1 --timeout 120");

    let _back = away.map(|name| site.spawn(&format!("node --dir shop --name {name}")));
    assert_all_have_format(&site, FORMAT_VERSION);
    assert_eq!(site.expect(0, "get coins").out, "6\n");
}

#[test]
fn an_empty_folder_takes_the_format_that_its_cluster_has() {
    let (site, _up) = unfinalised();
    let lose_disk = |name: &str| {
        kill(&site, name);
        fs::remove_dir_all(site.path(&format!("shop/{name}"))).unwrap();
        site.spawn(&format!("node --dir shop --name {name}"))
    };
    let _before = ["seq-0-1", "rep-1-1"].map(lose_disk);
    assert_all_have_format(&site, FORMAT_VERSION - 1);
    site.expect(0, "upgrade finalise");
    let _after = ["seq-1-2", "rep-1-2"].map(lose_disk);
    assert_all_have_format(&site, FORMAT_VERSION);
}

#[test]
fn without_the_previous_program_a_node_says_how_to_build_it() {
    let (mut site, up) = unfinalised();
    assert!(up.stop(Signal::TERM));
    let alone = tempfile::tempdir_in(site.program.parent().unwrap()).unwrap();
    fs::hard_link(&site.program, alone.path().join("lockstep")).unwrap();
    site.program = alone.path().join("lockstep");
    for line in ["up --dir shop", "node --dir shop --name rep-0-0"] {
        site.expect_error(line, "run `make previous-program`");
    }
}

/// It notes each node that it is started as.
fn install_successor(site: &Site, build: &str) {
    let script = format!(
        "#!/bin/sh\n[ $1 = node ] && touch \"$0-$5\" && exec sleep 600\necho lockstep {build}\n"
    );
    fs::write(site.path("successor"), script).unwrap();
    fs::set_permissions(site.path("successor"), fs::Permissions::from_mode(0o755)).unwrap();
}

#[test]
fn finalise_closes_the_era_and_every_node_restarts_as_the_successor() {
    let mut site = Site::new();
    let successor = format!("{} 9.0+1 {}", Successor::FORMAT, site.path("successor").display());
    site.env.push((VARIABLE, successor));
    let up = site.up("up --dir shop --partitions 2 --lanes 2 --port PORT");
    site.expect(0, "put coins 5");
    assert!(site.expect(0, "status --wait").out.contains("build 9.0+1, awaiting"));

    install_successor(&site, "0.1+1");
    assert!(site.expect(5, "upgrade finalise").err.contains("has been replaced since it started"));
    install_successor(&site, "9.0+1");
    let _finalising = site.spawn("upgrade finalise");
    for name in TOPOLOGY.nodes() {
        eventually(|| site.path(&format!("successor-{name}")).exists());
        let handover = Handover::read(&site.path(&format!("shop/{name}"))).unwrap().unwrap();
        let era: Era = codec::decode(&handover.era).unwrap();
        assert_eq!((era.format(), era.topology()), (Successor::FORMAT, TOPOLOGY));
    }
    drop(up);
    eventually(|| site.ports_are_free());
    site.expect_error("node --dir shop --name rep-1-2", "run the release of format");
}

#[test]
fn what_the_successor_reads_never_changes() {
    let (founding, era) = (Some(3), vec![4, 5]);
    let handover = Handover { format: 2, founding, era, may_found: true, joins_in: 6 };
    assert_eq!(codec::encode(&handover)[..], [2, 1, 3, 2, 4, 5, 1, 6]);
}
