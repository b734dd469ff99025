//! The two disk scans of a state transfer.
//!
//! A recipient often has most of the donor's rows already, and sending them all again would be
//! slow. So the recipient scans a range of its own store and sends a digest of each row
//! ([`DigestScan`]). The donor scans the same range, and sends only the rows whose digests are not
//! among those ([`Donation`]). Both scans are jobs, and each stops after a bounded number of bytes.
//! Neither is needed for a range that has been copied once, if the donor knows which keys it has
//! written since.

use std::{ops::Range, sync::Arc};

use lockstep_model::{
    Blob, Change, Digest, HashKey, HashMap, NodeId, StateHash,
    message::Rows,
    store::{Fault, StateStore, View},
};

use super::changed_keys::ChangedKeys;
use crate::{
    checkpoint::weight_of_build,
    state::{checksum, hash_of_chunk, layout, pack, receipts::hash_of_receipt},
};

/// A scan reads this many times what one message may carry, since most of it is not sent.
const SCAN_CHUNKS: usize = 4;
/// What a row costs beyond its bytes, so that a chunk of tiny rows stays small.
const ROW_OVERHEAD_BYTES: usize = 64;
/// Changed rows are read one by one, and each may take a read from disk.
const MAX_LOOKUPS: usize = 4096;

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
    /// Without one, it reads the store as it is.
    pub view: Option<Arc<dyn View>>,
    pub range: Range<Blob>,
    pub selection: Selection,
    pub chunk_bytes: usize,
    /// It has no rows yet, and ends where the range does.
    pub reply: Rows,
}

/// Which rows of a range the recipient lacks.
pub enum Selection {
    AllBut(Vec<Digest>),
    Changed(ChangedKeys),
}

/// The weight of the stored rows that `writes` would replace or delete.
pub fn weight_replaced(
    writes: &[Change],
    store: &dyn View,
    hash_key: &HashKey,
) -> Result<StateHash, Fault> {
    let mut weight = StateHash::default();
    for (key, _) in writes {
        weight += store.get(key)?.map(|value| weight_of(key, &value, hash_key)).unwrap_or_default();
    }
    Ok(weight)
}

/// What a stored row adds to the stored hash. Nonsense adds nothing, and fails the final check.
pub fn weight_of(key: &[u8], value: &[u8], hash_key: &HashKey) -> StateHash {
    match layout::user_key(key) {
        Some(user_key) => {
            let Ok(value) = checksum::check(key, value) else { return StateHash::default() };
            if user_key.is_empty() {
                let rows = pack::rows(layout::tag_of_pack(key), value);
                return rows.map(|(key, value)| hash_key.of_row(&key, value)).sum();
            }
            // A large value cancels its stub, so that neither can go missing unnoticed.
            let mut weight = hash_key.of_row(user_key, value);
            if key[0] & layout::LARGE != 0 {
                weight -= hash_key.of_row(user_key, layout::STUB);
            }
            weight
        }
        None if key.starts_with(layout::RECEIPTS) => {
            let receipt = checksum::check(key, value).ok();
            receipt.and_then(|it| hash_of_receipt(key, it, hash_key)).unwrap_or_default()
        }
        None if key.starts_with(layout::BUILDS) => weight_of_build(key, Digest::of(&[value])),
        // The label vouches for the summary, and the summary for the slots' sums. Pending entries are no
        // part of the state.
        None if key >= layout::SLOT_SUMS => StateHash::default(),
        None => {
            let chunk = checksum::check(key, value).ok();
            chunk.and_then(|chunk| hash_of_chunk(chunk, hash_key)).unwrap_or_default()
        }
    }
}

/// A digest that tells stored rows apart, and the row's weight if that has served as the digest. Only a loose row's
/// can: a pack weighs as much as its rows would in the other form.
fn digest_of(key: &[u8], value: &[u8], hash_key: &HashKey) -> (Digest, Option<StateHash>) {
    let is_loose = layout::user_key(key).is_some_and(|it| !it.is_empty());
    match is_loose.then(|| weight_of(key, value, hash_key)) {
        Some(weight) if weight != StateHash::default() => {
            (Digest(weight.0.to_le_bytes()), Some(weight))
        }
        _ => (Digest::of(&[&(key.len() as u32).to_le_bytes(), key, value]), None),
    }
}

impl DigestScan {
    pub fn run(mut self, store: &dyn View, hash_key: &HashKey) -> Result<DigestScan, Fault> {
        let (mut scanned, end) = (0, self.to.clone());
        store.scan(&self.from, &end, &mut |key, value| {
            if scanned >= self.chunk_bytes * SCAN_CHUNKS {
                self.to = key.into();
                return false;
            }
            scanned += key.len() + value.len() + ROW_OVERHEAD_BYTES;
            let (digest, weight) = digest_of(key, value, hash_key);
            let weight = weight.unwrap_or_else(|| weight_of(key, value, hash_key));
            self.rows.push(Digests { key: key.into(), digest, weight });
            true
        })?;
        Ok(self)
    }
}

impl Donation {
    pub fn run(self, store: &Arc<dyn StateStore>, hash_key: &HashKey) -> Result<Rows, Fault> {
        let Donation { view, range, selection, chunk_bytes, mut reply, .. } = self;
        let (view, mut sent) = (view.unwrap_or_else(|| store.clone().snapshot()), 0);
        match selection {
            Selection::AllBut(have) => {
                let places: HashMap<Digest, usize> = have.iter().copied().zip(0..).collect();
                reply.kept = vec![false; have.len()];
                view.scan(&range.start, &range.end, &mut |key, value| {
                    if sent >= chunk_bytes {
                        reply.until = key.into();
                        return false;
                    }
                    let digest = (!have.is_empty()).then(|| digest_of(key, value, hash_key).0);
                    match digest.and_then(|digest| places.get(&digest)) {
                        Some(&place) => reply.kept[place] = true,
                        None => {
                            sent += key.len() + value.len() + ROW_OVERHEAD_BYTES;
                            reply.rows.push((key.into(), Some(value.into())));
                        }
                    }
                    true
                })?;
            }
            Selection::Changed(changed) => {
                let max_rows = chunk_bytes.div_ceil(ROW_OVERHEAD_BYTES).min(MAX_LOOKUPS);
                for key in changed.first_within(&range, max_rows + 1) {
                    if sent >= chunk_bytes || reply.rows.len() == max_rows {
                        reply.until = key.into();
                        break;
                    }
                    let value = view.get(key)?;
                    sent +=
                        key.len() + value.as_deref().map_or(0, <[u8]>::len) + ROW_OVERHEAD_BYTES;
                    reply.rows.push((key.into(), value));
                }
            }
        }
        Ok(reply)
    }
}
