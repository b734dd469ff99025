//! What a tenant's requests are likely to cost, by procedure, from what replicas have reported.
//!
//! An estimate decides a request's first [`Allowance`]. One that is too low costs that request
//! another trip through the log, and one that is too high takes room in its sender's window.
//! Neither can hurt another tenant, so a small table without collision handling will do.

use lockstep_model::Allowance;

const SLOTS: usize = 256;
/// Each report moves an estimate by this fraction of its error.
const SMOOTHING: f32 = 1.0 / 8.0;
/// Below this level, requests that need more than the least allowance are rare enough to ignore.
const NEGLIGIBLE_LEVEL: f32 = 0.25;

/// Moving averages of the allowances' levels. An average of logarithms follows the typical request,
/// so a few huge ones do not make all the others expensive.
pub struct Estimates([f32; SLOTS]);

impl Default for Estimates {
    fn default() -> Estimates {
        Estimates([0.0; SLOTS])
    }
}

impl Estimates {
    /// Twice the typical need, so that few requests pass it. `kind` is a hash of the procedure.
    #[inline]
    pub fn allowance(&self, kind: u64) -> Allowance {
        match self.0[kind as usize % SLOTS] {
            level if level < NEGLIGIBLE_LEVEL => Allowance::MIN,
            level => Allowance::at_level(level.round() as u8 + 1),
        }
    }

    #[inline]
    pub fn learn(&mut self, kind: u64, needed: Allowance) {
        let level = &mut self.0[kind as usize % SLOTS];
        // Subnormal numbers are slow, and a cheap procedure would decay into them.
        *level = (*level + SMOOTHING * (f32::from(needed.level()) - *level)).max(f32::EPSILON);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_estimate_follows_a_bad_deploy_and_its_roll_back_and_ignores_a_rare_whale() {
        let mut estimates = Estimates::default();
        let mut after = |count, needed| {
            (0..count).for_each(|_| estimates.learn(7, needed));
            estimates.allowance(7)
        };
        assert_eq!(after(30, Allowance::FULL), Allowance::FULL);
        assert_eq!(after(30, Allowance::MIN), Allowance::MIN);
        assert_eq!(after(1, Allowance::FULL), Allowance::at_level(2));
        assert_eq!(after(15, Allowance::MIN), Allowance::MIN);
        assert_eq!(estimates.allowance(8), Allowance::MIN);
    }
}
