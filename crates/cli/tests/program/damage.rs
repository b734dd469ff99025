//! All three replicas of a partition have damaged stores, so none can be a donor. They mend each other.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rustix::process::Signal;

use crate::harness::{Running, Site, eventually};

const UP: &str = "up --dir shop --partitions 1 --lanes 1 --port PORT";
const REPLICAS: [&str; 3] = ["rep-0-0", "rep-0-1", "rep-0-2"];
const VERIFY: &str = "verify --timeout 120";

/// Two are large values, which share a block. The third is in another table.
fn save(player: usize) -> String {
    format!("save-of-{player}.").repeat(if player < 2 { 200 } else { 10 })
}

fn cluster_with_saves() -> (Running, Site) {
    let site = Site::new();
    let up = site.up(UP);
    for player in 0..3 {
        site.expect(0, &format!("put p{player} {}", save(player)));
    }
    // This makes every replica store the rows.
    site.expect(0, VERIFY);
    (up, site)
}

/// The table in which a replica has a player's save, and the place there.
fn find(site: &Site, replica: usize, player: usize) -> Option<(PathBuf, usize)> {
    let data = site.path(&format!("shop/{}/data", REPLICAS[replica]));
    let save = save(player);
    let files = fs::read_dir(data).unwrap().map(|it| it.unwrap().path());
    files.filter(|it| it.extension().is_some_and(|it| it == "sst")).find_map(|path| {
        let at = fs::read(&path).ok()?.windows(save.len()).position(|it| it == save.as_bytes())?;
        Some((path, at))
    })
}

fn blot(path: &Path, at: usize) {
    let file = fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[0; 20], at as u64).unwrap();
}

/// So that only a sibling can give back what the table loses.
fn remove_parity(table: &Path) {
    _ = fs::remove_file(table.with_extension("parity"));
}

fn assert_whole_again(site: &Site) {
    eventually(|| site.command(VERIFY).output().unwrap().status.success());
    for player in 0..3 {
        assert_eq!(site.expect(0, &format!("get p{player}")).out.trim(), save(player));
    }
}

#[test]
fn every_row_survives_though_each_replica_has_lost_another() {
    let (up, site) = cluster_with_saves();
    assert!(up.stop(Signal::TERM));
    for replica in 0..3 {
        let (path, at) = find(&site, replica, replica).unwrap();
        remove_parity(&path);
        if replica < 2 { blot(&path, at) } else { fs::remove_file(path).unwrap() }
    }
    let _up = site.up(UP);
    assert_whole_again(&site);
}

#[test]
fn a_row_survives_that_only_one_damaged_replica_can_read() {
    let (up, site) = cluster_with_saves();
    assert!(up.stop(Signal::TERM));
    for (replica, player) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        let (path, at) = find(&site, replica, player).unwrap();
        remove_parity(&path);
        blot(&path, at);
    }
    let _up = site.up(UP);
    assert_whole_again(&site);
}

#[test]
fn rows_survive_that_every_replica_has_lost() {
    let (up, site) = cluster_with_saves();
    assert!(up.stop(Signal::TERM));
    for replica in 0..3 {
        let (path, at) = find(&site, replica, 0).unwrap();
        blot(&path, at);
        fs::remove_file(find(&site, replica, 2).unwrap().0).unwrap();
    }
    let _up = site.up(UP);
    assert_whole_again(&site);
}

#[test]
fn every_row_survives_though_each_replica_has_lost_its_manifest() {
    let (up, site) = cluster_with_saves();
    assert!(up.stop(Signal::TERM));
    let [blotted, cut, removed] = REPLICAS.map(|it| site.path(&format!("shop/{it}/data/MANIFEST")));
    blot(&blotted, 2);
    fs::write(cut, "").unwrap();
    fs::remove_file(removed).unwrap();
    let _up = site.up(UP);
    assert_whole_again(&site);
}

#[test]
fn no_store_is_given_up_for_a_file_that_all_have_lost() {
    let (_up, site) = cluster_with_saves();
    for name in REPLICAS {
        site.signal(name, Signal::KILL);
        eventually(|| site.has_ended(name));
    }
    let tables = [0, 1, 2].map(|replica| find(&site, replica, 2).unwrap().0);
    tables.iter().for_each(|path| remove_parity(path));
    tables.iter().for_each(|path| fs::rename(path, site.path("moved")).unwrap());
    let start = |name| site.spawn(&format!("node --dir shop --name {name}"));
    let mut nodes = Vec::from(REPLICAS.map(start));
    for name in REPLICAS {
        eventually(|| site.node(name)["notes"].to_string().contains("no sibling has sent"));
    }

    assert!(nodes.pop().unwrap().stop(Signal::TERM));
    fs::rename(site.path("moved"), &tables[2]).unwrap();
    nodes.push(start(REPLICAS[2]));
    assert_whole_again(&site);
}

#[test]
fn damage_to_a_row_that_nobody_reads_is_found_and_mended() {
    let (_up, site) = cluster_with_saves();
    let (path, at) = find(&site, 0, 0).unwrap();
    blot(&path, at);
    eventually(|| site.node(REPLICAS[0])["counters"]["damage_found"] == 1);
    eventually(|| find(&site, 0, 0).is_some());
}

#[test]
fn a_file_that_is_deleted_under_every_replica_is_put_back_and_reported_once() {
    let (up, site) = cluster_with_saves();
    (0..3).for_each(|replica| fs::remove_file(find(&site, replica, 0).unwrap().0).unwrap());
    assert_eq!(site.json(9, VERIFY)["verified"], false);
    eventually(|| site.command(VERIFY).output().unwrap().status.success());
    assert!(up.stop(Signal::TERM));
    let _up = site.up(UP);
    assert_whole_again(&site);
}
