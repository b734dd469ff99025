//! The sums of the row sets that this replica has made and taken in each epoch, which must cancel over the cluster.
//!
//! `sequencer/src/dispatch/conservation.rs` explains the check. A loan counts alike whether it came whole or was put
//! together from a renewal. A move's pages are left out, since the move compares hashes of its own.

use std::collections::VecDeque;

use lockstep_model::{
    Epoch,
    message::{MAX_COMPARED_EPOCHS, Turnover},
    moves::is_page,
    slice::LoanId,
};

#[derive(Default)]
pub struct Turnovers {
    /// The epochs up to here have been reported, or their sums lack some terms.
    after: Epoch,
    /// Of the epochs that follow.
    open: VecDeque<Turnover>,
}

impl Turnovers {
    #[inline]
    pub fn add_made(&mut self, id: LoanId, term: u64) {
        if let Some(turnover) = self.of(id) {
            turnover.made = turnover.made.wrapping_add(term as u32);
        }
    }

    /// A row set may come several times, so it counts when it has been used.
    pub fn set_taken(&mut self, epoch: Epoch, sum: u32) {
        if let Some(place) = self.place_of(epoch) {
            self.open[place].taken = sum;
        }
    }

    /// Notes that a sound receiver may take other bytes than this replica counts.
    pub fn note_inexact(&mut self, id: LoanId) {
        if let Some(turnover) = self.of(id) {
            turnover.is_inexact = true;
        }
    }

    pub fn forget_through(&mut self, epoch: Epoch) {
        let count = epoch.0.saturating_sub(self.after.0) as usize;
        self.open.drain(..count.min(self.open.len()));
        self.after = self.after.max(epoch);
    }

    /// Takes the turnovers of the epochs that end with `complete`.
    pub fn take_through(&mut self, complete: Epoch) -> Vec<Turnover> {
        let count = self.place_of(complete).map_or(0, |place| place + 1);
        self.after = self.after.max(complete);
        self.open.drain(..count).collect()
    }

    #[inline]
    fn of(&mut self, id: LoanId) -> Option<&mut Turnover> {
        let place = self.place_of(id.epoch).filter(|_| !is_page(id))?;
        Some(&mut self.open[place])
    }

    #[inline]
    fn place_of(&mut self, epoch: Epoch) -> Option<usize> {
        if epoch.0 > self.after.0 + self.open.len() as u64 {
            self.forget_through(epoch.back(MAX_COMPARED_EPOCHS as u64));
            self.open.resize((epoch.0 - self.after.0) as usize, Turnover::default());
        }
        Some(epoch.0.checked_sub(self.after.0 + 1)? as usize)
    }
}
