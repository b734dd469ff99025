//! The HTTP client under a [bucket](super::bucket). It bounds what a server can make this process hold.

use std::{
    cell::Cell,
    io,
    pin::Pin,
    task::{Context, Poll, ready},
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

use super::MAX_ANSWER_BYTES;

tokio::task_local!(static RECEIVED_BYTES: Cell<usize>);

/// Every use of the client must be inside this. The call's answers count together, since a listing may never end.
pub async fn bounded<T>(call: impl Future<Output = T>) -> T {
    RECEIVED_BYTES.scope(0.into(), call).await
}

#[derive(Debug)]
pub struct Connector;

#[derive(Debug)]
struct Link {
    client: HttpClient,
}

/// A response's body. It hides the announced length, which the library would allocate at once.
struct Answer {
    body: HttpResponseBody,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(Link { client }))
    }
}

#[async_trait::async_trait]
impl HttpService for Link {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.client.execute(request).await?;
        Ok(response.map(|body| HttpResponseBody::new(Answer { body })))
    }
}

impl Body for Answer {
    type Data = Bytes;
    type Error = HttpError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, HttpError>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        let bytes =
            frame.iter().flatten().filter_map(Frame::data_ref).map(Bytes::len).sum::<usize>();
        RECEIVED_BYTES.with(|received| received.update(|before| before + bytes));
        if RECEIVED_BYTES.with(Cell::get) > MAX_ANSWER_BYTES {
            let error = io::Error::other(format!("the answer has over {MAX_ANSWER_BYTES} bytes"));
            return Poll::Ready(Some(Err(HttpError::new(HttpErrorKind::Decode, error))));
        }
        Poll::Ready(frame)
    }
}
