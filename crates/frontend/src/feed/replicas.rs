//! How a sequencer gets a partition's page from whichever replica can give it.

use std::{
    collections::BTreeMap,
    error::Error,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::http::{HeaderMap, header::AUTHORIZATION};
use futures::{StreamExt, stream::FuturesUnordered};
use lockstep_api::{self as api, PartitionFeedPage, PartitionFeedRequest, feed_client::FeedClient};
use lockstep_client::{Credentials, NodeChannel};
use lockstep_model::{
    Epoch, NodeId, PartitionId, Position, Tenant, Zone,
    history::{Mark, Verdict},
};
use tokio::time::timeout;
use tonic::{Code, Request, Response, Status, metadata::AsciiMetadataValue};

use super::cursor::{from_api, to_api};
use crate::{Client, Frontend, History};

/// A log grows even while the cluster is idle. So after a silence of several usual answers, a sibling is asked too.
const HEDGE_FACTOR: u32 = 3;
const MIN_HEDGE_AFTER: Duration = Duration::from_millis(25);
const MAX_HEDGE_AFTER: Duration = Duration::from_millis(200);
const REPLICA_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CHANNEL_IDLE: Duration = Duration::from_secs(60);

/// A token, a replica and its address.
type Route = (Tenant, NodeId, String);

#[derive(Default)]
pub struct Routes {
    /// With when each was last used. A replica charges a connection to one token, so tokens share none.
    channels: Mutex<BTreeMap<Route, (NodeChannel, Instant)>>,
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
        let start = from_api(request.start);
        let page = self.call(replica, request, |channel, request| async {
            let stub = FeedClient::new(channel);
            stub.max_decoding_message_size(api::MAX_MESSAGE_BYTES).read_partition(request).await
        });
        let shared = shared_part(page.await?, start, &self.frontend.history);
        shared.ok_or_else(|| Status::unavailable("it is not on this sequencer's history"))
    }

    /// Makes one call with the caller's token.
    pub async fn call<Message, Reply, Sending: Future<Output = tonic::Result<Response<Reply>>>>(
        &self,
        replica: NodeId,
        message: Message,
        send: impl FnOnce(NodeChannel, Request<Message>) -> Sending,
    ) -> Result<Reply, Status> {
        let node = self.frontend.node(replica);
        let key = (self.tenant, replica, node.address.clone());
        let channel =
            self.channel(&key, &node).map_err(|it| Status::unavailable(it.to_string()))?;
        let mut request = Request::new(message);
        if let Some(header) = &self.authorization {
            request.metadata_mut().insert("authorization", header.clone());
        }
        let reply = timeout(REPLICA_TIMEOUT, send(channel, request)).await;
        let reply = reply.map_err(|_| Status::unavailable("it does not answer"))?;
        // Only a failed connection gives a cause. The next is made with the CAs of that time.
        if reply.as_ref().is_err_and(|status| status.source().is_some()) {
            self.frontend.merger.routes.channels.lock().unwrap().remove(&key);
        }
        Ok(reply?.into_inner())
    }

    fn channel(
        &self,
        key: &Route,
        node: &api::Node,
    ) -> Result<NodeChannel, lockstep_client::Error> {
        let mut channels = self.frontend.merger.routes.channels.lock().unwrap();
        if let Some((channel, used_at)) = channels.get_mut(key) {
            *used_at = Instant::now();
            return Ok(channel.clone());
        }
        channels.retain(|_, (_, used_at)| used_at.elapsed() < MAX_CHANNEL_IDLE);
        let trust = self.frontend.ca.as_ref().map(|ca| Credentials::new(ca, "")).transpose()?;
        let channel =
            trust.unwrap_or_default().channel(&self.frontend.identity().to_string(), node)?;
        channels.insert(key.clone(), (channel.clone(), Instant::now()));
        Ok(channel)
    }
}

/// As much of a replica's page from `start` on as is known to be of this sequencer's history.
///
/// A replica that was cut off when the history went back has run epochs that the cluster has since given up, or will
/// give to other transactions. Its branch shows the former, and nothing can show the latter yet.
fn shared_part(
    mut page: PartitionFeedPage,
    start: Position,
    history: &History,
) -> Option<PartitionFeedPage> {
    let branch: Mark = page.history.parse().ok()?;
    let both_have = history.head().min(Epoch(page.known_epoch)).max(branch.epoch);
    if history.judge(branch.moved_to(both_have)) != Verdict::Fits {
        return None;
    }
    let end = from_api(page.end).min(both_have.next().start().max(start));
    page.items.retain(|it| from_api(it.position) < end);
    Some(PartitionFeedPage { end: to_api(end), known_epoch: both_have.0, ..page })
}

#[test]
fn a_page_counts_only_as_far_as_its_replica_is_known_to_share_the_history() {
    use lockstep_model::{
        Genesis, Topology,
        log::{Branch, EpochRecord},
    };

    let (history, genesis) = (History::default(), Genesis::default());
    let first = EpochRecord::genesis(Topology { partitions: 1, lanes: 1 }, &genesis);
    let branches = [(1, 7), (50, 8)].map(|(epoch, lot)| Branch { epoch: Epoch(epoch), lot });
    let head = EpochRecord { epoch: Epoch(60), branches: branches.into(), ..first };
    history.publisher(1, genesis).publish(&head, head.restated_config.as_deref());

    let shared = |(begun, lot), known_epoch| {
        let at = |epoch| to_api(Epoch(epoch).start());
        let item =
            |epoch| api::partition_feed_page::Item { position: at(epoch), ..Default::default() };
        let page = PartitionFeedPage {
            items: (41..=known_epoch).map(item).collect(),
            end: at(known_epoch + 1),
            history: Mark::new(Epoch(begun), lot, 1).to_string(),
            known_epoch,
            ..Default::default()
        };
        let page = shared_part(page, Epoch(41).start(), &history)?;
        Some((page.items.len(), from_api(page.end).epoch.0))
    };
    assert_eq!(shared((1, 7), 49), Some((9, 50)), "it is only behind");
    assert_eq!(shared((50, 8), 70), Some((20, 61)), "it is ahead");
    assert_eq!([shared((1, 7), 50), shared((50, 9), 55), shared((65, 9), 70)], [None; 3]);
}
