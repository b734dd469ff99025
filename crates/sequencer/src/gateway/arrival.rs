//! Decides until when, in the log's time, a request that is read now may run.
//!
//! # The problem
//!
//! Every copy of a request has a deadline, after which it does nothing. A caller that has given up
//! relies on that, and so does a record that is kept only for a while: that of a write without an id, or a
//! receipt with a retention. But a copy can wait on this machine for any length of time before it is
//! read. If its deadline counted from the reading, it could run long after it was sent.
//!
//! # The idea
//!
//! The deadline counts from the earliest moment at which the copy may have reached this machine.
//! Two waits are taken off its lifetime:
//!
//! - The time that it may have lain unread in a running process. The driver reports how long ago
//!   the copy's socket was [last empty](lockstep_model::clock::LastEmpty).
//! - A pause of the whole process. After a pause the sequencer hears of the newest epochs before it
//!   reads the oldest requests. So until it has run for long enough to read its backlog, it dates
//!   every request by the newest epoch that it knew before the pause.
//!
//! A pause is often counted in both. That only causes a refusal, after which the client sends
//! again.
//!
//! A wait before the copy reaches this machine cannot be seen from here. Only the caller's own
//! [date](super::Submission::sent_after) shows it.
//!
//! # The invariant
//!
//! A copy's deadline is at most `copy_lifetime` after the log's time at which the copy arrived.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{LogTime, Settings, Time, clock::RunningClock, tuning::IntakeTuning};

pub struct ArrivalClock {
    copy_lifetime: Duration,
    /// Running time in which all that clients sent during a pause is read.
    backlog_lasts: Duration,
    /// The most by which the driver overstates the wait of a request that it read at once.
    max_idle_wait: Duration,
    clock: RunningClock,
    /// The newest epoch's time at the end of the last two turns, the earlier first.
    known: [LogTime; 2],
    /// The pauses whose backlog may be unread, oldest first.
    pauses: VecDeque<Pause>,
}

struct Pause {
    began: Time,
    known: LogTime,
    read_by: Duration,
}

impl ArrivalClock {
    pub fn new(settings: &Settings, tuning: &IntakeTuning, now: Time) -> ArrivalClock {
        ArrivalClock {
            copy_lifetime: settings.copy_lifetime,
            backlog_lasts: tuning.pause_backlog_lasts,
            max_idle_wait: tuning.max_idle_wait,
            clock: RunningClock::new(now, tuning.max_turn_gap),
            known: Default::default(),
            pauses: VecDeque::new(),
        }
    }

    /// The deadline of a request whose socket was last empty `waited` ago, or `None` if the request
    /// may be too old to run. `head` is the time of the newest epoch known, however old.
    #[inline]
    pub fn deadline(&mut self, waited: Duration, head: LogTime, now: Time) -> Option<LogTime> {
        // The wait was timed here, and records expire by the epoch leader's clock, which may be faster.
        let life_left = self.copy_lifetime.saturating_sub(waited + waited / 2);
        let deadline = self.earliest(head, now) + life_left;
        (!life_left.is_zero() && deadline >= head).then_some(deadline)
    }

    /// How much of its timeout a request has used up unread: all of a pause that it may have lain
    /// through, or as much of `waited` as is certain.
    pub fn delay(&mut self, waited: Duration, now: Time) -> Duration {
        self.advance(now);
        let paused = self.pauses.front().map_or(Duration::ZERO, |pause| now - pause.began);
        paused.max(waited.saturating_sub(self.max_idle_wait))
    }

    /// The log's time now, or before the oldest pause whose backlog may still be unread.
    #[inline]
    fn earliest(&mut self, head: LogTime, now: Time) -> LogTime {
        self.advance(now);
        let Some(pause) = self.pauses.front() else { return self.known[1] };
        // What the sequencer knew may have been ancient, as at a start, so the pause is also dated
        // by its length. Twice the length allows for a slow clock.
        let since = 2 * (now - pause.began).as_millis() as u64;
        let before_pause = pause.known.max(LogTime { millis: head.millis.saturating_sub(since) });
        // Another pause may have come since `now` was read, and shows only in the next turn.
        before_pause.min(self.known[1])
    }

