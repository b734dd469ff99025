//! The writes since the last checkpoint.
//!
//! The core's thread only appends them, which is what the processor does fastest. A checkpoint's job must sort
//! them, and sorting 64 MB at once is a cache miss for every comparison. So it gives each write a number that
//! holds the start of its key and its place, and sorts those in many piles, each within the processor's cache.
//! Writes whose keys start alike then get new numbers, from the next bytes of their keys.

use std::num::Wrapping;

use lockstep_model::{
    Slot, blob,
    message::fingerprint,
    store::{Fault, Write},
};

use super::{CheckpointNumber, checksum, flat::FlatRow, guarded, layout, pack::Pack};
use crate::prefetch::prefetch;

/// No row begins further into a run.
const RUN_BYTES: usize = 256 << 10;
/// How many rows ahead a checkpoint fetches into the processor's cache.
const PREFETCHED_ROWS: usize = 12;

pub struct WriteBuffer {
    /// Runs of flat rows, oldest first.
    full: Vec<Vec<u8>>,
    open: Vec<u8>,
    bytes: usize,
    /// The sum of the fingerprints of the keys that are deleted, which have no checksum.
    deleted: Wrapping<u64>,
    /// Whether a [squeeze](WriteBuffer::squeeze) has found too little to drop.
    is_dense: bool,
}

/// Stands for a write, and sorts by its key as far as it holds that, and then newest first. From the top: the
/// bytes of the key after the one that chose the pile, the key's length, and the row's place, inverted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank(u128);

/// By the first byte of the stored key.
pub struct Ranked(Vec<Pile>);

#[derive(Clone, Default)]
struct Pile {
    ranks: Vec<Rank>,
    sum: Wrapping<u128>,
}

impl Rank {
    const PLACE_BITS: u32 = 40;
    const PLACE: u128 = (1 << Rank::PLACE_BITS) - 1;
    /// It holds all of a key that is no longer.
    const KEY_BYTES: usize = 11;

    #[inline]
    fn of(key: &[u8], place: usize) -> Rank {
        let mut bytes = [0; 16];
        blob::copy(key.get(1..key.len().min(Rank::KEY_BYTES)).unwrap_or_default(), &mut bytes);
        let length = key.len().min(Rank::KEY_BYTES + 1) as u128;
        Rank(
            u128::from_be_bytes(bytes) | length << Rank::PLACE_BITS | (Rank::PLACE - place as u128),
        )
    }

    #[inline]
    fn place(self) -> usize {
        (!self.0 & Rank::PLACE) as usize
    }

    #[inline]
    fn key_start(self) -> u128 {
        self.0 >> Rank::PLACE_BITS
    }

    #[inline]
    fn has_whole_key(self) -> bool {
        usize::from(self.key_start() as u8) <= Rank::KEY_BYTES
    }
}

impl WriteBuffer {
    pub fn new() -> WriteBuffer {
        WriteBuffer {
            full: Vec::new(),
            open: Vec::new(),
            bytes: 0,
            deleted: Wrapping(0),
            is_dense: false,
        }
    }

    pub fn take(&mut self) -> WriteBuffer {
        std::mem::replace(self, WriteBuffer::new())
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
        let bytes = head.len() + tag.len() + row.bytes() + row.value.map_or(0, |_| checksum::BYTES);
        if self.open.len() + bytes > RUN_BYTES {
            self.begin_run(bytes);
        }
        let run = &mut self.open;
        run.extend_from_slice(&row.header(head.len() + tag.len(), checksum::BYTES));
        let key_at = run.len();
        run.extend_from_slice(&head);
        run.extend_from_slice(tag);
        run.extend_from_slice(row.key);
        if let Some(value) = row.value {
            let checksum = checksum::with_key(&run[key_at..], of_value);
            run.extend_from_slice(value);
            run.extend_from_slice(&checksum);
        } else {
            self.deleted += fingerprint(&run[key_at..]);
        }
        self.bytes += bytes;
    }

