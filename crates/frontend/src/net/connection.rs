//! One client's connection, and the limits that keep it from costing more than its share.
//!
//! A connection is a *stranger* until one of its calls has been admitted with a grant. A stranger
//! has a few seconds for that, handshake and headers included, and gives way when too many wait. So
//! whoever has no token cannot keep out those who have.
//!
//! With its first grant, a connection *settles*: it reserves its buffers from that tenant's memory,
//! and moves to one of that tenant's threads. If the tenant has no room, it remains a stranger.
//!
//! A connection *retires* when it holds memory that only its end can give back: [tables](crate::net::tables)
//! that it no longer uses, or anything of a revoked token's. The client is asked to make its next
//! calls on a new connection, and the open calls go on. See [`Connection::is_overdue`] for how long.

use std::{
    future::poll_fn,
    net::{self, IpAddr},
    pin::pin,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};

use axum::{Router, body::Body, http::Request};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use h2::server::SendResponse;
use lockstep_model::{Time, clock::RunningClock};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    runtime::Handle,
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{MissedTickBehavior, interval, sleep},
};
use tower::BoxError;

use crate::{
    Client, Frontend,
    net::{
        balancers::Balancers,
        call,
        forwarding::Onward,
        http1, http2,
        inlet::{Inlet, Inlets},
        socket::{Flow, Socket},
        tables::Tables,
    },
    relay::backlog::{Backlog, Watched},
    shares::{
        budget::{Purpose, Reservation},
        tenants::{CONNECTION_BYTES, Tenancy},
        workers::Workers,
    },
};
use lockstep_platform::security::Grant;

/// [`CONNECTION_BYTES`] covers the tables for this many calls, and as many refusals or health checks.
pub const PREPAID_CALLS: usize = 4;
pub const HEADER_BYTES: usize = 64 << 10;
const IDLE_BEFORE_PROBE: Duration = Duration::from_secs(30);
/// A client that takes none of what it is sent for this long is dropped.
const UNREAD_TIMEOUT: Duration = Duration::from_secs(120);
/// How often an idle connection considers retiring.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// The first byte of a TLS handshake, which starts no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;

/// What a node allows its clients.
#[derive(Clone, Copy)]
pub struct Limits {
    /// A stranger gives way when there are more than this many.
    pub strangers: usize,
    pub stranger_time: Duration,
    /// For HTTP/1 this counts from the end of the last request, so it is also the idle time.
    pub header_time: Duration,
    pub body_time: Duration,
    pub retirement: Retirement,
}

#[derive(Clone, Copy)]
pub struct Retirement {
    /// How long tables may stay mostly unused, if their tenant can afford them.
    pub unused_time: Duration,
    /// A revoked token's connection retires after this long, in which its calls are told why they
    /// fail. A retired connection is then given as long again before it may be closed.
    pub notice_time: Duration,
}

impl Retirement {
    pub const USUAL: Retirement =
        Retirement { unused_time: Duration::from_secs(30), notice_time: Duration::from_secs(5) };
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            strangers: 4096,
            stranger_time: Duration::from_secs(10),
            header_time: Duration::from_secs(120),
            body_time: Duration::from_secs(30),
            retirement: Retirement::USUAL,
        }
    }
}

/// What all connections are served with.
pub struct Site {
    pub frontend: Arc<Frontend>,
    pub router: Router,
    pub limits: Limits,
    pub workers: Workers,
    pub balancers: Balancers,
    pub onward: Onward,
}

pub struct Connection {
    pub site: Arc<Site>,
    backlog: Arc<Backlog>,
    flow: Arc<Flow>,
    inlets: Inlets,
    pub onward: Onward,
    /// Where it comes from. See [`source_of`](crate::net::serve::source_of).
    pub source: IpAddr,
    home: OnceLock<Home>,
    crowded: Notify,
    /// Whether it has shown a token that had no room for it.
    was_refused: AtomicBool,
    /// Whether it has served an administrator who had no room for it.
    has_administrator: AtomicBool,
    open_calls: AtomicUsize,
    /// Those of the open calls that may last for ever.
    open_streams: AtomicUsize,
    prepaid_places: Arc<Semaphore>,
    tables: Mutex<Tables>,
    /// The tokens that its calls have shown.
    grants: Mutex<Vec<Arc<Grant>>>,
    /// Set when the connection must be closed, because even its refusals find no room.
    is_overdrawn: AtomicBool,
}

