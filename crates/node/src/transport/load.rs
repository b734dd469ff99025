//! Whether the core's thread is so busy that other threads should do its socket work.

use std::time::Duration;

use lockstep_model::Time;

const PERIOD: Duration = Duration::from_millis(100);
/// The help takes much of the core's work, so it ends at a far lower share of the time than it begins.
const BEGIN_PERCENT: u32 = 55;
const END_PERCENT: u32 = 30;
/// With fewer, little of its work is on sockets, and the other threads would only add wake-ups.
const MIN_PEERS: usize = 12;

#[derive(Default)]
pub struct Load {
    pub is_busy: bool,
    /// When the present period began, and how long the core had worked by then.
    period: (Time, Duration),
}

impl Load {
    /// `worked` gives all the time that the core has worked since it started.
    pub fn follow(&mut self, now: Time, peers: usize, worked: impl FnOnce() -> Duration) {
        let (began, worked_before) = self.period;
        if now - began >= PERIOD {
            self.period = (now, worked());
            let percent = if self.is_busy {
                lockstep_model::trial!("T_END", END_PERCENT)
            } else {
                lockstep_model::trial!("T_BEGIN", BEGIN_PERCENT)
            };
            self.is_busy = peers >= MIN_PEERS
                && self.period.1.saturating_sub(worked_before) * 100 > (now - began) * percent;
        }
    }
}
