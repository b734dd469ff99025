//! The nodes that matter to an operator, but that `Describe` leaves out because no request goes to them.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use lockstep_api::{self as api, lockstep_client::LockstepClient};

use crate::{
    Client, Error, NodeReport,
    credentials::Signed,
    nodes::{explain, within},
};

#[derive(Clone, Debug, Default)]
pub struct OtherNodes {
    /// Replicas of removed partitions that must keep running.
    pub retired_registrars: Vec<NodeReport>,
    /// Those that a resize is waiting for.
    pub joining: Vec<NodeReport>,
}

impl Client {
    /// Asks the nodes that the reports from [`Client::statuses`] tell of.
    pub async fn other_nodes(&self, reports: &[NodeReport], timeout: Duration) -> OtherNodes {
        let status_of = async |node: &api::Node| {
            let mut stub =
                LockstepClient::new(self.channel_to_other(node).map_err(|it| it.to_string())?);
            let status = within(timeout, stub.get_status(api::StatusRequest::default())).await;
            status.map_err(|status| explain(&status))
        };
        let ask = async |node| NodeReport { status: status_of(&node).await, node };
        let (retired_registrars, joining) = tokio::join!(
            join_all(named_in(reports, |it| &it.retired_registrars).into_iter().map(&ask)),
            join_all(named_in(reports, |it| &it.joining_nodes).into_iter().map(&ask)),
        );
        OtherNodes { retired_registrars, joining }
    }

    pub(crate) fn channel_to_other(&self, node: &api::Node) -> Result<Signed, Error> {
        let credentials = &self.nodes.credentials;
        Ok(credentials.sign(credentials.channel(&self.nodes.identity(), node)?))
    }
}

/// Each at its latest address. A node that lags may name one that has become active, and so has a report already.
fn named_in(reports: &[NodeReport], list: fn(&api::NodeStatus) -> &[api::Node]) -> Vec<api::Node> {
    let mut named = Vec::from_iter(reports.iter().flat_map(|it| &it.status).flat_map(list));
    named.sort_by_key(|it| it.replacements);
    let mut latest = BTreeMap::from_iter(named.into_iter().map(|it| (&it.name, it)));
    reports.iter().for_each(|it| _ = latest.remove(&it.node.name));
    latest.into_values().cloned().collect()
}
