//! `lockstep upgrade finalise`: raises the cluster's format, once every node runs a build that speaks it.
//!
//! It has two steps. First each node promises the format, durably, and refuses older builds on its folder and
//! as peers. Only when all have does the configuration change. So no older build ever meets the new format.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use lockstep_client::{NodeReport, api};
use serde_json::json;

use crate::{
    connect::Connection,
    exit::{Exit, PartlyDone},
    output::say,
};

const NODE_TIMEOUT: Duration = Duration::from_secs(10);

/// End a rolling upgrade
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Switch to the new build's format and behaviour. No node can go back afterwards
    ///
    /// Every node must be running the new build. If this is interrupted, run it again.
    #[command(alias = "finalize")]
    Finalise(Connection),
}

pub async fn run(Args { step: Step::Finalise(connection) }: Args) -> anyhow::Result<Exit> {
    let client = connection.open().await?;
    let before = client.config().await?.format;
    let mut reports = client.statuses(NODE_TIMEOUT).await;
    let others = client.other_nodes(&reports, NODE_TIMEOUT).await;
    reports.extend_from_slice(&others.retired_registrars);
    let format = common_format(&reports).context("nothing was changed")?;
    let mut since = None;
    if format > before {
        // A machine of any build may yet join under such a name.
        if let Some(NodeReport { node, .. }) = others.joining.first() {
            bail!(
                "a resize is adding {}. Nothing was changed: finish or cancel that resize first",
                node.name
            );
        }
        let unfinished = PartlyDone(
            "the upgrade is not finalised, though some nodes can no longer go back: run this again",
        );
        client.promise_format(format, &others.retired_registrars).await.context(unfinished)?;
        let change = api::ConfigChange { format: Some(format), ..Default::default() };
        since = Some(client.change_config(change).await.context(unfinished)?.epoch);
    }
    let is_unsettled =
        |it: &NodeReport| it.status.as_ref().is_ok_and(|it| it.oldest_stored_format < format);
    let unsettled = Vec::from_iter(others.retired_registrars.into_iter().filter(is_unsettled));
    let unfinished =
        PartlyDone("a retired registrar has not settled on the format: run this again");
    client.settle_format(format, &unsettled).await.context(unfinished)?;
    match since {
        _ if connection.json => say(json!({"format": format, "since_epoch": since})),
        Some(epoch) => say(format_args!("format {format} is in force since epoch {epoch}")),
        None if !unsettled.is_empty() => {
            say(format_args!("the retired registrars have settled on format {format}"))
        }
        None => say(format_args!(
            "nothing to do: format {before} is in force, and is the nodes' newest"
        )),
    }
    Ok(Exit::Done)
}

/// The newest format of the nodes' builds, if that is the same for all.
fn common_format(reports: &[NodeReport]) -> anyhow::Result<u32> {
    let newest = reports.iter().flat_map(|it| &it.status).map(|it| it.newest_format).max();
    for NodeReport { node: api::Node { name, address, .. }, status } in reports {
        let silent =
            |why| anyhow::anyhow!("{why}. Every node must answer: start {name}, or replace it");
        let status = status.as_ref().map_err(silent)?;
        ensure!(
            Some(status.newest_format) == newest,
            "{name} at {address} still runs {}: upgrade it first",
            status.build
        );
    }
    newest.context("the cluster has no nodes")
}
