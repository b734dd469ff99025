//! Simulates the [gossip](lockstep_membership::gossip) of the table of tokens, apart from the
//! cores.
//!
//! Sequencers commit new tables while messages are lost, repeated and delayed, the network splits,
//! and nodes restart from a stored table that may be old. No process may ever go back to an older
//! version. Then the commits end, but the last split and some loss remain for good. Every node must
//! come to hold the newest version on its own side, and be confirmed if it can reach a sequencer.
//!
//! Then the split heals, and some nodes restart from false tables that claim any version at all.
//! Sequencers read the catalog, and commit more. Every node must come to hold the catalog's table.

use std::collections::BTreeMap;

use bytes::Bytes;
use lockstep_membership::{
    copy::{Claims, TableCopy, Versioned},
    gossip::Gossip,
};
use lockstep_model::{
    NodeId, Time, Topology,
    codec::{self, Malformed},
    message::Tokens,
    tuning::{GossipTuning, Tuning},
};

use crate::{MS, Micros, SECOND, Scenario, Seen, Tally, dice::Dice};

const STEP_US: Micros = 20 * MS;
const STORM_US: Micros = 4 * SECOND;
/// Two sequencers that are alone on their side ask each other only once in each rotation.
const TIMEOUT_US: Micros = 600 * SECOND;

/// How long a correction may take, and how often a sequencer reads the catalog meanwhile.
const CORRECTION_US: Micros = 60 * SECOND;
const REFRESH_US: Micros = 2 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Table {
    version: u64,
    is_false: bool,
}

impl Table {
    fn committed(version: u64) -> Table {
        Table { version, is_false: false }
    }
}

impl Versioned for Table {
    type Error = Malformed;

    fn version(&self) -> u64 {
        self.version
    }

    fn encode(&self) -> Bytes {
        codec::encode(&(self.version, self.is_false))
    }

    fn decode(bytes: &[u8]) -> Result<Table, Malformed> {
        codec::decode(bytes).map(|(version, is_false)| Table { version, is_false })
    }

    /// The worst case: nothing but the catalog gives a false table away.
    fn revives(&self, _: &Table) -> bool {
        false
    }
}

struct Node {
    gossip: Gossip,
    held: TableCopy<Table>,
    /// A read of the catalog: when its answer arrives, the claims before it, and the answer.
    reading: Option<(Micros, Claims, Table)>,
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
    topology.nodes().for_each(|name| cluster.start(name, Table::committed(0), 0));

    let (names, sequencers) =
        (Vec::from_iter(topology.nodes()), Vec::from_iter(topology.sequencers()));
    let mut committed = 0;
    while cluster.now < STORM_US {
        let Cluster { dice, nodes, .. } = &mut cluster;
        match dice.between(0, 49) {
            0..=3 => {
                committed += 1;
                nodes
                    .get_mut(&dice.pick(&sequencers))
                    .expect("a node")
                    .held
                    .adopt(Table::committed(committed));
            }
            4..=7 => {
                let name = dice.pick(&names);
                let Node { held, side, .. } = &nodes[&name];
                let (stored, side) = (dice.between(0, held.stamp().version), *side);
                cluster.start(name, Table::committed(stored), side);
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
    cluster.overrule_false_tables(committed, tally);
}

impl Cluster {
    fn overrule_false_tables(&mut self, mut committed: u64, tally: &mut Tally) {
        let names = Vec::from_iter(self.topology.nodes());
        let sequencers = Vec::from_iter(self.topology.sequencers());
        self.nodes.values_mut().for_each(|node| node.side = 0);
        let calm_at = self.now + STORM_US;
        let is_wrong = |node: &Node, committed| **node.held.table() != Table::committed(committed);
        while self.now < calm_at || self.nodes.values().any(|node| is_wrong(node, committed)) {
            assert!(self.now < calm_at + CORRECTION_US, "a false table of tokens survived");
            match self.dice.between(0, 49) {
                0 if self.now < calm_at => {
                    let near = self.dice.between(0, committed + 3);
                    let version = self.dice.pick(&[near, committed, u64::MAX]);
                    let name = self.dice.pick(&names);
                    self.start(name, Table { version, is_false: true }, 0);
                }
                1..=2 if self.now < calm_at => {
                    committed += 1;
                    let author = self.nodes.get_mut(&self.dice.pick(&sequencers)).expect("a node");
                    author.held.adopt(Table::committed(committed));
                }
                _ => {}
            }
            for name in &sequencers {
                let Node { held, reading, .. } = self.nodes.get_mut(name).expect("a node");
                if let Some((_, claims, truth)) = reading.take_if(|(due, ..)| *due <= self.now) {
                    let before = **held.table();
                    held.judge(claims, truth);
                    check_change(*name, before, **held.table());
                } else if reading.is_none() && self.dice.between(1, REFRESH_US / STEP_US) == 1 {
                    let due = self.now + self.dice.spread(MS, SECOND);
                    *reading = Some((due, held.take_claims(), Table::committed(committed)));
                }
            }
            self.step(tally);
        }
    }

    fn start(&mut self, name: NodeId, stored: Table, side: u64) {
        let gossip = Gossip::new(name, self.topology, self.tuning, self.dice.any());
        self.nodes.insert(name, Node { gossip, held: TableCopy::new(stored), reading: None, side });
    }

    fn step(&mut self, tally: &mut Tally) {
        let Cluster { dice, now, nodes, in_flight, .. } = self;
        *now += STEP_US;
        for (_, from, to, message) in in_flight.extract_if(.., |(arrival, ..)| arrival <= now) {
            if nodes[&from].side != nodes[&to].side {
                continue;
            }
            let Node { gossip, held, .. } = nodes.get_mut(&to).expect("a node");
            let before = **held.table();
            gossip.hear(from, message, held).expect("a node encoded it");
            check_change(to, before, **held.table());
            if before != **held.table() {
                tally.saw(Seen::TokensAdopted);
            }
        }
        for (&from, node) in nodes {
            let spoken = node.gossip.speak(Time { micros: *now }, node.held.stamp());
            for (to, message) in spoken.into_iter().chain(node.held.take_verdicts()) {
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
            reached
                .any(|other| other.held.stamp() != node.held.stamp() || !node.gossip.is_confirmed())
        };
        self.topology.nodes().find(lags)
    }
}

fn check_change(name: NodeId, before: Table, after: Table) {
    let is_in_order = before.is_false || after.version >= before.version;
    assert!(is_in_order, "{name} went from version {} to {}", before.version, after.version);
}
