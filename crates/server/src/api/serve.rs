//! The API's threads. Each runs its own single-threaded runtime, and a connection stays on the one
//! it was dealt to, so serving it never wakes a second thread.

use std::{
    io, net,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use axum::{Router, http::Request};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
    service::TowerToHyperService,
};
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime::{self, Handle},
    signal::unix::{SignalKind, signal},
    sync::{Semaphore, oneshot},
};
use tower::ServiceExt;

use super::{Client, Command, Gateway, grpc, http};
use crate::threads;

const MOST_WORKERS: usize = 4;
const STREAMS_PER_CONNECTION: u32 = 4096;
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
/// Several streams' worth, so that one stalled stream leaves room for the others.
const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
const IDLE_BEFORE_PROBE: Duration = Duration::from_secs(30);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Serves until it is dropped.
pub struct Server {
    gateway: Arc<Gateway>,
    workers: Vec<Worker>,
}

struct Worker {
    handle: Handle,
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Server {
    pub fn start(listener: net::TcpListener, gateway: Gateway) -> io::Result<Server> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let count = if gateway.is_sequencer() { (cores / 2).clamp(1, MOST_WORKERS) } else { 1 };
        let workers = (0..count).map(|_| Worker::start()).collect::<io::Result<Vec<_>>>()?;
        let gateway = Arc::new(gateway);
        let router = http::routes(gateway.clone()).merge(grpc::routes(gateway.clone()));

        let handles: Vec<_> = workers.iter().map(|worker| worker.handle.clone()).collect();
        let _context = workers[0].handle.enter();
        tokio::spawn(accept(TcpListener::from_std(listener)?, router, handles));
        Ok(Server { gateway, workers })
    }

    /// Turns SIGINT into [`Command::Stop`], and SIGTERM into [`Command::Drain`].
    pub fn stop_on_signals(&self) -> io::Result<()> {
        let _context = self.workers[0].handle.enter();
        for (kind, command) in
            [(SignalKind::interrupt(), Command::Stop), (SignalKind::terminate(), Command::Drain)]
        {
            let (mut signals, commands) = (signal(kind)?, self.gateway.commands.clone());
            tokio::spawn(async move {
                signals.recv().await;
                commands.post(command);
            });
        }
        Ok(())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        for Worker { stop, thread, .. } in self.workers.drain(..) {
            drop(stop);
            _ = thread.join();
        }
    }
}

impl Worker {
    fn start() -> io::Result<Worker> {
        let runtime =
            runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build()?;
        let handle = runtime.handle().clone();
        let (stop, stopped) = oneshot::channel();
        let thread = threads::spawn("api", move || _ = runtime.block_on(stopped));
        Ok(Worker { handle, stop, thread })
    }
}

async fn accept(listener: TcpListener, router: Router, workers: Vec<Handle>) {
    // Clients get half of the descriptors at most, so that they cannot starve the disk or the peers.
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 20);
    let places = Arc::new(Semaphore::new(descriptors as usize / 2));
    for (number, worker) in (0..).zip(workers.iter().cycle()) {
        let place = places.clone().acquire_owned().await;
        match listener.accept().await.and_then(|(stream, _)| stream.into_std()) {
            Ok(stream) => {
                let router = router.clone();
                worker.spawn(async move {
                    if let Err(error) = serve(stream, router, Client(number)).await {
                        tracing::debug!("a client's connection failed: {error}");
                    }
                    drop(place);
                });
            }
            Err(error) => {
                tracing::warn!("cannot accept a client: {error}");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn serve(
    stream: net::TcpStream,
    router: Router,
    client: Client,
) -> Result<(), tower::BoxError> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_BEFORE_PROBE))?;
    let service = router.map_request(move |mut request: Request<_>| {
        request.extensions_mut().insert(client);
        request
    });
    let mut builder = auto::Builder::new(TokioExecutor::new());
    builder
        .http2()
        .max_concurrent_streams(STREAMS_PER_CONNECTION)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let stream = TokioIo::new(TcpStream::from_std(stream)?);
    builder.serve_connection(stream, TowerToHyperService::new(service)).await
}
