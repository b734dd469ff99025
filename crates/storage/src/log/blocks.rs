//! Writing whole blocks past the page cache.
//!
//! A log is read only at start-up, so caching it would just crowd out rows. A direct write and its sync
//! also take about a quarter less CPU, because the kernel has no pages to dirty and write back.

use std::{fs::File, io, os::unix::fs::FileExt};

use rustix::fs::{OFlags, fcntl_setfl};

use crate::files;

pub const BLOCK_BYTES: usize = 4096;
/// A longer write is copied and written in pieces.
const MAX_PIECE_BYTES: usize = 4 << 20;

/// A file system that refuses this gets the same writes through its cache.
pub fn bypass_cache(file: &File) {
    _ = fcntl_setfl(file, OFlags::DIRECT);
}

/// Holds the aligned memory that a direct write needs.
#[derive(Default)]
pub struct BlockWriter {
    memory: Vec<u8>,
}

impl BlockWriter {
    /// Writes `bytes` at the start of a block, fills their last block with zeros, and syncs.
    pub fn write(&mut self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        assert!(offset.is_multiple_of(BLOCK_BYTES as u64), "a write begins at a block's start");
        let offsets = (offset..).step_by(MAX_PIECE_BYTES);
        for (piece, offset) in bytes.chunks(MAX_PIECE_BYTES).zip(offsets) {
            let blocks = self.align(piece);
            files::cached_if_need_be(file, || file.write_all_at(blocks, offset))?;
        }
        file.sync_data()
    }

    fn align(&mut self, bytes: &[u8]) -> &[u8] {
        let length = bytes.len().next_multiple_of(BLOCK_BYTES);
        if self.memory.len() < length + BLOCK_BYTES {
            self.memory = vec![0; length + BLOCK_BYTES];
        }
        let address = self.memory.as_ptr().addr();
        let blocks = &mut self.memory[address.next_multiple_of(BLOCK_BYTES) - address..][..length];
        let (copy, rest) = blocks.split_at_mut(bytes.len());
        copy.copy_from_slice(bytes);
        rest.fill(0);
        blocks
    }
}
