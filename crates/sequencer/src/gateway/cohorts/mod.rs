//! Cohorts: calls that would change each other's keys are discovered together, and ordered as they were discovered.
//!
//! # The problem
//!
//! Every order for one book finds the same best offer, and the same next serial number. The first to run takes them, and
//! so *undoes* all the others: they are stale. If those simply ran again, one would commit in each trip through
//! the log however many took part, and the more came, the longer that trip would take.
//!
//! # The idea
//!
//! Once a tag is known to be contended ([`conflicts`]), the calls that write it wait in a queue, and leave it in *cohorts*:
//!
//! 1. The gateway gets the tag's [`lease`], so that no other gateway has a cohort under way.
//! 2. One query runs the waiting calls in turn, each on the rows as those before it leave them ([`survey`]).
//! 3. The calls pass their gates, and enter the log together and in that order. They all go in the early round with the
//!    tag's home as their host, or a call that names one partition would be ordered apart from one that names two.
//! 4. When their results are in, the lease is returned. A call that was undone all the same is the first of the next cohort.
//!
//! So a longer queue makes larger cohorts, and never more runs. A call that finds the queue too long is refused at once.
//! The tenant's other requests that write the tag would undo a cohort too. They are held until one leaves, and follow it.
//!
//! # Invariants
//!
//! - A cohort affects only how soon a call succeeds. Each call is a transaction of its own, and its run in the order decides.
//! - A queue that is not empty sends at least one request with each lease.
//! - A cohort has one tenant, who pays for its query.

mod conflicts;
mod lease;
mod survey;

use std::collections::{BTreeMap, BTreeSet};

use conflicts::Conflicts;
use lease::{Claim, Keeper};
use lockstep_model::{
    Allowance, Epoch, Event, NodeId, PartitionId, Size, Slot, Tenant, Time,
    log::EARLY_ROUND,
    message::{GateId, LeaseStep, ReconCall, ReconQuery, TagLease, Trip, fingerprint},
    tag_of,
};
use survey::Survey;

use super::{
    Answer, Gateway, Handle, Refusal, Stage, Submission, admission::HOP_OVERDRAFTS, recon::call_of,
};
use crate::{
    contention::{Route, TagUse},
    context::Context,
};

/// The low half of the name of a cohort's hop. That of a lone call's is its slot.
pub const COHORT_HOP: u32 = u32::MAX;
/// A queue holds at most so many cohorts.
const MAX_QUEUED_COHORTS: usize = 4;
/// More requests than this are a drop, which must not go at the pace of cohorts.
const MAX_HELD: usize = 256;

#[derive(Default)]
pub struct Cohorts {
    pub conflicts: Conflicts,
    queues: BTreeMap<Subject, Queue>,
    keeper: Keeper,
    last_ticket: u64,
    /// The newest epoch in which a call that discovers its keys is known to have ended.
    last_decided: Epoch,
}

/// A contended tag, by its fingerprint, and the tenant whose calls contend for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subject {
    tenant: Tenant,
    tag: u64,
}

#[derive(Clone, Copy)]
pub struct Membership(Subject);

struct Queue {
    /// By their arrival.
    calls: BTreeSet<(Time, Handle)>,
    /// Requests that will follow the next cohort, and since when the first has waited.
    held: Vec<Handle>,
    held_since: Time,
    /// It is halved after a query that did not reach its calls' end, and otherwise doubled.
    max_size: usize,
    claim: Claim,
    /// In the order in which they are to run.
    members: Vec<Handle>,
    phase: Phase,
    /// How many members have committed with keys that were found.
    commits: usize,
    announced_at: Option<Time>,
}

/// Each time is when the phase is given up on.
enum Phase {
    AwaitsLease,
    Surveys(Box<Survey>),
    AtGates(Time),
    Runs(Time),
}

impl Subject {
    fn home(self, context: &Context) -> PartitionId {
        context.placement.partition_of_slot(Slot::of_fingerprint(self.tag))
    }
}

impl Membership {
    pub fn route(self, context: &Context) -> Route {
        Route::Planned { round: EARLY_ROUND, hint: Some(self.0.home(context)), cadence: None }
    }
}

impl Cohorts {
    /// Whether a request that declares its keys would have to follow a cohort.
    #[inline]
    pub fn would_hold(&self, submission: &Submission) -> bool {
        let subject = self.conflicts.subject_of(submission.caller.tenant, &submission.tags);
        subject
            .is_some_and(|it| self.queues.get(&it).is_none_or(|queue| queue.held.len() < MAX_HELD))
    }

