//! Takes a request through its reconnaissance: each hop is admitted, and the keys found are declared.

use lockstep_model::{
    Event, PartitionId, Slot, Wanted,
    message::{Payer, ReconQuery},
    timer,
    txn::Op,
};

use super::{
    Answer, Gateway, Refusal, Submission,
    cohorts::COHORT_HOP,
    recon::{Next, carried_bytes},
    request::{Request, Stage},
};
use crate::context::Context;

/// How often a record's place is drawn again, in search of a healthy partition.
const MAX_DRAWS: usize = 32;

impl Gateway {
    /// Keeps a call that names no partition from being refused for the one that its record has fallen on.
    pub(super) fn place_record(
        &self,
        submission: &mut Submission,
        payer: Payer,
        context: &mut Context,
    ) {
        submission.follow_placement(&context.placement);
        for _ in 0..MAX_DRAWS {
            let refusal = self
                .admission
                .health_issue(submission, payer)
                .map(|it| it.refusal(Default::default()));
            let Some(Refusal::PartitionUnavailable(_) | Refusal::DiskFull(_)) = refusal else {
                return;
            };
            submission.move_record(Slot(context.random.u16(..Slot::COUNT)), &context.placement);
        }
    }

    /// Sends out a reconnaissance query, if the request discovers its keys and the query can be
    /// admitted at once. Otherwise the request is offered with the keys that it has.
    #[inline]
    pub(super) fn start_recon_or_offer(&mut self, slot: usize, context: &mut Context) {
        if !self.join_cohort(slot, context)
            && (self.requests[slot].recon.is_none() || !self.start_recon(slot, context))
        {
            self.offer(slot, context);
        }
    }

    /// Returns whether the query was admitted.
    pub(super) fn start_recon(&mut self, slot: usize, context: &mut Context) -> bool {
        let charge = self.quote(slot, context);
        let request = &mut self.requests[slot];
        let recon = request.recon.as_mut().expect("the request can go stale");
        let allowance = charge.allowance.min(ReconQuery::MAX_ALLOWANCE);
        if recon.is_optimistic
            || !request.submission.discovers
            || recon.is_searching()
            || allowance < request.min_allowance
            || self.admission.health_issue(&request.submission, charge.payer()).is_some()
        {
            return false;
        }
        let (recon_query, partition) = recon.query(&request.submission, allowance, context);
        self.end_charge(slot, context);
        (self.requests[slot].charge, self.requests[slot].stage) = (Some(charge), Stage::InRecon);
        self.hop(slot, recon_query, partition, allowance.bytes(), context)
    }

    /// Sends a query to its next partition, and returns whether that was admitted. The first hop pays
    /// for all the `bytes` that the query may bring back, and a later one for those that it carries.
    fn hop(
        &mut self,
        slot: usize,
        query: ReconQuery,
        to: PartitionId,
        bytes: usize,
        context: &mut Context,
    ) -> bool {
        let Request { recon: Some(recon), submission, charge: Some(charge), .. } =
            &mut self.requests[slot]
        else {
            unreachable!("it is in reconnaissance")
        };
        recon.has_had_query = false;
        if self.admission.admit_hop(submission, charge.flow, (to, query.allowance), bytes, context)
        {
            recon.send(slot as u32, query, to, context);
            let timeout = context.tuning.sequencer.gateway.recon_timeout;
            self.next_expiry = self.next_expiry.min(context.now + timeout);
        }
        recon.has_had_query
    }

    pub fn hear_recon_query(&mut self, recon_query: ReconQuery, context: &mut Context) {
        let slot = recon_query.hop as u32;
        if slot == COHORT_HOP {
            return self.hear_cohorts_query(recon_query, context);
        }
        let recon = self.requests.get_mut(slot as usize).and_then(|request| request.recon.as_mut());
        let Some(recon) =
            recon.filter(|recon| recon.hop.is_some_and(|hop| hop.name == recon_query.hop))
        else {
            return;
        };
        let (next, slot) = (recon.arrived(recon_query, context), slot as usize);
        let goes_on = match next {
            _ if self.has_found_contended_tag(slot) => false,
            Next::Hop(recon_query, partition) => {
                let bytes = carried_bytes(&recon_query);
                self.hop(slot, recon_query, partition, bytes, context)
            }
            Next::Raise(allowance) => {
                context.counters.count(Event::ReconRaised);
                self.requests[slot].min_allowance = allowance;
                self.start_recon(slot, context)
            }
            Next::Submit => false,
        };
        if !goes_on {
            self.end_recon(slot, context);
        }
    }

    /// Goes on after the latest copy was stale, or a rehearsal.
    pub(super) fn run_again(&mut self, slot: usize, wanted: Option<Wanted>, context: &mut Context) {
        context.counters.add(Event::StaleRun, usize::from(wanted.is_some()));
        let (request, is_complete) = (&mut self.requests[slot], wanted.is_none());
        if !is_complete && let Op::Call { module, procedure, .. } = request.submission.txn().op {
            let procedure = timer::handled_procedure(&procedure).unwrap_or(&procedure);
            context.procedures.count([&module, procedure], |it| &mut it.stale_runs);
        }
        request.forget_copy(context.now);
        let recon = request.recon.as_mut().expect("only reconnaissance goes stale");
        let was_in_cohort = recon.cohort.take().is_some();
        let is_undone =
            wanted.is_some_and(|it| recon.went_stale(it, &self.admission.health, context));
        if is_undone && !was_in_cohort && recon.may_join_cohort() {
            self.cohorts.conflicts.note_undone(&request.submission, context);
        }
        self.rehearsals.note_needed(&request.submission, recon.rolled_runs.for_keys, context);
        if !is_complete && !recon.may_run_again(context) && request.live_copies == 0 {
            return self.finish(slot, Answer::Refused(Refusal::Stale), context);
        }
        // A query rolls otherwise, and would find nothing for a run that lacked no key.
        let has_had_query = recon.has_had_query || is_complete;
        if self.declare_found(slot, context)
            && !self.join_cohort(slot, context)
            && (has_had_query || !self.start_recon(slot, context))
        {
            self.offer(slot, context);
        }
    }

    pub(super) fn end_recon(&mut self, slot: usize, context: &mut Context) {
        if self.declare_found(slot, context) && !self.join_cohort(slot, context) {
            self.offer(slot, context);
        }
    }

    /// Returns whether the request goes on. It ends if its tenant has no room for the keys.
    pub(super) fn declare_found(&mut self, slot: usize, context: &mut Context) -> bool {
        let request = &mut self.requests[slot];
        let recon = request.recon.as_mut().expect("it was in reconnaissance");
        let (submission, may_run) = (
            recon.resubmit(&request.submission, &self.rehearsals, context),
            request.live_copies > 0,
        );
        if let Some(charge) = request.charge {
            let submissions = (&request.submission, &submission);
            self.admission.charge_for_growth(submissions, charge.flow, context);
        }
        self.busiest.see(&submission, context.now);
        let has_room = self.requests.grow(slot, submission);
        if !has_room {
            context.counters.count(Event::PendingFull);
            let answer =
                if may_run { Answer::Unknown } else { Answer::Refused(Refusal::Overloaded) };
            self.finish(slot, answer, context);
        }
        has_room
    }
}
