//! Which watches a hub has, where each has been added, and what their callers have yet to read.
//!
//! A watch belongs to a *set*, whose updates one caller reads. It *waits* until the set has room for its copy, and is then
//! *placed* on its partition's link, under an id that is never used again. If the link fails, the prefix moves, or the
//! set has no room for an update, it waits again. So a slow caller holds up no other, and misses nothing unknowingly.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    task::{Poll, Waker},
};

use bytes::Bytes;
use lockstep_api::{self as api, WatchRequest, WatchUpdate, watch_request::Action};
use lockstep_model::{Blob, HashMap, PartitionId, txn::Access, watch::End};
use prost::Message;

use super::WatchHost;
use crate::answer::reason;

/// What a watch takes here, without a long prefix.
const WATCH_BYTES: usize = 256;
/// A message is closed at this size, or with this many requests.
const MESSAGE_BYTES: usize = 256 << 10;
const MESSAGE_REQUESTS: usize = 1024;
/// What a set's copies are expected to take, until some have come, and at least.
const FIRST_COPY_BYTES: usize = 16 << 10;
const MIN_COPY_BYTES: usize = 256;
/// What a full hub still keeps for a caller that is busy with its last message.
const UNREAD_BYTES_IF_FULL: usize = 16 << 10;

/// See [`WatchHub::new`](super::WatchHub::new).
type Hold = Box<dyn FnMut(usize) -> bool + Send>;

pub struct State {
    hold: Hold,
    last_id: u64,
    sets: HashMap<u64, Set>,
    links: BTreeMap<PartitionId, Link>,
    /// The sets that may be able to place a watch now, and all that have one waiting.
    ready: Vec<u64>,
    waiting: BTreeSet<u64>,
    is_reviewed: bool,
    /// Of the watches and the unread updates, and what `hold` was last told and said.
    bytes: usize,
    told_bytes: usize,
    is_full: bool,
    wakers: Vec<Waker>,
}

pub enum Task {
    Link(PartitionId),
    Review,
}

#[derive(Default)]
struct Set {
    watches: BTreeMap<u64, Watch>,
    /// Those that rest wait for the next review.
    waiting: BTreeSet<u64>,
    resting: BTreeSet<u64>,
    /// The copies that have been asked for since the last review, and have not come. A dead partition holds up no other.
    awaited: usize,
    copy_bytes: usize,
    unread: VecDeque<Unread>,
    unread_bytes: usize,
    /// How much of that is fresh copies. They do not make the changes behind them give way to yet another.
    unread_copy_bytes: usize,
    max_unread_bytes: usize,
    reader: Option<Waker>,
    /// Whether its caller has asked for updates, and has yet to take any.
    is_awaited: bool,
}

#[derive(Default)]
struct Unread {
    message: Vec<u8>,
    copy_bytes: usize,
}

impl Set {
    fn has_room_for(&self, update: &WatchUpdate, is_hub_full: bool) -> bool {
        let counted = self.unread_bytes - if update.fresh { 0 } else { self.unread_copy_bytes };
        // A caller that keeps up gets its changes even from a full hub, since it frees their room at once.
        let most_if_full = if self.is_awaited { MESSAGE_BYTES } else { UNREAD_BYTES_IF_FULL };
        counted < self.max_unread_bytes
            && !(is_hub_full && self.unread_bytes + update.encoded_len() > most_if_full)
    }
}

struct Watch {
    prefix: Blob,
    place: Option<(PartitionId, u64)>,
    /// Whether its caller has rows, and has not been told that they are stale.
    is_live: bool,
}

#[derive(Default)]
struct Link {
    /// The set and the caller's id of each watch.
    placed: HashMap<u64, (u64, u64)>,
    /// A prefix to add, or a cancellation.
    unsent: BTreeMap<u64, Option<Blob>>,
    sender: Option<Waker>,
}

impl Watch {
    fn bytes(&self) -> usize {
        WATCH_BYTES + self.prefix.heap_bytes()
    }
}

impl Link {
    fn send(&mut self, id: u64, prefix: Option<Blob>, wakers: &mut Vec<Waker>) {
        if self.unsent.remove(&id).is_none() {
            self.unsent.insert(id, prefix);
            wakers.extend(self.sender.take());
        }
    }
}

impl State {
    pub fn new(hold: Hold) -> State {
        let (sets, links, ready, waiting, wakers) = Default::default();
        State {
            hold,
            last_id: 0,
            sets,
            links,
            ready,
            waiting,
            is_reviewed: false,
            bytes: 0,
            told_bytes: 0,
            is_full: false,
            wakers,
        }
    }

