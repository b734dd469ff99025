//! What a tenant's requests are likely to cost, by procedure, from what replicas have reported.
//!
//! An estimate decides a request's charge and its [`Allowance`]. One that is too low costs that
//! request another trip through the log, and one that is too high uses up its sender's share. Neither
//! can hurt another tenant, so a small table without collision handling will do.
//!
//! One procedure may serve both ordinary trades and trades of large items. With one average for
//! both, the ordinary trades would count as heavy, and be refused along with the large ones. So
//! cheap and expensive runs are averaged apart, and while cheap runs keep coming, each request is
//! taken to be cheap until it proves otherwise. Where there is room, it still gets the allowance that
//! nearly all runs have needed, so that the expensive ones do not have to run twice.
//!
//! The table also says whether a procedure's calls usually need keys that they did not declare.

use std::time::Duration;

use lockstep_model::{Allowance, Time};

/// Each report moves an estimate by this fraction of its error.
const SMOOTHING: f32 = 1.0 / 8.0;
/// The share of runs that may need more than a generous allowance.
const RARE: f32 = 1.0 / 256.0;
/// Below this level, requests that need more than the least allowance are rare enough to ignore. Each of
/// those runs twice, so they must be no more than a few in a hundred.
const NEGLIGIBLE_LEVEL: f32 = 1.0 / 64.0;
/// A request that is expected to need more is *heavy*.
pub const MAX_LIGHT: Allowance = Allowance::at_level(2);
/// A run that needs more may be *long*.
pub const MAX_SHORT: Allowance = Allowance::at_level(8);

/// By [`Submission::kind`](super::Submission).
pub struct Estimates(Box<[Estimate; 256]>);

#[derive(Clone, Copy, Default)]
pub struct Estimate {
    /// Moving averages of the allowances' levels: of cheap runs, and of expensive ones. An average
    /// of logarithms follows the typical run, so a few huge ones do not raise it much.
    levels: [f32; 2],
    /// The level that all but the rare runs stay within.
    high: f32,
    /// A fading maximum of how much of their need the expensive runs' answers took.
    answer_share: Option<f32>,
    cheap_until: Time,
    /// Whether the latest run was expensive, and no cheap one was remembered by then.
    is_expensive: bool,
    /// A moving average of the share of discovering calls that needed only their declared keys.
    declared_enough: f32,
}

impl Default for Estimates {
    fn default() -> Estimates {
        Estimates(Box::new([Estimate::default(); 256]))
    }
}

impl Estimates {
    #[inline]
    pub fn of(&mut self, kind: u8) -> &mut Estimate {
        &mut self.0[usize::from(kind)]
    }
}

impl Estimate {
    /// The typical need of a request that needs at least `min`, and an allowance of twice that.
    #[inline]
    pub fn quote(&self, min: Allowance) -> (Allowance, Allowance) {
        match self.levels[usize::from(self.is_expensive || min > MAX_LIGHT)] {
            level if level < NEGLIGIBLE_LEVEL => (min, min),
            level => {
                let typical = Allowance::at_level(level.round() as u8);
                // Only a request that is charged for the longest run may have one.
                let slack = u8::from(typical.raised_by(1) < Allowance::FULL);
                // A raise stops short of making the request long, and slack must not undo that.
                let slack = slack * u8::from(typical != MAX_SHORT || min <= MAX_LIGHT);
                (typical.max(min), typical.raised_by(slack).max(min))
            }
        }
    }

    #[inline]
    pub fn generous(&self) -> Allowance {
        Allowance::at_level(self.high.ceil() as u8)
    }

    pub fn answer_share(&self) -> Option<f32> {
        self.answer_share
    }

    /// Whether its expensive runs come near the limits.
    pub fn has_been_long(&self) -> bool {
        self.levels[1] > f32::from(MAX_SHORT.level())
    }

    pub fn usually_declares_enough(&self) -> bool {
        self.declared_enough > 0.5
    }

