//! The task that keeps a call open for one partition's watches, at one node after another.

use std::{future::poll_fn, sync::Arc, time::Duration};

use futures::{FutureExt, stream};
use lockstep_api::{self as api, watches_client::WatchesClient};
use lockstep_model::PartitionId;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status};

use super::WatchHub;
use crate::answer::reason;

/// A node sends a message four times a second.
const MAX_SILENCE: Duration = Duration::from_secs(2);
/// After a stall of this process, messages may be waiting unread.
const GRACE: Duration = Duration::from_millis(100);
/// The pause grows by this with each failure in a row, once every replica has failed.
const PAUSE_STEP: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A call without watches ends after this long.
const LINGER: Duration = Duration::from_secs(5);

pub async fn keep(hub: Arc<WatchHub>, partition: PartitionId) {
    let (mut failures, mut in_a_row) = (0, 0u32);
    loop {
        let began = Instant::now();
        let Err(status) = call(&hub, partition, failures).await else { return };
        let end = match status.code() {
            Code::Unauthenticated => Some(reason("unauthenticated", status.message(), false)),
            Code::PermissionDenied => Some(reason("forbidden", status.message(), false)),
            Code::Unimplemented => Some(reason("invalid", "upgrade the cluster to watch", false)),
            _ => None,
        };
        hub.change(|state| state.lose_link(partition, end));
        failures += 1;
        in_a_row = if began.elapsed() > 2 * MAX_SILENCE { 0 } else { in_a_row + 1 };
        sleep((PAUSE_STEP * in_a_row.saturating_sub(2)).min(MAX_PAUSE)).await;
        if in_a_row > 2 && hub.change(|state| state.drop_link_if_idle(partition)) {
            return;
        }
    }
}

/// Succeeds once the link has been dropped for want of watches.
async fn call(hub: &Arc<WatchHub>, partition: PartitionId, failures: usize) -> Result<(), Status> {
    let unusable = |error: crate::Error| Status::unavailable(error.to_string());
    let (identity, node) =
        hub.host.source(partition, failures).ok_or_else(|| Status::unavailable("no such node"))?;
    let credentials = hub.host.credentials().map_err(unusable)?;
    let channel = credentials.sign(credentials.channel(&identity, &node).map_err(unusable)?);
    let mut stub = WatchesClient::new(channel).max_decoding_message_size(api::MAX_MESSAGE_BYTES);

    // The transport may go on polling its stream after the call has ended, so that stream has no access to the state.
    let (outbox, mut unsent) = tokio::sync::mpsc::channel(1);
    let send = async {
        while let Ok(place) = outbox.reserve().await {
            let take = |context: &mut std::task::Context| {
                hub.state.lock().unwrap().poll_requests(partition, context.waker())
            };
            place.send(poll_fn(take).await);
        }
        std::future::pending().await
    };
    let receive = async {
        let requests = stream::poll_fn(move |context| unsent.poll_recv(context));
        let response = unless_silent(stub.watch(requests)).await?;
        // A node of 0.2 takes an unknown service for an unknown path of its HTTP API.
        if response.metadata().get("content-type").is_some_and(|it| it == "application/json") {
            return Err(Status::unimplemented(""));
        }
        let mut updates = response.into_inner();
        let mut needed_at = Instant::now();
        while let Some(api::WatchUpdates { updates, .. }) = unless_silent(updates.message()).await?
        {
            updates.iter().map(|it| it.epoch).max().inspect(|&epoch| hub.host.see(epoch));
            if hub.change(|state| state.hear(partition, updates)) {
                needed_at = Instant::now();
            } else if needed_at.elapsed() > LINGER
                && hub.change(|state| state.drop_link_if_idle(partition))
            {
                return Ok(());
            }
        }
        Err(Status::unavailable("the node has ended the call"))
    };
    tokio::select! {
        result = receive => result,
        never = send => never,
    }
}

async fn unless_silent<T>(reply: impl Future<Output = tonic::Result<T>>) -> tonic::Result<T> {
    let mut reply = std::pin::pin!(reply.fuse());
    for wait in [MAX_SILENCE, GRACE] {
        if let Ok(reply) = timeout(wait, &mut reply).await {
            return reply;
        }
    }
    Err(Status::unavailable("the node is silent"))
}
