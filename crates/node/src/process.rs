//! The nodes of one process: a single node, or several replicas, which makes it a *packed* process.
//!
//! Each replica keeps its name, folder, ports and certificate, and runs as it would alone, on a shared
//! [`Host`]. A replica that fails ends by itself, and the others go on. Only a whole process can restart, so when one
//! replica must, all do, and those that have failed get another try.

use std::{
    collections::BTreeMap,
    fs, io,
    path::Path,
    sync::{Arc, Mutex, OnceLock, mpsc},
    time::{Duration, Instant},
};

use lockstep_executor::settled::ReadEarlier;
use lockstep_frontend::{Command, Commands};
use lockstep_model::NodeId;
use lockstep_platform::{ClusterFile, open_files, reactor::Host, threads, usage};
use lockstep_storage::descriptors;

use crate::{
    NodeError, NodeOptions, node::run_node, stop_signals::StopSignals, transport::SharedTrunks,
};

const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// The replicas hear of an era together. One that has not stored it by the restart would cause another.
const RESTART_GRACE: Duration = Duration::from_millis(250);
/// A replica's disk may hang, and to restart without waiting for it is safe.
const RESTART_TIMEOUT: Duration = Duration::from_secs(5);

type Outcome = Result<Option<NodeOptions>, NodeError>;

/// The nodes of one process.
pub struct Process<'a> {
    pub cluster: &'a ClusterFile,
    /// Where the cluster file was read, and where a pin is awaited.
    pub cluster_path: &'a Path,
    /// One sequencer, or replicas.
    pub nodes: Vec<NodeOptions>,
    /// Whether a replica stops once the cluster file no longer lists it.
    pub follows_file: bool,
    /// Is called first on each thread that will run turns.
    pub prepare_thread: fn(),
    pub read_earlier_summary: ReadEarlier,
}

/// A node's place in its process.
pub(crate) struct Berth {
    pub host: Arc<Host>,
    /// `None` for a node that is alone.
    pub trunks: Option<SharedTrunks>,
    pub read_earlier_summary: ReadEarlier,
    signals: Arc<OnceLock<StopSignals>>,
    presence: Mutex<Presence>,
}

#[derive(Default)]
struct Presence {
    /// `None` while the node waits for its volume or its address, and can be abandoned.
    commands: Option<Arc<Commands>>,
    is_dismissed: bool,
}

struct Member {
    options: NodeOptions,
    berth: Arc<Berth>,
}

impl Process<'_> {
    /// Runs the nodes until SIGINT or SIGTERM, or until all have failed. They log through `tracing`.
    ///
    /// The caller must run the nodes that this returns again, in a new process.
    pub fn run(self) -> Result<Vec<NodeOptions>, NodeError> {
        open_files::share_between(self.nodes.len());
        descriptors::be_patient();
        let (host, signals) = (Host::new()?, Arc::<OnceLock<_>>::default());
        let berth = |trunks| Berth {
            trunks,
            read_earlier_summary: self.read_earlier_summary,
            host: host.clone(),
            signals: signals.clone(),
            presence: Mutex::default(),
        };
        if let ([only], false) = (&self.nodes[..], self.follows_file) {
            (self.prepare_thread)();
            return run_node(self.cluster, self.cluster_path, only, &berth(None))
                .map(Vec::from_iter);
        }

        let signals = watch(&signals)?;
        usage::share_between(self.nodes.len());
        let is_packed = self.nodes.len() > 1;
        let trunks =
            is_packed.then(|| SharedTrunks::start(&host, self.prepare_thread)).transpose()?;
        let (ended, outcomes) = mpsc::channel();
        let mut running = BTreeMap::new();
        for options in &self.nodes {
            let member = Member { options: options.clone(), berth: berth(trunks.clone()).into() };
            self.start(&member, ended.clone());
            running.insert(options.name, member);
        }
        let supervisor =
            Supervisor { running, again: Vec::new(), failed: Vec::new(), restart_at: None };
        supervisor.run(self.follows_file.then_some(self.cluster_path), &outcomes, signals)
    }

    fn start(&self, member: &Member, ended: mpsc::Sender<(NodeId, Outcome)>) {
        let (cluster, path) = (self.cluster.clone(), self.cluster_path.to_owned());
        let (options, berth) = (member.options.clone(), member.berth.clone());
        let (name, prepare_thread) = (options.name, self.prepare_thread);
        let run = move || {
            prepare_thread();
            // It is shown at whatever level the log has.
            let _span = tracing::error_span!("node", name = %name).entered();
            _ = ended.send((name, run_node(&cluster, &path, &options, &berth)));
        };
        threads::spawn_loop("core", run);
    }
}

