//! Messages between nodes, over TCP. The core's own thread reads and writes, and `writers` help it under load.
//!
//! System calls and wake-ups are what messages cost, so a turn's messages to one peer leave in one
//! write, and both directions share a connection, which lets acknowledgements ride on replies.
//!
//! The protocol tolerates loss, so nothing here blocks or resends. Messages are dropped when their
//! peer's backlog is full or their connection fails.
//!
//! The backlogs share one part of the memory budget. A backlog is full once it is as large as what
//! is left of that part, so peers that have stopped reading never take all of it. A short backlog
//! always takes another message, of any size, so a peer that keeps up loses nothing.

mod bulk;
mod channel;
mod connection;
mod delay;
mod dial_back;
mod farewell;
mod founding;
mod frame;
#[cfg(any(test, fuzzing))]
pub mod fuzz;
mod hello;
mod joining;
mod link;
mod news;
mod peer;
mod sharing;
#[cfg(test)]
mod tests;
mod tls;
mod trunks;
mod writers;

use std::{io, mem, sync::Arc, thread, time::Duration};

use bulk::Bulk;
use connection::{Connection, Ended, Item};
use delay::DelayLine;
use frame::Outbox;
use hello::Hello;
use link::Stream;
use lockstep_frontend::Traffic;
use lockstep_membership::founding::Charter;
use lockstep_model::{HashMap, NodeId, Time, message::Message};
use mio::net::TcpListener;
use peer::{MAX_BACKOFF, Peer, peer_entry};
use slab::Slab;
use tls::Tls;
pub use trunks::SharedTrunks;
use trunks::Trunks;
use writers::Writers;

use crate::NodeError;
use lockstep_platform::{
    ClusterFile,
    membership::{Lease, Membership, Replacement},
    open_files,
    reactor::{self, Inbox, Reactor, Seat},
    security::{Gossip, LiveIdentity},
};

const LISTENER: usize = reactor::WAKE - 1;
const NEVER: Time = Time { micros: u64::MAX };
/// A connection that has been silent this long gives way to one that speaks.
const SILENCE: Duration = Duration::from_millis(200);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);
const SCRATCH_BYTES: usize = 128 << 10;
/// A backlog below this size is never full.
const MIN_BACKLOG_BYTES: usize = 256 << 10;
/// Callers that have not said hello, beyond one for each node, if files allow. The oldest gives way to a new one.
const SPARE_STRANGERS: usize = 64;
/// A handshake is work for the core's thread, so only so many begin in one turn.
const ACCEPTS_PER_TURN: usize = 16;
const ACCEPT_PAUSE: Duration = Duration::from_millis(5);

pub struct Transport {
    me: NodeId,
    hello: Hello,
    cluster: Arc<ClusterFile>,
    membership: Membership,
    /// From `lockstep replace`, by way of the API.
    pub announced: Arc<Inbox<(Replacement, Lease)>>,
    seat: Seat,
    listener: TcpListener,
    connections: Slab<Connection>,
    peers: HashMap<NodeId, Peer>,
    /// Connections with something to write this turn, and those not read to the end last turn.
    to_write: Vec<usize>,
    to_read: Vec<usize>,
    writers: Writers,
    /// No dial is due and no connection overdue before this.
    chores_at: Time,
    /// Those that packed processes have dialled to this node, and those of its own process.
    trunks: Trunks,
    shared_trunks: Option<SharedTrunks>,
    bulk: Bulk,
    /// The artificial delays within the node's zone, and to another.
    delays: Option<[Duration; 2]>,
    /// No delayed bytes are due before this.
    release_at: Time,
    /// The connections that had bytes when they were last delayed.
    delaying: Vec<usize>,
    ask_at: Time,
    complain_at: Time,
    accept_at: Time,
    scratch: Vec<u8>,
    max_backlog_bytes: usize,
    max_strangers: usize,
    traffic: Traffic,
    identity: Option<LiveIdentity>,
    gossip: Option<Gossip>,
    charter: Option<Charter>,
}

