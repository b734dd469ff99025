//! Gossip: how the newest table of tokens reaches every node.
//!
//! # The problem
//!
//! Every node checks its callers' tokens, so every node needs the table of tokens. The table is
//! changed through the ordered log, but a revocation must still spread while a partition or a
//! majority is down, and sequencers hold no rows at all.
//!
//! # The idea
//!
//! The log gives each table a version, so of two copies the newer is always known, and copies can
//! travel by any path. A node states its version with [`Tokens::Have`]: to all its neighbours when
//! the version changes, and at intervals to one sequencer after another, in case a message was
//! lost. The receiver replies with [`Tokens::Newer`], which holds its table if that is newer. If
//! the receiver is the one that is behind, it also states its own version, and so is sent the
//! table.
//!
//! A node that starts may have slept through a revocation. So its copy is *unconfirmed*, and it
//! runs no transaction, until some other sequencer has replied to it.
//!
//! A sequencer's [`Tokens::Lease`] renews a replica's *lease* on its copy, which counts from the question, since the
//! reply may have been long on its way. A replica whose question goes without one soon asks the next sequencer.
//!
//! # The invariants
//!
//! - The version that a process holds never goes down, whatever is delayed or repeated, unless
//!   the catalog has [overruled](crate::copy) a false copy.
//! - Nodes that are joined by a path of neighbours end up with the newest version among them.

use std::time::Duration;

use lockstep_model::{
    NodeId, Time, Topology, Zone,
    message::{TableStamp, Tokens},
    tuning::GossipTuning,
};

use crate::copy::{TableCopy, Versioned};

/// One node's side of the gossip. The driver holds the copy, and lends it to each call.
pub struct Gossip {
    tuning: GossipTuning,
    /// The neighbours. The sequencers are asked in rotation.
    sequencers: Vec<NodeId>,
    replicas: Vec<NodeId>,
    /// The copy that every neighbour has been told of.
    announced: Option<TableStamp>,
    is_confirmed: bool,
    /// A replica cannot read the catalog, so it asks often until a sequencer has checked its copy.
    awaits_check: bool,
    ask_at: Time,
    /// When a replica asks again, unless a sequencer has borne out its copy by then.
    retry_at: Option<Time>,
    is_replica: bool,
    /// At most three for each message of this turn.
    replies: Vec<(NodeId, Tokens)>,
}

impl Gossip {
    /// `seed` decides the order in which sequencers are asked, so that nodes do not ask in step.
    pub fn new(me: NodeId, topology: Topology, tuning: GossipTuning, seed: u64) -> Gossip {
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
        fastrand::Rng::with_seed(seed).shuffle(&mut sequencers);
        let (announced, is_confirmed, ask_at, replies) = Default::default();
        let awaits_check = matches!(me, NodeId::Replica(..));
        Gossip {
            tuning,
            sequencers,
            replicas,
            announced,
            is_confirmed,
            awaits_check,
            ask_at,
            retry_at: None,
            is_replica: awaits_check,
            replies,
        }
    }

    /// When [`Gossip::speak`] must be called at the latest.
    pub fn deadline(&self) -> Time {
        self.retry_at.map_or(self.ask_at, |at| at.min(self.ask_at))
    }

    /// Whether the node may serve callers, once the copy that [`Gossip::hear`] left is in force.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// If the message renews this node's lease on the copy `held`, returns how long ago the new lease began.
    pub fn renew(&mut self, message: &Tokens, held: TableStamp, now: Time) -> Option<Duration> {
        let Tokens::Lease { held: theirs, asked_at } = *message else { return None };
        let ago = (theirs == held && asked_at <= now).then(|| now - asked_at)?;
        self.retry_at.take_if(|_| ago < self.tuning.interval / 4);
        Some(ago)
    }

    /// A table that cannot be read is an error, and confirms nothing.
    pub fn hear<Table: Versioned>(
        &mut self,
        from: NodeId,
        message: Tokens,
        copy: &mut TableCopy<Table>,
    ) -> Result<(), Table::Error> {
        // A replica that has been added since the founding makes itself known by asking.
        if matches!(from, NodeId::Replica(..)) && !self.replicas.contains(&from) {
            self.replicas.push(from);
        }
        let held = copy.stamp();
        match message {
            Tokens::Have(theirs) => {
                copy.note_claim(from, theirs);
                let newer = (held.version > theirs.version).then(|| copy.table().encode());
                self.replies.push((from, Tokens::Newer(newer)));
                if copy.is_checked() {
                    self.replies.push((from, Tokens::Checked(held)));
                }
                if theirs.version > held.version {
                    self.replies.push((from, Tokens::Have(held)));
                }
            }
            Tokens::Newer(table) => {
                // The reply may be to a question that this node asked when it held less.
                if let Some(table) = table {
                    copy.offer(Table::decode(&table)?);
                }
                self.is_confirmed |= matches!(from, NodeId::Sequencer(..));
            }
            Tokens::Overruled { stamp, table } => copy.overrule(stamp, Table::decode(&table)?),
            Tokens::Checked(stamp) => copy.note_checked(stamp),
            Tokens::WantLease(asked_at) if copy.is_checked() => {
                self.replies.push((from, Tokens::Lease { held, asked_at }))
            }
            Tokens::WantLease(_) | Tokens::Lease { .. } => {}
        }
        self.awaits_check &= !copy.is_checked();
        Ok(())
    }

    /// What to send in this turn, beside the copy's [verdicts](TableCopy::take_verdicts).
    pub fn speak(&mut self, now: Time, held: TableStamp) -> Vec<(NodeId, Tokens)> {
        if self.announced.replace(held) != Some(held) {
            let neighbours = self.sequencers.iter().chain(&self.replicas);
            self.replies.extend(neighbours.map(|&to| (to, Tokens::Have(held))));
        }
        if now >= self.deadline() {
            self.sequencers.rotate_left(1);
            self.replies.push((self.sequencers[0], Tokens::Have(held)));
            let GossipTuning { interval, unconfirmed_interval } = self.tuning;
            let is_sure = self.is_confirmed && !self.awaits_check;
            self.ask_at = now + if is_sure { interval } else { unconfirmed_interval };
            if self.is_replica {
                self.replies.push((self.sequencers[0], Tokens::WantLease(now)));
                self.retry_at = Some(now + interval / 4);
            }
        }
        std::mem::take(&mut self.replies)
    }
}
