//! Frames on a byte stream: a length and a CRC-32, both 32 bits little-endian, then the payload.
//! The checksum covers the length too, so that a run of zeros is not a run of empty frames.
//!
//! A length is never trusted: memory grows only in proportion to the bytes that have really arrived.
//!
//! A large [shared](codec::shared) string is written to the socket from where it lies. The receiver
//! copies it once, into a buffer of just that frame, and the decoded message refers to that buffer.

use std::{
    collections::VecDeque,
    io::{self, Write},
    mem,
};

use bytes::{Buf, Bytes};
use lockstep_model::{codec, limits};
use serde::Serialize;

const HEADER_BYTES: usize = 8;
pub const MAX_PAYLOAD_BYTES: usize = 1 << 30;
/// A frame is closed at this size, so that the receiver can start on it.
const FULL_FRAME_BYTES: usize = 256 << 10;
/// With this much unsent, further messages are dropped.
pub const BACKLOG_BYTES: usize = 32 << 20;
/// Once this much of a frame has arrived, its buffer grows in steps that hold the largest request.
const PROOF_OF_LARGE_BYTES: usize = 32 << 10;
const LARGE_STEP_BYTES: usize = 2 * limits::TXN_BYTES;
/// An empty buffer larger than this is given back.
const KEPT_BUFFER_BYTES: usize = 1 << 20;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadFrame {
    #[error("it announced a frame of {0} bytes")]
    TooLong(usize),
    #[error("a frame failed its checksum")]
    Checksum,
}

/// Of the payload that these pieces make.
fn checksum<'a>(pieces: impl Iterator<Item = &'a [u8]> + Clone) -> u32 {
    let length: usize = pieces.clone().map(<[u8]>::len).sum();
    let mut hasher = crc32fast::Hasher::new_with_initial(!(length as u32));
    pieces.for_each(|piece| hasher.update(piece));
    hasher.finalize()
}

fn header(length: usize, checksum: u32) -> [u8; HEADER_BYTES] {
    (length as u64 | u64::from(checksum) << 32).to_le_bytes()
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
    if checksum([payload].into_iter()) != expected {
        return Err(BadFrame::Checksum);
    }
    *bytes = rest;
    Ok(Some(payload))
}

/// The start of a frame whose end has not been read yet.
#[derive(Default)]
pub struct Partial(Vec<u8>);

impl Partial {
    /// Shows `consume` everything read but not yet consumed, in one or more calls. It must take
    /// every whole frame that it is shown, or fail.
    pub fn feed<E>(
        &mut self,
        mut fresh: &[u8],
        mut consume: impl FnMut(&mut &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        while !self.0.is_empty() && !fresh.is_empty() {
            let (more, rest) = fresh.split_at(self.missing_bytes().min(fresh.len()));
            self.extend(more);
            fresh = rest;
            if self.missing_bytes() > 0 {
                consume(&mut &self.0[..])?;
            } else {
                let frame = Bytes::from(mem::take(&mut self.0));
                codec::shared::within(&frame, || consume(&mut &frame[..]))?;
            }
        }
        if !fresh.is_empty() {
            consume(&mut fresh)?;
            let (header, payload) = fresh.split_at(fresh.len().min(HEADER_BYTES));
            self.0.extend_from_slice(header);
            self.extend(payload);
        }
        Ok(())
    }

    /// As far as is known: the header may itself be incomplete.
    fn missing_bytes(&self) -> usize {
        let announced = self.0.first_chunk().map_or(0, |length| u32::from_le_bytes(*length));
        HEADER_BYTES + announced as usize - self.0.len()
    }

    /// The buffer ends exactly as long as its frame, since a message may keep it alive.
    fn extend(&mut self, more: &[u8]) {
        if self.0.spare_capacity_mut().len() < more.len() {
            // Doubling its way up to a frame of megabytes would copy that twice.
            let is_large = self.0.len() + more.len() >= PROOF_OF_LARGE_BYTES;
            let step = self.0.len().max(if is_large { LARGE_STEP_BYTES } else { 0 });
            self.0.reserve_exact(step.clamp(more.len(), self.missing_bytes()));
        }
        self.0.extend_from_slice(more);
    }
}

/// Frames waiting to be written. Values are encoded straight into the last one.
#[derive(Default)]
pub struct Outbox {
    /// What goes before `bytes`: everything up to the last value that had a large shared string.
    pieces: VecDeque<Bytes>,
    piece_bytes: usize,
    bytes: Vec<u8>,
    /// How much of `bytes` has been written.
    written: usize,
    /// All the bytes that were ever written.
    sent_bytes: u64,
    /// Where the header of the frame that still takes values is.
    open: Option<usize>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.unsent_bytes() == 0
    }

