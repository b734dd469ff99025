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
//! Only an operator begins a history, with `lockstep init`, and the cluster file then records it.
//!
//! 1. An empty folder draws a random [`Ticket`]. Its node takes no part in the cluster yet.
//! 2. `init` asks every node for its [`Standing`], and [`judge`]s the answers. If all folders are
//!    empty, it writes their tickets into a [`Charter`]. The charter's hash is the [`Founding`] number.
//! 3. `init` offers the charter to the first node, which takes only one. That settles a race between
//!    two commands. It then gives the winning charter to the others.
//! 4. The operator *pins* the number: it becomes a line of the cluster file. No node runs its core
//!    before its own copy of the file has that line, so a charter alone has no effect.
//! 5. Nodes state their pin on every connection, and hear only those that share it.
//!
//! A folder whose ticket is in the charter is a *founder*. It is older than the founding, so its
//! name has done nothing in this history, and its empty logs are intact. Any other empty folder has
//! lost its data, and must catch up.
//!
//! So a cluster that has ever served has a record outside its volumes, in the one file without which
//! no node starts. An empty node joins the founding that its file pins, wherever the members have
//! moved, and no other. To begin a new history, an operator must remove the pin on purpose.
//!
//! # The invariants
//!
//! - A node runs its core only under the charter that its cluster file pins.
//! - A name is a founder on one folder only. A folder never changes its charter once it has run.
//! - No charter is written while any node's folder holds one, or any node's cluster file has a pin.
//! - A group whose folders are all empty stays down, unless they are its founders. Three empty
//!   replicas could otherwise replay a short log and let it be trimmed, which would leave their real
//!   disks too far behind to catch up. So a replica also waits for a sibling if only its store is gone.

use std::{collections::BTreeMap, fmt, num::ParseIntError, str::FromStr};

use lockstep_model::{Digest, Genesis, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::layout::Site;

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

impl Founding {
    /// Tells apart what nodes remember of the logs of each [era](lockstep_model::era).
    pub fn in_era(self, era: u32) -> Founding {
        Founding(self.0.wrapping_add(era.into()))
    }
}

impl From<u64> for Founding {
    fn from(number: u64) -> Founding {
        Founding(number)
    }
}

impl From<Founding> for u64 {
    fn from(founding: Founding) -> u64 {
        founding.0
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
        Founding(
            self.genesis.founding.unwrap_or_else(|| Digest::of(&[&codec::encode(self)]).short()),
        )
    }

    pub fn has_founder(&self, ticket: Ticket) -> bool {
        self.founders.contains(&ticket)
    }
}

/// What a node's folder says of the founding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Holding {
    Empty(Ticket),
    Member(Charter),
    /// A member that does not show its charter's secret, because it cannot be sure of the caller's token.
    Reticent {
        founding: Founding,
        founders: Vec<Ticket>,
    },
}

/// What a node's folder and its cluster file say of the founding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Standing {
    pub folder: Holding,
    pub pin: Option<Founding>,
}

/// A peer's word to a node on an empty folder that the cluster has been founded.
#[derive(Clone, Debug)]
pub struct Offer {
    pub from: NodeId,
    pub charter: Charter,
    pub site: Site,
}

/// A node on an empty folder, whose cluster file pins a founding.
pub struct Applicant {
    pub name: NodeId,
    pub ticket: Ticket,
    pub pin: Founding,
    /// An operator's order to go on although the whole group has lost its data.
    pub trust_disk: bool,
}

