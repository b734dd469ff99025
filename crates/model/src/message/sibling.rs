//! Messages between the replicas of one partition: hashes, state transfer, and what one keeps for another.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Slices, Watermark};
use crate::{
    Blob, Change, Digest, Epoch, Position, StateHash,
    change_log::{Block, Retirement},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sibling {
    /// The sender's state hash at an epoch.
    Hash(Epoch, StateHash),
    WantHash(Epoch),
    WantState {
        session: u64,
    },
    /// A checkpoint is on offer. `summary` is the label of its summary, as stored.
    Offer {
        session: u64,
        summary: Bytes,
    },
    /// Asks for the stored rows in `from..to`, except those whose digests are in `have`. Without
    /// `have`, it asks for those that have been written or deleted since the round before.
    WantRows {
        ticket: u64,
        request: u64,
        from: Blob,
        to: Blob,
        have: Option<Vec<Digest>>,
    },
    Rows(Rows),
    /// Asks what has become of a request for rows. Repeating that would be expensive for both.
    Remind {
        ticket: u64,
        request: u64,
        attempt: u32,
    },
    /// The donor is not working on that request. Any reply is ahead of this one on the link, so if
    /// none has come it is lost.
    NotPending {
        request: u64,
        attempt: u32,
    },
    /// The recipient has finished this round, and asks for a newer checkpoint than `ticket`.
    WantNewer {
        ticket: u64,
        round: u32,
    },
    /// That checkpoint is being stored.
    Preparing,
    /// The reply. `knows_changes` says whether the donor can tell which rows differ between the two.
    Newer {
        ticket: u64,
        round: u32,
        summary: Bytes,
        knows_changes: bool,
    },
    /// The sender needs no slices or row sets that `done` covers. It keeps those that it has taken
    /// in after `archived_after`, and the receiver may ask for them.
    Progress {
        done: Watermark,
        archived_after: Option<Epoch>,
        is_serving: bool,
    },
    WantSlices {
        after: Epoch,
    },
    Slices(Vec<Slices>),
    /// The sender's share of memory for idempotency records, in bytes.
    RecordShare(usize),
    /// Asks for a gap in the sender's change log.
    WantChanges(Range<Position>),
    /// The first blocks that the sender has within that range, which may be none. It has trimmed all before `first`.
    Changes {
        asked: Range<Position>,
        blocks: Vec<Block>,
        first: Position,
    },
    /// The sender wants to do without its stored checkpoint until the next is stored.
    WantLeave {
        request: u64,
    },
    /// The reply of a sibling that can restart from its own, and will keep that.
    Leave {
        request: u64,
    },
    /// Like [`Sibling::Rows`], but some may be of later checkpoints than the ticket's.
    LaterRows(Rows),
    /// Asks for [`Retired::Have`]. This and the next pass between the drivers of partition 0, and no core sees them.
    WantRetired,
    Retired(Retired),
}

/// About the copies of removed partitions' change logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Retired {
    /// Each copy that the sender has, and from where on it is whole.
    Have(Vec<(RetiredLog, Position)>),
    Want(RetiredLog, Range<Position>),
    /// The first blocks that the sender has within that range.
    Blocks(RetiredLog, Vec<Block>),
}

/// The log of one of the partitions that were removed together.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredLog {
    pub retirement: Retirement,
    pub partition: u16,
}

/// The reply to [`Sibling::WantRows`], for its range up to `until`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    pub request: u64,
    pub until: Blob,
    pub rows: Vec<Change>,
    /// For each digest in `have`: whether the donor has that row too.
    pub kept: Vec<bool>,
    /// Whether the partition's watermark and the donor's archive have passed the checkpoint, which
    /// cannot then be replayed.
    pub is_outdated: bool,
    /// Whether the donor will soon be unable to remember all the keys written since the checkpoint.
    pub has_many_changes: bool,
}
