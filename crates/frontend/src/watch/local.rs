//! The hand-over of a replica's watches between the API's threads and the core's.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use lockstep_executor::Replica;
use lockstep_model::{
    Tenant, Time,
    watch::{Reply, Request, StreamId},
};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tonic::Status;

use crate::{
    Client, Command, Commands, Frontend,
    access::guard::Denial,
    shares::budget::{self, PoolAccount, Purpose, Reservation},
};

/// How many batches of one call's requests may wait for the core.
const MAX_BATCHES: usize = 2;
/// The core is told whenever the caller has taken this much.
const TAKEN_BYTES: usize = 64 << 10;

static LAST_STREAM: AtomicU64 = AtomicU64::new(0);

/// The API's end of a stream.
pub struct Stream {
    id: StreamId,
    commands: Arc<Commands>,
    tenant: Option<Tenant>,
    outbox: Arc<Outbox>,
    places: Arc<Semaphore>,
    taken_bytes: AtomicUsize,
}

struct Outbox {
    account: Arc<PoolAccount>,
    /// An error is the last.
    messages: Mutex<VecDeque<Result<Bytes, Denial>>>,
    filled: Notify,
}

/// The core's end. Dropping it ends the call.
struct Sender(Arc<Outbox>);

/// Requests of one stream.
pub struct WatchCommand {
    stream: StreamId,
    pub(crate) requests: Vec<Request>,
    /// With the first.
    sender: Option<Sender>,
    _held: Option<(OwnedSemaphorePermit, Reservation)>,
}

impl Stream {
    pub(crate) fn open(frontend: &Frontend, client: &Client) -> Stream {
        let (messages, filled) = Default::default();
        let outbox = Arc::new(Outbox { account: client.account.clone(), messages, filled });
        let stream = Stream {
            id: StreamId(LAST_STREAM.fetch_add(1, Relaxed)),
            commands: frontend.commands.clone(),
            tenant: client.tenancy.tenant,
            outbox: outbox.clone(),
            places: Semaphore::new(MAX_BATCHES).into(),
            taken_bytes: 0.into(),
        };
        let requests = vec![Request::Open(client.grant.tenant, client.grant.weight())];
        stream.post(WatchCommand { sender: Some(Sender(outbox)), ..stream.command(requests) });
        stream
    }

    fn command(&self, requests: Vec<Request>) -> WatchCommand {
        WatchCommand { stream: self.id, requests, sender: None, _held: None }
    }

    fn post(&self, command: WatchCommand) {
        self.commands.post(self.tenant, Command::Watch(command));
    }

    pub async fn room(&self) {
        _ = self.places.acquire().await;
    }

    /// There must be [room](Stream::room).
    pub fn take(&self, requests: Vec<Request>) {
        let place = self.places.clone().try_acquire_owned().expect("only this call takes places");
        let long = |it: &Request| if let Request::Add(_, key) = it { key.heap_bytes() } else { 0 };
        // They take the place of the message that brought them.
        let bytes = size_of_val(&requests[..]) + requests.iter().map(long).sum::<usize>();
        let _held = Some((place, self.outbox.account.charge(bytes)));
        self.post(WatchCommand { _held, ..self.command(requests) });
    }

    pub async fn next(&self) -> Result<Bytes, Status> {
        let message = loop {
            if let Some(message) = self.outbox.messages.lock().unwrap().pop_front() {
                break message?;
            }
            self.outbox.filled.notified().await;
        };
        if self.taken_bytes.fetch_add(message.len(), Relaxed) + message.len() >= TAKEN_BYTES {
            self.post(self.command(vec![Request::Took(self.taken_bytes.swap(0, Relaxed))]));
        }
        Ok(message)
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.post(self.command(vec![Request::Close]));
    }
}

impl Sender {
    /// Returns false if the token has no room for them.
    fn send(&self, updates: Vec<u8>) -> bool {
        let bytes = updates.capacity();
        let room = self.0.account.reserve(Purpose::of(bytes), bytes);
        let has_room = room.is_some();
        self.push(room.map(|room| budget::attach(updates, room)).ok_or_else(Denial::no_room));
        has_room
    }

    fn push(&self, message: Result<Bytes, Denial>) {
        let mut messages = self.0.messages.lock().unwrap();
        if messages.is_empty() || !message.as_ref().is_ok_and(Bytes::is_empty) {
            messages.push_back(message);
        }
        drop(messages);
        self.0.filled.notify_one();
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.push(Err(Denial::waiting("it may be missing changes, so ask a sibling")));
    }
}

/// A replica's record of who reads which stream.
#[derive(Default)]
pub struct Watchers(BTreeMap<StreamId, Sender>);

impl Watchers {
    /// `now` must have been read after the command was taken, since its watches' copies are no older than that.
    pub fn submit(&mut self, now: Time, command: WatchCommand, replica: &mut Replica) {
        let WatchCommand { stream, requests, sender, _held } = command;
        self.0.extend(sender.map(|it| (stream, it)));
        for request in requests {
            if matches!(request, Request::Close) {
                self.0.remove(&stream);
            }
            replica.watch(now, stream, request);
        }
    }

    pub fn deliver(&mut self, replies: impl Iterator<Item = (StreamId, Reply)>) {
        for (stream, reply) in replies {
            let goes_on = match (self.0.get(&stream), reply) {
                (Some(sender), Reply::Updates(updates)) => sender.send(updates),
                _ => false,
            };
            if !goes_on {
                self.0.remove(&stream);
            }
        }
    }
}