    pub fn unsent_bytes(&self) -> usize {
        self.piece_bytes + self.bytes.len() - self.written
    }

    /// Whether the next value will join a frame that has already begun.
    pub fn has_open_frame(&self) -> bool {
        self.open.is_some()
    }

    /// All the bytes that were ever queued, written or not.
    pub fn queued_bytes(&self) -> u64 {
        self.sent_bytes + self.unsent_bytes() as u64
    }

    /// Returns false if the value was dropped: the backlog is full, or no frame could hold it.
    pub fn push(&mut self, value: &impl Serialize) -> bool {
        if self.unsent_bytes() >= BACKLOG_BYTES {
            return false;
        }
        let before = self.bytes.len();
        let start = *self.open.get_or_insert_with(|| {
            self.bytes.extend_from_slice(&[0; HEADER_BYTES]);
            before
        });
        let strings = codec::append_sharing(&mut self.bytes, value);
        let shared_bytes: usize = strings.iter().map(|(_, string)| string.len()).sum();
        let length = self.bytes.len() - start - HEADER_BYTES + shared_bytes;
        if length > MAX_PAYLOAD_BYTES {
            self.bytes.truncate(before);
            self.open = (start < before).then_some(start);
            return false;
        }
        if !strings.is_empty() {
            self.close_frame_around(strings, length);
        } else if length >= FULL_FRAME_BYTES {
            self.close_frame();
        }
        true
    }

    pub fn close_frame(&mut self) {
        let Some(start) = self.open.take() else { return };
        let (place, payload) = self.bytes[start..].split_at_mut(HEADER_BYTES);
        place.copy_from_slice(&header(payload.len(), checksum([&*payload].into_iter())));
    }

    /// Closes the open frame, whose payload is `length` long with `strings` in their places.
    fn close_frame_around(&mut self, strings: Vec<(usize, Bytes)>, length: usize) {
        let start = self.open.take().expect("a value has just been added");
        let (bytes, mut from) = (Bytes::from(mem::take(&mut self.bytes)), start + HEADER_BYTES);
        let mut payload = Vec::new();
        for (at, string) in strings {
            payload.extend([bytes.slice(mem::replace(&mut from, at)..at), string]);
        }
        payload.push(bytes.slice(from..));
        let header = header(length, checksum(payload.iter().map(|piece| &piece[..])));
        let earlier = bytes.slice(mem::take(&mut self.written)..start);
        self.queue([earlier, Bytes::copy_from_slice(&header)].into_iter().chain(payload));
    }

    fn queue(&mut self, pieces: impl Iterator<Item = Bytes>) {
        for piece in pieces.filter(|piece| !piece.is_empty()) {
            self.piece_bytes += piece.len();
            self.pieces.push_back(piece);
        }
    }

    /// Queues the frames of `later`, none of which has been written, after these.
    pub fn append(&mut self, mut later: Outbox) {
        assert_eq!(later.sent_bytes, 0);
        self.close_frame();
        later.close_frame();
        let own = Bytes::from(mem::replace(&mut self.bytes, later.bytes));
        let unsent = own.slice(mem::take(&mut self.written)..);
        self.queue([unsent].into_iter().chain(later.pieces));
    }

    #[cfg(any(test, fuzzing))]
    pub fn write_to(&mut self, sink: &mut impl Write) -> io::Result<()> {
        self.write_all_but(0, sink)
    }

