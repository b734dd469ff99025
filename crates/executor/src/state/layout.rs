//! The keys of the state store. Rows come first, by slot and then by tag, so that one tag's rows
//! are neighbours. Large values, receipts, idempotency records, the code of modules, the slots' sums, pending entries and the
//! checkpoint's summary follow. Rows, large values, receipts and records each have a [family](FAMILY_STARTS) of their own.
//!
//! A small tag has one entry for all its rows, its [pack](super::pack), under an empty key.
//!
//! A large value stands apart, and leaves a stub among the rows. Otherwise every read of a cold
//! wallet would drag its neighbours' bulk through memory, once for each file that it looks in.

pub use lockstep_model::range::after_prefix;
use lockstep_model::{Blob, Digest, Epoch, LogTime, Position, Slot, store::FAMILY_STARTS, tag_of};

/// Set in the first byte of a row's key, it gives the key of the row's large value.
pub const LARGE: u8 = 0x40;
/// By slot, and then by the digest of the id. All earlier keys are those of rows.
pub const RECEIPTS: &[u8] = &[0x80];
/// Chunks of the other idempotency records, by the end of their window.
pub const RECORDS: &[u8] = &[0x81];
/// The code of modules, by digest.
pub const BUILDS: &[u8] = &[0x82];
pub const SLOT_SUMS: &[u8] = &[0x83];
/// The entries that are not in the change log yet, by position.
pub const ENTRIES: &[u8] = &[0x84];
/// The fragments of a summary, after its first.
pub const FRAGMENTS: &[u8] = &[0x85];
/// The arguments of stuck transactions. They count as fragments, and follow all the others.
pub const ARGUMENTS: &[u8] = &[0x85, 0xff];
pub const SUMMARY: &[u8] = &[0x86];
/// Only a fetched store has this [mark](crate::repair::transfer::Mark), until its rows have been found to add up.
pub const MARK: &[u8] = &[0x87];
pub const STUB: &[u8] = b"\xff\0large";
/// A longer value is large.
pub const MAX_INLINE_BYTES: usize = 1024;

const _: () = assert!(((Slot::COUNT - 1) >> 8) < LARGE as u16);
const _: () = assert!(FAMILY_STARTS[1] == LARGE && FAMILY_STARTS[2] == RECEIPTS[0]);
const _: () = assert!(FAMILY_STARTS[3] == RECORDS[0] && FAMILY_STARTS[4] == BUILDS[0]);

/// A value that looks like a stub stands apart too, so that a stub is never mistaken.
#[inline]
pub fn is_large(value: &[u8]) -> bool {
    value.len() > MAX_INLINE_BYTES || value == STUB
}

/// A row's stored key is this, then its tag, then its key.
#[inline]
pub fn tag_head(slot: Slot, tag: &[u8]) -> [u8; 4] {
    (u32::from(slot.0) << 16 | tag.len() as u32).to_be_bytes()
}

/// Appends what the stored keys of all rows with this tag start with. That is also the key of its pack.
pub fn push_tag(out: &mut Vec<u8>, tag: &[u8]) {
    out.extend_from_slice(&tag_head(Slot::of_tag(tag), tag));
    out.extend_from_slice(tag);
}

/// Appends the stored key of a row.
pub fn push_row_key(out: &mut Vec<u8>, key: &[u8]) {
    push_tag(out, tag_of(key));
    out.extend_from_slice(key);
}

/// The place among the large values that matches a place among the rows.
pub fn large_key(place: &[u8]) -> Vec<u8> {
    [&[place[0] + LARGE], &place[1..]].concat()
}

/// The slot of a row or a large value, from the start of its stored key.
#[inline]
pub fn slot_of(stored: &[u8]) -> Slot {
    Slot(u16::from_be_bytes([stored[0] & !LARGE, stored[1]]))
}

/// The slot with which a stored entry moves, if it is a row, a large value or a receipt.
pub fn slot_of_entry(stored: &[u8]) -> Option<Slot> {
    let place = stored.strip_prefix(RECEIPTS).unwrap_or(stored);
    (place.len() >= 2 && place < RECEIPTS).then(|| slot_of(place))
}

/// The user's key within a stored key, if that is a row's. It is empty for a pack.
pub fn user_key(stored: &[u8]) -> Option<&[u8]> {
    let (&[high, _, length @ ..], rest) = stored.split_first_chunk::<4>()?;
    (high < RECEIPTS[0]).then(|| rest.get(usize::from(u16::from_be_bytes(length))..))?
}

/// A row's stored key without the user's key. For all but a large value, that is the key of its tag's pack.
pub fn pack_key(stored: &[u8]) -> Option<&[u8]> {
    user_key(stored).map(|key| &stored[..stored.len() - key.len()])
}

/// The tag within the stored key of its pack.
pub fn tag_of_pack(stored: &[u8]) -> &[u8] {
    &stored[size_of::<u32>()..]
}

/// The key of the records that expire at one time, from some offset among those.
pub fn chunk_key(expiry: LogTime, offset: usize) -> Blob {
    [RECORDS, &expiry.millis.to_be_bytes(), &(offset as u64).to_be_bytes()].concat().into()
}

pub fn build_key(digest: Digest) -> Blob {
    [BUILDS, &digest.0].concat().into()
}

pub fn fragment_key(index: usize) -> Blob {
    [FRAGMENTS, &(index as u64).to_be_bytes()].concat().into()
}

pub fn argument_key(Position { epoch, index }: Position, part: usize) -> Blob {
    let numbers = [epoch.0, index.into(), part as u64].map(u64::to_be_bytes);
    [ARGUMENTS, numbers.as_flattened()].concat().into()
}

pub fn entry_key(Position { epoch, index }: Position, part: u16) -> Blob {
    [ENTRIES, &epoch.0.to_be_bytes(), &index.to_be_bytes(), &part.to_be_bytes()].concat().into()
}

/// Nonsense gives position 0. A damaged key fails its scan, so that is never used.
pub fn entry_position(stored: &[u8]) -> Position {
    let position = stored[ENTRIES.len()..].split_first_chunk().and_then(|(&epoch, rest)| {
        let index = u32::from_be_bytes(*rest.first_chunk()?);
        Some(Position { epoch: Epoch(u64::from_be_bytes(epoch)), index })
    });
    position.unwrap_or_default()
}

pub fn chunk_expiry(stored: &[u8]) -> Option<LogTime> {
    chunk_place(stored).map(|(expiry, _)| expiry)
}

/// The arguments of [`chunk_key`].
pub fn chunk_place(stored: &[u8]) -> Option<(LogTime, usize)> {
    let (&millis, offset) = stored.strip_prefix(RECORDS)?.split_first_chunk()?;
    let offset = u64::from_be_bytes(*offset.first_chunk()?);
    Some((LogTime { millis: u64::from_be_bytes(millis) }, offset as usize))
}
