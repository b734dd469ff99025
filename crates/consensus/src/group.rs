//! One member of a Raft group.

mod rejoin;

use std::time::Duration;

use lockstep_model::{
    Event, NodeId, Time,
    message::{Consensus, RaftKind, RaftMessage},
    store::{EntryId, LogId, StoredLog},
};
use raft::{INVALID_ID, StateRole};
pub use rejoin::LogEvidence;

use crate::{
    Environment, Log,
    durable::DurableRaft,
    recovery_peer::{RecoveryRound, Standing, generation_of},
    timer::Timer,
    wire,
};

const IDLE_AFTER: Duration = Duration::from_secs(1);
/// A leader commits without its own disk, so only this stops its writes from piling up.
const SLOWEST_DISK: Duration = Duration::from_secs(1);

pub struct Group {
    raft: DurableRaft,
    member_index: usize,
    standing: Standing,
    recovery_round: RecoveryRound,
    /// Set from when the machine's note shows the disk to be an old copy, until it has caught up.
    proved_old: bool,
    timer: Timer,
    /// When the group last had a leader that this member could follow, or when it started.
    led_at: Time,
    /// The term at the last look, and whether this member led in it.
    seen: (u64, bool),
    /// By member index, for a leader: when each member was last heard from, and its last probe's boot.
    heard: Vec<Time>,
    boots: Vec<u64>,
    /// By member index, for a leader: who has answered a heartbeat since the last one was sent.
    answered: Vec<bool>,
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
        stored: StoredLog,
        trusted: bool,
        env: &impl Environment,
    ) -> Group {
        let (now, group_size) = (env.now(), members.len());
        let member_index = members.iter().position(|&member| member == env.me()).expect("a member");
        let mut timer =
            Timer::new(env.settings().election_timeout, member_index, group_size, preferred, now);
        timer.wait(now);
        Group {
            seen: (stored.vote.term, false),
            raft: DurableRaft::new(id, members, member_index, stored),
            member_index,
            standing: if trusted { Standing::Voter } else { Standing::Recovering },
            recovery_round: RecoveryRound::new(env.boot(), group_size - 1, now),
            proved_old: false,
            timer,
            led_at: now,
            heard: vec![now; group_size],
            boots: vec![0; group_size],
            answered: vec![false; group_size],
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
        let member_index = self.raft.node.raft.leader_id.checked_sub(1)?;
        Some(self.raft.members[member_index as usize])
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
    pub fn propose(&mut self, data: Vec<u8>, env: &mut impl Environment) {
        self.raft.node.propose(Vec::new(), data).expect("a leader takes any proposal");
        self.settle(env);
    }

    /// Drops entries up to `index`, as far as they are known to be committed.
    pub fn trim(&mut self, index: u64, env: &mut impl Environment) {
        self.raft.trim(index, env);
    }

    pub fn synced(&mut self, env: &mut impl Environment) {
        self.raft.synced(env);
        self.settle(env);
    }

    pub fn receive(&mut self, from: NodeId, message: Consensus, env: &mut impl Environment) {
        let Some(member_index) = self.raft.members.iter().position(|&member| member == from) else {
            return;
        };
        match message {
            Consensus::Raft(_) if self.standing == Standing::Recovering => {}
            Consensus::Raft(message) => self.step(member_index, message, env),
            Consensus::Probe { boot, round, fence } => {
                self.answer_probe(member_index, boot, round, fence, env)
            }
            Consensus::RecoveryResponse { boot, round, response }
                if self.standing != Standing::Voter =>
            {
                self.hear_response(member_index, boot, round, response, env)
            }
            Consensus::Resign { term } if term == self.term() => self.timer.lose_leader(env.now()),
            Consensus::RecoveryResponse { .. } | Consensus::Resign { .. } => {}
        }
    }

    pub fn poll(&mut self, env: &mut impl Environment) {
        let now = env.now();
        if self.standing != Standing::Voter {
            self.probe(env);
        } else if self.retired {
            if self.is_leader() {
                tracing::info!(log = ?self.raft.id, term = self.term(), "handing over");
                self.resign(env);
            }
        } else if self.is_leader() {
            self.lead(env);
        } else if env.is_due(self.timer.campaign_at) {
            self.timer.idle = false;
            self.timer.wait(now);
            env.wake_by(self.timer.campaign_at);
            // One whose disk is slow would win only to resign, or keep the others waiting.
            if self.raft.disk_delay(now) < self.timer.timeout(now) {
                env.counters().count(Event::Campaigned);
                self.raft.node.campaign().expect("campaigning cannot fail");
                self.settle(env);
            }
        }
    }

    fn lead(&mut self, env: &mut impl Environment) {
        let now = env.now();
        if !env.is_due(self.next_heartbeat) {
            return;
        }
        // Time for which this process did not run says nothing about the others.
        let overslept = now - self.next_heartbeat > self.timer.timeout(now) / 2;
        self.timer.note_silence(now - self.next_heartbeat + self.timer.heartbeat_interval(), now);
        if overslept {
            self.heard.fill(now);
        }
        self.heard[self.member_index] = now;
        let max_wait = self.timer.timeout(now) * 5 / 4;
        let in_touch = self.heard.iter().filter(|&&heard| now - heard < max_wait).count();
        let slow = !overslept && self.raft.disk_delay(now) > SLOWEST_DISK.max(max_wait);
        if in_touch <= self.heard.len() / 2 || slow {
            let (log, term) = (self.raft.id, self.term());
            tracing::warn!(?log, term, "resigning: no majority is in touch, or the disk is slow");
            return self.resign(env);
        }
        self.timer.idle = now - self.busy_at >= IDLE_AFTER;
        self.next_heartbeat = now + self.timer.heartbeat_interval();
        env.wake_by(self.next_heartbeat);
        self.answered.fill(false);
        self.raft.node.ping();
        self.settle(env);
    }

    fn resign(&mut self, env: &mut impl Environment) {
        let term = self.term();
        env.counters().count(Event::Resigned);
        self.raft.node.raft.become_follower(term, INVALID_ID);
        for peer in 0..self.heard.len() - 1 {
            self.raft.send(self.peer(peer), Consensus::Resign { term }, env);
        }
        self.settle(env);
        env.wake_by(self.timer.campaign_at);
    }

    fn step(&mut self, member_index: usize, message: RaftMessage, env: &mut impl Environment) {
        let (now, member) = (env.now(), member_index as u64 + 1);
        self.enter_generation(generation_of(message.term), env);
        let current = message.term >= self.term();
        match message.kind {
            RaftKind::PreVote if self.is_leader() || self.timer.trusts_leader(now) => return,
            RaftKind::PreVote | RaftKind::Vote => {
                let candidate = (message.log_term, message.index);
                if matches!(self.standing, Standing::CatchingUp(floor) if candidate < floor) {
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
                self.timer.heard_from_leader(member_index, message.idle, now);
                (self.led_at, self.busy_at) = (now, if message.idle { self.busy_at } else { now });
            }
            RaftKind::AppendResponse | RaftKind::HeartbeatResponse
                if message.term == self.term() =>
            {
                self.heard[member_index] = now;
                // A member that wakes answers thousands at once, and for each Raft would send it
                // the same entries again.
                let is_heartbeat = message.kind == RaftKind::HeartbeatResponse;
                if is_heartbeat && std::mem::replace(&mut self.answered[member_index], true) {
                    return;
                }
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
        self.settle(env);
    }

    /// Carries out Raft's output, and takes note of what has changed.
    fn settle(&mut self, env: &mut impl Environment) {
        let (now, (term, led)) = (env.now(), self.seen);
        self.seen = (self.term(), self.is_leader());
        if self.term() != term {
            self.timer.note_new_term(now);
        }
        if self.is_leader() && self.seen != (term, led) {
            tracing::info!(log = ?self.raft.id, term = self.term(), "elected leader");
            env.counters().count(Event::Elected);
            self.timer.became_leader();
            self.heard.fill(now);
            (self.next_heartbeat, self.busy_at) = (now + self.timer.heartbeat_interval(), now);
            env.wake_by(self.next_heartbeat);
        } else if led && !self.is_leader() {
            self.timer.idle = false;
            self.timer.wait(now);
        }
        self.raft.flush(self.timer.idle, env);
        if matches!(self.standing, Standing::CatchingUp(floor) if self.raft.synced_last >= floor) {
            self.standing = Standing::Voter;
        }
        if self.standing == Standing::Voter {
            self.proved_old = false;
            self.raft.set_intact(true, env);
        }
    }

    fn last(&self) -> (u64, u64) {
        self.log().rank()
    }

    /// Peers are numbered like member indexes, with this member left out.
    fn peer(&self, number: usize) -> NodeId {
        self.raft.members[number + usize::from(number >= self.member_index)]
    }
}
