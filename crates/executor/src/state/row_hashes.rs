//! What writes to rows do to the rows hash, and to the sums of their slots.
//!
//! Rows are hashed in [batches](HashBatch). Nothing can be read here without finishing the batch, so no caller
//! sees a hash that lacks a write.

use lockstep_model::{HashBatch, HashKey, Slot, StateHash};

use super::{RowWrite, SlotSums, Watch};

pub struct RowHashes {
    batch: HashBatch<Term>,
    sums: Sums,
    pub watch: Watch<RowWrite>,
}

#[derive(Clone, Copy)]
enum Term {
    Added(Slot),
    Removed(Slot),
}

struct Sums {
    of_slots: SlotSums,
    /// What writes have added to the rows hash since that was last taken.
    change: StateHash,
}

impl RowHashes {
    pub fn new(key: HashKey, of_slots: SlotSums) -> RowHashes {
        RowHashes {
            batch: HashBatch::new(key),
            sums: Sums { of_slots, change: StateHash(0) },
            watch: Watch::NOTHING,
        }
    }

    #[inline]
    pub fn replace(&mut self, slot: Slot, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) {
        if self.watch.covers(slot) {
            let [old, new] = [old, new].map(|value| value.map(Into::into));
            self.watch.seen.push(RowWrite { slot, key: key.into(), old, new });
        }
        if let Some(old) = old {
            self.push((key, old), Term::Removed(slot));
        }
        if let Some(new) = new {
            self.push((key, new), Term::Added(slot));
        }
    }

    #[inline(always)]
    fn push(&mut self, row: (&[u8], &[u8]), term: Term) {
        // Together, and while the batch is hashed: see `Burst`.
        for &(Term::Added(slot) | Term::Removed(slot)) in self.batch.labels_if_nearly_full() {
            self.sums.of_slots.prefetch(slot);
        }
        self.batch.push(row, term, |term, hash| self.sums.add(term, hash));
    }

    /// What the writes since the last call add to the rows hash, and so to the state hash.
    #[inline]
    pub fn take_change(&mut self) -> StateHash {
        std::mem::take(&mut self.finished().change)
    }

    /// For rows that the partition gains or loses with their slots, without a write.
    pub fn count_as_change(&mut self, gained: StateHash) {
        self.sums.change += gained;
    }

    pub fn slot_sums(&mut self) -> &mut SlotSums {
        &mut self.finished().of_slots
    }

    #[inline]
    fn finished(&mut self) -> &mut Sums {
        self.batch.flush(|term, hash| self.sums.add(term, hash));
        &mut self.sums
    }
}

impl Sums {
    #[inline]
    fn add(&mut self, term: Term, hash: StateHash) {
        let (slot, change) = match term {
            Term::Added(slot) => (slot, hash),
            Term::Removed(slot) => (slot, StateHash(hash.0.wrapping_neg())),
        };
        self.of_slots.add(slot, change);
        self.change += change;
    }
}
