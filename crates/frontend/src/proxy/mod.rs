//! `lockstep proxy`: the API on this machine's loopback, served by the Rust client.
//!
//! Requests are read by the code that reads them on a node, and run by the code that runs any Rust program's. So a
//! caller in any language gets ids, routing, hedging and failover. A call that is no transaction goes on to a node unread.
//!
//! Invariants:
//! - The proxy stores nothing. A caller's id goes on unchanged, so killing the proxy only makes answers unknown.
//! - Its token serves no other machine (`door.rs`), no other user (`users.rs`) and no web page.

mod caller;
mod door;
mod grpc;
mod users;

use std::{
    future::poll_fn,
    io,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use axum::{Router, body::Body, http::Request};
use lockstep_client::Client;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
};
use tower::BoxError;
pub use users::Users;

use crate::{
    net::{
        connection::Limits,
        http1, http2,
        inlet::Inlet,
        serve::ACCEPT_RETRY,
        socket::{Flow, Socket},
    },
    relay::backlog::{Backlog, Watched},
    shares::budget::{Pool, PoolAccount},
};

/// For bodies and for requests in flight. Its one account may use three fifths.
const POOL_BYTES: usize = 1 << 30;
/// A little more than a request's default timeout.
const DRAIN_TIME: Duration = Duration::from_secs(11);

pub struct Proxy {
    client: Client,
    users: Users,
    memory: Arc<PoolAccount>,
    is_stopping: watch::Sender<bool>,
}

impl Proxy {
    pub fn new(client: Client, users: Users) -> Proxy {
        let memory = Pool::new(POOL_BYTES).open_account();
        Proxy { client, users, memory, is_stopping: watch::Sender::new(false) }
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
        loop {
            tokio::select! {
                () = &mut stop => break,
                Some(_) = connections.join_next() => {}
                accepted = listener.accept() => match accepted {
                    Ok((stream, _)) => _ = connections.spawn(proxy.clone().converse(stream, router.clone())),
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

    async fn converse(self: Arc<Self>, stream: TcpStream, router: Router) -> Result<(), BoxError> {
        stream.set_nodelay(true)?;
        let objection = self.objection_to(&stream);
        let start = |request: Request<Body>| {
            door::enter(self.clone(), router.clone(), objection.clone(), request)
        };
        let (flow, backlog) = (Arc::<Flow>::default(), Backlog::new(Instant::now(), DRAIN_TIME));
        let mut socket = Socket::new(Watched::new(stream, backlog), |tcp| tcp, &flow);
        let is_http2 = tokio::select! {
            is_http2 = socket.speaks_http2() => is_http2?,
            () = self.stopped() => return Ok(()),
        };
        let mut serving = pin!(async {
            if is_http2 {
                let start = |request: Request<Inlet>, reply| {
                    tokio::spawn(http2::respond(start(request.map(Body::new)), reply));
                };
                return Ok(http2::serve(socket, &flow, self.stopped(), start).await?);
            }
            let header_time = Limits::default().header_time;
            Ok(http1::serve(socket, &flow, header_time, self.stopped(), start).await?)
        });
        poll_fn(|context| {
            flow.read_in_turn_bytes.store(0, Relaxed);
            serving.as_mut().poll(context)
        })
        .await
    }

    /// Why no call on this connection is served. A proxy without a token has nothing that a local user lacks.
    fn objection_to(&self, stream: &TcpStream) -> Option<Arc<str>> {
        let check = || {
            let (near, far) = (stream.local_addr()?, stream.peer_addr()?);
            if !far.ip().is_loopback() {
                return Err(io::Error::other("the proxy serves only its own machine"));
            }
            self.client
                .credentials()
                .authorization()
                .map_or(Ok(()), |_| self.users.check(near, far))
        };
        check().err().map(|error| error.to_string().into())
    }
}
