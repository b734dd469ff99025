//! Watches, over gRPC and as server-sent events.
//!
//! A replica hands a call's requests to its core, which writes the updates (`local.rs`). A sequencer has no rows, so it
//! relays the watches to the replicas as a client does, with its caller's token (`relay.rs`). Its core takes no part.
//!
//! A call reads requests only while its caller reads updates. Before each message it checks that the token is in force,
//! and that no [branch](crate::relay::history) has begun. Each message with updates gets a history mark.

pub mod json;
pub mod local;
pub mod relay;

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    Router,
    body::Body,
    extract::{FromRequestParts, Request},
    http::{
        HeaderMap, HeaderName, StatusCode,
        header::{CACHE_CONTROL, CONTENT_TYPE},
    },
    response::{IntoResponse, Response},
    routing::{get, post},
};
use bytes::{BufMut, Bytes};
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use lockstep_api::{self as api, WatchRequest, watch_request::Action};
use lockstep_model::{Blob, watch::Request as Change};
use prost::Message;
use tokio::time::{Interval, MissedTickBehavior, interval};
use tonic::Status;

use crate::{
    History,
    access::{guard::Denial, revocation},
    codec::wire,
    net::framing::{self, Messages},
    services::http::{Caller, Params},
    shares::budget::{self, LARGE_BYTES, PoolAccount, Purpose},
};

pub const GRPC_PATH: &str = "/lockstep.v1.Watches/Watch";
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// A sequencer that is out of touch for so many heartbeats sends its callers elsewhere.
const MAX_HEARTBEATS_OUT_OF_TOUCH: u32 = 8;
/// Requests handed over at once, after which other calls get their turn.
const BATCH_REQUESTS: usize = 256;

pub fn routes<W, S>() -> Router<S>
where
    W: Watcher + FromRequestParts<S>,
    S: Clone + Send + Sync + 'static,
{
    Router::new()
        .route(GRPC_PATH, post(over_grpc::<W>))
        .route("/v1/watch", get(over_get::<W>).post(over_post::<W>))
}

/// A caller, as a node or the [proxy](crate::proxy) knows it.
pub trait Watcher: Send + Sync + 'static {
    fn account(&self) -> &Arc<PoolAccount>;
    /// Called once, as the call opens.
    fn source(&mut self, headers: &HeaderMap) -> Source;
    /// Whether the next message may be sent.
    fn check(&self) -> Result<(), Denial>;
    /// Whether it would hear of a move or a replacement.
    fn is_in_touch(&self) -> bool;
}

impl Watcher for Caller {
    fn account(&self) -> &Arc<PoolAccount> {
        &self.client.account
    }

    fn source(&mut self, headers: &HeaderMap) -> Source {
        let Caller { frontend, client } = self;
        client.checked.get_or_insert_with(|| frontend.history.branchings());
        match frontend.is_sequencer() {
            true => Source::Relayed(relay::watches(frontend, client, headers)),
            false => Source::Local(local::Stream::open(frontend, client), frontend.history.clone()),
        }
    }

    fn check(&self) -> Result<(), Denial> {
        revocation::check_again(&self.client.grant)?;
        self.frontend.history.check_unbranched(self.client.checked)?;
        match revocation::is_out_of_touch(&self.frontend) {
            true => Err(Denial::waiting(revocation::OUT_OF_TOUCH)),
            false => Ok(()),
        }
    }

    fn is_in_touch(&self) -> bool {
        self.frontend.time().serving
    }
}

pub enum Source {
    Local(local::Stream, Arc<History>),
    Relayed(lockstep_client::Watches),
}

struct Call<W> {
    watcher: W,
    source: Source,
    /// Until the caller has finished sending, and the rest of the message in hand.
    input: Option<BoxStream<'static, Result<Bytes, Status>>>,
    undecoded: Bytes,
    heartbeats: Interval,
    heartbeats_out_of_touch: u32,
}

