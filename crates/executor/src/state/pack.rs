//! All the rows of a small tag as one run of bytes, a *pack*, both in the cache and in the store.
//!
//! The store's work goes by the number of its entries, and hardly by their size. So a tag whose rows fit in
//! [`pack_bytes`](lockstep_model::Settings::pack_bytes) is one entry, with one checksum and one witness. The
//! pack stands where the tag's empty key would, which no row can have. Any other tag is *loose*: each of its
//! rows is an entry. A tag without rows counts as packed, and stores nothing.
//!
//! In a pack the rows ascend by key. Each is the key's length in one byte, the value's in two, the key and
//! the value. Hashes are of single rows, so replicas need not agree on a tag's form.
//!
//! Invariants: a tag that has a stored pack has no other stored row, and is cached whole or not at all. A
//! cached pack is checked before each use.

use std::{cmp::Ordering, ops::Range};

use lockstep_model::blob;

use super::{
    guarded::{Checksum, changed, check, checksum},
    layout,
};

const HEADER_BYTES: usize = 3;
/// Memory is taken in steps of this, so that a row can come and go without a new allocation.
const STEP_BYTES: usize = 32;

/// What a row takes in a pack, if it can be in one.
#[inline]
pub fn row_bytes(key: &[u8], value: &[u8]) -> Option<usize> {
    let fits = key.len() <= u8::MAX.into() && value.len() <= layout::MAX_INLINE_BYTES;
    fits.then_some(HEADER_BYTES + key.len() + value.len())
}

/// Adds a row that can be in a pack, and that comes after the others.
pub fn push(pack: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    let start = pack.len();
    pack.resize(start + row_bytes(key, value).expect("the row can be packed"), 0);
    write_row(&mut pack[start..], key, value);
}

/// The keys and values in a pack. Nonsense ends it early.
#[inline]
pub fn rows(mut pack: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        let (&[key_bytes, value_bytes @ ..], rest) = pack.split_first_chunk::<HEADER_BYTES>()?;
        let (key, rest) = rest.split_at_checked(key_bytes.into())?;
        let (value, rest) = rest.split_at_checked(u16::from_le_bytes(value_bytes).into())?;
        pack = rest;
        Some((key, value))
    })
}

/// Fills `row`, which is exactly long enough.
#[inline]
fn write_row(row: &mut [u8], key: &[u8], value: &[u8]) {
    let (header, rest) = row.split_at_mut(HEADER_BYTES);
    header[0] = key.len() as u8;
    header[1..].copy_from_slice(&(value.len() as u16).to_le_bytes());
    rest[..key.len()].copy_from_slice(key);
    rest[key.len()..].copy_from_slice(value);
}

/// A cached pack.
pub struct Pack {
    memory: Box<[u8]>,
    length: u32,
    checksum: Checksum,
}

/// Where a key's row is, or with an empty range, where it would go.
pub struct Place(Range<usize>);

impl Pack {
    pub fn new(bytes: &[u8]) -> Pack {
        let memory = copy(bytes, room_for(bytes.len()));
        Pack { memory, length: bytes.len() as u32, checksum: checksum(bytes) }
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        let bytes = self.memory.get(..self.len()).unwrap_or_else(|| changed());
        check(bytes, self.checksum);
        bytes
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.length as usize
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.memory.len()
    }

    /// Reads a byte of each cache line of a typical pack, to have the memory fetched. A loop would
    /// end on a mispredicted branch.
    #[inline]
    pub fn touch_memory(&self) -> u8 {
        let last = self.len().saturating_sub(1);
        let byte = |at: usize| self.memory.get(at.min(last)).copied().unwrap_or(0);
        byte(0) ^ byte(64) ^ byte(128) ^ byte(last)
    }

    /// Moves the same bytes and checksum to new memory.
    pub fn relocate(&mut self) {
        self.memory = Box::from(&self.memory[..]);
    }

    #[inline]
    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        rows(self.bytes()).find(|row| blob::equal(row.0, key)).map(|row| row.1)
    }

    /// Also gives the key's value.
    #[inline]
    pub fn locate(&self, key: &[u8]) -> (Place, Option<&[u8]>) {
        let mut start = 0;
        for (other, value) in rows(self.bytes()) {
            let end = start + HEADER_BYTES + other.len() + value.len();
            match blob::compare(other, key) {
                Ordering::Less => start = end,
                Ordering::Equal => return (Place(start..end), Some(value)),
                Ordering::Greater => break,
            }
        }
        (Place(start..start), None)
    }

    /// Whether [`Pack::set`] can take this write. One that does not grow the pack always can, so a
    /// pack that was stored under a higher limit stays as it is.
    #[inline]
    pub fn can_set(&self, place: &Place, key: &[u8], value: Option<&[u8]>, limit: usize) -> bool {
        let bytes = value.map_or(Some(0), |value| row_bytes(key, value));
        bytes.is_some_and(|bytes| self.len() - place.0.len() + bytes <= limit.max(self.len()))
    }

    /// Puts a row in the place that has just been located, or with `None` removes the one there.
    #[inline]
    pub fn set(&mut self, Place(old): Place, key: &[u8], value: Option<&[u8]>) {
        let end = old.start + value.map_or(0, |value| HEADER_BYTES + key.len() + value.len());
        let (old_length, length) = (self.len(), self.len() + end - old.end);
        if end != old.end {
            if length > self.memory.len() {
                self.memory = copy(&self.memory[..old_length], room_for(length));
            }
            self.memory.copy_within(old.end..old_length, end);
            if self.memory.len() > 2 * room_for(length) {
                self.memory = copy(&self.memory[..length], room_for(length));
            }
        }
        if let Some(value) = value {
            write_row(&mut self.memory[old.start..end], key, value);
        }
        (self.length, self.checksum) = (length as u32, checksum(&self.memory[..length]));
    }
}

#[inline]
fn room_for(bytes: usize) -> usize {
    if bytes == 0 { 0 } else { (bytes + STEP_BYTES / 2).next_multiple_of(STEP_BYTES) }
}

fn copy(bytes: &[u8], room: usize) -> Box<[u8]> {
    let mut memory = Vec::with_capacity(room);
    memory.extend_from_slice(bytes);
    memory.resize(room, 0);
    memory.into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::unless_cache_changes;

    #[test]
    fn whichever_bit_of_a_pack_or_of_its_length_flips_no_use_of_it_succeeds() {
        let mut bytes = Vec::new();
        push(&mut bytes, b"{ann}/coins", b"12");
        push(&mut bytes, b"{ann}/i/axe", b"sharp");
        assert_eq!(Pack::new(&bytes).get(b"{ann}/i/axe"), Some(&b"sharp"[..]));
        for bit in 0..8 * (bytes.len() + 4) {
            let mut pack = Pack::new(&bytes);
            match bit.checked_sub(8 * bytes.len()) {
                None => pack.memory[bit / 8] ^= 1 << (bit % 8),
                Some(bit) => pack.length ^= 1 << bit,
            }
            pack.relocate();
            assert!(unless_cache_changes(|| _ = pack.get(b"{ann}/coins")).is_none());
            assert!(unless_cache_changes(|| _ = pack.locate(b"{ann}/new")).is_none());
        }
    }
}
