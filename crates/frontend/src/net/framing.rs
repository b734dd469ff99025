//! gRPC's framing: each message follows a byte for compression and four bytes of length, and a
//! response ends with its status in trailers.
//!
//! Tonic's own framing allocates whatever length a client announces, and keeps a stream's buffers at
//! the size of its largest message. Neither can be held to a budget. Here each message has a buffer
//! and a reservation of its own, which end with the message.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::{Body, HttpBody},
    http::{HeaderMap, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
};
use bytes::{Buf, BufMut, Bytes};
use futures::{FutureExt, Stream, StreamExt};
use http_body::Frame;
use lockstep_api::MAX_MESSAGE_BYTES;
use prost::Message;
use tokio::time::{Instant, Sleep, sleep};
use tonic::Status;

use crate::{
    access::guard::Denial,
    codec::wire,
    net::body::{self, Buffer},
    shares::budget::{self, PoolAccount},
};

pub const HEADER_BYTES: usize = 5;
/// How long a pipeline waits for room for a large message. Its earlier requests soon make some.
const ROOM_TIMEOUT: Duration = Duration::from_secs(5);
const ROOM_POLL_INTERVAL: Duration = Duration::from_millis(5);

pub enum Unreceived {
    /// With the request's `sequence`, which normally comes first in a message.
    NoRoom(u64),
    Failed(Status),
}

impl From<Unreceived> for Status {
    fn from(unreceived: Unreceived) -> Status {
        match unreceived {
            Unreceived::NoRoom(_) => Denial::no_room().into(),
            Unreceived::Failed(status) => status,
        }
    }
}

/// The messages of a request, still encoded.
pub struct Messages<Chunks> {
    chunks: Chunks,
    account: Arc<PoolAccount>,
    /// A pipeline has reserved room for one message of up to `prepaid_bytes`, and may wait for more.
    is_pipeline: bool,
    prepaid_bytes: usize,
    /// What has been read and not yet put in `header` or `buffer`.
    chunk: Bytes,
    header: Vec<u8>,
    buffer: Option<Buffer>,
    /// While there is no room: when to give up, and when to look again.
    waiting: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl<Chunks: Stream<Item = Result<Bytes, axum::Error>> + Unpin> Messages<Chunks> {
    pub fn of_pipeline(chunks: Chunks, account: Arc<PoolAccount>, prepaid_bytes: usize) -> Self {
        let (chunk, header) = Default::default();
        Messages {
            chunks,
            account,
            is_pipeline: true,
            prepaid_bytes,
            chunk,
            header,
            buffer: None,
            waiting: None,
        }
    }

    /// The message of a unary call, which fails if more follows.
    pub async fn single(chunks: Chunks, account: Arc<PoolAccount>) -> Result<Bytes, Unreceived> {
        let mut messages =
            Messages { is_pipeline: false, ..Messages::of_pipeline(chunks, account, 0) };
        let missing = || Err(Unreceived::Failed(Status::internal("the call has no message")));
        let message = messages.next().await.unwrap_or_else(missing);
        if matches!(message, Err(Unreceived::Failed(_))) {
            return message;
        }
        let mut has_more = !messages.chunk.is_empty();
        drop(messages.chunk);
        let rest = messages
            .chunks
            .inspect(|chunk| has_more |= chunk.as_ref().is_ok_and(|it| !it.is_empty()));
        body::discard(rest).await;
        if has_more && message.is_ok() {
            let advice = "this call takes one message: send several requests on a pipeline";
            return Err(Unreceived::Failed(Status::invalid_argument(advice)));
        }
        message
    }

    /// The announced length, once the whole header has been read.
    fn length(&mut self) -> Result<Option<usize>, Status> {
        let taken = (HEADER_BYTES - self.header.len()).min(self.chunk.len());
        self.header.extend_from_slice(&self.chunk[..taken]);
        self.chunk.advance(taken);
        let [compressed, a, b, c, d] = self.header[..] else { return Ok(None) };
        match u32::from_be_bytes([a, b, c, d]) as usize {
            _ if compressed != 0 => Err(Status::unimplemented("send messages uncompressed")),
            length if length > MAX_MESSAGE_BYTES => Err(Status::out_of_range(format!(
                "a message can have at most {MAX_MESSAGE_BYTES} bytes, and this one has {length}"
            ))),
            length => Ok(Some(length)),
        }
    }

    fn poll_room(&mut self, context: &mut Context, length: usize) -> Poll<Option<Buffer>> {
        if self.is_pipeline && length <= self.prepaid_bytes {
            return Poll::Ready(Some(Buffer::prepaid(length)));
        }
        loop {
            if let Some((_, pause)) = &mut self.waiting {
                ready!(pause.poll_unpin(context));
            }
            let deadline = self.waiting.take().map_or(Instant::now() + ROOM_TIMEOUT, |it| it.0);
            let buffer = Buffer::reserve(&self.account, length);
            if buffer.is_some() || !self.is_pipeline || Instant::now() >= deadline {
                return Poll::Ready(buffer);
            }
            self.waiting = Some((deadline, Box::pin(sleep(ROOM_POLL_INTERVAL))));
        }
    }

    /// Moves bytes from `chunk` to the message. `None` means that the message needs more.
    fn poll_message(&mut self, context: &mut Context) -> Poll<Result<Option<Bytes>, Unreceived>> {
        let Some(length) = self.length().map_err(Unreceived::Failed)? else {
            return Poll::Ready(Ok(None));
        };
        // A slice keeps HTTP/2's whole read buffer alive, which only a pipeline has reserved for.
        if self.buffer.is_none() && self.chunk.len() >= length && (self.is_pipeline || length == 0)
        {
            self.header.clear();
            return Poll::Ready(Ok(Some(self.chunk.split_to(length))));
        }
        if self.chunk.is_empty() {
            return Poll::Ready(Ok(None));
        }
        let mut buffer = match self.buffer.take() {
            Some(buffer) => buffer,
            None => ready!(self.poll_room(context, length))
                .ok_or_else(|| Unreceived::NoRoom(wire::sequence_of(self.chunk.clone())))?,
        };
        let taken = (length - buffer.bytes.len()).min(self.chunk.len());
        buffer.bytes.extend_from_slice(&self.chunk.split_to(taken));
        if buffer.bytes.len() < length {
            self.buffer = Some(buffer);
            return Poll::Ready(Ok(None));
        }
        self.header.clear();
        Poll::Ready(Ok(Some(buffer.finish())))
    }
}

impl<Chunks: Stream<Item = Result<Bytes, axum::Error>> + Unpin> Stream for Messages<Chunks> {
    type Item = Result<Bytes, Unreceived>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let failure = loop {
            if let Some(result) = ready!(self.poll_message(context)).transpose() {
                return Poll::Ready(Some(result));
            }
            match ready!(self.chunks.poll_next_unpin(context)) {
                Some(Ok(chunk)) => self.chunk = chunk,
                Some(Err(error)) => break Status::from_error(error.into_inner()),
                None if self.header.is_empty() => return Poll::Ready(None),
                None => break Status::internal("the call ended in the middle of a message"),
            }
        };
        Poll::Ready(Some(Err(Unreceived::Failed(failure))))
    }
}

