//! The secret that scrambles the addresses of a log's records.
//!
//! Segments hold clients' bytes, and recovery searches them for addresses. A client that could work
//! one out could make the log look corrupt, and on all three members at once. So each log draws a
//! salt, which never leaves its disk. It has a file of its own, written before the first segment,
//! because it is needed most when a segment's first record is damaged.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    path::Path,
};

use lockstep_model::store::Fault;

use crate::{
    files::{damage, disk_fault},
    sealed,
};

const OVERLAPS: u64 = 1 << 63;

#[derive(Clone, Copy)]
pub struct Salt(u128);

impl Salt {
    /// Reads the salt of the log in `dir`, or draws one if the log `is_new`.
    pub fn open(dir: &Path, is_new: bool) -> Result<Salt, Fault> {
        let path = dir.join("salt");
        if is_new {
            // The standard hasher's 128-bit key comes from the operating system.
            let random = RandomState::new();
            let salt = u128::from(random.hash_one(0)) << 64 | u128::from(random.hash_one(1));
            sealed::write(&path, &format!("{salt}\n")).map_err(disk_fault(&path))?;
            return Ok(Salt(salt));
        }
        let text = match sealed::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => None,
            result => result.map_err(disk_fault(&path))?,
        };
        text.and_then(|text| text.trim_end().parse().ok())
            .map(Salt)
            .ok_or_else(|| damage(&path, "it is missing or damaged"))
    }

    /// What the record at this offset of this segment begins with.
    pub fn address(self, segment: u64, offset: u64) -> [u8; 16] {
        ((u128::from(segment) << 64 | u128::from(offset)) ^ self.0).to_le_bytes()
    }

    /// What a record begins with that was begun before the one that ends at `previous_end` was finished.
    pub fn overlapping_address(self, segment: u64, previous_end: u64) -> [u8; 16] {
        self.address(segment, previous_end | OVERLAPS)
    }

    /// Whether `bytes` begin with any such address of this segment.
    pub fn is_overlapping_address(self, segment: u64, bytes: &[u8]) -> bool {
        bytes.first_chunk().is_some_and(|&address| {
            let address = u128::from_le_bytes(address) ^ self.0;
            (address >> 64) as u64 == segment && address as u64 & OVERLAPS != 0
        })
    }
}
