//! The epochs whose inputs a checkpoint no longer needs.

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// What a checkpoint needs no row sets or slices for: the epochs up to `through`, except row sets of
/// the `open` ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub through: Epoch,
    /// Ascending.
    pub open: Vec<Epoch>,
}

impl Watermark {
    pub fn covers(&self, epoch: Epoch) -> bool {
        epoch <= self.through && self.open.binary_search(&epoch).is_err()
    }

    /// Whether it covers every epoch that `other` does.
    pub fn includes(&self, other: &Watermark) -> bool {
        self.through >= other.through && !self.open.iter().any(|&epoch| other.covers(epoch))
    }

    /// Whether it covers every epoch up to this one.
    pub fn covers_through(&self, epoch: Epoch) -> bool {
        epoch <= self.through && self.open.first().is_none_or(|&open| open > epoch)
    }

    /// The watermark that covers what both do.
    pub fn intersection(&self, other: &Watermark) -> Watermark {
        let through = self.through.min(other.through);
        let open = self.open.iter().chain(&other.open).copied();
        let mut open: Vec<Epoch> = open.filter(|&epoch| epoch <= through).collect();
        open.sort_unstable();
        open.dedup();
        Watermark { through, open }
    }

    /// The watermark that covers what either does. Watermarks only ever grow: what was dropped stays gone.
    pub fn union(&self, other: &Watermark) -> Watermark {
        let (behind, ahead) =
            if self.through < other.through { (self, other) } else { (other, self) };
        let open = ahead.open.iter().copied().filter(|&epoch| !behind.covers(epoch));
        Watermark { through: ahead.through, open: open.collect() }
    }
}
