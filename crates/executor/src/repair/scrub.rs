//! A replica's check of its own disk: do the stored rows add up to the stored hash?
//!
//! The hash is kept by adding and subtracting, so a row that changes or vanishes leaves the two apart
//! for good, even once it is rewritten. A scrub reads the whole store, and so runs for four reasons only:
//!
//! - The store has just been [fetched](super::transfer).
//! - A sibling doubts the copy that it was sent, or a dispute has no third replica to settle it ([`SelfCheck`]).
//! - An operator runs `lockstep verify` ([`Inspection`]).
//! - A sequencer has seen two replicas' results or loans differ (`Replica::recheck`).

use std::{ops::Range, time::Duration};

use lockstep_model::{
    Blob, Epoch, HashKey, Slot, StateHash, Time,
    store::{Fault, View},
};

use super::weight::weight_of;
use crate::{
    checkpoint::{Label, TRANSFER_IN_PROGRESS},
    schedule::NoHash,
    state::{SlotSums, layout},
};

/// The scrub of a replica whose state is in doubt.
#[derive(Default)]
pub struct SelfCheck {
    stage: Stage,
    /// The last search in which a sibling has doubted this replica.
    doubted_in: Option<u64>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Unneeded,
    /// It starts from the snapshot of the next checkpoint.
    Wanted,
    Running,
    Passed,
}

impl SelfCheck {
    /// A sibling wants state. Says whether this replica is mute, though its store is sound.
    pub fn hear_search(&mut self, search: u64, is_doubted: bool, is_mute: bool) -> bool {
        let is_new_doubt = is_doubted && self.doubted_in.replace(search) != Some(search);
        self.stage = match self.stage {
            Stage::Unneeded if is_mute => Stage::Wanted,
            Stage::Unneeded | Stage::Passed if is_new_doubt => Stage::Wanted,
            Stage::Passed if !is_mute => Stage::Unneeded,
            stage => stage,
        };
        self.stage == Stage::Passed
    }

    pub fn want(&mut self) {
        if self.stage != Stage::Running {
            self.stage = Stage::Wanted;
        }
    }

    pub fn is_wanted(&self) -> bool {
        self.stage == Stage::Wanted
    }

    /// Whether to scrub the checkpoint that has just been stored.
    pub fn begin(&mut self) -> bool {
        let begins = self.is_wanted();
        if begins {
            self.stage = Stage::Running;
        }
        begins
    }

    pub fn pass(&mut self) {
        self.stage = Stage::Passed;
    }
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
    match Sweep::default().step(store, hash_key, usize::MAX)? {
        Finding::Differs(how) => Err(Fault::Corrupt(how)),
        _ => Ok(()),
    }
}

/// A scrub that can be done in steps. Each slot has a sum of its own, so the steps for rows may read different checkpoints.
pub enum Sweep {
    /// The next slot, and how many to read at once.
    Rows { from: u16, width: u16 },
    /// The next key of the receipts, records and builds, and what those from there on must add up to.
    Others { from: Blob, expected: StateHash },
}

pub enum Finding {
    Unfinished,
    /// The store holds no checkpoint at the moment.
    Mixture,
    AddsUp,
    Differs(String),
}

impl Default for Sweep {
    fn default() -> Sweep {
        Sweep::Rows { from: 0, width: 1 }
    }
}

impl Sweep {
    pub fn percent(&self) -> usize {
        let Sweep::Rows { from, .. } = *self else { return 99 };
        usize::from(from) * 99 / usize::from(Slot::COUNT)
    }

    pub fn needs_same_view(&self) -> bool {
        matches!(self, Sweep::Others { .. })
    }

    /// Reads about `max_bytes`, but whole slots.
    pub fn step(
        &mut self,
        view: &dyn View,
        hash_key: &HashKey,
        max_bytes: usize,
    ) -> Result<Finding, Fault> {
        let stored_hash = match view.get(layout::SUMMARY)? {
            Some(label) if *label == *TRANSFER_IN_PROGRESS => return Ok(Finding::Mixture),
            Some(label) => Label::decode(&label)?.stored_hash,
            None => StateHash::default(),
        };
        let (sums, mut bytes) = (SlotSums::read(view)?, 0);
        while bytes < max_bytes {
            match self {
                Sweep::Rows { from: Slot::COUNT, .. } => {
                    let mut expected = stored_hash;
                    expected -= sums.total();
                    *self = Sweep::Others { from: layout::RECEIPTS.into(), expected };
                }
                Sweep::Rows { from, width } => {
                    let slots = *from..(*from + *width).min(Slot::COUNT);
                    let (found, read_bytes) = weigh_slots(view, slots.clone(), hash_key)?;
                    let differs = |&(slot, sum): &(u16, StateHash)| sums.of(Slot(slot)) != sum;
                    if let Some((slot, _)) = slots.clone().zip(found).find(differs) {
                        let how = format!("the rows of slot {slot} do not match its hash");
                        return Ok(Finding::Differs(how));
                    }
                    let is_short = read_bytes < max_bytes / 4;
                    *width =
                        if is_short { (*width * 2).min(Slot::COUNT) } else { width.div_ceil(2) };
                    (*from, bytes) = (slots.end, bytes + read_bytes);
                }
                Sweep::Others { from, expected } => {
                    let mut next = None;
                    view.scan(&from.clone(), layout::SUMMARY, &mut |key, value| {
                        if bytes >= max_bytes {
                            next = Some(key.into());
                            return false;
                        }
                        *expected -= weight_of(key, value, hash_key);
                        bytes += key.len() + value.len();
                        true
                    })?;
                    match next {
                        Some(next) => *from = next,
                        None if *expected == StateHash::default() => return Ok(Finding::AddsUp),
                        None => {
                            let how = format!("the stored rows do not hash to {stored_hash}");
                            return Ok(Finding::Differs(how));
                        }
                    }
                }
            }
        }
        Ok(Finding::Unfinished)
    }
}

/// What the rows and large values of each slot add up to, and how many bytes they take in all.
fn weigh_slots(
    view: &dyn View,
    slots: Range<u16>,
    hash_key: &HashKey,
) -> Result<(Vec<StateHash>, usize), Fault> {
    let (mut sums, mut bytes) = (vec![StateHash::default(); slots.len()], 0);
    let rows = [slots.start, slots.end].map(|slot| slot.to_be_bytes().to_vec());
    let large = rows.each_ref().map(|it| layout::large_key(it));
    for [from, to] in [rows, large] {
        view.scan(&from, &to, &mut |key, value| {
            // A key that is out of place fails the scan.
            let place =
                layout::user_key(key).map(|_| layout::slot_of(key).0.wrapping_sub(slots.start));
            if let Some(sum) = place.and_then(|it| sums.get_mut(usize::from(it))) {
                *sum += weight_of(key, value, hash_key);
            }
            bytes += key.len() + value.len();
            true
        })?;
    }
    Ok((sums, bytes))
}
