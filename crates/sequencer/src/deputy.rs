//! Keeps the other lanes going while a lane is down, has no leader, or is cut off.
//!
//! Every lane needs parts of every other's entries. And the truncation point waits for every lane to
//! say that its partitions no longer need the log, which takes a leader. So each lane has *deputies*,
//! the next two lanes, and is their *ward*. A deputy has two duties.
//!
//! - Each of its members keeps a copy of the ward's entries from the truncation point on. The ward
//!   sends its deputies whole entries in place of parts, so the copy can supply any sequencer that
//!   cannot get the ward's parts from the ward. The member tells the epoch leader how far it holds
//!   them, and no epoch covers more. An entry leaves the copy only once the truncation point has
//!   passed it. The ward says with its entries how far it has trimmed, so the copy stays as small as
//!   the ward's log even in a member that hears of no epochs. While the ward has no leader, the
//!   copy is [on disk](crate::wards_log) too.
//! - While the ward has no leader, the leader of its first deputy that has one *stands in*. It
//!   assembles the ward's slices from the truncation point on, and releases the log as the ward's
//!   leader would, with entries in its own log. If the ward has a member left, that one passes on the
//!   replicas' reports, the watermarks move and records age. Otherwise the slices are copied forward. When the ward
//!   returns, it skips to the truncation point and finds its slices there, as it would in a
//!   copy-forward of its own.
//!
//! Safety never depends on the ward being dead, so the lanes do not coordinate. The ward may be
//! merely cut off, or return at any moment, and an old leader may stand in beside a new one:
//!
//! - Slices are a pure function of the log, so all copy-forwards of the same epochs are alike.
//! - A stand-in releases only what it has seen a *committed* copy-forward or watermark cover.
//! - Of watermarks that were judged at the same time, only the first in the log counts (see
//!   `Dispatcher::apply_watermarks`).

use std::collections::btree_map::Entry;

use lockstep_model::{
    Digest, Epoch, Event, LaneId, NodeId, PartitionId, Zone,
    log::Part,
    message::{DepositRoom, Order, Up, WantParts},
    store::EntryId,
};

use crate::{
    assemble::{Assembler, Held, follow_back},
    context::Context,
    dispatch::{Dispatcher, Service},
    epochs::Chain,
    lane::Lane,
    path::Urgency,
};

/// A sequencer's duties for one ward.
pub struct Deputy {
    pub ward: LaneId,
    /// The ward's entries after the truncation point, by index and hash. Some may never have been
    /// committed. A member that has restarted pulls them again in order to assemble.
    copy: Held,
    /// Counted as the ward counts its log: see [`Part::entry_bytes`].
    copy_bytes: usize,
    /// The index up to which entries have been dropped.
    trimmed: u64,
    /// The last index that is in the [`WardsLog`](crate::wards_log::WardsLog).
    stored: u64,
    /// The best entry that has come, and the last that was reported as held, to which epoch leader.
    newest: EntryId,
    reported: Option<(EntryId, NodeId)>,
    /// An entry that the ward's leader has asked about, until it is held.
    wanted: Option<EntryId>,
    stand_in: Option<StandIn>,
}

/// What one of the ward's sequencers would hold, without any replica to feed.
struct StandIn {
    assembler: Assembler,
    dispatcher: Dispatcher,
}

impl Deputy {
    pub fn new(ward: LaneId) -> Deputy {
        Deputy {
            ward,
            copy: Held::new(),
            copy_bytes: 0,
            trimmed: 0,
            stored: 0,
            newest: EntryId::default(),
            reported: None,
            wanted: None,
            stand_in: None,
        }
    }

    /// Adds whole entries of the ward to the copy. Their sender has `trimmed` up to that index.
    pub fn keep(&mut self, entries: &[Part], trimmed: u64) {
        self.trim(trimmed);
        for entry in entries.iter().filter(|entry| entry.id.index > self.trimmed) {
            if let Entry::Vacant(place) = self.copy.entry((entry.id.index, entry.id.hash)) {
                self.copy_bytes += place.insert(entry.clone()).entry_bytes();
            }
            if entry.id.rank() > self.newest.rank() {
                self.newest = entry.id;
            }
        }
    }

    /// Takes in an entry that is in the [`WardsLog`](crate::wards_log::WardsLog), in place of its like.
    pub fn keep_stored(&mut self, entry: Part) {
        self.stored = entry.id.index;
        let bytes = entry.entry_bytes();
        if self.copy.insert((entry.id.index, entry.id.hash), entry).is_none() {
            self.copy_bytes += bytes;
        }
    }

    pub fn unstored(&self) -> impl Iterator<Item = Part> {
        self.entries_from(self.stored.max(self.trimmed) + 1)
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
        if let Err(first) = follow_back(&self.copy, entry, self.covered(chain)) {
            let (lane, reader, last) = (self.ward, context.lane, entry.index);
            context.send(from, Order::WantParts(WantParts { lane, reader, first, last }));
        }
    }

    /// Tells the epoch leader how far the copy has the entries that no epoch covers yet.
    pub fn report_held(&mut self, own: &Lane, chain: &Chain, context: &mut Context) {
        let (lane, covered) = (self.ward, self.covered(chain));
        let Some(leader) = chain.leader().filter(|_| chain.is_in_touch(context.now)) else {
            return;
        };
        let holds = |entry: EntryId| follow_back(&self.copy, entry, covered).is_ok();
        // That entry is overdue, so the epoch leader may not be the one that is known here.
        if let Some(entry) = self.wanted.take_if(|entry| holds(*entry)) {
            for member in context.topology.epoch_members() {
                context.send(member, Order::Held { lane, entry });
            }
        }
        let (entry, news) = (self.newest, Some((self.newest, leader)));
        if entry.index > covered && news != self.reported && holds(entry) {
            self.reported = news;
            // The leaders' pipeline is the quickest. A follower's report may share the frame in which
            // it reports its own lane's entry.
            let wait = context.tuning.path.wait_for_phase * u32::from(!own.group.is_leader());
            context.hold(leader, Order::Held { lane, entry }, Urgency::By(context.now + wait));
        }
    }

