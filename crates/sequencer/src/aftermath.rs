//! The time after a stop for a change of lanes, in which clients send their backlog.
//!
//! They give up on an overload, so what finds no room in that time is refused as `no_leader`. It ends once the
//! sequencer has been calm for longer than a client takes to return, or at the latest at a fixed log time.

use std::time::Duration;

use lockstep_model::{LogTime, Time};

/// Clients reconnect, and retry, at least once a second.
const CALM: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Aftermath {
    /// `None` once it is over.
    until: Option<LogTime>,
    calm_since: Option<Time>,
}

impl Aftermath {
    pub fn until(time: LogTime) -> Aftermath {
        Aftermath { until: Some(time), calm_since: None }
    }

    #[inline]
    pub fn lasts(&self) -> bool {
        self.until.is_some()
    }

    /// A request has found no room, or could not run at once.
    pub fn disturb(&mut self) {
        self.calm_since = None;
    }

    pub fn advance(&mut self, now: Time, log_time: LogTime) {
        let calm = now - *self.calm_since.get_or_insert(now);
        self.until.take_if(|until| calm >= CALM || log_time >= *until);
    }
}

#[test]
fn it_ends_after_a_calm_or_at_its_time() {
    let lasts = |disturbed_s, log_ms| {
        let mut aftermath = Aftermath::until(LogTime { millis: 20_000 });
        for second in 0..=5 {
            if second <= disturbed_s {
                aftermath.disturb();
            }
            aftermath
                .advance(Time::default() + Duration::from_secs(second), LogTime { millis: log_ms });
        }
        aftermath.lasts()
    };
    assert_eq!([lasts(3, 0), lasts(4, 0), lasts(5, 20_000)], [false, true, false]);
}
