//! The largest idempotency records that the copies in flight could leave.
//!
//! A replica reports a used-up quota of records only afterwards, so this is how far a tenant can
//! overshoot it. A flow may have a quarter of the partition's share in flight. A tenant can have many
//! hot flows, so those share one window, by the formula of [`quota`].

use lockstep_model::{HashMap, PartitionId, Tenant, message::Flow, quota};

#[derive(Default)]
pub struct UnreportedRecords {
    by_flow: HashMap<(PartitionId, Flow), usize>,
    of_hot_flows: HashMap<(PartitionId, Tenant), usize>,
}

impl UnreportedRecords {
    #[inline]
    pub fn is_full(&self, partition: PartitionId, flow: Flow, share: usize) -> bool {
        let Some(&held) = self.by_flow.get(&(partition, flow)) else { return false };
        let others = flow.hot.map_or(0, |_| self.of_hot_flows[&(partition, flow.tenant)] - held);
        // Alone, a flow's quota is three fifths of the window.
        held > quota(share / 4 * 5 / 3, others)
    }

    #[inline]
    pub fn add(&mut self, partition: PartitionId, flow: Flow, bytes: usize) {
        *self.by_flow.entry((partition, flow)).or_default() += bytes;
        if flow.hot.is_some() {
            *self.of_hot_flows.entry((partition, flow.tenant)).or_default() += bytes;
        }
    }

    #[inline]
    pub fn remove(&mut self, partition: PartitionId, flow: Flow, bytes: usize) {
        *self.by_flow.get_mut(&(partition, flow)).expect("it was added") -= bytes;
        if flow.hot.is_some() {
            *self.of_hot_flows.get_mut(&(partition, flow.tenant)).expect("it was added") -= bytes;
        }
    }

    pub fn forget_idle(&mut self) {
        self.by_flow.retain(|_, held| *held > 0);
        self.of_hot_flows.retain(|_, held| *held > 0);
    }

    pub fn is_empty(&self) -> bool {
        self.by_flow.is_empty()
    }
}
