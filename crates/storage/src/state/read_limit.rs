//! Keeps a flood of reads from starving compaction.
//!
//! The kernel shares a core between threads, and a long queue of reads has sixteen or more to compaction's one.
//! Compaction that falls behind leaves more tables to look in, so each read costs more, and the queue never ends.
//!
//! So while compaction is behind, those threads together get a third of a core. Only processor time counts,
//! and reads that wait for a slow disk still run side by side.

use std::{
    sync::{Mutex, MutexGuard},
    thread,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

const CORE_DIVISOR: u32 = 3;

/// It holds the time before which no further read may begin.
pub struct ReadLimit(Mutex<Instant>);

impl ReadLimit {
    pub fn new() -> ReadLimit {
        ReadLimit(Mutex::new(Instant::now()))
    }

    pub fn run<T>(&self, read: impl FnOnce() -> T) -> T {
        let wait = self.next().saturating_duration_since(Instant::now());
        thread::sleep(wait);
        let (began, cpu_before) = (Instant::now(), thread_cpu());
        let result = read();
        let mut next = self.next();
        *next = next.max(began) + (thread_cpu() - cpu_before) * CORE_DIVISOR;
        result
    }

    fn next(&self) -> MutexGuard<'_, Instant> {
        self.0.lock().expect("no thread has panicked")
    }
}

pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}
