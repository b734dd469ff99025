//! Snapshots: checkpoints that are exactly the state after one epoch, kept under a lease.
//!
//! An ordinary checkpoint catches some epochs part done, and so cannot be the base of a backup: a deposit must not
//! be applied twice. For a *settled* checkpoint the replica admits no more slices, finishes the tasks that it
//! has, takes the checkpoint, and goes on. Its tasks wait only for earlier epochs, so that takes about one trip of a
//! loan. If it takes long, some partition is down, and the replica gives up.
//!
//! A sibling answers the partition's callers meanwhile, so one must be serving. The replica rests after each pause,
//! so that no reader can keep it behind.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use lockstep_model::{Config, Event, Time, store::View};

use super::Running;
use crate::{
    bulk::Snapshot,
    context::Context,
    job::Work,
    query::{Answer, Asker, Lease, QueryId, Reply, SnapshotPart, Unanswered},
};

/// Each keeps the rows that have been overwritten since on the disk. Askers [share](Asker::has_place) them, and one that
/// is alone gets eight.
const MAX_LEASES: usize = 14;
pub const MAX_RUNNING_PAGES: usize = 2;
const MAX_QUEUED_PAGES: usize = 54;

#[derive(Default)]
pub struct Snapshots {
    /// The queries for a new one, each with the time by which its pause must have begun.
    wanted: Vec<(QueryId, Asker, Time)>,
    /// While set, no slice is admitted. It holds the time at which the replica gives up.
    pause: Option<Time>,
    rest_until: Time,
    /// The queries that get the checkpoint which is being stored, each with its configuration.
    storing: Vec<(QueryId, Asker, Arc<Config>)>,
    /// Each with its end.
    leases: BTreeMap<Lease, (Snapshot, Asker, Time)>,
    queued_pages: VecDeque<(QueryId, Asker, Work)>,
    running_pages: Vec<(QueryId, Asker)>,
}

impl Snapshots {
    pub fn is_pausing(&self) -> bool {
        self.pause.is_some()
    }

    pub fn is_wanted(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn open(&mut self, id: QueryId, asker: Asker, context: &mut Context) {
        let opening = self.storing.iter().map(|it| it.1).chain(self.wanted.iter().map(|it| it.1));
        let deadline = context.now + context.tuning.executor.max_snapshot_wait;
        match asker.has_place(MAX_LEASES, self.leases.values().map(|it| it.1).chain(opening)) {
            true => self.wanted.push((id, asker, deadline)),
            false => context.answer(id, Err(Unanswered::Busy)),
        }
    }

    pub fn read(
        &mut self,
        id: QueryId,
        asker: Asker,
        lease: Lease,
        part: SnapshotPart,
        context: &mut Context,
    ) {
        let Some((snapshot, _, end)) = self.leases.get_mut(&lease) else {
            return context.answer(id, Err(Unanswered::NoSnapshot));
        };
        *end = context.now + context.tuning.executor.snapshot_lease;
        let (snapshot, max_bytes) = (snapshot.clone(), context.tuning.executor.page_bytes);
        self.queue(id, asker, Work::ReadSnapshot { id, snapshot, part, max_bytes }, context);
    }

    /// Queues a job that ends in [`Snapshots::page_read`].
    pub fn queue(&mut self, id: QueryId, asker: Asker, work: Work, context: &mut Context) {
        match asker.has_place(MAX_QUEUED_PAGES, self.queued_pages.iter().map(|it| it.1)) {
            true => self.queued_pages.push_back((id, asker, work)),
            false => context.answer(id, Err(Unanswered::Busy)),
        }
    }

    pub fn close(&mut self, id: QueryId, lease: Lease, context: &mut Context) {
        self.leases.remove(&lease);
        context.answer(id, Ok(Reply::Closed));
    }

    /// Ends every lease but the uploader's, so that the disk gets back what they keep.
    pub fn give_way(&mut self) {
        if self.leases.extract_if(.., |_, (_, asker, _)| *asker != Asker::Uploader).count() > 0 {
            tracing::warn!("closing all snapshots, since writes need the room that they keep");
        }
    }

    pub fn page_read(&mut self, id: QueryId, answer: Answer, context: &mut Context) {
        self.running_pages.retain(|it| it.0 != id);
        context.answer(id, answer);
    }

    /// An asker that has no job running goes first.
    pub fn start_jobs(&mut self, context: &mut Context) {
        while self.running_pages.len() < MAX_RUNNING_PAGES {
            let is_idle = |asker| self.running_pages.iter().all(|it| it.1 != asker);
            let next = self.queued_pages.iter().position(|it| is_idle(it.1)).unwrap_or(0);
            let Some((id, asker, work)) = self.queued_pages.remove(next) else { return };
            self.running_pages.push((id, asker));
            context.start(work);
        }
    }

    /// Ends the pause, since the checkpoint that is being taken is settled.
    pub fn taken(&mut self, config: &Arc<Config>, context: &Context) {
        self.storing =
            self.end_pause(context).map(|(id, asker)| (id, asker, config.clone())).collect();
    }

    fn end_pause(&mut self, context: &Context) -> impl Iterator<Item = (QueryId, Asker)> + use<> {
        if self.pause.take().is_some() {
            self.rest_until = context.now + context.tuning.executor.min_snapshot_rest;
        }
        std::mem::take(&mut self.wanted).into_iter().map(|(id, asker, _)| (id, asker))
    }

    fn refuse(&mut self, reason: Unanswered, context: &mut Context) {
        self.end_pause(context).for_each(|(id, _)| context.answer(id, Err(reason.clone())));
    }
}

impl Running {
    pub fn open_snapshots(&self) -> usize {
        self.snapshots.leases.len()
    }

