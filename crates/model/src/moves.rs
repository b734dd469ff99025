//! Moves: how slots pass from one partition, the *source*, to another, the *target*, while they are in use.
//!
//! An operator, or a leader that [rebalances](crate::balance), only adds a [`Move`] to the [`Config`], or cancels one. The cluster does the rest:
//!
//! 1. **Copy.** The source goes on serving the slots, and notes what is written to them. In each *step* it sends
//!    the target one *page*: those notes, the next rows, receipts and records, and the slots' hash.
//! 2. **Switch.** Once the copy is whole and has that hash, one epoch changes the owner. The source sends its last
//!    notes, and the target holds the slots' transactions until those have come. That is the only pause.
//! 3. **Purge.** Once the target has stored the slots, further steps delete them from the source. After a
//!    cancellation they are deleted from the target instead. The move then leaves the configuration.
//!
//! Steps and switches are in the epoch log, and a page is a row set like a loan. So both are replayed, archived and
//! transferred like all else. Each replica tells the epoch leader what it is ready for, in a [`Wish`], and the
//! leader acts when majorities of both partitions agree. That paces a move by the replicas that do the work. No
//! answer depends on a wish being true or recent.
//!
//! Invariants: a slot has one owner in each epoch, and only the owner's rows decide outcomes or count in its hashes.
//! A slot is in at most one move, so a copy always begins on an empty slot.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    BadChange, Config, Epoch, PartitionId, Slot, SlotSet, codec,
    message::fingerprint,
    slice::{LoanId, LoanNumber, RowSet},
};

/// Each makes the configuration longer, and takes a part of its replicas' memory.
pub const MAX_MOVES: usize = 256;
pub const MAX_MOVES_PER_PARTITION: usize = 4;
/// Far less than the sent log's share of the smallest memory budget.
pub const MAX_PAGE_BYTES: usize = 256 << 10;

/// Of the pages among an epoch's loans.
const FIRST_PLACE: u32 = 1 << 29;

/// Moves are numbered in the order in which they began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MoveId(pub u32);

/// What a [`Config`] says of moves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moves {
    /// By id.
    pub active: Vec<Move>,
    /// How many have ever begun.
    pub begun: u32,
    /// It stays after that move has ended, so that an operator can learn the cause.
    pub last_cancelled: Option<(MoveId, Cause)>,
    /// Keeps operators apart: a random name for the `lockstep resize` that is running, and a count that it keeps raising.
    pub operator: Option<(u64, u32)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub id: MoveId,
    pub source: PartitionId,
    pub target: PartitionId,
    pub slots: SlotSet,
    /// About what one step copies or purges. All replicas must make the same pages, whatever their own memory.
    pub page_bytes: usize,
    pub phase: Phase,
    /// The version of the configuration with which that phase began.
    pub since: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Copying,
    Switched,
    Cancelled,
}

/// Why a move was cancelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Cause {
    #[error("an operator cancelled it")]
    Operator,
    #[error("it made no progress: check that the replicas of all partitions are serving")]
    Lapsed,
    #[error("its slots were written faster than they could be copied: move fewer at a time")]
    TooBusy,
    #[error(
        "its source still has request ids from before a migration: wait for `request_ttl_s`, and try again"
    )]
    OldRecords,
    #[error("its target has too little disk space, or too little memory for request ids")]
    NoRoom,
    #[error("the copy did not have the source's hash: run `lockstep verify`")]
    Mismatch,
}

/// All that one replica tells the epoch leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wishes {
    pub moves: Vec<Wish>,
    /// Its partition's, if the replica is ready for what follows that.
    pub standby: Option<crate::standby::Standby>,
    /// The version of a [paused](crate::era) configuration, if the replica has stored all that was ordered before.
    pub stored_pause: Option<u32>,
}

/// What a replica is ready for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wish {
    pub id: MoveId,
    pub phase: Phase,
    /// The replica has finished every step and change of phase up to this epoch.
    pub after: Epoch,
    pub next: Next,
    /// Whether it has room for the pages of several steps, so that the next need not wait for the last.
    pub may_overlap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Next {
    Step,
    /// The switch, or after that the end. The replica would also take another step.
    Advance,
    Cancel(Cause),
}

impl MoveId {
    /// The name of the page that it sends in an epoch. No loan has such a number.
    pub fn page(self, epoch: Epoch) -> LoanId {
        LoanId { epoch, loan: LoanNumber::new(FIRST_PLACE + self.0 % FIRST_PLACE, true) }
    }
}

#[inline]
pub fn is_page(id: LoanId) -> bool {
    id.loan >= MoveId(0).page(id.epoch).loan
}

