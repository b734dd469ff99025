//! The contended sets, each with the load of its host.
//!
//! All of a set's transactions run on its host, and one thread runs a partition. So the share of the
//! time for which that thread is busy tells how much more the set can take.
//!
//! Every sequencer reads the same log and reports the whole cluster's sets. So one sequencer's list
//! is shown, and nothing is added up.

use lockstep_client::{
    NodeReport,
    api::{self, node},
};
use serde::Serialize;

use crate::{Group, State};

/// An ordinary load forms small sets by chance, and nobody needs to hear of them.
const MIN_NOTABLE_WRITES_PER_SECOND: u32 = 100;

#[derive(Debug, Serialize)]
pub struct ContendedSet {
    /// With whatever is not printable ASCII escaped.
    pub busiest_tag: String,
    pub tags: u32,
    pub host: u32,
    pub writes_per_second: u32,
    pub bridges_per_second: u32,
    /// Of the event loop of the host's busiest replica that serves. `None` if none does.
    pub host_busy_percent: Option<u8>,
    /// Whether it is written too seldom to be shown to a person.
    pub trivial: bool,
}

/// The busiest first.
pub fn contended_sets(reports: &[NodeReport], partitions: &[Group]) -> Vec<ContendedSet> {
    // A sequencer's list changes only with the epochs that it assembles, so the newest is the best.
    let newest = reports
        .iter()
        .filter(|report| matches!(report.node.group, Some(node::Group::Lane(_))))
        .flat_map(|report| &report.status)
        .filter(|status| status.serving)
        .max_by_key(|status| status.epoch.saturating_sub(status.lag_epochs));
    let describe = |set: &api::ContendedSet| ContendedSet {
        busiest_tag: set.busiest_tag.escape_ascii().to_string(),
        tags: set.tags,
        host: set.host,
        writes_per_second: set.writes_per_second,
        bridges_per_second: set.bridges_per_second,
        host_busy_percent: partitions
            .iter()
            .find(|it| it.number == set.host)
            .and_then(busy_percent),
        trivial: set.writes_per_second < MIN_NOTABLE_WRITES_PER_SECOND,
    };
    newest.iter().flat_map(|status| &status.contended_sets).map(describe).collect()
}

/// A replica that is catching up is meant to be busy, and nobody waits for it.
fn busy_percent(host: &Group) -> Option<u8> {
    let serving = host
        .members
        .iter()
        .filter(|member| matches!(member.state, State::Serving | State::Lagging | State::Disputed));
    serving.map(|member| member.busy_percent).max()
}
