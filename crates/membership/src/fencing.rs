//! Fencing: how a new machine takes over a node's name while the old machine may still be alive.
//!
//! # The problem
//!
//! An operator replaces a machine that seems dead. The machine may only be paused or cut off, and
//! two live processes under one name could vote for two leaders in one term. The replacement cannot
//! be agreed in the epoch log, because the replacement may be needed to make that log commit again.
//!
//! # The idea
//!
//! Each replacement is a higher [`Incarnation`] of its name. The news of a replacement travels
//! ahead of everything that follows from it, like the marker in a Chandy-Lamport snapshot:
//!
//! 1. The first item on every connection is all the news that the sender has
//!    ([`Fence::replacements`]).
//! 2. A node that learns news stores it, and sends it on every open connection, before the node
//!    sends or writes anything else ([`Fence::take_duty`]).
//! 3. A node ignores messages from an incarnation that it knows to be replaced
//!    ([`Fence::ignores`]).
//! 4. A process that learns of its own replacement stops for good ([`Fence::successor`]).
//!
//! The driver must deliver each connection's items in order and without gaps, as TCP does. If it
//! cannot queue the news on a connection, it must close that connection.
//!
//! A node that a resize adds claims its name too, [if it is accepted](crate::joining). It must be able to restart on an
//! empty or old folder as a founder does, so its claim belongs to its address ([`Fence::resume`]).
//!
//! # The invariant
//!
//! Nothing that the old process did follows from anything that the new one did. Any chain of
//! messages from the new process to the old one would have carried the news, and stopped it. So to
//! the rest of the protocol, a replacement looks like a crash followed by a start on an empty disk,
//! which the protocol survives anyway. The new machine's folder need not really be empty: a log that
//! an earlier incarnation left there counts as lost (see `lockstep_consensus`, `trust.rs`).

use std::collections::BTreeMap;

use lockstep_model::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

/// The driver's description of a machine, such as its addresses. The rules need only the name.
pub trait Named: Clone {
    fn name(&self) -> NodeId;
}

/// The news that `node` has taken over its name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Replacement<Node> {
    pub incarnation: Incarnation,
    pub node: Node,
}

/// What a machine keeps on its disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record<Node> {
    mine: Incarnation,
    replacements: Vec<Replacement<Node>>,
}

impl<Node> Default for Record<Node> {
    fn default() -> Record<Node> {
        Record { mine: Incarnation::default(), replacements: Vec::new() }
    }
}

/// What a node must do about news, before it sends or writes anything else.
#[must_use]
pub struct Duty<Node> {
    /// To be made durable first.
    pub store: Record<Node>,
    pub then: Then<Node>,
}

pub enum Then<Node> {
    /// This node's own name has gone to `successor`.
    Stop { successor: Node },
    /// Send `news` on every open connection. The nodes in `moved` have new addresses.
    Announce { news: Vec<Replacement<Node>>, moved: Vec<Node> },
}

/// What one process knows of replacements.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fence<Node> {
    me: NodeId,
    mine: Incarnation,
    latest: BTreeMap<NodeId, Replacement<Node>>,
    /// The machines that have been learnt of since the last [`Duty`].
    moved: BTreeMap<NodeId, Node>,
}

impl<Node: Named> Fence<Node> {
    /// The driver must not run the node if the result has a [`Fence::successor`].
    pub fn restore(me: NodeId, Record { mine, replacements }: Record<Node>) -> Fence<Node> {
        let latest = replacements.into_iter().map(|it| (it.node.name(), it)).collect();
        Fence { me, mine, latest, moved: BTreeMap::new() }
    }

    pub fn name(&self) -> NodeId {
        self.me
    }

    /// What the machine must keep on its disk.
    pub fn record(&self) -> Record<Node> {
        Record { mine: self.mine, replacements: self.replacements() }
    }

    pub fn replacement_of(&self, name: NodeId) -> Option<&Replacement<Node>> {
        self.latest.get(&name)
    }

    /// Gives the known replacements new addresses, because the whole cluster has moved.
    pub fn relocate(&mut self, address_of: impl Fn(NodeId) -> Option<Node>) {
        for (&name, latest) in &mut self.latest {
            if let Some(node) = address_of(name) {
                latest.node = node;
            }
        }
    }

    /// This machine's incarnation of its name, which it states on every connection.
    pub fn mine(&self) -> Incarnation {
        self.mine
    }

    /// This machine's claim, unless it has made none or knows of a later one.
    pub fn own_claim(&self) -> Option<&Replacement<Node>> {
        self.latest.get(&self.me).filter(|it| it.incarnation == self.mine)
    }

    /// The latest known replacement of each name.
    pub fn replacements(&self) -> Vec<Replacement<Node>> {
        self.latest.values().cloned().collect()
    }

    /// Makes this machine the holder of its name, which the cluster says has been replaced
    /// `earlier` times. `lot` must be random. [`Fence::take_duty`] must follow.
    pub fn claim(&mut self, node: Node, earlier: u32, lot: u32) {
        assert_eq!(node.name(), self.me, "a machine claims only its own name");
        let number = earlier.max(self.incarnation_of(self.me).number).saturating_add(1);
        self.mine = Incarnation { number, lot };
        self.learn(vec![Replacement { incarnation: self.mine, node }]);
    }

    /// Takes up the latest claim to this machine's name, if `is_own` says that this machine made it and its
    /// folder has forgotten. It fences nobody. Says whether it did, in which case every peer must be greeted anew.
    pub fn resume(&mut self, is_own: impl FnOnce(&Replacement<Node>) -> bool) -> bool {
        let later = self.latest.get(&self.me).filter(|it| it.incarnation > self.mine);
        later.filter(|it| is_own(it)).inspect(|it| self.mine = it.incarnation).is_some()
    }

    /// Takes in a peer's news. [`Fence::take_duty`] must follow.
    pub fn learn(&mut self, heard: Vec<Replacement<Node>>) {
        for replacement in heard {
            let name = replacement.node.name();
            if replacement.incarnation > self.incarnation_of(name) {
                self.moved.insert(name, replacement.node.clone());
                self.latest.insert(name, replacement);
            }
        }
    }

    /// Whether messages from this incarnation of `peer` must be dropped.
    pub fn ignores(&self, peer: NodeId, incarnation: Incarnation) -> bool {
        incarnation < self.incarnation_of(peer)
    }

    /// The machine that has taken this one's name, if any has.
    pub fn successor(&self) -> Option<&Node> {
        let latest = self.latest.get(&self.me)?;
        (latest.incarnation > self.mine).then_some(&latest.node)
    }

    /// `None` unless something new has been learnt since the last call.
    pub fn take_duty(&mut self) -> Option<Duty<Node>> {
        if self.moved.is_empty() {
            return None;
        }
        let moved = std::mem::take(&mut self.moved).into_values().collect();
        let then = match self.successor() {
            Some(successor) => Then::Stop { successor: successor.clone() },
            None => Then::Announce { news: self.replacements(), moved },
        };
        Some(Duty { store: self.record(), then })
    }

    /// The latest known incarnation of a name, to whose address messages must go.
    pub fn incarnation_of(&self, name: NodeId) -> Incarnation {
        self.latest.get(&name).map(|latest| latest.incarnation).unwrap_or_default()
    }
}
