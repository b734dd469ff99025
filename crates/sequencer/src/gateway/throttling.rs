//! How a request enters the [queue](super::throttle_queue) of a throttle reason, and how it leaves: by
//! being offered again, by moving to another reason's queue, or by being refused.

use std::time::Duration;

use lockstep_model::{Event, message::Payer};

use super::{
    Answer, Gateway, Handle, Outlook, Patience, Refusal, Request, Stage, ThrottleReason,
    throttle_queue::Queue,
};
use crate::context::Context;

impl Gateway {
    /// Looks at the head of a throttle queue, and returns whether it has left that queue. If it has
    /// not, the rest are held up too.
    pub(super) fn reconsider(
        &mut self,
        handle: Handle,
        queue: Queue,
        outlook: &Outlook,
        context: &mut Context,
    ) -> bool {
        let Some(request) = self.requests.find(handle) else { return true };
        let Stage::Throttled(_, mut since) = request.stage else {
            unreachable!("it is in a queue")
        };
        let (slot, submission) = (handle.slot as usize, &mut request.submission);
        submission.follow_placement(&context.placement);
        if submission.runs_anywhere {
            submission.move_to(self.admission.any_healthy_partition(context));
        }
        let is_down = |partition| self.admission.is_down(partition);
        let route = self.contention.route(&submission.tags, submission.only_partition(), is_down);
        let lane = self.proposals.choose_lane(route.cadence(), &outlook.leaders, context);
        let lane_issue = self.admission.lane_issue(submission, lane, outlook, context);
        let reason =
            lane_issue.or(self.admission.throttle_reason(submission, queue.payer, context));
        let tuning = &context.tuning.sequencer.admission;
        // A long wait must not pass for a failover that has lasted too long, or the token's other
        // requests would be turned away from its start. And a sequencer that has been cut off may hear
        // of a leader before it hears of the partitions.
        let was_cut_off = queue.throttle_reason == ThrottleReason::NoLeader
            && matches!(reason, Some(ThrottleReason::Unavailable(_)));
        if reason != Some(queue.throttle_reason)
            && context.now - since > tuning.max_throttle_wait
            && (was_cut_off || self.may_wait_until_timeout(queue.throttle_reason, queue))
        {
            since = context.now;
            self.requests[slot].stage = Stage::Throttled(queue.throttle_reason, since);
        }
        let limited = reason.filter(|&it| !self.may_wait_until_timeout(it, queue));
        let max_wait = limited.map_or(Duration::MAX, |it| it.patience().max_wait(&context.tuning));
        let request = &mut self.requests[slot];
        let submission = &request.submission;
        let has_outwaited = request.live_copies == 0 && context.now - since > max_wait;
        // A hint may name a partition that is down, and is then better forgotten.
        let is_rerouted = matches!(reason, Some(ThrottleReason::Unavailable(it) | ThrottleReason::Behind(it)) if !submission.names(it));
        match reason.filter(|_| !is_rerouted) {
            None => {
                self.throttle_queue.note_cleared(queue);
                self.offer(slot, context);
            }
            Some(reason) if has_outwaited || outlook.log_time > Some(request.deadline) => {
                request.stage = Stage::Throttled(reason, since);
                let mut answer = request.last_answer(&self.admission, context.now);
                if has_outwaited {
                    // It may have done its waiting for another reason.
                    let queue = Queue { throttle_reason: reason, ..queue };
                    if matches!(answer, Answer::Refused(Refusal::HotKey { .. }))
                        && self.throttle_queue.is_for_cold_key(queue)
                    {
                        answer = Answer::Refused(Refusal::Overloaded);
                    }
                    context.counters.count(Event::ThrottledTooLong);
                    self.throttle_queue.note_outwaited(queue, context.now);
                }
                self.finish(slot, answer, context);
            }
            Some(reason) if reason == queue.throttle_reason => return false,
            Some(reason) => self.throttle(slot, reason, queue.payer, context),
        }
        true
    }

    fn may_wait_until_timeout(&self, reason: ThrottleReason, queue: Queue) -> bool {
        let may_wait = match reason.patience() {
            Patience::WhileFew => self.throttle_queue.is_sparse(queue),
            Patience::LastFew => self.throttle_queue.has_few(queue),
            _ => false,
        };
        may_wait && !self.draining
    }

    pub(super) fn throttle(
        &mut self,
        slot: usize,
        reason: ThrottleReason,
        payer: Payer,
        context: &mut Context,
    ) {
        self.end_charge(slot, context);
        self.requests[slot].leave_cohort();
        if let Request { recon: Some(recon), live_copies: 0, .. } = &mut self.requests[slot]
            && let Refusal::PartitionUnavailable(partition) | Refusal::DiskFull(partition) =
                reason.refusal(Duration::ZERO)
            && recon.avoid(partition)
        {
            return self.end_recon(slot, context);
        }
        self.note(slot, reason, context);
        let (handle, request) = (self.requests.handle(slot), &mut self.requests[slot]);
        // The wait counts from the first reason, so that alternating reasons cannot prolong it.
        let since =
            if let Stage::Throttled(_, since) = request.stage { since } else { context.now };
        context.counters.add(Event::Throttled, usize::from(since == context.now));
        request.stage = Stage::Throttled(reason, since);
        let queue = Queue { throttle_reason: reason, payer, refusable: request.live_copies == 0 };
        let wait = context.tuning.sequencer.admission.max_throttle_wait;
        if (queue.refusable && reason.patience() == Patience::None)
            || request.deferred_refusal().is_some()
        {
            self.finish(slot, Answer::Refused(reason.refusal(wait)), context);
        } else if queue.refusable && self.throttle_queue.turns_away(queue) {
            context.counters.count(Event::ThrottleQueueFull);
            self.finish(slot, Answer::Refused(reason.refusal(wait)), context);
        } else {
            self.throttle_queue.enter(queue, handle);
        }
    }

    pub(super) fn note(&mut self, slot: usize, reason: ThrottleReason, context: &mut Context) {
        context
            .counters
            .add(reason.event(), self.requests[slot].convoy.as_ref().map_or(1, |it| it.aboard));
        self.throttle_queue.note(
            reason,
            || reason.describe(&self.requests[slot].submission),
            context.now,
        );
    }
}
