//! Keeps a burst of long tasks from holding up the short ones.
//!
//! A gate spaces long transactions out, but it cannot see lock queues. Those that wait for one key,
//! loan or load gather here, and become ready together. Run in a row, they would stop the partition
//! for as long as they had been gathering. So after each long run, short tasks have twice its work
//! to themselves, if they can use it.
//!
//! A call whose module must be compiled is long too, whatever its allowance. Its sender pays for that
//! only afterwards, since an allowance must not depend on what one replica has cached.
//!
//! Ready tasks never conflict, so their order affects no outcome.

use std::collections::VecDeque;

use lockstep_model::Allowance;

use super::{Scheduler, TaskId};

/// About a millisecond.
pub const MAX_SHORT: Allowance = Allowance::at_level(6);

/// The ready tasks that may run for long.
#[derive(Default)]
pub struct LongTasks {
    pub ready: VecDeque<TaskId>,
    /// The performer's total of work from which the next has its turn.
    due_at_work: u64,
}

impl LongTasks {
    /// Takes note of an attempt that moved the total of work from `before` to `after`.
    #[inline]
    pub fn note_attempt(&mut self, before: u64, after: u64) {
        if after - before > MAX_SHORT.work().into() {
            self.due_at_work = after + 2 * (after - before);
        }
    }
}

impl Scheduler {
    /// `has_more` says whether further tasks could be admitted now.
    #[inline]
    pub(super) fn next_ready(&mut self, has_more: bool) -> Option<TaskId> {
        let is_long = |id: &mut TaskId| self.tasks[id.0].task.allowance() > MAX_SHORT;
        while let Some(id) = self.ready.pop_front_if(is_long) {
            self.long.ready.push_back(id);
        }
        let is_due = self.performer.total_work >= self.long.due_at_work
            || (self.ready.is_empty() && !has_more);
        let long = self.long.ready.pop_front_if(|_| is_due);
        self.performer.has_long_turn = long.is_some();
        if long.is_some_and(|mut id| !is_long(&mut id)) {
            // It is here to compile. The others like it try again, since they may want the same
            // module. So a burst costs one compilation for each module, and long tasks get ahead.
            let waiting = std::mem::take(&mut self.long.ready);
            for mut id in waiting {
                if is_long(&mut id) { &mut self.long.ready } else { &mut self.ready }.push_back(id);
            }
        }
        long.or_else(|| self.ready.pop_front())
    }
}
