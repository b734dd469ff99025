//! The callers' side of a sequencer: a request's way from its submission to its one answer.
//!
//! A request that is in the log must run, however overloaded the cluster is, and a batch that seems
//! lost may still turn up. So the gateway decides what enters the log, and tracks every *copy* of a
//! request that it has sent there, in order to know what it can truthfully tell the caller.
//!
//! A request that does not declare its keys first looks for them (`recon`). It then waits for the
//! next round of admission (`admission`), goes to a lane in a batch (`proposals`), and is answered
//! by the first execution result from any replica (`exec_results`). If the batch seems lost, the
//! request goes through admission again and another copy is sent, perhaps to another lane.
//!
//! # When a request is throttled
//!
//! A request is *throttled* when admission finds a [`ThrottleReason`] for it; `admission` lists
//! them. The request then waits in that reason's queue, holding no lock, and the caller sees only a
//! delay.
//!
//! # When a request is refused
//!
//! *Refused* promises that the request has had no effect and never will. A request is refused:
//!
//! - On arrival, if the sequencer is draining (`Draining`), if the request's flow has its share of
//!   the memory for pending requests (`Overloaded`), or if the request may already have waited for
//!   longer than a copy may live (`Late`).
//! - When it would be throttled and that queue is full. The queue for a missing leader has no bound
//!   but the memory for pending requests.
//! - When it is still throttled after [`ThrottleReason::max_wait`], by default 400 ms for most
//!   reasons. In this case and the one before, [`ThrottleReason::refusal`] says what it is told.
//! - When its own timeout or its copies' deadline passes before it is admitted. It is told its
//!   throttle reason if it has one, and otherwise `Late` or `Stale`.
//! - When a run has changed nothing and shown that another is pointless: the id belongs to another
//!   request (`IdReused`), or the keys have changed under it too often (`Stale`).
//!
//! Some requests are refused before they get here: by the frontend, for a bad token, a malformed
//! request or a lack of memory, and by their connection's [`LoadShedder`].
//!
//! # Invariants
//!
//! - A request is refused only while it has no *live* copy, that is, none that has run or may yet
//!   run. A request with a live copy waits until its timeout, and is then told `Saved` if that is
//!   known and `Unknown` if not. `IdReused` is the exception, since no copy can then take effect.
//! - A request is answered exactly once, at the latest when its timeout has passed.
//! - When no request is pending, every window is empty.

mod admission;
mod arrival;
mod busiest;
mod estimates;
mod exec_results;
mod health;
mod limiter;
mod proposals;
mod recon;
mod request;
mod shedding;
mod submission;
mod tenants;
mod throttle_queue;
mod timeline;

use std::time::Duration;

use admission::{Admission, Charge, ThrottleReason};
use arrival::ArrivalClock;
use busiest::Busiest;
use health::Health;
use lockstep_model::{
    Epoch, Event, LaneId, LogTime, NodeId, Time,
    log::Batch,
    message::{Flow, ReconQuery, StatusBroadcast},
    tuning::{GatewayTuning, SequencerTuning},
};
pub use proposals::Leader;
use proposals::{Builders, Proposals};
use recon::Next;
use request::{Handle, Request, Requests, Stage};
pub use shedding::LoadShedder;
pub use submission::{Answer, Caller, Refusal, Submission, SubmissionId, Wait};
use throttle_queue::{Queue, ThrottleQueue};

use crate::{
    contention::{Contention, Route},
    context::Context,
};

pub struct Gateway {
    requests: Requests,
    pub arrival: ArrivalClock,
    /// For the next batch to admit or throttle, oldest first.
    arrivals: Vec<Handle>,
    pub throttle_queue: ThrottleQueue,
    admission: Admission,
    proposals: Proposals,
    last_round: Option<Time>,
    next_sweep: Time,
    next_expiry: Time,
    pub busiest: Busiest,
    pub contention: Contention,
    /// Whether new submissions are refused.
    pub draining: bool,
    /// Whether this sequencer leads its lane.
    pub leads: bool,
    /// While its lane's lead is being handed over, the gateway waits for the successor until then.
    pub successor_due: Option<Time>,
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
    pub truncation_point: Epoch,
    /// Of this sequencer's own lane.
    pub log_bytes: usize,
    /// This sequencer's lane, and its last term that ended in a planned handover.
    pub handed_over: Option<(LaneId, u64)>,
}

