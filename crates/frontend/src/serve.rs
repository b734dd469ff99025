//! Starting and stopping the API, and accepting its clients.

use std::{
    collections::VecDeque,
    io, net,
    sync::{Arc, Weak},
    thread,
    time::{Duration, Instant},
};

use rustix::process::Signal;
use tokio::{
    net::TcpListener,
    runtime::Handle,
    signal::unix::{SignalKind, signal},
    sync::Semaphore,
};

use crate::{
    Command, Frontend,
    backlog::{Backlog, Watched},
    connection::{Connection, Limits, Site},
    grpc, http, recovery, standard, tenants, tokens,
    workers::Workers,
};

const MAX_THREADS_PER_CREW: usize = 4;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Serves until it is dropped.
pub struct Server {
    site: Arc<Site>,
    /// The lobby's first thread, which also accepts clients and waits for signals.
    first_worker: Handle,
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

    pub(crate) fn start_with(
        listener: net::TcpListener,
        since: Instant,
        frontend: Frontend,
        limits: Limits,
    ) -> io::Result<Server> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let max_threads = if frontend.is_sequencer() { MAX_THREADS_PER_CREW } else { 1 };
        let workers = Workers::new((cores / 2).clamp(1, max_threads));
        let first_worker = workers.lobby.next_worker()?;
        let frontend = Arc::new(frontend);
        let router = http::routes(frontend.clone()).merge(grpc::routes(frontend.clone()));
        let router = router.merge(tokens::routes(frontend.clone()));
        let router = router.merge(recovery::routes(frontend.clone()));
        let router = router.merge(standard::routes(frontend.clone()));
        let site = Arc::new(Site { frontend: frontend.clone(), router, limits, workers });

        let server = Server { site: site.clone(), first_worker: first_worker.clone() };
        let _context = first_worker.enter();
        let backlog = Backlog::new(since, frontend.tuning.look_interval);
        let listener = Watched::new(TcpListener::from_std(listener)?, backlog);
        tokio::spawn(accept(listener, site));
        tokio::spawn(tokens::refresh(frontend));
        Ok(server)
    }

    /// Turns SIGINT into [`Command::Stop`], and SIGTERM into [`Command::Drain`].
    pub fn stop_on_signals(&self) -> io::Result<()> {
        let _context = self.first_worker.enter();
        for (kind, command) in
            [(SignalKind::interrupt(), Command::Stop), (SignalKind::terminate(), Command::Drain)]
        {
            let (mut signals, commands) = (signal(kind)?, self.site.frontend.commands.clone());
            tokio::spawn(async move {
                signals.recv().await;
                commands.post(None, command);
            });
        }
        // Left alone, it would kill the node without a word. Caught, it makes the write fail.
        signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).map(drop)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.site.workers.stop();
    }
}

/// Forgets the connections that have settled or ended. If too many remain, one gives way: the oldest
/// that has had a call refused, so that a token without room cannot push out other callers'
/// handshakes, or else the oldest that is not an administrator's. Those are spared only up to half
/// of the places, since in an open cluster everybody is one.
fn make_room(strangers: &mut VecDeque<Weak<Connection>>, max_strangers: usize) {
    strangers.retain(|it| it.upgrade().is_some_and(|it| it.is_stranger()));
    if strangers.len() > max_strangers {
        let was_refused = |it: &Weak<Connection>| it.upgrade().is_some_and(|it| it.was_refused());
        let is_common =
            |it: &Weak<Connection>| it.upgrade().is_none_or(|it| !it.has_administrator());
        let oldest_common = || strangers.iter().take(max_strangers / 2).position(is_common);
        let at = strangers.iter().position(was_refused).or_else(oldest_common).unwrap_or(0);
        strangers.remove(at).and_then(|it| it.upgrade()).inspect(|it| it.give_way());
    }
}

async fn accept(mut listener: Watched<TcpListener>, site: Arc<Site>) {
    let places = Arc::new(Semaphore::new(tenants::max_connections()));
    let max_strangers = site.limits.strangers.min(site.frontend.tenants.max_strangers);
    let mut strangers: VecDeque<Weak<Connection>> = VecDeque::new();
    loop {
        let place = places.clone().acquire_owned().await;
        match listener.accept().await.and_then(|(stream, backlog)| {
            Ok((stream.into_std()?, backlog, site.workers.lobby.next_worker()?))
        }) {
            Ok((stream, backlog, worker)) => {
                let connection = Connection::new(site.clone(), backlog);
                strangers.push_back(Arc::downgrade(&connection));
                if strangers.len() > max_strangers {
                    make_room(&mut strangers, max_strangers);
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
