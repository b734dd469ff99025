//! The time that an epoch gives to procedures.
//!
//! It cannot be the leader's own clock: time never goes back, so a leader that was a year ahead would
//! spoil it for a year. Each member of the epoch log therefore reports its wall clock in its status
//! broadcasts, and the leader takes the latest time that a majority has reached. No zone has a majority
//! of the members, so one machine's clock can neither advance the time nor hold it back.
//!
//! A silent member counts as agreeing with the log, whose time it takes to go on at the usual pace. So
//! when one machine is down and another's clock is wrong, the wrong one is still outvoted. But the log's time misses outages.
//! So a silent member and a clock that is far behind the log, which shows it to be wrong, leave the vote to the rest.
//!
//! If most clocks are a little behind the log, the time waits for them. If they are far behind, it goes on at
//! nine tenths of the usual pace until they catch up, so that timers still come due.
//!
//! Invariant: the result is never earlier than the last epoch's.

use std::time::Duration;

use lockstep_model::{NodeId, Time, log::EpochRecord};

use super::MAX_STEP_MS;
use crate::context::Context;

/// A reading counts for this many broadcasts, so that a few lost ones hold up no epoch.
const READING_LIFETIME_BROADCASTS: u32 = 10;
/// A reading is aged by the leader's monotonic clock, which may be wrong too. So it gains no more than
/// the time of this many broadcasts, and its member then counts as silent.
const MAX_AGEING_BROADCASTS: u32 = 2;

pub struct WallClocks {
    /// Each member's last.
    readings: Vec<(NodeId, Option<Reading>)>,
    started: Time,
}

#[derive(Clone, Copy)]
struct Reading {
    ms: u64,
    arrived: Time,
    /// It was far behind an epoch that its member had. A reading that is only old is not.
    is_behind: bool,
}

impl WallClocks {
    pub fn new(members: &[NodeId], now: Time) -> WallClocks {
        WallClocks {
            readings: members.iter().map(|&member| (member, None)).collect(),
            started: now,
        }
    }

    /// `seen_ms` is the time of an epoch that the member had when it read its clock.
    pub fn hear(&mut self, from: NodeId, ms: u64, seen_ms: u64, now: Time) {
        if let Some((_, reading)) = self.readings.iter_mut().find(|(member, _)| *member == from) {
            *reading = Some(Reading {
                ms,
                arrived: now,
                is_behind: ms < seen_ms.saturating_sub(MAX_STEP_MS),
            });
        }
    }

    /// The earliest time that most members' clocks have not passed, going by their fresh readings.
    pub fn bound_ms(&self, context: &Context) -> Option<u64> {
        let max_age = MAX_AGEING_BROADCASTS * context.tuning.sequencer.status.heartbeat_interval;
        let heard = self.readings.iter().filter_map(|&(_, reading)| reading);
        let fresh = heard.filter(|it| context.now - it.arrived <= max_age);
        let mut times = Vec::from_iter(fresh.map(|it| it.ms));
        times.sort_unstable();
        times.get(self.readings.len() / 2).copied()
    }

    /// The time for the epoch that comes `step` of log time after `last`. `None` until enough members
    /// have been heard: after an outage the log's own time is far behind.
    pub fn agreed_ms(
        &self,
        last: &EpochRecord,
        step: Duration,
        context: &mut Context,
    ) -> Option<u64> {
        let (now, interval) = (context.now, context.tuning.sequencer.status.heartbeat_interval);
        let max_ageing = MAX_AGEING_BROADCASTS * interval;
        let heard = self.readings.iter().filter_map(|&(_, reading)| reading);
        let recent = heard.filter(|it| now - it.arrived < READING_LIFETIME_BROADCASTS * interval);
        let paced_ms = last.wall_ms.saturating_add(step.as_millis() as u64);
        let aged = |Reading { ms, arrived: at, .. }| {
            let aged_ms = ms.saturating_add((now - at).min(max_ageing).as_millis() as u64);
            if now - at > max_ageing { aged_ms.max(paced_ms) } else { aged_ms }
        };
        let (mut times, members) = (Vec::from_iter(recent.clone().map(aged)), self.readings.len());
        // A sequencer that has just started cannot tell who is silent.
        if times.len() <= members / 2
            || (times.len() < members && !context.is_due(self.started + max_ageing))
        {
            return None;
        }
        let earliest_ms = last.wall_ms.saturating_sub(MAX_STEP_MS);
        let behind = recent.filter(|&it| it.is_behind && aged(it) < earliest_ms).count();
        let abstaining = behind.min(members - times.len());
        times.resize(members - abstaining, paced_ms);
        times.sort_unstable();
        times.drain(..abstaining);
        let agreed_ms = times[(times.len() - 1) / 2];
        if agreed_ms >= earliest_ms {
            return Some(agreed_ms.max(last.wall_ms));
        }
        let [before_ms, after_ms] = [last.time, last.time + step].map(|it| it.millis * 9 / 10);
        Some(last.wall_ms + after_ms - before_ms)
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Genesis, Settings, Topology};

