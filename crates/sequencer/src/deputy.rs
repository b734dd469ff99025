//! Keeps the logs trimmed while all three sequencers of another lane are down.
//!
//! The truncation point waits for every lane to say that its partitions no longer need the log. A
//! dead lane says nothing, so every other lane's log would grow until it was full. Each lane
//! therefore has a *deputy*, the next lane, and is that lane's *ward*. A deputy has two duties.
//!
//! - Each of its members keeps a copy of the ward's entries from the truncation point on. The ward
//!   sends its deputy whole entries in place of parts, so the copy can supply any sequencer that
//!   needs the ward's parts while the ward is down. An entry leaves the copy only once the
//!   truncation point has passed it. The ward says with its entries how far it has trimmed, so the
//!   copy stays as small as the ward's log even in a member that hears of no epochs.
//! - While the ward is silent, the deputy's leader *stands in* for it. The leader assembles the
//!   ward's slices from the truncation point on, and copies them forward into its own log, along
//!   with the ward's watermarks. That releases the rest of the log. When the ward returns, it skips
//!   to the truncation point and finds its slices there, as it would in a copy-forward of its own.
//!
//! Safety never depends on the ward being dead, so the two lanes do not coordinate. The ward may be
//! merely cut off, or return at any moment, and an old leader may stand in beside a new one:
//!
//! - Slices are a pure function of the log, so all copy-forwards of the same epochs are alike.
//! - A stand-in releases only what it has seen a *committed* copy-forward or watermark cover.
//! - A stand-in hears from no replica, so it only repeats watermarks that are in the log already. A
//!   repeated watermark that lands after a newer one is ignored (see
//!   `Dispatcher::apply_watermarks`).

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{Digest, Epoch, Event, LaneId, NodeId, log::Part};

use crate::{
    assemble::Assembler, context::Context, dispatch::Dispatcher, epochs::Chain, lane::Lane,
};

pub struct Deputy {
    pub ward: LaneId,
    /// The ward's entries after the truncation point, by index and hash. Some may never have been
    /// committed. The copy is only in memory: a restarted member pulls it again in order to
    /// assemble.
    copy: BTreeMap<(u64, Digest), Part>,
    /// Counted as the ward counts its log: see [`Part::entry_bytes`].
    copy_bytes: usize,
    /// The index up to which entries have been dropped.
    trimmed: u64,
    stand_in: Option<StandIn>,
}

/// What one of the ward's sequencers would hold, without any replica to feed.
struct StandIn {
    assembler: Assembler,
    dispatcher: Dispatcher,
}

impl Deputy {
    /// `None` if the cluster has only one lane.
    pub fn new(context: &Context) -> Option<Deputy> {
        let ward = context.topology.ward_of(context.lane)?;
        Some(Deputy { ward, copy: BTreeMap::new(), copy_bytes: 0, trimmed: 0, stand_in: None })
    }

    /// Adds whole entries of the ward to the copy. Their sender has `trimmed` up to that index.
    pub fn keep(&mut self, entries: &[Part], trimmed: u64) {
        self.trim(trimmed);
        for entry in entries.iter().filter(|entry| entry.id.index > self.trimmed) {
            if self.copy.insert((entry.id.index, entry.id.hash), entry.clone()).is_none() {
                self.copy_bytes += entry.entry_bytes();
            }
        }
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

    /// While this sequencer stands in: the epoch up to which the ward can do without the log.
    pub fn releasable(&self) -> Option<Epoch> {
        let StandIn { assembler, dispatcher } = self.stand_in.as_ref()?;
        Some(dispatcher.releasable(assembler.done()))
    }

    /// Only a member that stands in has anything to say against it.
    pub fn has_room_for_deposits(&self, context: &Context) -> bool {
        self.stand_in.as_ref().is_none_or(|StandIn { assembler, dispatcher }| {
            !assembler.is_stalled(context.now)
                && dispatcher.has_room_for_deposits(|_| true, context)
        })
    }

    /// What an operator should know.
    pub fn note(&self) -> Option<String> {
        let ward = self.stand_in.as_ref().map(|_| self.ward)?;
        Some(format!(
            "lane {ward} is silent, so this node copies forward the work of its partitions"
        ))
    }

    /// `silence` is how long no member of the ward has been heard from.
    pub fn poll(
        &mut self,
        silence: Duration,
        lane: &mut Lane,
        chain: &Chain,
        context: &mut Context,
    ) {
        self.trim(chain.oldest().cuts[self.ward.index()].entry.index);
        if silence < context.tuning.sequencer.status.stand_in_after || !lane.group.is_leader() {
            self.stand_in = None;
            return;
        }
        let StandIn { assembler, dispatcher } = self.stand_in.get_or_insert_with(|| {
            tracing::warn!(ward = %self.ward, "standing in for a silent lane");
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
        Memory, Settings, Time, Topology, Zone, codec,
        log::LaneEntry,
        store::{EntryId, StoredLog},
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
        let mut deputy = Deputy::new(context).unwrap();
        let content = LaneEntry::Watermarks(vec![Default::default()]);
        for index in 1..=100 {
            let id = EntryId { index, ..EntryId::default() };
            let entry = Part { id, previous: Digest::default(), content: Some(content.clone()) };
            deputy.keep(&[entry], index.saturating_sub(30));
            deputy.poll(Duration::ZERO, &mut lane, &chain, context);
        }
        assert!(deputy.entries_from(71).map(|entry| entry.id.index).eq(71..=100));
        assert_eq!(deputy.copy_bytes(), 30 * codec::encode(&content).len());
    }
}
