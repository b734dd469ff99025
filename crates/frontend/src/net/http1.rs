//! Serves HTTP/1 on one connection, with hyper.

use std::{
    convert::Infallible,
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use axum::{body::Body, http::Request, response::Response};
use futures::FutureExt;
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::net::{connection::HEADER_BYTES, socket::Flow};

/// Once `closing` is ready it ends with the open call.
pub async fn serve<Call: Future<Output = Response>>(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    flow: &Flow,
    header_time: Duration,
    closing: impl Future<Output = ()>,
    start: impl Fn(Request<Body>) -> Call,
) -> Result<(), hyper::Error> {
    let requests = AtomicU64::new(0);
    let service = service_fn(|mut request: Request<Incoming>| {
        flow.mark_fragment(&mut request, requests.fetch_add(1, Relaxed));
        start(request.map(Body::new)).map(Ok::<_, Infallible>)
    });
    let mut serving = pin!(
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(header_time)
            .max_buf_size(HEADER_BYTES)
            // A client may end its side after its request, and still wait for the answer.
            .half_close(true)
            .serve_connection(TokioIo::new(socket), service)
    );
    tokio::select! {
        biased;
        result = &mut serving => return result,
        () = closing => serving.as_mut().graceful_shutdown(),
    }
    serving.await
}
