//! `lockstep upgrade finalise`: raises the cluster's format, once every node runs a build that speaks it.
//!
//! A promise cannot be taken back, so the command first checks everything for which the cluster could refuse. Then each
//! node promises the format, durably, and refuses older builds on its folder. Only when all have does the configuration
//! change. That begins the pause before a new [era](lockstep_model::era), and from there on the command only watches.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use lockstep_client::{Client, NodeReport, api};
use lockstep_model::{
    Config, NodeId,
    codec::{self, FORMAT_VERSION},
};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{
    connect::Connection,
    exit::{Exit, PartlyDone},
    output::{note, say},
    resize::TURN_TIMEOUT,
};

const NODE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The cluster itself drops a pause after ten seconds, so only nodes that are slow to restart take this long.
const MAX_STOP: Duration = Duration::from_secs(120);
/// For the last nodes, once the cluster has the new format.
const MAX_STRAGGLE: Duration = Duration::from_secs(20);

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
    /// Every node must be running the new build. Transactions may wait for a few seconds, while the nodes restart by
    /// themselves. If this is interrupted, run it again.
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
        check_no_resize(&client).await.context("nothing was changed")?;
        await_replicas(&client).await.context("nothing was changed")?;
        let unfinished = PartlyDone(
            "the upgrade is not finalised, though some nodes can no longer go back: run this again",
        );
        client.promise_format(format, &others.retired_registrars).await.context(unfinished)?;
        let change = api::ConfigChange { format: Some(format), ..Default::default() };
        let api::ChangedConfig { config, epoch, .. } =
            client.change_config(change).await.context(unfinished)?;
        if let Some(paused) = config.filter(|it| it.format < format) {
            note("transactions wait until the nodes have restarted");
            await_era(&client, paused.version, format).await.context(unfinished)?;
            await_nodes(&client, format).await;
        }
        since = Some(epoch);
    }
    match since {
        _ if connection.json => say(json!({"format": format, "since_epoch": since})),
        Some(epoch) => say(format_args!("format {format} is in force since epoch {epoch}")),
        None => say(format_args!(
            "nothing to do: format {before} is in force, and is the nodes' newest"
        )),
    }
    Ok(Exit::Done)
}

/// The cluster would refuse the pause, or the resize would go on with the wrong program. The nodes' reports do not show
/// every stage of one, so this reads the configuration itself.
async fn check_no_resize(client: &Client) -> anyhow::Result<()> {
    let read = async || {
        let api::EncodedConfig { format, config, .. } = client.encoded_config().await?;
        match format {
            ..FORMAT_VERSION => Ok(lockstep_migrate::read_previous_config(&config)?),
            FORMAT_VERSION => Ok(codec::decode::<Arc<Config>>(&config)?),
            _ => bail!("the cluster runs a later release: use its program"),
        }
    };
    let (first, began) = (read().await?, Instant::now());
    loop {
        let config = read().await?;
        let obstacle = if !config.moves.active.is_empty() {
            "slots are moving"
        } else if !config.standby.is_empty() {
            "partitions are joining or retiring"
        } else if config.lane_change.is_some() && !config.is_upgrading() {
            "the lanes are being changed"
        } else if ![None, first.moves.operator].contains(&config.moves.operator) {
            "`lockstep resize` is running"
        } else if config.moves.operator.is_none() || began.elapsed() >= TURN_TIMEOUT {
            return Ok(());
        } else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        bail!("{obstacle}: finish or cancel that resize first");
    }
}

/// The cluster would drop the pause unless most replicas of every partition can store a checkpoint.
async fn await_replicas(client: &Client) -> anyhow::Result<()> {
    let began = Instant::now();
    let can_store = |status: &api::NodeStatus| {
        status.serving && status.counters.get("disk_stalled").is_none_or(|&it| it == 0)
    };
    loop {
        let mut unable = BTreeMap::<_, Vec<_>>::new();
        for NodeReport { node, status } in client.statuses(NODE_TIMEOUT).await {
            if let Ok(NodeId::Replica(partition, _)) = node.name.parse()
                && !status.is_ok_and(|it| can_store(&it))
            {
                unable.entry(partition).or_default().push(node.name);
            }
        }
        let Some(names) = unable.into_values().find(|it| it.len() > 1) else { return Ok(()) };
        ensure!(
            began.elapsed() < NODE_TIMEOUT,
            "{} do not serve, or cannot store a checkpoint. See `lockstep status`",
            names.join(" and ")
        );
        sleep(POLL_INTERVAL).await;
    }
}

/// Waits until the pause that began with this version of the configuration has ended in the new format.
async fn await_era(client: &Client, paused_version: u32, format: u32) -> anyhow::Result<()> {
    let began = Instant::now();
    loop {
        match client.config().await {
            Ok(config) if config.format >= format => return Ok(()),
            Ok(config) if config.version > paused_version => bail!(
                "some partition did not store a checkpoint in time, so the cluster goes on with format {}. \
                 See `lockstep status`",
                config.format
            ),
            _ => ensure!(began.elapsed() < MAX_STOP, "no epochs are cut. See `lockstep status`"),
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// A node that has died meanwhile fails nothing, since it learns of the format when it starts.
async fn await_nodes(client: &Client, format: u32) {
    let began = Instant::now();
    loop {
        let reports = client.statuses(NODE_TIMEOUT).await;
        let is_back = |status: &api::NodeStatus| status.serving && status.format >= format;
        let Some(late) = reports.iter().find(|it| !it.status.as_ref().is_ok_and(is_back)) else {
            return;
        };
        if began.elapsed() >= MAX_STRAGGLE {
            return note(format_args!("{} is not back yet. See `lockstep status`", late.node.name));
        }
        sleep(POLL_INTERVAL).await;
    }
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
