//! How far a replica's state is *agreed*: a sibling has had the same hash. Only that much may leave the cluster.
//!
//! A repair replaces a wrong state, but cannot recall what a backup, an export or a feed has taken of it. So the change
//! log takes only agreed epochs, and a snapshot is given only of one. The hash is a running sum, so agreement on one
//! epoch covers those before it.
//!
//! Siblings may be down or far behind, and some epochs have no hash. A backup is most needed just then. So an epoch that
//! nobody has disputed for a few rounds of the [audit](super::audit) counts as agreed too. Those are counted, and not
//! timed, since a replica that has been paused has heard nothing yet. Should such an epoch be overruled after all, the
//! backup replaces it (`backup/src/upload/overruled.rs`).

use std::collections::VecDeque;

use lockstep_model::Epoch;

use crate::schedule::HashHistory;

const PATIENCE_ROUNDS: usize = 4;

#[derive(Default)]
pub struct Agreement {
    through: Epoch,
    /// The last epoch for which a sibling has really sent the same hash.
    confirmed: Epoch,
    /// What was complete in each of the last rounds.
    offered: VecDeque<Epoch>,
    /// Since a sibling last sent a hash.
    silent_rounds: usize,
}

impl Agreement {
    pub fn through(&self) -> Epoch {
        self.through
    }

    pub fn confirmed(&self) -> Epoch {
        self.confirmed
    }

    /// A sibling has sent a hash. `agreed` is its epoch, if this replica has the same.
    pub fn hear(&mut self, agreed: Option<Epoch>) {
        self.silent_rounds = 0;
        self.confirmed = self.confirmed.max(agreed.unwrap_or_default());
        self.through = self.through.max(self.confirmed);
    }

    /// To be called in every turn without an open dispute.
    pub fn advance(&mut self, history: &HashHistory, is_round: bool) {
        if is_round {
            self.silent_rounds += 1;
            self.offered.push_back(history.complete());
        }
        if self.offered.len() > PATIENCE_ROUNDS {
            self.through = self.through.max(self.offered.pop_front().unwrap_or_default());
        }
        if self.silent_rounds > PATIENCE_ROUNDS || history.unchanged_since() <= self.through {
            self.through = history.complete();
        }
    }
}
