//! Receiving request bodies within the memory budget, and holding responses until they are sent.
//!
//! No byte of a body is kept without a reservation. A body that announces its length reserves all
//! of it at once, so that several large bodies cannot each take a part of the room and all fail. The
//! reservation is twice the length, because the decoded request exists beside the body for a while.
//! A body that is refused is read and discarded, so that its sender can finish and see the refusal.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    body::{Body, HttpBody},
    http::StatusCode,
};
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use http_body::{Frame, SizeHint};
use http_body_util::{BodyExt, StreamBody};
use lockstep_api::MAX_MESSAGE_BYTES;

use crate::{
    access::guard::Denial,
    codec::quoting,
    shares::budget::{self, PoolAccount, Purpose, Reservation},
};

/// Room for an HTTP body or a gRPC message that is arriving.
pub struct Buffer {
    pub bytes: Vec<u8>,
    reservation: Option<Reservation>,
}

impl Buffer {
    pub fn reserve(account: &Arc<PoolAccount>, capacity: usize) -> Option<Buffer> {
        let reservation = Some(account.reserve(Purpose::of(capacity), 2 * capacity)?);
        Some(Buffer { bytes: Vec::with_capacity(capacity), reservation })
    }

    /// For a caller whose own reservation covers the buffer.
    pub fn prepaid(capacity: usize) -> Buffer {
        Buffer { bytes: Vec::with_capacity(capacity), reservation: None }
    }

    fn grow(&mut self, account: &Arc<PoolAccount>, capacity: usize) -> Option<()> {
        let more =
            account.reserve(Purpose::of(capacity), 2 * (capacity - self.bytes.capacity()))?;
        drop(more);
        self.reservation = Some(account.charge(2 * capacity));
        self.bytes.reserve_exact(capacity - self.bytes.len());
        Some(())
    }

    pub fn finish(self) -> Bytes {
        budget::attach(self.bytes, self.reservation)
    }
}

/// Why a body was not received.
pub enum Unreceived {
    NoRoom,
    TooLarge,
    Broken(axum::Error),
}

impl From<Unreceived> for Denial {
    fn from(unreceived: Unreceived) -> Denial {
        match unreceived {
            Unreceived::NoRoom => Denial::no_room(),
            Unreceived::TooLarge => Denial::invalid(
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("the body is too large: send at most {MAX_MESSAGE_BYTES} bytes"),
            ),
            Unreceived::Broken(error) => {
                Denial::invalid(StatusCode::BAD_REQUEST, error.to_string())
            }
        }
    }
}

/// Reads a whole body. After a failure, the rest is left in `body`.
pub async fn receive(body: &mut Chunks, account: &Arc<PoolAccount>) -> Result<Bytes, Unreceived> {
    if body.announced_bytes > MAX_MESSAGE_BYTES {
        return Err(Unreceived::TooLarge);
    }
    let mut buffer = Buffer::reserve(account, body.announced_bytes).ok_or(Unreceived::NoRoom)?;
    while let Some(chunk) = body.stream.next().await.transpose().map_err(Unreceived::Broken)? {
        let length = buffer.bytes.len() + chunk.len();
        if length > MAX_MESSAGE_BYTES {
            return Err(Unreceived::TooLarge);
        }
        if length > buffer.bytes.capacity() {
            buffer.grow(account, length.next_power_of_two()).ok_or(Unreceived::NoRoom)?;
        }
        buffer.bytes.extend_from_slice(&chunk);
    }
    Ok(buffer.finish())
}

/// Takes in the whole of another node's response, with its trailers. One that lay unread would hold up every other on the
/// connection to that node, and one that broke off would already have been called a success.
pub async fn receive_response(
    mut body: tonic::body::Body,
    account: &Arc<PoolAccount>,
) -> Result<Body, Unreceived> {
    if body.is_end_stream() {
        return Ok(Body::empty());
    }
    let (mut frames, mut length) = (Vec::<Result<_, axum::Error>>::new(), 0);
    while let Some(frame) = body.frame().await {
        let frame = frame.map_err(|status| Unreceived::Broken(axum::Error::new(status)))?;
        frames.push(Ok(match frame.into_data() {
            Ok(data) => {
                length += data.len();
                let room = account.reserve(Purpose::of(length), data.len());
                Frame::data(budget::attach(data.to_vec(), room.ok_or(Unreceived::NoRoom)?))
            }
            Err(trailers) => trailers,
        }));
    }
    Ok(Body::new(StreamBody::new(stream::iter(frames))))
}

/// A body that fails if it has not all arrived in time.
pub struct Chunks {
    announced_bytes: usize,
    pub stream: stream::BoxStream<'static, Result<Bytes, axum::Error>>,
}

impl Chunks {
    pub fn within(time: Duration, body: Body) -> Chunks {
        let announced_bytes = body.size_hint().lower() as usize;
        let (mut data, mut late) = (body.into_data_stream(), Box::pin(tokio::time::sleep(time)));
        let stream = stream::poll_fn(move |context| match data.poll_next_unpin(context) {
            Poll::Pending => late.poll_unpin(context).map(|()| {
                Some(Err(axum::Error::new(format!("the body did not arrive within {time:?}"))))
            }),
            ready => ready,
        });
        Chunks { announced_bytes, stream: stream.boxed() }
    }
}

pub async fn discard(mut chunks: impl Stream<Item = Result<Bytes, axum::Error>> + Unpin) {
    while let Some(Ok(_)) = chunks.next().await {}
}

/// Returns a body that keeps `held` until the socket has taken the body's last byte. Trailers may
/// wait for longer, so the error in them is shortened.
pub fn holding(body: Body, held: Arc<impl Send + Sync + 'static>) -> Body {
    Body::new(Holding { body, held })
}

struct Holding<Held> {
    body: Body,
    held: Arc<Held>,
}

impl<Held: Send + Sync + 'static> HttpBody for Holding<Held> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let poll = Pin::new(&mut self.body).poll_frame(context);
        poll.map_ok(|mut frame| {
            frame.trailers_mut().map(quoting::shorten_status);
            frame.map_data(|data| budget::attach(data, self.held.clone()))
        })
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
