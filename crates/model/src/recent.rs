//! A map that forgets, for short cuts that may be missed now and then.
//!
//! Entries carry no time. There is one map for this period and one for the period before, which is
//! dropped whole. So an entry is kept at least through the period after its own.

use std::{hash::Hash, time::Duration};

use crate::{HashMap, Time};

pub struct Recent<K, V> {
    /// The newer first.
    periods: [HashMap<K, V>; 2],
    period_ends: Time,
}

impl<K, V> Default for Recent<K, V> {
    fn default() -> Self {
        Recent { periods: Default::default(), period_ends: Time::default() }
    }
}

impl<K: Hash + Eq, V> Recent<K, V> {
    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        self.periods.iter().find_map(|period| period.get(key))
    }

    /// Where new entries go.
    #[inline]
    pub fn this_period(&mut self) -> &mut HashMap<K, V> {
        &mut self.periods[0]
    }

    /// Takes out what each period has under `key`, the newer first.
    #[inline]
    pub fn remove(&mut self, key: &K) -> impl Iterator<Item = V> {
        let periods = self.periods.iter_mut().filter(|period| !period.is_empty());
        periods.filter_map(|period| period.remove(key))
    }

    /// Begins a new period of this length, if the present one is over.
    pub fn age(&mut self, period: Duration, now: Time) {
        if now >= self.period_ends {
            self.period_ends = now + period;
            self.periods.swap(0, 1);
            self.periods[0].clear();
        }
    }
}
