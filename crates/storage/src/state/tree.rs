//! What commits, reads and compaction share: the current [version](super::version), and the way to the next.
//!
//! Invariant: readers see only tables that a durable manifest has listed. After a failure to save one, nobody knows
//! which manifest a start would find, so nothing more is changed or removed.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    ops::Range,
    path::Path,
    sync::{
        Arc, Condvar, Mutex, MutexGuard, OnceLock, RwLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use lockstep_model::{Blob, store::Fault};

use super::{
    manifest, parity,
    policy::{Backlog, Policy},
    run::{self, Run},
    space::Space,
    table::{Directory, Table},
    unsent::Unsent,
    version::{Commit, Family, Layer, Version},
};
use crate::{
    files::{disk_fault, shown},
    pace,
};

pub struct Tree {
    pub directory: Arc<Directory>,
    current: RwLock<Arc<Version>>,
    /// Held while the next version is made and saved. Readers never take it.
    state: Mutex<State>,
    /// Wakes compaction.
    pub changed: Condvar,
    /// Whether the [backlog](Backlog) is long, and whether the disk is short of room.
    pub is_behind: AtomicBool,
    pub is_short: AtomicBool,
    pub is_stopping: AtomicBool,
    /// Whether a commit that does not fit waits, and does not fail.
    pub is_patient: AtomicBool,
    /// What the [scrub](super::scrub) has found, and how many files it has put back.
    pub damage: OnceLock<Fault>,
    pub restored_files: AtomicU64,
    /// Since when it has been at the disk, unless it rests.
    pub scrub_busy_since: Mutex<Option<Instant>>,
    weedy: Mutex<VecDeque<Range<Blob>>>,
}

pub struct State {
    pub policy: Policy,
    pub failure: Option<Fault>,
    /// Tables that have been merged away, and whose files are still there.
    retired: Run,
    /// The size of those whose files are being removed.
    leaving_bytes: u64,
    earlier: Vec<Weak<Version>>,
    /// Of the copies that are being sent.
    unsent: Vec<Weak<Unsent>>,
}

/// What compaction should do next.
pub enum Task {
    Begin { family: usize, layers: Range<usize> },
    Continue { family: usize, layer: usize },
}

impl Tree {
    pub fn new(directory: Arc<Directory>, version: Version, policy: Policy) -> Tree {
        let (failure, retired, leaving_bytes, earlier, unsent) = Default::default();
        let state = Mutex::new(State { policy, failure, retired, leaving_bytes, earlier, unsent });
        let (changed, is_behind, is_short, is_stopping, damage, restored_files) =
            Default::default();
        let current = RwLock::new(Arc::new(version));
        Tree {
            directory,
            current,
            state,
            changed,
            is_behind,
            is_short,
            is_stopping,
            is_patient: false.into(),
            damage,
            restored_files,
            scrub_busy_since: Mutex::default(),
            weedy: Mutex::default(),
        }
    }

    pub fn note_restored(&self, path: &Path) {
        tracing::error!(
            "{} was lost while in use, and has been written again",
            shown(path).display()
        );
        self.restored_files.fetch_add(1, Relaxed);
    }

    /// Others can take the last of the disk between a look at it and a write. That is no reason to stop the node.
    pub fn excuse(&self, fault: Fault) -> Fault {
        let no_space = io::Error::from_raw_os_error(libc::ENOSPC).to_string();
        let is_full = matches!(&fault, Fault::Disk(why) if why.ends_with(&no_space))
            && Space::of(&self.directory.path).is_ok_and(|it| it.is_near_floor());
        if is_full && self.is_patient.load(Relaxed) { Fault::NoRoom } else { fault }
    }

    pub fn current(&self) -> Arc<Version> {
        self.current.read().expect("no thread has panicked").clone()
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread has panicked")
    }

    /// The ranges that await [weeding](super::weeding).
    pub fn weedy(&self) -> MutexGuard<'_, VecDeque<Range<Blob>>> {
        self.weedy.lock().expect("no thread has panicked")
    }

    /// Whether compaction may rest.
    pub fn has_time(&self) -> bool {
        ![&self.is_behind, &self.is_short, &self.is_stopping].iter().any(|it| it.load(Relaxed))
    }

    /// Durably makes the next version.
    pub fn change(
        &self,
        edit: impl FnOnce(&mut Version) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        self.rearrange(|version| {
            edit(version)?;
            manifest::save(&self.directory.path, version)
        })
    }

    /// Durably adds a commit, which every copy that is being sent then follows.
    pub fn commit(&self, commit: Commit) -> Result<(), Fault> {
        let mut state = self.state();
        self.make_next(&mut state, |version| {
            for (family, layer) in &commit.0 {
                version.families[*family].add(layer.run.clone(), layer.growth)?;
            }
            manifest::save(&self.directory.path, version)
        })?;
        state.unsent.retain(|it| it.upgrade().inspect(|it| it.follow(&commit)).is_some());
        Ok(())
    }

    /// Gives the current version, and what a copy of it has to send.
    pub fn begin_copy(&self) -> (Arc<Version>, Arc<Unsent>) {
        let (mut state, version) = (self.state(), self.current());
        let unsent = Arc::new(Unsent::of(&version));
        state.unsent.push(Arc::downgrade(&unsent));
        (version, unsent)
    }

    /// Has compaction remove tables that no manifest has listed.
    pub fn retire(&self, tables: impl Iterator<Item = Arc<Table>>) {
        self.state().retired.extend(tables);
        self.changed.notify_one();
    }

    /// Makes the next version without saving it, which will do if it has the same tables.
    pub fn rearrange(
        &self,
        edit: impl FnOnce(&mut Version) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        self.make_next(&mut self.state(), edit)
    }

    fn make_next(
        &self,
        state: &mut State,
        edit: impl FnOnce(&mut Version) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        state.failure.clone().map_or(Ok(()), Err)?;
        let old = self.current();
        let mut new = Version::clone(&old);
        let edited = edit(&mut new).map_err(|fault| self.excuse(fault));
        edited.inspect_err(|fault| state.failure = Some(fault.clone()))?;
        let kept = BTreeSet::from_iter(new.tables().map(|table| table.id.number));
        state.retired.extend(old.tables().filter(|it| !kept.contains(&it.id.number)).cloned());
        state.earlier.retain(|version| version.strong_count() > 0);
        state.earlier.push(Arc::downgrade(&old));
        *self.current.write().expect("no thread has panicked") = Arc::new(new);
        self.changed.notify_one();
        Ok(())
    }

    /// Removes the retired tables that nobody reads. The last reader does not, since it may be the replica's own thread.
    pub fn remove_retired(&self) -> Result<(), Fault> {
        let mut state = self.state();
        let unread = Vec::from_iter(state.retired.extract_if(.., |it| Arc::strong_count(it) == 1));
        state.leaving_bytes = run::bytes_of(&unread);
        drop(state);
        let mut paths = unread.into_iter().map(|table| table.path());
        let removed = paths.try_for_each(|path| {
            // It may have none, or lose it meanwhile.
            _ = pace::remove_gradually(&parity::path_of(&path), || self.has_time());
            pace::remove_gradually(&path, || self.has_time()).map_err(disk_fault(&path))
        });
        self.state().leaving_bytes = 0;
        removed
    }
}

