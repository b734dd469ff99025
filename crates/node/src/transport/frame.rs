//! Frames on a byte stream: a length and a CRC-32, both 32 bits little-endian, then the payload.
//! The checksum covers the length too, so that a run of zeros is not a run of empty frames.
//!
//! A length is never trusted: memory grows only in proportion to the bytes that have really arrived.

use std::io::{self, Write};

use lockstep_model::codec;
use serde::Serialize;

const HEADER_BYTES: usize = 8;
pub const MAX_PAYLOAD_BYTES: usize = 1 << 30;
/// A frame is closed at this size, so that the receiver can start on it.
const FULL_FRAME_BYTES: usize = 256 << 10;
/// With this much unsent, further messages are dropped.
pub const BACKLOG_BYTES: usize = 32 << 20;
/// An empty buffer larger than this is given back.
const KEPT_BUFFER_BYTES: usize = 1 << 20;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("it announced a frame of {0} bytes")]
    TooLong(usize),
    #[error("a frame failed its checksum")]
    Checksum,
}

fn checksum(payload: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(!(payload.len() as u32));
    hasher.update(payload);
    hasher.finalize()
}

/// Takes one frame off the front of `bytes`, if all of it is there, and returns its payload.
pub fn take<'a>(bytes: &mut &'a [u8], max_bytes: usize) -> Result<Option<&'a [u8]>, BadFrame> {
    let Some((header, rest)) = bytes.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let header = u64::from_le_bytes(*header);
    let (length, expected) = (header as u32 as usize, (header >> 32) as u32);
    if length > max_bytes {
        return Err(BadFrame::TooLong(length));
    }
    let Some((payload, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if checksum(payload) != expected {
        return Err(BadFrame::Checksum);
    }
    *bytes = rest;
    Ok(Some(payload))
}

/// The start of a frame whose end has not been read yet.
#[derive(Default)]
pub struct Partial(Vec<u8>);

impl Partial {
    /// Shows `consume` everything read but not yet consumed, and keeps what it leaves.
    pub fn feed<E>(
        &mut self,
        mut fresh: &[u8],
        consume: impl FnOnce(&mut &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.0.is_empty() {
            consume(&mut fresh)?;
            self.0.extend_from_slice(fresh);
            return Ok(());
        }
        // Doubling its way up to a frame of megabytes would copy that twice, on the core's thread.
        if self.0.len() > 2 * FULL_FRAME_BYTES && self.0.spare_capacity_mut().len() < fresh.len() {
            let announced = u32::from_le_bytes(*self.0.first_chunk().expect("it is long")) as usize;
            self.0.reserve(announced.min(32 * self.0.len()));
        }
        self.0.extend_from_slice(fresh);
        let mut rest = &self.0[..];
        consume(&mut rest)?;
        if rest.len() < self.0.len() {
            self.0 = rest.to_vec();
        }
        Ok(())
    }
}

/// Frames waiting to be written. Values are encoded straight into the last one.
#[derive(Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    written: usize,
    /// Bytes that were written and are no longer in `bytes`.
    discarded: u64,
    /// Where the header of the frame that still takes values is.
    open: Option<usize>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn unsent_bytes(&self) -> usize {
        self.bytes.len() - self.written
    }

    /// Whether the next value will join a frame that has already begun.
    pub fn has_open_frame(&self) -> bool {
        self.open.is_some()
    }

    /// All the bytes that were ever queued, written or not.
    pub fn queued_bytes(&self) -> u64 {
        self.discarded + self.bytes.len() as u64
    }

    /// Returns false if the value was dropped: the backlog is full, or no frame could hold it.
    pub fn push(&mut self, value: &impl Serialize) -> bool {
        let before = self.bytes.len();
        if before - self.written >= BACKLOG_BYTES {
            return false;
        }
        let start = *self.open.get_or_insert_with(|| {
            self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
            before
        });
        codec::append(&mut self.bytes, value);
        let length = self.bytes.len() - start - HEADER_BYTES;
        if length > MAX_PAYLOAD_BYTES {
            self.bytes.truncate(before);
            self.open = (start < before).then_some(start);
            return false;
        }
        if length >= FULL_FRAME_BYTES {
            self.close_frame();
        }
        true
    }

    pub fn close_frame(&mut self) {
        let Some(start) = self.open.take() else { return };
        let (header, payload) = self.bytes[start..].split_at_mut(HEADER_BYTES);
        let fields = payload.len() as u64 | u64::from(checksum(payload)) << 32;
        header.copy_from_slice(&fields.to_le_bytes());
    }

    /// Queues the frames of `later`, none of which has been written, after these.
    pub fn append(&mut self, mut later: Outbox) {
        assert_eq!(later.written, 0);
        self.close_frame();
        later.close_frame();
        self.bytes.append(&mut later.bytes);
    }

    #[cfg(any(test, fuzzing))]
    pub fn write_to(&mut self, sink: &mut impl Write) -> io::Result<()> {
        self.write_all_but(0, sink)
    }

    /// Writes until only the newest `held_bytes` are left, or `sink` fails or would block.
    pub fn write_all_but(&mut self, held_bytes: usize, sink: &mut impl Write) -> io::Result<()> {
        self.close_frame();
        if self.written > self.bytes.len() / 2 {
            self.bytes.drain(..self.written);
            self.discarded += self.written as u64;
            self.written = 0;
        }
        let end = self.bytes.len() - held_bytes;
        while self.written < end {
            match sink.write(&self.bytes[self.written..end])? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => self.written += count,
            }
        }
        if held_bytes > 0 {
            return Ok(());
        }
        self.discarded += self.written as u64;
        self.written = 0;
        self.bytes.clear();
        if self.bytes.capacity() > KEPT_BUFFER_BYTES {
            self.bytes = Vec::new();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::Index};

    use super::*;

    fn framed(values: &[Vec<u8>]) -> Vec<u8> {
        let (mut outbox, mut wire) = (Outbox::default(), Vec::new());
        for value in values {
            assert!(outbox.push(value));
            outbox.close_frame();
        }
        outbox.write_to(&mut wire).unwrap();
        wire
    }

    /// The values that come out of `wire` read in pieces, up to the first error.
    fn read(wire: &[u8], piece_bytes: usize) -> Vec<Vec<u8>> {
        let (mut partial, mut values) = (Partial::default(), Vec::new());
        _ = wire.chunks(piece_bytes).try_for_each(|piece| {
            partial.feed(piece, |bytes| {
                while let Some(payload) = take(bytes, MAX_PAYLOAD_BYTES)? {
                    values.push(codec::decode(payload).unwrap());
                }
                Ok::<_, BadFrame>(())
            })
        });
        assert!(partial.0.capacity() <= 2 * wire.len() + 8);
        values
    }

    fn values() -> impl Strategy<Value = Vec<Vec<u8>>> {
        vec(vec(any::<u8>(), 0..200), 1..8)
    }

    proptest! {
        #[test]
        fn frames_survive_any_cutting(values in values(), piece in 1..500usize) {
            prop_assert_eq!(read(&framed(&values), piece), values);
        }

        #[test]
        fn damage_stops_the_stream_and_alters_nothing(
            values in values(), piece in 1..500usize, at: Index, flip in 1..=255u8,
        ) {
            let mut wire = framed(&values);
            *at.get_mut(&mut wire) ^= flip;
            let heard = read(&wire, piece);
            prop_assert!(heard.len() < values.len() && values.starts_with(&heard));
        }

        #[test]
        fn garbage_yields_nothing(
            wire in vec(prop_oneof![Just(0u8), any::<u8>()], 0..500), piece in 1..500usize,
        ) {
            // The one frame that chance could make: no payload, and its checksum of all ones.
            prop_assume!(!wire.starts_with(&[0, 0, 0, 0, 255, 255, 255, 255]));
            prop_assert!(read(&wire, piece).is_empty());
        }
    }

    #[test]
    fn one_message_of_any_size_is_admitted_and_then_nothing_until_it_has_gone() {
        let mut outbox = Outbox::default();
        assert!(outbox.push(&codec::Raw(&vec![7; 2 * BACKLOG_BYTES])));
        assert!(!outbox.push(&1u8));
        outbox.write_to(&mut io::sink()).unwrap();
        assert!(outbox.push(&1u8));
    }
}
