//! Keeps the encoded requests that a thread makes side by side, in shared blocks.
//!
//! The core's thread reads and frees them. With an allocation for each, both threads would wait for the other's
//! processor at every request: the core to free it, and this one to use its memory again.

use std::cell::RefCell;

use bytes::{Bytes, BytesMut};
use lockstep_model::prefetch::prefetch;

/// One request keeps its whole block alive, so the gateway copies out any that may stay for long.
const BLOCK_BYTES: usize = 4096;

thread_local!(static BLOCK: RefCell<BytesMut> = RefCell::default());

#[inline]
pub fn keep(encoded: Vec<u8>) -> Bytes {
    if encoded.len() > BLOCK_BYTES / 8 {
        return encoded.into();
    }
    BLOCK.with_borrow_mut(|block| {
        if block.capacity() < encoded.len() {
            *block = BytesMut::with_capacity(BLOCK_BYTES);
        }
        block.extend_from_slice(&encoded);
        // The core's processor has had this memory last.
        prefetch(block.spare_capacity_mut());
        block.split().freeze()
    })
}
