//! Translates between epochs and the times that transactions saw.
//!
//! Only some epochs tell their time: through a transaction, or through the name or the progress of what ends there.
//! Unless time [was set back](Inventory::was_set_back_past), each of those bounds all the others.

use std::ops::RangeInclusive;

use anyhow::Result;
use lockstep_model::{Epoch, LogTime, PartitionId, Position};
use lockstep_portable::{Entry, Place, Progress, Segment};

use super::{Inventory, Piece, Plan, Unrestorable, entries, holes::NEVER};
use crate::{
    names::{self, BaseName, Lead, SegmentName},
    objects::{Flaw, or_flaw},
};

/// Each of these epochs and times can be restored.
#[derive(Clone, Debug)]
pub struct Span {
    pub epochs: RangeInclusive<Epoch>,
    /// Empty if time has stood still throughout, since later epochs may then have that time too.
    pub wall_ms: RangeInclusive<u64>,
}

impl Inventory {
    /// For the state after exactly those transactions whose time is `wall_ms` or earlier.
    pub async fn at_time(&mut self, wall_ms: u64) -> Result<Plan> {
        let later_bases = self.bases.iter().filter(|base| base.wall_ms > wall_ms);
        let mut too_late = later_bases.map(|base| base.epoch).min().unwrap_or(NEVER);
        for &partition in self.progress.keys() {
            too_late = too_late.min(self.first_after(partition, wall_ms).await?);
        }
        let latest = too_late.back(1);
        let lack = match self.plan(latest).await {
            Err(lack) if too_late == NEVER && lack.is::<Unrestorable>() => {
                Unrestorable::Future.into()
            }
            Err(lack) => lack,
            plan => return plan,
        };
        // The time may lie between a span's last transaction and its end, or in a silence before its start.
        for since in [latest, Epoch(0)] {
            let spans = self.survey(since).await?.spans;
            if let Some(next) = spans.iter().find(|span| *span.start() > latest)
                && let Some(plan) = self.plan_if_silent(*next.start(), wall_ms).await?
            {
                return Ok(plan);
            }
            if let Some(epochs) = spans.into_iter().rfind(|span| *span.end() < latest) {
                let last = *epochs.end();
                let is_within = wall_ms <= *self.with_times(epochs).await?.wall_ms.end()
                    || self.was_ever_told_later(last.next(), wall_ms).await?;
                return if is_within { self.plan(last).await } else { Err(lack) };
            }
        }
        Err(lack)
    }

    /// The plan for an epoch, if it is known that no transaction up to that has a later time.
    async fn plan_if_silent(&mut self, epoch: Epoch, wall_ms: u64) -> Result<Option<Plan>> {
        let early = self.bases.iter().filter(|base| base.wall_ms <= wall_ms).copied().collect();
        let all = std::mem::replace(&mut self.bases, early);
        let plan = self.plan(epoch).await;
        self.bases = all;
        let plan = match plan {
            Err(error) if error.is::<Unrestorable>() || error.is::<Flaw>() => return Ok(None),
            plan => plan?,
        };
        for Piece { segment, range } in plan.pieces.iter().filter(|it| it.segment.wall_ms > wall_ms)
        {
            let Ok(Segment { blocks, .. }) = or_flaw(self.objects.get(&segment.path()).await)?
            else {
                return Ok(None);
            };
            let is_later =
                |it: &Entry| range.contains(&it.position()) && it.wall_ms() > Some(wall_ms);
            for block in blocks {
                if entries(&block)?.iter().any(is_later) {
                    return Ok(None);
                }
            }
        }
        Ok(Some(plan))
    }

    /// An epoch with a later time, before which the partition has no transaction with one.
    async fn first_after(&self, partition: PartitionId, wall_ms: u64) -> Result<Epoch> {
        let segments = self.segments_since(partition, |base| base.wall_ms <= wall_ms).await?;
        let (mut first, mut reached) = (NEVER, None);
        for name in segments {
            if name.wall_ms <= wall_ms {
                reached = Some(name.range.end);
            } else if name.range.start.epoch < first {
                // One that is damaged counts as lost. Another may hold the same entries.
                let Ok(times) = or_flaw(self.times_in(&name).await)? else { continue };
                let later = times.into_iter().find(|it| it.1 > wall_ms);
                first = first.min(later.map_or(name.range.end.epoch, |(epoch, _)| epoch));
                // Otherwise a segment that ends later may hold what lies before this one.
                if Some(name.range.start) <= reached {
                    break;
                }
            }
        }
        Ok(first)
    }