    /// Writes until only the newest `held_bytes` are left, or `sink` fails or would block.
    pub fn write_all_but(&mut self, held_bytes: usize, sink: &mut impl Write) -> io::Result<()> {
        self.close_frame();
        if self.written > self.bytes.len() / 2 {
            self.bytes.drain(..mem::take(&mut self.written));
        }
        while let due_bytes @ 1.. = self.unsent_bytes() - held_bytes {
            let next = self.pieces.front().map_or(&self.bytes[self.written..], |piece| piece);
            match sink.write(&next[..next.len().min(due_bytes)])? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                count => self.advance(count),
            }
        }
        if held_bytes > 0 {
            return Ok(());
        }
        self.written = 0;
        self.bytes.clear();
        if self.bytes.capacity() > KEPT_BUFFER_BYTES {
            self.bytes = Vec::new();
        }
        Ok(())
    }

    /// Notes that `count` bytes have been written: of the first piece, if there is one.
    fn advance(&mut self, count: usize) {
        self.sent_bytes += count as u64;
        let Some(piece) = self.pieces.front_mut() else { return self.written += count };
        piece.advance(count);
        self.piece_bytes -= count;
        self.pieces.pop_front_if(|piece| piece.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::codec::shared::Shared;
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
    fn a_large_string_is_copied_only_from_the_socket_into_its_frame() {
        let (sent, mut outbox) = (Shared(vec![7; limits::TXN_BYTES].into()), Outbox::default());
        assert!(outbox.push(&sent));
        assert!(outbox.pieces.iter().any(|piece| piece.as_ptr() == sent.0.as_ptr()));
        let (mut wire, mut partial, mut heard) = (Vec::new(), Partial::default(), Vec::new());
        outbox.write_to(&mut wire).unwrap();

        let mut buffer = None;
        for piece in wire.chunks(PROOF_OF_LARGE_BYTES) {
            let consume = |bytes: &mut &[u8]| {
                let payload = take(bytes, MAX_PAYLOAD_BYTES)?;
                heard.extend(payload.into_iter().flat_map(codec::each::<Shared>));
                Ok::<_, BadFrame>(())
            };
            partial.feed(piece, consume).unwrap();
            buffer.get_or_insert((partial.0.as_ptr(), partial.0.capacity()));
        }
        let (start, capacity) = buffer.unwrap();
        assert!(heard == [sent] && capacity == wire.len());
        assert_eq!(heard[0].0.as_ptr_range().end, start.wrapping_add(capacity));
    }

    #[test]
    fn shared_strings_keep_their_place_however_the_writes_are_cut() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut outbox, mut sent, mut wire) = (Outbox::default(), Vec::new(), Vec::new());
        for step in 0..300 {
            let lengths = [0, 9, 3000, FULL_FRAME_BYTES + step];
            let value =
                [(); 2].map(|()| Shared(vec![random.u8(..); lengths[random.usize(..4)]].into()));
            if random.u8(..4) == 0 {
                let mut later = Outbox::default();
                assert!(later.push(&value));
                outbox.append(later);
            } else {
                assert!(outbox.push(&value));
            }
            sent.push(value);
            if random.bool() {
                let held_bytes = random.usize(..=outbox.unsent_bytes()) >> random.u8(..20);
                let mut room = vec![0; random.usize(..4 * FULL_FRAME_BYTES)];
                let mut socket = io::Cursor::new(&mut room[..]);
                _ = outbox.write_all_but(held_bytes, &mut socket);
                wire.extend(&socket.get_ref()[..socket.position() as usize]);
                assert!(outbox.unsent_bytes() >= held_bytes);
            }
            assert_eq!(outbox.queued_bytes() as usize, wire.len() + outbox.unsent_bytes());
        }
        outbox.write_to(&mut wire).unwrap();

        let (mut partial, mut heard) = (Partial::default(), Vec::<[Shared; 2]>::new());
        for piece in wire.chunks(50_001) {
            let consume = |bytes: &mut &[u8]| {
                while let Some(payload) = take(bytes, MAX_PAYLOAD_BYTES)? {
                    heard.extend(codec::each::<[Shared; 2]>(payload));
                }
                Ok::<_, BadFrame>(())
            };
            partial.feed(piece, consume).unwrap();
        }
        assert!(heard == sent);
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
