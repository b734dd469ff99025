//! Collects what is written to the slots that are [moving](crate::moves) away, or to all: for reads of the past, for watches,
//! and while a snapshot settles. Otherwise a write costs three tests.

use lockstep_model::{Blob, Slot, SlotSet};

pub struct Watch<T> {
    /// By slot, or empty if none is watched.
    is_watched: Vec<bool>,
    /// Whether all slots are covered besides. For that, several writes to one key in one epoch may count as one.
    pub is_for_all: bool,
    /// The same.
    pub is_for_snapshot: bool,
    /// Since the move's notes last took them.
    pub seen: Vec<T>,
}

pub struct RowWrite {
    pub slot: Slot,
    pub key: Blob,
    pub old: Option<Blob>,
    pub new: Option<Blob>,
}

impl<T> Watch<T> {
    pub const NOTHING: Watch<T> = Watch {
        is_watched: Vec::new(),
        is_for_all: false,
        is_for_snapshot: false,
        seen: Vec::new(),
    };

    pub fn set(&mut self, slots: &SlotSet) {
        self.is_watched = vec![false; if slots.is_empty() { 0 } else { Slot::COUNT.into() }];
        slots.iter().for_each(|slot| self.is_watched[usize::from(slot.0)] = true);
    }

    pub fn is_on(&self) -> bool {
        !self.is_watched.is_empty()
    }

    #[inline]
    pub fn covers(&self, slot: Slot) -> bool {
        self.is_for_all
            || self.is_for_snapshot
            || self.is_watched.get(usize::from(slot.0)) == Some(&true)
    }
}
