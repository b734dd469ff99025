//! Spreads the newest table of tokens to every node, over the connections that they have anyway.
//!
//! A node says which version it has: to all its neighbours when that changes, and to one sequencer
//! a second in case something was lost. Whoever has a newer one sends it. This needs no majority and
//! no partition, only a path, and any node is two hops from any sequencer.

use std::{sync::Arc, time::Duration};

use lockstep_model::{
    NodeId, Time, Topology, Zone,
    message::{Message, Tokens},
};

use super::{Keyring, Table};

const INTERVAL: Duration = Duration::from_secs(1);
const UNCONFIRMED_INTERVAL: Duration = Duration::from_millis(50);

pub struct Gossip {
    keyring: Arc<Keyring>,
    sequencers: Vec<NodeId>,
    replicas: Vec<NodeId>,
    /// The version that every neighbour has been told of.
    announced: Option<u64>,
    ask_at: Time,
    /// At most two for each message of this turn.
    replies: Vec<(NodeId, Tokens)>,
}

impl Gossip {
    pub fn new(keyring: Arc<Keyring>, me: NodeId, topology: Topology) -> Gossip {
        let (mut sequencers, replicas): (Vec<_>, _) = match me {
            NodeId::Sequencer(lane, _) => {
                let group = |partition| Zone::ALL.map(|zone| NodeId::Replica(partition, zone));
                let others = topology.sequencers().filter(|&other| other != me);
                (others.collect(), topology.fed_by(lane).flat_map(group).collect())
            }
            NodeId::Replica(partition, _) => {
                let lane = topology.dispatcher_of(partition);
                (Zone::ALL.map(|zone| NodeId::Sequencer(lane, zone)).into(), Vec::new())
            }
        };
        fastrand::shuffle(&mut sequencers);
        let (ask_at, replies) = Default::default();
        Gossip { keyring, sequencers, replicas, announced: None, ask_at, replies }
    }

    pub fn deadline(&self) -> Time {
        self.ask_at
    }

    pub fn hear(&mut self, from: NodeId, message: Tokens) {
        match message {
            Tokens::Have(theirs) => {
                let ours = self.keyring.table();
                let newer = (ours.version > theirs).then(|| ours.encode());
                self.replies.push((from, Tokens::Newer(newer)));
                if theirs > ours.version {
                    self.replies.push((from, Tokens::Have(ours.version)));
                }
            }
            Tokens::Newer(table) => {
                match table.map(|table| Table::decode(&table)) {
                    Some(Ok(table)) => self.keyring.adopt(table),
                    Some(Err(error)) => {
                        return tracing::warn!("cannot read the tokens from {from}: {error}");
                    }
                    None => {}
                }
                if matches!(from, NodeId::Sequencer(..)) {
                    self.keyring.confirm();
                }
            }
        }
    }

    /// What to send in this turn.
    pub fn speak(&mut self, now: Time) -> impl Iterator<Item = (NodeId, Message)> + use<> {
        if self.announced != Some(self.keyring.version()) {
            self.keyring.changed.take();
            let version = self.keyring.version();
            let neighbours = self.sequencers.iter().chain(&self.replicas);
            self.replies.extend(neighbours.map(|&to| (to, Tokens::Have(version))));
            self.announced = Some(version);
        }
        if now >= self.ask_at {
            self.sequencers.rotate_left(1);
            self.replies.push((self.sequencers[0], Tokens::Have(self.keyring.version())));
            let confirmed = self.keyring.is_confirmed();
            self.ask_at = now + if confirmed { INTERVAL } else { UNCONFIRMED_INTERVAL };
        }
        let replies = std::mem::take(&mut self.replies);
        replies.into_iter().map(|(to, message)| (to, Message::Tokens(message)))
    }
}
