//! Lets the followers' pipelines take several epochs at a time.
//!
//! Under a light load, waking for an epoch costs far more than running its few transactions. All three
//! pipelines run each epoch, but callers are nearly always answered by the leaders'. So a follower
//! passes on parts and assembles only once in each *stride* of [`STRIDE_EPOCHS`] epochs, and its replicas
//! sleep in between. The two followers' strides end in turn, so one of them covers for a stalled
//! leader at most a tick later than it otherwise would. A lane's Raft log is never held back.
//!
//! This lasts only while every sequencer says that it is *calm*. One that is *disturbed* by a
//! failure, contention, a heavy load or a caller of its own broadcasts that at once, and every
//! pipeline then takes each epoch as it comes.

use lockstep_model::{Epoch, Time, tuning::PathTuning};

const STRIDE_EPOCHS: u32 = 4;
/// With more local transactions for each partition, an epoch's fixed cost matters little, and a
/// stride's work would take much of a tick.
const MAX_LIGHT_TXNS: u64 = 64;

pub struct Strides {
    disturbed_at: Time,
    /// The newest epoch and when it came, and whether it closely followed the one before.
    head: (Epoch, Time),
    is_steady: bool,
    /// The last epoch that may be assembled.
    released: Epoch,
    /// While a stride is under way: when it ends even if no more epochs come.
    ends_by: Option<Time>,
}

impl Strides {
    pub fn new(now: Time) -> Strides {
        let (head, released) = ((Epoch(0), now), Epoch(0));
        Strides { disturbed_at: now, head, is_steady: false, released, ends_by: None }
    }

    pub fn disturb(&mut self, now: Time) {
        self.disturbed_at = now;
    }

    pub fn note_load(&mut self, txns_per_partition: u64, now: Time) {
        if txns_per_partition > MAX_LIGHT_TXNS {
            self.disturb(now);
        }
    }

    pub fn is_calm(&self, now: Time, tuning: &PathTuning) -> bool {
        now - self.disturbed_at >= tuning.calm_after
    }

    pub fn holds(&self, epoch: Epoch) -> bool {
        self.ends_by.is_some() && epoch > self.released
    }

    pub fn ends_by(&self) -> Option<Time> {
        self.ends_by
    }

    /// Takes in the newest epoch. `pipeline` is this sequencer's rank, if it follows and all are calm.
    /// Returns whether a stride has ended, so that the messages held for it must leave.
    pub fn follow(
        &mut self,
        head: Epoch,
        pipeline: Option<u32>,
        now: Time,
        tuning: &PathTuning,
    ) -> bool {
        let is_quiet = now - self.head.1 > tuning.quiet_after;
        if head != self.head.0 || is_quiet {
            self.is_steady = !is_quiet;
        }
        if head != self.head.0 {
            self.head = (head, now);
        }
        let pipeline = pipeline.filter(|_| self.is_steady && self.is_calm(now, tuning));
        let goes_on = pipeline.zip(self.ends_by).is_some_and(|(rank, ends_by)| {
            let shift = u64::from(rank * STRIDE_EPOCHS / 2);
            let stride_of = |epoch: Epoch| (epoch.0 + shift) / u64::from(STRIDE_EPOCHS);
            now < ends_by && stride_of(head) == stride_of(self.released)
        });
        if goes_on {
            return false;
        }
        self.released = head;
        let next = pipeline.map(|_| now + tuning.tick * (STRIDE_EPOCHS + 1));
        std::mem::replace(&mut self.ends_by, next).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::path::testing::{at, tuning};

    /// What is released after each of the epochs 1 to 10, which come a tick apart.
    fn released(strides: &mut Strides, pipeline: Option<u32>) -> Vec<u64> {
        let after = |epoch| {
            strides.follow(Epoch(epoch), pipeline, at(epoch * 5000), &tuning().path);
            strides.released.0
        };
        (1..=10).map(after).collect()
    }

    #[test]
    fn the_two_followers_end_their_strides_in_turn() {
        let calm = || Strides::new(Time::default());
        assert_eq!(released(&mut calm(), None), [1, 2, 3, 4, 5, 6, 7, 8, 9, 10]);
        assert_eq!(released(&mut calm(), Some(1)), [1, 2, 2, 2, 2, 6, 6, 6, 6, 10]);
        assert_eq!(released(&mut calm(), Some(2)), [1, 2, 2, 4, 4, 4, 4, 8, 8, 8]);
    }

    #[test]
    fn a_stride_ends_early_on_a_heavy_epoch_or_when_epochs_stop() {
        for (txns, now_us, expected) in [(10, 50_001, 8), (1000, 50_001, 10), (10, 65_000, 10)] {
            let mut strides = Strides::new(Time::default());
            released(&mut strides, Some(2));
            strides.note_load(txns, at(now_us));
            let has_ended = strides.follow(Epoch(10), Some(2), at(now_us), &tuning().path);
            assert_eq!((strides.released.0, has_ended), (expected, expected == 10));
        }
    }
}
