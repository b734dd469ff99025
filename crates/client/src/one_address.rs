//! Reaching every node through the endpoint, which may be a load balancer, a tunnel or a published port.
//!
//! Each call still names its node, and whichever node gets it passes it on. That costs a hop, so a client does so only if a
//! few sequencers answer that way and not at their own addresses. It chooses as it connects, and again whenever no
//! sequencer serves it, so no choice outlasts its failure.

use std::{pin::pin, time::Duration};

use futures::future::{maybe_done, select_ok};
use lockstep_api as api;
use tokio::time::timeout;

use crate::{
    Client, Credentials, NodeReport,
    nodes::{CONNECTING_PATIENCE, Stub, is_sequencer, join_paced, within},
};

const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the nodes' own addresses are tried alone, and again once the endpoint has worked. A firewall may be silent.
const HEAD_START: Duration = Duration::from_millis(500);

/// The sequencers that one choice asks.
pub(crate) struct Probes {
    pub identity: String,
    pub nodes: Vec<api::Node>,
    /// Each turn asks others.
    pub turn: usize,
}

impl Probes {
    /// A node's own address is never the one address. It may lead to a copy of the cluster, whose nodes would then be
    /// all the witnesses.
    pub fn lists(&self, endpoint: &str) -> bool {
        let bare =
            endpoint.split_once("://").map_or(endpoint, |(_, bare)| bare).trim_end_matches('/');
        self.nodes.iter().any(|node| node.address == bare)
    }

    /// The credentials with which sequencers answer, if there are any.
    pub async fn choose_way(
        &self,
        credentials: &Credentials,
        endpoint: &str,
    ) -> Option<Credentials> {
        let (direct, forwarded) = (credentials.through(None), credentials.through(Some(endpoint)));
        let mut asked =
            pin!(maybe_done(any_answers(&direct, self, PROBE_TIMEOUT + 2 * HEAD_START)));
        _ = timeout(HEAD_START, &mut asked).await;
        let may_forward = asked.as_mut().output_mut() != Some(&mut true)
            && !self.lists(endpoint)
            && any_answers(&forwarded, self, PROBE_TIMEOUT).await;
        _ = timeout(HEAD_START, &mut asked).await;
        match asked.take_output() {
            Some(true) => Some(direct.clone()),
            _ => may_forward.then_some(forwarded),
        }
    }
}

/// Asks a sequencer in each zone, and of different lanes if there are several.
async fn any_answers(credentials: &Credentials, probes: &Probes, patience: Duration) -> bool {
    let ask = async |node| {
        let channel = credentials.channel(&probes.identity, node).map_err(drop)?;
        let mut stub = Stub::new(credentials.sign(channel));
        within(patience, stub.describe(api::DescribeRequest {})).await.map_err(drop)
    };
    let mut asks = Vec::new();
    let sequencers = probes.nodes.iter().filter(|it| is_sequencer(it));
    let first = probes.turn.checked_rem(sequencers.clone().count()).unwrap_or(0);
    for node in sequencers.cycle().skip(first).step_by(4).take(3) {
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
        let credentials = nodes.credentials.through(Some(&nodes.first_endpoint));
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
