//! Finds the lock queues that are not moving, so that sequencers can throttle requests for them.
//!
//! Once a request is in the log it cannot be refused, and behind a dead partition it would only
//! lengthen a queue, and hold its other keys. So a task that has been queued for long counts as
//! *stuck*, and the replica reports the locks that stuck tasks hold or await, however many there are:
//!
//! - The tags that they write, which stand for their keys, and their request ids. These stop everyone.
//! - The keys and prefixes that they read. These stop writers, since one that queued for a price list
//!   would hold up all its later readers.
//!
//! The replica reports none while it goes on completing epochs. The queues are then only long, as
//! those of a new crowd are until the gateways have found it. But epochs can also complete more
//! slowly than they come, for good. So once its oldest unfinished epoch is far behind, it reports the
//! written locks with the longest queues, or the backlog would have no bound in time.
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
    Epoch, Fingerprints, Time,
    message::{StuckLocks, fingerprint},
    tag_of,
    tuning::ExecutorTuning,
};

use super::{
    Scheduler, Task, TaskId,
    locks::{Claims, Kind, Locks, Mode},
    task::Duty,
};

/// About the least that [`Task::bytes`] gives for a sum.
const MIN_SUM_BYTES: usize = size_of::<Task>();

/// By fingerprint. No count is zero.
type Counts = IndexMap<u64, usize, foldhash::fast::RandomState>;

#[derive(Default)]
pub struct Stuck {
    /// Tasks that were queued too recently to be stuck, with their order. Most have finished.
    young: VecDeque<(Time, TaskId, u64)>,
    /// The oldest open epoch, and when it was first seen to be that.
    oldest_open: Option<(Epoch, Time)>,
    has_stopped: bool,
    /// How many stuck tasks claim each tag, and each request id, for writing.
    tags: Counts,
    ids: Counts,
    /// How many claim each key, and each whole tag, for reading.
    read_keys: Counts,
    scanned_tags: Counts,
    /// The bytes of the stuck sums and collections of each tag.
    sum_bytes: Counts,
    /// The last report, until something changes.
    report: Option<StuckLocks>,
}

impl Stuck {
    #[inline]
    pub fn watch(&mut self, id: TaskId, order: u64, now: Time) {
        self.young.push_back((now, id, order));
    }

    pub fn is_empty(&self) -> bool {
        let Stuck { tags, ids, read_keys, scanned_tags, sum_bytes, .. } = self;
        [tags, ids, read_keys, scanned_tags, sum_bytes].iter().all(|counts| counts.is_empty())
    }

    /// A task that was stuck has finished, and has yet to release its locks.
    pub fn freed(&mut self, task: &Task, claims: &Claims, locks: &Locks) {
        self.count(task, claims, locks, |counts, name, amount| {
            counts[&name] -= amount;
            if counts[&name] == 0 {
                counts.swap_remove(&name);
            }
        });
    }

    /// Calls `change` for everything that a stuck task adds to the counts.
    fn count(
        &mut self,
        task: &Task,
        claims: &Claims,
        locks: &Locks,
        change: impl Fn(&mut Counts, u64, usize),
    ) {
        self.report = None;
        for &(lock, mode) in claims {
            let (kind, name) = locks.name_of(lock);
            let counts = match (kind, mode) {
                (Kind::Tag, Mode::IntendExclusive | Mode::Exclusive) => &mut self.tags,
                (Kind::Tag, Mode::Shared) => &mut self.scanned_tags,
                (Kind::Key, Mode::Shared) => &mut self.read_keys,
                (Kind::Request, _) => &mut self.ids,
                _ => continue,
            };
            change(counts, fingerprint(name), 1);
        }
        let first = task.own_accesses().next().filter(|_| !matches!(task.duty, Duty::Run(_)));
        if let Some(deposit) = first.filter(|access| access.is_deposit()) {
            change(&mut self.sum_bytes, fingerprint(tag_of(&deposit.key)), task.bytes());
        }
    }

    /// `sum_room` is the bytes that stuck sums may take.
    fn make_report(&self, max_listed: usize, sum_room: usize) -> StuckLocks {
        // One request and its repeat are no long queue.
        let ids = self.ids.iter().filter(|&(_, &count)| self.has_stopped || count > 2);
        let mut ranked: Vec<_> =
            self.tags.iter().chain(ids).map(|(&name, &count)| (Reverse(count), name)).collect();
        if ranked.len() > max_listed {
            ranked.select_nth_unstable(max_listed);
        }
        if !self.has_stopped {
            ranked.truncate(max_listed);
        }
        let locks = Vec::from_iter(ranked.into_iter().map(|(_, name)| name));

        let is_full = self.sum_bytes.values().sum::<usize>() > sum_room;
        let is_greedy = |bytes| is_full && bytes > sum_room / self.sum_bytes.len();
        let greedy = self.sum_bytes.iter().filter(|&(_, &bytes)| is_greedy(bytes));
        let read = |counts: &Counts| match self.has_stopped {
            true => Fingerprints::new(&Vec::from_iter(counts.keys().copied()), max_listed),
            false => Fingerprints::default(),
        };
        StuckLocks {
            locks: Fingerprints::new(&locks, max_listed),
            read_keys: read(&self.read_keys),
            scanned_tags: read(&self.scanned_tags),
            deposits: Fingerprints::new(&Vec::from_iter(greedy.map(|(&tag, _)| tag)), max_listed),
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

    /// Also says whether epochs have stopped completing.
    pub fn stuck_locks(&mut self, now: Time) -> (StuckLocks, bool) {
        let ExecutorTuning { stuck_after, max_backlog, max_listed_locks, .. } = self.tuning;
        let stuck = &mut self.stuck;
        while let Some((_, id, order)) =
            stuck.young.pop_front_if(|(since, ..)| now - *since > stuck_after)
        {
            // Task ids are reused, so the order tells whether this is still the same task.
            if let Some(queued) = self.tasks.get_mut(id.0).filter(|queued| queued.order == order) {
                queued.stuck = true;
                self.arguments.count_as_storable(queued);
                stuck.count(&queued.task, &queued.locks, &self.locks, |counts, name, amount| {
                    *counts.entry(name).or_default() += amount
                });
            }
        }
        let (open, ordered) = self.hash_history.sums().oldest().unzip();
        if stuck.oldest_open.map(|(epoch, _)| epoch) != open {
            stuck.oldest_open = open.map(|epoch| (epoch, now));
        }
        let has_stopped = stuck.oldest_open.is_some_and(|(_, since)| now - since > stuck_after);
        if std::mem::replace(&mut stuck.has_stopped, has_stopped) != has_stopped {
            stuck.report = None;
        }
        let is_far_behind = ordered.is_some_and(|ordered| self.time > ordered + max_backlog);
        if !has_stopped && !is_far_behind {
            return (StuckLocks::default(), false);
        }
        let room = self.memory.task_bytes.min(self.tuning.max_unfinished_tasks * MIN_SUM_BYTES);
        let report =
            stuck.report.take().unwrap_or_else(|| stuck.make_report(max_listed_locks, room / 4));
        (stuck.report.insert(report).clone(), has_stopped)
    }
}
