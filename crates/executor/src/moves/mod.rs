//! A replica's part in the [moves](lockstep_model::moves) of slots.
//!
//! A page is a row set, so every replica of the source must make the same one, without holding up the slots'
//! transactions. Each page therefore describes the slots *as of* the start of an earlier epoch: that of the step
//! before, or for the handover that of the switch. It has two parts:
//!
//! - what was written between the page before and that epoch, which the source has kept (`notes`);
//! - the next stretch of the slots, less some rows that have been sent already. A job reads that from the store
//!   (`reading`), and the notes undo whatever later writes have reached the store meanwhile.
//!
//! Once the copy is whole, further pages bring the records whose windows have ended. Those decide no outcome, and
//! are the one part of a page in which replicas may differ.
//!
//! The target writes a page (`page`) into its own store like any rows. Rows of slots that a partition does not own
//! are *foreign*: they count in their slots' sums, but in neither of the partition's hashes.
//!
//! This module holds the state. `schedule/moving.rs` turns slices into tasks, `work` does those, and
//! `running/wishes.rs` says when the replica is ready for more. A new partition begins from a `seed`.
//!
//! Invariant: after each page, the target has exactly the source's slots as of that page's epoch, up to its cursor.

mod notes;
mod page;
mod reading;
mod seed;
mod unstored;
mod work;

use std::collections::BTreeMap;

use lockstep_model::{
    Config, Epoch, LogTime, PartitionId, Placement, SlotSet, StateHash,
    moves::{Move, MoveId, Phase},
    slice::Slice,
};
use notes::Notes;
pub use page::Cursor;
use page::RecordPlace;
pub use reading::{Found, Reading};
pub use seed::{Seed, SeedSearch};
use serde::{Deserialize, Serialize};
pub use work::{Pending, Progress, Site};

use crate::state::State;

/// What a checkpoint holds of the moves that this partition takes part in.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Moving {
    pub parts: BTreeMap<MoveId, Part>,
    /// The hash of the foreign rows.
    pub foreign: StateHash,
    /// The last epoch as of which a page may be made. No sum of deposits may take in amounts from both sides.
    pub barrier: Epoch,
    /// The placements that unfinished tasks may need, each with the epoch that replaced it.
    former_placements: Vec<(Epoch, Placement)>,
}

/// This partition's part in one move.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Part {
    /// The epoch and the time at which the move began.
    pub began: (Epoch, LogTime),
    /// The epoch of its switch or cancellation.
    pub decided: Option<Epoch>,
    /// The epochs of the last task that has been admitted, and of the last that has finished.
    pub admitted: Epoch,
    pub finished: Epoch,
    pub copied: Cursor,
    pub purged: Cursor,
    /// Once the copy is whole: every record from this place on has been sent, or received.
    records_from: RecordPlace,
    /// At the source: whether that holds for all the records that it has.
    pub has_sent_all: bool,
    /// How many pages have followed since.
    pub catch_ups: u32,
    /// At the target: whether the whole copy has had the source's hash.
    pub is_proven: bool,
    is_adopter: bool,
    /// At the source, until its last page.
    notes: Option<Notes>,
}

/// A task of a move.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveTask {
    pub of: Move,
    pub action: Action,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Send {
        as_of: Epoch,
    },
    Receive,
    HandOver,
    Adopt,
    /// Keeps later tasks off the slots until the earlier pages have been made. A receipt that those must hold
    /// could otherwise be replaced, once the horizon has passed it.
    Fence,
    /// The same for a cancellation, after which nothing is noted.
    Forget,
    Purge,
    /// Also purges whatever is left.
    End,
}

impl Action {
    /// Whether later tasks on its slots must wait for it.
    pub fn locks_slots(self) -> bool {
        matches!(self, Action::Adopt | Action::Fence | Action::Forget)
    }

    pub fn awaits_page(self) -> bool {
        matches!(self, Action::Receive | Action::Adopt)
    }

    /// For one of `epoch` that makes a page: the epoch before which all tasks on its slots must have finished.
    pub fn as_of(self, epoch: Epoch) -> Option<Epoch> {
        match self {
            Action::Send { as_of } => Some(as_of),
            Action::HandOver => Some(epoch),
            _ => None,
        }
    }
}

impl Part {
    /// The epochs that a stored checkpoint must have completed before the move can go on. A copy and a purge read
    /// the store, and the source's purge waits until the target has stored the slots.
    pub fn needed_checkpoints(&self) -> impl Iterator<Item = Epoch> {
        let for_copy = self.notes.as_ref().map(|_| self.began.0.back(1));
        let for_purge = self.decided.map(|epoch| epoch.back((!self.is_adopter).into()));
        for_copy.into_iter().chain(for_purge)
    }