/// What a connection has once it is no longer a stranger.
struct Home {
    tenancy: Arc<Tenancy>,
    /// `None` in an open cluster, where connections stay in the lobby.
    worker: Option<Handle>,
    _buffers: Reservation,
    _descriptor: Reservation,
}

type Serving = BoxFuture<'static, Result<(), BoxError>>;

impl Connection {
    pub fn new(site: Arc<Site>, backlog: Arc<Backlog>, source: IpAddr) -> Arc<Connection> {
        Arc::new(Connection {
            site,
            backlog,
            flow: Arc::default(),
            onward: Onward::of_connection(),
            inlets: Inlets::default(),
            source,
            home: OnceLock::new(),
            crowded: Notify::new(),
            was_refused: false.into(),
            has_administrator: false.into(),
            open_calls: 0.into(),
            open_streams: 0.into(),
            prepaid_places: Semaphore::new(PREPAID_CALLS).into(),
            tables: Mutex::default(),
            grants: Mutex::default(),
            is_overdrawn: false.into(),
        })
    }

    /// Closes it, if it is still a stranger.
    pub fn give_way(&self) {
        self.crowded.notify_one();
    }

    pub fn is_stranger(&self) -> bool {
        self.home.get().is_none()
    }

    pub fn was_refused(&self) -> bool {
        self.was_refused.load(Relaxed)
    }

    /// Makes it give way before other strangers, so that a token without room pushes out nobody else.
    pub fn note_refusal(&self) {
        self.was_refused.store(true, Relaxed);
    }

    pub fn has_administrator(&self) -> bool {
        self.has_administrator.load(Relaxed)
    }

    /// Makes it give way after other strangers, so that no crowd of them cuts a revocation short.
    pub fn note_administrator(&self) {
        self.has_administrator.store(true, Relaxed);
    }

    /// Who pays for the connection, and for those of its calls that have no token.
    pub fn tenancy(&self) -> &Arc<Tenancy> {
        self.home.get().map_or(&self.site.frontend.tenants.strangers, |home| &home.tenancy)
    }

    /// A place for a call that takes little memory, and reserves none.
    pub fn prepaid_place(&self) -> Option<OwnedSemaphorePermit> {
        self.prepaid_places.clone().try_acquire_owned().ok()
    }

    /// Closes it at the end of this turn. None of its new calls is started.
    pub fn close_as_overdrawn(&self) {
        self.is_overdrawn.store(true, Relaxed);
    }

    pub fn has_own_worker(&self) -> bool {
        self.worker().is_some()
    }

    fn worker(&self) -> Option<&Handle> {
        self.home.get()?.worker.as_ref()
    }

    /// A proxy may send several tokens' calls on one connection. Each call is charged to its own.
    pub(crate) fn client(&self, grant: Arc<Grant>) -> Client {
        let tenancy = match self.home.get() {
            Some(home) if home.tenancy.tenant == Some(grant.tenant) => home.tenancy.clone(),
            _ => self.site.frontend.tenants.of(grant.tenant),
        };
        let mut grants = self.grants.lock().unwrap();
        if !grants.iter().any(|known| Arc::ptr_eq(known, &grant)) {
            grants.push(grant.clone());
        }
        let (account, backlog) = (tenancy.memory.clone(), self.backlog.clone());
        Client { grant, account, tenancy, backlog, seen: Default::default(), checked: None }
    }

