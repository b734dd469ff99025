//! The calls that the proxy passes on to a node.

use std::sync::Arc;

use axum::{body::Body, extract::State, http::request::Parts, response::Response};
use lockstep_api::{ATTEMPT_HEADER, Addressee};
use lockstep_client::Guards;
use tonic::{Code, Status};

use super::{Proxy, caller::Caller, door};
use crate::{
    access::{
        guard::Denial,
        subject::{self, Subject},
    },
    net::{
        body::{self, Unreceived},
        call, forwarding,
    },
};

pub async fn pass_on(
    State(proxy): State<Arc<Proxy>>,
    caller: Caller,
    call: Parts,
    body: Body,
) -> Response {
    let (subject, is_grpc) = (Subject::of(&call), subject::speaks_grpc(&call));
    let go_on = async {
        subject::check_lateness(&call, &caller.backlog, true)?;
        let guards = Guards {
            follows_history: subject.follows_history(),
            // A gRPC caller has its ticket from the node.
            needs_attempt: subject == Subject::Change && !is_grpc,
        };
        let name = call.extensions.get::<Addressee>().map_or("", |it| &it.name);
        let sent = proxy.client.pass_on(name, forwarding::onward(&call, body), guards).await;
        let (mut head, body) = sent.map_err(|status| failure(&call, status))?.into_parts();
        head.headers.remove(ATTEMPT_HEADER);
        let body = match call::is_stream(call.uri.path()) {
            true => Ok(Body::new(body)),
            false => body::receive_response(body, &proxy.memory).await,
        };
        let body = body.map_err(|why| match why {
            Unreceived::Broken(error) => failure(&call, Status::unavailable(error.to_string())),
            _ => unless_changed(&call, door::no_room()),
        })?;
        Ok(Response::from_parts(head, body))
    };
    go_on.await.unwrap_or_else(|denial: Denial| denial.reply_to(&call))
}

fn failure(call: &Parts, status: Status) -> Denial {
    match status.code() {
        Code::Unavailable => unless_changed(call, door::denial(status)),
        _ => door::denial(status),
    }
}

/// For a call that may have reached its node.
fn unless_changed(call: &Parts, denial: Denial) -> Denial {
    if call.method.is_safe() || Subject::of(call) == Subject::Reading {
        return denial;
    }
    Denial::unknown("disconnected", format!("the call may have had its effect: {}", denial.message))
}
