//! The pieces of a state transfer take a connection of their own, with a thread at each end.
//!
//! On the siblings' usual connection, every other message would wait behind megabytes, and the core's thread would
//! spend a quarter of its time on checksums, TLS and copies. These threads yield the processor to it.
//!
//! The recipient dials the donor's peer address, and names its transfer's ticket. The donor has sent that ticket
//! on their usual connection, so the caller needs none of the checks of a [hello](super::hello). After that, only the donor
//! speaks. As everywhere, a message may be dropped, and the recipient's core then asks again.

use std::{
    collections::{BTreeMap, VecDeque},
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, SocketAddr, TcpStream},
    sync::{Arc, Mutex, Weak},
    thread,
    time::Duration,
};

use crossbeam_channel::{Receiver, Sender};
use lockstep_model::{
    NodeId, Time, codec,
    message::{Message, Sibling},
};
use lockstep_platform::{reactor::Inbox, threads};
use serde::{Serialize, de::DeserializeOwned};
use socket2::SockRef;

use super::{
    Transport,
    connection::Ended,
    frame::{self, Outbox, Partial},
    link::Link,
    peer_entry,
    tls::Tls,
};

/// Like a [trunk's](super::trunks::FIRST_BYTES), it is too short a length for a hello.
pub const FIRST_BYTES: [u8; 4] = 3_u32.to_le_bytes();
/// Either end gives up after this long a silence. A donor answers a probe every second or so.
const TIMEOUT: Duration = Duration::from_secs(10);
const DIAL_INTERVAL: Duration = Duration::from_millis(100);
/// A caller may arrive before the donor's core has sent anything. It waits for so many of these.
const OUTLET_WAITS: u32 = 200;
const OUTLET_WAIT: Duration = Duration::from_millis(5);
/// More than the cores' window, with its repeats.
const MAX_QUEUED_MESSAGES: usize = 256;
/// Of the callers that have not named a ticket, the oldest gives way to a new one.
pub const MAX_STRANGERS: usize = 8;
const MAX_TICKET_BYTES: usize = 64;
const SCRATCH_BYTES: usize = 512 << 10;
/// That of the jobs which read and store the pieces.
const NICENESS: i32 = crate::jobs::BACKGROUND.niceness;

pub struct Bulk {
    me: NodeId,
    /// By recipient.
    outlets: Arc<Mutex<BTreeMap<NodeId, Outlet>>>,
    /// When the last message was queued for any of them.
    sent_at: Option<Time>,
    strangers: VecDeque<Weak<TcpStream>>,
    max_strangers: usize,
    inlet: Option<Inlet>,
    arrived: Arc<Inbox<(NodeId, Sibling)>>,
}

/// The donor's end. Dropping it ends its thread.
struct Outlet {
    ticket: u64,
    sender: Sender<Sibling>,
    queue: Receiver<Sibling>,
    socket: Weak<TcpStream>,
}

/// The recipient's end.
struct Inlet {
    ticket: u64,
    dialled_at: Time,
    /// Its thread holds the other.
    life: Weak<()>,
}

impl Transport {
    /// Gives the message back, unless it has taken a connection of its own. A request for pieces opens one.
    #[inline]
    pub(super) fn divert_bulk(
        &mut self,
        now: Time,
        to: NodeId,
        message: Message,
    ) -> Option<Message> {
        let Message::Sibling(message) = message else { return Some(message) };
        if let Some(ticket) = ticket_of(&message) {
            self.bulk.send(now, to, ticket, message);
            return None;
        }
        if let Sibling::WantPieces { ticket, .. } = message
            && self.bulk.lacks_inlet(now, ticket)
            && let peer = peer_entry(&mut self.peers, &self.cluster, &self.membership, to)
            && let Some(remote) = peer.address.current(now)
            && let Ok(tls) =
                self.identity.as_ref().map(|it| Tls::dial(&it.current(), to)).transpose()
        {
            self.bulk.dial(now, (to, remote), ticket, tls);
        }
        Some(message.into())
    }
}

