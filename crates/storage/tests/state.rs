//! The state store against an ordered map, on good files and on damaged ones.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc, thread};

use fastrand::Rng;
use lockstep_model::{
    Blob,
    store::{Direction, Fault, StateStore, View, writes_of},
};
use lockstep_storage::RocksStore;
use proptest::prelude::*;

type Rows = BTreeMap<Blob, Blob>;

fn any_key(rng: &mut Rng) -> Blob {
    format!("key{:03}", rng.u32(..300)).into()
}

fn commit_some(store: &RocksStore, rows: &mut Rows, rng: &mut Rng) {
    let mut writes = BTreeMap::new();
    for _ in 0..rng.usize(..100) {
        let bytes = if rng.u8(..50) == 0 { 20_000 } else { rng.usize(..40) };
        let value = Blob::from((0..bytes).map(|_| rng.u8(..)).collect::<Vec<_>>());
        writes.insert(any_key(rng), (rng.u8(..3) > 0).then_some(value));
    }
    store.commit(&mut writes_of(&Vec::from_iter(writes.clone()))).unwrap();
    for (key, value) in writes {
        match value {
            Some(value) => rows.insert(key, value),
            None => rows.remove(&key),
        };
    }
}

fn read(view: &dyn View, from: &[u8], to: &[u8], limit: usize) -> Result<Rows, Fault> {
    let mut rows = Rows::new();
    view.scan(from, to, &mut |key, value| {
        rows.insert(key.into(), value.into());
        rows.len() < limit
    })?;
    Ok(rows)
}

fn read_all(view: &dyn View) -> Result<Rows, Fault> {
    read(view, b"", b"z", usize::MAX)
}

fn assert_holds(view: &dyn View, rows: &Rows, rng: &mut Rng) {
    assert_eq!(&read_all(view).unwrap(), rows);
    for _ in 0..20 {
        let (from, to) = (any_key(rng), any_key(rng));
        assert_eq!(view.get(&from).unwrap().as_ref(), rows.get(&from));
        let within = rows.clone().into_iter().filter(|(key, _)| (&from..&to).contains(&key));
        assert_eq!(read(view, &from, &to, 10).unwrap(), within.take(10).collect());
    }
}

fn damage_one_file(dir: &Path, rng: &mut Rng) {
    let files = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    let mut files: Vec<_> = files.filter(|f| fs::read(f).is_ok_and(|b| !b.is_empty())).collect();
    files.sort();
    let path = rng.choice(files).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    let at = rng.usize(..bytes.len());
    match rng.u8(..4) {
        0 => return fs::remove_file(path).unwrap(),
        1 => bytes.truncate(at),
        2 => bytes[at] ^= 1 << rng.u8(..8),
        _ => rng.fill(&mut bytes),
    }
    fs::write(path, bytes).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 48, max_shrink_iters: 0, failure_persistence: None, ..Default::default()
    })]

    #[test]
    fn commits_survive_restarts_and_leave_snapshots_alone(seed: u64) {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let mut rows = Rows::new();
        for _ in 0..3 {
            let store = Arc::new(RocksStore::open(dir.path()).unwrap());
            let (snapshot, before) = (store.clone().snapshot(), rows.clone());
            for _ in 0..rng.usize(..8) {
                commit_some(&store, &mut rows, rng);
            }
            assert_holds(&*store, &rows, rng);
            drop(store);
            assert_holds(&*snapshot, &before, rng);
        }
    }

    #[test]
    fn a_damaged_file_is_reported_or_harmless(seed: u64) {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let mut rows = Rows::new();
        for _ in 0..2 {
            let store = RocksStore::open(dir.path()).unwrap();
            for _ in 0..rng.usize(1..7) {
                commit_some(&store, &mut rows, rng);
            }
        }
        damage_one_file(dir.path(), rng);
        match RocksStore::open(dir.path()).and_then(|store| read_all(&store)) {
            Ok(found) => prop_assert!(found == rows),
            Err(fault) => prop_assert!(matches!(fault, Fault::Corrupt(_)), "{fault}"),
        }
    }
}

