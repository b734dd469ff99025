//! Sends the replicas their slices and the watermarks, and covers for a replica that has stopped.

use lockstep_model::{
    Epoch, Event, NodeId, PartitionId, Zone,
    message::{Down, Order},
};

use super::{Dispatcher, FedPartition, release::watermarks_interval};
use crate::{context::Context, epochs::Chain};

impl Dispatcher {
    /// The replicas of a partition that subscribe here.
    pub fn subscribers(&self, partition: PartitionId) -> impl Iterator<Item = NodeId> {
        let subscribers =
            self.partitions.get(&partition).into_iter().flat_map(|fed| &fed.subscribers);
        subscribers.flatten().map(|subscriber| subscriber.node)
    }

    /// Drops the subscribers of other zones. A replica that is fed by nobody tries every dispatcher in turn,
    /// and would then get its whole replay three times. One that still needs this dispatcher asks again.
    pub fn forget_guests(&mut self, own: Zone) {
        for fed in self.partitions.values_mut() {
            [1, 2].into_iter().for_each(|steps| fed.subscribers[own.plus(steps).index()] = None);
        }
    }

    /// Sends what has been assembled. `head` is the newest epoch, if this sequencer is in touch.
    pub fn feed(
        &mut self,
        chain: &Chain,
        assembled: Epoch,
        head: Option<Epoch>,
        context: &mut Context,
    ) {
        self.ask_for_checkpoints(context);
        let send_watermarks = context.now >= self.next_watermarks;
        if send_watermarks {
            self.next_watermarks = context.now + watermarks_interval(context);
        }
        let newest = chain.get(assembled).filter(|_| send_watermarks);
        let timed =
            newest.filter(|record| chain.config_of(record).is_some_and(|it| it.backup.is_some()));
        for (&partition, fed) in &mut self.partitions {
            for envelope in &mut fed.subscribers {
                envelope.take_if(|subscriber| subscriber.has_lapsed(context));
                let Some(subscriber) = envelope else { continue };
                subscriber.feed(&fed.slice_buffer, chain, assembled, head, context);
                if context.routes.calm_rank() == Some(0)
                    && subscriber.is_late(context)
                    && let Some(epoch_leader) = chain.leader()
                    && context.strides.ask_to_hurry(context.now, &context.tuning.path)
                {
                    context.send(epoch_leader, Order::Hurry);
                }
                let is_awaited = subscriber.watermarks_moved_in < self.watermarks_moved_in
                    && self.lenders.has_one_from(subscriber.node);
                if send_watermarks || is_awaited {
                    subscriber.watermarks_moved_in = self.watermarks_moved_in;
                    context.send(subscriber.node, Down::Watermarks(self.watermarks.clone()));
                }
                if send_watermarks {
                    context.send(subscriber.node, Down::RoundTrip(context.measured_round_trip));
                }
                if let Some(record) = timed {
                    context.send(subscriber.node, Down::WallTime(record.epoch, record.wall_ms));
                }
            }
            if head.is_some() {
                fed.mirror_if_silent(partition, context);
            }
        }
    }
}

impl FedPartition {
    /// This sequencer's pipeline needs the partition's row sets. While no replica that is fed from
    /// here is making them in time, the other replicas are asked for a copy of theirs.
    pub(super) fn mirror_if_silent(&mut self, partition: PartitionId, context: &mut Context) {
        let base = self.slice_buffer.base();
        // While all three replicas replay, their copies would only triple the traffic.
        let all_replay = context.down.contains(&partition)
            && self.subscribers.iter().flatten().any(|it| it.is_replaying(context));
        if all_replay || self.subscribers.iter().flatten().any(|it| it.is_working(base, context)) {
            return;
        }
        let (now, interval) = (context.now, context.tuning.sequencer.status.heartbeat_interval);
        if self.mirrored_at.is_none_or(|at| context.is_due(at + interval)) {
            let had_lapsed = self.mirrored_at.is_none_or(|at| now - at > context.tuning.path.lease);
            context.counters.add(Event::Mirrored, usize::from(had_lapsed));
            self.mirrored_at = Some(now);
            for zone in [1, 2].map(|steps| context.me.zone().plus(steps)) {
                context.send(NodeId::Replica(partition, zone), Down::Mirror);
            }
        }
    }
}
