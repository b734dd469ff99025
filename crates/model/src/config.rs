//! The cluster's configuration: one numbered value, which the epoch log holds.
//!
//! A setting that decides what replicas compute must change at one point in the order, or they would
//! differ. So each [epoch](crate::log::EpochRecord) names the version that is in force, and the epoch
//! that begins a version carries its value. Every partition gets that value in its slice of the epoch,
//! and stores it in its checkpoints.
//!
//! A change is a compare-and-set: it proposes a whole value with the next version number, and the epoch
//! leader takes it only if it [may follow](Config::check_change) the one in force.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    BackupPlan, Epoch, LogTime, NodeId, PartitionId, Placement, Settings, Topology, Zone,
    codec::FORMAT_VERSION, era::LaneChange, history::Branches, moves::Moves, revoked::Revoked,
    standby::Standby,
};

const REGISTRARS_PER_ZONE: u16 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Config {
    /// 0 when a history begins, and one more with each change.
    pub version: u32,
    /// The format that the cluster stores, sends and behaves by.
    pub format: u32,
    pub placement: Placement,
    pub moves: Moves,
    /// The partitions that follow the active ones.
    pub standby: Vec<Standby>,
    /// How often the lanes have changed. See [`crate::era`].
    pub era: u32,
    pub lane_change: Option<LaneChange>,
    /// The replicas that record the sequencers' starts, so that no sequencer votes on a former folder.
    pub registrars: Vec<NodeId>,
    /// Whether replicas keep a change log even without a backup. See [`Config::records`].
    pub recording: bool,
    /// Set while recording is on only under a lease. The epoch leader switches it off at this time.
    pub recording_until: Option<LogTime>,
    pub backup: Option<BackupPlan>,
    /// The branches of the history, up to the epoch that began this version. See [`Config::list_branches`].
    pub branches: Branches,
    pub revoked: Revoked,
    /// The epoch leader's setting, while the configuration [lists it](Config::lists_receipt_retention).
    pub receipt_retention_s: Option<u64>,
    pub time_set: TimeSet,
}

/// What operators have done to the time that procedures see. See [`Config::with_time_set`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeSet {
    /// The last version that asked for it.
    version: u32,
    /// The last epoch that has an earlier time than the one before, or 0. The epoch leader fills this in.
    pub back_in: Epoch,
    /// The latest time that has ever been taken back. An earlier one may belong to two epochs.
    pub back_from_ms: u64,
}

/// A proposal to make `config` the next version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigChange {
    /// Random, so that the proposer can tell its own change from a rival's.
    pub nonce: u64,
    pub config: Arc<Config>,
}

/// Why one configuration cannot follow another.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChange {
    #[error("the configuration is now at version {0}: read it again, and repeat the change")]
    Conflict(u32),
    #[error("a slot changes its owner only by a move, and the lanes change only with the era")]
    Placement,
    #[error("{0}")]
    Resize(&'static str),
    #[error("the registrars cannot be changed")]
    Registrars,
    #[error("only the cluster can list the branches of its history")]
    Branches,
    #[error("a revocation cannot be undone")]
    Revoked,
    #[error("the format can only rise, and no higher than {FORMAT_VERSION}")]
    Format,
}

impl Config {
    /// That of a new cluster.
    pub fn first(topology: Topology) -> Config {
        let per_zone = topology.partitions.min(REGISTRARS_PER_ZONE);
        let zones = Zone::ALL.into_iter().flat_map(|zone| (0..per_zone).map(move |_| zone));
        let partitions = (0..topology.partitions).cycle().map(PartitionId);
        Config {
            version: 0,
            format: FORMAT_VERSION,
            placement: topology.into(),
            moves: Moves::default(),
            standby: Vec::new(),
            era: 0,
            lane_change: None,
            registrars: partitions.zip(zones).map(|(id, zone)| NodeId::Replica(id, zone)).collect(),
            recording: false,
            recording_until: None,
            backup: None,
            branches: Branches::default(),
            revoked: Revoked::default(),
            receipt_retention_s: None,
            time_set: TimeSet::default(),
        }
    }

    /// Whether replicas keep a change log.
    pub fn records(&self) -> bool {
        self.recording || self.backup.is_some()
    }

