//! Brings a slot's rows from the epoch of their snapshot, the *base*, to a later epoch.
//!
//! A key's changes come from the logs of all partitions, in no useful order. [`Changes`] sorts them like the rows of
//! a snapshot, on disk if they are many. A [`SlotMerge`] then joins one slot's changes with its base. It takes both
//! one by one, so no slot is too large for memory, and no key too busy.
//!
//! Three checks guard the result: the base adds up to its slot's hash, each write finds the value that it
//! recorded as the one before, and the caller compares the sum of the slots with the rows hash of the epoch.

mod changes;
mod rows_hashes;
mod sorter;

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
pub use changes::Changes;
use changes::{Change, Effect, SlotChanges};
use lockstep_model::{Blob, Digest, Epoch, HashKey, Slot, StateHash, deposit, tag_of};
pub use rows_hashes::RowsHashes;
pub use sorter::{Sorted, Sorter};

/// Takes a key and its value.
pub type Emit<'a> = &'a mut dyn FnMut(&[u8], &[u8]);

pub struct SlotMerge {
    slot: Slot,
    hash_key: HashKey,
    changes: SlotChanges,
    earlier: Epoch,
    base_hash: StateHash,
    merged: Merged,
}

/// The hashes of a slot's rows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Merged {
    pub hash: StateHash,
    /// See [`SlotMerge::hashing_also`].
    pub earlier_hash: StateHash,
}

/// The order of the rows of one slot in a snapshot.
fn order(key: &[u8]) -> (usize, &[u8], &[u8]) {
    let tag = tag_of(key);
    (tag.len(), tag, key)
}

impl SlotMerge {
    /// `epochs` begins just after the base's, and ends with the one that is wanted.
    pub fn new(
        slot: Slot,
        changes: &Changes,
        epochs: RangeInclusive<Epoch>,
        hash_key: HashKey,
    ) -> Result<SlotMerge> {
        let (earlier, changes) = (*epochs.end(), changes.of(slot, epochs)?);
        let (base_hash, merged) = Default::default();
        Ok(SlotMerge { slot, hash_key, changes, earlier, base_hash, merged })
    }

    /// For when the wanted epoch has no rows hash. `earlier` must not be before the base's epoch.
    pub fn hashing_also(self, earlier: Epoch) -> SlotMerge {
        SlotMerge { earlier, ..self }
    }

    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// Takes the base's next row, and emits the rows up to its key, in the same order.
    pub fn row(&mut self, key: &[u8], value: &[u8], emit: Emit) -> Result<()> {
        let hash = self.hash_key.of_row(key, value);
        self.base_hash += hash;
        while let Some(next) = self.changes.next_key().filter(|it| order(it) <= order(key)).cloned()
        {
            if *next == *key {
                return self.apply(key, Some(value.into()), emit);
            }
            self.apply(&next, None, emit)?;
        }
        self.merged.hash += hash;
        self.merged.earlier_hash += hash;
        emit(key, value);
        Ok(())
    }

    /// Emits the remaining rows.
    pub fn finish(mut self, base_hash: StateHash, emit: Emit) -> Result<Merged> {
        let slot = self.slot.0;
        ensure!(self.base_hash == base_hash, "the rows of slot {slot} do not add up to its hash");
        while let Some(key) = self.changes.next_key().cloned() {
            self.apply(&key, None, emit)?;
        }
        Ok(self.merged)
    }

