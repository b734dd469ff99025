//! Whether the cluster file is that of a copy or a move of the whole cluster.
//!
//! The folders remember where each replaced node runs. A cluster file that lists such a node elsewhere is either
//! older than the replacement, and must be ignored, or [gives every node a new address](lockstep_membership::layout),
//! and must be obeyed. Before format 14 a folder does not record its address, so its machine has to tell.
//!
//! Invariant: the remembered addresses are given up only if none is known to have stayed, and either some node has moved,
//! or only ports change.

use std::net::TcpListener;

use lockstep_platform::{ClusterFile, address};

use crate::{
    folders::{Host, Node},
    old,
};

/// Whether the cluster file gives the node a new address, if anything shows that. The folder must be its name's latest.
pub fn evidence(cluster: &ClusterFile, node: &Node) -> Option<bool> {
    let (name, listed) = (node.name.to_string(), &cluster.node(node.name)?.peer);
    let (membership, _) = (&node.membership, node.format?);
    match (membership.replacements.iter().find(|it| it.node.name == name), &membership.layout) {
        (_, Some(layout)) => Some(!layout.own.contains(listed)),
        (Some(claim), None) => Some(is_here(listed)).filter(|&it| it != is_here(&claim.node.peer)),
        (None, None) => old::was_listed_at(&cluster.id, &name, listed).map(|stays| !stays),
    }
}

/// For a node without [`evidence`] that was replaced on its own machine: whether it can have the listed ports. A copy
/// must take those, and the original loses nothing by them.
pub fn can_obey(cluster: &ClusterFile, host: &Host, node: &Node) -> Option<bool> {
    let listed = cluster.node(node.name).filter(|&it| host.locate(it) != *it)?;
    let is_free = |text: &str| address::resolve(text).is_ok_and(|it| TcpListener::bind(it).is_ok());
    Some(is_free(&listed.api) && is_free(&listed.peer))
}

pub fn verdict(evidence: impl Iterator<Item = Option<bool>>) -> Option<bool> {
    evidence.flatten().reduce(|all, has_moved| all && has_moved)
}

/// Whether the address is one of this machine's.
pub fn is_here(address: &str) -> bool {
    address::resolve(address).is_ok_and(|it| TcpListener::bind((it.ip(), 0)).is_ok())
}
