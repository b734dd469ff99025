//! Passes a call on to the node that it names, for a caller that can reach only one address.
//!
//! The call goes on unread, with its token and its addressee, and the response comes back with its sender's name. So the
//! other node and the caller make the same checks as they would without this node. Only the cluster's own addresses are
//! dialled, and a call is forwarded at most once.
//!
//! Invariant: whatever this node itself answers to such a call is `UNAVAILABLE`, or *unknown*, unless every node
//! would refuse it. A refusal promises that the call has had no effect, and only the node that counts its attempts can
//! know that.

use std::sync::Mutex;

use axum::{
    body::Body,
    http::{Request, Version, header, request::Parts},
    response::Response,
};
use lockstep_api::{Addressee, FORWARD_HEADER};
use lockstep_client::{Credentials, FORWARDED_WINDOW_BYTES, NodeChannel};
use lockstep_model::{NodeId, Tenant};
use tower::ServiceExt;

use crate::{
    Client, Frontend,
    access::{guard::Denial, subject},
    net::{body, http2::STREAM_WINDOW_BYTES},
};

/// What a forwarded call can have on its way, in both directions.
pub const FORWARDED_BYTES: usize = STREAM_WINDOW_BYTES + FORWARDED_WINDOW_BYTES;
const MAX_SHARED_CHANNELS: usize = 64;

/// The other node that the call is to go on to.
pub fn target(frontend: &Frontend, call: &Parts, wanted: &Addressee) -> Option<NodeId> {
    let may_go_on = call.headers.contains_key(FORWARD_HEADER);
    may_go_on.then(|| wanted.name.parse().ok())?.filter(|&name| name != frontend.me)
}

/// What becomes of this node's own denial of a call that was to go on.
pub fn refusal(frontend: &Frontend, call: &Parts, denial: Denial) -> Denial {
    // An HTTP caller would otherwise repeat its mistake until its time is up.
    if !denial.is_retryable() && !subject::speaks_grpc(call) {
        return denial;
    }
    failure(frontend, &denial.message)
}

fn failure(frontend: &Frontend, why: &str) -> Denial {
    Denial::unknown("disconnected", format!("{} cannot forward the call: {why}", frontend.me))
}

/// The call for its next hop, without the headers that were about the last one.
pub fn onward(call: &Parts, body: Body) -> Request<tonic::body::Body> {
    let mut head = call.clone();
    (head.version, head.extensions) = (Version::HTTP_2, Default::default());
    for name in [header::HOST, header::ORIGIN, header::EXPECT] {
        head.headers.remove(name);
    }
    head.headers.remove(FORWARD_HEADER);
    Request::from_parts(head, tonic::body::Body::new(body))
}

/// Whether the call is over once its response has come, which then takes only a moment to read. Such calls share the
/// node's channels, since HTTP/1 brings hundreds of connections with one small call each.
pub fn is_brief(call: &Parts) -> bool {
    !subject::names_service(call) && call.uri.path() != "/v1/watch"
}

/// The channels that were used last, the newest first. A node charges a connection to one token, so tokens share none.
pub struct Onward {
    channels: Mutex<Vec<(Tenant, String, NodeChannel)>>,
    capacity: usize,
}

impl Onward {
    /// gRPC clients keep a connection for each node, so one channel is enough. A client that stops reading then holds up
    /// no other.
    pub fn of_connection() -> Onward {
        Onward { channels: Mutex::default(), capacity: 1 }
    }

    /// For [brief](is_brief) calls.
    pub fn of_node() -> Onward {
        Onward { channels: Mutex::default(), capacity: MAX_SHARED_CHANNELS }
    }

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
            Err(error) => return failure(frontend, &error.to_string()).reply_to(&head),
        };
        match channel.oneshot(onward(&head, body)).await {
            Ok(response) if is_brief(&head) => {
                let (response, body) = response.into_parts();
                match body::receive_response(body, &client.account).await {
                    Ok(body) => Response::from_parts(response, body),
                    Err(why) => failure(frontend, &Denial::from(why).message).reply_to(&head),
                }
            }
            Ok(response) => response.map(Body::new),
            Err(error) => {
                // The next channel is made with the CAs of its time.
                self.channels.lock().unwrap().retain(|it| it.1 != address);
                let causes = std::iter::successors(error.source(), |cause| cause.source());
                let cause = causes.last().map_or_else(|| error.to_string(), ToString::to_string);
                failure(frontend, &cause).reply_to(&head)
            }
        }
    }

    fn channel(
        &self,
        frontend: &Frontend,
        tenant: Tenant,
        address: &str,
    ) -> Result<NodeChannel, lockstep_client::Error> {
        let mut channels = self.channels.lock().unwrap();
        match channels.iter().position(|it| it.0 == tenant && it.1 == address) {
            Some(at) => channels[..=at].rotate_right(1),
            None => {
                let trust = frontend.ca.as_ref().map(|ca| Credentials::new(ca, "")).transpose()?;
                let channel = trust.unwrap_or_default().forwarding_channel(address)?;
                channels.truncate(self.capacity - 1);
                channels.insert(0, (tenant, address.into(), channel));
            }
        }
        Ok(channels[0].2.clone())
    }
}
