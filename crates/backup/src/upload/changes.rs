//! Uploads the change log. Each round goes on from the progress that it finds in the target.
//!
//! A stretch without entries gets no segment of its own, so an idle cluster's backup does not grow. If no replica has
//! the next changes any more, the upload declares a gap and goes on from the present.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, channel::mpsc::Receiver};
use lockstep_executor::query::{Query, Reply, Standing, Unanswered};
use lockstep_model::{Epoch, LogTime, Position, Time};
use lockstep_portable::{
    Branch, Place, Progress, Segment, SegmentBlock, Shape, StoredShape, blocks,
};

use super::{Inheritance, Job, MAX_OUTDATED, Upload, leads::note_leap, stock::Stock, turn::Turn};
use crate::{
    history::History,
    inventory::FIRST,
    names::{self, Reached, SegmentName},
    objects::or_flaw,
};

/// A log that is trimmed under the upload is read this many times as often.
const HURRY_FACTOR: u32 = 8;

/// What one round leaves to the next.
#[derive(Default)]
struct Memory {
    stock: Stock,
    /// The position that this replica's log lacks, and since when the upload has waited there.
    lacking: Option<(Position, Time)>,
    /// When the upload last skipped changes that had been trimmed.
    overtaken_at: Option<Time>,
    /// The last that was stored, and up to where the log is known to have no other.
    shape: Option<(Arc<Shape>, Position)>,
    /// The copy of the last progress that this replica has stored, with its `resumed_epoch` and `wall_ms`.
    copy: (Option<String>, u64, u64),
    /// Up to where the segments are known to agree with the state that was restored at that time.
    compared: Option<(Position, Time)>,
}

/// What has been read in this round.
#[derive(Default)]
pub(super) struct Draft {
    pub blocks: Vec<SegmentBlock>,
    bytes: usize,
    shapes: Vec<(Epoch, Shape)>,
}

impl Upload {
    pub(super) async fn upload_changes(&self) {
        let (mut memory, interval) = (Memory::default(), self.setup.tuning.interval);
        loop {
            let began = self.host.now();
            let ended = self.round(&mut memory).await;
            // While the target fails, the siblings have no chance to upload what this replica lacks.
            memory.lacking.take_if(|_| ended.as_ref().is_err_and(|it| !it.is::<Unanswered>()));
            let period = self.note(Job::Changes, ended);
            let took = self.host.now() - began;
            if period.is_some() {
                self.slowest_round.update(|slowest| took.max(slowest * 15 / 16));
            }
            let rest = period.unwrap_or(interval / 2).saturating_sub(took);
            self.host.sleep(rest).await;
        }
    }

    /// Beside the rounds, which a target that is slow to refuse would hold up. The pruning deletes those that are left.
    pub(super) async fn delete_outdated(&self, names: Receiver<String>) {
        let mut batches = names.ready_chunks(MAX_OUTDATED);
        while let Some(batch) = batches.next().await {
            // A busy partition may have no other copy to delete, and so could not tell when the target works again.
            while self.note(Job::Deletion, self.objects.delete_surely(&batch).await).is_none()
                && self.has_turn.get()
            {
                self.host.sleep(self.setup.tuning.interval).await;
            }
            if !self.has_turn.get() {
                self.note(Job::Deletion, Ok(()));
            }
        }
    }

