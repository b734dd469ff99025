//! A replica's checkpoint: a log-structured merge tree of our own files.
//!
//! A checkpoint arrives sorted and must be atomic and durable. So a commit writes it as [tables](table), and replaces the
//! [manifest]. There is no write-ahead log, no memtable and no cache of rows, since the executor has all three.
//!
//! - [block], [filter], [table] and [writer] are the files, and the checks that make a read certain.
//! - [run], [merged] and [version] read many tables as one map, and [ahead] reads many keys together, if need be [direct]ly.
//! - [tree] holds the current version, [policy] chooses what to merge, and [compaction] merges it. [weeding] spares scans the deleted rows,
//!   and [splicing] keeps the files few.
//! - [space] says what fits on the disk, and [clearing] helps a commit that does not.
//! - [outgoing] reads a copy of the store for a sibling, and [incoming] writes one.
//! - [scrub] looks for damage, and [salvage] reads what damage has left, with the help of [parity].
//!
//! `journal/own-tables.md` compares it with RocksDB.
//!
//! Invariant: a read that succeeds gives exactly what was last committed, even if a bit of an entry, an index or a
//! filter has flipped, on the disk or in memory.

mod ahead;
mod block;
mod checker;
mod clearing;
mod compaction;
mod direct;
mod filter;
mod incoming;
mod manifest;
mod merged;
mod outgoing;
mod parity;
mod policy;
mod read_limit;
mod run;
mod salvage;
mod scrub;
pub(crate) mod space;
mod splicing;
mod table;
#[cfg(test)]
mod tests;
mod tree;
mod uncached;
mod unsent;
mod version;
mod weeding;
mod writer;

use std::{
    io,
    path::Path,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use bytes::Bytes;
use clearing::{Clearer, Permission};
use lockstep_model::{
    Blob, Change, Memory,
    change_log::ChangeLog,
    store::{
        Direction, FAMILY_STARTS, Fault, Incoming, IsSound, Margin, Outgoing, PlanClearing,
        Salvage, Scratch, StateStore, View, Visit, Write, writes_of,
    },
};
use policy::{Backlog, Policy};
use read_limit::ReadLimit;
use run::Run;
use salvage::Salvaged;
use scrub::Scrub;
use space::{LAST_BYTES, Space};
use table::{Directory, Source};
use tree::Tree;
use version::{Commit, Layer, Version, family_of};
use writer::RunWriter;

use crate::{
    ChangeFiles,
    files::{self, disk_fault},
    pace::Pace,
    scratch::ScratchFile,
};

/// A commit looks up at most this many of each family's keys, to estimate what it replaces.
const MAX_SAMPLED_KEYS: usize = 96;
/// The same on a disk that is short of room, where a few large rows that were deleted must not be missed.
const MAX_SAMPLED_KEYS_WHEN_SHORT: usize = 4096;
/// Several times the highest floor.
const AMPLE_BYTES: u64 = 2 << 30;
/// The kernel is taken to cache too little of a store that is this many times the cache of rows. That is twice the default budget.
const CACHED_STORE_FACTOR: u64 = 16;
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
const WAIT_INTERVAL: Duration = Duration::from_millis(10);

pub struct TableStore {
    tree: Arc<Tree>,
    compaction: Mutex<Option<JoinHandle<()>>>,
    scrub: Mutex<Option<Scrub>>,
    /// While the store is damaged: the tables that no manifest lists yet.
    salvaged: Mutex<Option<Run>>,
    permission: Mutex<Permission>,
    read_limit: ReadLimit,
    checkpoint_pace: Mutex<Pace>,
    checkpoint_has_time: AtomicBool,
    change_log: ChangeFiles,
}

/// See [`TableStore::patience`].
pub struct Patience<'a>(&'a AtomicBool);

impl Drop for Patience<'_> {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
    }
}

/// The store's use of its disk at one moment.
struct Usage {
    /// With what snapshots keep.
    space: Space,
    /// With those that have been merged away, and are still there.
    table_bytes: u64,
    live_bytes: u64,
    backlog: Backlog,
    /// Whether room may be freed without another commit.
    is_compacting: bool,
}

