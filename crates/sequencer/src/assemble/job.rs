//! The planning and slicing of some epochs, as work that needs nothing else of the sequencer.
//!
//! Thousands of cross-partition transactions take milliseconds to plan, and the appends, cuts and commits of
//! the next epoch would wait for that. So the driver runs a large [`Job`] on another thread. A small one runs at
//! once, which is quicker than two wake-ups.

use std::{fmt, sync::Arc};

use lockstep_model::{Config, Epoch, LaneId, log::EpochRecord};

use super::{Assembled, slice, spells::Spells};

/// The driver hands what [`Job::run`] gives to [`Sequencer::finished`](crate::Sequencer::finished).
pub struct Job {
    pub(super) reader: LaneId,
    pub(super) spells: Spells,
    pub(super) before: EpochRecord,
    /// Consecutive, and still without their slices.
    pub(super) epochs: Vec<(EpochRecord, Arc<Config>, Assembled)>,
}

pub struct Done {
    pub(super) after: Epoch,
    pub(super) spells: Spells,
    pub(super) epochs: Vec<Assembled>,
}

impl Job {
    /// The transactions that it has to plan.
    pub fn size(&self) -> usize {
        let batches = self.epochs.iter().flat_map(|(.., epoch)| &epoch.batches);
        batches.flat_map(|batch| &batch.cross_partition).map(|it| it.count as usize).sum()
    }

    pub fn run(self) -> Done {
        let Job { reader, mut spells, mut before, epochs } = self;
        let after = before.epoch;
        let epochs = epochs.into_iter().map(|(record, config, mut epoch)| {
            spells.enter(&before, &record, &epoch.batches, &config);
            (epoch.slices, epoch.loan_counts, epoch.changes_catalog) =
                slice((&before, &record), &epoch.batches, &mut spells, &config, reader);
            before = record;
            epoch
        });
        Done { after, epochs: epochs.collect(), spells }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "slice {} epochs after {}", self.epochs.len(), self.before.epoch)
    }
}
