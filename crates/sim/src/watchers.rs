//! Callers who watch prefixes at the replicas, and the check of every update.
//!
//! Each caller applies its updates to a map of its own, which must then equal the oracle's rows at the update's epoch.
//! At the end, every watch whose replica still says that it is in touch must have caught up.
//!
//! No promise covers a row that has rotted along with its checksum. So a replica whose store holds one may show that one
//! wrong value in place of the right one. Once it has given up that store, no watch may go on from the wrong value.

use std::collections::BTreeMap;

use lockstep_api::{WatchUpdate, WatchUpdates};
use lockstep_model::{
    Blob, Epoch, Event as Counted, NodeId, Tenant, Zone,
    txn::Access,
    watch::{Reply, Request, StreamId},
};
use prost::Message;

use crate::{
    MS, Micros, SECOND, Seen,
    machine::Input,
    reads::draw_read,
    state_disk::RottenRow,
    streams::Stream,
    world::{Event, World},
};

/// As the clients have it.
const MAX_SILENCE_US: Micros = 2 * SECOND;
const MAX_CALLS: usize = 4;
const MAX_WATCHES_PER_CALL: usize = 12;

#[derive(Default)]
pub struct Watchers {
    calls: Vec<WatchCall>,
    /// Those that the random callers still use.
    in_use: Vec<StreamId>,
    rotten: Option<RottenRow>,
}

pub struct WatchCall {
    replica: NodeId,
    pub is_closed: bool,
    pub heard_at: Micros,
    /// While its caller takes no updates: how many bytes have come.
    unread_bytes: Option<usize>,
    pub watches: BTreeMap<u64, Watched>,
    last_id: u64,
    /// If it was open while its replica's store held the rotten row: how many state transfers the replica had begun then.
    met_rot_after: Option<u64>,
}

pub struct Watched {
    prefix: Blob,
    /// The newest epoch that had been released when it was added.
    head: Epoch,
    pub rows: BTreeMap<Blob, Blob>,
    /// Each update's epoch, and whether it was a fresh copy.
    pub updates: Vec<(Epoch, bool)>,
    /// Since when its caller knows that the rows may be old.
    pub stale_since: Option<Micros>,
    pub ended: Option<String>,
}

impl World {
    /// A replica that is down never replies.
    pub fn open_watch_call(&mut self, tenant: Tenant, replica: NodeId) -> StreamId {
        let stream = StreamId(self.watchers.calls.len() as u64);
        self.watchers.calls.push(WatchCall {
            replica,
            is_closed: false,
            heard_at: self.now,
            unread_bytes: None,
            watches: BTreeMap::new(),
            last_id: 0,
            met_rot_after: None,
        });
        self.note_rot_under(stream);
        self.ask_watched(stream, Request::Open(tenant, Default::default()));
        stream
    }

    pub(crate) fn tell_watchers_of_rot(&mut self, row: RottenRow) {
        self.watchers.rotten = Some(row);
        (0..self.watchers.calls.len() as u64).for_each(|it| self.note_rot_under(StreamId(it)));
    }

    fn note_rot_under(&mut self, stream: StreamId) {
        let replica = self.watch_call(stream).replica;
        let disk = &self.machine(replica).state_disk;
        if self.watchers.rotten.as_ref().is_some_and(|it| disk.holds(it)) {
            self.call_mut(stream).met_rot_after = Some(self.transfers_begun(replica));
        }
    }

    fn transfers_begun(&self, replica: NodeId) -> u64 {
        self.machine(replica).counters(self.now).get(Counted::TransferStarted)
    }

    /// The rotten row, if the call's replica has had it in its store, and has not begun to fetch another since.
    fn rot_under(&self, stream: StreamId) -> Option<&RottenRow> {
        let WatchCall { replica, met_rot_after, .. } = *self.watch_call(stream);
        let is_unrepaired = met_rot_after.is_some_and(|it| it == self.transfers_begun(replica));
        self.watchers.rotten.as_ref().filter(|_| is_unrepaired)
    }

    pub fn watch_call(&self, stream: StreamId) -> &WatchCall {
        &self.watchers.calls[stream.0 as usize]
    }

