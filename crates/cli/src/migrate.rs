//! `lockstep migrate`: converts a stopped cluster that an earlier version wrote.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{bail, ensure};
use clap::value_parser;
use lockstep_migrate::{Job, Outcome, RocksDbReader, migrate};
use lockstep_model::NodeId;
use lockstep_platform::{Certs, ClusterFile};
use lockstep_storage::files;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    exit::Exit,
    output::{note, say},
};

/// Convert a stopped cluster that an earlier version wrote
#[derive(clap::Args)]
#[command(after_help = "\
Stop every node first. If the cluster has several hosts, run this command on all of them at the same
time, as the user and with the flags that `lockstep node` has there.

The old program finishes its logs on copies of the folders. Nothing changes until every new store has
been verified, and the old data then stays in DIR/NAME/format-N. It is safe to interrupt and repeat.

Examples:
  lockstep migrate --dir /tmp/shop --old ./lockstep.old
  lockstep migrate --dir /var/lib/lockstep --cluster /etc/lockstep/cluster.toml --old ./lockstep.old")]
pub struct Args {
    /// The folder that `lockstep up` or `lockstep node` is given
    #[arg(long)]
    dir: PathBuf,
    /// The `lockstep` program that wrote the cluster
    #[arg(long, value_name = "PROGRAM")]
    old: PathBuf,
    /// The cluster file [default: DIR/cluster.toml]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The folder made by `lockstep certs` [default: `certs` beside the cluster file, if it exists]
    #[arg(long, value_name = "DIR")]
    certs: Option<PathBuf>,
    /// Listen beyond loopback without certificates, as the cluster's nodes do
    #[arg(long, conflicts_with = "certs")]
    insecure: bool,
    /// How long to wait for the other hosts, and for each step of the old program
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = value_parser!(u64).range(1..))]
    timeout: u64,
    /// Switch without the other hosts. Only for a host that says that it was ready, and only if the
    /// migration has finished on another
    #[arg(long)]
    finish: bool,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let Args { dir, old, cluster, certs, insecure, timeout, finish } = args;
    let cluster_path = cluster.unwrap_or(dir.join(ClusterFile::NAME));
    let certs = certs.map(Certs).or_else(|| Certs::beside(&cluster_path).if_present());
    let job = Job {
        dir,
        cluster_path,
        insecure: insecure && certs.is_none(),
        certs,
        old_program: Some(old),
        reader: RocksDbReader::beside(&env::current_exe()?),
        timeout: Duration::from_secs(timeout),
        finish,
        report: Box::new(|line| note(line)),
    };
    let interrupted = "the migration was interrupted, and can be run again";
    let outcome = tokio::select! {
        biased;
        _ = interrupt.recv() => bail!(interrupted),
        _ = terminate.recv() => bail!(interrupted),
        outcome = migrate(&job) => outcome?,
    };
    let dir = job.dir.display();
    say(match outcome {
        Outcome::NothingToDo => format!("Nothing was changed: {dir} has this version's format."),
        Outcome::NeedsFinalise => {
            crate::previous::program()?;
            format!(
                "Nothing was changed: {dir} needs no migration. Start its nodes with this version, and \
                 then run `lockstep upgrade finalise`."
            )
        }
        Outcome::Migrated { nodes, founding, kept_in } => format!(
            "Migrated {nodes} nodes, as founding {founding}. Start them with this version. The old \
             data is in {dir}/*/{kept_in}: delete it once you no longer want to go back."
        ),
    });
    Ok(Exit::Done)
}

/// Fails with the command to run, if a node's folder is an earlier version's. `flags` are those
/// that the command needs besides `--dir` and `--old`.
pub fn refuse_old(dir: &Path, name: NodeId, flags: &str) -> anyhow::Result<()> {
    let folder = dir.join(name.to_string());
    ensure!(
        !lockstep_migrate::is_old(&folder),
        "{} was written by an earlier version. Stop the whole cluster, and convert it with this \
         command, where PROGRAM is the `lockstep` that wrote it:\n  lockstep migrate --dir {}{flags} --old PROGRAM",
        folder.display(),
        dir.display()
    );
    Ok(())
}

/// The name of what a migration has kept in a node's folder, if that is still there.
pub fn kept_in(folder: &Path) -> Option<String> {
    let names = fs::read_dir(folder).ok()?.flatten().flat_map(|it| it.file_name().into_string());
    names.filter(|name| name.starts_with("format-")).min()
}

/// Before a resize first edits the cluster file, keeps a copy for going back, if `dir` has old data to go back to.
pub fn keep_cluster_file(path: &Path, dir: &Path) -> io::Result<()> {
    let folders = fs::read_dir(dir).into_iter().flatten().flatten();
    let Some(kept) = folders.filter_map(|it| kept_in(&it.path())).min() else { return Ok(()) };
    match path.with_added_extension(kept) {
        copy if copy.exists() => Ok(()),
        copy => files::replace(&copy, "new", files::USUAL_MODE, &fs::read(path)?),
    }
}
