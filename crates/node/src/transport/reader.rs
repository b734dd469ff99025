//! A thread that reads, checks and decodes frames for a busy core.
//!
//! The core *lends* it the connections whose greetings are over, and takes them back once it has time again,
//! since a second thread costs each message a wake-up. The core still judges every item, in its order.
//!
//! A reader that waits for a processor would make all peers seem silent. So it holds no lock while it sleeps,
//! and the core reads in its place whenever it has not been heard from for a moment.

use std::{
    io, mem,
    os::fd::AsRawFd,
    sync::{Arc, Condvar, Mutex},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use lockstep_model::{HashMap, NodeId, Time, message::Message};
use lockstep_platform::{
    reactor::{Inbox, Reactor, WAKE},
    threads,
};
use mio::{Events, Interest, Poll, Token, Waker, unix::SourceFd};

use super::{
    SCRATCH_BYTES, Transport,
    connection::{Check, Connection, Ended, Item, take_items},
    frame::Partial,
    link::Link,
};
use crate::NodeError;

/// The reader pauses while it has read this much that the core has not taken.
const MAX_UNTAKEN_BYTES: usize = 4 << 20;
const MAX_SILENCE: Duration = Duration::from_millis(2);

/// What has come on a connection. Nothing follows an error.
pub type Arrival = Result<Vec<Item>, Ended>;

pub struct Reader {
    shared: Arc<Shared>,
    waker: Waker,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    sockets: Mutex<Sockets>,
    arrivals: Mutex<Arrivals>,
    has_room: Condvar,
}

struct Sockets {
    poll: Poll,
    events: Events,
    lent: HashMap<usize, Lent>,
    /// The keys of those that may have more to read.
    ready: Vec<usize>,
    scratch: Vec<u8>,
}

struct Lent {
    link: Arc<Link>,
    partial: Partial,
    is_closing: bool,
}

struct Arrivals {
    list: Vec<(usize, Arrival)>,
    bytes: usize,
    read_at: Instant,
    is_stopping: bool,
}

impl Reader {
    pub fn start(reactor: &Reactor) -> io::Result<Reader> {
        let (poll, mut sleep) = (Poll::new()?, Poll::new()?);
        sleep.registry().register(&mut SourceFd(&poll.as_raw_fd()), WAKE, Interest::READABLE)?;
        let (waker, alarm) = (Waker::new(sleep.registry(), WAKE)?, reactor.inbox());
        let (lent, ready, list, has_room) = Default::default();
        let (events, scratch) = (Events::with_capacity(1024), vec![0; SCRATCH_BYTES]);
        let shared = Arc::new(Shared {
            sockets: Sockets { poll, events, lent, ready, scratch }.into(),
            arrivals: Arrivals { list, bytes: 0, read_at: Instant::now(), is_stopping: false }
                .into(),
            has_room,
        });
        let theirs = shared.clone();
        let thread = threads::spawn("peer-reader", move || theirs.serve(&mut sleep, &alarm));
        Ok(Reader { shared, waker, thread: Some(thread) })
    }

    /// `partial` is what has been read of the connection's next frame.
    pub fn lend(&self, key: usize, link: Arc<Link>, partial: Partial) -> io::Result<()> {
        let Sockets { poll, lent, .. } = &mut *self.shared.sockets.lock().unwrap();
        poll.registry().register(
            &mut SourceFd(&link.stream.as_raw_fd()),
            Token(key),
            Interest::READABLE,
        )?;
        lent.insert(key, Lent { link, partial, is_closing: false });
        Ok(())
    }

    /// Stops reading a connection. What has arrived must be taken before more is read elsewhere.
    pub fn take_back(&self, key: usize) -> Partial {
        self.shared.sockets.lock().unwrap().remove(key)
    }

    /// The same for a connection that has been closed, whose key may go to another.
    pub fn forget(&self, key: usize) {
        self.take_back(key);
        self.shared.arrivals.lock().unwrap().list.retain(|arrival| arrival.0 != key);
    }

    pub fn take_arrivals(&self) -> Vec<(usize, Arrival)> {
        let silence = self.shared.arrivals.lock().unwrap().read_at.elapsed();
        if silence > MAX_SILENCE && self.shared.read() {
            self.wake();
        }
        let mut arrivals = self.shared.arrivals.lock().unwrap();
        if mem::take(&mut arrivals.bytes) > MAX_UNTAKEN_BYTES {
            self.shared.has_room.notify_one();
        }
        mem::take(&mut arrivals.list)
    }

    fn wake(&self) {
        self.waker.wake().expect("an event descriptor can be written");
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.shared.arrivals.lock().unwrap().is_stopping = true;
        self.shared.has_room.notify_one();
        self.wake();
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Shared {
    /// `sleep` becomes ready when any lent socket does.
    fn serve(&self, sleep: &mut Poll, alarm: &Inbox<()>) {
        let mut events = Events::with_capacity(2);
        loop {
            let has_more = self.read();
            let is_full = |it: &mut Arrivals| it.bytes > MAX_UNTAKEN_BYTES && !it.is_stopping;
            let mut arrivals = self.arrivals.lock().unwrap();
            if !arrivals.list.is_empty() || is_full(&mut arrivals) {
                drop(arrivals);
                alarm.wake();
                arrivals = self.arrivals.lock().unwrap();
            }
            if self.has_room.wait_while(arrivals, is_full).unwrap().is_stopping {
                return;
            }
            if !has_more {
                // It fails only if it is interrupted.
                _ = sleep.poll(&mut events, None);
            }
        }
    }

    /// Reads once from each socket that is ready, and returns whether more may be waiting.
    fn read(&self) -> bool {
        let sockets = &mut *self.sockets.lock().unwrap();
        let began = Instant::now();
        let is_interrupted = sockets.poll.poll(&mut sockets.events, Some(Duration::ZERO)).is_err();
        for event in &sockets.events {
            let key = event.token().0;
            sockets
                .lent
                .entry(key)
                .and_modify(|it| it.is_closing |= event.is_read_closed() || event.is_error());
            sockets.ready.push(key);
        }
        let has_more_events = is_interrupted || sockets.ready.len() >= sockets.events.capacity();
        sockets.ready.sort_unstable();
        sockets.ready.dedup();
        let (mut list, mut bytes) = (Vec::new(), 0);
        for key in mem::take(&mut sockets.ready) {
            let Some(Lent { link, partial, is_closing }) = sockets.lent.get_mut(&key) else {
                continue;
            };
            let mut items = Vec::new();
            let result = link.read(&mut sockets.scratch, *is_closing, |fresh| {
                bytes += fresh.len();
                partial.feed(fresh, |frames| take_items(frames, |item| items.push(item)))
            });
            list.push((key, Ok(items)));
            match result {
                Ok(has_more) => sockets.ready.extend(has_more.then_some(key)),
                Err(ended) => {
                    list.push((key, Err(ended)));
                    sockets.remove(key);
                }
            }
        }
        let mut arrivals = self.arrivals.lock().unwrap();
        arrivals.list.append(&mut list);
        (arrivals.bytes, arrivals.read_at) = (arrivals.bytes + bytes, began);
        has_more_events || !sockets.ready.is_empty()
    }
}

impl Sockets {
    fn remove(&mut self, key: usize) -> Partial {
        let Some(Lent { link, partial, .. }) = self.lent.remove(&key) else {
            return Partial::default();
        };
        _ = self.poll.registry().deregister(&mut SourceFd(&link.stream.as_raw_fd()));
        partial
    }
}

impl Transport {
    /// Lends a connection that has just been read, if the core is busy. On an error it must be closed.
    pub(super) fn lend_if_busy(&mut self, key: usize, reactor: &Reactor) -> io::Result<()> {
        let is_fit = |it: &&mut Connection| {
            it.check == Check::Passed && it.heard_at.is_some() && !it.is_lent
        };
        if !self.needs_help() || lockstep_model::trial!("T_READER", 1) == 0 {
            return Ok(());
        }
        let Some(connection) = self.connections.get_mut(key).filter(is_fit) else { return Ok(()) };
        let reader = match &mut self.reader {
            Some(reader) => reader,
            none => none.insert(Reader::start(reactor)?),
        };
        let socket = &mut SourceFd(&connection.link.stream.as_raw_fd());
        self.registry.reregister(socket, Token(key), Interest::WRITABLE)?;
        connection.is_lent = true;
        reader.lend(key, connection.link.clone(), mem::take(&mut connection.partial))
    }

    /// Delivers what the reader has read. Once the core has time again, ends the reader.
    pub(super) fn hear_reader(
        &mut self,
        now: Time,
        deliver: &mut impl FnMut(Time, NodeId, Message),
    ) -> Result<(), NodeError> {
        let Some(reader) = &self.reader else { return Ok(()) };
        let ends = !self.needs_help();
        for (key, connection) in self.connections.iter_mut().take_while(|_| ends) {
            if mem::take(&mut connection.is_lent) {
                connection.partial = reader.take_back(key);
                let socket = &mut SourceFd(&connection.link.stream.as_raw_fd());
                self.registry.reregister(
                    socket,
                    Token(key),
                    Interest::READABLE | Interest::WRITABLE,
                )?;
            }
        }
        let arrivals = reader.take_arrivals();
        self.reader.take_if(|_| ends);
        // One arrival may close another's connection, and a new one may then get its key.
        let links = Vec::from_iter(arrivals.iter().map(|it| self.connections[it.0].link.clone()));
        for ((key, arrival), link) in arrivals.into_iter().zip(links) {
            if self.connections.get(key).is_some_and(|it| Arc::ptr_eq(&it.link, &link)) {
                self.read(now, key, Some(arrival), deliver)?;
            }
        }
        Ok(())
    }
}
