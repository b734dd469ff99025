//! `lockstep targets`: tells Prometheus where the nodes are, with the labels that the alerts in
//! `ops/` use. The labels belong to the target, so they are there even while the node is down.

use std::time::Duration;

use lockstep_client::api::Node;
use serde_json::{Value, json};

use crate::{connect::Connection, exit::Exit, output::say};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// Print the nodes as targets for Prometheus
#[derive(clap::Args)]
#[command(after_help = "\
The output is for `file_sd_configs`, as in ops/prometheus.yml. Run it again after a resize, or after replacing a machine.

Example:
  lockstep targets > /etc/prometheus/lockstep-targets.json")]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let client = args.connection.open().await?;
    let (cluster, seats) = (client.cluster(), client.topology().epoch_members());
    let reports = client.statuses(STATUS_TIMEOUT).await;
    let retired = client.other_nodes(&reports, STATUS_TIMEOUT).await.retired_registrars;
    let target = |node: &Node| {
        let (role, group, number) = node.group?.labels();
        let mut labels = json!({
            "cluster": cluster.id,
            "node": node.name,
            "role": "registrar",
            "zone": node.zone.to_string(),
        });
        if cluster.nodes.contains(node) {
            (labels["role"], labels[group]) = (role.into(), number.to_string().into());
        }
        if seats.iter().any(|seat| seat.to_string() == node.name) {
            labels["epoch_log"] = "member".into();
        }
        Some(json!({"targets": [node.address], "labels": labels}))
    };
    let nodes = cluster.nodes.iter().chain(retired.iter().map(|it| &it.node));
    say(format_args!("{:#}", nodes.filter_map(target).collect::<Value>()));
    Ok(Exit::Done)
}
