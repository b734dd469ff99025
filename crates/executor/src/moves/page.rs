//! What a source sends its target in one step.

use std::ops::Range;

use lockstep_model::{
    Blob, Digest, LogTime, Slot, StateHash, codec, slice::RowSet, txn::IdempotencyRecord,
};
use serde::{Deserialize, Serialize};

use crate::state::Kept;

/// What an item counts for beyond its bytes, so that a page of tiny rows is not much more work.
const ITEM_OVERHEAD_BYTES: usize = 32;

#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub items: Vec<Item>,
    /// How far the copy has got with this page.
    pub cursor: Cursor,
    /// Of all the slots' rows at the source, as of the page's epoch.
    pub hash: StateHash,
    /// It travels apart from the rest, since replicas need not agree on it.
    #[serde(skip)]
    pub ended: Option<Ended>,
}

/// Records whose windows have ended. Each replica evicts those when it needs the memory, the oldest first. So they
/// are sent newest first, and replicas' pages differ only once one of them has run out.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ended {
    pub items: Vec<Item>,
    /// No record that the slots have ever had in this range is missing.
    pub range: Range<RecordPlace>,
}

/// The last time at which a record counts, and its id.
pub type RecordPlace = (LogTime, Digest);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item {
    /// `None` deletes the row.
    Row(Blob, Option<Blob>),
    Record(IdempotencyRecord, Kept),
}

/// A place in a move's slots. All their rows come first, then their receipts, and then their other records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cursor {
    #[default]
    Start,
    AfterRow(Blob),
    AfterReceipt(Slot, Digest),
    /// Records are in the order of the times until which they count, and then of their ids.
    AfterRecord(LogTime, Option<Digest>),
    End,
    /// Only for a reading of [`Ended`] records, which goes backwards.
    BeforeRecord(RecordPlace),
}

impl Item {
    pub fn bytes(&self) -> usize {
        ITEM_OVERHEAD_BYTES
            + match self {
                Item::Row(key, value) => key.len() + value.as_ref().map_or(0, |it| it.len()),
                Item::Record(record, _) => ITEM_OVERHEAD_BYTES + record.outcome.len(),
            }
    }

    /// The place just after it.
    pub fn cursor(&self) -> Cursor {
        match self {
            Item::Row(key, _) => Cursor::AfterRow(key.clone()),
            Item::Record(record, Kept::Receipt { .. }) => {
                Cursor::AfterReceipt(record.slot, record.id)
            }
            Item::Record(record, Kept::Until(until)) => {
                Cursor::AfterRecord(*until, Some(record.id))
            }
        }
    }
}

impl Page {
    /// It travels as the values of two rows. See [`lockstep_model::moves::fingerprint_of_copy`].
    pub fn to_row_set(&self) -> RowSet {
        let values = [Some(codec::encode_blob(self)), self.ended.as_ref().map(codec::encode_blob)];
        RowSet { rows: values.map(|value| (Blob::default(), value)).into(), ..RowSet::default() }
    }

    pub fn of_rows(rows: &[lockstep_model::Change]) -> Page {
        const ENCODED: &str = "a replica encoded this";
        let ended = rows[1].1.as_ref().map(|it| codec::decode(it).expect(ENCODED));
        Page { ended, ..codec::decode(rows[0].1.as_ref().expect(ENCODED)).expect(ENCODED) }
    }
}