    /// Whether the replica has paused, and its state is now exactly that after the last epoch admitted.
    pub(super) fn is_settled(&self) -> bool {
        self.snapshots.is_pausing() && self.scheduler.hash_history.hash_at(self.admitted()).is_ok()
    }

    /// Begins a pause or gives one up, and ends the leases that have run out.
    pub(super) fn tend_snapshots(&mut self, context: &mut Context) {
        let now = context.now;
        self.snapshots.leases.retain(|_, (.., end)| now < *end);
        let Some(&(.., deadline)) = self.snapshots.wanted.first() else { return };
        let can_pause = !self.checkpointing && now >= self.snapshots.rest_until;
        match self.snapshots.pause {
            Some(end) if now < end => context.wake_by(end),
            Some(_) => {
                context.counters.count(Event::SnapshotGivenUp);
                self.snapshots.refuse(Unanswered::Unsettled, context);
            }
            None if self.staleness(now).is_some() => {
                self.snapshots.refuse(Unanswered::NotServing, context)
            }
            None if !context.sibling_reports.has_one_serving(now, &context.tuning.executor) => {
                self.snapshots.refuse(Unanswered::NoSibling, context)
            }
            None if can_pause => {
                let end = now + context.tuning.executor.max_snapshot_pause;
                self.snapshots.pause = Some(end);
                context.wake_by(end);
            }
            None if now >= deadline => self.snapshots.refuse(Unanswered::Busy, context),
            None if self.checkpointing => context.wake_by(deadline),
            None => context.wake_by(self.snapshots.rest_until),
        }
    }

    /// Gives the checkpoint that has just been stored to those who wait for it, if any do.
    pub(super) fn lease_snapshot(&mut self, view: &Arc<dyn View>, context: &mut Context) {
        let (epoch, branch) = (self.watermark.through, self.branch_for_readers());
        let lifetime = context.tuning.executor.snapshot_lease;
        for (id, asker, config) in std::mem::take(&mut self.snapshots.storing) {
            let lease = Lease(context.random.u64(..));
            let snapshot = Snapshot { view: view.clone(), config, partition: context.partition };
            self.snapshots.leases.insert(lease, (snapshot, asker, context.now + lifetime));
            context.counters.count(Event::SnapshotOpened);
            context.answer(id, Ok(Reply::Snapshot { lease, epoch, branch, lifetime }));
        }
    }
}