impl Gateway {
    pub fn new(context: &Context) -> Gateway {
        Gateway {
            requests: Requests::new(
                context.settings.memory.pending_bytes,
                context.tuning.sequencer.gateway.max_requests,
            ),
            arrival: ArrivalClock::new(&context.settings, &context.tuning.intake, context.now),
            arrivals: Vec::new(),
            throttle_queue: ThrottleQueue::new(context.tuning.sequencer.admission),
            admission: Admission::new(
                context.me,
                context.topology,
                &context.settings.memory,
                &context.tuning.sequencer,
            ),
            proposals: Proposals::new(context),
            last_round: None,
            leads: false,
            successor_due: None,
            next_sweep: context.now,
            next_expiry: context.now,
            busiest: Busiest::new(context.boot, context.now),
            contention: Contention::new(context),
            draining: false,
        }
    }

    pub fn retune(&mut self, tuning: &SequencerTuning) {
        self.proposals.tuning = tuning.gateway;
        self.admission.retune(tuning.admission);
    }

    pub fn health(&self) -> &Health {
        &self.admission.health
    }

    pub fn pending(&self) -> usize {
        self.requests.len()
    }

    pub fn owes_answers(&self) -> bool {
        self.requests.iter().any(|(_, request)| request.submission_id.is_some())
    }

    /// Checks that the windows are empty if no request is pending. It reads every window, so it is
    /// called with each regular status broadcast and not for each request.
    pub fn assert_no_leaks(&mut self) {
        if self.requests.is_empty() {
            self.admission.assert_drained();
        }
    }

    /// The flows that have been active here lately, for this sequencer's status broadcast.
    pub fn flows(&mut self, truncation_point: Epoch, now: Time) -> Vec<(Flow, u32)> {
        self.admission.fade(self.proposals.delay, truncation_point, now);
        self.admission.tenants.flows().collect()
    }

    /// `log_time` is that of the newest epoch known, however old.
    pub fn submit(
        &mut self,
        submission_id: SubmissionId,
        submission: Submission,
        waited: Duration,
        log_time: LogTime,
        context: &mut Context,
    ) {
        if self.draining {
            return reply(submission_id, Answer::Refused(Refusal::Draining), context);
        }
        let charge = self.admission.quote(&submission, submission.min_allowance, context.now);
        let flow = charge.flow(&submission);
        if !self.requests.has_room_for(&submission, flow) {
            context.counters.count(Event::PendingFull);
            return reply(submission_id, Answer::Refused(Refusal::Overloaded), context);
        }
        let Some(deadline) = self.arrival.deadline(waited, log_time, context.now) else {
            return reply(submission_id, Answer::Refused(Refusal::Late), context);
        };
        // Most of a flood is refused, so a request whose queue is full is turned away here, before
        // it costs a slot and a round of admission.
        if !self.throttle_queue.is_empty()
            && !submission.runs_anywhere
            && let Some(throttle_reason) = self.admission.throttle_reason(&submission, &charge)
            && let queue = self.throttle_queue.queue_for(throttle_reason, &submission, flow, true)
            && self.throttle_queue.turns_away(
                queue,
                self.admission.throttle_queue_room(),
                context.now,
            )
        {
            self.busiest.see(&submission, context.now);
            context.counters.count(Event::ThrottleQueueFull);
            return reply(submission_id, Answer::Refused(throttle_reason.refusal()), context);
        }
        self.next_expiry = self.next_expiry.min(context.now + submission.timeout);
        if !submission.discovers {
            self.busiest.see(&submission, context.now);
        }
        let slot = self.requests.insert(submission_id, submission, flow, deadline, context.now);
        let Request { recon, submission, .. } = &mut self.requests[slot];
        if let Some(recon) = recon
            && let Some(account) = self.admission.tenants.find(flow.tenant)
        {
            recon.is_optimistic = account.estimates.usually_declares_enough(submission.kind);
        }
        self.start_recon_or_enqueue(slot, context);
    }

    pub fn hear_broadcast(&mut self, from: NodeId, broadcast: StatusBroadcast, context: &Context) {
        self.admission.hear(from, broadcast, context);
    }

    /// Looks for contention in an epoch's batches.
    pub fn observe(
        &mut self,
        time: LogTime,
        batches: &[Batch],
        is_recent: bool,
        context: &mut Context,
    ) {
        let is_down = |partition| self.admission.is_down(partition);
        self.contention.observe(time, batches, is_recent, is_down, context);
    }

