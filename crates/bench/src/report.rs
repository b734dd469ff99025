//! The result, as one JSON object or as a table. The crate's README explains each field.

use std::{collections::BTreeMap, fmt, time::Duration};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use crate::{
    Args,
    check::Problems,
    tally::{ClassTally, NEVER_MS, Pace, Tally, Waits, total},
    traffic::Class,
};

#[derive(Serialize)]
pub struct Report {
    /// Whether the final check passed.
    pub checked: bool,
    pub(crate) server_cpu_s: f64,
    pub(crate) server_cpu_s_per_million: f64,
    pub(crate) server_cpu: crate::cpu::ServerCpu,
    #[serde(flatten)]
    pub(crate) breakdown: crate::breakdown::BreakdownReport,
    pub(crate) generator: GeneratorReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) watches: Option<crate::watchers::WatchReport>,
    pub(crate) check: CheckReport,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) exchange: Option<crate::exchange::Summary>,
    pub(crate) partitions: u16,
    pub(crate) lanes: u16,
    pub(crate) args: Args,
    pub(crate) classes: BTreeMap<Class, ClassReport>,
}

#[derive(Serialize)]
pub(crate) struct GeneratorReport {
    threads: u32,
    cpu_s: f64,
    #[serde(flatten)]
    late: Lateness,
    unsent: u64,
    per_second: Vec<GeneratorSecond>,
}

#[derive(Serialize)]
struct GeneratorSecond {
    offered: u64,
    #[serde(flatten)]
    late: Lateness,
}

#[derive(Serialize)]
struct Lateness {
    late_p50_ms: f64,
    late_p99_ms: f64,
    late_max_ms: f64,
}

impl GeneratorReport {
    pub fn new(threads: u32, cpu_s: f64, pace: &Pace, seconds: u32) -> GeneratorReport {
        let lateness = |waits: &Waits| Lateness {
            late_p50_ms: waits.permille_ms(500),
            late_p99_ms: waits.permille_ms(990),
            late_max_ms: waits.permille_ms(1000),
        };
        let second = |second| GeneratorSecond {
            offered: pace.offered.get(second).copied().unwrap_or(0),
            late: lateness(pace.lateness.get(second).unwrap_or(&Waits::default())),
        };
        let per_second = (0..seconds as usize).map(second).collect();
        let late = lateness(&total(&pace.lateness));
        GeneratorReport { threads, cpu_s, late, unsent: pace.unsent, per_second }
    }
}

#[derive(Default, Serialize)]
pub(crate) struct CheckReport {
    pub problems: Problems,
    pub replicas_compared: usize,
    pub replicas_missing: Vec<String>,
    pub reads_checked: u64,
    pub repeats_checked: u64,
}

#[derive(Serialize)]
pub(crate) struct Summary {
    sent: u64,
    pub committed: u64,
    aborted: u64,
    failed: u64,
    /// Failed, or waited more than 100 ms.
    held_up: u64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    max_ms: f64,
}

#[derive(Serialize)]
pub(crate) struct ClassReport {
    #[serde(flatten)]
    pub all: Summary,
    #[serde(flatten)]
    refusals: Refusals,
    worst_second_p99_ms: f64,
    worst_minute_p99_ms: f64,
    worst_partition_p99_ms: f64,
    worst_partition_second_p99_ms: f64,
    crossed: u64,
    reasons: BTreeMap<String, u64>,
    per_second: Vec<Second>,
    per_partition: Vec<Summary>,
}

#[derive(Serialize)]
struct Second {
    #[serde(flatten)]
    all: Summary,
    #[serde(flatten)]
    refusals: Refusals,
    /// Commits that were answered in this second, whenever they were due.
    completed: u64,
    worst_partition_p99_ms: f64,
}

/// They are among the failed too.
#[derive(Serialize)]
struct Refusals {
    refused: u64,
    refused_p50_ms: f64,
    refused_p99_ms: f64,
    refused_max_ms: f64,
}

fn refusals(waits: &Waits) -> Refusals {
    Refusals {
        refused: waits.sent(),
        refused_p50_ms: waits.permille_ms(500),
        refused_p99_ms: waits.permille_ms(990),
        refused_max_ms: waits.permille_ms(1000),
    }
}

fn summary<const DIGITS: u8>(waits: &Waits<DIGITS>) -> Summary {
    Summary {
        sent: waits.sent(),
        committed: waits.committed(),
        aborted: waits.aborted,
        failed: waits.failed,
        held_up: waits.slower_than(Duration::from_millis(100)),
        p50_ms: waits.permille_ms(500),
        p99_ms: waits.permille_ms(990),
        p999_ms: waits.permille_ms(999),
        max_ms: waits.permille_ms(1000),
    }
}

