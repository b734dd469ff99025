//! The sequencers that take this replica's results and row sets.
//!
//! One replica of each partition is *active*: its lane's leader takes all that it makes. The others *trail*, and
//! send nothing (`sequencer/src/path/trail.rs`). Each feed says which a replica is. A leader whose own replica is
//! late invites a trailing one, which is then active for that leader besides being fed by its own dispatcher.
//!
//! Results for a caller at another member of the lane go straight there. That member's own replica sends its results
//! too, in the frame of an acknowledgement, in case the active one cannot reach it.
//!
//! The replica that failed may not have sent what this one has already made. So a replica keeps its last output,
//! and a sequencer that turns to it gets that first.

use lockstep_model::{NodeId, Recent, Time, Zone, message::Message};

use crate::context::Context;

#[derive(Default)]
pub struct Audience {
    /// By zone: until when that sequencer takes the output, if it has said.
    until: [Option<Time>; 3],
    recent: Recent<Message>,
}

impl Audience {
    /// Takes in a [`Down::Active`](lockstep_model::message::Down::Active).
    pub fn hear(&mut self, sequencer: NodeId, is_active: bool, context: &mut Context) {
        let (now, tuning) = (context.now, context.tuning.path);
        if is_active && !self.has_lease(sequencer.zone(), now) {
            self.recent.iter(now, tuning.resend).for_each(|it| context.send(sequencer, it.clone()));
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
        self.recent.push(
            output,
            size_of::<Message>() + bytes,
            context.now,
            context.tuning.path.resend,
        );
    }
}
