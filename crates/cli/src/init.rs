//! `lockstep init`: founds a cluster whose nodes all run on empty folders.
//!
//! [`lockstep_membership::founding`] has the rules, and explains why the command may be repeated,
//! interrupted, or run twice at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lockstep_client::{Client, Error, api};
use lockstep_membership::founding::{
    Charter, Founding, Holding, Judgement, Mixed, Standing, judge,
};
use lockstep_membership::layout::Site;
use lockstep_model::{Genesis, NodeId, codec};
use lockstep_platform::ClusterFile;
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
    every node, empty every folder, and remove the line `founding` from every cluster file";

/// Found a new cluster, once all of its nodes run
#[derive(clap::Args)]
#[command(after_help = "\
A node on an empty folder cannot tell a new cluster from a volume that failed to mount, so it waits.
Start every node of a new cluster, and run this command once, with an admin's token. `lockstep up`
does that for a new folder.

The command pins the founding: it adds the line `founding = \"...\"` to the cluster file, or prints
it. Copy that file to every host. A node serves as soon as its own copy has the line, with no restart.

It refuses if any node's folder or cluster file belongs to an earlier founding, and it is safe to repeat.

Example:
  lockstep init --endpoint a1:7400 --cluster cluster.toml")]
pub struct Args {
    /// A cluster file to add the line to. May be repeated [default: cluster.toml and the nodes' own
    /// files, where this machine has them]
    #[arg(long, value_name = "FILE")]
    cluster: Vec<PathBuf>,
    /// How long to wait for every node to answer, and then for the cluster to serve
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    timeout: Duration,
    #[command(flatten)]
    connection: Connection,
}

