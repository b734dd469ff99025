//! The body of a stream, which its handler may leave unread for any length of time.
//!
//! HTTP/2's window bounds the unread bytes, and not the memory that they keep alive. Each unread frame
//! is a slice of the buffer into which it was read, so a client that sends one byte between large frames
//! of any other kind makes each byte hold a whole buffer.
//!
//! Those buffers hold nothing but what the connection has read. So once it has read more than a window
//! beyond what a stream has taken, that stream's frames are copied out, into memory that is reserved. If
//! there is no room, the stream fails. A stream that has its connection to itself is seldom copied.
//!
//! Invariant: a stream keeps alive at most [`MAX_UNTAKEN_BYTES`] of what its connection has read, and
//! one turn's bytes more.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, Weak},
    task::{Context, Poll, Waker},
};

use axum::body::{Body, BodyDataStream};
use bytes::Bytes;
use futures::{StreamExt, stream};
use tonic::Status;

use crate::{
    budget::{self, PoolAccount, Purpose},
    connection::STREAM_WINDOW_BYTES,
    guard::Denial,
};

/// A window, and the headers of the frames that fill it.
const MAX_UNTAKEN_BYTES: usize = STREAM_WINDOW_BYTES / 4 * 5;
/// What a copy takes besides its bytes.
const COPY_OVERHEAD_BYTES: usize = 256;

/// Those of one connection.
#[derive(Default)]
pub struct Inlets(Mutex<Vec<Weak<Mutex<Inlet>>>>);

struct Inlet {
    /// `None` once it has ended.
    frames: Option<BodyDataStream>,
    /// These come before `frames`.
    copies: VecDeque<Result<Bytes, axum::Error>>,
    /// What the connection has read since no frame was waiting, less what has been taken since.
    untaken_bytes: usize,
    account: Arc<PoolAccount>,
    reader: Waker,
}

impl Inlets {
    pub fn open(&self, body: Body, account: Arc<PoolAccount>) -> Body {
        let inlet = Arc::new(Mutex::new(Inlet {
            frames: Some(body.into_data_stream()),
            copies: VecDeque::new(),
            untaken_bytes: 0,
            account,
            reader: Waker::noop().clone(),
        }));
        self.0.lock().unwrap().push(Arc::downgrade(&inlet));
        Body::from_stream(stream::poll_fn(move |context| inlet.lock().unwrap().take(context)))
    }

    /// Call it after each turn of the connection.
    pub fn note_read(&self, bytes: usize) {
        self.0.lock().unwrap().retain(|inlet| {
            inlet.upgrade().inspect(|inlet| inlet.lock().unwrap().note_read(bytes)).is_some()
        });
    }
}

impl Inlet {
    fn take(&mut self, context: &mut Context) -> Poll<Option<Result<Bytes, axum::Error>>> {
        self.reader.clone_from(context.waker());
        if let Some(copy) = self.copies.pop_front() {
            return Poll::Ready(Some(copy));
        }
        let Some(frames) = &mut self.frames else { return Poll::Ready(None) };
        let poll = frames.poll_next_unpin(context);
        self.untaken_bytes = match &poll {
            Poll::Ready(Some(Ok(frame))) => self.untaken_bytes.saturating_sub(frame.len()),
            _ => 0,
        };
        poll
    }

    fn note_read(&mut self, bytes: usize) {
        self.untaken_bytes += bytes;
        if self.untaken_bytes > MAX_UNTAKEN_BYTES {
            self.untaken_bytes = 0;
            self.copy_frames();
            self.reader.wake_by_ref();
        }
    }

    fn copy_frames(&mut self) {
        let Some(frames) = &mut self.frames else { return };
        let (mut copy, context) = (Vec::new(), &mut Context::from_waker(&self.reader));
        let end = loop {
            match frames.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(frame))) => copy.extend_from_slice(&frame),
                Poll::Ready(end) => break Some(end),
                Poll::Pending => break None,
            }
        };
        if !copy.is_empty() {
            copy.shrink_to_fit();
            match self.account.reserve(Purpose::Large, copy.len() + COPY_OVERHEAD_BYTES) {
                Some(room) => self.copies.push_back(Ok(budget::attach(copy, room))),
                None => {
                    return self.end(Some(Err(axum::Error::new(Status::from(Denial::no_room())))));
                }
            }
        }
        if let Some(failure) = end {
            self.end(failure);
        }
    }

    fn end(&mut self, failure: Option<Result<Bytes, axum::Error>>) {
        self.copies.extend(failure);
        self.frames = None;
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::{FutureExt, channel::mpsc};

    use super::*;
    use crate::budget::Pool;

    const BUFFER_BYTES: usize = 8 << 10;

    /// Sends a byte in each of so many buffers to a stream that is not read. Gives the most buffers that
    /// were alive, and then what the stream holds.
    fn stall(buffers: usize, room: usize) -> (usize, Vec<u8>, bool) {
        let (inlets, alive) = (Inlets::default(), Arc::new(()));
        let (frames, received) = mpsc::unbounded::<Result<Bytes, Infallible>>();
        let body = inlets.open(Body::from_stream(received), Pool::new(room).open_account());
        let send = |number| {
            let buffer = budget::attach(vec![number as u8; BUFFER_BYTES], alive.clone());
            _ = frames.unbounded_send(Ok(buffer.slice(..1)));
            inlets.note_read(BUFFER_BYTES);
            Arc::strong_count(&alive) - 1
        };
        let most_alive = (0..buffers).map(send).max().unwrap();
        drop(frames);
        let chunks: Vec<_> = body.into_data_stream().collect().now_or_never().unwrap();
        let bytes = chunks.iter().flatten().flatten().copied().collect();
        (most_alive, bytes, chunks.iter().any(Result::is_err))
    }

    #[test]
    fn an_unread_stream_keeps_few_buffers_alive_and_loses_no_byte() {
        let (most_alive, bytes, has_failed) = stall(1000, 1 << 20);
        assert!(most_alive * BUFFER_BYTES <= MAX_UNTAKEN_BYTES, "{most_alive} buffers");
        assert!(!has_failed && bytes.into_iter().eq((0..1000).map(|number| number as u8)));
    }

    #[test]
    fn without_room_for_the_copies_it_fails_and_leaves_no_gap() {
        let (most_alive, bytes, has_failed) = stall(1000, 2000);
        assert!(most_alive * BUFFER_BYTES <= MAX_UNTAKEN_BYTES, "{most_alive} buffers");
        assert!(has_failed && !bytes.is_empty());
        assert!(bytes.iter().enumerate().all(|(number, &byte)| byte == number as u8));
    }
}
