//! A stream of requests in, a stream of answers out, in any order.
//!
//! It has no task and no channel of its own: it runs when the connection has room for answers. So a
//! client that does not read stops being read, and holds up nobody else. Requests are also left
//! unread while a window of them is in flight.
//!
//! Once the core has said that this client has too many, the excess is refused here without being
//! decoded, so that refusing a burst does not take the processor from the requests that were admitted.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::{Duration, Instant},
    vec,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use lockstep_api as api;
use lockstep_sequencer::{Answer, Refusal};
use prost::Message;
use tonic::Status;

use super::{
    Batch, Client, Frontend, convert,
    frontend::Route,
    mailbox::{Letter, Mailbox, Ticket},
    wire,
};

pub const WINDOW_REQUESTS: usize = 65_536;
const WINDOW_BYTES: usize = 64 << 20;
const WINDOW_DEPLOYS: usize = 16;
/// The allowance grows by one for this many other answers, to find out whether there is room again.
const ANSWERS_PER_RAISE: usize = 16;
/// An allowance lapses. Requests that wait for a dead partition can fill it, and then no answer comes
/// to raise it, though the core would admit what names other partitions.
const ALLOWANCE_LASTS: Duration = Duration::from_millis(500);
const LEAST_ALLOWANCE: usize = 256;
/// Requests handed over at once, after which other connections get their turn.
const BATCH_REQUESTS: usize = 512;
/// A message of answers is closed at this size, well under what gRPC clients accept by default.
const MESSAGE_BYTES: usize = 1 << 20;

pub struct Pipeline<Input> {
    frontend: Arc<Frontend>,
    client: Client,
    revocation: BoxFuture<'static, ()>,
    /// Until the client has finished sending.
    input: Option<Input>,
    /// What broke the input. It ends the stream once everything before it is answered.
    failure: Option<Status>,
    /// The rest of the `Requests` message in hand.
    undecoded: Bytes,
    mailbox: Arc<Mailbox>,
    unsent: vec::IntoIter<Letter>,
    deploys: FuturesUnordered<BoxFuture<'static, api::Answer>>,
    in_flight: usize,
    in_flight_bytes: usize,
    allowance: Option<Allowance>,
}

/// Set when the core says "too many".
struct Allowance {
    since: Instant,
    /// How many were in flight then, and the answers since.
    requests: usize,
    answered: usize,
}

impl<Input: Stream<Item = Result<Bytes, Status>> + Unpin> Pipeline<Input> {
    pub fn new(frontend: Arc<Frontend>, client: Client, input: Input) -> Self {
        let grant = client.grant.clone();
        Pipeline {
            mailbox: Mailbox::new(&frontend.unread),
            frontend,
            client,
            revocation: Box::pin(async move { grant.revoked().await }),
            input: Some(input),
            failure: None,
            undecoded: Bytes::new(),
            unsent: vec::IntoIter::default(),
            deploys: FuturesUnordered::new(),
            in_flight: 0,
            in_flight_bytes: 0,
            allowance: None,
        }
    }

    fn has_room(&self) -> bool {
        self.in_flight < WINDOW_REQUESTS
            && self.in_flight_bytes < WINDOW_BYTES
            && self.deploys.len() < WINDOW_DEPLOYS
    }

    fn next_request(&mut self, context: &mut Context) -> Option<Bytes> {
        self.failure = loop {
            let input = self.input.as_mut()?;
            match wire::next_request(&mut self.undecoded) {
                Ok(Some(encoded)) => return Some(encoded),
                Ok(None) => {}
                Err(failure) => break Some(failure),
            }
            match input.poll_next_unpin(context) {
                Poll::Pending => return None,
                Poll::Ready(Some(Ok(message))) => self.undecoded = message,
                Poll::Ready(end) => break end.and_then(Result::err),
            }
        };
        self.input = None;
        None
    }

