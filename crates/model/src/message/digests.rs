//! What a replica says of its output, so that sequencers can compare it with its siblings'.

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// Sums of the fingerprints of all that a replica has made for one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputDigest {
    pub row_sets: u64,
    pub results: u64,
    /// Whether a result is one that a sound replica need not share with its siblings.
    pub has_evicted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digests {
    /// The epochs with output that have finished since the last report.
    pub by_epoch: Vec<(Epoch, OutputDigest)>,
    /// Every epoch up to here has finished.
    pub complete: Epoch,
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
