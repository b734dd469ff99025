//! Measuring time in a process that can be paused.
//!
//! A process may be frozen between any two instructions, by a signal, a migration or a swap storm,
//! and its monotonic clock runs on meanwhile. Code that measures time must choose which mistake it
//! can afford:
//!
//! - Time that the process *gives*, to a caller or to itself, must leave pauses out, or it is used
//!   up before anyone could act. [`RunningClock`] measures such time. It is the one place where a
//!   pause is recognised.
//! - The *age* of a request must include pauses, and every other wait. [`LastEmpty`] bounds that
//!   age without needing to know why the request waited.

use std::time::Duration;

use crate::Time;

/// Counts the time for which a process has been running.
///
/// The owner promises to call [`RunningClock::advance`] well within every `max_gap`, so a longer
/// gap is a pause.
pub struct RunningClock {
    max_gap: Duration,
    pause_counts_as: Duration,
    last_reading: Time,
    running: Duration,
}

impl RunningClock {
    /// A pause counts as `max_gap`, so that the clock still moves in a process that is always late.
    pub fn new(now: Time, max_gap: Duration) -> RunningClock {
        RunningClock { pause_counts_as: max_gap, ..RunningClock::skipping_pauses(now, max_gap) }
    }

    /// A pause counts as nothing. This suits a timeout that is no longer than `max_gap`.
    pub fn skipping_pauses(now: Time, max_gap: Duration) -> RunningClock {
        let (pause_counts_as, running) = Default::default();
        RunningClock { max_gap, pause_counts_as, last_reading: now, running }
    }

    /// If a pause has just ended, returns the last reading before the pause.
    #[inline]
    pub fn advance(&mut self, now: Time) -> Option<Time> {
        let before = std::mem::replace(&mut self.last_reading, now);
        let was_paused = now - before > self.max_gap;
        self.running += if was_paused { self.pause_counts_as } else { now - before };
        was_paused.then_some(before)
    }

    pub fn running(&self) -> Duration {
        self.running
    }
}

/// When a source of requests, such as a socket, was last known to be empty. Whatever is read from
/// the source arrived after that.
///
/// The owner looks at the source at intervals, and a look is believed only at the next one.
/// Requests that were read just before a look may not have been dated yet. And just after a pause,
/// a socket seems empty until the process has asked the kernel about it again.
pub struct LastEmpty<Moment> {
    believed: Moment,
    latest: Moment,
}

impl<Moment: Copy> LastEmpty<Moment> {
    /// For a source into which nothing can have come before `since`.
    pub fn new(since: Moment) -> LastEmpty<Moment> {
        LastEmpty { believed: since, latest: since }
    }

    /// Notes that a look has found the source empty as of that moment.
    pub fn found_empty(&mut self, as_of: Moment) {
        self.believed = std::mem::replace(&mut self.latest, as_of);
    }

    pub fn since(&self) -> Moment {
        self.believed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_reported_once_and_counts_only_as_the_longest_gap() {
        let at = |millis: u64| Time { micros: 1000 * millis };
        let mut clock = RunningClock::new(at(0), Duration::from_millis(200));
        let pauses = [50, 250, 60_000, 60_050].map(|millis| clock.advance(at(millis)));
        assert_eq!(pauses, [None, None, Some(at(250)), None]);
        assert_eq!(clock.running(), Duration::from_millis(50 + 200 + 200 + 50));
    }

    #[test]
    fn a_look_is_believed_only_at_the_next_one() {
        let mut socket = LastEmpty::new(0);
        let believed = [10, 20, 30].map(|moment| {
            socket.found_empty(moment);
            socket.since()
        });
        assert_eq!(believed, [0, 10, 20]);
    }
}
