//! Declares the stretches of change logs that the backup needs and will never get.
//!
//! Any key may have been written in such a gap, so all partitions then take new bases. That is dear, and a partition
//! that joins has no log from before either. So a stretch is a gap only if the partition was active in it.

use std::ops::Range;

use anyhow::Result;
use lockstep_model::{Epoch, LogTime, PartitionId};

use super::Upload;
use crate::{
    inventory::{FIRST, Inventory},
    names::Gap,
};

impl Upload {
    /// Whether a restore may need this partition's log in these epochs. `None` until partition 0 has told of them.
    pub(super) async fn is_needed(&self, epochs: Range<Epoch>) -> Result<Option<bool>> {
        let mut inventory = Inventory::load(self.objects.clone()).await?;
        if inventory.bases.first().is_none_or(|oldest| oldest.epoch.next() >= epochs.end) {
            return Ok(Some(false));
        }
        let is_known = inventory.through(FIRST).epoch >= epochs.end;
        let was_active =
            stretches(&mut inventory, epochs).await?.iter().any(|it| it.0 == self.setup.partition);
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
        self.objects
            .put_bytes(&Gap { partition, from, to, time }.path(), Default::default())
            .await?;
        self.survey.set(None);
        Ok(())
    }

    /// Speaks for the partitions that were removed before they had uploaded all. Says whether that is final.
    pub(super) async fn declare_for_removed(&self) -> Result<bool> {
        let mut inventory = Inventory::load(self.objects.clone()).await?;
        let (standing, now) = (self.standing.get(), inventory.through(FIRST).epoch);
        let mut is_final = true;
        for (partition, epochs) in stretches(&mut inventory, Epoch(0)..now).await? {
            let is_declared = |gap: &Gap| gap.partition == partition && gap.to >= epochs.end;
            let reached = inventory.through(partition).epoch;
            if epochs.end == now || reached >= epochs.end || inventory.gaps.iter().any(is_declared)
            {
                continue;
            } else if (standing.active_partitions..standing.unremoved_partitions)
                .contains(&partition.0)
            {
                is_final = false;
            } else {
                self.declare(partition, reached.max(epochs.start)..epochs.end, standing.time)
                    .await?;
            }
        }
        Ok(is_final)
    }
}

/// In which of these epochs after the oldest base each partition was active.
async fn stretches(
    inventory: &mut Inventory,
    epochs: Range<Epoch>,
) -> Result<Vec<(PartitionId, Range<Epoch>)>> {
    let Some(&oldest) = inventory.bases.first() else { return Ok(Vec::new()) };
    let shape = inventory.open(oldest).await?.shape.clone();
    inventory.shapes.0.insert(oldest.epoch, shape);
    Ok(inventory.shapes.hosting(epochs.start.max(oldest.epoch.next())..epochs.end))
}
