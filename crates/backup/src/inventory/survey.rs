//! All the epochs that can be restored, and what keeps the last of them from following the cluster.

use std::{collections::BTreeSet, ops::RangeInclusive};

use anyhow::Result;
use lockstep_model::{Epoch, PartitionId};

use super::{
    FIRST, Inventory,
    bases::BaseSet,
    holes::{Cause, Hole, NEVER},
};
use crate::{names, objects::Flaw};

#[derive(Default)]
pub struct Survey {
    /// Ascending.
    pub spans: Vec<RangeInclusive<Epoch>>,
    /// A lost object that keeps the last span from going on.
    pub loss: Option<Flaw>,
    /// The partitions that must take a base before the present can be restored.
    pub(crate) unbased: BTreeSet<PartitionId>,
    pub(crate) holes: Vec<Hole>,
}

impl Inventory {
    /// It may leave out epochs before `since`, which spares it the listing of their segments.
    pub async fn survey(&mut self, since: Epoch) -> Result<Survey> {
        let floor = self.bases_for(since).await?.floor().unwrap_or_default();
        let (mut bases, mut survey) = (Vec::new(), Survey::default());
        for name in self.bases.clone().into_iter().filter(|name| name.epoch >= floor) {
            bases.extend(self.open(name).await?.filter(|_| name.epoch < NEVER));
        }
        if let Some(oldest) = bases.first() {
            survey.holes = self.follow_logs(oldest.name.epoch.next()..NEVER, drop).await?;
        }

        // A span begins once the bases since the last hole are complete, and ends before the next hole.
        let (mut set, mut next_hole) = (BaseSet::new(), Epoch(0));
        for base in &bases {
            let after = base.name.epoch.next();
            if after > next_hole {
                let hole = survey.holes.iter().find(|hole| hole.epochs.end > after);
                next_hole = hole.map_or(NEVER, |hole| hole.epochs.start.max(after));
                set = BaseSet::new();
            }
            if base.epoch < next_hole && set.add(base) {
                survey.spans.push(set.start()..=next_hole.back(1));
            }
        }

        // The same, as it will be once all partitions have uploaded what they can.
        let lasting = survey.holes.iter().filter(|hole| !matches!(hole.cause, Cause::Pending));
        let (resumed, mut set) = (lasting.map(|hole| hole.epochs.end).max(), BaseSet::new());
        for base in bases.iter().filter(|base| Some(base.name.epoch.next()) >= resumed) {
            set.add(base);
        }
        if resumed != Some(NEVER) {
            survey.unbased = set.lacking_partitions(self.shapes.at(NEVER));
        }

        let end = survey.last_epoch().map_or(Epoch(0), Epoch::next);
        let lost_changes = survey.holes_at_end().find_map(Hole::flaw);
        survey.loss = lost_changes.or(self.flaw_of_base(end..NEVER));
        Ok(survey)
    }

    /// One that has the last span, or its end at least.
    pub async fn survey_end(&mut self) -> Result<Survey> {
        let recent = self.survey(self.promised_epoch().unwrap_or(NEVER)).await?;
        if recent.spans.is_empty() { self.survey(Epoch(0)).await } else { Ok(recent) }
    }

    /// The last epoch before which a restore would not end in silence, whichever objects were lost.
    ///
    /// A later epoch rests on objects that no mark tells of: those of a round of the upload that has not ended,
    /// or the bases after a gap, before a promise has named them.
    pub(crate) async fn last_marked(&mut self) -> Result<Option<Epoch>> {
        let promised = self.promised_epoch().filter(|it| it.0 > 0).unwrap_or(NEVER);
        let spans = self.survey_end().await?.spans;
        Ok(spans.iter().rfind(|span| *span.start() <= promised).map(|span| {
            self.unmarked_in(span.clone()).map(|(_, from)| from.back(1)).fold(*span.end(), Ord::min)
        }))
    }

    /// The partitions whose marks end within a span, each with the first epoch that it lacks.
    fn unmarked_in(
        &self,
        span: RangeInclusive<Epoch>,
    ) -> impl Iterator<Item = (PartitionId, Epoch)> {
        let logs = self.shapes.hosting(span.start().next()..span.end().next()).into_iter();
        // A restore that comes to the end of such a log fails in any case. If the partition has been removed, nobody marks it again.
        let is_unknown = |partition| {
            self.unmarked.contains_key(&partition)
                || self.flaws.contains_key(&names::progress(partition))
        };
        logs.filter(move |it| !is_unknown(it.0)).filter_map(|(partition, epochs)| {
            let marked = self.marked.get(&partition).copied().unwrap_or_default().epoch;
            (marked < epochs.end).then(|| (partition, marked.max(epochs.start)))
        })
    }
}

/// Whether a backup has reached an epoch that changed the configuration. Such an epoch has an entry in every
/// partition's log, so it rests on segments alone, which are never overwritten.
pub enum Arrival {
    /// It can be restored, and has been marked and promised.
    Confirmed,
    /// It is older than the bases, so wait for a later one.
    Missed,
    /// These partitions have yet to upload something.
    Awaited(BTreeSet<PartitionId>),
}

impl Inventory {
    pub async fn arrival(&mut self, epoch: Epoch) -> Result<Arrival> {
        let survey = self.survey_end().await?;
        let is_promised = self.promised_epoch().is_none_or(|promised| promised >= epoch);
        Ok(match survey.spans.last().filter(|_| survey.is_open()) {
            Some(span) if epoch < *span.start() => Arrival::Missed,
            Some(span) if epoch <= *span.end() => {
                let unmarked = self.unmarked_in(*span.start()..=epoch).map(|it| it.0);
                let awaited = BTreeSet::from_iter(unmarked.chain((!is_promised).then_some(FIRST)));
                if awaited.is_empty() { Arrival::Confirmed } else { Arrival::Awaited(awaited) }
            }
            _ => {
                let due = survey.holes_at_end().filter(|hole| hole.epochs.start <= epoch);
                let behind =
                    due.filter(|it| matches!(it.cause, Cause::Pending)).map(|it| it.partition);
                Arrival::Awaited(behind.chain(survey.unbased.iter().copied()).collect())
            }
        })
    }
}

impl Survey {
    pub fn last_epoch(&self) -> Option<Epoch> {
        self.spans.last().map(|span| *span.end())
    }

    /// Those after the last span.
    pub(crate) fn holes_at_end(&self) -> impl Iterator<Item = &Hole> {
        self.holes.iter().filter(|hole| Some(hole.epochs.start) > self.last_epoch())
    }

    /// Whether the last span ends only where the uploads have got to.
    pub(crate) fn is_open(&self) -> bool {
        self.loss.is_none() && self.holes_at_end().all(|hole| matches!(hole.cause, Cause::Pending))
    }
}
