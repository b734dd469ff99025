//! The body of an HTTP/2 call. A stream's handler may leave it unread for any length of time.
//!
//! HTTP/2's window bounds the unread bytes, and not the memory that they keep alive. Each unread frame
//! has an entry in the library's queue, and is a slice of the buffer into which it was read. So the
//! library closes a connection on which a few thousand small frames wait, as those of an honest
//! pipeline do, and a single byte between other frames holds a whole buffer.
//!
//! So before the connection reads on, each stream's unread frames are gathered into one buffer. The
//! window opens only for what the handler has finished with, which holds the client back.
//!
//! Invariant: a stream holds at most a window of bytes, and the frames of its connection's last turn.

use std::{
    mem,
    pin::Pin,
    sync::{Arc, Mutex, Weak},
    task::{Context, Poll, Waker, ready},
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::stream;
use h2::RecvStream;
use http_body::{Frame, SizeHint};

use crate::net::http2::STREAM_WINDOW_BYTES;

/// The streams of one connection.
#[derive(Default)]
pub struct Inlets(Mutex<Vec<Weak<Mutex<Inlet>>>>);

pub struct Inlet {
    frames: RecvStream,
    announced_bytes: Option<u64>,
    /// These bytes come before `frames`, and so does the failure that follows them.
    gathered: Vec<u8>,
    failure: Option<h2::Error>,
    /// The length of the chunk that the handler has in hand.
    lent_bytes: usize,
    reader: Waker,
}

impl Inlets {
    pub fn open(&self, inlet: Inlet) -> Body {
        let inlet = Arc::new(Mutex::new(inlet));
        self.0.lock().unwrap().push(Arc::downgrade(&inlet));
        Body::from_stream(stream::poll_fn(move |context| {
            let mut inlet = inlet.lock().unwrap();
            inlet.reader.clone_from(context.waker());
            inlet.take(context)
        }))
    }

    /// Call it between two turns of the connection, as late as possible: most frames are taken by then.
    pub fn gather(&self) {
        self.0.lock().unwrap().retain(|inlet| {
            inlet.upgrade().inspect(|inlet| inlet.lock().unwrap().gather()).is_some()
        });
    }
}

impl Inlet {
    pub fn new(frames: RecvStream, announced_bytes: Option<u64>) -> Inlet {
        let (gathered, reader) = (Vec::new(), Waker::noop().clone());
        Inlet { frames, announced_bytes, gathered, failure: None, lent_bytes: 0, reader }
    }

    fn take(&mut self, context: &mut Context) -> Poll<Option<Result<Bytes, h2::Error>>> {
        if self.lent_bytes > 0 {
            self.frames.flow_control().release_capacity(mem::take(&mut self.lent_bytes))?;
        }
        let chunk = if !self.gathered.is_empty() {
            self.gathered.shrink_to_fit();
            Some(Ok(mem::take(&mut self.gathered).into()))
        } else if let Some(failure) = self.failure.take() {
            Some(Err(failure))
        } else {
            ready!(self.frames.poll_data(context))
        };
        self.lent_bytes = chunk.iter().flatten().map(Bytes::len).sum();
        Poll::Ready(chunk)
    }

    /// The library has woken the reader for whatever is found here.
    fn gather(&mut self) {
        let context = &mut Context::from_waker(&self.reader);
        while self.failure.is_none()
            && let Poll::Ready(Some(next)) = self.frames.poll_data(context)
        {
            match next {
                Ok(frame) => {
                    let (held, needed) = (self.gathered.len(), self.gathered.len() + frame.len());
                    let window = STREAM_WINDOW_BYTES.saturating_sub(self.lent_bytes).max(needed);
                    self.gathered.reserve_exact(needed.next_power_of_two().min(window) - held);
                    self.gathered.extend_from_slice(&frame);
                }
                Err(failure) => self.failure = Some(failure),
            }
        }
    }
}

/// For a body that is read at once.
impl HttpBody for Inlet {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        self.take(context).map_ok(Frame::data)
    }

    fn is_end_stream(&self) -> bool {
        self.frames.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.announced_bytes.map(SizeHint::with_exact).unwrap_or_default()
    }
}
