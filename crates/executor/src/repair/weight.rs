//! What each stored entry adds to its checkpoint's hash.

use lockstep_model::{Digest, HashKey, StateHash};

use crate::{
    checkpoint::weight_of_build,
    state::{checksum, hash_of_chunk, layout, pack, receipts::hash_of_receipt},
};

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
