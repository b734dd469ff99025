//! One TCP connection to a peer: a hello, then frames of messages, in both directions. Every byte
//! to or from a peer passes through this file. In a secure cluster all of it is inside TLS, and a hello
//! counts only if it comes with the certificate of the node that it names.

use std::{
    io::{self, ErrorKind, Read},
    net::SocketAddr,
    time::Duration,
};

use lockstep_membership::founding::{Charter, Founding};
use lockstep_model::{NodeId, Time, codec, message::Message};
use mio::net::TcpStream;
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};

use super::{
    delay::DelayLine,
    frame::{self, BadFrame, Outbox, Partial},
    hello::{self, Hello},
    tls::Tls,
};
use lockstep_platform::membership::{Incarnation, Membership, Replacement};

/// Unacknowledged data ends a connection after this long. Left alone, TCP would back off for
/// minutes, and a healed network would stay silent.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(2);
/// Probes only clear away idle connections, of which a large cluster has very many.
const IDLE_BEFORE_PROBE: Duration = Duration::from_secs(10);
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// Reads in one turn, so that one fast sender cannot starve the core.
const READS_PER_TURN: usize = 32;

/// What follows the hello.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly all are messages, and a box would cost each")]
pub enum Item {
    Message(Message),
    /// All that the sender knows of: first on a connection, and again when it learns of another.
    Replacements(Vec<Replacement>),
    /// For a peer whose folder is empty.
    Charter(Charter),
}

/// Whether the two ends of a connection share a history. If not, no message is heard, but the
/// connection stays open, so that both can say why.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kinship {
    SameFounding,
    OtherFounding(Founding),
    PeerIsEmpty,
    /// This node's folder is empty, or one of the two has no pin.
    Unknown,
}

/// Why a connection ended.
pub enum Ended {
    /// The ordinary failures of a network or a peer.
    Lost(io::Error),
    /// The other side is not what it should be.
    Refused(String),
}

impl From<io::Error> for Ended {
    fn from(error: io::Error) -> Ended {
        Ended::Lost(error)
    }
}

impl From<BadFrame> for Ended {
    fn from(error: BadFrame) -> Ended {
        Ended::Refused(error.to_string())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Dialling,
    AwaitingHello,
    Greeted,
}

pub struct Connection {
    pub stream: TcpStream,
    pub tls: Option<Tls>,
    pub remote: SocketAddr,
    /// Who was dialled, or who said hello.
    pub peer: Option<NodeId>,
    /// Which machine of that name said hello.
    incarnation: Option<Incarnation>,
    pub kinship: Kinship,
    /// The other side's charter, kept while this node has none.
    pub offered: Option<Charter>,
    pub dialled: bool,
    pub outbox: Outbox,
    pub delayed: DelayLine,
    pub heard_at: Option<Time>,
    /// Whether the other side has closed, so that a short read does not mean there is no more.
    pub closing: bool,
    stage: Stage,
    opened_at: Time,
    writable: bool,
    partial: Partial,
}

impl Connection {
    /// Messages follow the hello without waiting for the reply, which saves a round trip.
    pub fn dial(
        remote: SocketAddr,
        peer: NodeId,
        me: &Hello,
        membership: &Membership,
        now: Time,
    ) -> io::Result<Connection> {
        let fresh = Connection::accept(TcpStream::connect(remote)?, remote, now)?;
        let mut connection =
            Connection { peer: Some(peer), dialled: true, stage: Stage::Dialling, ..fresh };
        connection.say_hello(peer, me, membership);
        Ok(connection)
    }

    pub fn accept(stream: TcpStream, remote: SocketAddr, now: Time) -> io::Result<Connection> {
        stream.set_nodelay(true)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
        let probes = TcpKeepalive::new().with_time(IDLE_BEFORE_PROBE);
        socket.set_tcp_keepalive(&probes.with_interval(UNACKNOWLEDGED_TIMEOUT))?;
        Ok(Connection {
            stream,
            tls: None,
            remote,
            peer: None,
            incarnation: None,
            kinship: Kinship::Unknown,
            offered: None,
            dialled: false,
            outbox: Outbox::default(),
            delayed: DelayLine::default(),
            heard_at: None,
            closing: false,
            stage: Stage::AwaitingHello,
            opened_at: now,
            writable: false,
            partial: Partial::default(),
        })
    }

    fn say_hello(&mut self, to: NodeId, me: &Hello, membership: &Membership) {
        self.outbox.push(&me.addressed_to(to));
        self.outbox.close_frame();
        self.outbox.push(&Item::Replacements(membership.fence.replacements()));
    }

    /// Whether the other side has lost its name to another machine. It is told so and not heard.
    pub fn is_superseded(&self, membership: &Membership) -> bool {
        self.peer
            .zip(self.incarnation)
            .is_some_and(|(peer, its)| membership.fence.ignores(peer, its))
    }

