//! When a node was last *in touch*, which means that it would have heard of a revocation.
//!
//! A sequencer is in touch while epochs arrive, and a replica when such a sequencer bears out its copy of the tokens.

use std::{
    ops::Range,
    sync::Mutex,
    time::{Duration, Instant},
};

#[derive(Default)]
pub struct Touch(Mutex<Option<Range<Instant>>>);

impl Touch {
    /// A silence of over `max_gap` counts as a break.
    pub fn note(&self, max_gap: Duration) {
        let (now, since) = (Instant::now(), self.unbroken_since(max_gap));
        *self.0.lock().unwrap() = Some(since.unwrap_or(now)..now);
    }

    /// For how long news has kept coming since the last break.
    pub fn lasted(&self) -> Duration {
        self.0.lock().unwrap().as_ref().map_or(Duration::ZERO, |it| it.end - it.start)
    }

    /// When the last break ended, unless the node has now been out of touch for `max_gap`.
    pub fn unbroken_since(&self, max_gap: Duration) -> Option<Instant> {
        self.0.lock().unwrap().as_ref().filter(|it| it.end.elapsed() < max_gap).map(|it| it.start)
    }
}
