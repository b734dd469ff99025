//! The API's threads. Each runs its own single-threaded runtime, and a connection stays on the one
//! it was dealt to, so serving it never wakes a second thread.

use std::{
    collections::VecDeque,
    io, net,
    sync::{Arc, Weak},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use rustix::process::{Resource, Signal, getrlimit};
use tokio::{
    net::TcpListener,
    runtime::{self, Handle},
    signal::unix::{SignalKind, signal},
    sync::{Semaphore, oneshot},
};

use super::{
    Command, Frontend,
    backlog::{Backlog, Watched},
    connection::{Connection, Limits, Site},
    grpc, http, recovery, standard, tokens,
};
use crate::threads;

const MOST_WORKERS: usize = 4;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Serves until it is dropped.
pub struct Server {
    frontend: Arc<Frontend>,
    workers: Vec<Worker>,
}

struct Worker {
    handle: Handle,
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Server {
    /// Callers may have been waiting at the listener `since` then.
    pub fn start(
        listener: net::TcpListener,
        since: Instant,
        frontend: Frontend,
    ) -> io::Result<Server> {
        Server::start_with(listener, since, frontend, Limits::default())
    }

    pub(super) fn start_with(
        listener: net::TcpListener,
        since: Instant,
        frontend: Frontend,
        limits: Limits,
    ) -> io::Result<Server> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let count = if frontend.is_sequencer() { (cores / 2).clamp(1, MOST_WORKERS) } else { 1 };
        let workers = (0..count).map(|_| Worker::start()).collect::<io::Result<Vec<_>>>()?;
        let frontend = Arc::new(frontend);
        let router = http::routes(frontend.clone()).merge(grpc::routes(frontend.clone()));
        let router = router.merge(tokens::routes(frontend.clone()));
        let router = router.merge(recovery::routes(frontend.clone()));
        let router = router.merge(standard::routes(frontend.clone()));
        let site = Arc::new(Site { frontend: frontend.clone(), router, limits });

        let handles: Vec<_> = workers.iter().map(|worker| worker.handle.clone()).collect();
        let _context = workers[0].handle.enter();
        let listener = Watched::new(TcpListener::from_std(listener)?, Backlog::new(since));
        tokio::spawn(accept(listener, site, handles));
        tokio::spawn(tokens::refresh(frontend.clone()));
        Ok(Server { frontend, workers })
    }

    /// Turns SIGINT into [`Command::Stop`], and SIGTERM into [`Command::Drain`].
    pub fn stop_on_signals(&self) -> io::Result<()> {
        let _context = self.workers[0].handle.enter();
        for (kind, command) in
            [(SignalKind::interrupt(), Command::Stop), (SignalKind::terminate(), Command::Drain)]
        {
            let (mut signals, commands) = (signal(kind)?, self.frontend.commands.clone());
            tokio::spawn(async move {
                signals.recv().await;
                commands.post(command);
            });
        }
        // Left alone, it would kill the node without a word. Caught, it makes the write fail.
        signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).map(drop)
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

async fn accept(mut listener: Watched<TcpListener>, site: Arc<Site>, workers: Vec<Handle>) {
    // Clients get half of the descriptors at most, so that they cannot starve the disk or the peers.
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 20);
    let places = Arc::new(Semaphore::new(descriptors as usize / 2));
    let most_strangers = site.limits.strangers.min(places.available_permits() / 2);
    let mut newest: VecDeque<Weak<Connection>> = VecDeque::new();
    for (number, worker) in (0..).zip(workers.iter().cycle()) {
        let place = places.clone().acquire_owned().await;
        match listener
            .accept()
            .await
            .and_then(|(stream, backlog)| Ok((stream.into_std()?, backlog)))
        {
            Ok((stream, backlog)) => {
                let connection = Connection::new(site.clone(), number, backlog);
                newest.push_back(Arc::downgrade(&connection));
                if newest.len() > most_strangers
                    && let Some(oldest) = newest.pop_front().and_then(|it| it.upgrade())
                {
                    oldest.give_way();
                }
                worker.spawn(async move {
                    if let Err(error) = connection.serve(stream).await {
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
