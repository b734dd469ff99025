//! The reconnaissance queries and requests for previews that a trailing replica puts off.
//!
//! Gateways ask all three replicas, and use the first answer. A trailing replica's rows are old, and its cache is not
//! the one that the request will need. So it leaves the active replica time to answer first.

use std::collections::VecDeque;

use lockstep_model::{NodeId, Time, Zone, codec, message::Relayed};

use super::Running;
use crate::context::Context;

/// No budget counts them.
const MAX_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Deferred {
    /// Oldest first, each with when it came, its size, and its route.
    questions: VecDeque<(Time, usize, (NodeId, Zone), Relayed)>,
    bytes: usize,
}

impl Deferred {
    pub fn push(&mut self, route: (NodeId, Zone), question: Relayed, now: Time) {
        if self.bytes < MAX_BYTES {
            let bytes = size_of::<Relayed>() + codec::encoded_len(&question);
            self.bytes += bytes;
            self.questions.push_back((now, bytes, route, question));
        }
    }
}

impl Running {
    pub fn is_active(&self, now: Time) -> bool {
        self.audience.is_active(self.subscription.dispatcher().zone(), now)
    }

    pub(super) fn take_deferred(&mut self, context: &mut Context) {
        while let Some(&(came, bytes, (from, via), _)) = self.deferred.questions.front() {
            // It usually shares the turn of the next batch.
            let tuning = &context.tuning.path;
            if context.now < came + tuning.trail / 2 && !self.is_active(context.now) {
                return context.wake_by(came + tuning.trail * 3 / 2);
            }
            let (.., question) = self.deferred.questions.pop_front().expect("it has a front");
            self.deferred.bytes -= bytes;
            self.receive_relayed(from, via, question, context);
        }
    }
}
