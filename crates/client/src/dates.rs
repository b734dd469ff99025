//! Dating copies, so that none runs after its id has been forgotten.
//!
//! A copy can run only within 20 s of its date, and a record lasts for `request_ttl_s` and those 20 s.
//! So each copy gets the log's present time, but never a date over `request_ttl_s` after the first
//! attempt. If a call ends without an outcome, that first date is kept for the next call under its id.

use lockstep_model::HashMap;

const REMEMBERED_IDS: usize = 100_000;

/// The dates of the first attempts that have no outcome yet, by id. When the newer half is full, the
/// older is dropped.
#[derive(Default)]
pub(crate) struct FirstDates([HashMap<Box<[u8]>, u64>; 2]);

impl FirstDates {
    pub fn get(&self, id: &[u8]) -> Option<u64> {
        self.0.iter().find_map(|half| half.get(id).copied())
    }

    pub fn remember(&mut self, id: &[u8], first_sent_ms: u64) {
        let first_sent_ms = self.get(id).unwrap_or(first_sent_ms).min(first_sent_ms);
        let [newer, older] = &mut self.0;
        if newer.len() >= REMEMBERED_IDS {
            *older = std::mem::take(newer);
        }
        newer.insert(id.into(), first_sent_ms);
    }

    pub fn forget(&mut self, id: &[u8]) {
        self.0.iter_mut().for_each(|half| _ = half.remove(id));
    }
}
