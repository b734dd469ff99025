//! What the stage `epoch` of a request's wait is made of. Only operators use these figures.

use std::time::Duration;

/// An average follows about this many samples.
const MEMORY: u32 = 128;

/// Moving averages, each `None` until this sequencer has had a sample.
#[derive(Clone, Copy, Debug, Default)]
pub struct EpochWaits {
    /// On the epoch leader: from a lane's commit until a deputy holds the entry too.
    pub deputy: Average,
    /// From then until an epoch is cut.
    pub cut: Average,
    /// From then until the epoch leader knows that epoch to be committed.
    pub commit: Average,
    /// On a lane's leader: from learning of an epoch until its parts are here and its slices made.
    pub assembly: Average,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Average(pub Option<Duration>);

impl Average {
    pub fn add(&mut self, sample: Duration) {
        self.0 = Some((self.0.unwrap_or(sample) * (MEMORY - 1) + sample) / MEMORY);
    }
}
