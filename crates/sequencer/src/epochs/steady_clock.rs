//! One machine's wall clock, without its sudden steps forward.
//!
//! Machines share a time source, so a majority does not outvote its mistakes. And the time that procedures
//! see fires timers, so a step forward could not be undone. A machine's
//! uptime does not step, though. The wall clock minus the uptime is the machine's *boot time*, which moves
//! only when the clock is set. A much later boot time is trusted only once it has lasted for minutes, and
//! until then the steady clock goes on from the earlier one. An epoch's time never passes most steady clocks.
//!
//! A machine that has just booted trusts no time yet. If most members' clocks are far behind its own, it treats
//! the difference as such a step. So machines that reboot one by one with wrong clocks do not move the time.
//! A boot time that puts the present far behind the log is plainly wrong, and is forgotten as by a reboot.
//!
//! Invariant: the result is never later than the wall clock, so a wrong uptime can only hold it back.

use lockstep_model::message::WallReading;

/// A smaller step is followed at once.
const MAX_STEP_MS: u64 = super::TOLERANCE_MS;
/// A larger one is followed once it has lasted for a whole window.
const WINDOW_MS: i64 = 300_000;

#[derive(Default)]
pub struct SteadyClock {
    /// The trusted boot time. A driver keeps it across restarts, until the machine reboots.
    pub boot_ms: Option<i64>,
    logged_ms: i64,
    uptime_ms: i64,
    window: Option<Window>,
    /// Whether `boot_ms` rests only on the first readings after a boot, and the log has yet to bear it out.
    is_new: bool,
}

/// The earliest and the latest boot time that have been read since some uptime.
struct Window {
    since_ms: i64,
    earliest_ms: i64,
    latest_ms: i64,
}

impl SteadyClock {
    /// `logged_ms` is the newest epoch's time. A step up to there can do no more harm.
    pub(crate) fn read(&mut self, wall_ms: u64, uptime_ms: u64, logged_ms: u64) -> WallReading {
        let [wall_ms, uptime_ms, logged_ms] =
            [wall_ms, uptime_ms, logged_ms].map(|ms| ms.min(1 << 60) as i64);
        let read_ms = wall_ms - uptime_ms;
        let fresh = || Window { since_ms: uptime_ms, earliest_ms: read_ms, latest_ms: read_ms };
        // The two clocks may have drifted apart while the process was paused.
        let drift_ms = self.window.as_ref().map_or(0, |_| (uptime_ms - self.uptime_ms) / 4);

        self.boot_ms.take_if(|it| *it + uptime_ms + (MAX_STEP_MS as i64) < logged_ms);
        self.is_new |= self.boot_ms.is_none();
        let mut boot_ms = self.boot_ms.unwrap_or(read_ms);
        // An operator has set the time back, so to return to the old one is a step.
        if logged_ms < std::mem::replace(&mut self.logged_ms, logged_ms) {
            (boot_ms, self.window) = (boot_ms.min(read_ms), None);
        }
        let window = self.window.get_or_insert_with(fresh);
        window.earliest_ms = window.earliest_ms.min(read_ms);
        window.latest_ms = window.latest_ms.max(read_ms);
        if uptime_ms - window.since_ms >= WINDOW_MS {
            boot_ms = boot_ms.clamp(window.earliest_ms, window.latest_ms);
            (*window, self.is_new) = (fresh(), false);
        }
        if read_ms <= boot_ms.max(logged_ms - uptime_ms) + MAX_STEP_MS as i64 + drift_ms {
            boot_ms = boot_ms.max(read_ms);
        }
        (self.boot_ms, self.uptime_ms) = (Some(boot_ms), uptime_ms);
        self.is_new &= boot_ms + uptime_ms > logged_ms + MAX_STEP_MS as i64;
        WallReading {
            ms: wall_ms as u64,
            steady_ms: (boot_ms + uptime_ms).clamp(0, wall_ms) as u64,
        }
    }

    pub(crate) fn is_new(&self) -> bool {
        self.is_new
    }

    /// Takes in a time that most members' clocks have not passed.
    pub(crate) fn hear_bound(&mut self, bound_ms: u64) {
        let theirs_ms = bound_ms.min(1 << 60) as i64 - self.uptime_ms;
        if self.is_new && self.boot_ms > Some(theirs_ms + MAX_STEP_MS as i64) {
            self.boot_ms = Some(theirs_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: u64 = 1_800_000_000_000;
    const HOUR: i64 = 3_600_000;

    /// The clock's error in each second, if the machine's has this one.
    fn errors(seconds: u64, error_ms: impl Fn(u64) -> i64) -> Vec<i64> {
        let mut clock = SteadyClock::default();
        Vec::from_iter((0..seconds).map(|second| {
            let truth = NOON + 1000 * second;
            let wall_ms = truth.saturating_add_signed(error_ms(second));
            clock.read(wall_ms, 1000 * second, 0).steady_ms as i64 - truth as i64
        }))
    }

    #[test]
    fn a_step_forward_of_under_five_minutes_is_never_seen_whenever_it_comes() {
        for start in 1..700 {
            let step = |second| if (start..start + 299).contains(&second) { HOUR } else { 0 };
            assert!(errors(1400, step).iter().all(|&it| it == 0), "from {start}");
        }
    }

    #[test]
    fn a_clock_that_is_set_right_is_followed_within_ten_minutes() {
        let errors = errors(700, |second| if second < 10 { -HOUR } else { 0 });
        assert_eq!((errors[309], errors[610]), (-HOUR, 0));
    }

    #[test]
    fn small_steps_and_the_end_of_a_step_back_are_followed_at_once() {
        let given = [0, 4000, -HOUR, 0];
        assert_eq!(errors(4, |second| given[second as usize]), given);
    }

    #[test]
    fn a_clock_that_began_ahead_is_not_trusted_there_for_ever() {
        let errors = errors(701, |second| if second % 700 == 0 { HOUR } else { 0 });
        assert_eq!(errors[700], 0);
    }

    #[test]
    fn others_readings_hold_back_a_new_clock_but_not_one_that_the_log_has_borne_out() {
        let later = NOON + HOUR as u64;
        for (logged_ms, expected_ms) in [(NOON, NOON + 1), (later, later + 1)] {
            let mut clock = SteadyClock::default();
            clock.read(later, 0, logged_ms);
            clock.hear_bound(NOON);
            assert_eq!(clock.read(later + 1, 1, NOON).steady_ms, expected_ms);
        }
    }

    #[test]
    fn a_resumed_machine_follows_its_clock_to_the_logs_time() {
        let (mut clock, later) = (SteadyClock::default(), NOON + HOUR as u64);
        clock.read(NOON, 0, NOON);
        let readings = [clock.read(later, 1, NOON), clock.read(later, 2, later)];
        assert_eq!(readings.map(|it| it.steady_ms), [NOON + 1, later]);
    }

    #[test]
    fn a_time_that_was_set_back_is_not_trusted_again() {
        let (mut clock, later) = (SteadyClock::default(), NOON + HOUR as u64);
        clock.read(later, 0, later);
        clock.read(NOON, 0, NOON);
        assert_eq!(clock.read(later, 1, NOON).steady_ms, NOON + 1);
    }
}
