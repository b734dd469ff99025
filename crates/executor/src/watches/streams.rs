//! The streams and their watches: which are live, what each caller has yet to read, and what each token has used.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lockstep_model::{
    Blob, Event, Tenant, Time, Weight, quota,
    read::Moment,
    txn::Access,
    watch::{End, Reply, Request, StreamId, Update},
};
use smallvec::SmallVec;

use crate::{
    context::Context,
    schedule::{Scheduler, TapId, Tapped},
};

/// What a watch and its tap take, without a long prefix.
const WATCH_BYTES: usize = 400;
/// About what an update takes, what each write and each watch adds, and how many bytes it copies in a nanosecond.
const UPDATE_NANOS: usize = 300;
const WRITE_NANOS: usize = 100;
const WATCH_NANOS: usize = 10;
const BYTES_PER_NANO: usize = 4;
/// All tokens' watches together get one part in so many of the thread's time.
const TIME_PARTS: usize = 4;
/// How many of a stream's copies may wait for the disk.
const MAX_COLD: usize = 256;
/// A message is closed at this size.
const MESSAGE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Streams {
    open: BTreeMap<StreamId, Stream>,
    /// Those that are gone, and still have watches.
    closed: Vec<(StreamId, Tenant)>,
    watches: BTreeMap<(StreamId, u64), Watch>,
    live: BTreeSet<(TapId, StreamId, u64)>,
    accounts: BTreeMap<Tenant, Account>,
    /// Of all accounts.
    weights: usize,
    wanting: BTreeSet<StreamId>,
    /// Those that have something to send.
    written: Vec<StreamId>,
}

#[derive(Default)]
struct Stream {
    tenant: Tenant,
    opened: Time,
    /// The updates that the caller has not taken.
    unread_bytes: usize,
    /// Those of them that follow the last copy. If a large copy counted, the first change would cost another.
    behind_bytes: usize,
    unsent: Vec<Vec<u8>>,
    wanted: BTreeMap<(Due, u64), Wanted>,
    cold: usize,
}

struct Watch {
    tap: TapId,
    bytes: u32,
    /// `None` while it is live.
    due: Option<Due>,
}

/// When to try a copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Again(Time),
    First(Time),
}

#[derive(Clone, Copy)]
pub struct Wanted {
    pub id: u64,
    pub tap: TapId,
    pub arrived: Moment,
    pub first_tried: Option<Time>,
    /// How often it has found cold rows, and whether it did the last time.
    pub loads: u8,
    pub is_cold: bool,
}

struct Account {
    weight: usize,
    streams: usize,
    bytes: usize,
    /// When its share of the thread will have paid for its work so far.
    paid_at: Time,
}

impl Streams {
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    pub fn watch_count(&self) -> usize {
        self.watches.len()
    }

    pub fn tenant_of(&self, stream: StreamId) -> Tenant {
        self.open[&stream].tenant
    }

    /// A stream that the replica has closed may go on asking for a while.
    pub fn take(
        &mut self,
        stream: StreamId,
        request: Request,
        arrived: Moment,
        scheduler: &mut Scheduler,
        context: &Context,
    ) {
        match (request, self.open.get_mut(&stream)) {
            (Request::Open(tenant, weight), _) => self.begin(stream, tenant, weight, context.now),
            (_, None) => {}
            (Request::Add(id, prefix), Some(_)) => {
                self.remove(stream, self.tenant_of(stream), id, scheduler);
                if let Err(end) = self.add((stream, id), prefix, arrived, scheduler, context) {
                    self.write(stream, &[id], Update::Ended(&end));
                }
            }
            (Request::Cancel(id), Some(&mut Stream { tenant, .. })) => {
                self.remove(stream, tenant, id, scheduler)
            }
            (Request::Took(bytes), Some(open)) => {
                open.unread_bytes -= bytes;
                open.behind_bytes = open.behind_bytes.min(open.unread_bytes);
            }
            (Request::Close, Some(_)) => self.close(stream),
        }
    }

    fn begin(&mut self, stream: StreamId, tenant: Tenant, weight: Weight, now: Time) {
        let account = self.accounts.entry(tenant).or_insert_with(|| {
            let weight = usize::from(weight.0.get());
            self.weights += weight;
            Account { weight, streams: 0, bytes: 0, paid_at: now }
        });
        account.streams += 1;
        self.open.insert(stream, Stream { tenant, opened: now, ..Stream::default() });
    }

