//! Sends the replicas their slices and the watermarks.

use lockstep_model::{Epoch, NodeId, PartitionId, Time, Zone, message::Down};

use super::{Dispatcher, release::watermarks_interval};
use crate::{context::Context, epochs::Chain};

impl Dispatcher {
    /// The replicas of a partition that subscribe here, and whether each gets its inputs at once.
    pub fn subscribers(
        &self,
        partition: PartitionId,
        now: Time,
    ) -> impl Iterator<Item = (NodeId, bool)> {
        self.partitions.get(&partition).into_iter().flat_map(move |fed| {
            fed.subscribers.iter().flatten().map(move |it| {
                (it.node, fed.hedge.is_active(it.node.zone()) || now < it.prompt_until)
            })
        })
    }

    /// Has a replica that subscribes here told of every epoch, for a little longer than it takes to ask for a floor again.
    pub fn expect_reads(&mut self, replica: NodeId, is_prompt: bool, context: &Context) {
        if let NodeId::Replica(partition, zone) = replica
            && let Some(fed) = self.partitions.get_mut(&partition)
            && let Some(subscriber) = &mut fed.subscribers[zone.index()]
        {
            subscriber.has_readers_until =
                context.now + 2 * context.tuning.reads.max_floor_interval;
            if is_prompt {
                (subscriber.prompt_until, self.prompt_until) =
                    (subscriber.has_readers_until, subscriber.has_readers_until);
            }
        }
    }

    pub fn is_prompt(&self, now: Time) -> bool {
        now < self.prompt_until
    }

    /// Whether a replica needs slices that are gone. It can be told so only once all epochs are assembled.
    pub fn has_stranded(&self) -> bool {
        self.has_stranded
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
        self.settle_disputes(context);
        self.pass_on_digests(context);
        // Most of a follower's turns are for its logs. Its replicas wait for the next batch, and so can their chores.
        let (released, now) = (context.trail.released(), context.now);
        if context.trail.is_trailing()
            && self.settled.is_some_and(|(epoch, until)| epoch == released && now < until)
        {
            return context.wake_by(self.settled.map_or(now, |it| it.1));
        }
        let wake = std::mem::replace(
            &mut context.wake,
            now + context.tuning.sequencer.status.heartbeat_interval,
        );
        let send_watermarks = context.now >= self.next_watermarks;
        if send_watermarks {
            self.next_watermarks = context.now + watermarks_interval(context);
        }
        let newest = chain.get(assembled).filter(|_| send_watermarks);
        let timed =
            newest.filter(|record| chain.config_of(record).is_some_and(|it| it.backup.is_some()));
        self.has_stranded = false;
        let hedged = self.partitions.values().filter(|fed| fed.hedge.has_sibling()).count();
        let is_overloaded = hedged > (self.partitions.len() / 4).max(1);
        let zones = context.routes.nearest(context.now, &context.tuning.sequencer.status);
        for (&partition, fed) in &mut self.partitions {
            fed.choose_active(
                partition,
                fed.ledger.rank(zones, context.now),
                (head.is_some(), is_overloaded),
                context,
            );
            for envelope in &mut fed.subscribers {
                envelope.take_if(|subscriber| subscriber.has_lapsed(context));
                let Some(subscriber) = envelope else { continue };
                self.has_stranded |= subscriber.is_stranded(fed.slice_buffer.base());
                let is_active = fed.hedge.is_active(subscriber.node.zone());
                subscriber.feed(&fed.slice_buffer, chain, assembled, head, is_active, context);
                if subscriber.was_just_told(context) {
                    context.send(subscriber.node, Down::Vouched(self.vouching.through));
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
        }
        self.settled = (assembled == released).then_some((released, context.wake));
        context.wake_by(wake);
    }
}