    pub fn note_decided(
        &mut self,
        (submission, cohort): (&Submission, Option<Membership>),
        (epoch, has_used_found_keys): (Epoch, bool),
        context: &Context,
    ) {
        self.last_decided = self.last_decided.max(epoch);
        match cohort.and_then(|it| self.queues.get_mut(&it.0)) {
            Some(queue) => queue.commits += usize::from(has_used_found_keys),
            None => self.conflicts.note_decided(submission, context),
        }
    }

    pub fn is_any_at_gates(&self) -> bool {
        self.queues.values().any(|queue| matches!(queue.phase, Phase::AtGates(_)))
    }

    pub fn forget_old(&mut self, context: &Context) {
        self.conflicts.forget_old(context.now);
        self.keeper.forget_old(context);
    }

    fn next_ticket(&mut self) -> u64 {
        self.last_ticket += 1;
        self.last_ticket
    }
}

impl Gateway {
    /// Whether a call's own query has come upon a tag for which it will have to queue.
    pub(super) fn has_found_contended_tag(&self, slot: usize) -> bool {
        let request = &self.requests[slot];
        let Some(recon) = request.recon.as_ref().filter(|it| it.may_join_cohort()) else {
            return false;
        };
        let written = recon.found().iter().filter(|access| access.is_write());
        let tags = Vec::from_iter(written.map(|access| TagUse {
            fingerprint: fingerprint(tag_of(&access.key)),
            writes: true,
            ..TagUse::default()
        }));
        self.cohorts.conflicts.subject_of(request.submission.caller.tenant, &tags).is_some()
    }

    /// Queues or refuses a request that writes a contended tag. Returns false for any other.
    #[inline]
    pub(super) fn join_cohort(&mut self, slot: usize, context: &mut Context) -> bool {
        let (handle, request) = (self.requests.handle(slot), &self.requests[slot]);
        let submission = &request.submission;
        let subject = self.cohorts.conflicts.subject_of(submission.caller.tenant, &submission.tags);
        let Some(subject) = subject else { return false };
        let (now, arrived, discovers) = (context.now, request.arrived, submission.discovers);
        let may_wait = match &request.recon {
            Some(recon) => discovers && recon.may_join_cohort(),
            None => request.copies == 0 && self.cohorts.would_hold(submission),
        };
        if !may_wait || self.admission.health_issue(submission, request.payer).is_some() {
            return false;
        }
        let max_size = context.tuning.sequencer.gateway.max_cohort;
        let is_new = request.copies == 0;
        let (ticket, epoch) = (self.cohorts.next_ticket(), self.admission.lines.epoch);
        let queue = self.cohorts.queues.entry(subject).or_insert_with(|| Queue {
            calls: BTreeSet::new(),
            held: Vec::new(),
            held_since: now,
            max_size,
            claim: Claim::make(subject, ticket, epoch, context),
            members: Vec::new(),
            phase: Phase::AwaitsLease,
            commits: 0,
            announced_at: None,
        });
        // The first calls wait only for the other gateways, and refusing them would not shorten that.
        let waited = now - queue.calls.first().map_or(now, |it| it.0);
        let is_slow = waited > context.tuning.sequencer.admission.room;
        let room = queue.max_size * MAX_QUEUED_COHORTS / if is_slow { 2 } else { 1 };
        if !discovers {
            queue.held_since = if queue.held.is_empty() { now } else { queue.held_since };
            queue.held.push(handle);
        } else if is_new && queue.calls.len() >= room {
            let retry_after_ms = waited.as_millis().clamp(1, u16::MAX.into()) as u16;
            self.finish(slot, Answer::Refused(Refusal::HotKey { retry_after_ms }), context);
            return true;
        } else {
            queue.calls.insert((arrived, handle));
        }
        self.end_charge(slot, context);
        self.requests[slot].stage = Stage::Queued;
        true
    }

    pub fn hear_lease(&mut self, from: NodeId, lease: TagLease, context: &mut Context) {
        let subject = Subject { tenant: lease.tenant, tag: lease.tag };
        match (lease.step, self.cohorts.queues.get_mut(&subject)) {
            (LeaseStep::Wanted | LeaseStep::Returned, _) => {
                self.cohorts.keeper.hear(from, lease, context)
            }
            (LeaseStep::Queued | LeaseStep::Granted, Some(queue)) => {
                queue.claim.hear(lease, context.now)
            }
            (LeaseStep::Queued | LeaseStep::Granted, None) => {}
            (LeaseStep::Contended, _) => self.cohorts.conflicts.note_announced(subject, context),
        }
    }

