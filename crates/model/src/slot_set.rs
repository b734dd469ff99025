//! A set of slots that is short when it is encoded.
//!
//! A new cluster deals its slots out in turn, so the slots that move together are evenly spaced. They are encoded as
//! *strides*: a first slot, a step and a count.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Slot;

/// Cheap to clone.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Stride>", into = "Vec<Stride>")]
pub struct SlotSet(Arc<[Slot]>);

#[derive(Debug, Serialize, Deserialize)]
struct Stride {
    first: u16,
    step: u16,
    count: u16,
}

impl SlotSet {
    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        self.0.binary_search(&slot).is_ok()
    }

    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        self.0.iter().copied()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn overlaps(&self, other: &SlotSet) -> bool {
        let mut others = other.iter().peekable();
        self.iter().any(|slot| {
            while others.next_if(|&it| it < slot).is_some() {}
            others.peek() == Some(&slot)
        })
    }
}

impl FromIterator<Slot> for SlotSet {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> SlotSet {
        let mut slots = Vec::from_iter(slots.into_iter().filter(|slot| slot.0 < Slot::COUNT));
        slots.sort_unstable();
        slots.dedup();
        SlotSet(slots.into())
    }
}

impl From<SlotSet> for Vec<Stride> {
    fn from(set: SlotSet) -> Vec<Stride> {
        let mut strides = Vec::<Stride>::new();
        for Slot(slot) in set.iter() {
            match strides.last_mut() {
                Some(last) if last.count == 1 => (last.step, last.count) = (slot - last.first, 2),
                Some(last) if last.first + last.step * last.count == slot => last.count += 1,
                _ => strides.push(Stride { first: slot, step: 0, count: 1 }),
            }
        }
        strides
    }
}

impl From<Vec<Stride>> for SlotSet {
    fn from(strides: Vec<Stride>) -> SlotSet {
        let slots = strides.into_iter().flat_map(|Stride { first, step, count }| {
            (0..count).map(move |place| Slot(first.wrapping_add(step.wrapping_mul(place))))
        });
        slots.take(Slot::COUNT.into()).collect()
    }
}

impl std::fmt::Debug for SlotSet {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        Vec::<Stride>::from(self.clone()).fmt(f)
    }
}
