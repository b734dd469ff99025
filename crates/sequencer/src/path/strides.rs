//! Lets the followers' pipelines take several epochs at a time.
//!
//! Under a light load, waking for an epoch costs far more than running its few transactions. All three
//! pipelines run each epoch, but callers are nearly always answered by the leaders'. So a follower hears
//! of epochs, passes on parts and assembles only once in each *stride*, and its replicas sleep in between.
//! The epoch leader tells a whole pipeline when its next stride begins. The two pipelines take turns, and the
//! third's strides are twice as long as the second's. No Raft log is ever held back.
//!
//! A stride's row sets keep to a timetable, so that each hop takes one frame for each peer.
//!
//! A leader whose replica is late *hurries* the second pipeline, which then takes each epoch as it comes, and
//! answers in that replica's place. That ends as soon as the leader stops asking. Among hundreds of replicas
//! one is often late, so it must cost no more than that.
//!
//! Strides last only while every sequencer says that it is *calm*. One that is *disturbed* by a
//! failure, contention, a heavy load or a caller of its own broadcasts that at once, and all strides end.

use std::{mem, time::Duration};

use lockstep_model::{Epoch, NodeId, Time, Topology, message::Leg, tuning::PathTuning};

/// With more transactions in an epoch, its fixed cost matters little, and a stride's work would keep a
/// follower from its Raft logs for much of a tick.
const MAX_LIGHT_TXNS_PER_PARTITION: u64 = 128;
const MAX_LIGHT_TXNS_PER_LANE: u64 = 2560;
/// The rank of the pipeline that covers for a leader's late replica.
pub const HURRIED_RANK: u32 = 1;

#[derive(Default)]
pub struct Strides {
    disturbed_at: Time,
    interrupted_at: Time,
    /// For a lane's leader: when it last asked for a hurry.
    asked_at: Time,
    /// For the epoch leader.
    hurried_until: Time,
    /// Since when epochs have come without a break. A short burst is not worth holding back.
    steady_since: Time,
    /// When the last epoch was assembled. The timetable counts from then.
    assembled_at: Time,
    /// Whether the epoch leader has just begun the next stride.
    has_begun: bool,
    /// In a stride: the last epoch that may be assembled.
    released: Epoch,
    /// While a stride is under way: when it ends even if no other begins.
    ends_by: Option<Time>,
    /// For the epoch leader, by rank: when that pipeline's stride began, and when the next is due.
    begun: [Option<(Time, Time)>; 3],
}

/// How the epoch leader tells a follower of an epoch.
#[derive(Debug, PartialEq)]
pub enum Announcement {
    AtOnce,
    BeginsStride,
    WaitsUntil(Time),
}

impl Strides {
    pub fn new(now: Time) -> Strides {
        Strides { disturbed_at: now, ..Strides::default() }
    }

    pub fn disturb(&mut self, now: Time) {
        self.disturbed_at = now;
    }

    /// For what a brief stall can cause too. Strides go on soon after it has passed.
    pub fn interrupt(&mut self, now: Time) {
        self.interrupted_at = now;
    }

    /// For a leader whose replica is late. Returns whether to tell the epoch leader.
    pub fn ask_to_hurry(&mut self, now: Time, tuning: &PathTuning) -> bool {
        let is_due = now - self.asked_at >= tuning.budget_period / 2;
        if is_due {
            self.asked_at = now;
        }
        is_due
    }

    /// For the epoch leader. Returns whether the hurried pipeline must be told to end a stride.
    pub fn hear_hurry(&mut self, now: Time, tuning: &PathTuning) -> bool {
        self.hurried_until = now + tuning.quiet_after;
        self.begun[HURRIED_RANK as usize].take().is_some()
    }

    pub fn note_assembled(&mut self, txns: u64, topology: Topology, now: Time) {
        self.assembled_at = now;
        if txns > MAX_LIGHT_TXNS_PER_LANE * u64::from(topology.lanes)
            || txns > MAX_LIGHT_TXNS_PER_PARTITION * u64::from(topology.partitions)
        {
            self.interrupt(now);
        }
    }

    pub fn is_calm(&self, now: Time, tuning: &PathTuning) -> bool {
        now - self.disturbed_at >= tuning.calm_after
            && now - self.interrupted_at >= tuning.calm_after / 10
    }

    /// In a stride: when row sets leave for `to`. Those from other lanes get two steps to arrive.
    /// One that misses its frame waits only briefly, since it may be a link in a chain of waits for one key.
    pub fn departure(
        &self,
        (to, leg): (NodeId, Leg),
        round_trip: Duration,
        now: Time,
        tuning: &PathTuning,
    ) -> Time {
        let steps = match (leg, to) {
            (Leg::Loans, NodeId::Sequencer(..)) => 1,
            (Leg::Loans, NodeId::Replica(..)) => 3,
            (Leg::Returns, NodeId::Sequencer(..)) => 4,
            (Leg::Returns, NodeId::Replica(..)) => 6,
        };
        let step = (tuning.stride / 20 + round_trip / 2).min(tuning.stride / 12);
        // The replicas may be on other machines.
        (self.assembled_at + round_trip.min(step) + step * steps)
            .max(now + tuning.wait_for_phase / 2)
    }

    pub fn holds(&self, epoch: Epoch) -> bool {
        self.ends_by.is_some() && epoch > self.released
    }

    pub fn ends_by(&self) -> Option<Time> {
        self.ends_by
    }

    /// Whether this sequencer holds anything back, as a follower or as the epoch leader.
    pub fn are_under_way(&self) -> bool {
        self.ends_by.is_some() || self.begun != [None; 3]
    }

