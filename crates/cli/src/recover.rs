//! `lockstep recover`: ends the wait of a cluster whose epoch log lacks the recovery peers to resume.
//!
//! This file only gathers the evidence, explains the judgement and delivers the vouchers. The
//! judgement is [`lockstep_sequencer::recovery::judge`], which the simulator runs too.

use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use lockstep_client::{
    Client, NodeReport,
    api::{self, node::Group, node_evidence::Role},
};
use lockstep_console::Registrars;
use lockstep_membership::founding::Holding;
use lockstep_model::{
    Epoch, NodeId, PartitionId,
    codec::{self, FORMAT_VERSION},
    store::RecoveryBound,
};
use lockstep_sequencer::recovery::{
    Attendance, Evidence, Judgement, Plan, Voucher, judge, lost_entries,
};
use serde_json::json;
use tokio::time::sleep;

use crate::{
    connect::{Connection, seconds},
    exit::Exit,
    init::{nodes_of_one_founding, standings},
    output::{note, say},
};

/// How long a node has to answer before it counts as unreachable.
const NODE_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer than a cluster that can resume by itself takes to show it.
const SETTLE_INTERVAL: Duration = Duration::from_secs(1);
/// While the nodes restart in a new era, their evidence is incomplete.
const MAX_RESTART: Duration = Duration::from_secs(20);
const MAX_JUDGEMENTS: usize = 10;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_NAMES: usize = 12;

/// Resume a cluster that waits for a sequencer that is gone for good
#[derive(clap::Args)]
#[command(after_help = "\
After a power cut, sequencers do not vote until their peers confirm that their disks are not old
copies. If a peer is gone or has lost its disk, they may wait for ever. First start every machine that
still has its disk. If the cluster still waits, run this command once, with an admin's token.

It compares what all reachable nodes know, and refuses if a disk is provably old. Otherwise it says
what it must assume, and changes nothing unless you pass --accept-data-loss. It exits 0 if the cluster
has resumed or nothing was waiting, and 1 otherwise.

Example:
  lockstep recover --endpoint a1:7400,b1:7400")]
pub struct Args {
    /// Go ahead. If a sequencer runs on an old copy of its disk, acknowledged writes can be lost
    ///
    /// A copy from before the sequencer's last start is refused all the same, unless a registrar was
    /// restored from a backup too. A snapshot that was taken during its last run may go unnoticed.
    #[arg(long)]
    accept_data_loss: bool,
    /// How long to wait for the cluster to serve afterwards
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = seconds)]
    timeout: Duration,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let mut client = args.connection.open().await?;
    let mut restarted_at = None;
    if client.is_before_format(FORMAT_VERSION).await {
        match crate::previous::run_until_upgraded(&client).await? {
            Some(status) => std::process::exit(status.code().unwrap_or(1)),
            None => restarted_at = Some(Instant::now()),
        }
    }
    let recovered = loop {
        match attempt(&client, &args, restarted_at.is_some()).await {
            Ok(Outcome::NewEra) => restarted_at = Some(Instant::now()),
            Ok(outcome) => break outcome == Outcome::Serving,
            Err(_) if restarted_at.is_some_and(|at| at.elapsed() < MAX_RESTART) => {}
            Err(error) => return Err(error),
        }
        sleep(SETTLE_INTERVAL).await;
        client = args.connection.open().await.unwrap_or(client);
    };
    match recovered {
        _ if args.connection.json => say(json!({"recovered": recovered})),
        true => say("The cluster serves again. Now `lockstep replace` each node that is gone."),
        false => {
            say("Nothing is waiting for `recover`, and nothing was changed: the epoch log has its \
             quorum. If a node is not serving, `lockstep status` says why.")
        }
    }
    Ok(Exit::Done)
}

#[derive(PartialEq)]
enum Outcome {
    NothingWaits,
    Serving,
    /// The cluster has resumed only to close its [era](lockstep_model::era). The vouchers have ended with that, so the
    /// next era's logs are judged afresh.
    NewEra,
}

