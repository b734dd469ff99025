//! Finds the tags whose lock queues are not moving, so that sequencers can throttle requests for
//! them.
//!
//! Once a request is in the log it cannot be refused, and behind a dead partition it would only
//! lengthen a queue. So a task that has been queued for long counts as *stuck*, and the replica
//! reports the tags that stuck tasks write. It reports none while it goes on completing epochs. The
//! queues are then only long, as those of a new crowd are until the gateways have found it.
//! But epochs can also complete more slowly than they come, for good. So the replica does report its
//! tags once its oldest unfinished epoch is far behind, or the backlog would have no bound in time.
//!
//! A depositor does not wait in such a queue, and the amounts that wait for one key are merged. So
//! deposits into a stuck tag go on, however long it stays stuck. But each further *key* takes a sum
//! of its own, and a stuck prefix holds up any number of keys. Nor can collections merge while their
//! hosts run but cannot be heard. So once stuck sums and collections take a quarter of the room for
//! tasks, deposits are throttled for the tags that have more than an even share of that.
//!
//! A task is counted once as it becomes stuck, and once more as it finishes. Looking through all
//! the tasks instead would take longest just when there is a backlog to work off.

use std::{cmp::Reverse, collections::VecDeque};

use indexmap::IndexMap;
use lockstep_model::{
    Epoch, Time,
    message::{fingerprint, for_deposits},
    tag_of,
    tuning::ExecutorTuning,
};

use super::{Scheduler, Task, TaskId, task::Duty};

/// About the least that [`Task::bytes`] gives for a sum.
const MIN_SUM_BYTES: usize = size_of::<Task>();

#[derive(Default)]
pub struct Stuck {
    /// Tasks that were queued too recently to be stuck, with their order. Most have finished.
    young: VecDeque<(Time, TaskId, u64)>,
    /// The oldest open epoch, and when it was first seen to be that.
    oldest_open: Option<(Epoch, Time)>,
    has_stopped: bool,
    /// How many stuck tasks write each tag, by its fingerprint.
    writers: IndexMap<u64, u32, foldhash::fast::RandomState>,
    /// The bytes of the stuck sums and collections of each tag.
    sum_bytes: IndexMap<u64, usize, foldhash::fast::RandomState>,
}

impl Stuck {
    #[inline]
    pub fn watch(&mut self, id: TaskId, order: u64, now: Time) {
        self.young.push_back((now, id, order));
    }

    pub fn is_empty(&self) -> bool {
        self.writers.is_empty()
    }

    /// A task that was stuck has finished.
    pub fn freed(&mut self, task: &Task) {
        for tag in written_tags(task) {
            self.writers[&tag] -= 1;
            if self.writers[&tag] == 0 {
                self.writers.swap_remove(&tag);
            }
        }
        if let Some(tag) = deposit_tag(task) {
            self.sum_bytes[&tag] -= task.bytes();
            if self.sum_bytes[&tag] == 0 {
                self.sum_bytes.swap_remove(&tag);
            }
        }
    }
}

impl Scheduler {
    /// Rises from 0 to 1 as queued tasks fill the last three quarters of their memory. It is 0 while
    /// no epoch completes, since admitting less of other work would not move the tasks then.
    pub fn pressure(&self) -> f32 {
        let used = self.task_bytes as f32 / self.memory.task_bytes as f32;
        if self.stuck.has_stopped { 0.0 } else { ((used - 0.25) / 0.75).clamp(0.0, 1.0) }
    }

    /// Sorted fingerprints. If there are too many, those with the longest queues. Also says whether
    /// epochs have stopped completing.
    pub fn stuck_tags(&mut self, now: Time) -> (Vec<u64>, bool) {
        let ExecutorTuning { stuck_after, max_backlog, max_stuck_tags, .. } = self.tuning;
        let Stuck { young, oldest_open, has_stopped, writers, sum_bytes } = &mut self.stuck;
        while let Some((_, id, order)) =
            young.pop_front_if(|(since, ..)| now - *since > stuck_after)
        {
            // Task ids are reused, so the order tells whether this is still the same task.
            if let Some(queued) = self.tasks.get_mut(id.0).filter(|queued| queued.order == order) {
                queued.stuck = true;
                self.arguments.count_as_storable(queued);
                written_tags(&queued.task).for_each(|tag| *writers.entry(tag).or_default() += 1);
                if let Some(tag) = deposit_tag(&queued.task) {
                    *sum_bytes.entry(tag).or_default() += queued.bytes;
                }
            }
        }
        let (open, ordered) = self.hash_history.sums().oldest().unzip();
        if oldest_open.map(|(epoch, _)| epoch) != open {
            *oldest_open = open.map(|epoch| (epoch, now));
        }
        *has_stopped = oldest_open.is_some_and(|(_, since)| now - since > stuck_after);
        let is_far_behind = ordered.is_some_and(|ordered| self.time > ordered + max_backlog);
        if !*has_stopped && !is_far_behind {
            return (Vec::new(), false);
        }
        let mut ranked: Vec<_> =
            writers.iter().map(|(&tag, &count)| (Reverse(count), tag)).collect();
        if ranked.len() > max_stuck_tags {
            ranked.select_nth_unstable(max_stuck_tags);
        }
        let mut tags: Vec<u64> = ranked.iter().take(max_stuck_tags).map(|&(_, tag)| tag).collect();
        let room = self.memory.task_bytes.min(self.tuning.max_unfinished_tasks * MIN_SUM_BYTES) / 4;
        if sum_bytes.values().sum::<usize>() > room {
            let greedy = sum_bytes.iter().filter(|(_, bytes)| **bytes > room / sum_bytes.len());
            tags.extend(greedy.map(|(&tag, _)| for_deposits(tag)).take(max_stuck_tags));
        }
        tags.sort_unstable();
        (tags, *has_stopped)
    }
}

/// The tag of a sum or of a collection.
fn deposit_tag(task: &Task) -> Option<u64> {
    let access = task.own_accesses().next().filter(|_| !matches!(task.duty, Duty::Run(_)))?;
    access.is_deposit().then(|| fingerprint(tag_of(&access.key)))
}

fn written_tags(task: &Task) -> impl Iterator<Item = u64> {
    let mut last = None;
    let written = task.locked_accesses().filter(|access| access.may_change());
    let tags = written.map(|access| fingerprint(tag_of(&access.key)));
    tags.filter(move |&tag| last.replace(tag) != Some(tag))
}
