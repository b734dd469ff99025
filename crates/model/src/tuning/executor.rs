//! The timers and limits of a replica.

use super::{Base, Inconsistent, Tuning};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ExecutorTuning {}

impl ExecutorTuning {
    pub(super) fn derive(_base: &Base) -> ExecutorTuning {
        ExecutorTuning {}
    }
}

pub(super) fn check(_tuning: &Tuning, _base: &Base) -> Result<(), Inconsistent> {
    Ok(())
}
