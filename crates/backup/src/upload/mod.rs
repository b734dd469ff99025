//! The upload, which runs beside every replica while the configuration names a target.
//!
//! A partition's three replicas share the work through the target alone. Each watches the partition's progress, and
//! whoever wrote that last has the *turn* (`turn`). Two that both believe so only waste some work. The one whose turn
//! it is does five things side by side:
//!
//! - `changes` uploads the change log, once a second, after taking `stock`, and `marks` how far it has got. `gaps` declares what it cannot get, and `overruled` replaces what a repair has found wrong.
//! - `bases` uploads the `pages` of a snapshot whenever a restore needs one, or the last has become too old. `basing` keeps siblings from that meanwhile.
//! - `audit` finds what can be restored, and stores that as a promise. Partition 0 does that for all.
//! - `scrub` looks for damage, and `prune` deletes what is past the retention. Partition 0 does both for all too.
//!
//! Every replica also records the `leads` of the cluster's time over its own clock.
//!
//! It is one future, which meets the world only through a [`Host`] and a [`Target`](crate::Target). It needs nothing
//! that the target does not have, so it may be dropped at any point.

mod audit;
mod bases;
mod basing;
mod changes;
mod gaps;
mod leads;
mod marks;
mod overruled;
mod pages;
mod prune;
mod scrub;
mod stock;
mod turn;
mod twins;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    rc::Rc,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use futures::{
    channel::mpsc,
    future::{BoxFuture, join3, join5},
};
use lockstep_executor::query::{Answer, Query, Reply, Standing, Unanswered};
use lockstep_model::{BackupPlan, Epoch, LogTime, PartitionId, Time, Zone, tuning::BackupTuning};
pub use lockstep_portable::{Inheritance, Site};
use lockstep_portable::{Place, Progress, Promise};

use crate::{history::History, names::BaseName, objects::Objects};

/// What a node's status puts before each of a [`Report`]'s failures.
pub const FAILURE_NOTE: &str = "its backup fails: ";
/// How the failure ends that tells of a lost object, while the upload makes up for that.
pub const MENDING_NOTE: &str = ". New bases are being taken";
/// How many copies of progresses may wait for their deletion.
const MAX_OUTDATED: usize = 64;

/// The replica, and its machine.
pub trait Host {
    /// A query that gets no answer in time counts as refused.
    fn ask(&self, query: Query) -> BoxFuture<'static, Answer>;
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn now(&self) -> Time;
    /// The machine's own clock, since 1970.
    fn wall_ms(&self) -> u64;
    fn random(&self) -> u32;
}

#[derive(Clone)]
pub struct Setup {
    pub partition: PartitionId,
    pub zone: Zone,
    pub plan: BackupPlan,
    pub tuning: BackupTuning,
    /// This process's settings.
    pub inheritance: Inheritance,
    pub site: Site,
}

/// What one replica knows of its partition's backup.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The target has the partition's changes up to this epoch.
    pub epoch: Epoch,
    /// As far as this partition knows, the backup can be restored up to this time.
    restorable: Option<LogTime>,
    /// By this replica.
    pub uploaded_bytes: u64,
    /// By [`Job`].
    failures: [Option<String>; 7],
}

#[derive(Clone, Copy)]
enum Job {
    Changes,
    Bases,
    Audit,
    Scrub,
    Prune,
    /// That of the copies of the progress before.
    Deletion,
    /// Those of the sibling that has the turn.
    Sibling,
}

/// What the jobs share.
struct Upload {
    host: Rc<dyn Host>,
    objects: Objects,
    setup: Setup,
    report: Arc<Mutex<Report>>,
    standing: Cell<Standing>,
    history: RefCell<History>,
    /// The furthest that was read or written.
    progress: RefCell<Progress>,
    has_turn: Cell<bool>,
    /// Takes the names of the copies of progresses that are to be deleted.
    outdated: RefCell<mpsc::Sender<String>>,
    /// Partition 0 reports the lag of the whole backup, unless it is down. So the others repeat that while its upload is behind.
    first_restorable_ms: Cell<Option<u64>>,
    /// Of the last few rounds of changes that have ended well.
    slowest_round: Cell<Duration>,
    /// The longest that a page has taken to arrive after its base had given way.
    slowest_page: Cell<Duration>,
    /// Whether the changes have had a gap during this replica's last base, or its present one.
    loses_changes: Cell<bool>,
    /// Whether the audit comes with this partition's turn.
    audits: Cell<bool>,
    /// Where the span after a gap begins, while the audit waits for the progress to tell of that.
    based_epoch: Cell<Epoch>,
    /// Set when a sibling should have the turn, since this replica cannot take a base.
    gives_up: Cell<bool>,
    /// How often it has done so since its last base.
    turns_given_up: Cell<u32>,
    /// The number of the last promise that is known, and what the last audit has found.
    promise: RefCell<(u64, Option<Promise>)>,
    /// A horizon and its bases, until a promise has withdrawn the other bases up to it.
    withdrawal: RefCell<Option<(Epoch, Vec<BaseName>)>>,
}

