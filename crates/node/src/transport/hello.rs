//! The first frame in each direction of a connection. It keeps out whoever would compute a
//! different state from the same messages, or was meant for someone else.

use lockstep_membership::founding::Founding;
use lockstep_model::{
    NodeId, Topology,
    codec::{self, FORMAT_VERSION},
};
use serde::{Deserialize, Serialize};

use lockstep_platform::{ClusterFile, membership::Greeting};

pub const MAX_BYTES: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    /// First, so that any version can read it.
    version: u32,
    cluster: String,
    topology: Topology,
    request_ttl_s: u64,
    pub from: NodeId,
    to: NodeId,
    /// What the sender's cluster file pins.
    pub founding: Option<Founding>,
    /// False while the sender's folder is empty.
    pub has_charter: bool,
    /// `None` until the sender's folder has joined a cluster or claimed a name.
    pub greeting: Option<Greeting>,
    /// Whether the dialler only wants to know who is at this address.
    pub is_probe: bool,
}

impl Hello {
    /// What `me` would say to itself.
    pub fn new(cluster: &ClusterFile, me: NodeId) -> Hello {
        Hello {
            version: FORMAT_VERSION,
            cluster: cluster.id.clone(),
            topology: cluster.topology(),
            request_ttl_s: cluster.settings().request_ttl.as_secs(),
            from: me,
            to: me,
            founding: None,
            has_charter: false,
            greeting: None,
            is_probe: false,
        }
    }

    pub fn addressed_to(&self, to: NodeId, greeting: Option<Greeting>, is_probe: bool) -> Hello {
        Hello { to, greeting, is_probe, ..self.clone() }
    }

    /// The hello in `payload`, or why this node will not talk to its sender.
    pub fn check(&self, payload: &[u8]) -> Result<Hello, String> {
        let stranger = |_| "it is not a Lockstep node".to_string();
        let version: u32 = codec::decode(payload).map_err(stranger)?;
        if version != self.version {
            return Err(format!("it has format version {version}, and this node {}", self.version));
        }
        let hello: Hello = codec::decode(payload).map_err(stranger)?;
        let Hello { ref cluster, topology, request_ttl_s, from, to, .. } = hello;
        if *cluster != self.cluster {
            Err(format!("it is {from} of another cluster, {cluster:?}"))
        } else if (topology, request_ttl_s) != (self.topology, self.request_ttl_s) {
            Err(format!("the cluster file of {from} has other partitions, lanes or request_ttl_s"))
        } else if to != self.from {
            Err(format!("{from} expects {to} at this address: compare the cluster files"))
        } else if from == to
            || !topology.contains(from)
            || hello.greeting.iter().any(|it| it.name != from)
        {
            Err(format!("it claims to be {from}"))
        } else {
            Ok(hello)
        }
    }
}
