//! Whose change logs a reader needs, as partitions join and retire.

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

    /// How many partitions' logs hold the transactions from `position` on, unless one of those is gone.
    pub fn since(&self, position: Position) -> Option<u16> {
        let count = if position < self.retired_at { self.unremoved } else { self.active };
        (position >= self.complete_from).then_some(count)
    }
}
