//! Finds the unfinished tasks that may write among a read's rows.
//!
//! Nearly always no task has the tag's lock. A lock queue does not list its holders, so for the other tags the queued
//! tasks are indexed, once some read asks. A [chain](crate::schedule::chains)'s followers write no more than its first.

use lockstep_model::{Epoch, HashMap, message::fingerprint, tag_of, txn::Access};
use smallvec::SmallVec;

use super::View;
use crate::schedule::{
    Scheduler, Task, TaskId,
    locks::{Kind, Usage},
    task::Duty,
};

#[derive(Default)]
pub struct Writers {
    /// By the fingerprint of a tag: the tasks that may change it, each with its order. Some have finished.
    of_tag: HashMap<u64, SmallVec<[(TaskId, u64); 2]>>,
    /// The order of the last task that has been looked at.
    indexed: u64,
    /// How many have been looked at since the index was empty.
    tasks: usize,
}

impl Scheduler {
    /// The oldest epoch in which an unfinished task may change the rows of an access, up to the `end` of its page.
    #[inline]
    pub(super) fn oldest_writer(
        &mut self,
        read: &Access,
        end: Option<&[u8]>,
        view: &mut View,
    ) -> Option<Epoch> {
        let tag = tag_of(&read.key);
        let since = |task: &Task| {
            let may_write = task.own_accesses().any(|it| it.may_change() && meets(it, read, end));
            may_write.then_some(if let Duty::Deposit(sum) = &task.duty {
                sum.since
            } else {
                task.epoch
            })
        };
        match self.locks.usage((Kind::Tag, tag)) {
            Usage::Unused => None,
            Usage::Implicit(holder) => since(&self.tasks[holder.0].task),
            Usage::Queue => {
                self.index_writers();
                let writers = self.past.writers.of_tag.get_mut(&fingerprint(tag))?;
                writers.retain(|(id, order)| {
                    self.tasks.get(id.0).is_some_and(|it| it.order == *order)
                });
                view.steps += writers.len();
                writers.iter().filter_map(|(id, _)| since(&self.tasks[id.0].task)).min()
            }
        }
    }

    fn index_writers(&mut self) {
        const MIN_TASKS: usize = 1024;
        let writers = &mut self.past.writers;
        if writers.indexed == self.backlog.last_order {
            return;
        } else if writers.tasks > MIN_TASKS + 2 * self.tasks.len() {
            *writers = Writers::default();
        }
        for (id, queued) in self.tasks.iter().filter(|(_, it)| it.order > writers.indexed) {
            let writer = (TaskId(id), queued.order);
            for access in queued.task.own_accesses().filter(|it| it.may_change()) {
                let of_tag = writers.of_tag.entry(fingerprint(tag_of(&access.key))).or_default();
                of_tag.extend((of_tag.last() != Some(&writer)).then_some(writer));
            }
            writers.tasks += 1;
        }
        writers.indexed = self.backlog.last_order;
    }
}

/// A written prefix or range may change any key under its stem.
fn meets(written: &Access, read: &Access, end: Option<&[u8]>) -> bool {
    if written.prefix {
        let (stem, read_stem) = (written.stem(), read.stem());
        return read_stem.starts_with(stem) || (read.prefix && stem.starts_with(read_stem));
    }
    let (key, is_reverse) = (&written.key[..], read.range().is_some_and(|it| it.reverse));
    read.covers(key) && end.is_none_or(|end| if is_reverse { key >= end } else { key <= end })
}
