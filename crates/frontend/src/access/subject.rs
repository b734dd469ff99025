//! What a call is about, which decides the guards that it must pass at a node and at the proxy.
//!
//! The two doors, [`call`](crate::net::call) and [`door`](crate::proxy), apply the guards before any route sees the call.
//!
//! Invariant: a path that is not named here gets every guard, so a new route need not remember.

use std::time::Duration;

use axum::{
    http::{Method, StatusCode, header::CONTENT_TYPE, request::Parts},
    response::{IntoResponse, Response},
};
use prost::Message;
use serde::Deserialize;
use tonic::{Code, Status};

use crate::{
    access::guard::{self, Denial},
    codec::convert::DEFAULT_TIMEOUT,
    relay::backlog::Backlog,
};

pub const EXECUTE: &str = "/lockstep.v1.Lockstep/Execute";
pub const GET_STATUS: &str = "/lockstep.v1.Lockstep/GetStatus";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// Whoever runs one knows its id and its timeout, and so judges whether it is late.
    Transactions,
    /// Any other change to the cluster.
    Change,
    /// What the cluster holds, at a point of its history.
    Reading,
    /// The node itself, its own copy, or its recovery. An operator needs these whatever has become of the history.
    Node,
}

impl Subject {
    pub fn of(call: &Parts) -> Subject {
        let mut segments = call.uri.path().split('/').skip(1);
        match (segments.next().unwrap_or_default(), segments.next()) {
            (
                "v1",
                Some("call" | "read" | "update" | "keys" | "modules" | "requests" | "procedures"),
            )
            | ("lockstep.v1.Lockstep", Some("Execute" | "Pipeline")) => Subject::Transactions,
            ("healthz" | "readyz" | "metrics" | "openapi.json" | "", None)
            | ("console" | "lockstep.v1.Recovery" | "lockstep.v1.Backup", Some(_))
            | ("v1", Some("cluster" | "status" | "overview" | "hash"))
            | ("lockstep.v1.Lockstep", Some("Describe" | "GetStatus" | "GetHash"))
            | ("lockstep.v1.Configuration", Some("MeasureSlots" | "PromiseFormat"))
            // Their replies name the replica's own branch.
            | ("lockstep.v1.Feed", Some("ReadPartition" | "GetRecord")) => Subject::Node,
            (standard, _) if standard.starts_with("grpc.") => Subject::Node,
            ("v1", Some("watch"))
            | ("lockstep.v1.Watches", Some("Watch"))
            | ("lockstep.v1.Feed", Some("ReadFeed"))
            | ("lockstep.v1.Tokens", Some("List"))
            | ("lockstep.v1.Configuration", Some("Get" | "GetEncoded" | "LeaseRecording")) => {
                Subject::Reading
            }
            _ if call.method.is_safe() => Subject::Reading,
            _ => Subject::Change,
        }
    }

    /// Whether the call's history mark is checked, and its response has one.
    pub fn follows_history(self) -> bool {
        self != Subject::Node
    }
}

/// Refuses a change that has lain unread until its caller has given up. It could undo what that caller has done since.
/// A node to which a call `goes_on` cannot see how long it has lain here.
pub fn check_lateness(call: &Parts, backlog: &Backlog, goes_on: bool) -> Result<(), Denial> {
    match Subject::of(call) {
        Subject::Change => backlog.check(DEFAULT_TIMEOUT),
        Subject::Transactions if goes_on && !call.method.is_safe() => {
            backlog.check(timeout_in_query(call).unwrap_or(DEFAULT_TIMEOUT))
        }
        _ => Ok(()),
    }
}

/// The timeout that a single transaction names, for a door that must wait before it lets the call in.
pub fn named_timeout(call: &Parts, body: &[u8]) -> Option<Duration> {
    /// One field of a request, so that the rest takes no memory.
    #[derive(Deserialize, Message)]
    struct Timed {
        #[prost(uint32, tag = "4")]
        timeout_ms: u32,
    }
    const GRPC_PREFIX_BYTES: usize = 5;
    let in_body = || {
        let timed = match call.uri.path() {
            EXECUTE => Timed::decode(body.get(GRPC_PREFIX_BYTES..)?).ok()?,
            _ if call.method == Method::POST => serde_json::from_slice(body).ok()?,
            _ => return None,
        };
        Some(Duration::from_millis(timed.timeout_ms.into())).filter(|it| !it.is_zero())
    };
    timeout_in_query(call).or_else(in_body)
}

fn timeout_in_query(call: &Parts) -> Option<Duration> {
    let millis = call.uri.query()?.split('&').find_map(|it| it.strip_prefix("timeout_ms="))?;
    let timeout = Duration::from_millis(millis.parse().ok()?);
    Some(timeout.min(DEFAULT_TIMEOUT)).filter(|it| !it.is_zero())
}

/// Whether the caller reads gRPC's status. To any other, a gRPC error is `200 OK`.
pub fn speaks_grpc(call: &Parts) -> bool {
    let content_type = call.headers.get(CONTENT_TYPE);
    names_service(call)
        && content_type.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc"))
}

/// Makes a gRPC error an HTTP one, unless the caller [speaks gRPC](speaks_grpc). Every response of a route passes this.
pub fn in_callers_protocol(response: Response, is_grpc: bool) -> Response {
    if is_grpc {
        return response;
    }
    let status = Status::from_header_map(response.headers()).filter(|it| it.code() != Code::Ok);
    let Some(status) = status else { return response };
    let message = status.message().to_owned();
    let denial = match status.code() {
        Code::Unauthenticated => Denial::unauthenticated(&message),
        Code::PermissionDenied => guard::denial("forbidden", message),
        Code::InvalidArgument | Code::Unimplemented | Code::OutOfRange => {
            Denial::invalid(StatusCode::BAD_REQUEST, message)
        }
        _ => Denial::unknown("no_answer", message),
    };
    denial.into_response()
}

/// As in `/PACKAGE.SERVICE/METHOD`.
pub fn names_service(call: &Parts) -> bool {
    let first = call.uri.path().strip_prefix('/').and_then(|it| it.split_once('/'));
    first.is_some_and(|(service, _)| service.contains('.'))
}

#[test]
fn a_new_route_gets_every_guard() {
    let head = |method: &str, path: &str| {
        axum::http::Request::builder().method(method).uri(path).body(()).unwrap().into_parts().0
    };
    let long_ago = std::time::Instant::now() - Duration::from_secs(20);
    let backlog = Backlog::new(long_ago, Duration::from_secs(1));
    for path in ["/v1/new", "/lockstep.v1.New/Do", "/lockstep.v1.Configuration/New"] {
        assert!(Subject::of(&head("GET", path)).follows_history());
        assert!(Subject::of(&head("POST", path)).follows_history());
        assert!(check_lateness(&head("POST", path), &backlog, false).is_err());
    }
    assert!(check_lateness(&head("POST", GET_STATUS), &backlog, true).is_ok());
}
