//! What a replica says of its output, so that sequencers can compare it with its siblings'.

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// A replica that is further behind than this is compared with nobody.
pub const MAX_COMPARED_EPOCHS: usize = 1024;

/// Sums of the fingerprints of all that a replica has made for one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputDigest {
    pub row_sets: u64,
    pub results: u64,
    /// Whether a result is one that a sound replica need not share with its siblings.
    pub has_evicted: bool,
}

/// Sums of the fingerprints of the loans and returns that a replica has made and taken in one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turnover {
    pub made: u32,
    pub taken: u32,
    /// Whether sound replicas' sums need not cancel over the cluster in this epoch.
    pub is_inexact: bool,
}

/// What a sequencer says of its lane's partitions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouched {
    /// Two replicas of each agree up to here.
    pub through: Epoch,
    /// What they have made less what they have taken, if that is known, for the new epochs that end there.
    pub nets: Vec<Option<u32>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digests {
    /// The epochs with output that have finished since the last report.
    pub by_epoch: Vec<(Epoch, OutputDigest)>,
    /// Every epoch up to here has finished.
    pub complete: Epoch,
    /// Of the new epochs that end there.
    pub turnovers: Vec<Turnover>,
    /// Whether a sequencer may have taken that output.
    pub was_active: bool,
    /// Whether it has fetched its state, and may still share a wrong row with its donor.
    pub is_unproven: bool,
}

impl OutputDigest {
    pub fn agrees_with(self, other: OutputDigest) -> bool {
        self.row_sets == other.row_sets
            && (self.results == other.results || self.has_evicted || other.has_evicted)
    }
}
