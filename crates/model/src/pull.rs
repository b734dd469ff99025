//! When to ask for data that has not arrived, and whom to ask.
//!
//! Any message can be lost, and any node can be down. Lockstep's senders do not keep track of what
//! got through: a node that lacks something asks for it. All such data is a function of the log, so
//! several nodes can supply it, and a duplicate reply is harmless. Parts, epochs, slices, row sets
//! and state are all recovered in this way, and a [`Pull`] schedules the requests for each:
//!
//! 1. Most data is sent unasked, so the first request waits for a *grace period*.
//! 2. Each request has a *timeout*. When it expires, the next request goes to the next source.
//! 3. A *round* is one request to each of the three zones. The timeout grows after each round, and
//!    not after each request: one silent source is probably down, but three suggest an overload.
//! 4. When a reply helps but leaves more to fetch, the same source is asked again at once. So a
//!    long catch-up runs at the speed of the replies, with one request outstanding.
//!
//! A `Pull` sends nothing, and never gives up. Its owner turns the number of an attempt into a
//! node, sends the request, asks to be woken at [`Pull::due`], and drops the `Pull` when done.

use std::time::Duration;

use crate::{Time, Zone};

/// The timers of one kind of pull. Their values are in [`PullTuning`](crate::tuning::PullTuning).
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PullTimers {
    /// How long to wait for the data to arrive unasked.
    pub grace: Duration,
    /// How long to wait for a reply in the first round. Round `n` waits `n` times as long.
    pub timeout: Duration,
    /// The timeout grows no further than this.
    pub max_timeout: Duration,
}

impl PullTimers {
    /// Timers with no backoff, whose grace period is one timeout.
    pub fn every(interval: Duration) -> PullTimers {
        PullTimers { grace: interval, timeout: interval, max_timeout: interval }
    }
}

/// The schedule of requests for one missing thing. It does not hold its timers, because a replica
/// keeps a `Pull` for every row set that it awaits.
#[derive(Clone, Copy, Debug)]
pub struct Pull {
    due: Time,
    /// The number of the next attempt.
    attempts: u32,
}

impl Pull {
    /// The number of attempts in a round.
    pub const ROUND: u32 = Zone::ALL.len() as u32;

    /// For data that nobody will send unasked.
    pub const AT_ONCE: Pull = Pull::at(Time { micros: 0 });

    /// For data that is not to be asked for before `due`.
    pub const fn at(due: Time) -> Pull {
        Pull { due, attempts: 0 }
    }

    /// For data that is probably on its way.
    #[inline]
    pub fn after_grace(now: Time, timers: &PullTimers) -> Pull {
        Pull::at(now + timers.grace)
    }

    /// When the next request is to be sent.
    #[inline]
    pub fn due(&self) -> Time {
        self.due
    }

    pub fn has_asked(&self) -> bool {
        self.attempts > 0
    }

    /// If a request is due, starts its timeout and returns the number of the attempt, from 0. The
    /// caller rotates over its sources by sending the request to `first_zone.plus(attempt)`.
    pub fn poll(&mut self, now: Time, timers: &PullTimers) -> Option<u32> {
        if now < self.due {
            return None;
        }
        let attempt = self.attempts;
        self.attempts = attempt.wrapping_add(1);
        self.due = now + (timers.timeout * (1 + attempt / Pull::ROUND)).min(timers.max_timeout);
        Some(attempt)
    }

    /// Notes that the last request brought some of the data. The next request is due at once, to
    /// the same zone, and without backoff. Data that arrives during the grace period changes nothing.
    pub fn progressed(&mut self) {
        if self.has_asked() {
            *self = Pull { attempts: (self.attempts - 1) % Pull::ROUND, ..Pull::AT_ONCE };
        }
    }

    /// Moves the next request to another time, without changing its source or its backoff.
    pub fn reschedule(&mut self, due: Time) {
        self.due = due;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMERS: PullTimers = PullTimers {
        grace: Duration::from_millis(4),
        timeout: Duration::from_millis(10),
        max_timeout: Duration::from_millis(25),
    };

    fn at(millis: u64) -> Time {
        Time { micros: millis * 1000 }
    }

    /// Polls every millisecond. Returns the time and the attempt of each request.
    fn requests(pull: &mut Pull, millis: std::ops::Range<u64>) -> Vec<(u64, u32)> {
        millis.filter_map(|now| Some((now, pull.poll(at(now), &TIMERS)?))).collect()
    }

    #[test]
    fn after_the_grace_period_every_source_is_tried_before_the_timeout_grows_to_its_limit() {
        let mut pull = Pull::after_grace(at(0), &TIMERS);
        assert_eq!(requests(&mut pull, 0..34), [(4, 0), (14, 1), (24, 2)]);
        assert_eq!(requests(&mut pull, 34..94), [(34, 3), (54, 4), (74, 5)]);
        assert_eq!(requests(&mut pull, 94..150), [(94, 6), (119, 7), (144, 8)]);
        assert_eq!(pull.due(), at(169));
    }

    #[test]
    fn a_source_that_helps_is_asked_again_at_once_until_it_goes_silent() {
        let mut pull = Pull::AT_ONCE;
        assert_eq!(requests(&mut pull, 0..51).last(), Some(&(50, 4)));
        for now in [52, 54] {
            pull.progressed();
            assert_eq!(pull.poll(at(now), &TIMERS), Some(1), "attempts 4 and 1 share a zone");
        }
        assert_eq!(requests(&mut pull, 54..70), [(64, 2)]);
    }

    #[test]
    fn data_that_arrives_unasked_does_not_end_the_grace_period() {
        let mut pull = Pull::after_grace(at(0), &TIMERS);
        pull.progressed();
        assert_eq!(requests(&mut pull, 0..10), [(4, 0)]);
    }

    #[test]
    fn a_node_that_was_paused_sends_one_request_and_not_all_that_it_missed() {
        let mut pull = Pull::AT_ONCE;
        assert_eq!(requests(&mut pull, 5000..5010), [(5000, 0)]);
    }

    #[test]
    fn rescheduling_keeps_the_place_in_the_rotation() {
        let mut pull = Pull::AT_ONCE;
        assert_eq!(requests(&mut pull, 0..11), [(0, 0), (10, 1)]);
        pull.reschedule(at(100));
        assert_eq!(requests(&mut pull, 11..101), [(100, 2)]);
    }
}
