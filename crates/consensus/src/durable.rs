//! The Raft library joined to a disk whose writes finish later.
//!
//! A vote or an acknowledgement is a promise that must survive a crash, but waiting for each sync
//! would stop the node. So the log in memory runs ahead of the disk. Each write joins a queue, and
//! a message that makes a promise waits behind the newest write in that queue. A leader's appends
//! promise nothing about its own disk, so they leave at once, and the leader counts itself towards
//! a majority only when its own write has synced.
//!
//! Invariants, asserted here:
//!
//! - The stored term never goes back, and a vote is never changed within its term.
//! - The commit index never goes back, and no committed entry is replaced, except across
//!   [`DurableRaft::restart_in`].
//! - No vote, request for votes or acknowledgement leaves before the write that backs it has
//!   synced.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{
    Event, NodeId, Time,
    message::{Consensus, RaftKind},
    store::{LogId, LogWrite, StoredLog, Vote},
    tuning::ConsensusTuning,
};
use raft::{INVALID_ID, RawNode, SnapshotStatus, eraftpb};

use crate::{Environment, Log, recovery::Rank, wire, write_times::WriteTimes};

pub struct DurableRaft {
    pub id: LogId,
    /// By member index. Raft's name for a member is its member index plus one.
    pub members: Vec<NodeId>,
    pub node: RawNode<Log>,
    unsynced: VecDeque<Unsynced>,
    /// The size of the entries in `unsynced`.
    pub unsynced_bytes: usize,
    /// The [`Log::rank`] of what is durable.
    pub synced_last: Rank,
    /// The term that is durable, and the member's count of [resumptions](crate::trust).
    pub synced_term: u64,
    synced_resumptions: u32,
    /// The commit index at the end of the last flush.
    committed: u64,
    /// The lowest index that has been written since the owner last asked.
    pub appended_from: Option<u64>,
    /// By member index: this member's own [nonce](crate::learner), and the last from each other.
    pub nonces: Vec<u64>,
    pub write_times: WriteTimes,
    /// The member index that this member names as its heir while it leads.
    pub heir: Option<u8>,
}

/// A write that the disk has not finished.
struct Unsynced {
    since: Time,
    bytes: usize,
    /// What is durable once this write is.
    term: u64,
    resumptions: u32,
    last: Rank,
    /// The last of Raft's batches that is durable once this write is.
    batch: Option<u64>,
    /// The messages to send once this write is durable.
    held: Vec<(NodeId, Consensus)>,
}

impl DurableRaft {
    pub fn new(
        id: LogId,
        members: Vec<NodeId>,
        member_index: usize,
        stored: StoredLog,
        tuning: &ConsensusTuning,
    ) -> DurableRaft {
        let node = start(member_index as u64 + 1, Log::new(stored, members.len()), tuning);
        let synced_last = node.store().rank();
        DurableRaft {
            synced_term: node.store().vote.term,
            synced_resumptions: node.store().vote.roster.resumptions[member_index],
            committed: node.raft.raft_log.committed,
            nonces: vec![0; members.len()],
            write_times: WriteTimes::new(member_index, members.len(), tuning.max_write_time),
            id,
            members,
            node,
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
            synced_last,
            appended_from: None,
            heir: None,
        }
    }

    /// Starts Raft afresh on the same log in a later term, forgetting what it took to be committed.
    pub fn restart_in(&mut self, term: u64, env: &mut impl Environment) {
        assert!(term > self.node.raft.term, "a restart clears the vote, so it needs a new term");
        let mut log = std::mem::take(self.node.mut_store());
        log.vote = Vote { term, member: 0, ..log.vote };
        let write = LogWrite { vote: Some(log.vote), ..self.empty_write() };
        self.node = start(self.node.raft.id, log, &env.tuning());
        self.committed = self.node.raft.raft_log.committed;
        self.unsynced.iter_mut().for_each(|write| write.batch = None);
        self.write(write, env);
    }

    /// Stores the marks and the roster that are kept beside Raft's term and vote.
    pub fn mark(&mut self, vote: Vote, env: &mut impl Environment) {
        let stored = std::mem::replace(&mut self.node.mut_store().vote, vote);
        assert_eq!((vote.term, vote.member), (stored.term, stored.member), "only Raft votes");
        if vote != stored {
            self.write(LogWrite { vote: Some(vote), ..self.empty_write() }, env);
        }
    }