    /// Makes a stranger this tenant's connection. Returns false if the tenant has no room for it.
    pub fn settle(&self, tenancy: &Arc<Tenancy>) -> bool {
        let find_home = || {
            let _buffers = tenancy.memory.reserve(Purpose::Small, CONNECTION_BYTES)?;
            let is_secure = self.site.frontend.keyring.is_some();
            let _descriptor = self.site.frontend.tenants.descriptor_for(tenancy, is_secure)?;
            let mut home = Home { tenancy: tenancy.clone(), worker: None, _buffers, _descriptor };
            if is_secure {
                let crew = tenancy.crew.get_or_init(|| self.site.workers.least_used_crew());
                home.worker = Some(crew.next_worker().ok()?);
            }
            Some(home)
        };
        if self.is_stranger()
            && let Some(home) = find_home()
        {
            _ = self.home.set(home);
        }
        !self.is_stranger()
    }

    /// Counts a call of `caller`, admitted or not.
    pub fn call_opened(&self, caller: &Arc<Tenancy>, is_stream: bool) {
        self.open_streams.fetch_add(is_stream.into(), Relaxed);
        let open_calls = self.open_calls.fetch_add(1, Relaxed) + 1;
        let is_unread = self.flow.is_write_blocked.load(Relaxed);
        let payer = self.home.get().map_or(caller, |home| &home.tenancy);
        if !self.tables.lock().unwrap().admit(open_calls, is_unread, payer) {
            self.close_as_overdrawn();
        }
    }

    pub fn call_closed(&self, is_stream: bool) {
        self.open_calls.fetch_sub(1, Relaxed);
        self.open_streams.fetch_sub(is_stream.into(), Relaxed);
    }

    pub async fn serve(self: Arc<Self>, stream: net::TcpStream) -> Result<(), BoxError> {
        let mut serving: Serving = self.clone().negotiate(stream).boxed();
        let as_stranger = poll_fn(|context| match self.take_turn(&mut serving, context) {
            Poll::Pending if self.is_stranger() => Poll::Pending,
            turn => Poll::Ready(turn),
        });
        let last_turn = tokio::select! {
            biased;
            turn = as_stranger => Some(turn),
            () = sleep_while_running(self.site.limits.stranger_time) => None,
            () = self.crowded.notified() => None,
        };
        if let Poll::Ready(result) = last_turn.ok_or("it showed no token")? {
            return result;
        }
        let worker = self.worker().cloned();
        self.flow.has_moved.store(worker.is_some(), Relaxed);
        let settled = poll_fn(move |context| self.take_turn(&mut serving, context));
        match worker {
            Some(worker) => worker.spawn(settled).await?,
            None => settled.await,
        }
    }

    fn take_turn(
        &self,
        serving: &mut Serving,
        context: &mut Context,
    ) -> Poll<Result<(), BoxError>> {
        if self.flow.read_in_turn_bytes.swap(0, Relaxed) > 0 {
            self.inlets.gather();
        }
        match serving.poll_unpin(context) {
            _ if self.is_overdrawn.load(Relaxed) => Poll::Ready(Err("it had no room".into())),
            poll => poll,
        }
    }