    pub fn hear_recon_query(&mut self, recon_query: ReconQuery, context: &mut Context) {
        let slot = recon_query.hop as u32;
        let recon = self.requests.get_mut(slot as usize).and_then(|request| request.recon.as_mut());
        let Some(recon) =
            recon.filter(|recon| recon.hop.is_some_and(|hop| hop.name == recon_query.hop))
        else {
            return;
        };
        let (next, slot) = (recon.arrived(slot, recon_query, context), slot as usize);
        match next {
            Next::Hop => {}
            Next::Raise(allowance) if self.requests[slot].submission_id.is_some() => {
                context.counters.count(Event::ReconRaised);
                self.end_charge(slot, context);
                self.requests[slot].min_allowance = allowance;
                if !self.start_recon(slot, context) {
                    self.end_recon(slot, context);
                }
            }
            Next::Raise(_) | Next::Submit => self.end_recon(slot, context),
        }
    }

    /// Whether [`Gateway::poll`] has anything to do now.
    pub fn is_due(&self, context: &mut Context) -> bool {
        let batch = self.has_waiting() && context.is_due(self.next_round(context));
        batch
            || (!self.requests.is_empty() && context.is_due(self.next_sweep.min(self.next_expiry)))
    }

    pub fn poll(&mut self, outlook: &Outlook, context: &mut Context) {
        let now = context.now;
        self.admission.health.age(now);
        if now >= self.next_sweep {
            self.next_sweep = now + context.tuning.sequencer.gateway.sweep_interval;
            self.admission.fade(self.proposals.delay, outlook.truncation_point, now);
            self.throttle_queue.forget_old_floods(now);
            for (handle, number) in self.proposals.write_off(outlook, context) {
                self.retry(handle, number, context);
            }
        }
        if now >= self.next_expiry {
            self.expire(context);
        }
        if self.has_waiting() && now >= self.next_round(context) {
            self.last_round = Some(now);
            if self.leads {
                context.tick.note_append(now);
            }
            self.send_batches(outlook, context);
        }
        // This also asks to be woken when it next is.
        self.is_due(context);
    }

    /// A lane's leader admits on the tick, just in time for its append. Any other gateway's batch
    /// waits for that tick at the leader.
    fn next_round(&self, context: &Context) -> Time {
        let (tick, tuning) = (context.tick.next(), &context.tuning);
        let round = match self.last_round {
            Some(last) if self.leads && last >= tick => last + tuning.path.wait_for_phase,
            _ if self.leads => tick,
            last => last.map_or(context.now, |last| last + tuning.sequencer.gateway.batch_interval),
        };
        round.max(self.successor_due.unwrap_or(round))
    }

    fn has_waiting(&self) -> bool {
        !self.arrivals.is_empty() || !self.throttle_queue.is_empty()
    }

    /// Admits what can be admitted, the throttled first, and throttles or refuses the rest.
    fn send_batches(&mut self, outlook: &Outlook, context: &mut Context) {
        self.admission.turns.log_time = outlook.log_time.unwrap_or_default();
        let mut builders = Builders::default();
        for queue in self.throttle_queue.queues() {
            // While the head of a queue is still held up by that queue's reason, so is the rest.
            while let Some(handle) = self.throttle_queue.first(queue) {
                let held_by = self.consider(handle, outlook, &mut builders, context);
                if held_by.is_some_and(|it| it.is_like(queue)) {
                    break;
                }
                self.throttle_queue.leave(queue);
                self.throttle(handle, held_by, context);
            }
        }
        for handle in std::mem::take(&mut self.arrivals) {
            let held_by = self.consider(handle, outlook, &mut builders, context);
            context.counters.add(Event::Throttled, usize::from(held_by.is_some()));
            self.throttle(handle, held_by, context);
        }
        self.proposals.propose(builders, &outlook.leaders, context);
    }

