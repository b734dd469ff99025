//! `lockstep proxy`: the API on this machine's loopback, served by the Rust client.
//!
//! Requests are read by the code that reads them on a node, and run by the code that runs any Rust program's. So a
//! caller in any language gets ids, routing, hedging and failover. A call that is no transaction goes on to a node unread.
//!
//! Invariants:
//! - The proxy stores nothing. A caller's id goes on unchanged, so killing the proxy only makes answers unknown.
//! - Its token serves no other machine (`door.rs`), no other user (`users.rs`) and no web page.
//! - Whatever a caller makes it hold is reserved from one account, and a shortage is `overloaded`.

mod caller;
mod door;
mod grpc;
mod onward;
mod places;
mod users;

use std::{
    future::poll_fn,
    io,
    pin::pin,
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use axum::{body::Body, http::Request};
use door::Link;
use lockstep_client::{Client, WatchHub};
use places::Places;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
};
use tower::BoxError;
pub use users::Users;

use crate::{
    access::attempts::Attempts,
    net::{
        call,
        connection::Limits,
        http1, http2,
        inlet::{Inlet, Inlets},
        serve::ACCEPT_RETRY,
        socket::{Flow, Socket},
    },
    relay::backlog::{Backlog, Watched},
    shares::budget::{Pool, PoolAccount},
    watch::relay::share_of,
};

/// Its one account may use three fifths.
const POOL_BYTES: usize = 1 << 30;
/// Unread updates leave the rest to answers.
const WATCH_BYTES: usize = POOL_BYTES / 4;
/// As on a node.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How long a connection that has no place may take to make its call, and to read the refusal.
const REFUSING_TIME: Duration = Duration::from_secs(2);
/// A little more than a request's default timeout.
const DRAIN_TIME: Duration = Duration::from_secs(11);

pub struct Proxy {
    client: Client,
    users: Users,
    memory: Arc<PoolAccount>,
    watch_hub: Arc<WatchHub>,
    /// Those of HTTP calls.
    attempts: Attempts,
    /// The last of its callers' identities that the cluster has answered to, each with the proxy's own at the time.
    known_identities: Mutex<Vec<(String, String)>>,
    is_stopping: watch::Sender<bool>,
}

impl Proxy {
    pub fn new(client: Client, users: Users) -> Proxy {
        let memory = Pool::new(POOL_BYTES).open_account();
        let watch_hub = client.watch_hub(share_of(&memory, WATCH_BYTES));
        let (attempts, known_identities, is_stopping) = Default::default();
        Proxy { client, users, memory, watch_hub, attempts, known_identities, is_stopping }
    }

    /// Fails unless all the addresses of `HOST:PORT` are of the loopback.
    pub async fn listen(address: &str) -> io::Result<TcpListener> {
        let addresses = Vec::from_iter(tokio::net::lookup_host(address).await?);
        if !addresses.iter().all(|it| it.ip().is_loopback()) {
            return Err(io::Error::other(
                "other machines could then use the proxy's access. Give a loopback address, such as 127.0.0.1, \
                 and run a proxy on each machine or in each pod",
            ));
        }
        TcpListener::bind(&addresses[..]).await
    }

    /// Once `stop` is ready it takes no further call, and returns when those that it has are answered.
    pub async fn serve(self, listener: TcpListener, stop: impl Future<Output = ()>) {
        let (proxy, mut connections, mut stop) = (Arc::new(self), JoinSet::new(), pin!(stop));
        let router = door::routes(proxy.clone());
        let places = Places::new(proxy.client.cluster().nodes.len(), proxy.memory.clone());
        let mut listener = Watched::new(listener, Backlog::new(Instant::now(), LOOK_INTERVAL));
        loop {
            tokio::select! {
                () = &mut stop => break,
                Some(_) = connections.join_next() => {}
                (file, accepted) = async { (places.file().await, listener.accept().await) } => match accepted {
                    Ok((stream, backlog)) => {
                        let link = Link::new(proxy.clone(), router.clone(), &stream, backlog, places.take());
                        connections.spawn(async move { (converse(link, stream).await, drop(file)) });
                    }
                    Err(error) => {
                        tracing::warn!("cannot accept a caller: {error}");
                        tokio::time::sleep(ACCEPT_RETRY).await;
                    }
                },
            }
        }
        drop(listener);
        proxy.is_stopping.send_replace(true);
        _ = tokio::time::timeout(DRAIN_TIME, connections.join_all()).await;
    }

    fn stopped(&self) -> impl Future<Output = ()> + use<> {
        let mut is_stopping = self.is_stopping.subscribe();
        async move { drop(is_stopping.wait_for(|it| *it).await) }
    }
}

async fn converse(link: Arc<Link>, stream: TcpStream) -> Result<(), BoxError> {
    stream.set_nodelay(true)?;
    let (flow, inlets, proxy) = (Arc::<Flow>::default(), Inlets::default(), &link.proxy);
    let mut socket = Socket::new(Watched::new(stream, link.backlog.clone()), |tcp| tcp, &flow);
    let mut serving = pin!(async {
        let is_http2 = tokio::select! {
            is_http2 = socket.speaks_http2() => is_http2?,
            () = proxy.stopped() => return Ok(()),
        };
        if is_http2 {
            let start = |request: Request<Inlet>, reply| {
                let request = match call::is_stream(request.uri().path()) {
                    true => inlets.open(request),
                    false => request.map(Body::new),
                };
                tokio::spawn(http2::respond(door::enter(link.clone(), request), reply));
            };
            return Ok(http2::serve(socket, &flow, proxy.stopped(), start).await?);
        }
        let (header_time, start) =
            (Limits::default().header_time, |it| door::enter(link.clone(), it));
        Ok(http1::serve(socket, &flow, header_time, proxy.stopped(), start).await?)
    });
    let turns = poll_fn(|context| {
        if flow.read_in_turn_bytes.swap(0, Relaxed) > 0 {
            inlets.gather();
        }
        serving.as_mut().poll(context)
    });
    if link.is_turned_away() {
        tokio::time::timeout(REFUSING_TIME, turns).await?
    } else {
        turns.await
    }
}