impl Applicant {
    pub fn takes(&self, offer: &Offer) -> bool {
        let is_in_group = offer.from == self.name.in_zone(offer.from.zone());
        offer.charter.founding() == self.pin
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
    /// Every member has a pin, and none shows its charter. Any founder that lacks it gets it from a peer.
    Pinned(Founding),
    /// The cluster was founded on other folders than these nodes have now.
    Emptied {
        founding: Founding,
        empty: Vec<NodeId>,
    },
    Mixed(Mixed),
}

/// The members of each founding, if there are several.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mixed(pub BTreeMap<Founding, Vec<NodeId>>);

pub fn judge(standings: &BTreeMap<NodeId, Standing>) -> Judgement {
    let (mut members, mut empty, mut found) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), None);
    let mut tickets: &[Ticket] = &[];
    for (&node, Standing { folder, pin }) in standings {
        let founding = match folder {
            Holding::Empty(ticket) => {
                empty.push((node, *ticket));
                *pin
            }
            Holding::Member(charter) => {
                tickets = &charter.founders;
                Some(found.insert(charter).founding())
            }
            Holding::Reticent { founding, founders } => {
                tickets = founders;
                Some(*founding)
            }
        };
        if let Some(founding) = founding {
            members.entry(founding).or_default().push(node);
        }
    }
    if members.len() > 1 {
        return Judgement::Mixed(Mixed(members));
    }
    let Some(&founding) = members.keys().next() else {
        return Judgement::Unfounded(empty.into_iter().map(|(_, ticket)| ticket).collect());
    };
    let having = |is_founder: bool| {
        let nodes = empty.iter().filter(|(_, ticket)| tickets.contains(ticket) == is_founder);
        nodes.map(|&(node, _)| node).collect::<Vec<_>>()
    };
    match found {
        _ if !having(false).is_empty() => Judgement::Emptied { founding, empty: having(false) },
        Some(charter) => Judgement::Founded { charter: charter.clone(), waiting: having(true) },
        None => Judgement::Pinned(founding),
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

    fn member(charter: Charter) -> Standing {
        Standing { folder: Holding::Member(charter), pin: None }
    }

    fn empty(ticket: Ticket, pin: Option<Founding>) -> Standing {
        Standing { folder: Holding::Empty(ticket), pin }
    }

    /// Judges six founders that have no charter yet, after some changes.
    fn judge_with(changes: &[(&str, Standing)]) -> Judgement {
        let nodes = Topology { lanes: 1, partitions: 1 }.nodes();
        let mut standings: BTreeMap<_, _> =
            nodes.zip((0..).map(|ticket| empty(ticket, None))).collect();
        standings.extend(changes.iter().map(|(name, standing)| (node(name), standing.clone())));
        judge(&standings)
    }

    #[test]
    fn a_founding_that_stopped_half_way_is_completed_and_never_begun_again() {
        assert_eq!(judge_with(&[]), Judgement::Unfounded(charter(0).founders));
        let judgement = judge_with(&[("seq-0-0", member(charter(1)))]);
        let Judgement::Founded { charter: found, waiting } = judgement else { panic!() };
        assert_eq!((found, waiting.len()), (charter(1), 5));
    }

    #[test]
    fn one_replica_with_its_folder_is_enough_to_refuse_a_second_founding() {
        let earlier = Charter { founders: (10..16).collect(), ..charter(1) };
        let judgement = judge_with(&[("rep-0-2", member(earlier))]);
        assert!(matches!(judgement, Judgement::Emptied { empty, .. } if empty.len() == 5));

        let [one, other] = [1, 2].map(|secret| member(charter(secret)));
        assert!(matches!(judge_with(&[("seq-0-0", one), ("rep-0-0", other)]), Judgement::Mixed(_)));
    }

    #[test]
    fn an_empty_folder_joins_only_the_pinned_founding_as_a_founder_or_through_its_group() {
        let takes = |from, secret, ticket, trust_disk| {
            let offer = Offer { from: node(from), charter: charter(secret), site: Site::default() };
            let pin = charter(1).founding();
            Applicant { name: node("rep-0-0"), ticket, pin, trust_disk }.takes(&offer)
        };
        assert!(takes("seq-0-0", 1, 3, false));
        assert!(takes("rep-0-1", 1, 99, false));
        assert!(!takes("rep-1-1", 1, 99, false));
        assert!(!takes("seq-0-0", 1, 99, false));
        assert!(takes("seq-0-0", 1, 99, true));
        assert!(!takes("rep-0-1", 2, 3, true));
    }

    #[test]
    fn one_pin_is_enough_to_refuse_a_second_founding() {
        let founding = charter(1).founding();
        let pinned = ("rep-0-2", empty(5, Some(founding)));
        let judgement = judge_with(std::slice::from_ref(&pinned));
        assert!(matches!(judgement, Judgement::Emptied { founding: it, .. } if it == founding));

        let half_way = judge_with(&[("seq-0-0", member(charter(1))), pinned.clone()]);
        assert!(matches!(half_way, Judgement::Founded { .. }));
        let rival = judge_with(&[("seq-0-0", member(charter(2))), pinned]);
        assert!(matches!(rival, Judgement::Mixed(_)));
    }
}
