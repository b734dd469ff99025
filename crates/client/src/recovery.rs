//! The calls behind `lockstep recover`, which only an admin may make. Use that command instead.

use std::time::Duration;

use futures::future::join_all;
use lockstep_api::{self as api, recovery_client::RecoveryClient};

use crate::{
    Client, Error,
    nodes::{explain, within},
    tokens::refusal,
};

impl Client {
    /// Asks every node at once, and gives the evidence of those that answer within `timeout`. Fails
    /// if nodes refuse the token and none accepts it.
    pub async fn gather_evidence(
        &self,
        timeout: Duration,
    ) -> Result<Vec<api::NodeEvidence>, Error> {
        let ask = async |(_, channel)| {
            within(timeout, RecoveryClient::new(channel).get_evidence(api::EvidenceRequest {}))
                .await
        };
        let replies = join_all(self.nodes.channels().into_iter().map(ask)).await;
        let refused = replies.iter().find_map(|reply| refusal(reply.as_ref().err()?));
        let evidence: Vec<_> = replies.into_iter().flatten().collect();
        refused.filter(|_| evidence.is_empty()).map_or(Ok(evidence), Err)
    }

    /// Gives the node of that name a voucher. The error says why the node may not have taken it.
    pub async fn vouch(
        &self,
        name: &str,
        voucher: api::Voucher,
        timeout: Duration,
    ) -> Result<(), String> {
        let found = self.nodes.channels().into_iter().find(|(node, _)| node.name == name);
        let (_, channel) = found.ok_or("the cluster has no such node")?;
        let reply = within(timeout, RecoveryClient::new(channel).vouch(voucher)).await;
        reply.map(drop).map_err(|status| explain(&status))
    }
}
