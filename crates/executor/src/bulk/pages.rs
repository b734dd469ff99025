//! Turns a settled checkpoint into the pages of a snapshot, in their [portable](lockstep_portable) format.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use lockstep_model::{
    Blob, Config, Digest, HashKey, PartitionId, Slot, StateHash,
    codec::{self, FORMAT_VERSION},
    store::{Fault, View},
    txn::IdempotencyRecord,
};
use lockstep_portable::{
    self as portable, Encoded, IdRecord, Shape, SlotHash, SlotPage, SnapshotHead,
};
use serde::{Deserialize, Serialize};

use super::read_slot;
use crate::{
    checkpoint::{read_build, stored_summary},
    query::{Section, SnapshotPage, SnapshotPart},
    state::{
        SlotSums,
        checksum::Checked,
        layout, read_whole,
        receipts::{self, ReceiptKey},
    },
};

/// A settled checkpoint. Its pages leave out what [moves](crate::moves) have left of other partitions' slots.
#[derive(Clone)]
pub struct Snapshot {
    pub view: Arc<dyn View>,
    pub config: Arc<Config>,
    pub partition: PartitionId,
}

/// Where a range of slots goes on.
#[derive(Serialize, Deserialize)]
enum Cursor {
    /// After this row, if any.
    Rows(Option<Blob>),
    /// From these stored keys.
    Receipts(Blob),
    Records(Blob),
}

impl SnapshotPart {
    /// The first page after the rows of these slots.
    pub fn receipts(slots: Range<Slot>) -> SnapshotPart {
        SnapshotPart::Slots(slots, codec::encode(&Cursor::Receipts(Blob::default())))
    }
}

/// A page of about `max_bytes` before compression, or `None` if there is no such part.
pub fn read_page(
    Snapshot { view, config, partition }: &Snapshot,
    part: SnapshotPart,
    hash_key: &HashKey,
    max_bytes: usize,
) -> Result<Option<SnapshotPage>, Fault> {
    let view = &**view;
    let is_owned = |slot: u32| config.placement.partition_of_slot(Slot(slot as u16)) == *partition;
    let mut section = None;
    let (data, cursor) = match part {
        SnapshotPart::Head => {
            let mut head = head(view, hash_key)?;
            head.slot_hashes.retain(|it| is_owned(it.slot));
            (portable::pack(&head), None)
        }
        SnapshotPart::Build(digest) if view.get(&layout::build_key(digest))?.is_none() => {
            return Ok(None);
        }
        SnapshotPart::Build(digest) => (portable::compress(&read_build(view, digest)?), None),
        SnapshotPart::Slots(slots, cursor) => {
            let cursor =
                if cursor.is_empty() { Ok(Cursor::Rows(None)) } else { codec::decode(&cursor) };
            let is_range = slots.start <= slots.end && slots.end <= Slot(Slot::COUNT);
            let Some(cursor) = cursor.ok().filter(|_| is_range) else { return Ok(None) };
            let mut page = SlotPage::default();
            section = Some(match cursor {
                Cursor::Rows(_) => Section::Rows,
                Cursor::Receipts(_) => Section::Receipts,
                Cursor::Records(_) => Section::Records,
            });
            let next = match cursor {
                Cursor::Rows(after) => rows(view, &slots, after, max_bytes, &mut page)?,
                Cursor::Receipts(from) => receipts(view, &slots, from, max_bytes, &mut page)?,
                Cursor::Records(from) => records(view, &slots, from, max_bytes, &mut page)?,
            };
            page.rows.retain(|row| is_owned(Slot::of_key(&row.key).0.into()));
            page.receipts.retain(|it| is_owned(it.slot));
            page.records.retain(|it| it.slot >= Slot::COUNT.into() || is_owned(it.slot));
            (portable::pack(&page), next)
        }
    };
    let cursor = cursor.as_ref().map(codec::encode).unwrap_or_default();
    Ok(Some(SnapshotPage { data, cursor, section }))
}

