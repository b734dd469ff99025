//! A replica's checkpoint, in RocksDB.
//!
//! A checkpoint arrives sorted and must be atomic and durable, which is exactly what a table file
//! is. So each commit writes one such file and has RocksDB ingest it: there is no write-ahead log
//! and no memtable. The executor caches rows itself, so RocksDB's cache is mainly for indexes and filters.
//! `journal/storage.md` and `journal/real-size.md` have the measurements.
//!
//! A table is *staged* under a name of its own until it is ingested. A commit counts once the end of the
//! [manifest] has been saved, and a start goes back to the last one that counted.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use lockstep_model::{
    Blob, Memory,
    change_log::ChangeLog,
    store::{Direction, Fault, Scratch, StateStore, View, Visit, Write},
};
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompactionStyle, DBCompressionType, Env,
    ErrorKind, IngestExternalFileOptions, LogLevel, Options, ReadOptions, Snapshot, SstFileWriter,
    properties,
};

use crate::{
    ChangeFiles,
    files::{self, disk_fault},
    kept, manifest,
    pace::Pace,
    read_limit::ReadLimit,
    scratch::ScratchFile,
    space::{MIN_BASE_LEVEL_BYTES, Space},
};

/// This many checkpoints are merged at once, and the base level holds as many if the disk has room. A smaller
/// base level would be rewritten for every checkpoint, and would need more levels below it.
const MERGED_CHECKPOINTS: u64 = 4;
/// Every read may have to look in every unmerged file, so at this many a commit waits for
/// compaction. RocksDB applies its own limit only to writes that go through a memtable.
const UNMERGED_FILES: u64 = 32;
const COUNTED_PIECE_BYTES: u64 = 2 << 20;
const READ_BACK_BYTES: usize = 512 << 10;
/// What a table takes for a row besides its key and value, at most.
const ROW_OVERHEAD_BYTES: usize = 48;
/// That of the threads which store checkpoints. With less, they would outrun compaction on a busy machine.
/// With more, it would delay trades, and could fill the disk before they have freed its inputs.
const COMPACTION_NICENESS: i32 = 10;
const STAGED: &str = "staged";

pub struct RocksStore {
    db: DB,
    options: Options,
    pace: Pace,
    read_limit: ReadLimit,
    /// The size that the base level has on a roomy disk, and the size that it has now.
    full_base_level_bytes: u64,
    base_level_bytes: Mutex<u64>,
    change_log: ChangeFiles,
    commits: AtomicU64,
    /// Held from an ingestion until the tail is saved, so that no tail lists a table whose ingestion failed.
    /// It says whether one has.
    committing: Mutex<bool>,
    /// The bytes of the rows, if they have been counted since the last ingestion.
    counted: Mutex<Option<u64>>,
}

impl RocksStore {
    /// Opens the store in `dir`, or creates an empty one, with the smallest memory budget.
    pub fn open(dir: &Path) -> Result<RocksStore, Fault> {
        RocksStore::open_within(dir, &Memory::of(Memory::MIN_BUDGET_BYTES))
    }

    /// Like [`RocksStore::open`], for a replica with these shares of memory.
    pub fn open_within(dir: &Path, memory: &Memory) -> Result<RocksStore, Fault> {
        files::create_dir(dir).map_err(disk_fault(dir))?;
        manifest::mend(dir)?;
        manifest::check(dir)?;
        let (mut options, pace) = (options(memory.store_bytes)?, Pace::new());
        let full_base_level_bytes =
            (MERGED_CHECKPOINTS * memory.checkpoint_bytes as u64).max(MIN_BASE_LEVEL_BYTES);
        // A start with the smallest would begin compactions that a roomy disk has no need of.
        let table_bytes = files_of_kind(dir, "sst")?
            .iter()
            .filter_map(|it| Some(it.metadata().ok()?.len()))
            .sum();
        let space = Space::of(dir).map_err(disk_fault(dir))?;
        let base_level_bytes = space.max_base_level_bytes(table_bytes).min(full_base_level_bytes);
        options.set_max_bytes_for_level_base(base_level_bytes);
        options.set_compaction_filter_factory(pace.clone());
        // Tables with no manifest are a damaged store, not a new one.
        options.create_if_missing(files_of_kind(dir, "sst")?.is_empty());
        let db = DB::open(&options, dir).map_err(fault_of_opening)?;
        files_of_kind(dir, STAGED)?
            .iter()
            .try_for_each(fs::remove_file)
            .map_err(disk_fault(dir))?;
        let (commits, committing) = (AtomicU64::new(0), Mutex::new(false));
        let change_log = ChangeFiles::open(&dir.join("changes"))?;
        let store = RocksStore {
            db,
            options,
            pace,
            read_limit: ReadLimit::new(),
            full_base_level_bytes,
            base_level_bytes: Mutex::new(base_level_bytes),
            change_log,
            commits,
            committing,
            counted: Mutex::default(),
        };
        store.save_tail()?;
        Ok(store)
    }

