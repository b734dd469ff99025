//! Measures this replica's processor, for the gate that paces its partition.
//!
//! Gateways count [work](lockstep_model::Allowance::work) in rough units, and machines differ tenfold
//! in what a unit takes. So the driver tells the replica how long each turn took, and the replica
//! reports the time for a unit along with its results.
//!
//! It also reports how long those results had to wait for the processor. A transaction's age would
//! include waits for loans and locks, which admitting less would not shorten. But a wait for the
//! processor cannot have begun before the replica last had nothing to do. An empty queue does not show
//! that, since work that comes during a turn lies unread: only a gap between two turns does. Nor can new work
//! have to wait for more than is left: the last of a backlog has waited longest, just when the gate should open.
//! A wait for the disk is left out, since it is one tenant's and this slows them all.

use std::time::Duration;

use lockstep_model::{Time, message::Pace};

/// The average covers about this much busy time.
const MEMORY: Duration = Duration::from_millis(50);
/// What a turn costs in itself. Otherwise an idle replica, with one trade a turn, would seem slow.
const TURN_WORK: u32 = 4;
/// A gap of up to this fraction of the turn before it is only the driver's own time.
const GAP_DIVISOR: u32 = 8;
/// A turn that takes longer than this for each unit was mostly a pause of the whole process.
const MAX_UNIT: Duration = Duration::from_micros(250);
/// A lone slow turn counts for at most this many times its expected length, since it was probably a stall.
const MAX_LONE_SLOWDOWN: f32 = 3.0;
/// Tasks that queue for each other take no processor time, but may fill their memory. As they do, the
/// replica reports a wait that rises to this.
const WAIT_WHEN_FULL: Duration = Duration::from_millis(200);

pub struct PaceMeter {
    busy_since: Time,
    /// A turn that begins before this follows the last without a gap.
    busy_until: Time,
    has_more: bool,
    /// Of the turn that the driver has yet to time.
    turn_work: u32,
    was_slow: bool,
    /// Fading totals.
    work: f32,
    busy_ns: f32,
}

impl PaceMeter {
    pub fn new() -> PaceMeter {
        let busy_ns = MEMORY.as_nanos() as f32 / 10.0;
        let work = busy_ns / Pace::PARTITION.unit_ns as f32;
        let (busy_since, busy_until) = Default::default();
        PaceMeter {
            busy_since,
            busy_until,
            has_more: false,
            turn_work: 0,
            was_slow: false,
            work,
            busy_ns,
        }
    }

    /// `age` is that of the turn's oldest transaction, and `pressure` is the scheduler's. `work_left`
    /// is all that new work could have to wait for, if that is known.
    pub fn pace(&self, age: Duration, work_left: Option<u64>, pressure: f32, now: Time) -> Pace {
        let pace = Pace { wait_us: 0, unit_ns: (self.busy_ns / self.work) as u32 };
        let wait = age.min(now - self.busy_since(now));
        let wait = work_left.map_or(wait, |work| wait.min(pace.time_for(work)));
        let wait = wait.max(WAIT_WHEN_FULL.mul_f32(pressure));
        pace.with_wait(wait)
    }

    fn busy_since(&self, now: Time) -> Time {
        if self.has_more || now < self.busy_until { self.busy_since } else { now }
    }

    pub fn end_turn(&mut self, work: u32, has_more: bool, now: Time) {
        self.busy_since = self.busy_since(now);
        (self.turn_work, self.has_more, self.busy_until) = (work, has_more, now);
    }

    pub fn turn_took(&mut self, took: Duration) {
        self.busy_until = self.busy_until + took + took / GAP_DIVISOR;
        let work = std::mem::take(&mut self.turn_work) + TURN_WORK;
        if work == TURN_WORK {
            return;
        }
        let slow = Duration::from_nanos(
            (MAX_LONE_SLOWDOWN * work as f32 * self.busy_ns / self.work) as u64,
        );
        let was_slow = std::mem::replace(&mut self.was_slow, took > slow);
        let took = took.min(MAX_UNIT * work).min(if was_slow { took } else { slow });
        // An overload that begins at a wrong estimate must not wait for many turns to correct it. So
        // when a backlog goes at under half the expected pace, the past fades much sooner.
        let is_surprising =
            self.has_more && took.as_nanos() as f32 * self.work > 2.0 * work as f32 * self.busy_ns;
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

#[test]
fn turns_without_a_gap_are_busy_although_each_empties_the_queue() {
    let (mut meter, turn) = (PaceMeter::new(), Duration::from_millis(10));
    meter.end_turn(0, false, Time::default());
    meter.turn_took(turn);
    let wait_us = |since| meter.pace(turn, None, 0.0, Time::default() + since).wait_us;
    assert_eq!([turn, 2 * turn].map(wait_us), [10_000, 0]);
}

#[test]
fn one_stalled_turn_hardly_changes_the_pace_and_a_second_slow_turn_does() {
    let mut meter = PaceMeter::new();
    let mut unit_us_after = |turn_ms| {
        meter.end_turn(400, false, Time::default());
        meter.turn_took(Duration::from_millis(turn_ms));
        meter.pace(Duration::ZERO, None, 0.0, Time::default()).unit_ns / 1000
    };
    let units_us = [2, 2, 2, 90, 90].map(&mut unit_us_after);
    assert!(units_us[3] < 10 && units_us[4] > 100, "{units_us:?}");
}
