//! The writes since the last checkpoint.
//!
//! A checkpoint must sort them, and sorting 64 MB at once is a cache miss for every comparison. So
//! each write goes straight into one of many piles by the start of its stored key, and each pile is
//! later sorted within the processor's cache.

use lockstep_model::store::Write;

use super::{layout, packed::PackedRow};

pub struct Journal {
    /// By the first byte of the stored key. Each holds packed rows, oldest first.
    piles: Vec<Vec<u8>>,
    bytes: usize,
    stored_key: Vec<u8>,
}

impl Journal {
    pub fn new() -> Journal {
        Journal {
            piles: vec![Vec::new(); layout::RECORDS[0].into()],
            bytes: 0,
            stored_key: Vec::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `was_large` is whether the value that this replaces stands apart.
    #[inline]
    pub fn push(&mut self, row: PackedRow, was_large: bool) {
        self.stored_key.clear();
        layout::push_row_key(&mut self.stored_key, row.key);
        let large = row.value.filter(|value| layout::is_large(value));
        self.append(PackedRow { value: large.map(|_| layout::STUB).or(row.value), ..row });
        if large.is_some() || was_large {
            self.stored_key[0] |= layout::LARGE;
            self.append(PackedRow { value: large, ..row });
        }
    }

    #[inline]
    fn append(&mut self, row: PackedRow) {
        let row = PackedRow { key: &self.stored_key, ..row };
        let pile = &mut self.piles[usize::from(row.key[0])];
        let start = pile.len();
        pile.resize(start + row.bytes(), 0);
        row.write(&mut pile[start..]);
        self.bytes += row.bytes();
    }

    /// The last write to each stored key, in key order.
    pub fn sorted(&self) -> impl Iterator<Item = Write<'_>> {
        self.piles.iter().flat_map(|pile| {
            let rows = PackedRow::read_all(pile).map(|row| (head_of(row.key), row.key, row.value));
            let mut rows: Vec<_> = rows.collect();
            // Among equal keys the one further into the pile is newer. It sorts first, and is kept.
            rows.sort_unstable_by(|a, b| (a.0, a.1, b.1.as_ptr()).cmp(&(b.0, b.1, a.1.as_ptr())));
            rows.dedup_by(|next, kept| (next.0, next.1) == (kept.0, kept.1));
            rows.into_iter().map(|(_, key, value)| (key, value))
        })
    }
}

/// The first bytes of a key as a number, which settles most comparisons.
#[inline]
fn head_of(key: &[u8]) -> u128 {
    let mut head = [0; 16];
    let length = key.len().min(head.len());
    head[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(head)
}