    /// Runs one of a great many reads. They are [slowed down](crate::read_limit) while compaction is behind.
    pub fn yield_to_compaction<T>(
        &self,
        read: impl FnOnce() -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        match self.number(&properties::num_files_at_level(0))? >= 2 * MERGED_CHECKPOINTS {
            true => self.read_limit.run(read),
            false => read(),
        }
    }

    /// A new name, whose file the next start removes.
    fn staged_path(&self) -> PathBuf {
        let number = self.commits.fetch_add(1, Ordering::Relaxed);
        self.db.path().join(format!("table-{number}.{STAGED}"))
    }

    fn stage<'a>(&self, writes: impl Iterator<Item = Write<'a>>) -> Result<PathBuf, Fault> {
        let path = self.staged_path();
        let mut table = SstFileWriter::create(&self.options);
        table.open(&path).map_err(fault)?;
        for (key, value) in writes {
            let written = match value {
                Some(value) => table.put(key, value),
                None => table.delete(key),
            };
            if let Err(error) = written {
                assert_ne!(
                    error.kind(),
                    ErrorKind::InvalidArgument,
                    "at key {}: {error}",
                    Blob::from(key)
                );
                return Err(fault(error));
            }
        }
        table.finish().map_err(fault)?;
        read_back(&path).map_err(disk_fault(&path))?;
        Ok(path)
    }

    /// Adds all of the staged tables, or none.
    fn ingest(&self, tables: Vec<PathBuf>) -> Result<(), Fault> {
        self.wait_for_compaction()?;
        let mut ingestion = IngestExternalFileOptions::default();
        ingestion.set_move_files(true);
        let mut has_failed = self.committing.lock().expect("no thread has panicked");
        let ingested = self.db.ingest_external_file_opts(&ingestion, tables);
        *has_failed |= ingested.is_err();
        ingested.map_err(fault)?;
        *self.counted() = None;
        self.save_tail()
    }

    fn save_tail(&self) -> Result<(), Fault> {
        self.db.disable_file_deletions().map_err(fault)?;
        let saved = manifest::save_tail(self.db.path()).map_err(disk_fault(self.db.path()));
        self.db.enable_file_deletions().map_err(fault)?;
        saved
    }

    /// About what the tables would take with no dead rows.
    fn row_bytes(&self) -> Result<u64, Fault> {
        let counted = *self.counted();
        let bytes = counted.map_or_else(|| self.count_row_bytes(), Ok)?;
        Ok(*self.counted().insert(bytes))
    }

    fn counted(&self) -> MutexGuard<'_, Option<u64>> {
        self.counted.lock().expect("no thread has panicked")
    }

    /// An iterator keeps the inputs of every compaction that ends meanwhile, so each reads only a piece.
    fn count_row_bytes(&self) -> Result<u64, Fault> {
        let (mut bytes, mut next) = (0, Some(Vec::new()));
        while let Some(from) = next.take() {
            self.release_inputs()?;
            let mut options = ReadOptions::default();
            options.fill_cache(false);
            let (mut rows, end) = (self.db.raw_iterator_opt(options), bytes + COUNTED_PIECE_BYTES);
            rows.seek(from);
            while let Some((key, value)) = rows.item().filter(|_| bytes < end) {
                bytes += (key.len() + value.len() + ROW_OVERHEAD_BYTES) as u64;
                rows.next();
            }
            rows.status().map_err(fault)?;
            next = rows.key().map(<[u8]>::to_vec);
        }
        Ok(bytes)
    }

    fn number(&self, name: &properties::PropName) -> Result<u64, Fault> {
        self.db.property_int_value(name).map(Option::unwrap_or_default).map_err(fault)
    }

    fn space(&self) -> Result<Space, Fault> {
        Space::of(self.db.path()).map_err(disk_fault(self.db.path()))
    }

    /// Keeps a new table from taking the room that compaction needs, for as long as compaction can still free some.
    /// It looks at the disk again and again, since an operator can make room too.
    fn wait_for_room(&self, mut space: impl FnMut() -> Result<Space, Fault>) -> Result<(), Fault> {
        while self.is_compacting()? {
            let table_bytes = self.number(properties::LIVE_SST_FILES_SIZE)?;
            if !space()?.is_overdrawn(table_bytes, || self.row_bytes())? {
                break;
            }
            self.pace.hurry();
            self.release_inputs()?;
            thread::sleep(Duration::from_millis(10));
        }
        self.release_inputs()
    }

    /// Gives the base level the size that the room allows. If that is less, compaction removes dead rows.
    fn fit_base_level(&self, space: &Space) -> Result<(), Fault> {
        let table_bytes = self.number(properties::LIVE_SST_FILES_SIZE)?;
        let bytes = space.max_base_level_bytes(table_bytes).min(self.full_base_level_bytes);
        let mut current = self.base_level_bytes.lock().expect("no thread has panicked");
        if std::mem::replace(&mut *current, bytes) != bytes {
            self.db
                .set_options(&[("max_bytes_for_level_base", &bytes.to_string())])
                .map_err(fault)?;
        }
        Ok(())
    }

    /// One compaction follows another, and the room is reckoned for the outputs of only one.
    fn tend_compaction_in(&self, space: &Space) -> Result<bool, Fault> {
        self.fit_base_level(space)?;
        if !space.is_short(self.number(properties::LIVE_SST_FILES_SIZE)?) {
            return Ok(false);
        }
        self.pace.hurry();
        let is_compacting = self.is_compacting()?;
        self.release_inputs()?;
        Ok(is_compacting)
    }

    fn is_compacting(&self) -> Result<bool, Fault> {
        let is_running = || Ok(self.number(properties::NUM_RUNNING_COMPACTIONS)? > 0);
        // One that is pending may never begin after another has failed. Or it may begin at this moment.
        Ok(is_running()?
            || (self.number(properties::COMPACTION_PENDING)? > 0
                && self.number(properties::BACKGROUND_ERRORS)? == 0)
            || is_running()?)
    }

    /// Frees the inputs of finished compactions, which are [kept] until a tail no longer lists them.
    fn release_inputs(&self) -> Result<(), Fault> {
        let has_failed = self.committing.lock().expect("no thread has panicked");
        let deleted = kept::deleted(self.db.path()).map_err(disk_fault(self.db.path()))?;
        if *has_failed || deleted.is_empty() { Ok(()) } else { self.save_tail() }
    }

    fn wait_for_compaction(&self) -> Result<(), Fault> {
        loop {
            let unmerged = self.number(&properties::num_files_at_level(0))?;
            if unmerged >= UNMERGED_FILES / 2 {
                self.pace.hurry();
            }
            // After a failure compaction stops for good, and the ingestion reports why.
            if unmerged < UNMERGED_FILES || self.number(properties::BACKGROUND_ERRORS)? > 0 {
                return Ok(());
            }
            thread::sleep(Duration::from_millis(10));
        }
    }
}

