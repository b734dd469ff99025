//! Reaching every node through the endpoint, which may be a load balancer, a tunnel or a published port.
//!
//! Each call still names its node, and whichever node gets it passes it on. That costs a hop, so a client does so only if,
//! as it connects, a few sequencers answer that way and not at their own addresses.

use std::{pin::pin, time::Duration};

use futures::{
    FutureExt,
    future::{FusedFuture, select_ok},
};
use lockstep_api as api;
use tokio::time::timeout;

use crate::{
    Client, Credentials, NodeReport,
    nodes::{CONNECTING_PATIENCE, Stub, is_sequencer, join_paced, within},
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the nodes' own addresses are tried alone, and again once the endpoint has worked. A firewall may be silent.
const HEAD_START: Duration = Duration::from_millis(500);

/// The credentials with which to reach the nodes of the cluster that `endpoint` has described.
pub(crate) async fn choose_way(
    direct: Credentials,
    endpoint: &str,
    cluster: &api::Cluster,
) -> Credentials {
    let bare = endpoint.split_once("://").map_or(endpoint, |(_, bare)| bare).trim_end_matches('/');
    if cluster.nodes.iter().any(|node| node.address == bare) {
        return direct;
    }
    let forwarded = direct.through(endpoint);
    let mut is_direct =
        pin!(any_answers(direct.clone(), cluster, PROBE_TIMEOUT + 2 * HEAD_START).fuse());
    let must_forward = timeout(HEAD_START, &mut is_direct).await != Ok(true)
        && any_answers(forwarded.clone(), cluster, PROBE_TIMEOUT).await
        && (is_direct.is_terminated() || timeout(HEAD_START, is_direct).await != Ok(true));
    if must_forward { forwarded } else { direct }
}

/// Asks a sequencer in each zone, and of different lanes if there are several.
async fn any_answers(credentials: Credentials, cluster: &api::Cluster, patience: Duration) -> bool {
    let ask = async |node| {
        let channel = credentials.channel(&cluster.addressed_as(), node).map_err(drop)?;
        let mut stub = Stub::new(credentials.sign(channel));
        within(patience, stub.describe(api::DescribeRequest {})).await.map_err(drop)
    };
    let mut asks = Vec::new();
    for node in cluster.nodes.iter().filter(|it| is_sequencer(it)).cycle().step_by(4).take(3) {
        asks.push(Box::pin(ask(node)));
    }
    !asks.is_empty() && select_ok(asks).await.is_ok()
}

impl Client {
    /// Asks the nodes that have not answered [`Client::statuses`] again, through the endpoint. Gives how many answer
    /// that way: those are not down, but out of this machine's reach.
    pub async fn ask_silent_through_endpoint(
        &self,
        reports: &mut [NodeReport],
        timeout: Duration,
    ) -> usize {
        let nodes = &self.nodes;
        if nodes.credentials.is_forwarded() {
            return 0;
        }
        let credentials = nodes.credentials.through(&nodes.first_endpoint);
        let ask = async |report: &mut NodeReport| {
            let channel = credentials.channel(&nodes.identity(), &report.node).ok()?;
            let mut stub = Stub::new(credentials.sign(channel));
            report.status = Ok(nodes.status(&mut stub, timeout).await.ok()?);
            Some(())
        };
        let asks = reports.iter_mut().filter(|it| it.status.is_err()).map(ask).collect();
        join_paced(asks, CONNECTING_PATIENCE).await.into_iter().flatten().count()
    }
}
