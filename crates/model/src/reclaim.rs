//! How a node gets back the memory in which it keeps data for replicas to replay.
//!
//! A lane's log, a dispatcher's slices and a lender's sent log are all kept until their partition's
//! [watermark](crate::message::Watermark) passes them. Only the node that keeps the data, its
//! *keeper*, knows how much that is. So one rule holds for all keepers. Each has a *limit*, the size
//! at which it would begin to refuse callers, and well before then it sends a [`Reclaim`]:
//!
//! | What is older than the newest | is | and so |
//! |---|---|---|
//! | third of the limit | *wanted* back | replicas take a checkpoint, without waiting for their timers |
//! | two thirds of the limit | *needed* back | the watermark stops waiting for the slowest replica, and a partition that cannot checkpoint is copied forward |
//!
//! The last third is for the time that this takes.
//!
//! A reclaim is only a request. Whatever it says, no watermark passes what two replicas have stored.

use serde::{Deserialize, Serialize};

use crate::{Epoch, quota};

/// The epochs up to which a keeper asks to drop its data. The default asks for nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reclaim {
    pub wanted: Epoch,
    pub needed: Epoch,
}

impl Reclaim {
    /// `horizon` gives the epoch up to which data must go if at most so many bytes are to stay.
    pub fn within(limit: usize, horizon: impl Fn(usize) -> Option<Epoch>) -> Reclaim {
        Reclaim::by_thirds(|thirds| horizon(limit / 3 * thirds))
    }

    /// For a keeper whose `room` holds a pile of data for each of several partitions. A pile's limit
    /// is its [`quota`], or `min_quota` if that is more. The large piles are also cut down to one
    /// size, so that all together stay within one quota and none is near its limit.
    ///
    /// A drop's host has many piles that grow alike. Cut down together, their partitions would all checkpoint at
    /// the same moment, which stalls a disk that they share. So they take turns: a pile is wanted back early once
    /// the smaller ones add up to half of what may stay.
    ///
    /// `horizon` is as for [`Reclaim::within`], for the pile of that index. It is called only for a
    /// pile that is too large.
    pub fn for_piles(
        pile_bytes: &[usize],
        (room, min_quota): (usize, usize),
        horizon: impl Fn(usize, usize) -> Option<Epoch>,
    ) -> impl Iterator<Item = Reclaim> {
        let total: usize = pile_bytes.iter().sum();
        let levels = [1, 2].map(|thirds| level(pile_bytes, quota(room, 0) / 3 * thirds));
        let early = beyond(pile_bytes, quota(room, 0) / 6);
        pile_bytes.iter().enumerate().map(move |(pile, &bytes)| {
            let limit = quota(room, total - bytes).max(min_quota);
            Reclaim::by_thirds(|thirds| {
                let kept = levels[thirds - 1].min(limit / 3 * thirds);
                // A checkpoint frees the newer half too. Asking for that would ask for a second one meanwhile.
                let kept = if thirds == 1 && early[pile] { kept.min(bytes / 2) } else { kept };
                (bytes > kept).then(|| horizon(pile, kept)).flatten()
            })
        })
    }

    /// The horizon of pieces of data, which are given by epoch and size with the newest first.
    pub fn horizon(pieces: impl Iterator<Item = (Epoch, usize)>, kept: usize) -> Option<Epoch> {
        let mut bytes = 0;
        let mut old = pieces.skip_while(|(_, piece)| {
            bytes += piece;
            bytes <= kept
        });
        old.next().map(|(epoch, _)| epoch)
    }

    /// What satisfies both.
    pub fn and(self, other: Reclaim) -> Reclaim {
        Reclaim { wanted: self.wanted.max(other.wanted), needed: self.needed.max(other.needed) }
    }

    pub fn is_empty(&self) -> bool {
        *self == Reclaim::default()
    }

    fn by_thirds(horizon: impl Fn(usize) -> Option<Epoch>) -> Reclaim {
        let [wanted, needed] = [1, 2].map(|thirds| horizon(thirds).unwrap_or_default());
        Reclaim { wanted, needed }
    }
}

/// The size to which the largest piles must be cut if all are to fit in `room`.
fn level(pile_bytes: &[usize], mut room: usize) -> usize {
    let mut ascending = pile_bytes.to_vec();
    ascending.sort_unstable();
    for (&bytes, left) in ascending.iter().zip((1..=ascending.len()).rev()) {
        if bytes > room / left {
            return room / left;
        }
        room -= bytes;
    }
    usize::MAX
}

/// For each pile, whether the smaller ones add up to more than `room`.
fn beyond(pile_bytes: &[usize], room: usize) -> Vec<bool> {
    let mut ascending = Vec::from_iter(0..pile_bytes.len());
    ascending.sort_by_key(|&pile| pile_bytes[pile]);
    let (mut beyond, mut smaller_bytes) = (vec![false; pile_bytes.len()], 0);
    for pile in ascending {
        beyond[pile] = smaller_bytes > room;
        smaller_bytes += pile_bytes[pile];
    }
    beyond
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each pile has a byte for each epoch from 1 on. One quota of the room is 600.
    fn reclaims(piles: &[usize]) -> Vec<(u64, u64)> {
        let horizon = |pile: usize, kept| Some(Epoch((piles[pile] - kept) as u64));
        let reclaims = Reclaim::for_piles(piles, (1000, 30), horizon);
        reclaims.map(|it| (it.wanted.0, it.needed.0)).collect()
    }

    #[test]
    fn checkpoints_are_asked_for_before_any_replica_is_given_up() {
        assert_eq!(reclaims(&[200]), [(0, 0)]);
        assert_eq!(reclaims(&[400]), [(200, 0)]);
        assert_eq!(reclaims(&[450]), [(250, 50)]);
    }

    #[test]
    fn many_small_piles_count_together_and_the_smallest_is_left_alone() {
        assert_eq!(reclaims(&[20, 100, 100, 100]), [(0, 0), (40, 0), (50, 0), (50, 0)]);
    }

    #[test]
    fn piles_that_grow_alike_are_asked_in_turn_and_no_more_often() {
        let (mut piles, mut checkpoints) = ([0; 5], 0);
        for _ in 0..400 {
            piles = piles.map(|bytes| bytes + 1);
            let asked = Vec::from_iter((0..5).filter(|&pile| reclaims(&piles)[pile].0 > 0));
            assert!(asked.len() <= 1, "{piles:?}");
            checkpoints += asked.len();
            asked.into_iter().for_each(|pile| piles[pile] = 0);
        }
        // Together they would have filled a third of the quota every 40 steps.
        assert!((30..=50).contains(&checkpoints), "{checkpoints}");
    }

    #[test]
    fn a_pile_that_is_stuck_leaves_another_a_reclaim_before_its_smaller_quota() {
        assert_eq!(reclaims(&[900, 50])[1], (30, 10));
        assert_eq!(reclaims(&[5000, 10])[1], (0, 0));
    }
}
