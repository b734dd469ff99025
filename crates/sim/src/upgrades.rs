//! A rolling upgrade during the faults.
//!
//! The cluster begins in the format before this build's. Until a node has promised the new format, each of its
//! starts draws the old build or the new. An operator collects the promises and then raises the format. An old
//! build panics if it meets the new format. Every procedure's result depends on the format, so the oracle sees
//! a transaction that runs by the wrong one.

use std::collections::BTreeSet;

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
