//! The state hash at each recent epoch, by which siblings check each other.
//!
//! Tasks finish out of order, so the state is never exactly that of one epoch, and no two replicas
//! pass through the same states. But the hash is a sum over the rows, and a sum can be taken in any
//! order. Each epoch keeps a *tally* of what its own tasks changed. The hash at an epoch is the sum
//! of the tallies up to that epoch, and is known once all their tasks have finished. The epoch is
//! then *complete*.
//!
//! Beside the state hash runs the *rows hash*, of the rows alone. Summed over the partitions at one epoch, it
//! does not depend on where the rows live, so it can prove a restore or a resize.
//!
//! A [sum of deposits](super::deposits) that has to wait long is carried forward from epoch to epoch,
//! and changes its key only in the last. The epochs that it has passed then have no hash. Nor
//! have those of a [quiet spell](lockstep_model::slice::Pooling), in which amounts come early.
//!
//! Invariants: epochs are admitted in ascending order, the complete epoch never goes back, and a
//! hash may be forgotten but is never wrong.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::AddAssign,
};

use lockstep_model::{Epoch, LogTime, StateHash, tuning::ExecutorTuning};
use serde::{Deserialize, Serialize};

/// Why a replica cannot give its hash at some epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoHash {
    #[error("the replica has not completed that epoch yet")]
    NotYet,
    #[error("the replica no longer remembers that epoch: ask for a more recent one")]
    Forgotten,
    #[error("the replica is not serving")]
    NotServing,
    #[error("the replica is still checking its stored rows")]
    Scrubbing,
    #[error("its stored data was damaged, or a file of it deleted. It repairs that by itself")]
    Damaged,
    #[error("its disk has stalled or is full, so it cannot check its stored rows")]
    DiskStalled,
}

/// A partition's two hashes, or a change to them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hashes {
    /// Of its rows, its idempotency records and its catalog.
    pub state: StateHash,
    pub rows: StateHash,
}

impl AddAssign for Hashes {
    #[inline]
    fn add_assign(&mut self, other: Hashes) {
        self.state += other.state;
        self.rows += other.rows;
    }
}

pub struct HashHistory {
    sums: Sums,
    /// Each hash holds from its epoch until the next entry's. Never empty.
    history: VecDeque<(Epoch, Option<Hashes>)>,
}

/// What a checkpoint holds of the hash history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sums {
    /// Every task up to here has finished.
    complete: Epoch,
    hash: Hashes,
    /// How many sums have been carried past `complete`. Unless that is none, `hash` lacks them.
    carried: i64,
    /// Whether the last slice was in a quiet spell, which counts as one sum that is carried through it.
    is_ahead: bool,
    /// The later epochs that have had work.
    tallies: BTreeMap<Epoch, Tally>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tally {
    /// The first epoch that has been merged into this one, or its own.
    since: Epoch,
    time: LogTime,
    /// The tasks of its slice that have not finished.
    unfinished: u32,
    /// The sums of deposits that have yet to be added to their keys.
    waiting_sums: u32,
    /// The sums that were carried forward from this epoch, less those that were carried into it.
    carried: i64,
    change: Hashes,
}

impl Tally {
    fn is_finished(&self) -> bool {
        self.unfinished == 0 && self.waiting_sums == 0
    }
}

impl Sums {
    pub fn complete(&self) -> Epoch {
        self.complete
    }

    /// Of a state in which every task up to `complete` has finished, and no other has been admitted.
    pub fn at(complete: Epoch, hash: Hashes) -> Sums {
        Sums { complete, hash, ..Sums::default() }
    }

    /// The hash of the state as it stands, with some epochs part done.
    pub fn total(&self) -> Hashes {
        let mut total = self.hash;
        self.tallies.values().for_each(|tally| total += tally.change);
        total
    }

    /// How many admitted tasks have not finished.
    pub fn unfinished(&self) -> usize {
        self.tallies.values().map(|tally| (tally.unfinished + tally.waiting_sums) as usize).sum()
    }

    /// The first epoch that is not complete, if it has had work.
    pub fn oldest(&self) -> Option<(Epoch, LogTime)> {
        let oldest = self.tallies.iter().find(|(_, tally)| !tally.is_finished());
        oldest.map(|(&epoch, tally)| (epoch, tally.time))
    }

    /// The epochs with unfinished tasks, ascending. A sum of deposits does not count: it needs no row
    /// set and no record, and replicas differ in the epoch to which they carry it.
    pub fn open(&self) -> impl Iterator<Item = (Epoch, LogTime)> {
        let open = self.tallies.iter().filter(|(_, tally)| tally.unfinished > 0);
        open.map(|(&epoch, tally)| (epoch, tally.time))
    }
}