    pub(super) fn hear_cohorts_query(&mut self, reply: ReconQuery, context: &mut Context) {
        let awaiting =
            self.cohorts.queues.iter_mut().find_map(|(&subject, queue)| match &mut queue.phase {
                Phase::Surveys(survey) if survey.awaits(reply.hop) => Some((subject, survey)),
                _ => None,
            });
        if let Some((subject, survey)) = awaiting
            && !survey.hear(reply, &mut self.admission, context)
        {
            self.with_queue(subject, |gateway, queue| gateway.end_survey(subject, queue, context));
        }
    }

    /// Takes each queue as far as it can go now.
    #[inline]
    pub(super) fn advance_cohorts(&mut self, context: &mut Context) {
        for subject in Vec::from_iter(self.cohorts.queues.keys().copied()) {
            if !self.with_queue(subject, |gateway, queue| gateway.advance(subject, queue, context))
            {
                self.cohorts.queues.remove(&subject);
            }
        }
    }

    /// Nothing that `act` does may queue a request.
    fn with_queue<T>(
        &mut self,
        subject: Subject,
        act: impl FnOnce(&mut Gateway, &mut Queue) -> T,
    ) -> T {
        let mut queue = self.cohorts.queues.remove(&subject).expect("it has a queue");
        let result = act(self, &mut queue);
        let other = self.cohorts.queues.insert(subject, queue);
        assert!(other.is_none(), "a request joined a queue that was being served");
        result
    }

    /// Returns whether the queue is still needed.
    fn advance(&mut self, subject: Subject, queue: &mut Queue, context: &mut Context) -> bool {
        let has_lease = queue.claim.poll(context);
        let max_hold = context.tuning.sequencer.admission.room;
        if !queue.held.is_empty() && context.is_due(queue.held_since + max_hold) {
            self.release_held(queue, context);
        }
        match &queue.phase {
            Phase::AwaitsLease if has_lease => self.begin_cohort(subject, queue, context),
            Phase::Surveys(survey) if context.is_due(survey.deadline) => {
                self.end_survey(subject, queue, context)
            }
            _ => {}
        }
        let Phase::Runs(deadline) = queue.phase else { return true };
        let mut is_under_way = |handle: &mut Handle| {
            let request = self.requests.find(*handle);
            request.is_some_and(|it| {
                it.cohort().is_some()
                    || (it.recon.is_none() && !matches!(it.stage, Stage::Throttled(..)))
            })
        };
        while queue.members.pop_if(|it| !is_under_way(it)).is_some() {}
        if !queue.members.is_empty() && !context.is_due(deadline) {
            return true;
        }
        queue.members.clear();
        let is_good = self.cohorts.conflicts.note_cohort_ended(
            subject,
            std::mem::take(&mut queue.commits),
            context,
        );
        let interval = context.tuning.sequencer.admission.room;
        if is_good && queue.announced_at.is_none_or(|at| context.now - at >= interval) {
            queue.announced_at = Some(context.now);
            queue.claim.announce(context);
        }
        // The gateway may get results before it hears of their epoch.
        queue.claim.end(self.admission.lines.epoch.max(self.cohorts.last_decided), context);
        let is_needed = !queue.calls.is_empty() || !queue.held.is_empty();
        if is_needed {
            queue.claim =
                Claim::make(subject, self.cohorts.next_ticket(), queue.claim.after, context);
            queue.phase = Phase::AwaitsLease;
            queue.claim.poll(context);
        }
        is_needed
    }

    fn begin_cohort(&mut self, subject: Subject, queue: &mut Queue, context: &mut Context) {
        let (mut calls, mut works, mut payer) = (Vec::new(), Vec::new(), None);
        let (mut allowance, mut all) = (Allowance::MIN, Size::default());
        while calls.len() < queue.max_size
            && all.bytes + ReconQuery::MAX_ALLOWANCE.bytes() <= ReconQuery::MAX_ROOM.bytes()
            && let Some((_, handle)) = queue.calls.pop_first()
        {
            if !self.requests.contains(handle) {
                continue;
            }
            let slot = handle.slot as usize;
            let charge = self.quote(slot, context);
            let submission = &self.requests[slot].submission;
            if self.admission.health_issue(submission, charge.payer()).is_some() {
                self.offer(slot, context);
                continue;
            }
            let own = charge.allowance.min(ReconQuery::MAX_ALLOWANCE);
            allowance = allowance.max(own.raised_by(1).min(ReconQuery::MAX_ALLOWANCE));
            all.bytes += own.bytes();
            payer.get_or_insert((charge.flow, submission.caller.weight));
            calls.push(call_of(submission));
            works.push(charge.expected.min(own).work());
            queue.members.push(handle);
        }
        let Some(payer) = payer else { return self.follow_cohort(queue, context) };
        let query = ReconQuery {
            tenant: subject.tenant,
            allowance,
            room: Allowance::covering(all, 0).max(allowance),
            calls,
            after: queue.claim.after,
            wall_ms: context.wall.steady_ms,
            trip: Trip::WithAnyValues,
            ..ReconQuery::default()
        };
        let home = subject.home(context);
        let has_room = |gate| self.admission.lines.has_overdraft(gate, payer.0, HOP_OVERDRAFTS);
        let survey = (has_room(GateId::Partition(home)) && !self.admission.is_down(home))
            .then(|| Survey::begin(query, home, (payer, works), &mut self.admission, context));
        match survey.flatten() {
            Some(survey) => {
                context.wake_by(survey.deadline);
                queue.phase = Phase::Surveys(Box::new(survey));
            }
            // The first call goes with the keys that it has, and waits at the gate for all.
            None => self.offer_cohort(subject, queue, vec![Some(ReconCall::default())], context),
        }
    }