/// It never ends.
pub async fn run(host: Rc<dyn Host>, objects: Objects, setup: Setup, report: Arc<Mutex<Report>>) {
    let (standing, history, progress, has_turn, audits, promise, withdrawal) = Default::default();
    let (outdated, to_delete) = mpsc::channel(MAX_OUTDATED);
    let upload = Upload {
        outdated: outdated.into(),
        host,
        objects,
        setup,
        report,
        standing,
        history,
        progress,
        has_turn,
        first_restorable_ms: Cell::default(),
        slowest_page: Cell::default(),
        slowest_round: Cell::default(),
        loses_changes: Cell::default(),
        based_epoch: Cell::default(),
        gives_up: Cell::default(),
        turns_given_up: Cell::default(),
        audits,
        promise,
        withdrawal,
    };
    join5(
        upload.upload_changes(),
        upload.upload_bases(),
        upload.audit(),
        upload.scrub(),
        join3(upload.prune(), upload.record_leads(), upload.delete_outdated(to_delete)),
    )
    .await;
}

impl Upload {
    /// `standing` is that of the round's start.
    async fn present(&self) -> Result<Standing> {
        match self.host.ask(Query::Standing).await? {
            Reply::Standing(standing) => Ok(standing),
            _ => unreachable!("the core answers in kind"),
        }
    }

    fn is_active(&self, standing: &Standing) -> bool {
        self.setup.partition.0 < standing.active_partitions
    }

    /// The settings that are in force.
    fn inheritance(&self) -> Inheritance {
        let (own, listed) = (self.setup.inheritance, self.standing.get().receipt_retention_s);
        Inheritance { receipt_retention_s: listed.unwrap_or(own.receipt_retention_s), ..own }
    }

    fn report(&self, edit: impl FnOnce(&mut Report)) {
        edit(&mut self.report.lock().expect("no thread has panicked"));
    }

    fn publish(&self, progress: Progress) {
        self.report(|report| {
            // Later epochs may be of a history that this replica will not have.
            let uploaded = Place::to_model(progress.through).epoch.back(1);
            report.epoch = uploaded.min(self.standing.get().admitted);
            let millis =
                restorable_ms(&progress).min(progress.first_restorable_ms.unwrap_or(u64::MAX));
            report.restorable = Some(LogTime { millis });
        });
        self.progress.replace(progress);
        self.report_for_removed(&self.standing.get());
    }

    /// A partition that is removed reports no lag, and may have been the furthest behind. So after a shrink,
    /// partition 0 reports no more than the last promise, until a promise has passed the shrink.
    fn report_for_removed(&self, standing: &Standing) {
        let Progress { partitions, promised_ms, .. } = *self.progress.borrow();
        if u32::from(standing.active_partitions) < partitions {
            let promised = LogTime { millis: promised_ms }.max(self.setup.plan.since);
            self.report(|report| report.restorable = report.restorable.min(Some(promised)));
        }
    }

    /// Shows how a job's last step has ended. The replica reports its own troubles.
    fn note<T>(&self, job: Job, result: Result<T>) -> Option<T> {
        let error = result.as_ref().err().filter(|error| !error.is::<Unanswered>());
        let failure = error.map(|error| format!("{error:#}"));
        self.report(|report| {
            match (&report.failures[job as usize], &failure) {
                (None, Some(failure)) => tracing::error!("the backup fails: {failure}"),
                (Some(_), None) => tracing::info!("the backup goes on"),
                _ => {}
            }
            report.failures[job as usize] = failure;
        });
        result.ok()
    }
}

/// Where a restore would end, as far as that partition's upload knows.
fn restorable_ms(progress: &Progress) -> u64 {
    progress.unbased_since_ms.unwrap_or(progress.reached().millis)
}

impl Report {
    /// For a target that cannot even be tried.
    pub fn failing(error: &anyhow::Error) -> Report {
        let mut report = Report::default();
        report.failures[Job::Changes as usize] = Some(format!("{error:#}"));
        report
    }

    /// How much a restore would lose if the cluster were lost at `now`.
    pub fn lag(&self, plan: &BackupPlan, now: LogTime) -> Duration {
        Duration::from_millis(
            now.millis.saturating_sub(self.restorable.unwrap_or(plan.since).millis),
        )
    }

    pub fn failures(&self) -> BTreeSet<&String> {
        self.failures.iter().flatten().collect()
    }
}
