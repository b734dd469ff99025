//! What every call to the proxy passes, and where it goes from there.
//!
//! This is the proxy's one door. Like [a node's](crate::net::call), it checks whom a call is for, its caller, its attempt,
//! its spelling, its share of memory and its history mark, for every route and as far as its [`Subject`] says.

use std::{
    io,
    net::IpAddr,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::{Body, HttpBody},
    extract::{DefaultBodyLimit, Request, State},
    http::{
        HeaderValue, StatusCode, Version,
        header::{AUTHORIZATION, CONNECTION},
        request::Parts,
    },
    response::Response,
    routing::get,
};
use bytes::Bytes;
use futures::future::poll_immediate;
use lockstep_api::{self as api, ATTEMPT_HEADER, Addressee, NODE_HEADER};
use lockstep_model::Epoch;
use lockstep_platform::address;
use tokio::{net::TcpStream, time::timeout};
use tonic::{Code, Status};
use tower::ServiceExt;

use super::{Proxy, caller::Caller, grpc, onward, places::Place};
use crate::{
    access::{
        guard::{self, Denial},
        headers, spelling,
        subject::{self, Subject},
    },
    codec::{convert::DEFAULT_TIMEOUT, json},
    net::{
        body::{self, Chunks, Unreceived},
        call::{self, STREAM_BYTES},
        connection::Limits,
    },
    relay::{backlog::Backlog, history},
    services::http::{self, NoParams, Params, Reply},
    shares::budget::{Purpose, Reservation},
};

const MAX_KNOWN_IDENTITIES: usize = 16;
const HEALTH_PATH: &str = "/healthz";

pub fn routes(proxy: Arc<Proxy>) -> Router {
    http::transactions::<Caller, _>()
        .route("/v1/cluster", get(cluster))
        .route(HEALTH_PATH, get(health))
        .merge(grpc::routes())
        .merge(crate::watch::routes::<Caller, _>())
        .method_not_allowed_fallback(|method, uri| {
            http::no_route(StatusCode::METHOD_NOT_ALLOWED, method, uri)
        })
        .fallback(onward::pass_on)
        .layer(DefaultBodyLimit::max(api::MAX_MESSAGE_BYTES))
        .with_state(proxy)
}

/// A caller's connection.
pub struct Link {
    pub proxy: Arc<Proxy>,
    router: Router,
    pub backlog: Arc<Backlog>,
    place: Option<Place>,
    /// Why no call on it is served, beside the want of a place.
    objection: Option<String>,
}

impl Link {
    pub fn new(
        proxy: Arc<Proxy>,
        router: Router,
        stream: &TcpStream,
        backlog: Arc<Backlog>,
        place: Option<Place>,
    ) -> Arc<Link> {
        let (place, objection) = match check_caller(&proxy, stream) {
            Ok(()) => (place, None),
            Err(error) if error.kind() == io::ErrorKind::OutOfMemory => (None, None),
            // It is closed like one that finds no place, so that it keeps none from those who may call.
            Err(error) => (None, Some(error.to_string())),
        };
        Arc::new(Link { proxy, router, backlog, place, objection })
    }

    pub fn is_turned_away(&self) -> bool {
        self.place.is_none()
    }
}

/// A proxy without a token has nothing that a local user lacks.
fn check_caller(proxy: &Proxy, stream: &TcpStream) -> io::Result<()> {
    let (near, far) = (stream.local_addr()?, stream.peer_addr()?);
    if !far.ip().is_loopback() {
        return Err(io::Error::other("the proxy serves only its own machine"));
    }
    proxy.client.credentials().authorization().map_or(Ok(()), |_| proxy.users.check(near, far))
}

/// What the door has found out about a call, and owes its response.
#[derive(Default)]
struct Passage {
    is_for_others: bool,
    attempt: Option<HeaderValue>,
    held: Option<Reservation>,
}