    fn add(
        &mut self,
        (stream, id): (StreamId, u64),
        prefix: Blob,
        arrived: Moment,
        scheduler: &mut Scheduler,
        context: &Context,
    ) -> Result<(), End> {
        let rows = Access::read(prefix).as_prefix();
        rows.validate().map_err(|why| End::Invalid(why.0))?;
        let (all_bytes, bytes): (usize, _) =
            (self.accounts.values().map(|it| it.bytes).sum(), WATCH_BYTES + rows.key.heap_bytes());
        let account = self.account_of(stream);
        let room = quota(context.settings.memory.watch_bytes, all_bytes - account.bytes);
        if account.bytes + bytes > room {
            return Err(End::NoRoom);
        }
        account.bytes += bytes;
        let tap = scheduler.open_tap(rows.key);
        self.watches.insert((stream, id), Watch { tap, bytes: bytes as u32, due: None });
        self.want_copy((tap, stream, id), arrived);
        Ok(())
    }

    fn remove(&mut self, stream: StreamId, tenant: Tenant, id: u64, scheduler: &mut Scheduler) {
        self.leave_line(stream, id);
        let Some(Watch { tap, bytes, .. }) = self.watches.remove(&(stream, id)) else { return };
        self.live.remove(&(tap, stream, id));
        self.accounts.get_mut(&tenant).expect("it has a stream").bytes -= bytes as usize;
        scheduler.close_tap(tap);
    }

    pub fn end(&mut self, stream: StreamId, id: u64, end: &End, scheduler: &mut Scheduler) {
        self.remove(stream, self.tenant_of(stream), id, scheduler);
        self.write(stream, &[id], Update::Ended(end));
    }

    fn close(&mut self, stream: StreamId) {
        self.wanting.remove(&stream);
        self.closed.extend(self.open.remove(&stream).map(|it| (stream, it.tenant)));
    }

    /// Younger streams may yet see the first floor.
    pub fn close_older_than(&mut self, age: Duration, context: &mut Context) {
        let old = self.open.iter().filter(|(_, it)| context.now - it.opened >= age);
        for stream in Vec::from_iter(old.map(|(&id, _)| id)) {
            self.send_away(stream, context);
        }
    }

    /// Closes a stream, so that its caller turns to a sibling.
    pub fn send_away(&mut self, stream: StreamId, context: &mut Context) {
        self.close(stream);
        context.effects.watches.push((stream, Reply::Closed));
    }

    /// Closes all, and those that have `asked` for anything.
    pub fn abandon(self, asked: impl Iterator<Item = StreamId>, context: &mut Context) {
        let all = BTreeSet::from_iter(self.open.into_keys().chain(asked));
        context.effects.watches.extend(all.into_iter().map(|stream| (stream, Reply::Closed)));
    }

    /// Drops up to `max` watches of closed streams.
    pub fn drop_closed(&mut self, max: usize, scheduler: &mut Scheduler, context: &mut Context) {
        for _ in 0..max {
            let Some(&(stream, tenant)) = self.closed.last() else { return };
            if let Some((&(_, id), _)) = self.watches.range((stream, 0)..=(stream, u64::MAX)).next()
            {
                self.remove(stream, tenant, id, scheduler);
                continue;
            }
            self.closed.pop();
            let account = self.accounts.get_mut(&tenant).expect("it has a stream");
            account.streams -= 1;
            if account.streams == 0 {
                assert_eq!(account.bytes, 0, "a watch has outlived its stream");
                self.weights -= account.weight;
                self.accounts.remove(&tenant);
            }
        }
        context.wake_by(context.now);
    }

    /// Gives a tap's news to its live watches. Those that cannot have it are told so, and want a copy instead.
    pub fn pass_on(&mut self, tap: TapId, tapped: Tapped, now: Moment, context: &mut Context) {
        let tuning = &context.tuning.reads;
        let mut from = Some(StreamId(0));
        while let Some(first) = from.take() {
            let mut live = self.live.range((tap, first, 0)..).take_while(|it| it.0 == tap);
            let Some(&(_, stream, id)) = live.next() else { return };
            let mut ids = SmallVec::<[u64; 4]>::from_slice(&[id]);
            for &(_, of, id) in live {
                if of != stream {
                    from = Some(of);
                    break;
                }
                ids.push(id);
            }
            let Some(open) = self.open.get(&stream) else { continue };
            let keeps_up = open.behind_bytes < tuning.max_unread_watch_bytes
                && self.accounts[&open.tenant].paid_at < now.time + tuning.patience;
            if let Tapped::Changes(epoch, changes, writes) = tapped
                && keeps_up
            {
                let nanos = UPDATE_NANOS + WRITE_NANOS * writes + WATCH_NANOS * ids.len();
                self.charge(stream, nanos + changes.len() / BYTES_PER_NANO, now.time);
                self.write(stream, &ids, Update::Changes(epoch, changes));
                context.counters.add(Event::WatchUpdated, ids.len());
            } else {
                context.counters.add(Event::WatchFellBehind, ids.len());
                self.write(stream, &ids, Update::Stale);
                ids.into_iter().for_each(|id| self.want_copy((tap, stream, id), now));
            }
        }
    }