fn head(view: &dyn View, hash_key: &HashKey) -> Result<SnapshotHead, Fault> {
    let (summary, sums) =
        (stored_summary(view)?.expect("it is a checkpoint"), SlotSums::read(view)?);
    let format = summary.config.as_ref().map_or(FORMAT_VERSION, |config| config.format);
    let slots = (0..Slot::COUNT).map(Slot).filter(|&slot| sums.of(slot) != StateHash::default());
    let slot_hash =
        |slot: Slot| SlotHash { slot: slot.0.into(), hash: portable::hash_bytes(sums.of(slot)) };
    Ok(SnapshotHead {
        epoch: summary.admitted.epoch.0,
        log_time_ms: summary.time.millis,
        wall_ms: summary.recording.wall_ms,
        slot_hashes: slots.map(slot_hash).collect(),
        config: summary.config.map(|config| Encoded {
            format,
            value: codec::encode(&config),
            shape: Some(Shape::of(&config)),
        }),
        catalog: Some(Encoded { format, value: codec::encode(&summary.catalog), shape: None }),
        builds: summary.catalog.stored_builds().map(|it| Bytes::copy_from_slice(&it.0)).collect(),
        receipts_since_ms: summary.receipts_since.millis,
        hash_key: Bytes::copy_from_slice(&hash_key.for_readers()),
    })
}

fn rows(
    view: &dyn View,
    slots: &Range<Slot>,
    mut after: Option<Blob>,
    max_bytes: usize,
    page: &mut SlotPage,
) -> Result<Option<Cursor>, Fault> {
    let (mut slot, mut bytes) =
        (after.as_deref().map_or(slots.start, Slot::of_key).max(slots.start), 0);
    while let Some(filled) = first_with_rows(view, slot..slots.end)? {
        let read = read_slot(view, filled, after.take().as_deref(), max_bytes - bytes)?;
        let last = read.rows.last().map(|(key, _)| key.clone());
        for (key, value) in read.rows {
            bytes += key.len() + value.len() + size_of::<portable::Row>();
            let [key, value] = [key, value].map(|it| Bytes::copy_from_slice(&it));
            page.rows.push(portable::Row { key, value });
        }
        if last.is_some() && (!read.is_last || bytes >= max_bytes) {
            return Ok(Some(Cursor::Rows(last)));
        }
        slot = Slot(filled.0 + 1);
    }
    Ok(Some(Cursor::Receipts(Blob::default())))
}

/// A partition has few of the slots, and one seek steps over all the others.
fn first_with_rows(view: &dyn View, slots: Range<Slot>) -> Result<Option<Slot>, Fault> {
    let mut found = None;
    view.scan(&slots.start.0.to_be_bytes(), &slots.end.0.to_be_bytes(), &mut |key, _| {
        found = Some(layout::slot_of(key));
        false
    })?;
    Ok(found)
}

fn receipts(
    view: &dyn View,
    slots: &Range<Slot>,
    from: Blob,
    max_bytes: usize,
    page: &mut SlotPage,
) -> Result<Option<Cursor>, Fault> {
    let [start, end] =
        [slots.start, slots.end].map(|it| ReceiptKey(it, Digest::default()).stored());
    let next = receipts::scan(view, (&from.max(start), &end), max_bytes, |key, receipt| {
        let made = receipt.made;
        page.receipts.push(IdRecord::of(&receipt.record(key), made));
    })?;
    Ok(Some(next.map_or(Cursor::Records(Blob::default()), |key| Cursor::Receipts(key.stored()))))
}

/// Records are stored by the end of their window, so every range of slots looks through them all. Those that
/// a migration has left without a slot go with slot 0.
fn records(
    view: &dyn View,
    slots: &Range<Slot>,
    from: Blob,
    max_bytes: usize,
    page: &mut SlotPage,
) -> Result<Option<Cursor>, Fault> {
    let (mut bytes, mut next, mut found) = (0, None, Vec::new());
    Checked(view).scan(&from.max(layout::RECORDS.into()), layout::BUILDS, &mut |key, chunk| {
        if bytes >= max_bytes {
            next = Some(Cursor::Records(key.into()));
            return false;
        }
        bytes += 4 * chunk.len();
        let until = layout::chunk_expiry(key).expect("the key of a chunk");
        for encoded in codec::each(chunk) {
            let record: IdempotencyRecord = codec::decode(encoded).expect("it passed its checksum");
            let has_slot = record.slot != IdempotencyRecord::NO_SLOT;
            if slots.contains(if has_slot { &record.slot } else { &Slot(0) }) {
                // A stub stands for up to this much.
                bytes += if record.outcome.is_empty() {
                    lockstep_model::limits::RECORDED_BYTES
                } else {
                    0
                };
                found.push((record, until));
            }
        }
        true
    })?;
    for (record, until) in found {
        page.records.push(IdRecord::of(&read_whole(view, record)?, until));
    }
    Ok(next)
}
