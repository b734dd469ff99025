//! How a client notices that the cluster's history has gone back.
//!
//! If every copy of the log is restored from a backup, no node can tell. A client that ran meanwhile
//! can: it has seen an epoch that the cluster no longer has. So answers carry a [`Mark`], and a client
//! presents its highest. A mark names the founding, an epoch and that epoch's
//! [branch](crate::log::Branch). A history that has lost committed epochs goes on under a new branch,
//! so a mark can be checked long after its epoch has been trimmed.
//!
//! An epoch lists only the recent branches. The [`Config`] lists them all, and so takes them to the replicas, into the
//! next era, and into a cluster that is restored.
//!
//! Invariant: a mark that this history has given out is never judged [`Verdict::Changed`].

use std::{collections::VecDeque, fmt, ops::Deref, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    Config, Epoch, Genesis,
    genesis::Parent,
    log::{Branch, RECENT_BRANCHES},
};

/// It takes a power cut, a sequencer's reboot or a change of lanes to add one.
const MAX_BRANCHES: usize = 4096;

/// A point in one history. Its text sorts by epoch, so a client keeps the greatest without parsing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub epoch: Epoch,
    /// Of the epoch's branch.
    lot: u64,
    founding: u64,
}

/// The branches of one history, ascending. The oldest may be forgotten, but none is missing after the first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branches(Vec<Branch>);

/// The branches that a running replica has left, each with the last epoch that it knows to be on it.
///
/// They vouch for its readers while the configuration lists none. They are no [`Branches`], since one message can take
/// a replica past a whole branch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LeftBranches(VecDeque<(Branch, Epoch)>);

/// What a sequencer knows of its history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lineage {
    pub founding: u64,
    pub parent: Option<Parent>,
    /// After a restore, these begin with the parent's.
    pub branches: Branches,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// This history has the mark.
    Fits,
    /// The mark is beyond the newest epoch. Either this node lags, or the history has gone back.
    Ahead,
    Changed,
    /// The mark is older than the first branch that is known, so it is too old to tell.
    Forgotten,
}

impl Mark {
    pub fn new(epoch: Epoch, lot: u64, founding: u64) -> Mark {
        Mark { epoch, lot, founding }
    }

    pub fn lot(&self) -> u64 {
        self.lot
    }

    pub fn shares_founding_with(&self, other: &Mark) -> bool {
        self.founding == other.founding
    }

    /// Another epoch on the same branch.
    pub fn moved_to(self, epoch: Epoch) -> Mark {
        Mark { epoch, ..self }
    }
}

impl Branches {
    /// The branch that an epoch is on, unless that is forgotten.
    pub fn at(&self, epoch: Epoch) -> Option<Branch> {
        self.iter().copied().rfind(|branch| branch.epoch <= epoch)
    }

    /// With those that `earlier` lists before the first of these.
    pub fn after(&self, earlier: &Branches) -> Branches {
        let shared = earlier.iter().position(|it| Some(it) == self.first()).unwrap_or(0);
        earlier[..shared].iter().chain(self.iter()).copied().collect()
    }

    /// Whether this history, which is known up to `head`, has `epoch` on the branch with that lot.
    pub fn judge(&self, epoch: Epoch, lot: u64, head: Epoch) -> Verdict {
        match self.at(epoch) {
            _ if epoch > head => Verdict::Ahead,
            Some(branch) if branch.lot == lot => Verdict::Fits,
            // See `Lineage::mark`.
            _ if self.iter().any(|it| it.lot == lot && it.epoch > epoch) => Verdict::Fits,
            // 0.2.0 gave this lot in cursors whose branch it had forgotten.
            Some(_) if lot == 0 => Verdict::Forgotten,
            Some(_) => Verdict::Changed,
            None => Verdict::Forgotten,
        }
    }
}

impl LeftBranches {
    pub fn push(&mut self, branch: Branch, through: Epoch) {
        if self.0.len() == MAX_BRANCHES {
            self.0.pop_front();
        }
        self.0.push_back((branch, through));
    }

    pub fn iter(&self) -> impl Iterator<Item = (Branch, Epoch)> {
        // A genesis is on no branch.
        self.0.iter().copied().filter(|(branch, _)| *branch != Branch::default())
    }
}

impl Deref for Branches {
    type Target = [Branch];

    fn deref(&self) -> &[Branch] {
        &self.0
    }
}