    /// Plain HTTP is served beside TLS, for health checks and to say what is wrong.
    async fn negotiate(self: Arc<Self>, stream: net::TcpStream) -> Result<(), BoxError> {
        stream.set_nodelay(true)?;
        let socket = SockRef::from(&stream);
        socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_BEFORE_PROBE))?;
        socket.set_tcp_user_timeout(Some(UNREAD_TIMEOUT))?;
        let (stream, mut first) = (TcpStream::from_std(stream)?, [0]);
        if let Some(tls) = &self.site.frontend.tls
            && stream.peek(&mut first).await? > 0
            && first == [TLS_HANDSHAKE]
        {
            let stream = tokio_rustls::TlsAcceptor::from(tls.current().for_clients.clone())
                .accept(stream)
                .await?;
            return self.speak_http(stream, |tls| tls.get_mut().0, true).await;
        }
        self.speak_http(stream, |tcp| tcp, false).await
    }

    async fn speak_http<Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
        self: Arc<Self>,
        stream: Stream,
        tcp_of: fn(&mut Stream) -> &mut TcpStream,
        encrypted: bool,
    ) -> Result<(), BoxError> {
        let mut socket =
            Socket::new(Watched::new(stream, self.backlog.clone()), tcp_of, &self.flow);
        let is_http2 = socket.speaks_http2().await?;
        let close = Notify::new();
        let mut serving = pin!(async {
            if is_http2 {
                let start = |request, reply| self.start_http2(request, reply, encrypted);
                return Ok(http2::serve(socket, &self.flow, close.notified(), start).await?);
            }
            let start = |request| call::start(self.clone(), request, encrypted);
            let header_time = self.site.limits.header_time;
            Ok(http1::serve(socket, &self.flow, header_time, close.notified(), start).await?)
        });
        tokio::select! {
            biased;
            result = &mut serving => return result,
            () = self.time_to_retire() => self.flow.must_warn.store(is_http2, Relaxed),
        }
        // Most clients end the connection themselves once they are warned.
        let notice_time = self.site.limits.retirement.notice_time;
        let warning_time = notice_time / 5;
        tokio::select! {
            biased;
            result = &mut serving => return result,
            () = sleep_while_running(warning_time) => close.notify_one(),
        }
        let overdue = async {
            sleep_while_running(notice_time - warning_time).await;
            review_until(|| self.is_overdue()).await
        };
        tokio::select! {
            biased;
            result = serving => result,
            () = overdue => Err("it stayed after it was asked to go".into()),
        }
    }

    fn start_http2(
        self: &Arc<Self>,
        request: Request<Inlet>,
        reply: SendResponse<Bytes>,
        encrypted: bool,
    ) {
        let request = match call::is_stream(request.uri().path()) {
            true => self.inlets.open(request),
            false => request.map(Body::new),
        };
        self.spawn(http2::respond(call::start(self.clone(), request, encrypted), reply));
    }

    /// Starts an HTTP/2 call's task on the thread that the connection is on, or is moving to.
    fn spawn(&self, task: impl Future<Output: Send + 'static> + Send + 'static) {
        match self.worker() {
            _ if self.is_overdrawn.load(Relaxed) => {}
            Some(worker) => drop(worker.spawn(task)),
            None => drop(tokio::spawn(task)),
        }
    }

    async fn time_to_retire(&self) {
        let Retirement { unused_time, notice_time } = self.site.limits.retirement;
        let is_wasteful =
            || self.tables.lock().unwrap().are_wasted(self.open_calls.load(Relaxed), unused_time);
        review_until(|| is_wasteful() || self.has_revoked_token()).await;
        if self.has_revoked_token() {
            sleep_while_running(notice_time).await;
        }
    }

    /// Whether a retired connection must be closed. A pipeline never ends by itself, so it is cut
    /// if its token needs the room. Its client then sends the unanswered requests again.
    fn is_overdue(&self) -> bool {
        let has_only_streams = self.open_calls.load(Relaxed) == self.open_streams.load(Relaxed);
        self.has_revoked_token() || has_only_streams && self.tables.lock().unwrap().are_a_burden()
    }

    fn has_revoked_token(&self) -> bool {
        self.grants.lock().unwrap().iter().any(|grant| grant.is_revoked())
    }
}

/// Tests `holds` in each turn of the connection, and gives an idle connection a turn now and then.
async fn review_until(holds: impl Fn() -> bool) {
    let mut reviews = interval(REVIEW_INTERVAL);
    reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
    poll_fn(|context| {
        while reviews.poll_tick(context).is_ready() {}
        if holds() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

/// Sleeps for a span of running time, since a pause of this process is not the caller's fault.
async fn sleep_while_running(span: Duration) {
    const STEP: Duration = Duration::from_millis(50);
    let started = Instant::now();
    let mut clock = RunningClock::new(Time::default(), 4 * STEP);
    while clock.running() < span {
        sleep(STEP.min(span - clock.running())).await;
        clock.advance(Time::default() + started.elapsed());
    }
}
