//! A lane, the epoch log or a partition: who is in it, and how many more of them it can lose.

use lockstep_client::{NodeReport, api::NodeStatus};
use serde::Serialize;

use crate::traffic::rate;

/// A quarter of a second under load. Anything less comes and goes.
const LAGGING_EPOCHS: u64 = 50;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    EpochLog,
    Lane,
    Partition,
}

#[derive(Debug, Serialize)]
pub struct Group {
    pub number: u32,
    /// How many more members can fail before it stops working. `None` if it has stopped.
    pub survives: Option<usize>,
    /// Transactions a second that its sequencers answer, or that its fastest replica runs.
    pub per_second: u64,
    pub members: Vec<Member>,
}

#[derive(Debug, Serialize)]
pub struct Member {
    pub name: String,
    pub host: String,
    /// Empty if the node did not answer.
    pub build: String,
    pub state: State,
    pub leader: bool,
    pub lag_epochs: u64,
    pub busy_percent: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Serving,
    /// In what it has run, or in what it has stored.
    Lagging,
    /// It answers, and its notes say why: it is catching up, draining or cut off.
    NotServing,
    /// Its hash and a sibling's differ.
    Disputed,
    Unreachable,
}

impl Group {
    pub(crate) fn of(kind: Kind, number: u32, reports: &[&NodeReport]) -> Group {
        let statuses = || reports.iter().filter_map(|report| report.status.as_ref().ok());
        let members: Vec<_> = reports.iter().map(|report| Member::of(kind, report)).collect();
        let (counting, needed) = match kind {
            Kind::EpochLog => (statuses().filter(|s| s.epoch_voter).count(), reports.len() / 2 + 1),
            Kind::Lane => (statuses().filter(|s| s.lane_voter).count(), reports.len() / 2 + 1),
            // Replicas do not vote: the first answer is used.
            Kind::Partition => (statuses().filter(|status| status.serving).count(), 1),
        };
        let per_second = match kind {
            Kind::EpochLog => 0.0,
            Kind::Lane => statuses().map(|s| rate(s, "committed") + rate(s, "aborted")).sum(),
            Kind::Partition => statuses().map(|s| rate(s, "executed")).fold(0.0, f64::max),
        };
        let survives = counting.checked_sub(needed);
        Group { number, survives, per_second: per_second.round() as u64, members }
    }

    pub fn leader(&self) -> Option<&Member> {
        self.members.iter().find(|member| member.leader)
    }

    pub fn is_well(&self) -> bool {
        self.members.iter().all(|member| member.state == State::Serving)
    }
}

impl Member {
    fn of(kind: Kind, report: &NodeReport) -> Member {
        let status = report.status.as_ref().ok();
        let leads =
            |s: &NodeStatus| if kind == Kind::Lane { s.lane_leader } else { s.epoch_leader };
        Member {
            name: report.node.name.clone(),
            host: report.node.address.rsplit_once(':').map_or("", |(host, _)| host).into(),
            build: status.map(|status| status.build.clone()).unwrap_or_default(),
            state: match status {
                None => State::Unreachable,
                Some(status) if counter(status, "hash_disputes") > 0 => State::Disputed,
                Some(status) if !status.serving => State::NotServing,
                Some(status) if status.lag_epochs >= LAGGING_EPOCHS => State::Lagging,
                Some(status) if counter(status, "disk_stalled") > 0 => State::Lagging,
                Some(_) => State::Serving,
            },
            leader: status.is_some_and(leads),
            lag_epochs: status.map_or(0, |status| status.lag_epochs),
            busy_percent: status.map_or(0, busy_percent),
        }
    }
}

/// Of its event loop or of its cores, whichever is fuller. Reads and compaction can fill the cores beside an idle loop.
fn busy_percent(status: &NodeStatus) -> u8 {
    let of_loop = status.load.as_ref().map_or(0, |load| (load.busy_share * 100.0).round() as u8);
    of_loop.max(counter(status, "cpu_percent").min(100) as u8)
}

pub fn counter(status: &NodeStatus, name: &str) -> u64 {
    status.counters.get(name).copied().unwrap_or(0)
}
