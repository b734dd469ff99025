//! When a member may trust the log that it finds on its disk.
//!
//! # The rule
//!
//! **A log is trusted only if it has seen everything that its name has done, on any machine.**
//!
//! Such a log is *intact*. It gets that mark when its member becomes a voter, and the mark names the
//! member's [`Incarnation`]. A log can fall behind its name in four ways:
//!
//! | How | Who can tell | The log is then |
//! |---|---|---|
//! | the disk was emptied | the member: there is no mark | lost |
//! | the name has been claimed again since | the member: the mark names another incarnation | superseded, which counts as lost |
//! | the name has taken part on another log since | the peers and the registrars: they hold a later *enrolment* | outdated, which counts as an old copy that nobody may vouch for |
//! | an earlier copy was put back | the rollback guard, the peers, or an operator | lost if the guard proves it old, and otherwise intact as far as the member knows |
//!
//! A member whose log is lost catches up from voters, and until then counts as a silent member.
//!
//! A lane's log may also have [lost its tail](crate::recovery) with nobody the wiser. It keeps its mark,
//! but only `--trust-disk` vouches for it.
//!
//! # Enrolment
//!
//! A name can leave a folder and return with no command given, as when a volume fails to mount for
//! one start. Nothing on the first machine changes meanwhile, so only the peers can remember it.
//!
//! So **every start that the rollback guard does not prove to go on with the last run must enrol**
//! before it takes part, whoever vouches for it. The member raises its
//! [`Enrolment`](lockstep_model::store::Enrolment), and its peers store that ([`crate::recovery`]).
//! Each log keeps a *roster* of the members' latest enrolments, and every message carries its
//! sender's roster. A member ignores Raft's messages from an earlier enrolment. A member that hears
//! of a later enrolment of its own name goes back to recovering, and its log is outdated. That log
//! may be a backup, but it may also be the original of a copy that has taken part since.
//!
//! To enrol, a member raises the number twice, each time after its peers have stored the last value.
//! It writes each value to its own disk first, so a crash midway does not outdate a good log. A folder
//! that stopped midway is then at most one ahead of its peers, and the next to enrol ends two ahead
//! of them. So a folder that takes part outranks every other folder of its name.
//!
//! A member enrols only when it is about to get a bound. So a majority that starts on empty folders
//! outdates nothing, and serves again once the real folders are back.
//!
//! A start that the guard does prove may still be on a copy of the folder, made while the node was
//! stopped. It counts a *resumption* in its roster, which outdates the original. The guard never gives
//! two folders the same count, so one round is enough to store it. That count is apart from the
//! enrolment, since a folder that nobody hears must not come to outrank one that has enrolled.
//!
//! Nor may an outdated folder, started beside its old guard, outdate the newer one. So a count is
//! dropped once both raises of a later enrolment are known. One raise is not enough: it may come from
//! a folder that stopped before any peer had stored it, while another went on.
//!
//! # What an operator's word is worth
//!
//! `disks_never_restored`, `lockstep recover` and `--trust-disk` each answer the last question,
//! which the member cannot answer alone. None of them makes a superseded or outdated log trusted,
//! because the operator who gives that word may not know where the name has been.
//!
//! The word lets a member enrol without a peer that stays silent, as long as a majority responds.
//! That peer cannot know the name's other folders to be outdated, so the
//! [registrars](crate::registrar) remember it instead.
//!
//! A superseded or outdated log has a word of its own, `replace --adopt-log`: the machines in between
//! never took part in the group. The log is then as intact as it was before the name left it.

use lockstep_model::{
    Incarnation,
    store::{Promise, RecoveryBound, Roster, Vote},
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
    /// Whether the log's last entries [may be lost unseen](lockstep_model::store::LogWrite::may_be_lost_unseen).
    /// A group sets this for its own log.
    pub may_lose_tail: bool,
}

/// What a member concludes from its own disk, before it has asked any peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Verdict {
    /// With the marks and the roster that the log must carry from now on.
    pub vote: Vote,
    /// Whether the rollback guard shows the log to be an old copy.
    pub proved_old: bool,
    /// The rollback guard's bound, if the member goes on with its last run and need not enrol.
    pub recalled: Option<RecoveryBound>,
    /// The bound that an operator's word gives, once the member has enrolled.
    pub vouched: Option<RecoveryBound>,
}

/// Adds what another node, or the rollback guard, knows of enrolments. `me` is the member's index.
pub fn hearing(me: usize, vote: Vote, heard: Roster) -> Vote {
    let is_outdated = vote.is_outdated || vote.roster.is_behind(&heard, me);
    Vote { roster: vote.roster.merged(heard), is_outdated, ..vote }
}

/// Raises the member's own enrolment, for its peers to store.
pub fn enrolling(me: usize, mut vote: Vote) -> Vote {
    vote.roster.enrolments[me] += 1;
    vote
}