    fn end_survey(&mut self, subject: Subject, queue: &mut Queue, context: &mut Context) {
        let Phase::Surveys(survey) = std::mem::replace(&mut queue.phase, Phase::AwaitsLease) else {
            unreachable!("it has a survey")
        };
        let calls = survey.end();
        queue.max_size = match queue.members.len() {
            size if 2 * calls.len() <= size => size / 2,
            _ => context.tuning.sequencer.gateway.max_cohort.min(2 * queue.max_size),
        };
        self.offer_cohort(subject, queue, calls, context);
    }

    /// Offers a member for each of `calls`, and puts the others back.
    fn offer_cohort(
        &mut self,
        subject: Subject,
        queue: &mut Queue,
        calls: Vec<Option<ReconCall>>,
        context: &mut Context,
    ) {
        let mut calls = calls.into_iter();
        for handle in std::mem::take(&mut queue.members) {
            // An earlier copy may have ended it, or its time may be up.
            let (call, request) = (calls.next(), self.requests.find(handle));
            let Some(request) = request else { continue };
            let Some(call) = call else {
                queue.calls.insert((request.arrived, handle));
                continue;
            };
            let Some(call) = call else {
                self.offer(handle.slot as usize, context);
                continue;
            };
            request.min_allowance = request.min_allowance.max(call.cost.unwrap_or(Allowance::MIN));
            let recon = request.recon.as_mut().expect("it discovers its keys");
            recon.take_forecast(call);
            recon.cohort = Some(Membership(subject));
            queue.members.push(handle);
            if self.declare_found(handle.slot as usize, context) {
                self.offer(handle.slot as usize, context);
            }
        }
        queue.phase =
            Phase::AtGates(context.now + context.tuning.sequencer.admission.max_throttle_wait);
        if queue.members.is_empty() {
            self.follow_cohort(queue, context);
        }
        context.wake_by(context.now);
    }

    /// Takes the members of cohorts out of `ready`, and puts a cohort back in its order once all of it is through the gates.
    pub(super) fn line_up_cohorts(&mut self, context: &mut Context) {
        let at_gates =
            self.cohorts.queues.iter().filter(|it| matches!(it.1.phase, Phase::AtGates(_)));
        for subject in Vec::from_iter(at_gates.map(|it| *it.0)) {
            self.with_queue(subject, |gateway, queue| gateway.line_up(queue, context));
        }
    }

    fn line_up(&mut self, queue: &mut Queue, context: &mut Context) {
        queue.members.retain(|&it| self.requests.find(it).is_some_and(|it| it.cohort().is_some()));
        let members = BTreeSet::from_iter(&queue.members);
        self.ready.retain(|handle| !members.contains(handle));
        let is_ready = |it: &Handle| self.requests[it.slot as usize].stage == Stage::Ready;
        let is_late = matches!(queue.phase, Phase::AtGates(deadline) if context.now >= deadline);
        if is_late || queue.members.iter().all(is_ready) {
            let ready = Vec::from_iter(queue.members.iter().copied().filter(is_ready));
            context.counters.count(Event::CohortSent);
            context.counters.add(Event::SentInCohort, ready.len());
            self.ready.extend(ready);
            self.follow_cohort(queue, context);
        }
    }

    /// Sends the held requests after the members. The lease lasts until those have run too.
    fn follow_cohort(&mut self, queue: &mut Queue, context: &mut Context) {
        queue.members.extend(&queue.held);
        self.release_held(queue, context);
        queue.phase =
            Phase::Runs(context.now + context.tuning.sequencer.admission.max_throttle_wait);
    }

    fn release_held(&mut self, queue: &mut Queue, context: &mut Context) {
        for handle in std::mem::take(&mut queue.held) {
            if self.requests.contains(handle) {
                self.offer(handle.slot as usize, context);
                context.wake_by(context.now);
            }
        }
    }
}
