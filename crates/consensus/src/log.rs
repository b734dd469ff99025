//! The entries that a member retains, in memory, as the Raft library's storage.
//!
//! The disk is read only at start-up. From then on this copy answers every read, and runs ahead of
//! the disk by the writes that have not synced. Each entry is kept with the hash of the log up to
//! that entry, so that a node outside the group can check that the entries it was sent are the ones
//! that were committed.
//!
//! The entries are consecutive, and start just after the *base*, the last entry that was trimmed.

use std::collections::VecDeque;

use lockstep_model::{
    codec,
    store::{Entry, EntryId, StoredLog, Vote},
};
use raft::{
    GetEntriesContext, RaftState, StorageError,
    eraftpb::{self, ConfState, HardState, Snapshot},
};

use crate::wire;

#[derive(Default)]
pub struct Log {
    pub vote: Vote,
    base: EntryId,
    entries: VecDeque<(EntryId, Entry)>,
    bytes: usize,
    /// For each entry, where its data starts in a count that trimming does not change.
    offsets: VecDeque<u64>,
    members: u64,
}

impl Log {
    pub fn new(stored: StoredLog, members: usize) -> Log {
        let mut log =
            Log { vote: stored.vote, base: stored.base, members: members as u64, ..Log::default() };
        log.append(&stored.entries);
        log
    }

    /// The last entry that was trimmed.
    pub fn base(&self) -> EntryId {
        self.base
    }

    pub fn last(&self) -> EntryId {
        self.entries.back().map_or(self.base, |&(id, _)| id)
    }

    /// The term and index of the last entry, which is how Raft compares logs.
    pub fn rank(&self) -> (u64, u64) {
        let last = self.last();
        (last.term, last.index)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The index up to which the log must be trimmed if at most `bytes` are to stay.
    pub fn horizon(&self, bytes: usize) -> Option<u64> {
        let old = self.offsets.partition_point(|&start| self.end_offset() - start > bytes as u64);
        (old > 0).then_some(self.base.index + old as u64)
    }

    fn end_offset(&self) -> u64 {
        self.offsets.front().map_or(0, |first| first + self.bytes as u64)
    }

    pub fn id_at(&self, index: u64) -> Option<EntryId> {
        match index.checked_sub(self.base.index)? {
            0 => Some(self.base),
            offset => self.entries.get(offset as usize - 1).map(|&(id, _)| id),
        }
    }

    /// The retained entries from `index` on.
    pub fn from(&self, index: u64) -> impl DoubleEndedIterator<Item = &(EntryId, Entry)> {
        let skipped = index.saturating_sub(self.base.index + 1) as usize;
        self.entries.range(skipped.min(self.entries.len())..)
    }

    /// Replaces everything from the first of the entries on.
    pub fn append(&mut self, entries: &[Entry]) {
        for entry in entries {
            while let Some((_, replaced)) =
                self.entries.pop_back_if(|(id, _)| id.index >= entry.index)
            {
                self.bytes -= replaced.data.len();
                self.offsets.pop_back();
            }
            assert_eq!(entry.index, self.last().index + 1, "a log has no gaps");
            self.offsets.push_back(self.end_offset());
            self.bytes += entry.data.len();
            self.entries.push_back((self.last().extend(entry), entry.clone()));
        }
    }

    pub fn trim(&mut self, through: u64) {
        while let Some((id, entry)) = self.entries.pop_front_if(|(id, _)| id.index <= through) {
            self.base = id;
            self.offsets.pop_front();
            self.bytes -= entry.data.len();
        }
    }

    pub fn reset(&mut self, base: EntryId) {
        self.entries.clear();
        self.offsets.clear();
        (self.base, self.bytes) = (base, 0);
    }

    /// Membership never changes. A replaced machine takes over its predecessor's member index.
    pub fn conf_state(&self) -> ConfState {
        ConfState { voters: (1..=self.members).collect(), ..ConfState::default() }
    }

    /// Nothing is built from trimmed entries, so a snapshot only says where the log starts.
    pub fn snapshot_at(&self, base: EntryId) -> Snapshot {
        let mut snapshot = Snapshot { data: codec::encode(&base), ..Snapshot::default() };
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (base.index, base.term);
        metadata.set_conf_state(self.conf_state());
        snapshot
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let (term, vote, commit) = (self.vote.term, self.vote.member, self.base.index);
        Ok(RaftState::new(
            HardState { term, vote, commit, ..HardState::default() },
            self.conf_state(),
        ))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let (max_bytes, mut bytes) = (max_bytes.into().unwrap_or(u64::MAX), 0);
        let fitting = self.from(low).take_while(|(id, entry)| {
            bytes += entry.data.len() as u64 + 16;
            id.index < high && (id.index == low || bytes <= max_bytes)
        });
        Ok(fitting.map(|(_, entry)| wire::raft_entry(entry.clone())).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.id_at(index) {
            Some(id) => Ok(id.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(self.snapshot_at(self.base))
    }
}
