//! The wall time of epochs in which the partition has no work. A backup needs it to say which times it can restore.

use std::ops::RangeInclusive;

use lockstep_model::Epoch;

#[derive(Default)]
pub struct WallTime {
    /// Of an epoch that has been admitted.
    reached: (Epoch, u64),
    /// It is kept until its epoch has been admitted, so a replica that lags still gets on.
    next: (Epoch, u64),
}

impl WallTime {
    pub fn hear(&mut self, epoch: Epoch, wall_ms: u64, admitted: Epoch) {
        if self.next.0 <= admitted {
            *self = WallTime { reached: self.reached.max(self.next), next: (epoch, wall_ms) };
        }
    }

    /// The latest that is known of these epochs, or 0.
    pub fn within(&self, epochs: RangeInclusive<Epoch>) -> u64 {
        let known = [self.reached, self.next].into_iter().filter(|it| epochs.contains(&it.0));
        known.max().map_or(0, |(_, wall_ms)| wall_ms)
    }
}
