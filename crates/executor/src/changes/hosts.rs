//! Whose change logs a reader needs, as partitions join and retire.

use std::ops::Range;

use lockstep_model::{Config, Epoch, Position};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Hosts {
    active: u16,
    /// Those, and the ones that have retired and are still running.
    unremoved: u16,
    /// No retired partition has run a transaction from here on.
    retired_at: Position,
    /// Earlier transactions may have been in the log of a partition that has been removed.
    pub complete_from: Position,
}

impl Hosts {
    /// Follows a configuration that is in force in `epoch`.
    pub fn follow(&mut self, epoch: Epoch, config: &Config) {
        let active = config.placement.topology().partitions;
        let unremoved = config.topology().all_partitions().filter(|&it| !config.is_joining(it));
        let unremoved = unremoved.count() as u16;
        if active < std::mem::replace(&mut self.active, active) {
            self.retired_at = epoch.next().start();
        }
        if unremoved < std::mem::replace(&mut self.unremoved, unremoved) {
            self.complete_from = self.retired_at;
        }
    }

    /// The partitions that have retired and are still running, and the first epoch in which they ran nothing.
    pub fn retired(&self) -> (Range<u16>, Epoch) {
        (self.active..self.unremoved, self.retired_at.epoch)
    }

    /// How many of the running partitions may have transactions from `position` on.
    pub fn since(&self, position: Position) -> u16 {
        if position < self.retired_at { self.unremoved } else { self.active }
    }
}