pub fn enter(link: Arc<Link>, request: Request) -> impl Future<Output = Response> + Send + use<> {
    let (mut head, body) = request.into_parts();
    let backlog = match call::is_stream(head.uri.path()) {
        true => Backlog::within(link.backlog.clone()),
        false => link.backlog.as_of_now(),
    };
    async move {
        let wanted = head.headers.get(NODE_HEADER).map(|it| Addressee::parse(it.as_bytes()));
        let is_grpc = subject::speaks_grpc(&head);
        let (is_http1, mut passage) = (head.version < Version::HTTP_2, Passage::default());
        let response = match admit(&link, &mut head, wanted.as_ref(), &mut passage).await {
            Ok(()) => Box::pin(route(&link, backlog, head, body)).await,
            Err(denial) => {
                // So that its sender can finish, and sees the refusal.
                let rest = Chunks::within(Limits::default().body_time, body).stream;
                match link.is_turned_away() && is_http1 {
                    true => body::discard(rest).await,
                    false => drop(tokio::spawn(body::discard(rest))),
                }
                denial.reply_to(&head)
            }
        };
        let response = subject::in_callers_protocol(response, is_grpc);
        let mut response = call::hold(response, &link.proxy.memory, passage.held);
        let headers = response.headers_mut();
        if is_http1 && link.is_turned_away() {
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        }
        if let Some(attempt) = passage.attempt {
            headers.insert(ATTEMPT_HEADER, attempt);
        }
        // Its description gives its own address for every node, so it answers to all their names.
        if let Some(wanted) = wanted {
            let me = if passage.is_for_others { Addressee::new("", "proxy") } else { wanted };
            headers.insert(NODE_HEADER, me.to_string().try_into().expect("it is printable"));
        }
        response
    }
}

async fn admit(
    link: &Link,
    head: &mut Parts,
    wanted: Option<&Addressee>,
    passage: &mut Passage,
) -> Result<(), Denial> {
    let proxy = &link.proxy;
    if let Some(why) = &link.objection {
        return Err(guard::denial("forbidden", why));
    }
    if let Some(wanted) = wanted {
        passage.is_for_others = !answers_to(proxy, &wanted.cluster).await;
        if passage.is_for_others {
            return Err(Denial::for_another_node());
        }
        head.extensions.insert(wanted.clone());
    }
    // A gRPC caller has its tickets from the nodes.
    if !subject::speaks_grpc(head) {
        passage.attempt = proxy.attempts.take_from(&head.headers)?;
        head.headers.remove(ATTEMPT_HEADER);
    }
    check(proxy, head)?;
    // A proxy that is full is not broken, and must not be restarted for it.
    if head.uri.path() != HEALTH_PATH {
        let bytes =
            call::own_bytes(head) + usize::from(call::is_stream(head.uri.path())) * STREAM_BYTES;
        let held = link.place.as_ref().and_then(|_| proxy.memory.reserve(Purpose::Small, bytes));
        passage.held = Some(held.ok_or_else(no_room)?);
    }
    Ok(())
}

/// The identity of a caller that has outlived its last proxy can differ from this one's, and yet be of the same cluster.
async fn answers_to(proxy: &Proxy, identity: &str) -> bool {
    let own = proxy.client.identity();
    if identity == own {
        return true;
    }
    let pair = (identity.to_owned(), own);
    if proxy.known_identities.lock().unwrap().contains(&pair) {
        return true;
    }
    let is_known = proxy.client.answers_to(identity).await;
    if is_known {
        let mut known = proxy.known_identities.lock().unwrap();
        known.truncate(MAX_KNOWN_IDENTITIES - 1);
        known.insert(0, pair);
    }
    is_known
}

async fn route(link: &Link, backlog: Arc<Backlog>, mut head: Parts, mut body: Body) -> Response {
    let proxy = &link.proxy;
    if !subject::names_service(&head) && !body.is_end_stream() {
        body = match receive(proxy, &head, body).await {
            Ok(whole) if whole.is_empty() => Body::empty(),
            Ok(whole) => whole.into(),
            Err(denial) => return denial.reply_to(&head),
        };
    }
    let (follows_history, began) = (Subject::of(&head).follows_history(), Instant::now());
    let checked =
        if follows_history { check_mark(proxy, &head, &mut body).await } else { Ok(None) };
    let seen = match checked {
        Ok(seen) => seen,
        Err(denial) => return call::deny_for_history(&head, denial),
    };
    let waited = if call::is_stream(head.uri.path()) { Duration::ZERO } else { began.elapsed() };
    head.extensions.insert(Caller { proxy: proxy.clone(), backlog, seen, waited });
    let Ok(mut response) = link.router.clone().oneshot(Request::from_parts(head, body)).await;
    if follows_history && !history::has_grpc_error(&response) {
        history::tell(&mut response, proxy.client.history_mark());
        let log_time_ms = proxy.client.log_time_ms().unwrap_or(0);
        response.headers_mut().entry(http::LOG_TIME_HEADER).or_insert(log_time_ms.into());
    }
    response
}

