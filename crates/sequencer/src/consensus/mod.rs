//! One member of a Raft group. A lane and the epoch log are each such a group.
//!
//! The library does the replication and counts the votes. This adds what it leaves out: fast,
//! ranked elections (`timer`), and safety when a disk comes back old or empty (`witness`).

mod durable;
mod log;
mod timer;
mod wire;
mod witness;

use std::time::Duration;

use durable::DurableRaft;
use lockstep_model::{
    Event, NodeId, Time,
    message::{Consensus, RaftKind, RaftMessage, Testimony},
    store::{EntryId, LogId, StoredLog},
};
pub use log::Log;
use raft::{INVALID_ID, StateRole};
use timer::Timer;
use witness::{FENCE_AFTER, Inquiry, Standing};
pub use witness::{Finding, first_term_of, generation_of};

use crate::context::Context;

const IDLE_AFTER: Duration = Duration::from_secs(1);
/// A leader commits without its own disk, so only this stops its writes from piling up.
const SLOWEST_DISK: Duration = Duration::from_secs(1);

pub struct Group {
    raft: DurableRaft,
    seat: usize,
    standing: Standing,
    inquiry: Inquiry,
    timer: Timer,
    /// When the group last had a leader that this member could follow, or when it started.
    led_at: Time,
    /// The term and role at the last look.
    seen: (u64, bool),
    /// By seat, for a leader: when each member was last heard from, and its last probe's boot.
    heard: Vec<Time>,
    boots: Vec<u64>,
    next_heartbeat: Time,
    busy_at: Time,
    /// Set once the process is about to stop. It still follows and votes, but never leads.
    retired: bool,
}

impl Group {
    pub fn new(
        id: LogId,
        members: Vec<NodeId>,
        preferred: usize,
        (stored, trusted): (StoredLog, bool),
        context: &Context,
    ) -> Group {
        let (now, seats) = (context.now, members.len());
        let seat = members.iter().position(|&member| member == context.me).expect("a member");
        let mut timer = Timer::new(context.settings.election_timeout, seat, seats, preferred, now);
        timer.wait(now);
        Group {
            seen: (stored.vote.term, false),
            raft: DurableRaft::new(id, members, seat, stored),
            seat,
            standing: if trusted { Standing::Sound } else { Standing::Unchecked },
            inquiry: Inquiry::new(context.boot, seats - 1, now),
            timer,
            led_at: now,
            heard: vec![now; seats],
            boots: vec![0; seats],
            next_heartbeat: now,
            busy_at: now,
            retired: false,
        }
    }

    pub fn log(&self) -> &Log {
        self.raft.node.store()
    }

    pub fn term(&self) -> u64 {
        self.raft.node.raft.term
    }

