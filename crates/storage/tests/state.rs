//! The state store against an ordered map, on good files and on damaged ones.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc, thread};

use fastrand::Rng;
use lockstep_model::{
    Blob, Memory,
    store::{Direction, Fault, Incoming, Outgoing, StateStore, Taken, View, writes_of},
};
use lockstep_storage::TableStore;
use proptest::prelude::*;

type Rows = BTreeMap<Blob, Blob>;

fn any_key(rng: &mut Rng) -> Blob {
    format!("key{:03}", rng.u32(..300)).into()
}

fn commit_some(store: &TableStore, rows: &mut Rows, rng: &mut Rng) {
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

/// As in a store of an earlier release.
fn remove_parity(dir: &Path) {
    tables(dir).iter().for_each(|table| _ = fs::remove_file(table.with_extension("parity")));
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64, max_shrink_iters: 0, failure_persistence: None, ..Default::default()
    })]

    #[test]
    fn commits_survive_restarts_and_leave_snapshots_alone(seed: u64) {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let mut rows = Rows::new();
        for _ in 0..3 {
            let store = Arc::new(TableStore::open(dir.path()).unwrap());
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
    fn a_check_finds_any_damage_and_a_salvage_is_wrong_only_where_it_says_so(seed: u64) {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let (mut rows, mut written) = (Rows::new(), Vec::new());
        let store = TableStore::open(dir.path()).unwrap();
        for _ in 0..rng.usize(1..14) {
            commit_some(&store, &mut rows, rng);
            written.extend(rows.clone());
        }
        drop(store);
        let memory = Memory::of(Memory::MIN_BUDGET_BYTES);
        let manifest = fs::read(dir.path().join("MANIFEST")).unwrap();
        if rng.u8(..4) > 0 {
            remove_parity(dir.path());
        }
        for _ in 0..rng.u8(1..4) {
            damage_one_file(dir.path(), rng);
            fs::write(dir.path().join("MANIFEST"), &manifest).unwrap();
        }

        let is_sound = |key: &[u8], value: &[u8]| written.contains(&(key.into(), value.into()));
        let (before, store) = (tables(dir.path()), TableStore::open_damaged(dir.path(), &memory));
        let store = store.unwrap();
        let salvage = store.salvage(&is_sound).unwrap();
        let mut lost = Vec::new();
        for key in (0..300).map(|it| Blob::from(format!("key{it:03}"))) {
            if salvage.get(&key).unwrap().as_ref() != rows.get(&key) {
                prop_assert!(!salvage.is_certain(&key).unwrap());
                prop_assert!(salvage.holes().iter().any(|hole| hole.contains(&key)));
                lost.push((key.clone(), rows.get(&key).cloned()));
            }
        }
        drop(store);
        prop_assert_eq!(tables(dir.path()), before);
        prop_assert!(lost.is_empty() || TableStore::open(dir.path()).and_then(|it| it.check()).is_err());

        let store = TableStore::open_damaged(dir.path(), &memory).unwrap();
        store.salvage(&is_sound).unwrap();
        lost.push(("none".into(), None));
        store.commit(&mut writes_of(&lost)).unwrap();
        drop(store);
        let store = TableStore::open(dir.path()).unwrap();
        store.check().unwrap();
        assert_holds(&store, &rows, rng);
    }

    #[test]
    fn a_damaged_file_is_reported_or_harmless(seed: u64) {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let mut rows = Rows::new();
        for _ in 0..2 {
            let store = TableStore::open(dir.path()).unwrap();
            for _ in 0..rng.usize(1..7) {
                commit_some(&store, &mut rows, rng);
            }
        }
        remove_parity(dir.path());
        damage_one_file(dir.path(), rng);
        match TableStore::open(dir.path()).and_then(|store| read_all(&store)) {
            Ok(found) => prop_assert!(found == rows),
            Err(fault) => prop_assert!(matches!(fault, Fault::Corrupt(_)), "{fault}"),
        }
    }
}

#[test]
fn any_one_flipped_bit_of_a_table_is_found_and_costs_no_row() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::of(Memory::MIN_BUDGET_BYTES));
    let rows = Rows::from(["a", "b", "c"].map(|key| (key.into(), key.repeat(20).into())));
    let mut writes = rows.iter().map(|(key, value)| (&key[..], Some(&value[..])));
    TableStore::open(dir.path()).unwrap().commit(&mut writes).unwrap();
    remove_parity(dir.path());
    let path = &tables(dir.path())[0];
    let good = fs::read(path).unwrap();
    for at in 0..good.len() {
        let mut bytes = good.clone();
        bytes[at] ^= 1 << (at % 8);
        fs::write(path, bytes).unwrap();
        assert!(TableStore::open(dir.path()).and_then(|it| it.check()).is_err());
        let store = TableStore::open_damaged(dir.path(), &memory).unwrap();
        let salvage = store.salvage(&|_, _| false).unwrap();
        assert_eq!((read_all(&*salvage).unwrap(), salvage.holes()), (rows.clone(), vec![]));
    }
}

