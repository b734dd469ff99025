//! `lockstep status`: asks every node at once how it is.
//!
//! People get one screen whatever the cluster's size, and scripts get everything. A node that does
//! not answer is listed as not serving. If that would make the cluster unavailable, such nodes are first asked through the endpoint.

mod screen;

use std::{collections::BTreeSet, time::Duration};

use lockstep_client::{Error, NodeReport, api::node::Group};
use lockstep_console::{Health, Overview};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::{
    connect::{Connection, seconds},
    exit::Exit,
    output::{note, say, table},
};

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Show how the cluster is doing, and what limits it
#[derive(clap::Args)]
#[command(after_help = "\
SURVIVES is how many more of a group's nodes can fail before it stops, and a percentage is how busy a
node's event loop is. Exits 0 whenever the cluster could be found, whatever its health, unless
--wait runs out.

Examples:
  systemctl restart lockstep@rep-0-1 && lockstep status --wait
  lockstep status --json | jq -r .overview.health
  lockstep status --json | jq -r '.nodes[] | select(.serving | not) | .name'")]
pub struct Args {
    /// How long to wait for each node
    #[arg(long, value_name = "SECONDS", default_value = "1.5", value_parser = seconds)]
    timeout: Duration,
    /// First wait until every node has caught up, votes and has stored what it serves, so that the next may be restarted or erased. Exits 8 after SECONDS [default: 300]
    #[arg(long, value_name = "SECONDS", num_args = 0..=1, default_missing_value = "300", value_parser = seconds)]
    wait: Option<Duration>,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let began = Instant::now();
    let is_patient = || args.wait.is_some_and(|wait| began.elapsed() < wait);
    let client = loop {
        match args.connection.open().await {
            Err(Error::Unreachable(_)) if is_patient() => sleep(POLL_INTERVAL).await,
            opened => break opened?,
        }
    };
    let mut stored = Stored::default();
    let (reports, others, overview, unstored) = loop {
        let mut reports = client.statuses(args.timeout).await;
        let others = client.other_nodes(&reports, args.timeout).await;
        let mut overview = Overview::of(&client.latest_cluster(), &reports, &others);
        let mut out_of_reach = 0;
        if overview.health == Health::Unavailable {
            out_of_reach = client.ask_silent_through_endpoint(&mut reports, args.timeout).await;
            overview = Overview::of(&client.latest_cluster(), &reports, &others);
        }
        let unstored = stored.first_lacking(&reports);
        if (overview.is_whole() && unstored.is_none()) || !is_patient() {
            if out_of_reach > 0 {
                note(format_args!(
                    "{out_of_reach} nodes answered only through the endpoint, and not at their own addresses"
                ));
            }
            break (reports, others, overview, unstored);
        }
        sleep(POLL_INTERVAL).await;
    };
    let cluster = &*client.latest_cluster();
    if args.connection.json {
        say(json!({
            "cluster": cluster.id,
            "partitions": cluster.partitions,
            "lanes": cluster.lanes,
            "overview": overview,
            "nodes": reports.iter().map(to_json).collect::<Vec<_>>(),
            "retired_registrars": Vec::from_iter(others.retired_registrars.iter().map(to_json)),
            "joining_nodes": Vec::from_iter(others.joining.iter().map(to_json)),
        }));
    } else {
        table(screen::screen(&overview));
    }
    if let Some(name) = unstored.filter(|_| args.wait.is_some()) {
        note(format_args!("{name} has yet to store a checkpoint that it could restart from"));
        return Ok(Exit::Incomplete);
    }
    Ok(if args.wait.is_none() || overview.is_whole() { Exit::Done } else { Exit::Incomplete })
}

/// The replicas, by name and process, that have been seen with a checkpoint that they could restart from.
///
/// A partition's log is trimmed once two replicas have stored theirs, so the third often lacks one for a moment. In a
/// large cluster some replica always does.
#[derive(Default)]
struct Stored(BTreeSet<(String, u32)>);

impl Stored {
    fn first_lacking(&mut self, reports: &[NodeReport]) -> Option<String> {
        let mut lacking = None;
        for NodeReport { node, status } in reports {
            let Ok(status) = status else { continue };
            let process = (node.name.clone(), status.pid);
            match status.counters.get("restartable") {
                Some(0) if !self.0.contains(&process) => lacking = lacking.or(Some(process.0)),
                Some(1) => _ = self.0.insert(process),
                _ => {}
            }
        }
        lacking
    }
}

/// Said by `up` and `status` while the links are delayed, so that the delay is not forgotten.
pub fn delay_warning(link_delay_us: u64, zone_delay_us: u64) -> Option<String> {
    let [all, far] = [link_delay_us, link_delay_us + zone_delay_us].map(|it| it as f64 / 1000.0);
    Some(match (link_delay_us, zone_delay_us) {
        (0, 0) => return None,
        (_, 0) => format!("every peer link is delayed by {all} ms each way"),
        (0, _) => format!("links between zones are delayed by {far} ms each way"),
        _ => format!("peer links are delayed by {all} ms each way, and by {far} ms between zones"),
    })
}

fn to_json(NodeReport { node, status }: &NodeReport) -> Value {
    let known = status.as_ref().ok();
    let load = known.and_then(|status| status.load.as_ref());
    let mut object = json!({
        "name": node.name,
        "address": node.address,
        "host": node.address.rsplit_once(':').map(|(host, _)| host),
        "build": known.map(|status| &status.build),
        "zone": node.zone,
        "reachable": known.is_some(),
        "error": status.as_ref().err(),
        "serving": known.is_some_and(|status| status.serving),
        "lane_leader": known.is_some_and(|status| status.lane_leader),
        "epoch_leader": known.is_some_and(|status| status.epoch_leader),
        "slow": known.is_some_and(|status| status.counters.get("slow") == Some(&1)),
        "pid": known.map(|status| status.pid),
        "epoch": known.map(|status| status.epoch),
        "durable_epoch": known.map(|status| status.durable_epoch),
        "cpu_seconds": known.map(|status| status.cpu_seconds),
        "resident_bytes": known.map(|status| status.resident_bytes),
        "lag_epochs": known.map(|status| status.lag_epochs),
        "busy_share": load.map(|load| load.busy_share),
        "log_sync_ms": load.map(|load| load.log_sync_ms),
        "notes": known.map(|status| &status.notes),
        "counters": known.map(|status| &status.counters),
    });
    let Some((role, group, number)) = node.group.map(Group::labels) else { return object };
    object["role"] = role.into();
    object[group] = number.into();
    object
}

#[cfg(test)]
mod tests;
