//! The two kinds of request id. An id's bytes alone decide its kind.
//!
//! A *dated* id holds the log time at which it was made, and can run only for a while after that.
//! So its record can be dropped later, and a repeat still never runs. Every other id is *chosen*.
//! A chosen id can run at any time, so it leaves a receipt on disk.
//!
//! A dated id is any prefix, usually a `{tag}`, then `@t`, and then three numbers in lower-case hex:
//! 12 digits of log time in milliseconds, 24 of random bits, and 8 of the CRC-32 (IEEE) of all bytes
//! before them. The checksum keeps a caller's own id from being taken for a dated one by accident.
//! Clients in other languages make the same text, so it can never change.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Blob, LogTime};

const MARKER: &[u8] = b"@t";
const DATE_DIGITS: usize = 12;
const RANDOM_DIGITS: usize = 24;
const CHECKSUM_DIGITS: usize = 8;

/// When a request may run, and for how long its record is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdKind {
    /// It runs only from this date until `request_ttl` later, and its record is kept throughout.
    Dated(LogTime),
    /// It runs at any time, and leaves a receipt.
    Chosen {
        /// Whether its caller drew it for this very call, which may therefore be answered as saved.
        is_random: bool,
        /// Of a call that declares keys: the fingerprint that it would have without them. Its receipt keeps this one.
        bare_fingerprint: Option<[u8; 8]>,
    },
    /// A sequencer drew it for a write that had no id. Only that sequencer sends copies, and its
    /// record outlasts their deadline.
    Anonymous,
}

/// Where a time lies for an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Window {
    Ahead,
    Open,
    /// With the id's date.
    Ended(LogTime),
}

impl IdKind {
    /// A chosen id of which nothing more is known.
    pub const CHOSEN: IdKind = IdKind::Chosen { is_random: false, bare_fingerprint: None };

    /// Whether its record is a receipt.
    #[inline]
    pub fn is_chosen(self) -> bool {
        matches!(self, IdKind::Chosen { .. })
    }

    #[inline]
    pub fn window(self, time: LogTime, request_ttl: Duration) -> Window {
        match self {
            IdKind::Dated(date) if time < date => Window::Ahead,
            IdKind::Dated(date) if time > date + request_ttl => Window::Ended(date),
            _ => Window::Open,
        }
    }
}

/// The parts of a dated id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DatedId<'a> {
    pub prefix: &'a [u8],
    /// Only the low 48 bits count.
    pub date: LogTime,
    /// Only the low 96 bits count.
    pub random: u128,
}

impl<'a> DatedId<'a> {
    /// How much longer the id is than its prefix.
    pub const SUFFIX_BYTES: usize = MARKER.len() + DATE_DIGITS + RANDOM_DIGITS + CHECKSUM_DIGITS;

    /// Returns `None` for a chosen id.
    #[inline]
    pub fn parse(id: &'a [u8]) -> Option<DatedId<'a>> {
        let (prefix, suffix) = id.split_at(id.len().checked_sub(Self::SUFFIX_BYTES)?);
        let (date, rest) = suffix.strip_prefix(MARKER)?.split_at(DATE_DIGITS);
        let (random, checksum) = rest.split_at(RANDOM_DIGITS);
        let date = LogTime { millis: read_hex(date)? as u64 };
        let dated = DatedId { prefix, date, random: read_hex(random)? };
        let expected = crc32fast::hash(&id[..id.len() - CHECKSUM_DIGITS]);
        (read_hex(checksum)? == expected.into()).then_some(dated)
    }

    /// All of it but the date, in half the bytes of its text.
    #[inline]
    pub(crate) fn pack(&self) -> Blob {
        let mut packed = smallvec::SmallVec::<[u8; 64]>::from_slice(self.prefix);
        packed.extend_from_slice(&self.random.to_le_bytes()[..RANDOM_DIGITS / 2]);
        Blob::from(&packed[..])
    }

    pub(crate) fn unpack(packed: &'a [u8], date: LogTime) -> DatedId<'a> {
        let (prefix, random) = packed.split_at(packed.len() - RANDOM_DIGITS / 2);
        let random = random.iter().rev().fold(0, |number, &byte| number << 8 | u128::from(byte));
        DatedId { prefix, date, random }
    }

    /// The id, which is ASCII after its prefix.
    #[inline]
    pub fn text(&self) -> Blob {
        let mut id = Vec::with_capacity(self.prefix.len() + Self::SUFFIX_BYTES);
        self.append_text(&mut id);
        id.into()
    }

    #[inline]
    pub fn append_text(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(self.prefix);
        out.extend_from_slice(MARKER);
        write_hex::<DATE_DIGITS>(out, self.date.millis.into());
        write_hex::<RANDOM_DIGITS>(out, self.random);
        let checksum = crc32fast::hash(&out[start..]);
        write_hex::<CHECKSUM_DIGITS>(out, checksum.into());
    }
}

const HEX: &[u8; 16] = b"0123456789abcdef";

/// Unlike `from_str_radix`, it accepts neither a sign nor upper case.
#[inline]
fn read_hex(digits: &[u8]) -> Option<u128> {
    // A branch on each random digit would often be mispredicted.
    const VALUES: [u8; 256] = {
        let (mut values, mut value) = ([u8::MAX; 256], 0);
        while value < HEX.len() {
            values[HEX[value] as usize] = value as u8;
            value += 1;
        }
        values
    };
    let values = digits.iter().map(|&digit| VALUES[usize::from(digit)]);
    let (number, all) =
        values.fold((0, 0), |(number, all), it| (number << 4 | u128::from(it), all | it));
    (all < 16).then_some(number)
}

#[inline]
fn write_hex<const DIGITS: usize>(out: &mut Vec<u8>, number: u128) {
    let mut text = [0; DIGITS];
    for (pair, byte) in text.as_chunks_mut().0.iter_mut().rev().zip(number.to_le_bytes()) {
        *pair = [HEX[usize::from(byte >> 4)], HEX[usize::from(byte & 15)]];
    }
    out.extend_from_slice(&text);
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "{alice}@t0000075bcd1500112233445566778899aabba8d0fc92";

    #[test]
    fn a_dated_id_has_one_text() {
        let (date, random) = (LogTime { millis: 123_456_789 }, 0x0011_2233_4455_6677_8899_aabb);
        let id = DatedId { prefix: b"{alice}", date, random };
        assert_eq!(*id.text(), *TEXT.as_bytes());
        assert_eq!(DatedId::parse(TEXT.as_bytes()), Some(id));
    }

    #[test]
    fn any_other_text_is_a_chosen_id() {
        for at in 0..TEXT.len() {
            let mut changed = Vec::from(TEXT);
            changed[at] = if changed[at] == b'0' { b'1' } else { b'0' };
            assert_eq!(DatedId::parse(&changed), None);
            assert_eq!(DatedId::parse(&TEXT.as_bytes()[..at]), None);
        }
        let upper = "{alice}@t0000075BCD1500112233445566778899AABB";
        let upper = format!("{upper}{:08x}", crc32fast::hash(upper.as_bytes()));
        assert_eq!(DatedId::parse(upper.as_bytes()), None);
    }
}
