//! When the gateway has its next *round*, in which it proposes all the requests that are ready.
//!
//! A lane's leader has one on the tick, just in time for its append. Any other gateway's batch waits for that tick at
//! the leader.

use std::time::Duration;

use lockstep_model::Time;

use crate::context::Context;

/// A follower with more requests than this is relieving its leader, and sends only one batch a tick.
const MANY_PENDING: usize = 1024;

#[derive(Default)]
pub struct Rounds {
    last: Option<Time>,
    /// Whether this sequencer leads its lane.
    pub leads: bool,
    /// While its lane's lead is being handed over, the gateway waits for the successor until then.
    pub successor_due: Option<Time>,
}

impl Rounds {
    pub fn next(&self, pending: usize, context: &Context) -> Time {
        let (tick, tuning) = (context.tick.next(), &context.tuning);
        let round = match self.last {
            Some(last) if self.leads && last >= tick => last + tuning.path.wait_for_phase,
            _ if self.leads => tick,
            // Each batch is an entry that every sequencer must handle.
            Some(last) if pending > MANY_PENDING => last + tuning.path.tick,
            last => last.map_or(context.now, |last| last + tuning.sequencer.gateway.batch_interval),
        };
        round.max(self.successor_due.unwrap_or(round))
    }

    /// The next round, if it is on the coming tick.
    pub fn on_tick(&self, context: &Context) -> Option<Time> {
        let soon = context.now + context.tuning.path.budget_period;
        self.leads.then(|| self.next(0, context)).filter(|&it| it <= soon)
    }

    pub fn begin(&mut self, context: &mut Context) {
        self.last = Some(context.now);
        if self.leads {
            context.tick.note_append(context.now);
        }
    }

    /// During a handover, requests queue in the gateway and not in batches.
    pub fn held_for(&self, now: Time) -> Duration {
        self.successor_due.and(self.last).map_or(Duration::ZERO, |it| now - it)
    }
}
