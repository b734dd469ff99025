//! What a snapshot has beyond its checkpoint: the writes of the tasks that the checkpoint caught unfinished.

use std::{
    collections::BTreeMap,
    ops::{Bound, Range},
};

use lockstep_model::{Blob, LogTime, Row, Settings, Slot, StateHash, txn::IdempotencyRecord};

use super::SlotRows;
use crate::state::{Kept, RowWrite, layout, receipts::ReceiptKey};

/// What an entry takes in memory beside its key and its value.
const OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub struct LateWrites {
    /// Each row's last value, by its stored key.
    rows: BTreeMap<Vec<u8>, Option<Blob>>,
    /// What those add to the sums of their slots.
    sums: BTreeMap<Slot, StateHash>,
    /// By their stored keys, with when they were made.
    pub(super) receipts: BTreeMap<Blob, (IdempotencyRecord, LogTime)>,
    /// With until when they count.
    pub(super) records: Vec<(IdempotencyRecord, LogTime)>,
    bytes: usize,
}

fn stored_key(key: &[u8]) -> Vec<u8> {
    let mut stored = Vec::new();
    layout::push_row_key(&mut stored, key);
    stored
}

fn start_of(slot: Slot) -> Vec<u8> {
    slot.0.to_be_bytes().into()
}

impl LateWrites {
    /// The writes of one key must come in log order.
    pub fn add(
        &mut self,
        rows: &[RowWrite],
        records: &[(IdempotencyRecord, Kept)],
        settings: &Settings,
    ) {
        for RowWrite { slot, key, old, new } in rows {
            let hash = |value: &Option<Blob>| {
                value.as_ref().map(|it| settings.hash_key.of_row(key, it)).unwrap_or_default()
            };
            let bytes = |value: &Option<Blob>| {
                OVERHEAD_BYTES + key.len() + value.as_deref().map_or(0, <[u8]>::len)
            };
            let sum = self.sums.entry(*slot).or_default();
            *sum += hash(new);
            *sum -= hash(old);
            self.bytes += bytes(new);
            self.bytes -= self.rows.insert(stored_key(key), new.clone()).map_or(0, |it| bytes(&it));
        }
        for (record, kept) in records {
            self.bytes += OVERHEAD_BYTES + record.outcome.len();
            match *kept {
                Kept::Receipt { made } => {
                    let key = ReceiptKey(record.slot, record.id).stored();
                    self.receipts.insert(key, (record.clone(), made));
                }
                Kept::Until(until) => {
                    self.records.push((record.clone(), settings.bucket_of(until)))
                }
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn sum_of(&self, slot: Slot) -> StateHash {
        self.sums.get(&slot).copied().unwrap_or_default()
    }

    pub(super) fn first_written(&self, slots: Range<Slot>) -> Option<Slot> {
        self.sums.range(slots).next().map(|(&slot, _)| slot)
    }

    /// Corrects a page that has been read of a slot, after the key `after`. It adds about `max_bytes` at most.
    /// Also gives the key after which the slot goes on, if it does.
    pub(super) fn lay_over(
        &self,
        (slot, after): (Slot, Option<&[u8]>),
        SlotRows { rows, is_last }: SlotRows,
        max_bytes: usize,
    ) -> (Vec<Row>, Option<Blob>) {
        let last = rows.last().filter(|_| !is_last).map(|(key, _)| key.clone());
        let start = after.map_or_else(|| start_of(slot), stored_key);
        let end = last.as_deref().map_or_else(|| start_of(Slot(slot.0 + 1)), stored_key);
        let mut written =
            self.rows.range((Bound::Excluded(start), Bound::Included(end))).peekable();
        if written.peek().is_none() {
            return (rows, last);
        }
        let (mut stored, mut merged, mut bytes) = (rows.into_iter().peekable(), Vec::new(), 0);
        for (place, value) in written {
            let key = Blob::from(layout::user_key(place).expect("it is a row's"));
            while let Some(row) = stored.next_if(|(it, _)| stored_key(it) <= *place) {
                merged.extend(Some(row).filter(|row| row.0 != key));
            }
            bytes += place.len() + value.as_deref().map_or(0, <[u8]>::len);
            merged.extend(value.clone().map(|value| (key.clone(), value)));
            if bytes > max_bytes {
                return (merged, Some(key));
            }
        }
        merged.extend(stored);
        (merged, last)
    }
}
