//! Messages within a Raft group, and between its members and the registrars.

use serde::{Deserialize, Serialize};

use crate::store::{Entry, EntryId, Promise, Roster, Start};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consensus {
    Raft(RaftMessage),
    /// A restarted member asks what it may have forgotten. With a `fence`, the peer moves to that
    /// term before it responds.
    Probe {
        boot: u64,
        round: u64,
        fence: Option<u64>,
        roster: Box<Roster>,
    },
    RecoveryResponse {
        boot: u64,
        round: u64,
        response: RecoveryResponse,
        roster: Box<Roster>,
    },
    /// The leader of this term has stepped down, so there is no need to wait for it.
    Resign {
        term: u64,
        /// The index of the member that should campaign at once, in a planned handover.
        successor: Option<u8>,
    },
    Registry(Registry),
    Custody(Custody),
}

impl Consensus {
    /// The sending member's roster when it made a message to a peer.
    pub fn roster(&self) -> Option<Roster> {
        match self {
            Consensus::Raft(RaftMessage { roster, .. })
            | Consensus::Probe { roster, .. }
            | Consensus::RecoveryResponse { roster, .. } => Some(**roster),
            Consensus::Resign { .. } | Consensus::Registry(_) | Consensus::Custody(_) => None,
        }
    }
}

/// How a member that is told to stop leaves its note with a peer. `lockstep_consensus` explains it,
/// in `custody.rs`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Custody {
    WhoStays,
    /// A voter's reply, with its boot number.
    Present {
        boot: u64,
        stays: bool,
    },
    /// Only the process with this boot number may keep it.
    Deposit {
        boot: u64,
        promise: Box<Promise>,
    },
    Kept,
    /// From a process that has no note, with the last start that its log knows of.
    Want {
        boot: u64,
        start: Start,
    },
    /// Only the process with this boot number may use it.
    Return {
        boot: u64,
        promise: Box<Promise>,
    },
}

/// Between a member of a Raft group and a registrar. `lockstep_consensus` explains it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Registry {
    /// A member asks a registrar to store its roster.
    Register { boot: u64, round: u64, roster: Box<Roster> },
    /// The reply, with all that the registrar has stored. It counts only if the record is complete.
    Registered { boot: u64, round: u64, is_complete: bool, roster: Box<Roster> },
    /// A registrar that has started asks a member what it may have forgotten.
    WantRoster { boot: u64 },
    /// The reply, which only a voter gives.
    Roster { boot: u64, roster: Box<Roster> },
}

/// The fields of Raft's messages that we use. Raft's own decoder never sees the network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: RaftKind,
    pub term: u64,
    pub log_term: u64,
    pub index: u64,
    pub commit: u64,
    /// Set in a refusal, to the index at which to try next.
    pub reject: Option<u64>,
    pub entries: Vec<Entry>,
    /// The sender's log has been trimmed up to this index.
    pub trimmed: u64,
    /// Whether the leader has no work, and will be heard from less often.
    pub idle: bool,
    /// In a response, the sender's nonce. Otherwise, the last nonce heard from the receiver.
    pub nonce: u64,
    /// How long the sender's writes take at present.
    pub write_time_us: u32,
    /// From a leader: the index of the member that should campaign first if the leader fails.
    pub heir: Option<u8>,
    pub roster: Box<Roster>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    /// Start your log after this entry.
    Snapshot(EntryId),
}

impl RaftKind {
    pub fn is_response(self) -> bool {
        use RaftKind::*;
        matches!(self, AppendResponse | HeartbeatResponse | PreVoteResponse | VoteResponse)
    }
}

/// What a recovery peer knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecoveryResponse {
    /// The recovery peer's own boot number.
    pub boot: u64,
    pub term: u64,
    /// The term and index of its last entry.
    pub last: (u64, u64),
    /// Whether the peer has itself finished recovery since it started.
    pub voter: bool,
    /// Whether the log is [intact](crate::store::Vote::intact_for). If false, the response bounds nothing.
    pub intact: bool,
    /// Whether the log may have lost its last entries unseen. If true, the response bounds nothing.
    pub doubts_tail: bool,
}
