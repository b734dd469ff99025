//! What has been written to a move's slots at its source, and not been sent yet.
//!
//! Tasks finish out of order, so each write is noted under its task's epoch, with the value that it replaced. That
//! gives the slots as of any epoch whose earlier tasks have finished, while later tasks go on.
//!
//! A row that has been sent ahead of the cursor may be newer than the store's. The copy skips the first such keys, so
//! that a small slot ends however fast it grows. It sends the others again, and remembers those only until they are
//! [stored](super::unstored).

use std::collections::{BTreeMap, BTreeSet};

use lockstep_model::{Blob, Change, Epoch, HashKey, SlotSet, StateHash, txn::IdempotencyRecord};
use serde::{Deserialize, Serialize};

use super::{
    page::{Cursor, Item},
    reading::Found,
    unstored::{Unstored, key_bytes},
};
use crate::{
    bulk::row_order,
    state::{Kept, RowWrite},
};

/// About what a note takes in memory besides its bytes.
const NOTE_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Notes {
    pub slots: SlotSet,
    /// The epoch in which the move began. Earlier writes are read from the store.
    since: Epoch,
    /// Each key's value before an epoch's writes, and after them.
    rows: BTreeMap<(Epoch, Blob), [Option<Blob>; 2]>,
    records: Vec<(IdempotencyRecord, Kept)>,
    pub unsent_bytes: usize,
    /// The keys that have been sent ahead of the cursor, and that the copy skips.
    sent: BTreeSet<Blob>,
    sent_bytes: usize,
    /// Those that it does not skip. A checkpoint stores their rows instead.
    #[serde(skip)]
    pub unstored: Unstored,
}

impl Notes {
    pub fn new(slots: SlotSet, since: Epoch) -> Notes {
        Notes { slots, since, ..Notes::default() }
    }

    pub fn bytes(&self) -> usize {
        self.unsent_bytes + self.sent_bytes + self.unstored.charged_bytes()
    }

    /// How much of that is from epochs that have each written at least `min_bytes`.
    pub fn burst_bytes(&self, min_bytes: usize) -> usize {
        let mut epochs = BTreeMap::<Epoch, usize>::new();
        for ((epoch, key), values) in &self.rows {
            *epochs.entry(*epoch).or_default() += bytes_of(key, values);
        }
        epochs.into_values().filter(|&bytes| bytes >= min_bytes).sum()
    }

    pub fn add(&mut self, epoch: Epoch, rows: &[RowWrite], records: &[(IdempotencyRecord, Kept)]) {
        if epoch < self.since {
            return;
        }
        for RowWrite { key, old, new, .. } in rows.iter().filter(|it| self.slots.contains(it.slot))
        {
            let earlier = self.rows.remove(&(epoch, key.clone()));
            self.unsent_bytes -= earlier.as_ref().map_or(0, |values| bytes_of(key, values));
            let values = [earlier.map_or_else(|| old.clone(), |[first, _]| first), new.clone()];
            self.unsent_bytes += bytes_of(key, &values);
            self.rows.insert((epoch, key.clone()), values);
        }
        for noted in records.iter().filter(|(record, _)| self.slots.contains(record.slot)) {
            self.unsent_bytes += NOTE_OVERHEAD_BYTES + noted.0.outcome.len();
            self.records.push(noted.clone());
        }
    }

    /// Turns what the store holds after `from` into what no note has, as of an epoch.
    /// `newest` has the rows that may be newer than the store's. Returns how many rows it has restored.
    pub fn correct(
        &self,
        found: &mut Found,
        newest: &[Change],
        from: &Cursor,
        as_of: Epoch,
    ) -> usize {
        // `None` stands for a key that goes out with the notes.
        let mut noted = BTreeMap::new();
        for ((epoch, key), [before, _]) in &self.rows {
            noted.entry(key).or_insert(before.as_ref().filter(|_| *epoch >= as_of));
        }
        for (key, value) in newest {
            noted.entry(key).or_insert(value.as_ref());
        }
        let rows = found.items.partition_point(|item| matches!(item, Item::Row(..)));
        let records = found.items.split_off(rows);
        let key_of = |item: &Item| match item {
            Item::Row(key, _) => key.clone(),
            Item::Record(..) => unreachable!("those have been split off"),
        };
        found.items.retain(|item| !noted.contains_key(&key_of(item)));
        let unwritten = found.items.len();
        let is_read = |key: &Blob| is_ahead(key, from) && !is_ahead(key, &found.end);
        let restored = noted.iter().filter(|(key, before)| before.is_some() && is_read(key));
        found.items.extend(restored.map(|(&key, before)| Item::Row(key.clone(), before.cloned())));
        let restored = found.items.len() - unwritten;
        found.items.retain(|item| !self.sent.contains(&key_of(item)));
        if restored > 0 {
            found.items.sort_by(|a, b| row_order(&key_of(a)).cmp(&row_order(&key_of(b))));
        }
        found.items.extend(records);
        restored
    }

    /// Takes what was written before an epoch, for a page that ends at `cursor`. The copy will skip those rows,
    /// unless the keys that it skips have reached `max_skipped_bytes`.
    pub fn take_before(
        &mut self,
        epoch: Epoch,
        cursor: &Cursor,
        max_skipped_bytes: usize,
    ) -> Vec<Item> {
        let skips_more = self.sent_bytes < max_skipped_bytes;
        let later = self.rows.split_off(&(epoch, Blob::default()));
        let mut rows = BTreeMap::new();
        for ((_, key), values) in std::mem::replace(&mut self.rows, later) {
            self.unsent_bytes -= bytes_of(&key, &values);
            if is_ahead(&key, cursor) && !self.sent.contains(&key) {
                match skips_more {
                    true => _ = self.sent.insert(key.clone()),
                    false => self.unstored.add(&key, &values, epoch.back(1)),
                }
            }
            let [_, after] = values;
            rows.insert(key, after);
        }
        self.sent.retain(|key| is_ahead(key, cursor));
        self.sent_bytes = self.sent.iter().map(key_bytes).sum();

        let mut records =
            Vec::from_iter(self.records.extract_if(.., |it| it.0.position.epoch < epoch));
        records.sort_unstable_by_key(|(record, _)| record.position);
        for (record, _) in &records {
            self.unsent_bytes -= NOTE_OVERHEAD_BYTES + record.outcome.len();
        }
        let rows = rows.into_iter().map(|(key, value)| Item::Row(key, value));
        rows.chain(records.into_iter().map(|(record, kept)| Item::Record(record, kept))).collect()
    }

    /// What the writes that have not been taken add to the slots' hash.
    pub fn unsent_hash(&self, hash_key: &HashKey) -> StateHash {
        let mut sum = StateHash::default();
        for ((_, key), [before, after]) in &self.rows {
            let hash = |value: &Option<Blob>| value.iter().map(|it| hash_key.of_row(key, it)).sum();
            sum += hash(after);
            sum -= hash(before);
        }
        sum
    }
}

fn bytes_of(key: &Blob, values: &[Option<Blob>; 2]) -> usize {
    NOTE_OVERHEAD_BYTES + key.len() + values.iter().flatten().map(|it| it.len()).sum::<usize>()
}

pub fn is_ahead(key: &Blob, cursor: &Cursor) -> bool {
    match cursor {
        Cursor::Start => true,
        Cursor::AfterRow(last) => row_order(key) > row_order(last),
        _ => false,
    }
}
