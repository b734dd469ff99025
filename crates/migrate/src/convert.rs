//! Writes each node's new folder, and verifies it.
//!
//! A replica's rows are checked three times. As they are read, they must add up to the old state hash.
//! The new store is then opened again, and must add up to the hash of the rows that it was given. And
//! that hash must equal its siblings', which were built from other disks.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use lockstep_executor::{Beginning, BuildError, StoreBuilder, scrub_stored};
use lockstep_membership::{
    founding::{Charter, Ticket},
    layout::Site,
};
use lockstep_model::{NodeId, Settings, StateHash, store::Fault};
use lockstep_platform::{
    ClusterFile,
    membership::Membership,
    security::{Identity, Keyring, Table, Versioned},
};
use lockstep_storage::{TableStore, files};
use serde::{Deserialize, Serialize};

use crate::{
    Job, RocksDbReader, drain,
    folders::{Host, Node},
    old::{Drained, Format, Life, Tokens},
    switch::new_folder,
};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// The progress of a store whose rows have all been written.
const VERIFYING: u64 = 100;

/// What all hosts have agreed on.
pub struct Plan {
    pub cluster: ClusterFile,
    pub format: Format,
    pub charter: Charter,
    pub tickets: BTreeMap<NodeId, Ticket>,
    pub drained: BTreeMap<NodeId, Drained>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Converted {
    pub rows: u64,
    hash: StateHash,
}

/// All that one replica's thread needs.
struct Conversion {
    /// A node's folder, and a store's.
    old: PathBuf,
    new: PathBuf,
    reader: RocksDbReader,
    format: Format,
    settings: Settings,
    /// The newest checkpoint of the partition.
    newest: Drained,
    tokens: Option<Tokens>,
    progress: Arc<Progress>,
}

#[derive(Default)]
struct Progress {
    percent: AtomicU64,
    is_cancelled: AtomicBool,
}

struct Running<'a> {
    node: &'a Node,
    progress: Arc<Progress>,
    thread: Option<JoinHandle<anyhow::Result<Converted>>>,
}

