//! A table for each recent epoch, for short cuts that may be missed.
//!
//! Loans pass in about the order of their epochs. So a table for each epoch stays in the processor's
//! cache, where one table of them all would not.

use std::{collections::BTreeMap, time::Duration};

use crate::{Epoch, Time};

#[derive(Default)]
pub struct ByEpoch<T> {
    /// Each with the period in which it was last written.
    tables: BTreeMap<Epoch, (u64, T)>,
    period: u64,
    period_ends: Time,
}

impl<T: Default> ByEpoch<T> {
    #[inline]
    pub fn get(&self, epoch: Epoch) -> Option<&T> {
        self.tables.get(&epoch).map(|(_, table)| table)
    }

    /// The epoch's table, which is kept at least through the period after this one. A new table is
    /// made by `sized_like` from that of the epoch before, so that it need not grow step by step.
    #[inline]
    pub fn place(&mut self, epoch: Epoch, sized_like: impl FnOnce(&T) -> T) -> &mut T {
        let is_newest = self.tables.last_key_value().is_some_and(|(&newest, _)| newest == epoch);
        if !is_newest && !self.tables.contains_key(&epoch) {
            let table = self.get(epoch.back(1)).map(sized_like).unwrap_or_default();
            self.tables.insert(epoch, (self.period, table));
        }
        let entry = match is_newest {
            true => self.tables.last_entry().map(|entry| entry.into_mut()),
            false => self.tables.get_mut(&epoch),
        };
        let (written, table) = entry.expect("it is there now");
        *written = self.period;
        table
    }

    /// Begins a new period of this length, if the present one is over.
    pub fn age(&mut self, period: Duration, now: Time) {
        if now >= self.period_ends {
            self.tables.retain(|_, (written, _)| *written == self.period);
            (self.period, self.period_ends) = (self.period + 1, now + period);
        }
    }
}