    fn want_copy(&mut self, (tap, stream, id): (TapId, StreamId, u64), arrived: Moment) {
        self.live.remove(&(tap, stream, id));
        let wanted = Wanted { id, tap, arrived, first_tried: None, loads: 0, is_cold: false };
        self.join_line(stream, wanted, Due::First(arrived.time));
    }

    pub fn wanting_copies(&self) -> Vec<StreamId> {
        // Those with the least unread come first, so that a token's streams share its time.
        let mut streams = Vec::from_iter(self.wanting.iter().copied());
        streams.sort_by_key(|it| self.open[it].unread_bytes);
        streams
    }

    /// The copy that is next, if the stream has room for it and its token has time. It stays in line.
    pub fn next_wanted(&self, stream: StreamId, context: &mut Context) -> Option<Wanted> {
        let (open, now, tuning) = (&self.open[&stream], context.now, context.tuning.reads);
        let lead = Duration::from_nanos((TIME_PARTS * tuning.turn_nanos) as u64);
        let paid_at = self.accounts[&open.tenant].paid_at;
        if open.unread_bytes >= tuning.max_unread_watch_bytes / 4 {
            return None;
        } else if paid_at > now + lead {
            context.wake_by(paid_at);
            return None;
        }
        match open.wanted.first_key_value()? {
            (&(Due::Again(due), _), _) if due > now => {
                context.wake_by(due);
                let first = open.wanted.range((Due::First(Time::default()), 0)..).next();
                first.filter(|_| open.cold < MAX_COLD).map(|it| *it.1)
            }
            (_, wanted) => Some(*wanted),
        }
    }

    pub fn put_off(&mut self, stream: StreamId, wanted: Wanted, until: Time) {
        self.leave_line(stream, wanted.id);
        self.join_line(stream, wanted, Due::Again(until));
    }

    pub fn make_live(&mut self, stream: StreamId, id: u64, copy: Update) {
        self.leave_line(stream, id);
        self.live.insert((self.watches[&(stream, id)].tap, stream, id));
        self.write(stream, &[id], copy);
    }

    fn join_line(&mut self, stream: StreamId, wanted: Wanted, due: Due) {
        self.watches.get_mut(&(stream, wanted.id)).expect("it is a watch").due = Some(due);
        let open = self.open.get_mut(&stream).expect("it is open");
        open.cold += usize::from(wanted.is_cold);
        open.wanted.insert((due, wanted.id), wanted);
        self.wanting.insert(stream);
    }

    fn leave_line(&mut self, stream: StreamId, id: u64) {
        if let Some(due) = self.watches.get_mut(&(stream, id)).and_then(|it| it.due.take())
            && let Some(open) = self.open.get_mut(&stream)
        {
            let wanted = open.wanted.remove(&(due, id)).expect("it was in line");
            open.cold -= usize::from(wanted.is_cold);
            if open.wanted.is_empty() {
                self.wanting.remove(&stream);
            }
        }
    }

    pub fn charge(&mut self, stream: StreamId, nanos: usize, now: Time) {
        let (weights, account) = (self.weights, self.account_of(stream));
        let micros = (TIME_PARTS * nanos * weights / account.weight).div_ceil(1000);
        account.paid_at = account.paid_at.max(now) + Duration::from_micros(micros as u64);
    }

    fn account_of(&mut self, stream: StreamId) -> &mut Account {
        self.accounts.get_mut(&self.open[&stream].tenant).expect("it has a stream")
    }

    fn write(&mut self, stream: StreamId, ids: &[u64], update: Update) {
        let open = self.open.get_mut(&stream).expect("it is open");
        self.written.extend(open.unsent.is_empty().then_some(stream));
        if open.unsent.last().is_none_or(|it| it.len() >= MESSAGE_BYTES) {
            open.unsent.push(Vec::new());
        }
        let message = open.unsent.last_mut().expect("it has one");
        let before = message.len();
        update.push(ids, message);
        let added = message.len() - before;
        open.unread_bytes += added;
        open.behind_bytes =
            if let Update::Copy(..) = update { 0 } else { open.behind_bytes + added };
    }

    pub fn send_heartbeats(&mut self) {
        for (&stream, open) in self.open.iter_mut().filter(|(_, it)| it.unsent.is_empty()) {
            open.unsent.push(Vec::new());
            self.written.push(stream);
        }
    }

    pub fn flush(&mut self, context: &mut Context) {
        for stream in self.written.drain(..) {
            let unsent = self.open.get_mut(&stream).into_iter().flat_map(|it| it.unsent.drain(..));
            context.effects.watches.extend(unsent.map(|it| (stream, Reply::Updates(it))));
        }
    }
}
