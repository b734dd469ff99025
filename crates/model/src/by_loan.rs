//! A table with a place for each loan of the recent epochs, for short cuts that may be missed.
//!
//! An epoch numbers its loans from 0, and they pass in about that order. So a row of places for each
//! epoch stays in the processor's cache, where one hash table of them all would not.

use std::{collections::BTreeMap, time::Duration};

use crate::{Epoch, Time, slice::ParcelId};

pub struct ByLoan<T> {
    epochs: BTreeMap<Epoch, Row<T>>,
    period: u64,
    period_ends: Time,
}

#[derive(Default)]
struct Row<T> {
    /// The period in which it was last written.
    written: u64,
    /// By loan. A node of a large cluster sees few of them, so only those have a value.
    places: Vec<Option<u32>>,
    values: Vec<T>,
}

impl<T> Default for ByLoan<T> {
    fn default() -> Self {
        ByLoan { epochs: BTreeMap::new(), period: 0, period_ends: Time::default() }
    }
}

impl<T: Default> ByLoan<T> {
    #[inline]
    pub fn get(&self, id: ParcelId) -> Option<&T> {
        let row = self.epochs.get(&id.epoch)?;
        row.places.get(id.loan.0 as usize)?.map(|place| &row.values[place as usize])
    }

    /// It is kept at least through the period after this one.
    #[inline]
    pub fn place(&mut self, id: ParcelId) -> &mut T {
        let Row { written, places, values } = self.epochs.entry(id.epoch).or_default();
        let at = id.loan.0 as usize;
        *written = self.period;
        if at >= places.len() {
            places.resize((at + 1).next_multiple_of(64), None);
        }
        let place = places[at].get_or_insert_with(|| {
            values.push(T::default());
            values.len() as u32 - 1
        });
        &mut values[*place as usize]
    }

    /// Begins a new period of this length, if the present one is over.
    pub fn age(&mut self, period: Duration, now: Time) {
        if now >= self.period_ends {
            self.epochs.retain(|_, row| row.written == self.period);
            (self.period, self.period_ends) = (self.period + 1, now + period);
        }
    }
}
