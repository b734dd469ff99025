//! What writes to rows do to the rows hash, and to the sums of their slots.

use lockstep_model::{HashKey, Slot, StateHash};

use super::SlotSums;

pub struct RowHashes {
    key: HashKey,
    slot_sums: SlotSums,
    /// What writes have added to the rows hash since that was last taken.
    change: StateHash,
}

impl RowHashes {
    pub fn new(key: HashKey, slot_sums: SlotSums) -> RowHashes {
        RowHashes { key, slot_sums, change: StateHash::default() }
    }

    #[inline]
    pub fn replace(&mut self, slot: Slot, key: &[u8], old: Option<&[u8]>, new: Option<&[u8]>) {
        let hash = |value: Option<&[u8]>| value.map(|it| self.key.of_row(key, it));
        let mut change = hash(new).unwrap_or_default();
        change -= hash(old).unwrap_or_default();
        self.slot_sums.add(slot, change);
        self.change += change;
    }

    /// What the writes since the last call add to the rows hash, and so to the state hash.
    #[inline]
    pub fn take_change(&mut self) -> StateHash {
        std::mem::take(&mut self.change)
    }

    pub fn slot_sums(&mut self) -> &mut SlotSums {
        &mut self.slot_sums
    }
}