impl Transport {
    pub fn new(
        cluster: Arc<ClusterFile>,
        me: NodeId,
        membership: Membership,
        listener: std::net::TcpListener,
        reactor: &Reactor,
    ) -> io::Result<Transport> {
        let listener = TcpListener::from_std(listener);
        reactor.seat().register(&listener, LISTENER)?;
        // The callers for bulk have places of their own.
        let unknown_peers = open_files::for_unknown_peers();
        let max_bulk_strangers = (unknown_peers / 4).min(bulk::MAX_STRANGERS);
        Ok(Transport {
            me,
            hello: Hello::new(&cluster, me),
            max_backlog_bytes: cluster.settings_of(me).memory.peer_bytes,
            max_strangers: (cluster.nodes.len() + SPARE_STRANGERS)
                .min(unknown_peers - max_bulk_strangers),
            trunks: Trunks::new(reactor.seat().clone()),
            shared_trunks: None,
            bulk: Bulk::new(me, reactor.inbox(), max_bulk_strangers),
            delays: cluster.settings.link_delays(),
            release_at: NEVER,
            delaying: Vec::new(),
            cluster,
            membership,
            announced: reactor.inbox(),
            seat: reactor.seat().clone(),
            listener,
            connections: Slab::new(),
            peers: HashMap::default(),
            to_write: Vec::new(),
            to_read: Vec::new(),
            writers: Writers::new(match me {
                NodeId::Sequencer(..) => thread::available_parallelism().map_or(1, usize::from),
                // A replica sends nearly everything to one peer.
                NodeId::Replica(..) => 1,
            }),
            chores_at: NEVER,
            ask_at: Time::default(),
            complain_at: Time::default(),
            accept_at: Time::default(),
            scratch: vec![0; SCRATCH_BYTES],
            traffic: Traffic::default(),
            identity: None,
            gossip: None,
            charter: None,
        })
    }

    /// From now on talks only to holders of the cluster's certificates. Call it before any turn.
    pub fn secure(&mut self, identity: LiveIdentity, gossip: Option<Gossip>) {
        (self.identity, self.gossip) = (Some(identity), gossip);
    }

    /// This process's claim to its name. The machine in the cluster file needs none.
    pub fn own_claim(&self) -> Option<&Replacement> {
        self.membership.fence.own_claim()
    }

    pub fn traffic(&self) -> Traffic {
        let (backlog_bytes, foreigner) = (self.backlog_bytes() as u64, self.foreigner());
        let rejection = self.membership.known.rejections().pop_first();
        Traffic { backlog_bytes, foreigner, rejection, ..self.traffic }
    }

    fn backlog_bytes(&self) -> usize {
        let connected = self.connections.iter().map(|(_, it)| it.link.lock().outbox.unsent_bytes());
        connected.chain(self.peers.values().map(|peer| peer.waiting.unsent_bytes())).sum()
    }

    /// Sleeps until there is something to do, at the latest until `deadline`. Then delivers what
    /// has arrived, and returns the time. [`Transport::send`] must follow, even with no messages.
    pub fn receive(
        &mut self,
        reactor: &mut Reactor,
        deadline: Time,
        deliver: impl FnMut(Time, NodeId, Message),
    ) -> Result<Time, NodeError> {
        loop {
            let now = self.wait(reactor, deadline.min(self.deadline()))?;
            if !reactor.events().is_empty() || now >= deadline.min(self.turn_deadline()) {
                return self.deliver(reactor, now, deliver).map(|()| now);
            }
            // A real link's delay would cost the core no turn.
            self.delay_links();
            self.write(now);
        }
    }

    /// When the next turn must begin, even if the reactor has no event.
    pub fn deadline(&self) -> Time {
        self.turn_deadline().min(self.release_at)
    }

