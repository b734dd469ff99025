//! The unit in which a table is read and checked.
//!
//! A block is its length, some entries in key order, the first key of the next block, and a checksum. The
//! last two are its *witness*. The checksum covers the block's place, so no other block can pass for it. The key
//! says how far the block reaches, so a block proves by itself that a key is absent, whatever led the reader there.
//!
//! A bit can flip in memory as well as on a disk. So a writer computes the checksum from a second copy of the
//! entries, and a reader checks it after it has used them. No function here panics on damaged bytes.

use std::ops::Range;

use lockstep_model::{message::fingerprint, store::Write};
use serde::{Deserialize, Serialize};

pub const LENGTH_BYTES: usize = size_of::<u32>();
/// The key's length in two bytes, and the value's plus one in four. A deletion has 0.
const ENTRY_HEADER_BYTES: usize = 6;
/// Stands for the length of the next block's key, in a last block.
const NO_KEY: u16 = u16::MAX;

/// Where a block lies in its table.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pointer {
    pub offset: u64,
    pub bytes: u32,
    /// For a block of the index, its number among the table's cached pages.
    pub page: u32,
}

/// Where an entry's key and value lie in some bytes. The next entry begins at `end`.
#[derive(Clone, Default)]
pub struct Span {
    pub key: Range<usize>,
    pub end: usize,
    is_deletion: bool,
}

impl Span {
    /// The entry that begins at `at`, unless it would pass the end of `bytes`.
    #[inline]
    pub fn at(bytes: &[u8], at: usize) -> Option<Span> {
        let &[low, high, value @ ..] = bytes.get(at..)?.first_chunk::<ENTRY_HEADER_BYTES>()?;
        let (start, value) = (at + ENTRY_HEADER_BYTES, u32::from_le_bytes(value) as usize);
        let key = start..start + usize::from(u16::from_le_bytes([low, high]));
        let end = key.end + value.saturating_sub(1);
        (end <= bytes.len()).then_some(Span { key, end, is_deletion: value == 0 })
    }

    #[inline]
    pub fn entry<'a>(&self, bytes: &'a [u8]) -> Write<'a> {
        (&bytes[self.key.clone()], (!self.is_deletion).then(|| &bytes[self.key.end..self.end]))
    }
}

#[inline]
pub fn entry_bytes((key, value): Write) -> usize {
    ENTRY_HEADER_BYTES + key.len() + value.map_or(0, <[u8]>::len)
}

pub struct Block<'a> {
    /// From the start of the block to the end of its last entry.
    pub body: &'a [u8],
    pub next_key: Option<&'a [u8]>,
}

impl<'a> Block<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Block<'a>> {
        let (rest, _) = bytes.split_last_chunk::<{ size_of::<u64>() }>()?;
        let (rest, &length) = rest.split_last_chunk()?;
        Some(match u16::from_le_bytes(length) {
            NO_KEY => Block { body: rest, next_key: None },
            length => {
                let (body, key) = rest.split_at(rest.len().checked_sub(length.into())?);
                Block { body, next_key: Some(key) }
            }
        })
    }

    pub fn entries(&self) -> impl Iterator<Item = Write<'a>> + use<'a> {
        let body = self.body;
        std::iter::successors(Span::at(body, LENGTH_BYTES), |span| Span::at(body, span.end))
            .map(|span| span.entry(body))
    }
}

/// The length of the block at the start of `bytes`, unchecked.
pub fn length(bytes: &[u8]) -> Option<usize> {
    bytes.first_chunk().map(|&length| u32::from_le_bytes(length) as usize)
}

/// Whether these are the bytes that were sealed with `seed`.
pub fn is_intact(bytes: &[u8], seed: u64) -> bool {
    let checked = bytes.split_last_chunk();
    checked.is_some_and(|(rest, &sum)| fingerprint(rest) ^ seed == u64::from_le_bytes(sum))
}

/// Makes blocks, one after another.
#[derive(Default)]
pub struct BlockBuilder {
    /// Sealed blocks, and then the open one.
    pub output: Vec<u8>,
    /// The second copy of the open block.
    twin: Vec<u8>,
}

impl BlockBuilder {
    pub fn open_bytes(&self) -> usize {
        self.twin.len()
    }

    #[inline]
    pub fn add(&mut self, (key, value): Write) {
        assert!(key.len() < NO_KEY.into(), "a stored key is short");
        let value_length = u32::try_from(value.map_or(0, |it| it.len() + 1)).expect("under 4 GB");
        let ([a, b], [c, d, e, f]) = ((key.len() as u16).to_le_bytes(), value_length.to_le_bytes());
        let is_first = self.twin.is_empty();
        for copy in [&mut self.output, &mut self.twin] {
            if is_first {
                copy.extend_from_slice(&[0; LENGTH_BYTES]);
            }
            copy.extend_from_slice(&[a, b, c, d, e, f]);
            copy.extend_from_slice(key);
            copy.extend_from_slice(value.unwrap_or_default());
        }
    }

    /// Ends the open block, which has an entry, and gives its length.
    pub fn seal(&mut self, next_key: Option<&[u8]>, seed: u64) -> u32 {
        let body_bytes = self.twin.len();
        let witness_bytes = next_key.map_or(0, <[u8]>::len) + size_of::<u16>() + size_of::<u64>();
        let length = u32::try_from(body_bytes + witness_bytes).expect("under 4 GB");
        for copy in [&mut self.output, &mut self.twin] {
            let start = copy.len() - body_bytes;
            copy[start..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
            copy.extend_from_slice(next_key.unwrap_or_default());
            copy.extend_from_slice(&next_key.map_or(NO_KEY, |it| it.len() as u16).to_le_bytes());
        }
        self.output.extend_from_slice(&(fingerprint(&self.twin) ^ seed).to_le_bytes());
        self.twin.clear();
        length
    }
}
