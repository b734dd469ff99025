//! Gives a replica's [upload](lockstep_backup::upload) a thread, a clock and a target.
//!
//! The thread exists only while the configuration names a target, and begins again whenever the plan changes.
//! Variables and the target's answers reach much code there, so a panic ends only the upload, and not the replica.

mod bucket;
mod folder;
mod link;
mod patience;

use std::{
    panic::AssertUnwindSafe,
    rc::Rc,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant, UNIX_EPOCH},
};

use futures::{FutureExt, future::BoxFuture};
use lockstep_backup::{
    Target,
    objects::Objects,
    upload::{self, Host, Inheritance, Setup, Site},
};
use lockstep_executor::query::{Answer, Query, Unanswered};
use lockstep_frontend::{Command, Commands, Inquirer, Report};
use lockstep_model::{BackupPlan, Config, LogTime, NodeId, Time};
use lockstep_platform::{ClusterFile, threads};
use tokio::{
    runtime::{self, Handle},
    sync::oneshot,
    time::{sleep, timeout},
};

pub use self::patience::{Passing, Patience};

/// Longer than the core makes any query wait. A snapshot also waits for its checkpoint.
const QUERY_TIMEOUT: Duration = Duration::from_secs(60);
/// Long enough for `lockstep backup --to` to see that the failure lasts.
const RESTART_DELAY: Duration = Duration::from_secs(15);
/// Well above the largest object.
const MAX_ANSWER_BYTES: usize = 256 << 20;

/// Its calls run on the present runtime.
pub fn open_target(target: &str, patience: Patience) -> anyhow::Result<Arc<dyn Target>> {
    BackupPlan::check_target(target).map_err(anyhow::Error::msg)?;
    Ok(match target.strip_prefix("s3://") {
        Some(place) => Arc::new(bucket::Bucket::open(place, patience, Handle::current())?),
        None => Arc::new(folder::Folder { root: target.into(), runtime: Handle::current() }),
    })
}

pub struct Uploader {
    name: NodeId,
    cluster: Arc<ClusterFile>,
    commands: Arc<Commands>,
    founding: u64,
    is_secure: bool,
    site: Site,
    running: Option<Running>,
}

struct Running {
    plan: BackupPlan,
    report: Arc<Mutex<upload::Report>>,
    /// Dropping it ends the thread. Nobody waits for that, since a target may hang.
    _stop: oneshot::Sender<()>,
}

struct Machine {
    commands: Arc<Commands>,
    started: Instant,
}

impl Uploader {
    pub fn new(node: &crate::node::Node, founding: u64, is_secure: bool) -> Uploader {
        let (cluster, commands) = (node.cluster.clone(), node.commands.clone());
        let site = node.known.site();
        Uploader {
            name: node.name,
            cluster,
            commands,
            founding,
            is_secure,
            site: site
                .map(|it| Site { moves: it.moves, files: it.files.into() })
                .unwrap_or_default(),
            running: None,
        }
    }

    pub fn follow(&mut self, config: &Config) {
        if config.backup.as_ref() != self.running.as_ref().map(|it| &it.plan) {
            self.running = config.backup.clone().map(|plan| self.start(plan));
        }
    }

    fn start(&self, plan: BackupPlan) -> Running {
        let NodeId::Replica(partition, zone) = self.name else { panic!("only replicas upload") };
        let (settings, tuning) =
            (self.cluster.settings(), self.cluster.protocol_tuning(self.name).backup);
        let inheritance = Inheritance {
            request_ttl_s: settings.request_ttl.as_secs(),
            receipt_retention_s: settings.receipt_retention.map(|it| it.as_secs()),
            secure: self.is_secure,
        };
        let setup = Setup {
            partition,
            zone,
            plan: plan.clone(),
            tuning,
            inheritance,
            site: self.site.clone(),
        };
        let commands = self.commands.clone();
        let (_stop, stopped) = oneshot::channel();
        let running = Running { plan, report: Arc::default(), _stop };
        let (report, founding) = (running.report.clone(), self.founding);
        threads::spawn("backup", move || {
            // It copies megabytes at a time, perhaps on the core that executes transactions.
            _ = rustix::process::nice(crate::jobs::CHANGES.niceness);
            threads::become_expendable();
            let mut runtime = runtime::Builder::new_current_thread();
            runtime.thread_name("backup").on_thread_start(threads::become_expendable).enable_all();
            let upload = keep_uploading(commands, founding, setup, report);
            runtime.build().expect("the system has files to spare").block_on(async {
                tokio::select! { () = upload => {}, _ = stopped => {} }
            });
        });
        running
    }

    /// `now` is the replica's log time.
    pub fn add_to(&self, mut report: Report, now: LogTime) -> Report {
        let (mut known, mut lag) = Default::default();
        if let Some(Running { plan, report, .. }) = &self.running {
            known = upload::Report::clone(&report.lock().unwrap_or_else(PoisonError::into_inner));
            lag = known.lag(plan, now);
        }
        let failures = known.failures();
        report
            .notes
            .extend(failures.iter().map(|failure| format!("{}{failure}", upload::FAILURE_NOTE)));
        report.counts.push(("backup_bytes", known.uploaded_bytes));
        report.sizes.extend([
            ("backup_on", self.running.is_some().into()),
            ("backup_failing", (!failures.is_empty()).into()),
            ("backup_epoch", known.epoch.0),
            ("backup_lag_us", lag.as_micros() as u64),
        ]);
        report
    }
}

/// Begins again after a panic, or if the target cannot be opened.
async fn keep_uploading(
    commands: Arc<Commands>,
    founding: u64,
    setup: Setup,
    report: Arc<Mutex<upload::Report>>,
) {
    let machine = Rc::new(Machine { commands, started: Instant::now() });
    loop {
        let upload = AssertUnwindSafe(async {
            let target = open_target(&setup.plan.target, Patience::brief())?;
            let objects = Objects { target, founding };
            upload::run(machine.clone(), objects, setup.clone(), report.clone()).await;
            Ok(())
        });
        let error = upload.catch_unwind().await.ok().and_then(Result::err);
        let error = error.unwrap_or_else(|| anyhow::anyhow!("it has panicked: see the node's log"));
        tracing::error!("the backup fails: {error:#}");
        report.clear_poison();
        *report.lock().unwrap() = upload::Report::failing(&error);
        sleep(RESTART_DELAY).await;
    }
}

impl Host for Machine {
    fn ask(&self, query: Query) -> BoxFuture<'static, Answer> {
        let (reply, answer) = oneshot::channel();
        self.commands.post(None, Command::Backup(query, Inquirer::uploader(reply)));
        let answer = timeout(QUERY_TIMEOUT, answer).map(|it| it.ok().and_then(Result::ok));
        answer.map(|answer| answer.unwrap_or(Err(Unanswered::NotServing))).boxed()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        sleep(duration).boxed()
    }

    fn now(&self) -> Time {
        Time::default() + self.started.elapsed()
    }

    fn wall_ms(&self) -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    fn random(&self) -> u32 {
        lockstep_platform::entropy() as u32
    }
}