/// A store with one table, of so many rows of 3,000 bytes. Gives its rows, the table and its parity.
fn store_with_parity(dir: &Path, family: u8, count: u16) -> (Rows, [std::path::PathBuf; 2]) {
    let mut rng = Rng::with_seed(1);
    let rows = Rows::from_iter((0..count).map(|number| {
        let value = Vec::from_iter((0..3000).map(|_| rng.u8(..)));
        ([&[family], &number.to_be_bytes()[..]].concat().into(), value.into())
    }));
    let mut writes = rows.iter().map(|(key, value)| (&key[..], Some(&value[..])));
    TableStore::open(dir).unwrap().commit(&mut writes).unwrap();
    (rows, ["000001.sst", "000001.parity"].map(|it| dir.join(it)))
}

fn blot(path: &Path, at: u64) {
    let file = fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[0xaa; 20], at).unwrap();
}

fn assert_salvages_whole(dir: &Path, rows: &Rows) {
    let store = TableStore::open_damaged(dir, &Memory::of(Memory::MIN_BUDGET_BYTES)).unwrap();
    let salvage = store.salvage(&|_, _| false).unwrap();
    assert!(salvage.has_found_damage());
    assert_eq!(salvage.holes(), []);
    assert!(read(&*salvage, &[], &[0xff], usize::MAX).unwrap() == *rows);
}

#[test]
fn what_is_small_or_no_sibling_has_survives_the_loss_of_its_table_and_damage_to_both_files() {
    let mishaps: [fn(&Path, &Path); 5] = [
        |table, _| blot(table, 100),
        |table, _| fs::write(table, "").unwrap(),
        |table, _| fs::remove_file(table).unwrap(),
        |table, parity| _ = (blot(table, 10_000), blot(parity, 100)),
        |table, parity| _ = (blot(table, 100), blot(parity, 100)),
    ];
    for (family, count) in [(0x81, 40), (0x86, 40), (0x81, 1000), (0, 4), (0x40, 4), (0x80, 4)] {
        for mishap in mishaps {
            let dir = tempfile::tempdir().unwrap();
            let (rows, [table, parity]) = store_with_parity(dir.path(), family, count);
            mishap(&table, &parity);
            assert_salvages_whole(dir.path(), &rows);
        }
    }
}

#[test]
fn a_large_table_survives_scattered_damage_and_a_cut_for_a_twentieth_of_its_size() {
    for seed in 0..10 {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(seed));
        let (rows, [table, parity]) = store_with_parity(dir.path(), 0, 2000);
        let [bytes, parity_bytes] = [&table, &parity].map(|it| it.metadata().unwrap().len());
        assert!(parity_bytes < bytes / 20);
        (0..10).for_each(|_| blot(&table, rng.u64(..bytes - 20)));
        (0..seed % 3).for_each(|_| blot(&parity, rng.u64(..parity_bytes - 20)));
        fs::File::options().write(true).open(&table).unwrap().set_len(bytes - 30_000).unwrap();
        assert_salvages_whole(dir.path(), &rows);
    }
}

#[test]
fn parity_that_is_damaged_missing_or_another_tables_is_written_again() {
    let [dir, other] = [0; 2].map(|_| tempfile::tempdir().unwrap());
    let (rows, [table, parity]) = store_with_parity(dir.path(), 0x86, 40);
    let (_, [_, foreign]) = store_with_parity(other.path(), 0x86, 40);
    let (right, store) = (fs::read(&parity).unwrap(), TableStore::open(dir.path()).unwrap());
    let mishaps: [&dyn Fn(); 3] =
        [&|| blot(&parity, 100), &|| fs::write(&parity, &right[..2000]).unwrap(), &|| {
            _ = fs::copy(&foreign, &parity).unwrap()
        }];
    for mishap in mishaps {
        mishap();
        store.check().unwrap();
        assert!(fs::read(&parity).unwrap() == right);
    }

    fs::remove_file(&parity).unwrap();
    let mut pauses = (0..6000).map(|_| thread::sleep(std::time::Duration::from_millis(10)));
    assert!(pauses.any(|()| parity.exists()));
    drop(store);
    fs::remove_file(table).unwrap();
    assert_salvages_whole(dir.path(), &rows);
}

