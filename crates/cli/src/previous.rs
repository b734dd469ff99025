//! Runs the program of the format before in this one's place, until `lockstep upgrade finalise`.
//!
//! This program speaks only its own format. The packages therefore include the last release of the format before. It
//! runs the nodes whose folders have that format, and the commands that must know the cluster's inner workings.

use std::{
    convert::Infallible,
    env,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, ensure};
use lockstep_client::Client;
use lockstep_model::codec::FORMAT_VERSION;
use lockstep_platform::successor;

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

/// Becomes that program, with the same arguments and the same process id.
pub fn run_instead() -> anyhow::Result<Infallible> {
    let (program, mut arguments) = (program()?, env::args_os());
    let mut command = Command::new(&program);
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    let error = command.env(successor::VARIABLE, successor::describe_self()?).exec();
    Err(error).with_context(|| format!("cannot run {}", program.display()))
}

/// Returns only if the cluster has this program's format. The command must have had no effect yet.
pub async fn defer_for(client: &Client) -> anyhow::Result<()> {
    if client.is_before_format(FORMAT_VERSION).await {
        run_instead()?;
    }
    Ok(())
}
