//! Simulates the [gossip](lockstep_membership::gossip) of the table of tokens, apart from the
//! cores.
//!
//! Sequencers commit new tables while messages are lost, repeated and delayed, the network splits,
//! and nodes restart from a stored table that may be old. No process may ever go back to an older
//! version. Then the commits end, but the last split and some loss remain for good. Every node must
//! come to hold the newest version on its own side, and be confirmed if it can reach a sequencer.

use std::{array::TryFromSliceError, collections::BTreeMap};

use bytes::Bytes;
use lockstep_membership::gossip::{Gossip, Versioned};
use lockstep_model::{
    NodeId, Time, Topology,
    message::Tokens,
    tuning::{GossipTuning, Tuning},
};

use crate::{MS, Micros, SECOND, Scenario, Seen, Tally, dice::Dice};

const STEP_US: Micros = 20 * MS;
const STORM_US: Micros = 4 * SECOND;
/// Two sequencers that are alone on their side ask each other only once in each rotation.
const TIMEOUT_US: Micros = 600 * SECOND;

struct Table(u64);

impl Versioned for Table {
    type Error = TryFromSliceError;

    fn version(&self) -> u64 {
        self.0
    }

    fn encode(&self) -> Bytes {
        Bytes::copy_from_slice(&self.0.to_le_bytes())
    }

    fn decode(bytes: &[u8]) -> Result<Table, TryFromSliceError> {
        Ok(Table(u64::from_le_bytes(bytes.try_into()?)))
    }
}

struct Node {
    gossip: Gossip,
    held: Table,
    /// Messages pass only between nodes on the same side of the split.
    side: u64,
}

struct Cluster {
    topology: Topology,
    tuning: GossipTuning,
    dice: Dice,
    now: Micros,
    nodes: BTreeMap<NodeId, Node>,
    /// Each with its time of arrival, its sender and its receiver.
    in_flight: Vec<(Micros, NodeId, NodeId, Tokens)>,
    lost_percent: u64,
}

/// # Panics
/// If a version goes down, or a side does not converge.
pub(crate) fn play(scenario: &Scenario, tally: &mut Tally) {
    let (topology, mut dice) = (scenario.topology, Dice::new(scenario.seed));
    let tuning = Tuning::derive(&scenario.settings).expect("the cores have started").gossip;
    let (lost_percent, nodes, in_flight) = (dice.between(0, 50), BTreeMap::new(), Vec::new());
    let mut cluster = Cluster { topology, tuning, dice, now: 0, nodes, in_flight, lost_percent };
    topology.nodes().for_each(|name| cluster.start(name, 0, 0));

    let (names, sequencers) =
        (Vec::from_iter(topology.nodes()), Vec::from_iter(topology.sequencers()));
    let mut committed = 0;
    while cluster.now < STORM_US {
        let Cluster { dice, nodes, .. } = &mut cluster;
        match dice.between(0, 49) {
            0..=3 => {
                committed += 1;
                nodes.get_mut(&dice.pick(&sequencers)).expect("a node").held = Table(committed);
            }
            4..=7 => {
                let name = dice.pick(&names);
                let Node { held, side, .. } = &nodes[&name];
                let (stored, side) = (dice.between(0, held.0), *side);
                cluster.start(name, stored, side);
            }
            8 => {
                let last_side = dice.between(0, 2);
                nodes.values_mut().for_each(|node| node.side = dice.between(0, last_side));
            }
            _ => {}
        }
        cluster.step(tally);
    }

    cluster.lost_percent = cluster.lost_percent.min(10);
    while let Some(name) = cluster.laggard() {
        assert!(cluster.now < TIMEOUT_US, "{name} never got the newest table of tokens");
        cluster.step(tally);
    }
}

impl Cluster {
    fn start(&mut self, name: NodeId, stored: u64, side: u64) {
        let gossip = Gossip::new(name, self.topology, self.tuning, self.dice.any());
        self.nodes.insert(name, Node { gossip, held: Table(stored), side });
    }

    fn step(&mut self, tally: &mut Tally) {
        let Cluster { dice, now, nodes, in_flight, .. } = self;
        *now += STEP_US;
        for (_, from, to, message) in in_flight.extract_if(.., |(arrival, ..)| arrival <= now) {
            if nodes[&from].side != nodes[&to].side {
                continue;
            }
            let Node { gossip, held, .. } = nodes.get_mut(&to).expect("a node");
            if let Some(table) = gossip.hear(from, message, held).expect("a node encoded it") {
                assert!(table.0 > held.0, "{to} went from version {} to {}", held.0, table.0);
                *held = table;
                tally.saw(Seen::TokensAdopted);
            }
        }
        for (&from, node) in nodes {
            for (to, message) in node.gossip.speak(Time { micros: *now }, node.held.0) {
                let copies = match dice.percent(self.lost_percent) {
                    true => 0,
                    false => 1 + u64::from(dice.percent(5)),
                };
                for _ in 0..copies {
                    in_flight.push((*now + dice.spread(MS, SECOND), from, to, message.clone()));
                }
            }
        }
    }

    /// A node that can reach a sequencer, yet is unconfirmed or holds another version than it.
    fn laggard(&self) -> Option<NodeId> {
        let lags = |name: &NodeId| {
            let is_neighbour = |other: &NodeId| match (*name, *other) {
                (NodeId::Replica(partition, _), NodeId::Sequencer(lane, _)) => {
                    lane == self.topology.dispatcher_of(partition)
                }
                _ => name != other,
            };
            let node = &self.nodes[name];
            let neighbours = self.topology.sequencers().filter(is_neighbour);
            let mut reached =
                neighbours.map(|it| &self.nodes[&it]).filter(|it| it.side == node.side);
            reached.any(|other| other.held.0 != node.held.0 || !node.gossip.is_confirmed())
        };
        self.topology.nodes().find(lags)
    }
}
