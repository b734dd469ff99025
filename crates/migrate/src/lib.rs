//! `lockstep migrate`: converts a stopped cluster that an earlier version wrote.
//!
//! # The problem
//!
//! An old cluster has no clean stop. Its replicas' checkpoints are of different epochs and hold
//! unfinished transactions, and acknowledged writes may be only in the logs. Running those takes the
//! old engine.
//!
//! # The idea
//!
//! The operator has the old program, so it finishes its own logs.
//!
//! 1. Each host locks and checks its nodes' folders (`folders`). The hosts connect (`meeting`), and
//!    take each of the following steps together.
//! 2. The old program runs on *copies* of the folders, where no client can find it, until every
//!    replica has a checkpoint with nothing left to do (`drain`).
//! 3. Each replica's store is read (`rocksdb`, `old`), written in the new format, and verified (`convert`).
//! 4. Once all have been, each folder gets its new files and keeps the old ones (`switch`). The logs
//!    begin empty, in a new founding whose [`Genesis`] is after every old epoch.
//!
//! Only `old` knows those formats. A cluster of the last release needs none of this: `previous` converts its folders.
//!
//! # Invariants
//!
//! - Before the last step, nothing is written outside each node's `migration` folder. So a failure
//!   or a kill leaves the old cluster as it was.
//! - No folder is switched until every folder of the cluster is ready for that.
//! - A folder that is being switched is refused by both programs, and the next run completes it.

mod convert;
mod drain;
mod folders;
mod meeting;
mod moving;
mod old;
mod previous;
mod rocksdb;
mod switch;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use lockstep_membership::founding::{Charter, Founding, Ticket};
use lockstep_model::{Epoch, Genesis, LogTime, NodeId, Parent, Secret};
use lockstep_platform::{Certs, ClusterFile, NodeEntry};
use serde::{Deserialize, Serialize};

use crate::{
    convert::Plan,
    folders::{Host, Survey},
    meeting::{Meeting, Trouble},
    old::{Drained, Format, Replacement},
};
pub use crate::{
    folders::is_old,
    previous::{needs_previous_program, read_previous_config, read_previous_summary, take_over},
    rocksdb::RocksDbReader,
};

const IN_DOUBT: &str = "this host was ready to switch when it lost the others. If the migration has \
    finished on any other host, run this command again with --finish. If not, run it again on every host";

/// What to migrate on this host.
pub struct Job {
    /// It holds the folders of this host's nodes.
    pub dir: PathBuf,
    pub cluster_path: PathBuf,
    pub certs: Option<Certs>,
    /// Whether a cluster without certificates may listen beyond loopback.
    pub insecure: bool,
    /// `None` only for the tests' golden folders, whose logs are known to have been finished.
    pub old_program: Option<PathBuf>,
    pub reader: RocksDbReader,
    /// How long to wait for the other hosts, and for each step of the old program.
    pub timeout: Duration,
    /// The operator's word that the migration has finished on another host.
    pub finish: bool,
    /// Is told of each step, and of progress within the long ones.
    pub report: Box<dyn Fn(&str)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Each of this host's nodes keeps its old files in a folder of the name `kept_in`.
    Migrated {
        nodes: usize,
        founding: Founding,
        kept_in: String,
    },
    NothingToDo,
    /// The folders have a format that the previous program runs, and hands over.
    NeedsFinalise,
}

/// What each node's host says at the start.
#[derive(Serialize, Deserialize)]
struct Opening {
    /// `None` if the node's folder is empty.
    format: Option<Format>,
    /// That of the old history, in the formats whose clients know it.
    founding: Option<u64>,
    replacements: Vec<Replacement>,
    has_moved: Option<bool>,
    ticket: Ticket,
    /// The first node's counts.
    secret: Secret,
}

/// What all the old folders have in common.
#[derive(Clone, Copy)]
struct Old {
    format: Format,
    founding: Option<u64>,
}

/// Migrates this host's nodes. If the future is dropped, it stops the old program and cleans up.
///
/// The runtime needs a worker thread, to send heartbeats while a step blocks on the disk.
pub async fn migrate(job: &Job) -> anyhow::Result<Outcome> {
    let cluster = ClusterFile::load(&job.cluster_path)?;
    let mut host = match folders::survey(job, &cluster).context("nothing was changed")? {
        Survey::Migrated => {
            let mut folders = cluster.nodes.iter().map(|it| job.dir.join(it.name.to_string()));
            let is_due = folders.any(|it| needs_previous_program(&it).unwrap_or(false));
            return Ok(if is_due { Outcome::NeedsFinalise } else { Outcome::NothingToDo });
        }
        Survey::Decided(host) => return switch::switch_all(job, &cluster, host),
        Survey::Old(host) => host,
    };
    if host.is_in_doubt {
        (job.report)(IN_DOUBT);
    }
    loop {
        let Err(error) = meet_and_prepare(job, &cluster, &mut host).await else {
            return switch::switch_all(job, &cluster, host);
        };
        if let Some(left @ Trouble::Left(_)) = error.downcast_ref() {
            (job.report)(&format!("{left}: beginning again"));
        } else if host.is_in_doubt {
            return Err(error.context(IN_DOUBT));
        } else {
            return Err(error.context("nothing was changed"));
        }
    }
}

