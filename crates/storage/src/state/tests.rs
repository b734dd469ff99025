use std::{collections::BTreeMap, fs, time::Instant};

use fastrand::Rng;
use lockstep_model::store::{FAMILY_STARTS, writes_of};
use tempfile::TempDir;

use super::{
    read_limit::thread_cpu,
    run::{Cursor, Keys},
    table::Table,
    tree::Task,
    version::{Layer, Version},
    *,
};

type Rows = BTreeMap<Blob, Blob>;
type Writes = BTreeMap<Blob, Option<Blob>>;

/// The test is its compaction.
fn open(dir: &TempDir) -> TableStore {
    let memory = Memory { checkpoint_bytes: 1 << 20, store_bytes: 64 << 10, ..Memory::of(1 << 30) };
    TableStore::without_compaction(dir.path(), &memory).unwrap()
}

/// Says whether there was anything to do.
fn compact_a_little(store: &TableStore, table_bytes: u64) -> bool {
    let tree = &store.tree;
    tree.remove_retired().unwrap();
    let task = tree.state().next_task(&tree.current());
    task.map(|task| compaction::perform(tree, task, |_| table_bytes).unwrap()).is_some()
}

fn compact(store: &TableStore) {
    while compact_a_little(store, 1 << 20) {}
}

fn commit(store: &TableStore, writes: impl IntoIterator<Item = (Blob, Option<Blob>)>) {
    store.commit(&mut writes_of(&Vec::from_iter(writes))).unwrap();
}

fn put(store: &TableStore, key: &str) {
    commit(store, [(key.into(), Some("value".into()))]);
}

/// Writes the same rows each time.
fn overwrite(store: &TableStore, mib: u16) {
    commit(
        store,
        (0..16 * mib).map(|it| (it.to_be_bytes()[..].into(), Some(vec![0; 64 << 10].into()))),
    );
}

/// Without parity, of which it checks that each file has a table, and takes a twentieth of it unless that is small.
fn folder_bytes(dir: &TempDir) -> u64 {
    let bytes = |file: &std::path::Path| file.metadata().unwrap().len();
    let (parity, rest): (Vec<_>, Vec<_>) =
        files::list(dir.path()).unwrap().into_iter().partition(|it| parity::is_parity(it));
    for file in parity {
        let table_bytes = bytes(&file.with_extension(table::EXTENSION));
        let max = if table_bytes <= 1 << 20 { table_bytes / 32 * 33 } else { table_bytes / 20 };
        assert!(bytes(&file) <= max + 2000);
    }
    rest.iter().map(|it| bytes(it)).sum()
}

fn scan(
    view: &dyn View,
    direction: Direction,
    (from, to): (&[u8], &[u8]),
    max: usize,
) -> Result<Vec<(Blob, Blob)>, Fault> {
    let mut rows = Vec::new();
    let result = view.scan_in(direction, from, to, &mut |key, value| {
        rows.push((key.into(), value.into()));
        rows.len() < max
    });
    result.map(|()| rows)
}

#[test]
fn it_reads_like_a_map_at_every_step_of_every_merge_and_after_restarts() {
    assert_reads_like_a_map(|_, _| {});
}

#[test]
fn it_does_so_too_while_ranges_are_weeded() {
    let (mut rng, mut weedings) = (Rng::with_seed(1), 0);
    assert_reads_like_a_map(|store, rows| {
        let mut bounds = [0; 2].map(|_| rng.choice(rows.keys()).cloned().unwrap_or_default());
        bounds.sort();
        let ([start, end], before) = (bounds, store.tree.current().bytes());
        weeding::weed(&store.tree, start..end, u64::MAX).unwrap();
        weedings += usize::from(store.tree.current().bytes() < before);
    });
    assert!(weedings > 50, "{weedings}");
}

/// It has 100,000 rows in one layer. Then the first quarter is deleted, in commits of this many.
fn queue_with_deletions(dir: &TempDir, per_commit: u32) -> TableStore {
    let (store, key) = (open(dir), |it: u32| Blob::from(&it.to_be_bytes()[..]));
    commit(&store, (0..100_000).map(|it| (key(it), Some("x".into()))));
    for first in (0..25_000).step_by(per_commit as usize) {
        commit(&store, (first..first + per_commit).map(|it| (key(it), None)));
    }
    compact(&store);
    store
}