#[test]
fn a_large_table_of_an_earlier_release_gets_parity_and_none_outlasts_its_table() {
    let dir = tempfile::tempdir().unwrap();
    let (_, [_, parity]) = store_with_parity(dir.path(), 0, 1000);
    let (right, orphan) = (fs::read(&parity).unwrap(), dir.path().join("000007.parity"));
    fs::rename(&parity, &orphan).unwrap();
    let store = TableStore::open(dir.path()).unwrap();
    store.check().unwrap();
    assert!(fs::read(&parity).unwrap() == right && !orphan.exists());

    store.reset(b"only", b"this").unwrap();
    let mut pauses = (0..6000).map(|_| thread::sleep(std::time::Duration::from_millis(10)));
    assert!(pauses.any(|()| !parity.exists()));
}

#[test]
fn a_table_that_has_lost_a_whole_entry_is_damaged_though_its_block_looks_right() {
    let dir = tempfile::tempdir().unwrap();
    let rows = ["/a", "/b", "/c"].map(|key| (key.into(), Some("value".into())));
    TableStore::open(dir.path()).unwrap().commit(&mut writes_of(&rows)).unwrap();
    let path = &tables(dir.path())[0];
    let mut bytes = fs::read(path).unwrap();
    // The first value's length grows, so that it swallows the second entry.
    let [first, second] =
        [b"/a", b"/b"].map(|key| bytes.windows(2).position(|it| it == key).unwrap());
    bytes[first - size_of::<u32>()] += (second - first) as u8;
    fs::write(path, bytes).unwrap();
    let store = TableStore::open(dir.path()).unwrap();
    assert!(matches!(store.get(b"/b"), Err(Fault::Corrupt(_))));
    assert!(matches!(read_all(&store), Err(Fault::Corrupt(_))));
}

#[test]
fn several_threads_commit_at_once_and_nobody_sees_half_a_commit() {
    let dir = tempfile::tempdir().unwrap();
    let store = TableStore::open(dir.path()).unwrap();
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
fn a_damaged_manifest_skips_no_commit_and_costs_no_table() {
    let dir = tempfile::tempdir().unwrap();
    let store = TableStore::open(dir.path()).unwrap();
    (0..50).for_each(|key| put(&store, &key.to_string()).unwrap());
    drop(store);
    let path = dir.path().join("MANIFEST");
    let good = fs::read(&path).unwrap();
    for at in 0..good.len() {
        let (mut flipped, mut zeroed) = (good.clone(), good.clone());
        flipped[at] ^= 4;
        zeroed[at..].fill(0);
        for damaged in [flipped, zeroed, good[..at].into()].into_iter().filter(|it| *it != good) {
            fs::write(&path, damaged).unwrap();
            assert!(matches!(TableStore::open(dir.path()), Err(Fault::Corrupt(_))));
        }
    }
    fs::write(&path, good).unwrap();
    assert_eq!(read_all(&TableStore::open(dir.path()).unwrap()).unwrap().len(), 50);
}

#[test]
fn a_sound_store_that_this_build_cannot_open_is_not_taken_for_a_damaged_one() {
    let (dir, foreign) = (tempfile::tempdir().unwrap(), [0xff; 20]);
    let manifest = [&crc32fast::hash(&foreign).to_le_bytes(), &foreign[..]].concat();
    fs::write(dir.path().join("MANIFEST"), manifest).unwrap();
    assert!(matches!(TableStore::open(dir.path()), Err(Fault::Disk(_))));
}

#[test]
fn a_release_that_keeps_no_copy_of_the_manifest_leaves_no_outdated_one_to_salvage() {
    let (dir, memory) = (tempfile::tempdir().unwrap(), Memory::of(Memory::MIN_BUDGET_BYTES));
    put(&TableStore::open(dir.path()).unwrap(), "a").unwrap();
    let files = fs::read_dir(dir.path()).unwrap().map(|it| it.unwrap().path());
    let earlier = Vec::from_iter(files.filter_map(|it| Some((fs::read(&it).ok()?, it))));
    put(&TableStore::open(dir.path()).unwrap(), "b").unwrap();
    // The second commit, as 0.2.0 saves it.
    let [manifest, draft] = ["MANIFEST", "MANIFEST.new"].map(|it| dir.path().join(it));
    let newest = fs::read(&manifest).unwrap();
    earlier.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    fs::write(&draft, newest).unwrap();
    fs::rename(draft, &manifest).unwrap();

    fs::write(manifest, "").unwrap();
    let store = TableStore::open_damaged(dir.path(), &memory).unwrap();
    assert!(matches!(store.salvage(&|_, _| false), Err(Fault::Corrupt(_))));
}

#[test]
fn tables_without_a_manifest_are_damaged() {
    let dir = tempfile::tempdir().unwrap();
    let store = TableStore::open(dir.path()).unwrap();
    store.commit(&mut writes_of(&[("key".into(), Some("value".into()))])).unwrap();
    drop(store);
    fs::remove_file(dir.path().join("MANIFEST")).unwrap();
    assert!(matches!(TableStore::open(dir.path()), Err(Fault::Corrupt(_))));
}

#[test]
fn a_reset_leaves_one_row_whatever_is_being_merged_and_leaves_snapshots_alone() {
    let (dir, rng, mut rows) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(1), Rows::new());
    let store = Arc::new(TableStore::open(dir.path()).unwrap());
    for commits in 0..40 {
        (0..commits).for_each(|_| commit_some(&store, &mut rows, rng));
        let snapshot = store.clone().snapshot();
        store.reset(b"only", b"this").unwrap();
        assert_holds(&*snapshot, &rows, rng);
        rows = Rows::from([("only".into(), "this".into())]);
        assert_holds(&*store, &rows, rng);
    }
    drop(store);
    assert_holds(&TableStore::open(dir.path()).unwrap(), &rows, rng);
}