    /// The lowest [`Log::rank`] that a crash could leave on the disk now. It can be below
    /// `synced_last`, because a leader may replace entries with others of an earlier term.
    pub fn rank_after_crash(&self) -> Rank {
        self.unsynced.iter().map(|write| write.last).fold(self.synced_last, Ord::min)
    }

    /// Carries out all that Raft has asked for.
    pub fn flush(&mut self, idle: bool, env: &mut impl Environment) {
        while self.node.has_ready() {
            let mut ready = self.node.ready();
            let mut write = self.empty_write();
            let log = self.node.mut_store();
            let vote =
                ready.hs().map(|state| Vote { term: state.term, member: state.vote, ..log.vote });
            write.vote = vote.filter(|&vote| vote != log.vote);
            if let Some(vote) = write.vote {
                assert!(vote.term >= log.vote.term, "a term never goes back");
                let is_first_vote = vote.term > log.vote.term || log.vote.member == INVALID_ID;
                assert!(is_first_vote, "a member votes once in a term");
                log.vote = vote;
            }
            if !ready.snapshot().is_empty() {
                log.reset(wire::base_of(ready.snapshot()));
                (write.clear, write.base) = (true, Some(log.base()));
                env.counters().count(Event::LogReset);
            }
            write.entries = ready.take_entries().into_iter().map(wire::our_entry).collect();
            if let Some(first) = write.entries.first() {
                assert!(first.index > self.committed, "a committed entry is never replaced");
                env.counters()
                    .add(Event::EntriesOverwritten, usize::from(first.index <= log.last().index));
                self.appended_from =
                    Some(self.appended_from.map_or(first.index, |i| i.min(first.index)));
                log.append(&write.entries);
            }
            if write != self.empty_write() {
                self.write(write, env);
            }

            // A leader's messages promise nothing about its own disk, so it writes in parallel.
            let (at_once, after_sync) = (ready.take_messages(), ready.take_persisted_messages());
            let batch = ready.number();
            self.node.advance_append_async(ready);
            match self.unsynced.back_mut() {
                Some(write) => write.batch = Some(batch),
                None => self.node.on_persist_ready(batch),
            }
            // Nothing is applied, so Raft is told directly. Its own call would panic on a snapshot
            // that has not synced, and a campaign would on entries between `applied` and the base.
            let (base, log) = (self.node.store().base().index, &mut self.node.raft.raft_log);
            log.applied = base.max(log.committed.min(log.persisted));
            assert!(log.committed >= self.committed, "the commit index never goes back");
            self.committed = log.committed;
            for message in at_once {
                self.dispatch(message, true, idle, env);
            }
            for message in after_sync {
                self.dispatch(message, false, idle, env);
            }
        }
    }

    /// The oldest write has synced.
    pub fn synced(&mut self, env: &mut impl Environment) {
        let write = self.unsynced.pop_front().expect("a write was outstanding");
        (self.synced_term, self.synced_last) = (write.term, write.last);
        self.synced_resumptions = write.resumptions;
        self.unsynced_bytes -= write.bytes;
        self.write_times.record(self.node.raft.id as usize - 1, env.now() - write.since, env.now());
        if let Some(batch) = write.batch {
            self.node.on_persist_ready(batch);
        }
        for (to, message) in write.held {
            self.send(to, message, env);
        }
    }

    /// How long the oldest write has been waiting for the disk.
    pub fn disk_delay(&self, now: Time) -> Duration {
        self.unsynced.front().map_or(Duration::ZERO, |write| now - write.since)
    }

    /// Whether a vote, or a request for votes, waits for the disk.
    pub fn holds_vote(&self) -> bool {
        self.unsynced.iter().flat_map(|write| &write.held).any(|(_, message)| {
            matches!(message, Consensus::Raft(it)
                if matches!(it.kind, RaftKind::Vote | RaftKind::VoteResponse) && it.reject.is_none())
        })
    }

