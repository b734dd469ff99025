//! Having the rows in memory when a task's turn comes.
//!
//! Nothing here waits for the disk. A cold row is asked for as soon as a task is queued, once however
//! many want it, and is not evicted while it is locked.

use lockstep_model::Counters;

use super::{Scheduler, Task, TaskId, locks::Kind};
use crate::state::{Generation, Load, Loaded, State};

impl Scheduler {
    /// Makes sure that a load is under way, and gives the list of those who wait for it.
    pub fn request(&mut self, load: Load) -> &mut Vec<TaskId> {
        self.loading.entry(load).or_insert_with_key(|load| {
            self.new_loads.push(load.clone());
            Vec::new()
        })
    }

    pub fn take_loads(&mut self) -> Option<(Vec<Load>, Generation)> {
        let loads = std::mem::take(&mut self.new_loads);
        let cache = &mut self.performer.state.cache;
        (!loads.is_empty()).then(|| cache.start_loads(loads.len())).map(|started| (loads, started))
    }

    pub fn loaded(&mut self, loaded: Loaded, started: Generation) {
        self.ready.extend(self.loading.remove(&loaded.load).expect("the load was requested"));
        self.performer.state.cache.fill(loaded, started);
    }

    /// Makes room in the cache, keeping what queued tasks need.
    pub fn evict(&mut self, counters: &mut Counters) {
        let is_locked = |key: &[u8]| self.locks.is_used((Kind::Key, key));
        let cache = &mut self.performer.state.cache;
        cache.evict(|tag| self.locks.pin_of(tag), is_locked, counters);
    }

    /// Gets the processor fetching the memory that these tasks are about to use.
    pub(super) fn warm<'a>(&self, tasks: impl Iterator<Item = &'a Task> + Clone) {
        let State { cache, records, .. } = &self.performer.state;
        cache.warm(tasks.clone().flat_map(Task::own_tags));
        records.warm(tasks.filter_map(Task::own_request));
    }

    /// Starts loading a task's cold keys while it waits for other things.
    pub(super) fn prefetch(&mut self, id: TaskId) {
        let cache = &mut self.performer.state.cache;
        let cold = self.tasks[id.0].task.own_accesses().filter_map(|access| match access.prefix {
            true => cache.scan(&access.key, |_, _| false).err(),
            false => cache.need(&access.key).err(),
        });
        for load in cold.collect::<Vec<_>>() {
            self.request(load);
        }
    }
}