impl View for RocksStore {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        Ok(self.db.get_pinned(key).map_err(fault)?.map(|value| Blob::from(&*value)))
    }

    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        scan(&self.db, ReadOptions::default(), direction, from, to, visit)
    }
}

impl StateStore for RocksStore {
    fn commit(&self, writes: &mut dyn Iterator<Item = Write>) -> Result<(), Fault> {
        let mut writes = writes.peekable();
        if writes.peek().is_none() {
            return Ok(());
        }
        self.wait_for_room(|| self.space())?;
        self.ingest(vec![self.stage(writes)?])
    }

    /// Each range gets a table, which goes straight to the last level unless it overlaps another.
    fn commit_ranges(&self, ranges: &[&[Write]]) -> Result<(), Fault> {
        let ranges = Vec::from_iter(ranges.iter().filter(|range| !range.is_empty()));
        if ranges.is_empty() {
            return Ok(());
        }
        self.wait_for_room(|| self.space())?;
        let tables = ranges.iter().map(|range| self.stage(range.iter().copied()));
        self.ingest(tables.collect::<Result<_, _>>()?)
    }

    fn room(&self) -> Result<u64, Fault> {
        let table_bytes = self.number(properties::LIVE_SST_FILES_SIZE)?;
        self.space()?.room(table_bytes, || self.row_bytes())
    }