fn assert_is_weeded(store: &TableStore) {
    let first_entry = || {
        let version = store.tree.current();
        let entries = version.families[0].entries(Direction::Ascending, &[], &[1]).unwrap();
        entries.entry().unwrap().0.to_vec()
    };
    assert_eq!(first_entry(), [0; 4]);
    let named = std::mem::take(&mut *store.tree.weedy());
    named.into_iter().for_each(|keys| weeding::weed(&store.tree, keys, u64::MAX).unwrap());
    assert_eq!(first_entry(), 25_000_u32.to_be_bytes());
    assert_eq!(scan(store, Direction::Ascending, (&[], &[1]), usize::MAX).unwrap().len(), 75_000);
}

#[test]
fn no_scan_steps_over_a_long_stretch_that_one_commit_has_deleted() {
    assert_is_weeded(&queue_with_deletions(&tempfile::tempdir().unwrap(), 25_000));
}

#[test]
fn deletions_that_have_added_up_go_once_a_scan_has_met_them() {
    let dir = tempfile::tempdir().unwrap();
    let store = queue_with_deletions(&dir, 5000);
    scan(&store, Direction::Ascending, (&[], &[1]), 1).unwrap();
    assert_is_weeded(&store);
}

/// One commit that is large enough to join an old layer.
fn append(store: &TableStore, number: u16) {
    commit(store, [(number.to_be_bytes()[..].into(), Some(vec![7; 256 << 10].into()))]);
}

#[test]
fn tables_are_not_spliced_around_one_that_a_commit_has_put_between_them() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    (0..50).for_each(|it| append(&store, 2 * it));
    let small = splicing::small_neighbours(&store.tree.current().families[0], 16 << 20).unwrap();
    append(&store, 7);
    splicing::splice(&store.tree, 0, &small).unwrap();
    assert_eq!(scan(&store, Direction::Ascending, (&[], &[1]), usize::MAX).unwrap().len(), 51);
    assert!(folder_bytes(&dir) < 14 << 20);
}

fn assert_reads_like_a_map(mut meddle: impl FnMut(&TableStore, &Rows)) {
    let (mut resumed, mut concurrent, mut deepest) = (0, 0, 0);
    for seed in 0..8 {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut Rng::with_seed(seed));
        let (mut store, mut rows) = (open(&dir), Rows::new());
        let families = &FAMILY_STARTS[..[1, 2, 5][seed as usize % 3]];
        // Short keys, keys that differ only late, and keys that are prefixes of others.
        let key = |family: u8, number: u16| {
            let stem = vec![0; [0, 5, 12, 100][seed as usize % 4]];
            let tail = vec![0; usize::from(number % 3)];
            Blob::from([&[family], &stem[..], &(number / 3).to_be_bytes(), &tail].concat())
        };
        let any_key = |rng: &mut Rng| key(*rng.choice(families).unwrap(), rng.u16(..3100));
        for _ in 0..150 {
            let (first, width) = [(0, 3000), (rng.u16(..2900), 100)][rng.usize(..2)];
            let max_bytes = if width == 100 && rng.bool() { 12_000 } else { 300 };
            let (deleted_tenths, mut writes) = (rng.choice([0, 0, 3, 10]).unwrap(), Writes::new());
            for _ in 0..rng.usize(..200) {
                let value = Blob::from(vec![rng.u8(..); rng.usize(..max_bytes)]);
                let key = key(*rng.choice(families).unwrap(), first + rng.u16(..width));
                writes.insert(key, (rng.u8(..10) >= deleted_tenths).then_some(value));
            }
            while store.tree.state().backlog(&store.tree.current()) == Backlog::Full {
                compact_a_little(&store, 400_000);
            }
            commit(&store, writes.clone());
            for (key, value) in writes {
                rows.remove(&key);
                rows.extend(value.map(|value| (key, value)));
            }
            let table_bytes = rng.choice([5000, 30_000, 400_000, 3_000_000]).unwrap();
            (0..rng.u8(..4)).for_each(|_| _ = compact_a_little(&store, table_bytes));

            meddle(&store, &rows);
            let version = store.tree.current();
            let merges = version.families[0].layers.iter().flat_map(|it| &it.merge).count();
            concurrent += usize::from(merges > 1);
            deepest = version.tables().map(|it| it.outline.index_levels).fold(deepest, u8::max);
            if rng.u8(..8) == 0 {
                store = open(&dir);
                let task = store.tree.state().next_task(&store.tree.current());
                resumed += usize::from(matches!(task, Some(Task::Continue { .. })));
            }
            for direction in [Direction::Ascending, Direction::Descending] {
                let (from, to, max) = (any_key(rng), any_key(rng), 1 << rng.u8(..10));
                for (range, max) in [((&from[..], &to[..]), max), ((&[], &[0xff]), usize::MAX)] {
                    let [found, right] =
                        [&store as &dyn View, &rows].map(|it| scan(it, direction, range, max));
                    assert!(found == right, "seed {seed}, {direction:?}: {:?}", found.err());
                }
            }
            let keys = Vec::from_iter((0..50).map(|_| any_key(rng)));
            let ahead = store.read_ahead(keys[..40].to_vec()).unwrap();
            for key in keys.iter().step_by(2).chain(&keys) {
                assert_eq!(ahead.get(key), Ok(rows.get(key).cloned()), "seed {seed}");
            }
            for key in keys {
                assert_eq!(store.get(&key), Ok(rows.get(&key).cloned()), "seed {seed}");
                assert!(store.get_at_once(&key).is_none_or(|it| it.as_ref() == rows.get(&key)));
            }
        }
    }
    assert!(resumed > 0 && concurrent > 0 && deepest > 1, "{resumed} {concurrent} {deepest}");
}

