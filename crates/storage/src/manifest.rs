//! A look at RocksDB's manifest before RocksDB opens it.
//!
//! Its reader trusts a record's type before it checks the checksum. Given one of the types meant
//! for recycled write-ahead logs it loops for ever, and given zeros it skips the rest of the block
//! without a word and applies the edits after it. So we walk the headers first. The checksums are
//! left to RocksDB.

use std::{fs, path::Path};

use lockstep_model::store::Fault;

const BLOCK_BYTES: usize = 32 << 10;

/// A manifest that cannot be found or read is also left to RocksDB, which reports it well.
pub fn check(dir: &Path) -> Result<(), Fault> {
    let Ok(name) = fs::read_to_string(dir.join("CURRENT")) else { return Ok(()) };
    let path = dir.join(name.trim_end());
    let Ok(mut manifest) = fs::read(&path) else { return Ok(()) };
    // A write torn by a power cut may leave zeros at the end.
    while manifest.pop_if(|byte| *byte == 0).is_some() {}
    if manifest.chunks(BLOCK_BYTES).all(has_known_types) {
        return Ok(());
    }
    Err(Fault::Corrupt(format!("{}: a record has an impossible type", path.display())))
}

/// A header is a checksum, a length, and a type: whole, first, middle or last part of an edit.
fn has_known_types(mut block: &[u8]) -> bool {
    while let [_, _, _, _, low, high, kind, rest @ ..] = block {
        if !(1..=4).contains(kind) {
            return false;
        }
        block = rest.get(usize::from(u16::from_le_bytes([*low, *high]))..).unwrap_or_default();
    }
    true
}