    /// For the epoch leader, while all are calm. `previous` is when it last announced an epoch.
    pub fn announce(
        &mut self,
        rank: u32,
        previous: Time,
        now: Time,
        tuning: &PathTuning,
    ) -> Announcement {
        if now - previous > tuning.quiet_after {
            self.steady_since = now;
        }
        let begun = &mut self.begun[rank as usize];
        match *begun {
            Some((began, next)) if began < now && now < next => {
                Announcement::WaitsUntil(next + tuning.quiet_after)
            }
            _ if rank == HURRIED_RANK && now < self.hurried_until => Announcement::AtOnce,
            _ if rank == 0 || now - self.steady_since < tuning.stride => Announcement::AtOnce,
            _ => {
                let (shift, length_us) =
                    (tuning.stride * rank / 2, (tuning.stride * rank).as_micros() as u64);
                let left_us = length_us - (now + shift).micros % length_us;
                *begun = Some((now, Time { micros: now.micros + left_us }));
                Announcement::BeginsStride
            }
        }
    }

    pub fn hear_begin(&mut self, after: Epoch) {
        (self.has_begun, self.released) = (true, after);
    }

    pub fn hear_end(&mut self, now: Time) {
        (self.has_begun, self.ends_by) = (false, self.ends_by.and(Some(now)));
    }

    /// `rank` is this sequencer's, if all are calm, and a leader's is 0.
    /// Returns whether a stride has ended, so that the messages held for it must leave.
    pub fn follow(&mut self, rank: Option<u32>, now: Time, tuning: &PathTuning) -> bool {
        let rank = rank.filter(|_| self.is_calm(now, tuning));
        let ends_all = rank.is_none() && mem::take(&mut self.begun) != [None; 3];
        let (follows, has_begun) = (rank > Some(0), mem::take(&mut self.has_begun));
        if follows && !has_begun && self.ends_by.is_some_and(|ends_by| now < ends_by) {
            return false;
        }
        // The epochs that were held back come first, so that a whole pipeline ends at the same one.
        let length = rank.filter(|_| follows && has_begun).map(|rank| tuning.stride * rank);
        let next = length.map(|length| now + length + 2 * tuning.quiet_after);
        mem::replace(&mut self.ends_by, next).is_some() || ends_all
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::path::testing::{at, tuning};

    fn four_ticks() -> PathTuning {
        PathTuning { stride: Duration::from_millis(20), ..tuning().path }
    }

    /// What a follower has released after each of the epochs 1 to 10, which come `gap_us` apart.
    fn released(strides: &mut Strides, rank: u32, gap_us: u64) -> Vec<u64> {
        let mut leader = Strides::default();
        let after = |epoch| {
            let (previous, now) = (at((epoch - 1) * gap_us), at(epoch * gap_us));
            if leader.announce(rank, previous, now, &four_ticks()) == Announcement::BeginsStride {
                strides.hear_begin(Epoch(epoch));
            }
            strides.follow(Some(rank), now, &four_ticks());
            if strides.holds(Epoch(epoch)) { strides.released.0 } else { epoch }
        };
        (1..=10).map(after).collect()
    }

    #[test]
    fn the_two_followers_end_their_strides_in_turn_while_epochs_come_steadily() {
        let (calm, each) = (Strides::default, Vec::from_iter(1..=10));
        assert_eq!(released(&mut calm(), 0, 5000), each);
        assert_eq!(released(&mut calm(), 1, 5000), [1, 2, 2, 2, 2, 6, 6, 6, 6, 10]);
        assert_eq!(released(&mut calm(), 2, 5000), [1, 1, 1, 4, 4, 4, 4, 4, 4, 4]);
        assert_eq!(released(&mut calm(), 2, 11_000), each);
    }

    #[test]
    fn a_stride_ends_early_on_a_heavy_epoch_or_when_epochs_stop() {
        for (txns, now_us, ends) in [(10, 50_001, false), (1000, 50_001, true), (10, 80_000, true)]
        {
            let mut strides = Strides::default();
            released(&mut strides, 2, 5000);
            strides.note_assembled(txns, Topology { partitions: 1, lanes: 1 }, at(now_us));
            let has_ended = strides.follow(Some(2), at(now_us), &four_ticks());
            assert_eq!((strides.holds(Epoch(9)), has_ended), (!ends, ends));
        }
    }

    #[test]
    fn a_hurry_spares_the_third_pipeline_and_lapses_by_itself() {
        let (mut leader, tuning) = (Strides::default(), four_ticks());
        let announce = |leader: &mut Strides, now_us| {
            [1, 2].map(|rank| leader.announce(rank, at(now_us - 5000), at(now_us), &tuning))
        };
        announce(&mut leader, 25_000);
        assert_eq!([26_000, 27_000].map(|it| leader.hear_hurry(at(it), &tuning)), [true, false]);
        let waits = || Announcement::WaitsUntil(at(70_000));
        assert_eq!(announce(&mut leader, 35_000), [Announcement::AtOnce, waits()]);
        assert_eq!(announce(&mut leader, 40_000), [Announcement::BeginsStride, waits()]);
    }

    #[test]
    fn the_epoch_leader_lets_go_of_its_announcements_once_any_sequencer_is_disturbed() {
        let (mut leader, tuning) = (Strides::default(), four_ticks());
        leader.announce(2, at(0), at(5000), &tuning);
        let waits = Announcement::WaitsUntil(at(30_000));
        assert_eq!(leader.announce(2, at(5000), at(10_000), &tuning), waits);
        assert!(!leader.follow(Some(0), at(10_000), &tuning));
        assert!(leader.follow(None, at(10_001), &tuning));
    }
}
