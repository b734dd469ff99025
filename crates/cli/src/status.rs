//! `lockstep status`: asks every node at once how it is.
//!
//! People get one screen whatever the cluster's size: totals, then the groups, troubled ones first.
//! Scripts get everything. A node that does not answer is listed as not serving.

use std::{collections::BTreeMap, time::Duration};

use lockstep_client::{
    NodeReport,
    api::{Cluster, NodeStatus, node::Group},
};
use serde_json::{Value, json};

use crate::{
    connect::{Connection, seconds},
    exit::Exit,
    output::{at_most, say, table},
};

const LANE_LINES: usize = 10;
const PARTITION_LINES: usize = 12;
const NOTE_LINES: usize = 8;

/// Show how every node is doing
#[derive(clap::Args)]
#[command(after_help = "\
Exits 0 whenever the cluster could be found, even if some nodes are down.

Example:
  lockstep status --json | jq -r '.nodes[] | select(.serving | not) | .name'")]
pub struct Args {
    /// How long to wait for each node
    #[arg(long, value_name = "SECONDS", default_value = "1.5", value_parser = seconds)]
    timeout: Duration,
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let client = args.connection.open().await?;
    let (cluster, reports) = (client.cluster(), client.statuses(args.timeout).await);
    if args.connection.json {
        say(json!({
            "cluster": cluster.id,
            "partitions": cluster.partitions,
            "lanes": cluster.lanes,
            "nodes": reports.iter().map(to_json).collect::<Vec<_>>(),
        }));
    } else {
        table(screen(cluster, &reports));
    }
    Ok(Exit::Done)
}

fn to_json(NodeReport { node, status }: &NodeReport) -> Value {
    let known = status.as_ref().ok();
    let mut object = json!({
        "name": node.name,
        "address": node.address,
        "zone": node.zone,
        "reachable": known.is_some(),
        "error": status.as_ref().err(),
        "serving": known.is_some_and(|status| status.serving),
        "lane_leader": known.is_some_and(|status| status.lane_leader),
        "epoch_leader": known.is_some_and(|status| status.epoch_leader),
        "pid": known.map(|status| status.pid),
        "epoch": known.map(|status| status.epoch),
        "durable_epoch": known.map(|status| status.durable_epoch),
        "cpu_seconds": known.map(|status| status.cpu_seconds),
        "resident_bytes": known.map(|status| status.resident_bytes),
        "notes": known.map(|status| &status.notes),
        "counters": known.map(|status| &status.counters),
    });
    let (role, group, number) = match node.group {
        Some(Group::Lane(lane)) => ("sequencer", "lane", lane),
        Some(Group::Partition(partition)) => ("replica", "partition", partition),
        None => return object,
    };
    object["role"] = role.into();
    object[group] = number.into();
    object
}

fn screen(cluster: &Cluster, reports: &[NodeReport]) -> Vec<String> {
    let statuses = || reports.iter().filter_map(|report| report.status.as_ref().ok());
    let epoch = statuses().map(|status| status.epoch).max().unwrap_or(0);
    let leader = reports.iter().find(|r| r.status.as_ref().is_ok_and(|s| s.epoch_leader));
    let mut lines = vec![
        format!(
            "cluster {}: {} of {} nodes serving, {} MB resident",
            cluster.id,
            reports.iter().filter(|report| is_serving(report)).count(),
            reports.len(),
            statuses().map(|status| status.resident_bytes).sum::<u64>() >> 20,
        ),
        format!("epoch {epoch}, led by {}", leader.map_or("nobody", |leader| &leader.node.name)),
    ];

    let (mut lanes, mut partitions) = (Groups::new(), Groups::new());
    for report in reports {
        match report.node.group {
            Some(Group::Lane(lane)) => lanes.entry(lane).or_default().push(report),
            Some(Group::Partition(id)) => partitions.entry(id).or_default().push(report),
            None => {}
        }
    }
    for (title, groups, limit) in
        [("LANE", lanes, LANE_LINES), ("PARTITION", partitions, PARTITION_LINES)]
    {
        lines.push(String::new());
        lines.push(format!("{title}\tZONE 0\tZONE 1\tZONE 2\tEPOCH\tON DISK\tCPU S\tMB"));
        let mut groups: Vec<_> = groups.into_iter().collect();
        groups.sort_by_key(|(_, group)| group.iter().filter(|report| is_serving(report)).count());
        lines.extend(at_most(limit, groups.iter().map(|(id, group)| row(*id, group)).collect()));
    }

    let notes = notes(reports);
    if !notes.is_empty() {
        lines.push(String::new());
        lines.extend(at_most(NOTE_LINES, notes));
    }
    lines
}

