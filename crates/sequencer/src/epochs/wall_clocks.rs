//! The time that an epoch gives to procedures.
//!
//! An epoch bears the latest time that most members' [steady clocks](super::steady_clock) have reached, or the last
//! epoch's if that is later. No zone has a majority of the members, so one machine's clock cannot advance it.
//!
//! There is one rule: **procedures get that time only if most members' clocks are within 5 s of it.** Otherwise the
//! clocks *disagree*, and nothing guesses which of them is right.
//!
//! A reading that was long on its way looks like a clock that is behind. So a reading counts only while its
//! [echo](super::echoes) proves it recent, and the leader cuts no epoch until most members' are.
//!
//! Invariants: right clocks never disagree, whatever is delayed, paused or down. The time goes back only on an
//! operator's word.

use std::time::Duration;

use lockstep_model::{
    NodeId, Time,
    message::{Clock, WallReading},
};

use crate::context::Context;

/// A clock agrees with a time that is no further from it.
pub const TOLERANCE_MS: u64 = 5_000;
/// No older reading counts. The rest of the tolerance is for skew, and for a leader whose monotonic clock is slow.
const MAX_AGE: Duration = Duration::from_millis(TOLERANCE_MS * 3 / 5);
/// Nor does one that arrived this many broadcasts ago. A few lost ones hold up no epoch.
const READING_LIFETIME_BROADCASTS: u32 = 10;
/// A reading is aged by the leader's monotonic clock, which may be wrong too. So it gains no more than
/// the time of this many broadcasts.
const MAX_AGEING_BROADCASTS: u32 = 2;

/// Each member's last reading.
pub struct WallClocks(Vec<(NodeId, Option<Heard>)>);

/// The clock was read between these two moments.
#[derive(Clone, Copy)]
struct Heard {
    reading: WallReading,
    asked: Time,
    arrived: Time,
}

/// What a majority's clocks, or more, show now.
pub struct Readings {
    all: Vec<WallReading>,
    majority: usize,
}

impl WallClocks {
    pub fn new(members: &[NodeId]) -> WallClocks {
        WallClocks(members.iter().map(|&member| (member, None)).collect())
    }

    pub fn hear(&mut self, from: NodeId, clock: &Clock, context: &Context) {
        let (boot, asked) = clock.echo;
        if let Some((_, last)) = self.0.iter_mut().find(|(member, _)| *member == from)
            && boot == context.boot
            && last.is_none_or(|it| it.asked <= asked)
        {
            *last = Some(Heard { reading: clock.wall, asked, arrived: context.now });
        }
    }

    /// `None` until most members have been heard lately.
    pub fn recent(&self, context: &Context) -> Option<Readings> {
        let (now, interval) = (context.now, context.tuning.sequencer.status.heartbeat_interval);
        let is_recent = |it: &Heard| {
            now - it.asked <= MAX_AGE && now - it.arrived < READING_LIFETIME_BROADCASTS * interval
        };
        let aged = |Heard { reading, arrived, .. }| {
            let age_ms = (now - arrived).min(MAX_AGEING_BROADCASTS * interval).as_millis() as u64;
            let [ms, steady_ms] =
                [reading.ms, reading.steady_ms].map(|it| it.saturating_add(age_ms));
            WallReading { ms, steady_ms }
        };
        let all = Vec::from_iter(self.0.iter().filter_map(|it| it.1).filter(is_recent).map(aged));
        let majority = self.0.len() / 2 + 1;
        (all.len() >= majority).then_some(Readings { all, majority })
    }
}

impl Readings {
    /// The time of the epoch after one at `last_ms`.
    pub fn time_after(&self, last_ms: u64) -> u64 {
        self.ascending(|it| it.steady_ms)[self.all.len() - self.majority].max(last_ms)
    }

    pub fn agree_with(&self, ms: u64) -> bool {
        let agreeing = self.all.iter().filter(|it| it.ms.abs_diff(ms) <= TOLERANCE_MS);
        agreeing.count() >= self.majority
    }

