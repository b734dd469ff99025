//! Eras: how the number of lanes changes, and how the format does.
//!
//! The lanes decide who feeds each partition, who the deputies are, and who sits in the epoch log. None of that can
//! change under running logs. So the cluster stops for a moment, and begins a new *era*: empty logs on the same stores.
//!
//! ```text
//!         operator              operator           epoch leader          every node restarts
//! (none) ----------> Preparing ----------> Paused --------------> Closed -------------------> (none), next era
//! ```
//!
//! While the change is *preparing*, new sequencers start and wait. While it is *paused*, epochs take nothing more from
//! the lanes, and replicas store all that has been ordered. Once most replicas of every partition have, the epoch
//! leader *closes* the era with one last epoch. If that takes too long it drops the change, and the lanes go on.
//!
//! The next era follows from that last epoch alone, so it needs no operator. Its genesis is the epoch after. The
//! founding, the secret, the positions and the change logs go on, and with them the backup, the feed and the clients.
//!
//! An *upgrade* is a change to as many lanes as there are. Its era has the next format, and so another program runs it.
//!
//! Invariant: an era closes only when its logs hold nothing that a majority of any partition could need again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    BadChange, Config, Epoch, Genesis, LogTime, Topology,
    log::{Branch, EpochRecord},
    message::Slices,
    slice::Slice,
};

pub const MAX_LANES: u16 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneChange {
    pub lanes: u16,
    pub stage: LaneStage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LaneStage {
    Preparing,
    Paused,
    Closed,
}

/// Any era but the first, by the epoch that closed the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era {
    pub after: Epoch,
    pub time: LogTime,
    pub wall_ms: u64,
    pub receipts_since: LogTime,
    pub salt: crate::Salt,
    /// That of the closing epoch.
    pub branch: Branch,
    pub closed: Arc<Config>,
    pub lanes: u16,
}

impl Era {
    /// The era that follows a committed epoch, if that closes its own.
    #[inline]
    pub fn after(record: &EpochRecord) -> Option<Era> {
        let closed = &record.config_change.as_ref()?.config;
        let lanes = closed.lane_change.filter(|it| it.stage == LaneStage::Closed)?.lanes;
        let EpochRecord { epoch: after, time, wall_ms, receipts_since, salt, .. } = *record;
        let branch = record.branch_at(after).unwrap_or_default();
        Some(Era {
            after,
            time,
            wall_ms,
            receipts_since,
            salt,
            branch,
            closed: closed.clone(),
            lanes,
        })
    }

    pub fn number(&self) -> u32 {
        self.closed.era + 1
    }

    pub fn topology(&self) -> Topology {
        Topology { lanes: self.lanes, ..self.closed.topology() }
    }

    pub fn format(&self) -> u32 {
        self.closed.format + u32::from(self.closed.is_upgrading())
    }

    pub fn first_config(&self) -> Config {
        let placement = self.closed.placement.with_topology(self.topology());
        let (format, era) = (self.format(), self.number());
        Config { format, era, lane_change: None, placement, ..self.closed.next() }
    }
}

impl Genesis {
    /// Where the logs of a later era of the same history begin.
    pub fn in_era(self, era: Option<&Era>) -> Genesis {
        let Some(era @ &Era { after, time, wall_ms, .. }) = era else { return self };
        let (format, config) = (era.format(), Some(era.first_config().into()));
        Genesis {
            format,
            epoch: after.next(),
            time,
            wall_ms,
            config,
            era: Some(era.clone()),
            ..self
        }
    }

    /// What takes a replica from the pause of the era before to this genesis. No dispatcher has those slices any
    /// more, but they hold only two changes to the configuration.
    pub fn bridge(&self, admitted: Epoch, config: &Config) -> Option<Slices> {
        let era @ &Era { after, time, wall_ms, receipts_since, .. } = self.era.as_ref()?;
        // The epoch leader may add to any version, the closing one too, so only the numbers are compared.
        let is_of_pause = matches!(era.closed.version.checked_sub(config.version), Some(0 | 1));
        if !(config.is_paused() && config.era == era.closed.era && is_of_pause) {
            return None;
        }
        let changes = [(after, era.closed.clone()), (self.epoch, era.first_config().into())];
        let slices = changes.map(|(epoch, config)| Slice {
            epoch,
            time,
            receipts_since,
            wall_ms,
            config: Some(config),
            ..Slice::default()
        });
        Some(Slices {
            after: admitted,
            slices: slices.into(),
            through: self.stamp(),
            time,
            head: None,
        })
    }
}

impl Config {
    pub fn lane_stage(&self) -> Option<LaneStage> {
        self.lane_change.map(|it| it.stage)
    }

    /// Whether epochs take nothing from the lanes.
    pub fn is_paused(&self) -> bool {
        self.lane_stage() >= Some(LaneStage::Paused)
    }

    pub fn is_upgrading(&self) -> bool {
        self.is_paused() && self.lane_change.is_some_and(|it| it.lanes == self.topology().lanes)
    }

    /// The next version, which pauses for an upgrade. Every node must have promised the next format.
    pub fn upgrading(&self) -> Config {
        let lane_change = LaneChange { lanes: self.topology().lanes, stage: LaneStage::Paused };
        Config { lane_change: Some(lane_change), ..self.next() }
    }

    /// The next version of a paused configuration. Only the epoch leader may make it.
    pub fn closed(&self) -> Config {
        let lane_change = self.lane_change.map(|it| LaneChange { stage: LaneStage::Closed, ..it });
        Config { lane_change, ..self.next() }
    }

    /// An operator may only prepare a change, drop it again, or begin its pause.
    pub(crate) fn check_lanes(&self, next: &Config) -> Result<(), BadChange> {
        let is_resizing = |it: &Config| !it.moves.active.is_empty() || !it.standby.is_empty();
        Err(BadChange::Resize(if self.is_paused() {
            "the lanes or the format are being changed: try again in a few seconds"
        } else if next.era != self.era || next.lane_stage() == Some(LaneStage::Closed) {
            "only the cluster can close an era"
        } else if next.lane_change.is_some_and(|it| !(1..=MAX_LANES).contains(&it.lanes)) {
            "a cluster has 1 to 256 lanes"
        } else if next.is_paused() && (is_resizing(self) || is_resizing(next)) {
            "neither the lanes nor the format can change while slots move or partitions join or retire: finish that resize first"
        } else {
            return Ok(());
        }))
    }
}

#[test]
fn only_the_last_pause_has_a_bridge_whatever_its_closing_version_adds() {
    let running = Config::first(Topology { partitions: 1, lanes: 1 });
    let lane_change = Some(LaneChange { lanes: 2, stage: LaneStage::Paused });
    let dropped = Config { lane_change, ..running.next() };
    let paused = dropped.next().next();
    let closed = Config { receipt_retention_s: Some(60), ..paused.closed() };
    let (after, time, wall_ms, receipts_since, salt, branch) = Default::default();
    let era = Era {
        after,
        time,
        wall_ms,
        receipts_since,
        salt,
        branch,
        closed: closed.clone().into(),
        lanes: 2,
    };
    let genesis = Genesis::default().in_era(Some(&era));
    let crosses = |config| genesis.bridge(after, &config).is_some();
    assert_eq!([paused, closed].map(crosses), [true; 2]);
    assert_eq!([running, dropped, era.first_config()].map(crosses), [false; 3]);
}
