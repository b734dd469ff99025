//! One call, from its headers to the last byte of its response.
//!
//! A call is admitted as soon as its headers have arrived, before a task is started for it or any of
//! its body is read. From then on it holds a reservation of its tenant's memory. A refused call
//! drops its headers at once. It still takes a little memory, since its response may lie unread and
//! its body must be discarded. Its connection has paid for a few such calls. Further ones need room,
//! and the connection is closed if there is none.
//!
//! This is the node's one door. It checks whom a call is for, its token, its attempt, its spelling, its lateness and its
//! history mark, for every route and as far as its [`Subject`] says. No route checks those for itself.
//!
//! Invariant: no call holds memory for which room has not been found.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use axum::{
    body::{Body, HttpBody},
    http::{HeaderValue, Request, StatusCode, Version, header, request::Parts},
    response::Response,
};
use bytes::Bytes;
use lockstep_api::{ATTEMPT_HEADER, Addressee, METERED_HEADER, NODE_HEADER};
use lockstep_model::NodeId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tower::ServiceExt;

use crate::{
    Client,
    access::{
        guard::{self, Denial, Errand},
        headers, revocation, spelling,
        subject::{self, EXECUTE, GET_STATUS, Subject},
    },
    codec::quoting,
    net::{
        body::{self, Chunks, Unreceived},
        connection::{Connection, Site},
        forwarding::{self, FORWARDED_BYTES},
        framing,
        http2::{SEND_BUFFER_BYTES, STREAM_WINDOW_BYTES},
        inlet::InletHandle,
    },
    relay::history,
    services::http,
    shares::{
        budget::{self, LARGE_BYTES, PoolAccount, Purpose, Reservation, SMALL_BYTES},
        tenants::Tenancy,
    },
};

const PIPELINE: &str = "/lockstep.v1.Lockstep/Pipeline";

/// A call's task, its state in HTTP/2, and a small answer.
const CALL_BYTES: usize = 12 << 10;
/// What one header takes in memory beside its name and value.
const HEADER_OVERHEAD_BYTES: usize = 128;
/// A connection has paid for a few calls whose headers take no more than this.
const PREPAID_HEADER_BYTES: usize = 4 << 10;
const UNSENT_BYTES: usize = 2 * SEND_BUFFER_BYTES;
/// A stream may stop reading, and its receive window then fills. It may also have one message that
/// is not large on the way in, and unsent answers on the way out.
pub const STREAM_BYTES: usize = STREAM_WINDOW_BYTES + LARGE_BYTES + UNSENT_BYTES;

/// What a call holds until its response has been sent, and its body received or discarded.
pub struct Call {
    connection: Arc<Connection>,
    is_stream: bool,
    /// Pays for the body and the response.
    account: Arc<PoolAccount>,
    /// `None` only if the connection is being closed.
    _payment: Option<Payment>,
    /// The accounts live only as long as this.
    _tenancy: Arc<Tenancy>,
}

enum Payment {
    Reserved { _reservation: Reservation },
    ByConnection { _place: OwnedSemaphorePermit },
}

/// Once a token holds this part of its quota, its further pipelines are *metered*, if they agree. They reserve no [`STREAM_BYTES`], but
/// pay for each buffer while they hold it, and end if there is no room. Thousands of idle ones then fit.
const METERED_FROM_DIVISOR: usize = 8;

/// Comes with a call that is a stream. Unless that is metered, it counts what is left for unsent answers.
#[derive(Clone)]
pub struct StreamRoom(Option<Arc<Semaphore>>);

impl StreamRoom {
    /// The longest message for which the stream need not reserve.
    pub fn prepaid_message_bytes(&self) -> usize {
        if self.0.is_some() { LARGE_BYTES } else { SMALL_BYTES }
    }

    /// Covers a frame until the socket has taken it. One that does not fit holds answers of the
    /// core, and takes the place of their reservations in `account`.
    pub fn cover(&self, frame: Vec<u8>, account: &Arc<PoolAccount>) -> Result<Bytes, Denial> {
        let Some(unsent) = &self.0 else {
            let cover =
                account.reserve(Purpose::Refusal, frame.len()).ok_or_else(Denial::no_room)?;
            return Ok(budget::attach(frame, cover));
        };
        let room = unsent.clone().try_acquire_many_owned(frame.len() as u32);
        let cover = room.map_err(|_| account.charge(frame.len()));
        Ok(budget::attach(frame, cover))
    }
}