    /// Admits a request, or answers it if it has waited long enough, or says where it must wait.
    #[inline]
    fn consider(
        &mut self,
        handle: Handle,
        outlook: &Outlook,
        builders: &mut Builders,
        context: &mut Context,
    ) -> Option<Queue> {
        let request = self.requests.find(handle)?;
        let Stage::Waiting(blocked) = request.stage else { unreachable!("it is in a queue") };
        let submission = &mut request.submission;
        if submission.runs_anywhere {
            submission.partitions[0] = self.admission.any_healthy_partition(context);
        }
        let is_down = |partition| self.admission.is_down(partition);
        let route = self.contention.route(&submission.tags, submission.only_partition(), is_down);
        submission.set_hint(if let Route::Planned { hint, .. } = route { hint } else { None });
        let min_allowance = request.min_allowance.max(submission.min_allowance);
        let mut charge = self.admission.quote(submission, min_allowance, context.now);
        let flow = charge.flow(submission);
        let log_room = context.settings.memory.log_bytes;
        let throttle_reason =
            if outlook.log_time.is_none() || !outlook.leaders.iter().any(Option::is_some) {
                Some(ThrottleReason::NoLeader)
            } else if self.admission.log_is_full(submission, outlook, log_room) {
                Some(ThrottleReason::LogFull)
            } else {
                self.admission.throttle_reason(submission, &charge)
            };
        // A copy sent after the deadline would only expire in the log.
        let mut gives_up = outlook.log_time > Some(request.deadline);
        if let Some(throttle_reason) = throttle_reason {
            // The wait counts from the first reason, so that alternating reasons cannot prolong it.
            let since = blocked.map_or(context.now, |(_, since)| since);
            request.stage = Stage::Waiting(Some((throttle_reason, since)));
            if request.live_copies == 0
                && context.now - since
                    > throttle_reason.max_wait(&context.tuning.sequencer.admission)
            {
                self.throttle_queue.outwaited(self.throttle_queue.queue_for(
                    throttle_reason,
                    &request.submission,
                    flow,
                    true,
                ));
                context.counters.count(Event::ThrottledTooLong);
                gives_up = true;
            }
        }
        if gives_up {
            let answer = request.last_answer();
            self.finish(handle.slot as usize, answer, context);
            return None;
        }
        if throttle_reason.is_none() {
            let submission = &request.submission;
            self.admission.raise_if_free(submission, &mut charge);
            self.admission.enter(submission, &charge);
            if let Some(account) = self.admission.tenants.find_mut(flow.tenant) {
                account.note_logged(submission.encoded.len(), outlook.head);
            }
            let ahead = builders.add(handle, request, charge.allowance, route, context);
            request.hold(charge, Stage::Sent(self.proposals.next_number() + ahead));
            (request.copies, request.live_copies) = (request.copies + 1, request.live_copies + 1);
            if builders.is_any_full(context) {
                self.proposals.propose(std::mem::take(builders), &outlook.leaders, context);
            }
        }
        let refusable = request.live_copies == 0;
        throttle_reason
            .map(|it| self.throttle_queue.queue_for(it, &request.submission, flow, refusable))
    }

    fn throttle(&mut self, handle: Handle, queue: Option<Queue>, context: &mut Context) {
        let Some(queue) = queue else { return };
        let request = &self.requests[handle.slot as usize];
        if self.throttle_queue.turns_away(queue, self.admission.throttle_queue_room(), context.now)
        {
            context.counters.count(Event::ThrottleQueueFull);
            self.finish(
                handle.slot as usize,
                Answer::Refused(queue.throttle_reason.refusal()),
                context,
            );
        } else {
            context.counters.count(queue.throttle_reason.event());
            self.throttle_queue.enter(queue, handle, &request.submission, context.now);
        }
    }

    /// Sends a request round again, unless it has moved on from that batch.
    fn retry(&mut self, handle: Handle, number: u64, context: &mut Context) {
        let Some(request) = self.requests.find(handle).filter(|r| r.stage == Stage::Sent(number))
        else {
            return;
        };
        if request.submission_id.is_none() {
            return self.finish(handle.slot as usize, Answer::Unknown, context);
        }
        context.counters.count(Event::Resubmitted);
        self.end_charge(handle.slot as usize, context);
        self.enqueue(handle.slot as usize);
    }

