//! Doubles the tick while the leaders' event loops are too busy.
//!
//! In a large cluster, much of a leader's work is the fixed cost of each tick's frames. Once its loop is busy most
//! of the time, each of a request's hops waits behind that work, which costs more than a shorter tick saves.
//!
//! So each sequencer says whether it is *strained*, and all take the long tick while half of the lanes' leaders are.
//! They hear the same broadcasts, so they disagree only for a moment, and that only costs time.

use std::time::Duration;

use lockstep_model::Time;

use crate::context::Context;

/// Shares of the time for which the loop is busy. Going back to the short tick at most doubles the share, and
/// usually adds a fifth.
const STRAINED_ABOVE: f32 = 0.65;
const RELAXED_BELOW: f32 = 0.4;
/// The share follows about this many periods.
const MEMORY: f32 = 5.0;

pub struct Strain {
    /// As the cluster file has it.
    short_tick: Duration,
    /// The time spent in turns in the present period, and when that began.
    busy: Duration,
    since: Time,
    share: f32,
    pub is_strained: bool,
}

impl Strain {
    pub fn new(short_tick: Duration, now: Time) -> Strain {
        Strain { short_tick, busy: Duration::ZERO, since: now, share: 0.0, is_strained: false }
    }

    pub fn turn_took(&mut self, took: Duration) {
        self.busy += took;
    }

    pub fn end_period(&mut self, now: Time) {
        let period = now - std::mem::replace(&mut self.since, now);
        let share = std::mem::take(&mut self.busy).div_duration_f32(period);
        if !period.is_zero() {
            self.share += (share.min(1.0) - self.share) / MEMORY;
        }
        self.is_strained =
            self.share > if self.is_strained { RELAXED_BELOW } else { STRAINED_ABOVE };
    }

    /// The tick that the cluster should have.
    pub fn tick(&self, context: &Context) -> Duration {
        let (topology, tuning) = (context.placement.topology(), &context.tuning);
        let standing = |node| context.routes.standing(node, context.now, &tuning.sequencer.status);
        let standings = topology.sequencers().filter_map(standing);
        let strained = standings.filter(|it| it.leads && it.is_strained).count();
        // A leader sends two frames to each other lane, and two to each of its replicas.
        let (lanes, partitions) = (usize::from(topology.lanes), usize::from(topology.partitions));
        let frames = 2 * (lanes - 1 + partitions / lanes);
        // A tick that was set to be long already must not outgrow the election timeout.
        let has_room = 8 * self.short_tick <= context.settings.election_timeout;
        let is_long =
            has_room && frames >= tuning.path.min_frames_for_long_tick && 2 * strained >= lanes;
        self.short_tick * if is_long { 2 } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{LaneId, NodeId, Settings, Topology, Zone, message::Standing};

    use super::*;
    use crate::path::testing::at;

    const TICK: Duration = Duration::from_millis(5);

    #[test]
    fn a_loop_is_strained_by_a_lasting_load_and_stays_so_until_that_is_well_below_the_limit() {
        let (mut strain, mut now) = (Strain::new(TICK, at(0)), at(0));
        let phases = [(50, 20), (100, 1), (50, 20), (80, 20), (50, 20), (30, 20)];
        let strained = phases.map(|(busy_ms, periods)| {
            for _ in 0..periods {
                now = now + Duration::from_millis(100);
                strain.turn_took(Duration::from_millis(busy_ms));
                strain.end_period(now);
            }
            strain.is_strained
        });
        assert_eq!(strained, [false, false, false, true, true, false]);
    }

    #[test]
    fn only_a_large_cluster_with_half_of_its_leaders_strained_takes_the_long_tick() {
        let tick = |partitions, lanes, strained| {
            let (me, topology) =
                (NodeId::Sequencer(LaneId(0), Zone(0)), Topology { partitions, lanes });
            let mut context = Context::new(me, topology, Settings::default(), 1, at(0));
            for lane in 0..lanes {
                let (is_feeding, leads, is_strained) = (true, true, lane < strained);
                let standing = Standing { is_feeding, leads, is_strained, ..Standing::default() };
                context.routes.hear_standing(LaneId(lane), Zone(0), standing, at(0));
            }
            Strain::new(TICK, at(0)).tick(&context)
        };
        assert_eq!([tick(200, 10, 4), tick(200, 10, 5), tick(8, 2, 2)], [TICK, 2 * TICK, TICK]);
    }
}
