//! The value of [`NODE_HEADER`](crate::NODE_HEADER): `NAME@ID`, with the cluster's id in hex.

use std::fmt;

/// A node, or with an empty name any node of a cluster.
#[derive(Clone)]
pub struct Addressee {
    pub name: String,
    cluster: String,
}

impl Addressee {
    pub fn new(cluster_id: &str, name: &str) -> Addressee {
        let cluster = cluster_id.bytes().map(|byte| format!("{byte:02x}")).collect();
        Addressee { name: name.into(), cluster }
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

    /// How a node names itself in its response. A caller needs no token for that, so it learns no id.
    pub fn shown_to(mut self, wanted: &Addressee) -> Addressee {
        if !wanted.shares_cluster_with(&self) {
            self.cluster.clear();
        }
        self
    }
}

impl fmt::Display for Addressee {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}@{}", self.name.escape_default(), self.cluster)
    }
}