impl<W: Watcher> Call<W> {
    /// Turns encoded `WatchRequests` into encoded `WatchUpdates` and their marks, until the first error.
    fn run(
        mut watcher: W,
        headers: &HeaderMap,
        input: BoxStream<'static, Result<Bytes, Status>>,
    ) -> impl Stream<Item = Result<(Bytes, String), Status>> + Send + use<W> {
        let source = watcher.source(headers);
        let mut heartbeats = interval(HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (input, undecoded) = (Some(input), Bytes::new());
        let call =
            Call { watcher, source, input, undecoded, heartbeats, heartbeats_out_of_touch: 0 };
        stream::try_unfold(call, |mut call| async move {
            let updates = call.next().await?;
            let mark = if updates.is_empty() { String::new() } else { call.source.mark() };
            call.watcher.check()?;
            Ok(Some(((updates, mark), call)))
        })
    }

    async fn next(&mut self) -> Result<Bytes, Status> {
        loop {
            let is_relayed = matches!(self.source, Source::Relayed(_));
            let input = self.input.as_mut().filter(|_| self.undecoded.is_empty());
            tokio::select! {
                updates = self.source.next(self.watcher.account()) => return updates,
                _ = self.heartbeats.tick(), if is_relayed => return self.heartbeat(),
                Some(message) = async { Some(input?.next().await) } => match message {
                    Some(message) => self.undecoded = message?,
                    None => self.input = None,
                },
                () = self.source.room(), if !self.undecoded.is_empty() => {
                    self.source.take(next_batch(&mut self.undecoded)?);
                }
            }
        }
    }

    fn heartbeat(&mut self) -> Result<Bytes, Status> {
        let is_in_touch = self.watcher.is_in_touch();
        self.heartbeats_out_of_touch =
            if is_in_touch { 0 } else { self.heartbeats_out_of_touch + 1 };
        if self.heartbeats_out_of_touch > MAX_HEARTBEATS_OUT_OF_TOUCH {
            return Err(Denial::waiting("it is out of touch with the epoch log").into());
        }
        Ok(Bytes::new())
    }
}

fn next_batch(undecoded: &mut Bytes) -> Result<Vec<Change>, Status> {
    let mut batch = Vec::new();
    while batch.len() < BATCH_REQUESTS
        && let Some(encoded) = wire::next_request(undecoded)?
    {
        batch.push(match wire::message(encoded)? {
            WatchRequest { id, action: Some(Action::Prefix(it)) } => {
                Change::Add(id, Blob::from(&*it))
            }
            WatchRequest { id, action: Some(Action::Cancel(true)) } => Change::Cancel(id),
            _ => return Err(Status::invalid_argument("give a `prefix`, or `cancel` as true")),
        });
    }
    Ok(batch)
}

impl Source {
    async fn next(&self, account: &Arc<PoolAccount>) -> Result<Bytes, Status> {
        match self {
            Source::Local(stream, _) => stream.next().await,
            Source::Relayed(watches) => {
                let updates = watches.next_encoded().await;
                // It takes the place of what the hub had reserved.
                let reservation = account.charge(updates.len());
                Ok(budget::attach(updates, reservation))
            }
        }
    }

    /// It is no earlier than any update that has been given.
    fn mark(&self) -> String {
        match self {
            Source::Local(_, history) => history.mark(),
            Source::Relayed(watches) => watches.history_mark(),
        }
    }

    async fn room(&self) {
        match self {
            Source::Local(stream, _) => stream.room().await,
            Source::Relayed(_) => tokio::task::yield_now().await,
        }
    }

