//! One connection to a peer: a hello, then frames of messages, in both directions. Every byte
//! from a peer passes through this file. In a secure cluster all of it is inside TLS, and a hello
//! counts only if it comes with the certificate of the node that it names.

use std::{
    io::{self, ErrorKind, Read},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use lockstep_membership::{
    dial_back::{Meeting, Verdict},
    founding::{Charter, Founding},
};
use lockstep_model::{NodeId, Time, codec, era::Era, message::Message};
use mio::net::TcpStream;
use serde::{Deserialize, Serialize};

use super::{
    channel::Channel,
    farewell::{self, Farewell, Head},
    frame::{self, BadFrame, Partial},
    hello::{self, Hello},
    link::{Link, Stream},
    tls::Tls,
};
use lockstep_platform::membership::{Greeting, Membership, Rejection, Replacement};

const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// A refused caller's connection stays open this long, so that it does not call again at once.
pub const REFUSAL_PAUSE: Duration = Duration::from_secs(1);
/// Reads in one turn, so that one fast sender cannot starve the core.
pub const READS_PER_TURN: usize = 32;

/// What follows the hello.
#[derive(Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly all are messages, and a box would cost each")]
pub enum Item {
    Message(Message),
    /// All that the sender knows of: first on a connection, and again when it learns of another.
    Replacements(Vec<Replacement>),
    /// For a peer whose folder is empty.
    Charter(Charter),
    /// For a caller that is not the process at its name's address.
    NotAtYourAddress,
    /// For a peer that is in an earlier one.
    Era(Era),
}

/// How far the other side is known to be the process at its name's address.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Check {
    /// It has not said hello, or is no node of this cluster's.
    Needless,
    /// It is not read until the connection `probe` has ended, or some dial has found it.
    Pending {
        probe: Option<usize>,
    },
    /// It is told all news. A node that this side has dialled passes from the start.
    Passed,
    Failed {
        until: Time,
    },
}

/// Whether the two ends of a connection share a history. If not, no message is heard, but the
/// connection stays open, so that both can say why.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kinship {
    SameFounding,
    OtherFounding(Founding),
    PeerIsEmpty,
    /// The node that is behind is told of the later era.
    OtherEra,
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
    /// It has been sent a farewell, and is not read any more.
    Dismissed,
}

pub struct Connection {
    pub link: Arc<Link>,
    /// Reading needs the link's lock only for TLS.
    pub has_tls: bool,
    pub remote: SocketAddr,
    /// Who was dialled, or who said hello.
    pub peer: Option<NodeId>,
    /// Which process of that name said hello.
    pub greeting: Option<Greeting>,
    pub check: Check,
    /// What came with the hello of a caller whose check is pending.
    held: Vec<Item>,
    /// What the other side has just shown that it makes of this node.
    pub opinion: Option<Result<(), Rejection>>,
    /// Whether the connection ends after the two hellos.
    pub is_probe: bool,
    /// Whether it is a probe of the address in the cluster file, for a name that is remembered elsewhere.
    pub is_search: bool,
    pub kinship: Kinship,
    /// The other side's charter, kept while this node has none.
    pub offered: Option<Charter>,
    /// The latest claim to this node's name that the other side knows of, kept likewise.
    pub offered_claim: Option<Replacement>,
    /// The other side's era, if that is not this node's.
    pub era: Option<Era>,
    /// What the other side has said in place of a hello, if this side has dialled.
    pub farewell: Option<Farewell>,
    /// Whether this node's folder is empty, and it has found that the cluster runs the program of the format before.
    pub is_predecessor: bool,
    /// See [`Hello::awaits_lane`].
    pub awaits_lane: bool,
    /// Whether the other side has a join's claim that no sequencer is known to have accepted.
    pub is_applicant: bool,
    /// Whether this side has dialled the peer's address for it. That is never so of a channel.
    pub dialled: bool,
    /// Whether it is a caller whose first bytes have not been seen.
    pub is_unsorted: bool,
    pub heard_at: Option<Time>,
    /// Whether the other side has closed, so that a short read does not mean there is no more.
    pub closing: bool,
    stage: Stage,
    opened_at: Time,
    partial: Partial,
}

