//! Serves HTTP/2 on one connection, with the h2 library.
//!
//! Hyper, which serves HTTP/1, opens a stream's window as soon as a frame has been taken. An
//! [inlet](crate::net::inlet) must take frames early and still hold the client back.

use std::{future::poll_fn, pin::Pin, task::Poll, time::SystemTime};

use axum::{
    body::{Body, HttpBody},
    http::{HeaderValue, Request, header},
    response::Response,
};
use bytes::Bytes;
use h2::{Reason, SendStream, server::SendResponse};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::net::{connection::HEADER_BYTES, inlet::Inlet, socket::Flow};

pub const STREAMS_PER_CONNECTION: usize = 4096;
pub const STREAM_WINDOW_BYTES: usize = 256 << 10;
/// Several streams' worth, so that one stalled stream leaves room for the others.
const CONNECTION_WINDOW_BYTES: usize = 8 * STREAM_WINDOW_BYTES;
/// With this much of a stream's response unsent, no more of the response is made.
pub const SEND_BUFFER_BYTES: usize = 64 << 10;

/// Once `closing` is ready it takes no further calls, and ends with the last of the open ones.
pub async fn serve(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    flow: &Flow,
    closing: impl Future<Output = ()>,
    start: impl Fn(Request<Inlet>, SendResponse<Bytes>),
) -> Result<(), h2::Error> {
    let mut link = h2::server::Builder::new()
        .max_header_list_size(HEADER_BYTES as u32)
        .max_concurrent_streams(STREAMS_PER_CONNECTION as u32)
        // After a pause of this node, one read may find many calls together with their cancellations.
        .max_pending_accept_reset_streams(STREAMS_PER_CONNECTION)
        .max_send_buffer_size(SEND_BUFFER_BYTES)
        .initial_window_size(STREAM_WINDOW_BYTES as u32)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES as u32)
        .handshake(socket)
        .await?;
    let (mut closing, mut is_closing) = (std::pin::pin!(closing), false);
    loop {
        let next = poll_fn(|context| {
            if !is_closing && closing.as_mut().poll(context).is_ready() {
                is_closing = true;
                link.graceful_shutdown();
            }
            link.poll_accept(context)
        });
        let Some((mut request, reply)) = next.await.transpose()? else { return Ok(()) };
        flow.mark_fragment(&mut request, reply.stream_id().as_u32().into());
        let length = request.headers().get(header::CONTENT_LENGTH);
        let length = length.and_then(|length| length.to_str().ok()?.parse().ok());
        start(request.map(|frames| Inlet::new(frames, length)), reply);
    }
}

/// Ends as soon as the client cancels the call. An error needs no handling: the stream is over.
pub async fn respond(
    response: impl Future<Output = Response>,
    mut reply: SendResponse<Bytes>,
) -> Result<(), h2::Error> {
    let (mut head, body) = tokio::select! {
        biased;
        response = response => response.into_parts(),
        reason = poll_fn(|context| reply.poll_reset(context)) => return Err(reason?.into()),
    };
    // That leaves out gRPC, which needs neither header.
    if let Some(length) = body.size_hint().exact().filter(|&length| length > 0) {
        let date = HeaderValue::try_from(httpdate::fmt_http_date(SystemTime::now()));
        head.headers.insert(header::DATE, date.expect("a date is plain text"));
        head.headers.insert(header::CONTENT_LENGTH, length.into());
    }
    let is_empty = body.is_end_stream();
    let stream = reply.send_response(Response::from_parts(head, ()), is_empty)?;
    if is_empty { Ok(()) } else { send(body, stream).await }
}

async fn send(mut body: Body, mut stream: SendStream<Bytes>) -> Result<(), h2::Error> {
    loop {
        let next = poll_fn(|context| match stream.poll_reset(context) {
            Poll::Ready(reason) => Poll::Ready(Err(reason.map_or_else(|error| error, Into::into))),
            Poll::Pending => Pin::new(&mut body).poll_frame(context).map(Ok),
        });
        let data = match next.await?.map(|frame| frame.map(http_body::Frame::into_data)) {
            Some(Ok(Ok(data))) => data,
            Some(Ok(Err(trailers))) => {
                return stream.send_trailers(trailers.into_trailers().unwrap_or_default());
            }
            Some(Err(_)) => {
                stream.send_reset(Reason::INTERNAL_ERROR);
                return Ok(());
            }
            None => return stream.send_data(Bytes::new(), true),
        };
        // One byte shows that the client reads. A larger claim would keep other streams waiting.
        stream.reserve_capacity(1);
        while stream.capacity() == 0 {
            poll_fn(|context| stream.poll_capacity(context)).await.ok_or(Reason::CANCEL)??;
        }
        let is_last = body.is_end_stream();
        stream.send_data(data, is_last)?;
        if is_last {
            return Ok(());
        }
    }
}