async fn meet_and_prepare(job: &Job, cluster: &ClusterFile, host: &mut Host) -> anyhow::Result<()> {
    let mut meeting = Meeting::open(job, cluster, host).await?;
    let result = prepare(job, cluster, host, &mut meeting).await;
    if let Err(error) = &result
        && !matches!(error.downcast_ref(), Some(Trouble::Left(_)))
    {
        meeting.give_up(error).await;
    }
    result
}

/// Returns once every node of the cluster has a verified new folder.
async fn prepare(
    job: &Job,
    cluster: &ClusterFile,
    host: &mut Host,
    meeting: &mut Meeting,
) -> anyhow::Result<()> {
    let openings = meeting.share(host.nodes.iter().map(|node| {
        let (format, replacements) = (node.format, node.membership.replacements.clone());
        let (ticket, secret) = (lockstep_platform::entropy(), lockstep_platform::secret());
        let has_moved = host.has_moved.or_else(|| moving::can_obey(cluster, host, node));
        let founding = node.founding;
        (node.name, Opening { format, founding, replacements, has_moved, ticket, secret })
    }));
    let openings: BTreeMap<NodeId, Opening> = openings.await?;
    // Every host is here, so none has switched.
    host.begin()?;
    let format = folders::one_format(openings.iter().map(|(&name, it)| (name, it.format)))?;
    host.learn(openings.values().flat_map(|it| &it.replacements));
    host.has_moved = moving::verdict(openings.values().map(|it| it.has_moved));
    for listed in cluster.nodes.iter().filter(|&it| host.locate(it) != *it) {
        let NodeEntry { name, api, .. } = host.locate(listed);
        (job.report)(&format!("{name} has been replaced, and stays at {api}, not {}", listed.api));
    }
    let tickets = openings.iter().map(|(&name, it)| (name, it.ticket)).collect::<BTreeMap<_, _>>();
    let first = openings.values().next().expect("a cluster has nodes");

    let foundings = BTreeSet::from_iter(openings.values().filter_map(|it| it.founding));
    ensure!(foundings.len() <= 1, "the nodes' folders are of different foundings of the cluster");
    let old = Old { format, founding: foundings.first().copied() };

    let drained = drain::drain(job, cluster, host, old, first.ticket, meeting).await?;
    let genesis = genesis_after(&drained, old, first.secret);
    let charter = Charter { genesis, founders: tickets.values().copied().collect() };
    let plan = Plan { cluster: cluster.clone(), format, charter, tickets, drained };

    let built = meeting.during(convert::convert_all(job, host, &plan)).await?;
    let built = meeting.share(built).await?;
    check_siblings(&built, |hash| *hash).context("the new stores differ")?;
    let rows = built.iter().filter(|(name, _)| name.zone().0 == 0).map(|(_, it)| it.rows);
    (job.report)(&format!("verified {} rows", rows.sum::<u64>()));

    for node in &host.nodes {
        switch::make_ready(&node.folder, format, plan.charter.founding())?;
    }
    host.is_in_doubt = meeting.has_others();
    meeting.share(host.nodes.iter().map(|node| (node.name, ()))).await?;
    meeting.adjourn().await;
    Ok(())
}

fn genesis_after(drained: &BTreeMap<NodeId, Drained>, old: Old, secret: Secret) -> Genesis {
    let newest = |of: fn(&Drained) -> u64| drained.values().map(of).max().unwrap_or(0);
    let time = LogTime { millis: newest(|it| it.time_ms) };
    let through = Epoch(newest(|it| it.epoch));
    let parent = old.founding.map(|founding| Parent { founding, through });
    Genesis { epoch: through.next(), time, parent, ..Genesis::empty(secret) }
}

/// Fails unless the replicas of each partition agree.
fn check_siblings<T, U: PartialEq>(
    by_node: &BTreeMap<NodeId, T>,
    state: impl Fn(&T) -> U,
) -> anyhow::Result<()> {
    for (name, own) in by_node {
        let first = name.in_zone(Default::default());
        ensure!(state(own) == state(&by_node[&first]), "{name} and {first} hold different states");
    }
    Ok(())
}

/// Paces a loop that waits, reports now and then what for, and ends it in time.
struct Patience<'a> {
    job: &'a Job,
    began: Instant,
    reported: Instant,
}

impl Patience<'_> {
    const POLL_INTERVAL: Duration = Duration::from_millis(50);
    const REPORT_INTERVAL: Duration = Duration::from_secs(5);

    fn new(job: &Job) -> Patience<'_> {
        Patience { job, began: Instant::now(), reported: Instant::now() }
    }

    async fn wait_for(&mut self, what: &str) -> anyhow::Result<()> {
        let timeout = self.job.timeout;
        ensure!(self.began.elapsed() < timeout, "waited {timeout:?} (--timeout) for {what}");
        if self.reported.elapsed() >= Patience::REPORT_INTERVAL {
            (self.job.report)(&format!("waiting for {what}"));
            self.reported = Instant::now();
        }
        tokio::time::sleep(Patience::POLL_INTERVAL).await;
        Ok(())
    }
}
