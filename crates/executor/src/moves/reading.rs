//! The job that reads the next stretch of a move's slots from the store.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Digest, Epoch, LogTime, Slot, SlotSet, codec,
    store::{Direction, Fault, View},
    txn::IdempotencyRecord,
};

use super::page::{Cursor, Item, RecordPlace};
use crate::{
    bulk::read_slot,
    state::{
        AsOf, Kept,
        checksum::Checked,
        layout, read_whole,
        receipts::{self, ReceiptKey},
        slot_of_record,
    },
};

/// Records are stored by time and not by slot, so a move looks through all its source's. It does so in
/// about this many steps, even if it finds nothing.
const RECORD_STEPS: u32 = 16;
const MIN_RECORD_SPAN: Duration = Duration::from_secs(2);

pub struct Reading {
    pub slots: SlotSet,
    pub from: Cursor,
    pub max_bytes: usize,
    /// `None` for a purge, which wants every receipt, and leaves the other records to expire.
    pub ids: Option<WantedIds>,
}

/// The receipts and records that a page must hold.
pub struct WantedIds {
    /// The epoch and the time at which the move began. Later ones are in the notes.
    pub began: (Epoch, LogTime),
    /// Replicas drop those that no longer count at different times.
    pub counting: AsOf,
    pub record_life: Duration,
}

/// Every item from a reading's cursor up to `end`.
pub struct Found {
    pub items: Vec<Item>,
    pub end: Cursor,
    bytes: usize,
    max_bytes: usize,
}

impl Found {
    /// Whether the reading stopped for lack of room. Otherwise `end` is the same on every replica.
    pub fn is_full(&self) -> bool {
        self.bytes >= self.max_bytes
    }

    fn room(&self) -> usize {
        self.max_bytes.saturating_sub(self.bytes)
    }

    fn push(&mut self, item: Item) {
        (self.bytes, self.end) = (self.bytes + item.bytes(), item.cursor());
        self.items.push(item);
    }
}

impl Reading {
    /// No commit may change `view`.
    pub fn run(&self, view: &dyn View) -> Result<Found, Fault> {
        let mut found = Found {
            items: Vec::new(),
            end: self.from.clone(),
            bytes: 0,
            max_bytes: self.max_bytes,
        };
        if let Cursor::BeforeRecord(end) = self.from {
            self.ended_records(view, end, &mut found)?;
            return Ok(found);
        }
        for part in [Reading::rows, Reading::receipts, Reading::records] {
            if !found.is_full() {
                part(self, view, &mut found)?;
            }
        }
        Ok(found)
    }

    fn rows(&self, view: &dyn View, found: &mut Found) -> Result<(), Fault> {
        let mut after = match &self.from {
            Cursor::Start => None,
            Cursor::AfterRow(key) => Some(key.clone()),
            _ => return Ok(()),
        };
        let first = after.as_deref().map_or(Slot(0), Slot::of_key);
        let mut slots = self.slots.iter().skip_while(|&slot| slot < first).peekable();
        while let Some(&slot) = slots.peek().filter(|_| !found.is_full()) {
            let read = read_slot(view, slot, after.as_deref(), found.room())?;
            after = read.rows.last().filter(|_| !read.is_last).map(|(key, _)| key.clone());
            slots.next_if(|_| read.is_last);
            read.rows.into_iter().for_each(|(key, value)| found.push(Item::Row(key, Some(value))));
        }
        Ok(())
    }

