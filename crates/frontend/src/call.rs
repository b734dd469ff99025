//! One call, from its headers to the last byte of its response.
//!
//! A call is admitted as soon as its headers have arrived, before a task is started for it or any of
//! its body is read. From then on it holds a reservation of its tenant's memory. A refused call
//! holds one too, since its response may lie unread and its body must be discarded.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use axum::{
    body::{Body, HttpBody},
    http::{HeaderValue, Request, StatusCode, header, request::Parts},
    response::Response,
};
use lockstep_api::MAX_MESSAGE_BYTES;
use tower::ServiceExt;

use crate::{
    Client,
    body::{self, Chunks, Unreceived},
    budget::{LARGE_BYTES, PoolAccount, Purpose, Reservation, SMALL_BYTES},
    connection::{Connection, SEND_BUFFER_BYTES, STREAM_WINDOW_BYTES, Site},
    guard::{self, Denial},
    http,
    tenants::Tenancy,
};

/// A call's task, its state in HTTP/2, and a small answer.
const CALL_BYTES: usize = 12 << 10;
/// What one header takes in memory beside its name and value.
const HEADER_OVERHEAD_BYTES: usize = 128;
/// A stream may stop reading, and its receive window then fills. It may also have one message that
/// is not large on the way in, and unsent answers on the way out.
const STREAM_BYTES: usize = STREAM_WINDOW_BYTES + LARGE_BYTES + 2 * SEND_BUFFER_BYTES;

/// What a call holds until its response has been sent.
pub struct Call {
    connection: Arc<Connection>,
    tenancy: Arc<Tenancy>,
    reservation: Reservation,
}

/// How a call's body is read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// All of the body is received before the call is routed.
    Http,
    /// The handler receives one gRPC message.
    Unary,
    /// The handler reads for as long as it likes.
    Stream,
}

impl Kind {
    fn of(path: &str) -> Kind {
        match path {
            "/lockstep.v1.Lockstep/Pipeline" => Kind::Stream,
            _ if path.starts_with("/grpc.") => Kind::Stream,
            _ if path.starts_with("/lockstep.v1.") => Kind::Unary,
            _ => Kind::Http,
        }
    }
}

/// Admits or refuses the call at once, and returns the rest of the work.
pub fn start(
    connection: Arc<Connection>,
    request: Request<Body>,
    encrypted: bool,
) -> impl Future<Output = Response> + Send + use<> {
    let (mut head, body) = request.into_parts();
    let frontend = &connection.site.frontend;
    let was_stranger = connection.is_stranger();
    let (client, mut verdict) = match guard::admit(frontend, &head, encrypted) {
        Ok(grant) => (grant.map(|grant| connection.client(grant)), Ok(())),
        Err(denial) => (None, Err(denial)),
    };
    let tenancy = client.as_ref().map_or(&frontend.tenants.strangers, |it| &it.tenancy).clone();
    let mut reservation = tenancy.memory.charge(CALL_BYTES + header_bytes(&head));
    if let Some(client) = &client {
        verdict = admit(&connection, client, &head, &mut reservation);
    }
    connection.call_opened(&tenancy.memory);
    let must_move = was_stranger && connection.has_own_worker();
    let call = Call { connection, tenancy, reservation };

    // Nothing that a stranger sends is worth the memory, or the time to discard it.
    let body = if client.is_some() { body } else { Body::empty() };
    if let Some(client) = client {
        head.extensions.insert(client);
    }
    async move {
        if must_move {
            // HTTP/1 runs a call inside its connection, which can move only between two turns.
            tokio::task::yield_now().await;
        }
        // Boxed, because a task keeps the size of its largest state even if the call is refused.
        let response = match verdict {
            Ok(()) => Box::pin(call.route(head, body)).await,
            Err(denial) => call.refuse(denial, &head, call.chunks(body)),
        };
        call.send(response)
    }
}

