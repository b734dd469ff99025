//! Turns the replicas' checkpoints into watermarks in the log, and asks for checkpoints that are needed.

use std::time::Duration;

use lockstep_model::{
    Epoch, Event, NodeId, PartitionId, Reclaim, Zone,
    log::{LaneEntry, Watermarks},
    message::{Down, Reclaims, Watermark},
    store::EntryId,
};

use super::{Dispatcher, FedPartition};
use crate::{assemble::Assembler, context::Context, epochs::Chain, lane::Lane};

impl Dispatcher {
    /// Writes the watermarks and copy-forwards that let the log be trimmed, if this sequencer
    /// leads.
    pub fn release_log(
        &mut self,
        lane: &mut Lane,
        assembler: &Assembler,
        chain: &Chain,
        context: &mut Context,
    ) {
        // A copy-forward replaces the ones before it, so it must not be written from slice buffers
        // that still lack the slices of an earlier one.
        if assembler.has_recovered_skipped(chain) {
            let record = chain.get(assembler.done()).expect("it has just been assembled");
            self.propose_watermarks(lane, record.cuts[context.lane.index()].entry, context);
            self.copy_forward(lane, assembler.done(), chain, context);
        }
    }

    /// Whether some replica's reports of its checkpoint have stopped coming here directly.
    pub fn misses_reports(&self, context: &Context) -> bool {
        let misses =
            |fed: &FedPartition| Zone::ALL.iter().any(|&it| fed.reports.misses(it, context));
        self.partitions.values().any(misses)
    }

    /// Takes in a replica's report of its checkpoint, which another sequencer has passed on.
    pub fn overhear(
        &mut self,
        (partition, zone): (PartitionId, Zone),
        watermark: Watermark,
        durable: bool,
        context: &Context,
    ) {
        if let Some(fed) = self.partitions.get_mut(&partition) {
            fed.reports.overhear(zone, watermark, durable, context);
        }
    }

    /// What this sequencer asks for its slices, and its replicas for their sent logs.
    pub fn reclaims(&mut self, context: &Context) -> Reclaims {
        self.lenders.forget_old(context.now, &context.tuning.sequencer.dispatch);
        let buffers = Vec::from_iter(self.partitions.values().map(|fed| &fed.slice_buffer));
        let sizes = Vec::from_iter(buffers.iter().map(|buffer| buffer.bytes()));
        let horizon = |pile: usize, kept| buffers[pile].horizon(kept);
        let for_slices = Reclaim::for_piles(&sizes, self.room_for_slices(context), horizon);
        let mut reclaims = Reclaims::default();
        reclaims.add(self.partitions.keys().copied().zip(for_slices));
        reclaims.add(self.lenders.by_partition());
        reclaims
    }

    /// The room that the partitions share as tenants would, and the least quota. An eighth of the
    /// share is divided evenly, so that a partition that keeps up is never throttled for the others.
    pub(super) fn room_for_slices(&self, context: &Context) -> (usize, usize) {
        let share = context.settings.memory.log_bytes;
        (share, share / 8 / self.partitions.len().max(1))
    }

    /// Every sequencer of the lane asks, since any may be cut off from a replica.
    pub(super) fn ask_for_checkpoints(&mut self, context: &mut Context) {
        if context.reclaims.is_empty() || !context.is_due(self.next_checkpoint_request) {
            return;
        }
        self.next_checkpoint_request = context.now + context.settings.report_interval;
        for (&partition, fed) in &self.partitions {
            let wanted = context.reclaims.of(partition).wanted;
            for zone in Vec::from_iter(fed.reports.behind(wanted, context)) {
                context.send(NodeId::Replica(partition, zone), Down::WantCheckpoint(wanted));
            }
        }
    }

