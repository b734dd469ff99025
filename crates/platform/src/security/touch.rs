//! When a node was last *in touch*, which means that it would have heard of a revocation.
//!
//! A sequencer is in touch while epochs arrive, and a replica when such a sequencer bears out its copy of the tokens.

use std::{
    ops::Range,
    sync::{Mutex, OnceLock},
    time::{Duration, Instant},
};

#[derive(Default)]
pub struct Touch {
    unbroken: Mutex<Option<Range<Instant>>>,
    first: OnceLock<Instant>,
}

impl Touch {
    /// A silence of over `max_gap` counts as a break.
    pub fn note(&self, max_gap: Duration) {
        let (now, since) = (Instant::now(), self.unbroken_since(max_gap));
        self.first.get_or_init(|| now);
        *self.unbroken.lock().unwrap() = Some(since.unwrap_or(now)..now);
    }

    pub fn has_had_break(&self) -> bool {
        self.unbroken.lock().unwrap().as_ref().is_some_and(|it| Some(&it.start) > self.first.get())
    }

    /// For how long news has kept coming since the last break.
    pub fn lasted(&self) -> Duration {
        self.unbroken.lock().unwrap().as_ref().map_or(Duration::ZERO, |it| it.end - it.start)
    }

    /// When the last break ended, unless the node has now been out of touch for `max_gap`.
    pub fn unbroken_since(&self, max_gap: Duration) -> Option<Instant> {
        self.unbroken
            .lock()
            .unwrap()
            .as_ref()
            .filter(|it| it.end.elapsed() < max_gap)
            .map(|it| it.start)
    }
}
