//! The calls behind `lockstep init`, `recover` and `replace`. Use those commands instead.

use std::time::Duration;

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
        let replies = self.nodes.ask_all(ask).await;
        let refused = replies.iter().find_map(|reply| refusal(reply.as_ref().err()?));
        let evidence: Vec<_> = replies.into_iter().flatten().collect();
        refused.filter(|_| evidence.is_empty()).map_or(Ok(evidence), Err)
    }

    /// Asks every node, and gives the standings of those that answer within `timeout`, each under
    /// its own name. Fails if nodes refuse the token and none accepts it.
    pub async fn standings(&self, timeout: Duration) -> Result<Vec<api::Standing>, Error> {
        let ask = async |(node, channel): (api::Node, _)| {
            let mut stub = RecoveryClient::new(channel);
            let standing = within(timeout, stub.get_standing(api::StandingRequest {})).await?;
            let is_its_own =
                (&standing.cluster, &standing.node) == (&self.cluster().id, &node.name);
            is_its_own.then_some(standing).ok_or_else(|| tonic::Status::not_found("another node"))
        };
        let replies = self.nodes.ask_all(ask).await;
        let refused = replies.iter().find_map(|reply| refusal(reply.as_ref().err()?));
        let standings: Vec<_> = replies.into_iter().flatten().collect();
        refused.filter(|_| standings.is_empty()).map_or(Ok(standings), Err)
    }

    /// Offers the node of that name a charter. Gives the charter that it then holds, if it answers
    /// and holds any. Fails if it refuses the token.
    pub async fn offer_charter(
        &self,
        name: &str,
        charter: api::Charter,
        timeout: Duration,
    ) -> Result<Option<api::Charter>, Error> {
        let found = self.nodes.channels().into_iter().find(|(node, _)| node.name == name);
        let Some((_, channel)) = found else { return Ok(None) };
        match within(timeout, RecoveryClient::new(channel).found(charter)).await {
            Ok(standing) => Ok(standing.charter),
            Err(status) => refusal(&status).map_or(Ok(None), Err),
        }
    }

    /// Tells the node of that name of a replacement, and says whether it has stored that. Fails if another has come first.
    pub async fn announce(
        &self,
        name: &str,
        announcement: api::Announcement,
        timeout: Duration,
    ) -> Result<bool, String> {
        let found = self.nodes.channels().into_iter().find(|(node, _)| node.name == name);
        let Some((_, channel)) = found else { return Ok(false) };
        match within(timeout, RecoveryClient::new(channel).announce(announcement)).await {
            Err(status) if status.code() == tonic::Code::Aborted => Err(explain(&status)),
            reply => Ok(reply.is_ok()),
        }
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
