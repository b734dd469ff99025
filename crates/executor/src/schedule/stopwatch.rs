//! A replica's part in [timing sampled requests](lockstep_model::stages): how long a transaction
//! waited here, and for what.
//!
//! The times travel beside the execution result, outside the bytes that are compared between
//! replicas, and no checkpoint holds them. A core's clock stands still during a turn, so a
//! transaction that runs in the turn in which its slice arrives reports no time at all.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{Epoch, HashMap, Time, slice::Envelope, stages::ReplicaTimes};

use super::task::{Duty, Task};

/// The arrivals of this many feeds are remembered: 20 seconds of epochs at the usual interval. A
/// slice that has waited longer seems to have arrived with the oldest of them.
const MAX_ARRIVALS: usize = 4096;
const RECENT_ARRIVALS: usize = 8;

#[derive(Default)]
pub struct Stopwatch {
    /// The time of the present turn.
    pub now: Time,
    /// When the slices up to each epoch had arrived, in ascending order.
    arrivals: VecDeque<(Epoch, Time)>,
    /// The sampled transactions that could not run at once, by epoch and index.
    queued: HashMap<(Epoch, u32), Waits>,
}

#[derive(Default)]
struct Waits {
    queued_at: Time,
    backlog: Duration,
    locks: Duration,
    loan: Duration,
    awaiting_loan_since: Option<Time>,
}

#[inline]
fn key_if_sampled(task: &Task) -> Option<(Epoch, u32)> {
    let Duty::Run(run) = &task.duty else { return None };
    run.envelope.is_sampled().then_some((task.epoch, run.envelope.index))
}

impl Stopwatch {
    pub fn slices_arrived(&mut self, through: Epoch, now: Time) {
        if self.arrivals.back().is_none_or(|&(newest, _)| newest < through) {
            if self.arrivals.len() == MAX_ARRIVALS {
                self.arrivals.pop_front();
            }
            self.arrivals.push_back((through, now));
        }
    }

    #[inline]
    pub fn queued(&mut self, task: &Task, now: Time) {
        if let Some(key) = key_if_sampled(task) {
            self.queued.insert(key, self.taken_up(task.epoch, now));
        }
    }

    /// A queued task is about to be attempted. `granted` is when it got its last lock, if it had to
    /// wait for that.
    #[inline]
    pub fn attempting(&mut self, task: &Task, granted: Option<Time>) {
        if let Some(waits) = key_if_sampled(task).and_then(|key| self.queued.get_mut(&key)) {
            waits.locks = granted.unwrap_or(waits.queued_at) - waits.queued_at;
            waits.loan += self.now - waits.awaiting_loan_since.take().unwrap_or(self.now);
        }
    }

    #[inline]
    pub fn awaits_loan(&mut self, task: &Task) {
        if let Some(waits) = key_if_sampled(task).and_then(|key| self.queued.get_mut(&key)) {
            waits.awaiting_loan_since = Some(self.now);
        }
    }

    /// The times of a transaction that has just run, if it is sampled.
    #[inline]
    pub fn finished(&mut self, epoch: Epoch, envelope: &Envelope) -> Option<ReplicaTimes> {
        envelope.is_sampled().then(|| self.times_of(epoch, envelope.index))
    }

    #[cold]
    fn times_of(&mut self, epoch: Epoch, index: u32) -> ReplicaTimes {
        let Waits { queued_at, backlog, locks, loan, .. } =
            self.queued.remove(&(epoch, index)).unwrap_or_else(|| self.taken_up(epoch, self.now));
        let micros = |took: Duration| took.as_micros().try_into().unwrap_or(u32::MAX);
        ReplicaTimes {
            backlog_us: micros(backlog),
            locks_us: micros(locks),
            loan_us: micros(loan),
            execution_us: micros((self.now - queued_at).saturating_sub(locks + loan)),
        }
    }

    /// The waits so far of a transaction that the scheduler takes up at `now`.
    fn taken_up(&self, epoch: Epoch, now: Time) -> Waits {
        Waits { queued_at: now, backlog: self.age(epoch, now), ..Waits::default() }
    }

    /// How long ago the slice of this epoch arrived.
    pub fn age(&self, epoch: Epoch, now: Time) -> Duration {
        // It is nearly always among the newest, and a search of them all would be a dozen cache misses.
        let older = self.arrivals.iter().rev().take(RECENT_ARRIVALS).position(|it| it.0 < epoch);
        let feed = match older {
            Some(newer) => self.arrivals.len() - newer,
            None => self.arrivals.partition_point(|&(through, _)| through < epoch),
        };
        now - self.arrivals.get(feed).map_or(now, |&(_, arrived)| arrived)
    }
}

#[test]
fn a_transaction_has_been_in_the_backlog_since_the_first_feed_that_held_its_epoch() {
    let mut stopwatch = Stopwatch { now: Time { micros: 1000 }, ..Stopwatch::default() };
    for (through, micros) in [(3, 100), (7, 400), (7, 500), (8, 900)] {
        stopwatch.slices_arrived(Epoch(through), Time { micros });
    }
    let backlogs = [3, 4, 7, 8].map(|epoch| stopwatch.times_of(Epoch(epoch), 0).backlog_us);
    assert_eq!(backlogs, [900, 600, 600, 100]);
}
