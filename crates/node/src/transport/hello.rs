//! The first frame in each direction of a connection. It keeps out whoever would compute a
//! different state from the same messages, or was meant for someone else.

use std::sync::Arc;

use lockstep_membership::founding::Founding;
use lockstep_model::{
    NodeId, Topology,
    codec::{self, FORMATS},
    era::MAX_LANES,
    standby::MAX_PARTITIONS,
};
use lockstep_storage::FormatStamp;
use serde::{Deserialize, Deserializer, Serialize};

use lockstep_platform::{ClusterFile, membership::Greeting};

use crate::Invitation;

pub const MAX_BYTES: usize = 1024;
/// Builds that speak this format take a join's claim only for an [application](lockstep_membership::joining).
const APPLICATIONS_FORMAT: u32 = 18;

#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    /// The newest and the oldest format that the sender speaks. They come first, so that any version can
    /// read them. A later one may add fields only at the end, which this one ignores.
    formats: (u32, u32),
    cluster: String,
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
    /// See [`Meeting`](lockstep_membership::dial_back::Meeting). Earlier releases ignore it. It is sent only if it is true,
    /// which must end if another field is added behind it.
    #[serde(deserialize_with = "false_if_absent", skip_serializing_if = "std::ops::Not::not")]
    pub is_claim_unconfirmed: bool,
    /// A node no longer speaks the formats before the one that its folder has promised.
    #[serde(skip)]
    pub stamp: Option<Arc<FormatStamp>>,
    #[serde(skip)]
    pub invitation: Invitation,
}

fn false_if_absent<'de, From: Deserializer<'de>>(from: From) -> Result<bool, From::Error> {
    Ok(bool::deserialize(from).unwrap_or(false))
}

impl Hello {
    /// What `me` would say to itself.
    pub fn new(cluster: &ClusterFile, me: NodeId) -> Hello {
        Hello {
            formats: (*FORMATS.end(), *FORMATS.start()),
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
            stamp: None,
            invitation: Invitation::default(),
        }
    }

    /// Makes a node of 0.2.0 refuse this hello before it has read the claim.
    pub fn exclude_credulous_builds(&mut self) {
        self.formats.1 = self.formats.1.max(APPLICATIONS_FORMAT);
    }

    pub fn addressed_to(&self, to: NodeId, greeting: Option<Greeting>, is_probe: bool) -> Hello {
        Hello { formats: self.spoken(), to, greeting, is_probe, ..self.clone() }
    }

    fn spoken(&self) -> (u32, u32) {
        (self.formats.0, self.stamp.as_ref().map_or(self.formats.1, |it| it.get().newest))
    }

    /// The hello in `payload`, or why this node will not talk to its sender.
    pub fn check(&self, payload: &[u8]) -> Result<Hello, String> {
        let stranger = |_| "it is not a Lockstep node".to_string();
        let (newest, oldest): (u32, u32) = codec::decode(payload).map_err(stranger)?;
        let (own_newest, own_oldest) = self.spoken();
        if newest < own_oldest || oldest > own_newest {
            return Err(format!("it has format version {newest}, and this node {own_newest}"));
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
fn a_later_build_is_accepted_as_long_as_it_speaks_one_of_this_builds_formats() {
    let topology = Topology { partitions: 1, lanes: 1 };
    let [me, peer] = [0, 1].map(|index| topology.nodes().nth(index).unwrap());
    let hello = |from, to, formats| Hello {
        formats,
        cluster: "c".into(),
        topology,
        request_ttl_s: 1,
        from,
        greeting: None,
        is_probe: false,
        is_claim_unconfirmed: false,
        stamp: None,
        invitation: Invitation::default(),
        to,
        founding: None,
        has_charter: false,
        era: 0,
        awaits_lane: false,
    };
    let accepts = |formats| {
        let with_new_field = codec::encode(&(hello(peer, me, formats), "new"));
        hello(me, me, (21, 20)).check(&with_new_field).is_ok()
    };
    assert_eq!(
        [(19, 18), (20, 19), (21, 20), (22, 21), (23, 22)].map(accepts),
        [false, true, true, true, false]
    );
}
