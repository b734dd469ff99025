//! An operator who [changes the lanes](lockstep_model::era), and the restart of every node that follows.
//!
//! The oracle knows nothing of eras, so whatever one loses or repeats shows in the usual checks. Here all nodes restart
//! at one moment. How the news spreads is the server's business, and the program's tests cover it.

use lockstep_consensus::registrar::{Records, groups_of};
use lockstep_model::{
    Config, NodeId, Zone,
    era::{Era, LaneChange, LaneStage},
    message::Watermark,
    store::{Promises, StateStore},
};

use crate::{
    MS, SECOND, Seen, machine::Machine, network::Network, witness::Witnessed, world::World,
};

impl World {
    /// Runs until the lanes are paused for a change to so many.
    pub fn pause_lanes(&mut self, lanes: u16) {
        let lane_change = Some(LaneChange { lanes, stage: LaneStage::Paused });
        self.demand("the lanes are paused", |world| {
            let via = world.dice.pick(&Vec::from_iter(world.scenario.topology.sequencers()));
            world.configure(via, |current| Config { lane_change, ..current.next() });
            world.config().is_paused()
        });
    }

    /// Runs until the pause has ended, and says whether a new era has begun.
    pub fn end_pause(&mut self) -> bool {
        self.demand("the pause has ended", |it| {
            it.config().lane_stage() != Some(LaneStage::Paused)
        });
        let Some(era) = Era::after(self.log_history.head()) else { return false };
        let old = self.scenario.topology;
        old.nodes().for_each(|node| self.crash(node, MS));
        self.forget_nodes_events();

        let (topology, genesis) =
            (era.topology(), self.scenario.settings.genesis.clone().in_era(Some(&era)));
        self.scenario.topology.lanes = topology.lanes;
        let new = topology.sequencers().map(Machine::new);
        let former = Vec::from_iter(self.machines.splice(..old.sequencers().count(), new));
        for Machine { id, identity, .. } in former.into_iter().filter(|it| topology.contains(it.id))
        {
            self.machine_mut(id).log_disk.durable.found_as(identity.incarnation());
            self.machine_mut(id).identity = identity;
        }
        for node in topology.sequencers() {
            if self.dice.percent(80) {
                self.machine_mut(node).promised = Promises::of_founder();
            }
        }
        self.network = Network::new(self.machines.len(), &self.scenario, &mut self.streams);
        (self.epoch_members, self.era) = (topology.epoch_members(), Some(era));
        self.replaced.clear();
        self.watermarks.fill(Watermark { through: genesis.epoch, open: Vec::new() });
        self.log_history.begin_era(topology, &genesis);
        self.oracle.run_epoch(self.log_history.head(), &Default::default());
        self.placement = self.config().placement.clone();
        for node in self.registrars() {
            self.machine_mut(node).records =
                Records::default().declared_complete(&groups_of(topology));
        }
        for node in self.scenario.topology.nodes() {
            let down_us = self.machine(node).down_until.saturating_sub(self.now);
            let delay_us = down_us + self.dice.spread(1, 100 * MS);
            self.after(delay_us, crate::world::Event::Start(node));
        }
        self.tally.saw(Seen::EraBegun);
        true
    }

    /// Replicas of one zone crash around the pause, and some come back too late for it.
    pub(crate) fn change_lanes_at_random(&mut self) {
        let (lanes, zone) = (self.dice.between(1, 4) as u16, self.dice.pick(&Zone::ALL));
        self.healed = false;
        for node in self.scenario.topology.replicas().filter(|it: &NodeId| it.zone() == zone) {
            if self.dice.percent(50) {
                let down_us = self.dice.spread(MS, 4 * SECOND);
                self.crash(node, down_us);
            }
        }
        self.healed = true;
        // A change to as many lanes would be an upgrade.
        self.pause_lanes(if lanes == self.scenario.topology.lanes { lanes % 4 + 1 } else { lanes });
        if let Some(leader) = self.epoch_leader().filter(|_| self.dice.percent(50)) {
            self.crash(leader, MS);
        }
        if self.end_pause() && self.scenario.seed % 20 == 3 {
            self.hand_stores_over();
        }
        self.settle();
    }

    /// Leaves each store as an upgrade does: without loans, or marked as a mixture if it has missed the pause.
    fn hand_stores_over(&mut self) {
        let genesis = self.scenario.settings.genesis.clone().in_era(self.era.as_ref());
        for node in self.scenario.topology.replicas() {
            let store = Witnessed::<dyn StateStore>(self.machine(node).state_disk.clone());
            _ = lockstep_executor::settled::settle(&store, &genesis);
        }
    }
}