type Groups<'a> = BTreeMap<u32, Vec<&'a NodeReport>>;

fn is_serving(report: &NodeReport) -> bool {
    report.status.as_ref().is_ok_and(|status| status.serving)
}

fn row(id: u32, group: &[&NodeReport]) -> String {
    let state = |zone| match group.iter().find(|r| r.node.zone == zone).map(|r| &r.status) {
        Some(Ok(NodeStatus { serving: false, .. })) => "NOT SERVING",
        Some(Ok(NodeStatus { lane_leader: true, .. })) => "leader",
        Some(Ok(_)) => "serving",
        _ => "UNREACHABLE",
    };
    let statuses = || group.iter().filter_map(|report| report.status.as_ref().ok());
    format!(
        "{id}\t{}\t{}\t{}\t{:.1}\t{}",
        [0, 1, 2].map(state).join("\t"),
        statuses().map(|status| status.epoch).max().unwrap_or(0),
        statuses().map(|status| status.durable_epoch).max().unwrap_or(0),
        statuses().fold(0.0, |sum, status| sum + status.cpu_seconds),
        statuses().map(|status| status.resident_bytes).sum::<u64>() >> 20,
    )
}

/// One line for each thing said, however many nodes say it.
fn notes(reports: &[NodeReport]) -> Vec<String> {
    let mut sayers = BTreeMap::<_, Vec<_>>::new();
    for NodeReport { node, status } in reports {
        for note in status.as_ref().map_or_else(std::slice::from_ref, |status| &status.notes) {
            sayers.entry(note).or_default().push(&*node.name);
        }
    }
    let line = |(note, names): (&String, Vec<&str>)| match names.len() {
        ..=3 => format!("{}: {note}", names.join(", ")),
        count => format!("{} and {} others: {note}", names[0], count - 1),
    };
    sayers.into_iter().map(line).collect()
}

#[cfg(test)]
mod tests {
    use lockstep_client::api::Node;
    use lockstep_model::{NodeId, Topology};

    use super::*;

    fn fleet_without(dead: &str) -> Vec<NodeReport> {
        let report = |id: NodeId| {
            let group = Some(match id {
                NodeId::Sequencer(lane, _) => Group::Lane(lane.0.into()),
                NodeId::Replica(partition, _) => Group::Partition(partition.0.into()),
            });
            let (name, zone) = (id.to_string(), id.zone().0.into());
            let healthy = NodeStatus { serving: true, ..Default::default() };
            let status = if name == dead { Err("connection refused".into()) } else { Ok(healthy) };
            NodeReport { node: Node { name, zone, group, ..Default::default() }, status }
        };
        Topology { partitions: 200, lanes: 10 }.nodes().map(report).collect()
    }

    #[test]
    fn one_dead_node_among_630_stands_out_on_one_screen() {
        let lines = screen(&Cluster::default(), &fleet_without("rep-173-1"));
        assert!(lines.len() <= 40);
        assert!(lines[0].contains("629 of 630"));
        assert!(lines.iter().any(|line| line.starts_with("173\tserving\tUNREACHABLE\tserving")));
        assert_eq!(lines.last().unwrap(), "rep-173-1: connection refused");
    }

    #[test]
    fn a_dead_node_keeps_its_name_role_and_group_in_json() {
        let dead = to_json(&fleet_without("seq-1-0")[3]);
        let fields = ["name", "role", "lane", "serving", "lane_leader", "pid"];
        let expected = json!(["seq-1-0", "sequencer", 1, false, false, null]);
        assert_eq!(json!(fields.map(|field| dead.get(field).unwrap())), expected);
    }
}
