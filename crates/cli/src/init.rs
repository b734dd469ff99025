//! `lockstep init`: founds a cluster whose nodes all run on empty folders.
//!
//! [`lockstep_membership::founding`] has the rules, and explains why the command may be repeated,
//! interrupted, or run twice at once.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lockstep_client::{Client, Error, api};
use lockstep_membership::founding::{Charter, Founding, Judgement, Mixed, Standing, judge};
use lockstep_model::{Genesis, NodeId, codec};
use serde_json::json;
use tokio::time::sleep;

use crate::{
    connect::{Connection, seconds},
    exit::Exit,
    output::say,
    recover::names,
};

/// How long a node has to answer before it counts as unreachable.
const NODE_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How many nodes write the charter at once.
const MAX_DELIVERIES: usize = 32;
const ADVICE: &str = "Check that their volumes are mounted. To give up all data and begin anew, stop \
    every node, empty every folder, and give the cluster file a new `id`";

/// Found a new cluster, once all of its nodes run
#[derive(clap::Args)]
#[command(after_help = "\
A node on an empty folder cannot tell a new cluster from a volume that failed to mount, so it waits.
Start every node of a new cluster, and run this command once, with an admin's token. `lockstep up`
does that for a new folder.

It refuses if any node's folder belongs to an earlier founding, or any node's machine remembers one,
and it is safe to repeat. Never put it in a unit file or a start-up script: on new machines without
their volumes, it would found a second cluster.

Example:
  lockstep init --endpoint a1:7400")]
pub struct Args {
    /// How long to wait for every node to answer, and then for the cluster to serve
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    timeout: Duration,
    #[command(flatten)]
    connection: Connection,
}

pub enum Progress {
    /// The command cannot go on until these nodes answer, or until they answer twice alike.
    WaitsFor(Vec<NodeId>),
    Founded(Founding),
    WasFounded(Founding),
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let deadline = Instant::now() + args.timeout;
    let client = loop {
        match args.connection.open().await {
            Err(Error::Unreachable(_)) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => break result?,
        }
    };
    let mut was_unfinished = false;
    let (founding, is_new) = loop {
        match attempt(&client).await? {
            Progress::Founded(founding) => break (founding, true),
            Progress::WasFounded(founding) => break (founding, was_unfinished),
            Progress::WaitsFor(nodes) => ensure!(
                Instant::now() < deadline,
                "every node must answer, since any of them may hold an earlier history. These do \
                 not: {}. Start them, and run this command again",
                names(&nodes)
            ),
        }
        was_unfinished = true;
        sleep(POLL_INTERVAL).await;
    };
    if is_new {
        await_service(&client, args.timeout).await?;
    }
    say(match (args.connection.json, is_new) {
        (true, _) => json!({"founding": founding.to_string(), "new": is_new}).to_string(),
        (false, true) => format!("The cluster serves, as founding {founding}."),
        (false, false) => format!("Nothing was changed: the cluster is founding {founding}."),
    });
    Ok(Exit::Done)
}

