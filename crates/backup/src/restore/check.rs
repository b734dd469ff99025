//! Checks a whole backup: every object is there and passes its checksum, and its end proves itself.
//!
//! The cluster may prune meanwhile. So after a failure the check takes stock again, and goes on if a base has been
//! withdrawn since it last did.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::Ordering::Relaxed,
};

use anyhow::{Result, anyhow, bail};
use futures::executor::block_on;
use lockstep_model::{Epoch, LogTime, PartitionId, Settings, Slot, txn::IdempotencyRecord};

use super::{Means, Proof, Replay, Sink};
use crate::{
    inventory::{Inventory, Plan, Span, Unrestorable},
    names::{self, BaseName, Gap},
    objects::{Flaw, Label, Objects},
};

pub struct Checked {
    /// Ascending. There is one at least.
    pub spans: Vec<Span>,
    /// From each of these until there are new bases, no epoch can be restored.
    pub gaps: Vec<Gap>,
    pub rows: u64,
    pub proof: Proof,
}

/// What has been found to be sound so far.
#[derive(Default)]
struct Check {
    /// With its rows.
    end: Option<(Plan, u64, Proof)>,
    bases: BTreeSet<BaseName>,
    /// The epoch before which the partition's segments have been read.
    logs: BTreeMap<PartitionId, Epoch>,
}

struct Count(u64);

pub fn check(mut inventory: Inventory, means: &Means) -> Result<Checked> {
    let mut check = Check::default();
    loop {
        let error = match check.go_on(&mut inventory, means) {
            Ok(checked) => return Ok(checked),
            Err(error) if error.is::<Unrestorable>() => {
                anyhow!("the backup is incomplete: {error}")
            }
            Err(error) => error,
        };
        let fresh = block_on(Inventory::load(inventory.objects.clone()))?;
        if inventory.bases.is_subset(&fresh.bases) {
            return Err(error);
        }
        // Its bases have been withdrawn, so its epoch may have been too.
        check.end.take_if(|(plan, ..)| plan.bases.iter().any(|it| !fresh.bases.contains(&it.name)));
        inventory = fresh;
    }
}

impl Check {
    fn go_on(&mut self, inventory: &mut Inventory, means: &Means) -> Result<Checked> {
        let (plan, ..) = match &mut self.end {
            Some(end) => end,
            end => end.insert(prove(block_on(safe_end(inventory, means))?, means)?),
        };
        self.bases.extend(plan.bases.iter().map(|base| base.name));
        let (floor, last) = (plan.floor(), plan.epoch);
        let spans = block_on(spans_up_to(inventory, last))?;
        block_on(self.read_older(inventory, floor, means))?;
        // No restore needs it, but an upload does.
        block_on(inventory.objects.get_if_any::<Label>(names::LABEL))?;
        let (_, rows, proof) = self.end.take().expect("it has been set");
        let gaps = inventory.gaps.iter().filter(|gap| gap.to > *spans[0].epochs.start());
        Ok(Checked { gaps: gaps.copied().collect(), spans, rows, proof })
    }

    /// Reads what a restore to the end does not. That begins at `floor`.
    async fn read_older(
        &mut self,
        inventory: &mut Inventory,
        floor: Epoch,
        means: &Means,
    ) -> Result<()> {
        for name in &inventory.bases - &self.bases {
            if let Some(base) = inventory.open(name).await? {
                read(&inventory.objects, base.page_names(), means).await?;
                self.bases.insert(name);
            }
        }
        let oldest = inventory.bases.first().map_or(floor, |base| base.epoch);
        for (partition, epochs) in inventory.shapes.hosting(oldest.next()..floor.next()) {
            let done = self.logs.entry(partition).or_default();
            let unread = epochs.start.max(*done)..epochs.end;
            let (pieces, _) = inventory.follow_log(partition, unread).await?;
            read(&inventory.objects, pieces.iter().map(|it| it.segment.path()), means).await?;
            *done = epochs.end.max(*done);
        }
        Ok(())
    }
}

/// The plan for the last epoch that a check vouches for. It reads the segments with which a restore would go further.
async fn safe_end(inventory: &mut Inventory, means: &Means) -> Result<Plan> {
    let newest = inventory.newest().await?;
    let Some(epoch) = inventory.last_marked().await?.filter(|&it| it < newest.epoch) else {
        return Ok(newest);
    };
    let later = newest.pieces.iter().filter(|it| it.range.end > epoch.next().start());
    read(&inventory.objects, later.map(|it| it.segment.path()), means).await?;
    inventory.plan(epoch).await
}

fn prove(plan: Plan, means: &Means) -> Result<(Plan, u64, Proof)> {
    let time = block_on(plan.time())?;
    let mut replay = Replay::begin(&plan, time, |_| true, &Settings::default(), means)?;
    replay.catalog()?;
    let base = plan.catalog_base();
    block_on(read(&plan.objects, base.build_pages().map(|it| base.name.page(it)), means))?;
    let mut count = Count(0);
    replay.read(|_| true, &mut count)?;
    let proof = replay.prove()?;
    Ok((plan, count.0, proof))
}

/// It fails if listings show that anything has been lost.
async fn spans_up_to(inventory: &mut Inventory, last: Epoch) -> Result<Vec<Span>> {
    let survey = inventory.survey(Epoch(0)).await?;
    let promised = inventory.promise.as_ref().map(|it| Epoch(it.first_epoch)).filter(|it| it.0 > 0);
    if let Some(first) = promised {
        inventory.plan(first).await?;
    }
    // An upload declares no gap until there is a base, and one may have been on its way.
    let first = promised.min(survey.spans.first().map(|span| *span.start()));
    let mut holes = survey.holes.iter().filter(|hole| {
        let unneeded = inventory.progress.get(&hole.partition).and_then(|it| it.unneeded_epoch);
        Some(hole.epochs.start) > first || unneeded.is_some_and(|it| hole.epochs.start.0 >= it)
    });
    // Later promises may have replaced one since it was listed.
    let is_harmless =
        |it: &&Flaw| matches!(it, Flaw::Missing(it) if it.starts_with(names::PROMISES));
    let flaw = inventory.flaws.values().find(|flaw| !is_harmless(flaw)).cloned();
    if let Some(flaw) = flaw.or_else(|| holes.find_map(|hole| hole.flaw())) {
        bail!(flaw);
    }
    let mut spans = Vec::new();
    for span in survey.spans.iter().filter(|span| *span.start() <= last) {
        spans.push(inventory.with_times(*span.start()..=last.min(*span.end())).await?);
    }
    if spans.is_empty() {
        bail!(Unrestorable::NoBase(last));
    }
    Ok(spans)
}

async fn read(objects: &Objects, names: impl Iterator<Item = String>, means: &Means) -> Result<()> {
    objects.verify(names, |bytes| _ = means.read_bytes.fetch_add(bytes as u64, Relaxed)).await
}

impl Sink for Count {
    fn row(&mut self, _: Slot, _: &[u8], _: &[u8]) -> Result<()> {
        self.0 += 1;
        Ok(())
    }

    fn receipt(&mut self, _: IdempotencyRecord, _: LogTime) -> Result<()> {
        Ok(())
    }

    fn record(&mut self, _: Slot, _: IdempotencyRecord, _: LogTime) -> Result<()> {
        Ok(())
    }
}