fn put(store: &TableStore, key: &str) -> Result<(), Fault> {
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
    let store = TableStore::open(&dir).unwrap();
    put(&store, "a").unwrap();
    fs::read_dir(&dir).unwrap().for_each(|entry| _ = fs::remove_dir(entry.unwrap().path()));
    put(&store, "b").unwrap();

    fs::rename(&dir, &elsewhere).unwrap();
    assert!(matches!(put(&store, "c"), Err(Fault::Disk(_))));
    drop(store);
    assert_eq!(read_all(&TableStore::open(&elsewhere).unwrap()).unwrap().len(), 2);
}

#[test]
fn a_table_that_the_system_refuses_to_open_is_not_damage() {
    let dir = tempfile::tempdir().unwrap();
    put(&TableStore::open(dir.path()).unwrap(), "a").unwrap();
    // Permissions would not stop root, but a link to itself does.
    let table = &tables(dir.path())[0];
    fs::remove_file(table).unwrap();
    std::os::unix::fs::symlink(table, table).unwrap();
    assert!(matches!(TableStore::open(dir.path()), Err(Fault::Disk(_))));
}

#[test]
fn no_other_table_passes_for_one_and_what_a_crash_has_left_is_removed() {
    let dir = tempfile::tempdir().unwrap();
    let store = TableStore::open(dir.path()).unwrap();
    ["a", "b"].into_iter().for_each(|key| put(&store, key).unwrap());
    drop(store);
    let [first, second] = tables(dir.path()).try_into().unwrap();
    let right = fs::read(&second).unwrap();
    fs::copy(first, &second).unwrap();
    assert!(matches!(TableStore::open(dir.path()), Err(Fault::Corrupt(_))));

    fs::write(second, right).unwrap();
    fs::write(dir.path().join("000003.sst"), "half a table").unwrap();
    fs::write(dir.path().join("MANIFEST.new"), "half a manifest").unwrap();
    put(&TableStore::open(dir.path()).unwrap(), "c").unwrap();
    let rows = read_all(&TableStore::open(dir.path()).unwrap()).unwrap();
    assert_eq!(Vec::from_iter(rows.into_keys()), ["a", "b", "c"].map(Blob::from));
}