#[test]
fn filters_show_at_once_that_a_key_is_new_and_a_block_that_cannot_be_read_shows_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    commit(&store, ["/a", "/c"].map(|key| (key.into(), Some("value".into()))));
    store.get(b"/b").unwrap();
    store.tree.current().tables().for_each(|table| fs::write(table.path(), "").unwrap());
    assert_eq!(store.get_at_once(b"/b"), Some(None));
    assert_eq!(store.get_at_once(b"/a"), None);
    assert!(matches!(store.get(b"/a"), Err(Fault::Corrupt(_))));
}

#[test]
fn a_table_whose_reads_miss_the_kernels_cache_is_left_to_jobs_until_theirs_hit() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    commit(&store, ["/a", "/c"].map(|key| (key.into(), Some("value".into()))));
    store.get(b"/a").unwrap();
    let at_first = store.get_at_once(b"/a");
    store.tree.current().tables().for_each(|table| (0..12).for_each(|_| table.note_miss()));
    assert_eq!([b"/a", b"/b"].map(|key| store.get_at_once(key)), [None, Some(None)]);
    store.read_ahead(vec!["/a".into(); 4]).unwrap();
    assert_eq!(store.get_at_once(b"/a"), at_first);
}

#[test]
fn direct_reads_give_what_others_do_and_notice_damage() {
    let dir = tempfile::tempdir().unwrap();
    let (version, keys) = two_tables(&dir);
    let store = open(&dir);
    store.tree.directory.outgrows_memory.store(true, Relaxed);
    let reads = |view: &dyn View| Vec::from_iter(keys.iter().map(|key| view.get(key)));
    let sound = reads(&version);
    let ahead = || {
        store.tree.current().tables().for_each(|table| (0..20).for_each(|_| table.note_miss()));
        store.read_ahead(keys.clone()).unwrap()
    };
    let (before, path) = (ahead(), version.tables().last().unwrap().path());
    let mut bytes = fs::read(&path).unwrap();
    bytes[100] ^= 1;
    fs::write(&path, bytes).unwrap();
    assert_eq!(reads(&*before), sound, "its blocks were read before the damage");
    assert!(reads(&*ahead()).iter().any(|it| matches!(it, Err(Fault::Corrupt(_)))));
}

/// An old table, and a newer one of three blocks that replaces, deletes and adds rows.
fn two_tables(dir: &TempDir) -> (Version, Vec<Blob>) {
    let (store, keys) = (open(dir), Vec::from_iter((0..9).map(|it| Blob::from(format!("/{it}")))));
    commit(&store, keys[..6].iter().map(|key| (key.clone(), Some("old".into()))));
    let new = |at: usize| [None, Some(vec![1; 4100].into()), Some("new".into())][at % 3].clone();
    commit(&store, (1..8).map(|at| (keys[at].clone(), new(at))));
    (Version::clone(&store.tree.current()), keys)
}

fn all_reads(view: &dyn View, keys: &[Blob]) -> Vec<Result<Vec<(Blob, Blob)>, Fault>> {
    let reads = |key: &Blob| {
        let value = view.get(key).map(|it| Vec::from_iter(it.map(|it| (key.clone(), it))));
        let after = scan(view, Direction::Ascending, (key, b"0"), 2);
        [value, after, scan(view, Direction::Descending, (b"", key), 2)]
    };
    keys.iter().flat_map(reads).collect()
}

