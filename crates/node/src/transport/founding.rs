//! Keeps foundings apart, and carries the charter to nodes on empty folders. It does the same for eras.
//!
//! `lockstep_membership::founding` has the rules. A transport begins without a charter, and hears
//! no message until [`Transport::join`].

use std::io;

use lockstep_membership::{
    dial_back::Verdict,
    founding::{Charter, Founding, Offer},
    layout::Site,
};
use lockstep_model::{
    LaneId, NodeId, Time, Zone,
    era::{Era, MAX_LANES},
};
use lockstep_platform::membership::Replacement;

use super::{
    Item, Transport,
    connection::{Connection, Kinship},
    peer_entry,
};
use crate::NodeError;

impl Transport {
    /// From now on asks the nodes of this founding for its charter.
    pub fn pin(&mut self, now: Time, founding: Founding) {
        self.hello.founding = Some(founding);
        self.greet_anew(now);
    }

    /// The latest claim to this node's name that has come with a charter of that site.
    pub fn offered_claim(&self, site: Site) -> Option<Replacement> {
        let is_of_site = |it: &&Connection| {
            let is_here = it.greeting.as_ref().is_some_and(|peer| peer.site.is_same(&site));
            is_here && it.offered.is_some()
        };
        let peers = self.connections.iter().map(|(_, it)| it).filter(is_of_site);
        peers.filter_map(|it| it.offered_claim.clone()).max_by_key(|it| it.incarnation)
    }

    /// Fails if the peers of that site know this empty folder's name at another address.
    pub fn check_offered_claim(&self, site: Site) -> Result<(), NodeError> {
        Ok(self.offered_claim(site).map_or(Ok(()), |it| self.membership.check_offered(&it))?)
    }

    /// Stores where the folder runs. A folder that has not run yet joins `site`.
    pub fn settle(&mut self, site: Site) -> Result<(), NodeError> {
        if let Some(latest) = self.offered_claim(site) {
            self.membership.take_up(latest)?;
        }
        Ok(self.membership.settle(site, &self.cluster.nodes)?)
    }

    /// From now on hears the nodes that have this charter. [`Transport::settle`] must come first.
    pub fn join(&mut self, now: Time, charter: Charter) {
        (self.hello.founding, self.hello.has_charter) = (Some(charter.founding()), true);
        self.charter = Some(charter);
        self.greet_anew(now);
        self.call_on_unconfirmed();
    }

    /// Closes every connection, since each began with a hello that no longer holds.
    pub(super) fn greet_anew(&mut self, now: Time) {
        for key in self.connections.iter().map(|(key, _)| key).collect::<Vec<_>>() {
            self.close(now, key, io::Error::other("its hello is out of date").into());
        }
        self.peers.clear();
    }

    pub fn charter(&self) -> Option<&Charter> {
        self.charter.as_ref()
    }

    /// The charters of the connected peers, while this node has none.
    pub fn offers(&self) -> Vec<Offer> {
        let offer = |(_, it): (_, &Connection)| {
            let site = it.greeting.as_ref()?.site;
            Some(Offer { from: it.peer?, charter: it.offered.clone()?, site })
        };
        // A folder that has claimed its name did so at one site.
        let fits =
            |it: &Offer| self.membership.known.site().is_none_or(|own| own.is_same(&it.site));
        self.connections.iter().filter_map(offer).filter(fits).collect()
    }

    /// Dials the peer if there is no connection to it, so that the two greet each other.
    pub fn call_on(&mut self, name: NodeId) {
        let peer = peer_entry(&mut self.peers, &self.cluster, &self.membership, name);
        if peer.active.is_none() && peer.waiting.is_empty() {
            self.with_outbox(name, |outbox| outbox.push(&Item::Replacements(Vec::new())));
        }
    }

    /// A connected node of another founding, if there is any.
    pub(super) fn foreigner(&self) -> Option<NodeId> {
        let mut connections = self.connections.iter().map(|(_, connection)| connection);
        connections.find(|it| matches!(it.kinship, Kinship::OtherFounding(_)))?.peer
    }

    pub fn set_awaits_lane(&mut self, awaits_lane: bool) {
        self.hello.awaits_lane = awaits_lane;
    }

    /// How many lanes the next era could have, with the new sequencers that are in touch.
    pub fn ready_lanes(&self) -> u16 {
        let is_ready = |name| {
            let mut own = self.connections.iter().filter(|(_, it)| it.peer == Some(name));
            own.any(|(_, it)| it.awaits_lane && it.is_heard(&self.membership))
        };
        let is_whole =
            |lane| Zone::ALL.iter().all(|&zone| is_ready(NodeId::Sequencer(LaneId(lane), zone)));
        (self.cluster.topology().lanes..MAX_LANES)
            .find(|&lane| !is_whole(lane))
            .unwrap_or(MAX_LANES)
    }

    /// Tells the peers that are connected, so that they restart along with this node and not after it.
    pub fn announce_era(&mut self, now: Time, era: &Era) {
        let item = Item::Era(era.clone());
        for (key, connection) in &self.connections {
            if connection.is_heard(&self.membership) && connection.push(&item) {
                self.to_write.push(key);
            }
        }
        self.write(now);
    }

    /// Fails if the peer has told of a later era. As with messages, it must be the process at its name's address.
    pub(super) fn follow_era(&mut self, key: usize) -> Result<(), NodeError> {
        let Some(Connection { era: Some(era), greeting: Some(peer), .. }) =
            self.connections.get(key)
        else {
            return Ok(());
        };
        match self.membership.judge(peer).filter(|_| era.number() > self.hello.era) {
            Some(Verdict::Hear) => return Err(NodeError::Restart(Some(era.clone().into()))),
            Some(Verdict::Unconfirmed) => self.call_on(peer.name),
            _ => {}
        }
        Ok(())
    }

    /// Acts on what has just been read from a connection.
    pub(super) fn compare_foundings(&mut self, now: Time, key: usize, was_greeted: bool) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        let Some(from) = connection.peer.filter(|_| !connection.is_probe) else { return };
        match (connection.kinship, &self.charter) {
            (Kinship::PeerIsEmpty, Some(charter)) if !was_greeted => {
                let claim = self.membership.fence.replacement_of(from).cloned();
                connection.push(&Item::Replacements(claim.into_iter().collect()));
                connection.push(&Item::Charter(charter.clone()));
            }
            (Kinship::OtherEra, _) if !was_greeted && let Some(era) = &self.cluster.era => {
                connection.push(&Item::Era(era.clone()));
            }
            (Kinship::OtherFounding(its), _) if !was_greeted => {
                let (mine, remote) =
                    (self.hello.founding.expect("it has a pin"), connection.remote);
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