impl TableStore {
    /// Opens the store in `dir`, or creates an empty one, with the smallest memory budget.
    pub fn open(dir: &Path) -> Result<TableStore, Fault> {
        TableStore::open_within(dir, &Memory::of(Memory::MIN_BUDGET_BYTES))
    }

    /// Like [`TableStore::open`], for a replica with these shares of memory.
    pub fn open_within(dir: &Path, memory: &Memory) -> Result<TableStore, Fault> {
        let store = TableStore::without_compaction(dir, memory)?;
        store.start_threads();
        Ok(store)
    }

    /// Opens a store in which damage has been found. It must be [salvaged](StateStore::salvage) before any other use.
    pub fn open_damaged(dir: &Path, memory: &Memory) -> Result<TableStore, Fault> {
        let store = TableStore::holding(dir, memory, |_| Ok(Version::default()))?;
        store.tree.state().failure = Some(files::damage(dir, "it has not been salvaged"));
        Ok(store)
    }

    fn without_compaction(dir: &Path, memory: &Memory) -> Result<TableStore, Fault> {
        TableStore::holding(dir, memory, manifest::load)
    }

    fn holding(
        dir: &Path,
        memory: &Memory,
        version: impl FnOnce(&Arc<Directory>) -> Result<Version, Fault>,
    ) -> Result<TableStore, Fault> {
        files::create_dir(dir).map_err(disk_fault(dir))?;
        let spare_page_bytes = memory.store_bytes.into();
        let is_in_memory = rustix::fs::statfs(dir).is_ok_and(|it| it.f_type == TMPFS_MAGIC);
        let directory = Arc::new(Directory {
            path: dir.into(),
            next_number: 1.into(),
            spare_page_bytes,
            is_in_memory,
            max_cached_bytes: CACHED_STORE_FACTOR * memory.cache_bytes as u64,
            outgrows_memory: false.into(),
        });
        let policy = Policy {
            checkpoint_bytes: memory.checkpoint_bytes as u64,
            room_bytes: 0,
            strict_room_bytes: 0,
            usable_bytes: 0,
            free_bytes: 0,
        };
        let store = TableStore {
            tree: Arc::new(Tree::new(directory.clone(), version(&directory)?, policy)),
            scrub: Mutex::default(),
            salvaged: Mutex::default(),
            compaction: Mutex::default(),
            permission: Mutex::default(),
            read_limit: ReadLimit::new(),
            checkpoint_pace: Mutex::new(Pace::start()),
            checkpoint_has_time: false.into(),
            change_log: ChangeFiles::open(&dir.join(ChangeFiles::FOLDER))?,
        };
        store.fit_to(&store.space()?);
        Ok(store)
    }