    /// The last index of the ward that epochs are known to cover.
    fn covered(&self, chain: &Chain) -> u64 {
        chain.head().cuts[self.ward.index()].entry.index
    }

    /// Whether no earlier deputy of the ward has a leader.
    fn is_first_in_line(&self, context: &Context) -> bool {
        let mut earlier =
            context.topology.deputies_of(self.ward).take_while(|&it| it != context.lane);
        earlier.all(|it| context.routes.is_unled(it, context.now, &context.tuning.sequencer.status))
    }

    /// Drops the entries up to `index`, which the truncation point has passed.
    fn trim(&mut self, index: u64) {
        self.trimmed = self.trimmed.max(index);
        while let Some(old) = self.copy.first_entry().filter(|old| old.key().0 <= self.trimmed) {
            self.copy_bytes -= old.remove().entry_bytes();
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
        consecutive.cloned()
    }

    pub fn copy_bytes(&self) -> usize {
        self.copy_bytes
    }

    /// Takes in parts of `lane` that the stand-in has asked for.
    pub fn receive(&mut self, from: NodeId, lane: LaneId, parts: Vec<Part>) {
        if let Some(stand_in) = &mut self.stand_in {
            stand_in.assembler.receive(from, lane, parts);
        }
    }

    /// Takes in a report of one of the ward's replicas, which a member of the ward has passed on.
    pub fn hear_report(
        &mut self,
        (partition, zone): (PartitionId, Zone),
        report: Up,
        context: &mut Context,
    ) {
        if let Some(stand_in) = &mut self.stand_in {
            stand_in.dispatcher.receive(partition, zone, report, context);
        }
    }

    pub fn stands_in(&self) -> bool {
        self.stand_in.is_some()
    }

    /// While this sequencer stands in: what writes the ward's service marks.
    pub fn service(&mut self) -> Option<&mut Service> {
        self.stand_in.as_mut().map(|stand_in| &mut stand_in.dispatcher.service)
    }

    /// While this sequencer stands in: the epoch up to which the ward can do without the log.
    pub fn releasable(&self) -> Option<Epoch> {
        let StandIn { assembler, dispatcher } = self.stand_in.as_ref()?;
        Some(dispatcher.releasable(assembler.done()))
    }

    /// While this sequencer stands in: what holds the ward's slices.
    pub fn dispatcher(&self) -> Option<&Dispatcher> {
        self.stand_in.as_ref().map(|stand_in| &stand_in.dispatcher)
    }

    /// Only a member that stands in has anything to say against it.
    pub fn room_for_deposits(&self, context: &Context) -> DepositRoom {
        match &self.stand_in {
            None => DepositRoom::AnyKeys,
            Some(stand_in) if stand_in.assembler.is_stalled(context.now) => DepositRoom::None,
            Some(stand_in) => stand_in.dispatcher.room_for_deposits(|_| true, context),
        }
    }

    /// What an operator should know.
    pub fn note(&self) -> Option<String> {
        let ward = self.stand_in.as_ref().map(|_| self.ward)?;
        Some(format!(
            "lane {ward} has no leader, so this node lets the logs be trimmed in its place"
        ))
    }

    pub fn poll(&mut self, lane: &mut Lane, chain: &Chain, context: &mut Context) {
        self.trim(chain.oldest().cuts[self.ward.index()].entry.index);
        let is_needed =
            context.routes.is_unled(self.ward, context.now, &context.tuning.sequencer.status);
        if !(is_needed && lane.group.is_leader() && self.is_first_in_line(context)) {
            self.stand_in = None;
            return;
        }
        let StandIn { assembler, dispatcher } = self.stand_in.get_or_insert_with(|| {
            tracing::warn!(ward = %self.ward, "standing in for a lane that has no leader");
            context.counters.count(Event::StoodIn);
            StandIn {
                assembler: Assembler::new(self.ward, context),
                dispatcher: Dispatcher::new(self.ward, context),
            }
        });
        // The sequencer's own assembler has already told the gateway of these epochs.
        dispatcher.assemble(assembler, chain, context, |_, _| {});
        // Unlike the ward's own leader, a stand-in does not wait until it has assembled the newest
        // epoch. It has to ask for every part, so under load it never quite gets there.
        dispatcher.release_log(lane, assembler, chain, context);
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{
        Memory, Settings, Time, Topology, codec, log::LaneEntry, store::StoredLog,
    };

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
        let (mut lane, chain) = (Lane::new(StoredLog::default(), context), Chain::new(context));
        let mut deputy = Deputy::new(LaneId(0));
        let content = LaneEntry::ServiceMarks(vec![Default::default()]);
        for index in 1..=100 {
            let id = EntryId { index, ..EntryId::default() };
            let entry = Part { id, previous: Digest::default(), content: Some(content.clone()) };
            deputy.keep(&[entry], index.saturating_sub(30));
            deputy.poll(&mut lane, &chain, context);
        }
        assert!(deputy.entries_from(71).map(|entry| entry.id.index).eq(71..=100));
        assert_eq!(deputy.copy_bytes(), 30 * codec::encode(&content).len());
    }
}
