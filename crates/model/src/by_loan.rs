//! A table with a place for each loan of the recent epochs, for short cuts that may be missed.
//!
//! Loans pass in about the order of their epochs. So a table for each epoch stays in the processor's
//! cache, where one table of them all would not.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    Epoch, HashMap, Time,
    slice::{LoanId, LoanNumber},
};

pub struct ByLoan<T> {
    epochs: BTreeMap<Epoch, Row<T>>,
    period: u64,
    period_ends: Time,
}

#[derive(Default)]
struct Row<T> {
    /// The period in which it was last written.
    written: u64,
    places: HashMap<LoanNumber, T>,
}

impl<T> Default for ByLoan<T> {
    fn default() -> Self {
        ByLoan { epochs: BTreeMap::new(), period: 0, period_ends: Time::default() }
    }
}

impl<T: Default> ByLoan<T> {
    #[inline]
    pub fn get(&self, id: LoanId) -> Option<&T> {
        self.epochs.get(&id.epoch)?.places.get(&id.loan)
    }

    /// It is kept at least through the period after this one.
    #[inline]
    pub fn place(&mut self, id: LoanId) -> &mut T {
        let row = self.epochs.entry(id.epoch).or_default();
        row.written = self.period;
        row.places.entry(id.loan).or_default()
    }

    /// Begins a new period of this length, if the present one is over.
    pub fn age(&mut self, period: Duration, now: Time) {
        if now >= self.period_ends {
            self.epochs.retain(|_, row| row.written == self.period);
            (self.period, self.period_ends) = (self.period + 1, now + period);
        }
    }
}
