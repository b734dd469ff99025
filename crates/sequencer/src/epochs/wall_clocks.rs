//! The time that an epoch gives to procedures.
//!
//! It cannot be the leader's own clock: time never goes back, so a leader that was a year ahead would
//! spoil it for a year. Each member of the epoch log therefore reports its wall clock in its status
//! broadcasts, and the leader takes the latest time that a majority has reached. No zone has a majority
//! of the members, so one machine's clock can neither advance the time nor hold it back.
//!
//! A silent member counts as agreeing with the log, whose time it takes to go on at the usual pace. So
//! when one machine is down and another's clock is wrong, the wrong one is still outvoted.
//!
//! If most clocks are a little behind the log, the time waits for them. If they are far behind, it goes on at
//! nine tenths of the usual pace until they catch up, so that timers still come due.
//!
//! Invariant: the result is never earlier than the last epoch's.

use std::time::Duration;

use lockstep_model::{NodeId, Time, log::EpochRecord};

use super::{MAX_STEP_MS, clock_rate::ClockRate};
use crate::context::Context;

/// A reading counts for this many broadcasts, so that a few lost ones hold up no epoch.
const READING_LIFETIME_BROADCASTS: u32 = 10;
/// A reading is aged by the leader's monotonic clock, which may be wrong too. So it gains no more than
/// the time of this many broadcasts, and its member then counts as silent.
const MAX_AGEING_BROADCASTS: u32 = 2;

pub struct WallClocks {
    /// For each member: its last reading in milliseconds, and when that arrived.
    readings: Vec<(NodeId, Option<(u64, Time)>)>,
    started: Time,
    pub own_rate: ClockRate,
}

impl WallClocks {
    pub fn new(members: &[NodeId], now: Time) -> WallClocks {
        WallClocks {
            readings: members.iter().map(|&member| (member, None)).collect(),
            started: now,
            own_rate: ClockRate::new(members),
        }
    }

    pub fn hear(&mut self, from: NodeId, wall_ms: u64, now: Time) {
        if let Some((_, reading)) = self.readings.iter_mut().find(|(member, _)| *member == from) {
            *reading = Some((wall_ms, now));
        }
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
        let recent = heard.filter(|&(_, at)| now - at < READING_LIFETIME_BROADCASTS * interval);
        let paced_ms = last.wall_ms.saturating_add(step.as_millis() as u64);
        let aged = |(ms, at): (u64, Time)| {
            let aged_ms = ms.saturating_add((now - at).min(max_ageing).as_millis() as u64);
            if now - at > max_ageing { aged_ms.max(paced_ms) } else { aged_ms }
        };
        let (mut times, members) = (Vec::from_iter(recent.map(aged)), self.readings.len());
        // A sequencer that has just started cannot tell who is silent.
        if times.len() <= members / 2
            || (times.len() < members && !context.is_due(self.started + max_ageing))
        {
            return None;
        }
        times.resize(members, paced_ms);
        times.sort_unstable();
        let agreed_ms = times[(members - 1) / 2];
        if agreed_ms >= last.wall_ms.saturating_sub(MAX_STEP_MS) {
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
        let (topology, heard) = (Topology { partitions: 1, lanes: 1 }, Time { micros: 9_000_000 });
        let (members, now) = (topology.epoch_members(), heard + Duration::from_millis(age_ms));
        let mut wall_clocks = WallClocks::new(&members, Time::default());
        for (&member, clock) in members.iter().zip(clocks) {
            clock.inspect(|&ms| wall_clocks.hear(member, ms, heard));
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
