//! Dial-back: a node hears only the process that answers at the address it has for a name.
//!
//! # The problem
//!
//! A copy of a folder has the original's name, incarnation and certificate. It may even have the
//! original's cluster file, if host names resolve differently where it runs. So nothing that a
//! caller says about itself, its address included, tells the two apart.
//!
//! # The idea
//!
//! Each process draws a random number, and states it in its [`Greeting`]. A node trusts the number
//! that it gets when it dials. A caller with any other number is neither heard nor sent anything
//! until the node has dialled the name's address again, and found the caller's number there. That
//! happens once for each pair of processes. Both ends apply the rule, so each has checked the other.
//!
//! No address is compared, so proxies and address translation make no difference.
//!
//! News of replacements counts as a message, with one exception: a caller's claim to its own name
//! is taken at once, since that says where to dial back. But the caller must have this node's address
//! from its cluster file. An address that it only remembers may lead from a copy to the original's
//! cluster, so such a node waits for the news from a peer. Nothing at all is taken from a node of
//! another [`Site`].
//!
//! Nodes may remember only each other's former machines. So a node that cannot reach a remembered address also *searches*:
//! it dials the address in its cluster file, and takes the claim of whoever answers there, and nothing else.
//!
//! Whoever dials, only a *confirmed* claim is news: one that a peer has stored, or whose `lockstep replace` has only just
//! checked that it is safe. Any other may have been given up long ago. Its holder is heard only by the nodes that know it.
//!
//! # The invariant
//!
//! At any moment a node hears at most one process for each name. That process is of the node's own
//! site, and was the last to answer at the name's address.

use std::collections::BTreeMap;

use lockstep_model::{Incarnation, NodeId};
use serde::{Deserialize, Serialize};

use crate::{
    fencing::{Fence, Named, Replacement},
    layout::Site,
};

/// What a process says of itself on each connection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Greeting<Node> {
    pub name: NodeId,
    /// Random.
    pub process: u64,
    pub site: Site,
    /// Its replacement of the name's earlier machine, if it came in as one.
    pub claim: Option<Replacement<Node>>,
    /// Whether its cluster file lists the address that it has for the other end. A caller denies that if its claim
    /// must not become news.
    pub is_listed: bool,
}

impl<Node: Named> Greeting<Node> {
    pub fn new(fence: &Fence<Node>, site: Site, process: u64, is_listed: bool) -> Greeting<Node> {
        Greeting { name: fence.name(), process, site, claim: fence.own_claim().cloned(), is_listed }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.claim.as_ref().map(|claim| claim.incarnation).unwrap_or_default()
    }
}

/// How a [`Greeting`] has come.
#[derive(Clone, Copy, Debug)]
pub struct Meeting {
    /// Whether this node opened the connection, to the address that it has for the name.
    pub was_dialled: bool,
    /// Whether the sender says that its claim is not confirmed. Releases before 0.2.1 never do.
    pub is_claim_unconfirmed: bool,
}

/// What to do with the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Exchange messages and news.
    Hear,
    /// Send it the news, which will stop it, and take nothing from it.
    Replaced,
    /// Exchange nothing yet. Dial its name's address, and refuse it unless the verdict then changes.
    Unconfirmed,
    /// Exchange nothing.
    OtherSite,
}

/// Which process last answered at each peer's address.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DialBack {
    site: Site,
    answered: BTreeMap<NodeId, u64>,
}

impl DialBack {
    pub fn new(site: Site) -> DialBack {
        DialBack { site, answered: BTreeMap::new() }
    }

    /// Takes in a greeting. [`Fence::take_duty`] must follow.
    pub fn greeted<Node: Named>(
        &mut self,
        fence: &mut Fence<Node>,
        peer: &Greeting<Node>,
        Meeting { was_dialled, is_claim_unconfirmed }: Meeting,
    ) {
        if self.site.is_same(&peer.site) {
            let is_news = !is_claim_unconfirmed && (was_dialled || peer.is_listed);
            let claim = peer.claim.iter().filter(|claim| is_news && claim.node.name() == peer.name);
            fence.learn(claim.cloned().collect());
            if was_dialled && peer.incarnation() == fence.incarnation_of(peer.name) {
                self.answered.insert(peer.name, peer.process);
            }
        }
    }

    /// Holds until the next greeting or news.
    pub fn judge<Node: Named>(&self, fence: &Fence<Node>, peer: &Greeting<Node>) -> Verdict {
        if !self.site.is_same(&peer.site) {
            Verdict::OtherSite
        } else if fence.ignores(peer.name, peer.incarnation()) {
            Verdict::Replaced
        } else if self.answered.get(&peer.name) == Some(&peer.process) {
            Verdict::Hear
        } else {
            Verdict::Unconfirmed
        }
    }
}
