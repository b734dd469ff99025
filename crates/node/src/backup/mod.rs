//! Gives a replica's [upload](lockstep_backup::upload) a thread, a clock and a target.
//!
//! The thread exists only while the configuration names a target, and begins again whenever the plan changes.

mod bucket;
mod folder;

use std::{
    rc::Rc,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use futures::{FutureExt, future::BoxFuture};
use lockstep_backup::{
    Target,
    objects::Objects,
    upload::{self, Host, Inheritance, Setup},
};
use lockstep_executor::query::{Answer, Query, Unanswered};
use lockstep_frontend::{Command, Commands, Inquirer, Report};
use lockstep_model::{BackupPlan, Config, Epoch, LogTime, NodeId, Time};
use lockstep_platform::{ClusterFile, threads};
use tokio::{
    runtime::{self, Handle},
    sync::oneshot,
    time::{sleep, timeout},
};

/// Longer than the core makes any query wait. A snapshot also waits for its checkpoint.
const QUERY_TIMEOUT: Duration = Duration::from_secs(60);

/// Its calls run on the present runtime.
pub fn open_target(target: &str) -> anyhow::Result<Arc<dyn Target>> {
    BackupPlan::check_target(target).map_err(anyhow::Error::msg)?;
    Ok(match target.strip_prefix("s3://") {
        Some(place) => Arc::new(bucket::Bucket::open(place, Handle::current())?),
        None => Arc::new(folder::Folder { root: target.into(), runtime: Handle::current() }),
    })
}

pub struct Uploader {
    name: NodeId,
    cluster: Arc<ClusterFile>,
    commands: Arc<Commands>,
    founding: u64,
    is_secure: bool,
    /// The last epoch that the replica had run before this process started.
    started_after: Option<Epoch>,
    moves: u32,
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
        Uploader {
            name: node.name,
            cluster,
            commands,
            founding,
            is_secure,
            started_after: None,
            moves: node.known.site().map_or(0, |site| site.moves),
            running: None,
        }
    }

    pub fn follow(&mut self, admitted: Epoch, config: &Config) {
        self.started_after.get_or_insert(admitted);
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
        let started_after = self.started_after.unwrap_or_default();
        let setup = Setup {
            partition,
            zone,
            plan: plan.clone(),
            tuning,
            inheritance,
            started_after,
            moves: self.moves,
        };
        let machine = Machine { commands: self.commands.clone(), started: Instant::now() };
        let (_stop, stopped) = oneshot::channel();
        let running = Running { plan, report: Arc::default(), _stop };
        let (report, founding) = (running.report.clone(), self.founding);
        let upload = async move || match open_target(&setup.plan.target) {
            Ok(target) => {
                upload::run(Rc::new(machine), Objects { target, founding }, setup, report).await
            }
            Err(error) => {
                tracing::error!("the backup fails: {error:#}");
                *report.lock().unwrap() = upload::Report::failing(&error);
            }
        };
        threads::spawn("backup", move || {
            // It copies megabytes at a time, perhaps on the core that executes transactions.
            _ = rustix::process::nice(crate::jobs::CHANGES.niceness);
            let runtime =
                runtime::Builder::new_current_thread().thread_name("backup").enable_all().build();
            runtime.expect("the system has files to spare").block_on(async {
                tokio::select! { () = upload() => {}, _ = stopped => {} }
            });
        });
        running
    }

    /// `now` is the replica's log time.
    pub fn add_to(&self, mut report: Report, now: LogTime) -> Report {
        let (mut known, mut lag) = Default::default();
        if let Some(Running { plan, report, .. }) = &self.running {
            known = upload::Report::clone(&report.lock().unwrap());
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

    fn random(&self) -> u32 {
        lockstep_platform::entropy() as u32
    }
}
