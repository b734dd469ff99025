//! A rolling upgrade during the faults.
//!
//! The cluster begins in the format before this build's. Until a node has promised the new format, each of its
//! starts draws the old build or the new. An operator collects the promises and then raises the format. An old
//! build panics if it meets the new format. Every procedure's result depends on the format, so the oracle sees
//! a transaction that runs by the wrong one.

use std::{collections::BTreeSet, panic};

use lockstep_model::{Config, NodeId, codec::FORMAT_VERSION};

use crate::{
    MS, SECOND, Scenario, Seen,
    dice::Dice,
    world::{Event, World},
};

pub const OLD_FORMAT: u32 = FORMAT_VERSION - 1;

pub struct Upgrade {
    dice: Dice,
    runs_old_build: BTreeSet<NodeId>,
    has_promised: BTreeSet<NodeId>,
}

impl Upgrade {
    pub fn new(seed: u64) -> Upgrade {
        Upgrade {
            dice: Dice::new(seed.rotate_left(17)),
            runs_old_build: BTreeSet::new(),
            has_promised: BTreeSet::new(),
        }
    }
}

impl Scenario {
    pub(crate) fn upgrades(&self) -> bool {
        self.seed % 4 == 2
    }
}

impl World {
    /// The newest format of the build with which the node starts now.
    pub(crate) fn draw_build(&mut self, node: NodeId) -> u32 {
        let Upgrade { dice, runs_old_build, has_promised } = &mut self.upgrade;
        let was_old = runs_old_build.remove(&node);
        let may_be_old = self.scenario.upgrades()
            && self.scenario.settings.genesis.format == OLD_FORMAT
            && !has_promised.contains(&node);
        if may_be_old && !was_old && dice.percent(25) {
            runs_old_build.insert(node);
            return OLD_FORMAT;
        }
        FORMAT_VERSION
    }

    /// No operator asks a replaced machine for its promise. If it has the old build, it stops when it meets
    /// the new format, as it must. Any other panic is a failure.
    pub(crate) fn happen_without_promise_of_format(&mut self, node: NodeId, event: Event) {
        let Err(panic) = panic::catch_unwind(panic::AssertUnwindSafe(|| self.happen(event))) else {
            return;
        };
        match panic.downcast_ref::<String>() {
            Some(message) if message.ends_with("run a newer build") => self.kill(node, 0),
            _ => panic::resume_unwind(panic),
        }
    }

    /// Restarts one node of the old build, or else tries to finalise.
    pub(crate) fn go_on_upgrading(&mut self) {
        if self.config().format == FORMAT_VERSION {
            return self.tally.saw(Seen::UpgradeFinalised);
        }
        if self.healed {
            return;
        }
        let nodes = Vec::from_iter(self.scenario.topology.nodes());
        let running =
            Vec::from_iter(nodes.iter().copied().filter(|&it| self.machine(it).process.is_some()));
        if let Some(&old) = running.iter().find(|it| self.upgrade.runs_old_build.contains(it)) {
            self.kill(old, 50 * MS);
        } else {
            self.upgrade.has_promised.extend(running);
        }
        if self.upgrade.has_promised.len() == nodes.len() {
            let via = self.upgrade.dice.pick(&Vec::from_iter(self.scenario.topology.sequencers()));
            self.configure(via, |current| Config { format: FORMAT_VERSION, ..current.next() });
        }
        let gap_us = self.upgrade.dice.spread(100 * MS, 2 * SECOND);
        self.after(gap_us, Event::Upgrade);
    }
}

#[test]
fn a_replaced_machine_on_the_old_build_stops_when_it_meets_the_new_format() {
    let topology = lockstep_model::Topology { lanes: 1, partitions: 1 };
    let mut scenario = Scenario::calm(2, topology);
    scenario.settings.genesis.format = OLD_FORMAT;
    let mut world = World::new(scenario);
    let nodes = Vec::from_iter(topology.nodes());
    for &node in &nodes {
        while world.upgrade.runs_old_build.contains(&node) != (node == nodes[0]) {
            world.kill(node, MS);
            world.run_for(SECOND);
        }
    }
    world.upgrade.has_promised.extend(&nodes);
    world.demand_serving();
    // No peer hears of the replacement.
    world.replace_alive(nodes[0], nodes.clone(), 60 * SECOND);
    world.configure(nodes[1], |current| Config { format: FORMAT_VERSION, ..current.next() });
    world.demand("the old process stops", |world| world.replaced_running() == 0);
    world.settle();
    assert_eq!(world.config().format, FORMAT_VERSION);
}
