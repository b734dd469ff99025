//! Threads for a replica's disk work, and for a sequencer's planning. Hundreds of replicas may share a
//! machine, so a thread is started only when all the others are busy.
//!
//! The queue's bound is the core's own, which limits the jobs it has outstanding.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread::JoinHandle,
};

use crossbeam_channel::{Receiver, Sender};

use lockstep_executor::Urgency;
use lockstep_platform::{reactor::Inbox, threads};

#[derive(Clone, Copy)]
pub struct Kind {
    name: &'static str,
    max_threads: usize,
    /// Added to the process's own.
    pub niceness: i32,
}

pub const LOADS: Kind = Kind { name: "load", max_threads: Urgency::Load.max_jobs(), niceness: 0 };
pub const BULK: Kind = Kind { name: "bulk", max_threads: Urgency::Bulk.max_jobs(), niceness: 10 };
pub const SCANS: Kind = Kind { name: "scan", max_threads: Urgency::Scan.max_jobs(), niceness: 10 };
pub const BACKGROUND: Kind =
    Kind { name: "background", max_threads: Urgency::Background.max_jobs(), niceness: 10 };
pub const PLANNER: Kind = Kind { name: "planner", max_threads: 1, niceness: 0 };
pub const REGISTRAR: Kind = Kind { name: "registrar", max_threads: 1, niceness: 0 };
pub const REFILL: Kind = Kind { name: "refill", max_threads: 1, niceness: 10 };
pub const CHANGES: Kind =
    Kind { name: "changes", max_threads: Urgency::Changes.max_jobs(), niceness: 10 };

/// Dropping it abandons the queue and waits for the running jobs, which releases the store.
pub struct Pool<Job, Done> {
    kind: Kind,
    work: Arc<dyn Fn(Job) -> Done + Send + Sync>,
    finished: Arc<Inbox<Done>>,
    sender: Option<Sender<Job>>,
    queue: Receiver<Job>,
    unfinished_jobs: Arc<AtomicUsize>,
    threads: Vec<JoinHandle<()>>,
}

impl<Job: Send + 'static, Done: Send + 'static> Pool<Job, Done> {
    pub fn new(
        kind: Kind,
        work: impl Fn(Job) -> Done + Send + Sync + 'static,
        finished: Arc<Inbox<Done>>,
    ) -> Self {
        let (sender, queue) = crossbeam_channel::unbounded();
        let (work, sender, unfinished_jobs) = (Arc::new(work), Some(sender), Arc::default());
        Pool { kind, work, finished, sender, queue, unfinished_jobs, threads: Vec::new() }
    }

    pub fn run(&mut self, jobs: Vec<Job>) {
        for job in jobs {
            let busy = self.unfinished_jobs.fetch_add(1, Relaxed);
            if busy >= self.threads.len() && self.threads.len() < self.kind.max_threads {
                self.start_thread();
            }
            self.sender
                .as_ref()
                .and_then(|sender| sender.send(job).ok())
                .expect("both ends are here");
        }
    }

    fn start_thread(&mut self) {
        let (queue, work, finished) =
            (self.queue.clone(), self.work.clone(), self.finished.clone());
        let (unfinished_jobs, niceness) = (self.unfinished_jobs.clone(), self.kind.niceness);
        self.threads.push(threads::spawn(self.kind.name, move || {
            // On Linux this changes the calling thread alone.
            _ = rustix::process::nice(niceness);
            for job in queue {
                let done = work(job);
                unfinished_jobs.fetch_sub(1, Relaxed);
                finished.post(done);
            }
        }));
    }
}

impl<Job, Done> Drop for Pool<Job, Done> {
    fn drop(&mut self) {
        self.sender = None;
        self.queue.try_iter().for_each(drop);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use lockstep_model::Time;

    use super::*;
    use lockstep_platform::reactor::Reactor;

    #[test]
    fn threads_are_started_only_for_jobs_that_would_wait() {
        let mut reactor = Reactor::new().unwrap();
        let finished = reactor.inbox();
        let meet = |barrier: Arc<Barrier>| barrier.wait();
        let mut pool = Pool::new(BACKGROUND, meet, finished.clone());
        for (together, threads) in [(0, 0), (1, 1), (1, 1), (3, 3), (2, 3)] {
            let barrier = Arc::new(Barrier::new(together));
            pool.run(vec![barrier; together]);
            let mut done = 0;
            while done < together {
                reactor.wait(Time { micros: u64::MAX }).unwrap();
                done += finished.take().len();
            }
            assert_eq!(pool.threads.len(), threads);
        }
    }
}