fn admit(
    connection: &Connection,
    client: &Client,
    head: &Parts,
    reservation: &mut Reservation,
) -> Result<(), Denial> {
    let (site, memory) = (&connection.site, &client.tenancy.memory);
    if !connection.settle(&client.tenancy) {
        return Err(no_room(site));
    }
    guard::authorize(&site.frontend, &client.grant, head)?;
    let stream_bytes = if Kind::of(head.uri.path()) == Kind::Stream { STREAM_BYTES } else { 0 };
    if memory.room(Purpose::Small).is_none_or(|room| room < stream_bytes) {
        return Err(no_room(site));
    }
    reservation.resize(reservation.amount() + stream_bytes);
    Ok(())
}

/// Room for an encoded response, unless the call's own reservation covers it.
pub fn reserve_response(memory: &Arc<PoolAccount>, length: usize) -> Option<Reservation> {
    if length <= 2 * SMALL_BYTES {
        Some(memory.charge(0))
    } else {
        memory.reserve(Purpose::Small, length)
    }
}

fn no_room(site: &Site) -> Denial {
    site.frontend.tenants.refusals.fetch_add(1, Relaxed);
    Denial::no_room()
}

/// The key or the id in a path is copied a few times on its way to the core.
fn header_bytes(head: &Parts) -> usize {
    let headers = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
    let target_bytes = head.uri.path_and_query().map_or(0, |target| target.as_str().len());
    headers.sum::<usize>() + head.headers.len() * HEADER_OVERHEAD_BYTES + 3 * target_bytes
}

impl Call {
    fn chunks(&self, body: Body) -> Option<Chunks> {
        (!body.is_end_stream()).then(|| Chunks::within(self.connection.site.limits.body_time, body))
    }

    async fn route(&self, head: Parts, body: Body) -> Response {
        let (site, path) = (&self.connection.site, head.uri.path());
        let is_endless = path.ends_with("/Pipeline") || path.starts_with("/grpc.reflection.");
        let body = match Kind::of(path) {
            Kind::Stream if is_endless => body,
            Kind::Stream | Kind::Unary => {
                self.chunks(body).map_or_else(Body::empty, |it| Body::from_stream(it.stream))
            }
            Kind::Http => match self.chunks(body) {
                None => Body::empty(),
                Some(mut chunks) => match body::receive(&mut chunks, &self.tenancy.memory).await {
                    Ok(bytes) => Body::from(bytes),
                    Err(why) => return self.refuse(self.explain(why), &head, Some(chunks)),
                },
            },
        };
        let Ok(response) = site.router.clone().oneshot(Request::from_parts(head, body)).await;
        response
    }

    fn explain(&self, unreceived: Unreceived) -> Denial {
        match unreceived {
            Unreceived::NoRoom => no_room(&self.connection.site),
            Unreceived::TooLarge => Denial::invalid(
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("the body is too large: send at most {MAX_MESSAGE_BYTES} bytes"),
            ),
            Unreceived::Broken(error) => {
                Denial::invalid(StatusCode::BAD_REQUEST, error.to_string())
            }
        }
    }

    /// Answers at once, and discards the rest of the body meanwhile.
    fn refuse(&self, denial: Denial, head: &Parts, rest: Option<Chunks>) -> Response {
        if let Some(rest) = rest {
            self.connection.call_opened(&self.tenancy.memory);
            let discarding = Call {
                connection: self.connection.clone(),
                tenancy: self.tenancy.clone(),
                reservation: self.tenancy.memory.charge(CALL_BYTES / 4),
            };
            tokio::spawn(async move {
                body::discard(rest.stream).await;
                drop(discarding);
            });
        }
        denial.reply_to(head)
    }

    /// Reserves room for the response. If there is none, the caller learns only that its request may
    /// have run. A response of unknown length is gRPC, whose messages are charged one by one.
    fn send(mut self, mut response: Response) -> Response {
        let length = response.body().size_hint().exact().unwrap_or(0) as usize;
        match reserve_response(&self.tenancy.memory, length) {
            Some(more) => self.reservation.absorb(more),
            None => response = http::unknown(),
        }
        // A page from elsewhere could otherwise frame the console, and have its buttons clicked.
        response.headers_mut().insert(header::X_FRAME_OPTIONS, HeaderValue::from_static("DENY"));
        response.map(|body| body::holding(body, self))
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.connection.call_closed();
    }
}