    /// Writes new watermarks to the log, if this sequencer leads. The epochs that it has assembled
    /// cover its lane's entries up to `covered`.
    fn propose_watermarks(&mut self, lane: &mut Lane, covered: EntryId, context: &mut Context) {
        let (term, (last, next)) = (lane.group.term(), self.proposed_watermarks);
        // Once epochs cover an entry of this term, they cover all that earlier leaders wrote. They
        // must also cover this leader's own last watermarks, or the new ones would be void.
        let knows_all = covered.term == term && (last.term != term || last.index <= covered.index);
        // Even a full log takes watermarks, so there they keep to the usual interval.
        let is_urgent = !context.reclaims.is_empty() && !lane.is_full(context);
        if !lane.group.is_leader()
            || !knows_all
            || self.partitions.is_empty()
            || !context.is_due(if is_urgent { next.min(self.next_judgement) } else { next })
        {
            return;
        }
        self.next_judgement = context.now + context.settings.report_interval;
        let watermarks = self.partitions.iter_mut().map(|(&partition, fed)| {
            let (current, reclaims) = (&self.watermarks[partition.index()], &context.reclaims);
            let needed = [Epoch(0), reclaims.of_logs().needed, reclaims.of(partition).needed];
            let [patient, for_logs, for_all] = needed.map(|needed| {
                let allowed = fed.reports.watermark(current, needed, context);
                allowed.map_or(current.clone(), |new| new.union(current))
            });
            // A replica that trails by two thirds of a log is more than a moment behind.
            let watermark = match fed.reports.overdue(current, context) {
                Some(overdue) => for_all.intersection(&overdue).union(&for_logs),
                None => for_all,
            };
            context.counters.add(Event::GaveWay, usize::from(watermark != patient));
            assert!(
                watermark.includes(current),
                "{watermark:?} would take back some of {current:?}"
            );
            (partition, watermark)
        });
        let watermarks: Vec<_> = watermarks.collect();
        let mut moved = watermarks.iter().filter(|(id, new)| *new != self.watermarks[id.index()]);
        // The newest watermarks stay in the log, so they must be written again for it to be trimmed.
        let wanted = context.reclaims.of_logs().wanted;
        let holds_log = self.partitions.values().any(|fed| fed.judged_in < wanted);
        // Each entry causes an epoch, and the checkpoints that follow would move the watermarks again.
        let is_needed = if context.must_spare_epochs() {
            moved.any(|(id, _)| {
                !self.watermarks[id.index()].covers_through(context.reclaims.of(*id).wanted)
            })
        } else {
            context.now >= next || moved.next().is_some()
        };
        if !is_needed && !holds_log {
            self.proposed_watermarks.1 = next.max(self.next_judgement);
            return;
        }
        let by_partition =
            watermarks.into_iter().map(|(id, new)| (id, new, self.partitions[&id].judged_in));
        let watermarks =
            Watermarks { judged_in: self.assembled, by_partition: by_partition.collect() };
        lane.append(&LaneEntry::Watermarks(watermarks), context);
        self.proposed_watermarks =
            (lane.group.log().last(), context.now + watermarks_interval(context));
    }

    /// Takes in watermarks, of any lane, that an epoch holds.
    ///
    /// A lane and its deputies may all be writing, and each watermark must rest on the one before. So
    /// of those that rest on the same, only the first counts. A loser voids nothing that rests on the
    /// winner, or two slow writers could void each other for ever. A sequencer that has skipped some
    /// of the time since an entry was judged cannot tell if it is the first, and takes it for void. But
    /// the log then holds a later one that counts.
    pub(super) fn apply_watermarks(
        &mut self,
        epoch: Epoch,
        watermarks: Watermarks,
        context: &mut Context,
    ) {
        let Watermarks { judged_in, by_partition } = watermarks;
        for (partition, watermark, rests_on) in by_partition {
            let Some(superseded) = self.superseded.get_mut(partition.index()) else { continue };
            let is_first = *superseded < Some(rests_on);
            *superseded = Some(rests_on).max(*superseded);
            if !is_first || judged_in < self.skipped {
                context.counters.count(Event::StaleWatermarkIgnored);
                continue;
            }
            let current = &self.watermarks[partition.index()];
            assert!(watermark.includes(current), "{watermark:?} takes back some of {current:?}");
            if let Some(fed) = self.partitions.get_mut(&partition) {
                fed.slice_buffer.trim(watermark.through);
                fed.judged_in = judged_in;
            }
            if watermark != self.watermarks[partition.index()] {
                self.watermarks[partition.index()] = watermark;
                self.watermarks_moved_in = epoch;
            }
        }
    }

    /// The epoch up to which this lane's partitions can do without the log. The newest watermarks
    /// stay in the log for a sequencer that restarts, with the epochs that show that they count.
    pub fn releasable(&self, assembled: Epoch) -> Epoch {
        let partitions = self.partitions.iter();
        let released = partitions.map(|(&id, fed)| self.released_by(id).min(fed.judged_in));
        released.min().unwrap_or(assembled)
    }

    /// No partition of the cluster needs the slices up to this epoch.
    pub fn oldest_watermark(&self) -> Epoch {
        self.watermarks.iter().map(|it| it.through).min().expect("there is a partition")
    }

    pub(super) fn released_by(&self, partition: PartitionId) -> Epoch {
        self.watermarks[partition.index()]
            .through
            .max(self.partitions[&partition].slice_buffer.copied_forward())
    }
}

pub(super) fn watermarks_interval(context: &Context) -> Duration {
    context.tuning.sequencer.dispatch.watermarks_interval.min(context.settings.checkpoint_interval)
}
