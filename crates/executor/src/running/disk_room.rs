//! What a replica knows of the room on its disk.
//!
//! The store is measured after each checkpoint, and the replica deducts what it writes until the next.
//! Having none left does not mean that the disk is full: what was written may have replaced other rows,
//! whose room a compaction frees. So the disk is *full* only once a measurement finds no room and
//! no compaction that could make some. Until then room is *awaited*, and writers wait too.

use std::time::Duration;

use lockstep_model::{Time, message::DiskState};

use super::Running;
use crate::{
    context::Context,
    job::{Measurement, Work},
};

/// While a store is short of room and compacts. Each measurement frees what the next compaction needs.
const COMPACTING_INTERVAL: Duration = Duration::from_millis(20);
/// While a store is full. An operator can make room at any moment.
const FULL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct DiskRoom {
    /// What the store could take when it was measured, less what is being stored now.
    pub bytes: u64,
    is_full: bool,
    next_measurement: Option<Time>,
    /// No checkpoint starts meanwhile, since the measurement could miss it.
    pub is_measuring: bool,
}

impl DiskRoom {
    pub fn new(Measurement { room, is_compacting }: Measurement, now: Time) -> DiskRoom {
        let is_full = room == 0 && !is_compacting;
        let interval =
            is_compacting.then_some(COMPACTING_INTERVAL).or(is_full.then_some(FULL_INTERVAL));
        let next_measurement = interval.map(|interval| now + interval);
        DiskRoom { bytes: room, is_full, next_measurement, is_measuring: false }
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

    pub(super) fn disk_state(&self) -> DiskState {
        match self.disk_room_left() {
            0 if self.disk_room.is_full => DiskState::Full,
            0 => DiskState::AwaitsRoom,
            _ => DiskState::HasRoom,
        }
    }

    pub(super) fn start_measurement(&mut self, context: &mut Context) {
        match self.disk_room.next_measurement.filter(|_| !self.checkpointing) {
            Some(due) if context.now >= due => {
                (self.disk_room.next_measurement, self.disk_room.is_measuring) = (None, true);
                context.start(Work::Measure);
            }
            Some(due) => context.wake_by(due),
            None => {}
        }
    }
}
