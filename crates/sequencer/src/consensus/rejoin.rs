//! How a restarted member rejoins its group, and how the others help it.
//!
//! It probes its peers until their testimony amounts to a [`Finding`], then follows, and votes
//! freely once its log has reached the floor. [`super::witness`] says why that is safe.

use lockstep_model::{
    Event, Time,
    message::{Consensus, Testimony},
    store::{Finding, LogId},
};
use raft::INVALID_ID;

use super::{
    Group,
    witness::{FENCE_AFTER, Standing, first_term_of, generation_of},
};
use crate::context::Context;

impl Group {
    /// Why this member cannot vote freely, if it cannot.
    pub fn impediment(&self) -> Option<String> {
        let silent = self.inquiry.silent().map(|peer| self.peer(peer).to_string());
        match self.standing {
            Standing::Sound => None,
            Standing::Below(_) => Some("catching up before it votes".into()),
            Standing::Unchecked if self.inquiry.majority_lost => {
                Some("a majority has lost its disks: this needs an operator".into())
            }
            Standing::Unchecked => Some(format!(
                "cannot tell whether its disk is old until it hears from {} \
                 (if that is gone for good, replace it; see also `node --trust-disk`)",
                silent.collect::<Vec<_>>().join(", ")
            )),
        }
    }

    /// A bound on all that this member has promised so far, in this life and before.
    pub fn promised(&self) -> Option<Finding> {
        let floor = match self.standing {
            Standing::Unchecked => return None,
            Standing::Below(floor) => floor,
            Standing::Sound => self.raft.synced_last,
        };
        Some(Finding { term: self.term(), floor })
    }

    /// Takes the word of its machine, which noted what the last process [`Group::promised`]. A disk
    /// that falls short of that is old, and is left to the peers.
    pub fn recall(&mut self, noted: Option<Finding>, context: &mut Context) {
        if let Some(finding) = noted.filter(|finding| finding.floor <= self.last()) {
            context.counters.count(Event::Recalled);
            self.accept(finding, context);
        }
    }

    /// Whether only a fence can let this member vote again.
    pub fn needs_fence(&self, now: Time) -> bool {
        self.standing != Standing::Sound && now - self.led_at >= FENCE_AFTER
    }

    /// Leaves the terms of earlier generations behind. What was committed in them may be replaced,
    /// unless a floor protects it.
    pub fn enter_generation(&mut self, generation: u32, context: &mut Context) {
        if generation > generation_of(self.term()) {
            self.raft.restart_in(first_term_of(generation), context);
            self.timer.lose_leader(context.now);
            self.settle(context);
        }
    }

    /// Joins in, as one who has voted in every term that it might have.
    pub fn accept(&mut self, Finding { term, floor }: Finding, context: &mut Context) {
        self.standing = match self.standing {
            Standing::Sound => return,
            // Each finding is enough by itself, and a dead leader's tail may never be reached.
            Standing::Below(earlier) => Standing::Below(earlier.min(floor)),
            Standing::Unchecked => {
                self.enter_generation(generation_of(term), context);
                let raft = &mut self.raft.node.raft;
                raft.become_follower(term.max(raft.term), INVALID_ID);
                if raft.vote == INVALID_ID {
                    raft.vote = raft.id;
                }
                context.counters.add(Event::WoundBack, usize::from(self.last() < floor));
                self.timer.wait(context.now);
                Standing::Below(floor)
            }
        };
        self.led_at = context.now;
        self.settle(context);
    }

    /// Asks the peers that have not testified, if it is time to.
    pub(super) fn probe(&mut self, context: &mut Context) {
        if !context.is_due(self.inquiry.next_probe) {
            return;
        }
        let may_fence = self.raft.id == LogId::Epochs && self.needs_fence(context.now);
        let probe = self.inquiry.probe(may_fence, context.now);
        for peer in self.inquiry.silent() {
            self.raft.send(self.peer(peer), probe.clone(), context);
        }
        context.wake_by(self.inquiry.next_probe);
    }

    pub(super) fn hear_testimony(
        &mut self,
        seat: usize,
        boot: u64,
        round: u64,
        testimony: Testimony,
        context: &mut Context,
    ) {
        let (peer, blank) = (seat - usize::from(seat > self.seat), self.term() == 0);
        if let Some(found) = self.inquiry.hear(peer, boot, round, testimony, blank, context.now) {
            self.accept(found, context);
        } else if self.inquiry.founding && blank {
            self.raft.restart_in(1, context);
            self.seen = (1, false);
        }
    }

    pub(super) fn testify(
        &mut self,
        seat: usize,
        boot: u64,
        round: u64,
        fence: Option<u64>,
        context: &mut Context,
    ) {
        if std::mem::replace(&mut self.boots[seat], boot) != boot {
            self.forget_progress(seat as u64 + 1);
        }
        if let Some(term) = fence.filter(|&term| term > self.term()) {
            context.counters.count(Event::Fenced);
            self.enter_generation(generation_of(term), context);
        }
        let sound = self.standing == Standing::Sound;
        let testimony =
            Testimony { boot: context.boot, term: self.term(), last: self.last(), sound };
        let reply = Consensus::Testimony { boot, round, testimony };
        self.raft.send_when_synced(self.raft.members[seat], reply, context);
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
