//! Declares the stretches of change logs that the backup needs and will never get.
//!
//! Any key may have been written in such a gap, so all partitions then take new bases. That is dear, and a partition
//! that joins has no log from before either. So a stretch is a gap only if the partition was active in it.

use std::ops::Range;

use anyhow::Result;
use lockstep_executor::query::Standing;
use lockstep_model::{Epoch, LogTime, PartitionId};

use super::Upload;
use crate::{
    inventory::{Cause, FIRST, Inventory, Survey},
    names::Gap,
};

impl Upload {
    /// Whether a restore may need this partition's log in these epochs. `None` until partition 0 has told of them.
    pub(super) async fn is_needed(&self, epochs: Range<Epoch>) -> Result<Option<bool>> {
        let mut inventory = Inventory::load(self.objects.clone()).await?;
        let oldest = inventory.bases.first().filter(|oldest| oldest.epoch.next() < epochs.end);
        let Some(&oldest) = oldest else { return Ok(Some(false)) };
        // For its shape.
        inventory.open(oldest).await?;
        let hosting = inventory.shapes.hosting(epochs.start.max(oldest.epoch.next())..epochs.end);
        let was_active = hosting.iter().any(|(partition, _)| *partition == self.setup.partition);
        let is_known = inventory.through(FIRST).epoch >= epochs.end;
        Ok((was_active || is_known).then_some(was_active))
    }

    pub(super) async fn declare(
        &self,
        partition: PartitionId,
        epochs: Range<Epoch>,
        time: LogTime,
    ) -> Result<()> {
        let Range { start: from, end: to } = epochs;
        tracing::warn!(
            "the backup lacks epochs {from} to {to} of partition {partition}, and needs new bases"
        );
        self.objects.put_bytes(&Gap { partition, from, to, time }.path(), Default::default()).await
    }

    /// Speaks for the partitions that were removed before they had uploaded all. `standing` is older than the survey.
    pub(super) async fn declare_for_removed(
        &self,
        inventory: &Inventory,
        survey: &Survey,
        standing: &Standing,
    ) -> Result<()> {
        let on_standby = standing.active_partitions..standing.unremoved_partitions;
        for hole in survey.holes.iter().filter(|hole| matches!(hole.cause, Cause::Pending)) {
            let mut hosts =
                inventory.shapes.at(hole.epochs.end).into_iter().flat_map(|it| it.hosts());
            if hole.epochs.end <= standing.admitted.min(inventory.through(FIRST).epoch)
                && !hosts.any(|host| host == hole.partition)
                && !on_standby.contains(&hole.partition.0)
            {
                let time = inventory.log_time_by(hole.epochs.start.back(1));
                self.declare(hole.partition, hole.epochs.clone(), time).await?;
            }
        }
        Ok(())
    }
}
