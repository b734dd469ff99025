//! How much work one copy of a request may cause.
//!
//! Whatever is in the log must run, on three replicas and again after each restart. Requests differ
//! a thousandfold in cost, and the cost depends on data that a sequencer never sees. An estimate
//! alone would not protect a partition, since a caller can make a cheap procedure turn expensive.
//!
//! So the estimate is binding, like a gas limit. Each copy of a request enters the log with an
//! [`Allowance`], for which admission has charged its sender. A run that would pass its allowance
//! stops, changes nothing and leaves no record, and the sequencer admits the request again with a
//! larger one. The log therefore never holds more work than was admitted.
//!
//! Callers see none of this: a request's outcome is always the one that it would have with
//! [`Allowance::FULL`] at the position where it finally runs.

use serde::{Deserialize, Serialize};

use crate::limits;

/// A share of the [`limits`] on one transaction: of its fuel, and of the rows and bytes that it
/// reads, writes and returns. Each level doubles the one below.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Allowance(u8);

/// A running total of rows, to hold against an allowance.
#[derive(Clone, Copy, Debug, Default)]
pub struct Size {
    pub rows: usize,
    pub bytes: usize,
}

impl Allowance {
    /// 16 rows, 8 KiB and about 16,000 fuel, which is four times what a trade needs.
    pub const MIN: Allowance = Allowance(0);
    /// About a millisecond of fuel, or half a megabyte. No request gets more without paying for it.
    pub const MAX_GENEROUS: Allowance = Allowance(6);
    /// The limits themselves. A run that passes these aborts.
    pub const FULL: Allowance = Allowance(10);

    /// Levels beyond the last give [`Allowance::FULL`].
    pub const fn at_level(level: u8) -> Allowance {
        if level < Allowance::FULL.0 { Allowance(level) } else { Allowance::FULL }
    }

    #[inline]
    pub fn level(self) -> u8 {
        self.0
    }

    #[inline]
    pub fn raised_by(self, levels: u8) -> Allowance {
        Allowance::at_level(self.0 + levels)
    }

    #[inline]
    pub fn fuel(self) -> u64 {
        limits::FUEL >> self.halvings()
    }

    #[inline]
    pub fn bytes(self) -> usize {
        limits::TXN_BYTES >> self.halvings()
    }

    #[inline]
    pub fn rows(self) -> usize {
        limits::TXN_ROWS >> self.halvings()
    }

    /// About how many trades' time a run takes that needs this allowance. Most runs use about half of
    /// their level, but the last level also has all those that reach the limits.
    #[inline]
    pub fn work(self) -> u32 {
        match self {
            Allowance::MIN => 1,
            Allowance::FULL => 4 << self.0,
            _ => 2 << self.0,
        }
    }

    /// The least allowance that covers both, or the full one if none does.
    #[inline]
    pub fn covering(size: Size, fuel: u64) -> Allowance {
        let mut allowance = Allowance::MIN;
        while allowance < Allowance::FULL && (size.exceeds(allowance) || fuel > allowance.fuel()) {
            allowance.0 += 1;
        }
        allowance
    }

    /// What a transaction that names this many partitions may read from any one of them.
    ///
    /// Each partition lends its rows without knowing what the others lend. If each could send a
    /// whole allowance, the host of a transaction that names 200 would receive 1.6 GB.
    ///
    /// The full allowance decides outcomes, so it gives each partition a generous part. A smaller
    /// one is divided more tightly, because its sender is charged for all the parts: a request
    /// whose rows are spread unevenly then merely runs again.
    #[inline]
    pub fn per_partition(self, partitions: usize) -> Allowance {
        let halvings = partitions.div_ceil(limits::FULL_PARTITIONS).next_power_of_two().ilog2();
        let min = Allowance::covering(Size { rows: 0, bytes: limits::PARTITION_BYTES }, 0);
        let full = Allowance(Allowance::FULL.0.saturating_sub(halvings as u8)).max(min);
        if self == Allowance::FULL {
            return full;
        }
        // Each partition may hold at least twice its even part.
        let halvings = (partitions / 2).max(1).ilog2();
        Allowance(self.0.saturating_sub(halvings as u8)).min(full)
    }

    /// The most that the partitions of a cluster can lend to one transaction.
    pub fn max_lent_bytes(partitions: usize) -> usize {
        let from_few = partitions.min(limits::FULL_PARTITIONS) * limits::TXN_BYTES;
        from_few.max(partitions.min(limits::KEYS) * limits::PARTITION_BYTES)
    }

    #[inline]
    fn halvings(self) -> u8 {
        Allowance::FULL.0 - self.0
    }
}

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance::FULL
    }
}

impl Size {
    #[inline]
    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        self.add_row(key.len() + value.len());
    }

    #[inline]
    pub fn add_row(&mut self, bytes: usize) {
        self.rows += 1;
        self.bytes += bytes;
    }

    #[inline]
    pub fn exceeds(self, allowance: Allowance) -> bool {
        self.rows > allowance.rows() || self.bytes > allowance.bytes()
    }

    /// The larger of each.
    #[inline]
    pub fn max(self, other: Size) -> Size {
        Size { rows: self.rows.max(other.rows), bytes: self.bytes.max(other.bytes) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_all_partitions_may_lend_to_one_transaction_grows_slowly_with_their_number() {
        let mib = |partitions| Allowance::FULL.per_partition(partitions).bytes() >> 20;
        assert_eq!([1, 8, 9, 16, 17, 33, 200].map(mib), [8, 8, 4, 4, 2, 1, 1]);
        assert_eq!(Allowance::MIN.per_partition(200), Allowance::MIN);
    }

    #[test]
    fn no_choice_of_partitions_lends_more_than_the_bound() {
        let mut most = 0;
        for partitions in 1..=limits::KEYS {
            most = most.max(partitions * Allowance::FULL.per_partition(partitions).bytes());
            assert_eq!(Allowance::max_lent_bytes(partitions), most, "{partitions}");
        }
    }

    #[test]
    fn the_parts_of_a_smaller_allowance_add_up_to_less_than_four_times_the_whole() {
        let whole = Allowance::at_level(9);
        for partitions in 2..=200 {
            let total = partitions * whole.per_partition(partitions).bytes();
            assert!((2 * whole.bytes()..4 * whole.bytes()).contains(&total), "{partitions}");
        }
    }
}
