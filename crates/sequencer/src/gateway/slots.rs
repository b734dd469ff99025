//! A table that gives each new value the lowest free slot.
//!
//! The gateway visits each request several times, in about the order of their arrival. A free list
//! would soon shuffle them over all the memory that the largest burst has used, and each visit would
//! miss the processor's cache. Here requests that arrive together lie together, in rising order.

use std::ops::{Index, IndexMut};

use lockstep_model::prefetch::prefetch;

const PREFETCHED_SLOTS: usize = 3;
const WORD_BITS: usize = u64::BITS as usize;

pub struct Slots<T> {
    /// The last one is taken.
    values: Vec<Option<T>>,
    /// A bit for each slot that is taken.
    taken: Vec<u64>,
    /// All words of `taken` before this one are full.
    first_open: usize,
    len: usize,
}

impl<T> Slots<T> {
    pub fn with_capacity(capacity: usize) -> Slots<T> {
        Slots { values: Vec::with_capacity(capacity), taken: Vec::new(), first_open: 0, len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn insert(&mut self, value: T) -> usize {
        while self.taken.get(self.first_open) == Some(&u64::MAX) {
            self.first_open += 1;
        }
        if self.first_open == self.taken.len() {
            self.taken.push(0);
        }
        let word = &mut self.taken[self.first_open];
        let bit = word.trailing_ones() as usize;
        *word |= 1 << bit;
        self.len += 1;
        let slot = self.first_open * WORD_BITS + bit;
        if slot == self.values.len() {
            self.values.push(None);
        }
        // The next values will probably go there.
        self.values.get(slot + PREFETCHED_SLOTS).inspect(|&it| prefetch(it));
        // The slot is free. Looking for something to drop would wait for its memory.
        std::mem::forget(self.values[slot].replace(value));
        slot
    }

    #[inline]
    pub fn remove(&mut self, slot: usize) -> T {
        let value = self.values[slot].take().expect("the slot is taken");
        self.taken[slot / WORD_BITS] &= !(1 << (slot % WORD_BITS));
        (self.first_open, self.len) = (self.first_open.min(slot / WORD_BITS), self.len - 1);
        while self.values.len().checked_sub(1).is_some_and(|last| !self.is_taken(last)) {
            self.values.truncate(self.values.len() - 1);
        }
        value
    }

    #[inline]
    fn is_taken(&self, slot: usize) -> bool {
        self.taken[slot / WORD_BITS] & 1 << (slot % WORD_BITS) != 0
    }

    #[inline]
    pub fn prefetch(&self, slot: usize) {
        prefetch(&self.values[slot]);
    }

    #[inline]
    pub fn get(&self, slot: usize) -> Option<&T> {
        self.values.get(slot)?.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, slot: usize) -> Option<&mut T> {
        self.values.get_mut(slot)?.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        let taken = (0..self.values.len()).filter(|&slot| self.is_taken(slot));
        taken.map(|slot| (slot, &self[slot]))
    }
}

impl<T> Index<usize> for Slots<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: usize) -> &T {
        self.get(slot).expect("the slot is taken")
    }
}

impl<T> IndexMut<usize> for Slots<T> {
    #[inline]
    fn index_mut(&mut self, slot: usize) -> &mut T {
        self.get_mut(slot).expect("the slot is taken")
    }
}

#[test]
fn a_value_gets_the_lowest_free_slot_and_keeps_it() {
    let (mut slots, mut expected) = (Slots::with_capacity(0), std::collections::BTreeMap::new());
    let mut random = fastrand::Rng::with_seed(1);
    for value in 0..20_000 {
        // The table grows to several words and is emptied, in turn.
        let is_growing = value / 1000 % 2 == 0;
        match random.choice(expected.keys().copied()) {
            Some(slot) if random.u8(..10) < if is_growing { 3 } else { 8 } => {
                slots.remove(slot);
                expected.remove(&slot);
                assert_eq!(slots.get(slot), None);
            }
            _ => {
                let lowest = (0..).find(|slot| !expected.contains_key(slot)).unwrap();
                assert_eq!(slots.insert(value), lowest);
                expected.insert(lowest, value);
            }
        }
        assert!(slots.iter().eq(expected.iter().map(|(&slot, value)| (slot, value))));
        assert_eq!(slots.len(), expected.len());
        assert_eq!(slots.values.len(), expected.keys().last().map_or(0, |last| last + 1));
    }
}
