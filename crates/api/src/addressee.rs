//! The value of [`NODE_HEADER`](crate::NODE_HEADER): `NAME@IDENTITY`.

use std::fmt;

/// A node, or with an empty name any node of a cluster.
#[derive(Clone)]
pub struct Addressee {
    pub name: String,
    /// The cluster's identity, which only nodes can read.
    pub cluster: String,
}

/// What stands for the identity of a cluster that gives only its id.
pub fn identity_of_id(cluster_id: &str) -> String {
    let digits = cluster_id.bytes().flat_map(|byte| [byte >> 4, byte & 15]);
    digits.filter_map(|digit| char::from_digit(digit.into(), 16)).collect()
}

impl crate::Cluster {
    /// The identity by which calls name this cluster.
    pub fn addressed_as(&self) -> String {
        if self.identity.is_empty() { identity_of_id(&self.id) } else { self.identity.clone() }
    }
}

impl Addressee {
    pub fn new(identity: &str, name: &str) -> Addressee {
        Addressee { name: name.into(), cluster: identity.into() }
    }

    /// Anything malformed stands for a node of no cluster.
    pub fn parse(header: &[u8]) -> Addressee {
        let text = String::from_utf8_lossy(header);
        let (name, cluster) = text.split_once('@').unwrap_or_default();
        Addressee { name: name.into(), cluster: cluster.to_ascii_lowercase() }
    }

    pub fn shares_cluster_with(&self, node: &Addressee) -> bool {
        self.cluster == node.cluster
    }

    pub fn includes(&self, node: &Addressee) -> bool {
        self.shares_cluster_with(node) && (self.name.is_empty() || self.name == node.name)
    }
}

impl fmt::Display for Addressee {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}@{}", self.name.escape_default(), self.cluster.escape_default())
    }
}
