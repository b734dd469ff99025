//! What a sequencer's [sampled requests](lockstep_model::stages) add up to, kept in two ways.
//!
//! Prometheus gets a histogram for each stage. Separate histograms cannot say where the *slow
//! requests* waited, because a stage's own p99 may belong to requests that were fast overall. So the
//! requests are also grouped by their whole wait, and each group adds up its time in each stage.
//! Groups can be subtracted over a period and added over sequencers, which `lockstep bench` does.

use std::{collections::BTreeMap, time::Duration};

use lockstep_api as api;
use lockstep_model::stages::{Stage, StageTimes};

/// Most stages take under a millisecond on a fast network. A last range holds whatever is longer.
const BOUNDS_US: [u32; 16] = [
    100, 250, 500, 1000, 2000, 3000, 5000, 7500, 10_000, 15_000, 25_000, 50_000, 100_000, 250_000,
    1_000_000, 10_000_000,
];
/// Whole waits are rounded up to this many leading bits, so a group is at most 12.5% wide.
const GROUP_BITS: u32 = 4;

#[derive(Clone, Default)]
pub struct StageTotals {
    /// By stage, and then by the first bound that the time in that stage does not pass.
    histograms: [[u64; BOUNDS_US.len() + 1]; Stage::COUNT],
    /// By the longest whole wait in the group, in microseconds: its requests, and their times.
    groups: BTreeMap<u64, (u64, StageTimes)>,
}

impl StageTotals {
    /// Adds a request that waited for `wait` in all, of which the core has accounted for `times`.
    pub fn add(&mut self, mut times: StageTimes, wait: Duration) {
        times[Stage::Intake] = wait.saturating_sub(times.total());
        for (stage, histogram) in Stage::all().zip(&mut self.histograms) {
            let micros = times[stage].as_micros();
            histogram[BOUNDS_US.partition_point(|&bound| u128::from(bound) < micros)] += 1;
        }
        let wait_us = (times.total().as_micros() as u64).max(1);
        let width_us = 1 << (wait_us.ilog2() + 1).saturating_sub(GROUP_BITS);
        let (count, sums) = self.groups.entry(wait_us.next_multiple_of(width_us)).or_default();
        *count += 1;
        sums.add(&times);
    }

    /// The seconds spent in a stage, and how many requests there are under each bound in seconds.
    pub(crate) fn histogram(&self, stage: Stage) -> (f64, Vec<(f64, u64)>) {
        let sum: Duration = self.groups.values().map(|(_, sums)| sums[stage]).sum();
        let bounds = BOUNDS_US.iter().map(|&micros| f64::from(micros) / 1e6).chain([f64::INFINITY]);
        (sum.as_secs_f64(), bounds.zip(self.histograms[stage as usize]).collect())
    }

    pub(crate) fn to_api(&self) -> api::StageTimes {
        let group = |(&up_to_us, (count, sums)): (&u64, &(u64, StageTimes))| api::StageGroup {
            up_to_us,
            count: *count,
            stage_us: Stage::all().map(|stage| sums[stage].as_micros() as u64).collect(),
        };
        api::StageTimes {
            stages: Stage::all().map(|stage| stage.name().into()).collect(),
            groups: self.groups.iter().map(group).collect(),
        }
    }
}

#[test]
fn requests_are_grouped_by_their_whole_wait_and_the_drivers_share_is_the_intake() {
    let (mut totals, us) = (StageTotals::default(), Duration::from_micros);
    for (epoch_us, wait_us) in [(5000, 5200), (5001, 5600), (100, 90_000)] {
        let mut times = StageTimes::default();
        times[Stage::Epoch] = us(epoch_us);
        totals.add(times, us(wait_us));
    }
    let groups = totals.to_api().groups.into_iter();
    let groups = groups.map(|it| (it.up_to_us, it.count, it.stage_us[0], it.stage_us[3]));
    assert_eq!(Vec::from_iter(groups), [(5632, 2, 799, 10_001), (90_112, 1, 89_900, 100)]);

    let (_, mut buckets) = totals.histogram(Stage::Epoch);
    buckets.retain(|&(_, count)| count > 0);
    assert_eq!(buckets, [(0.0001, 1), (0.005, 1), (0.0075, 1)]);
}
