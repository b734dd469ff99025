//! The API's threads, and how they are divided between tenants.
//!
//! Each thread runs a single-threaded runtime, so serving a connection never wakes a second thread.
//! Such a runtime takes its tasks in turn, so a tenant with a thousand busy connections would delay
//! every other connection on the same thread. Each tenant therefore gets a *crew* of threads of its
//! own, and the kernel's scheduler divides the processors between the crews.
//!
//! A connection starts in the *lobby*, which is the crew for callers that have shown no token. In an
//! open cluster it stays there. Threads are started when they are first needed, and their number is
//! bounded: tenants beyond [`MAX_CREWS`] share the least used crew.

use std::{
    io, panic,
    sync::{Arc, Mutex},
    thread::JoinHandle,
};

use tokio::{
    runtime::{self, Handle},
    sync::oneshot,
};

use lockstep_platform::threads;

use super::naps;

const MAX_CREWS: usize = 8;
/// Added to the process's own, for the threads behind [`on_helper`].
const HELPER_NICENESS: i32 = 10;

pub struct Workers {
    pub lobby: Crew,
    crews: [Arc<Crew>; MAX_CREWS],
}

pub struct Crew {
    max_threads: usize,
    /// `None` once the server has stopped.
    running: Mutex<Option<Running>>,
}

#[derive(Default)]
struct Running {
    workers: Vec<Worker>,
    turn: usize,
}

struct Worker {
    handle: Handle,
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Workers {
    pub fn new(threads_per_crew: usize) -> Workers {
        let crew = || Crew::new(threads_per_crew);
        Workers { lobby: crew(), crews: std::array::from_fn(|_| crew().into()) }
    }

    /// The crew that the fewest tenants hold.
    pub fn least_used_crew(&self) -> Arc<Crew> {
        self.crews
            .iter()
            .min_by_key(|crew| Arc::strong_count(crew))
            .expect("there are crews")
            .clone()
    }

    /// Drops every connection, and waits for the threads to end.
    pub fn stop(&self) {
        // A connection that has moved to a crew still uses the lobby's timers.
        for crew in self.crews.iter().map(Arc::as_ref).chain([&self.lobby]) {
            let running = crew.running.lock().unwrap().take();
            for Worker { stop, thread, .. } in running.into_iter().flat_map(|it| it.workers) {
                drop(stop);
                _ = thread.join();
            }
        }
    }
}

impl Crew {
    pub fn new(max_threads: usize) -> Crew {
        Crew { max_threads, running: Some(Running::default()).into() }
    }

    /// The runtime for one more connection. The crew's threads take turns.
    pub fn next_worker(&self) -> io::Result<Handle> {
        let mut running = self.running.lock().unwrap();
        let running = running.as_mut().ok_or_else(|| io::Error::other("the node is stopping"))?;
        let turn = running.turn;
        if turn == running.workers.len() {
            running.workers.push(Worker::start()?);
        }
        running.turn = (turn + 1) % self.max_threads;
        Ok(running.workers[turn].handle.clone())
    }
}

impl Worker {
    fn start() -> io::Result<Worker> {
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .on_thread_park(naps::before_park)
            .on_thread_unpark(naps::after_park)
            // These three apply to the helper alone. On Linux, niceness belongs to a thread.
            .max_blocking_threads(1)
            .thread_name("api-helper")
            .on_thread_start(|| _ = rustix::process::nice(HELPER_NICENESS))
            .build()?;
        let handle = runtime.handle().clone();
        let (stop, stopped) = oneshot::channel();
        let thread = threads::spawn("api", move || _ = runtime.block_on(stopped));
        Ok(Worker { handle, stop, thread })
    }
}

/// Runs long work on this thread's helper, which has a low priority and does one job at a time. The
/// other connections on this thread go on meanwhile.
pub async fn on_helper<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => panic::resume_unwind(panic),
        // The runtime is stopping, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
