//! `lockstep node`: runs one node or several replicas, logging to standard error.

use std::{
    env,
    ffi::OsString,
    io::{self, IsTerminal, stderr},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::Command,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use lockstep_model::NodeId;
use lockstep_node::{Listen, NodeError, NodeOptions, Process, Protection};
use lockstep_platform::{Certs, ClusterFile, memory_limit, successor::Successor};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

use crate::{exit::Exit, memory};

/// Run one node of a cluster, or several replicas
#[derive(clap::Args)]
#[command(after_help = "\
With an empty or old folder, the node catches up from its peers before it serves. The nodes of a
new cluster wait for `lockstep init`. A node logs to standard error, in as much detail as RUST_LOG
asks for. On SIGTERM it hands over and answers what is in flight before it stops. On SIGINT it stops
at once.

Examples:
  lockstep node --dir /tmp/shop --name rep-0-1
  lockstep node --dir /tmp/shop --name rep-0-1 --name rep-1-1
  lockstep node --cluster cluster.toml --dir /var/lib/lockstep --name seq-0-0")]
pub struct Args {
    #[command(flatten)]
    home: Home,
    /// seq-LANE-ZONE or rep-PARTITION-ZONE. Repeat it to run several replicas in one process
    #[arg(long = "name", value_name = "NAME", required = true)]
    names: Vec<NodeId>,
    /// Let a sequencer vote without checking its disk against its peers
    ///
    /// The last resort when a majority has lost its disks. Try `lockstep recover` first. It does not
    /// apply to a log from before the node was last replaced or last started, which its peers and the
    /// registrars remember: see `lockstep replace --adopt-log`. On a replica, the flag starts an empty
    /// store without a sibling, and lets a registrar count although it has lost its records.
    #[arg(long)]
    trust_disk: bool,
    /// Accept that --trust-disk can lose acknowledged writes
    ///
    /// That happens if the disk is empty, or is a snapshot that was taken during the node's last run.
    /// With an older copy it happens only if a registrar was also restored from a backup, or was
    /// started empty with these flags.
    #[arg(long, requires = "trust_disk")]
    accept_data_loss: bool,
    /// For `up`: a resize is adding the node's partition or lane
    #[arg(long, hide = true)]
    joining: bool,
    /// For `up --packed`: a replica stops once a resize has taken it out of the cluster file
    #[arg(long, hide = true)]
    while_listed: bool,
    /// For a node of `lockstep replace --adopt-log` that restarts by itself
    #[arg(long, hide = true)]
    adopt_log: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    /// One object a line, with `timestamp`, `level`, `message` and the event's own fields
    Json,
}

/// Where a node's files are, and how it logs.
#[derive(clap::Args)]
pub struct Home {
    /// The node keeps its data in DIR/NAME
    #[arg(long)]
    pub dir: PathBuf,
    /// The file written by `lockstep plan` or `lockstep up` [default: DIR/cluster.toml]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The folder made by `lockstep certs` [default: `certs` beside the cluster file, if it exists]
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    /// Listen beyond loopback without certificates, so that anyone who gets there may do anything
    #[arg(long, conflicts_with = "certs")]
    insecure: bool,
    /// Listen here, such as on 0.0.0.0, and not on the addresses that others dial. Peers get the port after PORT
    #[arg(long, value_name = "IP[:PORT]")]
    listen: Option<Listen>,
    /// Each node's memory budget, at least 512 [default: `memory_mb` in the cluster file, or else
    /// 4096 for a replica and 8192 for a sequencer, or less to fit the container or machine]
    #[arg(long, value_name = "MB")]
    memory_mb: Option<u64>,
    /// After SIGTERM, fail /readyz but go on serving for this long, so that a load balancer can notice
    /// [default: four of the intervals at which /readyz is being asked, up to 25]
    #[arg(long, value_name = "SECONDS", env = "LOCKSTEP_STOP_DELAY")]
    #[arg(value_parser = clap::value_parser!(u64).range(..=3600))]
    stop_delay: Option<u64>,
    /// How to write the log
    #[arg(long, value_name = "FORMAT", default_value = "text", env = "LOCKSTEP_LOG_FORMAT")]
    log_format: LogFormat,
}

impl Home {
    pub fn cluster_path(&self) -> PathBuf {
        self.given_cluster_path().unwrap_or(self.dir.join(ClusterFile::NAME))
    }

    fn given_cluster_path(&self) -> Option<PathBuf> {
        self.cluster.clone().map(crate::previous::original_cluster_path)
    }

    fn certs(&self) -> Option<Certs> {
        self.certs.clone().map(Certs).or_else(|| Certs::beside(&self.cluster_path()).if_present())
    }

    /// The cluster file, with this node's own budget if the flag gives one.
    pub fn cluster_file(&self) -> anyhow::Result<ClusterFile> {
        let mut file = ClusterFile::load(&self.cluster_path())?;
        file.settings.memory_mb = self.memory_mb.or(file.settings.memory_mb);
        file.settings.check_memory(file.most_partitions()).map_err(anyhow::Error::msg)?;
        Ok(file)
    }

    pub fn options(&self, name: NodeId) -> NodeOptions {
        let protection = match self.certs() {
            Some(certs) => Protection::Secure(certs),
            None if self.insecure => Protection::Insecure,
            None => Protection::Loopback,
        };
        let folder = self.dir.join(name.to_string());
        let stop_delay = self.stop_delay.map(Duration::from_secs);
        NodeOptions {
            listen: self.listen,
            stop_delay,
            ..NodeOptions::new(name, folder, protection)
        }
    }

    /// Converts a folder that has been handed over, and runs the previous program on one that has not. Fails with the
    /// command to run if the folder needs a migration, or a restore has not finished.
    pub fn prepare_folder(&self, name: NodeId) -> anyhow::Result<()> {
        let flag = |name, path: &Option<PathBuf>| {
            path.as_ref().map_or(String::new(), |path| format!(" --{name} {}", path.display()))
        };
        let insecure = if self.insecure { " --insecure" } else { "" };
        let flags = flag("cluster", &self.cluster) + &flag("certs", &self.certs) + insecure;
        crate::migrate::refuse_old(&self.dir, name, &flags)?;
        crate::restore::refuse_unfinished(&self.dir)?;
        let options = self.options(name);
        if lockstep_migrate::needs_previous_program(&options.folder)? {
            crate::previous::run_node_instead(&options.folder, &self.cluster_path(), self.certs())?;
        }
        lockstep_migrate::take_over(|| self.cluster_file(), &options)
    }

    pub fn serve(&self, file: &ClusterFile, options: &NodeOptions) -> anyhow::Result<Exit> {
        self.serve_all(file, vec![options.clone()], Vec::new(), false)
    }

    fn serve_all(
        &self,
        cluster: &ClusterFile,
        nodes: Vec<NodeOptions>,
        unfit: Vec<(NodeId, anyhow::Error)>,
        follows_file: bool,
    ) -> anyhow::Result<Exit> {
        let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
        let log = tracing_subscriber::fmt()
            .with_env_filter(filter.from_env_lossy())
            .with_writer(stderr)
            .with_ansi(stderr().is_terminal())
            .with_target(false)
            // Reporting that the log cannot be written would panic, on the same full disk.
            .log_internal_errors(false);
        match self.log_format {
            LogFormat::Text => log.init(),
            LogFormat::Json => log.json().flatten_event(true).init(),
        }
        for (name, error) in &unfit {
            tracing::error!("{name} cannot start, and the other replicas go on: {error:#}");
        }

        let cluster = &fit_memory(cluster, &nodes);
        memory::set_budget(cluster.settings_of(nodes[0].name).memory.budget_bytes);
        match nodes[0].name {
            NodeId::Sequencer(..) => lockstep_platform::threads::prefer_short_slices(),
            NodeId::Replica(..) => memory::use_huge_pages(),
        }
        let (cluster_path, prepare_thread) = (&self.cluster_path(), memory::prepare_core_thread);
        let read_earlier_summary = lockstep_migrate::read_previous_summary;
        let process = Process {
            cluster,
            cluster_path,
            nodes,
            follows_file,
            prepare_thread,
            read_earlier_summary,
        };
        let unfit = Vec::from_iter(unfit.into_iter().map(|(name, _)| name));
        match process.run()? {
            again if !again.is_empty() => {
                let all = again.into_iter().chain(unfit.into_iter().map(|it| self.options(it)));
                Err(self.restart(&Vec::from_iter(all), follows_file)).context("cannot restart")
            }
            _ if unfit.is_empty() => Ok(Exit::Done),
            _ => Err(NodeError::Failed(unfit).into()),
        }
    }

    /// Becomes a plain `lockstep node` under the same process id, so that no supervisor need notice. A
    /// successor runs this program again, unless the folder has been handed over.
    fn restart(&self, nodes: &[NodeOptions], follows_file: bool) -> io::Error {
        // Only a node that is alone has any of these.
        let NodeOptions { trust_disk, adopt_log, is_joining, .. } = nodes[0];
        // The program's file may have been replaced since the start.
        let successor = Successor::get().map(|it| it.program.clone());
        let program = successor.or(env::current_exe().ok()).filter(|it| it.exists());
        let mut command = Command::new(program.unwrap_or("/proc/self/exe".into()));
        command.arg0(env::args_os().next().unwrap_or_default());
        command.args(["node", "--dir"]).arg(&self.dir);
        command.args(nodes.iter().flat_map(|it| ["--name".into(), it.name.to_string()]));
        let Home { dir: _, cluster: _, certs, insecure, listen, memory_mb, stop_delay, log_format } =
            self;
        for (flag, value) in [
            ("--cluster", self.given_cluster_path().map(OsString::from)),
            ("--certs", certs.clone().map(OsString::from)),
            ("--listen", listen.map(|it| it.to_string().into())),
            ("--memory-mb", memory_mb.map(|it| it.to_string().into())),
            ("--stop-delay", stop_delay.map(|it| it.to_string().into())),
            ("--log-format", log_format.to_possible_value().map(|it| it.get_name().into())),
        ] {
            command.args(value.into_iter().flat_map(|value| [flag.into(), value]));
        }
        command
            .args(insecure.then_some("--insecure"))
            .args(follows_file.then_some("--while-listed"))
            .args(is_joining.then_some("--joining"))
            .args(adopt_log.then_some("--adopt-log"))
            .args(["--trust-disk", "--accept-data-loss"].into_iter().filter(|_| trust_disk))
            .exec()
    }
}

/// Divides the process's memory limit between its nodes. A budget beyond it is no error, since few nodes fill theirs.
fn fit_memory(cluster: &ClusterFile, nodes: &[NodeOptions]) -> ClusterFile {
    let Some(limit_bytes) = memory_limit::of_process().map(|it| it / nodes.len() as u64) else {
        return cluster.clone();
    };
    let fitted = ClusterFile { memory_limit_bytes: Some(limit_bytes), ..cluster.clone() };
    let [usual_mb, budget_mb] =
        [cluster, &fitted].map(|it| it.settings_of(nodes[0].name).memory.budget_bytes as u64 >> 20);
    let limit_mb = limit_bytes >> 20;
    if budget_mb > limit_mb {
        tracing::warn!(
            "the memory budget is {budget_mb} MB, but the container or machine has only {limit_mb} MB \
             for each node of this process, so the kernel may kill it: raise that limit, or lower \
             the budget"
        );
    } else if budget_mb < usual_mb {
        tracing::info!(
            "the memory budget is {budget_mb} MB, since the container or machine has {limit_mb} MB for \
             each node of this process"
        );
    }
    fitted
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let Args { ref home, ref names, trust_disk, accept_data_loss, adopt_log, .. } = args;
    ensure!(
        accept_data_loss || !trust_disk,
        "--trust-disk skips every check of this disk, and can lose acknowledged writes. Try \
         `lockstep recover` first. If a majority has lost its disks, add --accept-data-loss"
    );
    if names.len() > 1 {
        check_packing(&args)?;
    }
    let (mut nodes, mut unfit, is_joining) = (Vec::new(), Vec::new(), args.joining);
    for &name in names {
        let options = NodeOptions { trust_disk, adopt_log, is_joining, ..home.options(name) };
        let may_share =
            if names.len() > 1 { crate::previous::refuse_packing(&options.folder) } else { Ok(()) };
        match may_share.and_then(|()| home.prepare_folder(name)) {
            Ok(()) => nodes.push(options),
            Err(error) => unfit.push((name, error)),
        }
    }
    if nodes.is_empty() {
        return Err(unfit.swap_remove(0).1);
    }
    home.serve_all(&home.cluster_file()?, nodes, unfit, args.while_listed)
}

/// Refuses what cannot apply to several nodes at once.
fn check_packing(
    Args { home, names, trust_disk, joining, adopt_log, .. }: &Args,
) -> anyhow::Result<()> {
    ensure!(
        !(trust_disk | joining | adopt_log),
        "--trust-disk and the like vouch for one folder: run that replica by itself first"
    );
    ensure!(
        home.listen.is_none_or(|it| !it.has_port()),
        "each replica has ports of its own: give --listen only an address"
    );
    for (at, &name) in names.iter().enumerate() {
        let NodeId::Replica(partition, _) = name else {
            bail!("only replicas can share a process: run {name} by itself");
        };
        ensure!(!names[..at].contains(&name), "--name {name} is given twice");
        let is_sibling = |it: &&NodeId| matches!(it, NodeId::Replica(of, _) if *of == partition);
        if let Some(sibling) = names[..at].iter().find(is_sibling) {
            bail!(
                "{sibling} and {name} hold the same partition, and one crash would stop both: run them \
                 in different processes"
            );
        }
    }
    Ok(())
}