#[test]
fn several_threads_commit_at_once_and_nobody_sees_half_a_commit() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path()).unwrap();
    thread::scope(|scope| {
        for writer in 0..4 {
            let store = &store;
            scope.spawn(move || {
                for round in 0..25 {
                    let value = Blob::from(format!("{writer}/{round}"));
                    let row = |key| (format!("key{key:03}").into(), Some(value.clone()));
                    store.commit(&mut writes_of(&Vec::from_iter((0..500).map(row)))).unwrap();
                    let values: Vec<_> = read_all(store).unwrap().into_values().collect();
                    assert_eq!(values, vec![values[0].clone(); 500]);
                }
            });
        }
    });
}

#[test]
fn damage_to_a_long_manifest_neither_hangs_nor_skips_commits() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path()).unwrap();
    // Each edit quotes its table's first and last key, so these span several of the file's blocks.
    for key in 0..50 {
        store.commit(&mut writes_of(&[(vec![key; 1000].into(), Some("value".into()))])).unwrap();
    }
    drop(store);
    let name = fs::read_to_string(dir.path().join("CURRENT")).unwrap();
    let path = dir.path().join(name.trim_end());
    let good = fs::read(&path).unwrap();

    let (mut flipped, mut zeroed) = (good.clone(), good.clone());
    let second_record = 7 + usize::from(good[4]);
    flipped[second_record + 6] ^= 4;
    zeroed[32 << 10..][..4096].fill(0);
    for damaged in [flipped, zeroed] {
        fs::write(&path, damaged).unwrap();
        assert!(matches!(RocksStore::open(dir.path()), Err(Fault::Corrupt(_))));
    }
    fs::write(&path, good).unwrap();
    assert_eq!(read_all(&RocksStore::open(dir.path()).unwrap()).unwrap().len(), 50);
}

#[test]
fn a_sound_store_that_this_build_cannot_open_is_not_taken_for_a_damaged_one() {
    let dir = tempfile::tempdir().unwrap();
    let mut options = rocksdb::Options::default();
    options.create_if_missing(true);
    options.set_comparator("another order", Box::new(|a, b| b.cmp(a)));
    drop(rocksdb::DB::open(&options, dir.path()).unwrap());
    assert!(matches!(RocksStore::open(dir.path()), Err(Fault::Disk(_))));
}

#[test]
fn tables_whose_manifest_nothing_names_are_damaged() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path()).unwrap();
    store.commit(&mut writes_of(&[("key".into(), Some("value".into()))])).unwrap();
    drop(store);
    fs::remove_file(dir.path().join("CURRENT")).unwrap();
    assert!(matches!(RocksStore::open(dir.path()), Err(Fault::Corrupt(_))));
}

fn put(store: &RocksStore, key: &str) -> Result<(), Fault> {
    store.commit(&mut writes_of(&[(key.into(), Some("value".into()))]))
}

fn tables(dir: &Path) -> Vec<std::path::PathBuf> {
    let files = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    let mut tables: Vec<_> = files.filter(|f| f.extension().is_some_and(|e| e == "sst")).collect();
    tables.sort();
    tables
}

#[test]
fn a_sweep_of_empty_folders_does_no_harm_and_a_moved_folder_is_not_damage() {
    let root = tempfile::tempdir().unwrap();
    let (dir, elsewhere) = (root.path().join("data"), root.path().join("elsewhere"));
    let store = RocksStore::open(&dir).unwrap();
    put(&store, "a").unwrap();
    fs::read_dir(&dir).unwrap().for_each(|entry| _ = fs::remove_dir(entry.unwrap().path()));
    put(&store, "b").unwrap();

    fs::rename(&dir, &elsewhere).unwrap();
    assert!(matches!(put(&store, "c"), Err(Fault::Disk(_))));
    drop(store);
    assert_eq!(read_all(&RocksStore::open(&elsewhere).unwrap()).unwrap().len(), 2);
}