    pub fn open(&mut self, max_unread_bytes: usize) -> u64 {
        self.last_id += 1;
        let set = Set { max_unread_bytes, copy_bytes: FIRST_COPY_BYTES, ..Set::default() };
        self.sets.insert(self.last_id, set);
        self.last_id
    }

    pub fn close(&mut self, set: u64) {
        while let Some((&id, _)) = self.set(set).watches.first_key_value() {
            self.cancel(set, id);
        }
        self.bytes -= self.sets.remove(&set).map_or(0, |it| it.unread_bytes);
        self.waiting.remove(&set);
    }

    fn set(&mut self, set: u64) -> &mut Set {
        self.sets.get_mut(&set).expect("its owner has not closed it")
    }

    pub fn add(&mut self, set: u64, id: u64, prefix: &[u8]) {
        self.cancel(set, id);
        let rows = Access::read(prefix).as_prefix();
        let invalid = rows.validate().err().map(|why| End::Invalid(why.0));
        if let Some(end) = invalid.or(self.is_full.then_some(End::NoRoom)) {
            return self.end(set, id, reason(end.code(), end.to_string(), end.is_retryable()));
        }
        let watch = Watch { prefix: rows.key, place: None, is_live: false };
        self.bytes += watch.bytes();
        self.set(set).watches.insert(id, watch);
        self.let_wait(set, id);
    }

    pub fn cancel(&mut self, set: u64, id: u64) {
        self.take_off_link(set, id);
        let Set { watches, waiting, resting, .. } = self.set(set);
        waiting.remove(&id);
        resting.remove(&id);
        self.bytes -= watches.remove(&id).map_or(0, |it| it.bytes());
    }

    fn end(&mut self, set: u64, id: u64, why: api::Reason) {
        self.cancel(set, id);
        self.give(set, &WatchUpdate { ids: vec![id], ended: Some(why), ..Default::default() });
    }

    fn take_off_link(&mut self, set: u64, id: u64) {
        let place = self.set(set).watches.get_mut(&id).and_then(|it| it.place.take());
        if let Some((partition, placed_as)) = place
            && let Some(link) = self.links.get_mut(&partition)
            && link.placed.remove(&placed_as).is_some()
        {
            link.send(placed_as, None, &mut self.wakers);
        }
    }

    fn let_wait(&mut self, set: u64, id: u64) {
        self.take_off_link(set, id);
        self.set(set).waiting.insert(id);
        self.waiting.insert(set);
        self.ready.push(set);
    }

    fn let_rest(&mut self, set: u64, id: u64) {
        self.take_off_link(set, id);
        self.set(set).resting.insert(id);
        self.waiting.insert(set);
    }

    fn tell_stale(&mut self, set: u64, id: u64) {
        if self.set(set).watches.get_mut(&id).is_some_and(|it| std::mem::take(&mut it.is_live)) {
            self.give(set, &WatchUpdate { ids: vec![id], stale: true, ..Default::default() });
        }
    }

    fn give(&mut self, set: u64, update: &WatchUpdate) {
        let set = self.sets.get_mut(&set).expect("it has a watch");
        if set.unread.back().is_none_or(|it| it.message.len() >= MESSAGE_BYTES) {
            set.unread.push_back(Unread::default());
        }
        let Unread { message, copy_bytes } = set.unread.back_mut().expect("it has one");
        let before = message.len();
        prost::encoding::message::encode(1, update, message);
        let added = message.len() - before;
        if update.fresh {
            *copy_bytes += added;
            set.unread_copy_bytes += added;
        }
        set.unread_bytes += added;
        self.bytes += added;
        self.wakers.extend(set.reader.take());
    }

    pub fn poll_take(&mut self, id: u64, reader: &Waker) -> Poll<Vec<u8>> {
        let set = self.set(id);
        set.is_awaited = set.unread.is_empty();
        let Some(Unread { message, copy_bytes }) = set.unread.pop_front() else {
            set.reader = Some(reader.clone());
            return Poll::Pending;
        };
        set.unread_bytes -= message.len();
        set.unread_copy_bytes -= copy_bytes;
        self.bytes -= message.len();
        self.ready.push(id);
        Poll::Ready(message)
    }

    pub fn poll_requests(&mut self, of: PartitionId, sender: &Waker) -> Poll<api::WatchRequests> {
        let Some(link) = self.links.get_mut(&of) else { return Poll::Pending };
        if link.unsent.is_empty() {
            link.sender = Some(sender.clone());
            return Poll::Pending;
        }
        let request = |(id, prefix): (u64, Option<Blob>)| {
            let add = prefix.map(|it| Action::Prefix(Bytes::copy_from_slice(&it)));
            WatchRequest { id, action: Some(add.unwrap_or(Action::Cancel(true))) }
        };
        let unsent = std::iter::from_fn(|| link.unsent.pop_first()).take(MESSAGE_REQUESTS);
        Poll::Ready(api::WatchRequests { requests: unsent.map(request).collect() })
    }