/// Says whether any read has failed.
fn assert_none_is_wrong<T: PartialEq>(
    reads: &[Result<T, Fault>],
    sound: &[Result<T, Fault>],
) -> bool {
    let is_fair = |(read, sound)| read == sound || matches!(read, &Err(Fault::Corrupt(_)));
    assert!(reads.iter().zip(sound).all(is_fair));
    reads != sound
}

fn newer_table(version: &mut Version) -> &mut Table {
    Arc::get_mut(&mut version.families[0].layers[1].run[0]).unwrap()
}

#[test]
fn no_flipped_bit_of_a_file_hides_a_row_or_uncovers_an_older_one() {
    let dir = tempfile::tempdir().unwrap();
    let (mut version, keys) = two_tables(&dir);
    let (sound, directory) = (all_reads(&version, &keys), open(&dir).tree.directory.clone());
    let (id, path) = (newer_table(&mut version).id, newer_table(&mut version).path());
    let (good, file) =
        (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
    let set = |at: usize, byte| std::os::unix::fs::FileExt::write_all_at(&file, &[byte], at as u64);
    // The middle of a long value is like its end.
    for at in (0..good.len()).filter(|&at| !good[at..].starts_with(&[1; 16])) {
        for bit in 0..8 {
            set(at, good[at] ^ 1 << bit).unwrap();
            if let Ok(table) = Table::open(&directory, id) {
                *newer_table(&mut version) = table;
                assert_none_is_wrong(&all_reads(&version, &keys), &sound);
            }
        }
        set(at, good[at]).unwrap();
    }
}

#[test]
fn nor_does_one_in_a_cached_filter_or_index_or_in_a_tables_bounds() {
    let dir = tempfile::tempdir().unwrap();
    let (mut version, keys) = two_tables(&dir);
    let sound = all_reads(&version, &keys);
    let page_bytes = Vec::from_iter(newer_table(&mut version).cached_pages().map(|it| it.len()));
    let mut noticed = |bytes: usize, flip: &dyn Fn(&mut Table, usize, u8)| {
        let is_noticed = |bit: &usize| {
            flip(newer_table(&mut version), bit / 8, 1 << (bit % 8));
            let reads = all_reads(&version, &keys);
            flip(newer_table(&mut version), bit / 8, 1 << (bit % 8));
            assert_none_is_wrong(&reads, &sound)
        };
        (0..8 * bytes).filter(is_noticed).count()
    };
    assert_eq!(page_bytes.len(), 2);
    for (page, bytes) in page_bytes.into_iter().enumerate() {
        assert!(noticed(bytes, &|it, at, bit| it.cached_pages().nth(page).unwrap()[at] ^= bit) > 0);
    }
    let flip = |key: &mut Blob, at: usize, bit: u8| {
        let mut bytes = key.to_vec();
        bytes[at] ^= bit;
        *key = bytes.into();
    };
    assert_eq!(noticed(2, &|it, at, bit| flip(&mut it.outline.first, at, bit)), 16);
    assert_eq!(noticed(2, &|it, at, bit| flip(&mut it.outline.last, at, bit)), 16);
    assert_eq!(noticed(1, &|it, _, bit| it.outline.filter_lines ^= u32::from(bit)), 8);
    assert_eq!(noticed(1, &|it, _, bit| it.outline.index_levels ^= bit), 8);
}

#[test]
fn a_bit_that_flips_in_a_merges_input_or_output_is_noticed() {
    let dir = tempfile::tempdir().unwrap();
    let directory = open(&dir).tree.directory.clone();
    let entries: [Write; 3] = [(b"/a", Some(b"1")), (b"/c", None), (b"/e", Some(b"2"))];
    let write = |flip: &dyn Fn(&mut [u8])| {
        let mut writer = RunWriter::new(&directory, u64::MAX);
        entries.iter().for_each(|&entry| _ = writer.add(entry).unwrap());
        flip(writer.buffered());
        writer.finish().unwrap()
    };
    let (sound, all) = (write(&|_| {}), Keys { from: b"", to: None });
    let bytes = block::LENGTH_BYTES + entries.map(block::entry_bytes).iter().sum::<usize>();
    for at in block::LENGTH_BYTES..bytes {
        let flip = |buffer: &mut [u8]| buffer[at] ^= 1 << (at % 8);
        let mut version = Version::default();
        version.families[0].layers.push(Layer { run: write(&flip), merge: None, growth: 0 });
        assert!(entries.iter().all(|(key, _)| version.get(key).is_err()));

        let mut cursor = Cursor::new(&sound, all, Direction::Ascending).unwrap().unwrap();
        flip(cursor.buffered());
        let end = std::iter::repeat_with(|| cursor.advance()).find(|it| *it != Ok(true));
        assert!(matches!(end, Some(Err(Fault::Corrupt(_)))));
    }
}

#[test]
fn items_that_change_hands_leave_few_dead_rows_on_disk_even_during_a_merge() {
    const ITEMS: usize = 4000;
    const ITEM_BYTES: usize = 8000;
    let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let (store, mut owners) = (open(&dir), vec![0; ITEMS]);
    for step in 0..60 {
        let mut writes = Writes::new();
        for item in (0..ITEMS).filter(|item| step == 0 || item % 100 == step) {
            let key = |owner: u32| Blob::from(format!("{owner:010}/{item}"));
            writes.insert(key(owners[item]), None);
            owners[item] = rng.u32(..);
            writes.insert(key(owners[item]), Some(vec![0; ITEM_BYTES].into()));
        }
        commit(&store, writes);
        loop {
            let bytes = folder_bytes(&dir) as usize;
            assert!(bytes < ITEMS * ITEM_BYTES * 2, "{bytes} bytes in step {step}");
            if !compact_a_little(&store, 1 << 20) {
                break;
            }
        }
        assert!((folder_bytes(&dir) as usize) < ITEMS * ITEM_BYTES * 3 / 2, "after step {step}");
    }
}

#[test]
fn checkpoints_wait_to_be_merged_together_until_the_disk_runs_short() {
    let dir = tempfile::tempdir().unwrap();
    let store = TableStore::without_compaction(dir.path(), &Memory::of(1 << 30)).unwrap();
    let table_mib_on = |disk_bytes| {
        store.fit_to(&Space::unshared(disk_bytes));
        compact(&store);
        folder_bytes(&dir) >> 20
    };
    for commits in 1..=3 {
        overwrite(&store, 9);
        assert_eq!(table_mib_on(1 << 40), 9 * commits);
    }
    assert_eq!(table_mib_on(100 << 20), 9);
}

#[test]
fn deleting_large_rows_frees_their_room() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    overwrite(&store, 20);
    commit(&store, (16..320u16).map(|it| (it.to_be_bytes()[..].into(), None)));
    compact(&store);
    assert_eq!(folder_bytes(&dir) >> 20, 1);
}

