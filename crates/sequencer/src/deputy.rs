//! Keeps the other lanes going while a lane is down, or is cut off.
//!
//! Every lane needs parts of every other's entries. So each lane has *deputies*, the next two lanes,
//! and is their *ward*. Each member of a deputy keeps a copy of the ward's entries from the truncation
//! point on, in memory and [on disk](crate::ward_log).
//!
//! The ward sends its deputies whole entries in place of parts, so the copy can supply any sequencer
//! or [stand-in](crate::stand_in) that cannot get the ward's parts from the ward. The member tells
//! the epoch leader how far it has synced them, and no epoch covers more.
//!
//! An entry leaves the copy only once the truncation point has passed it. The ward says with its
//! entries how far it has trimmed, so the copy stays as small as the ward's log even in a member that
//! hears of no epochs.

use std::collections::btree_map::Entry;

use lockstep_model::{
    Digest, LaneId, NodeId,
    log::Part,
    message::{Order, WantParts},
    store::{EntryId, LogId, StoredLog},
};

use crate::{
    assemble::{Held, follow_back},
    context::Context,
    epochs::Chain,
    lane::Lane,
    path::Urgency,
    ward_log::{StoredPart, WardLog},
};

/// A sequencer's duties for one ward.
pub struct Deputy {
    pub ward: LaneId,
    /// The ward's entries after the truncation point, by index and hash. Some may never have been
    /// committed. A member pulls those that it has missed in order to assemble.
    copy: Held<StoredPart>,
    /// Counted as the ward counts its log: see [`Part::entry_bytes`].
    copy_bytes: usize,
    /// The index up to which entries have been dropped.
    trimmed: u64,
    log: WardLog,
    /// The last entry that was reported as held, and to which epoch leader.
    reported: Option<(EntryId, NodeId)>,
    /// An entry that the ward's leader has asked about, until it is held.
    wanted: Option<EntryId>,
}

impl Deputy {
    pub fn new(ward: LaneId, log: LogId, stored: StoredLog) -> Deputy {
        let mut copy = Held::new();
        let log = WardLog::new(log, stored, &mut copy);
        Deputy {
            ward,
            copy_bytes: copy.values().map(|it| it.entry_bytes).sum(),
            copy,
            trimmed: 0,
            log,
            reported: None,
            wanted: None,
        }
    }

    /// Adds whole entries of the ward to the copy. Their sender has `trimmed` up to that index.
    pub fn keep(&mut self, entries: &[Part], trimmed: u64) {
        self.trim(trimmed);
        for entry in entries.iter().filter(|entry| entry.id.index > self.trimmed) {
            if let Entry::Vacant(place) = self.copy.entry((entry.id.index, entry.id.hash)) {
                self.copy_bytes += place.insert(StoredPart::of(entry)).entry_bytes;
                self.log.add(entry.id);
            }
        }
    }

    /// Trims the copy, and writes what is new in it.
    pub fn store(&mut self, chain: &Chain, context: &mut Context) {
        self.trim(chain.oldest().cuts[self.ward.index()].entry.index);
        self.log.poll(&self.copy, self.trimmed, context);
    }

    /// Takes in an [`Order::WantHeld`], and asks its sender for what is missing.
    pub fn hear_wanted(
        &mut self,
        from: NodeId,
        entry: EntryId,
        chain: &Chain,
        context: &mut Context,
    ) {
        if !chain.is_in_touch(context.now) {
            return;
        }
        self.wanted = Some(entry);
        if let Err(first) = follow_back(&self.copy, |it| it.previous, entry, self.covered(chain)) {
            let (lane, reader, last) = (self.ward, context.lane, entry.index);
            context.send(from, Order::WantParts(WantParts { lane, reader, first, last }));
        }
    }

