//! Snapshots: exactly the state after one epoch, kept under a lease.
//!
//! A checkpoint catches some epochs part done, and so cannot be the base of a backup: a deposit must not be applied
//! twice. So a snapshot is a checkpoint together with what its unfinished tasks go on to write
//! (`schedule/settling.rs`). No transaction waits for it. If those tasks stand still, some partition is down, and the
//! replica gives the snapshot up. It is leased only once a sibling has agreed on its epoch.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use lockstep_model::{Config, Epoch, Event, Time, limits, log::Branch, store::View};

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
    /// The queries for a new one, each with the time by which its checkpoint must have been taken.
    wanted: Vec<(QueryId, Asker, Time)>,
    rest_until: Time,
    taking: Option<Taking>,
    /// Each with its end.
    leases: BTreeMap<Lease, (Snapshot, Asker, Time)>,
    queued_pages: VecDeque<(QueryId, Asker, Work)>,
    running_pages: Vec<(QueryId, Asker)>,
}

/// A snapshot whose checkpoint has been taken.
struct Taking {
    askers: Vec<(QueryId, Asker)>,
    epoch: Epoch,
    branch: Branch,
    config: Arc<Config>,
    /// Once the checkpoint is stored.
    view: Option<Arc<dyn View>>,
    /// The last complete epoch up to `epoch`, and since when it has been.
    complete: (Epoch, Time),
}

impl Snapshots {
    /// Whether the next checkpoint should be that of a snapshot.
    pub fn is_due(&self, now: Time) -> bool {
        self.is_wanted() && self.taking.is_none() && now >= self.rest_until
    }

    pub fn is_wanted(&self) -> bool {
        !self.wanted.is_empty()
    }

    pub fn open(&mut self, id: QueryId, asker: Asker, context: &mut Context) {
        let taking = self.taking.iter().flat_map(|it| &it.askers).map(|it| it.1);
        let opening = taking.chain(self.wanted.iter().map(|it| it.1));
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

    /// Takes the view of each checkpoint that has one.
    pub fn stored(&mut self, view: Arc<dyn View>) {
        if let Some(taking) = &mut self.taking {
            taking.view.get_or_insert(view);
        }
    }
}

impl Running {
    pub fn open_snapshots(&self) -> usize {
        self.snapshots.leases.len()
    }

    /// To be called as the checkpoint is taken.
    pub(super) fn begin_snapshot(&mut self, context: &mut Context) {
        let tuning = &context.tuning.executor;
        self.snapshots.rest_until = context.now + tuning.min_snapshot_rest;
        self.snapshots.taking = Some(Taking {
            askers: self.snapshots.wanted.drain(..).map(|(id, asker, _)| (id, asker)).collect(),
            epoch: self.admitted(),
            branch: self.branch_for_readers(),
            config: self.scheduler.config().clone(),
            view: None,
            complete: (self.scheduler.hash_history.complete(), context.now),
        });
        self.scheduler.begin_settling();
        context.wake_by(context.now + tuning.max_snapshot_stall);
    }

    /// Answers the queries that it can, and ends the leases that have run out.
    pub(super) fn tend_snapshots(&mut self, context: &mut Context) {
        let now = context.now;
        self.snapshots.leases.retain(|_, (.., end)| now < *end);
        if let Some(taking) = self.snapshots.taking.take() {
            self.snapshots.taking = self.go_on_taking(taking, context);
        }
        let Some(&(.., deadline)) = self.snapshots.wanted.first() else { return };
        // Under an overload all three are behind, and an old snapshot is better than none.
        let has_better_sibling =
            context.sibling_reports.has_one_serving(now, &context.tuning.executor);
        let is_unfit =
            self.staleness(now).is_some() && (has_better_sibling || !self.is_fit_to_donate(now));
        if is_unfit || now >= deadline {
            let reason = if is_unfit { Unanswered::NotServing } else { Unanswered::Busy };
            for (id, ..) in self.snapshots.wanted.drain(..) {
                context.answer(id, Err(reason.clone()));
            }
        } else if now < self.snapshots.rest_until {
            context.wake_by(self.snapshots.rest_until);
        } else {
            context.wake_by(deadline);
        }
    }

    /// Gives it back unless it has been leased or given up.
    fn go_on_taking(&mut self, mut taking: Taking, context: &mut Context) -> Option<Taking> {
        let (now, memory) = (context.now, &context.settings.memory);
        let complete = self.scheduler.hash_history.complete().min(taking.epoch);
        if complete > taking.complete.0 {
            taking.complete = (complete, now);
        }
        let is_settled = complete == taking.epoch;
        // As for a checkpoint, a lender's siblings get a moment to tell that its rows were wrong.
        let patience = match is_settled {
            true if self.vouching.is_open_by(complete) => {
                context.tuning.path.pressed_wait_for_vouching
            }
            true => Default::default(),
            false => context.tuning.executor.max_snapshot_stall,
        };
        let end = taking.complete.1 + patience;
        let held: usize = self.snapshots.leases.values().map(|it| it.0.late.bytes()).sum();
        let room = (memory.task_bytes + limits::TXN_BYTES).saturating_sub(held);
        let is_stuck = !is_settled && (now >= end || self.scheduler.settling_bytes() > room);
        if is_stuck || self.audit.is_mute(now) {
            self.scheduler.end_settling();
            context.counters.count(Event::SnapshotGivenUp);
            for (id, _) in taking.askers {
                let why = if is_stuck { Unanswered::Unsettled } else { Unanswered::NotServing };
                context.answer(id, Err(why));
            }
            return None;
        } else if is_settled && self.audit.agreed() < taking.epoch {
            let period = context.tuning.executor.min_append_interval;
            self.audit.hasten(&self.scheduler.hash_history, period, context);
            return Some(taking);
        } else if now < end {
            context.wake_by(end);
            return Some(taking);
        }
        let Some(view) = taking.view.take() else { return Some(taking) };
        let Taking { askers, epoch, branch, config, .. } = taking;
        let late = Arc::new(self.scheduler.end_settling());
        context.counters.add(Event::SnapshotHadLateWrites, usize::from(late.bytes() > 0));
        let rows_hash = self.scheduler.hash_history.hash_at(epoch).ok().map(|it| it.rows);
        let snapshot = Snapshot { view, late, rows_hash, config, partition: context.partition };
        let lifetime = context.tuning.executor.snapshot_lease;
        for (id, asker) in askers {
            let lease = Lease(context.random.u64(..));
            self.snapshots.leases.insert(lease, (snapshot.clone(), asker, now + lifetime));
            context.counters.count(Event::SnapshotOpened);
            context.answer(id, Ok(Reply::Snapshot { lease, epoch, branch, lifetime }));
        }
        None
    }
}
