//! A deputy's copy of a ward's entries, on its own disk.
//!
//! A sequencer that restarts assembles everything again from the truncation point, so it needs the
//! entries of every lane. While a lane is down, only its deputies have those. So once a ward has no
//! leader, each member of a deputy stores its copy. A ward that has a leader costs no write.
//!
//! This is no Raft log. Each entry holds one [`Part`] and its lane, and nothing waits for a write.
//! Parts are picked by their hashes, so an old disk or a lost write can only lack some.

use std::collections::VecDeque;

use lockstep_model::{
    LaneId, codec,
    log::{Cut, Part},
    store::{Entry, EntryId, LogId, LogWrite, StoredLog},
};

use crate::{context::Context, deputy::Deputy};

pub struct WardsLog {
    /// The index of the last entry that was trimmed.
    base: u64,
    /// For each later entry: the ward, and the index of the part in the ward's log.
    held: VecDeque<(LaneId, u64)>,
}

impl WardsLog {
    /// Gives what is stored back to the deputies.
    pub fn new(stored: StoredLog, deputies: &mut [Deputy]) -> WardsLog {
        let mut log = WardsLog { base: stored.base.index, held: VecDeque::new() };
        stored.entries.iter().for_each(|entry| log.take_in(entry, deputies));
        log
    }

    /// Stores the next few parts, up to the cuts that have been `assembled`,
    /// and drops what the deputies have dropped. There is one write at a
    /// time, and it is small, so that the lane's own writes hardly wait.
    pub fn poll(&mut self, assembled: &[Cut], deputies: &mut [Deputy], context: &mut Context) {
        if context.unsynced.iter().any(|(log, _)| *log == LogId::Wards) {
            return;
        }
        let former_base = self.base;
        let is_trimmed = |&mut (ward, index): &mut _| {
            deputies.iter().all(|deputy| deputy.ward != ward || index <= deputy.trimmed())
        };
        while self.held.pop_front_if(is_trimmed).is_some() {
            self.base += 1;
        }
        let entries = self.next_entries(assembled, deputies, context);
        entries.iter().for_each(|entry| self.take_in(entry, deputies));
        let base =
            (self.base > former_base).then(|| EntryId { index: self.base, ..EntryId::default() });
        if base.is_some() || !entries.is_empty() {
            context.write(LogWrite { log: LogId::Wards, vote: None, clear: false, base, entries });
        }
    }

    fn next_entries(
        &self,
        assembled: &[Cut],
        deputies: &[Deputy],
        context: &Context,
    ) -> Vec<Entry> {
        let tuning = &context.tuning.sequencer;
        let unled = deputies
            .iter()
            .filter(|it| context.routes.is_unled(it.ward, context.now, &tuning.status));
        let parts = unled.flat_map(|deputy| {
            let last = assembled[deputy.ward.index()].entry.index;
            deputy
                .unstored()
                .take_while(move |part| part.id.index <= last)
                .map(|part| (deputy.ward, part))
        });
        let (mut entries, mut bytes) = (Vec::new(), 0);
        // The next write begins at the next index, so rivals for one index must go in the same.
        let mut place = None;
        for part in parts {
            let is_rival = place.replace((part.0, part.1.id.index)) == place;
            if bytes >= tuning.dispatch.copy_forward_entry_bytes && !is_rival {
                break;
            }
            let index = self.base + (self.held.len() + entries.len()) as u64 + 1;
            let data = codec::encode(&part);
            bytes += data.len();
            entries.push(Entry { index, term: 0, data });
        }
        entries
    }

    /// The store keeps its entries in memory too, so the deputy is given a part that shares their bytes.
    fn take_in(&mut self, entry: &Entry, deputies: &mut [Deputy]) {
        let stored = codec::shared::within(&entry.data, || codec::each(&entry.data).next());
        let (ward, part): (LaneId, Part) = stored.expect("an entry holds a part");
        self.held.push_back((ward, part.id.index));
        if let Some(deputy) = deputies.iter_mut().find(|deputy| deputy.ward == ward) {
            deputy.keep_stored(part);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lockstep_model::{Digest, NodeId, Settings, Time, Topology, Zone};

    use super::*;

    /// A leader that was deposed has passed on entries that were never committed.
    #[test]
    fn rivals_for_an_index_are_all_stored_however_small_the_writes() {
        let (me, topology) =
            (NodeId::Sequencer(LaneId(1), Zone(0)), Topology { partitions: 2, lanes: 2 });
        let context = &mut Context::new(me, topology, Settings::default(), 1, Time::default());
        context.now = context.now + Duration::from_secs(10);
        context.tuning.sequencer.dispatch.copy_forward_entry_bytes = 1;
        let ids = [(1, 1), (2, 1), (2, 2), (3, 2)].map(|(index, term)| EntryId {
            index,
            term,
            hash: Digest::of(&[&[index as u8, term as u8]]),
        });
        let mut deputies = [Deputy::new(LaneId(0))];
        deputies[0].keep(&ids.map(|id| Part { id, previous: Digest::default(), content: None }), 0);

        let mut log = WardsLog::new(StoredLog::default(), &mut deputies);
        for _ in ids {
            log.poll(&[Cut { entry: ids[3], leader: Zone(0) }], &mut deputies, context);
            context.unsynced.clear();
        }
        let entries = context.effects.writes.drain(..).flat_map(|write| write.entries).collect();
        let mut restarted = [Deputy::new(LaneId(0))];
        WardsLog::new(StoredLog { entries, ..StoredLog::default() }, &mut restarted);
        assert_eq!(restarted[0].entries_from(1).count(), ids.len());
    }
}
