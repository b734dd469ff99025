//! The timers and limits of asking again for what did not arrive.

use super::{Base, Inconsistent, Tuning};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct PullTuning {}

impl PullTuning {
    pub(super) fn derive(_base: &Base) -> PullTuning {
        PullTuning {}
    }
}

pub(super) fn check(_tuning: &Tuning, _base: &Base) -> Result<(), Inconsistent> {
    Ok(())
}