    fn tend_compaction(&self) -> Result<bool, Fault> {
        self.tend_compaction_in(&self.space()?)
    }

    fn overdraft(&self) -> Result<u64, Fault> {
        Ok(self.space()?.overdraft())
    }

    fn snapshot(self: Arc<Self>) -> Arc<dyn View> {
        Arc::new(Frozen::new(self, |store| store.db.snapshot()))
    }

    fn change_log(&self) -> &dyn ChangeLog {
        &self.change_log
    }

    fn scratch(&self, parts: &[Bytes], spare_bytes: usize) -> Result<Arc<dyn Scratch>, Fault> {
        let bytes: usize = parts.iter().map(Bytes::len).sum();
        // A count may save the manifest's tail, whose failure must not pass for a harmless one.
        let table_bytes = self.number(properties::LIVE_SST_FILES_SIZE)?;
        let room = self.space()?.room(table_bytes, || Ok(self.counted().unwrap_or(table_bytes)))?;
        let file = match room >= (bytes + spare_bytes) as u64 {
            true => ScratchFile::write(&self.staged_path(), parts),
            false => Err(io::ErrorKind::StorageFull.into()),
        };
        Ok(Arc::new(file.map_err(disk_fault(self.db.path()))?))
    }
}

self_cell::self_cell! {
    /// A snapshot that keeps its store open.
    struct Frozen {
        owner: Arc<RocksStore>,
        #[covariant]
        dependent: Snapshot,
    }
}

impl Frozen {
    fn read_options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        options.fill_cache(false);
        options
    }
}

impl View for Frozen {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        let value = self.borrow_owner().db.get_pinned_opt(key, &self.read_options());
        Ok(value.map_err(fault)?.map(|value| Blob::from(&*value)))
    }

    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        scan(&self.borrow_owner().db, self.read_options(), direction, from, to, visit)
    }
}

fn scan(
    db: &DB,
    mut options: ReadOptions,
    direction: Direction,
    from: &[u8],
    to: &[u8],
    visit: &mut Visit,
) -> Result<(), Fault> {
    if from >= to {
        return Ok(());
    }
    // Without both bounds, RocksDB would step over any number of deleted rows beyond the range.
    options.set_iterate_range(from..to);
    let mut rows = db.raw_iterator_opt(options);
    match direction {
        Direction::Ascending => rows.seek_to_first(),
        Direction::Descending => rows.seek_to_last(),
    }
    while rows.item().is_some_and(|(key, value)| visit(key, value)) {
        match direction {
            Direction::Ascending => rows.next(),
            Direction::Descending => rows.prev(),
        }
    }
    rows.status().map_err(fault)
}