    fn receipts(&self, view: &dyn View, found: &mut Found) -> Result<(), Fault> {
        let after = match self.from {
            Cursor::Start | Cursor::AfterRow(_) => None,
            Cursor::AfterReceipt(slot, id) => Some(ReceiptKey(slot, id)),
            _ => return Ok(()),
        };
        let first_of = |slot| ReceiptKey(slot, Digest::default());
        for slot in self.slots.iter().filter(|&slot| after.is_none_or(|it| slot >= it.0)) {
            let (mut next, end) = (Some(first_of(slot)).max(after), first_of(Slot(slot.0 + 1)));
            while let Some(from) = next.filter(|_| !found.is_full()) {
                let range = (&*from.stored(), &*end.stored());
                next = receipts::scan(view, range, found.room(), |key, receipt| {
                    let (made, record) = (receipt.made, receipt.record(key));
                    let is_wanted = self.ids.as_ref().is_none_or(|wanted| {
                        record.position.epoch < wanted.began.0
                            && made >= wanted.counting.receipts_since
                    });
                    if is_wanted && Some(key) != after {
                        found.push(Item::Record(record, Kept::Receipt { made }));
                    }
                })?;
            }
        }
        Ok(())
    }

    fn records(&self, view: &dyn View, found: &mut Found) -> Result<(), Fault> {
        let Some(WantedIds { began, counting, record_life }) = self.ids else {
            found.end = Cursor::End;
            return Ok(());
        };
        let after = match self.from {
            Cursor::AfterRecord(until, id) => (until, id).max((counting.time, None)),
            _ => (counting.time, None),
        };
        let end = after.0 + (record_life / RECORD_STEPS).max(MIN_RECORD_SPAN);
        let end = Some(end).filter(|&end| end < began.1 + record_life);
        let to = end.map_or(layout::BUILDS.into(), |end| layout::chunk_key(end, 0));
        let keys = (&layout::chunk_key(after.0, 0)[..], &to[..]);
        let is_wanted = |(until, id)| (until, Some(id)) > after;
        self.scan_records(view, Direction::Ascending, keys, is_wanted, found)?;
        if !found.is_full() {
            found.end = end.map_or(Cursor::End, |end| Cursor::AfterRecord(end, None));
        }
        Ok(())
    }

    fn ended_records(
        &self,
        view: &dyn View,
        end: RecordPlace,
        found: &mut Found,
    ) -> Result<(), Fault> {
        let to = layout::chunk_key(end.0 + Duration::from_millis(1), 0);
        self.scan_records(
            view,
            Direction::Descending,
            (layout::RECORDS, &to),
            |it| it < end,
            found,
        )?;
        found.end = Cursor::BeforeRecord(match found.end {
            Cursor::AfterRecord(until, Some(id)) if found.is_full() => (until, id),
            _ => RecordPlace::default(),
        });
        Ok(())
    }

    /// Adds the slots' records from before the move began, until there is no more room.
    fn scan_records(
        &self,
        view: &dyn View,
        direction: Direction,
        (from, to): (&[u8], &[u8]),
        is_wanted: impl Fn(RecordPlace) -> bool,
        found: &mut Found,
    ) -> Result<(), Fault> {
        let (began, _) = self.ids.as_ref().expect("a purge reads no records").began;
        // Replicas store the records of one time in different orders, so all of those must be read.
        let (mut records, mut bytes, mut last) = (BTreeMap::new(), 0, None);
        Checked(view).scan_in(direction, from, to, &mut |key, chunk| {
            let until = layout::chunk_expiry(key).expect("the key of a chunk");
            if last.replace(until) != Some(until) && bytes >= found.room() {
                return false;
            }
            for encoded in
                codec::each(chunk).filter(|it: &&[u8]| self.slots.contains(slot_of_record(it)))
            {
                let record: IdempotencyRecord =
                    codec::decode(encoded).expect("it passed its checksum");
                let place = (until, record.id);
                if record.position.epoch < began
                    && is_wanted(place)
                    && !records.contains_key(&place)
                {
                    bytes += Item::Record(record.clone(), Kept::Until(until)).bytes();
                    records.insert(place, record);
                }
            }
            true
        })?;
        let mut next = || match direction {
            Direction::Ascending => records.pop_first(),
            Direction::Descending => records.pop_last(),
        };
        while let Some(((until, _), record)) = next().filter(|_| !found.is_full()) {
            found.push(Item::Record(read_whole(view, record)?, Kept::Until(until)));
        }
        Ok(())
    }
}
