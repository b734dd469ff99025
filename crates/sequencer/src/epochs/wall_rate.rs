//! Notices that this machine's monotonic clock runs fast, before format 18. Members report no monotonic clocks until then.
//!
//! Log time advances by the epoch leader's monotonic clock, and retentions count log time. So the leader compares
//! its clock with the wall clocks that the other members report. If most members agree that less time passes, it goes by them.
//!
//! A pause or a late message spoils one comparison, so a member's rate is the higher of its last two. A clock that is set back
//! begins anew.
//!
//! Invariant: it never makes time pass faster than this machine's clock does.

use std::time::Duration;

use lockstep_model::{NodeId, Time};

/// In parts of this, a rate is what another clock gains while this machine's gains one.
const ONE: u64 = 10_000;
/// A rate from here on may be due to the network alone.
const NEARLY_ONE: u64 = 9_800;
/// The least length of a comparison.
const WINDOW: Duration = Duration::from_secs(5);

pub struct WallRate(Vec<(NodeId, Option<Comparison>)>);

struct Comparison {
    /// The reading with which the present one began, and when that came.
    first: (u64, Time),
    last_ms: u64,
    /// The intervals of the readings since, added up.
    counted: Duration,
    last_interval: Duration,
    rates: [u64; 2],
}

impl WallRate {
    pub fn new(members: &[NodeId]) -> WallRate {
        WallRate(members.iter().map(|&member| (member, None)).collect())
    }

    /// A member sends a reading in each `interval` of its own monotonic clock, which so overrules a slow wall clock.
    /// `interval` is zero if this reading or the next may be out of turn.
    pub fn hear(&mut self, from: NodeId, wall_ms: u64, interval: Duration, now: Time) {
        let Some((_, comparison)) = self.0.iter_mut().find(|it| it.0 == from) else { return };
        comparison.take_if(|it| wall_ms < it.last_ms);
        let new = Comparison {
            first: (wall_ms, now),
            last_ms: wall_ms,
            counted: Duration::ZERO,
            last_interval: interval,
            rates: [ONE; 2],
        };
        let Comparison { first, last_ms, counted, last_interval, rates } =
            comparison.get_or_insert(new);
        (*last_ms, *counted) = (wall_ms, *counted + interval.min(*last_interval));
        *last_interval = interval;
        if now - first.1 >= WINDOW {
            let gain_ms = (wall_ms - first.0).max(std::mem::take(counted).as_millis() as u64);
            let rate = gain_ms.saturating_mul(ONE) / (now - first.1).as_millis() as u64;
            (*first, *rates) = ((wall_ms, now), [rates[1], rate.max(1)]);
        }
    }

    /// The whole milliseconds that have truly passed while this machine's clock gained `elapsed`, from `since` on.
    pub fn correct(&self, since: Time, elapsed: Duration) -> Duration {
        let rate_of = |it: &Comparison| it.rates[0].max(it.rates[1]);
        let rates = self.0.iter().filter_map(|it| it.1.as_ref().map(rate_of));
        let mut slower = Vec::from_iter(rates.filter(|&rate| rate < NEARLY_ONE));
        slower.sort_unstable();
        let Some(rate) = slower.get(self.0.len() / 2) else { return elapsed };
        let [from_ms, to_ms] = [since, since + elapsed].map(|it| it.micros / 1000 * rate / ONE);
        Duration::from_millis(to_ms - from_ms)
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::Topology;

    use super::*;

    /// The seconds that are counted in 1,000 of this machine's, given the two other clocks by its milliseconds.
    fn counted(others: [fn(u64) -> u64; 2], interval_us: u64) -> u64 {
        let members = Topology { partitions: 1, lanes: 1 }.epoch_members();
        let (mut rate, mut counted) = (WallRate::new(&members), Duration::ZERO);
        for ms in (0..1_000_000).step_by(5) {
            let now = Time { micros: 1000 * ms };
            for (&member, clock_ms) in members.iter().zip([ms, others[0](ms), others[1](ms)]) {
                rate.hear(member, clock_ms, Duration::from_micros(interval_us), now);
            }
            counted += rate.correct(now, Duration::from_millis(5));
        }
        counted.as_secs()
    }

    #[test]
    fn a_fast_clock_is_corrected_but_not_by_one_slow_clock_nor_for_steps() {
        assert_eq!(counted([|ms| ms / 10; 2], 500), 10 + 99);
        assert_eq!(counted([|ms| ms / 10; 2], 5000), 1000);
        assert_eq!(counted([|ms| ms / 10, |ms| ms], 500), 1000);
        assert_eq!(counted([|ms| ms - ms / 1000 * 900; 2], 500), 1000);
    }
}