fn worst_p99_ms<const DIGITS: u8, const UNIT_US: u64>(all: &[Waits<DIGITS, UNIT_US>]) -> f64 {
    all.iter().map(|waits| waits.permille_ms(990)).fold(0.0, f64::max)
}

/// Trades and claims are always there, since scripts look for them.
pub(crate) fn classes(
    mut tally: Tally,
    seconds: u32,
    partitions: u16,
) -> BTreeMap<Class, ClassReport> {
    for class in [Class::Trade, Class::Claim] {
        tally.classes.entry(class).or_default();
    }
    let report = |mut class: ClassTally| {
        if class.all.sent() > 0 {
            class.seconds.resize_with(seconds as usize, Default::default);
            class.cells.resize_with(seconds as usize, Default::default);
            class.refusals.resize_with(seconds as usize, Default::default);
            class.completed.resize(seconds as usize, 0);
            class.partitions.resize_with(partitions.into(), Default::default);
        }
        let second = |second: usize| Second {
            all: summary(&class.seconds[second]),
            refusals: refusals(&class.refusals[second]),
            completed: class.completed[second],
            worst_partition_p99_ms: worst_p99_ms(&class.cells[second]),
        };
        let per_second: Vec<_> = (0..class.seconds.len()).map(second).collect();
        let worst_cells = per_second.iter().map(|second| second.worst_partition_p99_ms);
        ClassReport {
            all: summary(&class.all),
            refusals: refusals(&total(&class.refusals)),
            worst_second_p99_ms: worst_p99_ms(&class.seconds),
            worst_minute_p99_ms: worst_p99_ms(&Vec::from_iter(class.seconds.chunks(60).map(total))),
            worst_partition_p99_ms: worst_p99_ms(&class.partitions),
            worst_partition_second_p99_ms: worst_cells.fold(0.0, f64::max),
            crossed: class.crossed,
            reasons: class.reasons,
            per_second,
            per_partition: class.partitions.iter().map(summary).collect(),
        }
    };
    tally.classes.into_iter().map(|(class, tally)| (class, report(tally))).collect()
}

/// Drawn on stderr, and only if that is a terminal.
pub(crate) fn progress(what: &'static str, steps: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:>9} {bar:40} {human_pos}/{human_len} {msg}");
    ProgressBar::new(steps as u64)
        .with_style(style.expect("a valid template"))
        .with_prefix(what)
        .with_finish(ProgressFinish::AndClear)
}

pub(crate) struct Ms(pub f64);

