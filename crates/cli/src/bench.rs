//! `lockstep bench`: joins the benchmark, which is a crate of its own, to the common flags.

use crate::{connect::Connection, exit::Exit};

#[derive(clap::Args)]
#[group(skip)]
#[command(after_help = "\
Deploys and loads the marketplace if need be. Exits 9 if the final check fails.

Examples:
  lockstep bench --players 200000 --rate 4000 --seconds 30
  lockstep bench --drop-rate 60000 --drop-bots 0.3 --json")]
pub struct Args {
    #[command(flatten)]
    load: lockstep_bench::Args,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let client = args.connection.open().await?;
    let checked = lockstep_bench::run(&client, args.load, args.connection.json).await?;
    Ok(if checked { Exit::Done } else { Exit::CheckFailed })
}
