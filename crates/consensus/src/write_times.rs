//! How long each member's writes take at present.
//!
//! An election needs the candidate's write and then a voter's, and a leader's resignation helps only if
//! the others' disks are quicker. No constant suits both a local disk and a throttled volume, so each
//! member times its writes, and every Raft message carries its sender's figure.
//!
//! A figure fades unless it is renewed, so a disk that once hung does not slow later elections.

use std::time::Duration;

use lockstep_model::Time;

/// A figure fades to nothing over this many times its length.
const MEMORY_FACTOR: u32 = 8;

pub struct WriteTimes {
    member_index: usize,
    max: Duration,
    /// By member index.
    fades_at: Vec<Time>,
}

impl WriteTimes {
    /// No figure counts for more than `max`.
    pub fn new(member_index: usize, group_size: usize, max: Duration) -> WriteTimes {
        WriteTimes { member_index, max, fades_at: vec![Time::default(); group_size] }
    }

    pub fn record(&mut self, member_index: usize, took: Duration, now: Time) {
        self.fades_at[member_index] = now + took.min(self.max) * MEMORY_FACTOR;
    }

    pub fn of(&self, member_index: usize, now: Time) -> Duration {
        (self.fades_at[member_index] - now) / MEMORY_FACTOR
    }

    pub fn own(&self, now: Time) -> Duration {
        self.of(self.member_index, now)
    }

    /// What a commit would wait for without this member: the slowest of the quickest majority. If too few
    /// peers have a figure, as when a follower hears only its leader, it is the slowest of those.
    pub fn of_peers(&self, now: Time) -> Duration {
        let peers = (0..self.fades_at.len()).filter(|&index| index != self.member_index);
        let mut times = Vec::from_iter(peers.map(|index| self.of(index, now)));
        times.sort_unstable_by_key(|&time| (time.is_zero(), time));
        times.into_iter().take(self.fades_at.len() / 2 + 1).max().unwrap_or_default()
    }
}
