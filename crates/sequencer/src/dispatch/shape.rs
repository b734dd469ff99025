//! Which partitions a dispatcher knows: those that the configuration of its last epoch lists, active or on
//! [standby](lockstep_model::standby).
//!
//! A partition that joins needs only the slices after that epoch, since its replicas begin from a later state. So
//! that epoch is its first watermark, and stays in the log until another has been written.

use lockstep_model::{Epoch, PartitionId, message::Watermark};

use super::{Dispatcher, FedPartition, Reports, SliceBuffer};
use crate::{assemble::Assembled, context::Context};

impl Dispatcher {
    #[inline]
    pub(super) fn follow_partitions(&mut self, assembled: &Assembled, context: &Context) {
        // The first differs from what is known only after a skip.
        for (partitions, joined_in) in
            assembled.partitions.into_iter().zip([None, Some(assembled.epoch)])
        {
            if usize::from(partitions) != self.watermarks.len() {
                self.resize(partitions, joined_in, context);
            }
        }
    }

    /// Without `joined_in`, the log holds any watermarks that the added partitions have had.
    pub(super) fn resize(&mut self, partitions: u16, joined_in: Option<Epoch>, context: &Context) {
        self.partitions.retain(|partition, _| partition.0 < partitions);
        self.pass.take_if(|pass| pass.partition.0 >= partitions);
        let genesis = context.settings.genesis.epoch;
        let added = (self.watermarks.len() as u16..partitions).map(PartitionId);
        for partition in added.filter(|&it| context.placement.dispatcher_of(it) == self.lane) {
            let fed = FedPartition {
                slice_buffer: SliceBuffer::after(joined_in.unwrap_or(self.skipped.max(genesis))),
                reports: Reports::new(context.now),
                judged_in: joined_in.map_or(genesis, |epoch| epoch.back(1)),
                dropped: Epoch(0),
                subscribers: Default::default(),
                admitted: (Epoch(0), context.now),
                hedge: Default::default(),
                ledger: Default::default(),
                proxy: Default::default(),
            };
            self.partitions.insert(partition, fed);
        }
        let first = Watermark { through: joined_in.unwrap_or(genesis), open: Vec::new() };
        self.watermarks.resize(partitions.into(), first);
        // This voids the watermarks of an earlier partition with the same number.
        let superseded = joined_in.and_then(|epoch| epoch.0.checked_sub(2)).map(Epoch);
        self.superseded.resize(partitions.into(), superseded);
    }
}
