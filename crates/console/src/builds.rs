//! Which builds and settings the nodes run, and how far an upgrade has got.

use std::{cmp::Reverse, collections::BTreeMap};

use lockstep_client::NodeReport;
use serde::Serialize;

use crate::{groups::counter, overview::list};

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
    pub fn of(reports: &[&NodeReport]) -> Builds {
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
        // Two builds may digest the same settings differently.
        let odd = odd_settings(reports).filter(|_| upgrade != Upgrade::Rolling);
        parts.extend(odd.map(|nodes| format!("OTHER SETTINGS on {nodes}")));
        Builds { format, upgrade, summary: parts.join(", ") }
    }
}

/// The nodes whose cluster file had other settings than most when they started.
fn odd_settings(reports: &[&NodeReport]) -> Option<String> {
    let mut by_digest = BTreeMap::<_, Vec<_>>::new();
    for NodeReport { node, status } in reports {
        if let Ok(status) = status {
            by_digest.entry(counter(status, "settings_digest")).or_default().push(&node.name);
        }
    }
    let mut groups = Vec::from_iter(by_digest.into_values());
    groups.sort_by_key(|nodes| Reverse(nodes.len()));
    list(groups.into_iter().skip(1).flatten())
}
