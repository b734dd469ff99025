//! Where requests waited, and what the nodes sent each other, over the measured window.
//!
//! Each sequencer groups its sampled requests by their whole wait, and adds up each group's time in
//! each stage. This file takes the growth of those sums, pools the sequencers, and averages over the
//! requests in a range of ranks. Like CPU time, the sums die with their process, so they are read
//! every second and a node that is killed loses at most its last second.

use std::{collections::BTreeMap, fmt, ops::Range};

use lockstep_client::{NodeReport, api::NodeStatus};
use lockstep_model::message_kind::SentByKind;
use serde::{Deserialize, Serialize};

/// The ranks that count as the median requests, and as the slowest.
const MEDIAN: Range<f64> = 0.45..0.55;
const SLOWEST: Range<f64> = 0.99..1.0;

/// What all the nodes have counted in the window so far.
#[derive(Default, Serialize, Deserialize)]
pub struct Breakdown {
    stages: Vec<String>,
    /// By the longest whole wait in the group, in microseconds.
    groups: BTreeMap<u64, Group>,
    /// By kind.
    frames: BTreeMap<String, u64>,
    messages: BTreeMap<String, u64>,
    /// Each node's last reading, by name.
    #[serde(skip)]
    last: BTreeMap<String, NodeStatus>,
}

#[derive(Default, Serialize, Deserialize)]
struct Group {
    count: u64,
    stage_us: Vec<u64>,
}

impl Breakdown {
    pub fn read(&mut self, reports: &[NodeReport]) {
        for NodeReport { node, status } in reports {
            // A node whose core was too busy to report has no load, and none of its counts.
            if let Some(status) = status.as_ref().ok().filter(|status| status.load.is_some()) {
                self.read_node(&node.name, status);
            }
        }
    }

    fn read_node(&mut self, name: &str, status: &NodeStatus) {
        let Some(last) = self.last.insert(name.into(), status.clone()) else { return };
        let last = if last.pid == status.pid { last } else { NodeStatus::default() };
        for (counter, count) in &status.counters {
            let growth = count.saturating_sub(last.counters.get(counter).copied().unwrap_or(0));
            for (prefix, counts) in [
                (SentByKind::FRAMES_PREFIX, &mut self.frames),
                (SentByKind::MESSAGES_PREFIX, &mut self.messages),
            ] {
                if let Some(kind) = counter.strip_prefix(prefix).filter(|_| growth > 0) {
                    *counts.entry(kind.into()).or_default() += growth;
                }
            }
        }

        let Some(times) = &status.stage_times else { return };
        self.stages.clone_from(&times.stages);
        let earlier = last.stage_times.unwrap_or_default().groups;
        for group in &times.groups {
            let before = earlier.iter().find(|before| before.up_to_us == group.up_to_us);
            let pooled = self.groups.entry(group.up_to_us).or_default();
            pooled.count += group.count.saturating_sub(before.map_or(0, |before| before.count));
            pooled.stage_us.resize(times.stages.len(), 0);
            for (stage, (sum, micros)) in
                pooled.stage_us.iter_mut().zip(&group.stage_us).enumerate()
            {
                let before = before.and_then(|before| before.stage_us.get(stage));
                *sum += micros.saturating_sub(before.copied().unwrap_or(0));
            }
        }
    }

    fn sampled(&self) -> u64 {
        self.groups.values().map(|group| group.count).sum()
    }

    /// The mean times of the requests in a range of ranks. A group that lies partly in the range
    /// counts in proportion.
    fn mean_of(&self, ranks: Range<f64>) -> StageMeans {
        let sampled = self.sampled() as f64;
        let (from, to) = (ranks.start * sampled, ranks.end * sampled);
        let (mut stage_ms, mut faster) = (vec![0.0; self.stages.len()], 0.0_f64);
        for group in self.groups.values().filter(|group| group.count > 0) {
            let count = group.count as f64;
            let inside = (to.min(faster + count) - from.max(faster)).max(0.0);
            for (mean_ms, &micros) in stage_ms.iter_mut().zip(&group.stage_us) {
                *mean_ms += micros as f64 / 1000.0 / count * inside / (to - from);
            }
            faster += count;
        }
        StageMeans {
            total_ms: stage_ms.iter().sum(),
            stage_ms: self.stages.iter().cloned().zip(stage_ms).collect(),
        }
    }

    pub fn report(&self, seconds: u32, commits: u64) -> BreakdownReport {
        let rates = |frames: u64, messages: u64| Rates {
            frames_per_second: frames as f64 / f64::from(seconds.max(1)),
            frames_per_transaction: frames as f64 / commits.max(1) as f64,
            messages_per_second: messages as f64 / f64::from(seconds.max(1)),
            messages_per_transaction: messages as f64 / commits.max(1) as f64,
        };
        let of_kind = |(kind, &messages): (&String, &u64)| {
            (kind.clone(), rates(self.frames.get(kind).copied().unwrap_or(0), messages))
        };
        BreakdownReport {
            stages: StagesReport {
                sampled: self.sampled(),
                median: self.mean_of(MEDIAN),
                slowest: self.mean_of(SLOWEST),
            },
            frames: FramesReport {
                all: rates(self.frames.values().sum(), self.messages.values().sum()),
                kinds: self.messages.iter().map(of_kind).collect(),
            },
        }
    }
}