#[test]
fn a_store_without_room_frees_even_a_small_deletion() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    overwrite(&store, 50);
    commit(&store, (0..16u16).map(|it| (it.to_be_bytes()[..].into(), None)));
    for (disk_mib, table_mib) in [(1000, 50), (120, 49)] {
        store.fit_to(&Space::unshared(disk_mib << 20));
        compact(&store);
        assert_eq!(folder_bytes(&dir) >> 20, table_mib);
    }
}

#[test]
fn a_merge_that_does_not_fit_waits_and_does_not_count_as_under_way() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    (0..2).for_each(|_| overwrite(&store, 4));
    let brimful = Space { free_bytes: 1 << 19, ..Space::unshared(9 << 20) };
    for (space, table_mib) in [(brimful, 8), (Space::unshared(20 << 20), 4)] {
        store.fit_to(&space);
        compact(&store);
        assert!(!store.fit_to(&space).is_compacting);
        assert_eq!(folder_bytes(&dir) >> 20, table_mib);
    }
}

#[test]
fn a_snapshot_does_not_double_the_store_and_its_tables_go_after_it() {
    let dir = tempfile::tempdir().unwrap();
    let store = Arc::new(open(&dir));
    (0..2).for_each(|_| overwrite(&store, 48));
    let snapshot = store.clone().snapshot();
    compact(&store);
    assert!(folder_bytes(&dir) >> 20 < 2 * 48 + 24);
    for key in 0..100 {
        put(&store, &format!("/{key}"));
        compact(&store);
    }
    assert!(store.tree.current().families[0].layers.len() < 15, "newer layers are still merged");
    assert!(snapshot.get(&[0, 0]).unwrap().is_some());
    drop(snapshot);
    compact(&store);
    assert_eq!(folder_bytes(&dir) >> 20, 48);
}

