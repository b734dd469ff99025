//! The room that copy-forwards take in a lane's log.
//!
//! A copy-forward frees nothing until it is complete, so a log must hold a dead partition's backlog twice.
//! It may [pass its share](lockstep_model::Memory::max_log_bytes) for that. Copies take that spare room
//! first, and only the rest counts against the share, for which requests are refused. That rest counts
//! from the start, or requests could take the room that a copy-forward needs in order to finish.

use std::collections::VecDeque;

use lockstep_consensus::Log;
use lockstep_model::{Epoch, Memory, log::LaneEntry, store::EntryId};

#[derive(Default)]
pub struct Copies {
    /// The index and size of each entry of a copy-forward in the log, up to `scanned`.
    entries: VecDeque<(u64, usize)>,
    scanned: EntryId,
    bytes: usize,
    /// What they will take once the next round of copy-forwards is complete.
    pub peak_bytes: usize,
    /// The truncation point for which that was reckoned.
    pub reckoned_at: Epoch,
}

impl Copies {
    pub fn follow(&mut self, log: &Log) {
        if log.id_at(self.scanned.index) != Some(self.scanned) {
            (self.entries, self.bytes, self.scanned) = (VecDeque::new(), 0, log.base());
        }
        for (id, entry) in log.from(self.scanned.index + 1) {
            if LaneEntry::is_copy_forward(entry) {
                self.entries.push_back((id.index, entry.data.len()));
                self.bytes += entry.data.len();
            }
        }
        self.scanned = log.last();
        while let Some((_, bytes)) = self.entries.pop_front_if(|it| it.0 <= log.base().index) {
            self.bytes -= bytes;
        }
    }

    /// How much of the log does not count against its share.
    pub fn exempt_bytes(&self, memory: &Memory) -> usize {
        self.bytes.saturating_sub(self.in_share(memory))
    }

    /// What the next round of copy-forwards has yet to add.
    pub fn unwritten_bytes(&self) -> usize {
        self.peak_bytes.saturating_sub(self.bytes)
    }

    /// How much of the share is kept free for that.
    pub fn reserved_bytes(&self, memory: &Memory) -> usize {
        self.in_share(memory).saturating_sub(self.bytes)
    }

    /// How much of the log may stay, where `kept` could if it held no copies. Trimming frees nothing
    /// of a backlog, which would be copied again, so room is left for some requests beside it.
    pub fn widen(&self, kept: usize, memory: &Memory) -> usize {
        let free = memory.log_bytes.saturating_sub(self.in_share(memory));
        kept.max(self.bytes + (kept as u128 * free as u128 / memory.log_bytes as u128) as usize / 2)
    }

    fn in_share(&self, memory: &Memory) -> usize {
        let spare = memory.max_log_bytes() - memory.full_log_bytes();
        self.bytes.max(self.peak_bytes).saturating_sub(spare)
    }
}
