//! When a member may trust the log that it finds on its disk.
//!
//! # The rule
//!
//! **A log is trusted only if it has seen everything that its name has done, on any machine.**
//!
//! Such a log is *intact*. It gets that mark when its member becomes a voter, and the mark names the
//! member's [`Incarnation`]. A log can fall behind its name in three ways:
//!
//! | How | Who can tell | The log is then |
//! |---|---|---|
//! | the disk was emptied | the member: there is no mark | lost |
//! | the name has been claimed again since | the member: the mark names another incarnation | superseded, which counts as lost |
//! | an earlier copy was put back | the rollback guard, the peers, or an operator | lost if the guard proves it old, and otherwise intact as far as the member knows |
//!
//! A member whose log is lost catches up from voters, and until then counts as a silent member.
//!
//! # What an operator's word is worth
//!
//! `disks_never_restored`, `lockstep recover` and `--trust-disk` each answer the third question,
//! which the member cannot answer alone. None of them answers the second, so none of them makes a
//! superseded log trusted. The operator who gives that word may have forgotten where the name has been.
//!
//! The second question has an answer of its own, `replace --adopt-log`: the machines in between never
//! took part in the group. The log is then as intact as it was before the name left it.

use lockstep_model::{
    Incarnation,
    store::{Promise, RecoveryBound, Vote},
};

use crate::recovery::{EMPTY, Rank};

/// What a process is told about its disk when it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Provenance {
    pub incarnation: Incarnation,
    /// An operator's word that no disk is ever an old copy, though it may be empty.
    pub disks_never_restored: bool,
    /// An operator's order to vote with this disk, even if it is empty or provably an old copy.
    pub trust_disk: bool,
    /// An operator's word that no machine has taken part under this name since the log was written.
    pub adopt_log: bool,
}

/// What a member concludes from its own disk, before it has asked any peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// The mark that the log must carry from now on.
    pub intact_for: Option<Incarnation>,
    /// Whether the rollback guard shows the log to be an old copy.
    pub proved_old: bool,
    /// `None` if only the peers can bound what the member has forgotten.
    pub bound: Option<RecoveryBound>,
}

impl Provenance {
    pub fn is_intact(&self, vote: Vote) -> bool {
        vote.intact_for == Some(self.incarnation)
    }

    pub fn is_superseded(&self, vote: Vote) -> bool {
        vote.intact_for.is_some() && !self.is_intact(vote)
    }

    /// Judges a log that ends at `last`. `guard` is what the last process on this machine promised.
    pub fn judge(&self, mut vote: Vote, last: Rank, guard: Option<Promise>) -> Verdict {
        // An empty disk is left to the peers: the record may be an earlier cluster's.
        let guard = guard.filter(|_| vote.term > 0);
        let is_old_copy = |guard: Promise| guard.durable.is_none_or(|durable| last < durable);
        let proved_old = self.is_intact(vote) && guard.is_some_and(is_old_copy) && !self.trust_disk;
        if proved_old {
            vote.intact_for = None;
        }
        let is_superseded = self.is_superseded(vote);
        if (is_superseded && self.adopt_log) || (!is_superseded && self.trust_disk) {
            vote.intact_for = Some(self.incarnation);
        }

        // With an empty log the group may still be new, and must then wait for all of its members.
        let is_vouched_for = self.trust_disk || (self.disks_never_restored && last > EMPTY);
        let bound = if self.is_intact(vote) && is_vouched_for {
            let term = guard.map_or(vote.term, |guard| guard.bound.term.max(vote.term));
            Some(RecoveryBound { term, floor: last })
        } else {
            guard.map(|guard| guard.bound)
        };
        Verdict { intact_for: vote.intact_for, proved_old, bound }
    }
}
