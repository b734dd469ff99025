//! The tasks that hold all their locks, and are not known to need anything else. A burst of long ones must not
//! hold up the short ones.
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

use super::TaskId;

/// About a millisecond.
pub const MAX_SHORT: Allowance = Allowance::at_level(6);

#[derive(Default)]
pub struct Ready {
    /// Not yet known to be long.
    new: VecDeque<TaskId>,
    long: VecDeque<TaskId>,
    /// The performer's total of work from which the next long task has its turn.
    due_at_work: u64,
}

impl Ready {
    #[inline]
    pub fn push_back(&mut self, id: TaskId) {
        self.new.push_back(id);
    }

    pub fn push_front(&mut self, id: TaskId) {
        self.new.push_front(id);
    }

    pub fn extend(&mut self, ids: impl IntoIterator<Item = TaskId>) {
        self.new.extend(ids);
    }

    /// For a task that has turned out to be long, since its module must be compiled.
    pub fn push_long(&mut self, id: TaskId) {
        self.long.push_back(id);
    }

    /// Takes a task out again if it is the last that was added, and says whether it was.
    #[inline]
    pub fn withdraw(&mut self, id: TaskId) -> bool {
        self.new.pop_back_if(|last| *last == id).is_some()
    }

    #[inline]
    pub fn has_new(&self) -> bool {
        !self.new.is_empty()
    }

    #[inline]
    pub fn has_long(&self) -> bool {
        !self.long.is_empty()
    }

    /// Those that are likely to run next, in order.
    pub fn upcoming(&self) -> impl Iterator<Item = TaskId> {
        self.new.iter().copied()
    }

    /// Takes note of an attempt that moved the total of work from `before` to `after`.
    #[inline]
    pub fn note_attempt(&mut self, before: u64, after: u64) {
        if after - before > MAX_SHORT.work().into() {
            self.due_at_work = after + 2 * (after - before);
        }
    }

    /// The next task, and whether it has a long turn. `has_more` says whether further tasks could be admitted now.
    #[inline]
    pub fn pop(
        &mut self,
        total_work: u64,
        has_more: bool,
        allowance_of: impl Fn(TaskId) -> Allowance,
    ) -> Option<(TaskId, bool)> {
        let is_long = |id: TaskId| allowance_of(id) > MAX_SHORT;
        while let Some(id) = self.new.pop_front_if(|id| is_long(*id)) {
            self.long.push_back(id);
        }
        let is_due = total_work >= self.due_at_work || (self.new.is_empty() && !has_more);
        let Some(long) = self.long.pop_front_if(|_| is_due) else {
            return Some((self.new.pop_front()?, false));
        };
        if !is_long(long) {
            // It is here to compile. The others like it try again, since they may want the same
            // module. So a burst costs one compilation for each module, and long tasks get ahead.
            for id in std::mem::take(&mut self.long) {
                if is_long(id) { &mut self.long } else { &mut self.new }.push_back(id);
            }
        }
        Some((long, true))
    }
}