/// Frames a message, and charges for the frame until the socket has taken it.
pub fn encode(message: &impl Message, account: &Arc<PoolAccount>) -> Bytes {
    let frame = frame(message);
    let reservation = account.charge(frame.len());
    budget::attach(frame, reservation)
}

/// Ends a stream whose requests may have run. So it lacks the advice that marks a refusal at the door.
pub fn out_of_room() -> Status {
    Status::resource_exhausted(Denial::no_room().message)
}

pub fn frame(message: &impl Message) -> Vec<u8> {
    let length = message.encoded_len();
    let mut frame = Vec::with_capacity(HEADER_BYTES + length);
    frame.put_u8(0);
    frame.put_u32(length.try_into().expect("an answer is far below 4 GiB"));
    message.encode_raw(&mut frame);
    frame
}

/// A response that sends `frames`, and then the first error among them or else success.
pub fn respond(
    frames: impl Stream<Item = Result<Bytes, Status>> + Unpin + Send + 'static,
) -> Response {
    ([(CONTENT_TYPE, "application/grpc")], Body::new(Frames(Some(frames)))).into_response()
}

/// Empty once the trailers have been sent.
struct Frames<Source>(Option<Source>);

impl<Source: Stream<Item = Result<Bytes, Status>> + Unpin> HttpBody for Frames<Source> {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let Some(source) = &mut self.0 else { return Poll::Ready(None) };
        let status = match ready!(source.poll_next_unpin(context)) {
            Some(Ok(frame)) => return Poll::Ready(Some(Ok(Frame::data(frame)))),
            Some(Err(status)) => status,
            None => Status::ok(""),
        };
        self.0 = None;
        let mut trailers = HeaderMap::new();
        Poll::Ready(Some(status.add_header(&mut trailers).map(|()| Frame::trailers(trailers))))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_none()
    }
}

#[cfg(test)]
mod tests {
    use futures::{executor::block_on, stream};
    use proptest::{collection::vec, prelude::*};

    use super::{budget::Pool, *};

    proptest! {
        #[test]
        fn messages_survive_any_cutting(texts in vec(".{0,40}", 0..6), piece in 1..100usize) {
            let account = Pool::new(1 << 20).open_account();
            let wire: Vec<u8> = texts.iter().flat_map(|text| encode(text, &account)).collect();
            let chunks = stream::iter(wire.chunks(piece).map(|it| Ok(Bytes::copy_from_slice(it))));
            let messages = Messages::of_pipeline(chunks, account.clone(), 50);
            let decode = |it: Result<Bytes, _>| String::decode(it.ok().unwrap()).unwrap();
            prop_assert_eq!(block_on(messages.map(decode).collect::<Vec<_>>()), texts);
            prop_assert_eq!(account.held(), 0);
        }
    }
}
