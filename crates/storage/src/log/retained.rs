//! What one Raft log retains, mirrored in memory.
//!
//! The entries share their bytes with the sequencer's own, so the mirror is cheap. With it the store
//! can restate a log in a new segment without reading the old ones.

use std::collections::VecDeque;

use lockstep_model::store::{Entry, EntryId, LogId, LogWrite, StoredLog, Vote};

#[derive(Default)]
pub struct Retained {
    vote: Vote,
    base: EntryId,
    /// The index of the last entry, or of the base if there is none.
    pub last: u64,
    /// Consecutive up to `last`. During recovery the oldest may be missing, until a later write
    /// trims them.
    entries: VecDeque<Entry>,
    /// Roughly what the entries take on disk.
    pub bytes: u64,
}

impl Retained {
    pub fn base_index(&self) -> u64 {
        self.base.index
    }

    /// Does what [`StoredLog::apply`] does, in time proportional to the change.
    pub fn apply(&mut self, write: &LogWrite) {
        self.vote = write.vote.unwrap_or(self.vote);
        self.base = write.base.unwrap_or(self.base);
        let end = write.entries.first().map_or(u64::MAX, |entry| entry.index);
        while self.entries.front().is_some_and(|old| write.clear || old.index <= self.base.index) {
            self.bytes -= self.entries.pop_front().as_ref().map_or(0, entry_bytes);
        }
        while self.entries.back().is_some_and(|old| old.index >= end) {
            self.bytes -= self.entries.pop_back().as_ref().map_or(0, entry_bytes);
        }
        self.bytes += write.entries.iter().map(entry_bytes).sum::<u64>();
        self.entries.extend(write.entries.iter().cloned());
        self.last = match write.entries.last() {
            Some(entry) => entry.index,
            None if write.clear => self.base.index,
            None => self.last.max(self.base.index),
        };
    }

    /// Whether every entry after the base is here.
    pub fn is_whole(&self) -> bool {
        self.base.index + self.entries.len() as u64 == self.last
    }

    /// A write that changes nothing, but repeats the vote, the base and perhaps the entries.
    pub fn restate(&self, log: LogId, with_entries: bool) -> LogWrite {
        let entries =
            if with_entries { self.entries.iter().cloned().collect() } else { Vec::new() };
        LogWrite { log, vote: Some(self.vote), clear: with_entries, base: Some(self.base), entries }
    }

    pub fn to_stored(&self) -> StoredLog {
        StoredLog { vote: self.vote, base: self.base, entries: self.entries.clone().into() }
    }
}

fn entry_bytes(entry: &Entry) -> u64 {
    entry.data.len() as u64 + 16
}
