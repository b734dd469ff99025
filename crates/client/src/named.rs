//! A channel that checks who answers.
//!
//! An address can pass from a dead node to another, even of another cluster. Its status, its rows and its change log
//! would be taken for the dead node's, and it would commit writes that were meant for the dead node's cluster. So a call
//! names whom it is for, in [`NODE_HEADER`]. Anyone else refuses the call, and each node names itself in its response.
//!
//! A node of 0.2.0 knows no such header. Its response is held back until it has been asked who it is.
//!
//! Invariant: a channel gives no response of a node that it is not for, not even an error.

use std::{
    sync::{Arc, Mutex},
    task::{Context, Poll},
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use lockstep_api::{
    self as api, Addressee, FORWARD_HEADER, NODE_HEADER, lockstep_client::LockstepClient,
};
use tonic::{
    Status,
    body::Body,
    codegen::{
        Service, StdError,
        http::{HeaderValue, Request, Response, header::AUTHORIZATION},
    },
    metadata::MetadataMap,
    transport::Channel,
};

/// How long a node's word on who it is holds. No node can be replaced by another at its address in this time.
const ANSWER_LIFETIME: Duration = Duration::from_millis(500);
const STRANGER: &str = "a node of another cluster answers at its address";

/// A gRPC channel to one node. It does not send a token.
#[derive(Clone)]
pub struct NodeChannel {
    channel: Channel,
    wanted: Option<Arc<Wanted>>,
    is_forwarded: bool,
}

struct Wanted {
    addressee: Addressee,
    /// When the node was last asked who it is, and was the right one.
    confirmed_at: Mutex<Option<Instant>>,
}

impl NodeChannel {
    /// With an empty name, any node of the cluster will do.
    pub(crate) fn to(identity: &str, name: &str, channel: Channel) -> NodeChannel {
        let addressee = Addressee::new(identity, name);
        let wanted = Some(Wanted { addressee, confirmed_at: Mutex::default() }.into());
        NodeChannel { channel, wanted, is_forwarded: false }
    }

    /// For finding the cluster.
    pub(crate) fn to_anyone(channel: Channel) -> NodeChannel {
        NodeChannel { channel, wanted: None, is_forwarded: false }
    }

    /// The same connection, for a call that names the cluster by this identity.
    pub(crate) fn naming(&self, identity: &str, name: &str) -> NodeChannel {
        NodeChannel::to(identity, name, self.channel.clone())
    }

    /// Whether another node that gets a call is to pass it on.
    pub(crate) fn forwarded_if(self, is_forwarded: bool) -> NodeChannel {
        NodeChannel { is_forwarded, ..self }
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
        let NodeChannel { channel, wanted, is_forwarded } = self.clone();
        if let Some(wanted) = &wanted {
            let header = wanted.addressee.to_string().try_into().expect("it is printable");
            request.headers_mut().insert(NODE_HEADER, header);
            if is_forwarded {
                request.headers_mut().insert(FORWARD_HEADER, 1.into());
            }
        }
        let token = request.headers().get(AUTHORIZATION).cloned();
        let sent = self.channel.call(request);
        Box::pin(async move {
            let response = sent.await?;
            let Some(wanted) = wanted else { return Ok(response) };
            let checked = match response.headers().get(NODE_HEADER) {
                Some(header) => wanted.check(&Addressee::parse(header.as_bytes())),
                None => {
                    let failure = Status::from_header_map(response.headers());
                    wanted.ask(channel, token, failure).await
                }
            };
            let checked = checked.map_err(|refusal| {
                // The node that should have forwarded the call says why it could not.
                let said = Status::from_header_map(response.headers());
                said.filter(|_| is_forwarded && !is_from_another_cluster(&refusal))
                    .map_or(refusal, |it| Status::unavailable(it.message()))
            });
            Ok(checked.map_or_else(Status::into_http, |()| response))
        })
    }
}

impl Wanted {
    fn check(&self, node: &Addressee) -> Result<(), Status> {
        if !self.addressee.shares_cluster_with(node) {
            let mut status = Status::unavailable(STRANGER);
            if let Ok(name) = node.name.parse() {
                status.metadata_mut().insert(NODE_HEADER, name);
            }
            Err(status)
        } else if !self.addressee.includes(node) {
            Err(Status::unavailable(format!("{} answers at its address", node.name)))
        } else {
            Ok(())
        }
    }

    /// `failure` is that of the call whose response is held back.
    async fn ask(
        &self,
        channel: Channel,
        token: Option<HeaderValue>,
        failure: Option<Status>,
    ) -> Result<(), Status> {
        if self.confirmed_at.lock().unwrap().is_some_and(|at| at.elapsed() < ANSWER_LIFETIME) {
            return Ok(());
        }
        let mut stub =
            LockstepClient::with_interceptor(channel, |mut request: tonic::Request<()>| {
                let mut headers = std::mem::take(request.metadata_mut()).into_headers();
                headers.extend(token.clone().map(|token| (AUTHORIZATION, token)));
                *request.metadata_mut() = MetadataMap::from_headers(headers);
                Ok(request)
            });
        let identify = async {
            let id = stub.describe(api::DescribeRequest {}).await?.into_inner().id;
            // An identity begins with the id, which is all that such a node gives.
            let wanted = &self.addressee.cluster;
            let is_own = wanted.split('.').next() == Some(&api::identity_of_id(&id));
            let mut name = self.addressee.name.clone();
            if !name.is_empty() {
                let status = stub.get_status(api::StatusRequest::default()).await?.into_inner();
                name = status.node.map_or(name, |node| node.name);
            }
            Ok(Addressee::new(if is_own { wanted } else { "" }, &name))
        };
        self.check(&identify.await.map_err(|status: Status| {
            // A refusal of the question alone must not pass for one of the call, which may have had its effect.
            let unnamed = format!("it does not say who it is: {}", crate::nodes::explain(&status));
            failure.filter(|it| it.code() == status.code()).unwrap_or(Status::unavailable(unnamed))
        })?)?;
        *self.confirmed_at.lock().unwrap() = Some(Instant::now());
        Ok(())
    }
}

/// What the node of another cluster has called itself.
pub(crate) fn strangers_name(status: &Status) -> &str {
    status.metadata().get(NODE_HEADER).and_then(|it| it.to_str().ok()).unwrap_or_default()
}

pub(crate) fn is_from_another_cluster(status: &Status) -> bool {
    status.message() == STRANGER
}