#[test]
fn a_table_that_the_system_refuses_to_open_is_not_damage() {
    let dir = tempfile::tempdir().unwrap();
    put(&RocksStore::open(dir.path()).unwrap(), "a").unwrap();
    // Permissions would not stop root, but a link to itself does.
    let table = &tables(dir.path())[0];
    fs::remove_file(table).unwrap();
    std::os::unix::fs::symlink(table, table).unwrap();
    assert!(matches!(RocksStore::open(dir.path()), Err(Fault::Disk(_))));
}

#[test]
fn a_table_that_rocksdb_removed_is_put_back_and_no_other_passes_for_it() {
    let dir = tempfile::tempdir().unwrap();
    let store = RocksStore::open(dir.path()).unwrap();
    ["a", "b"].into_iter().for_each(|key| put(&store, key).unwrap());
    drop(store);
    let [first, second] = tables(dir.path()).try_into().unwrap();
    let (right, kept) = (fs::read(&second).unwrap(), second.with_extension("sst.kept"));
    fs::remove_file(second).unwrap();
    fs::copy(first, &kept).unwrap();
    assert!(matches!(RocksStore::open(dir.path()), Err(Fault::Corrupt(_))));

    fs::write(kept, right).unwrap();
    fs::write(dir.path().join("table-2.staged"), "half a table").unwrap();
    for _ in 0..2 {
        let rows = read_all(&RocksStore::open(dir.path()).unwrap()).unwrap();
        assert_eq!(Vec::from_iter(rows.into_keys()), ["a".into(), Blob::from("b")]);
    }
}

/// RocksDB takes a bad end of its manifest for a torn write, and deletes the tables that it listed.
#[test]
fn a_manifest_that_has_lost_its_end_costs_no_commit() {
    for (kept_percent, is_cut) in [(95, true), (60, true), (95, false), (60, false), (0, false)] {
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path()).unwrap();
        ["a", "b", "c"].into_iter().for_each(|key| put(&store, key).unwrap());
        drop(store);
        let name = fs::read_to_string(dir.path().join("CURRENT")).unwrap();
        let path = dir.path().join(name.trim_end());
        let mut manifest = fs::read(&path).unwrap();
        let length = manifest.len();
        manifest.truncate(length * kept_percent / 100);
        if !is_cut {
            manifest.resize(length, 0);
        }
        fs::write(&path, manifest).unwrap();

        let rows = read_all(&RocksStore::open(dir.path()).unwrap()).unwrap();
        assert_eq!((rows.len(), tables(dir.path()).len()), (3, 3), "{kept_percent}% were left");
    }
}

#[test]
fn a_scan_from_either_end_stays_within_its_bounds_and_stops_when_told() {
    let (dir, mut rng, mut rows) = (tempfile::tempdir().unwrap(), Rng::with_seed(1), Rows::new());
    let store = Arc::new(RocksStore::open(dir.path()).unwrap());
    for _ in 0..10 {
        commit_some(&store, &mut rows, &mut rng);
        for direction in [Direction::Ascending, Direction::Descending].repeat(30) {
            let (from, to, limit) = (any_key(&mut rng), any_key(&mut rng), rng.usize(1..40));
            let mut expected = Vec::from_iter(rows.keys().filter(|it| (&from..&to).contains(it)));
            if direction == Direction::Descending {
                expected.reverse();
            }
            expected.truncate(limit);
            for view in [&*store as &dyn View, &*store.clone().snapshot(), &rows] {
                let mut keys = Vec::new();
                let mut visit = |key: &[u8], _: &[u8]| {
                    keys.push(Blob::from(key));
                    keys.len() < limit
                };
                view.scan_in(direction, &from, &to, &mut visit).unwrap();
                assert_eq!(Vec::from_iter(&keys), expected);
            }
        }
    }
}
