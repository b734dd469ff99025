//! Writes the slices of a partition that cannot checkpoint again at the head of the log.

use lockstep_model::{Epoch, Event, PartitionId, log::LaneEntry, quota, slice::Slice};

use super::{Dispatcher, FedPartition};
use crate::{context::Context, epochs::Chain, lane::Lane};

impl Dispatcher {
    /// Writes the next entry of a copy-forward, if this sequencer leads and a partition needs one.
    /// No earlier copy-forward may be missing from the slice buffer: see
    /// `Assembler::has_recovered_skipped`.
    pub(super) fn copy_forward(
        &mut self,
        lane: &mut Lane,
        assembled: Epoch,
        chain: &Chain,
        context: &mut Context,
    ) {
        let term = lane.group.term();
        let released = self.pass.as_ref().map(|pass| self.released_by(pass.partition));
        self.pass.take_if(|pass| pass.term != term || released >= Some(pass.through));
        if !lane.group.is_leader() {
            return;
        }
        if self.pass.is_none() && self.has_all_slices() {
            self.pass = self.laggard(assembled, chain, context).map(|partition| {
                let fed = &self.partitions[&partition];
                assert!(
                    fed.slice_buffer.base() <= self.watermarks[partition.index()].through,
                    "a copy-forward would lack slices that partition {partition} still needs"
                );
                fed.slice_buffer.start_pass(partition, assembled, term)
            });
        }
        // A pass frees nothing until it is complete, so it goes on only while the rest of it fits.
        // Otherwise the log stays untrimmed, and requests are refused, until the partition is back.
        let max_bytes = context.settings.memory.max_copied_log_bytes();
        let room = max_bytes.saturating_sub(lane.group.log().bytes());
        let pass = self.pass.as_mut().filter(|pass| pass.bytes_left() <= room);
        if let Some(copy_forward) = pass.and_then(|pass| pass.next_entry(context)) {
            context.counters.count(Event::CopiedForward);
            lane.append(&LaneEntry::CopyForward(copy_forward), context);
        }
    }

    /// The partition whose slices up to `assembled` should be copied forward, if any.
    pub(super) fn laggard(
        &self,
        assembled: Epoch,
        chain: &Chain,
        context: &Context,
    ) -> Option<PartitionId> {
        let windows = context.tuning.sequencer.dispatch.copy_forward_after_windows;
        let overdue = assembled.back(windows * context.settings.replay_epochs);
        let partition = self.partitions.keys().copied().min_by_key(|&it| self.released_by(it))?;
        let released = self.released_by(partition);
        // A pass that releases nothing would count as finished at once, and start again in every turn.
        // One that a stand-in began before it had assembled what is needed would have to be made again.
        let is_of_use = released < assembled && assembled >= context.reclaims.of_logs().needed;
        let is_due =
            released < overdue || (is_of_use && self.is_worth_copying(partition, chain, context));
        is_due.then_some(partition)
    }

    /// Whether a log needs to drop what a partition has no checkpoint for. A large backlog is copied at
    /// once only if no checkpoint is expected, since that would come sooner.
    /// If none comes, it is copied after the usual number of windows, but by the clock, since a cluster with
    /// a full log cuts few epochs. Once it has no room for epochs, that clock stands still too.
    fn is_worth_copying(&self, partition: PartitionId, chain: &Chain, context: &Context) -> bool {
        let (released, settings) = (self.released_by(partition), &context.settings);
        let windows = context.tuning.sequencer.dispatch.copy_forward_after_windows;
        let usual_wait = settings.epoch_interval.mul_f64((windows * settings.replay_epochs) as f64);
        let is_overdue = context.must_spare_epochs()
            || chain.get(released).is_some_and(|it| it.time + usual_wait < chain.head().time);
        let needed = context.reclaims.of_logs().needed;
        let is_stalled = |id: PartitionId| {
            self.partitions[&id].reports.stored_through(&self.watermarks[id.index()]) < needed
        };
        let stalled = self.partitions.iter().filter(|&(&id, _)| is_stalled(id));
        let backlog = stalled.map(|(_, fed)| fed.slice_buffer.bytes());
        // Beyond a stuck ward a copy frees nothing, and could take the room for the ward's own.
        released < context.ward_stuck_at.map_or(needed, |stuck| stuck.min(needed))
            && is_stalled(partition)
            && (is_overdue
                || self.expects_no_checkpoint(partition, context)
                || backlog.sum::<usize>() <= max_copied_bytes(context))
    }

    /// Whether the partition is unavailable, or has not stored its last copy and two of its replicas are silent. The death
    /// of an idle partition goes unnoticed for a second, in which the log could lose the room for the next copy.
    fn expects_no_checkpoint(&self, partition: PartitionId, context: &Context) -> bool {
        let is_copied = self.released_by(partition) > self.watermarks[partition.index()].through;
        context.unavailable.contains(&partition)
            || (is_copied && self.partitions[&partition].reports.is_losing_majority(context))
    }

    /// What the log will hold in copies once the slices of all unavailable partitions have been copied
    /// again. Those after the truncation point have no earlier copy to count.
    pub fn peak_copy_bytes(&self, truncation_point: Epoch, context: &Context) -> usize {
        let stalled = context.unavailable.iter().filter_map(|it| self.partitions.get(it));
        let peaks = stalled.map(|FedPartition { slice_buffer, .. }| {
            let uncopied: usize = slice_buffer.since(truncation_point).map(Slice::bytes).sum();
            2 * slice_buffer.bytes() - uncopied
        });
        peaks.sum()
    }

    /// While it copies a large backlog forward: the last epoch that this will release.
    pub fn copying_through(&self, context: &Context) -> Option<Epoch> {
        let pass = self.pass.as_ref().filter(|_| self.slice_bytes() > max_copied_bytes(context));
        pass.map(|pass| pass.through)
    }

    /// For a stand-in, which can throttle nobody and needs slices only to copy them forward. Empties
    /// the largest buffers until the rest fit. The log still has what they held, and is not released
    /// until a watermark has passed that.
    pub fn drop_slices_beyond(&mut self, room: usize) {
        while self.slice_bytes() > room {
            let largest = self.partitions.values_mut().max_by_key(|fed| fed.slice_buffer.bytes());
            let fed = largest.expect("some partition has slices");
            fed.slice_buffer.trim(self.assembled);
            (fed.dropped, self.pass) = (self.assembled, None);
        }
    }

    /// How far the watermark of each of this lane's partitions has come.
    pub fn stored_through(&self) -> Vec<Epoch> {
        self.partitions.keys().map(|it| self.watermarks[it.index()].through).collect()
    }

    /// For a stand-in that begins again, with its [`Dispatcher::stored_through`]. The log has slices
    /// before the watermarks that pass them, and they would take the room of those that are needed.
    pub fn drop_slices_through(&mut self, stored: &[Epoch]) {
        for (fed, &through) in self.partitions.values_mut().zip(stored) {
            fed.slice_buffer.trim(through);
            fed.dropped = through;
        }
    }

    /// Whether no slice that is still needed has been [dropped](Dispatcher::drop_slices_beyond).
    pub fn has_all_slices(&self) -> bool {
        self.partitions.iter().all(|(id, fed)| fed.dropped <= self.watermarks[id.index()].through)
    }
}

/// The backlog that can be copied forward again and again, and leave requests nearly all their room.
pub(super) fn max_copied_bytes(context: &Context) -> usize {
    quota(context.settings.memory.log_bytes, 0) / 3
}
