//! What a folder of format 18 holds, where the present format may differ.
//!
//! Each conversion is a struct literal without `..`, so a new field must be given its value for an old folder. The parts
//! that are still alike use the live types, and the test below pins those. Before you change one, copy it here.

use std::sync::Arc;

use lockstep_executor::settled::{
    Holding, Moving, RecordShares, RecordTotals, Recording, SentLog, Summary, Sums,
};
use lockstep_model::{
    self as present, BackupPlan, Epoch, LogTime, NodeId, Parent, Placement, Secret,
    catalog::Catalog,
    codec::{self, FORMAT_VERSION, Malformed},
    era::LaneChange,
    history::Branches,
    log::{Branch, Stamp},
    moves::Moves,
    revoked::Revoked,
    slice::LoanId,
    standby::Standby,
};
use serde::Deserialize;

#[derive(Deserialize)]
enum Config {
    First(Fields),
    WithBranches(Fields, Branches),
    WithRevoked(Fields, Branches, Revoked),
    WithReceiptRetention(Fields, Branches, Revoked, u64),
}

/// Decodes the configuration of a cluster that has yet to be finalised.
pub fn config(encoded: &[u8]) -> Result<Arc<present::Config>, Malformed> {
    codec::decode(encoded).map(Config::into_present)
}

#[derive(Deserialize)]
struct Fields {
    version: u32,
    format: u32,
    placement: Placement,
    moves: Moves,
    standby: Vec<Standby>,
    era: u32,
    lane_change: Option<LaneChange>,
    registrars: Vec<NodeId>,
    recording: bool,
    recording_until: Option<LogTime>,
    backup: Option<BackupPlan>,
}

impl Config {
    fn into_present(self) -> Arc<present::Config> {
        let (old, branches, revoked, receipt_retention_s) = match self {
            Config::First(old) => (old, Branches::default(), Revoked::default(), None),
            Config::WithBranches(old, branches) => (old, branches, Revoked::default(), None),
            Config::WithRevoked(old, branches, revoked) => (old, branches, revoked, None),
            Config::WithReceiptRetention(old, branches, revoked, seconds) => {
                (old, branches, revoked, Some(seconds))
            }
        };
        Arc::new(present::Config {
            version: old.version,
            format: old.format,
            placement: old.placement,
            moves: old.moves,
            standby: old.standby,
            era: old.era,
            lane_change: old.lane_change,
            registrars: old.registrars,
            recording: old.recording,
            recording_until: old.recording_until,
            backup: old.backup,
            branches,
            revoked,
            receipt_retention_s,
            time_set: Default::default(),
        })
    }
}

#[derive(Deserialize)]
pub struct Era {
    after: Epoch,
    time: LogTime,
    wall_ms: u64,
    receipts_since: LogTime,
    branch: Branch,
    closed: Config,
    lanes: u16,
}

impl From<Era> for present::era::Era {
    fn from(old: Era) -> Self {
        present::era::Era {
            after: old.after,
            time: old.time,
            wall_ms: old.wall_ms,
            receipts_since: old.receipts_since,
            salt: Default::default(),
            branch: old.branch,
            closed: old.closed.into_present(),
            lanes: old.lanes,
        }
    }
}

#[derive(Deserialize)]
pub struct Genesis {
    _format: u32,
    epoch: Epoch,
    time: LogTime,
    wall_ms: u64,
    config: Option<Config>,
    parent: Option<Parent>,
    secret: Secret,
}

impl Genesis {
    pub fn into_present(self, founding: u64) -> present::Genesis {
        present::Genesis {
            format: FORMAT_VERSION,
            epoch: self.epoch,
            time: self.time,
            wall_ms: self.wall_ms,
            config: self.config.map(Config::into_present),
            parent: self.parent,
            secret: self.secret,
            founding: Some(founding),
            era: None,
        }
    }
}

/// A summary up to its unfinished work.
#[derive(Deserialize)]
struct Head {
    _variant: u32,
    admitted: Stamp,
    time: LogTime,
    config: Option<Config>,
    _format_since: Epoch,
    sums: Sums,
    receipts_since: LogTime,
    records: RecordTotals,
    catalog: Catalog,
}

#[derive(Deserialize)]
struct Loans {
    _holdings: Vec<(LoanId, Holding)>,
    _sent_log: SentLog,
}

#[derive(Deserialize)]
struct Tail {
    record_shares: RecordShares,
    recording: Recording,
    moving: Moving,
}

/// `None` if it has tasks, and so is not of the pause. A store that was absent or damaged at the handover still has its
/// loans and sent log, which are left out.
pub fn summary(mut encoded: &[u8]) -> Result<Option<Summary>, Malformed> {
    let (head, tasks): (Head, usize) = codec::take(&mut encoded)?;
    if tasks > 0 {
        return Ok(None);
    }
    let (_, tail): (Loans, Tail) = codec::decode(encoded)?;
    Ok(Some(Summary {
        admitted: head.admitted,
        time: head.time,
        config: head.config.map(Config::into_present),
        sums: head.sums,
        receipts_since: head.receipts_since,
        records: head.records,
        catalog: head.catalog,
        tasks: Vec::new(),
        holdings: Vec::new(),
        sent_log: Default::default(),
        record_shares: tail.record_shares,
        recording: tail.recording,
        moving: tail.moving,
    }))
}

/// If this fails, keep the digest: copy the type as it was to this file, and convert it.
#[test]
fn the_types_that_are_shared_with_the_present_format_are_as_in_format_18() {
    use lockstep_executor::settled::{Cursor, Kept, Label};
    use present::{
        catalog::Step,
        era::LaneStage,
        moves::{Cause, Phase},
        standby::Stage,
    };

    present::assert_formats!(
        (FORMAT_VERSION, "83c94819b53f101a"),
        [
            NodeId, Phase, Cause, Stage, LaneStage, Step, Cursor, Kept, Config, Era, Genesis, Head,
            Tail, Label
        ]
    );
    present::assert_formats!((FORMAT_VERSION, "c88da2f10a592194"), [Loans]);
}
