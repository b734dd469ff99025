//! How many syncs to have under way at once.
//!
//! A network volume takes many writes at once, each as quickly as one alone. A throttled or spinning disk takes
//! them in turn, and there each further sync only delays the rest, where waiting would have let them share one.
//! As in TCP Vegas, the two are told apart by delay: the limit grows while syncs take about as long as one alone.

use std::time::Duration;

/// A sync counts for at most four times the average, or four times this.
const MIN_USUAL_SYNC: Duration = Duration::from_millis(1);
/// Each takes a thread and a descriptor.
const MAX_SYNCS: usize = 32;

#[derive(Default)]
pub struct Depth {
    /// How many may be under way beside the first.
    extra: usize,
    /// Moving averages of all syncs, and of those that ran alone.
    usual: Duration,
    alone: Duration,
}

impl Depth {
    pub fn limit(&self) -> usize {
        1 + self.extra
    }

    pub fn record(&mut self, took: Duration, was_alone: bool) {
        // One hiccup of a quick disk must not count as a slow disk.
        let took = took.min(4 * self.usual.max(MIN_USUAL_SYNC));
        let blend = |average: Duration| (average * 3 + took) / 4;
        self.usual = blend(self.usual);
        self.alone = if was_alone { blend(self.alone) } else { self.alone.min(self.usual) };
        let is_queueing = self.usual > self.alone * 3 / 2;
        self.extra = if is_queueing { self.extra / 2 } else { (self.extra + 1).min(MAX_SYNCS - 1) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean limit on a disk that always has work, and whose syncs take so long at each depth.
    fn mean_limit(depth: &mut Depth, sync_us: impl Fn(u64) -> u64) -> usize {
        let limits = (0..1100).map(|_| {
            let limit = depth.limit();
            depth.record(Duration::from_micros(sync_us(limit as u64)), limit == 1);
            limit
        });
        Vec::from_iter(limits)[100..].iter().sum::<usize>() / 1000
    }

    #[test]
    fn syncs_overlap_only_on_a_disk_that_takes_them_at_once() {
        let depth = &mut Depth::default();
        assert_eq!(mean_limit(depth, |_| 300), MAX_SYNCS);
        assert_eq!(mean_limit(depth, |_| 50_000), MAX_SYNCS);
        assert_eq!(mean_limit(depth, |_| 300), MAX_SYNCS);
        assert!(mean_limit(depth, |under_way| 10_000 * under_way) <= 2);
        assert!(mean_limit(&mut Depth::default(), |under_way| 300 * under_way) <= 2);
    }
}