impl State {
    /// What tables that have been merged away still take on the disk.
    pub fn retired_bytes(&self) -> u64 {
        run::bytes_of(&self.retired) + self.leaving_bytes
    }

    /// For a caller that removes their files itself.
    pub fn forget_retired(&mut self) {
        self.retired.clear();
    }

    /// New merges begin at once. Of those under way, the one with the least left goes first, so a long one holds up no other.
    pub fn next_task(&self, version: &Version) -> Option<Task> {
        if self.failure.is_some() {
            return None;
        }
        let spared = self.spared_tables(version);
        let is_free = |layer: &Layer| !layer.tables().any(|it| spared.contains(&it.id.number));
        let families = version.families.iter().enumerate();
        let begin = families.clone().find_map(|(family, it)| {
            Some(Task::Begin { family, layers: self.policy.next_merge(family, it, is_free)? })
        });
        let layers = families.flat_map(|(family, it)| {
            it.layers.iter().enumerate().map(move |(layer, it)| (family, layer, it))
        });
        let merges = layers.filter_map(|(family, layer, it)| {
            let inputs = &it.merge.as_ref().filter(|_| is_free(it))?.inputs;
            let bytes: u64 = inputs.iter().map(|run| run::bytes_of(run)).sum();
            self.policy.can_merge(bytes).then_some((bytes, family, layer))
        });
        begin.or_else(|| merges.min().map(|(_, family, layer)| Task::Continue { family, layer }))
    }

    /// It is usual whenever compaction can do nothing about it.
    pub fn backlog(&self, version: &Version) -> Backlog {
        let families = version.families.iter().enumerate();
        let longest = families.map(|(number, it)| self.policy.backlog(number, it)).max();
        longest.filter(|_| self.next_task(version).is_some()).unwrap_or(Backlog::Usual)
    }

    /// About what merges would free, if no snapshot and no copy kept any tables.
    pub fn kept_bytes(&self, version: &Version) -> u64 {
        let spared = self.spared_tables(version);
        let in_family = |family: &Family| {
            let is_free = |it: &&Layer| !it.tables().any(|it| spared.contains(&it.id.number));
            let held: u64 = family.layers.iter().rev().skip_while(is_free).map(Layer::bytes).sum();
            held.min(family.bytes() - family.live_bytes())
        };
        match spared.is_empty() {
            true => {
                let unsent = self.unsent.iter().filter_map(Weak::upgrade);
                let unsent = BTreeSet::from_iter(unsent.flat_map(|it| it.numbers()));
                let kept = self.retired.iter().filter(|it| unsent.contains(&it.id.number));
                kept.map(|table| table.bytes()).sum()
            }
            false => self.retired_bytes() + version.families.iter().map(in_family).sum::<u64>(),
        }
    }

    /// Merging a table that a snapshot holds frees nothing, and could double the store. So could merging a copy's base.
    /// The commits that follow a base take no more than they do now, and dead rows lie below them.
    pub fn spared_tables(&self, version: &Version) -> BTreeSet<u64> {
        let mut numbers = BTreeSet::new();
        if run::bytes_of(&self.retired) > self.policy.max_pinned_bytes(version.live_bytes()) {
            for snapshot in self.earlier.iter().filter_map(Weak::upgrade) {
                numbers.extend(snapshot.tables().map(|table| table.id.number));
            }
            let unsent = self.unsent.iter().filter_map(Weak::upgrade);
            numbers.extend(unsent.filter(|it| it.is_in_base()).flat_map(|it| it.numbers()));
        }
        numbers
    }
}
