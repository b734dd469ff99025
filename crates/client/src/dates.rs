//! Dating copies, so that none runs after its id has been forgotten.
//!
//! A copy can run only within 20 s of its date, and a record lasts for `request_ttl_s` and those 20 s.
//! So each copy gets the log's present time, but never a date over `request_ttl_s` after the first
//! attempt. If a call ends without an outcome, that first date is kept for the next call under its id.

use std::time::{Duration, Instant, SystemTime};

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

/// A reading of both clocks. The monotonic one stands still while the machine is suspended.
#[derive(Clone, Copy)]
pub(crate) struct Moment(Instant, SystemTime);

impl Moment {
    pub fn now() -> Moment {
        Moment(Instant::now(), SystemTime::now())
    }

    pub fn since(self, earlier: Moment) -> Duration {
        (self.0 - earlier.0).max(self.1.duration_since(earlier.1).unwrap_or_default())
    }
}

#[test]
fn a_suspension_counts_as_time() {
    let (before, hour) = (Moment::now(), Duration::from_secs(3600));
    assert_eq!(Moment(before.0, before.1 + hour).since(before), hour);
    assert_eq!(Moment(before.0 + hour, before.1 - hour).since(before), hour);
}
