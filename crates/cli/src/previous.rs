//! Runs the program of the format before in this one's place, until `lockstep upgrade finalise`.
//!
//! This program speaks only its own format. The packages therefore include the last release of the format before. It
//! runs the nodes whose folders have that format, and the commands that must know the cluster's inner workings.
//! It gets the same arguments and settings, except for those that are newer than it is.

use std::{
    convert::Infallible,
    env,
    ffi::{OsStr, OsString},
    os::unix::{ffi::OsStrExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Command, ExitStatus},
    time::Duration,
};

use anyhow::{Context, ensure};
use lockstep_client::{Client, api::NodeStatus};
use lockstep_model::codec::FORMAT_VERSION;
use lockstep_platform::{Certs, ClusterFile, Overrides, successor};

/// In a node's folder: its cluster file, without the settings that are newer than that program.
const CLUSTER_COPY: &str = "cluster-for-previous-program.toml";
/// The variable with the path of the file that was copied.
const ORIGINAL_CLUSTER: &str = "LOCKSTEP_ORIGINAL_CLUSTER";
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub fn program() -> anyhow::Result<PathBuf> {
    let format = FORMAT_VERSION - 1;
    let program = env::current_exe()?.with_file_name(format!("lockstep-format-{format}"));
    ensure!(
        program.exists(),
        "until `lockstep upgrade finalise`, this cluster needs the previous release's program, but {} is \
         missing. The packages include it. In the source tree, run `make previous-program`, and keep the \
         file that it builds beside `lockstep`",
        program.display()
    );
    Ok(program)
}

/// That program runs one node in each process.
pub fn refuse_packing(folder: &Path) -> anyhow::Result<()> {
    ensure!(
        !lockstep_migrate::needs_previous_program(folder)?,
        "{} has the previous release's format: run each replica in a process of its own until \
         `lockstep upgrade finalise`. If that has been done, start this replica by itself once, which \
         converts its folder",
        folder.display()
    );
    Ok(())
}

/// Becomes that program, with the same process id.
pub fn run_instead() -> anyhow::Result<Infallible> {
    run(Invocation::of(env::args_os().skip(1)))
}

/// The same for the node of this folder. If that program would refuse the cluster file, it gets a copy.
pub fn run_node_instead(
    folder: &Path,
    cluster_path: &Path,
    certs: Option<Certs>,
) -> anyhow::Result<Infallible> {
    let mut invocation = Invocation::of(env::args_os().skip(1));
    // That program says itself what is wrong with the file.
    if let Ok(file) = ClusterFile::load(cluster_path)
        && let settings = without_new_settings(&file.settings)
        && settings != file.settings
    {
        let copy = folder.join(CLUSTER_COPY);
        ClusterFile { settings, ..file }.save(&copy)?;
        invocation.set("--cluster", copy);
        certs.into_iter().for_each(|it| invocation.set("--certs", it.0));
        invocation.variables.push((ORIGINAL_CLUSTER, cluster_path.into()));
    } else if env::var_os(ORIGINAL_CLUSTER).is_some() {
        invocation.set("--cluster", cluster_path);
    }
    run(invocation)
}

/// That program restarts as this one with the flags that it was given, which may name the copy.
pub fn original_cluster_path(given: PathBuf) -> PathBuf {
    let original = env::var_os(ORIGINAL_CLUSTER).filter(|_| given.ends_with(CLUSTER_COPY));
    original.map_or(given, PathBuf::from)
}

fn without_new_settings(settings: &Overrides) -> Overrides {
    Overrides { home_zone: None, rebalance: None, zone_delay_us: None, ..settings.clone() }
}

/// Runs that program beside this one, and gives its exit status. If the cluster gets this program's format meanwhile,
/// that program can do no more, and is ended.
pub async fn run_until_upgraded(client: &Client) -> anyhow::Result<Option<ExitStatus>> {
    let mut command = command(Invocation::of(env::args_os().skip(1)))?;
    lockstep_platform::die_with_parent(&mut command);
    let mut child = command.spawn().with_context(|| cannot_run(&command))?;
    loop {
        if let Some(status) = child.try_wait()? {
            return Ok(Some(status));
        }
        let reports = client.statuses(STATUS_TIMEOUT).await;
        let is_upgraded = |it: &NodeStatus| it.oldest_stored_format >= FORMAT_VERSION;
        let mut running = reports.iter().flat_map(|it| &it.status).peekable();
        if running.peek().is_some() && running.all(is_upgraded) {
            child.kill()?;
            return Ok(Some(child.wait()?).filter(ExitStatus::success));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn run(invocation: Invocation) -> anyhow::Result<Infallible> {
    let mut command = command(invocation)?;
    Err(command.exec()).with_context(|| cannot_run(&command))
}

fn command(Invocation { arguments, variables }: Invocation) -> anyhow::Result<Command> {
    let mut command = Command::new(program()?);
    command.arg0(env::args_os().next().unwrap_or_default()).args(arguments).envs(variables);
    command.envs(successor::variables_for_predecessor()?);
    Ok(command)
}

fn cannot_run(command: &Command) -> String {
    format!("cannot run {}", command.get_program().display())
}

/// What that program is started with.
struct Invocation {
    arguments: Vec<OsString>,
    variables: Vec<(&'static str, OsString)>,
}

impl Invocation {
    /// Leaves out the flags that it lacks.
    fn of(arguments: impl Iterator<Item = OsString>) -> Invocation {
        let mut invocation = Invocation { arguments: arguments.collect(), variables: Vec::new() };
        // The variable outlasts that program.
        let stop_delay = invocation.take("--stop-delay");
        invocation.variables.extend(stop_delay.map(|it| ("LOCKSTEP_STOP_DELAY", it)));
        // It always takes an unknown first line for a row, and keeps the cluster's calls.
        invocation.arguments.retain(|it| it != "--no-header" && it != "--keep-calls");
        invocation
    }

    /// Removes a flag, and gives its value.
    fn take(&mut self, flag: &str) -> Option<OsString> {
        let joined = format!("{flag}=");
        let is_it = |it: &OsString| it == flag || it.as_bytes().starts_with(joined.as_bytes());
        let at = self.arguments.iter().position(is_it)?;
        match self.arguments.remove(at).as_bytes().strip_prefix(joined.as_bytes()) {
            Some(value) => Some(OsStr::from_bytes(value).into()),
            None => (at < self.arguments.len()).then(|| self.arguments.remove(at)),
        }
    }

    fn set(&mut self, flag: &str, value: impl Into<OsString>) {
        self.take(flag);
        self.arguments.extend([flag.into(), value.into()]);
    }
}

/// Returns only if the cluster has this program's format. The command must have had no effect yet.
pub async fn defer_for(client: &Client) -> anyhow::Result<()> {
    if client.is_before_format(FORMAT_VERSION).await {
        run_instead()?;
    }
    Ok(())
}
