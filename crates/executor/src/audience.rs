//! The sequencers that take this replica's results and row sets.
//!
//! One replica of each partition is *active*: its lane's leader takes all that it makes. The others *trail*, and
//! send nothing (`sequencer/src/path/trail.rs`). Its dispatcher tells a replica which it is. A leader whose own replica is
//! late invites a trailing one, which is then active for that leader besides being fed by its own dispatcher.
//!
//! Results for a caller at another member of the lane go straight there. That member's own replica sends its results
//! too, in the frame of an acknowledgement, in case the active one cannot reach it.
//!
//! A large row set goes straight to the three replicas of its receiver, since the leaders would carry its bytes five
//! times between them. An empty one takes its place on the usual path, where it completes its phase.
//!
//! The replica that failed may not have sent what this one has already made. So a replica keeps its last output,
//! and a sequencer that turns to it gets that first.

use std::collections::BTreeMap;

use lockstep_model::{
    Event, NodeId, PartitionId, Recent, Time, Zone,
    codec::Raw,
    message::{Leg, Message, RowSetRun, RowSets},
    slice::LoanId,
};

use crate::context::Context;

#[derive(Default)]
pub struct Audience {
    /// By zone: until when that sequencer takes the output, if it has said.
    until: [Option<Time>; 3],
    /// Each with the partition to which it goes straight, if it does.
    recent: Recent<(Message, Option<PartitionId>)>,
}

impl Audience {
    /// Takes in a [`Down::Active`](lockstep_model::message::Down::Active).
    pub fn hear(&mut self, sequencer: NodeId, is_active: bool, context: &mut Context) {
        let (now, tuning) = (context.now, context.tuning.path);
        if is_active && !self.has_lease(sequencer.zone(), now) {
            let has_sent = Zone::ALL.into_iter().any(|zone| self.has_lease(zone, now));
            for (output, straight_to) in self.recent.iter(now, tuning.resend) {
                match straight_to {
                    None => context.send(sequencer, output.clone()),
                    Some(to) if !has_sent => send_straight(output, *to, context),
                    Some(_) => {}
                }
            }
        }
        self.until[sequencer.zone().index()] =
            Some(if is_active { now + tuning.lease } else { now });
    }

    pub fn has_lease(&self, zone: Zone, now: Time) -> bool {
        self.until[zone.index()].is_some_and(|until| now < until)
    }

    pub fn is_active(&self, dispatcher: Zone, now: Time) -> bool {
        Zone::ALL.into_iter().any(|zone| self.takes(zone, dispatcher, now))
    }

    /// A dispatcher that has yet to say which it wants gets the output.
    fn takes(&self, zone: Zone, dispatcher: Zone, now: Time) -> bool {
        self.until[zone.index()].map_or(zone == dispatcher, |until| now < until)
    }

    /// Sends results or row sets, of so many bytes, to each sequencer that takes them.
    pub fn send(&mut self, output: Message, bytes: usize, dispatcher: Zone, context: &mut Context) {
        let lane = context.feeding_lane();
        let mut takers = Zone::ALL.map(|zone| self.takes(zone, dispatcher, context.now));
        if let Message::ExecResults { origin: NodeId::Sequencer(of, caller), .. } = output
            && of == lane
        {
            if caller == context.me.zone() {
                takers[dispatcher.index()] = true;
            } else if takers.contains(&true) {
                takers = Zone::ALL.map(|zone| zone == caller);
            }
        }
        for zone in Zone::ALL.into_iter().filter(|zone| takers[zone.index()]) {
            context.send(NodeId::Sequencer(lane, zone), output.clone());
        }
        self.keep((output, None), bytes, context);
    }

    pub fn send_row_sets(
        &mut self,
        leg: Leg,
        mut runs: BTreeMap<PartitionId, Vec<u8>>,
        dispatcher: Zone,
        context: &mut Context,
    ) {
        let max_bytes = context.tuning.path.max_relayed_bytes;
        for (&to, run) in runs.iter_mut().filter(|(_, run)| run.len() > max_bytes) {
            if LoanId::each(run).all(|(_, row_set)| row_set.len() <= max_bytes) {
                continue;
            }
            let (all, mut large) = (std::mem::take(run), Vec::new());
            for (id, row_set) in LoanId::each(&all) {
                let is_large = row_set.len() > max_bytes;
                id.append_to(run, if is_large { &[] } else { row_set });
                if is_large {
                    id.append_to(&mut large, row_set);
                }
            }
            let output =
                RowSets::of(leg, [RowSetRun { to, encoded: Raw(&large) }].into_iter()).into();
            if self.is_active(dispatcher, context.now) {
                send_straight(&output, to, context);
            }
            self.keep((output, Some(to)), large.len(), context);
        }
        let row_sets =
            RowSets::of(leg, runs.iter().map(|(&to, run)| RowSetRun { to, encoded: Raw(run) }));
        let bytes = row_sets.bytes();
        self.send(row_sets.into(), bytes, dispatcher, context);
    }

    fn keep(&mut self, output: (Message, Option<PartitionId>), bytes: usize, context: &Context) {
        self.recent.push(
            output,
            size_of::<Message>() + bytes,
            context.now,
            context.tuning.path.resend,
        );
    }
}

/// The replica in this one's zone comes first. If the leaders are together, that is the active one.
fn send_straight(row_sets: &Message, to: PartitionId, context: &mut Context) {
    context.counters.count(Event::SentStraight);
    for steps in 0..3 {
        context.send(NodeId::Replica(to, context.me.zone().plus(steps)), row_sets.clone());
    }
}