/// What all replicas' copies of an encoded row set have in common. That leaves out a page's second row, which
/// holds records that each replica may have evicted.
#[inline]
pub fn fingerprint_of_copy(id: LoanId, row_set: &[u8]) -> u64 {
    match is_page(id).then(|| codec::decode::<RowSet>(row_set).ok()?.rows.into_iter().next()?.1) {
        Some(Some(page)) => fingerprint(&page),
        _ => fingerprint(row_set),
    }
}

impl fmt::Display for MoveId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Move {
    pub fn involves(&self, partition: PartitionId) -> bool {
        [self.source, self.target].contains(&partition)
    }

    /// The partition that must delete its copy.
    pub fn purger(&self) -> Option<PartitionId> {
        match self.phase {
            Phase::Copying => None,
            Phase::Switched => Some(self.source),
            Phase::Cancelled => Some(self.target),
        }
    }

    /// The partitions that have work in one of its steps.
    pub fn workers(&self) -> impl Iterator<Item = PartitionId> {
        [self.source, self.target].into_iter().filter(|&it| self.purger().is_none_or(|of| of == it))
    }
}

impl Moves {
    pub fn get(&self, id: MoveId) -> Option<&Move> {
        self.active.iter().find(|it| it.id == id)
    }
}

/// These edit a configuration that is the [next](Config::next) version already.
impl Config {
    /// The slots must all have one owner.
    pub fn begin_move(&mut self, slots: SlotSet, target: PartitionId, page_bytes: usize) -> MoveId {
        let source = self.placement.partition_of_slot(slots.iter().next().unwrap_or(Slot(0)));
        let (id, phase, since) = (MoveId(self.moves.begun), Phase::Copying, self.version);
        self.moves.active.push(Move { id, source, target, slots, page_bytes, phase, since });
        self.moves.begun += 1;
        id
    }

    /// It does nothing after the switch.
    pub fn cancel_move(&mut self, id: MoveId, cause: Cause) {
        let mut copying = self.moves.active.iter_mut().filter(|it| it.phase == Phase::Copying);
        if let Some(cancelled) = copying.find(|it| it.id == id) {
            (cancelled.phase, cancelled.since) = (Phase::Cancelled, self.version);
            self.moves.last_cancelled = Some((id, cause));
        }
    }

    /// Switches a move, or ends one that has been purged. Only the epoch leader may do that.
    pub fn advance_move(&mut self, id: MoveId) {
        match self.moves.active.iter_mut().find(|it| it.id == id) {
            Some(copied) if copied.phase == Phase::Copying => {
                (copied.phase, copied.since) = (Phase::Switched, self.version);
                self.placement = self.placement.with_owner(&copied.slots, copied.target);
            }
            _ => self.moves.active.retain(|it| it.id != id),
        }
    }

    /// An operator may only begin moves, and cancel those that have not switched.
    pub(crate) fn check_moves(&self, next: &Config) -> Result<(), BadChange> {
        let mut expected = self.next();
        expected.moves.operator = next.moves.operator;
        for proposed in &next.moves.active {
            if proposed.id.0 >= self.moves.begun {
                expected.check_new_move(proposed, next)?;
                expected.begin_move(proposed.slots.clone(), proposed.target, proposed.page_bytes);
            } else if proposed.phase == Phase::Cancelled {
                expected.cancel_move(proposed.id, Cause::Operator);
            }
        }
        let message = "a move can only be begun, or cancelled before its switch";
        (expected.moves == next.moves).then_some(()).ok_or(BadChange::Resize(message))
    }

    fn check_new_move(&self, new: &Move, next: &Config) -> Result<(), BadChange> {
        let Move { source, target, slots, .. } = new;
        let active = || self.moves.active.iter();
        let is_busy = |it| active().filter(|of| of.involves(it)).count() >= MAX_MOVES_PER_PARTITION;
        let exists = |config: &Config| target.0 < config.placement.topology().partitions;
        let message = if slots.is_empty() || source == target {
            "a move needs slots that its target does not own"
        } else if slots.iter().any(|slot| self.placement.partition_of_slot(slot) != *source) {
            "the slots of one move must have one owner"
        } else if !(1..=MAX_PAGE_BYTES).contains(&new.page_bytes) {
            "a move's pages must take from 1 byte to 256 KiB"
        } else if !exists(self) || !exists(next) {
            "the target of a move must be an active partition"
        } else if active().any(|other| other.slots.overlaps(slots)) {
            "one of the slots is moving already: wait for that move to end"
        } else if active().len() >= MAX_MOVES || is_busy(*source) || is_busy(*target) {
            "too many moves are under way: wait for some to end"
        } else {
            return Ok(());
        };
        Err(BadChange::Resize(message))
    }
}
