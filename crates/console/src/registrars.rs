//! The registrars, which are a group of their own across partitions, and outlast those partitions.
//!
//! No transaction needs them. But a sequencer that restarts beside a dead peer does.

use lockstep_client::{NodeReport, api::NodeStatus};
use serde::Serialize;

use crate::{groups::counter, overview::list};

#[derive(Debug, Serialize)]
pub struct Registrars {
    /// Those whose partitions have been removed.
    pub retired: Vec<String>,
    /// Those of them that do not answer, or still wait to start.
    pub stopped: Vec<String>,
    /// Those that have lost their records, and have yet to learn them from the sequencers.
    pub catching_up: Vec<String>,
}

impl Registrars {
    pub fn of(reports: &[NodeReport], retired: &[NodeReport]) -> Registrars {
        let name = |it: &NodeReport| it.node.name.clone();
        let is_catching_up = |it: &&NodeReport| {
            it.status.as_ref().is_ok_and(|it| counter(it, "registrar_catching_up") > 0)
        };
        Registrars {
            retired: retired.iter().map(name).collect(),
            stopped: retired.iter().filter(|it| is_stopped(it)).map(name).collect(),
            catching_up: reports.iter().chain(retired).filter(is_catching_up).map(name).collect(),
        }
    }

    pub(crate) fn worry(&self) -> Option<String> {
        let stopped = list(self.stopped.iter()).map(|it| format!("are not running: {it}"));
        stopped.or_else(|| Some(format!("do not count yet: {}", list(self.catching_up.iter())?)))
    }
}

/// A retired replica need not serve. It does its job as long as its core runs, and only a core gives this counter.
pub(crate) fn is_stopped(retired: &NodeReport) -> bool {
    !retired.status.as_ref().is_ok_and(|it: &NodeStatus| it.counters.contains_key("restartable"))
}