    fn turn_deadline(&self) -> Time {
        let read_at = if self.to_read.is_empty() { NEVER } else { Time::default() };
        let gossip = self.gossip.as_ref().filter(|_| self.charter.is_some());
        read_at.min(gossip.map_or(NEVER, Gossip::deadline)).min(self.chores_at)
    }

    /// [`Transport::receive`] for a reactor that has waited already.
    pub fn deliver(
        &mut self,
        reactor: &Reactor,
        now: Time,
        mut deliver: impl FnMut(Time, NodeId, Message),
    ) -> Result<(), NodeError> {
        // The trunks tell their channels by events, which are wanted in this same turn.
        let posted = self.trunks.read(reactor.events()).then(|| self.seat.take_events());
        self.writers.note_load(now, || reactor.busy());
        // This thread may have been stalled since the API took them.
        let timely = self.announced.take().into_iter().filter(|(_, lease)| lease.holds());
        self.membership.fence.learn(timely.map(|(claim, _)| claim).collect());
        self.spread_news(now)?;
        let mut called = false;
        for event in reactor.events().iter().chain(posted.iter().flatten()) {
            let key = event.key;
            called |= key == LISTENER;
            let Some(connection) = self.connections.get_mut(key) else { continue };
            connection.closing |= event.is_closed;
            if event.is_readable || connection.closing {
                self.to_read.push(key);
            }
            if event.is_writable {
                connection.became_writable();
                if connection.link.has_unsent() {
                    self.to_write.push(key);
                }
            }
        }
        self.to_read.sort_unstable();
        self.to_read.dedup();
        for key in mem::take(&mut self.to_read) {
            self.read(now, key, &mut deliver)?;
        }
        self.bulk.take(now).into_iter().for_each(|(from, it)| deliver(now, from, it.into()));
        if called || self.trunks.has_unaccepted() {
            self.accept(now);
        }
        Ok(())
    }

    /// Helps the writers before it sleeps.
    fn wait(&self, reactor: &mut Reactor, deadline: Time) -> io::Result<Time> {
        self.writers.write_overdue();
        while self.writers.has_queued() {
            let now = reactor.wait(Time::default())?;
            if now >= deadline || !reactor.events().is_empty() {
                return Ok(now);
            }
            self.writers.write_next();
        }
        reactor.wait(deadline)
    }

    /// See [`Gossip::note_touch`].
    pub fn note_touch(&self, current_ago: Duration) {
        self.gossip.iter().for_each(|it| it.note_touch(current_ago));
    }

    /// Ends a turn: queues `messages`, and writes once to each connection that has something.
    pub fn send(&mut self, now: Time, messages: impl Iterator<Item = (NodeId, Message)>) {
        let gossip = self.gossip.as_mut().filter(|_| self.charter.is_some());
        let gossip = gossip.map(|gossip| gossip.speak(now));
        // Adding up the backlogs visits every peer, so it is done only in a turn that finds a long one.
        let mut total_bytes = None;
        for (to, message) in messages.chain(gossip.into_iter().flatten()) {
            let Some(message) = self.divert_bulk(now, to, message) else { continue };
            let (kind, item) = (message.kind(), Item::Message(message));
            let (mut unsent_bytes, mut opens_frame) = (0, false);
            let mut added_bytes = self.with_outbox(to, |outbox| {
                (unsent_bytes, opens_frame) = (outbox.unsent_bytes(), !outbox.has_open_frame());
                (unsent_bytes < MIN_BACKLOG_BYTES).then(|| push(outbox, &item)).flatten()
            });
            if unsent_bytes >= MIN_BACKLOG_BYTES
                && unsent_bytes + *total_bytes.get_or_insert_with(|| self.backlog_bytes())
                    < self.max_backlog_bytes
            {
                added_bytes = self.with_outbox(to, |outbox| push(outbox, &item));
            }
            match added_bytes {
                Some(added_bytes) => {
                    total_bytes = total_bytes.map(|bytes| bytes + added_bytes);
                    self.traffic.messages_sent += 1;
                    let opens_frame = opens_frame && self.opens_trunk_frame(to);
                    self.traffic.sent_by_kind.count(kind, opens_frame);
                }
                None => self.traffic.messages_dropped += 1,
            }
        }
        self.delay_links();
        self.write(now);
        if now >= self.chores_at {
            self.do_chores(now);
            self.write_trunks();
        }
    }

