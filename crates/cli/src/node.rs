//! `lockstep node`: runs one node, logging to standard error.

use std::{
    io::{IsTerminal, stderr},
    path::PathBuf,
};

use lockstep_model::NodeId;
use lockstep_server::{ClusterFile, NodeOptions, run_node};
use rustix::process::{Signal, set_parent_process_death_signal};
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

use crate::exit::Exit;

/// Run one node of a cluster
#[derive(clap::Args)]
#[command(after_help = "\
With an empty or old folder, the node catches up from its peers before it serves. It logs to
standard error, in as much detail as RUST_LOG asks for.

Examples:
  lockstep node --dir /tmp/shop --name rep-0-1
  lockstep node --cluster cluster.toml --dir /var/lib/lockstep --name seq-0-0")]
pub struct Args {
    /// The node keeps its data in DIR/NAME
    #[arg(long)]
    dir: PathBuf,
    /// seq-LANE-ZONE or rep-PARTITION-ZONE
    #[arg(long)]
    name: NodeId,
    /// The file written by `lockstep plan` or `lockstep up` [default: DIR/cluster.toml]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Let a sequencer vote without first checking its disk against its peers
    ///
    /// Only for when too few peers survive to vouch for it. If the disk is in fact an old copy,
    /// acknowledged transactions can be lost.
    #[arg(long)]
    trust_disk: bool,
    /// How `up` makes sure that it leaves no node behind
    #[arg(long, hide = true)]
    die_with_parent: bool,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    if args.die_with_parent {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    tracing_subscriber::fmt()
        .with_env_filter(filter.from_env_lossy())
        .with_writer(stderr)
        .with_ansi(stderr().is_terminal())
        .with_target(false)
        // Reporting that the log cannot be written would panic, on the same full disk.
        .log_internal_errors(false)
        .init();

    let file = ClusterFile::load(&args.cluster.unwrap_or(args.dir.join(ClusterFile::NAME)))?;
    let folder = args.dir.join(args.name.to_string());
    run_node(&file, &NodeOptions { name: args.name, folder, trust_disk: args.trust_disk })?;
    Ok(Exit::Done)
}