    #[cold]
    fn begin_run(&mut self, bytes: usize) {
        let mut full = std::mem::replace(&mut self.open, Vec::with_capacity(bytes.max(RUN_BYTES)));
        if full.len() < full.capacity() / 8 * 7 {
            // The allocator would keep the spare room if it were only asked to shrink.
            full = full.clone();
        }
        self.full.push(full);
    }

    /// A row whose key has changed here would be stored elsewhere, and leave its old value in force. The same
    /// pass ranks the writes. It calls `rest` between runs.
    pub fn check(&self, rest: impl Fn()) -> Result<Ranked, Fault> {
        let (mut piles, mut deleted) =
            (vec![Pile::default(); layout::RECEIPTS[0].into()], Wrapping(0));
        for (number, run) in self.full.iter().chain([&self.open]).enumerate() {
            if number > 0 {
                rest();
            }
            let mut place = number * RUN_BYTES;
            for row @ FlatRow { key, value, .. } in FlatRow::read_all(run) {
                let (rank, pile) = (Rank::of(key, place), key.first().copied());
                match value {
                    Some(value) => _ = checksum::check(key, value)?,
                    None => deleted += fingerprint(key),
                }
                if let Some(pile) = pile.and_then(|it| piles.get_mut(usize::from(it))) {
                    pile.ranks.push(rank);
                    pile.sum += rank.0;
                }
                place += row.bytes();
            }
        }
        if deleted != self.deleted {
            return Err(Fault::Corrupt("the key of a deletion has changed".into()));
        }
        Ok(Ranked(piles))
    }