/// How a call's body is read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// All of the body is received before the call is routed.
    Http,
    /// The handler receives one gRPC message.
    Unary,
    /// The handler reads when it likes. Only an endless body may take as long as it likes.
    Stream { is_endless: bool },
}

impl Kind {
    fn of(path: &str) -> Kind {
        match path {
            PIPELINE | crate::watch::GRPC_PATH => Kind::Stream { is_endless: true },
            _ if path.starts_with("/grpc.") => {
                Kind::Stream { is_endless: path.starts_with("/grpc.reflection.") }
            }
            _ if path.starts_with("/lockstep.v1.") => Kind::Unary,
            _ => Kind::Http,
        }
    }
}

pub fn is_stream(path: &str) -> bool {
    matches!(Kind::of(path), Kind::Stream { .. })
}

/// Admits or refuses the call at once, and returns the rest of the work.
pub fn start(
    connection: Arc<Connection>,
    request: Request<Body>,
    encrypted: bool,
) -> impl Future<Output = Response> + Send + use<> {
    let (mut head, body) = request.into_parts();
    let frontend = &connection.site.frontend;
    let is_grpc = subject::speaks_grpc(&head);
    let was_stranger = connection.is_stranger();
    let mut client = None;
    let wanted = head.headers.get(NODE_HEADER).map(|it| Addressee::parse(it.as_bytes()));
    let target = wanted.as_ref().and_then(|it| forwarding::target(frontend, &head, it));
    // Any node of the cluster may forward a call.
    let wanted =
        wanted.map(|it| if target.is_some() { Addressee::new(&it.cluster, "") } else { it });
    let (identity, addressed) = wanted.map(|it| frontend.answer_to(&it, &head)).unzip();
    let (is_misdirected, mut attempt) = (matches!(addressed, Some(Err(_))), None);
    let admitted = addressed.transpose().and_then(|_| guard::admit(frontend, &head, encrypted));
    let verdict = admitted.and_then(|grant| match grant {
        Some(grant) => {
            let client = client.insert(connection.client(grant));
            if !is_stream(head.uri.path()) && target.is_none() {
                attempt = client
                    .tenancy
                    .attempts
                    .take_from(&head.headers)
                    .inspect_err(|_| _ = connection.settle(&client.tenancy))?;
            }
            admit(&connection, client, &mut head, target.is_some())
        }
        None if target.is_some() => {
            Err(Denial::unauthenticated("only a call with a token is forwarded"))
        }
        None => admit_without_token(&connection, &head),
    });
    let tenancy = client.as_ref().map_or(connection.tenancy(), |it| &it.tenancy).clone();
    let account = client.as_ref().map_or(&tenancy.memory, |it| &it.account).clone();
    let (is_stream, is_http1) = (is_stream(head.uri.path()), head.version < Version::HTTP_2);
    connection.call_opened(&tenancy, is_stream);

    // Nothing that a stranger sends is worth the memory, or the time to discard it.
    let body = if client.is_some() { body } else { Body::empty() };
    let (_payment, verdict) = match verdict {
        Ok(payment) => {
            connection.site.balancers.note(&head, connection.source);
            client.map(|client| head.extensions.insert(client));
            (Some(payment), Ok(head))
        }
        Err(denial) => {
            let refusal = deny(&connection.site, &head, target, denial);
            (pay_for_refusal(&connection, &tenancy), Err(refusal))
        }
    };
    let must_move = was_stranger && connection.has_own_worker();
    let call = Arc::new(Call { connection, is_stream, account, _payment, _tenancy: tenancy });
    async move {
        if must_move {
            // HTTP/1 runs a call inside its connection, which can move only between two turns.
            tokio::task::yield_now().await;
        }
        // Boxed, because a task keeps the size of its largest state even if the call is refused.
        let response = match verdict {
            Ok(head) => Box::pin(call.route(head, body, target)).await,
            Err(refusal) => call.refuse(refusal, call.chunks(body)),
        };
        let response = subject::in_callers_protocol(response, is_grpc);
        let is_leaving = is_misdirected
            || response.status() == StatusCode::MISDIRECTED_REQUEST
            || call.connection.site.frontend.is_stopping.load(Relaxed);
        let mut response = hold(response, &call.account, call.clone());
        if is_http1 && is_leaving {
            // A balancer that works on connections can only move the next one.
            response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        if let Some(identity) = identity {
            // A forwarded response has named its sender already.
            let identity = identity.to_string().try_into().expect("it is printable");
            response.headers_mut().entry(NODE_HEADER).or_insert(identity);
        }
        if let Some(attempt) = attempt {
            response.headers_mut().insert(ATTEMPT_HEADER, attempt);
        }
        quoting::shorten_status(response.headers_mut());
        // A page from elsewhere could otherwise frame the console, and have its buttons clicked.
        response.headers_mut().insert(header::X_FRAME_OPTIONS, HeaderValue::from_static("DENY"));
        response
    }
}

fn deny(site: &Site, head: &Parts, target: Option<NodeId>, denial: Denial) -> Response {
    match target {
        Some(_) => forwarding::refusal(&site.frontend, head, denial).reply_to(head),
        None => denial.reply_to(head),
    }
}

/// A transaction gets an answer even so. That has no mark, which the caller would take in place of its own.
pub fn deny_for_history(head: &Parts, denial: Denial) -> Response {
    if head.uri.path() != EXECUTE || !subject::speaks_grpc(head) {
        return denial.reply_to(head);
    }
    framing::respond(futures::stream::iter([Ok(framing::frame(&denial.into_answer()).into())]))
}

/// What a call holds beside its body and its response.
pub fn own_bytes(head: &Parts) -> usize {
    CALL_BYTES + header_bytes(head)
}

/// Reserves room for the response, which keeps that and `held` until it has been sent. If there is no room, the caller
/// learns only that its request may have run. A response of unknown length is a stream, whose messages are charged one by
/// one.
pub fn hold(
    mut response: Response,
    account: &Arc<PoolAccount>,
    held: impl Send + Sync + 'static,
) -> Response {
    let length = response.body().size_hint().exact().unwrap_or(0) as usize;
    let reservation = reserve_response(account, length);
    if reservation.is_none() {
        response = http::unknown();
    }
    response.map(|body| body::holding(body, Arc::new((held, reservation))))
}

fn admit(
    connection: &Connection,
    client: &mut Client,
    head: &mut Parts,
    is_forwarded: bool,
) -> Result<Payment, Denial> {
    let site = &connection.site;
    let is_settled = connection.settle(&client.tenancy);
    let (errand, is_authorised) = match guard::authorize(&site.frontend, &client.grant, head) {
        // The node that it is for judges that.
        Err(_) if is_forwarded => (Errand::Ordinary, Ok(())),
        verdict => (guard::errand(head, client.is_admin()), verdict),
    };
    // The other errands are served on a stranger's connection too, for as long as that lasts.
    let is_turned_away = !is_settled && (errand == Errand::Ordinary || is_authorised.is_err());
    if is_turned_away || !is_settled && !client.is_admin() {
        connection.note_refusal();
    } else if !is_settled {
        connection.note_administrator();
    }
    if is_turned_away {
        return Err(no_room(site));
    }
    is_authorised?;
    spelling::check(head)?;
    headers::check(head)?;
    subject::check_lateness(head, &client.backlog, is_forwarded)?;
    let mut bytes = own_bytes(head)
        + usize::from(is_forwarded && !forwarding::is_brief(head)) * FORWARDED_BYTES;
    if is_stream(head.uri.path()) {
        let memory = &client.tenancy.memory;
        let is_crowded = memory.held() > memory.quota() / METERED_FROM_DIVISOR;
        let is_willing = head.uri.path() == PIPELINE && head.headers.contains_key(METERED_HEADER);
        let may_meter = is_crowded && is_willing && !is_forwarded;
        let unsent = match head.extensions.remove::<InletHandle>().filter(|_| may_meter) {
            Some(inlet) => {
                inlet.meter(memory);
                None
            }
            None => {
                bytes += STREAM_BYTES;
                Some(Semaphore::new(UNSENT_BYTES).into())
            }
        };
        head.extensions.insert(StreamRoom(unsent));
    }
    client.account = client.tenancy.account_for(errand, client.is_admin()).clone();
    let _reservation =
        client.account.reserve(Purpose::Small, bytes).ok_or_else(|| no_room(site))?;
    Ok(Payment::Reserved { _reservation })
}

/// All strangers share one account. A health check does not depend on it, or else any stranger could
/// make a load balancer give up the node.
fn admit_without_token(connection: &Connection, head: &Parts) -> Result<Payment, Denial> {
    let header_bytes = header_bytes(head);
    (header_bytes <= PREPAID_HEADER_BYTES)
        .then(|| Payment::by(connection))
        .flatten()
        .or_else(|| Payment::from(connection.tenancy(), Purpose::Small, CALL_BYTES + header_bytes))
        .ok_or_else(|| no_room(&connection.site))
}

fn pay_for_refusal(connection: &Connection, tenancy: &Tenancy) -> Option<Payment> {
    let payment =
        Payment::by(connection).or_else(|| Payment::from(tenancy, Purpose::Refusal, CALL_BYTES));
    if payment.is_none() {
        connection.close_as_overdrawn();
    }
    payment
}

impl Payment {
    fn by(connection: &Connection) -> Option<Payment> {
        connection.prepaid_place().map(|_place| Payment::ByConnection { _place })
    }

    fn from(tenancy: &Tenancy, purpose: Purpose, bytes: usize) -> Option<Payment> {
        tenancy
            .memory
            .reserve(purpose, bytes)
            .map(|_reservation| Payment::Reserved { _reservation })
    }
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

    async fn route(
        self: &Arc<Self>,
        mut head: Parts,
        body: Body,
        target: Option<NodeId>,
    ) -> Response {
        let site = &self.connection.site;
        let body = match Kind::of(head.uri.path()) {
            Kind::Stream { is_endless: true } => body,
            Kind::Stream { .. } | Kind::Unary => {
                self.chunks(body).map_or_else(Body::empty, |it| Body::from_stream(it.stream))
            }
            Kind::Http => match self.chunks(body) {
                None => Body::empty(),
                Some(mut chunks) => match body::receive(&mut chunks, &self.account).await {
                    Ok(bytes) if bytes.is_empty() => Body::empty(),
                    Ok(bytes) => match headers::check_body_is_read(&head) {
                        Ok(()) => Body::from(bytes),
                        Err(denial) => return denial.reply_to(&head),
                    },
                    Err(why) => {
                        return self
                            .refuse(deny(site, &head, target, self.explain(why)), Some(chunks));
                    }
                },
            },
        };
        if let Some(target) = target {
            let onward =
                if forwarding::is_brief(&head) { &site.onward } else { &self.connection.onward };
            let forwarded = onward.forward(&site.frontend, target, head, body);
            return Box::pin(forwarded).await;
        }
        // A gRPC call is checked again where its message is received.
        if let Some(client) = head.extensions.get::<Client>()
            && let Err(denial) =
                revocation::check_lease(&site.frontend, &client.grant, head.uri.path()).await
        {
            return denial.reply_to(&head);
        }
        let checked = match self.check_history(&mut head).await {
            Ok(checked) => checked,
            Err(denial) => return deny_for_history(&head, denial),
        };
        // The route takes the head, and a denial needs only to know the protocol.
        let is_grpc = subject::speaks_grpc(&head);
        let follows_history = Subject::of(&head).follows_history();
        let Ok(mut response) = site.router.clone().oneshot(Request::from_parts(head, body)).await;
        if follows_history && !history::has_grpc_error(&response) {
            match site.frontend.history.mark_since(checked) {
                Ok(mark) => history::tell(&mut response, mark),
                Err(denial) => return denial.reply(is_grpc),
            }
        }
        response
    }

    /// Tells the route what the caller has seen. Gives the moment of the check, if the call presents a mark.
    async fn check_history(&self, head: &mut Parts) -> Result<Option<history::Branchings>, Denial> {
        let frontend = &self.connection.site.frontend;
        // A status is how a client asks whether its history holds.
        let is_question = head.uri.path() == GET_STATUS && frontend.is_sequencer();
        if !is_question && !Subject::of(head).follows_history() {
            return Ok(None);
        }
        let Some(mark) = history::presented(&head.headers)? else { return Ok(None) };
        let checked = Some(frontend.check_history(mark).await?);
        if let Some(client) = head.extensions.get_mut::<Client>() {
            (client.seen, client.checked) = (mark.epoch, checked);
        }
        Ok(checked)
    }

    fn explain(&self, unreceived: Unreceived) -> Denial {
        if matches!(unreceived, Unreceived::NoRoom) {
            return no_room(&self.connection.site);
        }
        unreceived.into()
    }

    /// Answers at once, and discards the rest of the body meanwhile.
    fn refuse(self: &Arc<Self>, refusal: Response, rest: Option<Chunks>) -> Response {
        if let Some(rest) = rest {
            let call = self.clone();
            tokio::spawn(async move {
                body::discard(rest.stream).await;
                drop(call);
            });
        }
        refusal
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.connection.call_closed(self.is_stream);
    }
}