impl Connection {
    /// Messages follow the hello without waiting for the reply, which saves a round trip.
    pub fn dial(
        remote: SocketAddr,
        peer: NodeId,
        is_probe: bool,
        me: &Hello,
        membership: &Membership,
        now: Time,
    ) -> io::Result<Connection> {
        let fresh =
            Connection::accept(Stream::of_socket(TcpStream::connect(remote)?)?, remote, now);
        let mut connection = Connection {
            peer: Some(peer),
            dialled: true,
            is_probe,
            stage: Stage::Dialling,
            ..fresh
        };
        connection.say_hello(peer, me, membership);
        if !is_probe {
            connection.admit(membership);
        }
        Ok(connection)
    }

    /// This side speaks first, but sends only its hello until it has judged the other as it would a caller.
    pub fn open(
        channel: Channel,
        peer: NodeId,
        me: &Hello,
        membership: &Membership,
        now: Time,
    ) -> Connection {
        let remote = channel.trunk.remote;
        let fresh = Connection::accept(Stream::Channel(channel), remote, now);
        let mut connection = Connection { peer: Some(peer), stage: Stage::Dialling, ..fresh };
        connection.say_hello(peer, me, membership);
        connection
    }

    pub fn accept(stream: Stream, remote: SocketAddr, now: Time) -> Connection {
        Connection {
            link: Arc::new(Link::new(stream)),
            has_tls: false,
            remote,
            peer: None,
            greeting: None,
            check: Check::Needless,
            held: Vec::new(),
            opinion: None,
            is_probe: false,
            is_search: false,
            kinship: Kinship::Unknown,
            offered: None,
            offered_claim: None,
            era: None,
            farewell: None,
            is_predecessor: false,
            awaits_lane: false,
            is_applicant: false,
            dialled: false,
            is_unsorted: false,
            heard_at: None,
            closing: false,
            stage: Stage::AwaitingHello,
            opened_at: now,
            partial: Partial::default(),
        }
    }

    fn say_hello(&mut self, to: NodeId, me: &Hello, membership: &Membership) {
        let outbox = &mut self.link.lock().outbox;
        let mut hello = me.addressed_to(to, membership.greeting(to), self.is_probe);
        hello.is_claim_unconfirmed = membership.has_unconfirmed_claim();
        outbox.push(&hello);
        outbox.close_frame();
    }

    /// Opens the connection for messages. The news goes ahead of them.
    pub fn admit(&mut self, membership: &Membership) {
        self.check = Check::Passed;
        self.push(&Item::Replacements(membership.fence.replacements()));
    }

    /// `None` unless both sides have the same charter.
    pub fn verdict(&self, membership: &Membership) -> Option<Verdict> {
        membership.judge(self.greeting.as_ref().filter(|_| self.kinship == Kinship::SameFounding)?)
    }

    /// Whether the other side's messages are delivered.
    pub fn is_heard(&self, membership: &Membership) -> bool {
        self.check == Check::Passed && self.verdict(membership) == Some(Verdict::Hear)
    }

    pub fn is_channel(&self) -> bool {
        self.link.stream.channel().is_some()
    }

    pub fn is_greeted(&self) -> bool {
        self.stage == Stage::Greeted
    }

    fn is_pending(&self) -> bool {
        matches!(self.check, Check::Pending { .. })
    }

    /// When to give up, if it is still of no use.
    pub fn deadline(&self) -> Option<Time> {
        match (self.stage, self.check) {
            (Stage::Dialling, _) => Some(self.opened_at + DIAL_TIMEOUT),
            (_, Check::Failed { until }) => Some(until),
            (Stage::Greeted, _) if !self.is_probe && !self.is_pending() => None,
            _ => Some(self.opened_at + HELLO_TIMEOUT),
        }
    }

