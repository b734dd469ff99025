//! When a sequencer's writes become durable, and when it is told.
//!
//! As with the real writer, a quick disk has one sync under way at a time, and a slow one begins each write at
//! once. There a vote, a trim or an epoch is reported a second sync later, so other logs' writes overtake it.

use std::collections::VecDeque;

use lockstep_model::{NodeId, store::LogId};

use crate::{MS, Micros, World, machine::Input, streams::Stream, world::Local};

#[derive(Default)]
pub struct Syncs {
    /// How many writes are being synced, and when the last of those will be.
    begun: usize,
    end_at: Micros,
    /// The log of each durable write that has not been reported, and when it may be.
    unreported: VecDeque<(LogId, Micros)>,
}

impl World {
    pub(crate) fn begin_sync(&mut self, node: NodeId) {
        let unsynced = self.machine(node).log_disk.unsynced();
        if unsynced == 0 {
            return;
        }
        let begun = self.process(node).syncs.begun;
        let writes = match begun {
            _ if self.has_slow_disk(node) => unsynced - begun,
            0 => {
                let drawn = self.dice_of(Stream::Disk, node).between(1, 4 * unsynced as u64);
                unsynced.min(drawn as usize)
            }
            _ => 0,
        };
        if writes > 0 {
            let (now, delay_us) = (self.now, self.disk_delay(node));
            self.machine_mut(node).traffic.syncs += 1;
            let syncs = &mut self.process(node).syncs;
            (syncs.begun, syncs.end_at) = (syncs.begun + writes, syncs.end_at.max(now + delay_us));
            let delay_us = syncs.end_at - now;
            self.after_on(delay_us, node, Local::Synced { writes });
        }
    }

    /// With no `writes`, it is a second sync that has ended.
    pub(crate) fn synced(&mut self, node: NodeId, writes: usize) {
        let now = self.now;
        if now < self.machine(node).disk_hung_until {
            return self.after_on(10 * MS, node, Local::Synced { writes });
        }
        let oldest = self.machine(node).log_disk.oldest_unsynced(writes);
        let oldest = Vec::from_iter(oldest.map(|write| (write.log, !write.may_be_lost_unseen())));
        let mut note_us = 0;
        if self.has_slow_disk(node) && oldest.iter().any(|&(_, is_noted)| is_noted) {
            note_us = self.disk_delay(node);
            self.after_on(note_us, node, Local::Synced { writes: 0 });
        }
        self.machine_mut(node).log_disk.sync(writes);
        self.check_durable();
        let Syncs { begun, unreported, .. } = &mut self.process(node).syncs;
        *begun -= writes;
        let due = |(log, is_noted)| (log, now + note_us * Micros::from(is_noted));
        unreported.extend(oldest.into_iter().map(due));
        let (mut logs, mut is_waiting) = (Vec::new(), [false; LogId::ALL.len()]);
        unreported.retain(|&(log, due)| {
            is_waiting[log as usize] |= now < due;
            logs.extend((!is_waiting[log as usize]).then_some(log));
            is_waiting[log as usize]
        });
        if !logs.is_empty() {
            self.give(node, Input::Synced(logs));
        }
        self.begin_sync(node);
    }
}
