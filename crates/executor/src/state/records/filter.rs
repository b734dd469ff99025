//! Tells, without the disk, that an id has no receipt.
//!
//! Nearly every chosen id is new, and to look for it in the store would cost more than its transaction.
//! So a Bloom filter in memory holds the ids of all receipts. It is not stored. After a start, and
//! whenever it has filled, a new one is built from a scan of the store, in pieces and in the background.
//! The first one serves each slot once the scan has passed it. Until then, the slot's ids are looked for on disk.
//! A filter that has reached its share of
//! memory errs more often as receipts are added, which costs reads and changes no outcome.
//!
//! Invariant: the filter that serves a slot holds the ids of all its receipts, whether stored yet or not.

use lockstep_model::{Blob, Digest, Slot};

use super::receipts::{ReceiptKey, ReceiptScan};
use crate::state::layout;

/// With this many, a full filter errs about once in 1,000 times.
const BITS_PER_ID: usize = 16;
const MIN_CAPACITY: usize = 1 << 16;

pub struct Filter {
    complete: Option<Bloom>,
    next: Option<Build>,
    max_bytes: usize,
}

struct Build {
    bloom: Bloom,
    /// Where the scan goes on. `None` while a job scans.
    cursor: Option<Blob>,
    /// The scan has passed all earlier slots.
    slot: Slot,
}

/// A split block Bloom filter: an id sets one bit in each word of one cache line.
struct Bloom {
    blocks: Vec<[u64; 8]>,
    /// How many more ids it takes before it is built again.
    room: usize,
}

impl Filter {
    pub fn new(stored_receipts: usize, max_bytes: usize) -> Filter {
        let complete = (stored_receipts == 0).then(|| Bloom::new(0, max_bytes));
        Filter { complete, next: None, max_bytes }
    }

    #[inline]
    pub fn may_contain(&self, ReceiptKey(slot, id): ReceiptKey) -> bool {
        let partial = || self.next.as_ref().filter(|build| slot < build.slot).map(|it| &it.bloom);
        self.complete.as_ref().or_else(partial).is_none_or(|bloom| bloom.contains(id))
    }

    #[inline]
    pub fn insert(&mut self, id: Digest) {
        let next = self.next.as_mut().map(|build| &mut build.bloom);
        self.complete.iter_mut().chain(next).for_each(|bloom| bloom.insert(id));
    }

    /// The key from which a job should scan now, if any. `unstored` lists the receipts that a scan could miss.
    pub fn take_cursor(
        &mut self,
        receipts: usize,
        unstored: impl Iterator<Item = Digest>,
    ) -> Option<Blob> {
        if self.next.is_none() && self.complete.as_ref().is_none_or(|bloom| bloom.room == 0) {
            let mut bloom = Bloom::new(receipts, self.max_bytes);
            unstored.for_each(|id| bloom.insert(id));
            self.next = Some(Build { bloom, cursor: Some(layout::RECEIPTS.into()), slot: Slot(0) });
        }
        self.next.as_mut()?.cursor.take()
    }

    pub fn scanned(&mut self, ReceiptScan { ids, next }: ReceiptScan) {
        let build = self.next.as_mut().expect("a filter is being built");
        ids.into_iter().for_each(|id| build.bloom.insert(id));
        build.slot = next.map_or(build.slot, |key| key.0);
        build.cursor = next.map(ReceiptKey::stored);
        if build.cursor.is_none() {
            self.complete = self.next.take().map(|build| build.bloom);
        }
    }
}

impl Bloom {
    fn new(ids: usize, max_bytes: usize) -> Bloom {
        let room = (4 * ids).max(MIN_CAPACITY.min(max_bytes));
        let bytes = (room * BITS_PER_ID / 8).min(max_bytes);
        Bloom { blocks: vec![[0; 8]; bytes.div_ceil(size_of::<[u64; 8]>())], room }
    }

    /// The block, and the bit in each of its words. A digest is a hash already.
    #[inline]
    fn place(&self, id: Digest) -> (usize, [u64; 8]) {
        let block = (u128::from(id.short()) * self.blocks.len() as u128) >> 64;
        (block as usize, std::array::from_fn(|word| 1 << (id.0[8 + word] % 64)))
    }

    #[inline]
    fn contains(&self, id: Digest) -> bool {
        let (block, bits) = self.place(id);
        self.blocks[block].iter().zip(bits).fold(0, |unset, (word, bit)| unset | (bit & !word)) == 0
    }

    #[inline]
    fn insert(&mut self, id: Digest) {
        let (block, bits) = self.place(id);
        self.blocks[block].iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
        self.room = self.room.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ids(numbers: std::ops::Range<u32>) -> impl Iterator<Item = Digest> {
        numbers.map(|number| Digest::of(&[&number.to_le_bytes()]))
    }

    #[test]
    fn after_a_start_it_rules_out_no_id_until_it_has_seen_its_slot() {
        let more = ReceiptKey(Slot(5), Digest::default());
        let mut filter = Filter::new(20_000, 1 << 20);
        assert!(filter.take_cursor(20_000, ids(0..100)).is_some());
        assert_eq!(filter.take_cursor(20_000, ids(0..0)), None, "one job scans at a time");
        filter.scanned(ReceiptScan { ids: ids(100..10_000).collect(), next: Some(more) });
        assert!(ids(50_000..50_100).all(|id| filter.may_contain(ReceiptKey(Slot(5), id))));
        assert!(!ids(50_000..50_100).any(|id| filter.may_contain(ReceiptKey(Slot(4), id))));

        ids(20_000..21_000).for_each(|id| filter.insert(id));
        assert_eq!(filter.take_cursor(21_000, ids(0..0)), Some(more.stored()));
        filter.scanned(ReceiptScan { ids: ids(10_000..20_000).collect(), next: None });
        assert!(ids(0..21_000).all(|id| filter.may_contain(ReceiptKey(Slot(9), id))));
        assert!(
            ids(50_000..150_000).filter(|&id| filter.may_contain(ReceiptKey(Slot(9), id))).count()
                < 100
        );
    }
}
