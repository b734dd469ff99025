//! Hands one caller's transactions to the client.

use std::{convert::Infallible, sync::Arc};

use axum::{
    extract::{FromRequestParts, Request, State},
    http::{HeaderMap, request::Parts},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use lockstep_api::{self as api, request::Operation};
use lockstep_client::Answer;
use lockstep_model::Epoch;
use prost::Message;
use tokio::sync::oneshot;

use super::{Proxy, door};
use crate::{
    access::guard::Denial,
    codec::convert::{self, Head},
    relay::history,
    services::http::{self, JsonRequest, Reply, Runner},
    shares::{
        budget::{LARGE_BYTES, PoolAccount, Purpose},
        workers::on_helper,
    },
    watch::{Source, Watcher},
};

#[derive(Clone)]
pub struct Caller {
    pub proxy: Arc<Proxy>,
    /// The epoch of the history mark that the call presents.
    seen: Option<Epoch>,
}

impl Caller {
    /// Fails if the call presents a mark that the cluster's history does not have.
    pub async fn checked(proxy: Arc<Proxy>, headers: &HeaderMap) -> Result<Caller, Denial> {
        let mark = history::presented(headers)?;
        if let Some(mark) = mark {
            proxy.client.check_mark(&mark.to_string()).await.map_err(door::denial)?;
        }
        Ok(Caller { proxy, seen: mark.map(|it| it.epoch) })
    }

    /// `done` is called once, and must not block.
    pub fn submit(
        &self,
        mut request: api::Request,
        done: impl FnOnce(api::Answer) + Send + 'static,
    ) {
        let (sequence, size) = (request.sequence, request.encoded_len());
        let done = move |answer| done(api::Answer { sequence, ..answer });
        let Some(held) = self.proxy.memory.reserve(Purpose::of(size), size) else {
            return done(no_room());
        };
        request.timeout_ms = Head::of(&request).timeout().as_millis() as u32;
        let done = move |answer| {
            drop(held);
            done(match answer {
                Answer::Refused(why) if why.code == "client_full" => no_room(),
                answer => answer.into(),
            })
        };
        match &mut request.operation {
            Some(Operation::Read(read)) => {
                read.min_epoch = read.min_epoch.or(self.seen.map(|it| it.0));
            }
            Some(
                Operation::Deploy(_)
                | Operation::RollBack(_)
                | Operation::Disable(_)
                | Operation::Enable(_)
                | Operation::ListModules(_),
            ) => {
                let client = self.proxy.client.clone();
                tokio::spawn(async move { done(client.change_module(request.into()).await) });
                return;
            }
            _ => {}
        }
        self.proxy.client.submit(request, done);
    }
}

fn no_room() -> api::Answer {
    let message = "the proxy has too much in flight: try again later".into();
    Denial { message, ..Denial::no_room() }.into_answer()
}

pub async fn follow_history(
    State(proxy): State<Arc<Proxy>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Denial> {
    let caller = Caller::checked(proxy.clone(), request.headers()).await?;
    request.extensions_mut().insert(caller);
    let mut response = next.run(request).await;
    let (headers, mark) = (response.headers_mut(), proxy.client.history_mark());
    headers.insert(http::LOG_TIME_HEADER, proxy.client.log_time_ms().unwrap_or(0).into());
    if !mark.is_empty() {
        headers.insert(api::HISTORY_HEADER, mark.try_into().expect("a mark is plain text"));
    }
    Ok(response)
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Infallible;
    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Caller, Infallible> {
        Ok(parts.extensions.remove().expect("its mark has been checked"))
    }
}

impl Runner for Caller {
    async fn execute(&self, request: api::Request) -> api::Answer {
        let (reply, answer) = oneshot::channel();
        self.submit(request, |answer| drop(reply.send(answer)));
        answer.await.unwrap_or_else(|_| convert::answer(lockstep_sequencer::Answer::Unknown))
    }

    async fn respond<T: JsonRequest>(self, body: Bytes) -> Response {
        let answer = match apart_if_large(body.len(), || http::decode::<T>(body)).await {
            Ok(request) => self.execute(request).await,
            Err(refusal) => *refusal,
        };
        apart_if_large(answer.encoded_len(), move || Reply::from(&answer).into_response()).await
    }
}

/// The client's hub follows failovers and moves, so a watch outlasts any node.
impl Watcher for State<Arc<Proxy>> {
    fn account(&self) -> &Arc<PoolAccount> {
        &self.memory
    }

    fn source(&self, _: &HeaderMap) -> Source {
        Source::Relayed(self.client.watches())
    }

    fn check(&self) -> Result<(), Denial> {
        let stopping = || Denial { message: "the proxy is stopping".into(), ..Denial::waiting("") };
        if *self.is_stopping.borrow() { Err(stopping()) } else { Ok(()) }
    }

    fn is_in_touch(&self) -> bool {
        true
    }
}

/// So that JSON of megabytes does not hold up the other callers.
async fn apart_if_large<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes > LARGE_BYTES { on_helper(work).await } else { work() }
}
