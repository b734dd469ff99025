//! Uploads the change log. Each round goes on from the progress that it finds in the target.
//!
//! A stretch without entries gets no segment of its own, so an idle cluster's backup does not grow. If no replica has
//! the next changes any more, the upload declares a gap and goes on from the present.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lockstep_executor::query::{Query, Reply, Standing, Unanswered};
use lockstep_model::{Epoch, LogTime, Position, Time, Zone, log};
use lockstep_portable::{Branch, Label, Place, Progress, Segment, SegmentBlock, Shape, blocks};

use super::{
    Job, Upload,
    turn::{Seen, Turn},
};
use crate::{
    names::{self, SegmentName},
    objects::has_forked,
};

/// What one round leaves to the next.
#[derive(Default)]
struct Memory {
    turn: Turn,
    /// The position that this replica's log lacks, and since when the upload has waited there.
    lacking: Option<(Position, Time)>,
    /// The last that was stored, and up to where the log is known to have no other.
    shape: Option<(Arc<Shape>, Position)>,
}

/// What has been read in this round.
#[derive(Default)]
struct Draft {
    blocks: Vec<SegmentBlock>,
    bytes: usize,
    wall_ms: u64,
    shapes: Vec<(Epoch, Shape)>,
}

impl Upload {
    pub(super) async fn upload_changes(&self) {
        let (mut memory, interval) = (Memory::default(), self.setup.tuning.interval);
        loop {
            let began = self.host.now();
            let period = self.note(Job::Changes, self.round(&mut memory).await);
            let rest = period.unwrap_or(interval / 2).saturating_sub(self.host.now() - began);
            self.host.sleep(rest).await;
        }
    }

    /// Gives the time from its start to that of the next.
    async fn round(&self, memory: &mut Memory) -> Result<Duration> {
        let (tuning, clock_ms) = (&self.setup.tuning, self.host.wall_ms());
        let turn = self.take_stock(&mut memory.turn).await;
        self.has_turn.set(matches!(turn, Ok(true)));
        if !turn? {
            return Ok(tuning.interval / 2);
        }
        let (standing, before) = (self.standing.get(), self.progress.get());
        let (mut progress, mut draft) = (before, Draft::default());
        let (from, goal) = (Place::to_model(before.through), standing.admitted.next().start());
        let read = self.read(goal, &mut progress, &mut draft).await;
        if progress.through == before.through {
            let Err(error) = read else { return Ok(tuning.interval) };
            let (resume_at, is_gap) = match error.downcast_ref() {
                Some(Unanswered::NotRecorded) if from < standing.recorded_since => (
                    standing.recorded_since,
                    self.is_needed(from.epoch..standing.recorded_since.epoch).await?,
                ),
                Some(Unanswered::Trimmed(_) | Unanswered::Gap(_)) => (goal, None),
                _ => return Err(error),
            };
            let is_gap = is_gap.or(self.has_waited(from, memory).then_some(true)).ok_or(error)?;
            return self.skip(before, resume_at, is_gap).await.map(|()| Duration::ZERO);
        }

        let through = Place::to_model(progress.through);
        let mut known = memory.shape.take().filter(|(_, until)| *until == from).map(|it| it.0);
        let mut may_have_shrunk = false;
        for (epoch, shape) in std::mem::take(&mut draft.shapes) {
            may_have_shrunk |=
                known.as_ref().is_none_or(|it| it.partitions.len() > shape.partitions.len());
            if known.as_deref() != Some(&shape) {
                self.objects.put(&names::shape(epoch), &shape).await?;
                known = Some(shape.into());
            }
        }
        memory.shape = known.map(|shape| (shape, through));
        // Time never goes back, so usually only the last block is opened.
        for block in draft.blocks.iter().rev().filter(|it| !it.data.is_empty()) {
            if draft.wall_ms == 0 {
                draft.wall_ms = blocks::outline(&block.data)?.wall_ms;
            }
        }
        progress.wall_ms = progress.wall_ms.max(draft.wall_ms);
        if through == goal {
            // Epochs without work do not tell their time, so the clock stands in, with a margin.
            let clock_ms = clock_ms.saturating_sub(tuning.interval.as_millis() as u64 / 2);
            let reached_ms = standing.wall_ms.max(if standing.is_serving { clock_ms } else { 0 });
            progress.wall_ms = progress.wall_ms.max(reached_ms);
        }
        if draft.bytes > 0 {
            self.seal(&before, &mut progress, draft).await?;
        }
        let stored = self.store(progress).await;
        self.knows_retired.update(|knows| knows && !may_have_shrunk);
        stored?;
        Ok(if through < goal && read.is_ok() { Duration::ZERO } else { tuning.interval })
    }

    /// Learns how far the replica and the backup are, and says whether this replica is to upload.
    async fn take_stock(&self, turn: &mut Turn) -> Result<bool> {
        let stored = self.objects.get_if_any(&names::progress(self.setup.partition)).await?;
        let Reply::Standing(standing) = self.host.ask(Query::Standing).await? else {
            unreachable!("the core answers in kind")
        };
        let progress = match stored {
            Some(progress) => progress,
            None => self.first_progress(&standing).await?,
        };
        let (known, through) =
            (Branch::to_model(progress.branch), Place::to_model(progress.through));
        if standing.admitted < known.epoch {
            return Ok(false);
        }
        check_history(known, through, standing.branch)?;
        self.standing.set(standing);
        self.publish(progress);
        let lag = Duration::from_millis(standing.time.millis.saturating_sub(progress.log_time_ms));
        let seen = Seen { writer: Zone(0).plus(progress.zone), through, lag };
        Ok(turn.is_mine(self.setup.zone, seen, self.host.now(), &self.setup.tuning))
    }

