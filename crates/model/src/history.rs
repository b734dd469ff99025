//! How a client notices that the cluster's history has gone back.
//!
//! If every copy of the log is restored from a backup, no node can tell. A client that ran meanwhile
//! can: it has seen an epoch that the cluster no longer has. So answers carry a [`Mark`], and a client
//! presents its highest. A mark names the founding, an epoch and that epoch's
//! [branch](crate::log::Branch). A history that has lost committed epochs goes on under a new branch,
//! so a mark can be checked long after its epoch has been trimmed.
//!
//! Invariant: a mark that this history has given out is never judged [`Verdict::Changed`].

use std::{fmt, str::FromStr};

use crate::{Epoch, genesis::Parent, log::Branch};

/// A point in one history. Its text sorts by epoch, so a client keeps the greatest without parsing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub epoch: Epoch,
    /// Of the epoch's branch.
    lot: u64,
    founding: u64,
}

/// What a sequencer knows of its history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lineage {
    pub founding: u64,
    pub parent: Option<Parent>,
    /// The branches that the newest epoch lists.
    pub branches: Vec<Branch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// This history has the mark, or the mark is too old to tell.
    Fits,
    /// The mark is beyond the newest epoch. Either this sequencer lags, or the history has gone back.
    Ahead,
    Changed,
}

impl Mark {
    pub fn new(epoch: Epoch, lot: u64, founding: u64) -> Mark {
        Mark { epoch, lot, founding }
    }
}

impl Lineage {
    /// The mark of the newest epoch, `head`. There is none before the first epoch.
    pub fn mark(&self, head: Epoch) -> Option<Mark> {
        Some(Mark { epoch: head, lot: self.branch_at(head)?.lot, founding: self.founding })
    }

    pub fn judge(&self, mark: Mark, head: Epoch) -> Verdict {
        if mark.founding != self.founding {
            let is_kept = |it: Parent| it.founding == mark.founding && mark.epoch <= it.through;
            return if self.parent.is_some_and(is_kept) { Verdict::Fits } else { Verdict::Changed };
        }
        match self.branch_at(mark.epoch) {
            _ if mark.epoch > head => Verdict::Ahead,
            Some(branch) if branch.lot != mark.lot => Verdict::Changed,
            _ => Verdict::Fits,
        }
    }

    fn branch_at(&self, epoch: Epoch) -> Option<&Branch> {
        self.branches.iter().rfind(|branch| branch.epoch <= epoch)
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
        assert_eq!(judge(&[(60, 8)], 99), Fits, "its branch has been forgotten");
        assert_eq!([judge(&[], 0), judge(&[(1, 7)], 49)], [Ahead; 2]);
        assert_eq!(judge(&[(1, 7), (50, 8)], 99), Changed);
    }

    #[test]
    fn a_new_founding_takes_only_the_marks_that_it_has_kept_of_its_parent() {
        let judge = |founding, epoch, parent| {
            let mark = lineage(founding, &[(1, 7)]).mark(Epoch(epoch)).unwrap();
            Lineage { parent, ..lineage(2, &[(41, 9)]) }.judge(mark, Epoch(99))
        };
        let parent = Some(Parent { founding: 1, through: Epoch(40) });
        assert_eq!(judge(1, 40, parent), Fits);
        assert_eq!([judge(1, 41, parent), judge(3, 40, parent), judge(1, 40, None)], [Changed; 3]);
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
