//! Begins each round of the upload: how far the target has got, whether it holds this cluster's history, and whose
//! turn it is.
//!
//! # Invariants
//!
//! - A replica uploads nothing unless its history has all that the target holds of its own partition, and of partition 0.
//!   So a copy of the cluster cannot get in through a partition that the original lacks.
//! - A cluster at new addresses may be a copy whose original has yet to go on. So it writes nothing until it is told to.

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join;
use lockstep_executor::query::{Query, Reply, Standing, Unanswered};
use lockstep_model::{Epoch, Position, Time, Zone, log};
use lockstep_portable::{Entry, Label, Place, Progress, Segment, blocks, entry::Kind};

use super::{
    Job, Upload, restorable_ms,
    turn::{Seen, Turn},
    twins::Forked,
};
use crate::{
    history::History,
    inventory::{FIRST, entries},
    names,
    objects::{Flaw, or_flaw},
};

const MOVED: &str = "the cluster has new addresses, so it may be a copy. If it has moved and the original \
                     is gone, repeat `lockstep backup --to`. In a copy, run `lockstep backup --stop`";
/// How many of the last segments are compared with the change log, if branches cannot tell.
const COMPARED_SEGMENTS: usize = 4;

/// What one round's stock leaves to the next.
#[derive(Default)]
pub struct Stock {
    pub turn: Turn,
    /// When it last made sure of the siblings' marks in this turn.
    pub marks_tended_at: Option<Time>,
    /// The last comparison with the change log: up to where, under which branch, and whether they agreed.
    compared: Option<((Position, log::Branch), bool)>,
    has_disputed: bool,
}

/// How a replica's history stands to a target's, if they are not known to differ.
#[derive(PartialEq)]
enum Fit {
    Fits,
    /// The replica has yet to reach the target's branch.
    Behind,
    /// The replica knows only later branches, as it does before `upgrade finalise`.
    Forgotten,
}

impl Upload {
    /// Says whether this replica is to upload.
    pub(super) async fn take_stock(&self, stock: &mut Stock) -> Result<bool> {
        let stored = or_flaw(self.objects.get(&names::progress(self.setup.partition)).await);
        if stored.is_err()
            && let Ok(standing) = self.present().await
        {
            self.report_for_removed(&standing);
        }
        let stored = stored?;
        let (earlier, standing) = (self.standing.get(), self.ask_standing().await?);
        // A replica that has just started may be on a branch that the cluster has left.
        let is_live =
            |it: Standing| it.is_serving && it.is_in_touch && it.branch == standing.branch;
        let live_branch = (is_live(earlier) && is_live(standing)).then_some(standing.branch);
        let mut progress = match stored {
            Ok(progress) => progress,
            Err(flaw @ Flaw::Foreign(..)) if !self.objects.is_owned().await? => bail!(flaw),
            Err(_) => self.first_progress(&standing).await?,
        };
        let is_mine = self.follow(&mut progress, live_branch, stock).await;
        let is_forked = is_mine.as_ref().is_err_and(|error| error.is::<Forked>());
        if is_forked && live_branch.is_some() && !stock.has_disputed {
            stock.has_disputed = self.dispute(&progress).await.is_ok();
        }
        is_mine
    }

    /// Takes the stored progress over, if it is of this history. Says whether this replica is to upload.
    /// It leaves in `progress` the one that it has judged, which may be further.
    async fn follow(
        &self,
        progress: &mut Progress,
        live_branch: Option<log::Branch>,
        stock: &mut Stock,
    ) -> Result<bool> {
        let lag = Duration::from_millis(
            self.standing.get().time.millis.saturating_sub(progress.log_time_ms),
        );
        let (writer, through) = (Zone(0).plus(progress.zone), Place::to_model(progress.through));
        let (seen, now) = (Seen { writer, through, lag }, self.host.now());
        stock.turn.has_given_up = self.turns_given_up.get() > 0;
        stock.marks_tended_at.take_if(|_| !self.has_turn.get());
        let is_mine = stock.turn.is_mine(self.setup.zone, seen, now, &self.setup.tuning)
            && self.follow_first(progress, live_branch).await?;
        let failure = std::mem::take(&mut progress.failure);
        let is_siblings = writer != self.setup.zone && !failure.is_empty();
        self.report(|it| it.failures[Job::Sibling as usize] = is_siblings.then_some(failure));

        *progress = self.furthest(progress.clone());
        if is_mine && !self.has_turn.get() {
            let (copies, _) = try_join(self.objects.copies(&[]), self.objects.is_owned()).await?;
            let (known, marks) = (
                (self.setup.partition, &*progress),
                self.objects.marks(self.setup.partition).await?,
            );
            let further = self.objects.progress_beyond(known, &marks, &copies).await?;
            // A base that came before the first progress would make that look lost.
            if let Some(further) = further.filter(|_| progress.branch.is_some()) {
                *progress = further;
            }
        }
        let fits = match self.fit(progress)? {
            Fit::Forgotten => self.compare(progress, stock).await?,
            Fit::Behind if live_branch.is_some() => {
                ensure!(self.unlisted_fork(progress).await?.is_none(), Forked);
                false
            }
            fit => fit == Fit::Fits,
        };
        if fits {
            self.publish(progress.clone());
        }
        Ok(fits && is_mine)
    }

