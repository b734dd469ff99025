//! `lockstep replace`: gives a dead machine's node to this one, and runs it.
//!
//! A claim to a name shuts the old machine out for good, along with whatever only its disk holds.
//! So the claim waits until the node's peers are known to hold everything that it did.
//!
//! That holds only for the moment. So running nodes store the claim at once, before the folder does. Otherwise a machine
//! that cannot reach its peers would keep a claim that nobody knows of, and could shut out a successor with it later.
//! Each takes the claim only under a [`Lease`] that it gave before the checks.

use std::{
    cmp::Ordering,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use futures::future::select_ok;
use lockstep_client::{
    Client, NodeReport,
    api::{Announcement, Node, NodeStatus, Standing},
};
use lockstep_model::{NodeId, Topology, Zone, codec};
use lockstep_node::{NodeError, NodeOptions, claim_name, claimed_address};
use lockstep_platform::{
    ClusterFile, NodeEntry,
    membership::{Claim, HIDDEN_ADDRESS, Lease, Replacement, is_join},
};
use tokio::net::TcpStream;

use crate::{
    exit::Exit,
    init::{check_pin, nodes_of_one_founding, one_site},
    node::Home,
    output::note,
};

/// How long a node has to answer before it counts as dead.
const TIMEOUT: Duration = Duration::from_secs(3);
/// A new machine refuses sound callers until it has heard where they are. They call again sooner than this.
const MAX_PASSING_REFUSAL: Duration = Duration::from_secs(5);
/// So many nodes store a claim before the folder does, in case one of them dies before it has told the others.
const WITNESSES: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Run a dead machine's node on this machine instead
#[derive(clap::Args)]
#[command(after_help = "\
Run it on the new machine, with the cluster running. It is also how to move one node, with its folder
or without. The node catches up from its peers before it
serves or votes. Every node and client learns the new address, so no cluster file needs editing, and
if the old machine comes back, its node stops. To restart the new one, use the same command or
`lockstep node`. The folder need not be empty, but a log that it holds from an earlier time is not
trusted until it has caught up.

While the old machine could hold the only copy of an acknowledged write, or of changes for the feed and
the backup, the command says so and waits. Start the node's peers, or after a power cut run
`lockstep recover`, and it goes on by itself.

In a secure cluster, first run `lockstep certs --host HOST` and copy the node's certificate here, and
set LOCKSTEP_CA and LOCKSTEP_TOKEN. The token must be an admin's.

Example:
  lockstep replace rep-3-1 --host b7 --cluster cluster.toml --dir /var/lib/lockstep")]
pub struct Args {
    /// seq-LANE-ZONE or rep-PARTITION-ZONE
    name: NodeId,
    /// The name or address by which other machines and clients reach this one
    #[arg(long)]
    host: String,
    /// The port for clients. Peers use the next [default: the node's port in the cluster file]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..65_535))]
    port: Option<u16>,
    /// Do not wait for the node's peers. Acknowledged writes and recorded changes that only the old machine has are lost
    #[arg(long)]
    accept_data_loss: bool,
    /// Keep trusting the logs that a sequencer's former machine left in the folder
    ///
    /// For when an old disk turns up, and its replacement is still waiting to catch up. If any
    /// replacement has ever caught up or begun to, acknowledged writes can be lost.
    #[arg(long, requires = "accept_data_loss")]
    adopt_log: bool,
    #[command(flatten)]
    home: Home,
}

pub fn run(args: Args) -> anyhow::Result<Exit> {
    let Args { name, host, port, accept_data_loss, adopt_log, home } = args;
    home.prepare_folder(name)?;
    let file = home.cluster_file()?;
    let mut options = NodeOptions { adopt_log, ..home.options(name) };
    let listed = file.node(name).map(NodeEntry::api_port);
    ensure!(
        listed.is_some() || port.is_some(),
        "{}. For a node that a resize has added, give --port",
        NodeError::UnknownNode(name)
    );
    let port = u32::from(port.or(listed).expect("one of them is there"));
    let node = NodeEntry::at(name, &host, port).map_err(anyhow::Error::msg)?;

    let is_restart = match claimed_address(&file, &options)? {
        Some(claim) if claim.node == node && !is_join(&claim) => {
            crate::block_on(is_in_force(&file, &claim))?
        }
        _ => false,
    };
    if !is_restart {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let permit = runtime.block_on(await_replaceable(&file, name, accept_data_loss))?;
        options.is_joining = permit.is_retired;
        claim_name(&file, &options, node, permit.claim, |it| {
            runtime.block_on(permit.announce(it))
        })?;
    }
    options.claim_lease = (!is_restart || accept_data_loss).then(Lease::grant);
    home.serve(&file, &options)
}

/// The finding that a node may be replaced.
struct Permit {
    client: Client,
    claim: Claim,
    checked_at: Instant,
    /// Whether the node is only a registrar, and holds no rows.
    is_retired: bool,
    /// The nodes that answer where the cluster file lists them, with their leases. Any other address may lead from a
    /// copy to its original.
    witnesses: Vec<Standing>,
}

impl Permit {
    /// No node of a secure cluster that is down gives a lease, since it may have missed the
    /// revocation of this command's token. Such nodes hear from the new machine, which has a certificate, and which calls its
    /// claim confirmed only while the checks are recent.
    async fn announce(&self, claim: &Replacement) -> anyhow::Result<()> {
        let mut stored = 0;
        for Standing { node, lease, .. } in &self.witnesses {
            let (claim, site) = (codec::encode(claim), codec::encode(&self.claim.site));
            let announcement = Announcement { claim, site, lease: lease.clone() };
            let is_stored = self.client.announce(node, announcement, TIMEOUT).await;
            stored += usize::from(is_stored.map_err(anyhow::Error::msg)?);
            if stored == WITNESSES {
                break;
            }
        }
        ensure!(
            stored > 0 || self.witnesses.is_empty() && self.checked_at.elapsed() < Lease::LIFETIME,
            "the command was held up after its checks, and no node has confirmed the replacement: \
             run it again"
        );
        Ok(())
    }
}

pub async fn connect(file: &ClusterFile) -> anyhow::Result<Client> {
    let endpoints: Vec<&str> = file.nodes.iter().map(|node| node.api.as_str()).collect();
    let client = Client::connect(&endpoints.join(",")).await?;
    ensure!(client.cluster().id == file.id, "another cluster runs at this file's addresses");
    Ok(client)
}

/// Whether the folder's claim still holds. The folder may have been replaced while it was down, or its claim may never
/// have been heard. It holds if the cluster cannot say, since a replacement must be able to restart before its peers do.
async fn is_in_force(file: &ClusterFile, claim: &Replacement) -> anyhow::Result<bool> {
    let Ok(Ok(client)) = tokio::time::timeout(TIMEOUT, connect(file)).await else {
        return Ok(true);
    };
    let reports = all_reports(&client).await;
    let name = claim.node.name.to_string();
    let Some(NodeReport { node, .. }) = reports.iter().find(|it| it.node.name == name) else {
        return Ok(true);
    };
    Ok(match replacements_of(&client, node).await?.cmp(&claim.incarnation.number) {
        Ordering::Greater => false,
        Ordering::Equal => [HIDDEN_ADDRESS, &claim.node.api].contains(&node.address.as_str()),
        // The epoch leader would know of a machine that had taken part.
        Ordering::Less => !reports.iter().flat_map(|it| &it.status).any(|it| it.epoch_leader),
    })
}

/// Those of the retired registrars too.
async fn all_reports(client: &Client) -> Vec<NodeReport> {
    let mut reports = client.statuses(TIMEOUT).await;
    reports.extend(client.other_nodes(&reports, TIMEOUT).await.retired_registrars);
    reports
}

/// A claim shuts the old machine out for good, so a machine that could take no part makes none.
async fn await_peer_ports(file: &ClusterFile, name: NodeId) {
    let peers = file.nodes.iter().filter(|it| it.name != name);
    let dial = |it: &NodeEntry| Box::pin(TcpStream::connect(it.peer.clone()));
    let is_open = async || {
        let first = tokio::time::timeout(TIMEOUT, select_ok(peers.clone().map(dial))).await;
        first.is_ok_and(|it| it.is_ok())
    };
    if !is_open().await {
        note(format_args!(
            "{name} waits, and has changed nothing: this machine reaches no peer port in its cluster \
             file. Check the firewall"
        ));
        while !is_open().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// `Describe` gives no count for a node whose address it hides.
async fn replacements_of(client: &Client, node: &Node) -> anyhow::Result<u32> {
    if node.address != HIDDEN_ADDRESS {
        return Ok(node.replacements);
    }
    let standings = client.standings(TIMEOUT).await?;
    let counts = standings.iter().map(|it| it.replacements.get(&node.name).copied().unwrap_or(0));
    counts.max().context("no node answers")
}

/// Waits until the node may be replaced.
/// Fails as soon as the node answers, which saves a healthy node from a slip of the hand.
async fn await_replaceable(
    file: &ClusterFile,
    name: NodeId,
    accept_data_loss: bool,
) -> anyhow::Result<Permit> {
    let client = connect(file).await?;
    crate::previous::defer_for(&client).await?;
    await_peer_ports(file, name).await;
    let (mut explained, mut alone_since, mut refused_since) = (None, None, None);
    loop {
        let checked_at = Instant::now();
        let (pinned, leases) = tokio::join!(check_pin(&client, file), client.standings(TIMEOUT));
        pinned?;
        let mut witnesses = leases?;
        let reports = all_reports(&client).await;
        let is_retired = client.latest_cluster().nodes.iter().all(|it| it.name != name.to_string());
        let report = reports.iter().find(|report| report.node.name == name.to_string());
        let NodeReport { node, .. } =
            report.with_context(|| format!("the running cluster has no {name}"))?;
        ensure!(
            status_of(&reports, name).is_none(),
            "{name} is answering at {}: check the name, or stop that node first",
            node.address
        );
        // A node of another founding may vote or serve, but holds nothing of this one.
        let comparable =
            if accept_data_loss { Vec::new() } else { nodes_of_one_founding(&client).await? };
        let status_of = |peer| status_of(&reports, peer).filter(|_| comparable.contains(&peer));
        let risk = risk(client.placement().topology(), name, status_of)
            .or_else(|| lone_sibling_risk(name, status_of, &mut alone_since))
            .map(|why| {
                format!(
                    "{name} may hold the only copy of acknowledged writes, because {why}.\n\
                     Bring back the old machine or its peers, or if the cluster waits after a power cut, \
                     run `lockstep recover`. This command then goes on by itself. To replace {name} now \
                     and lose whatever only it holds, pass --accept-data-loss."
                )
            })
            .or_else(|| change_log_risk(name, status_of));
        let Some(risk) = risk.filter(|_| !accept_data_loss && !is_retired) else {
            let (standings, earlier) =
                tokio::join!(client.standings(TIMEOUT), replacements_of(&client, node));
            let (mut standings, earlier) = (standings?, earlier?);
            standings.retain(|it| it.pin.parse().ok() == file.founding);
            if let Err(refusal) = check_no_copies(&standings, name) {
                let since = refused_since.get_or_insert_with(Instant::now);
                ensure!(since.elapsed() < MAX_PASSING_REFUSAL, refusal);
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            }
            let site =
                one_site(&standings)?.context("no node that answers has the cluster's data")?;
            let answers_at = |listed: &&NodeEntry| {
                let is_it = |it: &NodeReport| it.node.address == listed.api && it.status.is_ok();
                reports.iter().any(|it| it.node.name == listed.name.to_string() && is_it(it))
            };
            let listed = file.nodes.iter().filter(answers_at).map(|it| it.name.to_string());
            let listed = Vec::from_iter(listed);
            witnesses.retain(|it| !it.lease.is_empty() && listed.contains(&it.node));
            let claim = Claim { site, earlier, is_join: false };
            return Ok(Permit { client, claim, checked_at, is_retired, witnesses });
        };
        if explained.replace(risk.clone()).as_ref() != Some(&risk) {
            note(format_args!("waiting: {risk}"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Fails if the nodes may be copies, since the new machine could then carry its claim to the original cluster.
fn check_no_copies(standings: &[Standing], name: NodeId) -> anyhow::Result<()> {
    for Standing { node, rejected_by, .. } in standings {
        if let Some(peer) = rejected_by.iter().find(|&peer| *peer != name.to_string()) {
            bail!(
                "{peer} refuses {node}, so one of them may run on a copy of a folder. Nothing was \
                 changed. `lockstep status` says more. Stop the one that does not belong here"
            );
        }
    }
    Ok(())
}

/// `None` unless that very node answered: another may have taken over its address.
fn status_of(reports: &[NodeReport], name: NodeId) -> Option<&NodeStatus> {
    let name = name.to_string();
    let mut statuses = reports.iter().flat_map(|report| &report.status);
    statuses.find(|status| status.node.as_ref().is_some_and(|node| node.name == name))
}

/// Why the node's peers may lack something that it holds, if they may.
fn risk<'a>(
    topology: Topology,
    name: NodeId,
    status_of: impl Fn(NodeId) -> Option<&'a NodeStatus>,
) -> Option<String> {
    let count = |group: &[NodeId], test: fn(&NodeStatus) -> bool| {
        group.iter().filter(|&&peer| peer != name && status_of(peer).is_some_and(test)).count()
    };
    match name {
        NodeId::Replica(partition, _) => {
            let siblings = Zone::ALL.map(|zone| NodeId::Replica(partition, zone));
            // What a sibling holds only in memory is no copy.
            let is_copy =
                |it: &NodeStatus| it.serving && it.counters.get("restartable") == Some(&1);
            if count(&siblings, |status| status.serving) == 0 {
                Some(format!("no other replica of partition {partition} is serving"))
            } else {
                (count(&siblings, is_copy) == 0).then(|| {
                    format!(
                        "no other replica of partition {partition} is known to have stored a \
                         checkpoint that it could restart from"
                    )
                })
            }
        }
        NodeId::Sequencer(lane, _) => {
            // Voters have forgotten nothing. If they are a majority without this node, then one of
            // them was in every majority that this node was in.
            let shortfall = |what: String, group: &[NodeId], votes| {
                let (voters, needed) = (count(group, votes), group.len() / 2 + 1);
                (group.contains(&name) && voters < needed).then(|| {
                    format!("{what} needs {needed} other members that vote, and has {voters}")
                })
            };
            let members = Zone::ALL.map(|zone| NodeId::Sequencer(lane, zone));
            shortfall("the epoch log".into(), &topology.epoch_members(), |status| {
                status.epoch_voter
            })
            .or_else(|| shortfall(format!("lane {lane}"), &members, |status| status.lane_voter))
        }
    }
}

/// The checkpoints that two silent replicas last reported can still move the watermark, and so pass a
/// sibling that is restartable now. A sibling that serves alone must therefore first store all that
/// they could have stored. `alone_since` keeps the epoch at which it was first seen alone.
fn lone_sibling_risk<'a>(
    name: NodeId,
    status_of: impl Fn(NodeId) -> Option<&'a NodeStatus>,
    alone_since: &mut Option<(NodeId, u64)>,
) -> Option<String> {
    let NodeId::Replica(..) = name else { return None };
    let serving: Vec<_> = siblings(name)
        .filter_map(|it| Some((it, status_of(it).filter(|it| it.serving)?)))
        .collect();
    let [(sibling, status)] = serving[..] else { return None };
    alone_since.take_if(|(earlier, _)| *earlier != sibling);
    let &mut (_, epoch) = alone_since.get_or_insert((sibling, status.epoch + status.lag_epochs));
    (status.durable_epoch < epoch).then(|| {
        format!("only {sibling} serves its partition, and has yet to store its next checkpoint")
    })
}

/// What to say if each sibling's change log has a gap that the replica may be able to fill. It cannot fill one that *lasts*.
fn change_log_risk<'a>(
    name: NodeId,
    status_of: impl Fn(NodeId) -> Option<&'a NodeStatus>,
) -> Option<String> {
    let NodeId::Replica(..) = name else { return None };
    let has_changes = |status: &NodeStatus| {
        let is_set = |counter| status.counters.get(counter) == Some(&1);
        status.serving && (!is_set("change_log_has_gap") || is_set("change_log_gap_lasts"))
    };
    (!siblings(name).filter_map(status_of).any(has_changes)).then(|| {
        format!(
            "{name} may hold the only copy of changes for the feed and the backup, because the change \
             log of each serving sibling has a gap.\n\
             Run the old machine until `lockstep status --wait` succeeds. If its disk is gone, pass \
             --accept-data-loss: the siblings now have every row, so only those changes are lost."
        )
    })
}

fn siblings(name: NodeId) -> impl Iterator<Item = NodeId> {
    Zone::ALL.map(|zone| name.in_zone(zone)).into_iter().filter(move |&it| it != name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_replaced_only_when_its_peers_hold_all_that_it_could() {
        let well = NodeStatus {
            serving: true,
            lane_voter: true,
            epoch_voter: true,
            counters: [("restartable".into(), 1)].into(),
            ..NodeStatus::default()
        };
        let waiting = NodeStatus::default();
        let risk = |name: &str, unwell: &[&str]| {
            let is_unwell = |peer: NodeId| unwell.contains(&peer.to_string().as_str());
            let status_of = |peer| Some(if is_unwell(peer) { &waiting } else { &well });
            risk(Topology { lanes: 2, partitions: 1 }, name.parse().unwrap(), status_of)
        };
        assert_eq!(risk("rep-0-0", &["rep-0-1"]), None);
        assert!(risk("rep-0-0", &["rep-0-1", "rep-0-2"]).unwrap().contains("partition 0"));
        assert_eq!(risk("seq-0-1", &["seq-1-0"]), None);
        assert!(risk("seq-0-1", &["seq-0-0"]).unwrap().contains("lane 0"));
        assert!(risk("seq-0-1", &["seq-1-0", "seq-1-1"]).unwrap().contains("the epoch log"));
        // This sequencer is no member of the epoch log.
        assert_eq!(risk("seq-0-0", &["seq-1-0", "seq-1-1", "seq-1-2"]), None);
    }

    #[test]
    fn a_sibling_that_serves_alone_must_store_all_that_the_silent_ones_could_have() {
        let [name, sibling] = ["rep-0-0", "rep-0-1"].map(|name| name.parse::<NodeId>().unwrap());
        let mut alone_since = None;
        let mut is_risky = |epoch, durable_epoch, is_alone: bool| {
            let status = NodeStatus { serving: true, epoch, durable_epoch, ..Default::default() };
            let status_of = |peer| (peer == sibling || !is_alone).then_some(&status);
            lone_sibling_risk(name, status_of, &mut alone_since).is_some()
        };
        assert!(!is_risky(90, 50, false));
        assert!(is_risky(100, 50, true));
        assert!(is_risky(200, 99, true));
        assert!(!is_risky(300, 100, true));
    }

    #[test]
    fn a_replica_is_not_replaced_while_only_it_may_fill_its_siblings_change_logs() {
        let status = |has_gap, lasts| {
            let counters = [("change_log_has_gap", has_gap), ("change_log_gap_lasts", lasts)];
            let counters = counters.map(|(name, value)| (name.into(), value)).into();
            NodeStatus { serving: true, counters, ..NodeStatus::default() }
        };
        let (whole, filling, lasting) = (status(0, 0), status(1, 0), status(1, 1));
        let waits = |other: Option<&NodeStatus>| {
            let status_of =
                |peer: NodeId| if peer.zone() == Zone::ALL[1] { Some(&filling) } else { other };
            change_log_risk("rep-0-0".parse().unwrap(), status_of).is_some()
        };
        assert!(waits(Some(&filling)) && waits(None) && waits(Some(&NodeStatus::default())));
        assert!(!waits(Some(&whole)) && !waits(Some(&lasting)));
    }

    #[test]
    fn a_sibling_that_serves_only_from_memory_is_no_copy() {
        let counters = [("restartable".into(), 0)].into();
        let status = NodeStatus { serving: true, counters, ..NodeStatus::default() };
        let (topology, name) = (Topology { lanes: 1, partitions: 1 }, "rep-0-0".parse().unwrap());
        assert!(risk(topology, name, |_| Some(&status)).unwrap().contains("could restart from"));
    }
}
