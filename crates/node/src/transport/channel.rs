//! A byte stream inside a [trunk](super::trunks), and the trunk's state that its channels share.
//!
//! A channel behaves as a socket does. A writer has a window of credit, which the reader renews, so a channel that is
//! not read holds up no other.
//!
//! Invariant: a channel's bytes arrive in order and without gaps, or it ends.

use std::{
    collections::BTreeMap,
    io::{self, ErrorKind},
    mem,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use bytes::{Buf, Bytes, BytesMut};
use lockstep_platform::reactor::{Event, Seat};
use serde::{Deserialize, Serialize};

use super::link::Link;

const WINDOW_BYTES: usize = 1 << 20;
pub const MAX_PIECE_BYTES: usize = 256 << 10;

/// What a trunk's frames hold. The number is the channel's.
#[derive(Serialize, Deserialize)]
pub enum Piece {
    /// From the side that dialled. The other side may then send a window, and gives credit once it accepts.
    Open(u64),
    Data(u64, Bytes),
    Credit(u64, u32),
    Close(u64),
}

pub struct Trunk {
    pub link: Arc<Link>,
    pub remote: SocketAddr,
    /// Is woken to write. There is none if the channels' own thread writes the trunk after each turn.
    writer: Option<Seat>,
    state: Mutex<TrunkState>,
}

#[derive(Default)]
pub struct TrunkState {
    ends: BTreeMap<u64, End>,
    next_number: u64,
    /// A piece has been dropped, so nothing more may follow.
    pub is_broken: bool,
    /// Whether anything has been queued since the last write, and whether that has been counted as a frame.
    pub has_fresh: bool,
    pub is_counted: bool,
    /// The [artificial delay](super::delay), which is the trunk's and not each channel's.
    pub one_way: Duration,
}

#[derive(Default)]
struct End {
    unread: BytesMut,
    /// What this side may still send, and what the other may.
    credit_bytes: usize,
    granted_bytes: usize,
    has_ended: bool,
    /// Who is told of events, and under which key.
    owner: Option<(Seat, usize)>,
}

/// Dropping it closes it.
pub struct Channel {
    pub trunk: Arc<Trunk>,
    number: u64,
}

impl Trunk {
    pub fn new(link: Arc<Link>, remote: SocketAddr, writer: Option<Seat>) -> Arc<Trunk> {
        Arc::new(Trunk { link, remote, writer, state: Mutex::default() })
    }

    pub fn lock(&self) -> MutexGuard<'_, TrunkState> {
        self.state.lock().unwrap()
    }

    pub fn open(self: &Arc<Trunk>) -> Channel {
        let mut state = self.lock();
        let number = state.next_number;
        state.next_number += 1;
        state.ends.insert(number, End { granted_bytes: WINDOW_BYTES, ..End::default() });
        self.queue(&mut state, &Piece::Open(number));
        // The other side knows a trunk by its first frame.
        self.link.lock().outbox.close_frame();
        Channel { trunk: self.clone(), number }
    }

    /// Acts on a piece from the other side, and gives any channel that it opens.
    pub fn take(self: &Arc<Trunk>, piece: Piece) -> Result<Option<Channel>, &'static str> {
        let ends = &mut self.lock().ends;
        let (Piece::Open(number)
        | Piece::Data(number, _)
        | Piece::Credit(number, _)
        | Piece::Close(number)) = piece;
        match (piece, ends.get_mut(&number)) {
            (Piece::Open(_), None) if self.writer.is_none() => {
                ends.insert(number, End { credit_bytes: WINDOW_BYTES, ..End::default() });
                return Ok(Some(Channel { trunk: self.clone(), number }));
            }
            (Piece::Open(_), _) => return Err("it may not open that channel"),
            (_, None) => {}
            (Piece::Data(_, bytes), Some(end)) => {
                let left_bytes = end.granted_bytes.checked_sub(bytes.len());
                end.granted_bytes = left_bytes.ok_or("it has sent more than a channel's window")?;
                end.unread.extend_from_slice(&bytes);
                end.tell(Event { is_readable: true, ..Event::default() });
            }
            (Piece::Credit(_, bytes), Some(end)) => {
                end.credit_bytes = WINDOW_BYTES.min(end.credit_bytes + bytes as usize);
                end.tell(Event { is_writable: true, ..Event::default() });
            }
            (Piece::Close(_), Some(end)) => end.finish(),
        }
        Ok(None)
    }

    pub fn end_channels(&self) {
        self.lock().ends.values_mut().for_each(End::finish);
    }

    fn queue(&self, state: &mut TrunkState, piece: &Piece) {
        state.is_broken = state.is_broken || !self.link.lock().outbox.push(piece);
        if let (false, Some(writer)) = (mem::replace(&mut state.has_fresh, true), &self.writer) {
            writer.wake_after_round();
        }
    }
}

impl TrunkState {
    pub fn has_channels(&self) -> bool {
        !self.ends.is_empty()
    }

    fn end_of(&mut self, channel: &Channel) -> &mut End {
        self.ends.get_mut(&channel.number).expect("it stays until the channel is dropped")
    }
}

impl End {
    fn tell(&self, event: Event) {
        self.owner.iter().for_each(|(seat, key)| seat.post(Event { key: *key, ..event }));
    }

    fn finish(&mut self) {
        self.has_ended = true;
        self.tell(Event { is_closed: true, ..Event::default() });
    }
}

impl Channel {
    /// From now on the seat gets events under this key, as for a socket.
    pub fn register(&self, seat: &Seat, key: usize) {
        let mut state = self.trunk.lock();
        let end = state.end_of(self);
        end.owner = Some((seat.clone(), key));
        let (is_writable, is_closed) = (end.credit_bytes > 0, end.has_ended);
        end.tell(Event { is_writable, is_closed, ..Event::default() });
        self.renew_credit(&mut state);
    }

    pub fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut state = self.trunk.lock();
        let end = state.end_of(self);
        let count = end.unread.len().min(buffer.len());
        if count == 0 && !end.has_ended {
            return Err(ErrorKind::WouldBlock.into());
        }
        end.unread.copy_to_slice(&mut buffer[..count]);
        self.renew_credit(&mut state);
        Ok(count)
    }

    pub fn write(&self, bytes: &[u8]) -> io::Result<usize> {
        let mut state = self.trunk.lock();
        let end = state.end_of(self);
        if end.has_ended {
            return Err(ErrorKind::BrokenPipe.into());
        } else if end.credit_bytes == 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        let count = bytes.len().min(end.credit_bytes).min(MAX_PIECE_BYTES);
        end.credit_bytes -= count;
        let piece = Piece::Data(self.number, Bytes::copy_from_slice(&bytes[..count]));
        self.trunk.queue(&mut state, &piece);
        Ok(count)
    }

    /// Its owner then finds that it has ended.
    pub fn shut_down(&self) {
        self.trunk.lock().end_of(self).finish();
    }

    /// Whether what is written next begins one of the trunk's frames. It says so only once for each.
    pub fn opens_frame(&self) -> bool {
        !mem::replace(&mut self.trunk.lock().is_counted, true)
    }

    fn renew_credit(&self, state: &mut TrunkState) {
        let end = state.end_of(self);
        let free_bytes = WINDOW_BYTES - end.granted_bytes - end.unread.len();
        if free_bytes >= WINDOW_BYTES / 4 {
            end.granted_bytes += free_bytes;
            self.trunk.queue(state, &Piece::Credit(self.number, free_bytes as u32));
        }
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        let mut state = self.trunk.lock();
        state.ends.remove(&self.number);
        self.trunk.queue(&mut state, &Piece::Close(self.number));
    }
}