    pub fn is_leader(&self) -> bool {
        self.raft.node.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<NodeId> {
        let seat = self.raft.node.raft.leader_id.checked_sub(1)?;
        Some(self.raft.members[seat as usize])
    }

    /// For a leader that has committed an entry of its own term: the last committed entry.
    pub fn committed_as_leader(&self) -> Option<EntryId> {
        let committed = self.log().id_at(self.raft.node.raft.raft_log.committed)?;
        (self.is_leader() && committed.term == self.term()).then_some(committed)
    }

    /// The lowest index that has been written since the last call.
    pub fn take_appended(&mut self) -> Option<u64> {
        self.raft.appended_from.take()
    }

    /// Why this member cannot vote freely, if it cannot.
    pub fn impediment(&self) -> Option<String> {
        let silent = self
            .inquiry
            .silent()
            .map(|peer| self.raft.members[self.seat_of_peer(peer)].to_string());
        match self.standing {
            Standing::Sound => None,
            Standing::Below(_) => Some("catching up before it votes".into()),
            Standing::Unchecked if self.inquiry.majority_lost => {
                Some("a majority has lost its disks: this needs an operator".into())
            }
            Standing::Unchecked => Some(format!(
                "cannot tell whether its disk is old until it hears from {} (if that is gone for good, replace it; see also `node --trust-disk`)",
                silent.collect::<Vec<_>>().join(", ")
            )),
        }
    }

    /// Whether only a fence can let this member vote again.
    pub fn needs_fence(&self, now: Time) -> bool {
        self.standing != Standing::Sound && now - self.led_at >= FENCE_AFTER
    }

    pub fn is_idle(&self) -> bool {
        self.timer.idle
    }

    /// Notes that there is work, so that a failure should be noticed quickly.
    pub fn set_busy(&mut self, now: Time) {
        self.busy_at = now;
        if self.is_leader() && std::mem::take(&mut self.timer.idle) {
            self.heard.fill(now);
            self.next_heartbeat = now;
        }
    }

    /// Leaves leading to the others from now on.
    pub fn retire(&mut self) {
        self.retired = true;
    }

    /// Appends an entry. Only a leader may.
    pub fn propose(&mut self, data: Vec<u8>, context: &mut Context) {
        self.raft.node.propose(Vec::new(), data).expect("a leader takes any proposal");
        self.settle(context);
    }

    /// Drops entries up to `index`, as far as they are known to be committed.
    pub fn trim(&mut self, index: u64, context: &mut Context) {
        self.raft.trim(index, context);
    }

    pub fn synced(&mut self, context: &mut Context) {
        self.raft.synced(context);
        self.settle(context);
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

    pub fn receive(&mut self, from: NodeId, message: Consensus, context: &mut Context) {
        let Some(seat) = self.raft.members.iter().position(|&member| member == from) else {
            return;
        };
        match message {
            Consensus::Raft(_) if self.standing == Standing::Unchecked => {}
            Consensus::Raft(message) => self.step(seat, message, context),
            Consensus::Probe { boot, round, fence } => {
                self.testify(seat, (boot, round), fence, context)
            }
            Consensus::Testimony { boot, round, testimony } if self.standing != Standing::Sound => {
                let (peer, blank) = (seat - usize::from(seat > self.seat), self.term() == 0);
                if let Some(found) =
                    self.inquiry.hear(peer, (boot, round), testimony, blank, context.now)
                {
                    self.accept(found, context);
                } else if self.inquiry.founding && blank {
                    self.raft.restart_in(1, context);
                    self.seen = (1, false);
                }
            }
            Consensus::Resign { term } if term == self.term() => {
                self.timer.lose_leader(context.now)
            }
            Consensus::Testimony { .. } | Consensus::Resign { .. } => {}
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        let now = context.now;
        if self.standing != Standing::Sound {
            if context.is_due(self.inquiry.next_probe) {
                let probe =
                    self.inquiry.probe(self.raft.id == LogId::Epochs && self.needs_fence(now), now);
                for peer in self.inquiry.silent() {
                    self.raft.send(
                        self.raft.members[self.seat_of_peer(peer)],
                        probe.clone(),
                        context,
                    );
                }
                context.wake_by(self.inquiry.next_probe);
            }
        } else if self.retired {
            if self.is_leader() {
                tracing::info!(log = ?self.raft.id, term = self.term(), "handing over");
                self.resign(context);
            }
        } else if self.is_leader() {
            self.lead(context);
        } else if context.is_due(self.timer.campaign_at) {
            self.timer.idle = false;
            self.timer.wait(now);
            context.wake_by(self.timer.campaign_at);
            // One whose disk is slow would win only to resign, or keep the others waiting.
            if self.raft.disk_delay(now) < self.timer.timeout(now) {
                context.counters.count(Event::Campaigned);
                self.raft.node.campaign().expect("campaigning cannot fail");
                self.settle(context);
            }
        }
    }

    fn lead(&mut self, context: &mut Context) {
        let now = context.now;
        if !context.is_due(self.next_heartbeat) {
            return;
        }
        // Time for which this process did not run says nothing about the others.
        let overslept = now - self.next_heartbeat > self.timer.timeout(now) / 2;
        if overslept {
            self.heard.fill(now);
        }
        self.heard[self.seat] = now;
        let patience = self.timer.timeout(now) * 5 / 4;
        let in_touch = self.heard.iter().filter(|&&heard| now - heard < patience).count();
        let slow = !overslept && self.raft.disk_delay(now) > SLOWEST_DISK.max(patience);
        if in_touch <= self.heard.len() / 2 || slow {
            tracing::warn!(log = ?self.raft.id, term = self.term(), "resigning: no majority is in touch, or the disk is slow");
            return self.resign(context);
        }
        self.timer.idle = now - self.busy_at >= IDLE_AFTER;
        self.next_heartbeat = now + self.timer.heartbeat_interval();
        context.wake_by(self.next_heartbeat);
        self.raft.node.ping();
        self.settle(context);
    }

    fn resign(&mut self, context: &mut Context) {
        let term = self.term();
        context.counters.count(Event::Resigned);
        self.raft.node.raft.become_follower(term, INVALID_ID);
        for peer in 0..self.heard.len() - 1 {
            self.raft.send(
                self.raft.members[self.seat_of_peer(peer)],
                Consensus::Resign { term },
                context,
            );
        }
        self.settle(context);
        context.wake_by(self.timer.campaign_at);
    }

    fn step(&mut self, seat: usize, message: RaftMessage, context: &mut Context) {
        let (now, member) = (context.now, seat as u64 + 1);
        self.enter_generation(generation_of(message.term), context);
        let current = message.term >= self.term();
        match message.kind {
            RaftKind::PreVote if self.is_leader() || self.timer.trusts_leader(now) => return,
            RaftKind::PreVote | RaftKind::Vote => {
                let candidate = (message.log_term, message.index);
                if matches!(self.standing, Standing::Below(floor) if candidate < floor) {
                    return;
                }
                if candidate < self.last() {
                    // It cannot have this vote, so there is no point in waiting for it to win.
                    self.timer.lose_leader(now);
                } else if current && message.kind == RaftKind::Vote {
                    self.timer.wait(now);
                }
            }
            RaftKind::Append | RaftKind::Heartbeat | RaftKind::Snapshot(_) if current => {
                self.timer.heard_from_leader(seat, message.idle, now);
                (self.led_at, self.busy_at) = (now, if message.idle { self.busy_at } else { now });
            }
            RaftKind::AppendResponse | RaftKind::HeartbeatResponse
                if message.term == self.term() =>
            {
                self.heard[seat] = now;
                let matched =
                    self.raft.node.raft.prs().get(member).map_or(0, |progress| progress.matched);
                if message.reject.is_some() && message.index <= matched {
                    self.forget_progress(member);
                }
            }
            _ => {}
        }
        let message = wire::incoming(message, member, self.raft.node.raft.id, self.log());
        self.raft.node.step(message).expect("a member's message is of a kind that Raft takes");
        self.settle(context);
    }

    fn testify(
        &mut self,
        seat: usize,
        (boot, round): (u64, u64),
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
    fn forget_progress(&mut self, member: u64) {
        let next = self.log().last().index + 1;
        if self.is_leader()
            && let Some(progress) = self.raft.node.raft.mut_prs().get_mut(member)
        {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next;
        }
    }

    /// Carries out Raft's output, and takes note of what has changed.
    fn settle(&mut self, context: &mut Context) {
        let (now, (term, led)) = (context.now, self.seen);
        self.seen = (self.term(), self.is_leader());
        if self.term() != term {
            self.timer.note_new_term(now);
        }
        if self.is_leader() && self.seen != (term, led) {
            tracing::info!(log = ?self.raft.id, term = self.term(), "elected leader");
            context.counters.count(Event::Elected);
            self.timer.became_leader();
            self.heard.fill(now);
            (self.next_heartbeat, self.busy_at) = (now + self.timer.heartbeat_interval(), now);
            context.wake_by(self.next_heartbeat);
        } else if led && !self.is_leader() {
            self.timer.idle = false;
            self.timer.wait(now);
        }
        self.raft.flush(self.timer.idle, context);
        if matches!(self.standing, Standing::Below(floor) if self.last() >= floor) {
            self.standing = Standing::Sound;
        }
    }

    /// The term and index of the last entry, which is how Raft compares logs.
    fn last(&self) -> (u64, u64) {
        let last = self.log().last();
        (last.term, last.index)
    }

    fn seat_of_peer(&self, peer: usize) -> usize {
        peer + usize::from(peer >= self.seat)
    }
}
