//! How a restarted member rejoins its group, and how the others help it.
//!
//! It probes its peers until their recovery response amounts to a [`RecoveryBound`], then follows, and votes
//! freely once its log has reached the floor. [`crate::recovery_peer`] says why that is safe.

use lockstep_model::{
    Event, Time,
    message::{Consensus, RecoveryResponse},
    store::{LogId, Promise, RecoveryBound},
};
use raft::INVALID_ID;
use serde::{Deserialize, Serialize};

use super::Group;
use crate::{
    Environment,
    recovery_peer::{Conclusion, FENCE_AFTER, OwnLog, Standing, first_term_of, generation_of},
};

/// One member's copy of one log. Entries are given by term and index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEvidence {
    pub voter: bool,
    /// See [`Vote::intact`](lockstep_model::store::Vote::intact).
    pub intact: bool,
    /// Whether the note in the machine's memory showed the disk to be an old copy.
    pub proved_old: bool,
    pub term: u64,
    pub trimmed: (u64, u64),
    pub last: (u64, u64),
}

impl Group {
    pub fn is_voter(&self) -> bool {
        self.standing == Standing::Voter
    }

    /// Why this member cannot vote freely, if it cannot.
    pub fn impediment(&self) -> Option<String> {
        const ADVICE: &str = "if this lasts, run `lockstep recover`";
        let peers = |test: fn(Option<RecoveryResponse>) -> bool| -> Vec<String> {
            self.recovery_round.peers(test).map(|peer| self.peer(peer).to_string()).collect()
        };
        let silent = peers(|heard| heard.is_none());
        let lost = peers(|heard| heard.is_some_and(|peer| !peer.intact));
        let has_history = self.last() > (0, 0)
            || !peers(|heard| heard.is_some_and(|peer| peer.last > (0, 0))).is_empty();
        let lost_count = lost.len() + usize::from(!self.log().vote.intact);
        Some(match self.standing {
            Standing::Voter => return None,
            Standing::CatchingUp(_) if self.leader().is_some() => {
                "catching up before it votes".into()
            }
            Standing::CatchingUp(_) => {
                format!("must catch up before it votes, and has no leader to follow ({ADVICE})")
            }
            Standing::Recovering if has_history && lost_count > self.raft.members.len() / 2 => {
                "a majority has lost its disks: this needs an operator".into()
            }
            Standing::Recovering if !silent.is_empty() => format!(
                "cannot tell whether its disk is old until it hears from {} \
                 (if that is gone for good, run `lockstep recover`)",
                silent.join(", ")
            ),
            Standing::Recovering if !has_history || lost_count == 0 => {
                "comparing its log with its peers'".into()
            }
            Standing::Recovering if self.log().vote.intact => format!(
                "cannot tell whether its disk is old, and {} lost the data that would show it \
                 ({ADVICE})",
                lost.join(", ")
            ),
            Standing::Recovering => {
                format!("has lost its data, and too few peers vote for it to catch up ({ADVICE})")
            }
        })
    }

    /// What `lockstep recover` needs to know of this member.
    pub fn evidence(&self) -> LogEvidence {
        let base = self.log().base();
        LogEvidence {
            voter: self.is_voter(),
            intact: self.log().vote.intact,
            proved_old: self.proved_old,
            term: self.term(),
            trimmed: (base.term, base.index),
            last: self.last(),
        }
    }

    /// A bound on all that this member has promised so far, in this life and before.
    pub fn promised(&self) -> Option<Promise> {
        let floor = match self.standing {
            Standing::Recovering => return None,
            Standing::CatchingUp(floor) => floor,
            Standing::Voter => self.raft.synced_last,
        };
        let durable = self.log().vote.intact.then(|| self.raft.rank_after_crash());
        Some(Promise { bound: RecoveryBound { term: self.term(), floor }, durable })
    }

    /// Uses what is known at start-up without asking the peers: the machine's note of what the last
    /// process [`Group::promised`], and the operator's word that disks are never restored.
    pub fn recall(&mut self, noted: Option<Promise>, env: &mut impl Environment) {
        if self.is_voter() {
            // The operator vouches for this disk, whatever the note says.
            return self.raft.set_intact(true, env);
        }
        // An empty disk is left to the peers: the note may be of an earlier cluster with this name.
        let noted = noted.filter(|_| self.term() > 0);
        if let Some(Promise { bound, durable }) = noted {
            if self.log().vote.intact && durable.is_none_or(|durable| self.last() < durable) {
                tracing::warn!(log = ?self.raft.id, "the disk is an old copy, and must catch up");
                env.counters().count(Event::ProvedOld);
                self.proved_old = true;
                self.raft.set_intact(false, env);
            }
            env.counters().add(Event::Recalled, usize::from(bound.floor <= self.last()));
            self.accept(bound, env);
        }
        // With an empty log the group may still be new, and must then wait for all of its members.
        if env.settings().disks_never_restored && self.log().vote.intact && self.last() > (0, 0) {
            self.accept(RecoveryBound { term: self.term(), floor: self.last() }, env);
        }
    }

