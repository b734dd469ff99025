//! Makes the pages of a snapshot, in their [portable](lockstep_portable) format.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use lockstep_model::{
    Blob, Config, Digest, HashKey, PartitionId, Slot, StateHash,
    codec::{self, FORMAT_VERSION},
    limits,
    store::{Fault, View},
    txn::IdempotencyRecord,
};
use lockstep_portable::{
    self as portable, Encoded, IdRecord, Shape, SlotHash, SlotPage, SnapshotHead,
};
use serde::{Deserialize, Serialize};

use super::{LateWrites, read_slot};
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

/// The state after one epoch. Its pages leave out what [moves](crate::moves) have left of other partitions' slots.
#[derive(Clone)]
pub struct Snapshot {
    /// Of a checkpoint whose last epoch that is.
    pub view: Arc<dyn View>,
    pub late: Arc<LateWrites>,
    /// What its slots must add up to, if the replica still knew.
    pub rows_hash: Option<StateHash>,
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
    /// From this one among the late records.
    LateRecords(usize),
}

impl Snapshot {
    fn owns(&self, slot: Slot) -> bool {
        self.config.placement.partition_of_slot(slot) == self.partition
    }
}

impl SnapshotPart {
    /// The first page after the rows of these slots.
    pub fn receipts(slots: Range<Slot>) -> SnapshotPart {
        SnapshotPart::Slots(slots, codec::encode(&Cursor::Receipts(Blob::default())))
    }
}

/// A page of about `max_bytes` before compression, or `None` if there is no such part.
pub fn read_page(
    snapshot: &Snapshot,
    part: SnapshotPart,
    hash_key: &HashKey,
    max_bytes: usize,
) -> Result<Option<SnapshotPage>, Fault> {
    let (view, is_owned) = (&*snapshot.view, |slot: u32| snapshot.owns(Slot(slot as u16)));
    let mut section = None;
    let (data, cursor) = match part {
        SnapshotPart::Head => (portable::pack(&head(snapshot, hash_key)?), None),
        SnapshotPart::Build(digest) if view.get(&layout::build_key(digest))?.is_none() => {
            return Ok(None);
        }
        SnapshotPart::Build(digest) => (portable::compress(&read_build(view, digest)?), None),
        SnapshotPart::Slots(slots, cursor) => {
            let cursor =
                if cursor.is_empty() { Ok(Cursor::Rows(None)) } else { codec::decode(&cursor) };
            let is_range = slots.start <= slots.end && slots.end <= Slot(Slot::COUNT);
            let is_place =
                |it: &_| !matches!(it, Cursor::Rows(Some(key)) if key.len() > limits::KEY_BYTES);
            let Some(cursor) = cursor.ok().filter(|it| is_range && is_place(it)) else {
                return Ok(None);
            };
            let mut page = SlotPage::default();
            section = Some(match cursor {
                Cursor::Rows(_) => Section::Rows,
                Cursor::Receipts(_) => Section::Receipts,
                Cursor::Records(_) | Cursor::LateRecords(_) => Section::Records,
            });
            let next = match cursor {
                Cursor::Rows(after) => rows(snapshot, &slots, after, max_bytes, &mut page)?,
                Cursor::Receipts(from) => receipts(snapshot, &slots, from, max_bytes, &mut page)?,
                Cursor::Records(from) => records(snapshot, &slots, from, max_bytes, &mut page)?,
                Cursor::LateRecords(from) => {
                    late_records(snapshot, &slots, from, max_bytes, &mut page)
                }
            };
            page.receipts.retain(|it| is_owned(it.slot));
            page.records.retain(|it| it.slot >= Slot::COUNT.into() || is_owned(it.slot));
            (portable::pack(&page), next)
        }
    };
    let open_slot = if let Some(Cursor::Rows(after)) = &cursor {
        after.as_deref().map(Slot::of_key)
    } else {
        None
    };
    let cursor = cursor.as_ref().map(codec::encode).unwrap_or_default();
    Ok(Some(SnapshotPage { data, cursor, section, open_slot }))
}