fn options(cache_bytes: usize) -> Result<Options, Fault> {
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(&Cache::new_lru_cache(cache_bytes));
    table.set_bloom_filter(10.0, false);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    table.set_partition_filters(true);
    table.set_cache_index_and_filter_blocks(true);
    table.set_pin_top_level_index_and_filter(true);

    // Space that is set aside for a table would seem to be another program's: see `Space`.
    let mut options =
        Options::default().get_options_from_string("allow_fallocate=false").map_err(fault)?;
    options.set_env(&env()?);
    options.set_block_based_table_factory(&table);
    // Universal compaction costs less, but keeps dead rows for longer and then rewrites the whole
    // store at once. In levels they are about a tenth of the store, and each step rewrites a few files.
    options.set_compaction_style(DBCompactionStyle::Level);
    options.set_level_compaction_dynamic_level_bytes(true);
    options.set_level_zero_file_num_compaction_trigger(MERGED_CHECKPOINTS as i32);
    options.set_target_file_size_base(16 << 20);
    options.set_target_file_size_multiplier(2);
    options.set_compression_type(DBCompressionType::None);
    // Small, steady writes, so that another process's fsync never queues behind a whole table.
    options.set_bytes_per_sync(1 << 20);

    // Hundreds of replicas may share a machine.
    options.set_max_background_jobs(2);
    options.set_max_file_opening_threads(1);
    options.set_max_manifest_file_size(8 << 20);
    options.set_log_level(LogLevel::Warn);
    options.set_max_log_file_size(1 << 20);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    Ok(options)
}

/// Starts the process's one thread for compactions, unless it runs. It inherits its starter's niceness.
fn env() -> Result<Env, Fault> {
    let mut env = Env::new().map_err(fault)?;
    thread::scope(|scope| {
        scope.spawn(|| {
            _ = rustix::process::nice(COMPACTION_NICENESS);
            env.set_background_threads(1);
        });
    });
    Ok(env)
}

/// The table's writer evicts it from the page cache, though reads and compaction will soon want it.
/// They would bring it back block by block, or megabytes at a time with every fsync waiting behind.
fn read_back(table: &Path) -> io::Result<()> {
    let mut file = File::open(table)?;
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random)?;
    let mut buffer = vec![0; READ_BACK_BYTES];
    while file.read(&mut buffer)? > 0 {}
    Ok(())
}

fn files_of_kind(dir: &Path, extension: &str) -> Result<Vec<PathBuf>, Fault> {
    let mut found = files::list(dir).map_err(disk_fault(dir))?;
    found.retain(|path| path.extension().is_some_and(|it| it == extension));
    Ok(found)
}

/// Damage makes a node set its data aside, so nothing else may pass for it. It is changed bytes, and
/// not the failure of a system call, which RocksDB sometimes calls corruption too.
fn fault(error: rocksdb::Error) -> Fault {
    match error.kind() {
        ErrorKind::Corruption if !error.as_ref().contains("IO error") => {
            Fault::Corrupt(error.into_string())
        }
        _ => Fault::Disk(error.into_string()),
    }
}