#[test]
fn a_snapshot_leaves_room_for_endless_overwrites_on_a_disk_of_three_times_the_rows() {
    const ROWS: u16 = 640;
    for hot_rows in [ROWS, ROWS / 4] {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
        let store =
            Arc::new(TableStore::without_compaction(dir.path(), &Memory::of(1 << 29)).unwrap());
        let room = || {
            let whole = Space::unshared(140 << 20);
            let space = || Space { free_bytes: whole.free_bytes - folder_bytes(&dir), ..whole };
            store.fit_to(&space());
            while compact_a_little(&store, 1 << 19) {
                store.fit_to(&space());
            }
            let Usage { space, table_bytes, live_bytes, .. } = store.fit_to(&space());
            space.room(table_bytes, live_bytes)
        };
        let write = |keys: &mut dyn Iterator<Item = u16>| {
            let row = |it: u16| (it.to_be_bytes()[..].into(), Some(vec![1; 64 << 10].into()));
            commit(&store, Writes::from_iter(keys.map(row)));
        };
        (0..ROWS / 8).for_each(|it| write(&mut (8 * it..8 * it + 8)));
        let snapshot = store.clone().snapshot();
        for step in 0..50 {
            assert!(room() > 4 << 20, "{} bytes before step {step}", folder_bytes(&dir));
            write(&mut (0..64).map(|_| rng.u16(..hot_rows)));
        }
        drop(snapshot);
        assert!(room() > 4 << 20 && folder_bytes(&dir) < 60 << 20);
    }
}

#[test]
fn scratch_files_stay_out_of_the_tables_and_the_folder_and_leave_the_disk_room() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    let (before, parts) = (files::list(dir.path()).unwrap(), ["ab", "cd"].map(Bytes::from));
    assert_eq!(store.scratch(&parts, 0).unwrap().read(1..3).unwrap(), "bc");
    assert!(store.scratch(&parts, usize::MAX / 2).is_err());
    assert_eq!(files::list(dir.path()).unwrap(), before);
    put(&store, "after the failure");
}

#[test]
fn a_commit_that_waits_for_a_compaction_goes_on_once_the_volume_has_grown() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    (0..6).for_each(|key| put(&store, &key.to_string()));
    let mut sizes = [1 << 20, 1 << 20, 1 << 30].into_iter();
    store.wait_for_compaction(|| Ok(Space::unshared(sizes.next().unwrap()))).unwrap();
    assert_eq!(sizes.len(), 0);
}

#[test]
fn reads_share_a_third_of_a_core_while_compaction_is_behind() {
    const READ: Duration = Duration::from_millis(2);
    let dir = tempfile::tempdir().unwrap();
    let store = open(&dir);
    (0..25).for_each(|key| put(&store, &key.to_string()));
    let read = || {
        let end = thread_cpu() + READ;
        while thread_cpu() < end {}
    };
    let began = Instant::now();
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| (0..25).for_each(|_| store.yield_to_compaction(read)));
        }
    });
    // Nobody waits for each thread's last read.
    assert!(began.elapsed() >= 3 * (100 - 4) * READ);
}

#[test]
fn compaction_has_the_priority_of_checkpoints() {
    let dir = tempfile::tempdir().unwrap();
    let store = TableStore::open(dir.path()).unwrap();
    // More than may lie unmerged, so compaction has run.
    (0..40).for_each(|key| put(&store, &key.to_string()));
    let niceness = |stat: &str| stat.rsplit(") ").next()?.split(' ').nth(16)?.parse().ok();
    let own: i32 = niceness(&fs::read_to_string("/proc/thread-self/stat").unwrap()).unwrap();
    let threads = files::list(Path::new("/proc/self/task")).unwrap();
    let stats = threads.iter().filter_map(|it| fs::read_to_string(it.join("stat")).ok());
    let found = stats.filter(|it| it.contains("(compaction)")).map(|it| niceness(&it));
    assert_eq!(Vec::from_iter(found), [Some((own + compaction::NICENESS).min(19))]);
}

#[test]
fn formats() {
    lockstep_model::assert_formats!((19, "0f1c01020cf1d572"), [manifest::Manifest, table::Outline]);
}

#[test]
fn two_threads_may_make_the_same_parity() {
    let dir = TempDir::new().unwrap();
    let store = open(&dir);
    put(&store, "key");
    let (directory, version) = (&store.tree.directory, store.tree.current());
    let table = version.tables().next().unwrap();
    let path = parity::path_of(&table.path());
    fs::remove_file(&path).unwrap();
    // The first has begun its draft when the second comes, and then gives up.
    parity::make(directory, table, || {
        parity::make(directory, table, || true);
        false
    });
    assert!(path.exists());
}