    async fn ask_standing(&self) -> Result<Standing> {
        let standing = self.present().await?;
        let Reply::Branches { branches, admitted, .. } = self.host.ask(Query::Branches).await?
        else {
            unreachable!("the core answers in kind")
        };
        self.history.replace(History { branches, end: admitted.next().start() });
        self.standing.set(standing);
        self.report_for_removed(&standing);
        Ok(standing)
    }

    async fn first_progress(&self, standing: &Standing) -> Result<Progress> {
        let label: Label = self.objects.get_if_any(names::LABEL).await?.context(
            "the target has no label. A folder must be the same one on every host, so check that it \
             is mounted. If it was emptied on purpose, run lockstep backup again",
        )?;
        let start = Epoch(label.since_epoch).next();
        let since_ms =
            if self.is_active(standing) { self.setup.plan.since } else { standing.time }.millis;
        Ok(Progress {
            // So that the zones share the work.
            zone: self.setup.partition.0.into(),
            sealed: Place::of(start.start()),
            through: Place::of(start.start()),
            log_time_ms: since_ms,
            unbased_since_ms: Some(since_ms),
            resumed_epoch: start.0,
            unneeded_epoch: Some(start.0),
            first_promise: (self.setup.partition == FIRST).into(),
            ..Progress::default()
        })
    }

    /// A progress may have been lost, or set back by a late write.
    fn furthest(&self, stored: Progress) -> Progress {
        let (known, promise) = (self.progress.borrow(), self.promise.borrow());
        let promised =
            promise.1.as_ref().and_then(|it| it.progress.get(self.setup.partition.index()));
        let all = promised.into_iter().chain([&*known, &stored]);
        let furthest = all.max_by_key(|it| Place::to_model(it.through)).expect("there are two");
        let Progress { first_promise, last_promise, has_marks, .. } = stored;
        Progress { first_promise, last_promise, has_marks, ..furthest.clone() }
    }

    /// Learns of partition 0's last promise. Says whether that partition is known to upload this cluster's history.
    async fn follow_first(
        &self,
        own: &mut Progress,
        live_branch: Option<log::Branch>,
    ) -> Result<bool> {
        let valid = if self.setup.partition == FIRST {
            let Some(has_moved) = self.has_moved_since(own, live_branch) else { return Ok(false) };
            if has_moved {
                self.fit(own)?;
                let label: Label = self.objects.get(names::LABEL).await?;
                ensure!(self.setup.site.is_same(label.invited_site.as_ref()), MOVED);
                ensure!(label.invited_epoch >= Place::to_model(own.through).epoch.0, MOVED);
            }
            if own.first_promise == 0 {
                own.first_promise = self.objects.last_promise_number().await?.unwrap_or(0) + 1;
            }
            own.first_promise..=own.last_promise
        } else {
            let first = self.objects.get_if_any(&names::progress(FIRST)).await?.unwrap_or_default();
            if self.fit(&first)? != Fit::Fits
                || self.has_moved_since(&first, live_branch) != Some(false)
            {
                return Ok(false);
            }
            let is_behind =
                first.reached() + 2 * self.setup.tuning.takeover_timeout < self.standing.get().time;
            self.first_restorable_ms.set(is_behind.then(|| restorable_ms(&first)));
            first.first_promise..=first.last_promise
        };
        let has_promises = *valid.start() > 0;
        self.audits.set(self.setup.partition == FIRST || !has_promises);
        let is_outdated = !self.has_turn.get() || *valid.end() > self.promise.borrow().0;
        if has_promises
            && is_outdated
            && let Some((number, Ok(promise))) = self.objects.last_promise().await?
            && number >= *valid.start()
        {
            self.promise.replace((number, Some(promise)));
        }
        Ok(true)
    }

