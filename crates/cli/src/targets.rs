//! `lockstep targets`: tells Prometheus where the nodes are, with the labels that the alerts in
//! `ops/` use. The labels belong to the target, so they are there even while the node is down.

use lockstep_client::api::Node;
use serde_json::{Value, json};

use crate::{connect::Connection, exit::Exit, output::say};

/// Print the nodes as targets for Prometheus
#[derive(clap::Args)]
#[command(after_help = "\
The output is for `file_sd_configs`, as in ops/prometheus.yml. Run it again after replacing a machine.

Example:
  lockstep targets > /etc/prometheus/lockstep-targets.json")]
pub struct Args {
    #[command(flatten)]
    connection: Connection,
}

pub async fn run(args: Args) -> anyhow::Result<Exit> {
    let client = args.connection.open().await?;
    let (cluster, seats) = (client.cluster(), client.topology().epoch_members());
    let target = |node: &Node| {
        let (role, group, number) = node.group?.labels();
        let mut labels = json!({
            "cluster": cluster.id,
            "node": node.name,
            "role": role,
            group: number.to_string(),
            "zone": node.zone.to_string(),
        });
        if seats.iter().any(|seat| seat.to_string() == node.name) {
            labels["epoch_log"] = "member".into();
        }
        Some(json!({"targets": [node.address], "labels": labels}))
    };
    say(format_args!("{:#}", cluster.nodes.iter().filter_map(target).collect::<Value>()));
    Ok(Exit::Done)
}
