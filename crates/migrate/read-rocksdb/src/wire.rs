//! What `lockstep migrate` and `lockstep-read-rocksdb` say to each other: byte strings, each after its length.
//!
//! A request is two: the first key of a range, and the key after its end. An answer is three: RocksDB's
//! error, the range's first keys and values as such strings in turn, and the key at which to go on.
//! The error and that key are empty if there is none.

use std::io::{self, Read, Write};

pub fn write(to: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    to.write_all(&(bytes.len() as u64).to_le_bytes())?;
    to.write_all(bytes)
}

pub fn read(from: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; 8];
    from.read_exact(&mut length)?;
    let mut bytes = vec![0; u64::from_le_bytes(length) as usize];
    from.read_exact(&mut bytes)?;
    Ok(bytes)
}
