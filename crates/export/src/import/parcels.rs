//! Chooses the one line that loads each sent call, in a file that has it more than once, as joined exports do.
//!
//! A parcel's calls run as soon as it is loaded, and a second copy would run them again. So only a parcel's last line
//! counts. One export may have a call in its parcel, and another as a timer. The parcel then counts.

use std::collections::{HashMap, HashSet};

use lockstep_model::timer::parcel;
use xxhash_rust::xxh3::xxh3_128;

/// Keys are held as their hashes.
#[derive(Default)]
pub struct Parcels {
    /// The number of each parcel's last line, and its calls there.
    last: HashMap<u128, (u64, Vec<u128>)>,
    /// All of those calls.
    calls: HashSet<u128>,
}

impl Parcels {
    /// Takes the lines in their order.
    pub fn note(&mut self, line: u64, key: &[u8], value: &[u8]) {
        if parcel::is_key(key) {
            let calls = Vec::from_iter(parcel::calls(value).map(|it| xxh3_128(&it.timer.key())));
            let (_, earlier) = self.last.remove(&xxh3_128(key)).unwrap_or_default();
            earlier.iter().for_each(|call| _ = self.calls.remove(call));
            self.calls.extend(&calls);
            self.last.insert(xxh3_128(key), (line, calls));
        }
    }

    /// Whether another line loads what this one has.
    pub fn supersede(&self, line: u64, key: &[u8]) -> bool {
        let key = xxh3_128(key);
        self.calls.contains(&key) || self.last.get(&key).is_some_and(|it| it.0 != line)
    }
}
