//! A sequencer's replay of the log, and what waits for it.
//!
//! After a power cut, all sequencers assemble the log again while all replicas replay it. Slices that
//! trickled out would make the replicas send their row sets a few at a time, and ask again and again for
//! those of lanes that are further behind. Carrying all that would leave the sequencers little time to
//! assemble. So a sequencer that has just started feeds nobody until it has caught up, or has stopped gaining.

use lockstep_model::{Epoch, Time};

use crate::{assemble::Assembler, context::Context, epochs::Chain};

#[derive(Default)]
pub struct CatchUp {
    /// In a replay: the fewest epochs that have been left, and when they were first so few.
    best: Option<(u64, Time)>,
    head: Epoch,
    has_caught_up: bool,
}

impl CatchUp {
    pub fn follow(&mut self, assembler: &Assembler, chain: &Chain, context: &Context) {
        let (head, max_lag) = (chain.head().epoch, context.tuning.sequencer.status.max_lag_epochs);
        let lag = head.0.saturating_sub(assembler.done().0);
        // Learning of many epochs at once is not falling behind.
        let has_leapt = std::mem::replace(&mut self.head, head) < head.back(max_lag);
        self.has_caught_up |= assembler.has_caught_up(chain, context);
        self.best = match self.best {
            _ if lag <= max_lag => None,
            Some((least, _)) if lag >= least && !has_leapt => self.best,
            _ => Some((lag, context.now)),
        };
    }

    pub fn is_gaining(&self, context: &Context) -> bool {
        let patience = context.tuning.sequencer.status.stand_in_after;
        self.best.is_some_and(|(_, since)| context.now - since < patience)
    }

    pub fn holds_slices(&self, context: &Context) -> bool {
        !self.has_caught_up && self.is_gaining(context)
    }
}