impl HashHistory {
    pub fn new(sums: Sums) -> HashHistory {
        let hash = (sums.carried == 0).then_some(sums.hash);
        HashHistory { history: VecDeque::from([(sums.complete, hash)]), sums }
    }

    pub fn sums(&self) -> &Sums {
        &self.sums
    }

    /// Every task up to this epoch has finished.
    pub fn complete(&self) -> Epoch {
        self.sums.complete
    }

    /// The newest epoch whose hash is known, and that hash.
    pub fn newest(&self) -> Option<(Epoch, Hashes)> {
        let known = self.history.iter().rposition(|(_, hash)| hash.is_some())?;
        let until = self.history.get(known + 1).map_or(self.sums.complete, |it| it.0.back(1));
        Some((until, self.history[known].1?))
    }

    /// No complete epoch after this one has had work.
    pub fn unchanged_since(&self) -> Epoch {
        self.history.back().expect("it is never empty").0
    }

    pub fn hash_at(&self, epoch: Epoch) -> Result<Hashes, NoHash> {
        if epoch > self.sums.complete {
            return Err(NoHash::NotYet);
        }
        let after = self.history.partition_point(|&(from, _)| from <= epoch);
        after.checked_sub(1).and_then(|at| self.history[at].1).ok_or(NoHash::Forgotten)
    }

    pub fn admit(&mut self, epoch: Epoch, time: LogTime, tasks: u32) {
        let newest = self.sums.tallies.last_key_value().map_or(self.sums.complete, |last| *last.0);
        assert!(epoch > newest, "epoch {epoch} is admitted after epoch {newest}");
        let (waiting_sums, carried, change) = Default::default();
        let tally = Tally { since: epoch, time, unfinished: tasks, waiting_sums, carried, change };
        self.sums.tallies.insert(epoch, tally);
    }

    /// Notes that a sum of deposits has been queued.
    pub fn begin_sum(&mut self, epoch: Epoch) {
        self.tally(epoch).waiting_sums += 1;
    }

    pub fn finish_sum(&mut self, epoch: Epoch, change: Hashes) {
        let tally = self.tally(epoch);
        tally.waiting_sums = tally.waiting_sums.checked_sub(1).expect("each sum finishes once");
        tally.change += change;
    }

    /// Makes a sum part of a later epoch, and gives up the hashes of the epochs before that one.
    pub fn carry_sum(&mut self, from: Epoch, to: Epoch) {
        assert!(from < to, "a sum is carried forward");
        self.finish_sum(from, Hashes::default());
        self.begin_sum(to);
        self.tally(from).carried += 1;
        self.tally(to).carried -= 1;
    }

    /// Notes whether the epoch that has just been admitted is in a quiet spell.
    #[inline]
    pub fn set_ahead(&mut self, epoch: Epoch, is_ahead: bool) {
        if std::mem::replace(&mut self.sums.is_ahead, is_ahead) != is_ahead {
            self.tally(epoch).carried += if is_ahead { 1 } else { -1 };
        }
    }

    /// Whether the last slice was in a quiet spell, so that rows may hold deposits of later epochs.
    pub fn is_ahead(&self) -> bool {
        self.sums.is_ahead
    }

    #[inline]
    fn tally(&mut self, epoch: Epoch) -> &mut Tally {
        self.sums.tallies.get_mut(&epoch).expect("the epoch was admitted")
    }

    /// Returns whether the epoch has no unfinished task left.
    #[inline]
    pub fn finish_tasks(&mut self, epoch: Epoch, count: u32, change: Hashes) -> bool {
        let tally = self.tally(epoch);
        assert!(count <= tally.unfinished, "each task of epoch {epoch} finishes once");
        tally.change += change;
        tally.unfinished -= count;
        tally.unfinished == 0
    }