async fn attempt(client: &Client, args: &Args, has_resumed: bool) -> anyhow::Result<Outcome> {
    let (evidence, judgement) = steady_judgement(client).await?;
    let plan = match judgement {
        Judgement::NothingWaits if has_resumed => {
            return await_service(client, args).await;
        }
        Judgement::NothingWaits => {
            if let Some(lost) = lost_entries(client.topology(), &evidence).first() {
                bail!(
                    "cannot recover a lane, because the end of the log is damaged, or the disk is an old \
                     copy, on some of {}: {}.\nNothing was changed. Start every sequencer that is down, \
                     since another member or a deputy may have the entry. Then see \"A damaged last \
                     entry\" in docs/runbook.md",
                    names(&lost.suspects),
                    lost.reason
                );
            }
            return Ok(Outcome::NothingWaits);
        }
        Judgement::OldDisk(proofs) => bail!(
            "refusing to recover, because a disk is provably an old copy, or the end of its log is \
             damaged:\n{}\n\
             Nothing was changed. Bring back the up-to-date disk, or the missing members. If you \
             know which disk is old, stop its node and run this again. See \"Lost majority\" in \
             docs/runbook.md",
            proofs.iter().map(|proof| format!("  {proof}")).collect::<Vec<_>>().join("\n")
        ),
        Judgement::NoMajority(attendance) => bail!(
            "refusing to recover, because the members that have their data are not a majority.\n{}\n\
             Nothing was changed. Start the missing members on their own disks. If those are gone, \
             see \"Lost majority\" in docs/runbook.md",
            describe(&attendance)
        ),
        Judgement::Recoverable(plan) => plan,
    };
    require_registrars(client, &plan).await?;
    let explanation = explain(client, &evidence, &plan);
    if args.connection.json {
        note(explanation)
    } else {
        say(explanation)
    }
    ensure!(
        args.accept_data_loss,
        "nothing was changed. If the assumption is true, or you accept the loss, run this again \
         with --accept-data-loss"
    );

    for (node, Voucher { boot, bound }) in plan.vouchers {
        let RecoveryBound { term, floor: (floor_term, floor_index) } = bound;
        let voucher = api::Voucher { boot, term, floor_term, floor_index };
        let taken = client.vouch(&node.to_string(), voucher, NODE_TIMEOUT).await;
        taken.map_err(|why| anyhow!("cannot vouch for {node}: {why}. Run this command again"))?;
    }
    await_service(client, args).await
}

/// A bare majority would take the vouchers, and then wait for the registrars.
async fn require_registrars(client: &Client, plan: &Plan) -> anyhow::Result<()> {
    let (topology, standings) = (client.topology(), standings(client).await?);
    let has_charter =
        |it: &NodeId| standings.get(it).is_some_and(|it| !matches!(it.folder, Holding::Empty(_)));
    let any = client
        .standings(NODE_TIMEOUT)
        .await?
        .pop()
        .context("no node has answered: run this again")?;
    let registrars = Vec::from_iter(any.registrars.iter().flat_map(|it| it.parse::<NodeId>()));
    let reports = client.statuses(NODE_TIMEOUT).await;
    let retired = client.other_nodes(&reports, NODE_TIMEOUT).await.retired_registrars;
    let lacks_records = |it: &&NodeReport| {
        it.status.as_ref().is_ok_and(|it| it.counters.get("registrar_lacks_epoch_log") == Some(&1))
    };
    let emptied = reports.iter().chain(&retired).filter(lacks_records);
    let mut emptied = Vec::from_iter(emptied.flat_map(|it| it.node.name.parse::<NodeId>()));
    let Registrars { retired, stopped, .. } = Registrars::of(&reports, &retired);
    let runs_retired = |name: String| retired.contains(&name) && !stopped.contains(&name);
    let is_absent = |it: &NodeId| !has_charter(it) && !runs_retired(it.to_string());
    let absent = Vec::from_iter(registrars.iter().copied().filter(is_absent));
    let is_bare = plan.attendance.intact.len() <= topology.epoch_members().len() / 2 + 1;
    ensure!(
        !is_bare || absent.len() * 2 < registrars.len(),
        "refusing to recover, because most of the registrars must run, and these do not: {}.\n\
         They would know if a sequencer has run on another folder. Nothing was changed. Start them, \
         or see \"Waiting for registrars\" in docs/runbook.md",
        names(&absent)
    );
    emptied.retain(|it| !absent.contains(it));
    ensure!(
        !is_bare || (absent.len() + emptied.len()) * 2 < registrars.len(),
        "refusing to recover, because most of the registrars must run with their records.\n  \
         without their records: {}\n  not running:           {}\n\
         Nothing was changed. Start those that have their disks, or see \"Waiting for registrars\" in \
         docs/runbook.md",
        names(&emptied),
        names(&absent)
    );
    Ok(())
}

/// Judges until two judgements in a row agree. Nodes answer at different moments, so one judgement
/// of a cluster that is still starting could find a contradiction, or a wait, that is not there.
async fn steady_judgement(client: &Client) -> anyhow::Result<(Evidence, Judgement)> {
    let mut previous = None;
    for _ in 0..MAX_JUDGEMENTS {
        let evidence = gather(client).await?;
        let judgement = judge(client.topology(), &evidence);
        if judgement == Judgement::NothingWaits || previous.as_ref() == Some(&judgement) {
            return Ok((evidence, judgement));
        }
        previous = Some(judgement);
        sleep(SETTLE_INTERVAL).await;
    }
    bail!("the nodes' logs keep changing, so nothing was done: wait a little, and run this again")
}