/// Of a message that takes such a connection.
fn ticket_of(message: &Sibling) -> Option<u64> {
    match message {
        Sibling::Piece { ticket, .. } | Sibling::Sent { ticket, .. } => Some(*ticket),
        _ => None,
    }
}

impl Bulk {
    pub fn new(me: NodeId, arrived: Arc<Inbox<(NodeId, Sibling)>>, max_strangers: usize) -> Bulk {
        let (outlets, sent_at, strangers, inlet) = Default::default();
        Bulk { me, outlets, sent_at, strangers, max_strangers, inlet, arrived }
    }

    fn send(&mut self, now: Time, to: NodeId, ticket: u64, message: Sibling) {
        let mut outlets = self.outlets.lock().unwrap();
        if outlets.get(&to).is_none_or(|outlet| outlet.ticket != ticket) {
            let (sender, queue) = crossbeam_channel::bounded(MAX_QUEUED_MESSAGES);
            outlets.insert(to, Outlet { ticket, sender, queue, socket: Weak::new() });
        }
        _ = outlets[&to].sender.try_send(message);
        self.sent_at = Some(now);
    }

    /// Gives what has arrived, and frees what no recipient has come for.
    pub fn take(&mut self, now: Time) -> Vec<(NodeId, Sibling)> {
        if self.sent_at.take_if(|sent_at| now - *sent_at > TIMEOUT).is_some() {
            self.outlets.lock().unwrap().clear();
        }
        if self.inlet.is_some() { self.arrived.take() } else { Vec::new() }
    }

    /// Whether a recipient that asks for this transfer's pieces must dial first.
    fn lacks_inlet(&self, now: Time, ticket: u64) -> bool {
        self.inlet.as_ref().is_none_or(|inlet| {
            let has_ended =
                inlet.life.strong_count() == 0 && now - inlet.dialled_at > DIAL_INTERVAL;
            inlet.ticket != ticket || has_ended
        })
    }

    fn dial(
        &mut self,
        now: Time,
        (donor, remote): (NodeId, SocketAddr),
        ticket: u64,
        tls: Option<Tls>,
    ) {
        let (me, arrived, life) = (self.me, self.arrived.clone(), Arc::new(()));
        self.inlet = Some(Inlet { ticket, dialled_at: now, life: Arc::downgrade(&life) });
        spawn(move || {
            let _life = life;
            let mut socket = TcpStream::connect_timeout(&remote, TIMEOUT)?;
            socket.write_all(&FIRST_BYTES)?;
            let mut wire = Wire::new(Arc::new(socket), tls)?;
            wire.send(&(me, ticket))?;
            loop {
                wire.receive(frame::MAX_PAYLOAD_BYTES, |message| {
                    if ticket_of(&message) == Some(ticket) {
                        arrived.post((donor, message));
                    }
                })?;
            }
        });
    }

