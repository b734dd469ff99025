//! Another node, as the transport sees it: where it is, which connection to use, and when to dial.
//!
//! A peer is entered when it is first spoken to or heard from, at the address that the membership record gives.

use std::time::Duration;

use lockstep_model::{HashMap, NodeId, Time};

use super::frame::Outbox;
use lockstep_platform::{ClusterFile, address::Address, membership::Membership};

const FIRST_BACKOFF: Duration = Duration::from_millis(10);
pub const MAX_BACKOFF: Duration = Duration::from_millis(80);

pub struct Peer {
    pub address: Address,
    /// That in the cluster file, if it is another.
    pub listed: Option<Address>,
    /// The connection to send on. Any other is only read.
    pub active: Option<usize>,
    /// The newest connection that the peer opened. It opens one only when it has none.
    pub accepted: Option<usize>,
    /// A [channel](super::sharing), which is sent on in place of the active connection.
    pub channel: Option<usize>,
    pub open_channel_at: Time,
    /// What was sent while there was no connection.
    pub waiting: Outbox,
    pub dial_at: Time,
    pub backoff: Duration,
}

impl Peer {
    pub fn wants_dial(&self) -> bool {
        self.active.is_none() && !self.waiting.is_empty()
    }

    pub fn back_off(&mut self, now: Time) {
        self.dial_at = now + self.backoff;
        self.backoff = (self.backoff * 2).clamp(FIRST_BACKOFF, MAX_BACKOFF);
    }
}

pub fn peer_entry<'a>(
    peers: &'a mut HashMap<NodeId, Peer>,
    cluster: &ClusterFile,
    membership: &Membership,
    name: NodeId,
) -> &'a mut Peer {
    peers.entry(name).or_insert_with(|| {
        let address = membership.known.peer_address(name, cluster);
        let listed = cluster.node(name).filter(|it| it.peer != address);
        Peer {
            address: Address::new(&address),
            listed: listed.map(|it| Address::new(&it.peer)),
            active: None,
            accepted: None,
            channel: None,
            open_channel_at: Time::default(),
            waiting: Outbox::default(),
            dial_at: Time::default(),
            backoff: Duration::ZERO,
        }
    })
}
