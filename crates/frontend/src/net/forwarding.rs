//! Passes a call on to the node that it names, for a caller that can reach only one address.
//!
//! The call goes on unread, with its token and its addressee, and the response comes back with its sender's name. So the
//! other node and the caller make the same checks as they would without this node. Only the cluster's own addresses are
//! dialled, and a call is forwarded at most once.
//!
//! Invariant: whatever this node itself answers to such a call is `UNAVAILABLE`. Other refusals promise that the call
//! has had no effect, and only the node that counts its attempts can know that.

use std::sync::Mutex;

use axum::{
    body::Body,
    http::{Request, Version, header::HOST, request::Parts},
    response::Response,
};
use lockstep_api::{Addressee, FORWARD_HEADER};
use lockstep_client::{Credentials, FORWARDED_WINDOW_BYTES, NodeChannel};
use lockstep_model::{NodeId, Tenant};
use tonic::Status;
use tower::ServiceExt;

use crate::{Client, Frontend, net::http2::STREAM_WINDOW_BYTES};

/// What a forwarded call can have on its way, in both directions.
pub const FORWARDED_BYTES: usize = STREAM_WINDOW_BYTES + FORWARDED_WINDOW_BYTES;

/// The other node that the call is to go on to.
pub fn target(frontend: &Frontend, call: &Parts, wanted: &Addressee) -> Option<NodeId> {
    let may_go_on = call.headers.contains_key(FORWARD_HEADER)
        && call.version == Version::HTTP_2
        && call.uri.path().starts_with("/lockstep.v1.");
    may_go_on.then(|| wanted.name.parse().ok())?.filter(|&name| name != frontend.me)
}

pub fn refusal(frontend: &Frontend, why: &str) -> Response {
    Status::unavailable(format!("{} cannot forward the call: {why}", frontend.me)).into_http()
}

/// The channel that a connection's last forwarded call took. Clients keep a connection for each node, so one is enough,
/// and a client that stops reading holds up no other.
#[derive(Default)]
pub struct Onward(Mutex<Option<(Tenant, String, NodeChannel)>>);

impl Onward {
    pub async fn forward(
        &self,
        frontend: &Frontend,
        target: NodeId,
        mut head: Parts,
        body: Body,
    ) -> Response {
        let client: Client = head.extensions.remove().expect("the guard has admitted it");
        let address = frontend.node(target).address;
        let channel = match self.channel(frontend, client.grant.tenant, &address) {
            Ok(channel) => channel,
            Err(error) => return refusal(frontend, &error.to_string()),
        };
        head.extensions.clear();
        head.headers.remove(FORWARD_HEADER);
        head.headers.remove(HOST);
        match channel.oneshot(Request::from_parts(head, tonic::body::Body::new(body))).await {
            Ok(response) => response.map(Body::new),
            Err(error) => {
                // The next channel is made with the CAs of its time.
                *self.0.lock().unwrap() = None;
                let causes = std::iter::successors(error.source(), |cause| cause.source());
                let cause = causes.last().map_or_else(|| error.to_string(), ToString::to_string);
                refusal(frontend, &cause)
            }
        }
    }

    fn channel(
        &self,
        frontend: &Frontend,
        tenant: Tenant,
        address: &str,
    ) -> Result<NodeChannel, lockstep_client::Error> {
        let mut last = self.0.lock().unwrap();
        if let Some((.., channel)) = last.as_ref().filter(|it| it.0 == tenant && it.1 == address) {
            return Ok(channel.clone());
        }
        let trust = frontend.ca.as_ref().map(|ca| Credentials::new(ca, "")).transpose()?;
        let channel = trust.unwrap_or_default().forwarding_channel(address)?;
        *last = Some((tenant, address.into(), channel.clone()));
        Ok(channel)
    }
}
