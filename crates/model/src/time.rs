//! The two clocks. Neither is the wall clock, so setting that changes nothing.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use serde::{Deserialize, Serialize};

/// A reading of one process's monotonic clock. It decides when things happen, never what.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time {
    pub micros: u64,
}

impl Time {
    /// No earlier than the clock's zero.
    pub fn before(self, span: Duration) -> Time {
        Time { micros: self.micros.saturating_sub(span.as_micros() as u64) }
    }
}

impl Add<Duration> for Time {
    type Output = Time;
    #[inline]
    fn add(self, duration: Duration) -> Time {
        Time { micros: self.micros + duration.as_micros() as u64 }
    }
}

impl Sub<Duration> for Time {
    type Output = Time;
    #[inline]
    fn sub(self, duration: Duration) -> Time {
        Time { micros: self.micros.saturating_sub(duration.as_micros() as u64) }
    }
}

impl Sub for Time {
    type Output = Duration;
    #[inline]
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}

/// Time as the log tells it: how long the cluster has been producing epochs. It never runs faster
/// than real time, and every replica sees the same value for an epoch.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogTime {
    pub millis: u64,
}

impl Add<Duration> for LogTime {
    type Output = LogTime;
    #[inline]
    fn add(self, duration: Duration) -> LogTime {
        LogTime { millis: self.millis + duration.as_millis() as u64 }
    }
}