impl FromIterator<Branch> for Branches {
    fn from_iter<All: IntoIterator<Item = Branch>>(ascending: All) -> Branches {
        let mut all = Vec::from_iter(ascending);
        all.drain(..all.len().saturating_sub(MAX_BRANCHES));
        Branches(all)
    }
}

impl Config {
    /// All that is known of the branches in an epoch with this configuration, whose last few are `recent`.
    pub fn branches_with(&self, recent: &[Branch], genesis: &Genesis) -> Branches {
        let closing = genesis.era.as_ref().map(|era| era.branch);
        let listed = if self.branches.is_empty() { closing.as_slice() } else { &self.branches };
        let is_earlier = |branch: &&Branch| recent.first().is_none_or(|it| branch.epoch < it.epoch);
        let has_gap = recent.first().is_some_and(|first| !follows(listed, first, genesis));
        let earlier = listed.iter().filter(|_| !has_gap).take_while(is_earlier);
        earlier.chain(recent).copied().collect()
    }

    /// Whether the epoch leader has yet to list the branches up to the newest.
    pub fn lacks_branch(&self, newest: Branch, genesis: &Genesis) -> bool {
        !follows(&self.branches, &newest, genesis)
    }

    /// Lists all the branches up to the epoch that begins this version. Only the epoch leader may.
    pub fn list_branches(&mut self, recent: &[Branch], genesis: &Genesis) {
        self.branches = self.branches_with(recent, genesis);
    }
}

/// Whether no branch can be missing between those that are listed and this one. An era's first needs no version of its
/// own, since the epoch that closed the last era has listed all before it.
fn follows(listed: &[Branch], branch: &Branch, genesis: &Genesis) -> bool {
    branch.epoch == genesis.epoch.next() || listed.iter().rev().any(|it| it == branch)
}

impl Lineage {
    /// There is none before the first epoch. An epoch whose branch is forgotten is marked as leading to the first that
    /// is known.
    pub fn mark(&self, epoch: Epoch) -> Option<Mark> {
        let branch = self.branches.at(epoch).or(self.branches.first().copied())?;
        Some(Mark { epoch, lot: branch.lot, founding: self.founding })
    }

    /// For a mark that is [too old to tell](Verdict::Forgotten): whether that is so only because format 17 drops
    /// branches. It keeps none up to `era_began`, and only the last few since.
    pub fn is_dropped_by_format_17(&self, mark: Mark, era_began: Epoch) -> bool {
        let later = self.branches.iter().filter(|it| it.epoch > mark.epoch).count();
        mark.founding == self.founding
            && later < MAX_BRANCHES
            && (mark.epoch <= era_began || later >= RECENT_BRANCHES)
    }

    pub fn judge(&self, mark: Mark, head: Epoch) -> Verdict {
        if mark.founding == self.founding {
            return self.branches.judge(mark.epoch, mark.lot, head);
        }
        let Some(Parent { through, .. }) = self.parent.filter(|it| it.founding == mark.founding)
        else {
            return Verdict::Changed;
        };
        match self.branches.judge(mark.epoch, mark.lot, through) {
            Verdict::Ahead => Verdict::Changed,
            verdict => verdict,
        }
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}-{:016x}-{:016x}", self.epoch.0, self.lot, self.founding)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is not a history mark: send one exactly as an answer gave it")]
pub struct NoMark;

impl FromStr for Mark {
    type Err = NoMark;

    fn from_str(text: &str) -> Result<Mark, NoMark> {
        let number = |hex: &str| u64::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 16);
        let mut numbers = text.split('-').map(number);
        match std::array::from_fn(|_| numbers.next()) {
            [Some(Some(epoch)), Some(Some(lot)), Some(Some(founding)), None] => {
                Ok(Mark { epoch: Epoch(epoch), lot, founding })
            }
            _ => Err(NoMark),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};

    fn lineage(founding: u64, branches: &[(u64, u64)]) -> Lineage {
        let branches = branches.iter().map(|&(epoch, lot)| Branch { epoch: Epoch(epoch), lot });
        Lineage { founding, parent: None, branches: branches.collect() }
    }