    fn apply(&mut self, key: &[u8], mut value: Option<Blob>, emit: Emit) -> Result<()> {
        let hash_of = |value: &Option<Blob>| {
            value.as_ref().map(|value| self.hash_key.of_row(key, value)).unwrap_or_default()
        };
        let mut earlier_hash = None;
        while let Some(Change { position, effect, .. }) = self.changes.next_of(key)? {
            if position.epoch > self.earlier {
                earlier_hash.get_or_insert_with(|| hash_of(&value));
            }
            value = match effect {
                Effect::Deposit(amount) => Some(deposit(value.as_deref(), amount)),
                Effect::Write { before, after } => {
                    ensure!(
                        before == value.map(|value| Digest::of(&[&value])),
                        "the write of `{}` at {position} does not follow from the changes before it",
                        key.escape_ascii()
                    );
                    after
                }
            };
        }
        let hash = hash_of(&value);
        self.merged.hash += hash;
        self.merged.earlier_hash += earlier_hash.unwrap_or(hash);
        value.inspect(|value| emit(key, value));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use lockstep_portable::{Deposit, Entry, Transaction, Write, entry::Kind};

    use super::*;

    const BASE: [(&str, &str); 3] = [("{a}/2", "gone"), ("{a}/4", "7"), ("{a}/6", "kept")];

    fn write(epoch: u64, key: &'static str, values: [Option<&'static str>; 2]) -> Entry {
        let [before, after] = values.map(|value| value.map(Bytes::from));
        let writes = vec![Write { key: key.into(), before, after }];
        let kind = Some(Kind::Transaction(Transaction { writes, ..Default::default() }));
        Entry { epoch, index: 0, kind }
    }

    fn pay(epoch: u64, key: &'static str, amount: i64) -> Entry {
        let deposits = vec![Deposit { key: key.into(), amount: amount.to_string() }];
        let kind = Some(Kind::Transaction(Transaction { deposits, ..Default::default() }));
        Entry { epoch, index: 0, kind }
    }

    /// From epoch 10 to epoch 20.
    fn merged(base: &[(&str, &str)], entries: &[Entry], max_bytes: usize) -> Result<String> {
        let (key, mut changes) = (
            HashKey::derive(b"secret"),
            Changes::new(Sorter::new(max_bytes, &std::env::temp_dir())),
        );
        entries.iter().try_for_each(|entry| changes.add(entry, |_| true))?;
        let (mut rows, mut hash) = (Vec::new(), StateHash::default());
        let emit: Emit = &mut |row, value| {
            hash += key.of_row(row, value);
            rows.push(format!("{}={}", row.escape_ascii(), value.escape_ascii()));
        };
        let mut merge = SlotMerge::new(Slot::of_tag(b"a"), &changes, Epoch(11)..=Epoch(20), key)?;
        for (key, value) in base {
            merge.row(key.as_bytes(), value.as_bytes(), emit)?;
        }
        let true_base = BASE.iter().map(|(row, it)| key.of_row(row.as_bytes(), it.as_bytes()));
        assert_eq!(merge.finish(true_base.sum(), emit)?.hash, hash);
        Ok(rows.join(" "))
    }

    #[test]
    fn exactly_the_changes_after_the_base_are_applied_in_order_from_memory_or_disk() {
        let entries = [
            pay(20, "{a}/4", 5),
            pay(10, "{a}/4", 1000),
            pay(21, "{a}/4", 1000),
            write(12, "{a}/4", [Some("8"), Some("100")]),
            pay(11, "{a}/4", 1),
            write(15, "{a}/2", [Some("gone"), None]),
            write(15, "{a}/1", [None, Some("first")]),
            pay(15, "{a}/9", -3),
            pay(15, "{b}/elsewhere", 1),
        ];
        for max_bytes in [0, 60, usize::MAX] {
            let rows = merged(&BASE, &entries, max_bytes).unwrap();
            assert_eq!(rows, "{a}/1=first {a}/4=105 {a}/6=kept {a}/9=-3");
        }
    }

    #[test]
    fn a_missing_row_or_change_is_an_error() {
        let error = merged(&BASE[1..], &[], 0).unwrap_err();
        assert!(error.to_string().contains("do not add up"), "{error}");
        let error = merged(&BASE, &[write(12, "{a}/4", [Some("8"), None])], 0).unwrap_err();
        assert!(error.to_string().contains("`{a}/4`"), "{error}");
    }
}
