//! Measures this replica's processor, for the gate that paces its partition.
//!
//! Gateways count [work](lockstep_model::Allowance::work) in rough units, and machines differ tenfold
//! in what a unit takes. So the driver tells the replica how long each turn took, and the replica
//! reports the time for a unit along with its results.
//!
//! It also reports how long those results had to wait for the processor. A transaction's age would
//! include waits for loans and locks, which admitting less would not shorten. But a wait for the
//! processor cannot have begun before the replica last had nothing to do. Nor can new work have to
//! wait for more than is left: the last of a backlog has waited longest, just when the gate should open.
//! A wait for the disk is left out, since it is one tenant's and this slows them all.

use std::time::Duration;

use lockstep_model::{Time, message::Pace};

/// The average covers about this much busy time.
const MEMORY: Duration = Duration::from_millis(50);
/// What a turn costs in itself. Otherwise an idle replica, with one trade a turn, would seem slow.
const TURN_WORK: u32 = 4;
/// A turn that takes longer than this for each unit was mostly a pause of the whole process.
const MAX_UNIT: Duration = Duration::from_micros(250);
/// Tasks that queue for each other take no processor time, but may fill their memory. As they do, the
/// replica reports a wait that rises to this.
const WAIT_WHEN_FULL: Duration = Duration::from_millis(200);

pub struct PaceMeter {
    busy_since: Option<Time>,
    /// Of the turn that the driver has yet to time.
    turn_work: u32,
    /// Fading totals.
    work: f32,
    busy_ns: f32,
}

impl PaceMeter {
    pub fn new() -> PaceMeter {
        let busy_ns = MEMORY.as_nanos() as f32 / 10.0;
        let work = busy_ns / Pace::PARTITION.unit_ns as f32;
        PaceMeter { busy_since: None, turn_work: 0, work, busy_ns }
    }

    /// `age` is that of the turn's oldest transaction, and `pressure` is the scheduler's. `work_left`
    /// is what all unfinished tasks are allowed, if that is known.
    pub fn pace(&self, age: Duration, work_left: Option<u64>, pressure: f32, now: Time) -> Pace {
        let pace = Pace { wait_us: 0, unit_ns: (self.busy_ns / self.work) as u32 };
        let wait = age.min(now - self.busy_since.unwrap_or(now));
        let wait = work_left.map_or(wait, |work| wait.min(pace.time_for(work)));
        let wait = wait.max(WAIT_WHEN_FULL.mul_f32(pressure));
        pace.with_wait(wait)
    }

    pub fn end_turn(&mut self, work: u32, has_more: bool, now: Time) {
        self.turn_work = work;
        self.busy_since = has_more.then(|| self.busy_since.unwrap_or(now));
    }

    pub fn turn_took(&mut self, took: Duration) {
        let work = std::mem::take(&mut self.turn_work) + TURN_WORK;
        if work == TURN_WORK {
            return;
        }
        let took = took.min(MAX_UNIT * work);
        // An overload that begins at a wrong estimate must not wait for many turns to correct it. So
        // when a backlog goes at under half the expected pace, the past fades much sooner.
        let is_surprising = self.busy_since.is_some()
            && took.as_nanos() as f32 * self.work > 2.0 * work as f32 * self.busy_ns;
        let kept = (-took.div_duration_f32(if is_surprising { MEMORY / 10 } else { MEMORY })).exp();
        self.work = self.work * kept + work as f32;
        self.busy_ns = self.busy_ns * kept + took.as_nanos() as f32;
    }
}

#[test]
fn the_end_of_a_backlog_is_reported_as_a_short_wait() {
    let (mut meter, age) = (PaceMeter::new(), Duration::from_millis(300));
    meter.end_turn(0, true, Time::default());
    let wait_us = |work_left| meter.pace(age, work_left, 0.0, Time::default() + age).wait_us;
    assert_eq!([None, Some(1_000_000), Some(1000)].map(wait_us), [300_000, 300_000, 5000]);
}
