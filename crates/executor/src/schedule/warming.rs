//! Fetches tasks' memory into the processor's cache before their turn.
//!
//! A task that has been queued for a few milliseconds has left that cache. Its entry, its box, its
//! arguments, its loan and its rows are a chain of misses, which take longer than running it does. So
//! the scheduler guesses which tasks will run next, and follows all their chains at once, a link at a
//! time. A wrong guess changes nothing.

use lockstep_model::txn::Op;
use smallvec::SmallVec;

use super::{Scheduler, Task, TaskId, task::Duty};
use crate::{
    prefetch::{Burst, prefetch},
    state::State,
};

/// How many tasks are warmed together.
pub const GROUP: usize = 32;

/// Warms the rows and records of these tasks.
pub fn warm<'a>(state: &mut State, tasks: impl Iterator<Item = &'a Task> + Clone) {
    state.records.warm(tasks.clone().filter_map(Task::own_request));
    state.cache.warm(tasks.flat_map(Task::own_tags_with_accesses));
}

impl Scheduler {
    /// Warms a queued task that is about to be attempted, unless that has been done, and with it the
    /// next ones. Those are the ready tasks, and then the ones behind it: of a drop's claims, only one is
    /// ready at a time.
    #[inline]
    pub(super) fn warm_from(&mut self, first: TaskId) {
        if !self.tasks[first.0].is_warm {
            let behind = self.tasks[first.0].locks.iter().flat_map(|it| self.locks.waiting(it.0));
            let ids = [first].into_iter().chain(self.ready.upcoming()).chain(behind);
            self.warm_queued(&SmallVec::<[_; GROUP]>::from_iter(ids.take(GROUP)));
        }
        self.tasks[first.0].is_warm = false;
    }

    fn warm_queued(&mut self, ids: &[TaskId]) {
        // Each task, and how many of its followers.
        let (mut cold, mut count) = (SmallVec::<[_; GROUP]>::new(), 0);
        for &id in ids {
            let queued = &mut self.tasks[id.0];
            if !std::mem::replace(&mut queued.is_warm, true) {
                prefetch(queued);
                let followers = queued.decoded_followers().take(GROUP - 1).count();
                queued.chain.iter_mut().for_each(|chain| chain.warm = followers);
                cold.push((id, followers));
                count += 1 + followers;
            }
            if count >= GROUP {
                break;
            }
        }
        let mut tasks = SmallVec::<[&Task; 2 * GROUP]>::new();
        for &(id, followers) in &cold {
            let queued = &self.tasks[id.0];
            tasks.push(&queued.task);
            queued.decoded_followers().take(followers).for_each(|task| tasks.push(task));
        }
        let tasks = || tasks.iter().copied();
        let mut burst = Burst::new();
        tasks().for_each(|task| burst.add(task));
        burst.fetch();
        tasks().for_each(|task| task.add_vectors_to(&mut burst));
        burst.fetch();
        self.performer.exchange.inbox.warm(tasks().flat_map(Task::needs));
        // A follower has no rows here but those of the task that it follows.
        warm(&mut self.performer.state, cold.iter().map(|(id, _)| &*self.tasks[id.0].task));
    }
}

impl Task {
    #[inline]
    pub(super) fn add_vectors_to(&self, burst: &mut Burst) {
        match &self.duty {
            Duty::Run(run) => {
                burst.add_buffer(&run.txn.read_write_set.accesses);
                if let Op::Call { args, .. } = &run.txn.op {
                    burst.add_buffer(args);
                }
            }
            Duty::Lend(lend) => burst.add_buffer(&lend.accesses),
            Duty::Deposit(_) | Duty::Move(_) => {}
        }
    }
}
