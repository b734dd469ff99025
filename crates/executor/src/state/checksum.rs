//! A checksum that stays with each stored row, from when it is written until it is loaded again.
//!
//! The store's own checksums begin when it is given a row. A bit that flips in memory on the way
//! there gets a valid one. And the state hash is a running sum, which does not change
//! when a row does. So the stored value of every row, and of every chunk of idempotency records, ends
//! with a checksum of its stored key and its value. Builds, arguments and summaries have digests.
//!
//! Invariant: a stored row that fails its checksum is never given to a transaction.

use lockstep_model::{
    Blob,
    message::fingerprint,
    store::{Direction, Fault, View, Visit},
};

pub const BYTES: usize = 4;

#[inline]
pub fn of(stored_key: &[u8], value: &[u8]) -> [u8; BYTES] {
    with_key(stored_key, super::guarded::checksum(value))
}

/// The same, from the checksum that the value has in the cache.
#[inline]
pub fn with_key(stored_key: &[u8], of_value: [u8; BYTES]) -> [u8; BYTES] {
    ((fingerprint(stored_key) >> 32) as u32 ^ u32::from_le_bytes(of_value)).to_le_bytes()
}

/// What is stored for a value.
pub fn add(stored_key: &[u8], value: &[u8]) -> Blob {
    [value, &of(stored_key, value)].concat().into()
}

/// The value within what was stored.
pub fn check<'a>(stored_key: &[u8], stored: &'a [u8]) -> Result<&'a [u8], Fault> {
    match stored.split_last_chunk() {
        Some((value, checksum)) if *checksum == of(stored_key, value) => Ok(value),
        _ => Err(Fault::Corrupt(format!("the row {} has changed", Blob::from(stored_key)))),
    }
}

/// A store's rows and records, checked and without their checksums.
pub struct Checked<'a>(pub &'a dyn View);

impl View for Checked<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        self.0.get(key)?.map(|stored| check(key, &stored).map(Blob::from)).transpose()
    }

    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        let mut failure = None;
        self.0.scan_in(direction, from, to, &mut |key, stored| match check(key, stored) {
            Ok(value) => visit(key, value),
            Err(fault) => {
                failure = Some(fault);
                false
            }
        })?;
        failure.map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_of_a_key_a_value_or_a_checksum_is_noticed() {
        let key = b"{sword}/owner";
        assert_eq!(check(key, &add(key, b"ann")), Ok(&b"ann"[..]));
        let row = [key, &add(key, b"ann")[..]].concat();
        for bit in 0..row.len() * 8 {
            let mut row = row.clone();
            row[bit / 8] ^= 1 << (bit % 8);
            assert!(check(&row[..key.len()], &row[key.len()..]).is_err());
        }
    }
}
