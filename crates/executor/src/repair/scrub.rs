//! A replica's check of its own disk: do the stored rows add up to the stored hash?
//!
//! The hash is kept by adding and subtracting, so a row that changes or vanishes leaves the two apart
//! for good, even once it is rewritten. A scrub reads the whole store, and so runs for three reasons only:
//!
//! - The replica is in dispute with a sibling, and the third has no state to settle it ([`Scrub`]).
//! - An operator runs `lockstep verify` ([`Inspection`]).
//! - A sequencer has seen two replicas' results or loans differ (`Replica::recheck`).

use std::time::Duration;

use bytes::Bytes;
use lockstep_model::{
    Epoch, HashKey, Slot, StateHash, Time,
    store::{Fault, View},
};

use super::digest_scan::weight_of;
use crate::{
    checkpoint::{Label, TRANSFER_IN_PROGRESS},
    schedule::NoHash,
    state::{SlotSums, layout},
};

/// How far the scrub for a dispute has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scrub {
    Unneeded,
    /// It starts from the snapshot of the next checkpoint.
    Wanted,
    Running,
    Passed,
}

/// The scrubs that admins ask for. Each takes a checkpoint, and is followed by a rest.
#[derive(Default)]
pub struct Inspection {
    is_wanted: bool,
    /// The epoch of the checkpoint that is being scrubbed, and when that began.
    running: Option<(Epoch, Time)>,
    passed: Option<Epoch>,
    rest_until: Time,
}

impl Inspection {
    /// Succeeds if a checkpoint of epoch `since` or later has passed, and otherwise asks for that.
    pub fn demand(&mut self, since: Epoch, now: Time) -> Result<(), NoHash> {
        if self.passed >= Some(since) {
            return Ok(());
        }
        self.is_wanted |= self.running.is_none() && now >= self.rest_until;
        Err(NoHash::Scrubbing)
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted
    }

    /// Whether to scrub the checkpoint that has just been stored.
    pub fn begin(&mut self, epoch: Epoch, now: Time) -> bool {
        let begins = std::mem::take(&mut self.is_wanted);
        self.running = self.running.or(begins.then_some((epoch, now)));
        begins
    }

    pub fn pass(&mut self, now: Time, min_rest: Duration) {
        let (epoch, began) = self.running.take().expect("it was begun");
        (self.passed, self.rest_until) = (Some(epoch), now + min_rest.max(now - began));
    }
}

/// Scrubs whatever checkpoint the store holds. Nothing may be writing to it.
pub fn scrub_stored(store: &dyn View, hash_key: &HashKey) -> Result<(), Fault> {
    let label = store.get(layout::SUMMARY)?.filter(|label| **label != *TRANSFER_IN_PROGRESS);
    label.map_or(Ok(()), |label| scrub(&Bytes::copy_from_slice(&label), store, hash_key))
}

pub fn scrub(summary: &Bytes, view: &dyn View, hash_key: &HashKey) -> Result<(), Fault> {
    let (expected, mut found) = (Label::decode(summary)?.stored_hash, StateHash::default());
    let mut found_in_slots = SlotSums::default();
    view.scan(&[], layout::SUMMARY, &mut |key, value| {
        let weight = weight_of(key, value, hash_key);
        found += weight;
        if layout::user_key(key).is_some() {
            found_in_slots.add(layout::slot_of(key), weight);
        }
        true
    })?;
    if found != expected {
        return Err(Fault::Corrupt(format!("the stored rows hash to {found}, not {expected}")));
    }
    let sums = SlotSums::read(view)?;
    match (0..Slot::COUNT).find(|&it| sums.of(Slot(it)) != found_in_slots.of(Slot(it))) {
        Some(slot) => Err(Fault::Corrupt(format!("the rows of slot {slot} do not match its hash"))),
        None => Ok(()),
    }
}