    /// Whether any replica has told that the epoch has a later time. Siblings know that more or less exactly, so what gave a
    /// span its end may since have been overtaken by a progress or a segment that tells less.
    async fn was_ever_told_later(&self, epoch: Epoch, wall_ms: u64) -> Result<bool> {
        let is_later = |&(its_epoch, its_ms): &(Epoch, u64)| its_epoch <= epoch && its_ms > wall_ms;
        let end_of = |name: &SegmentName| (name.range.end.epoch, name.wall_ms);
        for copy in self.reached.iter().filter(|it| is_later(&end_of(&it.0))) {
            let progress = or_flaw(self.objects.get::<Progress>(&copy.path()).await)?;
            if progress.is_ok_and(|it| !self.is_contradicted(it.branch, copy.0.range.end)) {
                return Ok(true);
            }
        }
        for &partition in self.progress.keys() {
            let mut segments = self.objects.segments(partition, Position::default()).await?;
            while let Some(name) = segments.next().await? {
                if is_later(&(name.range.start.epoch, name.wall_ms))
                    && let Ok(segment) = or_flaw(self.objects.get::<Segment>(&name.path()).await)?
                    // 0.2.0 took the time from the uploader's own clock.
                    && segment.inheritance.is_some()
                    && !self.is_contradicted(segment.branch, name.range.end)
                    && times_of(&segment)?.iter().chain([&end_of(&name)]).any(is_later)
                {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// `epochs` are a survey's span.
    pub async fn with_times(&self, epochs: RangeInclusive<Epoch>) -> Result<Span> {
        let after = epochs.end().next();
        // The next epoch may have that very time.
        let last_ms = self.reached_ms(after).await?.max(self.uploaded_ms(after)).saturating_sub(1);
        let first_ms = self.reached_ms(*epochs.start()).await?;
        Ok(Span { epochs, wall_ms: first_ms..=last_ms })
    }

    /// The time that all partitions' uploads have reached, if this is the first epoch that they have yet to complete.
    pub fn uploaded_ms(&self, epoch: Epoch) -> u64 {
        let hosts = self.shapes.at(epoch).into_iter().flat_map(|shape| shape.hosts());
        let all = Vec::from_iter(hosts.map(|partition| self.progress.get(&partition)));
        let is_end = all.iter().flatten().any(|it| Place::to_model(it.through).epoch == epoch);
        let least = all.iter().map(|progress| progress.map_or(0, |it| it.wall_ms)).min();
        let is_in_gap = self.gaps.iter().any(|gap| (gap.from..gap.to).contains(&epoch));
        least.filter(|_| is_end && !is_in_gap).unwrap_or(0)
    }

    /// The latest time that bases and segments tell of the epochs up to this one.
    async fn reached_ms(&self, epoch: Epoch) -> Result<u64> {
        let bases = self.bases.iter().filter(|base| base.epoch <= epoch);
        let mut wall_ms = bases.map(|base| base.wall_ms).max().unwrap_or(0);
        for &partition in self.progress.keys() {
            for name in self.segments_since(partition, |base| base.epoch <= epoch).await? {
                if name.range.end.epoch <= epoch {
                    wall_ms = wall_ms.max(name.wall_ms);
                } else if name.range.start.epoch <= epoch {
                    let Ok(times) = or_flaw(self.times_in(&name).await)? else { continue };
                    let earlier = times.into_iter().filter(|it| it.0 <= epoch);
                    wall_ms = earlier.map(|it| it.1).fold(wall_ms, u64::max);
                    break;
                }
            }
        }
        Ok(wall_ms)
    }

    /// Whether an operator has taken this time back, or a later one, so that times no longer follow the order.
    pub fn was_set_back_past(&self, wall_ms: u64) -> bool {
        self.progress.values().any(|it| wall_ms < it.set_back_from_ms)
    }

    /// One that covers this time, if two replicas of a partition have recorded such. One wrong clock proves nothing.
    pub async fn lead_at(&self, wall_ms: u64) -> Result<Option<Lead>> {
        let mut leads = self.objects.list(names::LEADS, Lead::parse).await?;
        leads.retain(|lead| lead.times().contains(&wall_ms));
        let is_seconded = |lead: &&Lead| {
            leads.iter().any(|other| other.partition == lead.partition && other.zone != lead.zone)
        };
        let distance = |lead: &&Lead| {
            lead.first
                .clock_ms
                .saturating_sub(wall_ms)
                .max(wall_ms.saturating_sub(lead.last.clock_ms))
        };
        Ok(leads.iter().filter(is_seconded).min_by_key(distance).copied())
    }

    /// The latest time that any partition's upload has reached.
    pub fn last_wall_ms(&self) -> u64 {
        // 0.2.0 took it from the uploader's own clock.
        let logged = self.progress.values().filter(|it| it.inheritance.is_some());
        logged.map(|it| it.wall_ms).max().unwrap_or(0)
    }

    /// A log time that an epoch is known to have reached.
    pub(crate) fn log_time_by(&self, epoch: Epoch) -> LogTime {
        let bases = self.bases.iter().filter(|base| base.epoch <= epoch).map(|it| it.time.millis);
        let ended =
            self.progress.values().filter(|it| Place::to_model(it.through).epoch <= epoch.next());
        let progress = ended.map(|it| it.reached().millis);
        let promise = self.promise.iter().filter(|it| it.last_epoch <= epoch.0);
        let all = bases.chain(progress).chain(promise.map(|it| it.log_time_ms));
        LogTime { millis: all.max().unwrap_or(0) }
    }

    /// Those after the partition's last base of a kind.
    async fn segments_since(
        &self,
        partition: PartitionId,
        is_early: impl Fn(&BaseName) -> bool,
    ) -> Result<Vec<SegmentName>> {
        let base = self.bases.iter().rfind(|base| base.partition == partition && is_early(base));
        self.segments(partition, base.map(|it| it.epoch.start()).unwrap_or_default()).await
    }

    async fn times_in(&self, name: &SegmentName) -> Result<Vec<(Epoch, u64)>> {
        times_of(&self.objects.get(&name.path()).await?)
    }
}

/// Ascending: epochs, each with a time that it has reached. Those of its transactions and changes to modules are exact.
fn times_of(segment: &Segment) -> Result<Vec<(Epoch, u64)>> {
    let mut times = Vec::new();
    for block in &segment.blocks {
        let entries = entries(block)?.into_iter();
        times.extend(entries.filter_map(|entry| Some((Epoch(entry.epoch), entry.wall_ms()?))));
        times.push((Place::to_model(block.to).epoch, block.wall_ms));
    }
    Ok(times)
}
