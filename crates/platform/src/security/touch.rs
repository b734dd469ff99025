//! When a node was last *in touch*, which means that it would have heard of a revocation.
//!
//! A sequencer is in touch while recent epochs arrive, and a replica when such a sequencer bears out its copy of the tokens.

use std::{
    ops::Range,
    sync::{Mutex, OnceLock},
    time::Duration,
};

// A lease must run out while the machine sleeps too.
use boot_time::Instant;

#[derive(Default)]
pub struct Touch {
    unbroken: Mutex<Option<Range<Instant>>>,
    first: OnceLock<Instant>,
}

impl Touch {
    /// Notes that the node was in touch `ago`. A silence of over `max_gap` counts as a break.
    pub fn note(&self, ago: Duration, max_gap: Duration) {
        let Some(at) = Instant::now().checked_sub(ago).filter(|_| ago < max_gap) else { return };
        self.first.get_or_init(|| at);
        let mut unbroken = self.unbroken.lock().unwrap();
        let last = unbroken.take().filter(|it| it.end.elapsed() < max_gap);
        *unbroken = Some(last.map_or(at..at, |it| it.start..it.end.max(at)));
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