/// At the start a missing file is damage too. Later it has innocent causes, so the node only stops.
fn fault_of_opening(error: rocksdb::Error) -> Fault {
    let is_missing = error.kind() == ErrorKind::NotFound
        || ["No such file", "CURRENT: does not exist"].iter().any(|it| error.as_ref().contains(it));
    if is_missing { Fault::Corrupt(error.into_string()) } else { fault(error) }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use lockstep_model::store::writes_of;
    use rocksdb::WaitForCompactOptions;

    use super::*;
    use crate::read_limit::thread_cpu;

    #[test]
    fn items_that_change_hands_leave_few_dead_rows_on_disk() {
        const ITEMS: usize = 4000;
        const ITEM_BYTES: usize = 1000;
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let store = RocksStore::open(dir.path()).unwrap();
        let mut owners = vec![0; ITEMS];
        for step in 0..60 {
            let mut writes = BTreeMap::new();
            for item in (0..ITEMS).filter(|item| step == 0 || item % 20 == step % 20) {
                let key = |owner: u32| Blob::from(format!("{owner:010}/{item}"));
                writes.insert(key(owners[item]), None);
                owners[item] = rng.u32(..);
                writes.insert(key(owners[item]), Some(vec![0; ITEM_BYTES].into()));
            }
            store.commit(&mut writes_of(&Vec::from_iter(writes))).unwrap();
            store.db.wait_for_compact(&WaitForCompactOptions::default()).unwrap();
            let bytes: usize = store.db.live_files().unwrap().iter().map(|file| file.size).sum();
            assert!(bytes < ITEMS * ITEM_BYTES * 3 / 2, "{bytes} bytes after step {step}");
        }
    }

    #[test]
    fn scratch_files_stay_out_of_the_tables_and_the_folder_and_leave_the_disk_room() {
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path()).unwrap();
        let (before, parts) = (files::list(dir.path()).unwrap(), ["ab", "cd"].map(Bytes::from));
        assert_eq!(store.scratch(&parts, 0).unwrap().read(1..3).unwrap(), "bc");
        assert!(store.scratch(&parts, usize::MAX / 2).is_err());
        assert_eq!(files::list(dir.path()).unwrap(), before);
        put(&store, "after the failure");
    }

    fn put(store: &RocksStore, key: &str) {
        let rows = [(key.into(), Some("value".into())), ("shared".into(), Some(key.into()))];
        store.commit(&mut writes_of(&rows)).unwrap();
    }

    fn compact(db: &DB) {
        db.compact_range(None::<&[u8]>, None::<&[u8]>);
    }

    #[test]
    fn a_compactions_inputs_are_freed_before_a_commit_needs_their_room() {
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path()).unwrap();
        ["a", "b", "c"].into_iter().for_each(|key| put(&store, key));
        compact(&store.db);
        let held = || kept::deleted(dir.path()).unwrap().len();
        assert!(held() > 0);
        let writes = [(&b"d"[..], None), (&b"e"[..], None)].into_iter();
        let mut writes = writes.inspect(|(key, _)| assert!(key == b"d" || held() == 0));
        store.commit(&mut writes).unwrap();
    }

    #[test]
    fn a_commit_that_waits_for_a_compaction_goes_on_once_the_volume_has_grown() {
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path()).unwrap();
        store.db.set_options(&[("disable_auto_compactions", "true")]).unwrap();
        ["a", "b", "c", "d", "e", "f"].into_iter().for_each(|key| put(&store, key));
        assert!(store.is_compacting().unwrap());

        let (ended, end) = std::sync::mpsc::channel();
        thread::spawn(move || {
            let mut sizes = [1 << 20, 1 << 20, 1 << 30].into_iter();
            store.wait_for_room(|| Ok(Space::unshared(sizes.next().unwrap()))).unwrap();
            ended.send(sizes.len()).unwrap();
        });
        assert_eq!(end.recv_timeout(Duration::from_secs(60)), Ok(0));
    }

    #[test]
    fn a_store_that_is_short_of_room_frees_a_compactions_inputs_without_a_commit() {
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path()).unwrap();
        ["a", "b", "c"].into_iter().for_each(|key| put(&store, key));
        compact(&store.db);
        let holds_inputs_on = |disk_bytes| {
            store.tend_compaction_in(&Space::unshared(disk_bytes)).unwrap();
            !kept::deleted(dir.path()).unwrap().is_empty()
        };
        assert_eq!([1 << 30, 1 << 20].map(holds_inputs_on), [true, false]);
    }

    #[test]
    fn checkpoints_wait_to_be_merged_together_until_the_disk_runs_short() {
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path()).unwrap();
        let table_mib_on = |disk_bytes| {
            store.tend_compaction_in(&Space::unshared(disk_bytes)).unwrap();
            store.db.wait_for_compact(&WaitForCompactOptions::default()).unwrap();
            store.number(properties::LIVE_SST_FILES_SIZE).unwrap() >> 20
        };
        let rows =
            Vec::from_iter((0..9).map(|key| (vec![key].into(), Some(vec![0; 1 << 20].into()))));
        for commits in 1..=3 {
            store.commit(&mut writes_of(&rows)).unwrap();
            assert_eq!(table_mib_on(1 << 40), 9 * commits);
        }
        assert_eq!(table_mib_on(200 << 20), 9);
    }

    #[test]
    fn reads_share_a_third_of_a_core_while_compaction_is_behind() {
        const READ: Duration = Duration::from_millis(2);
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path()).unwrap();
        store.db.set_options(&[("disable_auto_compactions", "true")]).unwrap();
        (0..10).for_each(|key| put(&store, &key.to_string()));
        let read = || {
            let end = thread_cpu() + READ;
            while thread_cpu() < end {}
            Ok(())
        };
        let began = std::time::Instant::now();
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| (0..25).for_each(|_| store.yield_to_compaction(read).unwrap()));
            }
        });
        // Nobody waits for each thread's last read.
        assert!(began.elapsed() >= 3 * (100 - 4) * READ);
    }

    #[test]
    fn the_count_of_the_rows_follows_every_commit_and_frees_a_compactions_inputs() {
        const VALUE_BYTES: usize = COUNTED_PIECE_BYTES as usize / 2;
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path()).unwrap();
        for (key, rows) in ["a", "b", "c", "a", "d", "e"].into_iter().zip([1, 2, 3, 3, 4, 5]) {
            let row = [(key.into(), Some(vec![0; VALUE_BYTES].into()))];
            store.commit(&mut writes_of(&row)).unwrap();
            compact(&store.db);
            let bytes = rows * (1 + VALUE_BYTES + ROW_OVERHEAD_BYTES);
            assert_eq!(store.row_bytes(), Ok(bytes as u64));
            assert_eq!(kept::deleted(dir.path()).unwrap(), [] as [PathBuf; 0]);
        }
    }

    #[test]
    fn compaction_has_the_priority_of_checkpoints() {
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path()).unwrap();
        ["a", "b", "c"].into_iter().for_each(|key| put(&store, key));
        compact(&store.db);
        let niceness = |stat: &str| stat.rsplit(") ").next()?.split(' ').nth(16)?.parse().ok();
        let own: i32 = niceness(&fs::read_to_string("/proc/thread-self/stat").unwrap()).unwrap();
        let threads = files::list(Path::new("/proc/self/task")).unwrap();
        let stats = threads.iter().filter_map(|it| fs::read_to_string(it.join("stat")).ok());
        let found = stats.filter(|it| it.contains("(rocksdb:low)")).map(|it| niceness(&it));
        assert_eq!(Vec::from_iter(found), [Some((own + COMPACTION_NICENESS).min(19))]);
    }

    /// The cut strikes while an edit is added to the disk block that also holds the compaction's.
    #[test]
    fn a_power_cut_may_spoil_the_manifest_after_a_compaction_has_deleted_its_inputs() {
        let spoils: [fn(&mut Vec<u8>); 4] = [
            |block| block.clear(),
            |block| block.fill(0),
            |block| *block = (0..4096).map(|at| (at * 31) as u8).collect(),
            |block| block.extend([[0; 4096], [1; 4096]].concat()),
        ];
        for (spoil, has_new_manifest) in spoils.into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let dir = tempfile::tempdir().unwrap();
            let dir = dir.path();
            let store = RocksStore::open(dir).unwrap();
            ["a", "b", "c"].into_iter().for_each(|key| put(&store, key));
            let inputs = files_of_kind(dir, "sst").unwrap();
            if has_new_manifest {
                drop(store);
                compact(&DB::open(&options(1 << 20).unwrap(), dir).unwrap());
            } else {
                compact(&store.db);
                drop(store);
            }
            assert!(inputs.iter().any(|table| !table.exists()));

            let path = dir.join(fs::read_to_string(dir.join("CURRENT")).unwrap().trim_end());
            let mut manifest = fs::read(&path).unwrap();
            let mut block = manifest.split_off(manifest.len() / 4096 * 4096);
            spoil(&mut block);
            fs::write(&path, [manifest, block].concat()).unwrap();

            for _ in 0..2 {
                let store = RocksStore::open(dir).unwrap();
                assert!(
                    ["a", "b", "c"].iter().all(|it| store.get(it.as_bytes()).unwrap().is_some())
                );
                assert_eq!(store.get(b"shared"), Ok(Some("c".into())));
            }
        }
    }

    #[test]
    fn the_inputs_of_a_compaction_are_kept_only_until_the_next_commit() {
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path()).unwrap();
        ["a", "b", "c"].into_iter().for_each(|key| put(&store, key));
        compact(&store.db);
        put(&store, "d");
        let manifests = 1;
        let live = store.db.live_files().unwrap().len() + manifests;
        assert_eq!(files_of_kind(dir.path(), "kept").unwrap().len(), live);
    }
}
