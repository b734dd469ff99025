//! A stream of requests in, a stream of answers out, in any order.
//!
//! A pipeline has no task and no channel of its own: it runs when its connection has room for
//! answers. So a client that does not read its answers stops being read, and holds up nobody else.
//! Requests are also left unread while a window of them is in flight. However long they wait, the
//! [backlog](crate::relay::backlog) tells the core their age.
//!
//! A request for which the client's tenant has no room in memory is refused here, without being
//! decoded. So is the excess of a [flood](crate::shares::floods).

use std::{
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll},
    time::Instant,
    vec,
};

use bytes::Bytes;
use futures::{Stream, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use lockstep_api as api;
use lockstep_model::{LogTime, prefetch::prefetch};
use lockstep_sequencer::Submission;
use tonic::Status;

use crate::{
    Batch, Client, Frontend,
    access::guard::Denial,
    codec::{answers::Answers, wire},
    frontend::{Route, Routed},
    net::http2::SEND_BUFFER_BYTES,
    relay::{
        history::Branchings,
        mailbox::{Letter, Mailbox, Ticket},
    },
    shares::{
        budget::{LARGE_BYTES, Purpose, Reservation, SMALL_BYTES},
        naps,
        workers::on_helper,
    },
};

pub const WINDOW_REQUESTS: usize = 65_536;
const WINDOW_BYTES: usize = 64 << 20;
const WINDOW_DEPLOYS: usize = 16;
const WINDOW_LARGE_REQUESTS: usize = 16;
/// What a request in flight reserves: room for its ticket and a small answer.
const IN_FLIGHT_BYTES: usize = SMALL_BYTES + 2 * size_of::<Letter>();
/// Requests handed over at once, after which other connections get their turn.
const BATCH_REQUESTS: usize = 128;
/// No more requests are read once this much of refusals waits to be sent. Refusals find no room of
/// their own, so they must fit in what the stream has reserved for unsent answers.
const REFUSAL_BYTES: usize = SEND_BUFFER_BYTES / 4;
/// A message of answers is closed at this size, well under what gRPC clients accept by default.
pub const MESSAGE_BYTES: usize = 1 << 20;

pub struct Pipeline<Input> {
    frontend: Arc<Frontend>,
    client: Client,
    revocation: BoxFuture<'static, ()>,
    /// The pipeline ends once a branch has begun since, so that the client presents its mark again.
    opened: Branchings,
    /// Until the client has finished sending.
    input: Option<Input>,
    /// What broke the input. It ends the stream once everything before it is answered.
    failure: Option<Status>,
    /// The rest of the `Requests` message in hand.
    undecoded: Bytes,
    mailbox: Arc<Mailbox>,
    unsent: vec::IntoIter<Letter>,
    /// For the large answers of the last message, until it has been encoded.
    encoding: Vec<Reservation>,
    deploys: FuturesUnordered<BoxFuture<'static, api::Answer>>,
    /// Large requests that the helper thread is decoding, each with the earliest time at which it
    /// may have arrived, and the time at which it was read.
    decoding: FuturesUnordered<BoxFuture<'static, (Routed, Instant, Instant)>>,
    /// Covers the requests in flight.
    reservation: Reservation,
    in_flight: usize,
    in_flight_bytes: usize,
}

impl<Input: Stream<Item = Result<Bytes, Status>> + Unpin> Pipeline<Input> {
    pub fn new(frontend: Arc<Frontend>, client: Client, input: Input) -> Self {
        let grant = client.grant.clone();
        Pipeline {
            mailbox: Mailbox::new(&client.tenancy.memory),
            reservation: client.tenancy.memory.charge(0),
            opened: client.checked.unwrap_or_else(|| frontend.history.branchings()),
            frontend,
            client,
            revocation: Box::pin(async move { grant.revoked().await }),
            input: Some(input),
            failure: None,
            undecoded: Bytes::new(),
            encoding: Vec::new(),
            unsent: vec::IntoIter::default(),
            deploys: FuturesUnordered::new(),
            decoding: FuturesUnordered::new(),
            in_flight: 0,
            in_flight_bytes: 0,
        }
    }

    fn has_room(&self) -> bool {
        self.in_flight < WINDOW_REQUESTS
            && self.in_flight_bytes < WINDOW_BYTES
            && self.deploys.len() < WINDOW_DEPLOYS
            && self.decoding.len() < WINDOW_LARGE_REQUESTS
    }

    fn next_request(&mut self, context: &mut Context) -> Option<Bytes> {
        match wire::poll_request(self.input.as_mut()?, &mut self.undecoded, context) {
            Poll::Ready(Ok(Some(encoded))) => return Some(encoded),
            Poll::Ready(end) => (self.input, self.failure) = (None, end.err()),
            Poll::Pending => {}
        }
        None
    }

    /// Hands one batch to the core, and adds the requests that go no further to `answers`.
    fn take_requests(&mut self, received: Instant, context: &mut Context, answers: &mut Answers) {
        if self.input.is_some() && self.revocation.as_mut().poll(context).is_ready() {
            (self.input, self.failure) = (None, Some(Status::unauthenticated(api::BAD_TOKEN)));
        }
        let arrived = self.client.backlog.since();
        let log_time = LogTime { millis: self.frontend.log_clock.millis() };
        let mut submissions = Vec::new();
        let (mut taken, floods) = (0, self.frontend.commands.floods.current());
        let mut room = self.client.tenancy.memory.room(Purpose::Medium).unwrap_or(0);
        while taken < BATCH_REQUESTS
            && answers.size_bytes() < REFUSAL_BYTES
            && self.has_room()
            && let Some(encoded) = self.next_request(context)
        {
            if let Some(answer) = self.client.tenancy.attempts.stop_repeat(&encoded) {
                answers.push(answer);
                continue;
            }
            if let Some(floods) = &floods
                && let Some((sequence, refusal)) =
                    floods.refusal_of(&encoded, self.client.grant.tenant, log_time)
            {
                answers.push_encoded(sequence, &refusal.encoded);
                naps::note_refusal();
                continue;
            }
            taken += 1;
            // A large request is covered by the reservation of the message that brought it.
            let is_large = encoded.len() > LARGE_BYTES;
            let needed =
                IN_FLIGHT_BYTES + if is_large { 0 } else { Batch::bytes_for(encoded.len()) };
            if needed > room {
                self.frontend.tenants.refusals.fetch_add(1, Relaxed);
                let (sequence, refusal) = (wire::sequence_of(encoded), Denial::no_room());
                answers.push(api::Answer { sequence, ..refusal.into_answer() });
            } else if is_large {
                room -= needed;
                let (frontend, client) = (self.frontend.clone(), self.client.clone());
                let decode = move || (frontend.prepare(encoded, &client), arrived, received);
                self.decoding.push(Box::pin(on_helper(decode)));
            } else {
                room -= needed;
                let likely = 1 + self.undecoded.len() / encoded.len().max(1);
                let routed = self.frontend.prepare(encoded, &self.client);
                if let Some(refusal) =
                    floods.as_ref().and_then(|it| it.take_room(&routed.route, log_time))
                {
                    answers.push_encoded(routed.sequence, &refusal.encoded);
                } else if let Some(submission) = self.dispatch(routed, received, answers) {
                    if submissions.is_empty() {
                        submissions.reserve_exact(likely.min(BATCH_REQUESTS));
                    }
                    submissions.push(submission);
                    submissions.spare_capacity_mut().first().inspect(|&next| prefetch(next));
                }
            }
        }
        if taken == BATCH_REQUESTS {
            context.waker().wake_by_ref();
        }
        if !submissions.is_empty() {
            // The batch's reservation covers little more than its length.
            submissions.shrink_to(2 * submissions.len());
            self.submit(submissions, arrived);
        }
    }

    fn take_decoded(&mut self, context: &mut Context, answers: &mut Answers) {
        while let Poll::Ready(Some((routed, arrived, received))) =
            self.decoding.poll_next_unpin(context)
        {
            if let Some(submission) = self.dispatch(routed, received, answers) {
                self.submit(vec![submission], arrived);
            }
            // The input was not polled if the window of large requests was full.
            context.waker().wake_by_ref();
        }
    }

    /// Returns the request if it is for the core, and counts it as in flight.
    fn dispatch(
        &mut self,
        Routed { sequence, request_bytes, min_epoch, route, .. }: Routed,
        received: Instant,
        answers: &mut Answers,
    ) -> Option<(Ticket, Submission)> {
        match route {
            Route::Submit(submission) => {
                self.in_flight += 1;
                self.in_flight_bytes += request_bytes;
                return Some((Ticket { sequence, request_bytes, received, min_epoch }, submission));
            }
            Route::Deploy(request) => {
                let (frontend, client) = (self.frontend.clone(), self.client.clone());
                // The request keeps alive the whole message that brought it.
                let reservation = client.tenancy.memory.charge(LARGE_BYTES);
                self.deploys.push(Box::pin(async move {
                    let _reservation = reservation;
                    frontend.execute(*request, &client).await
                }));
            }
            Route::Refuse(answer) => answers.push(api::Answer { sequence, ..*answer }),
        }
        None
    }

    fn submit(&self, submissions: Vec<(Ticket, Submission)>, arrived: Instant) {
        let sizes = submissions.iter().map(|(ticket, _)| Batch::bytes_for(ticket.request_bytes));
        let tenancy = &self.client.tenancy;
        let reservation = tenancy.memory.charge(size_of::<Batch>() + sizes.sum::<usize>());
        let mailbox = self.mailbox.clone();
        self.frontend.submit(tenancy, Batch { mailbox, submissions, arrived, reservation });
    }

    /// Call it once the last message is encoded, just before its frame is charged instead.
    pub fn release_encoded(&mut self) {
        self.encoding = Vec::new();
    }

    fn take_answers(&mut self, context: &mut Context, answers: &mut Answers) {
        while let Poll::Ready(Some(answer)) = self.deploys.poll_next_unpin(context) {
            answers.push(answer);
        }
        while answers.size_bytes() < MESSAGE_BYTES
            && let Some((ticket, answer, reservation)) = self.unsent.next()
        {
            self.encoding.extend(reservation);
            self.in_flight -= 1;
            self.in_flight_bytes -= ticket.request_bytes;
            answers.push_from_core(ticket.sequence, answer);
        }
        if self.unsent.len() == 0 {
            // It would keep the capacity of the last burst, which nothing covers any longer.
            self.unsent = vec::IntoIter::default();
        }
        self.reservation.resize(self.in_flight * IN_FLIGHT_BYTES);
    }
}

impl<Input: Stream<Item = Result<Bytes, Status>> + Unpin> Stream for Pipeline<Input> {
    type Item = Result<Answers, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        if self.frontend.history.branchings() != self.opened {
            return Poll::Ready(Some(Err(branched())));
        }
        if self.unsent.len() == 0
            && let Poll::Ready(fresh) = self.mailbox.poll_take(context)
        {
            self.unsent = fresh.into_iter();
        }
        // The core sets these before it hands out answers, so they are read afterwards.
        let (leader_zone, log_time_ms) =
            (self.frontend.leader_hint.get(), self.frontend.log_clock.millis());
        let mut answers = Answers::new(leader_zone, log_time_ms, self.unsent.len());
        let received = Instant::now();
        self.release_encoded();
        self.take_requests(received, context, &mut answers);
        self.take_decoded(context, &mut answers);
        self.take_answers(context, &mut answers);
        if answers.size_bytes() > 0 {
            answers.set_history(
                self.frontend.history.mark_since(Some(self.opened)).map_err(|_| branched())?,
            );
            Poll::Ready(Some(Ok(answers)))
        } else if self.input.is_none()
            && self.in_flight == 0
            && self.deploys.is_empty()
            && self.decoding.is_empty()
        {
            Poll::Ready(self.failure.take().map(Err))
        } else {
            Poll::Pending
        }
    }
}

fn branched() -> Status {
    Status::unavailable(
        "the history may have gone back: open a new pipeline with your history mark",
    )
}
