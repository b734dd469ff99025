//! Counting waits, by class, second and partition.
//!
//! A request counts in the second in which it was meant to be sent, and for every partition that
//! it names. One that got no outcome is infinitely slow, though refusals are timed apart as well.
//! Histograms round up, never down.

use std::{collections::BTreeMap, time::Duration};

use hdrhistogram::Histogram;
use lockstep_model::PartitionId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::traffic::Class;

/// Stands for "infinitely slow". JSON has no infinity, and `null` would pass `p99_ms <= 25` in
/// most scripts.
pub const NEVER_MS: f64 = 1e9;

pub enum Ending {
    Committed(Duration),
    Aborted(Duration),
    Refused(Duration),
    /// The generator had nothing to send, or no room for it. The cluster never saw it.
    Unsent,
    Failed,
}

pub struct Sample {
    pub class: Class,
    pub second: usize,
    pub partitions: SmallVec<[PartitionId; 4]>,
    pub ending: Ending,
    /// Why it did not commit.
    pub reason: Option<String>,
}

/// Waits in microseconds, to `DIGITS` significant digits and no finer than `UNIT_US`.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "Packed", from = "Packed")]
pub struct Waits<const DIGITS: u8 = 2, const UNIT_US: u64 = 1> {
    histogram: Histogram<u64>,
    pub aborted: u64,
    pub failed: u64,
}

/// Small enough to keep for every partition in every second.
type RoughWaits = Waits<1, 128>;

#[derive(Serialize, Deserialize)]
struct Packed {
    counts: Vec<(u64, u64)>,
    aborted: u64,
    failed: u64,
}

impl<const DIGITS: u8, const UNIT_US: u64> Default for Waits<DIGITS, UNIT_US> {
    fn default() -> Self {
        let mut histogram =
            Histogram::new_with_bounds(UNIT_US, 2 * UNIT_US, DIGITS).expect("valid");
        histogram.auto(true);
        Waits { histogram, aborted: 0, failed: 0 }
    }
}

impl<const DIGITS: u8, const UNIT_US: u64> From<Waits<DIGITS, UNIT_US>> for Packed {
    fn from(Waits { histogram, aborted, failed }: Waits<DIGITS, UNIT_US>) -> Packed {
        let counts = histogram.iter_recorded();
        let counts = counts.map(|step| (step.value_iterated_to(), step.count_at_value())).collect();
        Packed { counts, aborted, failed }
    }
}

impl<const DIGITS: u8, const UNIT_US: u64> From<Packed> for Waits<DIGITS, UNIT_US> {
    fn from(Packed { counts, aborted, failed }: Packed) -> Self {
        let mut waits = Waits { aborted, failed, ..Default::default() };
        for (wait_us, count) in counts {
            waits.histogram.record_n(wait_us, count).expect("it grows");
        }
        waits
    }
}

impl<const DIGITS: u8, const UNIT_US: u64> Waits<DIGITS, UNIT_US> {
    pub fn record(&mut self, ending: &Ending) {
        match ending {
            Ending::Committed(wait) | Ending::Aborted(wait) => {
                self.aborted += u64::from(matches!(ending, Ending::Aborted(_)));
                self.record_wait(*wait);
            }
            Ending::Refused(_) | Ending::Unsent | Ending::Failed => self.failed += 1,
        }
    }

    pub fn record_wait(&mut self, wait: Duration) {
        self.histogram.record(wait.as_micros() as u64).expect("it grows");
    }

    pub fn merge(&mut self, other: &Self) {
        self.histogram.add(&other.histogram).expect("it grows");
        self.aborted += other.aborted;
        self.failed += other.failed;
    }

    pub fn sent(&self) -> u64 {
        self.histogram.len() + self.failed
    }

    /// How many waited longer than this, the failed among them.
    pub fn slower_than(&self, wait: Duration) -> u64 {
        self.sent() - self.histogram.count_between(0, wait.as_micros() as u64)
    }

    pub fn committed(&self) -> u64 {
        self.histogram.len() - self.aborted
    }

