//! Founding: how a cluster's history begins, and why it begins only once.
//!
//! # The problem
//!
//! A node on an empty folder cannot tell a new cluster from a volume that failed to mount. Nor can
//! its peers, if their folders are empty too. And a cluster that is built again from its old cluster
//! file has the same id as the former one, whose processes may still be alive.
//!
//! # The idea
//!
//! Only an operator begins a history, with `lockstep init`.
//!
//! 1. An empty folder draws a random [`Ticket`]. Its node takes no part in the cluster yet.
//! 2. `init` asks every node for its [`Standing`], and [`judge`]s the answers. If all folders are
//!    empty, it writes their tickets into a [`Charter`]. The charter's hash is the [`Founding`] number.
//! 3. `init` offers the charter to the first node, which takes only one. That settles a race between
//!    two commands. The others get the winning charter from that node, or from any peer that has it.
//! 4. Nodes state their founding number on every connection, and hear only those that share it.
//!
//! A folder whose ticket is in the charter is a *founder*. It is older than the founding, so its
//! name has done nothing in this history, and its empty logs are intact. Any other empty folder has
//! lost its data, and must catch up.
//!
//! Folders cannot remember a founding while none of them is mounted. So each machine also remembers
//! it beside the cluster file, without which no node starts. An empty node on such a machine joins
//! that founding, wherever its members have moved, and no other. A new history needs a new cluster id.
//!
//! # The invariants
//!
//! - A name is a founder on one folder only, and that folder never changes its charter.
//! - No charter is written while any node's folder holds one, or any node's machine remembers one.
//! - A group whose folders are all empty stays down, unless they are its founders. Three empty
//!   replicas could otherwise replay a short log and let it be trimmed, which would leave their real
//!   disks too far behind to catch up. So a replica also waits for a sibling if only its store is gone.
//! - A node takes a charter from `init` only once it has seen for itself that every other node is
//!   empty. It knows of no revoked token, so the caller's word is not enough.

use std::{collections::BTreeMap, fmt, num::ParseIntError, str::FromStr};

use lockstep_model::{Digest, Genesis, NodeId, codec};
use serde::{Deserialize, Serialize};

/// Random. It stands for one folder, from when it was found empty until it has a charter.
pub type Ticket = u64;

/// Tells apart the histories that have had one cluster id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Founding(u64);

impl fmt::Display for Founding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Founding {
    type Err = ParseIntError;

    fn from_str(hex: &str) -> Result<Founding, ParseIntError> {
        u64::from_str_radix(hex, 16).map(Founding)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    /// Its secret is random, so copies of the same empty folders are never founded under one number.
    /// Only nodes and admins ever see a charter, and the founding number does not give it away.
    pub genesis: Genesis,
    pub founders: Vec<Ticket>,
}

impl Charter {
    pub fn founding(&self) -> Founding {
        Founding(Digest::of(&[&codec::encode(self)]).short())
    }

    pub fn has_founder(&self, ticket: Ticket) -> bool {
        self.founders.contains(&ticket)
    }
}

/// What a node's folder says of the founding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    Empty(Ticket),
    /// Empty, on a machine that remembers a founding of this cluster.
    EmptyAfterFounding(Ticket),
    Member(Charter),
}

/// A peer's word to a node on an empty folder that the cluster has been founded.
#[derive(Clone, Debug)]
pub struct Offer {
    pub from: NodeId,
    pub charter: Charter,
    /// Whether the cluster file leads to this charter: a node at an address that it lists holds it.
    /// A process of a former founding can call from anywhere else.
    pub is_located: bool,
}

/// A node on an empty folder.
pub struct Applicant {
    pub name: NodeId,
    pub ticket: Ticket,
    /// The foundings of this cluster id that have run on the node's machine.
    pub remembered: Vec<Founding>,
    /// An operator's order to go on although the whole group has lost its data.
    pub trust_disk: bool,
}

impl Applicant {
    /// Whether the offer shows which history the cluster has.
    pub fn believes(&self, offer: &Offer) -> bool {
        if self.remembered.is_empty() {
            offer.is_located || offer.charter.has_founder(self.ticket)
        } else {
            self.remembered.contains(&offer.charter.founding())
        }
    }

    pub fn takes(&self, offer: &Offer) -> bool {
        let is_in_group = offer.from == self.name.in_zone(offer.from.zone());
        self.believes(offer)
            && (offer.charter.has_founder(self.ticket) || is_in_group || self.trust_disk)
    }
}

/// What `lockstep init` makes of the nodes' standings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Judgement {
    /// Every folder is empty. A charter may be written only if all nodes have answered, twice alike:
    /// the answers then describe one moment.
    Unfounded(Vec<Ticket>),
    /// The nodes in `waiting` are founders that have not been given the charter yet.
    Founded {
        charter: Charter,
        waiting: Vec<NodeId>,
    },
    /// The cluster was founded on other folders than these nodes have now.
    Emptied {
        founding: Founding,
        empty: Vec<NodeId>,
    },
    /// Every folder is empty, but the machines of these nodes remember a founding.
    Remembered(Vec<NodeId>),
    Mixed(Mixed),
}

