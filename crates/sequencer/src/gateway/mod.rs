//! The callers' side of a sequencer: a request's way from submission to its one answer.
//!
//! A request waits for admission, goes to a lane in a batch, and is answered by the first verdict
//! from any replica. If the batch seems lost, the request goes round again, perhaps to another lane.
//!
//! Invariant: a request is refused only while no copy of it is unaccounted for. Once one might be in
//! the log, the worst that it can be told is "unknown".

mod admission;
mod arrival;
mod busiest;
mod estimates;
mod flights;
mod health;
mod limiter;
mod parking;
mod recon;
mod request;
mod submission;
mod tenants;
mod verdicts;

use std::time::Duration;

use admission::{Admission, Charge, Obstacle};
use arrival::ArrivalClock;
use busiest::Busiest;
pub use flights::Leader;
use flights::{Builder, FORGET_AFTER, Flights};
use health::Health;
use lockstep_model::{
    Epoch, Event, LaneId, LogTime, NodeId, Time,
    message::{Flow, Pulse, Scout},
};
use parking::{Parking, Queue};
use request::{Handle, Request, Requests, Stage};
pub use submission::{Answer, Caller, Refusal, Submission, Token, Wait};

use crate::context::Context;

const SWEEP_INTERVAL: Duration = Duration::from_millis(5);
/// Looking at every request is slow, so timeouts within one sweep of each other end together.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(25);

pub struct Gateway {
    requests: Requests,
    pub arrival: ArrivalClock,
    /// For the next batch to admit or park, oldest first.
    arrivals: Vec<Handle>,
    pub parking: Parking,
    admission: Admission,
    flights: Flights,
    next_batch: Time,
    next_sweep: Time,
    next_expiry: Time,
    pub busiest: Busiest,
    /// Whether new submissions are refused.
    pub draining: bool,
}

/// Where a batch can go, and what it needs to know.
pub struct Outlook {
    /// By lane, where known.
    pub leaders: Vec<Option<Leader>>,
    /// By lane, the term of the last entry assembled. No batch of an earlier term can follow it.
    pub assembled_terms: Vec<u64>,
    /// The newest epoch's time, if this sequencer is in touch with the epoch log.
    pub log_time: Option<LogTime>,
    pub head: Epoch,
    pub horizon: Epoch,
    /// Of this sequencer's own lane.
    pub log_bytes: usize,
}

impl Gateway {
    pub fn new(context: &Context) -> Gateway {
        Gateway {
            requests: Requests::new(context.settings.memory.pending_bytes),
            arrival: ArrivalClock::new(&context.settings, context.now),
            arrivals: Vec::new(),
            parking: Parking::default(),
            admission: Admission::new(context.me, context.topology, &context.settings.memory),
            flights: Flights::new(context),
            next_batch: context.now,
            next_sweep: context.now,
            next_expiry: context.now,
            busiest: Busiest::new(context.boot, context.now),
            draining: false,
        }
    }

    pub fn health(&self) -> &Health {
        &self.admission.health
    }

    pub fn pending(&self) -> usize {
        self.requests.len()
    }

    pub fn owes_answers(&self) -> bool {
        self.requests.iter().any(|(_, request)| request.token.is_some())
    }

    /// The flows that have been active here lately, for this sequencer's pulse.
    pub fn flows(&mut self, horizon: Epoch, now: Time) -> Vec<(Flow, u32)> {
        self.admission.fade(self.flights.delay, horizon, now);
        self.admission.tenants.flows().collect()
    }