    /// Gives the time from its start to that of the next.
    async fn round(&self, memory: &mut Memory) -> Result<Duration> {
        let tuning = &self.setup.tuning;
        let turn = self.take_stock(&mut memory.stock).await;
        self.has_turn.set(matches!(turn, Ok(true)));
        if !turn? {
            self.note(Job::Deletion, Ok(()));
            self.gives_up.set(false);
            return Ok(tuning.interval / 2);
        } else if self.gives_up.take() {
            tracing::warn!("it cannot take a base, and leaves the backup to a sibling");
            return Ok(Turn::handover_time(tuning));
        }
        let (standing, mut before) = (self.standing.get(), self.progress.borrow().clone());
        self.compare_end(Place::to_model(before.sealed), memory).await?;
        let (from, present) = (Place::to_model(before.through), standing.admitted.next().start());
        if from.epoch <= standing.time_set.back_in {
            before.set_back_from_ms = standing.time_set.back_from_ms;
        }
        let goal = present.min(self.follow_settings(&mut before).await?);
        let (mut progress, mut draft) = (before.clone(), Draft::default());
        let read = self.read(goal, &mut progress, &mut draft).await;
        if progress.through == before.through {
            let Err(error) = read else { return Ok(tuning.interval) };
            let (resume_at, is_gap) = match error.downcast_ref() {
                Some(Unanswered::NotRecorded) if from < standing.recorded_since => (
                    standing.recorded_since,
                    self.is_needed(from.epoch..standing.recorded_since.epoch).await?,
                ),
                Some(Unanswered::Trimmed(_) | Unanswered::Gap(_)) => (present, None),
                _ => return Err(error),
            };
            let is_trimmed = matches!(error.downcast_ref(), Some(Unanswered::Trimmed(_)));
            let is_gap = match is_gap {
                Some(is_gap) => is_gap,
                None if self.has_waited(from, memory).await? => true,
                None => return Err(error),
            };
            memory.overtaken_at = is_trimmed.then(|| self.host.now());
            let progress = self.skip(before, resume_at, is_gap).await?;
            return self.store(progress, false, memory).await.map(|()| Duration::ZERO);
        }

        let through = Place::to_model(progress.through);
        let mut known = memory.shape.take().filter(|(_, until)| *until == from).map(|it| it.0);
        for (epoch, shape) in std::mem::take(&mut draft.shapes) {
            // A partition that is removed reports no lag, so this one does until a promise has passed the retirement.
            if known.as_ref().is_none_or(|it| it.partitions.len() > shape.partitions.len()) {
                progress.unbased_since_ms.get_or_insert(before.reached_ms);
                progress.shrunk_epoch = epoch.0;
            }
            if known.as_deref() != Some(&shape) {
                let branch = self.history.borrow().branches.at(epoch).and_then(Branch::of);
                self.objects.put(&names::shape(epoch), &StoredShape::of(&shape, branch)).await?;
                progress.shape_epochs.extend((self.setup.partition == FIRST).then_some(epoch.0));
                known = Some(shape.into());
            }
        }
        memory.shape = known.map(|shape| (shape, through));
        // Time never goes back, so usually only the last block is opened.
        for block in draft.blocks.iter().rev().filter(|it| !it.data.is_empty()) {
            let blocks::Outline { wall_ms, log_time_ms, .. } = blocks::outline(&block.data)?;
            progress.reached_ms = progress.reached_ms.max(log_time_ms);
            progress.wall_ms = progress.wall_ms.max(wall_ms);
            if wall_ms > 0 {
                break;
            }
        }
        if through == present {
            progress.wall_ms = progress.wall_ms.max(standing.wall_ms);
            progress.reached_ms = standing.time.millis;
        }
        note_leap(&before, &mut progress);
        self.note_history(&mut progress);
        let has_segment = draft.bytes > 0;
        if has_segment {
            let began = self.host.now();
            self.seal(&before, &mut progress, draft).await?;
            let time = self.host.now() - began;
            memory.stock.turn.note_segment(time);
            // Rounds without a rest would each find their own progress, so two replicas would both keep the turn.
            if (through < present || time >= tuning.interval / 2) && self.is_overtaken(from).await?
            {
                return Ok(tuning.interval / 2);
            }
        }
        self.store(progress, has_segment, memory).await?;
        Ok(match memory.overtaken_at {
            _ if through < present && read.is_ok() => Duration::ZERO,
            Some(at) if self.host.now() - at < HURRY_FACTOR * tuning.gap_timeout => {
                tuning.interval / HURRY_FACTOR
            }
            _ => tuning.interval,
        })
    }

    /// A replica that lacks those changes waits for them as long as for any others.
    async fn compare_end(&self, sealed: Position, memory: &mut Memory) -> Result<()> {
        let subject = Some((sealed, self.standing.get().restored_at));
        if memory.compared != subject
            && let Err(error) = self.replace_overruled(sealed).await
        {
            let is_lacking = matches!(error.downcast_ref(), Some(Unanswered::Gap(_)));
            if !(is_lacking && self.has_waited(sealed, memory).await?) {
                return Err(error);
            }
        }
        memory.compared = subject;
        Ok(())
    }

    /// Whether a sibling has stored changes after `from`.
    async fn is_overtaken(&self, from: Position) -> Result<bool> {
        let stored = or_flaw(self.objects.get(&names::progress(self.setup.partition)).await)?;
        Ok(stored.is_ok_and(|it: Progress| {
            it.zone != u32::from(self.setup.zone.0) && Place::to_model(it.through) > from
        }))
    }

