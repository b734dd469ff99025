//! What a caller hands in, and what the caller gets back.
//!
//! A sequencer has one thread, so whatever can be worked out from the request alone is worked out
//! beforehand, on any thread. A [`Submission`] holds the encoded transaction beside all that
//! admission needs (partitions, key fingerprints and weight), so the gateway rarely decodes it.
//!
//! An [`Answer`] says exactly what is known. In particular [`Answer::Refused`] is a promise that
//! the request had no effect, and is never a guess.

use std::time::Duration;

use lockstep_model::{
    Allowance, Outcome, PartitionId, Position, Size, Tenant, Topology, catalog, codec, limits,
    message::fingerprint,
    tag_of,
    txn::{Op, Txn},
};
use smallvec::SmallVec;

use crate::contention::TagUse;

/// A request weighs one more for each of these that it carries. Its bytes are written to three
/// logs, and each of its keys is planned, locked and perhaps read from disk.
const BYTES_PER_WEIGHT: usize = 1024;
const FREE_KEYS: usize = 8;
/// An allowance weighs one for each of these that it may move. The least weighs just one: it has
/// room to spare for a trade, so that a trade never has to run twice.
const ALLOWED_BYTES_PER_WEIGHT: usize = 2048;

/// The driver's name for a caller who is waiting for an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubmissionId(pub u64);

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
    /// Those that it names, and then its hinted host if that is another. Empty if it runs on every
    /// partition.
    pub(super) partitions: SmallVec<[PartitionId; 4]>,
    named_partitions: u16,
    /// The fingerprints of the keys that it writes. A deposit is no write.
    pub(super) written: SmallVec<[u64; 4]>,
    pub(super) tags: SmallVec<[TagUse; 2]>,
    /// The partition on which it would leave an idempotency record.
    pub(super) recorded_on: Option<PartitionId>,
    /// A hash of its procedure, or else of its kind of operation, by which costs are estimated.
    pub(super) kind: u64,
    /// What its size and its keys suggest that it needs, and its weight apart from any allowance.
    pub(super) min_allowance: Allowance,
    own_weight: u32,
    /// How many partitions lend it rows, and the most that its keys can hold.
    lenders: u16,
    max_read_bytes: usize,
    /// Whether it only reads the catalog, so that any partition can answer it.
    pub(super) runs_anywhere: bool,
    /// Whether it is an administrator's request on the catalog.
    pub(super) is_urgent: bool,
    /// Whether it changes the catalog without bringing new code.
    pub(super) is_remedy: bool,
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
    #[error(
        "this token has its share of the cluster's work in flight: send less, or try again later"
    )]
    OverShare,
    /// The token's light requests would still be admitted.
    #[error(
        "this token has its share of expensive requests in flight: send fewer or smaller ones, or try again later"
    )]
    OverHeavyShare,
    #[error(
        "this token has used its quota of idempotency records on partition {0}: wait for some to expire, and give read-only requests no id and their keys"
    )]
    RecordQuota(PartitionId),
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
        let read_write_set = &txn.read_write_set;
        let mut encoded = Vec::with_capacity(192);
        txn.encode_for(caller.tenant, &mut encoded);
        let mut tags = SmallVec::<[TagUse; 2]>::new();
        for access in &read_write_set.accesses {
            let (fingerprint, is_deposit) = (fingerprint(tag_of(&access.key)), access.is_deposit());
            if tags
                .last()
                .is_none_or(|it| (it.fingerprint, it.is_deposit) != (fingerprint, is_deposit))
            {
                tags.push(TagUse { fingerprint, is_deposit, ..TagUse::default() });
            }
            let used = tags.last_mut().expect("it has been pushed");
            used.writes |= access.may_change();
            used.has_prefix |= access.prefix;
        }
        let written = read_write_set.accesses.iter().filter(|access| access.is_write());
        let partitions = if read_write_set.everywhere {
            SmallVec::new()
        } else {
            read_write_set.partitions(topology)
        };
        let size = Size { rows: read_write_set.accesses.len(), bytes: encoded.len() };
        let record = read_write_set.request.filter(|_| txn.op != Op::LookUp);
        let is_on_catalog = txn.op.is_on_catalog() && read_write_set.request.is_none();
        let accesses = &read_write_set.accesses;
        let has_rows = |partition| {
            accesses.iter().any(|access| topology.partition_of(&access.key) == partition)
        };
        let recorded_on = record.map(|request| topology.partition_of_slot(request.slot));
        // One partition is the host, and one may hold nothing but the request's record.
        let lenders = match partitions.len() {
            count @ ..=2 => count.saturating_sub(1),
            count => count - 1 - usize::from(!recorded_on.is_none_or(has_rows)),
        };
        let max_read_bytes = if accesses.iter().any(|access| access.prefix) {
            usize::MAX
        } else {
            size.rows * (limits::KEY_BYTES + limits::VALUE_BYTES)
        };
        Submission {
            encoded,
            recorded_on,
            lenders: lenders as u16,
            max_read_bytes,
            kind: kind_of(txn),
            min_allowance: Allowance::covering(size, 0),
            own_weight: (size.bytes / BYTES_PER_WEIGHT + size.rows.saturating_sub(FREE_KEYS))
                as u32,
            runs_anywhere: is_on_catalog && !read_write_set.everywhere,
            is_remedy: match &txn.op {
                Op::Deploy { name, .. } => **name == *catalog::TOKENS.as_bytes(),
                op => op.changes_catalog(),
            },
            is_urgent: is_on_catalog && caller.is_admin,
            named_partitions: partitions.len() as u16,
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

    /// Its partition, if it names just one.
    #[inline]
    pub(super) fn only_partition(&self) -> Option<PartitionId> {
        (self.named_partitions == 1).then(|| self.partitions[0])
    }

    /// Makes admission count the hinted host among its partitions. It must hold no charge.
    #[inline]
    pub(super) fn set_hint(&mut self, hint: Option<PartitionId>) {
        self.partitions.truncate(self.named_partitions.into());
        self.partitions.extend(hint.filter(|host| !self.partitions.contains(host)));
    }

    /// What a copy with this allowance counts for in admission: about how many trades it costs.
    #[inline]
    pub(super) fn weight(&self, allowance: Allowance) -> u32 {
        let work = if allowance == Allowance::MIN {
            1
        } else {
            allowance.bytes().max(self.max_lent_bytes(allowance)) / ALLOWED_BYTES_PER_WEIGHT
        };
        self.own_weight + work as u32
    }

    /// What all its lenders together may send to the host of a copy with this allowance. That can
    /// be more than the allowance, since only the host finds out that the sum is too large.
    #[inline]
    pub(super) fn max_lent_bytes(&self, allowance: Allowance) -> usize {
        let named = usize::from(self.named_partitions);
        let lenders = usize::from(self.lenders) + self.partitions.len() - named;
        (lenders * allowance.per_partition(named).bytes()).min(self.max_read_bytes)
    }
}

fn kind_of(txn: &Txn) -> u64 {
    match &txn.op {
        Op::Call { module, procedure, .. } => {
            fingerprint(module).rotate_left(1) ^ fingerprint(procedure)
        }
        Op::Read if txn.read_write_set.accesses.iter().any(|access| access.prefix) => 0,
        Op::Read => 1,
        Op::Update { .. } => 2,
        _ => 3,
    }
}

impl Refusal {
    /// The name that clients see.
    pub fn code(&self) -> &'static str {
        match self {
            Refusal::Overloaded
            | Refusal::TooMany
            | Refusal::OverShare
            | Refusal::OverHeavyShare => "overloaded",
            Refusal::RecordQuota(_) => "over_quota",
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