    use super::*;

    const NOON: u64 = 1_800_000_000_000;
    const HOUR: u64 = 3_600_000;
    const STEP: Duration = Duration::from_millis(5);

    /// The time after an epoch at `last_ms`, `age_ms` after three members have reported these clocks.
    fn agreed(last_ms: u64, clocks: [Option<u64>; 3], age_ms: u64) -> Option<u64> {
        agreed_having_seen(last_ms, last_ms, clocks, age_ms)
    }

    fn agreed_having_seen(
        seen_ms: u64,
        last_ms: u64,
        clocks: [Option<u64>; 3],
        age_ms: u64,
    ) -> Option<u64> {
        let (topology, heard) = (Topology { partitions: 1, lanes: 1 }, Time { micros: 9_000_000 });
        let (members, now) = (topology.epoch_members(), heard + Duration::from_millis(age_ms));
        let mut wall_clocks = WallClocks::new(&members, Time::default());
        for (&member, clock) in members.iter().zip(clocks) {
            clock.inspect(|&ms| wall_clocks.hear(member, ms, seen_ms, heard));
        }
        let last =
            EpochRecord::genesis(topology, &Genesis { wall_ms: last_ms, ..Genesis::default() });
        let context = &mut Context::new(members[0], topology, Settings::default(), 1, now);
        wall_clocks.agreed_ms(&last, STEP, context)
    }

    #[test]
    fn one_wrong_clock_is_outvoted_even_while_another_member_is_silent() {
        for wrong in [0, NOON - HOUR, NOON + HOUR, u64::MAX] {
            assert_eq!(agreed(0, [Some(wrong), Some(NOON), Some(NOON)], 3), Some(NOON + 3));
            let beside_silence = agreed(NOON - 5, [Some(wrong), Some(NOON), None], 0);
            assert_eq!(beside_silence, Some(NOON));
        }
    }

    #[test]
    fn an_outage_is_made_up_for_beside_a_silent_member_and_a_clock_that_is_far_behind() {
        assert_eq!(agreed(NOON - HOUR, [Some(0), Some(NOON), None], 0), Some(NOON));
        assert_eq!(agreed(NOON, [Some(0), Some(0), None], 0), Some(NOON + 4));
    }

    #[test]
    fn a_reading_that_was_long_on_its_way_does_not_leave_the_vote_to_a_wrong_clock() {
        let (old_ms, ahead_ms) = (NOON - 60_000, NOON + HOUR);
        let clocks = [Some(old_ms), Some(ahead_ms), None];
        assert_eq!(agreed_having_seen(old_ms, NOON, clocks, 0), Some(NOON + 5));
    }

    #[test]
    fn time_stands_still_for_clocks_just_behind_it_and_slows_down_for_those_far_behind() {
        assert_eq!(agreed(NOON, [Some(NOON - MAX_STEP_MS); 3], 0), Some(NOON));
        assert_eq!(agreed(NOON, [Some(NOON - HOUR); 3], 0), Some(NOON + 4));
    }

    #[test]
    fn old_readings_gain_little_and_then_count_for_nothing() {
        assert_eq!(agreed(NOON, [Some(NOON); 3], 900), Some(NOON + 200));
        assert_eq!(agreed(NOON, [Some(NOON); 3], HOUR), None);
    }

    #[test]
    fn no_time_is_given_on_the_word_of_a_minority() {
        assert_eq!(agreed(NOON - HOUR, [Some(NOON), None, None], 0), None);
    }
}
