//! Answers a repeat from its record, when the request itself cannot be admitted.
//!
//! # The problem
//!
//! A gateway cannot tell a repeat from a new request. If it refused both for as long as some key,
//! partition or quota is unavailable, a caller would not learn an outcome that has long been decided. And once
//! the window of a dated id has ended, a repeat must not run at all.
//!
//! # The idea
//!
//! Whatever the reason for a refusal, the request is first replaced with a *recall*. That names only
//! the id, leaves no record, and has a flow of its own at the gates. If it finds the record, the caller
//! gets the outcome. Otherwise the caller gets the refusal. After the window, it gets
//! `Expired` if the id has certainly never run, and `Forgotten` if the record may have been evicted.
//!
//! Invariant: a recall has no effect, and takes over only from a request that has no live copy.

use lockstep_model::{Time, message::Payer};

use super::{Answer, Gateway, Refusal, Request, Stage};
use crate::context::Context;

/// How many of a payer's requests that were shed at gates may be recalled at a time. Shedding must
/// stay cheaper than running, so in its own flood a repeat may need several tries.
const MAX_SHED_RECALLS: usize = 32;

impl Gateway {
    /// Gives the answer with which a request ends, or `None` if a recall has taken its place.
    #[inline]
    pub(super) fn recall_before(
        &mut self,
        slot: usize,
        answer: Answer,
        context: &mut Context,
    ) -> Option<Answer> {
        let Answer::Refused(refusal) = answer else { return Some(answer) };
        let request = &mut self.requests[slot];
        if let Some(deferred) = request.deferred_refusal().filter(|_| refusal.retryable()) {
            request.live_copies = 0;
            return Some(Answer::Refused(deferred));
        }
        let has_time =
            context.now + context.tuning.sequencer.gateway.sweep_interval <= request.expires;
        if !has_time || !self.is_owed_a_recall(slot, refusal) {
            return Some(answer);
        }
        self.recall(slot, refusal, context);
        None
    }

    /// Puts a recall in the place of a request that has no live copy.
    pub(super) fn recall(&mut self, slot: usize, refusal: Refusal, context: &mut Context) {
        self.end_charge(slot, context);
        let recall = self.requests[slot].submission.recall(refusal, &context.placement);
        self.requests.start_over(slot, recall);
        self.offer(slot, context);
    }

    /// Gives up on the requests that are still waiting for admission at their last call.
    pub(super) fn recall_at_last_call(&mut self, context: &mut Context) {
        let is_due = |request: &Request| {
            request.stage != Stage::Ready
                && (request.last_call(context)..request.expires).contains(&context.now)
        };
        let due = self.requests.iter().filter(|(_, request)| is_due(request));
        let due = Vec::from_iter(
            due.map(|(slot, it)| (slot, it.last_answer(&self.admission, context.now))),
        );
        for (slot, answer) in due {
            if let Answer::Refused(refusal) = answer
                && self.is_owed_a_recall(slot, refusal)
            {
                self.finish(slot, answer, context);
            }
        }
    }

    fn is_owed_a_recall(&self, slot: usize, refusal: Refusal) -> bool {
        let request = &self.requests[slot];
        request.submission.may_be_repeat
            && request.submission_id.is_some()
            && refusal.retryable()
            && !matches!(
                refusal,
                Refusal::DateAhead | Refusal::NotCallable(_) | Refusal::ClocksDisagree
            )
            && self.has_room_to_recall(slot, refusal)
    }

    pub(super) fn has_room_to_recall(&self, slot: usize, refusal: Refusal) -> bool {
        !refusal.is_shed() || self.room_to_recall(self.requests[slot].payer) > 0
    }

    /// How many more of the payer's requests that are shed can be recalled.
    pub(super) fn room_to_recall(&self, payer: Payer) -> usize {
        MAX_SHED_RECALLS.saturating_sub(self.requests.shed_recalls(payer))
    }
}

impl Request {
    /// For a recall that only precedes a refusal: that refusal. It does not wait in a throttle queue.
    #[inline]
    pub fn deferred_refusal(&self) -> Option<Refusal> {
        self.submission.if_not_on_record.filter(Refusal::retryable)
    }

    /// When it must stop waiting for admission, so that a recall still has time. A timeout may be
    /// shorter than any other limit on that wait.
    #[inline]
    pub fn last_call(&self, context: &Context) -> Time {
        if !self.submission.may_be_repeat || self.live_copies > 0 {
            return self.expires;
        }
        let timeout = self.expires - self.arrived;
        let spared = (timeout / 2).min(context.tuning.sequencer.admission.max_throttle_wait);
        self.arrived + (timeout - spared)
    }
}
