//! Passes on the news that a machine has been replaced.
//!
//! `lockstep_membership::fencing` explains why that news must travel ahead of every later message.
//! The transport owes it two things. After each read, and so before the core is polled, news is
//! stored and queued on every open connection. And a connection that has no room for the news is
//! closed, because a later message must never arrive without it.
//!
//! Safety does not need the news to reach everyone, but progress does. So a node that cannot reach
//! a peer also calls on other nodes, whose greetings tell it who has moved.

use std::{collections::HashSet, io, time::Duration};

use lockstep_model::{NodeId, Time};
use lockstep_platform::membership::Announcement;

use super::{
    Item, Transport,
    connection::{Check, Connection},
    peer::MAX_BACKOFF,
    peer_entry,
};
use crate::NodeError;

const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// A node in touch with this many peers hears the news without asking.
const ENOUGH_PEERS: usize = 8;

impl Transport {
    /// Calls on a random node, because some peer cannot be reached. The few that this node talks to
    /// may all have moved, and then nobody would tell it.
    pub(super) fn ask_around(&mut self, now: Time) {
        if now < self.ask_at {
            return;
        }
        self.ask_at = now + ASK_INTERVAL;
        let in_touch: HashSet<_> = self
            .connections
            .iter()
            .filter(|(_, it)| it.heard_at.is_some())
            .filter_map(|(_, it)| it.peer)
            .collect();
        if in_touch.len() < ENOUGH_PEERS {
            self.search(now);
        }
        let name = fastrand::choice(&self.cluster.nodes).expect("a cluster has nodes").name;
        if in_touch.len() < ENOUGH_PEERS && name != self.me {
            let peer = peer_entry(&mut self.peers, &self.cluster, &self.membership, name);
            if peer.active.is_none() {
                // Anything waiting gets it dialled, and the news comes with its hello.
                peer.waiting.push(&Item::Replacements(Vec::new()));
            }
        }
    }

    /// Asks for the claim at the cluster file's address of one peer whose remembered address leads nowhere.
    fn search(&mut self, now: Time) {
        let lost = self.peers.iter_mut().filter(|(_, it)| it.backoff == MAX_BACKOFF);
        let listed = lost.filter_map(|(&name, it)| Some((name, it.listed.as_mut()?)));
        if let Some((name, address)) = fastrand::choice(Vec::from_iter(listed))
            && let Some(remote) = address.current(now)
            && let Ok(probe) =
                Connection::dial(remote, name, true, &self.hello, &self.membership, now)
            && let Ok(key) = self.register(probe)
        {
            self.connections[key].is_search = true;
        }
    }

    /// Stores what the membership record has just learnt, and tells everyone who is connected.
    pub(super) fn spread_news(&mut self, now: Time) -> Result<(), NodeError> {
        let Some(Announcement { news, moved, has_resumed }) = self.membership.store_news()? else {
            return Ok(());
        };
        for node in moved {
            tracing::info!("{} is now the machine at {}", node.name, node.peer);
            // Its connections stay open, so that the old machine hears too, but carry nothing more.
            self.peers.remove(&node.name);
            self.note_opinion(now, node.name, None);
            self.dismiss_applicants(now, node.name);
        }
        match self.me {
            _ if !has_resumed => {}
            NodeId::Replica(..) => self.greet_anew(now),
            // Its core marks the logs with the incarnation.
            NodeId::Sequencer(..) => return Err(NodeError::Restart(None)),
        }
        let (news, mut clogged) = (Item::Replacements(news), Vec::new());
        for (key, connection) in
            self.connections.iter_mut().filter(|(_, it)| it.check == Check::Passed)
        {
            match connection.push(&news) {
                true => self.to_write.push(key),
                false => clogged.push(key),
            }
        }
        for key in clogged {
            self.close(now, key, io::Error::other("it is too far behind to take news").into());
        }
        self.call_on_unconfirmed();
        Ok(())
    }
}
