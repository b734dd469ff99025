//! The kinds by which messages between nodes are counted. Each is a step of the protocol whose cost
//! is worth knowing by itself.

use enum_map::{Enum, EnumMap};

use crate::{
    message::{Consensus, Down, Message, Order, RaftKind, Up},
    store::LogId,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Enum, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum MessageKind {
    /// A batch, from a gateway to a lane's leader.
    Propose,
    LaneAppend,
    LaneAck,
    /// What one lane needs of another's batches.
    Parts,
    /// How far a lane has committed, and how far its deputies hold it.
    Cut,
    EpochAppend,
    EpochAck,
    /// Committed epochs, to all sequencers.
    Epochs,
    Slices,
    /// A replica's acknowledgement of slices.
    Pull,
    /// Loans and returns, on each hop.
    RowSets,
    ExecResults,
    /// Reconnaissance queries, and row sets that are asked for again.
    Relay,
    Heartbeat,
    /// Votes, and a restarted sequencer's checks with its peers and the registrars.
    Election,
    /// Requests for missed parts or epochs, and the news that a log has been trimmed.
    CatchUp,
    /// Status, subscriptions, watermarks, checkpoint reports and token gossip.
    Status,
    /// Hashes, progress, archived slices and requests for state, between a partition's replicas.
    Sibling,
    /// Reports on sampled requests, pings between siblings, and corrections to the tick.
    Timing,
    /// Requests for time at a gate, and its grants.
    Gate,
}

impl Message {
    pub fn kind(&self) -> MessageKind {
        use MessageKind as Kind;
        match self {
            Message::Consensus(log, Consensus::Raft(raft)) => match (raft.kind, log) {
                (RaftKind::Append, LogId::Lane) => Kind::LaneAppend,
                (RaftKind::Append, LogId::Epochs) => Kind::EpochAppend,
                (RaftKind::AppendResponse, LogId::Lane) => Kind::LaneAck,
                (RaftKind::AppendResponse, LogId::Epochs) => Kind::EpochAck,
                (RaftKind::Heartbeat | RaftKind::HeartbeatResponse, _) => Kind::Heartbeat,
                (RaftKind::Snapshot(_), _) => Kind::CatchUp,
                _ => Kind::Election,
            },
            Message::Consensus(..) | Message::Order(Order::Fence { .. }) => Kind::Election,
            Message::Order(Order::Propose { .. } | Order::Ran { .. } | Order::HandedBack(_)) => {
                Kind::Propose
            }
            Message::Order(Order::Asks(_) | Order::Grants(_) | Order::TagLease(_)) => Kind::Gate,
            Message::Order(Order::Parts { .. }) => Kind::Parts,
            Message::Order(Order::Cut { .. } | Order::SyncedEntry { .. })
            | Message::Order(Order::Held { .. } | Order::WantHeld(_)) => Kind::Cut,
            Message::Order(
                Order::Epochs { .. }
                | Order::SyncedEpochs { .. }
                | Order::Configure(_)
                | Order::Wishes(..),
            ) => Kind::Epochs,
            Message::Order(Order::Committed { .. } | Order::Late { .. })
            | Message::Order(Order::Ping { .. } | Order::Pong { .. }) => Kind::Timing,
            Message::Order(Order::WantParts(_) | Order::WantEpochs { .. })
            | Message::Down(Down::Gone(_) | Down::Forked) => Kind::CatchUp,
            Message::Order(
                Order::StatusBroadcast(_) | Order::Clock(_) | Order::Reclaims(_) | Order::Subscribe,
            )
            | Message::Down(Down::Watermarks(_) | Down::RoundTrip(_))
            | Message::Down(Down::WallTime(..) | Down::Floor(..))
            | Message::Up(Up::WantFloor { .. } | Up::Load(_))
            | Message::Order(Order::Load(..))
            | Message::Order(Order::Checkpoint { .. })
            | Message::Down(Down::WantCheckpoint(_))
            | Message::Up(Up::Checkpoint { .. } | Up::Reclaims(_))
            | Message::Order(Order::Vouched(_) | Order::Alarm { .. })
            | Message::Down(Down::Alarm(_))
            | Message::Tokens(_) => Kind::Status,
            Message::Down(Down::Slices(_) | Down::Active(_) | Down::Vouched(_)) => Kind::Slices,
            Message::Up(Up::Pull { .. } | Up::Busy | Up::Wishes(_) | Up::Digests(_))
            | Message::Order(Order::Digests(..)) => Kind::Pull,
            Message::Sibling(_) => Kind::Sibling,
            Message::RowSets(_) => Kind::RowSets,
            Message::ExecResults { .. } => Kind::ExecResults,
            Message::Relay { .. } | Message::Errands(_) => Kind::Relay,
        }
    }
}

/// What a node has sent, by kind. One turn's messages to one peer share a frame, and the frame
/// counts under the kind of its first message, so the frames of all kinds add up to all frames.
#[derive(Clone, Copy, Debug, Default)]
pub struct SentByKind {
    messages: EnumMap<MessageKind, u64>,
    frames: EnumMap<MessageKind, u64>,
}

impl SentByKind {
    /// Among a node's counters, a kind's name follows these.
    pub const MESSAGES_PREFIX: &str = "messages_sent_";
    pub const FRAMES_PREFIX: &str = "frames_sent_";

    #[inline]
    pub fn count(&mut self, kind: MessageKind, opens_frame: bool) {
        self.messages[kind] += 1;
        self.frames[kind] += u64::from(opens_frame);
    }

    pub fn messages(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.messages.iter().map(|(kind, &count)| (kind.into(), count))
    }

    pub fn frames(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.frames.iter().map(|(kind, &count)| (kind.into(), count))
    }

    /// The counts that are not zero, named as in a node's status.
    pub fn counters(&self) -> impl Iterator<Item = (String, u64)> {
        let messages = self.messages().map(|counted| (Self::MESSAGES_PREFIX, counted));
        let frames = self.frames().map(|counted| (Self::FRAMES_PREFIX, counted));
        let all = messages.chain(frames).filter(|(_, (_, count))| *count > 0);
        all.map(|(prefix, (kind, count))| (format!("{prefix}{kind}"), count))
    }
}
