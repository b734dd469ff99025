//! The timers and limits of elections and disk recovery.

use super::{Base, Inconsistent, Tuning};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ConsensusTuning {}

impl ConsensusTuning {
    pub(super) fn derive(_base: &Base) -> ConsensusTuning {
        ConsensusTuning {}
    }
}

pub(super) fn check(_tuning: &Tuning, _base: &Base) -> Result<(), Inconsistent> {
    Ok(())
}
