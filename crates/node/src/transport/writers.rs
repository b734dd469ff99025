//! Threads that write to sockets beside the core's thread.
//!
//! A write runs the kernel's whole network stack, and wakes the receiver if that is on this machine. In a
//! large cluster that takes a third of a sequencer's core thread, and the last of 20 replicas gets its slice
//! long after the first. But waking a writer costs as much as a write. So the writers are woken only for a
//! turn with many frames, or while the core is busy.
//!
//! The core takes links from the same queue whenever it has nothing else to do, or the writers are late. So
//! a writer that waits for a processor delays no frame for long.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex},
    thread::JoinHandle,
    time::{Duration, Instant},
};

use lockstep_model::Time;
use lockstep_platform::threads;

use super::link::Link;

const MAX_WRITERS: usize = 2;
/// A writer that had to share the core's processor would only add switches.
const PROCESSORS_PER_WRITER: usize = 3;
/// One writer is woken for this many frames, and while the core is busy, for fewer.
const FRAMES_PER_WRITER: usize = 8;
const FRAMES_PER_WRITER_WHEN_BUSY: usize = 2;
/// The core is busy if it has worked for over half of such a period.
const BUSY_PERIOD: Duration = Duration::from_millis(50);
/// After this long in the queue, a link comes before the core's other work.
const MAX_WAIT: Duration = Duration::from_millis(1);

pub struct Writers {
    shared: Arc<Shared>,
    /// They start when they are first needed.
    threads: Vec<JoinHandle<()>>,
    max_threads: usize,
    is_core_busy: bool,
    /// When the present period began, and how long the core had worked by then.
    period: (Time, Duration),
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_work: Condvar,
}

#[derive(Default)]
struct Queue {
    links: VecDeque<(Arc<Link>, Instant)>,
    is_closed: bool,
}

impl Writers {
    pub fn new(processors: usize) -> Writers {
        Writers {
            shared: Arc::default(),
            threads: Vec::new(),
            max_threads: (processors / PROCESSORS_PER_WRITER).min(MAX_WRITERS),
            is_core_busy: false,
            period: Default::default(),
        }
    }

    /// `busy` is all the time that the core has worked since it started.
    pub fn note_load(&mut self, now: Time, busy: impl FnOnce() -> Duration) {
        let (began, busy_before) = self.period;
        if now - began >= BUSY_PERIOD {
            self.period = (now, busy());
            self.is_core_busy = self.period.1.saturating_sub(busy_before) > (now - began) / 2;
        }
    }

    /// How many writers are worth waking for so many frames.
    pub fn wanted_for(&self, frames: usize) -> usize {
        let least = usize::from(self.is_core_busy && frames >= FRAMES_PER_WRITER_WHEN_BUSY);
        (frames / FRAMES_PER_WRITER).max(least).min(self.max_threads)
    }

    pub fn hand_over(&mut self, links: impl Iterator<Item = Arc<Link>>, writers: usize) {
        let now = Instant::now();
        self.shared.queue.lock().unwrap().links.extend(links.map(|link| (link, now)));
        while self.threads.len() < writers {
            let shared = self.shared.clone();
            self.threads.push(threads::spawn("peer-writer", move || shared.serve()));
        }
        (0..writers).for_each(|_| self.shared.has_work.notify_one());
    }

    pub fn has_queued(&self) -> bool {
        !self.shared.queue.lock().unwrap().links.is_empty()
    }

    /// Writes the next link on the calling thread.
    pub fn write_next(&self) {
        let next = self.shared.queue.lock().unwrap().links.pop_front();
        next.into_iter().for_each(|(link, _)| write(&link));
    }

    /// Writes the links that have waited too long on the calling thread.
    pub fn write_overdue(&self) {
        let queue = &self.shared.queue;
        let next = || queue.lock().unwrap().links.pop_front_if(|(_, at)| at.elapsed() > MAX_WAIT);
        std::iter::from_fn(next).for_each(|(link, _)| write(&link));
    }
}

/// What was handed over is still written, so a node that stops loses none of its last turn's messages.
impl Drop for Writers {
    fn drop(&mut self) {
        self.shared.queue.lock().unwrap().is_closed = true;
        self.shared.has_work.notify_all();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Shared {
    fn serve(&self) {
        let is_idle = |queue: &mut Queue| queue.links.is_empty() && !queue.is_closed;
        let next = || {
            let queue = self.queue.lock().unwrap();
            self.has_work.wait_while(queue, is_idle).unwrap().links.pop_front()
        };
        std::iter::from_fn(next).for_each(|(link, _)| write(&link));
    }
}

fn write(link: &Link) {
    if link.flush().is_err() {
        link.stream.shut_down();
    }
}
