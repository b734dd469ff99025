//! Keeps foundings apart, and carries the charter to nodes on empty folders.
//!
//! `lockstep_membership::founding` has the rules. A transport begins without a charter, and hears
//! no message until [`Transport::join`].

use std::{collections::HashSet, io};

use lockstep_membership::founding::{Charter, Offer};
use lockstep_model::{NodeId, Time};

use super::{
    Item, Transport,
    connection::{Connection, Kinship},
    peer_entry,
};

impl Transport {
    /// From now on hears the nodes that have this charter. Every open connection began with a hello
    /// that said otherwise, so all are closed.
    pub fn join(&mut self, now: Time, charter: Charter) {
        self.hello.founding = Some(charter.founding());
        self.charter = Some(charter);
        for key in self.connections.iter().map(|(key, _)| key).collect::<Vec<_>>() {
            self.close(now, key, io::Error::other("this node has joined a founding").into());
        }
        self.peers.clear();
    }

    /// Tells empty peers that they must not found the cluster. No hello may have been sent yet.
    pub fn remember_founding(&mut self) {
        self.hello.remembers_founding = true;
    }

    pub fn charter(&self) -> Option<&Charter> {
        self.charter.as_ref()
    }

    /// The charters of the connected peers, while this node has none.
    pub fn offers(&self) -> Vec<Offer> {
        let connections = || self.connections.iter().map(|(_, connection)| connection);
        let offer = |connection: &Connection| {
            let is_located = connections().any(|it| it.dialled && it.offered == connection.offered);
            Some(Offer { from: connection.peer?, charter: connection.offered.clone()?, is_located })
        };
        connections().filter(|it| it.offered.is_some()).filter_map(offer).collect()
    }

    /// The nodes that have said, at their listed addresses, that their folders are empty too, and that
    /// their machines remember no founding.
    pub fn found_empty(&self) -> HashSet<NodeId> {
        let connections = self.connections.iter().map(|(_, connection)| connection);
        let empty = connections.filter(|it| it.dialled && it.kinship == Kinship::BothEmpty);
        empty.filter_map(|it| it.peer).collect()
    }

    /// Dials the peer if there is no connection to it, so that the two greet each other.
    pub fn call_on(&mut self, name: NodeId) {
        let peer = peer_entry(&mut self.peers, &self.cluster, &self.membership, name);
        if peer.active.is_none() && peer.waiting.is_empty() {
            self.outbox_to(name).push(&Item::Replacements(Vec::new()));
        }
    }

    /// Whether a call on the peer is under way, and has been neither answered nor given up.
    pub fn awaits_greeting(&self, name: NodeId) -> bool {
        let active = self.peers.get(&name).and_then(|peer| peer.active);
        active.is_some_and(|key| self.connections[key].heard_at.is_none())
    }

    /// A connected node of another founding, if there is any.
    pub(super) fn foreigner(&self) -> Option<NodeId> {
        let mut connections = self.connections.iter().map(|(_, connection)| connection);
        connections.find(|it| matches!(it.kinship, Kinship::OtherFounding(_)))?.peer
    }

    /// Acts on what has just been read from a connection.
    pub(super) fn compare_foundings(&mut self, now: Time, key: usize, was_greeted: bool) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        let Some(from) = connection.peer else { return };
        match (connection.kinship, &self.charter) {
            (Kinship::PeerIsEmpty, Some(charter)) if !was_greeted => {
                connection.outbox.push(&Item::Charter(charter.clone()));
            }
            (Kinship::OtherFounding(its), Some(charter)) if !was_greeted => {
                let (mine, remote) = (charter.founding(), connection.remote);
                self.traffic.connections_refused += 1;
                self.complain(
                    now,
                    format_args!(
                        "refused the peer at {remote}: it is {from} of another founding of this \
                         cluster, {its}, and this node belongs to {mine}. One of the two runs on a \
                         former cluster's folder"
                    ),
                );
            }
            _ => {}
        }
    }
}