    fn write_trunks(&mut self) {
        self.release_at = self.release_at.min(self.trunks.write(self.seat.now()));
    }

    /// Writes in the order of the messages, so that the core decides who hears first.
    fn write(&mut self, now: Time) {
        let mut keys = mem::take(&mut self.to_write);
        let is_channel =
            |key: &mut usize| self.connections.get(*key).is_some_and(Connection::is_channel);
        let channels = Vec::from_iter(keys.extract_if(.., is_channel));
        self.flush(now, channels);
        self.write_trunks();
        if let writers @ 1.. = self.writers.wanted_for(keys.len()) {
            // The first frame leaves from here while the writers wake.
            let rest = keys.drain(1..).filter_map(|key| self.connections.get(key));
            self.writers.hand_over(rest.map(|connection| connection.link.clone()), writers);
        }
        self.flush(now, keys);
    }

    fn flush(&mut self, now: Time, keys: Vec<usize>) {
        for key in keys {
            if let Some(Err(error)) = self.connections.get(key).map(|it| it.link.flush()) {
                self.close(now, key, error.into());
            }
        }
    }

    /// Gives `queue` the outbox for messages to this peer. Arranges for the write, or for the dial.
    fn with_outbox<T>(&mut self, to: NodeId, queue: impl FnOnce(&mut Outbox) -> T) -> T {
        let peer = peer_entry(&mut self.peers, &self.cluster, &self.membership, to);
        let Some(key) = peer.channel.or(peer.active) else {
            self.chores_at = self.chores_at.min(peer.dial_at);
            return queue(&mut peer.waiting);
        };
        let outbox = &mut self.connections[key].link.lock().outbox;
        if outbox.is_empty() {
            self.to_write.push(key);
        }
        queue(outbox)
    }

    fn read(
        &mut self,
        now: Time,
        key: usize,
        deliver: &mut impl FnMut(Time, NodeId, Message),
    ) -> Result<(), NodeError> {
        if !self.sort_caller(key) {
            return Ok(());
        }
        let Some(connection) = self.connections.get_mut(key) else { return Ok(()) };
        let was_greeted = connection.heard_at.is_some();
        let result = connection.read(
            now,
            &self.hello,
            &mut self.membership,
            &mut self.scratch,
            &mut |from, message| {
                self.traffic.messages_received += 1;
                match (message, &mut self.gossip) {
                    (Message::Tokens(tokens), Some(gossip)) => gossip.hear(from, tokens, now),
                    (message, _) => deliver(now, from, message),
                }
            },
        );
        if connection.is_predecessor {
            return Err(NodeError::NotUpgraded);
        } else if let Some(farewell) = connection.farewell.take() {
            self.heed(&farewell)?;
        }
        match result {
            Ok(true) => self.to_read.push(key),
            Ok(false) => {}
            Err(ended) => self.close(now, key, ended),
        }
        self.spread_news(now)?;
        self.compare_foundings(now, key, was_greeted);
        self.follow_era(key)?;
        self.check_own_address(key)?;
        self.check_callers(now, key, was_greeted);
        let Some(connection) = self.connections.get(key) else { return Ok(()) };
        if connection.is_applicant {
            self.chores_at = self.chores_at.min(connection.deadline().unwrap_or(NEVER));
        }
        let is_heard = connection.is_heard(&self.membership);
        if (!is_heard || connection.has_tls) && connection.link.has_unsent() {
            self.to_write.push(key);
        }
        if let Some(from) = connection.peer
            && is_heard
            && connection.heard_at == Some(now)
        {
            let is_channel = connection.is_channel();
            if !was_greeted {
                self.greeted(now, key, from);
            }
            if is_channel {
                self.choose_channel(key, from);
            } else {
                self.choose(now, key, from);
                self.review_channel(now, key, from);
            }
        }
        Ok(())
    }

