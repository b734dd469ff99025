//! The objects that lead to one epoch.

use std::sync::Arc;

use anyhow::{Result, anyhow, bail};
use lockstep_model::{Epoch, LogTime, history::Branches};
use lockstep_portable::{
    Branch, Entry, Inheritance, Place, Progress, Segment, SegmentBlock, Shape, blocks,
};

use super::{
    Base, FIRST, Inventory, Piece, Shapes, Unrestorable,
    bases::BaseSet,
    holes::{Cause, Hole},
};
use crate::{history::History, objects::Objects};

pub struct Plan {
    pub objects: Objects,
    pub epoch: Epoch,
    /// Newest first.
    pub bases: Vec<Arc<Base>>,
    /// By slot: which of those it starts from.
    pub(crate) sources: Vec<usize>,
    pub(crate) pieces: Vec<Piece>,
    pub(crate) shapes: Shapes,
    /// Partition 0's.
    progress: Progress,
    /// The earliest log time of any progress that is past the epoch.
    progress_time: Option<LogTime>,
}

impl Inventory {
    pub async fn plan(&mut self, epoch: Epoch) -> Result<Plan> {
        let (set, mut pieces) = (self.bases_for(epoch).await?, Vec::new());
        let lack = match set.floor() {
            Some(floor) => {
                let take = |more| pieces.extend(more);
                self.follow_logs(floor.next()..epoch.next(), take).await?.first().map(Hole::error)
            }
            None => Some(Unrestorable::NoBase(epoch).into()),
        };
        if let Some(lack) = lack {
            // A base that has been lost would have spared it the hole.
            let since = match lack.downcast_ref() {
                Some(&Unrestorable::NoChanges(_, since)) => since,
                Some(Unrestorable::NoBase(_)) => Epoch(0),
                _ => return Err(lack),
            };
            return Err(self.flaw_of_base(since..epoch.next()).map_or(lack, Into::into));
        }
        let past = self.progress.values().filter(|it| Place::to_model(it.through).epoch > epoch);
        let progress_time = past.map(|it| LogTime { millis: it.log_time_ms }).min();
        let progress = self.progress.get(&FIRST).cloned().unwrap_or_default();
        let (objects, shapes) = (self.objects.clone(), self.shapes.clone());
        let BaseSet { bases, sources, .. } = set;
        Ok(Plan { objects, epoch, bases, sources, pieces, shapes, progress, progress_time })
    }

    /// For the last epoch that can be restored. It fails if the backup has had a later one, or may have, or
    /// if it is disputed.
    pub async fn newest(&mut self) -> Result<Plan> {
        let survey = self.survey_end().await?;
        let Some(last) = survey.last_epoch() else {
            return Err(match survey.loss {
                Some(flaw) => flaw.into(),
                None => anyhow::Error::from(Unrestorable::NoBase(self.unshaped_from.back(1))),
            });
        };
        let is_past_gap = survey.holes_at_end().any(|hole| matches!(hole.cause, Cause::Gap));
        let promised = self.promise.as_ref().map_or(0, |it| it.last_epoch);
        let reached = promised.max(self.progress.get(&FIRST).map_or(0, |it| it.based_epoch));
        let lack = match (survey.loss, &self.promise) {
            (Some(flaw), _) => flaw.into(),
            _ if reached > last.0 => {
                anyhow!("the backup is incomplete: it had reached epoch {reached}")
            }
            (None, None) if is_past_gap && !self.is_before_first_promise() => {
                anyhow!("the backup is incomplete: it lacks a set of bases after its last gap")
            }
            _ => match self.dispute.filter(|it| it.0 <= last) {
                Some(dispute) => bail!(
                    "{dispute}. `--at {last}` restores that one, and `--at {}` what both share",
                    dispute.0.back(1)
                ),
                None => return self.plan(last).await,
            },
        };
        Err(lack.context(format!("only `--at {last}` or earlier can be restored")))
    }
}

impl Plan {
    pub fn shape(&self) -> &Shape {
        self.shapes.at(self.epoch).expect("a base has one")
    }

    /// The newest of partition 0.
    pub(crate) fn catalog_base(&self) -> &Base {
        self.bases.iter().find(|base| base.name.partition == FIRST).expect("a plan has one")
    }

    /// The epoch of its oldest base.
    pub(crate) fn floor(&self) -> Epoch {
        self.bases.last().expect("slots have bases").name.epoch
    }

    /// A log time that is no earlier than the epoch's, and seldom over a second later while there is work.
    pub async fn time(&self) -> Result<LogTime> {
        let (mut time, end) = (self.progress_time, self.epoch.next().start());
        for piece in self.last_pieces() {
            let blocks = self.read(piece).await?.blocks;
            let last = blocks.iter().find(|block| Place::to_model(block.to) >= end);
            time = time.into_iter().chain(last.map(|it| LogTime { millis: it.log_time_ms })).min();
        }
        Ok(time.unwrap_or_default().max(self.bases[0].name.time))
    }

    /// The settings in the epoch. 0.2.0 recorded them only [with each base](Plan::base_settings).
    pub async fn settings(&self) -> Result<Option<Inheritance>> {
        if self.catalog_base().name.epoch == self.epoch {
            return Ok(Some(self.base_settings()));
        }
        Ok(self.last_segment().await?.map_or(self.progress.inheritance, |it| it.inheritance))
    }

    pub fn base_settings(&self) -> Inheritance {
        let mut newest_first = self.bases.iter();
        newest_first.find_map(|base| base.manifest.inheritance).unwrap_or_default()
    }

    /// Those that are known of the history up to the epoch.
    pub async fn branches(&self) -> Result<Branches> {
        let mut history = History::of(&self.progress);
        if history.up_to(self.epoch).is_empty() {
            let segment = self.last_segment().await?;
            history = History::on(segment.map(|it| Branch::to_model(it.branch)), history.end);
        }
        Ok(history.up_to(self.epoch).iter().copied().collect())
    }

    /// Those that hold the epoch's end.
    fn last_pieces(&self) -> impl Iterator<Item = &Piece> {
        self.pieces.iter().filter(|piece| piece.range.end == self.epoch.next().start())
    }

    async fn last_segment(&self) -> Result<Option<Segment>> {
        match self.last_pieces().find(|piece| piece.segment.partition == FIRST) {
            Some(piece) => self.read(piece).await.map(Some),
            None => Ok(None),
        }
    }

    /// The whole segment.
    pub(crate) async fn read(&self, piece: &Piece) -> Result<Segment> {
        let segment: Segment = self.objects.get(&piece.segment.path()).await?;
        let history = History::on([Branch::to_model(segment.branch)], piece.range.end);
        match history.fork(&History::of(&self.progress)).filter(|&epoch| epoch <= self.epoch) {
            Some(epoch) => bail!("{}: restore to an earlier epoch", Unrestorable::Forked(epoch)),
            None => Ok(segment),
        }
    }
}

pub(crate) fn entries(block: &SegmentBlock) -> Result<Vec<Entry>> {
    Ok(if block.data.is_empty() { Vec::new() } else { blocks::entries(&block.data)? })
}
