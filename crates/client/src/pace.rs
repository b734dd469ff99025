//! How often the sequencers are asked for their status.
//!
//! A fleet has thousands of clients, and most are idle at any time. So a client asks often only while it sends requests.
//! An old status costs a request at most a hop or a hedge, and a lost connection is noticed without one.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::time::{Instant, sleep};

pub(crate) const STATUS_INTERVAL: Duration = Duration::from_millis(500);
/// While a sequencer is missing, since it may come back at another address.
const TROUBLED_INTERVAL: Duration = Duration::from_secs(2);
/// The log's time is then still good for a deadline, which allows 10 s.
const IDLE_INTERVAL: Duration = Duration::from_secs(4);
/// An idle client must still hear the time in each quarter of an id's window.
const WINDOW_DIVISOR: u32 = 16;

pub(crate) struct Pace {
    idle_interval: Duration,
    uses: AtomicU64,
    troubles: AtomicU64,
    /// Each link holds a clone while its sequencer serves.
    pub serving: Arc<()>,
}

impl Pace {
    pub fn new(request_ttl_s: u32) -> Pace {
        let window = Duration::from_secs(request_ttl_s.into());
        let (uses, troubles, serving) = Default::default();
        Pace { idle_interval: IDLE_INTERVAL.min(window / WINDOW_DIVISOR), uses, troubles, serving }
    }

    pub fn note_use(&self) {
        self.uses.fetch_add(1, Relaxed);
    }

    pub fn note_trouble(&self) {
        self.troubles.fetch_add(1, Relaxed);
    }

    pub fn any_serves(&self) -> bool {
        Arc::strong_count(&self.serving) > 1
    }

    /// Waits until a sequencer that serves is to be asked again.
    pub async fn rest(&self) {
        let (began, uses, troubles) =
            (Instant::now(), self.uses.load(Relaxed), self.troubles.load(Relaxed));
        loop {
            sleep(STATUS_INTERVAL).await;
            let is_troubled =
                self.troubles.load(Relaxed) != troubles && began.elapsed() >= TROUBLED_INTERVAL;
            if self.uses.load(Relaxed) != uses
                || is_troubled
                || began.elapsed() >= self.idle_interval
            {
                return;
            }
        }
    }
}
