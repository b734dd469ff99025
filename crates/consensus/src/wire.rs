//! Translation between the Raft library's messages and Lockstep's.
//!
//! Raft's messages travel in Lockstep's own format, so the library's protobuf decoder never sees
//! the network, and a peer cannot send the kinds of message that Lockstep does not use, such as a
//! change of membership. The translation changes one thing: only an append carries a commit index.

use lockstep_model::{
    codec,
    message::{RaftKind, RaftMessage},
    store::{Entry, EntryId, Roster},
};
use raft::eraftpb::{self, MessageType, Snapshot};

use crate::Log;

const KINDS: [(RaftKind, MessageType); 8] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftKind::Heartbeat, MessageType::MsgHeartbeat),
    (RaftKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteResponse, MessageType::MsgRequestVoteResponse),
];

pub fn raft_entry(Entry { index, term, data }: Entry) -> eraftpb::Entry {
    eraftpb::Entry { index, term, data, ..eraftpb::Entry::default() }
}

pub fn our_entry(entry: eraftpb::Entry) -> Entry {
    Entry { index: entry.index, term: entry.term, data: entry.data }
}

pub fn base_of(snapshot: &Snapshot) -> EntryId {
    codec::decode(&snapshot.data).expect("made by `Log::snapshot_at`")
}

pub fn outgoing(mut message: eraftpb::Message, idle: bool, roster: Roster) -> RaftMessage {
    let kind = match KINDS.iter().find(|(_, theirs)| *theirs == message.msg_type) {
        Some(&(kind, _)) => kind,
        None => RaftKind::Snapshot(base_of(message.get_snapshot())),
    };
    RaftMessage {
        kind,
        term: message.term,
        log_term: message.log_term,
        index: message.index,
        // A heartbeat's commit index assumes that the follower still has all that it acknowledged,
        // which one with an old disk does not. An append's is checked against the entries.
        commit: if kind == RaftKind::Append { message.commit } else { 0 },
        reject: message.reject.then_some(message.reject_hint),
        entries: message.take_entries().into_iter().map(our_entry).collect(),
        trimmed: 0,
        idle,
        nonce: 0,
        write_time_us: 0,
        heir: None,
        roster: Box::new(roster),
    }
}

/// What makes the library campaign without a pre-vote. It never comes from the network.
pub fn campaign_now() -> eraftpb::Message {
    eraftpb::Message { msg_type: MessageType::MsgTimeoutNow, ..eraftpb::Message::default() }
}

pub fn incoming(message: RaftMessage, from: u64, to: u64, log: &Log) -> eraftpb::Message {
    let RaftMessage { kind, term, log_term, index, commit, reject, entries, .. } = message;
    let known = KINDS.iter().find(|(ours, _)| *ours == kind);
    let mut message = eraftpb::Message {
        msg_type: known.map_or(MessageType::MsgSnapshot, |&(_, theirs)| theirs),
        from,
        to,
        term,
        log_term,
        index,
        commit,
        reject: reject.is_some(),
        reject_hint: reject.unwrap_or(0),
        entries: entries.into_iter().map(raft_entry).collect(),
        ..eraftpb::Message::default()
    };
    if let RaftKind::Snapshot(base) = kind {
        message.set_snapshot(log.snapshot_at(base));
    }
    message
}