fn head(snapshot: &Snapshot, hash_key: &HashKey) -> Result<SnapshotHead, Fault> {
    let Snapshot { view, late, rows_hash, .. } = snapshot;
    let view = &**view;
    let (summary, sums) =
        (stored_summary(view)?.expect("it is a checkpoint"), SlotSums::read(view)?);
    let format = summary.config.as_ref().map_or(FORMAT_VERSION, |config| config.format);
    let owned = Slot::all().filter(|&slot| snapshot.owns(slot));
    let sums = owned.map(|slot| (slot, sums.of(slot) + late.sum_of(slot)));
    let sums = Vec::from_iter(sums.filter(|it| it.1 != StateHash::default()));
    let total = sums.iter().map(|it| it.1).sum();
    assert!(rows_hash.is_none_or(|it| it == total), "a snapshot has the hash of its epoch");
    let slot_hash =
        |(slot, sum): (Slot, _)| SlotHash { slot: slot.0.into(), hash: portable::hash_bytes(sum) };
    Ok(SnapshotHead {
        epoch: summary.admitted.epoch.0,
        log_time_ms: summary.time.millis,
        wall_ms: summary.recording.wall_ms,
        slot_hashes: sums.into_iter().map(slot_hash).collect(),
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

/// A page is empty only if no row is left.
fn rows(
    snapshot: &Snapshot,
    slots: &Range<Slot>,
    after: Option<Blob>,
    max_bytes: usize,
    page: &mut SlotPage,
) -> Result<Option<Cursor>, Fault> {
    let (view, late) = (&*snapshot.view, &snapshot.late);
    let mut after = after.filter(|key| Slot::of_key(key) >= slots.start);
    let (mut slot, mut bytes) = (after.as_deref().map_or(slots.start, Slot::of_key), 0);
    while slot < slots.end {
        let stored = first_with_rows(view, slot..slots.end)?;
        let Some(filled) = stored.into_iter().chain(late.first_written(slot..slots.end)).min()
        else {
            break;
        };
        let from = after.take().filter(|_| filled == slot);
        if snapshot.owns(filled) {
            let (from, room) = (from.as_deref(), max_bytes - bytes);
            let found;
            let read = read_slot(view, filled, from, room)?;
            (found, after) = late.lay_over((filled, from), read, room);
            for (key, value) in found {
                bytes += key.len() + value.len() + size_of::<portable::Row>();
                let [key, value] = [key, value].map(|it| Bytes::copy_from_slice(&it));
                page.rows.push(portable::Row { key, value });
            }
        }
        if let Some(last) = page.rows.last().filter(|_| after.is_some() || bytes >= max_bytes) {
            return Ok(Some(Cursor::Rows(after.or_else(|| Some(last.key[..].into())))));
        }
        slot = Slot(filled.0 + u16::from(after.is_none()));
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
    Snapshot { view, late, .. }: &Snapshot,
    slots: &Range<Slot>,
    from: Blob,
    max_bytes: usize,
    page: &mut SlotPage,
) -> Result<Option<Cursor>, Fault> {
    let [start, end] =
        [slots.start, slots.end].map(|it| ReceiptKey(it, Digest::default()).stored());
    let (from, mut bytes) = (from.clamp(start, end.clone()), 0);
    let mut later = late.receipts.range::<Blob, _>(&from..&end).peekable();
    let unfit = later.clone().find(|(_, (record, _))| {
        let is_full = bytes >= max_bytes;
        bytes += size_of::<IdRecord>() + record.outcome.len();
        is_full
    });
    let (unfit, mut add) = (unfit.map(|it| it.0), |(record, made): &(_, _)| {
        page.receipts.push(IdRecord::of(record, *made))
    });
    let to = unfit.unwrap_or(&end);
    let next = receipts::scan(&**view, (&from, to), max_bytes, |key, receipt| {
        let (stored, made, mut is_replaced) = (key.stored(), receipt.made, false);
        while let Some((place, later)) = later.next_if(|it| *it.0 <= stored) {
            add(later);
            is_replaced = *place == stored;
        }
        if !is_replaced {
            add(&(receipt.record(key), made));
        }
    })?;
    let next = next.map(ReceiptKey::stored).or(unfit.cloned());
    later.take_while(|it| it.0 < next.as_ref().unwrap_or(&end)).for_each(|it| add(it.1));
    Ok(Some(next.map_or(Cursor::Records(Blob::default()), Cursor::Receipts)))
}

/// Records are stored by the end of their window, so every range of slots looks through them all. Those that
/// a migration has left without a slot go with slot 0.
fn records(
    Snapshot { view, late, .. }: &Snapshot,
    slots: &Range<Slot>,
    from: Blob,
    max_bytes: usize,
    page: &mut SlotPage,
) -> Result<Option<Cursor>, Fault> {
    let (view, mut bytes, mut found) = (&**view, 0, Vec::new());
    let mut next = (!late.records.is_empty()).then_some(Cursor::LateRecords(0));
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

fn late_records(
    Snapshot { late, .. }: &Snapshot,
    slots: &Range<Slot>,
    from: usize,
    max_bytes: usize,
    page: &mut SlotPage,
) -> Option<Cursor> {
    let mut bytes = 0;
    for (at, (record, until)) in late.records.iter().enumerate().skip(from) {
        if bytes >= max_bytes {
            return Some(Cursor::LateRecords(at));
        }
        bytes += size_of::<IdRecord>() + record.outcome.len();
        page.records.extend(slots.contains(&record.slot).then(|| IdRecord::of(record, *until)));
    }
    None
}