    /// Until this is dropped, a commit that does not fit on the disk waits for room.
    pub fn patience(&self) -> Patience<'_> {
        self.tree.is_patient.store(true, Relaxed);
        Patience(&self.tree.is_patient)
    }

    /// Runs one of a great many reads. They are [slowed down](read_limit) while compaction is behind.
    pub fn yield_to_compaction<T>(&self, read: impl FnOnce() -> T) -> T {
        if self.tree.is_behind.load(Relaxed) { self.read_limit.run(read) } else { read() }
    }

    /// Sets whether the checkpoint under way [rests](StateStore::rest) from now on.
    pub fn let_checkpoint_rest(&self, has_time: bool) {
        self.checkpoint_has_time.store(has_time, Relaxed);
    }

    /// Shows where the space goes: visits the first key and the size of each block, overwritten entries included.
    pub fn each_block(&self, mut visit: impl FnMut(&[u8], u32)) -> Result<(), Fault> {
        let version = self.tree.current();
        let layers = version.families.iter().flat_map(|family| &family.layers);
        layers.flat_map(|layer| layer.tables()).try_for_each(|table| table.each_block(&mut visit))
    }

    /// How many of its files have been deleted under it, and written again, since the last call.
    pub fn take_restored_files(&self) -> u64 {
        self.tree.restored_files.swap(0, Relaxed)
    }

    /// For how long the scrub has been waiting for the disk.
    pub fn read_wait(&self) -> Duration {
        let since = self.tree.scrub_busy_since.lock().expect("no thread has panicked");
        since.map(|it| it.elapsed()).unwrap_or_default()
    }

    fn start_threads(&self) {
        self.start_compaction();
        *self.scrub.lock().expect("no thread has panicked") = Some(Scrub::start(self.tree.clone()));
    }

    fn salvaged(&self) -> MutexGuard<'_, Option<Run>> {
        self.salvaged.lock().expect("no thread has panicked")
    }

    fn start_compaction(&self) {
        self.tree.is_stopping.store(false, Relaxed);
        let thread = compaction::start(self.tree.clone());
        *self.compaction.lock().expect("no thread has panicked") = Some(thread);
    }

    fn stop_compaction(&self) {
        let state = self.tree.state();
        self.tree.is_stopping.store(true, Relaxed);
        self.tree.changed.notify_one();
        drop(state);
        _ = self.compaction.lock().expect("no thread has panicked").take().map(JoinHandle::join);
    }

    fn space(&self) -> Result<Space, Fault> {
        let dir = &self.tree.directory.path;
        Space::of(dir).map_err(disk_fault(dir))
    }

    /// The same, for a caller that asks only about the floor. Far above that, no file need be looked at.
    fn space_over_floor(&self) -> Result<Space, Fault> {
        let dir = &self.tree.directory.path;
        let rough = Space::at_most(dir).map_err(disk_fault(dir))?;
        if rough.above_floor() > AMPLE_BYTES { Ok(rough) } else { self.space() }
    }

    /// Tells compaction how much room there is. With less, it lets less lie dead, and takes no rest.
    fn fit_to(&self, space: &Space) -> Usage {
        let mut state = self.tree.state();
        let version = self.tree.current();
        let table_bytes = version.bytes() + state.retired_bytes();
        let directory = &self.tree.directory;
        directory.outgrows_memory.store(table_bytes > directory.max_cached_bytes, Relaxed);
        state.policy.strict_room_bytes = space.room(table_bytes, table_bytes);
        let with_kept = Space { kept_bytes: state.kept_bytes(&version), ..*space };
        state.policy.room_bytes = with_kept.room(table_bytes, table_bytes);
        (state.policy.usable_bytes, state.policy.free_bytes) =
            (space.usable_bytes, space.free_bytes);
        self.tree.is_short.store(space.is_short(table_bytes), Relaxed);
        let backlog = state.backlog(&version);
        self.tree.is_behind.store(backlog > Backlog::Usual, Relaxed);
        let has_task = state.next_task(&version).is_some();
        if has_task {
            self.tree.changed.notify_one();
        }
        let is_compacting = has_task || (state.retired_bytes() > 0 && state.failure.is_none());
        Usage {
            space: with_kept,
            table_bytes,
            live_bytes: version.live_bytes(),
            backlog,
            is_compacting,
        }
    }

    /// Keeps commits from outrunning compaction, and from taking the room that it needs while it can still free some.
    /// It looks at the disk again and again, since an operator can make room too.
    fn wait_for_compaction(
        &self,
        mut space: impl FnMut() -> Result<Space, Fault>,
    ) -> Result<(), Fault> {
        loop {
            let Usage { space, table_bytes, live_bytes, backlog, is_compacting } =
                self.fit_to(&space()?);
            let lacks_room = is_compacting && space.is_overdrawn(table_bytes, live_bytes);
            if backlog < Backlog::Full && !lacks_room {
                return Ok(());
            }
            thread::sleep(WAIT_INTERVAL);
        }
    }

    fn wait_for_room(
        &self,
        clearer: &mut Clearer,
        fits: impl Fn(&Space) -> bool,
    ) -> Result<(), Fault> {
        let (dir, mut has_waited) = (&self.tree.directory.path, false);
        let mut damaged = Vec::new();
        while self.tree.is_patient.load(Relaxed) {
            let space = self.space_over_floor()?;
            if fits(&space) {
                return Ok(());
            } else if parity::give_way(&self.tree, &mut damaged) {
                continue;
            } else if !std::mem::replace(&mut has_waited, true) {
                tracing::error!(
                    "{} is full: nothing more is stored until there is room",
                    files::shown(dir).display()
                );
            }
            clearer.try_to_clear(&space)?;
            self.fit_to(&space);
            thread::sleep(10 * WAIT_INTERVAL);
        }
        if has_waited { Err(disk_fault(dir)(io::ErrorKind::StorageFull.into())) } else { Ok(()) }
    }

    /// Whether a write will still take more room after the merges. To delete a row, a checkpoint may have to write the rest
    /// of its pack, and must write its own summary and pending entries. Those are in the last family, and the next replaces them.
    fn adds_for_good(&self, (key, value): Write) -> Result<bool, Fault> {
        let Some(value) = value.filter(|_| family_of(key) + 1 < FAMILY_STARTS.len()) else {
            return Ok(false);
        };
        Ok(self.get(key)?.is_none_or(|old| old.len() < value.len()))
    }

    fn commit_with(
        &self,
        writes: &mut dyn Iterator<Item = Write>,
        clearer: &mut Clearer,
    ) -> Result<(), Fault> {
        // Anyone can delete absent keys, even on a full partition, and a merge would free nothing for those.
        let is_sparing = self.space_over_floor()?.is_near_floor();
        let writes = writes
            .filter(|&(key, value)| !is_sparing || value.is_some() || self.get(key) != Ok(None));
        let mut deletions = weeding::Stretches::default();
        let writes = writes.inspect(|&write| deletions.note(write));
        let mut writes = writes.peekable();
        if writes.peek().is_none() {
            return Ok(());
        }
        let was_damaged = self.salvaged().take().is_some();
        if !was_damaged {
            self.wait_for_compaction(|| self.space())?;
        }
        self.tree.commit(self.write_all(writes, clearer)?)?;
        deletions.name_all(&self.tree);
        if was_damaged {
            manifest::remove_unlisted(&self.tree.directory.path, &self.tree.current())?;
            self.start_threads();
        }
        // Only now, so that the newest rows are stored before the replica stops to mend the others.
        self.tree.damage.get().cloned().map_or(Ok(()), Err)
    }

    /// Makes the store hold just this version, and these few entries of one family.
    fn replace(&self, mut version: Version, entries: &[Change]) -> Result<(), Fault> {
        if let Some((first, _)) = entries.first() {
            self.wait_for_room(&mut Clearer::new(self, None), Space::has_last_room)?;
            let mut writer = RunWriter::new(&self.tree.directory, u64::MAX);
            writes_of(entries).try_for_each(|entry| writer.add(entry).map(drop))?;
            let run = writer.finish()?;
            let growth = run::bytes_of(&run) as i64;
            version.families[family_of(first)].add(run, growth)?;
        }
        let was_damaged = self.salvaged().take().is_some();
        // A merge under way would bring its rows back.
        self.stop_compaction();
        let result = self.tree.change(|old| {
            *old = version;
            Ok(())
        });
        if was_damaged && result.is_ok() {
            self.tree.state().forget_retired();
            manifest::remove_unlisted(&self.tree.directory.path, &self.tree.current())?;
            self.start_threads();
        } else {
            self.start_compaction();
        }
        result
    }

    fn write_all<'a>(
        &self,
        writes: impl Iterator<Item = Write<'a>>,
        clearer: &mut Clearer,
    ) -> Result<Commit, Fault> {
        let (mut writes, mut commit) = (writes.peekable(), Commit(Vec::new()));
        while let Some(family) = writes.peek().map(|(key, _)| family_of(key)) {
            let within = std::iter::from_fn(|| writes.next_if(|(key, _)| family_of(key) == family));
            let (run, growth) =
                self.write(family, within, clearer).map_err(|it| self.tree.excuse(it))?;
            commit.0.push((family, Layer { run, merge: None, growth }));
        }
        Ok(commit)
    }

    /// Writes a commit's tables for one family, and estimates their [growth](version::Layer::growth).
    fn write<'a>(
        &self,
        family: usize,
        writes: impl Iterator<Item = Write<'a>>,
        clearer: &mut Clearer,
    ) -> Result<(Run, i64), Fault> {
        // A little may go below the floor, or a full disk would stop the checkpoints that let the logs be trimmed.
        self.wait_for_room(clearer, Space::has_last_room)?;
        let mut fitting_bytes = LAST_BYTES / 2;
        let is_short = self.tree.is_short.load(Relaxed);
        let max_sampled = if is_short { MAX_SAMPLED_KEYS_WHEN_SHORT } else { MAX_SAMPLED_KEYS };
        let table_bytes =
            self.tree.state().policy.table_bytes(&self.tree.current().families[family]);
        let mut writer = RunWriter::new(&self.tree.directory, table_bytes);
        let (mut sample, mut rng) = (Vec::new(), fastrand::Rng::new());
        let (mut count, mut deletion_bytes) = (0, 0);
        for (key, value) in writes {
            fitting_bytes = fitting_bytes.saturating_sub(block::entry_bytes((key, value)) as u64);
            if fitting_bytes == 0 {
                let adds = self.adds_for_good((key, value))?;
                let room = match adds {
                    true if clearer.is_for_checkpoint => Space::above_floor,
                    true => Space::for_transfer,
                    false => Space::beside_merge,
                };
                self.wait_for_room(clearer, |space| room(space) > 0)?;
                // Other commits and a merge write too.
                fitting_bytes = (self.space_over_floor()?.above_floor() / 8).max(LAST_BYTES / 2);
            }
            writer.add((key, value))?;
            clearer.written_bytes += block::entry_bytes((key, value)) as u64;
            deletion_bytes += value.map_or(block::entry_bytes((key, None)), |_| 0);
            count += 1;
            if count <= max_sampled {
                sample.push(key);
            } else if let Some(sampled) = sample.get_mut(rng.usize(..count)) {
                *sampled = key;
            }
        }
        let (run, mut sampled_bytes) = (writer.finish()?, 0);
        for key in &sample {
            sampled_bytes += self.get(key)?.map_or(0, |old| block::entry_bytes((key, Some(&old))));
        }
        let dead_bytes = deletion_bytes + sampled_bytes * count / sample.len();
        let growth = run::bytes_of(&run) as i64 - dead_bytes as i64;
        Ok((run, growth))
    }
}

