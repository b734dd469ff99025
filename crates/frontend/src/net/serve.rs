//! Starting and stopping the API, and accepting its clients.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    io,
    net::{self, IpAddr, Ipv6Addr},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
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
    net::{
        connection::{Connection, Limits, Site},
        forwarding::Onward,
    },
    relay::backlog::{Backlog, Watched},
    services::{grpc, http, recovery, standard, tokens},
    shares::workers::Workers,
};

const MAX_THREADS_PER_CREW: usize = 4;
pub const ACCEPT_RETRY: Duration = Duration::from_millis(100);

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
        let router = router.merge(crate::services::backup::routes(frontend.clone()));
        let router = router.merge(crate::services::config::routes(frontend.clone()));
        let router = router.merge(crate::feed::routes(frontend.clone()));
        let router = router.merge(standard::routes(frontend.clone()));
        let site = Arc::new(Site {
            frontend: frontend.clone(),
            router,
            limits,
            workers,
            balancers: Default::default(),
            onward: Onward::of_node(),
        });

        let server = Server { site: site.clone(), first_worker: first_worker.clone() };
        let _context = first_worker.enter();
        let backlog = Backlog::new(since, frontend.tuning.look_interval);
        let listener = Watched::new(TcpListener::from_std(listener)?, backlog);
        tokio::spawn(accept(listener, site));
        tokio::spawn(tokens::refresh(frontend));
        Ok(server)
    }

    /// Turns SIGINT into [`Command::Stop`], and SIGTERM into [`Command::Drain`]. That comes after `delay`, or with a
    /// second SIGTERM, and the node is unready meanwhile. The default is what its [balancers](crate::net::balancers) need.
    pub fn stop_on_signals(&self, delay: Option<Duration>) -> io::Result<()> {
        let _context = self.first_worker.enter();
        let (mut interrupts, commands) =
            (signal(SignalKind::interrupt())?, self.site.frontend.commands.clone());
        tokio::spawn(async move {
            interrupts.recv().await;
            commands.post(None, Command::Stop);
        });
        let (mut terminations, site) = (signal(SignalKind::terminate())?, self.site.clone());
        tokio::spawn(async move {
            terminations.recv().await;
            let Site { frontend, balancers, .. } = &*site;
            let delay = delay.unwrap_or_else(|| balancers.stop_delay(Instant::now()));
            if !delay.is_zero() {
                frontend.is_stopping.store(true, Relaxed);
                tracing::info!("{} is unready, and drains in {delay:?}", frontend.me);
                _ = tokio::time::timeout(delay, terminations.recv()).await;
            }
            frontend.commands.post(None, Command::Drain);
        });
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
/// handshakes, or else one from the source that has the most, so that a flood cannot either. Of
/// those it is the oldest that is not an administrator's. Administrators are spared only up to half
/// of the places, since in an open cluster everybody is one.
fn make_room(strangers: &mut VecDeque<Weak<Connection>>, max_strangers: usize) {
    let mut waiting = Vec::from_iter(strangers.drain(..).filter_map(|it| it.upgrade()));
    waiting.retain(|it| it.is_stranger());
    if waiting.len() > max_strangers {
        let mut crowds = BTreeMap::<_, Vec<_>>::new();
        waiting
            .iter()
            .enumerate()
            .for_each(|(at, it)| crowds.entry(it.source).or_default().push(at));
        let crowd = crowds.into_values().max_by_key(|it| (it.len(), Reverse(it[0])));
        let crowd = crowd.expect("there are too many");
        let is_common = |&&at: &&usize| !waiting[at].has_administrator();
        let oldest_common = crowd.iter().take(max_strangers / 2).find(is_common);
        let refused = waiting.iter().position(|it| it.was_refused());
        waiting.remove(refused.or(oldest_common.copied()).unwrap_or(crowd[0])).give_way();
    }
    strangers.extend(waiting.iter().map(Arc::downgrade));
}

/// The client's address, or with IPv6 its network, since one machine may use all the addresses of that.
pub(crate) fn source_of(stream: &net::TcpStream) -> IpAddr {
    match stream.peer_addr().map(|address| address.ip().to_canonical()) {
        Ok(IpAddr::V6(address)) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address.unwrap_or(Ipv6Addr::UNSPECIFIED.into()),
    }
}

async fn accept(mut listener: Watched<TcpListener>, site: Arc<Site>) {
    let places = Arc::new(Semaphore::new(site.frontend.tenants.max_connections));
    let max_strangers = site.limits.strangers.min(site.frontend.tenants.max_strangers);
    let mut strangers: VecDeque<Weak<Connection>> = VecDeque::new();
    loop {
        let place = places.clone().acquire_owned().await;
        match listener.accept().await.and_then(|(stream, backlog)| {
            Ok((stream.into_std()?, backlog, site.workers.lobby.next_worker()?))
        }) {
            Ok((stream, backlog, worker)) => {
                let connection = Connection::new(site.clone(), backlog, source_of(&stream));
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