#[derive(Serialize)]
pub struct BreakdownReport {
    stages: StagesReport,
    frames: FramesReport,
}

#[derive(Serialize)]
struct StagesReport {
    sampled: u64,
    median: StageMeans,
    slowest: StageMeans,
}

#[derive(Serialize)]
struct StageMeans {
    total_ms: f64,
    /// In the order of the stages.
    #[serde(serialize_with = "as_object")]
    stage_ms: Vec<(String, f64)>,
}

fn as_object<S: serde::Serializer>(pairs: &[(String, f64)], to: S) -> Result<S::Ok, S::Error> {
    to.collect_map(pairs.iter().map(|(name, value)| (name, value)))
}

#[derive(Serialize)]
struct FramesReport {
    #[serde(flatten)]
    all: Rates,
    kinds: BTreeMap<String, Rates>,
}

#[derive(Serialize)]
struct Rates {
    frames_per_second: f64,
    frames_per_transaction: f64,
    messages_per_second: f64,
    messages_per_transaction: f64,
}

/// Two tables, each followed by an empty line. A table with nothing to show is left out.
impl fmt::Display for BreakdownReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let StagesReport { sampled, median, slowest } = &self.stages;
        if *sampled > 0 {
            let title = "wait in ms";
            writeln!(f, "{title:<14}{:>10}{:>12}   of {sampled} sampled", "median", "slowest 1%")?;
            for ((stage, median), (_, slowest)) in median.stage_ms.iter().zip(&slowest.stage_ms) {
                writeln!(f, "{stage:<14}{median:>10.2}{slowest:>12.2}")?;
            }
            writeln!(f, "{:<14}{:>10.2}{:>12.2}\n", "in all", median.total_ms, slowest.total_ms)?;
        }

        let FramesReport { all, kinds } = &self.frames;
        if kinds.is_empty() {
            return Ok(());
        }
        let mut rows = Vec::from_iter(kinds.iter().map(|(kind, rates)| (&kind[..], rates)));
        rows.sort_by(|(_, a), (_, b)| b.frames_per_second.total_cmp(&a.frames_per_second));
        writeln!(f, "{:<14}{:>10}{:>12}{:>12}", "sent", "frames/s", "frames/txn", "messages/s")?;
        for (kind, rates) in rows.into_iter().chain([("in all", all)]) {
            let Rates { frames_per_second, frames_per_transaction, messages_per_second, .. } =
                rates;
            write!(f, "{kind:<14}{frames_per_second:>10.0}{frames_per_transaction:>12.3}")?;
            writeln!(f, "{messages_per_second:>12.0}")?;
        }
        writeln!(f)
    }
}

#[cfg(test)]
mod tests {
    use lockstep_client::api::{StageGroup, StageTimes};

    use super::*;

    /// `fast` requests spent 1 ms in each of two stages, and `slow` ones 1 ms and 49 ms.
    fn status(pid: u32, fast: u64, slow: u64, frames: u64) -> NodeStatus {
        let groups = vec![
            StageGroup { up_to_us: 2048, count: fast, stage_us: vec![fast * 1000, fast * 1000] },
            StageGroup {
                up_to_us: 53_248,
                count: slow,
                stage_us: vec![slow * 1000, slow * 49_000],
            },
        ];
        let counters =
            [("frames_sent_cut".into(), frames), ("messages_sent_cut".into(), 2 * frames)];
        NodeStatus {
            pid,
            stage_times: Some(StageTimes { stages: vec!["epoch".into(), "loan".into()], groups }),
            counters: counters.into(),
            ..NodeStatus::default()
        }
    }

    #[test]
    fn only_the_window_counts_over_all_sequencers_and_both_lives_of_a_restarted_one() {
        let mut breakdown = Breakdown::default();
        for (name, status) in [
            ("a", status(1, 0, 5000, 900)),
            ("b", status(2, 70, 0, 0)),
            ("a", status(1, 500, 5000, 1000)),
            ("b", status(2, 470, 2, 60)),
            ("b", status(3, 95, 3, 40)),
        ] {
            breakdown.read_node(name, &status);
        }
        let BreakdownReport { stages, frames } = breakdown.report(2, 400);
        let rounded =
            |means: StageMeans| Vec::from_iter(means.stage_ms.iter().map(|it| it.1.round()));
        assert_eq!(stages.sampled, 1000);
        assert_eq!(rounded(stages.median), [1.0, 1.0]);
        // Five of the slowest ten are slow.
        assert_eq!(rounded(stages.slowest), [1.0, 25.0]);
        let cut = &frames.kinds["cut"];
        assert_eq!((cut.frames_per_second, cut.frames_per_transaction), (100.0, 0.5));
        assert_eq!(frames.all.messages_per_second, 200.0);
    }
}