/// Takes the founding as far as it can go now. It fails only where trying again would not help.
pub async fn attempt(client: &Client) -> anyhow::Result<Progress> {
    let standings = standings(client).await?;
    let (charter, waiting) = match judge(&standings) {
        Judgement::Founded { charter, waiting } if waiting.is_empty() => {
            return Ok(Progress::WasFounded(charter.founding()));
        }
        Judgement::Founded { charter, waiting } => (charter, waiting),
        Judgement::Unfounded(founders) => {
            let again = self::standings(client).await?;
            let is_unsure =
                |it: &NodeId| standings.get(it).is_none_or(|s| again.get(it) != Some(s));
            let unsure: Vec<_> = client.topology().nodes().filter(is_unsure).collect();
            if !unsure.is_empty() {
                return Ok(Progress::WaitsFor(unsure));
            }
            let charter =
                Charter { genesis: Genesis::empty(lockstep_platform::secret()), founders };
            let nodes: Vec<_> = standings.into_keys().collect();
            // Nobody else may see this charter unless the first node has taken it.
            if !deliver(client, nodes[0], &charter).await? {
                return Ok(Progress::WaitsFor(vec![nodes[0]]));
            }
            (charter, nodes)
        }
        Judgement::Emptied { founding, empty } => bail!(
            "refusing to found the cluster again: it is founding {founding}, and these nodes run on \
             empty folders: {}. Nothing was changed. {ADVICE}",
            names(&empty)
        ),
        Judgement::Remembered(nodes) => {
            // A silent node may hold the charter of a founding that stopped half way.
            let silent: Vec<_> =
                client.topology().nodes().filter(|it| !standings.contains_key(it)).collect();
            ensure!(
                !silent.is_empty(),
                "refusing to found the cluster again: every folder is empty, but the machines of \
                 these nodes remember its founding: {}. Nothing was changed. {ADVICE}",
                names(&nodes)
            );
            return Ok(Progress::WaitsFor(silent));
        }
        Judgement::Mixed(mixed) => bail!("{}", describe(&mixed)),
    };
    let deliveries = stream::iter(&waiting).map(|&node| deliver(client, node, &charter));
    let taken: Vec<bool> = deliveries.buffered(MAX_DELIVERIES).try_collect().await?;
    let missed: Vec<_> = waiting.into_iter().zip(taken).filter(|it| !it.1).map(|it| it.0).collect();
    Ok(match missed.is_empty() {
        true => Progress::Founded(charter.founding()),
        false => Progress::WaitsFor(missed),
    })
}

/// The nodes that answer, if they belong to one founding at most. Positions in different histories
/// cannot be compared, so no command may draw conclusions from a mixture.
pub async fn nodes_of_one_founding(client: &Client) -> anyhow::Result<Vec<NodeId>> {
    let standings = standings(client).await?;
    if let Judgement::Mixed(mixed) = judge(&standings) {
        bail!("{}", describe(&mixed));
    }
    Ok(standings.into_keys().collect())
}

fn describe(Mixed(members): &Mixed) -> String {
    let line = |(founding, nodes): (_, &Vec<_>)| format!("  {founding}: {}\n", names(nodes));
    format!(
        "the nodes belong to different foundings of this cluster, whose data cannot be mixed:\n{}\
         Nothing was changed. Stop the nodes that run on a former cluster's folders",
        members.iter().map(line).collect::<String>()
    )
}

async fn standings(client: &Client) -> anyhow::Result<BTreeMap<NodeId, Standing>> {
    let read = |api::Standing { node, ticket, charter, remembers_founding, .. }| {
        let standing = match charter {
            Some(api::Charter { genesis, founders }) => {
                let genesis =
                    codec::decode(&genesis).ok().context("a node runs another version")?;
                Standing::Member(Charter { genesis, founders })
            }
            None if remembers_founding => Standing::EmptyAfterFounding(ticket),
            None => Standing::Empty(ticket),
        };
        Ok((node.parse().ok().context("the cluster has a node with a strange name")?, standing))
    };
    client.standings(NODE_TIMEOUT).await?.into_iter().map(read).collect()
}

/// Whether the node now has this charter.
async fn deliver(client: &Client, node: NodeId, charter: &Charter) -> Result<bool, Error> {
    let charter = api::Charter {
        genesis: codec::encode(&charter.genesis),
        founders: charter.founders.clone(),
    };
    let held = client.offer_charter(&node.to_string(), charter.clone(), NODE_TIMEOUT).await?;
    Ok(held == Some(charter))
}

/// Until its groups have elected leaders, a cluster needs all of its founders.
async fn await_service(client: &Client, timeout: Duration) -> anyhow::Result<()> {
    let deadline = Instant::now() + timeout;
    loop {
        let reports = client.statuses(NODE_TIMEOUT).await;
        if reports.iter().all(|report| report.status.as_ref().is_ok_and(|it| it.serving)) {
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "the cluster is founded, but does not serve after {timeout:?}: `lockstep status` says why"
        );
        sleep(POLL_INTERVAL).await;
    }
}
