//! The golden folders of earlier formats open whole, and a folder that cannot be migrated stays as it is.
//!
//! `tests/migration/golden.py` wrote them, and `tests/migration` has the tests that need the old programs.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use lockstep_migrate::{Job, Outcome, RocksDbReader, migrate};
use lockstep_platform::{Certs, ClusterFile, NodeEntry};
use lockstep_storage::{files, sealed};
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Site, eventually};

const UP: &str = "up --dir shop --port PORT";
const MIGRATE: &str = "migrate --dir shop --old /bin/false";
pub const GOLDEN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/migration/golden");

fn unpack(format: u32) -> Site {
    unpack_archive(&format!("format-{format}"))
}

/// Gives the cluster in it new certificates.
pub fn unpack_files(name: &str) -> Site {
    let site = Site::new();
    let archive = format!("{GOLDEN}/{name}.tar.gz");
    let mut tar = Command::new("tar");
    tar.args(["--no-same-owner", "-xzf", &archive, "-C"]).arg(site.path(""));
    assert!(tar.status().unwrap().success());
    site
}

pub fn unpack_archive(name: &str) -> Site {
    let site = unpack_files(name);
    let cluster = ClusterFile::load(&site.path("shop/cluster.toml")).unwrap();
    Certs(site.path("shop/certs")).issue(&cluster, &[]).unwrap();
    site
}

fn migrate_golden(site: &Site, report: impl Fn(&str) + 'static) -> anyhow::Result<Outcome> {
    let job = Job {
        dir: site.path("shop"),
        cluster_path: site.path("shop/cluster.toml"),
        certs: Some(Certs(site.path("shop/certs"))),
        insecure: false,
        old_program: None,
        reader: RocksDbReader::beside(Path::new(env!("CARGO_BIN_EXE_lockstep"))),
        timeout: Duration::from_secs(120),
        finish: false,
        report: Box::new(report),
    };
    tokio::runtime::Runtime::new().unwrap().block_on(migrate(&job))
}

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut all = BTreeMap::from([(path.into(), fs::read(path).unwrap_or_default())]);
    all.extend(files::list(path).into_iter().flatten().flat_map(|it| contents(&it)));
    all
}

fn assert_opens_whole(mut site: Site, format: u32) {
    let known: Value =
        serde_json::from_slice(&fs::read(site.path("shop/known.json")).unwrap()).unwrap();
    let (up, text) = (site.up(UP), |value: &Value| value.as_str().unwrap().to_string());
    let as_token = |site: &mut Site, name| {
        let token = text(&known["tokens"][name]);
        site.env = vec![("LOCKSTEP_CA", "shop/certs/ca.pem".into()), ("LOCKSTEP_TOKEN", token)];
    };
    as_token(&mut site, "revoked");
    assert!(site.expect(4, "modules").err.contains("unknown or revoked"));
    as_token(&mut site, "kept");
    eventually(|| site.command("verify").output().unwrap().status.success());

    let rows = known["rows"].as_object().unwrap();
    let keys: Vec<_> = rows.keys().map(|key| &key[..]).collect();
    let found = site.json(0, &format!("get {}", keys.join(" ")));
    let found = found["rows"].as_array().unwrap().iter();
    assert_eq!(*rows, found.map(|row| (text(&row["key"]), row["value"].clone())).collect());

    let answers = &known["answers"];
    let paid = site.json(0, "call marketplace.transfer ann bob 30 --id {ann}paid");
    let refused = site.json(3, "call marketplace.transfer ann bob 500 --id dear");
    assert_eq!(
        [&paid["position"], &refused["position"]],
        [2, 3].map(|it| &answers[it]["position"])
    );
    if format >= 14 {
        let id = text(&known["calls"][4]["id"]);
        let dated = site.json(0, &format!("call marketplace.create_player cy 1 --id {id}"));
        assert_eq!(dated["position"], answers[4]["position"]);
    }
    let later = site.json(0, "call marketplace.transfer ann bob 5");
    assert!(
        later["position"]["epoch"].as_u64().unwrap() > paid["position"]["epoch"].as_u64().unwrap()
    );
    assert_eq!(site.expect(0, "get {ann}/coins").out, "65\n");

    let module = &site.json(0, "modules")["modules"][0];
    for (field, value) in known["modules"][0].as_object().unwrap() {
        assert_eq!(&module[field], value, "{field}");
    }
    if format >= 6 {
        site.expect(3, "call marketplace.swap");
        let restored = &site.json(0, "rollback marketplace")["modules"][0];
        assert_eq!(restored["digest"], module["restorable"][0]["digest"]);
        site.expect(0, "call marketplace.transfer ann bob 5");
    }
    site.expect(0, "token create later --role read-only");
    assert!(up.stop(Signal::TERM));
}

