//! The upload, which runs beside every replica while the configuration names a target.
//!
//! A partition's three replicas share the work through the target alone. Each watches the partition's progress, and
//! whoever wrote that last has the *turn* (`turn`). Two that both believe so only waste some work. The one whose turn
//! it is does three things side by side:
//!
//! - `changes` uploads the change log, once a second. `gaps` declares what it cannot get.
//! - `bases` uploads a snapshot at the start, after a gap, and whenever the last has become too old.
//! - `prune` deletes what is past the retention. Partition 0 does that for all.
//!
//! It is one future, which meets the world only through a [`Host`] and a [`Target`](crate::Target). It keeps nothing
//! that the target does not have, so it may be dropped at any point.

mod bases;
mod changes;
mod gaps;
mod prune;
mod turn;

use std::{
    cell::Cell,
    collections::BTreeSet,
    rc::Rc,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Result;
use futures::future::{BoxFuture, join3};
use lockstep_executor::query::{Answer, Query, Standing, Unanswered};
use lockstep_model::{BackupPlan, Epoch, LogTime, PartitionId, Time, Zone, tuning::BackupTuning};
pub use lockstep_portable::Inheritance;
use lockstep_portable::Progress;

use crate::objects::Objects;

/// What a node's status puts before each of a [`Report`]'s failures.
pub const FAILURE_NOTE: &str = "its backup fails: ";

/// The replica, and its machine.
pub trait Host {
    /// A query that gets no answer in time counts as refused.
    fn ask(&self, query: Query) -> BoxFuture<'static, Answer>;
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn now(&self) -> Time;
    fn wall_ms(&self) -> u64;
    fn random(&self) -> u32;
}

pub struct Setup {
    pub partition: PartitionId,
    pub zone: Zone,
    pub plan: BackupPlan,
    pub tuning: BackupTuning,
    pub inheritance: Inheritance,
}

/// What one replica knows of its partition's backup.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// The target has the partition's changes up to this epoch.
    pub epoch: Epoch,
    /// The partition can be restored up to this time, if that is known.
    restorable: Option<LogTime>,
    /// By this replica.
    pub uploaded_bytes: u64,
    /// By [`Job`].
    failures: [Option<String>; 3],
}

#[derive(Clone, Copy)]
enum Job {
    Changes,
    Bases,
    Prune,
}

/// What the three jobs share.
struct Upload {
    host: Rc<dyn Host>,
    objects: Objects,
    setup: Setup,
    report: Arc<Mutex<Report>>,
    standing: Cell<Standing>,
    /// As it was last read or written.
    progress: Cell<Progress>,
    has_turn: Cell<bool>,
    /// Unset until the bases have been looked at in this turn, and after a gap.
    survey: Cell<Option<bases::Survey>>,
    /// Whether every partition that has retired is known to have uploaded all, or has a gap.
    knows_retired: Cell<bool>,
}

/// It never ends.
pub async fn run(host: Rc<dyn Host>, objects: Objects, setup: Setup, report: Arc<Mutex<Report>>) {
    let (standing, progress, has_turn, survey, knows_retired) = Default::default();
    let upload = Upload {
        host,
        objects,
        setup,
        report,
        standing,
        progress,
        has_turn,
        survey,
        knows_retired,
    };
    join3(upload.upload_changes(), upload.upload_bases(), upload.prune()).await;
}

impl Upload {
    fn is_active(&self, standing: &Standing) -> bool {
        self.setup.partition.0 < standing.active_partitions
    }

    fn report(&self, edit: impl FnOnce(&mut Report)) {
        edit(&mut self.report.lock().expect("no thread has panicked"));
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

impl Report {
    /// For a target that cannot even be tried.
    pub fn failing(error: &anyhow::Error) -> Report {
        Report { failures: [Some(format!("{error:#}")), None, None], ..Report::default() }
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