    /// Whether it may have, unless that cannot be told yet. 0.2.0 did not record moves, but each begins a branch.
    fn has_moved_since(
        &self,
        progress: &Progress,
        live_branch: Option<log::Branch>,
    ) -> Option<bool> {
        if progress.inheritance.is_some() {
            return Some(!self.setup.site.is_same(progress.site.as_ref()));
        }
        match History::of(progress).branches.last() {
            Some(&last) if self.setup.site.moves > 0 => live_branch.map(|live| live != last),
            _ => Some(false),
        }
    }

    fn fit(&self, progress: &Progress) -> Result<Fit> {
        let (theirs, own) = (History::of(progress), self.history.borrow());
        ensure!(own.fork(&theirs).is_none(), Forked);
        Ok(match theirs.branches.last() {
            Some(last) if last.epoch >= own.end.epoch => Fit::Behind,
            Some(last) if !own.branches.contains(last) => Fit::Forgotten,
            _ => Fit::Fits,
        })
    }

    /// Fails unless the target's log ends as the replica's does. Says whether the replica could tell yet.
    async fn compare(&self, progress: &Progress, stock: &mut Stock) -> Result<bool> {
        let subject = (Place::to_model(progress.through), self.standing.get().branch);
        if stock.compared.is_none_or(|(compared, _)| compared != subject) {
            stock.compared = self.has_same_end(progress).await?.map(|agrees| (subject, agrees));
        }
        ensure!(stock.compared.is_none_or(|(_, agrees)| agrees), Forked);
        Ok(stock.compared.is_some())
    }

    async fn has_same_end(&self, progress: &Progress) -> Result<Option<bool>> {
        let partition = self.setup.partition;
        let base = self.objects.bases_of(names::BASES, partition).await?.into_iter().max();
        let after = base.map(|base| base.epoch.start()).unwrap_or_default();
        let (mut segments, mut all) = (self.objects.segments(partition, after).await?, Vec::new());
        while let Some(name) = segments.next().await? {
            all.push(name);
        }
        let [mut start, through] = [progress.sealed, progress.through].map(Place::to_model);
        let mut stored = Vec::new();
        for name in all.iter().rev().take(COMPARED_SEGMENTS) {
            if name.range.end >= start {
                let Ok(Segment { blocks, .. }) = or_flaw(self.objects.get(&name.path()).await)?
                else {
                    break;
                };
                for block in blocks {
                    stored.extend(outline(entries(&block)?));
                }
                start = start.min(name.range.start);
            }
        }
        let Some((range, logged)) = self.read_outline(start..through).await? else {
            return Ok(None);
        };
        stored.retain(|(position, _)| range.contains(position));
        stored.sort();
        stored.dedup();
        Ok(Some(stored == logged))
    }

    /// Of as much of the range's end as the replica has. If that is nothing, a gap will part the two logs.
    pub(super) async fn read_outline(
        &self,
        mut range: Range<Position>,
    ) -> Result<Option<(Range<Position>, Vec<(Position, Option<u64>)>)>> {
        let (mut at, mut logged) = (range.start, Vec::new());
        while at < range.end {
            let recorded_since = self.standing.get().recorded_since;
            at = match self.host.ask(Query::Changes(at..range.end)).await {
                Ok(Reply::Changes(page)) => {
                    let Some(last) = page.blocks.last() else { return Ok(None) };
                    at = last.to;
                    for block in page.blocks {
                        logged.extend(outline(blocks::entries(&block.data)?));
                    }
                    continue;
                }
                Ok(_) => unreachable!("the core answers in kind"),
                Err(Unanswered::NotRecorded) if at < recorded_since => recorded_since,
                Err(Unanswered::Trimmed(first) | Unanswered::Gap(Range { end: first, .. })) => {
                    first
                }
                Err(refusal) => bail!(refusal),
            };
            (range.start, logged) = (at, Vec::new());
        }
        Ok(Some((range, logged)))
    }
}

/// What all of a partition's replicas record alike, and two histories hardly do.
pub(super) fn outline(entries: Vec<Entry>) -> impl Iterator<Item = (Position, Option<u64>)> {
    let alike = entries.into_iter().filter(|entry| !matches!(entry.kind, Some(Kind::EpochEnd(_))));
    alike.map(|entry| (entry.position(), entry.wall_ms()))
}