fn migrates(format: u32) {
    let site = unpack(format);
    site.expect_error(UP, "\n  lockstep migrate --dir shop --old PROGRAM");
    let node = "node --dir shop --cluster shop/cluster.toml --name rep-0-0";
    site.expect_error(
        node,
        "lockstep migrate --dir shop --cluster shop/cluster.toml --old PROGRAM",
    );
    let old = contents(&site.path("shop/rep-1-0")).into_values().collect::<Vec<_>>();

    assert!(matches!(migrate_golden(&site, |_| {}).unwrap(), Outcome::Migrated { nodes: 9, .. }));
    let mut kept = contents(&site.path(&format!("shop/rep-1-0/format-{format}"))).into_values();
    assert!(kept.by_ref().eq(old));
    assert!(site.expect(0, MIGRATE).out.starts_with("Nothing was changed"));
    assert_opens_whole(site, format);
}

#[test]
fn a_migrated_folder_knows_its_addresses_before_its_first_start() {
    let site = unpack(13);
    migrate_golden(&site, |_| {}).unwrap();
    let path = site.path("shop/cluster.toml");
    let mut cluster = ClusterFile::load(&path).unwrap();
    cluster.nodes[0] = NodeEntry::at(cluster.nodes[0].name, "127.0.0.2", site.port.into()).unwrap();
    cluster.save(&path).unwrap();
    site.expect_error("node --dir shop --name seq-0-0", "may be a copy");
}

#[test]
fn a_program_without_its_reader_says_where_to_get_it_and_changes_nothing() {
    let site = unpack(13);
    let before = contents(&site.path("shop"));
    fs::copy(env!("CARGO_BIN_EXE_lockstep"), site.path("alone")).unwrap();
    let mut alone = Command::new(site.path("alone"));
    let output = alone.args(MIGRATE.split(' ')).current_dir(site.path("")).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && said.contains("make rocksdb-reader"), "{said}");
    assert!(before == contents(&site.path("shop")));
}

#[test]
fn format_14_opens_whole() {
    migrates(14);
}

#[test]
fn format_13_opens_whole() {
    migrates(13);
}

#[test]
fn format_9_opens_whole() {
    migrates(9);
}

#[test]
fn format_6_opens_whole() {
    migrates(6);
}

#[test]
fn format_5_opens_whole() {
    migrates(5);
}

#[test]
fn a_migration_that_ends_between_two_switches_is_completed_by_the_next() {
    let site = unpack(13);
    let die = |line: &str| assert_ne!(line, "rep-0-0 is switched");
    assert!(std::thread::scope(|it| it.spawn(|| migrate_golden(&site, die)).join()).is_err());
    site.expect_error(UP, "lockstep migrate --dir shop");
    assert!(site.expect(0, MIGRATE).out.starts_with("Migrated 5 nodes"));
    assert_opens_whole(site, 13);
}

#[test]
fn a_host_that_was_ready_switches_on_the_operators_word_unless_its_old_data_has_changed() {
    let site = unpack(13);
    let die = |line: &str| assert!(!line.starts_with("switching"));
    assert!(std::thread::scope(|it| it.spawn(|| migrate_golden(&site, die)).join()).is_err());
    let (finish, later) = (format!("{MIGRATE} --finish"), site.path("shop/rep-1-2/data/later"));
    fs::write(&later, "a write").unwrap();
    site.expect_error(&finish, "rep-1-2 has been used since it was converted");
    fs::remove_file(later).unwrap();
    assert!(site.expect(0, &finish).out.starts_with("Migrated 9 nodes"));
    assert_opens_whole(site, 13);
}

