//! Keeps log time from running faster than most members' monotonic clocks.
//!
//! Log time advances by the epoch leader's monotonic clock, and retentions count log time. So each member reports its
//! own clock. What that gains is the member's *credit*, and each step of log time is taken from every credit.
//! A step is no longer than a majority's credit. A silent member's soon runs out, so of two clocks
//! that disagree beside it, the slower counts: keeping things for too long does less harm.
//!
//! Invariant: it never makes time pass faster than this machine's clock does.

use std::time::Duration;

use lockstep_model::{NodeId, Settings, Time};

/// The most credit and the most debt are one step of an idle log, and this many intervals between reports.
/// A pause of that length loses no time.
const MAX_CREDIT_INTERVALS: u32 = 9;

pub struct ClockRate {
    members: Vec<Member>,
    max_credit_us: i64,
}

struct Member {
    node: NodeId,
    last: Option<Time>,
    credit_us: i64,
}

impl ClockRate {
    pub fn new(members: &[NodeId], settings: &Settings) -> ClockRate {
        let slack = settings.report_interval * MAX_CREDIT_INTERVALS;
        let max_credit_us = (settings.idle_epoch_interval() + slack).as_micros() as i64;
        let member = |&node| Member { node, last: None, credit_us: max_credit_us };
        ClockRate { members: members.iter().map(member).collect(), max_credit_us }
    }

    pub fn hear(&mut self, from: NodeId, reading: Time) {
        let Some(member) = self.members.iter_mut().find(|it| it.node == from) else { return };
        member.credit_us = match member.last.replace(reading) {
            Some(last) if last <= reading => {
                let gain_us = reading.micros - last.micros;
                member.credit_us.saturating_add_unsigned(gain_us).min(self.max_credit_us)
            }
            // It has restarted, so its gain is not known.
            _ => member.credit_us.max(self.max_credit_us / 4),
        };
    }

    /// The most by which log time may advance now, in whole milliseconds.
    pub fn max_step(&self) -> Duration {
        let mut credits_us = Vec::from_iter(self.members.iter().map(|it| it.credit_us));
        credits_us.sort_unstable();
        Duration::from_millis(credits_us[(credits_us.len() - 1) / 2].max(0) as u64 / 1000)
    }

    pub fn note_step(&mut self, step: Duration) {
        for Member { credit_us, .. } in &mut self.members {
            *credit_us = (*credit_us - step.as_micros() as i64).max(-self.max_credit_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::Topology;

    use super::*;

    /// The seconds that are counted in 1,000 of this machine's, given the other running members' clocks by its milliseconds.
    fn counted<const N: usize>(others: [fn(u64) -> u64; N]) -> u64 {
        let members = Topology { partitions: 1, lanes: 1 }.epoch_members();
        let mut rate = ClockRate::new(&members, &Settings::default());
        let mut counted = Duration::ZERO;
        for ms in (0..1_000_000).step_by(5) {
            let clocks_ms = [ms].into_iter().chain(others.map(|clock| clock(ms)));
            for ((&member, clock_ms), turn_ms) in members.iter().zip(clocks_ms).zip([0, 30, 80]) {
                if ms % 100 == turn_ms {
                    rate.hear(member, Time { micros: 1000 * clock_ms });
                }
            }
            let step = rate.max_step().min(Duration::from_millis(5));
            rate.note_step(step);
            counted += step;
        }
        counted.as_secs()
    }

    #[test]
    fn a_fast_clock_gains_under_a_second_even_beside_a_dead_member() {
        assert_eq!(counted([|ms| ms / 10; 2]), 100);
        assert_eq!(counted([|ms| ms / 10]), 100);
        assert_eq!(counted([|ms| ms * 99 / 100; 2]), 990);
    }

    #[test]
    fn no_time_is_lost_to_one_slow_clock_a_dead_member_or_steps() {
        assert_eq!(counted([|ms| ms / 10, |ms| ms]), 1000);
        assert_eq!(counted([|ms| ms]), 1000);
        assert_eq!(counted([|ms| ms - ms / 100_000 * 3000; 2]), 1000);
        assert_eq!(counted([|ms| ms - ms / 1000 * 900; 2]), 1000);
    }
}
