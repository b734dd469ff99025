//! Messages between the replicas of one partition: hashes, state transfer, and what one keeps for another.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Slices, Watermark};
use crate::{
    Blob, Epoch, Position, StateHash,
    change_log::{Block, Retirement},
    codec,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sibling {
    /// The sender's state hash at an epoch.
    Hash(Epoch, StateHash),
    WantHash(Epoch),
    /// The sender looks for a donor.
    WantState {
        search: u64,
        /// Whether it must delete its own store to make room. The receiver then reads all of its files before it offers them.
        needs_check: bool,
        /// Whether the receiver's last copy was damaged, or did not add up to its hash.
        is_doubted: bool,
    },
    /// The sender can give a checkpoint that includes `watermark`. `ticket` names that one transfer.
    Offer {
        search: u64,
        ticket: u64,
        watermark: Watermark,
        /// Whether callers wait for the sender, and not for its sibling.
        is_active: bool,
    },
    /// The recipient has stored the pieces before `wanted`, and has room for those within it.
    WantPieces {
        ticket: u64,
        #[serde(with = "codec::pair")]
        wanted: Range<u64>,
        /// These were lost, and should be sent again.
        lost: Vec<u64>,
        /// A new number asks for [`Sibling::Sent`].
        probe: u64,
    },
    /// Part of a [copy](crate::store::Outgoing) of the donor's store.
    Piece {
        ticket: u64,
        number: u64,
        #[serde(with = "codec::shared")]
        bytes: Bytes,
    },
    /// The pieces before `count` are ahead of this on the link, so any that has not come is lost.
    Sent {
        ticket: u64,
        probe: u64,
        count: u64,
        /// What the donor has yet to send. `None` if the copy has ended.
        left_bytes: Option<u64>,
    },
    /// For a damaged store: asks for the rows that the receiver has stored among these keys, of whatever checkpoint.
    WantRows {
        request: u64,
        #[serde(with = "codec::pair")]
        keys: Range<Blob>,
    },
    Rows(Rows),
    /// The sender needs no slices or row sets that `done` covers. It keeps those that it has taken
    /// in after `archived_after`, and the receiver may ask for them.
    Progress {
        done: Watermark,
        archived_after: Option<Epoch>,
        is_serving: bool,
        /// Whether callers wait for the sender.
        is_active: bool,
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
    pub rows: Vec<(Blob, Blob)>,
}
