//! All the rows of a small tag as one run of bytes, a *pack*, both in the cache and in the store.
//!
//! The store's work goes by the number of its entries, and hardly by their size. So a tag whose rows fit in
//! [`pack_bytes`](lockstep_model::Settings::pack_bytes) is one entry, with one checksum. The
//! pack stands where the tag's empty key would, which no row can have. Any other tag is *loose*: each of its
//! rows is an entry. A tag without rows counts as packed, and stores nothing.
//!
//! In a pack the rows ascend by key. Each is a header, its [`ShortKey`] and its value. The header is the key's
//! length in one byte, and then in two the value's length and the key's [`Side`]. Hashes are of single rows
//! with whole keys, so replicas need not agree on a tag's form.
//!
//! Invariants: a tag that has a stored pack has no other stored row, and is cached whole or not at all. A
//! cached pack is checked whenever a transaction turns to it, to read or to write.

use std::{cmp::Ordering, ops::Range};

use lockstep_model::{blob, tag_of};
use smallvec::SmallVec;

use super::{
    guarded::{Checksum, changed, check, checksum},
    layout,
};
use crate::prefetch::Burst;

const HEADER_BYTES: usize = 3;
const VALUE_LENGTH_BITS: u32 = 14;
/// Memory is taken in steps of this, so that a row can come and go without a new allocation.
const STEP_BYTES: usize = 32;

/// A key as a pack holds it. Most keys begin with `{tag}`, which is then left out.
#[derive(Clone, Copy)]
pub struct ShortKey<'a> {
    side: Side,
    bytes: &'a [u8],
}

/// How a key sorts against those that begin with `{tag}`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    Before,
    Among,
    After,
}

impl<'a> ShortKey<'a> {
    /// `tag` must be the key's.
    #[inline]
    pub fn of(tag: &[u8], key: &'a [u8]) -> ShortKey<'a> {
        match key.get(tag.len() + 2..) {
            Some(bytes) if key[0] == b'{' => ShortKey { side: Side::Among, bytes },
            _ => {
                let is_before = key.iter().lt([b"{", tag, b"}"].into_iter().flatten());
                ShortKey { side: if is_before { Side::Before } else { Side::After }, bytes: key }
            }
        }
    }

    /// What a row with this key takes in a pack, if it can be in one.
    #[inline]
    pub fn row_bytes(self, value: &[u8]) -> Option<usize> {
        let fits = self.bytes.len() <= u8::MAX.into() && value.len() <= layout::MAX_INLINE_BYTES;
        fits.then_some(HEADER_BYTES + self.bytes.len() + value.len())
    }
}

/// Adds a row that comes after the others, unless it cannot be in a pack of `max_bytes`.
#[must_use]
pub fn push(pack: &mut Vec<u8>, key: &[u8], value: &[u8], max_bytes: usize) -> bool {
    let (start, key) = (pack.len(), ShortKey::of(tag_of(key), key));
    let Some(bytes) = key.row_bytes(value).filter(|bytes| start + bytes <= max_bytes) else {
        return false;
    };
    pack.resize(start + bytes, 0);
    write_row(&mut pack[start..], key, value);
    true
}

/// The whole keys and the values in a tag's pack. Nonsense ends it early.
pub fn rows<'a>(
    tag: &[u8],
    pack: &'a [u8],
) -> impl Iterator<Item = (SmallVec<[u8; 64]>, &'a [u8])> {
    short_rows(pack).map(move |(short, value)| {
        let mut key = SmallVec::new();
        if short.side == Side::Among {
            [b"{", tag, b"}"].into_iter().for_each(|part| key.extend_from_slice(part));
        }
        key.extend_from_slice(short.bytes);
        (key, value)
    })
}

#[inline]
pub fn get<'a>(pack: &'a [u8], key: ShortKey) -> Option<&'a [u8]> {
    let is_it = |other: ShortKey| blob::equal(other.bytes, key.bytes) && other.side == key.side;
    short_rows(pack).find(|row| is_it(row.0)).map(|row| row.1)
}

#[inline]
fn short_rows(mut pack: &[u8]) -> impl Iterator<Item = (ShortKey<'_>, &[u8])> {
    std::iter::from_fn(move || {
        let (&[key_bytes, word @ ..], rest) = pack.split_first_chunk::<HEADER_BYTES>()?;
        let word = usize::from(u16::from_le_bytes(word));
        let side = *[Side::Before, Side::Among, Side::After].get(word >> VALUE_LENGTH_BITS)?;
        let (bytes, rest) = rest.split_at_checked(key_bytes.into())?;
        let (value, rest) = rest.split_at_checked(word % (1 << VALUE_LENGTH_BITS))?;
        pack = rest;
        Some((ShortKey { side, bytes }, value))
    })
}