    pub fn became_writable(&mut self) {
        self.link.lock().is_writable = true;
        if self.stage == Stage::Dialling {
            self.stage = Stage::AwaitingHello;
        }
    }

    /// Returns false if the item was dropped.
    pub fn push(&self, item: &Item) -> bool {
        self.link.lock().outbox.push(item)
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
            if self.has_tls { Tls::split(scratch) } else { (scratch, &mut [][..]) };
        if self.is_greeted() && self.heard_at.is_none() && !self.is_pending() {
            self.heard_at = Some(now);
            for item in std::mem::take(&mut self.held) {
                self.take(item, self.is_heard(membership), membership, deliver);
            }
        }
        for _ in 0..READS_PER_TURN {
            if self.is_pending() {
                return Ok(false);
            }
            let count = match (&self.link.stream).read(scratch) {
                Ok(0) => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                result => result?,
            };
            let mut fresh = &scratch[..count];
            if self.has_tls
                && let Some(tls) = &mut self.link.lock().tls
            {
                fresh = tls.decrypt(fresh, plain, &mut &self.link.stream)?;
            }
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
        if self.stage == Stage::Dismissed {
            *bytes = &[];
        }
        if self.stage != Stage::Greeted {
            let stranger =
                |_| Ended::Refused("it is not a Lockstep node, or only it has certs".into());
            let max_bytes = if self.dialled { farewell::MAX_BYTES } else { hello::MAX_BYTES };
            let Some(payload) = frame::take(bytes, max_bytes).map_err(stranger)? else {
                return Ok(());
            };
            self.farewell = Farewell::of_successor(payload).filter(|_| self.dialled);
            if self.meet_predecessor(payload, me, membership) {
                *bytes = &[];
                return Ok(());
            }
            let Hello {
                from,
                founding,
                has_charter,
                era,
                awaits_lane,
                greeting,
                is_probe,
                is_claim_unconfirmed,
                ..
            } = me.check(payload).map_err(Ended::Refused)?;
            if self.link.lock().tls.as_ref().is_some_and(|tls| !tls.is_of(from)) {
                return Err(Ended::Refused(format!("it is not {from}, by its certificate")));
            }
            let has_said_hello = self.peer.is_some();
            if *self.peer.get_or_insert(from) != from {
                return Err(Ended::Refused(format!("{from} answered at another node's address")));
            }
            if !has_said_hello {
                self.is_probe = is_probe;
                self.say_hello(from, me, membership);
            }
            self.kinship = match (me.founding, founding) {
                (Some(mine), Some(its)) if mine != its => Kinship::OtherFounding(its),
                (Some(_), Some(_)) if me.has_charter && has_charter && era != me.era => {
                    Kinship::OtherEra
                }
                (Some(_), Some(_)) if me.has_charter && has_charter => Kinship::SameFounding,
                (Some(_), Some(_)) if me.has_charter => Kinship::PeerIsEmpty,
                _ => Kinship::Unknown,
            };
            (self.stage, self.greeting, self.awaits_lane) = (Stage::Greeted, greeting, awaits_lane);
            self.weigh_greeting(now, is_claim_unconfirmed, membership);
        }
        if !self.is_pending() {
            self.heard_at = Some(now);
        }
        let mut is_heard = self.is_heard(membership);
        while let Some(mut payload) = frame::take(bytes, frame::MAX_PAYLOAD_BYTES)? {
            while !payload.is_empty() {
                let item =
                    codec::take(&mut payload).map_err(|it| Ended::Refused(it.to_string()))?;
                is_heard = self.take(item, is_heard, membership, deliver);
            }
        }
        Ok(())
    }

    /// Acts on a hello of an earlier format, and says whether it has dismissed the sender.
    fn meet_predecessor(&mut self, hello: &[u8], me: &Hello, membership: &Membership) -> bool {
        let Some(head) = Head::of_predecessor(hello, me) else { return false };
        let site = membership.known.site();
        self.is_predecessor = self.dialled && head.has_charter && site.is_none();
        if let Some(farewell) = Farewell::new(me, site).filter(|_| !self.dialled) {
            let outbox = &mut self.link.lock().outbox;
            outbox.push(&farewell);
            outbox.close_frame();
            self.stage = Stage::Dismissed;
        }
        self.stage == Stage::Dismissed
    }

    fn weigh_greeting(
        &mut self,
        now: Time,
        is_claim_unconfirmed: bool,
        membership: &mut Membership,
    ) {
        let meeting = |was_dialled| Meeting { was_dialled, is_claim_unconfirmed };
        if self.is_probe && (!self.dialled || self.peer == Some(membership.fence.name())) {
            // The prober learns who is here, and nothing else happens.
            self.kinship = Kinship::Unknown;
        }
        match (self.kinship, &self.greeting) {
            (Kinship::SameFounding | Kinship::OtherEra | Kinship::PeerIsEmpty, Some(greeting))
                if self.is_search =>
            {
                membership
                    .greeted(&Greeting { is_listed: true, ..greeting.clone() }, meeting(false));
                self.kinship = Kinship::Unknown;
            }
            (Kinship::SameFounding | Kinship::OtherEra, Some(greeting)) => {
                self.is_applicant = membership.greeted(greeting, meeting(self.dialled))
            }
            // An empty folder greets only if it has claimed its name, by `lockstep replace` or `join`.
            (Kinship::PeerIsEmpty, Some(greeting)) => {
                self.is_applicant = membership.greeted(greeting, meeting(false));
                // It hears nobody yet, but has found this process at the name's address.
                let is_known =
                    greeting.incarnation() <= membership.fence.incarnation_of(greeting.name);
                if !self.dialled && is_known {
                    membership.known.set_accepted_by(greeting.name, greeting.incarnation());
                }
            }
            _ => {}
        }
        if self.is_applicant {
            (self.kinship, self.check) =
                (Kinship::Unknown, Check::Failed { until: now + REFUSAL_PAUSE });
        }
        match self.verdict(membership).filter(|_| !self.dialled) {
            Some(Verdict::Hear | Verdict::Replaced) => self.admit(membership),
            Some(Verdict::Unconfirmed) => self.check = Check::Pending { probe: None },
            Some(Verdict::OtherSite) | None => {}
        }
    }

    /// Acts on one item, and returns whether the other side is still heard.
    fn take(
        &mut self,
        item: Item,
        is_heard: bool,
        membership: &mut Membership,
        deliver: &mut impl FnMut(NodeId, Message),
    ) -> bool {
        match item {
            Item::Message(message) if is_heard => {
                deliver(self.peer.expect("it has said hello"), message)
            }
            Item::Replacements(news) if is_heard => {
                self.opinion = Some(Ok(()));
                membership.hear(news);
                return self.is_heard(membership);
            }
            // It may be the only node that this one can find, and can say where to ask about its claim.
            Item::Replacements(mut news) if self.is_applicant && self.dialled => {
                news.retain(|it| Some(it.node.name) != self.peer);
                membership.fence.learn(news);
            }
            Item::Replacements(news) if self.kinship == Kinship::Unknown => {
                let own = news.into_iter().find(|it| it.node.name == membership.fence.name());
                self.offered_claim = own.or(self.offered_claim.take());
            }
            Item::NotAtYourAddress if is_heard => {
                self.opinion = Some(Err(Rejection::NotAtItsAddress))
            }
            Item::Era(era) => self.era = Some(era),
            Item::Charter(charter) => self.offered = Some(charter),
            item if self.is_pending() => self.held.push(item),
            _ => {}
        }
        is_heard
    }
}
