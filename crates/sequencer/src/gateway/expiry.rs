//! Ends the waits that have lasted too long: for an answer, for a reconnaissance, or at a dead gate.

use lockstep_model::tuning::GatewayTuning;

use super::{
    Answer, Gateway, Refusal, reply,
    request::{Request, Stage},
};
use crate::context::Context;

impl Gateway {
    /// Answers the requests whose time is up, and gives up on slow reconnaissance queries.
    pub(super) fn expire(&mut self, context: &mut Context) {
        let (now, max_wait) = (context.now, context.tuning.sequencer.admission.max_throttle_wait);
        let GatewayTuning { sweep_interval, expiry_interval, forget_after, recon_timeout, .. } =
            context.tuning.sequencer.gateway;
        let is_any_down = self.admission.down().next().is_some();
        let look_at = |request: &Request| match (request.stage, &request.recon) {
            (Stage::InRecon, Some(recon)) if let Some(hop) = recon.hop => {
                hop.started + recon_timeout
            }
            (Stage::AtGates(since, _), _) if is_any_down => since + max_wait,
            _ => request.expires,
        };
        let is_due = |it: &Request| now + sweep_interval > it.expires || now >= look_at(it);
        let carriers = self.requests.iter().filter(|(_, it)| it.convoy.is_some() && is_due(it));
        self.split_convoys(&Vec::from_iter(carriers.map(|(slot, _)| slot)), context);
        self.recall_at_last_call(context);
        let due = |it: &Request| look_at(it).min(it.last_call(context));
        let earliest = self.requests.iter().map(|(_, it)| due(it)).min();
        self.next_expiry = earliest.unwrap_or(now).max(now + expiry_interval);
        let late = self.requests.iter().filter(|(_, request)| {
            now + expiry_interval >= request.expires || now >= look_at(request)
        });
        for slot in late.map(|(slot, _)| slot).collect::<Vec<_>>() {
            let request = &mut self.requests[slot];
            // Examining every request is slow, so timeouts within one sweep end together.
            if now + sweep_interval > request.expires {
                let (answer, is_sent) = (
                    request.last_answer(&self.admission, now),
                    matches!(request.stage, Stage::Sent(_)),
                );
                match request.submission_id.take_if(|_| is_sent) {
                    Some(submission_id) => {
                        request.expires = now + forget_after;
                        reply(submission_id, answer, context);
                    }
                    None => self.finish(slot, answer, context),
                }
                continue;
            }
            self.next_expiry = self.next_expiry.min(request.expires);
            match (request.stage, request.charge) {
                _ if now < look_at(request) => {}
                (Stage::InRecon, _) => self.end_recon(slot, context),
                // A gate that has died with its lane never answers.
                (Stage::AtGates(..), Some(charge)) if request.live_copies == 0 => {
                    if let Some(reason) =
                        self.admission.health_issue(&request.submission, charge.payer())
                    {
                        let refusal = match reason.refusal(max_wait) {
                            // It has waited at a gate, among requests for other keys.
                            Refusal::HotKey { .. } if charge.flow.hot.is_none() => {
                                Refusal::Overloaded
                            }
                            refusal => refusal,
                        };
                        self.finish(slot, Answer::Refused(refusal), context);
                    }
                }
                _ => {}
            }
        }
    }
}
