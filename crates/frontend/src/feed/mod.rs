//! The change feed: every committed transaction, once and in order.
//!
//! A transaction is in the change log of the one partition that ran it. A replica filters its log
//! (`partition.rs`), and a sequencer merges the partitions' pages by position (`merge.rs`). The sequencer asks with
//! its caller's token, so raw entries never leave a replica for a reader of the feed. Partition 0 also speaks for the
//! partitions that have been removed (`retired.rs`).
//!
//! Invariant: no node keeps anything for a reader between two calls. The reader's cursor is all the state, so any
//! sequencer can go on from it, and a slow reader costs nothing.

mod check;
mod cursor;
mod filter;
pub mod json;
mod merge;
mod partition;
mod refill;
mod replicas;
pub mod retired;
mod tags;

use std::{convert::Infallible, sync::Arc};

use axum::{
    Extension, Router,
    body::Body,
    extract::{Request, State},
    http::{
        HeaderMap, StatusCode,
        header::{CONTENT_LENGTH, CONTENT_TYPE},
    },
    response::{IntoResponse, Response},
    routing::post,
};
pub use filter::feed_writes;
use futures::stream;
use lockstep_api::feed_server::SERVICE_NAME;
pub use merge::Merger;
pub use refill::Refill;
pub use replicas::Replicas;
use tonic::{Code, Status};

use crate::{
    Client, Frontend,
    access::guard::Denial,
    codec::wire,
    services::{backup, grpc, http::Params},
    shares::{budget, workers::on_helper},
};

/// JSON can be six times the size of the bytes that it stands for.
const JSON_GROWTH: usize = 6;

pub fn routes(frontend: Arc<Frontend>) -> Router {
    Router::new().route(&format!("/{SERVICE_NAME}/{{method}}"), post(call)).with_state(frontend)
}

async fn call(
    State(frontend): State<Arc<Frontend>>,
    Extension(client): Extension<Client>,
    grpc::Method(method): grpc::Method,
    headers: HeaderMap,
    request: Request,
) -> Response {
    let (frontend, client, headers) = (&frontend, &client, &headers);
    match method.as_str() {
        "ReadFeed" => {
            let read = |encoded| async move {
                let (page, room) =
                    merge::read(frontend, client, headers, wire::message(encoded)?).await?;
                Ok((
                    merge::Page { history: frontend.history.mark_since(client.checked)?, ..page },
                    room,
                ))
            };
            grpc::page(client, request, read).await
        }
        "ReadPartition" => {
            let read = |encoded| async move {
                partition::read(backup::Call::new(frontend, client)?, wire::message(encoded)?).await
            };
            grpc::page(client, request, read).await
        }
        "GetRecord" => {
            let mut branch = None;
            let get = async |encoded| {
                let call = backup::Call::new(frontend, client)?;
                partition::record(call, wire::message(encoded)?, &mut branch).await
            };
            let mut response = grpc::page(client, request, get).await;
            if let Some(mark) = branch {
                let mark = mark.to_string().try_into().expect("a mark is plain text");
                response.headers_mut().insert(lockstep_api::HISTORY_HEADER, mark);
            }
            response
        }
        _ => Status::unimplemented(format!("there is no call {method:?}")).into_http(),
    }
}

/// `GET /v1/changes`.
pub async fn over_http(
    State(frontend): State<Arc<Frontend>>,
    Extension(client): Extension<Client>,
    headers: HeaderMap,
    Params(params): Params<Vec<(String, String)>>,
) -> Result<Response, Denial> {
    let request =
        json::request(params).map_err(|why| Denial::invalid(StatusCode::BAD_REQUEST, why))?;
    let (page, mut room) =
        merge::read(&frontend, &client, &headers, request).await.map_err(denial)?;
    // It may have waited for transactions that came after a revocation.
    crate::access::revocation::check_again(&client.grant)?;
    room.need(JSON_GROWTH * page.bytes())?;
    // The helper holds the room, since it goes on if the caller goes away.
    let (text, mut room) = on_helper(move || (json::page(&page), room)).await;
    let text = text.map_err(|error| denial(Status::unavailable(error.to_string())))?;
    room.keep_only(text.len());
    let headers =
        [(CONTENT_TYPE, "application/json".into()), (CONTENT_LENGTH, text.len().to_string())];
    // As a stream, so that no room is sought for it again.
    let body = stream::iter([Ok::<_, Infallible>(budget::attach(text, room))]);
    Ok((headers, Body::from_stream(body)).into_response())
}

fn denial(status: Status) -> Denial {
    let (http, code) = match status.code() {
        Code::InvalidArgument => (StatusCode::BAD_REQUEST, "invalid"),
        Code::OutOfRange => (StatusCode::GONE, "changes_gone"),
        Code::FailedPrecondition => (StatusCode::PRECONDITION_FAILED, "history_changed"),
        Code::Unimplemented => (StatusCode::MISDIRECTED_REQUEST, "not_a_sequencer"),
        Code::ResourceExhausted => return Denial::no_room(),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "not_serving"),
    };
    Denial { http, grpc: status.code(), code, message: status.message().into() }
}