pub enum Progress {
    /// The command cannot go on until these nodes answer, or until they answer twice alike.
    WaitsFor(Vec<NodeId>),
    Founded(Charter),
    WasFounded(Charter),
    /// It was founded before, and no node needs the charter.
    WasPinned(Founding),
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let deadline = Instant::now() + args.timeout;
    let client = loop {
        match args.connection.open().await {
            Err(Error::Unreachable(_)) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            result => break result?,
        }
    };
    crate::previous::defer_for(&client).await?;
    let files = cluster_files(args.cluster.clone(), &client.cluster().id)?;
    let pin = files.iter().find_map(|(_, pin)| *pin);
    let mut was_unfinished = false;
    let (founding, charter, is_new) = loop {
        match attempt(&client, pin).await? {
            Progress::Founded(charter) => break (charter.founding(), Some(charter), true),
            Progress::WasFounded(charter) => {
                break (charter.founding(), Some(charter), was_unfinished);
            }
            Progress::WasPinned(founding) => break (founding, None, was_unfinished),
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
    let line = ClusterFile::pin_line(founding);
    let mut written = Vec::new();
    for (path, _) in files.iter().filter(|(_, pin)| pin.is_none()) {
        let advice = || format!("the cluster is founded, but you must add `{line}` to its file");
        ClusterFile::pin(path, founding).with_context(advice)?;
        written.push(path.display().to_string());
    }
    if args.cluster.is_empty() {
        written.extend(pin_local_files(&client, founding).await?);
    }
    let unpinned = unpinned(&client, charter.as_ref()).await?;
    let is_new = is_new || !written.is_empty();
    if is_new && unpinned.is_empty() {
        await_service(&client, args.timeout).await?;
    }
    if args.connection.json {
        let unpinned: Vec<_> = unpinned.iter().map(NodeId::to_string).collect();
        say(json!({"founding": founding.to_string(), "new": is_new, "unpinned": unpinned}));
        return Ok(Exit::Done);
    }
    if !written.is_empty() {
        say(format_args!(
            "Added `{line}` to {}. Keep that line in every copy.",
            written.join(", ")
        ));
    }
    say(match (unpinned.is_empty(), is_new) {
        (true, true) => format!("The cluster serves, as founding {founding}."),
        (true, false) => format!("Nothing was changed: the cluster is founding {founding}."),
        (false, _) => format!(
            "One step is left. Every host's cluster file needs this line, at the top:\n\n  {line}\n\n\
             {}Each node serves once it has the line, with no restart. These wait for it: {}",
            written.first().map_or(String::new(), |path| format!("Copy {path} to them. ")),
            names(&unpinned)
        ),
    });
    Ok(Exit::Done)
}

/// The files to pin, each with the pin that it has.
fn cluster_files(
    mut paths: Vec<PathBuf>,
    id: &str,
) -> anyhow::Result<Vec<(PathBuf, Option<Founding>)>> {
    let usual = PathBuf::from(ClusterFile::NAME);
    if paths.is_empty() && ClusterFile::load(&usual).is_ok_and(|file| file.id == id) {
        paths.push(usual);
    }
    let mut files: Vec<(PathBuf, Option<Founding>)> = Vec::new();
    for path in paths {
        let ClusterFile { id: its_id, founding, .. } = ClusterFile::load(&path)?;
        ensure!(its_id == id, "{} is another cluster's file: check --endpoint", path.display());
        let agrees = |(_, pin): &(_, Option<_>)| pin.zip(founding).is_none_or(|(a, b)| a == b);
        ensure!(files.iter().all(agrees), "the cluster files pin different foundings");
        files.push((path, founding));
    }
    Ok(files)
}

/// Pins the nodes' own files where this machine has them and may write them, and returns their paths.
async fn pin_local_files(client: &Client, founding: Founding) -> anyhow::Result<Vec<String>> {
    let standings = client.standings(NODE_TIMEOUT).await?;
    let paths: BTreeSet<_> = standings.into_iter().map(|it| it.cluster_file).collect();
    let needs_pin = |file: ClusterFile| file.id == client.cluster().id && file.founding.is_none();
    let pin = |path: &String| {
        ClusterFile::load(path.as_ref()).is_ok_and(needs_pin)
            && ClusterFile::pin(path.as_ref(), founding).is_ok()
    };
    Ok(paths.into_iter().filter(pin).collect())
}

/// The nodes whose cluster files have no pin yet. Being offered the charter makes each look again.
async fn unpinned(client: &Client, charter: Option<&Charter>) -> anyhow::Result<Vec<NodeId>> {
    let ask = async || {
        let standings = standings(client).await?.into_iter();
        anyhow::Ok(standings.filter(|(_, it)| it.pin.is_none()).map(|it| it.0).collect::<Vec<_>>())
    };
    if let Some(charter) = charter {
        deliver_to_all(client, &ask().await?, charter).await?;
    }
    ask().await
}

/// Takes the founding as far as it can go without a pin. It fails only where trying again would not
/// help. `pin` is that of the caller's own cluster file.
pub async fn attempt(client: &Client, pin: Option<Founding>) -> anyhow::Result<Progress> {
    let standings = standings(client).await?;
    let silent: Vec<_> =
        client.topology().nodes().filter(|it| !standings.contains_key(it)).collect();
    let judgement = judge(&standings);
    let founding = match &judgement {
        Judgement::Founded { charter, .. } => Some(charter.founding()),
        Judgement::Pinned(founding) => Some(*founding),
        _ => None,
    };
    if let Some(founding) = founding.filter(|&it| pin.is_some_and(|pin| pin != it)) {
        bail!(
            "the nodes belong to founding {founding}, but this cluster file pins another. Nothing \
             was changed. Check that they run on their own volumes"
        )
    }
    let (charter, waiting) = match judgement {
        Judgement::Pinned(founding) => return Ok(Progress::WasPinned(founding)),
        Judgement::Unfounded(_) if let Some(pin) = pin => bail!(
            "refusing to found the cluster again: this cluster file pins founding {pin}, and every \
             node runs on an empty folder. Nothing was changed. {ADVICE}"
        ),
        // A founder that is silent may have no charter yet, and its peers may be too far to ask.
        Judgement::Founded { .. }
            if !silent.is_empty() && standings.values().all(|it| it.pin.is_none()) =>
        {
            return Ok(Progress::WaitsFor(silent));
        }
        Judgement::Founded { charter, waiting } if waiting.is_empty() => {
            return Ok(Progress::WasFounded(charter));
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
            let is_apart =
                client.standings(NODE_TIMEOUT).await?.iter().all(|it| it.takes_start_time);
            let genesis = if is_apart { Genesis::empty_and_apart } else { Genesis::empty };
            let charter = Charter { genesis: genesis(lockstep_platform::secret()), founders };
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
        Judgement::Mixed(mixed) => bail!("{}", describe(&mixed)),
    };
    let missed = deliver_to_all(client, &waiting, &charter).await?;
    Ok(if missed.is_empty() { Progress::Founded(charter) } else { Progress::WaitsFor(missed) })
}

/// Returns the nodes that do not have the charter afterwards.
async fn deliver_to_all(
    client: &Client,
    nodes: &[NodeId],
    charter: &Charter,
) -> Result<Vec<NodeId>, Error> {
    let deliveries = stream::iter(nodes).map(|&node| deliver(client, node, charter));
    let taken: Vec<bool> = deliveries.buffered(MAX_DELIVERIES).try_collect().await?;
    Ok(nodes.iter().zip(taken).filter(|it| !it.1).map(|it| *it.0).collect())
}

/// Fails unless the file pins the founding of the nodes that answer.
pub async fn check_pin(client: &Client, file: &ClusterFile) -> anyhow::Result<()> {
    let pins: Vec<_> = standings(client).await?.into_values().filter_map(|it| it.pin).collect();
    let Some(&running) = pins.first() else { bail!("the cluster has not been founded yet") };
    ensure!(
        file.founding.is_some_and(|pin| pins.contains(&pin)),
        "this cluster file is out of date: the running cluster's has the line `{}`",
        ClusterFile::pin_line(running)
    );
    Ok(())
}

/// The nodes that answer, if they belong to one founding at most. Positions in different histories
/// cannot be compared, so no command may draw conclusions from a mixture.
pub async fn nodes_of_one_founding(client: &Client) -> anyhow::Result<Vec<NodeId>> {
    let (standings, with_sites) = tokio::join!(standings(client), client.standings(NODE_TIMEOUT));
    let standings = standings?;
    if let Judgement::Mixed(mixed) = judge(&standings) {
        bail!("{}", describe(&mixed));
    }
    one_site(&with_sites?)?;
    Ok(standings.into_keys().collect())
}

/// The site of these nodes, if any has one. Fails if a copy of the cluster is among them.
pub fn one_site(standings: &[api::Standing]) -> anyhow::Result<Option<Site>> {
    let mut sites =
        standings.iter().filter_map(|it| Some((&it.node, codec::decode::<Site>(&it.site).ok()?)));
    let Some((first, site)) = sites.next() else { return Ok(None) };
    if let Some((other, _)) = sites.find(|(_, it)| !it.is_same(&site)) {
        bail!(
            "{first} and {other} belong to different copies of this cluster, whose data cannot be \
             mixed. Nothing was changed. Stop the one that does not belong here"
        );
    }
    Ok(Some(site))
}

fn describe(Mixed(members): &Mixed) -> String {
    let line = |(founding, nodes): (_, &Vec<_>)| format!("  {founding}: {}\n", names(nodes));
    format!(
        "the nodes belong to different foundings of this cluster, whose data cannot be mixed:\n{}\
         Nothing was changed. Stop the nodes that run on a former cluster's folders",
        members.iter().map(line).collect::<String>()
    )
}

pub async fn standings(client: &Client) -> anyhow::Result<BTreeMap<NodeId, Standing>> {
    let read = |api::Standing { node, ticket, charter, pin, founding, .. }| {
        let folder = match charter {
            Some(api::Charter { founders, .. }) if !founding.is_empty() => {
                Holding::Reticent { founding: founding.parse()?, founders }
            }
            Some(api::Charter { genesis, founders }) => {
                let genesis =
                    codec::decode(&genesis).ok().context("a node runs another version")?;
                Holding::Member(Charter { genesis, founders })
            }
            None => Holding::Empty(ticket),
        };
        let standing = Standing { folder, pin: pin.parse().ok() };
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
