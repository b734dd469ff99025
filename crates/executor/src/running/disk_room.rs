//! What a replica knows of the room on its disk.
//!
//! The store is measured after each checkpoint, and the replica deducts what it writes until the next.
//! Having none left does not mean that the disk is full: what was written may have replaced other rows,
//! whose room a compaction frees. So the disk is *full* only once a measurement finds no room and
//! no compaction that could make some. Until then room is *awaited*, and writers wait too.
//!
//! No compaction frees what a snapshot reads. Once snapshots have taken most of the room, those of callers give way.
//! A backup's base goes on with a new one. A state transfer that advances keeps the tables that it has yet to send.
//! Writers then wait: under a steady load it would otherwise never end.
//!
//! Deletions go on, and live on the store's [`Margin`]. Each leaves a record of its id, even if it deletes nothing. So those
//! that would leave a receipt end when the margin is thin. The others are rationed once it is gone, and never end for
//! good, since a replica whose margin is thin drops each record as soon as its window has passed.
//!
//! A checkpoint also *carries* unfinished tasks, the sent log and pending entries. Once the margin is gone, the last two
//! get only a part of what is left, so that they cannot keep deletions from being stored: loans wait, and entries are dropped.
//!
//! A burst can make a checkpoint that does not fit at all. Deletions cannot be stored behind it, so the replica
//! then begins again from its store, and replays both before it takes the next. If that would fit once the deleted rows
//! are gone, they are [cleared](super::clearing) first.

use std::time::Duration;

use lockstep_model::{
    Time,
    message::DiskState,
    store::{Fault, Margin},
};

use super::Running;
use crate::{
    context::Context,
    job::{Measurement, Work},
};

/// While a store is short of room and compacts. Each measurement frees what the next compaction needs.
const COMPACTING_INTERVAL: Duration = Duration::from_millis(20);
/// While a store is full. An operator can make room at any moment.
const FULL_INTERVAL: Duration = Duration::from_millis(100);
/// A checkpoint that takes this long may be waiting for room.
const SLOW_CHECKPOINT: Duration = Duration::from_secs(1);
/// One that has waited this long on a full disk is given up, if a later one may be smaller.
const HOPELESS_CHECKPOINT: Duration = Duration::from_secs(10);
/// The quota of dated ids' records, for all tenants together, once the margin is gone. That is a few hundred.
const LAST_RECORD_BYTES: usize = 4 << 10;

pub(super) struct DiskRoom {
    /// What the store could take when it was measured, less what is being stored now.
    pub bytes: u64,
    /// What it could take after all compactions.
    lasting_bytes: u64,
    pub stored_bytes: u64,
    is_full: bool,
    pub is_pinned: bool,
    pub wants_clearing: bool,
    margin: Margin,
    /// How far one checkpoint may pass the room.
    overdraft: u64,
    /// What the last checkpoint carried.
    pub carried_bytes: u64,
    next_measurement: Option<Time>,
    /// No checkpoint starts meanwhile, since the measurement could miss it.
    pub measuring_since: Option<Time>,
    /// Whether that measurement began during a checkpoint. It can then show only that there is no room.
    is_partial: bool,
}

impl DiskRoom {
    pub fn new(measurement: Measurement, now: Time) -> DiskRoom {
        let Measurement {
            room,
            lasting_room,
            stored_bytes,
            margin,
            overdraft,
            is_pinned,
            is_compacting,
            wants_clearing,
        } = measurement;
        let is_full = room == 0 && !is_compacting;
        let interval =
            is_compacting.then_some(COMPACTING_INTERVAL).or(is_full.then_some(FULL_INTERVAL));
        let next_measurement = interval.map(|interval| now + interval);
        DiskRoom {
            bytes: room,
            lasting_bytes: lasting_room,
            stored_bytes,
            is_full,
            margin,
            overdraft,
            is_pinned,
            wants_clearing,
            carried_bytes: 0,
            next_measurement,
            measuring_since: None,
            is_partial: false,
        }
    }

    pub fn checkpointed(&mut self, measurement: Measurement, now: Time) {
        let DiskRoom { measuring_since, is_partial, .. } = *self;
        *self = DiskRoom { measuring_since, is_partial, ..DiskRoom::new(measurement, now) };
    }

    pub fn measured(&mut self, mut measurement: Measurement, now: Time) {
        let is_void = self.is_partial && measurement.room > 0;
        if is_void {
            (measurement.room, measurement.is_compacting) = (self.bytes, true);
        }
        *self = DiskRoom { carried_bytes: self.carried_bytes, ..DiskRoom::new(measurement, now) };
        if is_void && self.bytes > 0 {
            self.next_measurement = Some(now + SLOW_CHECKPOINT);
        }
    }

    pub fn is_making_room(&self) -> bool {
        self.bytes < self.lasting_bytes / 2
    }

    pub fn max_carried_bytes(&self) -> u64 {
        if self.margin == Margin::Gone { self.overdraft } else { u64::MAX }
    }
}

impl Running {
    /// How many more bytes may be written, once all that has been written is stored.
    pub fn disk_room_left(&self) -> u64 {
        let state = self.scheduler.state();
        let written = state.cache.write_buffer_bytes();
        // A new byte needs room to be stored and room to be compacted. One that replaces another needs
        // only the first.
        let replaced = state.cache.replaced_bytes().min(written);
        let unstored = written - replaced / 2 + state.records.unstored_bytes();
        self.disk_room.bytes.saturating_sub(unstored as u64)
    }

    /// The same, after all compactions.
    pub(super) fn lasting_room_left(&self) -> u64 {
        self.disk_room.lasting_bytes.saturating_sub(self.disk_room.bytes - self.disk_room_left())
    }

