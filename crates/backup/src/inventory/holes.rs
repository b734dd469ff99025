//! Follows the partitions' logs through their segments, and finds the *holes*: stretches that a restore would need,
//! and that no segment holds.
//!
//! A hole is expected if it lies beyond the partition's progress, in a declared gap, or in what was left out as unneeded. Any other means that objects
//! have been lost, and is never passed over in silence.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lockstep_model::{Epoch, PartitionId, Position};
use lockstep_portable::{Place, Shape};

use super::{FIRST, Inventory, Unrestorable};
use crate::{
    history::History,
    names::{self, SegmentName},
    objects::{CALLS_AT_ONCE, Flaw},
};

/// The end of a stretch that has none.
pub(super) const NEVER: Epoch = Epoch(u64::MAX);

/// Each holds from its epoch until the next.
#[derive(Clone, Default)]
pub(crate) struct Shapes(pub BTreeMap<Epoch, Arc<Shape>>);

/// The part of a segment that is used.
pub(crate) struct Piece {
    pub segment: SegmentName,
    pub range: Range<Position>,
}

pub(crate) struct Hole {
    pub partition: PartitionId,
    pub epochs: Range<Epoch>,
    pub cause: Cause,
}

pub(crate) enum Cause {
    /// The partition's upload has not got there.
    Pending,
    Gap,
    /// The partitions' logs are of different histories.
    Fork,
    Lost(Flaw),
}

impl Inventory {
    /// Gives `take` pieces that hold each entry of these epochs once, but for those in holes. Gives the holes, in order.
    pub(crate) async fn follow_logs(
        &self,
        epochs: Range<Epoch>,
        mut take: impl FnMut(Vec<Piece>),
    ) -> Result<Vec<Hole>> {
        let mut holes = Vec::from_iter(self.common_holes().filter_map(|(all, cause)| {
            let epochs = all.start.max(epochs.start)..all.end.min(epochs.end);
            (!epochs.is_empty()).then_some(Hole { partition: FIRST, epochs, cause })
        }));
        let mut logs = stream::iter(self.shapes.hosting(epochs))
            .map(|(partition, epochs)| self.follow_log(partition, epochs))
            .buffered(CALLS_AT_ONCE);
        while let Some((pieces, more)) = logs.try_next().await? {
            take(pieces);
            holes.extend(more);
        }
        holes.sort_by_key(|hole| (hole.epochs.start, matches!(hole.cause, Cause::Pending)));
        Ok(holes)
    }

    /// Those in which it is not known whose logs to follow.
    fn common_holes(&self) -> impl Iterator<Item = (Range<Epoch>, Cause)> {
        let histories = Vec::from_iter(self.progress.values().map(History::of));
        let forks = histories.iter().flat_map(|one| histories.iter().filter_map(|it| it.fork(one)));
        let fork = forks.min().map(|epoch| (epoch..NEVER, Cause::Fork));
        let lost = self.flaws.iter().filter_map(|(name, flaw)| {
            let epoch = Epoch(name.strip_prefix(names::SHAPES)?.strip_prefix('/')?.parse().ok()?);
            let is_needed = epoch < NEVER && !self.shapes.0.contains_key(&epoch);
            is_needed.then(|| (epoch..epoch.next(), Cause::Lost(flaw.clone())))
        });
        lost.chain(fork).chain([(self.unshaped_from..NEVER, Cause::Pending)])
    }

    pub(crate) async fn follow_log(
        &self,
        partition: PartitionId,
        epochs: Range<Epoch>,
    ) -> Result<(Vec<Piece>, Vec<Hole>)> {
        let (mut at, end) = (epochs.start.start(), epochs.end.start());
        let mut segments = self.segments(partition, at).await?.into_iter();
        // By start and end. Segments come by their ends, so a later one may yet hold `at`.
        let mut unused = BTreeMap::<_, SegmentName>::new();
        let (mut pieces, mut holes, mut damaged) = (Vec::new(), Vec::new(), Vec::new());
        while at < end {
            if let Some(first) = unused.first_entry().filter(|it| it.get().range.start <= at) {
                let segment = first.remove();
                let range = at..segment.range.end.min(end);
                at = at.max(range.end);
                pieces.extend((!range.is_empty()).then_some(Piece { segment, range }));
            } else if let Some(segment) = segments.next() {
                match self.flaw_of_segment(&segment).await? {
                    Some(flaw) => damaged.push((segment.range, flaw)),
                    None => _ = unused.insert((segment.range.start, segment.range.end), segment),
                }
            } else {
                let next = unused.keys().next().map_or(end, |(start, _)| end.min(*start));
                let (until, cause) = match damaged.iter().find(|it| it.0.contains(&at)) {
                    Some((range, flaw)) => (range.end, Some(Cause::Lost(flaw.clone()))),
                    None => self.explain(partition, at),
                };
                let until = until.min(next);
                let epochs =
                    at.epoch..if until.index > 0 { until.epoch.next() } else { until.epoch };
                holes.extend(cause.map(|cause| Hole { partition, epochs, cause }));
                at = until;
            }
        }
        Ok((pieces, holes))
    }