    /// Takes in a link's message. Returns whether the link has watches.
    pub fn hear(&mut self, partition: PartitionId, updates: Vec<WatchUpdate>) -> bool {
        let mut own_ids = vec![0];
        for mut update in updates {
            let placed_as = std::mem::replace(&mut update.ids, own_ids);
            for placed_as in placed_as {
                if let Some(&(set, id)) = self.links[&partition].placed.get(&placed_as) {
                    update.ids[0] = id;
                    self.pass_on(set, id, &update);
                }
                // One update can be for thousands of watches.
                if self.bytes > self.told_bytes + MESSAGE_BYTES {
                    self.weigh();
                }
            }
            own_ids = update.ids;
        }
        !self.links[&partition].placed.is_empty()
    }

    fn pass_on(&mut self, of: u64, id: u64, update: &WatchUpdate) {
        let (is_full, set) = (self.is_full, self.set(of));
        if update.fresh || update.ended.is_some() {
            set.awaited = set.awaited.saturating_sub(1);
            set.copy_bytes = (7 * set.copy_bytes + update.encoded_len()) / 8;
        }
        match &update.ended {
            Some(why) if why.code == End::Elsewhere.code() => {
                self.tell_stale(of, id);
                self.let_rest(of, id);
            }
            Some(why) => self.end(of, id, why.clone()),
            None if update.stale => self.tell_stale(of, id),
            None if !set.has_room_for(update, is_full) => {
                self.tell_stale(of, id);
                self.let_rest(of, id);
            }
            None => {
                if update.fresh {
                    set.watches.get_mut(&id).expect("it is placed").is_live = true;
                }
                self.give(of, update);
            }
        }
    }

    /// The link's call has failed. Its watches end if there is a reason to, and otherwise wait.
    pub fn lose_link(&mut self, partition: PartitionId, end: Option<api::Reason>) {
        let lost = self.links.insert(partition, Link::default()).unwrap_or_default();
        for (set, id) in lost.placed.into_values() {
            match &end {
                Some(why) => self.end(set, id, why.clone()),
                None => {
                    self.tell_stale(set, id);
                    self.let_wait(set, id);
                }
            }
        }
    }

    pub fn drop_link_if_idle(&mut self, partition: PartitionId) -> bool {
        self.links[&partition].placed.is_empty() && self.links.remove(&partition).is_some()
    }

    /// Returns whether to go on reviewing.
    pub fn review(&mut self) -> bool {
        self.waiting.retain(|id| {
            let set = self.sets.get_mut(id).expect("a set leaves as it closes");
            set.waiting.extend(std::mem::take(&mut set.resting));
            set.awaited = 0;
            !set.waiting.is_empty()
        });
        self.ready.extend(&self.waiting);
        self.is_reviewed = !self.waiting.is_empty();
        self.is_reviewed
    }

    fn weigh(&mut self) {
        self.told_bytes = self.bytes;
        self.is_full = !(self.hold)(self.bytes);
    }

    /// Places the watches for which there is room. Gives the tasks to begin, and those to wake.
    pub fn settle(&mut self, host: &dyn WatchHost) -> (Vec<Task>, Vec<Waker>) {
        if self.told_bytes != self.bytes || self.is_full {
            self.weigh();
        }
        let (mut tasks, mut placement) = (Vec::new(), None);
        for of in self.ready.drain(..) {
            let Some(set) = self.sets.get_mut(&of) else { continue };
            if self.is_full && !set.is_awaited {
                continue;
            }
            while set.unread_bytes + set.awaited * set.copy_bytes.max(MIN_COPY_BYTES)
                < set.max_unread_bytes / 4
                && let Some(id) = set.waiting.pop_first()
            {
                let watch = set.watches.get_mut(&id).expect("it leaves as it is cancelled");
                let placement = placement.get_or_insert_with(|| host.placement());
                let partition = placement.partition_of(&watch.prefix);
                let link = self.links.entry(partition).or_insert_with(|| {
                    tasks.push(Task::Link(partition));
                    Link::default()
                });
                self.last_id += 1;
                link.placed.insert(self.last_id, (of, id));
                link.send(self.last_id, Some(watch.prefix.clone()), &mut self.wakers);
                (watch.place, set.awaited) = (Some((partition, self.last_id)), set.awaited + 1);
            }
        }
        if !self.waiting.is_empty() && !std::mem::replace(&mut self.is_reviewed, true) {
            tasks.push(Task::Review);
        }
        (tasks, std::mem::take(&mut self.wakers))
    }
}
