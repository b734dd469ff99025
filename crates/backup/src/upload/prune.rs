//! Deletes what no restore within the retention needs.
//!
//! The *horizon* is the epoch of the newest base that is older than the retention. Every later epoch is restored from
//! the horizon's bases or from later ones. So the other bases can go, and the segments before the oldest that stays.
//!
//! # Invariants
//!
//! - The horizon moves only to an epoch that can be restored, and whose pages have been read back. So a backup that
//!   has stopped keeps its end, and a damaged base never replaces a sound one.
//! - Nothing is deleted until a stored promise has withdrawn it, unless the target is too full to take that promise.

use std::time::Duration;

use anyhow::{Context, Result};
use lockstep_model::{Epoch, LogTime, Position};
use lockstep_portable::Place;

use super::{Job, Upload};
use crate::{
    inventory::{FIRST, Inventory, Sound},
    names::{self, Gap, Lead, Reached, SegmentName},
};

const SEGMENTS_AT_A_TIME: usize = 1000;

impl Upload {
    pub(super) async fn prune(&self) {
        let (tuning, retention) = (&self.setup.tuning, self.setup.plan.retention());
        let mut sound = Sound::new();
        loop {
            self.host
                .sleep((retention / 4).clamp(tuning.interval, tuning.max_prune_interval))
                .await;
            let is_mine = self.setup.partition == FIRST && self.has_turn.get();
            let pruned = if is_mine { self.prune_once(&mut sound).await } else { Ok(()) };
            if self.note(Job::Prune, pruned).is_some() {
                sound.clear();
            }
        }
    }

    async fn prune_once(&self, sound: &mut Sound) -> Result<()> {
        let mut inventory = Inventory::load(self.objects.clone()).await?;
        if self.move_horizon(&mut inventory, sound).await? {
            inventory = Inventory::load(self.objects.clone()).await?;
        }
        self.delete_withdrawn(&inventory).await.context("the pruning has stopped")
    }

    /// Says whether it may have moved.
    async fn move_horizon(&self, inventory: &mut Inventory, sound: &mut Sound) -> Result<bool> {
        let retention_s = inventory.retention_s_under(&self.setup.plan).context(
            "the target has not recorded its retention, so nothing is deleted. Repeat \
             `lockstep backup --to` with --retention",
        )?;
        let (now, retention) = (self.standing.get().time, Duration::from_secs(retention_s.into()));
        let earlier = Epoch(inventory.promise.as_ref().map_or(0, |promise| promise.horizon));
        let dispute = inventory.dispute;
        let is_old =
            |epoch, time: LogTime| time + retention <= now && dispute.is_none_or(|it| epoch < it.0);
        let Some(&old) = inventory.bases.iter().rfind(|it| is_old(it.epoch, it.time)) else {
            return Ok(false);
        };
        // A base of several snapshots replaces the one before it only from the last of those.
        let end = inventory
            .open(old)
            .await?
            .map(|it| (it.epoch, LogTime { millis: it.head.log_time_ms }));
        let horizon = end.filter(|it| is_old(it.0, it.1)).map_or(old.epoch, |it| it.0);
        if horizon <= earlier {
            return Ok(false);
        }
        let Some(plan) = inventory.sound_plan(horizon, sound, || ()).await? else {
            return Ok(false);
        };
        let kept = plan.bases.iter().map(|it| it.name).chain(inventory.bases_across(horizon));
        self.withdrawal.replace(Some((horizon, kept.collect())));
        while self.withdrawal.borrow().is_some() && self.has_turn.get() {
            self.host.sleep(self.setup.tuning.interval / 4).await;
        }
        Ok(self.withdrawal.take().is_none())
    }

    pub(super) async fn delete_withdrawn(&self, inventory: &Inventory) -> Result<()> {
        let Inventory { objects, bases, promise, .. } = inventory;
        inventory.delete_spare_copies().await?;
        let horizon = Epoch(promise.as_ref().map_or(0, |promise| promise.horizon));
        let Some(floor) = bases.first().map(|base| base.epoch).filter(|&it| it <= horizon) else {
            return Ok(());
        };
        // Oldest first, so that the bases that are left at any point have their changes.
        for base in objects.bases(names::BASES).await? {
            if base.epoch <= horizon && !bases.contains(&base) {
                objects.delete_surely(&[base.manifest()]).await?;
                objects.delete_pages(base).await?;
            }
        }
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
        for suspect in &inventory.suspects {
            let (folder, file) = suspect.rsplit_once('/').unwrap_or_default();
            if objects.list(folder, |it| (it == file).then_some(())).await?.is_empty() {
                objects.delete([names::suspicion(suspect)]).await?;
            }
        }
        let oldest_ms = bases.iter().map(|base| base.wall_ms).min().unwrap_or(0);
        let leads = objects.list(names::LEADS, Lead::parse).await?;
        objects
            .delete(leads.iter().filter(|it| *it.times().end() < oldest_ms).map(Lead::path))
            .await?;
        let shapes = inventory.shapes.0.range(Epoch(0)..=floor).rev().skip(1);
        objects.delete(shapes.map(|(&epoch, _)| names::shape(epoch))).await?;
        objects.delete(inventory.gaps.iter().filter(|gap| gap.to < floor).map(Gap::path)).await
    }
}

impl Inventory {
    /// Those of the progresses that tell nothing beyond the promise. One before a gap may tell where a span ends.
    pub(crate) async fn delete_spare_copies(&self) -> Result<()> {
        let is_spare = |Reached(SegmentName { partition, range, wall_ms }, _)| {
            let promised = self.promise.as_ref().and_then(|it| it.progress.get(partition.index()));
            let mut gaps = self.gaps.iter().filter(|gap| gap.partition == partition);
            promised
                .is_some_and(|it| Place::to_model(it.through) > range.end && it.wall_ms >= wall_ms)
                && !gaps.any(|gap| range.start < gap.to.start())
        };
        self.objects.sweep(names::REACHED, |name| Reached::parse(name).is_some_and(is_spare)).await
    }
}