async fn gather(client: &Client) -> anyhow::Result<Evidence> {
    // This also finds the machines that have replaced others, if the endpoint did not know of them.
    client.statuses(NODE_TIMEOUT).await;
    let mut evidence = Evidence::default();
    let replies = client.gather_evidence(NODE_TIMEOUT).await?;
    let comparable = nodes_of_one_founding(client).await?;
    for api::NodeEvidence { node, format_version, role } in replies {
        ensure!(format_version == FORMAT_VERSION, "{node} runs another version: use its program");
        let node: NodeId = node.parse().map_err(anyhow::Error::msg)?;
        if !comparable.contains(&node) {
            continue;
        }
        match role.with_context(|| format!("{node} gave no evidence"))? {
            Role::Sequencer(bytes) => _ = evidence.sequencers.insert(node, codec::decode(&bytes)?),
            Role::ReplicaEpoch(epoch) => _ = evidence.replicas.insert(node, Epoch(epoch)),
        }
    }
    Ok(evidence)
}

fn describe(Attendance { intact, lost, unreachable }: &Attendance) -> String {
    format!(
        "The members of the epoch log:\n  with their data: {}\n  without it:      {}\n  \
         unreachable:     {}",
        names(intact),
        names(lost),
        names(unreachable)
    )
}

fn explain(client: &Client, evidence: &Evidence, plan: &Plan) -> String {
    let Plan { attendance, vouchers, epoch } = plan;
    let answered = |node: &NodeId| {
        evidence.sequencers.contains_key(node) || evidence.replicas.contains_key(node)
    };
    let (heard, unheard): (Vec<_>, Vec<_>) = client.topology().nodes().partition(answered);
    let waiting: Vec<NodeId> = vouchers.iter().map(|&(node, _)| node).collect();
    format!(
        "The epoch log is waiting for recovery peers.\n{}\n\
         Nothing that {} nodes know shows a disk to be old. Not heard from: {}.\n\n\
         Recovery must ASSUME that none of these was restored from a backup, a snapshot or any other\n\
         copy since it last ran: {}.\n\
         If that is true, nothing is lost. If it is false, writes that were acknowledged after epoch \
         {epoch}\nare lost for good, and a node that still has them stops with a fork when it returns.",
        describe(attendance),
        heard.len(),
        names(&unheard),
        names(&waiting),
    )
}

pub fn names(nodes: &[NodeId]) -> String {
    let mut names: Vec<String> = nodes.iter().take(MAX_NAMES).map(NodeId::to_string).collect();
    names
        .extend((nodes.len() > MAX_NAMES).then(|| format!("and {} more", nodes.len() - MAX_NAMES)));
    if names.is_empty() { "none".into() } else { names.join(", ") }
}

/// Waits for the sequencers of every lane that has a majority running, and for one replica of each
/// partition. While a partition has no replica or no lane, the others may be waiting for it too, so
/// replicas are then left out.
async fn await_service(client: &Client, args: &Args) -> anyhow::Result<Outcome> {
    let (timeout, deadline) = (args.timeout, Instant::now() + args.timeout);
    loop {
        let reports = client.statuses(NODE_TIMEOUT).await;
        let running = |group| {
            let members = reports.iter().filter(move |report| report.node.group == Some(group));
            members.filter_map(|report| report.status.as_ref().ok())
        };
        let has_majority = |lane| running(Group::Lane(lane)).count() >= 2;
        let topology = client.topology();
        let lanes_serve = topology.all_lanes().map(|lane| u32::from(lane.0)).all(|lane| {
            !has_majority(lane) || running(Group::Lane(lane)).all(|status| status.serving)
        });
        let partitions = || (0..topology.partitions).map(PartitionId);
        let replicas = |partition: PartitionId| running(Group::Partition(partition.0.into()));
        let some_partition_is_down = partitions().any(|partition| {
            replicas(partition).count() == 0
                || !has_majority(topology.dispatcher_of(partition).0.into())
        });
        let partitions_serve =
            partitions().all(|partition| replicas(partition).any(|status| status.serving));
        let has_leader = reports.iter().flat_map(|report| &report.status).any(|it| it.epoch_leader);
        if has_leader && lanes_serve && (partitions_serve || some_partition_is_down) {
            return Ok(Outcome::Serving);
        }
        // A client keeps the topology that it first saw.
        if args.connection.open().await.is_ok_and(|it| it.topology().lanes != topology.lanes) {
            return Ok(Outcome::NewEra);
        }
        ensure!(
            Instant::now() < deadline,
            "the sequencers took the vouchers, but the cluster does not serve after {timeout:?}: \
             `lockstep status` says why"
        );
        sleep(POLL_INTERVAL).await;
    }
}
