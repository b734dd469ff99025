//! The parts of one lane's entries that have reached this sequencer and not been assembled yet.
//!
//! Some may be of entries that were never committed. Following the hashes back from a cut picks out
//! the right ones, whoever sent them. So missing parts can be pulled from any member of the lane,
//! or from any member of its deputies, which matters when the whole lane is down.
//!
//! Parts usually go missing because some machine has failed, and nobody knows which yet. So the first request
//! goes to all three members, and later ones to whoever answered.
//!
//! A *replay* needs many replies from each lane. It asks for the next as soon as it begins to use one. It
//! turns first to this sequencer's own logs, and last to a leader, for whose turns all callers wait.

use std::{collections::BTreeMap, time::Duration};

use lockstep_model::{
    Digest, Event, LaneId, NodeId, Pull, Time, Zone,
    log::{Cut, EpochRecord, LaneEntry, Part},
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
    Err((from + 1..link.0).find(|&index| is_absent(held, index)).unwrap_or(link.0))
}

fn is_absent<T>(held: &Held<T>, index: u64) -> bool {
    held.range((index, Digest::default())..).next().is_none_or(|(key, _)| key.0 > index)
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
    /// The member that last answered first, for as long as one epoch after another needs a pull.
    answerer: Option<Zone>,
    is_replay: bool,
    asked_itself_at: Option<Time>,
}

impl Parts {
    pub fn new(lane: LaneId, reader: LaneId) -> Parts {
        let (held, done, pull, pulled_last, is_replay, asked_itself_at) = Default::default();
        let (supplier, answerer) = (lane, None);
        Parts {
            lane,
            reader,
            held,
            done,
            pull,
            pulled_last,
            supplier,
            answerer,
            is_replay,
            asked_itself_at,
        }
    }

    pub fn receive(&mut self, from: NodeId, parts: Vec<Part>) {
        let is_reply = parts.first().map(|it| it.id.index) == self.pull.map(|(_, first)| first);
        if is_reply && self.pull.is_some_and(|(_, first)| is_absent(&self.held, first)) {
            self.answerer = Some(from.zone());
        }
        if let NodeId::Sequencer(supplier, _) = from
            && (is_reply || !self.is_replay)
        {
            self.supplier = supplier;
        }
        for part in parts.into_iter().filter(|part| part.id.index > self.done) {
            self.held.insert((part.id.index, part.id.hash), part);
        }
    }

    /// Says whether the epoch that is being assembled is far behind the newest.
    pub fn set_replay(&mut self, is_replay: bool, context: &Context) {
        let begins = !std::mem::replace(&mut self.is_replay, is_replay) && is_replay;
        if begins && self.holders(context).any(|it| it == context.lane) {
            self.supplier = context.lane;
        }
    }

    fn holders(&self, context: &Context) -> impl Iterator<Item = LaneId> + Clone + use<> {
        [self.lane].into_iter().chain(context.topology.deputies_of(self.lane))
    }

    /// Whether every part after `from` and up to `to` is here. If not, asks the members of the lane
    /// and of its deputies in turn for those that `head` covers.
    pub fn has_all(
        &mut self,
        from: EntryId,
        to: Cut,
        head: &EpochRecord,
        context: &mut Context,
    ) -> bool {
        let lane = self.lane;
        match follow_back(&self.held, |part| part.previous, to.entry, from.index) {
            Ok(hash) if hash == from.hash => {
                self.read_ahead(to, head, context);
                return true;
            }
            Ok(_) => context.forked(format!("lane {lane} has replaced its entry {}", from.index)),
            Err(first) => self.ask(first, to, head, context),
        }
        false
    }

    fn read_ahead(&mut self, used: Cut, head: &EpochRecord, context: &mut Context) {
        if self.is_replay && self.pull.is_some_and(|(_, asked)| asked <= used.entry.index) {
            let mut later = used.entry.index + 1..=head.cuts[self.lane.index()].entry.index;
            match later.find(|&index| is_absent(&self.held, index)) {
                Some(first) => self.ask(first, used, head, context),
                None => self.pull = None,
            }
        }
    }

    /// Sends a request for the parts from `first` on, if one is due.
    fn ask(&mut self, first: u64, cut: Cut, head: &EpochRecord, context: &mut Context) {
        let (now, tuning, lane) = (context.now, &context.tuning.pull, self.lane);
        // Its own replies come within the same poll, which must end so that other messages are read.
        if self.asked_itself_at == Some(now) {
            return context.wake_by(now + Duration::from_micros(1));
        }
        let timers = if self.is_replay { tuning.replayed_parts } else { tuning.parts };
        let holders = self.holders(context);
        // A source sends what it has held back once it hears that this follower has stopped trailing.
        let owed_at =
            context.trail.prompt_since().map_or(now, |it| now.max(it + context.tuning.round_trip));
        let fresh =
            if self.pulled_last { Pull::AT_ONCE } else { Pull::after_grace(owed_at, &timers) };
        let (pull, first_missing) = self.pull.get_or_insert((fresh, first));
        if first > std::mem::replace(first_missing, first) {
            pull.progressed();
        }
        context.routes.await_from(lane, now, &context.tuning.path);
        if let Some(attempt) = pull.poll(now, &timers) {
            // Each round goes to the next of the lane and its deputies.
            let last = holders.clone().position(|it| it == self.supplier).unwrap_or(0);
            let round = (attempt / Pull::ROUND) as usize % holders.clone().count();
            let group = holders.cycle().nth(last + round).expect("a cycle has no end");
            let zone = match self.answerer {
                _ if self.is_replay => {
                    Some(leader_last(group, head, context)[(attempt % Pull::ROUND) as usize])
                }
                None if attempt == 0 => None,
                answerer => Some(answerer.unwrap_or(cut.leader).plus(attempt)),
            };
            let last = head.cuts[lane.index()].entry.index;
            let wanted = WantParts { lane, reader: self.reader, first, last };
            for asked in Zone::ALL.into_iter().filter(|&it| zone.is_none_or(|zone| zone == it)) {
                let to = NodeId::Sequencer(group, asked);
                if to == context.me {
                    self.asked_itself_at = Some(now);
                    if zone.is_some() {
                        pull.reschedule(now);
                    }
                }
                context.send(to, Order::WantParts(wanted));
            }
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
            self.answerer.take_if(|_| !self.pulled_last);
        }
        let reading_ahead = self.pull.filter(|_| self.is_replay);
        self.skip_to(to.index);
        self.pull = reading_ahead;
        entries
    }

    pub fn skip_to(&mut self, index: u64) {
        (self.done, self.pull) = (index, None);
        while let Some(stale) = self.held.first_entry().filter(|entry| entry.key().0 <= index) {
            stale.remove();
        }
    }
}

/// The zones of a lane's members, from this sequencer's own on. Its leader is last, unless that is this sequencer.
fn leader_last(lane: LaneId, head: &EpochRecord, context: &Context) -> [Zone; 3] {
    let (mut zones, leader) =
        ([0, 1, 2].map(|steps| context.me.zone().plus(steps)), head.cuts[lane.index()].leader);
    zones.sort_by_key(|&zone| zone == leader && NodeId::Sequencer(lane, zone) != context.me);
    zones
}
