//! Tells whether two parties hold the same history: a target and a cluster, or the logs of two partitions.
//!
//! A cluster that has lost epochs, or is a copy of another, goes on under a new [branch](log::Branch). Two parties
//! that have one epoch on the same branch agree on all epochs up to it.

use lockstep_model::{Epoch, Position, history::Branches, log};
use lockstep_portable::{Branch, Place, Progress};

#[derive(Clone, Default)]
pub struct History {
    pub branches: Branches,
    /// It holds what is before this.
    pub end: Position,
}

impl History {
    pub fn of(progress: &Progress) -> History {
        let listed = if progress.branches.is_empty() {
            progress.branch.as_slice()
        } else {
            &progress.branches
        };
        History::on(
            listed.iter().map(|&it| Branch::to_model(Some(it))),
            Place::to_model(progress.through),
        )
    }

    pub fn on(branches: impl IntoIterator<Item = log::Branch>, end: Position) -> History {
        // A genesis is on none.
        let branches = branches.into_iter().filter(|branch| *branch != log::Branch::default());
        History { branches: branches.collect(), end }
    }

    /// The branches that have begun by an epoch.
    pub fn up_to(&self, epoch: Epoch) -> &[log::Branch] {
        &self.branches[..self.branches.partition_point(|branch| branch.epoch <= epoch)]
    }

    /// The first epoch that the two are known to have on different branches.
    pub fn fork(&self, other: &History) -> Option<Epoch> {
        self.first_missed(other).into_iter().chain(other.first_missed(self)).min()
    }

    /// If so, [`History::fork`] misses none. A history that format 17 wrote lists only its newest branch.
    pub fn shares_a_branch(&self, other: &History) -> bool {
        self.branches.iter().any(|branch| other.branches.contains(branch))
    }

    /// Where this history first went on without taking a branch of the other.
    fn first_missed(&self, other: &History) -> Option<Epoch> {
        let is_missed = |branch: &&log::Branch| {
            branch.epoch.start() < self.end
                && self.branches.at(branch.epoch).is_some_and(|own| own != **branch)
        };
        other.branches.iter().find(is_missed).map(|branch| branch.epoch)
    }
}

#[test]
fn a_later_branch_does_not_hide_a_fork() {
    let history = |branches: &[(u64, u64)], end| History {
        branches: branches.iter().map(|&(at, lot)| log::Branch { epoch: Epoch(at), lot }).collect(),
        end: Epoch(end).start(),
    };
    let target = history(&[(1, 7)], 50);
    assert_eq!(target.fork(&history(&[(1, 7), (50, 8), (70, 9)], 99)), None);
    assert_eq!(target.fork(&history(&[(1, 7), (40, 8), (70, 9)], 99)), Some(Epoch(40)));
    let rebooted = history(&[(1, 7), (45, 6)], 60);
    assert_eq!(rebooted.fork(&history(&[(1, 7)], 45)), None, "that replica is only behind");
    assert_eq!(rebooted.fork(&history(&[(1, 7), (40, 8)], 42)), Some(Epoch(40)));
    assert_eq!(rebooted.fork(&target), Some(Epoch(45)));
}
