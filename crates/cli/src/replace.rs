//! `lockstep replace`: gives a dead machine's node to this one, and runs it.

use std::time::Duration;

use anyhow::{Context, ensure};
use lockstep_client::Client;
use lockstep_model::NodeId;
use lockstep_server::{ClusterFile, NodeEntry, NodeError, claim_name, claimed_address};

use crate::{exit::Exit, node::Home};

/// How long a node has to answer before it counts as dead.
const PATIENCE: Duration = Duration::from_secs(3);

/// Run a dead machine's node on this machine instead
#[derive(clap::Args)]
#[command(after_help = "\
Run it on the new machine, with the cluster running. The node catches up from its peers before it
serves or votes. Every node and client learns the new address, so no cluster file needs editing, and
if the old machine comes back, its node stops. To restart the new one, use the same command or
`lockstep node`.

In a secure cluster, first run `lockstep certs --host HOST` and copy the node's certificate here, and
set LOCKSTEP_CA and LOCKSTEP_TOKEN. Any role's token will do.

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
    #[command(flatten)]
    home: Home,
}

pub fn run(Args { name, host, port, home }: Args) -> anyhow::Result<Exit> {
    let file = home.cluster_file()?;
    let options = home.options(name);
    let listed = file.node(name).ok_or(NodeError::UnknownNode(name))?;
    let port = u32::from(port.unwrap_or(listed.api_port()));
    let node =
        NodeEntry { name, api: format!("{host}:{port}"), peer: format!("{host}:{}", port + 1) };

    if claimed_address(&options)?.as_ref() != Some(&node) {
        let earlier = crate::block_on(confirm_dead(&file, name))?;
        claim_name(&file, &options, node, earlier)?;
    }
    home.serve(&file, &options)
}

/// Returns how often the node has been replaced before. Safety does not rest on this check, which
/// only saves a healthy node from a slip of the hand.
async fn confirm_dead(file: &ClusterFile, name: NodeId) -> anyhow::Result<u32> {
    let endpoints: Vec<&str> = file.nodes.iter().map(|node| node.api.as_str()).collect();
    let client = Client::connect(&endpoints.join(",")).await?;
    ensure!(client.cluster().id == file.id, "another cluster runs at this file's addresses");

    let (name, reports) = (name.to_string(), client.statuses(PATIENCE).await);
    let report = reports.into_iter().find(|report| report.node.name == name);
    let report = report.with_context(|| format!("the running cluster has no {name}"))?;
    ensure!(
        report.status.ok().and_then(|status| status.node).is_none_or(|node| node.name != name),
        "{name} is answering at {}: check the name, or stop that node first",
        report.node.address
    );
    Ok(report.node.replacements)
}