    pub fn end_turn(&mut self, head: LogTime, now: Time) {
        self.advance(now);
        self.known = [self.known[1], head];
    }

    #[inline]
    fn advance(&mut self, now: Time) {
        let paused_at = self.clock.advance(now);
        let running = self.clock.running();
        if let Some(began) = paused_at {
            // The pause may have begun within the last turn, after the clock was read and before
            // the epochs were. So only what was known a turn earlier is surely from before it.
            let (known, read_by) = (self.known[0], running + self.backlog_lasts);
            self.pauses.push_back(Pause { began, known, read_by });
        }
        while self.pauses.pop_front_if(|pause| pause.read_by < running).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::tuning::Tuning;

    use super::*;

    fn started() -> ArrivalClock {
        let settings = Settings::default();
        ArrivalClock::new(&settings, &Tuning::derive(&settings).unwrap().intake, Time::default())
    }

    /// Turns every 100 ms in a range, with the log's time equal to the clock's plus `ahead_ms`.
    fn run(clock: &mut ArrivalClock, millis: std::ops::RangeInclusive<u64>, ahead_ms: u64) -> u64 {
        let turn = |millis| {
            let (head, now) =
                (LogTime { millis: millis + ahead_ms }, Time { micros: 1000 * millis });
            let earliest = clock.earliest(head, now);
            clock.end_turn(head, now);
            earliest.millis
        };
        millis.step_by(100).map(turn).reduce(|_, last| last).unwrap()
    }

    #[test]
    fn what_is_read_after_pauses_dates_from_before_them_until_the_backlog_is_gone() {
        let mut clock = started();
        assert_eq!(run(&mut clock, 0..=1000, 0), 900);
        assert_eq!(run(&mut clock, 16_000..=16_100, 0), 900);
        assert_eq!(run(&mut clock, 31_000..=32_000, 0), 900);
        assert_eq!(run(&mut clock, 32_100..=34_000, 0), 33_900);
    }

    #[test]
    fn a_pause_counts_against_the_life_of_what_is_read_after_it() {
        let deadline_at = |millis: u64| {
            let mut clock = started();
            run(&mut clock, 0..=1000, 0);
            clock.deadline(Duration::ZERO, LogTime { millis }, Time { micros: 1000 * millis })
        };
        let end = LogTime { millis: 900 } + Settings::default().copy_lifetime;
        assert_eq!([end.millis, end.millis + 1].map(deadline_at), [Some(end), None]);
    }

    #[test]
    fn a_second_pause_counts_though_it_comes_after_the_clock_is_read() {
        let mut clock = started();
        run(&mut clock, 0..=1000, 0);
        run(&mut clock, 2000..=2000, 0);
        assert_eq!(run(&mut clock, 2100..=2100, 600_000), 2000);
        assert_eq!(run(&mut clock, 602_200..=602_200, 0), 900);
    }

    #[test]
    fn a_pause_or_a_long_wait_is_a_delay_and_an_idle_socket_is_not() {
        let mut clock = started();
        let delay_ms = |clock: &mut ArrivalClock, waited_s, millis: u64| {
            clock.delay(Duration::from_secs(waited_s), Time { micros: 1000 * millis }).as_millis()
        };
        run(&mut clock, 0..=1000, 0);
        assert_eq!([2, 10].map(|waited_s| delay_ms(&mut clock, waited_s, 1000)), [0, 4000]);
        assert_eq!(delay_ms(&mut clock, 5, 4000), 3000);
        run(&mut clock, 4000..=7000, 0);
        assert_eq!(delay_ms(&mut clock, 2, 7000), 0);
    }

    #[test]
    fn a_slow_start_does_not_make_requests_as_old_as_the_cluster() {
        let mut clock = started();
        assert_eq!(run(&mut clock, 500..=1000, 3_600_000), 3_599_000);
    }
}
