//! The first frame in each direction of a connection. It keeps out whoever would compute a
//! different state from the same messages, or was meant for someone else.

use bytes::Bytes;
use lockstep_membership::founding::Founding;
use lockstep_model::{
    NodeId, Topology,
    codec::{self, FORMAT_VERSION, PREVIOUS_FORMATS},
    era::MAX_LANES,
    standby::MAX_PARTITIONS,
};
use serde::{Deserialize, Serialize};

use lockstep_platform::{ClusterFile, membership::Greeting};

pub const MAX_BYTES: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    /// The sender's format, and the oldest whose nodes should reply. The fields up to `is_probe` are
    /// [frozen](super::farewell), for as long as there is no greeting.
    formats: (u32, u32),
    pub cluster: String,
    topology: Topology,
    request_ttl_s: u64,
    pub from: NodeId,
    to: NodeId,
    /// What the sender's cluster file pins.
    pub founding: Option<Founding>,
    /// False while the sender's folder is empty.
    pub has_charter: bool,
    pub era: u32,
    /// Whether the sender is a sequencer that is ready to found its lane in the next era.
    pub awaits_lane: bool,
    /// `None` until the sender's folder has joined a cluster or claimed a name.
    pub greeting: Option<Greeting>,
    /// Whether the dialler only wants to know who is at this address.
    pub is_probe: bool,
    /// See [`Meeting`](lockstep_membership::dial_back::Meeting).
    pub is_claim_unconfirmed: bool,
    /// For [farewells](super::farewell::Farewell::era).
    #[serde(skip)]
    pub farewell_era: Bytes,
}

impl Hello {
    /// What `me` would say to itself.
    pub fn new(cluster: &ClusterFile, me: NodeId) -> Hello {
        Hello {
            formats: (FORMAT_VERSION, FORMAT_VERSION),
            cluster: cluster.id.clone(),
            topology: cluster.founding_topology(),
            request_ttl_s: cluster.settings().request_ttl.as_secs(),
            from: me,
            to: me,
            founding: None,
            has_charter: false,
            era: cluster.era_number(),
            awaits_lane: false,
            greeting: None,
            is_probe: false,
            is_claim_unconfirmed: false,
            farewell_era: Bytes::new(),
        }
    }

    pub fn addressed_to(&self, to: NodeId, greeting: Option<Greeting>, is_probe: bool) -> Hello {
        let is_empty = !self.has_charter && greeting.is_none();
        let oldest = if is_empty { PREVIOUS_FORMATS.start } else { FORMAT_VERSION };
        Hello { formats: (FORMAT_VERSION, oldest), to, greeting, is_probe, ..self.clone() }
    }

    /// The hello in `payload`, or why this node will not talk to its sender.
    pub fn check(&self, payload: &[u8]) -> Result<Hello, String> {
        let stranger = |_| "it is not a Lockstep node".to_string();
        let (newest, oldest): (u32, u32) = codec::decode(payload).map_err(stranger)?;
        if !(oldest..=newest).contains(&FORMAT_VERSION) {
            return Err(format!("it has format version {newest}, and this node {FORMAT_VERSION}"));
        }
        let hello: Hello = codec::decode(payload).map_err(stranger)?;
        let Hello { ref cluster, topology, request_ttl_s, from, to, .. } = hello;
        if *cluster != self.cluster {
            Err(format!("it is {from} of another cluster, {cluster:?}"))
        } else if (topology, request_ttl_s) != (self.topology, self.request_ttl_s) {
            Err(format!("the cluster file of {from} has other partitions, lanes or request_ttl_s"))
        } else if to != self.from {
            Err(format!("{from} expects {to} at this address: compare the cluster files"))
        } else if from == to && !hello.is_probe
            || !(Topology { partitions: topology.partitions.max(MAX_PARTITIONS), lanes: MAX_LANES })
                .contains(from)
            || hello.greeting.iter().any(|it| it.name != from)
        {
            Err(format!("it claims to be {from}"))
        } else {
            Ok(hello)
        }
    }
}

#[test]
fn a_later_build_is_answered_only_if_it_asks_for_this_format() {
    let cluster = ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7000).unwrap();
    let [me, peer] = [0, 1].map(|index| cluster.nodes[index].name);
    let accepts = |(newest, oldest): (i32, i32)| {
        let [newest, oldest] = [newest, oldest].map(|it| FORMAT_VERSION.saturating_add_signed(it));
        let hello = Hello { formats: (newest, oldest), to: me, ..Hello::new(&cluster, peer) };
        Hello::new(&cluster, me).check(&codec::encode(&(hello, "a new field"))).is_ok()
    };
    assert_eq!(
        [(-1, -1), (0, -1), (0, 0), (1, 0), (1, 1)].map(accepts),
        [false, true, true, true, false]
    );
}