    /// `log_time` is that of the newest epoch known, however old.
    pub fn submit(
        &mut self,
        token: Token,
        submission: Submission,
        waited: Duration,
        log_time: LogTime,
        context: &mut Context,
    ) {
        if self.draining {
            return reply(token, Answer::Refused(Refusal::Draining), context);
        }
        let charge = self.admission.quote(&submission, submission.least_allowance, context.now);
        let flow = charge.flow(&submission);
        if !self.requests.has_room_for(&submission, flow) {
            return reply(token, Answer::Refused(Refusal::Overloaded), context);
        }
        let life_left = context.settings.copy_lifetime.saturating_sub(waited);
        let deadline = self.arrival.earliest(log_time, context.now) + life_left;
        if life_left.is_zero() || deadline < log_time {
            return reply(token, Answer::Refused(Refusal::Late), context);
        }
        // A flood is mostly refused, so that is made cheap.
        if !self.parking.is_empty()
            && !submission.runs_anywhere
            && let Some(obstacle) = self.admission.obstacle(&submission, &charge)
            && let queue = self.parking.queue_for(obstacle, &submission, flow, true)
            && self.parking.turns_away(queue, self.admission.parking_room(), context.now)
        {
            self.busiest.see(&submission, context.now);
            return reply(token, Answer::Refused(obstacle.refusal()), context);
        }
        self.next_expiry = self.next_expiry.min(context.now + submission.timeout);
        if !submission.discovers {
            self.busiest.see(&submission, context.now);
        }
        let slot = self.requests.insert(token, submission, flow, deadline, context.now);
        self.scout_or_enqueue(slot, context);
    }

    pub fn hear_pulse(&mut self, from: NodeId, pulse: Pulse, context: &Context) {
        self.admission.hear(from, pulse, context);
    }

    pub fn hear_scout(&mut self, scout: Scout, context: &mut Context) {
        let slot = scout.leg as u32;
        let recon = self.requests.get_mut(slot as usize).and_then(|request| request.recon.as_mut());
        let Some(recon) = recon.filter(|recon| recon.leg.is_some_and(|leg| leg.name == scout.leg))
        else {
            return;
        };
        if recon.arrived(slot, scout, context) {
            self.end_scouting(slot as usize, context);
        }
    }

    /// Whether [`Gateway::poll`] has anything to do now.
    pub fn is_due(&self, context: &mut Context) -> bool {
        let batch = self.has_waiting() && context.is_due(self.next_batch);
        batch
            || (!self.requests.is_empty() && context.is_due(self.next_sweep.min(self.next_expiry)))
    }

