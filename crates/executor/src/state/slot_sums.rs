//! The sum of the hashes of each slot's rows.
//!
//! A slot is the unit that is backed up and moved, and its sum proves that a copy is whole. The sums are over
//! logical rows, so they depend neither on the store's layout nor on which partition has the slot.
//!
//! A write has hashed its row for the state hash already, so its slot costs one more addition. The sums are
//! stored in pages, without the zeros of empty slots, and a checkpoint writes only the pages that have changed.
//!
//! Invariant: the sums add up to the partition's rows hash, unfinished epochs included.

use lockstep_model::{
    Change, Slot, StateHash,
    store::{Fault, View},
};

use super::{
    checksum::{self, Checked},
    layout,
};
use crate::prefetch::prefetch;

const CHANGES_PER_SAMPLE: u64 = 64;
const PAGE_SLOTS: usize = 64;
const PAGES: usize = Slot::COUNT as usize / PAGE_SLOTS;
/// A slot's place in its page, and its sum.
const STORED_BYTES: usize = 1 + size_of::<StateHash>();

pub struct SlotSums {
    sums: Vec<StateHash>,
    /// Which pages have changed since the last checkpoint.
    changed: [bool; PAGES],
    /// By slot: how many of the changes since the start have been sampled, by their hashes.
    samples: Vec<u32>,
}

impl Default for SlotSums {
    fn default() -> SlotSums {
        SlotSums {
            sums: vec![StateHash::default(); Slot::COUNT.into()],
            changed: [false; PAGES],
            samples: vec![0; Slot::COUNT.into()],
        }
    }
}

impl SlotSums {
    /// The sums of the checkpoint in `store`.
    pub fn read(store: &dyn View) -> Result<SlotSums, Fault> {
        let mut all = SlotSums::default();
        Checked(store).scan(layout::SLOT_SUMS, layout::ENTRIES, &mut |key, page| {
            let first = usize::from(key[layout::SLOT_SUMS.len()]) * PAGE_SLOTS;
            for [place, sum @ ..] in page.as_chunks::<STORED_BYTES>().0 {
                all.sums[first + usize::from(*place)] = StateHash(u128::from_le_bytes(*sum));
            }
            true
        })?;
        Ok(all)
    }

    pub fn of(&self, slot: Slot) -> StateHash {
        self.sums[usize::from(slot.0)]
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        prefetch(&self.sums[usize::from(slot.0)]);
    }

    #[inline]
    pub fn add(&mut self, slot: Slot, change: StateHash) {
        self.sums[usize::from(slot.0)] += change;
        self.changed[usize::from(slot.0) / PAGE_SLOTS] = true;
        if change.0.is_multiple_of(CHANGES_PER_SAMPLE.into()) {
            self.sample(slot);
        }
    }

    #[cold]
    fn sample(&mut self, slot: Slot) {
        let samples = &mut self.samples[usize::from(slot.0)];
        *samples = samples.wrapping_add(1);
    }

    /// By slot: about how many rows have been written since the start. To overwrite one makes two changes.
    pub fn writes(&self) -> Vec<u64> {
        self.samples.iter().map(|&samples| u64::from(samples) * CHANGES_PER_SAMPLE / 2).collect()
    }

    pub fn total(&self) -> StateHash {
        self.sums.iter().copied().sum()
    }

    /// The writes that bring the store up to date, in key order.
    pub fn take_changes(&mut self) -> Vec<Change> {
        let changed = std::mem::replace(&mut self.changed, [false; PAGES]);
        let pages = (0..=u8::MAX).zip(self.sums.chunks(PAGE_SLOTS)).zip(changed);
        pages.filter(|(_, is_changed)| *is_changed).map(|(page, _)| stored(page)).collect()
    }
}

fn stored((number, sums): (u8, &[StateHash])) -> Change {
    let (key, mut page) = ([layout::SLOT_SUMS, &[number]].concat(), Vec::new());
    for (place, sum) in (0..).zip(sums).filter(|(_, sum)| **sum != StateHash::default()) {
        page.push(place);
        page.extend(sum.0.to_le_bytes());
    }
    let value = (!page.is_empty()).then(|| checksum::add(&key, &page));
    (key.into(), value)
}

#[cfg(test)]
mod tests {
    use lockstep_model::store::{StateStore, writes_of};

    use super::*;
    use crate::checkpoint::tests::Disk;

    #[test]
    fn a_checkpoint_writes_only_the_pages_that_changed_and_an_empty_slot_takes_no_room() {
        let (disk, mut sums) = (Disk::default(), SlotSums::default());
        let store = |sums: &mut SlotSums| {
            let changes = sums.take_changes();
            disk.commit(&mut writes_of(&changes)).unwrap();
            assert_eq!(SlotSums::read(&disk).unwrap().sums, sums.sums);
            Vec::from_iter(changes.iter().map(|(_, page)| page.as_ref().map(|it| it.len())))
        };
        for slot in [0, 63, 64, Slot::COUNT - 1] {
            sums.add(Slot(slot), StateHash(u128::MAX - u128::from(slot)));
        }
        assert_eq!(store(&mut sums), [Some(38), Some(21), Some(21)]);
        assert_eq!(store(&mut sums), []);
        sums.add(Slot(64), StateHash(65));
        assert_eq!(store(&mut sums), [None]);
    }
}