    fn greeted(&mut self, now: Time, key: usize, from: NodeId) {
        self.to_write.push(key);
        let peer = peer_entry(&mut self.peers, &self.cluster, &self.membership, from);
        peer.backoff = Duration::ZERO;
        if !self.connections[key].dialled
            && !self.connections[key].is_channel()
            && let Some(abandoned) = peer.accepted.replace(key)
        {
            self.close(now, abandoned, io::Error::other("the peer dialled again").into());
        }
    }

    /// Decides whether to send on `key`, on which `from` has just spoken. Two nodes that dial each
    /// other at once have two connections, and settle on one because the greater follows the lesser.
    fn choose(&mut self, now: Time, key: usize, from: NodeId) {
        let peer = peer_entry(&mut self.peers, &self.cluster, &self.membership, from);
        let heard_at = peer.active.and_then(|active| self.connections[active].heard_at);
        if self.me > from || heard_at.is_none_or(|heard_at| now - heard_at >= SILENCE) {
            peer.active = Some(key);
        }
        if !peer.waiting.is_empty() {
            self.connections[key].link.lock().outbox.append(mem::take(&mut peer.waiting));
            self.to_write.push(key);
        }
    }

    fn accept(&mut self, now: Time) {
        if now < self.accept_at {
            self.chores_at = self.chores_at.min(self.accept_at);
            return;
        }
        for _ in 0..ACCEPTS_PER_TURN {
            let had_channel = self.accept_channel(now);
            let accepted = self.listener.accept().and_then(|(socket, remote)| {
                let mut caller = Connection::accept(Stream::of_socket(socket)?, remote, now);
                caller.is_unsorted = true;
                self.register(caller)
            });
            match accepted {
                Ok(_) => self.limit_strangers(now),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && had_channel => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                Err(error) => {
                    // The listener will not announce the remaining callers again.
                    self.chores_at = self.chores_at.min(now + MAX_BACKOFF);
                    return self.complain(now, format_args!("cannot accept a peer: {error}"));
                }
            }
        }
        self.accept_at = now + ACCEPT_PAUSE;
        self.chores_at = self.chores_at.min(self.accept_at);
    }

    fn limit_strangers(&mut self, now: Time) {
        let strangers = || self.connections.iter().filter(|(_, it)| it.peer.is_none());
        if strangers().count() > self.max_strangers
            && let Some((oldest, _)) = strangers().min_by_key(|(_, it)| it.deadline())
        {
            self.close(now, oldest, Ended::Refused("too many callers are silent".into()));
        }
    }

    fn register(&mut self, mut connection: Connection) -> io::Result<usize> {
        let tls = match (&self.identity, connection.peer) {
            (Some(identity), Some(dialled)) => Some(Tls::dial(&identity.current(), dialled)?),
            (Some(identity), None) => Some(Tls::accept(&identity.current())?),
            (None, _) => None,
        };
        connection.has_tls = tls.is_some();
        connection.link.lock().tls = tls;
        let is_delayed = self.delays.is_some() && !connection.is_channel();
        connection.link.lock().delayed = is_delayed.then(DelayLine::default);
        connection.link.stream.register(&self.seat, self.connections.vacant_key())?;
        self.chores_at = self.chores_at.min(connection.deadline().unwrap_or(NEVER));
        Ok(self.connections.insert(connection))
    }

