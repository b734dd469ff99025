//! The writes since the last checkpoint.
//!
//! A checkpoint must sort them, and sorting 64 MB at once is a cache miss for every comparison. So
//! each write goes straight into one of many piles by the start of its stored key, and each pile is
//! later sorted within the processor's cache.

use std::num::Wrapping;

use lockstep_model::{
    Slot, blob,
    message::fingerprint,
    store::{Fault, Write},
};

use super::{CheckpointNumber, checksum, flat::FlatRow, guarded, layout, pack::Pack};
use crate::prefetch::prefetch;

/// A longer run of rows is not moved to make room. One tag's writes all go to one pile, and moving
/// tens of megabytes would stall the replica.
const MAX_MOVED_BYTES: usize = 128 << 10;

/// About what the next write to a pile takes.
const AHEAD_BYTES: usize = 192;

pub struct WriteBuffer {
    /// By the first byte of the stored key.
    piles: Vec<Pile>,
    bytes: usize,
    /// The sum of the fingerprints of the keys that are deleted, which have no checksum.
    deleted: Wrapping<u64>,
}

/// Runs of flat rows, oldest first.
#[derive(Clone, Default)]
struct Pile {
    full: Vec<Vec<u8>>,
    open: Vec<u8>,
}

impl Pile {
    fn runs(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.full.iter().chain([&self.open])
    }

    #[cold]
    fn make_room(&mut self, bytes: usize) {
        if self.open.len() > MAX_MOVED_BYTES {
            let next = Vec::with_capacity(bytes.max(MAX_MOVED_BYTES));
            self.full.push(std::mem::replace(&mut self.open, next));
        }
        self.open.reserve(bytes);
    }
}

impl WriteBuffer {
    pub fn new() -> WriteBuffer {
        WriteBuffer::of(vec![Pile::default(); layout::RECEIPTS[0].into()])
    }

    fn of(piles: Vec<Pile>) -> WriteBuffer {
        WriteBuffer { piles, bytes: 0, deleted: Wrapping(0) }
    }

    /// Leaves it empty, with room for as much again: all piles would outgrow theirs at one moment.
    pub fn take(&mut self) -> WriteBuffer {
        let usual = self.bytes / self.piles.len() * 2;
        let room = |pile: &Pile| {
            let bytes = pile.runs().map(Vec::len).sum::<usize>().min(usual);
            Pile { full: Vec::new(), open: Vec::with_capacity(bytes / 8 * 9) }
        };
        let next = WriteBuffer::of(self.piles.iter().map(room).collect());
        std::mem::replace(self, next)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Writes a row of a loose tag. `was_large` is whether the value that this replaces stands apart.
    #[inline]
    pub fn push(
        &mut self,
        slot: Slot,
        tag: &[u8],
        key: &[u8],
        value: Option<&[u8]>,
        was_large: bool,
    ) {
        let mut head = layout::tag_head(slot, tag);
        let large = value.filter(|value| layout::is_large(value));
        self.append(head, tag, key, large.map(|_| layout::STUB).or(value));
        if large.is_some() || was_large {
            head[0] |= layout::LARGE;
            self.append(head, tag, key, large);
        }
    }

    /// Stores a tag's [pack](super::pack), or deletes it if it is empty.
    #[inline]
    pub fn push_pack(&mut self, slot: Slot, tag: &[u8], pack: &[u8]) {
        self.append(layout::tag_head(slot, tag), tag, &[], (!pack.is_empty()).then_some(pack));
    }

    /// The same for a cached pack. Its checksum comes with it, so that [`WriteBuffer::check`] checks it.
    #[inline]
    pub fn push_cached(&mut self, slot: Slot, tag: &[u8], pack: &Pack) {
        match pack.with_checksum() {
            ([], _) => self.push_pack(slot, tag, pack.bytes()),
            (bytes, sum) => {
                self.append_summed(layout::tag_head(slot, tag), tag, &[], Some(bytes), sum)
            }
        }
    }

    #[inline]
    fn append(&mut self, head: [u8; 4], tag: &[u8], key: &[u8], value: Option<&[u8]>) {
        self.append_summed(head, tag, key, value, value.map(guarded::checksum).unwrap_or_default());
    }

    #[inline]
    fn append_summed(
        &mut self,
        head: [u8; 4],
        tag: &[u8],
        key: &[u8],
        value: Option<&[u8]>,
        of_value: guarded::Checksum,
    ) {
        let row = FlatRow { key, value, checkpoint_number: CheckpointNumber::default() };
        let pile = &mut self.piles[usize::from(head[0])];
        let bytes = head.len() + tag.len() + row.bytes() + row.value.map_or(0, |_| checksum::BYTES);
        if pile.open.spare_capacity_mut().len() < bytes {
            pile.make_room(bytes);
        }
        // To read the key back from the pile, the processor would have to wait for the pile's memory.
        let mut short = [0; 32];
        let short = short.get_mut(..head.len() + tag.len()).filter(|_| key.is_empty());
        let early_sum = short.map(|short| {
            short[..head.len()].copy_from_slice(&head);
            blob::copy(tag, &mut short[head.len()..]);
            checksum::with_key(short, of_value)
        });
        let run = &mut pile.open;
        run.extend_from_slice(&row.header(head.len() + tag.len(), checksum::BYTES));
        let key_at = run.len();
        run.extend_from_slice(&head);
        run.extend_from_slice(tag);
        run.extend_from_slice(row.key);
        if let Some(value) = row.value {
            let checksum =
                early_sum.unwrap_or_else(|| checksum::with_key(&run[key_at..], of_value));
            run.extend_from_slice(value);
            run.extend_from_slice(&checksum);
        } else {
            self.deleted += fingerprint(&run[key_at..]);
        }
        // The processor does not follow so many piles at once.
        run.spare_capacity_mut().get(..AHEAD_BYTES).inspect(|next| prefetch(*next));
        self.bytes += bytes;
    }

    /// A row whose key has changed here would be stored elsewhere, and leave its old value in force.
    pub fn check(&self) -> Result<(), Fault> {
        let rows = self.piles.iter().flat_map(Pile::runs).flat_map(|run| FlatRow::read_all(run));
        let mut deleted = Wrapping(0);
        for FlatRow { key, value, .. } in rows {
            match value {
                Some(value) => _ = checksum::check(key, value)?,
                None => deleted += fingerprint(key),
            }
        }
        if deleted != self.deleted {
            return Err(Fault::Corrupt("the key of a deletion has changed".into()));
        }
        Ok(())
    }

    /// The last write to each stored key, in key order, with its checksum.
    pub fn sorted(&self) -> impl Iterator<Item = Write<'_>> {
        self.piles.iter().flat_map(sorted)
    }
}