    /// A backup records the retention that is in force, and the replicas' own cluster files may have another.
    pub fn lists_receipt_retention(&self) -> bool {
        self.backup.is_some()
    }

    /// What an epoch leader with these settings lists.
    pub fn receipt_retention_s_under(&self, settings: &Settings) -> Option<u64> {
        settings.receipt_retention.filter(|_| self.lists_receipt_retention()).map(|it| it.as_secs())
    }

    /// The same settings under the next version, to be edited and proposed.
    pub fn next(&self) -> Config {
        Config { version: self.version + 1, ..self.clone() }
    }

    /// Whether a [lease](Config::with_recording_lease) until `end` would add nothing.
    pub fn records_until(&self, end: LogTime) -> bool {
        self.recording && self.recording_until.is_none_or(|until| until >= end)
    }

    /// The next version, which records at least until `end`. It never shortens what another has asked for.
    pub fn with_recording_lease(&self, end: LogTime) -> Config {
        let is_on_for_good = self.recording && self.recording_until.is_none();
        let recording_until = self.recording_until.max(Some(end)).filter(|_| !is_on_for_good);
        Config { recording: true, recording_until, ..self.next() }
    }

    /// The next version, which stays on or off until it is changed again.
    pub fn with_recording(&self, recording: bool) -> Config {
        Config { recording, recording_until: None, ..self.next() }
    }

    /// Makes the epoch that begins this version take its time from the clocks, be that earlier or much later. It does
    /// nothing unless most of them agree with each other, and disagree with the log.
    pub fn with_time_set(self) -> Config {
        Config { time_set: TimeSet { version: self.version, ..self.time_set }, ..self }
    }

    pub fn sets_time(&self) -> bool {
        self.time_set.version == self.version
    }

    pub fn check_change(&self, next: &Config) -> Result<(), BadChange> {
        // Without `..`, so that a new field cannot go unchecked.
        let Config {
            version,
            format,
            placement: _,
            moves: _,
            standby: _,
            era: _,
            lane_change: _,
            registrars,
            recording: _,
            recording_until: _,
            backup: _,
            branches,
            revoked,
            receipt_retention_s: _,
            time_set: _,
        } = next;
        if version.checked_sub(1) != Some(self.version) {
            Err(BadChange::Conflict(self.version))
        } else if !(self.format..=FORMAT_VERSION).contains(format) {
            Err(BadChange::Format)
        } else if *registrars != self.registrars {
            Err(BadChange::Registrars)
        } else if *branches != self.branches {
            Err(BadChange::Branches)
        } else if !revoked.includes(&self.revoked) {
            Err(BadChange::Revoked)
        } else {
            self.check_lanes(next)?;
            self.check_partitions(next).and_then(|()| self.check_moves(next))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn registrars_are_up_to_nine_different_replicas_with_a_third_in_each_zone() {
        for partitions in 1..12 {
            let topology = Topology { partitions, lanes: 2 };
            let registrars = BTreeSet::from_iter(Config::first(topology).registrars);
            assert!(registrars.iter().all(|&it| topology.contains(it)));
            for zone in Zone::ALL {
                let in_zone = registrars.iter().filter(|it| it.zone() == zone).count();
                assert_eq!(in_zone, usize::from(partitions.min(3)));
            }
        }
    }

    #[test]
    fn a_change_needs_the_next_version_and_may_move_nothing() {
        let topology = Topology { partitions: 2, lanes: 1 };
        let first = Config::first(topology);
        let second = Config { recording: true, ..first.next() };
        let swapped = Placement::with_owners(topology, [1, 0].map(PartitionId).into());
        let check = |next| first.check_change(&next);
        assert_eq!(check(second.clone()), Ok(()));
        assert_eq!(check(first.clone()), Err(BadChange::Conflict(0)));
        assert_eq!(check(second.next()), Err(BadChange::Conflict(0)));
        assert_eq!(check(Config { placement: swapped, ..first.next() }), Err(BadChange::Placement));
        assert_eq!(
            check(Config { registrars: vec![], ..first.next() }),
            Err(BadChange::Registrars)
        );
        for format in [FORMAT_VERSION - 1, FORMAT_VERSION + 1] {
            assert_eq!(check(Config { format, ..first.next() }), Err(BadChange::Format));
        }
    }
}