    /// Takes over a caller that has sent [`FIRST_BYTES`].
    pub fn accept(&mut self, link: &Link) {
        let Some(Ok(socket)) = link.stream.socket().map(|it| SockRef::from(it).try_clone()) else {
            return;
        };
        let (socket, tls) = (Arc::new(TcpStream::from(socket)), link.lock().tls.take());
        let outlets = Arc::downgrade(&self.outlets);
        let is_served = |it: &Weak<_>| {
            self.outlets.lock().unwrap().values().any(|outlet| outlet.socket.ptr_eq(it))
        };
        self.strangers.retain(|it| it.strong_count() > 0 && !is_served(it));
        if self.strangers.len() == self.max_strangers {
            self.strangers.pop_front().inspect(shut_down);
        }
        self.strangers.push_back(Arc::downgrade(&socket));
        spawn(move || {
            socket.set_nonblocking(false)?;
            (&*socket).read_exact(&mut [0; FIRST_BYTES.len()])?;
            let (mut wire, mut named) = (Wire::new(socket, tls)?, None);
            while named.is_none() {
                wire.receive(MAX_TICKET_BYTES, |it: (NodeId, u64)| named = Some(it))?;
            }
            let (recipient, ticket) = named.expect("the loop has ended");
            if wire.tls.as_ref().is_some_and(|tls| !tls.is_of(recipient)) {
                return Err(Ended::Refused(format!("it is not {recipient}, by its certificate")));
            }
            let attach = |wait| {
                thread::sleep(if wait > 0 { OUTLET_WAIT } else { Duration::ZERO });
                let outlets = outlets.upgrade()?;
                let mut outlets = outlets.lock().unwrap();
                let outlet = outlets.get_mut(&recipient).filter(|it| it.ticket == ticket)?;
                shut_down(&std::mem::replace(&mut outlet.socket, Arc::downgrade(&wire.socket)));
                Some(outlet.queue.clone())
            };
            let queue = (0..OUTLET_WAITS).find_map(attach);
            queue.into_iter().flatten().try_for_each(|message| wire.send(&message))
        });
    }
}

impl Drop for Outlet {
    fn drop(&mut self) {
        shut_down(&self.socket);
    }
}

fn shut_down(socket: &Weak<TcpStream>) {
    socket.upgrade().inspect(|socket| _ = socket.shutdown(Shutdown::Both));
}

fn spawn(work: impl FnOnce() -> Result<(), Ended> + Send + 'static) {
    threads::spawn_expendable("transfer", || {
        // On Linux this changes the calling thread alone.
        _ = rustix::process::nice(NICENESS);
        match work() {
            Err(Ended::Refused(why)) => tracing::warn!("no state transfer with a peer: {why}"),
            Err(Ended::Lost(error)) => tracing::debug!("a state transfer's link is lost: {error}"),
            Ok(()) => {}
        }
    });
}

/// Frames on a socket that blocks.
struct Wire {
    socket: Arc<TcpStream>,
    tls: Option<Tls>,
    partial: Partial,
    scratch: Vec<u8>,
}

impl Wire {
    fn new(socket: Arc<TcpStream>, tls: Option<Tls>) -> io::Result<Wire> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.set_write_timeout(Some(TIMEOUT))?;
        Ok(Wire { socket, tls, partial: Partial::default(), scratch: vec![0; SCRATCH_BYTES] })
    }

    fn send(&mut self, value: &impl Serialize) -> Result<(), Ended> {
        while self.tls.as_ref().is_some_and(|tls| !tls.is_established()) {
            self.receive(0, |()| {})?;
        }
        let (mut outbox, socket) = (Outbox::default(), &mut &*self.socket);
        outbox.push(value);
        let Some(tls) = &mut self.tls else { return Ok(outbox.write_all_but(0, socket)?) };
        outbox.write_all_but(0, &mut tls.onto(socket))?;
        Ok(tls.flush(socket)?)
    }

    /// Reads once, and gives the values that this completes.
    fn receive<T: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
        mut take: impl FnMut(T),
    ) -> Result<(), Ended> {
        let (socket, (sealed, plain)) = (&mut &*self.socket, Tls::split(&mut self.scratch));
        self.tls.iter_mut().try_for_each(|tls| tls.flush(socket))?;
        let fresh = match socket.read(sealed) {
            Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            count => &sealed[..count?],
        };
        let fresh = match &mut self.tls {
            Some(tls) => tls.decrypt(fresh, plain, socket)?,
            None => fresh,
        };
        self.partial.feed(fresh, |bytes| {
            while let Some(payload) = frame::take(bytes, max_bytes)? {
                take(codec::decode(payload).map_err(|it| Ended::Refused(it.to_string()))?);
            }
            Ok(())
        })
    }
}