#[test]
fn a_scan_from_either_end_stays_within_its_bounds_and_stops_when_told() {
    let (dir, mut rng, mut rows) = (tempfile::tempdir().unwrap(), Rng::with_seed(1), Rows::new());
    let store = Arc::new(TableStore::open(dir.path()).unwrap());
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

#[test]
fn a_store_that_is_only_appended_to_keeps_few_files() {
    let (dir, value) = (tempfile::tempdir().unwrap(), vec![7; 256 << 10]);
    let store = TableStore::open(dir.path()).unwrap();
    for number in 0..100 {
        store.commit(&mut [(&[0, number][..], Some(&value[..]))].into_iter()).unwrap();
    }
    let mut pauses = (0..6000).map(|_| thread::sleep(std::time::Duration::from_millis(10)));
    assert!(pauses.any(|()| tables(dir.path()).len() < 50));
    assert_eq!(read(&store, &[], &[1], usize::MAX).unwrap().len(), 100);
}

/// A store with some commits, in a folder of its own.
fn filled(rng: &mut Rng) -> (tempfile::TempDir, Arc<TableStore>, Rows) {
    let (dir, mut rows) = (tempfile::tempdir().unwrap(), Rows::new());
    let store = Arc::new(TableStore::open(dir.path()).unwrap());
    (0..12).for_each(|_| commit_some(&store, &mut rows, rng));
    (dir, store, rows)
}

fn pass_piece(from: &mut dyn Outgoing, to: &mut dyn Incoming, rng: &mut Rng) -> Option<Taken> {
    Some(to.write(&from.read(rng.usize(1..3000)).unwrap()?).unwrap())
}

#[test]
fn a_copy_passes_through_the_donors_states_while_that_commits_and_merges() {
    for seed in 0..8 {
        let rng = &mut Rng::with_seed(seed);
        let ((_donor_dir, donor, mut rows), (dir, store, old)) = (filled(rng), filled(rng));
        let mark = (Blob::from(&b"z mark"[..]), Some(Blob::from(&b"kept"[..])));
        let (mut from, mut to) =
            (donor.clone().send_copy(), store.clone().receive_copy(vec![mark]));
        let (mut states, mut held) = (vec![old, rows.clone()], 0);
        while let Some(taken) = pass_piece(&mut *from, &mut *to, rng) {
            let now = read_all(&*store).unwrap();
            if taken == Taken::Installed {
                held += 1 + states[held + 1..].iter().position(|it| *it == now).unwrap();
            }
            assert_eq!(now, states[held]);
            if states.len() < 30 && rng.u8(..4) == 0 {
                let value = Blob::from(format!("{}", states.len()));
                let writes = [(any_key(rng), Some(value.clone()))];
                donor.commit(&mut writes_of(&writes)).unwrap();
                rows.insert(writes[0].0.clone(), value);
                states.push(rows.clone());
            }
        }
        assert!(held + 1 == states.len() && held > 10 && from.unread_bytes() == 0);
        drop((to, store));
        let store = TableStore::open(dir.path()).unwrap();
        assert_holds(&store, &rows, rng);
        assert!(store.get(b"z mark").unwrap().is_some() && store.check().is_ok());
    }
}

#[test]
fn a_flipped_bit_in_a_copy_leaves_the_old_store_or_only_spoils_parity() {
    let rng = &mut Rng::with_seed(1);
    let ((_donor_dir, donor, rows), mut refused) = (filled(rng), 0);
    let mut from = donor.send_copy();
    let pieces = Vec::from_iter(std::iter::from_fn(|| from.read(1000).unwrap()));
    for _ in 0..40 {
        let (dir, mut old) = (tempfile::tempdir().unwrap(), Rows::new());
        let store = Arc::new(TableStore::open(dir.path()).unwrap());
        commit_some(&store, &mut old, rng);
        let (mut to, mut pieces) = (store.clone().receive_copy(Vec::new()), pieces.clone());
        let spoilt = rng.choice(pieces.iter_mut()).unwrap();
        let (mut bytes, at) = (spoilt.to_vec(), rng.usize(..spoilt.len()));
        bytes[at] ^= 1 << rng.u8(..8);
        *spoilt = bytes.into();
        let is_refused = pieces.iter().any(|piece| to.write(piece).unwrap() == Taken::Damaged);
        refused += usize::from(is_refused);
        drop((to, store));
        let store = TableStore::open(dir.path()).unwrap();
        assert_holds(&store, if is_refused { &old } else { &rows }, rng);
    }
    assert!(refused > 10);
}

#[test]
fn a_copy_replaces_a_damaged_store_and_leaves_none_of_its_files() {
    let rng = &mut Rng::with_seed(2);
    let ((_donor_dir, donor, rows), (dir, store, _)) = (filled(rng), filled(rng));
    drop(store);
    let tables = || {
        let files = fs::read_dir(dir.path()).unwrap().map(|file| file.unwrap().path());
        Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "sst")))
    };
    let old = tables();
    old.iter().for_each(|table| fs::write(table, "damaged").unwrap());
    let memory = Memory::of(Memory::MIN_BUDGET_BYTES);
    let store = Arc::new(TableStore::open_damaged(dir.path(), &memory).unwrap());
    assert!(store.salvage(&|_, _| false).unwrap().has_found_damage());
    let (mut from, mut to) = (donor.send_copy(), store.clone().receive_copy(Vec::new()));
    while pass_piece(&mut *from, &mut *to, rng).is_some() {}
    drop(to);
    assert!(tables().iter().all(|table| !old.contains(table)));
    let mut rows = rows;
    (0..12).for_each(|_| commit_some(&store, &mut rows, rng));
    assert_holds(&*store, &rows, rng);
}