    fn call_mut(&mut self, stream: StreamId) -> &mut WatchCall {
        &mut self.watchers.calls[stream.0 as usize]
    }

    fn ask_watched(&mut self, stream: StreamId, request: Request) {
        self.give(self.watch_call(stream).replica, Input::Watch(stream, request));
    }

    pub fn add_watch(&mut self, stream: StreamId, prefix: impl Into<Blob>) -> u64 {
        let (prefix, head, call) = (prefix.into(), self.head(), self.call_mut(stream));
        let (id, (rows, updates, stale_since, ended)) = (call.last_id + 1, Default::default());
        let watched = Watched { prefix: prefix.clone(), head, rows, updates, stale_since, ended };
        call.watches.insert(id, watched);
        call.last_id = id;
        self.ask_watched(stream, Request::Add(id, prefix));
        id
    }

    pub fn close_watch_call(&mut self, stream: StreamId) {
        self.call_mut(stream).is_closed = true;
        self.ask_watched(stream, Request::Close);
    }

    /// The updates are checked as they leave all the same, but the replica learns that they lie unread.
    pub fn stall_watch_call(&mut self, stream: StreamId) {
        self.call_mut(stream).unread_bytes.get_or_insert(0);
    }

    pub fn resume_watch_call(&mut self, stream: StreamId) {
        if let Some(bytes) = self.call_mut(stream).unread_bytes.take() {
            self.ask_watched(stream, Request::Took(bytes));
        }
    }

    fn is_in_touch(&self, stream: StreamId) -> bool {
        let call = self.watch_call(stream);
        !call.is_closed && self.now - call.heard_at <= MAX_SILENCE_US
    }

    /// Opens, changes or closes a call, and goes on doing so until the world has healed.
    pub(crate) fn watch_at_random(&mut self) {
        let dice = &mut self.streams.deal(Stream::Watches);
        if self.healed {
            return;
        }
        self.after(dice.between(0, 60 * MS), Event::Watch);
        let accesses = draw_read(self.workload_of(Stream::Watches), dice);
        let Some(stem) = accesses.first().map(Access::stem) else { return };
        let tag_end = stem.iter().position(|&it| it == b'}').map_or(stem.len(), |at| at + 1);
        let length = dice.between(tag_end as u64, stem.len() as u64) as usize;
        let prefix = Blob::from(&stem[..dice.pick(&[tag_end, length])]);

        let partition = self.placement.partition_of(&prefix);
        let in_use = self.watchers.in_use.clone();
        let fits = |it: &StreamId| matches!(self.watch_call(*it).replica, NodeId::Replica(of, _) if of == partition);
        let stream = match in_use.iter().copied().rfind(fits) {
            Some(stream) if self.is_in_touch(stream) && dice.percent(97) => stream,
            _ => {
                let (replica, tenant) =
                    (NodeId::Replica(partition, dice.pick(&Zone::ALL)), dice.between(20, 22));
                let stream = self.open_watch_call(Tenant(tenant as _), replica);
                self.watchers.in_use.push(stream);
                stream
            }
        };
        if self.watchers.in_use.len() > MAX_CALLS {
            let at = in_use.iter().position(|&it| !self.is_in_touch(it)).unwrap_or(0);
            let oldest = self.watchers.in_use.remove(at);
            self.close_watch_call(oldest);
        }
        self.add_watch(stream, prefix);
        let watches = &mut self.call_mut(stream).watches;
        if watches.len() > MAX_WATCHES_PER_CALL {
            // Most watches last long.
            let id = dice.pick(&Vec::from_iter(watches.keys().rev().take(3).copied()));
            watches.remove(&id);
            self.ask_watched(stream, Request::Cancel(id));
        }
        match dice.between(0, 19) {
            0 => self.stall_watch_call(stream),
            1..4 => self.resume_watch_call(stream),
            _ => {}
        }
    }

