//! Joins the bases' pages with what the logs did, slot by slot.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::atomic::Ordering::Relaxed,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::executor::block_on;
use lockstep_executor::query::Section;
use lockstep_model::{LogTime, Slot, codec, txn::IdempotencyRecord};
use lockstep_portable::{IdRecord, Row, SlotPage, unpack};

use super::{Means, Replay, Sink, all_slots};
use crate::{
    Pending,
    inventory::{Base, Plan},
    merge::SlotMerge,
};

/// Pages that are fetched before they are needed, of all bases together.
const PAGES_AHEAD: usize = 8;

/// Goes through one section of a base. It fetches nothing until it is asked for something.
struct Reader<'a, T> {
    plan: &'a Plan,
    means: &'a Means,
    base: &'a Base,
    unasked: Range<u32>,
    coming: VecDeque<Pending<Bytes>>,
    items: VecDeque<(Slot, T)>,
    items_of: fn(SlotPage) -> VecDeque<(Slot, T)>,
}

fn by_slot(records: Vec<IdRecord>) -> VecDeque<(Slot, IdRecord)> {
    records.into_iter().map(|record| (Slot(record.slot as u16), record)).collect()
}

impl<'a> Replay<'a> {
    /// Gives the sink these slots, which must be among the wanted.
    pub fn read(&mut self, slots: impl Fn(Slot) -> bool, sink: &mut dyn Sink) -> Result<()> {
        let slots = BTreeSet::from_iter(all_slots().filter(|&slot| slots(slot)));
        self.read_rows(&slots, sink)?;
        self.read_receipts(&slots, sink)?;
        self.read_records(&slots, sink)
    }

    fn readers<T>(
        &self,
        section: Section,
        items_of: fn(SlotPage) -> VecDeque<(Slot, T)>,
    ) -> Vec<Reader<'a, T>> {
        let Replay { plan, means, .. } = *self;
        let reader = |base: &'a Base| {
            let (unasked, (coming, items)) = (base.section_pages(section), Default::default());
            Reader { plan, means, base, unasked, coming, items, items_of }
        };
        plan.bases.iter().map(|base| reader(base)).collect()
    }

    fn read_rows(&mut self, slots: &BTreeSet<Slot>, sink: &mut dyn Sink) -> Result<()> {
        let with_slots =
            |page: SlotPage| page.rows.into_iter().map(|it| (Slot::of_key(&it.key), it)).collect();
        let (plan, mut readers) = (self.plan, self.readers(Section::Rows, with_slots));
        for &slot in slots.union(&std::mem::take(&mut self.unwanted)) {
            let reader = &mut readers[plan.sources[usize::from(slot.0)]];
            let (base, is_wanted) = (reader.base, slots.contains(&slot));
            let recorded = self.recorded[&plan.shape().owner(slot).unwrap_or_default()];
            let epochs = base.epoch_of(slot).next()..=plan.epoch;
            let mut merge = SlotMerge::new(slot, &self.logs.changes, epochs, base.hash_key)?
                .hashing_also(recorded.map_or(plan.epoch, |(epoch, _)| epoch));
            let mut taken = Ok(());
            let emit = &mut |key: &[u8], value: &[u8]| {
                if is_wanted && taken.is_ok() {
                    taken = sink.row(slot, key, value);
                }
            };
            let damaged =
                || format!("the backup is damaged, in or after `{}`", base.name.manifest());
            while let Some(Row { key, value }) = reader.next_in(slot)? {
                merge.row(&key, &value, emit).with_context(damaged)?;
            }
            let base_hash = base.slot_hashes.get(&slot).copied().unwrap_or_default();
            self.merged.insert(slot, merge.finish(base_hash, emit).with_context(damaged)?);
            taken?;
        }
        Ok(())
    }

    /// An id runs again once its receipt is past the retention, so only its last receipt counts.
    fn read_receipts(&self, slots: &BTreeSet<Slot>, sink: &mut dyn Sink) -> Result<()> {
        let mut readers = self.readers(Section::Receipts, |page| by_slot(page.receipts));
        for &slot in slots {
            let reader = &mut readers[self.plan.sources[usize::from(slot.0)]];
            let since = LogTime { millis: reader.base.head.receipts_since_ms };
            let (mut stored, mut later) = (reader.next_in(slot)?, self.logs.receipts.of(slot)?);
            loop {
                let next = later.pop()?;
                while let Some(old) =
                    stored.take_if(|old| next.as_ref().is_none_or(|it| old.digest <= it.key))
                {
                    let (record, made_at) = old.to_model()?;
                    if made_at >= since && next.as_ref().is_none_or(|it| old.digest != it.key) {
                        sink.receipt(record, made_at)?;
                    }
                    stored = reader.next_in(slot)?;
                }
                let Some(next) = next else { break };
                if later.peek().is_none_or(|after| after.key != next.key) {
                    let (record, made_at) = codec::decode(&next.value)?;
                    sink.receipt(record, made_at)?;
                }
            }
        }
        Ok(())
    }

    fn read_records(&self, slots: &BTreeSet<Slot>, sink: &mut dyn Sink) -> Result<()> {
        let mut readers = self.readers(Section::Records, |page| by_slot(page.records));
        let mut slotless = BTreeSet::new();
        for source in
            BTreeSet::from_iter(slots.iter().map(|it| self.plan.sources[usize::from(it.0)]))
        {
            let is_from_it = |slot: &Slot| self.plan.sources[usize::from(slot.0)] == source;
            let heirs =
                slots.iter().copied().filter(is_from_it).map(|it| (sink.partition_of(it), it));
            let (heirs, reader) = (BTreeMap::from_iter(heirs), &mut readers[source]);
            while let Some((slot, stored)) = reader.next_if(|_| true)? {
                let (record, until) = stored.to_model()?;
                if until < self.time {
                    continue;
                } else if slot == IdempotencyRecord::NO_SLOT {
                    for (&partition, &slot) in &heirs {
                        if slotless.insert((partition, record.id)) {
                            sink.record(slot, record.clone(), until)?;
                        }
                    }
                } else if slots.contains(&slot) && is_from_it(&slot) {
                    sink.record(slot, record, until)?;
                }
            }
        }
        for &slot in slots {
            let mut later = self.logs.records.of(slot)?;
            while let Some(next) = later.pop()? {
                let (record, until) = codec::decode(&next.value)?;
                sink.record(slot, record, until)?;
            }
        }
        Ok(())
    }
}

impl<T> Reader<'_, T> {
    /// The slot's next item. It passes over those of earlier slots.
    fn next_in(&mut self, slot: Slot) -> Result<Option<T>> {
        while let Some((found, item)) = self.next_if(|found| found <= slot)? {
            if found == slot {
                return Ok(Some(item));
            }
        }
        Ok(None)
    }

    fn next_if(&mut self, is_due: impl Fn(Slot) -> bool) -> Result<Option<(Slot, T)>> {
        while self.items.is_empty() {
            let room = 1 + PAGES_AHEAD / self.plan.bases.len() - self.coming.len();
            let names = self.unasked.by_ref().take(room).map(|number| self.base.name.page(number));
            self.coming.extend(names.map(|name| self.plan.objects.get_bytes(&name)));
            let Some(page) = self.coming.pop_front() else { return Ok(None) };
            let page = block_on(page)?;
            self.means.read_bytes.fetch_add(page.len() as u64, Relaxed);
            self.items = (self.items_of)(unpack(&page)?);
        }
        Ok(self.items.pop_front_if(|(slot, _)| is_due(*slot)))
    }
}