    pub fn poll(&mut self, outlook: &Outlook, context: &mut Context) {
        let now = context.now;
        self.admission.health.age(now);
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_INTERVAL;
            self.admission.fade(self.flights.delay, outlook.horizon, now);
            self.parking.forget_old_floods(now);
            for (handle, number) in self.flights.write_off(outlook, now) {
                self.retry(handle, number, context);
            }
        }
        if now >= self.next_expiry {
            self.expire(context);
        }
        if self.has_waiting() && now >= self.next_batch {
            self.next_batch = now + context.settings.epoch_interval / 2;
            self.send_batches(outlook, context);
        }
        // This also asks to be woken when it next is.
        self.is_due(context);
    }

    fn has_waiting(&self) -> bool {
        !self.arrivals.is_empty() || !self.parking.is_empty()
    }

    /// Admits what can be admitted, the parked first, and parks or refuses the rest.
    fn send_batches(&mut self, outlook: &Outlook, context: &mut Context) {
        let lane = self
            .flights
            .choose_lane(&outlook.leaders, context)
            .filter(|_| outlook.log_time.is_some());
        self.admission.turns.log_time = outlook.log_time.unwrap_or_default();
        let mut builder = Builder::default();
        for queue in self.parking.queues() {
            // While the first in a queue is held up by the same thing, so are those behind it.
            while let Some(handle) = self.parking.first(queue) {
                let held_by = self.consider(handle, lane, outlook, &mut builder, context);
                if held_by.is_some_and(|it| it.is_like(queue)) {
                    break;
                }
                self.parking.leave(queue);
                self.park(handle, held_by, context);
            }
        }
        for handle in std::mem::take(&mut self.arrivals) {
            let held_by = self.consider(handle, lane, outlook, &mut builder, context);
            context.counters.add(Event::Parked, usize::from(held_by.is_some()));
            self.park(handle, held_by, context);
        }
        if let Some(lane) = lane.filter(|_| !builder.is_empty()) {
            self.flights.propose(builder, lane, &outlook.leaders, context);
        }
    }

    /// Admits a request, or answers it if it has waited long enough, or says where it must wait.
    #[inline]
    fn consider(
        &mut self,
        handle: Handle,
        lane: Option<LaneId>,
        outlook: &Outlook,
        builder: &mut Builder,
        context: &mut Context,
    ) -> Option<Queue> {
        let request = self.requests.find(handle)?;
        let Stage::Waiting(blocked) = request.stage else { unreachable!("it is in a queue") };
        let submission = &mut request.submission;
        if submission.runs_anywhere {
            submission.partitions[0] = self.admission.any_healthy_partition(context);
        }
        let least_allowance = request.least_allowance.max(submission.least_allowance);
        let mut charge = self.admission.quote(submission, least_allowance, context.now);
        let flow = charge.flow(submission);
        let log_room = context.settings.memory.log_bytes;
        let obstacle = match lane {
            None => Some(Obstacle::NoLeader),
            Some(_) if self.admission.log_is_full(submission, outlook, log_room) => {
                Some(Obstacle::LogFull)
            }
            Some(_) => self.admission.obstacle(submission, &charge),
        };
        let mut gives_up = outlook.log_time > Some(request.deadline);
        if let Some(obstacle) = obstacle {
            let since = blocked.map_or(context.now, |(_, since)| since);
            request.stage = Stage::Waiting(Some((obstacle, since)));
            if request.live_copies == 0 && context.now - since > obstacle.patience() {
                self.parking.outwaited(self.parking.queue_for(
                    obstacle,
                    &request.submission,
                    flow,
                    true,
                ));
                gives_up = true;
            }
        }
        if gives_up {
            let answer = request.last_answer();
            self.finish(handle.slot as usize, answer, context);
            return None;
        }
        if let (None, Some(lane)) = (obstacle, lane) {
            let Request { submission, deadline, live_copies, .. } = request;
            self.admission.raise_if_free(submission, &mut charge);
            self.admission.enter(submission, &charge);
            if let Some(account) = self.admission.tenants.find_mut(flow.tenant) {
                account.note_logged(submission.encoded.len(), outlook.head);
            }
            builder.add(handle, submission, charge.allowance, *deadline, *live_copies);
            request.charge = Some(charge);
            request.stage = Stage::Sent(self.flights.next_number());
            (request.copies, request.live_copies) = (request.copies + 1, request.live_copies + 1);
            if builder.is_full() {
                self.flights.propose(std::mem::take(builder), lane, &outlook.leaders, context);
            }
        }
        let refusable = request.live_copies == 0;
        obstacle.map(|it| self.parking.queue_for(it, &request.submission, flow, refusable))
    }

    fn park(&mut self, handle: Handle, queue: Option<Queue>, context: &mut Context) {
        let Some(queue) = queue else { return };
        let request = &self.requests[handle.slot as usize];
        if self.parking.turns_away(queue, self.admission.parking_room(), context.now) {
            self.finish(handle.slot as usize, Answer::Refused(queue.obstacle.refusal()), context);
        } else {
            self.parking.enter(queue, handle, &request.submission, context.now);
        }
    }

    /// Sends a request round again, unless it has moved on from that batch.
    fn retry(&mut self, handle: Handle, number: u64, context: &mut Context) {
        let Some(request) = self.requests.find(handle).filter(|r| r.stage == Stage::Sent(number))
        else {
            return;
        };
        if request.token.is_none() {
            return self.finish(handle.slot as usize, Answer::Unknown, context);
        }
        context.counters.count(Event::Resubmitted);
        self.end_charge(handle.slot as usize, context);
        self.enqueue(handle.slot as usize);
    }

    /// Answers the requests whose time is up, and gives up on slow scouts.
    fn expire(&mut self, context: &mut Context) {
        let now = context.now;
        let slow_scout = |request: &Request| {
            let leg = request.recon.as_ref().and_then(|recon| recon.leg);
            leg.is_some_and(|leg| now - leg.started > Scout::PATIENCE)
        };
        let needs_a_look = |request: &Request| match request.stage {
            Stage::Scouting => now,
            _ => request.expires,
        };
        let earliest = self.requests.iter().map(|(_, request)| needs_a_look(request)).min();
        self.next_expiry = earliest.unwrap_or(now).max(now + EXPIRY_INTERVAL);
        let late = self
            .requests
            .iter()
            .filter(|(_, request)| now + EXPIRY_INTERVAL >= request.expires || slow_scout(request));
        for slot in late.map(|(slot, _)| slot).collect::<Vec<_>>() {
            let request = &mut self.requests[slot];
            if now + SWEEP_INTERVAL <= request.expires {
                self.next_expiry = self.next_expiry.min(request.expires);
                if slow_scout(request) {
                    self.end_scouting(slot, context);
                }
                continue;
            }
            let answer = request.last_answer();
            match request.token.take_if(|_| request.charge.is_some()) {
                // Its copy or its scout runs all the same. If its charge ended now, a caller could fill the
                // log with work by giving each request a millisecond.
                Some(token) => {
                    request.expires = now + FORGET_AFTER;
                    reply(token, answer, context);
                }
                None => self.finish(slot, answer, context),
            }
        }
    }

    /// Sends out a scout if the request discovers its keys, and if that can be admitted at once.
    #[inline]
    fn scout_or_enqueue(&mut self, slot: usize, context: &mut Context) {
        let Request { submission, recon, least_allowance, stage, charge, .. } =
            &mut self.requests[slot];
        let Some(recon) = recon else { return self.enqueue(slot) };
        let quote = self.admission.quote(submission, *least_allowance, context.now);
        let quote = quote.times(Scout::RUNS_PER_LEG);
        if quote.allowance > Scout::MAX_ALLOWANCE
            || self.admission.obstacle(submission, &quote).is_some()
        {
            return self.enqueue(slot);
        }
        self.admission.enter(submission, &quote);
        (*stage, *charge) = (Stage::Scouting, Some(quote));
        self.next_expiry = self.next_expiry.min(context.now + EXPIRY_INTERVAL);
        recon.start(slot as u32, submission, quote.allowance, context);
    }

    /// Gives back the request's charge, if it holds one, without knowing what its copy cost.
    #[inline]
    fn end_charge(&mut self, slot: usize, context: &mut Context) {
        let request = &mut self.requests[slot];
        if let Some(charge) = request.charge.take() {
            self.admission.leave(
                &request.submission,
                charge,
                None,
                context.now,
                &mut context.counters,
            );
        }
    }

    fn end_scouting(&mut self, slot: usize, context: &mut Context) {
        if self.requests[slot].token.is_none() {
            return self.finish(slot, Answer::Unknown, context);
        }
        self.end_charge(slot, context);
        let request = &mut self.requests[slot];
        let recon = request.recon.as_mut().expect("it was scouting");
        recon.leg = None;
        let submission = recon.resubmit(&request.submission, context);
        self.busiest.see(&submission, context.now);
        self.requests.replace_submission(slot, submission);
        self.enqueue(slot);
    }

    #[inline]
    fn enqueue(&mut self, slot: usize) {
        self.requests[slot].stage = Stage::Waiting(None);
        self.arrivals.push(self.requests.handle(slot));
    }

    #[inline]
    fn finish(&mut self, slot: usize, answer: Answer, context: &mut Context) {
        self.end_charge(slot, context);
        if let Some(token) = self.requests.remove(slot).token {
            reply(token, answer, context);
        }
    }
}

#[inline]
fn reply(token: Token, answer: Answer, context: &mut Context) {
    context.counters.count(match answer {
        Answer::Saved(_) => Event::Saved,
        Answer::Decided(_, Ok(_)) => Event::Committed,
        Answer::Decided(_, Err(_)) => Event::Aborted,
        Answer::Refused(_) => Event::Refused,
        Answer::Unknown => Event::Unknown,
    });
    context.effects.answers.push((token, answer));
}
