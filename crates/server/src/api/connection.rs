//! One client's connection, and the limits that keep it from costing more than its share.
//!
//! A connection is a *stranger* until one of its calls has been admitted with a grant. A stranger
//! has a few seconds for that, handshake and headers included, and gives way when too many wait. So
//! whoever has no token cannot keep out those who have.

use std::{
    convert::Infallible,
    net,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::Poll,
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::Body,
    http::{HeaderValue, Request, header},
    response::Response,
};
use futures::{FutureExt, StreamExt, stream};
use hyper_util::{
    rt::{TokioExecutor, TokioIo, TokioTimer},
    server::conn::auto,
    service::TowerToHyperService,
};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::Notify,
    time::sleep,
};
use tower::{BoxError, ServiceExt, service_fn};

use super::{
    Client, Frontend,
    backlog::{Backlog, Watched},
    guard,
};

const STREAMS_PER_CONNECTION: u32 = 4096;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// Several streams' worth, so that one stalled stream leaves room for the others.
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const HEADER_BYTES: usize = 64 << 10;
const IDLE_BEFORE_PROBE: Duration = Duration::from_secs(30);
/// A client that takes none of what it is sent for this long is dropped.
const UNREAD_TIMEOUT: Duration = Duration::from_secs(120);
/// The first byte of a TLS handshake, which starts no HTTP request.
const TLS_HANDSHAKE: u8 = 0x16;

/// What a node allows its clients.
#[derive(Clone, Copy)]
pub struct Limits {
    /// A stranger gives way once this many newer connections have come.
    pub strangers: usize,
    pub stranger_time: Duration,
    /// For HTTP/1 this counts from the end of the last request, so it is also the idle time.
    pub header_time: Duration,
    pub body_time: Duration,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            strangers: 4096,
            stranger_time: Duration::from_secs(10),
            header_time: Duration::from_secs(120),
            body_time: Duration::from_secs(30),
        }
    }
}

/// What all connections are served with.
pub struct Site {
    pub frontend: Arc<Frontend>,
    pub router: Router,
    pub limits: Limits,
}

pub struct Connection {
    site: Arc<Site>,
    number: u64,
    backlog: Arc<Backlog>,
    known: AtomicBool,
    crowded: Notify,
}

impl Connection {
    pub fn new(site: Arc<Site>, number: u64, backlog: Arc<Backlog>) -> Arc<Connection> {
        Arc::new(Connection { site, number, backlog, known: false.into(), crowded: Notify::new() })
    }

    /// Closes it, if it is still a stranger.
    pub fn give_way(&self) {
        self.crowded.notify_one();
    }

    pub async fn serve(self: Arc<Self>, stream: net::TcpStream) -> Result<(), BoxError> {
        let mut serving = std::pin::pin!(self.clone().negotiate(stream));
        tokio::select! {
            biased;
            result = &mut serving => return result,
            () = sleep_while_running(self.site.limits.stranger_time) => {}
            () = self.crowded.notified() => {}
        }
        if self.known.load(Relaxed) { serving.await } else { Err("it showed no token".into()) }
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
            let stream = tls.accept(stream).await?;
            return self.speak_http(stream, true).await;
        }
        self.speak_http(stream, false).await
    }

    async fn speak_http(
        self: Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        encrypted: bool,
    ) -> Result<(), BoxError> {
        let mut builder = auto::Builder::new(TokioExecutor::new());
        builder
            .http1()
            .timer(TokioTimer::new())
            .header_read_timeout(self.site.limits.header_time)
            .max_buf_size(HEADER_BYTES);
        builder
            .http2()
            .max_header_list_size(HEADER_BYTES as u32)
            .max_concurrent_streams(STREAMS_PER_CONNECTION)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        let (reader, writer) = tokio::io::split(stream);
        let stream = tokio::io::join(Watched::new(reader, self.backlog.clone()), writer);
        let service = service_fn(move |request: Request<_>| {
            self.clone().call(request.map(Body::new), encrypted).map(Ok::<_, Infallible>)
        });
        builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(service)).await
    }

    async fn call(self: Arc<Self>, request: Request<Body>, encrypted: bool) -> Response {
        let Site { frontend, router, limits, .. } = &*self.site;
        let (mut head, mut body) = request.into_parts();
        match guard::admit(frontend, &head, encrypted) {
            Ok(Some(grant)) => {
                self.known.store(true, Relaxed);
                let backlog = self.backlog.clone();
                head.extensions.insert(Client { number: self.number, grant, backlog });
            }
            // Nothing that a stranger sends is worth the memory.
            Ok(None) => body = Body::empty(),
            Err(denial) => return denial.reply_to(&head),
        }
        let path = head.uri.path();
        if path != "/lockstep.v1.Lockstep/Pipeline" && !path.starts_with("/grpc.reflection.") {
            body = within(limits.body_time, body);
        }
        let Ok(mut response) = router.clone().oneshot(Request::from_parts(head, body)).await;
        // A page from elsewhere could otherwise frame the console, and have its buttons clicked.
        response.headers_mut().insert(header::X_FRAME_OPTIONS, HeaderValue::from_static("DENY"));
        response.map(|body| frontend.unread.meter(body))
    }
}

/// A step that overslept does not count, since a pause of this process is not the caller's fault.
async fn sleep_while_running(mut left: Duration) {
    const STEP: Duration = Duration::from_millis(50);
    while !left.is_zero() {
        let started = Instant::now();
        sleep(STEP.min(left)).await;
        if started.elapsed() < 4 * STEP {
            left = left.saturating_sub(started.elapsed());
        }
    }
}

/// A body that fails if it has not all arrived in `time`.
fn within(time: Duration, body: Body) -> Body {
    let (mut data, mut late) = (body.into_data_stream(), Box::pin(sleep(time)));
    Body::from_stream(stream::poll_fn(move |context| match data.poll_next_unpin(context) {
        Poll::Pending => late.poll_unpin(context).map(|()| {
            Some(Err(axum::Error::new(format!("the body did not arrive within {time:?}"))))
        }),
        ready => ready,
    }))
}