    /// Whether only a fence can let this member vote again.
    pub fn needs_fence(&self, now: Time) -> bool {
        self.standing != Standing::Voter && now - self.led_at >= FENCE_AFTER
    }

    /// Leaves the terms of earlier generations behind. What was committed in them may be replaced,
    /// unless a floor protects it.
    pub fn enter_generation(&mut self, generation: u32, env: &mut impl Environment) {
        if generation > generation_of(self.term()) {
            self.raft.restart_in(first_term_of(generation), env);
            self.timer.lose_leader(env.now());
            self.settle(env);
        }
    }

    /// Joins in, as one who has voted in every term that it might have.
    pub fn accept(
        &mut self,
        RecoveryBound { term, floor }: RecoveryBound,
        env: &mut impl Environment,
    ) {
        self.standing = match self.standing {
            Standing::Voter => return,
            // Each finding is enough by itself, and a dead leader's tail may never be reached.
            Standing::CatchingUp(earlier) => Standing::CatchingUp(earlier.min(floor)),
            Standing::Recovering => {
                self.enter_generation(generation_of(term), env);
                let raft = &mut self.raft.node.raft;
                raft.become_follower(term.max(raft.term), INVALID_ID);
                if raft.vote == INVALID_ID {
                    raft.vote = raft.id;
                }
                env.counters().add(Event::FoundBehind, usize::from(self.last() < floor));
                self.timer.wait(env.now());
                Standing::CatchingUp(floor)
            }
        };
        self.led_at = env.now();
        self.settle(env);
    }

    /// Asks the peers whose recovery response is missing or may yet improve, if it is time to.
    pub(super) fn probe(&mut self, env: &mut impl Environment) {
        if !env.is_due(self.recovery_round.next_probe) {
            return;
        }
        let may_fence = self.raft.id == LogId::Epochs && self.needs_fence(env.now());
        let probe = self.recovery_round.probe(may_fence, env.now());
        for peer in self.recovery_round.peers(|heard| heard.is_none_or(|peer| !peer.voter)) {
            self.raft.send(self.peer(peer), probe.clone(), env);
        }
        env.wake_by(self.recovery_round.next_probe);
    }

    pub(super) fn hear_response(
        &mut self,
        member_index: usize,
        boot: u64,
        round: u64,
        response: RecoveryResponse,
        env: &mut impl Environment,
    ) {
        let peer = member_index - usize::from(member_index > self.member_index);
        let own_log = match (self.log().vote.intact, self.standing, self.last()) {
            (true, ..) => OwnLog::Intact,
            (false, Standing::Recovering, (0, 0)) => OwnLog::Blank,
            (false, ..) => OwnLog::Lost,
        };
        match self.recovery_round.hear(peer, boot, round, response, own_log, env.now()) {
            Some(Conclusion::Bounded(bound)) => self.accept(bound, env),
            Some(Conclusion::NewGroup) => {
                // The library takes term 0 for "no term", and cannot send a message in it.
                if self.term() == 0 {
                    self.raft.restart_in(1, env);
                    self.seen = (1, false);
                }
                self.raft.set_intact(true, env);
            }
            None => {}
        }
    }

    pub(super) fn answer_probe(
        &mut self,
        member_index: usize,
        boot: u64,
        round: u64,
        fence: Option<u64>,
        env: &mut impl Environment,
    ) {
        if std::mem::replace(&mut self.boots[member_index], boot) != boot {
            self.forget_progress(member_index as u64 + 1);
        }
        if let Some(term) = fence.filter(|&term| term > self.term()) {
            env.counters().count(Event::Fenced);
            self.enter_generation(generation_of(term), env);
        }
        let (voter, intact) = (self.is_voter(), self.log().vote.intact);
        let response = RecoveryResponse {
            boot: env.boot(),
            term: self.term(),
            last: self.last(),
            voter,
            intact,
        };
        let reply = Consensus::RecoveryResponse { boot, round, response };
        self.raft.send_when_synced(self.raft.members[member_index], reply, env);
    }

    /// Raft assumes that a follower keeps what it acknowledged. This one may not have.
    pub(super) fn forget_progress(&mut self, member: u64) {
        let next = self.log().last().index + 1;
        if self.is_leader()
            && let Some(progress) = self.raft.node.raft.mut_prs().get_mut(member)
        {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next;
        }
    }
}