    /// Whether the slots that are arriving are about to take the last room from callers.
    pub(super) fn is_filled_by_moves(&self) -> bool {
        self.lasting_room_left()
            < (self.room_before_moves / 4).min(self.disk_room.overdraft.saturating_mul(2))
    }

    /// Notes that all that has been written is being stored.
    pub(super) fn charge_checkpoint(&mut self) {
        let left = (self.disk_room_left(), self.lasting_room_left());
        (self.disk_room.bytes, self.disk_room.lasting_bytes) = left;
        self.disk_room.carried_bytes = self.carried_bytes();
    }

    pub(super) fn disk_state(&mut self) -> DiskState {
        let takes_receipts = self.disk_room.margin == Margin::Ample;
        let census = &self.scheduler.state().records.receipts.totals().census;
        let over_quota = self.overdrafts.review(census, self.disk_room.lasting_bytes);
        match self.disk_room_left() {
            0 if self.disk_room.is_full && takes_receipts => DiskState::FullOfRows,
            0 if self.disk_room.is_full => DiskState::Full,
            0 => DiskState::AwaitsRoom,
            _ if !over_quota.is_empty() => DiskState::FullForReceiptsOf(over_quota),
            _ => DiskState::HasRoom,
        }
    }

    pub fn is_disk_full(&self) -> bool {
        self.disk_room.is_full
    }

    /// Whether the disk can take no more records, not even those of deletions.
    pub(super) fn lacks_disk_for_records(&self) -> bool {
        self.disk_room.margin == Margin::Gone
            && self.scheduler.state().records.open_bytes() > LAST_RECORD_BYTES
    }

    pub(super) fn carried_bytes(&self) -> u64 {
        (self.scheduler.task_bytes()
            + self.scheduler.exchange().sent_log.bytes()
            + self.scheduler.recorder().unstored_bytes()) as u64
    }

    /// The size at which the sent log holds requests back.
    pub(super) fn sent_log_share(&self, context: &Context) -> usize {
        context.settings.memory.sent_log_bytes.min(self.disk_room.max_carried_bytes() as usize)
    }

    /// For how long the checkpoint has been under way, if one is.
    pub fn checkpoint_age(&self, now: Time) -> Duration {
        if self.checkpointing { now - self.last_checkpoint.0 } else { Duration::ZERO }
    }

    /// Admission does not heed one full disk beside two with room, so that replica holds itself back. But if no
    /// sibling serves meanwhile, it goes on in memory, so that reads need not wait for the disk.
    pub(super) fn heed_disk(&mut self, context: &mut Context) -> Result<(), Fault> {
        let may_be_smaller = self.scheduler.state().cache.write_buffer_bytes() > 0
            || !self.scheduler.has_room()
            || self.disk_room.carried_bytes
                > self.disk_room.overdraft.max(2 * self.carried_bytes());
        if self.is_disk_full()
            && self.disk_room.margin == Margin::Gone
            && self.checkpoint_age(context.now) >= HOPELESS_CHECKPOINT
            && may_be_smaller
            && !(self.is_clearing() && self.watermark.includes(&self.released))
        {
            return Err(Fault::NoRoom);
        }
        self.squeeze_writes(context)?;
        self.ask_for_leave(context);
        if self.disk_room.is_pinned {
            self.snapshots.give_way();
        }
        if context.now < context.replays_until
            && (self.impediment(context.now).is_none() || !self.scheduler.has_room())
        {
            context.replays_until = context.now;
        }
        // A slow measurement keeps the checkpoint from even starting.
        let measuring =
            self.disk_room.measuring_since.map_or(Duration::ZERO, |it| context.now - it);
        let is_needed = self.checkpoint_age(context.now).max(measuring) >= SLOW_CHECKPOINT
            && !context.sibling_reports.has_one_serving(context.now, &context.tuning.executor);
        let storable_bytes = self.disk_room.bytes.saturating_add(self.disk_room.overdraft);
        self.scheduler.storable_bytes = if is_needed || context.now < context.replays_until {
            u64::MAX
        } else {
            storable_bytes
        };
        self.scheduler.state_mut().records.lacks_disk =
            self.disk_room.is_full && self.disk_room.margin != Margin::Ample;
        Ok(())
    }

    /// A slow disk need store only each row's last write, so the others must not keep the replica from running.
    fn squeeze_writes(&mut self, context: &Context) -> Result<(), Fault> {
        let max_bytes = context.tuning.executor.write_buffer_overrun_factor
            * context.settings.memory.checkpoint_bytes;
        if self.checkpointing
            && self.scheduler.state().cache.write_buffer_bytes() > max_bytes
            && (self.checkpoint_age(context.now) >= SLOW_CHECKPOINT
                || self.impediment(context.now).is_some())
        {
            self.scheduler.state_mut().cache.squeeze_write_buffer()?;
        }
        Ok(())
    }

    pub(super) fn start_measurement(&mut self, context: &mut Context) {
        let next = self.disk_room.next_measurement;
        let slow_from = Some(self.last_checkpoint.0 + SLOW_CHECKPOINT);
        match (if self.checkpointing { next.max(slow_from) } else { next })
            .filter(|_| self.disk_room.measuring_since.is_none())
        {
            Some(due) if context.now >= due => {
                (self.disk_room.next_measurement, self.disk_room.measuring_since) =
                    (None, Some(context.now));
                self.disk_room.is_partial = self.checkpointing;
                context.start(Work::Measure { may_clear: self.is_clearing() });
            }
            Some(due) => context.wake_by(due),
            None => {}
        }
    }
}