    /// Whether the other side's messages are delivered.
    pub fn is_heard(&self, membership: &Membership) -> bool {
        self.kinship == Kinship::SameFounding && !self.is_superseded(membership)
    }

    /// Whether messages may be queued: this side has said hello.
    pub fn is_open(&self) -> bool {
        self.peer.is_some()
    }

    /// When to give up, if it has still not said hello.
    pub fn deadline(&self) -> Option<Time> {
        match self.stage {
            Stage::Dialling => Some(self.opened_at + DIAL_TIMEOUT),
            Stage::AwaitingHello => Some(self.opened_at + HELLO_TIMEOUT),
            Stage::Greeted => None,
        }
    }

    pub fn became_writable(&mut self) {
        self.writable = true;
        if self.stage == Stage::Dialling {
            self.stage = Stage::AwaitingHello;
        }
    }

    pub fn has_unsent(&self) -> bool {
        !self.outbox.is_empty() || self.tls.as_ref().is_some_and(Tls::has_unsent)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        if !self.writable {
            return Ok(());
        }
        let (outbox, stream) = (&mut self.outbox, &mut self.stream);
        let held_bytes = self.delayed.held_bytes();
        let written = match &mut self.tls {
            None => outbox.write_all_but(held_bytes, stream),
            Some(tls) if tls.is_established() => {
                let taken = outbox.write_all_but(held_bytes, &mut tls.onto(stream));
                taken.and_then(|()| tls.flush(stream))
            }
            Some(tls) => tls.flush(stream),
        };
        match written {
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
            result => result?,
        }
        Ok(())
    }

    /// Delivers the messages that have arrived, and returns whether more may be waiting.
    pub fn read(
        &mut self,
        now: Time,
        me: &Hello,
        membership: &mut Membership,
        scratch: &mut [u8],
        deliver: &mut impl FnMut(NodeId, Message),
    ) -> Result<bool, Ended> {
        let (scratch, plain) =
            if self.tls.is_some() { Tls::split(scratch) } else { (scratch, &mut [][..]) };
        for _ in 0..READS_PER_TURN {
            let count = match self.stream.read(scratch) {
                Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
            let fresh = match &mut self.tls {
                Some(tls) => tls.decrypt(&scratch[..count], plain, &mut self.stream)?,
                None => &scratch[..count],
            };
            let mut partial = std::mem::take(&mut self.partial);
            partial.feed(fresh, |bytes| self.consume(now, me, membership, bytes, deliver))?;
            self.partial = partial;
            // A short read has emptied the socket. Asking again would double the system calls.
            if count < scratch.len() && !self.closing {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn consume(
        &mut self,
        now: Time,
        me: &Hello,
        membership: &mut Membership,
        bytes: &mut &[u8],
        deliver: &mut impl FnMut(NodeId, Message),
    ) -> Result<(), Ended> {
        if self.stage != Stage::Greeted {
            let stranger =
                |_| Ended::Refused("it is not a Lockstep node, or only it has certs".into());
            let Some(payload) = frame::take(bytes, hello::MAX_BYTES).map_err(stranger)? else {
                return Ok(());
            };
            let Hello { from, incarnation, founding, has_charter, .. } =
                me.check(payload).map_err(Ended::Refused)?;
            if self.tls.as_ref().is_some_and(|tls| !tls.is_of(from)) {
                return Err(Ended::Refused(format!("it is not {from}, by its certificate")));
            }
            if *self.peer.get_or_insert(from) != from {
                return Err(Ended::Refused(format!("{from} answered at another node's address")));
            }
            if !self.dialled {
                self.say_hello(from, me, membership);
            }
            self.incarnation = Some(incarnation);
            self.kinship = match (me.founding, founding) {
                (Some(mine), Some(its)) if mine != its => Kinship::OtherFounding(its),
                (Some(_), Some(_)) if me.has_charter && has_charter => Kinship::SameFounding,
                (Some(_), Some(_)) if me.has_charter => Kinship::PeerIsEmpty,
                _ => Kinship::Unknown,
            };
            self.stage = Stage::Greeted;
        }
        self.heard_at = Some(now);
        let from = self.peer.expect("it has said hello");
        let mut is_heard = self.is_heard(membership);
        while let Some(mut payload) = frame::take(bytes, frame::MAX_PAYLOAD_BYTES)? {
            while !payload.is_empty() {
                match codec::take(&mut payload)
                    .map_err(|error| Ended::Refused(error.to_string()))?
                {
                    Item::Message(message) if is_heard => deliver(from, message),
                    Item::Message(_) => {}
                    Item::Replacements(heard) => match self.kinship {
                        // An empty folder knows of no claim but its own, by `lockstep replace`.
                        Kinship::SameFounding | Kinship::PeerIsEmpty => {
                            membership.fence.learn(heard);
                            is_heard = self.is_heard(membership);
                        }
                        Kinship::Unknown | Kinship::OtherFounding(_) => {}
                    },
                    Item::Charter(charter) => self.offered = Some(charter),
                }
            }
        }
        Ok(())
    }
}
