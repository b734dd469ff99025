//! A sequencer that has stood still cannot tell how old the requests in its sockets are.
//!
//! A request's deadline counts from when the core first sees it. One that waited out a long pause
//! may have been answered elsewhere meanwhile, and would run again now that its id is forgotten.

use std::time::Duration;

use lockstep_model::{Settings, Time};

/// Time to read all that clients had already sent.
const BACKLOG_LASTS: Duration = Duration::from_secs(2);

pub struct Stall {
    /// Our clients send copies for half of `request_ttl`, which would leave the other half for this.
    /// But others may go on nearly to its end.
    longest_harmless: Duration,
    last_turn: Time,
    suspect_until: Time,
}

impl Stall {
    pub fn new(settings: &Settings, now: Time) -> Stall {
        let longest_harmless = settings.copy_lifetime.min(settings.request_ttl / 2);
        Stall { longest_harmless, last_turn: now, suspect_until: now }
    }

    /// Notes a turn, and says whether the requests that arrive in it may be too old to take.
    pub fn taints_turn(&mut self, now: Time) -> bool {
        let gap = now - std::mem::replace(&mut self.last_turn, now);
        if gap > self.longest_harmless {
            tracing::warn!("stood still for {gap:?}: refusing the requests that have waited");
            self.suspect_until = now + BACKLOG_LASTS;
        }
        now < self.suspect_until
    }
}
