//! What a caller gets back.
//!
//! An [`Answer`] says exactly what is known. In particular [`Answer::Refused`] is a promise that
//! the request had no effect, and is never a guess.

use std::time::Duration;

use lockstep_model::{
    NotCallable, Outcome, PartitionId, Position,
    message::GateId,
    read::{Decline, Found},
};

/// Every submission gets exactly one answer, at the latest when its timeout has passed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Durable, and sure to commit or abort at or before this position. The outcome was not asked
    /// for, or was not known in time.
    Saved(Position),
    /// Committed or aborted.
    Decided(Position, Outcome),
    /// A read that was in no log has committed.
    Read(Found),
    /// This submission has had no effect, and never will.
    Refused(Refusal),
    /// It may have taken effect, or may yet.
    Unknown,
    /// Its dated id can no longer run, and nothing says whether it did. To ask again is of no use.
    Forgotten,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum Refusal {
    #[error("the cluster has no room for more requests like this one: try again later")]
    Overloaded,
    /// The token's requests of other kinds may still be admitted.
    #[error("this token sends more such requests than its share of {gate}: send less")]
    OverShare { gate: GateId, retry_after_ms: u16 },
    #[error(
        "this token has used its quota of idempotency records on partition {0}: wait for some to expire, and give read-only requests no id and their keys"
    )]
    RecordQuota(PartitionId),
    #[error(
        "the disks of partition {0} are nearly full: an operator must delete rows or add space"
    )]
    DiskFull(PartitionId),
    #[error(
        "this token's receipts have used its quota of the disks of partition {0}: use dated ids, or have an operator set receipt_retention_s or add space"
    )]
    ReceiptQuota(PartitionId),
    #[error("one of the keys has more requests than it can take: try again later")]
    HotKey { retry_after_ms: u16 },
    #[error("partition {0} is down or waiting for one that is: try again later")]
    PartitionUnavailable(PartitionId),
    #[error("this sequencer cannot reach a majority: try another, or try again later")]
    NoLeader,
    /// Not overload, on which a client gives up: another sequencer may well be fine.
    #[error(
        "the request's time ran out here, or it may have lain unread for too long: send it again"
    )]
    Late,
    #[error("this sequencer is stopping: try another")]
    Draining,
    #[error("the keys that the procedure needs kept changing: try again, or declare them")]
    Stale,
    #[error("the id belongs to a different request: give each request its own")]
    IdReused,
    #[error(
        "this copy came too long after `sent_after_ms` to run: an earlier copy may have taken effect, so check before making the request anew"
    )]
    TooOld,
    #[error(
        "the id's date is ahead of the cluster's time: take the date from this cluster, or try again later"
    )]
    DateAhead,
    #[error(
        "the id's window has ended, and it has never run: make the request again with a new id"
    )]
    Expired,
    #[error("this token has been revoked")]
    Revoked,
    #[error("{0}: once it can run, send the call again under the same id")]
    NotCallable(NotCallable),
    #[error(
        "the procedure reads now(), and the cluster's clocks disagree: try again once an operator has set them right"
    )]
    ClocksDisagree,
    #[error(
        "this cluster has not reached `min_epoch`: it was restored or rolled back since, or the epoch is of another cluster"
    )]
    EpochAhead,
    /// Only from a replica.
    #[error("{0}")]
    Declined(Decline),
}

impl Answer {
    #[inline]
    pub fn position(&self) -> Option<Position> {
        match self {
            Answer::Saved(at) | Answer::Decided(at, _) => Some(*at),
            Answer::Read(found) => Some(found.position),
            Answer::Refused(_) | Answer::Unknown | Answer::Forgotten => None,
        }
    }
}

impl Refusal {
    /// The name that clients see.
    pub fn code(&self) -> &'static str {
        match self {
            Refusal::Overloaded | Refusal::OverShare { .. } => "overloaded",
            Refusal::RecordQuota(_) => "over_quota",
            Refusal::DiskFull(_) | Refusal::ReceiptQuota(_) => "disk_full",
            Refusal::HotKey { .. } => "hot_key",
            Refusal::PartitionUnavailable(_) => "partition_unavailable",
            Refusal::NoLeader => "no_leader",
            Refusal::Late => "late",
            Refusal::Draining => "draining",
            Refusal::Stale => "stale",
            Refusal::IdReused => "id_reused",
            Refusal::TooOld => "too_old",
            Refusal::DateAhead => "date_ahead",
            Refusal::Expired => "expired",
            Refusal::Revoked => "unauthenticated",
            Refusal::NotCallable(why) => why.code().into(),
            Refusal::ClocksDisagree => "clocks_disagree",
            Refusal::EpochAhead => "history_changed",
            Refusal::Declined(why) => why.code(),
        }
    }

    /// How long the caller should wait before it sends the request again, if that is known.
    pub fn retry_after(&self) -> Option<Duration> {
        match *self {
            Refusal::OverShare { retry_after_ms, .. } | Refusal::HotKey { retry_after_ms } => {
                Some(Duration::from_millis(retry_after_ms.into()))
            }
            // Memory is freed by checkpoints, which come about this often.
            Refusal::Overloaded => Some(Duration::from_secs(1)),
            _ => None,
        }
    }

    /// The partition that is down or full, if that is the reason.
    pub fn partition(&self) -> Option<PartitionId> {
        match *self {
            Refusal::PartitionUnavailable(it)
            | Refusal::DiskFull(it)
            | Refusal::ReceiptQuota(it) => Some(it),
            _ => None,
        }
    }

    /// Whether it is for sending more than there is time for.
    pub(super) fn is_shed(self) -> bool {
        matches!(self, Refusal::OverShare { .. } | Refusal::HotKey { .. })
    }

    /// Whether the same request may succeed later.
    pub fn retryable(&self) -> bool {
        if let Refusal::Declined(why) = self {
            return why.is_retryable();
        }
        !matches!(
            self,
            Refusal::IdReused
                | Refusal::TooOld
                | Refusal::Expired
                | Refusal::Revoked
                | Refusal::EpochAhead
        )
    }
}