    /// Completes the epochs that it can, up to `admitted`.
    ///
    /// `on_end` is told once of every epoch with work: its hash, or that the hash has been given up. A backup
    /// joins pieces of siblings' change logs, so none may leave out an epoch in which its hash changed.
    pub fn settle(
        &mut self,
        admitted: Epoch,
        tuning: &ExecutorTuning,
        mut on_end: impl FnMut(Epoch, Option<Hashes>),
    ) {
        let sums = &mut self.sums;
        while let Some(first) = sums.tallies.first_entry().filter(|e| e.get().is_finished()) {
            let (epoch, tally) = first.remove_entry();
            sums.hash += tally.change;
            sums.carried += tally.carried;
            if tally.since < epoch {
                self.history.push_back((tally.since, None));
            }
            let hash = (sums.carried == 0).then_some(sums.hash);
            self.history.push_back((epoch, hash));
            on_end(epoch, hash);
        }
        let complete = sums.tallies.first_key_value().map_or(admitted, |(open, _)| open.back(1));
        assert!(complete >= sums.complete, "a complete epoch stays complete");
        assert!(complete <= admitted, "an epoch is admitted before it is complete");
        sums.complete = complete;
        self.history.drain(..self.history.len().saturating_sub(tuning.hash_history_epochs));
        // Merging looks at every tally, so it is not done in every epoch.
        if sums.tallies.len() > tuning.max_unmerged_epochs && admitted.0.is_multiple_of(64) {
            self.merge_finished(|epoch| on_end(epoch, None));
        }
    }

    /// Merges each run of finished epochs into its last, giving up the hashes in between.
    fn merge_finished(&mut self, mut on_merged: impl FnMut(Epoch)) {
        let tallies = &mut self.sums.tallies;
        for (epoch, mut tally) in std::mem::take(tallies) {
            if let Some(last) =
                tallies.last_entry().filter(|e| e.get().is_finished() && tally.is_finished())
            {
                let (merged, earlier) = last.remove_entry();
                on_merged(merged);
                tally.since = earlier.since;
                tally.change += earlier.change;
                tally.carried += earlier.carried;
            }
            tallies.insert(epoch, tally);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hashes_of(sum: u128) -> Hashes {
        Hashes { state: StateHash(sum), rows: StateHash(3 * sum) }
    }

    #[test]
    fn the_epochs_that_a_sum_was_carried_past_have_no_hash_even_after_a_restart() {
        let tuning = crate::context::default_tuning();
        let mut before = HashHistory::new(Sums::default());
        (1..=4).for_each(|epoch| before.admit(Epoch(epoch), LogTime::default(), 1));
        before.begin_sum(Epoch(2));
        before.carry_sum(Epoch(2), Epoch(4));
        (1..=4).for_each(|epoch| _ = before.finish_tasks(Epoch(epoch), 1, hashes_of(1)));
        before.settle(Epoch(4), &tuning, |_, _| {});
        assert_eq!(before.hash_at(Epoch(1)), Ok(hashes_of(1)));
        assert_eq!(before.newest(), Some((Epoch(1), hashes_of(1))));
        assert_eq!(before.sums().open().count(), 0);

        for mut history in [HashHistory::new(before.sums().clone()), before] {
            assert_eq!(history.complete(), Epoch(3));
            assert_eq!(history.hash_at(Epoch(3)), Err(NoHash::Forgotten));
            history.finish_sum(Epoch(4), hashes_of(10));
            history.settle(Epoch(4), &tuning, |_, _| {});
            let hashes = [2, 3, 4].map(|epoch| history.hash_at(Epoch(epoch)).ok());
            assert_eq!(hashes, [None, None, Some(hashes_of(14))]);
            assert_eq!(history.newest(), Some((Epoch(4), hashes_of(14))));
        }
    }

    #[test]
    fn an_epoch_that_waits_on_a_dead_partition_costs_bounded_memory_and_no_wrong_hash() {
        let tuning = crate::context::default_tuning();
        let mut hash_history = HashHistory::new(Sums::default());
        hash_history.admit(Epoch(1), LogTime::default(), 1);
        let mut ended = Vec::new();
        for epoch in (2..=50_000).map(Epoch) {
            hash_history.admit(epoch, LogTime::default(), 1);
            hash_history.finish_tasks(epoch, 1, hashes_of(1));
            hash_history.settle(epoch, &tuning, |epoch, _| ended.push(epoch.0));
            assert!(hash_history.sums.tallies.len() <= tuning.max_unmerged_epochs + 64);
        }
        assert_eq!(hash_history.hash_at(Epoch(2)), Err(NoHash::NotYet));

        hash_history.finish_tasks(Epoch(1), 1, hashes_of(1));
        hash_history.settle(Epoch(50_000), &tuning, |epoch, _| ended.push(epoch.0));
        ended.sort_unstable();
        assert!(ended.into_iter().eq(1..=50_000), "the change log gets the end of each epoch once");
        assert_eq!(hash_history.hash_at(Epoch(1)), Ok(hashes_of(1)));
        assert_eq!(hash_history.hash_at(Epoch(100)), Err(NoHash::Forgotten));
        assert_eq!(hash_history.hash_at(Epoch(49_999)), Ok(hashes_of(49_999)));
    }
}
