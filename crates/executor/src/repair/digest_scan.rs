//! The two disk scans of a state transfer.
//!
//! A recipient often has most of the donor's rows already, and sending them all again would be
//! slow. So the recipient scans a range of its own store and sends a digest of each row
//! ([`DigestScan`]). The donor scans the same range, and sends only the rows whose digests are not
//! among those ([`Donation`]). Both scans are jobs, and each stops after a bounded number of bytes.

use std::{ops::Range, sync::Arc};

use lockstep_model::{
    Blob, Digest, HashMap, NodeId, StateHash,
    message::Sibling,
    store::{Fault, View},
};

use crate::{
    checkpoint::weight_of_build,
    state::{hash_of_chunk, layout},
};

/// A scan reads this many times what one message may carry, since most of it is not sent.
const SCAN_CHUNKS: usize = 4;
/// What a row costs beyond its bytes, so that a chunk of tiny rows stays small.
const ROW_OVERHEAD_BYTES: usize = 64;

/// A range of the recipient's store. Running the scan fills in the digests of the rows there.
pub struct DigestScan {
    pub from: Blob,
    /// Running may bring this closer.
    pub to: Blob,
    pub chunk_bytes: usize,
    pub rows: Vec<Digests>,
}

pub struct Digests {
    pub key: Blob,
    pub digest: Digest,
    pub weight: StateHash,
}

pub struct Donation {
    pub to: NodeId,
    pub ticket: u64,
    pub view: Arc<dyn View>,
    pub range: Range<Blob>,
    pub have: Vec<Digest>,
    pub chunk_bytes: usize,
}

/// What a stored row adds to the stored hash. Nonsense adds nothing, and fails the final check.
pub fn weight_of(key: &[u8], value: &[u8]) -> StateHash {
    match layout::user_key(key) {
        Some(user_key) => {
            // A large value cancels its stub, so that neither can go missing unnoticed.
            let mut weight = StateHash::of_row(user_key, value);
            if key[0] & layout::LARGE != 0 {
                weight -= StateHash::of_row(user_key, layout::STUB);
            }
            weight
        }
        None if key.starts_with(layout::BUILDS) => weight_of_build(key, Digest::of(&[value])),
        // The label vouches for these.
        None if key.starts_with(layout::FRAGMENTS) => StateHash::default(),
        None => hash_of_chunk(value).unwrap_or_default(),
    }
}

/// Tells stored rows apart. The weight would not do: a client can find two values of one weight,
/// and a replica would then keep the older.
fn digest_of(key: &[u8], value: &[u8]) -> Digest {
    Digest::of(&[&(key.len() as u32).to_le_bytes(), key, value])
}

impl DigestScan {
    pub fn run(mut self, store: &dyn View) -> Result<DigestScan, Fault> {
        let (mut scanned, end) = (0, self.to.clone());
        store.scan(&self.from, &end, &mut |key, value| {
            if scanned >= self.chunk_bytes * SCAN_CHUNKS {
                self.to = key.into();
                return false;
            }
            scanned += key.len() + value.len() + ROW_OVERHEAD_BYTES;
            let (digest, weight) = (digest_of(key, value), weight_of(key, value));
            self.rows.push(Digests { key: key.into(), digest, weight });
            true
        })?;
        Ok(self)
    }
}

impl Donation {
    pub fn run(self) -> Result<Sibling, Fault> {
        let Donation { ticket, view, range, have, chunk_bytes, .. } = self;
        let Range { start: from, end: to } = range;
        let places: HashMap<Digest, usize> = have.iter().copied().zip(0..).collect();
        let (mut rows, mut kept) = (Vec::new(), vec![false; have.len()]);
        let (mut until, mut sent) = (to.clone(), 0);
        view.scan(&from, &to, &mut |key, value| {
            if sent >= chunk_bytes {
                until = key.into();
                return false;
            }
            match (!have.is_empty()).then(|| places.get(&digest_of(key, value))).flatten() {
                Some(&place) => kept[place] = true,
                None => {
                    sent += key.len() + value.len() + ROW_OVERHEAD_BYTES;
                    rows.push((key.into(), value.into()));
                }
            }
            true
        })?;
        Ok(Sibling::Rows { ticket, from, until, rows, kept })
    }
}
