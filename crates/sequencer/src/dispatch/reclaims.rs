//! What the keepers of data have lately asked of the partitions: see [`Reclaim`].
//!
//! Each sequencer sends all the others a reclaim for its own log, which concerns every
//! partition, and those for its slices and for the sent logs of the replicas that it feeds. A reclaim
//! counts only for as long as it is repeated.

use std::collections::BTreeMap;

use lockstep_model::{
    NodeId, PartitionId, Reclaim, Time, message::Reclaims, tuning::DispatchTuning,
};

/// The latest that each of some nodes has asked for, and when.
#[derive(Default)]
pub struct HeardReclaims(BTreeMap<NodeId, (Reclaims, Time)>);

impl HeardReclaims {
    pub fn hear(&mut self, from: NodeId, reclaims: Reclaims, now: Time) {
        self.0.insert(from, (reclaims, now));
    }

    pub fn forget_old(&mut self, now: Time, tuning: &DispatchTuning) {
        self.0.retain(|_, (_, at)| now - *at < tuning.reclaim_lifetime);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_one_from(&self, node: NodeId) -> bool {
        self.0.contains_key(&node)
    }

    /// What the logs ask of every partition.
    pub fn of_logs(&self) -> Reclaim {
        self.0.values().fold(Reclaim::default(), |all, (reclaims, _)| all.and(reclaims.log))
    }

    /// All that is asked of one partition.
    pub fn of(&self, partition: PartitionId) -> Reclaim {
        let each = self.0.values().filter_map(|(reclaims, _)| reclaims.partitions.get(&partition));
        each.fold(self.of_logs(), |all, &reclaim| all.and(reclaim))
    }

    pub fn by_partition(&self) -> impl Iterator<Item = (PartitionId, Reclaim)> {
        let each = self.0.values().flat_map(|(reclaims, _)| &reclaims.partitions);
        each.map(|(&partition, &reclaim)| (partition, reclaim))
    }
}
