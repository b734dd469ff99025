//! How partitions join and retire.
//!
//! The *active* partitions are numbered from 0. Only they own slots and host transactions. The next numbers may be on
//! *standby*: those partitions are fed changes to the catalog and the configuration, and nothing else.
//!
//! ```text
//!          operator          epoch leader         operator            epoch leader          operator
//! (none) -----------> Joining -----------> active ---------> Retiring ------------> Drained ---------> (none)
//! ```
//!
//! A joining partition has no rows, so its state is the catalog and the configuration at some epoch. Each of its
//! replicas takes that *seed* from partition 0. An operator may also remove a partition that is still joining.
//!
//! A number can be used again. A store from its earlier use is then just an old disk, whose slices are gone.
//!
//! Invariant: the partitions on standby are either all joining, or none is.

use serde::{Deserialize, Serialize};

use crate::{BadChange, Config, LaneId, NodeId, PartitionId, Topology, era::LaneStage};

pub const MAX_PARTITIONS: u16 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standby {
    pub stage: Stage,
    /// The version of the configuration with which the partition went on standby.
    pub since: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Until all three of its replicas serve.
    Joining,
    /// Until it has finished its transactions, and no other partition can need its row sets again.
    Retiring,
    Drained,
}

impl Config {
    /// The active partitions together with those on standby.
    pub fn topology(&self) -> Topology {
        let active = self.placement.topology();
        Topology { partitions: active.partitions + self.standby.len() as u16, ..active }
    }

    pub fn fed_by(&self, lane: LaneId) -> impl Iterator<Item = PartitionId> + use<> {
        self.topology().fed_by(lane)
    }

    pub fn standby_of(&self, partition: PartitionId) -> Option<Standby> {
        let place = partition.0.checked_sub(self.placement.topology().partitions)?;
        self.standby.get(usize::from(place)).copied()
    }

    pub fn is_joining(&self, partition: PartitionId) -> bool {
        self.standby_of(partition).is_some_and(|it| it.stage == Stage::Joining)
    }

    /// Whether a resize is waiting for the node, so that a machine may join under its name.
    pub fn is_adding(&self, node: NodeId) -> bool {
        match node {
            NodeId::Replica(partition, _) => self.is_joining(partition),
            NodeId::Sequencer(lane, _) => self.lane_change.is_some_and(|it| {
                it.stage == LaneStage::Preparing
                    && (self.topology().lanes..it.lanes).contains(&lane.0)
            }),
        }
    }

    pub fn joining_nodes(&self) -> impl Iterator<Item = NodeId> {
        let lanes = self.lane_change.map_or(0, |it| it.lanes);
        Topology { lanes, ..self.topology() }.nodes().filter(|&it| self.is_adding(it))
    }
}

/// These edit a configuration that is the [next](Config::next) version already.
impl Config {
    pub fn add_partition(&mut self) {
        self.standby.push(Standby { stage: Stage::Joining, since: self.version });
    }

    /// Retires the last active partition.
    pub fn retire_partition(&mut self) {
        self.placement = self.placement.with_partitions(self.placement.topology().partitions - 1);
        self.standby.insert(0, Standby { stage: Stage::Retiring, since: self.version });
    }

    /// Removes the last partition on standby.
    pub fn remove_partition(&mut self) {
        self.standby.pop();
    }

    /// Activates the first joining partition, or calls a retiring one drained. Only the epoch leader may do that.
    pub fn advance_partition(&mut self, partition: PartitionId) {
        let active = self.placement.topology().partitions;
        if !self.is_joining(partition) {
            self.standby[usize::from(partition.0 - active)].stage = Stage::Drained;
        } else if partition.0 == active {
            self.placement = self.placement.with_partitions(active + 1);
            self.standby.remove(0);
        }
    }

    /// An operator may only add, retire and remove partitions.
    pub(crate) fn check_partitions(&self, next: &Config) -> Result<(), BadChange> {
        let refuse = |message| Err(BadChange::Resize(message));
        let is_joining = |standby: &Standby| standby.stage == Stage::Joining;
        let mut expected = self.next();
        let [from, to] = [self, next].map(|it| it.placement.topology().partitions);
        for retired in (to..from).rev().map(PartitionId) {
            let is_in_move = next.moves.active.iter().any(|it| it.involves(retired));
            if retired.0 == 0 || is_in_move || self.placement.owners().contains(&retired) {
                return refuse("a partition can retire only once all its slots have moved away");
            }
            expected.retire_partition();
        }
        while expected.standby.len() > next.standby.len() {
            if expected.standby.pop().is_some_and(|it| it.stage == Stage::Retiring) {
                return refuse("a retiring partition can be removed only once it has drained");
            }
        }
        while expected.standby.len() < next.standby.len() {
            if expected.topology().partitions >= MAX_PARTITIONS {
                return refuse("a cluster can grow to 1,024 partitions at most");
            }
            expected.add_partition();
        }
        if expected.standby.iter().any(is_joining) && !expected.standby.iter().all(is_joining) {
            return refuse("partitions cannot join while others retire: finish one resize first");
        }
        let is_expected =
            (&expected.placement, &expected.standby) == (&next.placement, &next.standby);
        is_expected.then_some(()).ok_or(BadChange::Placement)
    }
}
