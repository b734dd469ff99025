//! A deputy's copy of a ward's entries, on its own disk.
//!
//! A sequencer that restarts assembles everything again from the truncation point, so it needs the
//! entries of every lane. While a lane is down, only its deputies have those, and they may have
//! stopped at the same instant, as in a power cut. So each member of a deputy stores its copy, and
//! says that it holds an entry only once that entry is durable.
//!
//! This is no Raft log. Each entry holds one [`Part`], and rivals for an index of the ward are all
//! kept. Parts are picked by their hashes, so an old disk or a lost write can only lack some.
//!
//! Invariant: a part is written only after one for the index before it. So trimming, which takes
//! entries from the front, leaves little that the ward has trimmed.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use lockstep_model::{
    Digest, codec,
    log::Part,
    store::{Entry, EntryId, LogId, LogWrite, StoredLog},
};

use crate::{assemble::Held, context::Context};

/// No more parts are written while this much waits for the disk, so that a backlog is stored step by step.
const MAX_WRITING_BYTES: usize = 16 << 20;
const MAX_WRITES: usize = 32;

/// A whole entry of the ward, as it is stored. The store keeps its entries in memory, so the deputy
/// shares their bytes and decodes them only on request.
#[derive(Debug, PartialEq)]
pub struct StoredPart {
    pub id: EntryId,
    pub previous: Digest,
    /// See [`Part::entry_bytes`].
    pub entry_bytes: usize,
    data: Bytes,
}

impl StoredPart {
    pub fn of(part: &Part) -> StoredPart {
        StoredPart::new(part, codec::encode_sized(part).into())
    }

    fn new(part: &Part, data: Bytes) -> StoredPart {
        StoredPart { id: part.id, previous: part.previous, entry_bytes: part.entry_bytes(), data }
    }

    pub fn part(&self) -> Part {
        decode(&self.data)
    }
}

fn decode(data: &Bytes) -> Part {
    codec::shared::within(data, || codec::each(data).next()).expect("an entry holds a part")
}

pub struct WardLog {
    log: LogId,
    /// The index of the last entry that was trimmed.
    base: u64,
    /// For each later entry: the index of its part in the ward's log.
    indexes: VecDeque<u64>,
    /// The highest of those so far.
    highest: u64,
    /// The parts of the copy that wait for a write, and the parts and the size of each write that is under way.
    unwritten: BTreeMap<(u64, Digest), EntryId>,
    writing: VecDeque<(Vec<EntryId>, usize)>,
    /// The best part that is durable.
    newest: EntryId,
}

impl WardLog {
    /// Puts what is stored into `copy`.
    pub fn new(log: LogId, stored: StoredLog, copy: &mut Held<StoredPart>) -> WardLog {
        let (indexes, highest, unwritten, writing, newest) = Default::default();
        let base = stored.base.index;
        let mut ward_log = WardLog { log, base, indexes, highest, unwritten, writing, newest };
        for Entry { data, .. } in stored.entries {
            let part = StoredPart::new(&decode(&data), data);
            ward_log.append(part.id);
            ward_log.synced(part.id);
            copy.insert((part.id.index, part.id.hash), part);
        }
        ward_log
    }

    /// Notes a part that is new in the copy.
    pub fn add(&mut self, id: EntryId) {
        self.unwritten.insert((id.index, id.hash), id);
    }

    pub fn newest(&self) -> EntryId {
        self.newest
    }

    /// Whether all that the copy has up to the ward's `index` is durable.
    pub fn is_durable_through(&self, index: u64) -> bool {
        let writing = self.writing.iter().filter_map(|(parts, _)| parts.first());
        let mut firsts = writing.chain(self.unwritten.values().next());
        firsts.all(|it| it.index > index)
    }

