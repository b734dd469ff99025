//! How far the scheduler has admitted the log.
//!
//! Invariant: the admitted epoch only moves forward, and log time never goes back.

use lockstep_model::{LogTime, history::LeftBranches, log::Stamp, message::Slices};

use crate::state::AsOf;

pub struct Frontier {
    pub admitted: Stamp,
    pub time: LogTime,
    /// The [horizon](lockstep_model::log::EpochRecord::receipts_since) of the last slice.
    pub receipts_since: LogTime,
    pub left_branches: LeftBranches,
}

impl Frontier {
    pub fn at(admitted: Stamp, AsOf { time, receipts_since }: AsOf) -> Frontier {
        Frontier { admitted, time, receipts_since, left_branches: LeftBranches::default() }
    }

    pub fn as_of(&self) -> AsOf {
        AsOf { time: self.time, receipts_since: self.receipts_since }
    }

    /// Whether these slices come after what has been admitted, in epochs and in log time. They do
    /// unless the dispatcher has another history than this replica.
    pub fn can_follow(&self, feed: &Slices) -> bool {
        let mut last = (self.admitted.epoch, self.time);
        let ascends = feed.slices.iter().all(|slice| {
            let (epoch, time) = std::mem::replace(&mut last, (slice.epoch, slice.time));
            epoch < slice.epoch && time <= slice.time
        });
        ascends && last.0 <= feed.through.epoch && last.1 <= feed.time
    }

    /// To be called once all the feed's slices have been admitted.
    pub fn pass(&mut self, feed: &Slices) {
        assert!(feed.through.epoch > self.admitted.epoch, "the admitted epoch only moves forward");
        assert!(feed.time >= self.time, "log time never goes back");
        if feed.through.branch != self.admitted.branch {
            self.left_branches.push(self.admitted.branch, self.admitted.epoch);
        }
        (self.admitted, self.time) = (feed.through, feed.time);
    }
}