    /// The time on which most clocks agree, whatever the log has and however they got there.
    pub fn own_time(&self) -> Option<u64> {
        let reached_ms = self.ascending(|it| it.ms)[self.all.len() - self.majority];
        self.agree_with(reached_ms).then_some(reached_ms)
    }

    /// The earliest time that most steady clocks have not passed.
    pub fn bound_ms(&self) -> u64 {
        self.ascending(|it| it.steady_ms)[self.majority - 1]
    }

    fn ascending(&self, ms_of: fn(&WallReading) -> u64) -> Vec<u64> {
        let mut times = Vec::from_iter(self.all.iter().map(ms_of));
        times.sort_unstable();
        times
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Epoch, Settings, Topology};

    use super::*;

    const NOON: u64 = 1_800_000_000_000;
    const HOUR: u64 = 3_600_000;

    /// What the leader has, `age_ms` after the first of three members have reported these clocks, which took `way_ms`.
    fn recent(clocks: &[u64], way_ms: u64, age_ms: u64) -> Option<Readings> {
        let (topology, asked) = (Topology { partitions: 1, lanes: 1 }, Time { micros: 9_000_000 });
        let (members, arrived) = (topology.epoch_members(), asked + Duration::from_millis(way_ms));
        let context = &mut Context::new(members[0], topology, Settings::default(), 1, arrived);
        let mut wall_clocks = WallClocks::new(&members);
        for (&member, &ms) in members.iter().zip(clocks) {
            let (echo, wall) = ((context.boot, asked), WallReading { ms, steady_ms: ms });
            let clock = Clock { reading: echo, echo, head: Epoch(1), current_ago: None, wall };
            wall_clocks.hear(member, &clock, context);
        }
        context.now = arrived + Duration::from_millis(age_ms);
        wall_clocks.recent(context)
    }

    impl Readings {
        /// What procedures get.
        fn given_after(&self, last_ms: u64) -> Option<u64> {
            Some(self.time_after(last_ms)).filter(|&ms| self.agree_with(ms))
        }
    }

    fn heard(clocks: &[u64]) -> Readings {
        recent(clocks, 0, 0).unwrap()
    }

    #[test]
    fn one_wrong_clock_is_outvoted_by_two_and_leaves_one_in_doubt() {
        for wrong in [0, NOON - HOUR, NOON + TOLERANCE_MS + 1, u64::MAX] {
            assert_eq!(heard(&[wrong, NOON, NOON]).given_after(NOON - 5), Some(NOON));
            assert_eq!(heard(&[wrong, NOON]).given_after(NOON - 5), None);
            assert_eq!(heard(&[wrong, NOON]).own_time(), None);
        }
        assert_eq!(heard(&[NOON, NOON + HOUR, NOON + 2 * HOUR]).given_after(NOON), None);
    }

    #[test]
    fn time_waits_for_clocks_just_behind_it_and_must_be_set_to_those_far_behind() {
        assert_eq!(heard(&[NOON - TOLERANCE_MS; 3]).given_after(NOON), Some(NOON));
        let behind = heard(&[NOON - HOUR; 3]);
        assert_eq!((behind.given_after(NOON), behind.own_time()), (None, Some(NOON - HOUR)));
    }

    #[test]
    fn clocks_that_have_just_stepped_forward_give_no_time_unless_it_is_set() {
        let all = vec![WallReading { ms: NOON + HOUR, steady_ms: NOON }; 3];
        let stepped = Readings { all, majority: 2 };
        assert_eq!((stepped.given_after(NOON), stepped.own_time()), (None, Some(NOON + HOUR)));
        assert_eq!(stepped.given_after(NOON + HOUR), Some(NOON + HOUR));
    }

    #[test]
    fn old_readings_gain_little_and_then_count_for_nothing() {
        assert_eq!(recent(&[NOON; 3], 0, 900).unwrap().given_after(NOON), Some(NOON + 200));
        assert!(recent(&[NOON; 3], 0, HOUR).is_none());
        assert!(recent(&[NOON; 3], TOLERANCE_MS, 0).is_none(), "they were long on their way");
    }

    #[test]
    fn nothing_is_decided_on_the_word_of_a_minority() {
        assert!(recent(&[NOON], 0, 0).is_none());
    }
}
