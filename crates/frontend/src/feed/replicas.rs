//! How a sequencer gets a partition's page from whichever replica can give it.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::http::{HeaderMap, header::AUTHORIZATION};
use futures::{StreamExt, stream::FuturesUnordered};
use lockstep_api::{self as api, PartitionFeedPage, PartitionFeedRequest, feed_client::FeedClient};
use lockstep_client::{Credentials, NodeChannel};
use lockstep_model::{NodeId, PartitionId, Tenant, Zone, history::Verdict};
use tokio::time::timeout;
use tonic::{Code, Request, Response, Status, metadata::AsciiMetadataValue};

use super::cursor::from_api;
use crate::{Client, Frontend};

/// A log grows even while the cluster is idle. So after a silence of several usual answers, a sibling is asked too.
const HEDGE_FACTOR: u32 = 3;
const MIN_HEDGE_AFTER: Duration = Duration::from_millis(25);
const MAX_HEDGE_AFTER: Duration = Duration::from_millis(200);
const REPLICA_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CHANNEL_IDLE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Routes {
    /// With when each was last used. A replica charges a connection to one token, so tokens share none.
    channels: Mutex<BTreeMap<(Tenant, NodeId, String), (NodeChannel, Instant)>>,
    /// Whose replica answered last, and a moving average of how long answers take.
    zones: Mutex<BTreeMap<PartitionId, (Zone, Duration)>>,
}

/// Asks for one caller.
pub struct Replicas {
    pub frontend: Arc<Frontend>,
    tenant: Tenant,
    authorization: Option<AsciiMetadataValue>,
}

impl Replicas {
    pub fn new(frontend: &Arc<Frontend>, client: &Client, headers: &HeaderMap) -> Replicas {
        let authorization = headers.get(AUTHORIZATION).filter(|_| frontend.keyring.is_some());
        let authorization = authorization.and_then(|it| it.as_bytes().try_into().ok());
        Replicas { frontend: frontend.clone(), tenant: client.grant.tenant, authorization }
    }

    /// It fails with `OUT_OF_RANGE` if no replica will ever give the page, and otherwise with `UNAVAILABLE`.
    pub async fn read(
        &self,
        partition: PartitionId,
        request: PartitionFeedRequest,
    ) -> Result<PartitionFeedPage, Status> {
        let failures =
            match self.ask_any(partition, |replica| self.ask(replica, request.clone())).await {
                Ok(page) => return Ok(page),
                Err(failures) => failures,
            };
        // Replicas agree on what was recorded, so one's word is enough. Each trims by itself.
        let unrecorded = failures.iter().find(|it| it.1.code() == Code::FailedPrecondition);
        let is_lost =
            failures.iter().all(|it| matches!(it.1.code(), Code::OutOfRange | Code::DataLoss));
        let reasons = failures.iter().map(|(node, status)| format!("{node}: {}", status.message()));
        let reasons =
            unrecorded.map_or(Vec::from_iter(reasons).join("; "), |it| it.1.message().into());
        Err(if unrecorded.is_some() || is_lost {
            let start = from_api(request.start);
            Status::out_of_range(format!("the changes from {start} are gone: {reasons}"))
        } else {
            Status::unavailable(format!("the feed waits for partition {partition}: {reasons}"))
        })
    }

    /// Gives the first success, or else all three failures.
    pub async fn ask_any<Page, Asking: Future<Output = Result<Page, Status>>>(
        &self,
        partition: PartitionId,
        ask: impl Fn(NodeId) -> Asking,
    ) -> Result<Page, Vec<(NodeId, Status)>> {
        let zones = &self.frontend.merger.routes.zones;
        let unknown = (self.frontend.me.zone(), MAX_HEDGE_AFTER);
        let (first, usual) = *zones.lock().unwrap().entry(partition).or_insert(unknown);
        let hedge_after = (HEDGE_FACTOR * usual).clamp(MIN_HEDGE_AFTER, MAX_HEDGE_AFTER);
        let mut unasked = (0..3).map(|steps| NodeId::Replica(partition, first.plus(steps)));
        let (mut asked, mut failures) = (FuturesUnordered::new(), Vec::new());
        loop {
            if let Some(replica) = unasked.next() {
                let (asked_at, asking) = (Instant::now(), ask(replica));
                asked.push(async move { (replica, asking.await, asked_at.elapsed()) });
            }
            match timeout(hedge_after, asked.next()).await {
                Ok(Some((replica, Ok(page), took))) => {
                    zones
                        .lock()
                        .unwrap()
                        .insert(partition, (replica.zone(), (7 * usual + took) / 8));
                    return Ok(page);
                }
                Ok(Some((replica, Err(status), _))) => failures.push((replica, status)),
                Ok(None) => return Err(failures),
                Err(_) => {}
            }
        }
    }

    async fn ask(
        &self,
        replica: NodeId,
        request: PartitionFeedRequest,
    ) -> Result<PartitionFeedPage, Status> {
        let page = self.call(replica, request, |channel, request| async {
            let stub = FeedClient::new(channel);
            stub.max_decoding_message_size(api::MAX_MESSAGE_BYTES).read_partition(request).await
        });
        let page = page.await?;
        match page.history.parse().map(|mark| self.frontend.history.judge(mark)) {
            Ok(Verdict::Fits) => Ok(page),
            _ => Err(Status::unavailable("it is not on this sequencer's history")),
        }
    }

    /// Makes one call with the caller's token.
    pub async fn call<Message, Reply, Sending: Future<Output = tonic::Result<Response<Reply>>>>(
        &self,
        replica: NodeId,
        message: Message,
        send: impl FnOnce(NodeChannel, Request<Message>) -> Sending,
    ) -> Result<Reply, Status> {
        let channel = self.channel(replica).map_err(|it| Status::unavailable(it.to_string()))?;
        let mut request = Request::new(message);
        if let Some(header) = &self.authorization {
            request.metadata_mut().insert("authorization", header.clone());
        }
        let reply = timeout(REPLICA_TIMEOUT, send(channel, request)).await;
        Ok(reply.map_err(|_| Status::unavailable("it does not answer"))??.into_inner())
    }

    fn channel(&self, replica: NodeId) -> Result<NodeChannel, lockstep_client::Error> {
        let node = self.frontend.node(replica);
        let key = (self.tenant, replica, node.address.clone());
        let mut channels = self.frontend.merger.routes.channels.lock().unwrap();
        if let Some((channel, used_at)) = channels.get_mut(&key) {
            *used_at = Instant::now();
            return Ok(channel.clone());
        }
        channels.retain(|_, (_, used_at)| used_at.elapsed() < MAX_CHANNEL_IDLE);
        let trust = self.frontend.ca.as_ref().map(|ca| Credentials::new(ca, "")).transpose()?;
        let channel = trust.unwrap_or_default().channel(&self.frontend.cluster.id, &node)?;
        channels.insert(key, (channel.clone(), Instant::now()));
        Ok(channel)
    }
}
