//! A sequencer's disk. Writes become durable in order, and a crash keeps any prefix of the rest.
//!
//! Beside each log it keeps the ids of its entries, worked out here from the bytes written, so
//! that the checks can ask what is really durable without trusting the node.

use std::collections::VecDeque;

use lockstep_model::store::{EntryId, LogId, LogWrite, StoredLog, Vote};

#[derive(Default)]
pub struct LogDisk {
    pub durable: Image,
    /// The logs as the process believes them to be.
    written: [Chain; LogId::ALL.len()],
    unsynced: VecDeque<(LogWrite, Vec<EntryId>)>,
    /// What the disks that were destroyed here had made durable.
    destroyed: Vec<[Chain; LogId::ALL.len()]>,
}

/// What a copy of the disk would hold.
#[derive(Clone, Default)]
pub struct Image {
    logs: [StoredLog; LogId::ALL.len()],
    chains: [Chain; LogId::ALL.len()],
}

#[derive(Clone, Default)]
pub struct Chain {
    base: EntryId,
    ids: VecDeque<EntryId>,
    /// The last index after the latest write that cannot be lost unseen.
    noted: u64,
}

impl LogDisk {
    pub fn of_founder() -> LogDisk {
        LogDisk { durable: Image::of_founder(), ..LogDisk::default() }
    }

    /// Queues a write, and returns the id of the entry before its first, and then those of its own.
    pub fn write(&mut self, write: LogWrite) -> Vec<EntryId> {
        let chain = &mut self.written[write.log as usize];
        chain.make_room(&write);
        let mut ids = vec![chain.last()];
        for entry in &write.entries {
            assert_eq!(entry.index, chain.last().index + 1, "a write leaves a gap in the log");
            let id = chain.last().extend(entry);
            chain.ids.push_back(id);
            ids.push(id);
        }
        self.unsynced.push_back((write, ids[1..].to_vec()));
        ids
    }

    pub fn unsynced(&self) -> usize {
        self.unsynced.len()
    }

    pub fn oldest_unsynced(&self, writes: usize) -> impl Iterator<Item = &LogWrite> {
        self.unsynced.iter().take(writes).map(|(write, _)| write)
    }

    /// Makes the oldest `writes` durable.
    pub fn sync(&mut self, writes: usize) {
        for (write, ids) in self.unsynced.drain(..writes) {
            self.durable.logs[write.log as usize].apply(&write);
            let chain = &mut self.durable.chains[write.log as usize];
            chain.make_room(&write);
            chain.ids.extend(ids);
            if !write.may_be_lost_unseen() {
                chain.noted = chain.last().index;
            }
        }
    }

    /// Drops up to `entries` of each log's last entries, as far as they may be lost unseen. This is harsher
    /// than the real store, where a note for one log covers the others. Returns whether any was dropped.
    pub fn lose_tails(&mut self, logs: &[LogId], entries: usize) -> bool {
        let (mut image, mut has_lost) = (self.durable.clone(), false);
        for &id in logs {
            let (log, chain) = (&mut image.logs[id as usize], &mut image.chains[id as usize]);
            let lost = entries.min(chain.last().index.saturating_sub(chain.noted) as usize);
            chain.ids.truncate(chain.ids.len() - lost);
            log.entries.truncate(chain.ids.len());
            has_lost |= lost > 0;
        }
        self.replace(image);
        has_lost
    }

    /// Loses every write that is not durable.
    pub fn crash(&mut self) {
        self.unsynced.clear();
        self.written = self.durable.chains.clone();
    }

    /// Destroys the disk and puts another in its place.
    pub fn replace(&mut self, image: Image) {
        self.destroyed.push(std::mem::replace(&mut self.durable, image).chains);
        self.crash();
    }

    /// Whether the entry is durable, or was when the simulator destroyed a disk. A node cannot be
    /// blamed for counting an acknowledgement that was true when it was sent.
    pub fn vouches_for(&self, log: LogId, id: EntryId) -> bool {
        self.durable.holds(log, id) || self.destroyed.iter().any(|old| old[log as usize].holds(id))
    }
}

impl Image {
    /// What `lockstep init` leaves on a sequencer's disk.
    pub fn of_founder() -> Image {
        Image { logs: LogId::ALL.map(|_| StoredLog::of_founder()), ..Image::default() }
    }

    /// For a founder that has replaced another machine.
    pub fn found_as(&mut self, incarnation: lockstep_model::Incarnation) {
        self.logs.iter_mut().for_each(|log| log.vote.intact_for = Some(incarnation));
    }

    pub fn log(&self, log: LogId) -> &StoredLog {
        &self.logs[log as usize]
    }

    pub fn holds(&self, log: LogId, id: EntryId) -> bool {
        self.chains[log as usize].holds(id)
    }

    pub fn last(&self, log: LogId) -> EntryId {
        self.chains[log as usize].last()
    }

    pub fn has_entries(&self, log: LogId) -> bool {
        self.last(log).index > 0
    }

    /// The disk of a member that has forgotten nothing of either machine's life: for each log, the
    /// entries of the machine that is further ahead, and the later vote.
    pub fn merged_with(mut self, successor: &Image) -> Image {
        for log in [LogId::Lane, LogId::Epochs].map(|log| log as usize) {
            let rank = |image: &Image| {
                let last = image.chains[log].last();
                (last.term, last.index)
            };
            let (earlier, later) = (self.logs[log].vote, successor.logs[log].vote);
            if rank(successor) > rank(&self) {
                self.logs[log] = successor.logs[log].clone();
                self.chains[log] = successor.chains[log].clone();
            }
            let is_later = (later.term, later.member != 0) > (earlier.term, earlier.member != 0);
            let Vote { term, member, .. } = if is_later { later } else { earlier };
            let roster = earlier.roster.merged(later.roster);
            self.logs[log].vote = Vote { term, member, roster, ..earlier };
        }
        self
    }
}

impl Chain {
    /// A trimmed entry counts as held. Trimming too early shows up as a replica that cannot recover.
    pub fn holds(&self, id: EntryId) -> bool {
        match id.index.checked_sub(self.base.index) {
            None => true,
            Some(0) => id == self.base,
            Some(offset) => self.ids.get(offset as usize - 1) == Some(&id),
        }
    }

    fn last(&self) -> EntryId {
        self.ids.back().copied().unwrap_or(self.base)
    }

    /// Drops the entries that `write` trims or replaces.
    fn make_room(&mut self, write: &LogWrite) {
        self.base = write.base.unwrap_or(self.base);
        let end = write.entries.first().map_or(u64::MAX, |entry| entry.index);
        while self.ids.front().is_some_and(|id| write.clear || id.index <= self.base.index) {
            self.ids.pop_front();
        }
        while self.ids.back().is_some_and(|id| id.index >= end) {
            self.ids.pop_back();
        }
    }
}