/// The members of each founding, if there are several.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mixed(pub BTreeMap<Founding, Vec<NodeId>>);

pub fn judge(standings: &BTreeMap<NodeId, Standing>) -> Judgement {
    let (mut members, mut empty, mut found) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), None);
    let mut remembering = Vec::new();
    for (&node, standing) in standings {
        match standing {
            Standing::Empty(ticket) => empty.push((node, *ticket)),
            Standing::EmptyAfterFounding(ticket) => {
                empty.push((node, *ticket));
                remembering.push(node);
            }
            Standing::Member(charter) => {
                members.entry(found.insert(charter).founding()).or_default().push(node)
            }
        }
    }
    if found.is_none() && !remembering.is_empty() {
        return Judgement::Remembered(remembering);
    }
    let Some(charter) = found else {
        return Judgement::Unfounded(empty.into_iter().map(|(_, ticket)| ticket).collect());
    };
    let having = |is_founder| {
        let nodes = empty.iter().filter(|(_, ticket)| charter.has_founder(*ticket) == is_founder);
        nodes.map(|&(node, _)| node).collect::<Vec<_>>()
    };
    if members.len() > 1 {
        Judgement::Mixed(Mixed(members))
    } else if having(false).is_empty() {
        Judgement::Founded { charter: charter.clone(), waiting: having(true) }
    } else {
        Judgement::Emptied { founding: charter.founding(), empty: having(false) }
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::{Secret, Topology};

    use super::*;

    fn node(name: &str) -> NodeId {
        name.parse().unwrap()
    }

    fn charter(secret: u8) -> Charter {
        Charter { genesis: Genesis::empty(Secret([secret; 32])), founders: (0..6).collect() }
    }

    /// Judges six founders that have no charter yet, after some changes.
    fn judge_with(changes: &[(&str, Standing)]) -> Judgement {
        let nodes = Topology { lanes: 1, partitions: 1 }.nodes();
        let mut standings: BTreeMap<_, _> = nodes.zip((0..).map(Standing::Empty)).collect();
        standings.extend(changes.iter().map(|(name, standing)| (node(name), standing.clone())));
        judge(&standings)
    }

    #[test]
    fn a_founding_that_stopped_half_way_is_completed_and_never_begun_again() {
        assert_eq!(judge_with(&[]), Judgement::Unfounded(charter(0).founders));
        let judgement = judge_with(&[("seq-0-0", Standing::Member(charter(1)))]);
        let Judgement::Founded { charter: found, waiting } = judgement else { panic!() };
        assert_eq!((found, waiting.len()), (charter(1), 5));
    }

    #[test]
    fn one_replica_with_its_folder_is_enough_to_refuse_a_second_founding() {
        let earlier = Charter { founders: (10..16).collect(), ..charter(1) };
        let judgement = judge_with(&[("rep-0-2", Standing::Member(earlier))]);
        assert!(matches!(judgement, Judgement::Emptied { empty, .. } if empty.len() == 5));

        let [one, other] = [1, 2].map(|secret| Standing::Member(charter(secret)));
        assert!(matches!(judge_with(&[("seq-0-0", one), ("rep-0-0", other)]), Judgement::Mixed(_)));
    }

    #[test]
    fn a_folder_that_is_no_founder_joins_only_through_a_known_member_of_its_group() {
        let takes = |from, is_located, ticket, trust_disk| {
            let offer = Offer { from: node(from), charter: charter(1), is_located };
            let remembered = Vec::new();
            Applicant { name: node("rep-0-0"), ticket, remembered, trust_disk }.takes(&offer)
        };
        assert!(takes("seq-0-0", false, 3, false));
        assert!(takes("rep-0-1", true, 99, false));
        assert!(!takes("rep-0-1", false, 99, false));
        assert!(!takes("rep-1-1", true, 99, false));
        assert!(!takes("seq-0-0", true, 99, false));
        assert!(takes("seq-0-0", true, 99, true));
    }

    #[test]
    fn one_machine_that_remembers_is_enough_to_refuse_a_second_founding() {
        let remembering = ("rep-0-2", Standing::EmptyAfterFounding(5));
        let judgement = judge_with(std::slice::from_ref(&remembering));
        assert_eq!(judgement, Judgement::Remembered(vec![node("rep-0-2")]));

        let half_way = judge_with(&[("seq-0-0", Standing::Member(charter(1))), remembering]);
        assert!(matches!(half_way, Judgement::Founded { .. }));
    }

    #[test]
    fn a_machine_that_remembers_a_founding_joins_it_at_any_address_and_joins_no_other() {
        let takes = |from, is_located, ticket, secret| {
            let offer = Offer { from: node(from), charter: charter(secret), is_located };
            let remembered = vec![charter(1).founding()];
            Applicant { name: node("rep-0-0"), ticket, remembered, trust_disk: false }.takes(&offer)
        };
        assert!(takes("rep-0-1", false, 99, 1));
        assert!(takes("seq-0-0", false, 3, 1));
        assert!(!takes("seq-0-0", true, 99, 1));
        assert!(!takes("rep-0-1", true, 99, 2));
        assert!(!takes("rep-0-1", true, 3, 2));
    }
}
