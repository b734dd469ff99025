//! `lockstep set-time`: sets the time that procedures see to the sequencers' clocks.

use std::time::Duration;

use anyhow::Context;
use lockstep_client::{Client, api};
use lockstep_console::counter;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{
    connect::Connection,
    exit::Exit,
    output::{note, say},
};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RESULT_TIMEOUT: Duration = Duration::from_secs(10);

/// Set the time that procedures see to the sequencers' clocks, if it disagrees with them
#[derive(clap::Args)]
#[command(after_help = "\
Set the clocks right first. The time can go back, and if it goes forward, timers run. It takes an admin's token.
Exits 4 if no majority of the clocks agree with each other.

Examples:
  lockstep set-time")]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(Args { connection }: Args) -> anyhow::Result<Exit> {
    let client = connection.open().await?;
    let change = api::ConfigChange { set_time: true, ..Default::default() };
    let api::ChangedConfig { config, epoch, .. } = client.change_config(change).await?;
    let agrees = timeout(RESULT_TIMEOUT, clocks_agree_from(&client, epoch)).await;
    let agrees = agrees.context("no sequencer has told the result: see `lockstep status`")?;
    if connection.json {
        say(json!({"epoch": epoch, "clocks_agree": agrees}));
    } else if agrees {
        say(format_args!("the time agrees with the clocks since epoch {epoch}"));
    }
    if !agrees {
        note(
            "the time was not set, since no majority of the epoch log's members have clocks within 5 s of \
             each other. Set their clocks right, start those that are down, and repeat this",
        );
        return Ok(Exit::Refused);
    }
    if config.is_some_and(|it| it.backup.is_some()) {
        note(
            "the backup goes on. If the time went back, its target restores only by epoch until the old time \
             has passed: give `lockstep backup --to` a new one to restore by time",
        );
    }
    Ok(Exit::Done)
}

/// By a sequencer that serves, and has that epoch.
async fn clocks_agree_from(client: &Client, epoch: u64) -> bool {
    loop {
        for report in client.statuses(STATUS_TIMEOUT).await {
            if let (Some(api::node::Group::Lane(_)), Ok(status)) =
                (report.node.group, report.status)
                && status.serving
                && status.epoch >= epoch
            {
                return counter(&status, "clocks_disagree") == 0;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