    pub fn learn_discovery(&mut self, found_keys: bool) {
        let share = &mut self.declared_enough;
        // More slowly than costs, so that a few calls in a row do not turn the estimate round.
        *share = (*share + SMOOTHING / 4.0 * (f32::from(!found_keys) - *share)).max(f32::EPSILON);
    }

    /// `memory` is how long a cheap run is remembered.
    #[inline]
    pub fn learn(
        &mut self,
        (needed, answer_bytes): (Allowance, usize),
        now: Time,
        memory: Duration,
    ) {
        if needed > MAX_LIGHT {
            let share = answer_bytes as f32 / needed.bytes() as f32;
            self.answer_share =
                Some(self.answer_share.map_or(share, |old| share.max(old * (1.0 - SMOOTHING))));
        } else {
            self.cheap_until = now + memory;
        }
        self.high = f32::from(needed.level()).clamp(self.high - RARE, self.high + 1.0);
        self.move_towards(needed, now);
    }

    /// Notes that a run needed at least this much. A flood of runs that never get to their end must
    /// teach something too, and so must a request whose timeout leaves no time for a second run.
    pub fn learn_bound(&mut self, min: Allowance, now: Time) {
        self.high = f32::from(min.level()).clamp(self.high, self.high + 1.0);
        if min > MAX_LIGHT && f32::from(min.level()) >= self.levels[1] {
            self.move_towards(min, now);
        }
    }

    #[inline]
    fn move_towards(&mut self, needed: Allowance, now: Time) {
        self.is_expensive = now >= self.cheap_until;
        let (level, target) =
            (&mut self.levels[usize::from(needed > MAX_LIGHT)], f32::from(needed.level()));
        // Expensive runs are few, so their estimate cannot wait for many to raise it.
        let smoothing = if needed > MAX_LIGHT && target > *level + 1.0 { 0.75 } else { SMOOTHING };
        // Subnormal numbers are slow, and a cheap procedure would decay into them.
        *level = (*level + smoothing * (target - *level)).max(f32::EPSILON);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMORY: Duration = Duration::from_secs(2);

    #[test]
    fn an_estimate_follows_a_bad_deploy_and_its_roll_back_and_ignores_a_rare_whale() {
        let (mut estimate, mut now) = (Estimate::default(), Time::default());
        let mut after = |count, needed| {
            for _ in 0..count {
                now = now + MEMORY / 10;
                estimate.learn((needed, 0), now, MEMORY);
            }
            estimate.quote(Allowance::MIN).1
        };
        assert_eq!(after(30, Allowance::FULL), Allowance::FULL);
        assert_eq!(after(30, Allowance::MIN), Allowance::MIN);
        assert_eq!(after(1, Allowance::FULL), Allowance::MIN);
        assert_eq!(after(30, Allowance::FULL), Allowance::FULL);
    }

    #[test]
    fn a_procedure_that_often_needs_a_little_more_is_allowed_that_and_charged_the_least() {
        let mut estimate = Estimate::default();
        for run in 0..100 {
            estimate.learn(
                (Allowance::at_level((run % 8 == 0).into()), 0),
                Time::default(),
                MEMORY,
            );
            assert_eq!(estimate.quote(Allowance::MIN), (Allowance::MIN, Allowance::at_level(1)));
        }
    }

    #[test]
    fn expensive_runs_raise_the_generous_allowance_unless_they_are_rare_but_not_the_charge() {
        let after_one_in = |count: u32| {
            let mut estimate = Estimate::default();
            for run in 1..10_000 {
                let needed = Allowance::at_level(if run % count == 0 { 4 } else { 0 });
                estimate.learn((needed, 0), Time::default(), MEMORY);
            }
            assert_eq!(estimate.quote(Allowance::MIN), (Allowance::MIN, Allowance::MIN));
            assert_eq!(estimate.quote(Allowance::at_level(3)).1, Allowance::at_level(5));
            estimate.generous().level()
        };
        assert_eq!([30, 100, 1000].map(after_one_in), [4, 4, 0]);
    }
}