/// The marks of a log whose member has a bound, and is about to take part in the group.
pub fn enrolled(me: usize, vote: Vote) -> Vote {
    Vote { enrolled_as: vote.roster.enrolments[me], ..vote }
}

impl Provenance {
    pub fn is_intact(&self, vote: Vote) -> bool {
        vote.intact_for == Some(self.incarnation)
    }

    pub fn is_superseded(&self, vote: Vote) -> bool {
        vote.intact_for.is_some() && !self.is_intact(vote)
    }

    pub fn is_trusted(&self, vote: Vote) -> bool {
        self.is_intact(vote) && !vote.is_outdated
    }

    /// Whether a member that is not yet a voter may lack entries that it has acknowledged, although its
    /// disk is no old copy. An elected term is stored before any entry, and is never lost unseen.
    pub fn doubts_tail(&self, vote: Vote) -> bool {
        self.may_lose_tail && vote.term > Vote::of_founder(self.incarnation).term
    }

    /// The marks of a log that holds all that its name has acknowledged.
    pub fn caught_up(&self, vote: Vote) -> Vote {
        Vote { intact_for: Some(self.incarnation), is_outdated: false, ..vote }
    }

    /// An order to vote with a lost log holds whatever the name turns out to have done elsewhere.
    pub fn for_log(self, vote: Vote) -> Provenance {
        let is_forced = self.trust_disk && vote.intact_for.is_none();
        Provenance { adopt_log: self.adopt_log || is_forced, ..self }
    }

    /// Judges a log that ends at `last`. `guard` is what the last process on this machine promised.
    pub fn judge(&self, me: usize, mut vote: Vote, last: Rank, guard: Option<Promise>) -> Verdict {
        // An empty disk is left to the peers.
        let guard = guard.filter(|_| vote.term > 0);
        let term = guard.map_or(vote.term, |guard| guard.bound.term.max(vote.term));
        let guard = guard.filter(|_| !self.trust_disk);
        let is_old_copy = |guard: Promise| guard.durable.is_none_or(|durable| last < durable);
        if let Some(guard) = guard {
            // The guard counts a resumption before the disk does, and a process may end in between.
            // A log that lacks nothing but that count is not outdated.
            let (enrolment, resumptions) = guard.roster.start_of(me);
            if vote.roster.enrolments[me] == enrolment && vote.term == term && !is_old_copy(guard) {
                vote.roster.resumptions[me] = resumptions.max(vote.roster.resumptions[me]);
            }
            vote = hearing(me, vote, guard.roster);
        }
        // A guard speaks for one enrolment, and only to a log that took part under it.
        let guard = guard.filter(|guard| {
            guard.roster.enrolments[me] == vote.enrolled_as
                && vote.roster.enrolments[me] == vote.enrolled_as
        });
        vote.roster.resumptions[me] += u32::from(guard.is_some());
        let proved_old = self.is_intact(vote) && guard.is_some_and(is_old_copy);
        if proved_old {
            vote.intact_for = None;
        }
        let is_lost = vote.intact_for.is_none();
        if (!is_lost && self.adopt_log) || (is_lost && self.trust_disk) {
            vote = self.caught_up(vote);
        }

        // With an empty log the group may still be new, and must then wait for all of its members.
        let is_current = self.disks_never_restored && last > EMPTY && !self.doubts_tail(vote);
        let is_vouched_for = self.trust_disk || is_current;
        let vouched = (self.is_trusted(vote) && is_vouched_for)
            .then_some(RecoveryBound { term, floor: last });
        Verdict { vote, proved_old, recalled: guard.map(|guard| guard.bound), vouched }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_log_is_not_vouched_for_where_disks_are_never_restored() {
        let told = Provenance { disks_never_restored: true, ..Provenance::default() };
        assert!(told.judge(0, Vote::default(), EMPTY, None).vouched.is_none());
    }

    /// A peer's roster usually gives such a log away as well, so no story depends on this rule alone.
    #[test]
    fn a_former_machines_log_is_not_trusted_on_any_word_but_adopt_log() {
        let former = Incarnation::default();
        let vote = Vote { term: 3, intact_for: Some(former), ..Vote::default() };
        let incarnation = Incarnation { number: former.number + 1, ..former };
        let plain = Provenance { incarnation, ..Provenance::default() };
        let is_trusted = |told: Provenance| {
            let verdict = told.for_log(vote).judge(0, vote, (3, 7), None);
            told.is_trusted(verdict.vote) || verdict.vouched.is_some()
        };
        assert!(!is_trusted(plain));
        assert!(!is_trusted(Provenance { disks_never_restored: true, ..plain }));
        assert!(!is_trusted(Provenance { trust_disk: true, ..plain }));
        assert!(is_trusted(Provenance { adopt_log: true, ..plain }));
    }
}