    /// Answers the requests whose time is up, and gives up on slow reconnaissance queries.
    fn expire(&mut self, context: &mut Context) {
        let now = context.now;
        let GatewayTuning { sweep_interval, expiry_interval, forget_after, recon_timeout, .. } =
            context.tuning.sequencer.gateway;
        let slow_recon_query = |request: &Request| {
            let hop = request.recon.as_ref().and_then(|recon| recon.hop);
            hop.is_some_and(|hop| now - hop.started > recon_timeout)
        };
        let needs_a_look = |request: &Request| match request.stage {
            Stage::InRecon => now,
            _ => request.expires,
        };
        let earliest = self.requests.iter().map(|(_, request)| needs_a_look(request)).min();
        self.next_expiry = earliest.unwrap_or(now).max(now + expiry_interval);
        let late = self.requests.iter().filter(|(_, request)| {
            now + expiry_interval >= request.expires || slow_recon_query(request)
        });
        for slot in late.map(|(slot, _)| slot).collect::<Vec<_>>() {
            let request = &mut self.requests[slot];
            // Examining every request is slow, so timeouts within one sweep end together.
            if now + sweep_interval <= request.expires {
                self.next_expiry = self.next_expiry.min(request.expires);
                if slow_recon_query(request) {
                    self.end_recon(slot, context);
                }
                continue;
            }
            let answer = request.last_answer();
            match request.submission_id.take_if(|_| request.charge.is_some()) {
                // The request's copy or reconnaissance query runs all the same. If the charge ended
                // now, a caller could flood the log by giving each request a timeout of 1 ms.
                Some(submission_id) => {
                    request.expires = now + forget_after;
                    reply(submission_id, answer, context);
                }
                None => self.finish(slot, answer, context),
            }
        }
    }

    /// Sends out a reconnaissance query, if the request discovers its keys and the query can be
    /// admitted at once. Otherwise the request waits for admission with the keys that it has.
    #[inline]
    fn start_recon_or_enqueue(&mut self, slot: usize, context: &mut Context) {
        if self.requests[slot].recon.is_none() || !self.start_recon(slot, context) {
            self.enqueue(slot);
        }
    }

    /// Returns whether the query was admitted.
    fn start_recon(&mut self, slot: usize, context: &mut Context) -> bool {
        let request = &mut self.requests[slot];
        let Request { submission, recon, min_allowance, .. } = request;
        let recon = recon.as_mut().expect("the request discovers its keys");
        if recon.is_optimistic {
            return false;
        }
        let quote = self.admission.quote(submission, *min_allowance, context.now);
        let quote = quote.for_recon(submission);
        if quote.allowance < *min_allowance
            || self.admission.throttle_reason(submission, &quote).is_some()
        {
            return false;
        }
        self.admission.enter(submission, &quote);
        self.next_expiry =
            self.next_expiry.min(context.now + context.tuning.sequencer.gateway.expiry_interval);
        recon.start(slot as u32, submission, quote.allowance, context);
        request.hold(quote, Stage::InRecon);
        true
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

    fn end_recon(&mut self, slot: usize, context: &mut Context) {
        if self.requests[slot].submission_id.is_none() {
            return self.finish(slot, Answer::Unknown, context);
        }
        self.end_charge(slot, context);
        self.declare_found(slot, context);
        self.enqueue(slot);
    }

    fn declare_found(&mut self, slot: usize, context: &mut Context) {
        let request = &mut self.requests[slot];
        let recon = request.recon.as_mut().expect("it was in reconnaissance");
        let submission = recon.resubmit(&request.submission, context);
        self.busiest.see(&submission, context.now);
        self.requests.replace_submission(slot, submission);
    }

    #[inline]
    fn enqueue(&mut self, slot: usize) {
        self.requests[slot].stage = Stage::Waiting(None);
        self.arrivals.push(self.requests.handle(slot));
    }

    #[inline]
    fn finish(&mut self, slot: usize, answer: Answer, context: &mut Context) {
        self.end_charge(slot, context);
        let Request { submission_id, live_copies, .. } = self.requests.remove(slot);
        if let Some(submission_id) = submission_id {
            if let Answer::Refused(refusal) = answer {
                // A reused id is learned from the one live copy, which has thereby done nothing.
                let harmless = u32::from(refusal == Refusal::IdReused);
                assert!(live_copies <= harmless, "refused as {refusal:?} while a copy may yet run");
            }
            reply(submission_id, answer, context);
        }
    }
}

#[inline]
fn reply(submission_id: SubmissionId, answer: Answer, context: &mut Context) {
    context.counters.count(match answer {
        Answer::Saved(_) => Event::Saved,
        Answer::Decided(_, Ok(_)) => Event::Committed,
        Answer::Decided(_, Err(_)) => Event::Aborted,
        Answer::Refused(_) => Event::Refused,
        Answer::Unknown => Event::Unknown,
    });
    context.effects.answers.push((submission_id, answer));
}

#[cfg(test)]
fn default_tuning() -> SequencerTuning {
    lockstep_model::tuning::Tuning::derive(&Default::default()).unwrap().sequencer
}
