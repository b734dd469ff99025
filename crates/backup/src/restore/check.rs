//! Checks a whole backup: every object is there and passes its checksum, and its end proves itself.

use std::{ops::RangeInclusive, sync::atomic::Ordering::Relaxed};

use anyhow::{Result, anyhow};
use futures::{StreamExt, TryStreamExt, executor::block_on, stream};
use lockstep_model::{Epoch, LogTime, Settings, Slot, txn::IdempotencyRecord};

use super::{Means, Proof, Replay, Sink, slots::build_pages};
use crate::{
    inventory::{Inventory, Plan, Unrestorable},
    names::Gap,
    objects::{CALLS_AT_ONCE, Objects},
};

pub struct Checked {
    pub epochs: RangeInclusive<Epoch>,
    pub wall_ms: RangeInclusive<u64>,
    /// From each of these until all partitions have new bases, no epoch can be restored.
    pub gaps: Vec<Gap>,
    pub rows: u64,
    pub proof: Proof,
}

struct Count(u64);

pub fn check(inventory: &mut Inventory, means: &Means) -> Result<Checked> {
    let explain = |error: anyhow::Error| match error.is::<Unrestorable>() {
        true => anyhow!("the backup is incomplete: {error}"),
        false => error,
    };
    let (newest, oldest) =
        (block_on(inventory.newest()).map_err(explain)?, block_on(inventory.oldest())?);
    block_on(read_older(inventory, &oldest, &newest, means))?;
    let time = block_on(newest.time())?;
    let mut replay = Replay::begin(&newest, time, |_| true, &Settings::default(), means)?;
    replay.catalog()?;
    let base = newest.catalog_base();
    block_on(read(&newest.objects, build_pages(base).map(|it| base.name.page(it)), means))?;
    let mut count = Count(0);
    replay.read(|_| true, &mut count)?;
    Ok(Checked {
        epochs: oldest.epoch..=newest.epoch,
        wall_ms: oldest.bases_wall_ms()..=replay.wall_ms().max(inventory.end_wall_ms()),
        gaps: inventory.gaps.iter().filter(|gap| gap.to > oldest.epoch).copied().collect(),
        rows: count.0,
        proof: replay.prove()?,
    })
}

/// Reads what a restore to the end does not.
async fn read_older(
    inventory: &mut Inventory,
    oldest: &Plan,
    newest: &Plan,
    means: &Means,
) -> Result<()> {
    let is_in = |plan: &Plan, name| plan.bases.iter().any(|base| base.name == name);
    for name in inventory.bases.clone() {
        if (name.epoch > oldest.epoch || is_in(oldest, name)) && !is_in(newest, name) {
            let pages = 0..build_pages(&*inventory.open(name).await?).end;
            read(&inventory.objects, pages.map(|number| name.page(number)), means).await?;
        }
    }
    for (partition, epochs) in oldest.shapes.hosting(oldest.floor().next()..newest.floor().next()) {
        let (mut from, mut pieces) = (epochs.start, Vec::new());
        while let Err(error) =
            inventory.cover(partition, from.start()..epochs.end.start(), &mut pieces).await
        {
            let Some(&Unrestorable::NoChanges(_, at)) = error.downcast_ref() else {
                return Err(error);
            };
            let around =
                inventory.gaps.iter().filter(|it| it.partition == partition && it.from <= at);
            let Some(end) = around.map(|gap| gap.to).max().filter(|&end| end >= at) else { break };
            from = end.next();
        }
        read(&inventory.objects, pieces.iter().map(|piece| piece.segment.path()), means).await?;
    }
    Ok(())
}

async fn read(objects: &Objects, names: impl Iterator<Item = String>, means: &Means) -> Result<()> {
    let mut bodies =
        stream::iter(names).map(|name| objects.get_bytes(&name)).buffered(CALLS_AT_ONCE);
    while let Some(body) = bodies.try_next().await? {
        means.read_bytes.fetch_add(body.len() as u64, Relaxed);
    }
    Ok(())
}

impl Sink for Count {
    fn row(&mut self, _: Slot, _: &[u8], _: &[u8]) -> Result<()> {
        self.0 += 1;
        Ok(())
    }

    fn receipt(&mut self, _: IdempotencyRecord, _: LogTime) -> Result<()> {
        Ok(())
    }

    fn record(&mut self, _: IdempotencyRecord, _: LogTime) -> Result<()> {
        Ok(())
    }
}