    pub(crate) fn replica_has_told(&mut self, stream: StreamId, reply: Reply) {
        let (now, call) = (self.now, self.call_mut(stream));
        let Reply::Updates(encoded) = reply else { return call.is_closed = true };
        call.heard_at = now;
        match &mut call.unread_bytes {
            Some(bytes) => *bytes += encoded.len(),
            None if encoded.is_empty() => {}
            None => self.ask_watched(stream, Request::Took(encoded.len())),
        }
        for update in WatchUpdates::decode(&encoded[..]).expect("it is the API's form").updates {
            update.ids.iter().for_each(|&id| self.check_update(stream, id, &update));
        }
        // Even an empty message tells the caller that its rows are still good.
        if let Some(RottenRow { key, wrong, .. }) = &self.watchers.rotten
            && let WatchCall { replica, watches, met_rot_after: Some(_), .. } =
                self.watch_call(stream)
            && watches.values().any(|it| it.ended.is_none() && it.rows.get(key) == Some(wrong))
        {
            let is_excused = self.rot_under(stream).is_some();
            assert!(is_excused, "{replica} was repaired, but a watch keeps the rotten {key}");
        }
    }

    fn check_update(&mut self, stream: StreamId, id: u64, update: &WatchUpdate) {
        let (epoch, head) = (Epoch(update.epoch), self.head());
        let Some(watch) = self.watchers.calls[stream.0 as usize].watches.get_mut(&id) else {
            return;
        };
        let prefix = watch.prefix.clone();
        assert_eq!(watch.ended, None, "the watch of {prefix} goes on after its end");
        if let Some(reason) = &update.ended {
            return watch.ended = Some(reason.code.clone());
        }
        let is_live = !watch.updates.is_empty() && watch.stale_since.is_none();
        assert_eq!(update.fresh, !is_live, "the watch of {prefix} goes on with {update:?}");
        watch.stale_since = update.stale.then_some(self.now);
        if update.stale {
            return;
        }
        assert!(epoch <= head, "a watch names epoch {epoch}, which is unknown");
        match watch.updates.last() {
            None => assert!(update.fresh && epoch >= watch.head, "{prefix} begins with {update:?}"),
            Some(&(last, _)) if update.fresh => {
                assert!(epoch >= last, "{prefix} goes back from epoch {last} to {epoch}");
                self.tally.saw(Seen::WatchCopiedAgain);
                watch.rows.clear();
            }
            Some(&(last, _)) => {
                assert!(epoch > last, "{prefix} changes in epoch {epoch}, after {last}");
                self.tally.saw(Seen::WatchChangeChecked);
            }
        }
        watch.updates.push((epoch, update.fresh));
        for key in &update.deleted {
            watch.rows.remove(&Blob::from(&key[..]));
        }
        watch.rows.extend(update.rows.iter().map(|it| (it.key[..].into(), it.value[..].into())));
        let (mut seen, expected) = (watch.rows.clone(), self.rows_at(&prefix, epoch));
        if let Some(RottenRow { key, right, wrong }) = self.rot_under(stream)
            && let Some(value) = seen.get_mut(key).filter(|it| *it == wrong)
        {
            value.clone_from(right);
        }
        assert!(seen == expected, "{prefix} at epoch {epoch} has {seen:?}, and not {expected:?}");
    }

    fn rows_at(&self, prefix: &Blob, epoch: Epoch) -> BTreeMap<Blob, Blob> {
        let all = [Access::read(prefix.clone()).as_prefix()];
        self.oracle.replaced.read(&all, epoch, self.oracle.rows()).into_iter().collect()
    }

    /// Runs until every watch that is in touch shows all that has been committed so far.
    pub fn demand_watches(&mut self) {
        let (head, all) = (self.head(), (0..self.watchers.calls.len() as u64).map(StreamId));
        all.clone().for_each(|stream| self.resume_watch_call(stream));
        self.demand("every watch has caught up", |world| {
            let live = all.clone().filter(|&it| world.is_in_touch(it));
            let watches = live.flat_map(|it| world.watch_call(it).watches.values());
            watches.filter(|it| it.ended.is_none()).all(|it| {
                let has_caught_up = |&(epoch, _): &(Epoch, bool)| {
                    epoch >= head || it.rows == world.rows_at(&it.prefix, head)
                };
                it.stale_since.is_none() && it.updates.last().is_some_and(has_caught_up)
            })
        });
    }
}
