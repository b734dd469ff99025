//! Tells callers the log's time, with which they date their requests.
//!
//! The core's thread sets it before it hands out a turn's answers. On a replica it stays 0.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use lockstep_model::LogTime;

/// A time counts as the present for this long, which outlasts an election.
const PRESENT_FOR: Duration = Duration::from_secs(5);
/// No sequencer that is in touch with the epoch log is this far behind it.
const MAX_LAG: Duration = Duration::from_secs(3600);
/// Log time takes at least 19 years to get here. Unix time in milliseconds has passed it.
const MAX_LOG_TIME_MS: u64 = 1_000_000_000_000;

#[derive(Default)]
pub struct LogClock {
    millis: AtomicU64,
    /// With the epoch log. The time need not move meanwhile: it stands still while there is no room
    /// for idle epochs.
    in_touch_at: Mutex<Option<Instant>>,
}

impl LogClock {
    pub fn set(&self, time: LogTime, is_in_touch: bool) {
        // A store in every turn would take the cache line from the threads that read it.
        if self.millis() != time.millis {
            self.millis.store(time.millis, Relaxed);
        }
        if is_in_touch {
            *self.in_touch_at.lock().unwrap() = Some(Instant::now());
        }
    }

    pub(crate) fn millis(&self) -> u64 {
        self.millis.load(Relaxed)
    }

    /// The time, unless this sequencer has been cut off, stopped or restarted since it learned it.
    pub(crate) fn present_millis(&self, now: Instant) -> Option<u64> {
        let in_touch_at = (*self.in_touch_at.lock().unwrap())?;
        (now - in_touch_at < PRESENT_FOR).then(|| self.millis())
    }

    /// Whether the date is more than `copy_lifetime` ahead. Either this node is far behind, or the
    /// date is no time of this log.
    pub(crate) fn is_far_before(&self, sent_after_ms: u64, copy_lifetime: Duration) -> bool {
        Duration::from_millis(sent_after_ms.saturating_sub(self.millis())) > copy_lifetime
    }

    /// Whether the date cannot have come from this cluster, however far behind this node is.
    pub(crate) fn is_foreign(&self, date_ms: u64, now: Instant) -> bool {
        date_ms > MAX_LOG_TIME_MS
            || self.present_millis(now).is_some() && self.is_far_before(date_ms, MAX_LAG)
    }

    /// Whether a request with this date has used up its timeout. The clock may be far behind, so
    /// ask only after something that was sent for the request has been ordered.
    pub(crate) fn has_timed_out(&self, sent_after_ms: Option<u64>, timeout: Duration) -> bool {
        let age = |sent| Duration::from_millis(self.millis().saturating_sub(sent));
        sent_after_ms.is_some_and(|sent| age(sent) > timeout)
    }
}

#[test]
fn only_a_time_that_was_lately_heard_from_the_epoch_log_is_the_present() {
    let (clock, before) = (LogClock::default(), Instant::now());
    clock.set(LogTime { millis: 5 }, false);
    assert_eq!(clock.present_millis(before), None);
    clock.set(LogTime { millis: 6 }, true);
    assert_eq!(clock.present_millis(before), Some(6));
    assert_eq!(clock.present_millis(Instant::now() + PRESENT_FOR), None);
}

#[test]
fn a_time_that_stands_still_is_the_present_while_the_sequencer_is_in_touch() {
    let (clock, before) = (LogClock::default(), Instant::now());
    clock.set(LogTime { millis: 5 }, false);
    clock.set(LogTime { millis: 5 }, true);
    assert_eq!(clock.present_millis(before), Some(5));
}

#[test]
fn only_a_sequencer_that_is_in_touch_takes_a_possible_log_time_for_a_mistake() {
    let (clock, now) = (LogClock::default(), Instant::now());
    let (unix_s, unix_ms) = (1_800_000_000, 1_800_000_000_000);
    assert!(clock.is_foreign(unix_ms, now) && !clock.is_foreign(unix_s, now));
    clock.set(LogTime { millis: 5 }, true);
    assert!(clock.is_foreign(unix_s, now) && !clock.is_foreign(60_000, now));
}