/// Converts as many stores at a time as there are cores. Each takes less memory than its replica may.
pub async fn convert_all(
    job: &Job,
    host: &Host,
    plan: &Plan,
) -> anyhow::Result<Vec<(NodeId, Converted)>> {
    let tokens = plan.drained.values().find_map(|it| it.tokens.as_ref());
    let mut waiting = Vec::new();
    for node in host.nodes.iter().rev() {
        let data = write_small_files(job, host, plan, node, tokens)?;
        let siblings =
            plan.drained.iter().filter(|(it, _)| it.in_zone(node.name.zone()) == node.name);
        let Some(newest) = siblings.map(|(_, it)| it).max_by_key(|it| it.epoch) else { continue };
        let conversion = Conversion {
            old: drain::copy_of(node),
            new: data,
            reader: job.reader.clone(),
            format: plan.format,
            settings: plan.cluster.settings_of(node.name).founded_on(plan.charter.genesis.clone()),
            newest: newest.clone(),
            tokens: tokens.cloned(),
            progress: Arc::default(),
        };
        waiting.push((node, conversion));
    }

    let (all, cores) = (waiting.len(), thread::available_parallelism().map_or(1, usize::from));
    (job.report)(&format!("converting {all} stores"));
    let (mut running, mut done, mut reported) = (Vec::new(), Vec::new(), Instant::now());
    while done.len() < all {
        while running.len() < cores
            && let Some((node, conversion)) = waiting.pop()
        {
            let progress = conversion.progress.clone();
            let thread = Some(thread::spawn(move || conversion.run()));
            running.push(Running { node, progress, thread });
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        for finished in running.extract_if(.., |it| it.is_finished()) {
            done.push(finished.result()?);
        }
        if reported.elapsed() >= REPORT_INTERVAL {
            let each: Vec<_> = running.iter().map(Running::describe).collect();
            (job.report)(&format!("converted {} of {all}; {}", done.len(), each.join(", ")));
            reported = Instant::now();
        }
    }
    Ok(done)
}

/// Returns the folder for the node's store.
fn write_small_files(
    job: &Job,
    host: &Host,
    plan: &Plan,
    node: &Node,
    tokens: Option<&Tokens>,
) -> anyhow::Result<PathBuf> {
    let (folder, ticket) = (new_folder(&node.folder), plan.tickets[&node.name]);
    lockstep_node::make_founder(&plan.cluster, node.name, &folder, &plan.charter, ticket)?;
    let data = folder.join("data");
    host.membership_of(&plan.cluster, node).write(&folder, Format::V13)?;
    // Otherwise a copy that is taken before the first start could not tell that it has moved.
    Membership::load(&folder, node.name)?.settle(Site::default(), &plan.cluster.nodes)?;
    if let Some((certs, tokens)) = job.certs.as_ref().zip(tokens) {
        let table =
            Table::decode(tokens.encoded.as_bytes()).context("cannot convert the tokens")?;
        Keyring::store(&folder, &Identity::load_without_root(certs, node.name)?, &table)?;
    }
    let Some(work) = node.work_in_data() else { return Ok(data) };
    fs::remove_dir(data)?;
    files::create_dir(&work.join("new"))?;
    files::sync_dir(&folder)?;
    Ok(work.join("new"))
}

impl Conversion {
    fn run(self) -> anyhow::Result<Converted> {
        let Conversion { settings, progress, .. } = &self;
        let genesis = &settings.genesis;
        let open = || TableStore::open(&self.new).map(Arc::new).map_err(BuildError::from);
        let (old, mut builder) =
            (self.reader.open(&self.old, self.format)?, StoreBuilder::new(open()?, settings)?);
        let rest = old.read_rows(|key, value, percent| {
            ensure!(!progress.is_cancelled.load(Relaxed), "it was cancelled");
            progress.percent.store(percent, Relaxed);
            Ok(builder.row(key, value)?)
        })?;
        rest.read_records(&self.newest, |record, life| {
            match life {
                Life::Renewed => builder.record(&record, genesis.time + settings.record_life()),
                Life::Until(until) => builder.record(&record, until),
                Life::Receipt(made_at) => builder.receipt(record, made_at)?,
            }
            Ok(())
        })?;
        let (catalog, code_of) = rest.catalog(genesis.epoch.0, self.tokens.as_ref())?;
        let beginning = Beginning { stamp: genesis.stamp(), time: genesis.time, catalog };
        let code_of = |digest| code_of(digest).map_err(|error| Fault::Corrupt(error.to_string()));
        let built = builder.finish(beginning, code_of)?;

        progress.percent.store(VERIFYING, Relaxed);
        scrub_stored(&*open()?, &settings.hash_key).map_err(BuildError::from)?;
        Ok(Converted { rows: built.rows, hash: built.state_hash })
    }
}

impl Running<'_> {
    fn is_finished(&self) -> bool {
        self.thread.as_ref().is_some_and(JoinHandle::is_finished)
    }

    fn result(mut self) -> anyhow::Result<(NodeId, Converted)> {
        let result = self.thread.take().expect("it was started").join().expect("a panic aborts");
        let explain = |error: anyhow::Error| match error.downcast_ref() {
            Some(BuildError::Fault(_)) => {
                error.context(format!("cannot build the new store of {}", self.node.name))
            }
            _ => drain::blame(error, self.node),
        };
        Ok((self.node.name, result.map_err(explain)?))
    }

    fn describe(&self) -> String {
        match self.progress.percent.load(Relaxed) {
            VERIFYING => format!("{} is being verified", self.node.name),
            percent => format!("{} is at {percent}%", self.node.name),
        }
    }
}

impl Drop for Running<'_> {
    /// The thread must end before its folder is removed.
    fn drop(&mut self) {
        self.progress.is_cancelled.store(true, Relaxed);
        _ = self.thread.take().map(JoinHandle::join);
    }
}
