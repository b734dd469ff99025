//! Finding the cluster, and asking each of its nodes how it is.

use std::time::Duration;

use futures::future::{join_all, select_ok};
use lockstep_api::{self as api, lockstep_client::LockstepClient};
use lockstep_model::Topology;
use tonic::transport::{Channel, Endpoint};

use crate::{Client, Credentials, Error, credentials::Signed, tokens::refusal};

const DESCRIBE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Nodes {
    pub cluster: api::Cluster,
    pub topology: Topology,
    pub credentials: Credentials,
    /// In the order of `cluster.nodes`.
    endpoints: Vec<Endpoint>,
    /// For statuses and hashes. Each connects when it is first used.
    channels: Vec<Channel>,
}

/// What a node said of itself, or why it did not answer.
#[derive(Clone, Debug)]
pub struct NodeReport {
    pub node: api::Node,
    pub status: Result<api::NodeStatus, String>,
}

impl Nodes {
    pub async fn describe(addresses: &str, credentials: Credentials) -> Result<Nodes, Error> {
        let ask = async |address: &str| {
            let channel = endpoint(address.trim(), &credentials)?.connect_lazy();
            let mut node = LockstepClient::new(credentials.sign(channel));
            let cluster = within(DESCRIBE_TIMEOUT, node.describe(api::DescribeRequest {})).await;
            let unreachable =
                |status| Error::Unreachable(format!("{address}: {}", explain(&status)));
            cluster.map_err(|status| refusal(&status).unwrap_or_else(|| unreachable(status)))
        };
        let (cluster, _) = select_ok(addresses.split(',').map(|one| Box::pin(ask(one)))).await?;

        let count = |number: u32| u16::try_from(number).ok().filter(|&number| number > 0);
        let (Some(partitions), Some(lanes)) = (count(cluster.partitions), count(cluster.lanes))
        else {
            return Err(Error::Unreachable(format!("{addresses} describes an impossible cluster")));
        };
        let endpoints = cluster.nodes.iter().map(|node| endpoint(&node.address, &credentials));
        let endpoints = endpoints.collect::<Result<Vec<_>, _>>()?;
        let channels = endpoints.iter().map(Endpoint::connect_lazy).collect();
        Ok(Nodes {
            cluster,
            topology: Topology { partitions, lanes },
            credentials,
            endpoints,
            channels,
        })
    }

    pub fn endpoints(&self) -> impl Iterator<Item = (&api::Node, &Endpoint)> {
        self.cluster.nodes.iter().zip(&self.endpoints)
    }

    pub fn channels(&self) -> Vec<(&api::Node, Signed)> {
        let signed = self.channels.iter().map(|channel| self.credentials.sign(channel.clone()));
        self.cluster.nodes.iter().zip(signed).collect()
    }

    pub fn stubs(&self) -> impl Iterator<Item = (&api::Node, LockstepClient<Signed>)> {
        self.channels().into_iter().map(|(node, channel)| (node, LockstepClient::new(channel)))
    }
}

impl Client {
    /// Asks every node at once, and reports on each in the order of [`Client::cluster`].
    pub async fn statuses(&self, timeout: Duration) -> Vec<NodeReport> {
        join_all(self.nodes.stubs().map(|(node, mut stub)| async move {
            let status = within(timeout, stub.get_status(api::StatusRequest {})).await;
            NodeReport { node: node.clone(), status: status.map_err(|status| explain(&status)) }
        }))
        .await
    }
}

fn endpoint(address: &str, credentials: &Credentials) -> Result<Endpoint, Error> {
    Ok(credentials
        .endpoint(address)?
        .connect_timeout(Duration::from_secs(3))
        .http2_keep_alive_interval(Duration::from_secs(5))
        .keep_alive_timeout(Duration::from_secs(10))
        .initial_stream_window_size(8 << 20)
        .initial_connection_window_size(16 << 20))
}

pub(crate) async fn within<T>(
    timeout: Duration,
    call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
) -> tonic::Result<T> {
    match tokio::time::timeout(timeout, call).await {
        Ok(response) => response.map(tonic::Response::into_inner),
        Err(_) => Err(tonic::Status::deadline_exceeded(format!("no answer within {timeout:?}"))),
    }
}

/// The innermost cause, which is the one that a person can act on.
pub(crate) fn explain(status: &tonic::Status) -> String {
    let causes = std::iter::successors(std::error::Error::source(status), |cause| cause.source());
    causes.last().map_or_else(|| status.message().into(), ToString::to_string)
}
