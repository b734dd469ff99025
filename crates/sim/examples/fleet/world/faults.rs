//! Machines that are paused, lose power, or are killed and start again.

use std::sync::Arc;

use lockstep_consensus::registrar::Records;
use lockstep_model::{
    NodeId, PartitionId, Time,
    store::{LogId, StateStore, StoredLog},
};

use super::{Event, World};
use crate::{
    cores::Core,
    load::Wallets,
    machine::NEVER,
    options::{Options, Victim},
};

/// How long a process takes to read its logs, or its checkpoint.
const SEQUENCER_START_US: f64 = 600e3;
const REPLICA_START_US: f64 = 200e3;

/// What outlives a node's process. A run without a restart stores nothing, which saves time and memory.
pub struct Folder {
    pub logs: [StoredLog; LogId::ALL.len()],
    pub records: Records,
    pub store: Arc<dyn StateStore>,
}

impl Folder {
    pub fn of_founder(options: &Options) -> Folder {
        let store = match options.restart {
            Some(_) => lockstep_sim::store_in_memory(),
            None => Arc::new(Wallets::default()),
        };
        let logs = LogId::ALL.map(|_| StoredLog::of_founder());
        Folder { logs, records: Records::default(), store }
    }
}

impl World {
    pub(super) fn fail(&mut self, victim: Victim) {
        let leader = *self.clients.leaders.last().expect("there is a lane");
        let epoch_leader = self.epoch_leader().expect("an epoch leader, when the fault is due");
        let zone_of = |node: usize| (node % 3..self.machines.len()).step_by(3).collect();
        let failed = match victim {
            Victim::Leader => vec![leader],
            Victim::Follower => vec![leader / 3 * 3 + (leader + 1) % 3],
            Victim::Replica => {
                let partition = PartitionId(self.topology.lanes - 1);
                let replica = NodeId::Replica(partition, self.nodes[leader].id.zone());
                vec![self.machine_of(self.index_of(replica))]
            }
            Victim::EpochLeader => vec![epoch_leader],
            Victim::Zone => zone_of(epoch_leader),
            Victim::LeadersZone => zone_of(leader),
        };
        if self.options.verbose {
            self.at(self.now, Event::Watch(30));
        }
        let until = self.options.pause.map_or(NEVER, |seconds| self.now + seconds * 1e6);
        failed.iter().for_each(|&machine| self.machines[machine].away = self.now..until);
        let Some(seconds) = self.options.restart else { return };
        for index in 0..self.nodes.len() {
            if failed.contains(&self.machine_of(index)) {
                self.nodes[index].is_down = true;
                let is_sequencer = self.sequencers().contains(&index);
                let start_us = if is_sequencer { SEQUENCER_START_US } else { REPLICA_START_US };
                self.at(self.now + seconds * 1e6 + start_us, Event::Restart(index));
            }
        }
    }

    pub(super) fn restart(&mut self, index: usize) {
        let (now, machine) = (self.time(), self.machine_of(index));
        let away = &mut self.machines[machine].away;
        away.end = away.end.min(self.now);
        self.arrivals.retain(|_, at| *at < NEVER);
        let node = &mut self.nodes[index];
        self.tally.counters_of_the_dead.merge(&node.core.counters(now));
        if self.options.empty {
            let founder = Folder::of_founder(&self.options);
            node.folder = Folder { logs: Default::default(), ..founder };
        }
        let start = (self.rng.u64(..), Time { micros: self.now as u64 });
        node.core =
            Core::new(node.id, self.topology, &self.options.settings(), &node.folder, start);
        node.inbox.clear();
        (node.is_down, node.due_at, node.sleeps_until) = (false, self.now, NEVER);
        let thread = node.thread;
        // Its neighbours on the thread may still be down.
        for &other in &self.threads[thread].nodes {
            if self.nodes[other].is_down {
                self.nodes[other].due_at = NEVER;
            }
        }
        self.wake_by(thread, self.now);
        if self.sequencers().contains(&index) {
            self.clients.reconnect(index, self.now);
        }
    }
}