    /// Drops entries up to `index`, as far as Raft has finished with them.
    pub fn trim(&mut self, index: u64, env: &mut impl Environment) {
        let index = index.min(self.node.raft.raft_log.applied);
        if index > self.node.store().base().index {
            assert!(index <= self.committed, "only committed entries are trimmed");
            self.node.mut_store().trim(index);
            env.counters().count(Event::LogTrimmed);
            self.write(
                LogWrite { base: Some(self.node.store().base()), ..self.empty_write() },
                env,
            );
        }
    }

    pub fn send(&self, to: NodeId, message: Consensus, env: &mut impl Environment) {
        assert!(self.is_backed_by_disk(&message), "{message:?} promises what has not synced");
        env.send(to, self.id, message);
    }

    /// Whether the disk already holds whatever the message promises.
    fn is_backed_by_disk(&self, message: &Consensus) -> bool {
        match message {
            Consensus::Raft(message) if message.reject.is_none() => match message.kind {
                RaftKind::Vote | RaftKind::VoteResponse => message.term <= self.synced_term,
                RaftKind::AppendResponse => message.index <= self.synced_last.1,
                _ => true,
            },
            Consensus::RecoveryResponse { response, .. } => {
                response.term <= self.synced_term && response.last == self.synced_last
            }
            _ => true,
        }
    }

    /// Sends a message once every write so far is durable.
    pub fn send_when_synced(&mut self, to: NodeId, message: Consensus, env: &mut impl Environment) {
        match self.unsynced.back_mut() {
            Some(write) => write.held.push((to, message)),
            None => self.send(to, message, env),
        }
    }

    fn dispatch(
        &mut self,
        message: eraftpb::Message,
        at_once: bool,
        idle: bool,
        env: &mut impl Environment,
    ) {
        let roster = self.node.store().vote.roster;
        let (member, mut message) = (message.to, wire::outgoing(message, idle, roster));
        let owner = if message.kind.is_response() { self.node.raft.id } else { member };
        message.trimmed = self.node.store().base().index;
        message.heir = self.heir;
        message.nonce = self.nonces[owner as usize - 1];
        let write_time = self.write_times.own(env.now()).max(self.disk_delay(env.now()));
        message.write_time_us = write_time.as_micros().try_into().unwrap_or(u32::MAX);
        if let RaftKind::Snapshot(_) = message.kind {
            // A snapshot is one small message. If it is lost, the next refusal brings another.
            self.node.report_snapshot(member, SnapshotStatus::Finish);
        }
        let to = self.members[member as usize - 1];
        let promises_nothing = matches!(
            message.kind,
            RaftKind::HeartbeatResponse | RaftKind::PreVote | RaftKind::PreVoteResponse
        );
        // A member with a slow disk is still alive, and its peers should know. But if a peer
        // heard of a resumption that the disk then lost, a good log would pass for an outdated one.
        let has_resumed = self.synced_resumptions == self.resumptions();
        if at_once || (promises_nothing && has_resumed) {
            self.send(to, Consensus::Raft(message), env);
        } else {
            self.send_when_synced(to, Consensus::Raft(message), env);
        }
    }

    fn write(&mut self, write: LogWrite, env: &mut impl Environment) {
        let (since, last) = (env.now(), self.node.store().rank());
        let term = self.node.store().vote.term;
        let bytes = write.entries.iter().map(|entry| entry.data.len()).sum();
        self.unsynced_bytes += bytes;
        self.unsynced.push_back(Unsynced {
            since,
            bytes,
            term,
            last,
            resumptions: self.resumptions(),
            batch: None,
            held: Vec::new(),
        });
        env.write(write);
    }

    fn resumptions(&self) -> u32 {
        self.node.store().vote.roster.resumptions[self.node.raft.id as usize - 1]
    }

    fn empty_write(&self) -> LogWrite {
        LogWrite { log: self.id, vote: None, clear: false, base: None, entries: Vec::new() }
    }
}

/// Raft is never ticked: its timeouts are random, and ours are in [`crate::timer`].
fn start(id: u64, log: Log, tuning: &ConsensusTuning) -> RawNode<Log> {
    let config = raft::Config {
        id,
        applied: log.base().index,
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: tuning.max_append_bytes as u64,
        max_inflight_msgs: tuning.max_appends_in_flight,
        ..raft::Config::default()
    };
    RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))
        .expect("a valid config")
}
