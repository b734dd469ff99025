//! The task that keeps a call open for one partition's watches, at one node after another.

use std::{
    future::poll_fn,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::stream;
use http_body_util::BodyExt;
use lockstep_api::{self as api, watches_client::WatchesClient};
use lockstep_model::{PartitionId, Zone};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tonic::{
    Code, Status,
    codegen::http::{Request, Response},
};
use tower::ServiceExt;

use super::WatchHub;
use crate::answer::reason;

/// A node sends a message four times a second. A fresh copy may take far longer, so any bytes count.
const MAX_SILENCE: Duration = Duration::from_millis(1500);
/// After a stall of this process, messages may be waiting unread.
const GRACE: Duration = Duration::from_millis(100);
/// The pause grows by this with each failure in a row, once every replica has failed.
const PAUSE_STEP: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A call without watches ends after this long.
const LINGER: Duration = Duration::from_secs(5);
/// A node that has failed is asked last for this long, even by a new link.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);

pub async fn keep(hub: Arc<WatchHub>, partition: PartitionId) {
    let last = hub.failures.lock().unwrap().get(&partition).copied();
    let mut failures = last.filter(|(_, at)| at.elapsed() < FAILURE_MEMORY).map_or(0, |it| it.0);
    let mut in_a_row = 0u32;
    loop {
        let (began, source) = (Instant::now(), hub.host.source(partition, failures));
        let ended = match &source {
            Some((identity, node)) => call(&hub, partition, identity, node).await,
            None => Err(Status::unavailable("no such node")),
        };
        let Err(status) = ended else { return };
        in_a_row = if began.elapsed() > 2 * MAX_SILENCE { 0 } else { in_a_row + 1 };
        let end = match (status.code(), &source) {
            (Code::Unauthenticated, _) => Some(reason("unauthenticated", status.message(), false)),
            (Code::PermissionDenied, _) => Some(reason("forbidden", status.message(), false)),
            (Code::FailedPrecondition, Some((_, node))) if hub.host.believes_loss(node).await => {
                Some(reason("history_changed", status.message(), false))
            }
            // One node may only be returning on a folder from before the upgrade.
            (Code::Unimplemented, _)
                if in_a_row as usize > Zone::ALL.len() && !hub.host.has_watches() =>
            {
                Some(reason("invalid", "upgrade the cluster to watch", false))
            }
            _ => None,
        };
        hub.change(|state| state.lose_link(partition, end));
        failures += 1;
        hub.failures.lock().unwrap().insert(partition, (failures, Instant::now()));
        sleep((PAUSE_STEP * in_a_row.saturating_sub(2)).min(MAX_PAUSE)).await;
        if in_a_row > 2 && hub.change(|state| state.drop_link_if_idle(partition)) {
            return;
        }
    }
}

/// Succeeds once the link has been dropped for want of watches.
async fn call(
    hub: &Arc<WatchHub>,
    partition: PartitionId,
    identity: &str,
    node: &api::Node,
) -> Result<(), Status> {
    let unusable = |error: crate::Error| Status::unavailable(error.to_string());
    let credentials = hub.host.credentials().map_err(unusable)?;
    let channel = credentials.sign(credentials.channel(identity, node).map_err(unusable)?);
    let life = Life(Arc::new(Instant::now().into()));
    let channel = ServiceExt::<Request<tonic::body::Body>>::map_response(channel, {
        let life = life.clone();
        move |response: Response<_>| {
            response.map(|body| BodyExt::map_frame(body, move |frame| life.note(frame)))
        }
    });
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
        let mut call =
            tonic::Request::new(stream::poll_fn(move |context| unsent.poll_recv(context)));
        let checked = hub.host.mark();
        if let Ok(mark) = checked.parse() {
            call.metadata_mut().insert(api::HISTORY_HEADER, mark);
        }
        let response = life.unless_silent(stub.watch(call)).await?;
        // A node of 0.2 takes an unknown service for an unknown path of its HTTP API.
        if response.metadata().get("content-type").is_some_and(|it| it == "application/json") {
            return Err(Status::unimplemented(""));
        }
        let mut updates = response.into_inner();
        let mut needed_at = Instant::now();
        while let Some(api::WatchUpdates { updates, history }) =
            life.unless_silent(updates.message()).await?
        {
            if let Some(epoch) = updates.iter().map(|it| it.epoch).max()
                && !hub.host.hear(history, &checked, epoch).await
            {
                return Err(Status::unavailable("it is on another branch of the history"));
            }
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

/// When a call last gave any bytes.
#[derive(Clone)]
struct Life(Arc<Mutex<Instant>>);

impl Life {
    fn note<Frame>(&self, frame: Frame) -> Frame {
        *self.0.lock().unwrap() = Instant::now();
        frame
    }

    async fn unless_silent<T>(
        &self,
        reply: impl Future<Output = tonic::Result<T>>,
    ) -> tonic::Result<T> {
        let (mut reply, mut heard_at) = (std::pin::pin!(reply), Instant::now());
        loop {
            if let Ok(reply) = timeout_at(heard_at + MAX_SILENCE, &mut reply).await {
                return reply;
            }
            if let Ok(reply) = timeout(GRACE, &mut reply).await {
                return reply;
            }
            let last = *self.0.lock().unwrap();
            if last <= heard_at {
                return Err(Status::unavailable("the node is silent"));
            }
            heard_at = last;
        }
    }
}