/// Gives the epoch of the mark that the call presents, which the proxy then depends on too.
async fn check_mark(proxy: &Proxy, call: &Parts, body: &mut Body) -> Result<Option<Epoch>, Denial> {
    let Some(mark) = history::presented(&call.headers)? else { return Ok(None) };
    let text = mark.to_string();
    let mut checking = pin!(proxy.client.check_mark(&text));
    // Few marks need a sequencer, so few bodies are read twice.
    let checked = match poll_immediate(&mut checking).await {
        Some(checked) => checked,
        None => {
            let patience = peek_timeout(proxy, call, body).await?;
            let unchecked = |_| Err(Status::unavailable("no sequencer has checked the mark"));
            timeout(patience, checking).await.unwrap_or_else(unchecked)
        }
    };
    checked.map_err(denial)?;
    Ok(Some(mark.epoch))
}

async fn peek_timeout(proxy: &Proxy, call: &Parts, body: &mut Body) -> Result<Duration, Denial> {
    if Subject::of(call) != Subject::Transactions || call::is_stream(call.uri.path()) {
        return Ok(DEFAULT_TIMEOUT);
    }
    let whole = receive(proxy, call, std::mem::take(body)).await?;
    let named = subject::named_timeout(call, &whole);
    *body = whole.into();
    Ok(named.unwrap_or(DEFAULT_TIMEOUT))
}

fn check(proxy: &Proxy, call: &Parts) -> Result<(), Denial> {
    guard::same_origin(call)?;
    // Against DNS rebinding, and against `0.0.0.0`, to which browsers do not say where a request comes from.
    let is_loopback = |host: &str| {
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
    };
    if !guard::authority(call).map(address::host_of).is_none_or(is_loopback) {
        let message = "the proxy answers only to `localhost` and loopback addresses";
        return Err(guard::denial("foreign_origin", message));
    }
    // Its sender expects that token's rights, which may be fewer.
    if let Some(own) = proxy.client.credentials().authorization()
        && call.headers.contains_key(AUTHORIZATION)
        && guard::bearer(&call.headers) != own.strip_prefix(b"Bearer ")
    {
        return Err(guard::denial(
            "forbidden",
            "the proxy uses its own token: leave `authorization` out",
        ));
    }
    spelling::check(call)?;
    headers::check(call)
}

async fn receive(proxy: &Proxy, call: &Parts, body: Body) -> Result<Bytes, Denial> {
    let mut chunks = Chunks::within(Limits::default().body_time, body);
    match body::receive(&mut chunks, &proxy.memory).await {
        Ok(bytes) if bytes.is_empty() => Ok(bytes),
        Ok(bytes) => headers::check_body_is_read(call).map(|()| bytes),
        Err(why) => {
            tokio::spawn(body::discard(chunks.stream));
            Err(if matches!(why, Unreceived::NoRoom) { no_room() } else { why.into() })
        }
    }
}

/// The cluster, with the address at which the call has reached the proxy in place of every node's.
pub fn describe(proxy: &Proxy, call: &Parts) -> api::Cluster {
    let mut cluster = proxy.client.describe();
    for node in &mut cluster.nodes {
        node.address = guard::authority(call).unwrap_or_default().into();
    }
    cluster
}

async fn cluster(State(proxy): State<Arc<Proxy>>, _: Params<NoParams>, call: Parts) -> Reply {
    let ticket = Some(proxy.attempts.new_ticket());
    Reply(StatusCode::OK, json::cluster(&describe(&proxy, &call), "", ticket))
}

async fn health(State(proxy): State<Arc<Proxy>>) -> (StatusCode, &'static str) {
    match proxy.client.is_served() {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "no sequencer takes this proxy's requests\n"),
    }
}

pub fn no_room() -> Denial {
    let message = "the proxy has too many callers, or too much in flight: try again later".into();
    Denial { message, ..Denial::no_room() }
}

/// For a call that has gone no further than the client.
pub fn denial(status: Status) -> Denial {
    match status.code() {
        Code::FailedPrecondition => Denial {
            http: StatusCode::PRECONDITION_FAILED,
            grpc: Code::FailedPrecondition,
            ..guard::denial("history_changed", status.message())
        },
        Code::Unauthenticated => Denial::unauthenticated(status.message()),
        _ => Denial {
            message: format!("the proxy cannot reach the cluster: {}", status.message()),
            ..Denial::waiting("")
        },
    }
}
