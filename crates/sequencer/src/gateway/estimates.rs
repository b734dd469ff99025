//! What a tenant's requests are likely to cost, by procedure, from what replicas have reported.
//!
//! An estimate decides a request's [`Allowance`]. One that is too low costs that request another
//! trip through the log, and one that is too high takes room in its sender's window. Neither can
//! hurt another tenant, so a small table without collision handling will do.
//!
//! One procedure may serve both ordinary trades and trades of large items. With one average for
//! both, the ordinary trades would count as heavy, and be refused along with the large ones. So
//! cheap and expensive runs are averaged apart, and while cheap runs keep coming, each request is
//! taken to be cheap until it proves otherwise.
//!
//! The table also says whether a procedure's calls usually need keys that they did not declare.

use std::time::Duration;

use lockstep_model::{Allowance, Time};

const SLOTS: usize = 256;
/// Each report moves an estimate by this fraction of its error.
const SMOOTHING: f32 = 1.0 / 8.0;
/// Below this level, requests that need more than the least allowance are rare enough to ignore.
const NEGLIGIBLE_LEVEL: f32 = 0.25;
/// The largest need for which a request is still light when it is given twice as much.
const MAX_CHEAP: Allowance = Allowance::at_level(2);

pub struct Estimates {
    slots: [Estimate; SLOTS],
    /// How long a cheap run is remembered.
    memory: Duration,
}

#[derive(Clone, Copy, Default)]
struct Estimate {
    /// Moving averages of the allowances' levels: of cheap runs, and of expensive ones. An average
    /// of logarithms follows the typical run, so a few huge ones do not raise it much.
    levels: [f32; 2],
    cheap_until: Time,
    /// Whether the latest run was expensive, and no cheap one was remembered by then.
    is_expensive: bool,
    /// A moving average of the share of discovering calls that needed only their declared keys.
    declared_enough: f32,
}

impl Estimates {
    pub fn new(memory: Duration) -> Estimates {
        Estimates { slots: [Estimate::default(); SLOTS], memory }
    }

    /// Twice the typical need, so that few requests pass it, for a request that needs at least
    /// `min`. `kind` is a hash of the procedure.
    #[inline]
    pub fn allowance(&self, kind: u64, min: Allowance) -> Allowance {
        let estimate = &self.slots[kind as usize % SLOTS];
        match estimate.levels[usize::from(estimate.is_expensive || min > MAX_CHEAP)] {
            level if level < NEGLIGIBLE_LEVEL => min,
            level => Allowance::at_level(level.round() as u8 + 1).max(min),
        }
    }

    pub fn usually_declares_enough(&self, kind: u64) -> bool {
        self.slots[kind as usize % SLOTS].declared_enough > 0.5
    }

    pub fn learn_discovery(&mut self, kind: u64, found_keys: bool) {
        let share = &mut self.slots[kind as usize % SLOTS].declared_enough;
        // More slowly than costs, so that a few calls in a row do not turn the estimate round.
        *share = (*share + SMOOTHING / 4.0 * (f32::from(!found_keys) - *share)).max(f32::EPSILON);
    }

    #[inline]
    pub fn learn(&mut self, kind: u64, needed: Allowance, now: Time) {
        let (estimate, is_expensive) = (&mut self.slots[kind as usize % SLOTS], needed > MAX_CHEAP);
        if !is_expensive {
            estimate.cheap_until = now + self.memory;
        }
        estimate.is_expensive = now >= estimate.cheap_until;
        let level = &mut estimate.levels[usize::from(is_expensive)];
        // Subnormal numbers are slow, and a cheap procedure would decay into them.
        *level = (*level + SMOOTHING * (f32::from(needed.level()) - *level)).max(f32::EPSILON);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMORY: Duration = Duration::from_secs(2);

    #[test]
    fn an_estimate_follows_a_bad_deploy_and_its_roll_back_and_ignores_a_rare_whale() {
        let (mut estimates, mut now) = (Estimates::new(MEMORY), Time::default());
        let mut after = |count, needed| {
            for _ in 0..count {
                now = now + MEMORY / 10;
                estimates.learn(7, needed, now);
            }
            estimates.allowance(7, Allowance::MIN)
        };
        assert_eq!(after(30, Allowance::FULL), Allowance::FULL);
        assert_eq!(after(30, Allowance::MIN), Allowance::MIN);
        assert_eq!(after(1, Allowance::FULL), Allowance::MIN);
        assert_eq!(after(30, Allowance::FULL), Allowance::FULL);
        assert_eq!(estimates.allowance(8, Allowance::MIN), Allowance::MIN);
    }

    #[test]
    fn expensive_runs_of_a_procedure_raise_only_the_requests_that_have_proved_expensive() {
        let mut estimates = Estimates::new(MEMORY);
        estimates.learn(7, Allowance::MIN, Time::default());
        (0..1000).for_each(|_| estimates.learn(7, Allowance::at_level(4), Time::default()));
        assert_eq!(estimates.allowance(7, Allowance::MIN), Allowance::MIN);
        assert_eq!(estimates.allowance(7, Allowance::at_level(3)), Allowance::at_level(5));
    }
}