impl fmt::Display for Ms {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&if self.0 >= NEVER_MS { "never".into() } else { format!("{:.1}", self.0) })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:<50} {:<31} worst p99 of a", "", "wait in ms")?;
        write!(
            f,
            "{:<10} {:>10} {:>10} {:>8} {:>8}",
            "class", "sent", "committed", "aborted", "failed"
        )?;
        writeln!(
            f,
            " {:>7} {:>7} {:>7} {:>7} {:>7} partition",
            "p50", "p99", "p99.9", "max", "second"
        )?;
        for (class, report) in self.classes.iter().filter(|(_, report)| report.all.sent > 0) {
            let Summary {
                sent, committed, aborted, failed, p50_ms, p99_ms, p999_ms, max_ms, ..
            } = report.all;
            write!(f, "{class:<10} {sent:>10} {committed:>10} {aborted:>8} {failed:>8}")?;
            for wait in [p50_ms, p99_ms, p999_ms, max_ms, report.worst_second_p99_ms] {
                write!(f, " {:>7}", Ms(wait))?;
            }
            writeln!(f, " {:>9}", Ms(report.worst_partition_p99_ms))?;
        }
        writeln!(f)?;
        write!(f, "{}", self.breakdown)?;
        for (class, report) in &self.classes {
            for (reason, count) in &report.reasons {
                writeln!(f, "{class:<10} {count} {reason}")?;
            }
            let Refusals { refused, refused_p50_ms, refused_p99_ms, refused_max_ms } =
                report.refusals;
            if refused > 0 {
                let [p50, p99, max] = [refused_p50_ms, refused_p99_ms, refused_max_ms].map(Ms);
                writeln!(
                    f,
                    "{class:<10} refusals took {p50} ms at p50, {p99} at p99, {max} at most"
                )?;
            }
        }

        self.watches.iter().try_for_each(|it| write!(f, "{it}"))?;
        let Report {
            server_cpu_s, server_cpu_s_per_million: per_million, generator, check, ..
        } = self;
        write!(
            f,
            "servers    {server_cpu_s:.1} CPU-seconds, {per_million:.1} per million commits"
        )?;
        match self.server_cpu.nodes_missed {
            0 => writeln!(f)?,
            missed => writeln!(f, "; {missed} nodes are not fully counted")?,
        }
        let (cpu_s, late) = (generator.cpu_s, Ms(generator.late.late_p99_ms));
        writeln!(
            f,
            "generator  {cpu_s:.1} CPU-seconds, {late} ms late at p99, seed {}",
            self.args.seed
        )?;
        if let Some(exchange) = self.exchange {
            writeln!(f, "exchange   {exchange}")?;
        }
        if !check.replicas_missing.is_empty() {
            writeln!(f, "no hash    {}", check.replicas_missing.join(", "))?;
        }
        if self.checked {
            let replicas = check.replicas_compared;
            return write!(
                f,
                "check      passed: coins and items as acknowledged, {replicas} replicas' hashes agree"
            );
        }
        write!(f, "check      FAILED")?;
        check.problems.first.iter().try_for_each(|problem| write!(f, "\n  {problem}"))?;
        match check.problems.count - check.problems.first.len() as u64 {
            0 => Ok(()),
            more => write!(f, "\n  and {more} more"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lockstep_model::PartitionId;

    use super::*;
    use crate::tally::{Ending, Sample};

    #[test]
    fn a_frozen_partition_shows_through_a_good_p99_when_shares_are_merged() {
        let mut shares = [Tally::default(), Tally::default()];
        for index in 0..100_000 {
            let (second, partition) = (index / 50_000, PartitionId((index % 200) as u16));
            let frozen = (second, partition.0) == (1, 7);
            let wait = Duration::from_millis(10 + 10 * (index % 2) as u64);
            let ending = if frozen { Ending::Failed } else { Ending::Committed(wait) };
            let partitions = [partition][..].into();
            let sample = Sample { class: Class::Trade, second, partitions, ending, reason: None };
            shares[index % 2].record(sample);
        }
        let [mut tally, other] = shares;
        tally.merge(postcard::from_bytes(&postcard::to_stdvec(&other).unwrap()).unwrap());

        let json = serde_json::to_value(classes(tally, 2, 200)).unwrap();
        let trade = |field: &str| json["trade"][field].as_f64().unwrap();
        assert_eq!((trade("sent"), trade("committed"), trade("failed")), (1e5, 99_750.0, 250.0));
        assert!((10.0..10.1).contains(&trade("p50_ms")));
        assert!((20.0..20.1).contains(&trade("p99_ms")));
        assert!((20.0..20.2).contains(&trade("worst_second_p99_ms")));
        for field in
            ["p999_ms", "max_ms", "worst_partition_p99_ms", "worst_partition_second_p99_ms"]
        {
            assert_eq!(trade(field), NEVER_MS, "{field}");
        }
        assert!(json["trade"]["per_second"][0]["worst_partition_p99_ms"].as_f64().unwrap() < 22.0);
        assert_eq!(json["claim"]["sent"], 0);
    }

    #[test]
    fn refusals_are_timed_apart_and_a_commit_completes_in_the_second_of_its_answer() {
        let ms = Duration::from_millis;
        let share = |endings: Vec<Ending>| {
            let mut tally = Tally::default();
            for ending in endings {
                let partitions = Default::default();
                tally.record(Sample {
                    class: Class::Trade,
                    second: 0,
                    partitions,
                    ending,
                    reason: None,
                });
            }
            tally.complete(Class::Trade, 1);
            tally
        };
        let slow = || Ending::Committed(ms(1500));
        let mut tally = share(vec![slow(), Ending::Refused(ms(3)), Ending::Refused(ms(3))]);
        let other = share(vec![slow(), Ending::Refused(ms(80)), Ending::Unsent, Ending::Failed]);
        tally.merge(postcard::from_bytes(&postcard::to_stdvec(&other).unwrap()).unwrap());
        assert_eq!(tally.pace.unsent, 1);

        let json = serde_json::to_value(classes(tally, 2, 1)).unwrap();
        let (trade, seconds) = (&json["trade"], &json["trade"]["per_second"]);
        for counted in [trade, &seconds[0]] {
            let fields =
                ["committed", "failed", "refused", "refused_p50_ms", "refused_max_ms", "p50_ms"];
            let figures = fields.map(|field| counted[field].as_f64().unwrap().floor());
            assert_eq!(figures, [2.0, 5.0, 3.0, 3.0, 80.0, NEVER_MS]);
        }
        assert_eq!([&seconds[0]["completed"], &seconds[1]["completed"]], [0, 2]);
    }
}