impl Drop for TableStore {
    fn drop(&mut self) {
        self.stop_compaction();
        self.salvaged().iter().flatten().for_each(|table| table.discard());
    }
}

impl View for TableStore {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        self.tree.current().get(key)
    }

    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        let weedy = self.tree.current().scan_noting_weeds(direction, from, to, visit)?;
        weedy.into_iter().for_each(|keys| weeding::name(&self.tree, keys));
        Ok(())
    }
}

impl StateStore for TableStore {
    fn get_at_once(&self, key: &[u8]) -> Option<Option<Blob>> {
        self.tree.current().get_from(Source::Memory, key).ok()
    }

    fn read_ahead(&self, keys: Vec<Blob>) -> Option<Box<dyn View + '_>> {
        // The ordinary read meets the same fault, if its key is wanted.
        Some(Box::new(ahead::Ahead::begin(self, keys).ok()?))
    }

    fn commit(&self, writes: &mut dyn Iterator<Item = Write>) -> Result<(), Fault> {
        self.commit_with(writes, &mut Clearer::new(self, None))
    }

    fn commit_or_clear(
        &self,
        writes: &mut dyn Iterator<Item = Write>,
        plan: PlanClearing,
    ) -> Result<(), Fault> {
        self.commit_with(writes, &mut Clearer::new(self, Some(&|| plan())))
    }

    fn tend_clearing(&self, is_permitted: bool) -> bool {
        let mut permission = self.permission();
        if is_permitted && *permission == Permission::Wanted {
            *permission = Permission::Given;
        }
        *permission != Permission::Unwanted
    }

    fn check(&self) -> Result<(), Fault> {
        scrub::restore_deleted_files(&self.tree)?;
        scrub::check_tables(&self.tree, || true)
    }

    fn salvage(&self, is_sound: IsSound) -> Result<Arc<dyn Salvage>, Fault> {
        let salvaged = Salvaged::read(&self.tree.directory, is_sound)?;
        *self.salvaged() = Some(salvaged.rewritten.clone());
        self.tree.state().failure = None;
        self.tree.rearrange(|version| {
            *version = salvaged.version.clone();
            Ok(())
        })?;
        Ok(Arc::new(salvaged))
    }

    fn rest(&self) {
        if self.checkpoint_has_time.load(Relaxed) {
            self.checkpoint_pace.lock().expect("no thread has panicked").rest();
        }
    }

    fn reset(&self, key: &[u8], value: &[u8]) -> Result<(), Fault> {
        self.replace(Version::default(), &[(key.into(), Some(value.into()))])
    }

    fn send_copy(self: Arc<Self>) -> Box<dyn Outgoing> {
        Box::new(outgoing::Sender::begin(&self.tree))
    }

    fn receive_copy(self: Arc<Self>, marks: Vec<Change>) -> Box<dyn Incoming> {
        Box::new(incoming::Receiver::new(self, marks))
    }

    fn room(&self) -> Result<u64, Fault> {
        let Usage { space, table_bytes, live_bytes, .. } = self.fit_to(&self.space()?);
        Ok(space.room(table_bytes, live_bytes))
    }

    fn lasting_room(&self) -> Result<u64, Fault> {
        let space = self.space()?;
        let Usage { table_bytes, live_bytes, .. } = self.fit_to(&space);
        let free_bytes = space.free_bytes.saturating_add(table_bytes - live_bytes);
        Ok(Space { free_bytes, ..space }.room(live_bytes, live_bytes))
    }

    fn stored_bytes(&self) -> Result<u64, Fault> {
        Ok(self.fit_to(&self.space()?).live_bytes)
    }

    fn is_pinned(&self) -> bool {
        !self.tree.state().spared_tables(&self.tree.current()).is_empty()
    }

    fn tend_compaction(&self) -> Result<bool, Fault> {
        let space = self.space()?;
        let Usage { table_bytes, is_compacting, .. } = self.fit_to(&space);
        Ok(is_compacting && space.is_short(table_bytes))
    }

    fn margin(&self) -> Result<Margin, Fault> {
        let Usage { space, table_bytes, live_bytes, .. } = self.fit_to(&self.space()?);
        Ok(match space.is_spent(table_bytes, live_bytes) {
            false => Margin::Ample,
            true if space.above_floor() > 2 * space.overdraft() => Margin::Thin,
            true => Margin::Gone,
        })
    }

    fn overdraft(&self) -> Result<u64, Fault> {
        Ok(self.space_over_floor()?.overdraft())
    }

    fn snapshot(self: Arc<Self>) -> Arc<dyn View> {
        self.tree.current()
    }

    fn change_log(&self) -> &dyn ChangeLog {
        &self.change_log
    }

    fn scratch(&self, parts: &[Bytes], spare_bytes: usize) -> Result<Arc<dyn Scratch>, Fault> {
        let (directory, bytes) =
            (&self.tree.directory, parts.iter().map(Bytes::len).sum::<usize>());
        let file = match self.room()? >= (bytes + spare_bytes) as u64 {
            true => ScratchFile::write(&directory.spare_path(), parts),
            false => Err(io::ErrorKind::StorageFull.into()),
        };
        Ok(Arc::new(file.map_err(disk_fault(&directory.path))?))
    }
}
