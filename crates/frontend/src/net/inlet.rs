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

use axum::{
    body::{Body, HttpBody},
    http::Request,
};
use bytes::Bytes;
use futures::stream;
use h2::RecvStream;
use http_body::{Frame, SizeHint};

use crate::{
    net::http2::STREAM_WINDOW_BYTES,
    shares::budget::{PoolAccount, Purpose, Reservation},
};

/// gRPC takes it for `RESOURCE_EXHAUSTED`.
const NO_ROOM: h2::Reason = h2::Reason::ENHANCE_YOUR_CALM;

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
    /// If the call has not reserved for a whole window: who pays, and for how much now.
    meter: Option<(Arc<PoolAccount>, Reservation)>,
}

/// An extension of a request whose body is among its connection's [`Inlets`].
#[derive(Clone)]
pub struct InletHandle(Weak<Mutex<Inlet>>);

impl InletHandle {
    /// Has the stream pay for the bytes that it holds, and fail if there is no room for them.
    pub fn meter(&self, account: &Arc<PoolAccount>) {
        if let Some(inlet) = self.0.upgrade() {
            inlet.lock().unwrap().meter = Some((account.clone(), account.charge(0)));
        }
    }
}

impl Inlets {
    pub fn open(&self, request: Request<Inlet>) -> Request<Body> {
        let (mut head, inlet) = request.into_parts();
        let inlet = Arc::new(Mutex::new(inlet));
        head.extensions.insert(InletHandle(Arc::downgrade(&inlet)));
        self.0.lock().unwrap().push(Arc::downgrade(&inlet));
        let body = Body::from_stream(stream::poll_fn(move |context| {
            let mut inlet = inlet.lock().unwrap();
            inlet.reader.clone_from(context.waker());
            inlet.take(context)
        }));
        Request::from_parts(head, body)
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
        Inlet {
            frames,
            announced_bytes,
            gathered,
            failure: None,
            lent_bytes: 0,
            reader,
            meter: None,
        }
    }

    fn take(&mut self, context: &mut Context) -> Poll<Option<Result<Bytes, h2::Error>>> {
        if self.lent_bytes > 0 {
            self.frames.flow_control().release_capacity(mem::take(&mut self.lent_bytes))?;
        }
        if self.meter.is_some() {
            // A frame would keep its whole read buffer alive, so only copies are lent.
            self.gather();
            _ = self.pay_for(self.gathered.capacity());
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
        let reader = self.reader.clone();
        // An error would come again and again.
        while self.failure.as_ref().is_none_or(|it| it.reason() == Some(NO_ROOM) && !it.is_remote())
            && let Poll::Ready(Some(next)) =
                self.frames.poll_data(&mut Context::from_waker(&reader))
        {
            match next {
                // The stream has lost bytes for want of room, so the rest is of no use.
                Ok(_) if self.failure.is_some() => {}
                Ok(frame) => {
                    let (held, needed) = (self.gathered.len(), self.gathered.len() + frame.len());
                    let window = STREAM_WINDOW_BYTES.saturating_sub(self.lent_bytes).max(needed);
                    let capacity = needed.next_power_of_two().min(window);
                    if self.pay_for(self.lent_bytes + capacity) {
                        self.gathered.reserve_exact(capacity - held);
                        self.gathered.extend_from_slice(&frame);
                    } else {
                        self.failure = Some(NO_ROOM.into());
                    }
                }
                Err(failure) => return self.failure = Some(failure),
            }
        }
    }

    /// Makes the meter's reservation this large. Returns false if there is no room for that.
    fn pay_for(&mut self, bytes: usize) -> bool {
        let Some((account, paid)) = &mut self.meter else { return true };
        let more = bytes.saturating_sub(paid.amount());
        let has_room = more == 0 || account.room(Purpose::Refusal).is_some_and(|it| it >= more);
        if has_room {
            paid.resize(bytes);
        }
        has_room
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
