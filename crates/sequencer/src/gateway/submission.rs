//! What a caller hands in, and what it gets back.

use std::time::Duration;

use lockstep_model::{
    Outcome, PartitionId, Position, Tenant, Topology, codec, message::fingerprint, tag_of, txn::Txn,
};
use smallvec::SmallVec;

const NARROW_KEYS: usize = 64;

/// The driver's name for a caller who is waiting for an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Token(pub u64);

/// Who sends a request. One caller's flood must shed only that caller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Caller {
    pub tenant: Tenant,
    pub connection: u64,
    /// An administrator's requests on the catalog go ahead of all others.
    pub is_admin: bool,
}

/// Which answer a caller is content with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Saved,
    Outcome,
}

/// A transaction, encoded and routed. Making one needs no sequencer, so any thread can.
#[derive(Clone, Debug)]
pub struct Submission {
    pub(super) encoded: Vec<u8>,
    /// Empty if it runs on every partition.
    pub(super) partitions: SmallVec<[PartitionId; 4]>,
    /// The fingerprints of the keys that it writes, and of the tags that it touches.
    pub(super) written: SmallVec<[u64; 4]>,
    pub(super) tags: SmallVec<[u64; 2]>,
    /// How many keys it names, if it crosses partitions and they are many. Otherwise 0.
    pub(super) wide_keys: u32,
    pub(super) discovers: bool,
    pub(super) wait: Wait,
    pub(super) timeout: Duration,
    pub(super) caller: Caller,
}

/// Every submission gets exactly one answer, at the latest when its timeout has passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Durable, and ordered at or before this position. The outcome was not asked for, or was not
    /// known in time.
    Saved(Position),
    /// Committed or aborted.
    Decided(Position, Outcome),
    /// This submission has had no effect, and never will.
    Refused(Refusal),
    /// It may have taken effect, or may yet.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    #[error("the cluster has more requests than it can take: try again later")]
    Overloaded,
    /// Whatever they name, this client's next requests would be refused too.
    #[error("too many requests at once: try again later")]
    TooMany,
    #[error("one of the keys has more requests than it can take: try again later")]
    HotKey,
    #[error("partition {0} is down or waiting for one that is: try again later")]
    PartitionUnavailable(PartitionId),
    #[error("this sequencer cannot reach a majority: try another, or try again later")]
    NoLeader,
    /// Not overload, on which a client gives up: another sequencer may well be fine.
    #[error("the request may have waited here for too long: send it again")]
    Late,
    #[error("this sequencer is stopping: try another")]
    Draining,
    #[error("the keys that the procedure needs kept changing: try again, or declare them")]
    Stale,
    #[error("the id belongs to a different request: give each request its own")]
    IdReused,
}

impl Submission {
    pub fn new(
        txn: &Txn,
        topology: Topology,
        wait: Wait,
        timeout: Duration,
        caller: Caller,
    ) -> Self {
        let footprint = &txn.footprint;
        let mut encoded = Vec::with_capacity(192);
        codec::append(&mut encoded, txn);
        let mut tags = SmallVec::new();
        for tag in footprint.accesses.iter().map(|access| fingerprint(tag_of(&access.key))) {
            if tags.last() != Some(&tag) {
                tags.push(tag);
            }
        }
        let written = footprint.accesses.iter().filter(|access| access.write);
        let partitions =
            if footprint.everywhere { SmallVec::new() } else { footprint.partitions(topology) };
        let keys = footprint.accesses.len();
        Submission {
            encoded,
            wide_keys: if keys > NARROW_KEYS && partitions.len() > 1 { keys as u32 } else { 0 },
            partitions,
            written: written.map(|access| fingerprint(&access.key)).collect(),
            tags,
            discovers: txn.op.discovers(),
            wait,
            timeout,
            caller,
        }
    }

    pub(super) fn txn(&self) -> Txn {
        codec::decode(&self.encoded).expect("encoded here")
    }

    /// What it counts for in admission: about how many ordinary trades it costs.
    pub(super) fn weight(&self) -> u32 {
        1 + (self.encoded.len() / 1024) as u32
    }
}

impl Refusal {
    /// The name that clients see.
    pub fn code(&self) -> &'static str {
        match self {
            Refusal::Overloaded | Refusal::TooMany => "overloaded",
            Refusal::HotKey => "hot_key",
            Refusal::PartitionUnavailable(_) => "partition_unavailable",
            Refusal::NoLeader | Refusal::Late => "no_leader",
            Refusal::Draining => "draining",
            Refusal::Stale => "stale",
            Refusal::IdReused => "id_reused",
        }
    }

    /// Whether the same request may succeed later.
    pub fn retryable(&self) -> bool {
        *self != Refusal::IdReused
    }
}
