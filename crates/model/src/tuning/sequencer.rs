//! The timers and limits of a sequencer: admission, ordering and dispatch.

use super::{Base, Inconsistent, Tuning};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SequencerTuning {}

impl SequencerTuning {
    pub(super) fn derive(_base: &Base) -> SequencerTuning {
        SequencerTuning {}
    }
}

pub(super) fn check(_tuning: &Tuning, _base: &Base) -> Result<(), Inconsistent> {
    Ok(())
}
