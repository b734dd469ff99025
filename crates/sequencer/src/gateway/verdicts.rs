//! What comes back for a batch: first the epoch that covers it, which makes its requests *saved*,
//! and then three copies of each verdict. The first is acted on, and the others are compared with it.

use lockstep_model::{
    Allowance, Epoch, Event, Position, Verdict,
    codec::{self, Raw},
    log::{BatchId, Offsets},
    message::{Addressed, fingerprint},
};

use super::{
    Answer, Gateway, Handle, Refusal, Stage, Wait,
    flights::{FORGET_AFTER, Member},
    reply,
};
use crate::context::Context;

/// A copy that passes its allowance gets eight times as much. So a request runs five times at most,
/// and the runs that are wasted cost a seventh of the last one's allowance.
const LEVELS_PER_RAISE: u8 = 3;

impl Gateway {
    /// Takes note of an epoch. The requests in the batches that it covers are now saved.
    pub fn hear_epoch(
        &mut self,
        epoch: Epoch,
        batches: Vec<(BatchId, Offsets)>,
        context: &mut Context,
    ) {
        self.flights.note_epoch(context.now);
        for (id, offsets) in batches {
            let Some(flight) = (id.boot == context.boot)
                .then(|| self.flights.cover(id.number, context.now))
                .flatten()
            else {
                continue;
            };
            for (&Member { handle, allowance, .. }, ordinal) in flight.members.iter().zip(0..) {
                // A run that may turn out stale, or pass its allowance, promises nothing.
                let request = self.requests.find(handle).filter(|_| allowance == Allowance::FULL);
                let Some(request) = request.filter(|request| request.recon.is_none()) else {
                    continue;
                };
                let position = *request
                    .saved
                    .get_or_insert(Position { epoch, index: offsets.index_of(ordinal) });
                if let Some(token) =
                    request.token.take_if(|_| request.submission.wait == Wait::Saved)
                {
                    request.expires = context.now + FORGET_AFTER;
                    reply(token, Answer::Saved(position), context);
                }
            }
        }
    }

    pub fn hear_verdicts(&mut self, verdicts: &[u8], context: &mut Context) {
        for Addressed { boot, batch: number, ordinal, cost, verdict: Raw(verdict) } in
            codec::each(verdicts)
        {
            let Some(flight) = self.flights.get(number).filter(|_| boot == context.boot) else {
                continue;
            };
            let Member { handle, allowance, first_verdict } = &mut flight.members[ordinal as usize];
            let copy = fingerprint(verdict);
            match *first_verdict {
                Some(first) if first == copy => {}
                Some(_) => {
                    tracing::error!(number, ordinal, "two replicas gave different verdicts");
                    context.counters.count(Event::CopiesDiffered);
                }
                None => {
                    *first_verdict = Some(copy);
                    flight.unanswered -= 1;
                    let (handle, raised) = (*handle, allowance.raised_by(LEVELS_PER_RAISE));
                    let verdict = codec::decode(verdict).expect("a replica encoded this");
                    self.decide(handle, number, verdict, cost, raised, context);
                }
            }
        }
    }

    #[inline]
    fn decide(
        &mut self,
        handle: Handle,
        number: u64,
        verdict: Verdict,
        cost: Allowance,
        raised: Allowance,
        context: &mut Context,
    ) {
        let Some(request) = self.requests.find(handle) else { return };
        let (slot, is_latest_copy) = (handle.slot as usize, request.stage == Stage::Sent(number));
        match verdict {
            Verdict::Decided(..) => self.admission.learn(&request.submission, cost),
            Verdict::OverAllowance => self.admission.learn(&request.submission, raised),
            _ => {}
        }
        if let Some(charge) = request.charge.take_if(|_| is_latest_copy) {
            self.admission.leave(
                &request.submission,
                charge,
                Some(cost),
                context.now,
                &mut context.counters,
            );
        }
        match verdict {
            Verdict::Decided(position, outcome) => {
                self.finish(slot, Answer::Decided(position, outcome), context)
            }
            // Another copy could still run, once the other request's record has expired.
            Verdict::IdReused if request.live_copies > 1 => {
                self.finish(slot, Answer::Unknown, context)
            }
            Verdict::IdReused => self.finish(slot, Answer::Refused(Refusal::IdReused), context),
            Verdict::Expired => {
                context.counters.count(Event::ExpiredCopy);
                request.live_copies -= 1;
                self.retry(handle, number, context);
            }
            Verdict::OverAllowance | Verdict::Stale(_) if !is_latest_copy => {
                request.live_copies -= 1
            }
            Verdict::OverAllowance | Verdict::Stale(_) if request.token.is_none() => {
                self.finish(slot, Answer::Unknown, context)
            }
            Verdict::OverAllowance => {
                context.counters.count(Event::AllowanceRaised);
                request.live_copies -= 1;
                request.least_allowance = raised.max(cost);
                self.scout_or_enqueue(slot, context);
            }
            Verdict::Stale(wanted) => {
                context.counters.count(Event::StaleRun);
                request.live_copies -= 1;
                let recon = request.recon.as_mut().expect("only reconnaissance goes stale");
                if !recon.went_stale(wanted) && request.live_copies == 0 {
                    return self.finish(slot, Answer::Refused(Refusal::Stale), context);
                }
                self.end_scouting(slot, context);
            }
        }
    }
}