    /// The wait that this many in a thousand did not exceed. 0 if nothing was sent.
    pub fn permille_ms(&self, permille: u64) -> f64 {
        let rank = (self.sent() * permille).div_ceil(1000);
        if rank == 0 {
            return 0.0;
        }
        let mut seen = 0;
        let step = self.histogram.iter_recorded().find(|step| {
            seen += step.count_at_value();
            seen >= rank
        });
        step.map_or(NEVER_MS, |step| step.value_iterated_to() as f64 / 1000.0)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct ClassTally {
    pub all: Waits<3>,
    pub seconds: Vec<Waits>,
    pub partitions: Vec<Waits>,
    /// By second, then by partition.
    pub cells: Vec<Vec<RoughWaits>>,
    /// How long refusals took, by second.
    pub refusals: Vec<Waits>,
    /// Commits, by the second in which they were *answered*.
    pub completed: Vec<u64>,
    /// Requests that named more than one partition.
    pub crossed: u64,
    pub reasons: BTreeMap<String, u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    pub classes: BTreeMap<Class, ClassTally>,
    pub pace: Pace,
}

/// How well the generator kept to its plan.
#[derive(Default, Serialize, Deserialize)]
pub struct Pace {
    /// How long after their intended time the client's multiplexer took requests up, by second.
    pub lateness: Vec<Waits>,
    /// Requests, by the second in which they were in fact taken up.
    pub offered: Vec<u64>,
    pub unsent: u64,
}

impl Pace {
    pub fn merge(&mut self, other: &Pace) {
        merge_all(&mut self.lateness, &other.lateness);
        add_all(&mut self.offered, &other.offered);
        self.unsent += other.unsent;
    }
}

pub fn grown<T: Default>(list: &mut Vec<T>, index: usize) -> &mut T {
    if list.len() <= index {
        list.resize_with(index + 1, T::default);
    }
    &mut list[index]
}

fn merge_all<const D: u8, const U: u64>(into: &mut Vec<Waits<D, U>>, from: &[Waits<D, U>]) {
    from.iter().enumerate().for_each(|(index, waits)| grown(into, index).merge(waits));
}

fn add_all(into: &mut Vec<u64>, from: &[u64]) {
    from.iter().enumerate().for_each(|(index, count)| *grown(into, index) += count);
}

pub fn total(all: &[Waits]) -> Waits {
    let mut total = Waits::default();
    all.iter().for_each(|waits| total.merge(waits));
    total
}

impl Tally {
    pub fn complete(&mut self, class: Class, second: usize) {
        *grown(&mut self.classes.entry(class).or_default().completed, second) += 1;
    }

    pub fn record(&mut self, Sample { class, second, partitions, ending, reason }: Sample) {
        let class = self.classes.entry(class).or_default();
        class.all.record(&ending);
        grown(&mut class.seconds, second).record(&ending);
        for partition in &partitions {
            grown(&mut class.partitions, partition.index()).record(&ending);
            grown(grown(&mut class.cells, second), partition.index()).record(&ending);
        }
        match ending {
            Ending::Refused(wait) => grown(&mut class.refusals, second).record_wait(wait),
            Ending::Unsent => self.pace.unsent += 1,
            _ => {}
        }
        class.crossed += u64::from(partitions.len() > 1);
        if let Some(reason) = reason {
            *class.reasons.entry(reason).or_default() += 1;
        }
    }

    pub fn merge(&mut self, other: Tally) {
        self.pace.merge(&other.pace);
        for (class, other) in other.classes {
            let class = self.classes.entry(class).or_default();
            class.all.merge(&other.all);
            merge_all(&mut class.seconds, &other.seconds);
            merge_all(&mut class.partitions, &other.partitions);
            for (second, cells) in other.cells.iter().enumerate() {
                merge_all(grown(&mut class.cells, second), cells);
            }
            merge_all(&mut class.refusals, &other.refusals);
            add_all(&mut class.completed, &other.completed);
            class.crossed += other.crossed;
            for (reason, count) in other.reasons {
                *class.reasons.entry(reason).or_default() += count;
            }
        }
    }
}