    /// Tells the epoch leader how far the disk has the entries that no epoch covers yet.
    pub fn report_held(&mut self, own: &Lane, chain: &Chain, context: &mut Context) {
        let (lane, covered) = (self.ward, self.covered(chain));
        let Some(leader) = chain.leader().filter(|_| chain.is_in_touch(context.now)) else {
            return;
        };
        let holds = |entry: EntryId| {
            self.log.is_durable_through(entry.index)
                && follow_back(&self.copy, |it| it.previous, entry, covered).is_ok()
        };
        // That entry is overdue, so the epoch leader may not be the one that is known here.
        if let Some(entry) = self.wanted.take_if(|entry| holds(*entry)) {
            for member in context.topology.epoch_members() {
                context.send(member, Order::Held { lane, entry });
            }
        }
        let (entry, news) = (self.log.newest(), Some((self.log.newest(), leader)));
        if entry.index > covered && news != self.reported && holds(entry) {
            self.reported = news;
            // The leaders' pipeline is the quickest. A follower's report may share the frame in which
            // it reports its own lane's entry.
            let wait = context.tuning.path.wait_for_phase * u32::from(!own.group.is_leader());
            context.hold(leader, Order::Held { lane, entry }, Urgency::By(context.now + wait));
        }
    }

    /// Whether an epoch is unlikely to wait for this member's word, unless it leads.
    pub fn is_spare(&self, context: &Context) -> bool {
        self.wanted.is_none() && context.topology.deputies_of(self.ward).count() > 1
    }

    /// The last index of the ward that epochs are known to cover.
    fn covered(&self, chain: &Chain) -> u64 {
        chain.head().cuts[self.ward.index()].entry.index
    }

    /// Drops the entries up to `index`, which the truncation point has passed.
    fn trim(&mut self, index: u64) {
        self.trimmed = self.trimmed.max(index);
        while let Some(old) = self.copy.first_entry().filter(|old| old.key().0 <= self.trimmed) {
            self.copy_bytes -= old.remove().entry_bytes;
        }
    }

    pub fn trimmed(&self) -> u64 {
        self.trimmed
    }

    /// The lowest index that the copy holds.
    pub fn first_index(&self) -> Option<u64> {
        self.copy.first_key_value().map(|(&(index, _), _)| index)
    }

    /// The ward's entries from `first` on, up to the first gap in the copy.
    pub fn entries_from(&self, first: u64) -> impl Iterator<Item = Part> {
        let mut next = first;
        let entries = self.copy.range((first, Digest::default())..).map(|(_, entry)| entry);
        let consecutive = entries.take_while(move |entry| {
            entry.id.index <= std::mem::replace(&mut next, entry.id.index + 1)
        });
        consecutive.map(StoredPart::part)
    }

    pub fn copy_bytes(&self) -> usize {
        self.copy_bytes
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Memory, Settings, Time, Topology, Zone, codec, log::LaneEntry};

    use super::*;

    #[test]
    fn the_copy_holds_what_the_wards_log_does_though_the_deputy_has_less_memory_and_no_epochs() {
        let memory = Memory { log_bytes: 16, ..Settings::default().memory };
        let context = &mut Context::new(
            NodeId::Sequencer(LaneId(1), Zone(0)),
            Topology { partitions: 2, lanes: 2 },
            Settings { memory, ..Settings::default() },
            1,
            Time::default(),
        );
        let chain = Chain::new(context);
        let mut deputy = Deputy::new(LaneId(0), LogId::FirstWard, StoredLog::default());
        let (judged_in, by_partition) = Default::default();
        let content =
            LaneEntry::Watermarks(lockstep_model::log::Watermarks { judged_in, by_partition });
        for index in 1..=100 {
            let id = EntryId { index, ..EntryId::default() };
            let entry = Part { id, previous: Digest::default(), content: Some(content.clone()) };
            deputy.keep(&[entry], index.saturating_sub(30));
            deputy.store(&chain, context);
        }
        assert!(deputy.entries_from(71).map(|entry| entry.id.index).eq(71..=100));
        assert_eq!(deputy.copy_bytes(), 30 * codec::encode(&content).len());
    }
}
