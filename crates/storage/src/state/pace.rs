//! Spreads a commit's writes over time, when there is time to spare.
//!
//! A partition's three replicas checkpoint together, and each can write hundreds of megabytes a second. A sequencer that
//! shares their disk would wait behind that burst. So a commit begins slowly, for a part of the time for which the store had none.
//! Commits that follow each other closely, as in a state transfer or an overload, are therefore hardly slowed.

use std::{
    thread,
    time::{Duration, Instant},
};

const BYTES_PER_SECOND: f64 = 64e6;
const BYTES_BETWEEN_RESTS: usize = 256 << 10;
/// Rows are written meanwhile, and must not fill the write buffer.
const MAX_SLOW: Duration = Duration::from_millis(400);
const IDLE_DIVISOR: u32 = 4;

pub struct Pace {
    started: Instant,
    slow_for: Duration,
    bytes: usize,
    next_rest_at_bytes: usize,
}

impl Pace {
    pub fn after(idle: Duration) -> Pace {
        let slow_for = (idle / IDLE_DIVISOR).min(MAX_SLOW);
        Pace {
            started: Instant::now(),
            slow_for,
            bytes: 0,
            next_rest_at_bytes: BYTES_BETWEEN_RESTS,
        }
    }

    /// Sleeps if the commit is ahead.
    #[inline]
    pub fn wrote(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes >= self.next_rest_at_bytes {
            self.next_rest_at_bytes = self.bytes + BYTES_BETWEEN_RESTS;
            thread::sleep(self.due().saturating_sub(self.started.elapsed()));
        }
    }

    /// How long the bytes so far should have taken.
    fn due(&self) -> Duration {
        Duration::from_secs_f64(self.bytes as f64 / BYTES_PER_SECOND).min(self.slow_for)
    }
}

#[test]
fn a_commit_is_slow_only_for_a_part_of_the_time_since_the_last() {
    let due_ms = |(idle_ms, bytes)| {
        Pace { bytes, ..Pace::after(Duration::from_millis(idle_ms)) }.due().as_millis()
    };
    let cases = [(10_000, 8_000_000), (10_000, 1 << 30), (200, 8_000_000), (0, 1 << 30)];
    assert_eq!(cases.map(due_ms), [125, 400, 50, 0]);
}
