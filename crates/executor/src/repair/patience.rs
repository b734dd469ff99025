//! The last resort of a replica that fetches state and is left behind again each time.
//!
//! What is kept for a replica [gives way](lockstep_model::Reclaim) before any caller is refused. If
//! the load fills a log faster than even the shortest round of a state transfer and the replay after
//! it, that rule alone would leave the partition with two replicas for as long as the load lasts. So
//! a replica that has had such a *setback* asks to be waited for, and callers may then be throttled.
//!
//! That is bounded four ways. The replica asks only if a few seconds would be enough. Each wait ends
//! after those seconds, unless the replica has moved on. It ends at once when the replica serves,
//! however slow its checkpoints are. And all its waits fall within one short *spell*, after which it
//! may not ask for a long time.

use std::time::Duration;

use lockstep_model::{Event, NodeId, Time, Zone, message::Up};

use crate::context::Context;

#[derive(Default)]
pub struct Patience {
    /// When the last spell began, and how long a wait it has come to.
    spell: Option<(Time, Duration)>,
    /// Whether it has had a setback since it last served.
    is_behind: bool,
    transfer_finished: Option<Time>,
}

impl Patience {
    /// Notes that a round which took this long was outdated, and that the next will hardly be shorter.
    pub fn set_back(&mut self, took: Duration, context: &mut Context) {
        let (now, tuning) = (context.now, context.tuning.executor);
        if took <= tuning.max_patience {
            self.spell.take_if(|(began, _)| now - *began > tuning.patience_interval);
            let (_, wait) = self.spell.get_or_insert((now, Duration::ZERO));
            *wait = (2 * took.max(*wait)).clamp(tuning.min_patience, tuning.max_patience);
            self.is_behind = true;
            self.moved_on(context);
        }
    }

    pub fn transfer_started(&mut self, context: &mut Context) {
        let spell = context.tuning.executor.patience_spell;
        if self.transfer_finished.is_some_and(|at| context.now - at < spell) {
            self.set_back(Duration::ZERO, context);
        }
    }

    pub fn transfer_finished(&mut self, context: &mut Context) {
        self.transfer_finished = Some(context.now);
        self.moved_on(context);
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    pub fn caught_up(&mut self, context: &mut Context) {
        self.is_behind = false;
        ask_to_wait(Duration::ZERO, context);
    }

    /// Renews the wait, if a spell is under way.
    pub fn moved_on(&self, context: &mut Context) {
        let spell = context.tuning.executor.patience_spell;
        if let Some((_, wait)) = self.spell.filter(|&(began, _)| context.now - began < spell)
            && self.is_behind
        {
            context.counters.count(Event::AskedForPatience);
            ask_to_wait(wait, context);
        }
    }
}

fn ask_to_wait(wait: Duration, context: &mut Context) {
    for zone in Zone::ALL {
        context.send(NodeId::Sequencer(context.feeding_lane(), zone), Up::WaitFor(wait));
    }
}
