//! The sequencers that take this replica's row sets because their own replica is silent or slow.
//!
//! Row sets stay within a pipeline, so one such replica would hold up all of its pipeline's
//! cross-partition work. Its sequencer therefore asks the siblings to *mirror* their row sets to it.
//! That repairs the route once, where asking for each late row set would take a trip for each.

use lockstep_model::{NodeId, Recent, Time, Zone, message::RowSets};

use crate::context::Context;

#[derive(Default)]
pub struct Mirrors {
    /// By zone: when that sequencer's lease ends.
    until: [Time; 3],
    recent: Recent<RowSets>,
}

impl Mirrors {
    /// Renews a lease. If it had lapsed, the sequencer is sent what it may have missed.
    pub fn subscribe(&mut self, sequencer: NodeId, context: &mut Context) {
        let (now, tuning) = (context.now, context.tuning.path);
        if std::mem::replace(&mut self.until[sequencer.zone().index()], now + tuning.lease) <= now {
            for row_sets in self.recent.iter(now, tuning.resend) {
                context.send(sequencer, row_sets.clone());
            }
        }
    }

    /// Sends row sets to this replica's dispatcher, and to each sequencer that holds a lease.
    pub fn send(&mut self, row_sets: RowSets, dispatcher: NodeId, context: &mut Context) {
        for zone in Zone::ALL {
            if zone == dispatcher.zone() || context.now < self.until[zone.index()] {
                context.send(NodeId::Sequencer(context.feeding_lane(), zone), row_sets.clone());
            }
        }
        let bytes = row_sets.bytes();
        self.recent.push(row_sets, bytes, context.now, context.tuning.path.resend);
    }
}
