//! The HTTP client under a [bucket](super::bucket). It bounds what a server can make this process hold, and how
//! long it can keep silent. No transfer is too slow for it: one that keeps moving gets through in the end.

use std::{
    cell::Cell,
    io,
    pin::Pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use http_body::{Body, Frame};
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
        HttpResponseBody, HttpService, ReqwestConnector,
    },
};
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::MAX_ANSWER_BYTES;

const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// How far a request has been sent cannot be seen. So it gets time for its size, at a rate between these.
const MIN_BYTES_PER_S: u64 = 1 << 10;
const MAX_BYTES_PER_S: u64 = 128 << 10;

tokio::task_local!(static RECEIVED_BYTES: Cell<usize>);

/// Every use of the client must be inside this. The call's answers count together.
pub async fn bounded<T>(call: impl Future<Output = T>) -> T {
    RECEIVED_BYTES.scope(0.into(), call).await
}

#[derive(Debug, thiserror::Error)]
#[error("the answer has over {MAX_ANSWER_BYTES} bytes")]
pub struct TooLarge;

#[derive(Debug)]
pub struct Connector;

#[derive(Debug)]
struct Link {
    client: HttpClient,
    bytes_per_s: AtomicU64,
}

/// A response's body. It hides the announced length, which the library would allocate at once.
struct Answer {
    body: HttpResponseBody,
    silence: Pin<Box<Sleep>>,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client =
            ReqwestConnector::default().connect(&options.clone().with_timeout_disabled())?;
        Ok(HttpClient::new(Link { client, bytes_per_s: MAX_BYTES_PER_S.into() }))
    }
}

#[async_trait::async_trait]
impl HttpService for Link {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (bytes, rate) =
            (request.body().content_length() as u64, self.bytes_per_s.load(Relaxed));
        let (began, sending_time) = (Instant::now(), Duration::from_secs(bytes / rate));
        let response = timeout(SILENCE_TIMEOUT + sending_time, self.client.execute(request)).await;
        if response.is_err() && !sending_time.is_zero() {
            self.bytes_per_s.store(MIN_BYTES_PER_S.max(rate / 4), Relaxed);
        } else if began.elapsed() < sending_time / 8 {
            self.bytes_per_s.store(MAX_BYTES_PER_S.min(rate * 2), Relaxed);
        }
        let (response, silence) =
            (response.map_err(|_| silent())??, Box::pin(sleep(SILENCE_TIMEOUT)));
        Ok(response.map(|body| HttpResponseBody::new(Answer { body, silence })))
    }
}

fn silent() -> HttpError {
    HttpError::new(HttpErrorKind::Timeout, io::Error::other("the server does not answer"))
}

impl Body for Answer {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) else {
            ready!(self.silence.as_mut().poll(context));
            return Poll::Ready(Some(Err(silent())));
        };
        self.silence.as_mut().reset(Instant::now() + SILENCE_TIMEOUT);
        let bytes =
            frame.iter().flatten().filter_map(Frame::data_ref).map(Bytes::len).sum::<usize>();
        RECEIVED_BYTES.with(|received| received.update(|before| before + bytes));
        if RECEIVED_BYTES.with(Cell::get) > MAX_ANSWER_BYTES {
            return Poll::Ready(Some(Err(HttpError::new(HttpErrorKind::Decode, TooLarge))));
        }
        Poll::Ready(frame)
    }
}