#[test]
fn data_on_another_volume_stays_there() {
    let (site, volume) = (unpack(13), tempfile::tempdir_in("/dev/shm").unwrap());
    for name in ["rep-0-0", "seq-0-0"] {
        let (data, moved) = (site.path(&format!("shop/{name}/data")), volume.path().join(name));
        files::create_dir(&data).unwrap();
        assert!(Command::new("mv").args([&data, &moved]).status().unwrap().success());
        std::os::unix::fs::symlink(moved, data).unwrap();
    }
    let old = contents(&volume.path().join("rep-0-0")).into_values();
    migrate_golden(&site, |_| {}).unwrap();
    assert!(site.path("shop/rep-0-0/data").is_symlink());
    assert!(contents(&volume.path().join("rep-0-0/format-13")).into_values().eq(old));
    let new = ["MANIFEST", "migration"].map(|it| volume.path().join("rep-0-0").join(it).exists());
    assert_eq!(new, [true, false]);
    assert_opens_whole(site, 13);
}

#[test]
fn a_replica_that_loses_its_folder_before_the_first_start_does_not_begin_empty() {
    let site = unpack(13);
    migrate_golden(&site, |_| {}).unwrap();
    fs::remove_dir_all(site.path("shop/rep-0-1")).unwrap();
    assert_opens_whole(site, 13);
}

#[test]
fn a_folder_that_cannot_be_migrated_gets_a_clear_error_and_nothing_changes() {
    fn edit_identity(folder: &Path, from: &str, to: &str) {
        let text = sealed::read(&folder.join("identity")).unwrap().unwrap();
        sealed::write(&folder.join("identity"), &text.replace(from, to)).unwrap();
    }
    fn flip_tables(folder: &Path) {
        let files = files::list(&folder.join("data")).unwrap();
        for table in files.iter().filter(|it| it.extension().is_some_and(|it| it == "sst")) {
            let mut bytes = fs::read(table).unwrap();
            bytes[20] ^= 1;
            fs::write(table, bytes).unwrap();
        }
    }
    fn outgrow_any_disk(folder: &Path) {
        fs::File::create(folder.join("data/sparse")).unwrap().set_len(15 << 40).unwrap();
    }
    type Spoil = fn(&Path);
    let cases: [(Spoil, &str); 8] = [
        (|it| edit_identity(it, "version: 13", "version: 999"), "newer than this program's"),
        (|it| edit_identity(it, "version: 13", "version: 8"), "no release has written"),
        (|it| edit_identity(it, "version: 13", "version: 9"), "rep-1-1 format 9"),
        (|it| edit_identity(it, "cluster: ", "cluster: x"), "belongs to another cluster"),
        (|it| fs::write(it.join("identity"), "format").unwrap(), "identity file is damaged"),
        (|it| fs::write(it.join("founding"), "").unwrap(), "`founding` is damaged"),
        (flip_tables, "rep-1-1 is damaged"),
        (outgrow_any_disk, "MB free"),
    ];
    for (spoil, complaint) in cases {
        let site = unpack(13);
        let mut before = contents(&site.path("shop"));
        spoil(&site.path("shop/rep-1-1"));
        let sparse = site.path("shop/rep-1-1/data/sparse");
        if !sparse.exists() {
            before = contents(&site.path("shop"));
        }
        let error = format!("{:#}", migrate_golden(&site, |_| {}).unwrap_err());
        assert!(error.starts_with("nothing was changed") && error.contains(complaint), "{error}");
        _ = fs::remove_file(sparse);
        assert!(contents(&site.path("shop")) == before, "{complaint}");
    }
}

#[test]
fn a_wrong_old_program_or_a_running_node_changes_nothing() {
    let site = unpack(13);
    let before = contents(&site.path("shop"));
    site.expect_error(MIGRATE, "Is --old the very program");
    site.expect_error("migrate --dir shop --old /no/such", "cannot run /no/such");
    site.expect_error(&format!("{MIGRATE} --finish"), "is not ready to switch");
    let running = fs::File::open(site.path("shop/seq-0-2")).unwrap();
    running.lock().unwrap();
    site.expect_error(MIGRATE, "seq-0-2 is in use");
    assert!(contents(&site.path("shop")) == before);
}