    #[test]
    fn a_mark_survives_a_power_cut_but_not_the_loss_of_its_epoch() {
        let mark = lineage(1, &[(1, 7)]).mark(Epoch(50)).unwrap();
        let judge = |branches: &[_], head| lineage(1, branches).judge(mark, Epoch(head));
        assert_eq!(judge(&[(1, 7)], 50), Fits);
        assert_eq!(judge(&[(1, 7), (51, 8)], 99), Fits);
        assert_eq!(judge(&[(60, 8)], 99), Forgotten);
        assert_eq!([judge(&[], 0), judge(&[(1, 7)], 49)], [Ahead; 2]);
        assert_eq!(judge(&[(1, 7), (50, 8)], 99), Changed);
    }

    #[test]
    fn the_mark_that_a_history_gives_for_a_forgotten_epoch_fits_no_other() {
        let mark = lineage(1, &[(60, 8)]).mark(Epoch(50)).unwrap();
        let judge = |branches: &[_]| lineage(1, branches).judge(mark, Epoch(99));
        assert_eq!([judge(&[(60, 8), (70, 9)]), judge(&[(60, 9)])], [Fits, Forgotten]);
        assert_eq!(lineage(1, &[(1, 7)]).judge(Mark::new(Epoch(50), 0, 1), Epoch(99)), Forgotten);
    }

    #[test]
    fn remembered_branches_count_only_up_to_one_that_the_history_has() {
        let (all, last) = (lineage(1, &[(1, 7), (60, 8)]), lineage(1, &[(60, 8)]));
        assert_eq!(last.branches.after(&all.branches), all.branches);
        assert_eq!(last.branches.after(&lineage(1, &[(1, 7), (60, 9)]).branches), last.branches);
        assert_eq!(all.judge(last.mark(Epoch(50)).unwrap(), Epoch(99)), Fits);
    }

    #[test]
    fn a_new_founding_takes_only_the_marks_that_it_has_kept_of_its_parent() {
        let judge = |(founding, epoch, lot), parent, branches: &[_]| {
            let mark = Mark::new(Epoch(epoch), lot, founding);
            Lineage { parent, ..lineage(2, branches) }.judge(mark, Epoch(99))
        };
        let parent = Some(Parent { founding: 1, through: Epoch(40) });
        let restored = &[(10, 6), (20, 7), (41, 9)];
        for kept in [(1, 40, 7), (1, 19, 6)] {
            assert_eq!(judge(kept, parent, restored), Fits);
        }
        for other in [(1, 41, 7), (3, 40, 7), (1, 20, 6), (1, 10, 5)] {
            assert_eq!(judge(other, parent, restored), Changed, "{other:?}");
        }
        assert_eq!(judge((1, 9, 5), parent, restored), Forgotten, "the backup's list begins later");
        assert_eq!(judge((1, 9, 5), parent, &[(1, 4), (10, 6), (41, 9)]), Changed);
        assert_eq!(judge((1, 40, 7), None, restored), Changed);
        assert_eq!(judge((1, 40, 7), parent, &[(42, 9)]), Forgotten, "it was migrated");
    }

    #[test]
    fn the_configuration_keeps_the_branches_that_epochs_forget_and_never_hides_a_gap() {
        let all = lineage(1, &[(1, 5), (10, 6), (20, 7), (30, 8)]).branches;
        let (genesis, topology) =
            (&Genesis::default(), crate::Topology { partitions: 1, lanes: 1 });
        let mut config = Config::first(topology);
        assert!(!config.lacks_branch(all[0], genesis) && config.lacks_branch(all[1], genesis));
        config.list_branches(&all[..2], genesis);
        assert_eq!(crate::codec::decode::<Config>(&crate::codec::encode(&config)).unwrap(), config);
        assert_eq!(config.branches_with(&all[1..], genesis), all);
        assert_eq!(*config.branches_with(&all[3..], genesis), all[3..]);
    }

    #[test]
    fn the_text_of_a_mark_sorts_by_epoch_and_is_read_only_whole() {
        let mark = |epoch, lot| lineage(1, &[(1, lot)]).mark(Epoch(epoch)).unwrap();
        let text = mark(16, 0).to_string();
        assert!(mark(15, u64::MAX).to_string() < text);
        assert_eq!(text.parse(), Ok(mark(16, 0)));
        for bad in ["", &text[1..], &text[..33], &format!("{text}-"), &text.replace('1', "g")] {
            assert_eq!(bad.parse::<Mark>(), Err(NoMark), "{bad}");
        }
    }
}
