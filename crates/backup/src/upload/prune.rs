//! Deletes what no restore within the retention needs.
//!
//! The *horizon* is the epoch of the newest base that is older than the retention. Every later epoch is restored from
//! the horizon's bases or from later ones. So the other bases can go, and the segments before the oldest that stays.
//!
//! Invariant: nothing is deleted unless the horizon itself can be restored. A backup that has stopped keeps its end.

use anyhow::Result;
use lockstep_model::{Epoch, Position};

use super::{Job, Upload};
use crate::{
    inventory::{FIRST, Inventory, Unrestorable},
    names::{self, BaseName, Gap},
};

const SEGMENTS_AT_A_TIME: usize = 1000;

impl Upload {
    pub(super) async fn prune(&self) {
        let (tuning, retention) = (&self.setup.tuning, self.setup.plan.retention());
        loop {
            self.host
                .sleep((retention / 4).clamp(tuning.interval, tuning.max_prune_interval))
                .await;
            let is_mine = self.setup.partition == FIRST && self.has_turn.get();
            self.note(Job::Prune, if is_mine { self.prune_once().await } else { Ok(()) });
        }
    }

    async fn prune_once(&self) -> Result<()> {
        let (objects, now) = (&self.objects, self.standing.get().time);
        let mut inventory = Inventory::load(objects.clone()).await?;
        let is_old = |base: &&BaseName| base.time + self.setup.plan.retention() <= now;
        let Some(horizon) = inventory.bases.iter().rfind(is_old).map(|base| base.epoch) else {
            return Ok(());
        };
        let plan = match inventory.plan(horizon).await {
            Err(error) if error.is::<Unrestorable>() => return Ok(()),
            plan => plan?,
        };
        let is_needed =
            |name: &BaseName| name.epoch > horizon || plan.bases.iter().any(|it| it.name == *name);
        // Oldest first, so that the bases that are left at any point have their changes.
        for base in inventory.bases.iter().filter(|name| !is_needed(name)) {
            objects.delete([base.manifest()]).await?;
            objects.delete_pages(*base).await?;
        }
        let floor = plan.floor();
        for unfinished in
            objects.bases(names::PAGES).await?.into_iter().filter(|it| it.epoch < floor)
        {
            objects.delete_pages(unfinished).await?;
        }
        for &partition in inventory.progress.keys() {
            let (mut segments, mut old) =
                (objects.segments(partition, Position::default()).await?, Vec::new());
            while let Some(name) = segments.next().await?.filter(|it| it.range.end <= floor.start())
            {
                old.push(name.path());
                if old.len() == SEGMENTS_AT_A_TIME {
                    objects.delete(old.drain(..)).await?;
                }
            }
            objects.delete(old).await?;
        }
        let shapes = inventory.shapes.0.range(Epoch(0)..=floor).rev().skip(1);
        objects.delete(shapes.map(|(&epoch, _)| names::shape(epoch))).await?;
        objects.delete(inventory.gaps.iter().filter(|gap| gap.to < floor).map(Gap::path)).await
    }
}