    /// The last write to each stored key, in key order, with its checksum.
    pub fn sorted(&self, Ranked(piles): Ranked) -> impl Iterator<Item = Write<'_>> {
        piles.into_iter().flat_map(move |mut pile| {
            let mut ranks = Vec::with_capacity(pile.ranks.len());
            self.keep_newest(&mut pile.ranks, pile.sum, 0, &mut ranks);
            (0..ranks.len()).map(move |at| {
                let ahead = ranks.get(at + PREFETCHED_ROWS).map(|&it| self.bytes_from(it));
                ahead.and_then(<[u8]>::first_chunk::<160>).inspect(|&it| prefetch(it));
                self.write_at(ranks[at])
            })
        })
    }

    /// Keeps only each key's last write, if that frees half. Gives the bytes that it has freed.
    pub fn squeeze(&mut self) -> Result<usize, Fault> {
        if self.is_dense {
            return Ok(0);
        }
        let mut kept = WriteBuffer::new();
        for (key, value) in self.sorted(self.check(|| {})?) {
            let value = value.map(|it| checksum::check(key, it)).transpose()?;
            let (&head, rest) = key.split_first_chunk().expect("it was written with one");
            kept.append(head, &[], rest, value);
            if kept.bytes > self.bytes / 2 {
                break;
            }
        }
        self.is_dense = kept.bytes >= self.bytes / 2;
        if self.is_dense {
            return Ok(0);
        }
        // The new checksums must not cover for a bit that has flipped meanwhile.
        self.check(|| {})?;
        Ok(std::mem::replace(self, kept).bytes - self.bytes)
    }

    /// Adds each key's last write to `kept`, in order. The ranks leave out `skipped` bytes, in which the keys agree.
    fn keep_newest(
        &self,
        ranks: &mut [Rank],
        sum: Wrapping<u128>,
        skipped: usize,
        kept: &mut Vec<Rank>,
    ) {
        ranks.sort_unstable_by_key(|rank| rank.key_start());
        assert_eq!(sum, ranks.iter().map(|it| Wrapping(it.0)).sum(), "a bit has flipped in memory");
        for alike in ranks.chunk_by_mut(|a, b| a.key_start() == b.key_start()) {
            if alike.len() == 1 || alike[0].has_whole_key() {
                kept.extend(alike.iter().min());
                continue;
            }
            let (skipped, mut sum) = (skipped + Rank::KEY_BYTES - 1, Wrapping(0));
            for at in 0..alike.len() {
                let ahead = alike.get(at + PREFETCHED_ROWS).map(|&it| self.bytes_from(it));
                ahead.and_then(<[u8]>::first_chunk::<40>).inspect(|&it| prefetch(it));
                alike[at] = Rank::of(&self.write_at(alike[at]).0[skipped..], alike[at].place());
                sum += alike[at].0;
            }
            self.keep_newest(alike, sum, skipped, kept);
        }
    }

    #[inline]
    fn bytes_from(&self, rank: Rank) -> &[u8] {
        &self.full.get(rank.place() / RUN_BYTES).unwrap_or(&self.open)[rank.place() % RUN_BYTES..]
    }

    #[inline]
    fn write_at(&self, rank: Rank) -> Write<'_> {
        let row = FlatRow::read(self.bytes_from(rank)).expect("a row begins there");
        (row.key, row.value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_changes_before_its_checkpoint_is_noticed() {
        let mut buffer = WriteBuffer::new();
        buffer.push(Slot(0), b"k", b"key", Some(b"v"), false);
        assert!(buffer.check(|| {}).is_ok());
        let run = &mut buffer.open;
        let key_end = run.len() - checksum::BYTES - 1;
        run[key_end - 1] ^= 1;
        assert!(buffer.check(|| {}).is_err());
    }

    #[test]
    fn the_last_write_of_each_key_is_given_in_order_whatever_the_lengths() {
        let (mut rng, mut buffer) = (fastrand::Rng::with_seed(1), WriteBuffer::new());
        let mut expected = std::collections::BTreeMap::new();
        for number in 0..40_000u32 {
            let head = layout::tag_head(Slot(rng.u16(..3) * 255), b"t");
            let key = Vec::from_iter((0..rng.usize(..10)).map(|_| rng.u8(..2)));
            let value = number.to_le_bytes().repeat(if number % 9000 == 0 { 100_000 } else { 3 });
            let (stored, value) = ([&head[..], b"t", &key].concat(), rng.bool().then_some(value));
            buffer.append(head, b"t", &key, value.as_deref());
            expected.insert(stored.clone(), value.map(|it| checksum::add(&stored, &it)));
        }
        assert!(
            buffer
                .sorted(buffer.check(|| {}).unwrap())
                .eq(expected.iter().map(|it| (&it.0[..], it.1.as_deref())))
        );
    }

    #[test]
    fn a_squeeze_frees_what_has_been_overwritten_and_changes_nothing_that_is_stored() {
        let (mut rng, mut buffers) =
            (fastrand::Rng::with_seed(1), [0; 2].map(|_| WriteBuffer::new()));
        for number in 1..=20_000 {
            let (key, value) =
                ([rng.u8(..40)], rng.bool().then(|| vec![rng.u8(..); rng.usize(..3000)]));
            buffers
                .iter_mut()
                .for_each(|it| it.push(Slot(3), b"tag", &key, value.as_deref(), true));
            if number % 1000 == 0 {
                assert!(buffers[0].squeeze().unwrap() > buffers[0].bytes());
            }
        }
        assert_eq!(buffers[0].squeeze(), Ok(0));
        let [squeezed, whole] = buffers.each_ref().map(|it| it.sorted(it.check(|| {}).unwrap()));
        assert!(squeezed.eq(whole));
    }

    #[test]
    fn so_is_the_key_of_a_deletion() {
        let mut buffer = WriteBuffer::new();
        buffer.push(Slot(0), b"k", b"key", None, false);
        assert!(buffer.check(|| {}).is_ok());
        *buffer.open.last_mut().unwrap() ^= 1;
        assert!(buffer.check(|| {}).is_err());
    }
}
