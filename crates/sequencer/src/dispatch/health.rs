//! What a dispatcher says of its partitions in a status broadcast.

use lockstep_model::{
    PartitionId,
    message::{DepositRoom, HealthIssue},
    quota,
};

use super::{Dispatcher, FedPartition, Subscriber, copy_forward::max_copied_bytes};
use crate::context::Context;

impl Dispatcher {
    /// The smallest share for tasks of the replicas that subscribe here.
    pub fn task_share_bytes(&self) -> Option<usize> {
        let subscribers = self.partitions.values().flat_map(|fed| &fed.subscribers).flatten();
        subscribers.map(|subscriber| subscriber.task_share_bytes).min()
    }

    /// The partitions of which no replica that works subscribes here. One that talks is given as long
    /// as a silent one.
    pub fn unheard(&self, context: &Context) -> Vec<PartitionId> {
        let timeout = context.tuning.sequencer.dispatch.subscription_timeout;
        let unheard = self.partitions.iter().filter(|(_, fed)| {
            let is_idle = context.now - fed.admitted.1 > timeout;
            let mut subscribers = fed.subscribers.iter().flatten();
            subscribers.all(|it| is_idle && it.is_hung(&fed.slice_buffer, context))
        });
        unheard.map(|(&partition, _)| partition).collect()
    }

    /// Each partition that is in ill health, going by the replicas that subscribe here, or whose
    /// slices have used their quota. Those that cannot checkpoint get less: if they stay so, all their
    /// slices must be [copied forward](Dispatcher::is_worth_copying).
    pub fn health_issues(&self, context: &Context) -> Vec<(PartitionId, HealthIssue)> {
        let ((room, min_quota), total) = (self.room_for_slices(context), self.slice_bytes());
        let is_stalled = |fed: &FedPartition| !fed.reports.has_majority(context);
        let stalled = self.partitions.values().filter(|fed| is_stalled(fed));
        let stalled_bytes: usize = stalled.map(|fed| fed.slice_buffer.bytes()).sum();
        let troubled = self.partitions.iter().filter_map(|(&partition, fed)| {
            let health_issues =
                fed.subscribers.iter().flatten().map(|subscriber| subscriber.health_issue(context));
            let (issue, bytes) =
                (HealthIssue::of_partition(health_issues), fed.slice_buffer.bytes());
            let is_full = bytes > quota(room, total - bytes).max(min_quota)
                || (is_stalled(fed) && stalled_bytes > max_copied_bytes(context) / 4 * 3);
            if is_full && !issue.as_ref().is_some_and(HealthIssue::stops_all) {
                return Some((partition, HealthIssue::Behind));
            }
            Some((partition, issue?))
        });
        troubled.collect()
    }

    /// The deposits for which the slices of partitions that are down leave room. Those into known keys
    /// add to the slices only when a spell has ended, or while there is none.
    pub fn room_for_deposits(
        &self,
        is_down: impl Fn(PartitionId) -> bool,
        context: &Context,
    ) -> DepositRoom {
        let down = self.partitions.iter().filter(|&(&partition, _)| is_down(partition));
        let bytes: usize = down.map(|(_, fed)| fed.slice_buffer.bytes()).sum();
        let share = context.settings.memory.log_bytes;
        if bytes < share / context.tuning.sequencer.dispatch.deposits_divisor {
            DepositRoom::AnyKeys
        } else if bytes < quota(share, 0) {
            DepositRoom::KnownKeys
        } else {
            DepositRoom::None
        }
    }

    /// Whether some replica has slices that it has not acknowledged, or has reported an issue.
    pub fn needs_watching(&self) -> bool {
        self.partitions
            .values()
            .flat_map(|fed| &fed.subscribers)
            .flatten()
            .any(Subscriber::needs_watching)
    }
}
