//! The parts of one lane's entries that have reached this sequencer and not been assembled yet.
//!
//! Some may be of entries that were never committed. Following the hashes back from a cut picks out
//! the right ones, whoever sent them. So missing parts can be pulled from any member of the lane,
//! or from any member of its deputies, which matters when the whole lane is down.

use std::collections::BTreeMap;

use lockstep_model::{
    Digest, Event, LaneId, NodeId, Pull,
    log::{Cut, LaneEntry, Part},
    message::{Order, WantParts},
    store::EntryId,
};

use crate::context::Context;

/// Parts of one lane's entries, by index and hash.
pub type Held<T = Part> = BTreeMap<(u64, Digest), T>;

/// Follows the `previous` hashes from the entry `to` back to the index `from`, and gives the hash there. If a
/// part is missing, it gives the first index to ask for.
pub fn follow_back<T>(
    held: &Held<T>,
    previous: fn(&T) -> Digest,
    to: EntryId,
    from: u64,
) -> Result<Digest, u64> {
    let mut link = (to.index, to.hash);
    while link.0 > from
        && let Some(part) = held.get(&link)
    {
        link = (link.0 - 1, previous(part));
    }
    if link.0 <= from {
        return Ok(link.1);
    }
    let absent = |&index: &u64| {
        held.range((index, Digest::default())..).next().is_none_or(|(key, _)| key.0 > index)
    };
    Err((from + 1..link.0).find(absent).unwrap_or(link.0))
}

pub struct Parts {
    /// The lane that has the entries, and the lane whose parts of them these are.
    lane: LaneId,
    reader: LaneId,
    held: Held,
    /// The last index that has been assembled.
    done: u64,
    /// While parts are missing: the requests for them, and the first index that was missing.
    pull: Option<(Pull, u64)>,
    /// Whether the last epoch's parts had to be asked for, so that the next one's probably must.
    pulled_last: bool,
    /// Where the last parts came from, which is asked first: the lane, or one of its deputies.
    supplier: LaneId,
}

impl Parts {
    pub fn new(lane: LaneId, reader: LaneId) -> Parts {
        let held = BTreeMap::new();
        Parts { lane, reader, held, done: 0, pull: None, pulled_last: false, supplier: lane }
    }

    pub fn receive(&mut self, from: NodeId, parts: Vec<Part>) {
        if let NodeId::Sequencer(supplier, _) = from {
            self.supplier = supplier;
        }
        for part in parts.into_iter().filter(|part| part.id.index > self.done) {
            self.held.insert((part.id.index, part.id.hash), part);
        }
    }

    /// Whether every part after `from` and up to `to` is here. If not, asks the members of the lane
    /// and of its deputies in turn for those up to `newest`.
    pub fn has_all(&mut self, from: EntryId, to: Cut, newest: u64, context: &mut Context) -> bool {
        let lane = self.lane;
        match follow_back(&self.held, |part| part.previous, to.entry, from.index) {
            Ok(hash) if hash == from.hash => return true,
            Ok(_) => context.forked(format!("lane {lane} has replaced its entry {}", from.index)),
            Err(first) => {
                self.ask(WantParts { lane, reader: self.reader, first, last: newest }, to, context)
            }
        }
        false
    }

    /// Sends a request for the missing parts, if one is due.
    fn ask(&mut self, wanted: WantParts, cut: Cut, context: &mut Context) {
        let (now, timers, lane) = (context.now, context.tuning.pull.parts, self.lane);
        let fresh = if self.pulled_last { Pull::AT_ONCE } else { Pull::after_grace(now, &timers) };
        let (pull, first_missing) = self.pull.get_or_insert((fresh, wanted.first));
        if wanted.first > std::mem::replace(first_missing, wanted.first) {
            pull.progressed();
        }
        context.routes.await_from(lane, now, &context.tuning.path);
        if let Some(attempt) = pull.poll(now, &timers) {
            // The source would have sent the parts unasked, so it comes last.
            let source = context.routes.source(lane);
            let zone = if cut.leader == source { cut.leader.plus(1) } else { cut.leader };
            // Each round goes to the next of the lane and its deputies.
            let groups = [lane].into_iter().chain(context.topology.deputies_of(lane));
            let last = groups.clone().position(|it| it == self.supplier).unwrap_or(0);
            let round = (attempt / Pull::ROUND) as usize % groups.clone().count();
            let group = groups.cycle().nth(last + round).expect("a cycle has no end");
            context.send(NodeId::Sequencer(group, zone.plus(attempt)), Order::WantParts(wanted));
            context.counters.count(Event::PartsPulled);
        }
        context.wake_by(pull.due());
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
            self.pulled_last = self.pull.is_some_and(|(pull, _)| pull.has_asked());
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