    /// Hands one batch to the core, and adds the requests that go no further to `answers`.
    fn take_requests(&mut self, context: &mut Context, answers: &mut Vec<api::Answer>) {
        if self.input.is_some() && self.revocation.as_mut().poll(context).is_ready() {
            (self.input, self.failure) = (None, Some(Status::unauthenticated(api::BAD_TOKEN)));
        }
        let (arrived, received) = (self.client.backlog.since(), Instant::now());
        self.allowance.take_if(|allowance| received - allowance.since > ALLOWANCE_LASTS);
        let allowed = self.allowance.as_ref().map_or(WINDOW_REQUESTS, |allowance| {
            allowance.requests + allowance.answered / ANSWERS_PER_RAISE
        });
        let mut submissions = Vec::new();
        let (mut taken, mut shed) = (0, 0);
        while taken < BATCH_REQUESTS
            && self.has_room()
            && let Some(encoded) = self.next_request(context)
        {
            taken += 1;
            if self.in_flight >= allowed {
                let refusal = convert::answer(Answer::Refused(Refusal::TooMany));
                answers.push(api::Answer { sequence: wire::sequence_of(encoded), ..refusal });
                shed += 1;
                continue;
            }
            let request_bytes = encoded.len();
            let request = match wire::request(encoded) {
                Ok(request) => request,
                Err(refusal) => {
                    answers.push(*refusal);
                    continue;
                }
            };
            let sequence = request.sequence;
            match self.frontend.route(&request, &self.client) {
                Route::Submit(submission) => {
                    self.in_flight += 1;
                    self.in_flight_bytes += request_bytes;
                    submissions.push((Ticket { sequence, request_bytes, received }, submission));
                }
                Route::Deploy => {
                    let (frontend, client) = (self.frontend.clone(), self.client.clone());
                    self.deploys
                        .push(Box::pin(async move { frontend.execute(request, &client).await }));
                }
                Route::Refuse(answer) => answers.push(api::Answer { sequence, ..*answer }),
            }
        }
        if taken == BATCH_REQUESTS {
            context.waker().wake_by_ref();
        }
        if !submissions.is_empty() || shed > 0 {
            self.frontend.submit(Batch {
                mailbox: self.mailbox.clone(),
                submissions,
                arrived,
                shed,
            });
        }
    }

    fn take_answers(&mut self, context: &mut Context, answers: &mut Vec<api::Answer>) {
        while let Poll::Ready(Some(answer)) = self.deploys.poll_next_unpin(context) {
            answers.push(answer);
        }
        if self.unsent.len() == 0
            && let Poll::Ready(fresh) = self.mailbox.poll_take(context)
        {
            self.unsent = fresh.into_iter();
        }
        let mut bytes = 0;
        answers.reserve(self.unsent.len().min(BATCH_REQUESTS));
        while bytes < MESSAGE_BYTES
            && let Some((ticket, answer, _charge)) = self.unsent.next()
        {
            self.in_flight -= 1;
            self.in_flight_bytes -= ticket.request_bytes;
            if answer == Answer::Refused(Refusal::TooMany) {
                let (since, requests) = (Instant::now(), self.in_flight.max(LEAST_ALLOWANCE));
                self.allowance = Some(Allowance { since, requests, answered: 0 });
            } else if let Some(allowance) = &mut self.allowance {
                allowance.answered += 1;
            }
            let answer = api::Answer { sequence: ticket.sequence, ..convert::answer(answer) };
            bytes += answer.encoded_len();
            answers.push(answer);
        }
    }
}

impl<Input: Stream<Item = Result<Bytes, Status>> + Unpin> Stream for Pipeline<Input> {
    type Item = Result<api::Answers, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        let mut answers = Vec::new();
        self.take_requests(context, &mut answers);
        self.take_answers(context, &mut answers);
        if !answers.is_empty() {
            Poll::Ready(Some(Ok(api::Answers { answers })))
        } else if self.input.is_none() && self.in_flight == 0 && self.deploys.is_empty() {
            Poll::Ready(self.failure.take().map(Err))
        } else {
            Poll::Pending
        }
    }
}
