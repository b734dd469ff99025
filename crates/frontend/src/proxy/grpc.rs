//! The gRPC calls that the proxy answers itself.

use std::{
    sync::Arc,
    task::{Context, Poll, ready},
};

use axum::{
    Router,
    body::{Body, BodyDataStream},
    extract::State,
    http::request::Parts,
    response::Response,
    routing::post,
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture, stream};
use lockstep_api::{self as api, lockstep_server::SERVICE_NAME};
use prost::Message;
use tokio::sync::mpsc;
use tonic::Status;

use super::{
    Proxy,
    caller::{Caller, Held},
    door,
};
use crate::{
    codec::wire,
    net::framing::{self, Messages},
    relay::backlog::Watched,
    services::pipeline::{MESSAGE_BYTES, WINDOW_REQUESTS},
    shares::budget::LARGE_BYTES,
};

type Shared = State<Arc<Proxy>>;

/// Requests taken at once, after which other callers get their turn.
const TURN_REQUESTS: usize = 1024;

pub fn routes() -> Router<Arc<Proxy>> {
    Router::new()
        .route(&format!("/{SERVICE_NAME}/Execute"), post(execute))
        .route(&format!("/{SERVICE_NAME}/Pipeline"), post(pipeline))
        .route(&format!("/{SERVICE_NAME}/Describe"), post(describe))
}

fn reply(proxy: &Proxy, message: &impl Message) -> Response {
    framing::respond(stream::iter([Ok(framing::encode(message, &proxy.memory))]))
}

async fn describe(State(proxy): Shared, call: Parts, body: Body) -> Response {
    match Messages::single(body.into_data_stream(), proxy.memory.clone()).await {
        Ok(_) => reply(&proxy, &door::describe(&proxy, &call)),
        Err(unreceived) => Status::from(unreceived).into_http(),
    }
}

async fn execute(State(proxy): Shared, caller: Caller, body: Body) -> Response {
    let request = match Messages::single(body.into_data_stream(), proxy.memory.clone()).await {
        Ok(encoded) => wire::request(encoded),
        Err(unreceived) => return Status::from(unreceived).into_http(),
    };
    let (answer, _held) = match request {
        Ok(request) => caller.execute_held(request).await,
        Err(refusal) => (*refusal, None),
    };
    let (log_time_ms, history) =
        (proxy.client.log_time_ms().unwrap_or(0), proxy.client.history_mark());
    reply(&proxy, &api::Answer { log_time_ms, history, ..answer })
}

async fn pipeline(State(proxy): Shared, caller: Caller, body: Body) -> Response {
    let (reports, answers) = mpsc::unbounded_channel();
    let mut pipeline = Pipeline {
        input: Some(Messages::of_pipeline(
            Watched::new(body.into_data_stream(), caller.backlog.clone()),
            proxy.memory.clone(),
            LARGE_BYTES,
        )),
        stopped: proxy.stopped().boxed(),
        caller,
        undecoded: Bytes::new(),
        failure: None,
        reports,
        answers,
        in_flight: 0,
    };
    framing::respond(stream::poll_fn(move |context| pipeline.poll_answers(context)))
}

/// It runs when its connection has room for answers, so a caller that does not read them stops being read.
struct Pipeline {
    caller: Caller,
    /// Until the caller has finished sending.
    input: Option<Messages<Watched<BodyDataStream>>>,
    stopped: BoxFuture<'static, ()>,
    /// The rest of the `Requests` message in hand.
    undecoded: Bytes,
    /// What ended the input. It ends the stream once everything before it is answered.
    failure: Option<Status>,
    reports: mpsc::UnboundedSender<Held>,
    answers: mpsc::UnboundedReceiver<Held>,
    in_flight: usize,
}

impl Pipeline {
    fn take_requests(&mut self, context: &mut Context) {
        if self.input.is_some() && self.stopped.poll_unpin(context).is_ready() {
            (self.input, self.failure) = (None, Some(Status::unavailable("the proxy is stopping")));
        }
        for _ in 0..TURN_REQUESTS {
            // Refusals reserve nothing, so only a few may wait.
            let has_room = self.in_flight < WINDOW_REQUESTS && self.answers.len() < TURN_REQUESTS;
            let Some(input) = self.input.as_mut().filter(|_| has_room) else {
                return;
            };
            match wire::poll_request(input, &mut self.undecoded, context) {
                Poll::Pending => return,
                Poll::Ready(Ok(Some(encoded))) => {
                    self.in_flight += 1;
                    let reports = self.reports.clone();
                    let report = move |answer| drop(reports.send(answer));
                    match wire::request(encoded) {
                        Ok(request) => self.caller.submit(request, report),
                        Err(refusal) => report((*refusal, None)),
                    }
                }
                Poll::Ready(end) => (self.input, self.failure) = (None, end.err()),
            }
        }
        context.waker().wake_by_ref();
    }

    fn poll_answers(&mut self, context: &mut Context) -> Poll<Option<Result<Bytes, Status>>> {
        self.take_requests(context);
        if self.input.is_none() && self.in_flight == 0 {
            return Poll::Ready(self.failure.take().map(Err));
        }
        let mut next = ready!(self.answers.poll_recv(context));
        let Proxy { client, memory, .. } = &*self.caller.proxy;
        let (log_time_ms, mut answers, mut bytes) =
            (client.log_time_ms().unwrap_or(0), Vec::new(), 0);
        while let Some((answer, _held)) = next {
            bytes += answer.encoded_len();
            answers.push(api::Answer { log_time_ms, ..answer });
            next = (bytes < MESSAGE_BYTES).then(|| self.answers.try_recv().ok()).flatten();
        }
        self.in_flight -= answers.len();
        let message = api::Answers { answers, history: client.history_mark() };
        Poll::Ready(Some(Ok(framing::encode(&message, memory))))
    }
}
