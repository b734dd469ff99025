//! Tells callers the log's time, with which they date their requests.
//!
//! The core's thread sets it before it hands out a turn's answers. On a replica it stays 0.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use lockstep_model::LogTime;

#[derive(Default)]
pub struct LogClock(AtomicU64);

impl LogClock {
    pub fn set(&self, time: LogTime) {
        // A store in every turn would take the cache line from the threads that read it.
        if self.millis() != time.millis {
            self.0.store(time.millis, Relaxed);
        }
    }

    pub(crate) fn millis(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Whether a copy that is taken now would have expired by this date. Either this node is far
    /// behind, or the date is no time of this log, and would let a held copy run again.
    pub(crate) fn is_far_before(&self, sent_after_ms: u64, copy_lifetime: Duration) -> bool {
        Duration::from_millis(sent_after_ms.saturating_sub(self.millis())) > copy_lifetime
    }

    /// Whether a request with this date has used up its timeout. The clock may be far behind, so
    /// ask only after something that was sent for the request has been ordered.
    pub(crate) fn has_timed_out(&self, sent_after_ms: Option<u64>, timeout: Duration) -> bool {
        let age = |sent| Duration::from_millis(self.millis().saturating_sub(sent));
        sent_after_ms.is_some_and(|sent| age(sent) > timeout)
    }
}