/// Fills `row`, which is exactly long enough.
#[inline]
fn write_row(row: &mut [u8], ShortKey { side, bytes: key }: ShortKey, value: &[u8]) {
    let (header, rest) = row.split_at_mut(HEADER_BYTES);
    let word = (side as u16) << VALUE_LENGTH_BITS | value.len() as u16;
    header[0] = key.len() as u8;
    header[1..].copy_from_slice(&word.to_le_bytes());
    blob::copy(key, rest);
    blob::copy(value, &mut rest[key.len()..]);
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

    /// Its bytes, unchecked, for a copy that keeps their checksum.
    #[inline]
    pub fn with_checksum(&self) -> (&[u8], Checksum) {
        (self.memory.get(..self.len()).unwrap_or_else(|| changed()), self.checksum)
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.length as usize
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.memory.len()
    }

    #[inline]
    pub fn prefetch(&self, burst: &mut Burst) {
        burst.add(&self.memory[..self.memory.len().min(self.len() + STEP_BYTES)]);
    }

    pub fn prefetch_whole(&self, burst: &mut Burst) {
        burst.add(&self.memory[..]);
    }

    /// Moves the same bytes and checksum to new memory.
    pub fn relocate(&mut self) {
        self.memory = Box::from(&self.memory[..]);
    }

    /// Checks the pack once for any number of writes.
    #[inline]
    pub fn edit(&mut self) -> Edit<'_> {
        self.bytes();
        Edit(self)
    }
}

/// A pack that has just been checked. It gets its new checksum when this is dropped.
pub struct Edit<'a>(&'a mut Pack);

impl Drop for Edit<'_> {
    #[inline]
    fn drop(&mut self) {
        self.0.checksum = checksum(self.bytes());
    }
}

impl Edit<'_> {
    #[inline]
    fn bytes(&self) -> &[u8] {
        &self.0.memory[..self.0.len()]
    }

    /// Also gives the key's value.
    #[inline]
    pub fn locate(&self, key: ShortKey) -> (Place, Option<&[u8]>) {
        let mut start = 0;
        for (other, value) in short_rows(self.bytes()) {
            let end = start + HEADER_BYTES + other.bytes.len() + value.len();
            match other.side.cmp(&key.side).then_with(|| blob::compare(other.bytes, key.bytes)) {
                Ordering::Less => start = end,
                Ordering::Equal => return (Place(start..end), Some(value)),
                Ordering::Greater => break,
            }
        }
        (Place(start..start), None)
    }

    /// Whether [`Edit::set`] can take this write. One that does not grow the pack always can, so a
    /// pack that was stored under a higher limit stays as it is.
    #[inline]
    pub fn can_set(
        &self,
        place: &Place,
        key: ShortKey,
        value: Option<&[u8]>,
        limit: usize,
    ) -> bool {
        let bytes = value.map_or(Some(0), |value| key.row_bytes(value));
        bytes.is_some_and(|bytes| self.0.len() - place.0.len() + bytes <= limit.max(self.0.len()))
    }

    /// Puts a row in the place that has just been located, or with `None` removes the one there.
    #[inline]
    pub fn set(&mut self, Place(old): Place, key: ShortKey, value: Option<&[u8]>) {
        let end = old.start + value.map_or(0, |value| HEADER_BYTES + key.bytes.len() + value.len());
        let (old_length, length) = (self.0.len(), self.0.len() + end - old.end);
        if end != old.end {
            if length > self.0.memory.len() {
                // A pack that has grown is likely to go on, and each move is several cache misses.
                self.0.memory = copy(&self.0.memory[..old_length], room_for(length + length / 4));
            }
            self.0.memory.copy_within(old.end..old_length, end);
            if self.0.memory.len() > 2 * room_for(length) {
                self.0.memory = copy(&self.0.memory[..length], room_for(length));
            }
        }
        if let Some(value) = value {
            write_row(&mut self.0.memory[old.start..end], key, value);
        }
        self.0.length = length as u32;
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
    fn keys_with_their_tag_in_any_place_keep_their_order_and_come_back_whole() {
        let alone = ["a", "a{a}", "z{a}x", "{a}", "{a}a", "{a}{b}", "|{a}", "~{a}"];
        let with_a_brace = ["x{{a}", "{a", "{{a}", "{{a}z", "}{{a}"];
        let with_a_late_letter = ["{{~}", "{~", "|{{~}"];
        for (tag, keys) in [("a", &alone[..]), ("{a", &with_a_brace), ("{~", &with_a_late_letter)] {
            let (tag, mut pack) = (tag.as_bytes(), Pack::new(&[]));
            for key in keys.iter().rev().map(|key| key.as_bytes()) {
                assert_eq!(tag_of(key), tag);
                let short = ShortKey::of(tag, key);
                let mut edit = pack.edit();
                edit.set(edit.locate(short).0, short, Some(key));
            }
            let found = rows(tag, pack.bytes()).map(|(key, value)| [key.to_vec(), value.to_vec()]);
            assert!(found.eq(keys.iter().map(|key| [key.as_bytes(); 2])));
        }
    }

    #[test]
    fn whichever_bit_of_a_pack_or_of_its_length_flips_no_use_of_it_succeeds() {
        let mut bytes = Vec::new();
        assert!(push(&mut bytes, b"{ann}/coins", b"12", 99));
        assert!(push(&mut bytes, b"{ann}/i/axe", b"sharp", 99));
        let short = |key| ShortKey::of(b"ann", key);
        assert_eq!(get(Pack::new(&bytes).bytes(), short(b"{ann}/i/axe")), Some(&b"sharp"[..]));
        for bit in 0..8 * (bytes.len() + 4) {
            let mut pack = Pack::new(&bytes);
            match bit.checked_sub(8 * bytes.len()) {
                None => pack.memory[bit / 8] ^= 1 << (bit % 8),
                Some(bit) => pack.length ^= 1 << bit,
            }
            pack.relocate();
            assert!(
                unless_cache_changes(|| _ = get(pack.bytes(), short(b"{ann}/coins"))).is_none()
            );
            assert!(unless_cache_changes(|| _ = pack.edit().locate(short(b"{ann}/new"))).is_none());
        }
    }
}
