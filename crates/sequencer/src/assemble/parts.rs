//! The parts of one lane's entries that have reached this sequencer and not been assembled yet.
//!
//! Some may be of entries that were never committed. Following the hashes back from a cut picks out
//! the right ones, whoever sent them. So missing parts can be pulled from any member of the lane,
//! or from any member of its deputy, which matters when the whole lane is down.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Digest, Event, LaneId, NodeId, Time, Zone,
    log::{Cut, LaneEntry, Part},
    message::{Order, WantParts},
    store::EntryId,
};

use crate::context::Context;

/// Parts normally arrive before their epoch. One that does not is probably just behind it.
const TIMEOUT: Duration = Duration::from_millis(4);
const RETRY_AFTER: Duration = Duration::from_millis(12);

pub struct Parts {
    /// The lane that has the entries, and the lane whose parts of them these are.
    lane: LaneId,
    reader: LaneId,
    held: BTreeMap<(u64, Digest), Part>,
    /// The last index that has been assembled.
    done: u64,
    pull: Option<Pull>,
    /// Whether the last epoch's parts had to be asked for, so that the next one's probably must.
    pulled_last: bool,
    /// Whether the last parts came from the lane's deputy, which is then asked before the lane.
    from_deputy: bool,
}

struct Pull {
    first: u64,
    due: Time,
    attempts: u32,
}

impl Parts {
    pub fn new(lane: LaneId, reader: LaneId) -> Parts {
        let held = BTreeMap::new();
        Parts { lane, reader, held, done: 0, pull: None, pulled_last: false, from_deputy: false }
    }

    pub fn receive(&mut self, from: NodeId, parts: Vec<Part>) {
        self.from_deputy = from != NodeId::Sequencer(self.lane, from.zone());
        for part in parts.into_iter().filter(|part| part.id.index > self.done) {
            self.held.insert((part.id.index, part.id.hash), part);
        }
    }

    /// Whether every part after `from` and up to `to` is here. If not, asks the members of the lane
    /// and of its deputy in turn for those up to `newest`.
    pub fn has_all(&mut self, from: EntryId, to: Cut, newest: u64, context: &mut Context) -> bool {
        let Parts { lane, reader, .. } = *self;
        let mut link = (to.entry.index, to.entry.hash);
        while link.0 > from.index
            && let Some(part) = self.held.get(&link)
        {
            link = (link.0 - 1, part.previous);
        }
        if link.0 == from.index {
            if link.1 != from.hash {
                context.forked(format!("lane {lane} has replaced its entry {}", from.index));
            }
            return link.1 == from.hash;
        }

        let absent = |&index: &u64| {
            self.held
                .range((index, Digest::default())..)
                .next()
                .is_none_or(|(key, _)| key.0 > index)
        };
        let first = (from.index + 1..link.0).find(absent).unwrap_or(link.0);
        let (now, members) = (context.now, Zone::ALL.len() as u32);
        let due = if self.pulled_last { now } else { now + TIMEOUT };
        let pull = self.pull.get_or_insert(Pull { first, due, attempts: 0 });
        if pull.attempts > 0 && first > pull.first {
            // The last member asked has delivered, so go on with it.
            (pull.due, pull.attempts) = (now, (pull.attempts - 1) % members);
        }
        pull.first = first;
        if context.is_due(pull.due) {
            // This zone's member would have sent them unasked, so it comes last.
            let nearest =
                if to.leader == context.me.zone() { to.leader.plus(1) } else { to.leader };
            let asks_deputy = self.from_deputy == (pull.attempts / members).is_multiple_of(2);
            let group = context.topology.deputy_of(lane).filter(|_| asks_deputy).unwrap_or(lane);
            let source = NodeId::Sequencer(group, nearest.plus(pull.attempts));
            context.send(source, Order::WantParts(WantParts { lane, reader, first, last: newest }));
            context.counters.count(Event::PartsPulled);
            pull.attempts += 1;
            pull.due = now + RETRY_AFTER * (1 + pull.attempts / members).min(20);
            context.wake_by(pull.due);
        }
        false
    }

    /// Takes the entries up to `to`, all of which are here, in order.
    pub fn take(&mut self, to: EntryId) -> Vec<LaneEntry> {
        let mut entries = Vec::new();
        let mut link = (to.index, to.hash);
        while link.0 > self.done {
            let part = self.held.remove(&link).expect("all the parts are here");
            entries.extend(part.content);
            link = (link.0 - 1, part.previous);
        }
        entries.reverse();
        if to.index > self.done {
            self.pulled_last = self.pull.as_ref().is_some_and(|pull| pull.attempts > 0);
        }
        self.skip_to(to.index);
        entries
    }

    pub fn skip_to(&mut self, index: u64) {
        (self.done, self.pull) = (index, None);
        while let Some(stale) = self.held.first_entry().filter(|entry| entry.key().0 <= index) {
            stale.remove();
        }
    }
}
