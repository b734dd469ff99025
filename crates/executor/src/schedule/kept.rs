//! The parcels that this partition has sent, kept for receivers that replay.
//!
//! The log alone cannot replay a partition: it also needs its old loans and returns, and their
//! sender has moved on. So the sender keeps them, in its checkpoints too, until the receiver's
//! [`Mark`] passes them. Replicas drop them at different times, so they are not in the state hash.
//!
//! A shared loan has no limit on its size, nor has its return. So a large parcel is only kept, and
//! its receiver asks for it a piece at a time.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lockstep_model::{
    Epoch, PartitionId,
    codec::{self, Raw},
    message::{Mark, Piece, fingerprint},
    slice::ParcelId,
};
use serde::{Deserialize, Serialize};

const CHUNK_BYTES: usize = 16 << 10;
const REPLY_BYTES: usize = 4 << 20;
/// Each piece is as large as all before it, within these bounds. So a request that is repeated
/// while the sender is busy costs little, and Raft's messages never wait long behind a piece.
const FIRST_PIECE_BYTES: usize = 1 << 10;
const MOST_PIECE_BYTES: usize = 512 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Kept(BTreeMap<PartitionId, Pile>);

/// What was sent to one partition. It is in chunks so that a checkpoint can share them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Pile {
    sealed: VecDeque<Chunk<Bytes>>,
    open: Option<Chunk<Vec<u8>>>,
    /// With their fingerprints.
    large: BTreeMap<ParcelId, (u64, Bytes)>,
    dropped: Mark,
}

/// A run of parcels, in no particular order, and the span of their epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Chunk<B> {
    first: Epoch,
    last: Epoch,
    parcels: B,
}

impl Kept {
    #[inline]
    pub fn keep(&mut self, to: PartitionId, id: ParcelId, parcel: &[u8]) {
        self.0.entry(to).or_default().keep(id, parcel);
    }

    pub fn keep_large(&mut self, to: PartitionId, id: ParcelId, parcel: Bytes) {
        self.0.entry(to).or_default().large.insert(id, (fingerprint(&parcel), parcel));
    }

    /// A piece of the first large parcel among the `wanted`.
    pub fn find_piece(&self, to: PartitionId, wanted: &[ParcelId], offset: u64) -> Option<Piece> {
        let large = &self.0.get(&to)?.large;
        let (&id, (fingerprint, parcel)) = wanted.iter().find_map(|id| large.get_key_value(id))?;
        let start = parcel.len().min(offset as usize);
        let end = parcel.len().min(start + start.clamp(FIRST_PIECE_BYTES, MOST_PIECE_BYTES));
        let (bytes, last) = (parcel.slice(start..end), end == parcel.len());
        Some(Piece { id, fingerprint: *fingerprint, offset: start as u64, bytes, last })
    }

    /// The small ones of the `wanted` parcels, ascending, that are here, and any that is gone
    /// for good.
    pub fn find(&self, to: PartitionId, wanted: &[ParcelId]) -> (Vec<u8>, Option<ParcelId>) {
        let (Some(pile), Some(first), Some(last)) =
            (self.0.get(&to), wanted.first(), wanted.last())
        else {
            return (Vec::new(), None);
        };
        let sealed = pile.sealed.iter().map(|chunk| (chunk.first, chunk.last, &chunk.parcels[..]));
        let open = pile.open.iter().map(|chunk| (chunk.first, chunk.last, &chunk.parcels[..]));
        let chunks = sealed.chain(open).filter(|c| c.0 <= last.epoch && c.1 >= first.epoch);

        let is_large = |id| pile.large.contains_key(id);
        let (mut reply, mut found) = (Vec::new(), Vec::from_iter(wanted.iter().map(is_large)));
        for (id, parcel) in chunks.flat_map(|chunk| codec::each::<(ParcelId, &[u8])>(chunk.2)) {
            let Ok(at) = wanted.binary_search(&id) else { continue };
            if !std::mem::replace(&mut found[at], true) && reply.len() < REPLY_BYTES {
                codec::append(&mut reply, &(id, Raw(parcel)));
            }
        }
        let gone =
            wanted.iter().zip(found).find(|(id, found)| !found && pile.dropped.covers(id.epoch));
        (reply, gone.map(|(&id, _)| id))
    }

    /// Drops what the receivers' marks, by partition, have passed.
    pub fn trim(&mut self, marks: &[Mark]) {
        for (to, pile) in &mut self.0 {
            if let Some(mark) = marks.get(to.index()) {
                pile.trim(mark);
            }
        }
    }

    pub fn bytes(&self) -> usize {
        let sealed = self.0.values().flat_map(|pile| &pile.sealed).map(|chunk| chunk.parcels.len());
        let open = self.0.values().flat_map(|pile| &pile.open).map(|chunk| chunk.parcels.len());
        let large = self.0.values().flat_map(|pile| pile.large.values()).map(|(_, it)| it.len());
        sealed.chain(open).chain(large).sum()
    }
}

impl Pile {
    #[inline]
    fn keep(&mut self, id: ParcelId, parcel: &[u8]) {
        let new = || Chunk { first: id.epoch, last: id.epoch, parcels: Vec::new() };
        let open = self.open.get_or_insert_with(new);
        (open.first, open.last) = (open.first.min(id.epoch), open.last.max(id.epoch));
        codec::append(&mut open.parcels, &(id, Raw(parcel)));
        if open.parcels.len() >= CHUNK_BYTES {
            self.seal();
        }
    }

    fn seal(&mut self) {
        if let Some(Chunk { first, last, parcels }) = self.open.take() {
            self.sealed.push_back(Chunk { first, last, parcels: Bytes::copy_from_slice(&parcels) });
        }
    }

    fn trim(&mut self, mark: &Mark) {
        let mark = mark.union(&self.dropped);
        if mark == self.dropped {
            return;
        }
        self.dropped = mark.clone();
        self.large.retain(|id, _| !mark.covers(id.epoch));
        self.seal();
        for chunk in std::mem::take(&mut self.sealed) {
            if chunk.last > mark.through {
                self.sealed.push_back(chunk);
            } else if mark.open.iter().any(|epoch| (chunk.first..=chunk.last).contains(epoch)) {
                let parcels = codec::each::<(ParcelId, &[u8])>(&chunk.parcels);
                for (id, parcel) in parcels.filter(|(id, _)| !mark.covers(id.epoch)) {
                    self.keep(id, parcel);
                }
            }
        }
    }
}