    /// Gives the progress the present settings, once it has reached the epochs that ran under those. Says up to
    /// where the progress's settings hold.
    async fn follow_settings(&self, progress: &mut Progress) -> Result<Position> {
        let (present, standing) = (self.inheritance(), self.standing.get());
        let since = standing.started_by.map(|it| it.next().max(standing.unconfigured_from));
        let since = since.map_or(Position::MAX, Epoch::start);
        match progress.inheritance {
            Some(same) if same == present => {}
            Some(earlier) if Place::to_model(progress.through) < since => {
                // Another process may have made the change, in any of these epochs.
                let safer = Some(safer_of(earlier, present));
                if safer != progress.inheritance {
                    self.seal_silence(progress).await?;
                    progress.inheritance = safer;
                }
                return Ok(since);
            }
            Some(_) => self.seal_silence(progress).await?,
            // 0.2.0 took the wall time from the uploader's clock.
            None => (progress.wall_ms, progress.reached_ms) = (0, progress.log_time_ms),
        }
        progress.inheritance = Some(present);
        Ok(Position::MAX)
    }

    /// Reads on from `progress` and advances it, until `goal` or a full segment.
    pub(super) async fn read(
        &self,
        goal: Position,
        progress: &mut Progress,
        draft: &mut Draft,
    ) -> Result<()> {
        let mut through = Place::to_model(progress.through);
        while through < goal && draft.bytes < self.setup.tuning.segment_bytes {
            let Reply::Changes(page) = self.host.ask(Query::Changes(through..goal)).await? else {
                unreachable!("the core answers in kind")
            };
            // Only the branches and the state of the round's start have been compared with the target's.
            let Standing { branch, restored_at, .. } = self.standing.get();
            if page.blocks.is_empty() || (page.branch, page.restored_at) != (branch, restored_at) {
                break;
            }
            for block in page.blocks {
                if block.from.epoch < self.standing.get().unconfigured_from {
                    draft.shapes.extend(blocks::outline(&block.data)?.shapes);
                }
                let data = if blocks::has_entries(&block.data) { block.data } else { Bytes::new() };
                let (to, log_time_ms) = (Place::of(block.to), block.time.millis);
                draft.bytes += data.len();
                draft.blocks.push(SegmentBlock { to, log_time_ms, data, wall_ms: 0 });
                (through, progress.through, progress.log_time_ms) = (block.to, to, log_time_ms);
            }
        }
        Ok(())
    }

    /// Stores the draft as a segment, behind the stretch without entries that only the progress has told of.
    async fn seal(&self, before: &Progress, progress: &mut Progress, draft: Draft) -> Result<()> {
        let Draft { mut blocks, bytes, .. } = draft;
        if before.sealed != before.through {
            let (to, log_time_ms) = (before.through, before.log_time_ms);
            blocks.insert(
                0,
                SegmentBlock { to, log_time_ms, data: Bytes::new(), wall_ms: before.wall_ms },
            );
        }
        let range = Place::to_model(before.sealed)..Place::to_model(progress.through);
        let name =
            SegmentName { partition: self.setup.partition, range, wall_ms: progress.wall_ms };
        let segment =
            Segment { branch: progress.branch, blocks, inheritance: progress.inheritance };
        self.objects.put(&name.path(), &segment).await?;
        self.report(|report| report.uploaded_bytes += bytes as u64);
        progress.sealed = progress.through;
        progress.change_bytes += bytes as u64;
        Ok(())
    }

    async fn seal_silence(&self, progress: &mut Progress) -> Result<()> {
        if progress.sealed != progress.through {
            self.seal(&progress.clone(), progress, Draft::default()).await?;
        }
        Ok(())
    }

    /// Whether the siblings have had their time. It fails if the target takes no writes, which would be why they have not.
    async fn has_waited(&self, at: Position, memory: &mut Memory) -> Result<bool> {
        let probe = names::probe(self.setup.partition);
        self.objects.put_bytes(&probe, Bytes::new()).await?;
        _ = self.objects.target.delete(&probe).await;
        let now = self.host.now();
        memory.lacking.take_if(|(position, _)| *position != at);
        Ok(now - memory.lacking.get_or_insert((at, now)).1 >= self.setup.tuning.gap_timeout)
    }

