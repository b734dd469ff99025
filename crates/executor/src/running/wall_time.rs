//! The wall time of epochs in which the partition has no work. A backup needs it to say which times it can restore.

use lockstep_model::Epoch;

#[derive(Default)]
pub struct WallTime {
    /// Of an epoch that has been admitted.
    reached_ms: u64,
    /// It is kept until its epoch has been admitted, so a replica that lags still gets on.
    next: (Epoch, u64),
}

impl WallTime {
    pub fn hear(&mut self, epoch: Epoch, wall_ms: u64, admitted: Epoch) {
        if self.next.0 <= admitted {
            *self = WallTime { reached_ms: self.by(admitted), next: (epoch, wall_ms) };
        }
    }

    pub fn by(&self, admitted: Epoch) -> u64 {
        self.reached_ms.max(if self.next.0 <= admitted { self.next.1 } else { 0 })
    }
}
