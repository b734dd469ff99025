//! How early, in the log's time, a request that is read now may have reached this machine.
//!
//! Its deadline counts from then. Counted from when it is read, a copy that waited out a pause in a
//! socket could run after its id is forgotten, though it was answered elsewhere long ago.

use std::{collections::VecDeque, time::Duration};

use lockstep_model::{LogTime, Settings, Time};

/// An idle sequencer has a turn every 100 ms.
const MAX_GAP: Duration = Duration::from_millis(250);

pub struct ArrivalClock {
    /// Running time in which all that clients sent during a pause is read.
    backlog_lasts: Duration,
    last_turn: Time,
    /// Since the start, with little counted for pauses.
    running: Duration,
    /// The newest epoch's time at the end of the last two turns, the earlier first.
    known: [LogTime; 2],
    /// Those whose backlog may be unread, oldest first.
    pauses: VecDeque<Pause>,
}

struct Pause {
    began: Time,
    known: LogTime,
    read_by: Duration,
}

impl ArrivalClock {
    pub fn new(settings: &Settings, now: Time) -> ArrivalClock {
        ArrivalClock {
            backlog_lasts: settings.copy_lifetime / 10,
            last_turn: now,
            running: Duration::ZERO,
            known: Default::default(),
            pauses: VecDeque::new(),
        }
    }

    /// `head` is the time of the newest epoch known, however old.
    #[inline]
    pub fn earliest(&mut self, head: LogTime, now: Time) -> LogTime {
        self.advance(now);
        let Some(pause) = self.pauses.front() else { return self.known[1] };
        // What it knew may have been ancient, as at a start. Twice the time allows for a slow clock.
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
        let began = std::mem::replace(&mut self.last_turn, now);
        self.running += (now - began).min(MAX_GAP);
        if now - began > MAX_GAP {
            // It may have come in the last turn, after the clock was read and before the epochs were.
            let (known, read_by) = (self.known[0], self.running + self.backlog_lasts);
            self.pauses.push_back(Pause { began, known, read_by });
        }
        while self.pauses.pop_front_if(|pause| pause.read_by < self.running).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
        let mut clock = ArrivalClock::new(&Settings::default(), Time::default());
        assert_eq!(run(&mut clock, 0..=1000, 0), 900);
        assert_eq!(run(&mut clock, 16_000..=16_100, 0), 900);
        assert_eq!(run(&mut clock, 31_000..=32_000, 0), 900);
        assert_eq!(run(&mut clock, 32_100..=34_000, 0), 33_900);
    }

    #[test]
    fn a_second_pause_counts_though_it_comes_after_the_clock_is_read() {
        let mut clock = ArrivalClock::new(&Settings::default(), Time::default());
        run(&mut clock, 0..=1000, 0);
        run(&mut clock, 2000..=2000, 0);
        assert_eq!(run(&mut clock, 2100..=2100, 600_000), 2000);
        assert_eq!(run(&mut clock, 602_200..=602_200, 0), 900);
    }

    #[test]
    fn a_slow_start_does_not_make_requests_as_old_as_the_cluster() {
        let mut clock = ArrivalClock::new(&Settings::default(), Time::default());
        assert_eq!(run(&mut clock, 500..=1000, 3_600_000), 3_599_000);
    }
}
