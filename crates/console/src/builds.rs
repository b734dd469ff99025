//! Which builds the nodes run, and how far an upgrade has got.

use std::{cmp::Reverse, collections::BTreeMap};

use lockstep_client::NodeReport;
use serde::Serialize;

use crate::overview::list;

#[derive(Debug, Serialize)]
pub struct Builds {
    /// The one in force, or 0 if no node knows.
    pub format: u32,
    pub upgrade: Upgrade,
    pub summary: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Upgrade {
    None,
    /// The nodes run different builds.
    Rolling,
    /// All that answer speak a newer format.
    Unfinalised,
    /// Some folder still needs the format before.
    Settling,
}

impl Builds {
    pub fn of(reports: &[NodeReport]) -> Builds {
        let statuses = || reports.iter().flat_map(|report| &report.status);
        let mut by_build = BTreeMap::<_, Vec<_>>::new();
        for NodeReport { node, status } in reports {
            let build = status.as_ref().ok().map(|it| &it.build).filter(|it| !it.is_empty());
            build.into_iter().for_each(|it| by_build.entry(it).or_default().push(&node.name));
        }
        let mut builds = Vec::from_iter(by_build);
        builds.sort_by_key(|(_, nodes)| Reverse(nodes.len()));
        let mut parts = Vec::from_iter(builds.first().map(|(build, _)| format!("build {build}")));
        let others = builds.iter().skip(1);
        parts.extend(
            others.filter_map(|(build, nodes)| Some(format!("{build} on {}", list(nodes.iter())?))),
        );

        let format = statuses().map(|it| it.format).max().unwrap_or(0);
        let upgrade = if builds.len() > 1 {
            Upgrade::Rolling
        } else if format > 0 && statuses().all(|it| it.newest_format > format) {
            parts.push("awaiting `lockstep upgrade finalise`".into());
            Upgrade::Unfinalised
        } else if statuses().any(|it| it.oldest_stored_format < format) {
            parts.push(format!("settling on format {format}"));
            Upgrade::Settling
        } else {
            Upgrade::None
        };
        Builds { format, upgrade, summary: parts.join(", ") }
    }
}