    /// Stores the next parts, and drops those up to the ward's index `trimmed`.
    pub fn poll(&mut self, copy: &Held<StoredPart>, trimmed: u64, context: &mut Context) {
        while self.unwritten.first_key_value().is_some_and(|(key, _)| key.0 <= trimmed) {
            self.unwritten.pop_first();
        }
        let unsynced = context.unsynced.iter().filter(|(log, _)| *log == self.log).count();
        while self.writing.len() > unsynced
            && let Some((parts, _)) = self.writing.pop_front()
        {
            parts.into_iter().for_each(|id| self.synced(id));
        }
        if unsynced >= MAX_WRITES {
            return;
        }
        self.highest = self.highest.max(trimmed);
        let former_base = self.base;
        while self.indexes.pop_front_if(|index| *index <= trimmed).is_some() {
            self.base += 1;
        }
        let (parts, entries): (_, Vec<_>) = self.next_entries(copy).into_iter().unzip();
        let base =
            (self.base > former_base).then(|| EntryId { index: self.base, ..EntryId::default() });
        if base.is_some() || !entries.is_empty() {
            self.writing.push_back((parts, entries.iter().map(|it| it.data.len()).sum()));
            context.write(LogWrite { log: self.log, vote: None, clear: false, base, entries });
        }
    }

    fn synced(&mut self, id: EntryId) {
        if id.rank() > self.newest.rank() {
            self.newest = id;
        }
    }

    fn next_entries(&mut self, copy: &Held<StoredPart>) -> Vec<(EntryId, Entry)> {
        let mut entries = Vec::new();
        let mut bytes: usize = self.writing.iter().map(|(_, bytes)| bytes).sum();
        while bytes < MAX_WRITING_BYTES
            && let Some(next) = self.unwritten.first_entry()
            && next.key().0 <= self.highest + 1
        {
            let StoredPart { id, data, .. } = &copy[&next.remove_entry().0];
            bytes += data.len();
            entries.push((*id, Entry { index: self.append(*id), term: 0, data: data.clone() }));
        }
        entries
    }

    /// Returns the part's index in this log.
    fn append(&mut self, id: EntryId) -> u64 {
        self.indexes.push_back(id.index);
        self.highest = self.highest.max(id.index);
        self.base + self.indexes.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{LaneId, NodeId, Settings, Time, Topology, Zone};

    use super::*;

    const LOG: LogId = LogId::FirstWard;

    struct Member {
        context: Context,
        copy: Held<StoredPart>,
        log: WardLog,
        disk: StoredLog,
    }

    fn id((index, term): (u64, u64)) -> EntryId {
        EntryId { index, term, hash: Digest::of(&[&[index as u8, term as u8]]) }
    }

    impl Member {
        fn on(disk: StoredLog) -> Member {
            let (me, topology) =
                (NodeId::Sequencer(LaneId(1), Zone(0)), Topology { partitions: 2, lanes: 2 });
            let context = Context::new(me, topology, Settings::default(), 1, Time::default());
            let mut copy = Held::new();
            let log = WardLog::new(LOG, disk.clone(), &mut copy);
            Member { context, copy, log, disk }
        }

        fn receive(&mut self, places: &[(u64, u64)]) {
            for id in places.iter().copied().map(id) {
                let part = Part { id, previous: Digest::default(), content: None };
                self.copy.insert((id.index, id.hash), StoredPart::of(&part));
                self.log.add(id);
            }
            self.log.poll(&self.copy, 0, &mut self.context);
        }

        fn sync(&mut self) {
            self.context.effects.writes.drain(..).for_each(|write| self.disk.apply(&write));
            self.context.unsynced.clear();
            self.receive(&[]);
        }
    }

    /// A leader that was deposed has passed on entries that were never committed.
    #[test]
    fn rivals_for_an_index_are_all_stored_however_late_they_come() {
        let mut member = Member::on(StoredLog::default());
        for place in [(1, 1), (2, 1), (3, 1), (2, 2), (3, 2)] {
            member.receive(&[place]);
            assert!(!member.log.is_durable_through(place.0));
            member.sync();
            assert!(member.log.is_durable_through(3));
        }
        let restarted = Member::on(member.disk);
        assert_eq!((restarted.copy, restarted.log.newest()), (member.copy, id((3, 2))));
    }

    #[test]
    fn parts_after_a_gap_wait_for_it_to_be_filled() {
        let mut member = Member::on(StoredLog::default());
        member.receive(&[(1, 1), (3, 1)]);
        member.sync();
        assert_eq!((member.log.newest(), member.disk.entries.len()), (id((1, 1)), 1));
        member.receive(&[(2, 1)]);
        member.sync();
        assert_eq!((member.log.newest(), member.disk.entries.len()), (id((3, 1)), 3));
    }
}