    /// The epoch that a checkpoint should complete, if more than `max_bytes` of the notes wait only for that.
    pub fn wanted_checkpoint(&self, max_bytes: usize) -> Option<Epoch> {
        self.notes.as_ref()?.unstored.wanted_checkpoint(max_bytes)
    }

    /// Whether a task has been admitted that will take some of the notes.
    pub fn owes_page(&self) -> bool {
        self.notes.is_some() && self.finished < self.admitted
    }

    pub fn noted_bytes(&self) -> usize {
        self.notes.as_ref().map_or(0, Notes::bytes)
    }

    pub fn burst_bytes(&self, min_bytes: usize) -> usize {
        self.notes.as_ref().map_or(0, |notes| notes.burst_bytes(min_bytes))
    }

    pub fn unsent_bytes(&self) -> usize {
        self.notes.as_ref().map_or(0, |notes| notes.unsent_bytes)
    }
}

impl Moving {
    /// The tasks that a slice gives to partition `me`. `config` is the one that was in force before the slice.
    pub fn admit(&mut self, slice: &Slice, config: &Config, me: PartitionId) -> Vec<MoveTask> {
        let (epoch, next) = (slice.epoch, slice.config.as_deref().unwrap_or(config));
        if next.placement.version() != config.placement.version() {
            self.former_placements.push((epoch, config.placement.clone()));
        }
        let ended = config.moves.active.iter().filter(|it| next.moves.get(it.id).is_none());
        let mut tasks = Vec::new();
        for of in ended.chain(&next.moves.active).filter(|it| it.involves(me)) {
            let is_source = of.source == me;
            let Some(part) = self.parts.get_mut(&of.id) else {
                let notes = is_source.then(|| Notes::new(of.slots.clone(), epoch));
                let (began, admitted, finished) = ((epoch, slice.time), epoch, epoch);
                self.parts
                    .insert(of.id, Part { began, admitted, finished, notes, ..Part::default() });
                self.barrier = epoch;
                continue;
            };
            let is_decided_now = of.phase != Phase::Copying && part.decided.is_none();
            let action = match (of.phase, is_source) {
                _ if next.moves.get(of.id).is_none() => Action::End,
                (Phase::Switched, true) if is_decided_now => Action::HandOver,
                (Phase::Switched, false) if is_decided_now => Action::Adopt,
                (Phase::Cancelled, _) if is_decided_now => Action::Forget,
                _ if !slice.move_steps.contains(&of.id) => continue,
                (Phase::Copying, true) => Action::Send { as_of: part.admitted },
                (Phase::Copying, false) => Action::Receive,
                _ => Action::Purge,
            };
            part.is_adopter |= action == Action::Adopt;
            part.decided = part.decided.or(is_decided_now.then_some(epoch));
            (part.admitted, self.barrier) = (epoch, epoch);
            tasks.push(MoveTask { of: of.clone(), action });
        }
        tasks
    }

    /// The tasks for a slice that moves the horizon of receipts. To be called before [`Moving::admit`].
    pub fn fences(&self, config: &Config) -> Vec<MoveTask> {
        let copying = config.moves.active.iter().filter(|it| it.phase == Phase::Copying);
        let fenced = copying.filter(|it| self.parts.get(&it.id).is_some_and(Part::owes_page));
        fenced.map(|of| MoveTask { of: of.clone(), action: Action::Fence }).collect()
    }

    /// Has the state report what is written to the slots that this partition is sending.
    pub fn watch(&self, state: &mut State) {
        let notes = self.parts.values().flat_map(|part| &part.notes);
        let slots = SlotSet::from_iter(notes.flat_map(|notes| notes.slots.iter()));
        state.cache.hashes.watch.set(&slots);
        state.records.watch.set(&slots);
    }

    /// Notes what the tasks of `epoch` that have just finished have written.
    #[inline]
    pub fn note(&mut self, epoch: Epoch, state: &mut State) {
        let (rows, records) = (&mut state.cache.hashes.watch.seen, &mut state.records.watch.seen);
        if !rows.is_empty() || !records.is_empty() {
            for notes in self.parts.values_mut().flat_map(|part| &mut part.notes) {
                notes.add(epoch, rows, records);
            }
            rows.clear();
            records.clear();
        }
    }

    /// `newest` is that of the last slice admitted.
    #[inline]
    pub fn placement_in<'a>(&'a self, epoch: Epoch, newest: &'a Config) -> &'a Placement {
        let former = self.former_placements.iter().find(|(replaced, _)| epoch < *replaced);
        former.map_or(&newest.placement, |(_, placement)| placement)
    }

    #[inline]
    pub fn forget_placements(&mut self, complete: Epoch) {
        self.former_placements.retain(|(replaced, _)| *replaced > complete);
    }
}