    /// Why no segment holds a position, and up to where that reason holds. There is no cause if the log has no entries.
    fn explain(&self, partition: PartitionId, at: Position) -> (Position, Option<Cause>) {
        let sealed = Place::to_model(self.progress.get(&partition).and_then(|it| it.sealed));
        let through = self.through(partition);
        let later = self.gaps.iter().filter(|it| it.partition == partition && it.to > at.epoch);
        let gap = later.min_by_key(|gap| gap.from);
        let until = gap.map_or(NEVER, |gap| gap.from).start();
        let copies = self.reached.iter().filter(|it| it.0.partition == partition);
        let silences = copies.map(|it| it.0.range.clone()).chain(std::iter::once(sealed..through));
        if let Some(end) = silences.filter(|it| it.contains(&at)).map(|it| it.end).max() {
            return (end, None);
        }
        // An older base may arrive after the upload has left epochs out for want of one. No promised span needs those.
        let promised = self.promise.as_ref().map(|it| Epoch(it.first_epoch)).filter(|it| it.0 > 0);
        let unneeded = self.progress.get(&partition).and_then(|it| it.unneeded_epoch).map(Epoch);
        let unneeded = unneeded.filter(|_| promised.is_none_or(|it| at.epoch <= it));
        let unneeded = unneeded.map(Epoch::start).unwrap_or_default();
        match gap {
            Some(gap) if gap.from <= at.epoch => {
                let end = gap.to.start();
                (if at < sealed { end.min(sealed) } else { end }, Some(Cause::Gap))
            }
            _ if at < unneeded => (until.min(unneeded), Some(Cause::Gap)),
            _ if at < sealed => {
                let flaw = Flaw::MissingSegment(SegmentName::folder(partition), at);
                (until.min(sealed), Some(Cause::Lost(flaw)))
            }
            _ => {
                let flaw = self.flaws.get(&names::progress(partition));
                let flaw = flaw.or(self.unmarked.get(&partition)).cloned();
                (until, Some(flaw.map_or(Cause::Pending, Cause::Lost)))
            }
        }
    }
}

impl Hole {
    pub fn flaw(&self) -> Option<Flaw> {
        if let Cause::Lost(flaw) = &self.cause { Some(flaw.clone()) } else { None }
    }

    pub fn error(&self) -> anyhow::Error {
        match &self.cause {
            Cause::Lost(flaw) => flaw.clone().into(),
            Cause::Fork => Unrestorable::Forked(self.epochs.start).into(),
            Cause::Pending | Cause::Gap => {
                Unrestorable::NoChanges(self.partition, self.epochs.start).into()
            }
        }
    }
}

impl Shapes {
    pub fn at(&self, epoch: Epoch) -> Option<&Arc<Shape>> {
        self.0.range(..=epoch).next_back().map(|(_, shape)| shape)
    }

    /// The stretches of these epochs in which each partition may have run transactions. It has several if it has
    /// retired and joined again.
    pub fn hosting(&self, epochs: Range<Epoch>) -> Vec<(PartitionId, Range<Epoch>)> {
        // By partition and start.
        let (mut ends, mut end) = (BTreeMap::new(), epochs.end);
        for (&since, shape) in self.0.range(..epochs.end).rev() {
            let start = since.max(epochs.start);
            for partition in shape.hosts().filter(|_| start < end) {
                let last = ends.remove(&(partition, end)).unwrap_or(end);
                ends.insert((partition, start), last);
            }
            end = start;
        }
        ends.into_iter().map(|((partition, start), end)| (partition, start..end)).collect()
    }
}
