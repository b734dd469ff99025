//! Hands one caller's transactions to the client.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, request::Parts},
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
    relay::backlog::Backlog,
    services::http::{self, JsonRequest, Reply, Runner},
    shares::{
        budget::{LARGE_BYTES, PoolAccount, Purpose, Reservation, SMALL_BYTES},
        workers::on_helper,
    },
    watch::{Source, Watcher},
};

/// What a request takes in the client beside its own bytes, and then as a small answer.
const IN_FLIGHT_BYTES: usize = 512 + SMALL_BYTES;
/// A request with an id may be a repeat, which must not run once the id is forgotten. With the margin of
/// [`Backlog::check`], this is the wait that a node allows by default.
const MAX_WAIT_WITH_ID: Duration = Duration::from_secs(7);

/// An answer, and the room for it until it has been encoded.
pub type Held = (api::Answer, Option<Reservation>);

/// A call that has passed the [door].
#[derive(Clone)]
pub struct Caller {
    pub proxy: Arc<Proxy>,
    pub backlog: Arc<Backlog>,
    /// The epoch of the history mark that the call presents.
    pub seen: Option<Epoch>,
    /// What the check of that mark has taken of the timeout.
    pub waited: Duration,
}

impl Caller {
    /// `done` is called once, and must not block.
    pub fn submit(&self, mut request: api::Request, done: impl FnOnce(Held) + Send + 'static) {
        let (sequence, size) = (request.sequence, request.encoded_len());
        let done = move |answer, held| done((api::Answer { sequence, ..answer }, held));
        let timeout = Head::of(&request).timeout();
        let is_on_modules = matches!(
            request.operation,
            Some(
                Operation::Deploy(_)
                    | Operation::RollBack(_)
                    | Operation::Disable(_)
                    | Operation::Enable(_)
                    | Operation::ListModules(_)
            )
        );
        let max_wait = if is_on_modules {
            Some(timeout)
        } else {
            (!request.id.is_empty()).then_some(MAX_WAIT_WITH_ID)
        };
        if let Some(Err(late)) = max_wait.map(|it| self.backlog.check(it)) {
            return done(late.into_answer(), None);
        }
        let Some(held) = self.proxy.memory.reserve(Purpose::of(size), size + IN_FLIGHT_BYTES)
        else {
            return done(door::no_room().into_answer(), None);
        };
        request.timeout_ms = timeout.saturating_sub(self.waited).as_millis().max(1) as u32;
        let (memory, is_plain_read) = (self.proxy.memory.clone(), is_plain_read(&request));
        let done = move |answer| {
            let answer: api::Answer = match answer {
                Answer::Refused(why) if why.code == "client_full" => door::no_room().into_answer(),
                answer => answer.into(),
            };
            let size = answer.encoded_len();
            let room = if size <= SMALL_BYTES {
                Some(held)
            } else {
                memory.reserve(Purpose::of(size), size)
            };
            done(if room.is_some() { answer } else { dropped(is_plain_read) }, room)
        };
        if let Some(Operation::Read(read)) = &mut request.operation {
            read.min_epoch = read.min_epoch.or(self.seen.map(|it| it.0));
        }
        if is_on_modules {
            let client = self.proxy.client.clone();
            tokio::spawn(async move { done(client.change_module(request.into()).await) });
            return;
        }
        self.proxy.client.submit(request, done);
    }

    pub async fn execute_held(&self, request: api::Request) -> Held {
        let (reply, answer) = oneshot::channel();
        self.submit(request, |answer| drop(reply.send(answer)));
        answer.await.unwrap_or_else(|_| (dropped(false), None))
    }
}

fn is_plain_read(request: &api::Request) -> bool {
    matches!(request.operation, Some(Operation::Read(_))) && request.id.is_empty()
}

/// Stands in for an answer for which there is no room.
fn dropped(is_plain_read: bool) -> api::Answer {
    match is_plain_read {
        true => door::no_room().into_answer(),
        false => convert::answer(lockstep_sequencer::Answer::Unknown),
    }
}

impl<S: Sync> FromRequestParts<S> for Caller {
    type Rejection = Infallible;
    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Caller, Infallible> {
        Ok(parts.extensions.remove().expect("it has passed the door"))
    }
}

impl Runner for Caller {
    async fn execute(&self, request: api::Request) -> api::Answer {
        self.execute_held(request).await.0
    }

    async fn respond<T: JsonRequest>(self, body: Bytes) -> Response {
        // So that JSON of megabytes does not hold up the other callers.
        let decoded = match body.len() > LARGE_BYTES {
            true => on_helper(|| http::decode::<T>(body)).await,
            false => http::decode::<T>(body),
        };
        let is_plain_read = decoded.as_ref().is_ok_and(is_plain_read);
        let answer = match decoded {
            Ok(request) => self.execute_held(request).await,
            Err(refusal) => (*refusal, None),
        };
        match answer {
            (answer, Some(held)) if answer.encoded_len() > LARGE_BYTES => {
                let reply = http::large_reply(answer, held, self.proxy.memory.clone()).await;
                reply.unwrap_or_else(|| Reply::from(&dropped(is_plain_read)).into_response())
            }
            (answer, _) => Reply::from(&answer).into_response(),
        }
    }
}

/// The client's hub follows failovers and moves, so a watch outlasts any node.
impl Watcher for Caller {
    fn account(&self) -> &Arc<PoolAccount> {
        &self.proxy.memory
    }

    fn source(&mut self, _: &HeaderMap) -> Source {
        Source::Relayed(self.proxy.watch_hub.watches())
    }

    fn check(&self) -> Result<(), Denial> {
        let stopping = || Denial { message: "the proxy is stopping".into(), ..Denial::waiting("") };
        if *self.proxy.is_stopping.borrow() { Err(stopping()) } else { Ok(()) }
    }

    fn is_in_touch(&self) -> bool {
        true
    }
}
