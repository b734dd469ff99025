//! A channel that checks who answers.
//!
//! An address can pass from a dead node to another, whose answer would be taken for the dead one's: its status, its
//! rows, its change log. So a call names the node that it is for, in [`NODE_HEADER`]. Any other node refuses the call,
//! and each node names itself in the same header of its response.
//!
//! A node of 0.2.0 knows no such header. Its response is held back until its status has shown who it is.
//!
//! Invariant: a channel to a named node gives no other node's response, not even an error.

use std::{
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use lockstep_api::{self as api, NODE_HEADER, lockstep_client::LockstepClient};
use lockstep_model::Digest;
use tonic::{
    Status,
    body::Body,
    codegen::{
        Service, StdError,
        http::{HeaderMap, HeaderValue, Request, Response, header::AUTHORIZATION},
    },
    metadata::MetadataMap,
    transport::Channel,
};

/// How long the name in a status holds. No node can be replaced by another at its address in this time.
const STATUS_LIFETIME: Duration = Duration::from_millis(500);

/// The value of [`NODE_HEADER`] for a node. A cluster's id may be any text, so its digest stands for it.
pub fn node_identity(cluster_id: &str, name: &str) -> HeaderValue {
    let identity = format!("{}@{}", name.escape_default(), Digest::of(&[cluster_id.as_bytes()]));
    identity.try_into().expect("it is printable")
}

/// A gRPC channel to one node. It does not send a token.
#[derive(Clone)]
pub struct NodeChannel {
    channel: Channel,
    wanted: Option<Arc<Wanted>>,
}

struct Wanted {
    name: String,
    identity: HeaderValue,
    /// When a status last showed that name.
    shown_at: Mutex<Option<Instant>>,
}

impl NodeChannel {
    pub(crate) fn to(cluster_id: &str, name: &str, channel: Channel) -> NodeChannel {
        let (name, identity) = (name.into(), node_identity(cluster_id, name));
        let wanted = Some(Wanted { name, identity, shown_at: Mutex::default() }.into());
        NodeChannel { channel, wanted }
    }

    /// For calls that any sequencer answers alike, and that say which history they are for. These must reach a
    /// cluster that has been restored or founded anew, so that it can judge their history.
    pub(crate) fn to_anyone(channel: Channel) -> NodeChannel {
        NodeChannel { channel, wanted: None }
    }

    /// The same connection, as [`NodeChannel::to_anyone`] would give it.
    pub(crate) fn unnamed(&self) -> NodeChannel {
        NodeChannel::to_anyone(self.channel.clone())
    }
}

impl Service<Request<Body>> for NodeChannel {
    type Response = Response<Body>;
    type Error = StdError;
    type Future = BoxFuture<'static, Result<Response<Body>, StdError>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), StdError>> {
        self.channel.poll_ready(context).map_err(Into::into)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        let NodeChannel { channel, wanted } = self.clone();
        if let Some(wanted) = &wanted {
            request.headers_mut().insert(NODE_HEADER, wanted.identity.clone());
        }
        let token = request.headers().get(AUTHORIZATION).cloned();
        let sent = self.channel.call(request);
        Box::pin(async move {
            let response = sent.await?;
            let Some(wanted) = wanted else { return Ok(response) };
            let checked = match response.headers().get(NODE_HEADER) {
                Some(identity) => wanted.check(identity),
                None => {
                    let failure = Status::from_header_map(response.headers());
                    wanted.check_by_status(channel, token, failure).await
                }
            };
            Ok(checked.map_or_else(Status::into_http, |()| response))
        })
    }
}

impl Wanted {
    fn check(&self, identity: &HeaderValue) -> Result<(), Status> {
        let text = String::from_utf8_lossy(identity.as_bytes());
        match text.split('@').next().unwrap_or_default() {
            _ if identity == self.identity => Ok(()),
            name if name == self.name => Err(taken_by("a node of another cluster")),
            name => Err(taken_by(name)),
        }
    }

    /// `failure` is that of the call whose response is held back.
    async fn check_by_status(
        &self,
        channel: Channel,
        token: Option<HeaderValue>,
        failure: Option<Status>,
    ) -> Result<(), Status> {
        if self.shown_at.lock().unwrap().is_some_and(|at| at.elapsed() < STATUS_LIFETIME) {
            return Ok(());
        }
        let mut request = tonic::Request::new(api::StatusRequest::default());
        let headers = HeaderMap::from_iter(token.map(|token| (AUTHORIZATION, token)));
        *request.metadata_mut() = MetadataMap::from_headers(headers);
        let status = LockstepClient::new(channel).get_status(request).await.map_err(|status| {
            // A refusal of the status alone must not pass for one of the call, which may have had its effect.
            let unnamed = format!("it does not say who it is: {}", crate::nodes::explain(&status));
            failure.filter(|it| it.code() == status.code()).unwrap_or(Status::unavailable(unnamed))
        })?;
        if let Some(other) = status.into_inner().node.filter(|it| it.name != self.name) {
            return Err(taken_by(&other.name));
        }
        *self.shown_at.lock().unwrap() = Some(Instant::now());
        Ok(())
    }
}

fn taken_by(other: &str) -> Status {
    Status::unavailable(format!("{other} answers at its address"))
}
