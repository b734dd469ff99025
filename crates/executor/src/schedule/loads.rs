//! Gets a task's rows into memory by the time its turn comes.
//!
//! A task that waited for the disk while it held its locks would delay every task behind it. So a
//! cold row is requested as soon as its task is queued, once however many tasks want it, and the
//! row is not evicted while it is locked.
//!
//! A load cannot know its size beforehand, so it reserves the most that it may read. Further loads
//! wait while the replica's budget for loads is taken. When no load is outstanding, no bytes are
//! reserved.

use std::collections::{VecDeque, hash_map::Entry};

use bytes::Bytes;
use lockstep_model::{Counters, Digest, HashMap};

use super::{Scheduler, Task, TaskId, locks::Kind};
use crate::state::{CheckpointNumber, Load, LoadGroup, Loaded, State};

#[derive(Default)]
pub struct Loads {
    /// Loads that are running or queued, and the tasks that wait for each.
    waiters: HashMap<Load, Vec<TaskId>>,
    queued: VecDeque<LoadGroup>,
    reserved_bytes: usize,
    /// Tasks whose module's code is being loaded.
    pub awaiting_code: Vec<TaskId>,
}

impl Scheduler {
    /// Makes sure that these loads are under way. A `waiter` is woken once the first has finished.
    pub fn request(&mut self, LoadGroup { loads, allowance }: LoadGroup, waiter: Option<TaskId>) {
        let Loads { waiters, queued, .. } = &mut self.loads;
        let (mut group, mut waiter) = (LoadGroup { loads: Vec::new(), allowance }, waiter);
        for load in loads {
            let entry = waiters.entry(load);
            if let Entry::Vacant(new) = &entry {
                match new.key().clone() {
                    // These are small, and can run side by side.
                    tag @ Load::Tag(_) => {
                        queued.push_back(LoadGroup { loads: vec![tag], allowance })
                    }
                    load => group.loads.push(load),
                }
            }
            entry.or_default().extend(waiter.take());
        }
        // Its task has rows locked in the cache already, so it goes before any that would add more.
        if !group.loads.is_empty() {
            queued.push_front(group);
        }
    }

    /// The loads that can start now.
    pub fn take_loads(&mut self) -> Option<(Vec<LoadGroup>, CheckpointNumber)> {
        let Loads { queued, reserved_bytes, .. } = &mut self.loads;
        let mut groups = Vec::new();
        while let Some(group) = queued.pop_front_if(|_| *reserved_bytes < self.memory.load_bytes) {
            *reserved_bytes += group.max_bytes();
            groups.push(group);
        }
        let count = groups.iter().map(|group| group.loads.len()).sum();
        (count > 0).then(|| (groups, self.performer.state.cache.start_loads(count)))
    }

    pub fn loaded(
        &mut self,
        loaded: Vec<Loaded>,
        started: CheckpointNumber,
        reserved_bytes: usize,
    ) {
        self.loads.reserved_bytes -= reserved_bytes;
        for loaded in loaded {
            let waiters = self.loads.waiters.remove(&loaded.load);
            self.ready.extend(waiters.expect("the load was requested"));
            self.performer.state.cache.fill(loaded, started);
        }
        if self.loads.waiters.is_empty() {
            assert_eq!(self.loads.reserved_bytes, 0, "a finished load still reserves bytes");
        }
    }

    /// Wakes every task that awaits code. One that needs another build waits again.
    pub fn build_loaded(&mut self, digest: Digest, code: Bytes) {
        self.performer.state.catalog.build_loaded(digest, code);
        self.ready.extend(self.loads.awaiting_code.drain(..));
    }

    /// Makes room in the cache, keeping what queued tasks need.
    pub fn evict(&mut self, counters: &mut Counters) {
        let is_locked = |key: &[u8]| self.locks.is_used((Kind::Key, key));
        let cache = &mut self.performer.state.cache;
        cache.evict(
            |tag| self.locks.pin_of(tag),
            is_locked,
            self.tuning.max_eviction_steps,
            counters,
        );
    }

    /// Gets the processor fetching the memory that these tasks are about to use.
    pub(super) fn warm<'a>(&self, tasks: impl Iterator<Item = &'a Task> + Clone) {
        let State { cache, records, .. } = &self.performer.state;
        cache.warm(tasks.clone().flat_map(Task::own_tags));
        records.warm(tasks.filter_map(Task::own_request));
    }

    /// Starts loading a task's cold rows while it waits for other things. They stay in the cache
    /// for as long as it waits, so this is not done once such rows have overfilled the cache.
    pub(super) fn prefetch(&mut self, id: TaskId) {
        let (task, state) = (&self.tasks[id.0].task, &mut self.performer.state);
        if state.cache.excess_bytes() < self.memory.load_bytes
            && self.loads.reserved_bytes < self.memory.load_bytes
        {
            // A loan locks the keys of its users' deposits as written, but lends no row for them.
            let deposits = task.deposit_keys();
            let read = task.own_accesses().filter(|it| deposits.binary_search(&it.key).is_err());
            let cold = state.cold_rows(None, read, task.allowance());
            self.request(cold, None);
        }
    }
}