/// Waits for a packed process's replicas to end, and stops those that should.
struct Supervisor {
    running: BTreeMap<NodeId, Member>,
    again: Vec<NodeOptions>,
    failed: Vec<NodeOptions>,
    restart_at: Option<Instant>,
}

impl Supervisor {
    fn run(
        mut self,
        followed: Option<&Path>,
        outcomes: &mpsc::Receiver<(NodeId, Outcome)>,
        signals: &StopSignals,
    ) -> Result<Vec<NodeOptions>, NodeError> {
        let mut modified = None;
        while !self.running.is_empty() {
            if let Ok((name, outcome)) = outcomes.recv_timeout(LOOK_INTERVAL) {
                self.note_end(name, outcome);
            }
            if let Some(path) = followed
                && let latest = fs::metadata(path).and_then(|it| it.modified()).ok()
                && latest != modified
                && let Ok(file) = ClusterFile::load(path)
            {
                modified = latest;
                let unlisted = self.running.iter().filter(|(name, _)| file.node(**name).is_none());
                unlisted.for_each(|(_, member)| member.berth.dismiss());
            }
            let overdue = self.restart_at.and_then(|at| Instant::now().checked_duration_since(at));
            if overdue.is_some() {
                self.running.values().for_each(|member| member.berth.dismiss());
            }
            let are_waiting = self.running.values().all(|member| !member.berth.is_taken());
            if are_waiting && (signals.has_come() || overdue.is_some())
                || overdue >= Some(RESTART_TIMEOUT)
            {
                break;
            }
        }
        if self.restart_at.is_some() && signals.allow_restart() {
            self.again.extend(self.running.into_values().map(|member| member.options));
            self.again.append(&mut self.failed);
            if let Some(Ok(file)) = followed.map(ClusterFile::load) {
                self.again.retain(|it| file.node(it.name).is_some());
            }
            self.again.sort_by_key(|it| it.name);
            return Ok(self.again);
        }
        let failed = Vec::from_iter(self.failed.iter().map(|it| it.name));
        if failed.is_empty() { Ok(Vec::new()) } else { Err(NodeError::Failed(failed)) }
    }

    fn note_end(&mut self, name: NodeId, outcome: Outcome) {
        let member = self.running.remove(&name).expect("a replica ends once");
        usage::share_between(self.running.len().max(1));
        match outcome {
            Ok(Some(again)) => {
                self.again.push(again);
                self.restart_at.get_or_insert(Instant::now() + RESTART_GRACE);
            }
            Ok(None) if self.restart_at.is_some() => self.again.push(member.options),
            Ok(None) => {}
            Err(error) => {
                let error = anyhow::Error::from(error);
                tracing::error!("{name} has stopped, and the other replicas go on: {error:#}");
                self.failed.push(member.options);
            }
        }
    }
}

impl Berth {
    /// Until a node of the process asks for them, a signal ends the process at once.
    pub fn signals(&self) -> io::Result<&StopSignals> {
        watch(&self.signals)
    }

    /// From now on the node obeys `commands`. False if it should stop already.
    pub fn take(&self, commands: Arc<Commands>) -> bool {
        let mut presence = self.presence.lock().unwrap();
        presence.commands = Some(commands);
        !presence.is_dismissed
    }

    fn is_taken(&self) -> bool {
        self.presence.lock().unwrap().commands.is_some()
    }

    fn dismiss(&self) {
        let mut presence = self.presence.lock().unwrap();
        if !std::mem::replace(&mut presence.is_dismissed, true) {
            presence.commands.iter().for_each(|it| it.post(None, Command::Stop));
        }
    }
}

/// The first call must end before the second begins.
fn watch(signals: &OnceLock<StopSignals>) -> io::Result<&StopSignals> {
    match signals.get() {
        Some(signals) => Ok(signals),
        None => StopSignals::watch().map(|watched| signals.get_or_init(|| watched)),
    }
}