    async fn skip(&self, mut progress: Progress, to: Position, is_gap: bool) -> Result<Progress> {
        self.seal_silence(&mut progress).await?;
        if is_gap {
            let from = Place::to_model(progress.through).epoch;
            let millis = *progress.unbased_since_ms.get_or_insert(progress.reached_ms);
            self.declare(self.setup.partition, from..to.epoch, LogTime { millis }).await?;
        } else {
            progress.unneeded_epoch = Some(to.epoch.0);
        }
        (progress.sealed, progress.through) = (Place::of(to), Place::of(to));
        (progress.resumed_epoch, progress.log_time_ms) =
            (to.epoch.0, self.standing.get().time.millis);
        self.note_history(&mut progress);
        Ok(progress)
    }

    fn note_history(&self, progress: &mut Progress) {
        let history = self.history.borrow();
        let begun = history.up_to(Place::to_model(progress.through).epoch).len();
        // `upgrade finalise` tells a replica of earlier branches. Nobody has compared those with the target's.
        let first = History::of(progress).branches.first().map(|it| it.epoch).unwrap_or_default();
        let earlier = history.branches.partition_point(|it| it.epoch < first);
        let branches = history.branches.iter().take(begun.max(earlier + 1)).skip(earlier);
        progress.branches = branches.flat_map(|&branch| Branch::of(branch)).collect();
        progress.branch = progress.branches.last().copied();
    }

    async fn store(
        &self,
        mut progress: Progress,
        has_segment: bool,
        memory: &mut Memory,
    ) -> Result<()> {
        (progress.zone, progress.site) = (self.setup.zone.0.into(), Some(self.setup.site.clone()));
        progress.based_epoch = progress.based_epoch.max(self.based_epoch.get().0);
        progress.first_restorable_ms = self.first_restorable_ms.get();
        if let (number, Some(promise)) = &*self.promise.borrow() {
            let stuck_since_ms = promise.stuck_since_ms.filter(|_| self.audits.get());
            let is_unbased =
                promise.last_epoch + 1 < progress.resumed_epoch.max(progress.shrunk_epoch).max(2);
            let own = progress.unbased_since_ms.filter(|_| is_unbased);
            progress.unbased_since_ms = own.into_iter().chain(stuck_since_ms).min();
            let promised = Place::to_model(promise.progress.first().and_then(|it| it.through));
            progress.shape_epochs.retain(|&epoch| epoch >= promised.epoch.0);
            progress.last_promise = if self.setup.partition == FIRST { *number } else { 0 };
            progress.promised_ms = promise.log_time_ms;
            if promise.last_epoch + 1 >= self.standing.get().unconfigured_from.0 {
                progress.partitions = 0;
            }
        }
        if self.setup.partition == FIRST {
            let active = self.standing.get().active_partitions;
            progress.partitions = progress.partitions.max(active.into());
        }
        self.report(|report| {
            let jobs = [Job::Bases, Job::Audit, Job::Scrub, Job::Deletion];
            let failures = jobs.map(|job| &report.failures[job as usize]);
            progress.failure = failures.into_iter().flatten().next().cloned().unwrap_or_default();
        });
        // A turn's first round stores one in any case, so that the next shows whether the target deletes.
        let needs_copy = !has_segment || memory.stock.marks_tended_at.is_none();
        let copy = needs_copy.then(|| Reached::of(self.setup.partition, &progress).path());
        if let Some(copy) = &copy {
            self.objects.put(copy, &progress).await?;
        }
        self.mark(&mut progress, &mut memory.stock.marks_tended_at).await?;
        let Progress { resumed_epoch, wall_ms, .. } = progress;
        let (outdated, its_epoch, its_ms) =
            std::mem::replace(&mut memory.copy, (copy, resumed_epoch, wall_ms));
        // One from before a gap may be all that tells of a stretch without entries, and any may be all that tells its time.
        let is_spare = its_epoch == resumed_epoch && its_ms <= wall_ms && outdated != memory.copy.0;
        if let Some(name) = outdated.filter(|_| is_spare) {
            _ = self.outdated.borrow_mut().try_send(name);
        }
        self.objects.put(&names::progress(self.setup.partition), &progress).await?;
        memory.compared = Some((Place::to_model(progress.sealed), self.standing.get().restored_at));
        self.publish(progress);
        Ok(())
    }
}

/// The settings that expose no row and forget no id, whichever of the two were in force.
fn safer_of(earlier: Inheritance, later: Inheritance) -> Inheritance {
    let retentions = earlier.receipt_retention_s.zip(later.receipt_retention_s);
    Inheritance {
        secure: earlier.secure || later.secure,
        receipt_retention_s: retentions.map(|(one, other)| one.max(other)),
        ..earlier
    }
}
