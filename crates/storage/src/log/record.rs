//! The format of a log segment, and how a torn tail is told from corruption.
//!
//! A segment is a run of records, followed by zeros or by what the file held in an earlier life.
//! Each record begins with its own address: the segment's number and its offset there. A record is
//! synced before the next is begun, so a crash can tear only the last one. If a later address
//! appears anywhere after a bad record, that record was once durable, and the file is corrupt. For
//! the last record, the [durable end](super::end) decides.
//! Addresses are scrambled by a [`Salt`], so that nobody's data can pass for one.

use std::borrow::Cow;

use lockstep_model::{codec, store::LogWrite};
use serde::{Deserialize, Serialize};

use super::{contents::LOGS, salt::Salt};

/// The address, the body's length, and the body's CRC-32.
const HEADER_BYTES: usize = 16 + 8 + 4;

/// Everything that one sync made durable.
#[derive(Serialize, Deserialize)]
pub struct Record<'a> {
    /// Present in a segment's first record, and only there.
    pub opening: Option<Opening>,
    pub writes: Cow<'a, [LogWrite]>,
}

/// What lets earlier segments be deleted, and shows whether one that was needed is gone.
#[derive(Serialize, Deserialize)]
pub struct Opening {
    pub format_version: u32,
    /// Where the previous segment's records end.
    pub previous_bytes: u64,
    /// For each log, a write that restates its vote and base, and the index of its last entry.
    pub logs: [(LogWrite, u64); LOGS],
}

impl Record<'_> {
    /// Replaces the contents of `out`.
    pub fn encode(&self, salt: Salt, segment: u64, offset: u64, out: &mut Vec<u8>) {
        out.clear();
        out.resize(HEADER_BYTES, 0);
        codec::append(out, self);
        let (header, body) = out.split_at_mut(HEADER_BYTES);
        header[..16].copy_from_slice(&salt.address(segment, offset));
        header[16..24].copy_from_slice(&(body.len() as u64).to_le_bytes());
        header[24..].copy_from_slice(&crc32fast::hash(body).to_le_bytes());
    }
}

/// The records of one segment.
pub struct Parsed {
    pub records: Vec<Record<'static>>,
    /// Where the last record ends.
    pub end: usize,
}

pub fn parse(salt: Salt, segment: u64, file: &[u8]) -> Result<Parsed, String> {
    let mut parsed = Parsed { records: Vec::new(), end: 0 };
    while let Some(body) = body_at(salt, segment, file, parsed.end) {
        let at = parsed.end;
        let record = codec::decode(body).map_err(|error| format!("at byte {at}: {error}"))?;
        parsed.records.push(record);
        parsed.end = at + HEADER_BYTES + body.len();
    }
    let end = parsed.end;
    let mut rest = file.windows(16).enumerate().skip(end + 1);
    if rest.any(|(at, bytes)| *bytes == salt.address(segment, at as u64)) {
        return Err(format!("the record at byte {end} is damaged, and is not the last"));
    }
    Ok(parsed)
}

fn body_at(salt: Salt, segment: u64, file: &[u8], offset: usize) -> Option<&[u8]> {
    let rest = file[offset..].strip_prefix(&salt.address(segment, offset as u64))?;
    let (length, rest) = rest.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    // A header torn after its address is all zeros, and zero is the checksum of nothing.
    (!body.is_empty() && crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then_some(body)
}