/// Numbers sort several times faster than strings. So the writes are sorted by a number that holds
/// the start of the key and then their age, and only those that start alike are compared in full.
fn sorted(pile: &Pile) -> Vec<Write<'_>> {
    let rows = pile.runs().flat_map(|run| FlatRow::read_all(run));
    let writes: Vec<Write> = rows.map(|row| (row.key, row.value)).collect();
    let numbered = writes.iter().zip(0u32..).map(|((key, _), at)| start_of(key) | u128::from(!at));
    let mut order: Vec<u128> = numbered.collect();
    order.sort_unstable();

    let mut sorted = Vec::with_capacity(writes.len());
    for alike in order.chunk_by(|a, b| a >> 32 == b >> 32) {
        let from = sorted.len();
        sorted.extend(alike.iter().map(|&number| writes[!(number as u32) as usize]));
        sorted[from..].sort_by(|a, b| blob::compare(a.0, b.0));
    }
    // The newest of a key comes first, and is kept.
    sorted.dedup_by(|next, kept| blob::equal(next.0, kept.0));
    sorted
}

/// The twelve bytes after the one that chose the pile, at the top of a number.
#[inline]
fn start_of(key: &[u8]) -> u128 {
    let start = key[1..].first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..key.len() - 1].copy_from_slice(&key[1..]);
        padded
    });
    u128::from_be_bytes(start) >> 32 << 32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_changes_before_its_checkpoint_is_noticed() {
        let mut buffer = WriteBuffer::new();
        buffer.push(Slot(0), b"k", b"key", Some(b"v"), false);
        assert_eq!(buffer.check(), Ok(()));
        let run = &mut buffer.piles[0].open;
        let key_end = run.len() - checksum::BYTES - 1;
        run[key_end - 1] ^= 1;
        assert!(buffer.check().is_err());
    }

    #[test]
    fn so_is_the_key_of_a_deletion() {
        let mut buffer = WriteBuffer::new();
        buffer.push(Slot(0), b"k", b"key", None, false);
        assert_eq!(buffer.check(), Ok(()));
        *buffer.piles[0].open.last_mut().unwrap() ^= 1;
        assert!(buffer.check().is_err());
    }
}
