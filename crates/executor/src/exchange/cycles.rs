//! Measures how long a contended loan takes to go out, be used and come back.
//!
//! A key that is lent in every epoch must make one such trip an epoch. If the trip takes longer
//! than an epoch, the key's queue grows without end. So the home times the trips of loans that had
//! to wait for their locks, and reports the mean. The epoch leader stretches epochs to fit, which
//! puts more transactions on each trip. The measurement affects timing only, and never an outcome.

use std::time::Duration;

use lockstep_model::{Time, tuning::ExecutorTuning};

#[derive(Default)]
pub struct Cycles {
    total: Duration,
    trips: u32,
    period_ends: Time,
}

impl Cycles {
    pub fn add(&mut self, trip: Duration) {
        self.total += trip;
        self.trips += 1;
    }

    /// The mean trip, if a period with a queue has just ended.
    pub fn take(&mut self, now: Time, tuning: &ExecutorTuning) -> Option<Duration> {
        if now < self.period_ends {
            return None;
        }
        let ended = std::mem::replace(
            self,
            Cycles { period_ends: now + tuning.cycle_period, ..Cycles::default() },
        );
        (ended.trips >= tuning.min_cycle_trips).then(|| ended.total / ended.trips)
    }
}