    fn dial(&mut self, now: Time, to: NodeId) {
        let remote =
            peer_entry(&mut self.peers, &self.cluster, &self.membership, to).address.current(now);
        let dialled = remote.map(|remote| {
            self.register(Connection::dial(remote, to, false, &self.hello, &self.membership, now)?)
        });
        let peer = peer_entry(&mut self.peers, &self.cluster, &self.membership, to);
        match dialled {
            Some(Ok(key)) => {
                peer.active = Some(key);
                self.connections[key].link.lock().outbox.append(mem::take(&mut peer.waiting));
            }
            Some(Err(error)) => {
                tracing::debug!("cannot dial {to}: {error}");
                peer.waiting = Outbox::default();
                peer.back_off(now);
            }
            // Its name is being looked up, and the messages wait for that as for a dial.
            None => peer.back_off(now),
        }
    }

    fn close(&mut self, now: Time, key: usize, ended: Ended) {
        let Connection { peer, remote, heard_at, is_probe, link, .. } =
            self.connections.remove(key);
        // A writer may keep the socket open for a moment, while another connection gets its key.
        link.stream.deregister(&self.seat);
        if is_probe {
            self.probe_ended(now, key);
        }
        match (ended, peer) {
            (Ended::Refused(reason), _) => {
                self.traffic.connections_refused += 1;
                self.complain(now, format_args!("refused the peer at {remote}: {reason}"));
            }
            (Ended::Lost(error), Some(peer)) if heard_at.is_some() => {
                tracing::debug!("lost the connection with {peer}: {error}");
            }
            (Ended::Lost(_), _) => {}
        }
        let Some(name) = peer else { return };
        let Some(peer) = self.peers.get_mut(&name) else { return };
        peer.accepted.take_if(|accepted| *accepted == key);
        peer.channel.take_if(|channel| *channel == key);
        if peer.active == Some(key) {
            // Only a dial can show whether the peer is still at its address.
            peer.channel.take().inspect(|&it| self.connections[it].link.stream.shut_down());
            peer.active = peer.accepted;
            peer.back_off(now);
            self.call_on_unconfirmed();
        }
        // Only another call can show that the peer has changed its mind.
        if self.membership.known.is_rejected_by(name) {
            self.call_on(name);
        }
    }

    /// Dials the peers that messages are waiting for, and gives up on silent connections.
    fn do_chores(&mut self, now: Time) {
        self.chores_at = NEVER;
        self.accept(now);
        let overdue = |connection: &Connection| connection.deadline().is_some_and(|at| at <= now);
        let keys = self.connections.iter().filter(|(_, connection)| overdue(connection));
        for key in keys.map(|(key, _)| key).collect::<Vec<_>>() {
            self.close(now, key, io::Error::from(io::ErrorKind::TimedOut).into());
        }
        for key in self.connections.iter().map(|(key, _)| key).collect::<Vec<_>>() {
            self.probe(now, key);
        }
        if self.peers.values().any(|peer| peer.wants_dial() && peer.backoff == MAX_BACKOFF) {
            self.ask_around(now);
        }
        let due = self.peers.iter().filter(|(_, peer)| peer.wants_dial() && peer.dial_at <= now);
        for to in due.map(|(&to, _)| to).collect::<Vec<_>>() {
            self.dial(now, to);
        }
        self.call_on_unconfirmed();
        let dials = self.peers.values().filter(|peer| peer.wants_dial()).map(|peer| peer.dial_at);
        let deadlines = self.connections.iter().filter_map(|(_, connection)| connection.deadline());
        self.chores_at = dials.chain(deadlines).fold(self.chores_at, Time::min);
    }

    /// Whoever was refused dials again at once, so most repeats are left out of the log.
    fn complain(&mut self, now: Time, complaint: std::fmt::Arguments) {
        if now >= self.complain_at {
            self.complain_at = now + COMPLAINT_INTERVAL;
            tracing::warn!("{complaint}");
        }
    }
}

/// Gives the bytes that were added, unless the item was dropped.
fn push(outbox: &mut Outbox, item: &Item) -> Option<usize> {
    let before = outbox.unsent_bytes();
    outbox.push(item).then(|| outbox.unsent_bytes() - before)
}
