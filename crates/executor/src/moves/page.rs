//! What a source sends its target in one step.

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
}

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
    /// It travels as the value of one row.
    pub fn to_row_set(&self) -> RowSet {
        RowSet {
            rows: vec![(Blob::default(), Some(codec::encode_blob(self)))],
            ..RowSet::default()
        }
    }

    pub fn of_rows(rows: &[lockstep_model::Change]) -> Page {
        let encoded = rows[0].1.as_ref().expect("the row holds a page");
        codec::decode(encoded).expect("a replica encoded this")
    }
}