    fn take(&self, batch: Vec<Change>) {
        match self {
            Source::Local(stream, _) => stream.take(batch),
            Source::Relayed(watches) => batch.into_iter().for_each(|change| match change {
                Change::Add(id, prefix) => watches.add(id, &*prefix),
                Change::Cancel(id) => watches.cancel(id),
                _ => unreachable!("a caller only adds and cancels"),
            }),
        }
    }
}

async fn over_grpc<W: Watcher>(watcher: W, request: Request) -> Response {
    let ((head, body), memory) = (request.into_parts(), watcher.account().clone());
    let input = Messages::of_pipeline(body.into_data_stream(), memory.clone(), LARGE_BYTES)
        .map_err(Status::from);
    let frames =
        Call::run(watcher, &head.headers, input.boxed()).map_ok(move |(updates, history)| {
            // Two encoded messages in a row are one, with the fields of both.
            let rest = api::WatchUpdates { history, ..Default::default() };
            let length = updates.len() + rest.encoded_len();
            let mut frame = Vec::with_capacity(framing::HEADER_BYTES + length);
            frame.put_u8(0);
            frame.put_u32(length as u32);
            frame.extend_from_slice(&updates);
            rest.encode_raw(&mut frame);
            let reservation = memory.charge(frame.len());
            budget::attach(frame, reservation)
        });
    framing::respond(frames.boxed())
}

/// `GET /v1/watch`.
async fn over_get<W: Watcher>(
    watcher: W,
    headers: HeaderMap,
    Params(params): Params<Vec<(String, String)>>,
) -> Result<Response, Denial> {
    send_events(watcher, &headers, json::prefixes_in_query(params))
}

/// `POST /v1/watch`.
async fn over_post<W: Watcher>(
    watcher: W,
    headers: HeaderMap,
    Params(params): Params<Vec<(String, String)>>,
    body: Bytes,
) -> Result<Response, Denial> {
    let prefixes = match params.is_empty() {
        true => json::prefixes_in_body(&body),
        false => Err("a POST takes no parameter: give all the prefixes in its body".into()),
    };
    send_events(watcher, &headers, prefixes)
}

fn send_events(
    watcher: impl Watcher,
    headers: &HeaderMap,
    prefixes: Result<Vec<Bytes>, String>,
) -> Result<Response, Denial> {
    let prefixes = prefixes.map_err(|why| Denial::invalid(StatusCode::BAD_REQUEST, why))?;
    let add = |(prefix, id): (&Bytes, _)| WatchRequest {
        id,
        action: Some(Action::Prefix(prefix.clone())),
    };
    let requests = api::WatchRequests { requests: prefixes.iter().zip(0..).map(add).collect() };
    let (requests, memory) = (Bytes::from(requests.encode_to_vec()), watcher.account().clone());
    let held_bytes = 2 * requests.len() + prefixes.len() * size_of::<Bytes>();
    let held = memory.reserve(Purpose::of(held_bytes), held_bytes).ok_or_else(Denial::no_room)?;

    let updates = Call::run(watcher, headers, stream::iter([Ok(requests)]).boxed());
    let start = (updates.boxed(), json::Events::of(prefixes), memory, held);
    let events = stream::unfold(start, |(mut updates, mut events, memory, held)| async move {
        let encoded = if events.are_over() { return None } else { updates.next().await? };
        let text = encoded.and_then(|(encoded, mark)| {
            let most = json::GROWTH * encoded.len();
            let mut room = memory.reserve(Purpose::of(most), most).ok_or_else(Denial::no_room)?;
            let text = events.tell(wire::message::<api::WatchUpdates>(encoded)?.updates, &mark);
            room.resize(text.len());
            Ok(budget::attach(text, room))
        });
        let text = text.unwrap_or_else(|status| events.fail(&status).into());
        Some((Ok::<_, Infallible>(text), (updates, events, memory, held)))
    });
    let headers = [
        (CONTENT_TYPE, "text/event-stream"),
        (CACHE_CONTROL, "no-store"),
        // Without it, nginx holds the events back until a buffer is full.
        (HeaderName::from_static("x-accel-buffering"), "no"),
    ];
    Ok((headers, Body::from_stream(events)).into_response())
}