    async fn first_progress(&self, standing: &Standing) -> Result<Progress> {
        let label: Label = self.objects.get_if_any(names::LABEL).await?.context(
            "the target has no label. A folder must be the same one on every host, so check that it \
             is mounted. If it was emptied on purpose, run lockstep backup again",
        )?;
        let start = Place::of(Epoch(label.since_epoch).next().start());
        let since_ms =
            if self.is_active(standing) { self.setup.plan.since } else { standing.time }.millis;
        Ok(Progress {
            // So that the zones share the work.
            zone: self.setup.partition.0.into(),
            sealed: start,
            through: start,
            branch: Branch::of(standing.branch),
            log_time_ms: since_ms,
            unbased_since_ms: Some(since_ms),
            ..Progress::default()
        })
    }

    /// Reads on from `progress` and advances it, until `goal` or a full segment.
    async fn read(&self, goal: Position, progress: &mut Progress, draft: &mut Draft) -> Result<()> {
        let mut through = Place::to_model(progress.through);
        while through < goal && draft.bytes < self.setup.tuning.segment_bytes {
            let Reply::Changes(page) = self.host.ask(Query::Changes(through..goal)).await? else {
                unreachable!("the core answers in kind")
            };
            if page.blocks.is_empty() {
                break;
            }
            check_history(Branch::to_model(progress.branch), through, page.branch)?;
            progress.branch = Branch::of(page.branch);
            for block in page.blocks {
                if block.from.epoch < self.standing.get().unconfigured_from {
                    draft.shapes.extend(blocks::outline(&block.data)?.shapes);
                }
                let data = if blocks::has_entries(&block.data) { block.data } else { Bytes::new() };
                let (to, log_time_ms) = (Place::of(block.to), block.time.millis);
                draft.bytes += data.len();
                draft.blocks.push(SegmentBlock { to, log_time_ms, data });
                (through, progress.through, progress.log_time_ms) = (block.to, to, log_time_ms);
            }
        }
        Ok(())
    }

    /// Stores the draft as a segment, behind the stretch without entries that only the progress has told of.
    async fn seal(&self, before: &Progress, progress: &mut Progress, draft: Draft) -> Result<()> {
        let Draft { mut blocks, bytes, wall_ms, .. } = draft;
        if before.sealed != before.through {
            let (to, log_time_ms) = (before.through, before.log_time_ms);
            blocks.insert(0, SegmentBlock { to, log_time_ms, data: Bytes::new() });
        }
        let range = Place::to_model(before.sealed)..Place::to_model(progress.through);
        let name = SegmentName { partition: self.setup.partition, range, wall_ms };
        self.objects.put(&name.path(), &Segment { branch: progress.branch, blocks }).await?;
        self.report(|report| report.uploaded_bytes += bytes as u64);
        progress.sealed = progress.through;
        progress.change_bytes += bytes as u64;
        Ok(())
    }

    fn has_waited(&self, at: Position, memory: &mut Memory) -> bool {
        let now = self.host.now();
        memory.lacking.take_if(|(position, _)| *position != at);
        now - memory.lacking.get_or_insert((at, now)).1 >= self.setup.tuning.gap_timeout
    }

    async fn skip(&self, before: Progress, to: Position, is_gap: bool) -> Result<()> {
        let (mut progress, from) = (before, Place::to_model(before.through));
        if before.sealed != before.through {
            self.seal(&before, &mut progress, Draft::default()).await?;
        }
        if is_gap {
            let time =
                LogTime { millis: *progress.unbased_since_ms.get_or_insert(before.log_time_ms) };
            self.declare(self.setup.partition, from.epoch..to.epoch, time).await?;
        }
        let Standing { branch, time: now, .. } = self.standing.get();
        (progress.sealed, progress.through) = (Place::of(to), Place::of(to));
        (progress.branch, progress.log_time_ms) = (Branch::of(branch), now.millis);
        self.store(progress).await
    }

    async fn store(&self, mut progress: Progress) -> Result<()> {
        progress.zone = self.setup.zone.0.into();
        if let Some(survey) = self.survey.get() {
            progress.unbased_since_ms = survey.unbased_since.map(|time| time.millis);
        }
        self.objects.put(&names::progress(self.setup.partition), &progress).await?;
        self.publish(progress);
        Ok(())
    }

    fn publish(&self, progress: Progress) {
        self.progress.set(progress);
        self.report(|report| {
            report.epoch = Place::to_model(progress.through).epoch.back(1);
            let millis = progress.unbased_since_ms.unwrap_or(progress.log_time_ms);
            report.restorable = Some(LogTime { millis });
        });
    }
}

/// `given` is the branch of a replica that has reached the start of `known`.
fn check_history(known: log::Branch, through: Position, given: log::Branch) -> Result<()> {
    ensure!(
        given.epoch >= known.epoch && !has_forked(known, through, given),
        "the target holds epochs that this cluster does not have, because it has lost writes or is a \
         copy. Keep that backup, and start another at a new target"
    );
    Ok(())
}
