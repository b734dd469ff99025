//! Proves that this sequencer's epochs are recent, however slow its links are.
//!
//! Epochs that arrive steadily may all have been long on their way, with a revocation behind them. Only a round trip
//! shows that. So sequencers send each other a [`Clock`], which echoes the receiver's last. The epoch leader has every epoch.
//! Any other sequencer that has a peer's head was as current, when it sent the echoed reading, as that peer says it is.

use std::collections::BTreeMap;

use lockstep_model::{Epoch, NodeId, Time, message::Clock};

use crate::context::Context;

/// A proof is up to three intervals older for each sequencer that it has passed through.
const PROOF_INTERVALS: u32 = 8;

#[derive(Default)]
pub struct Echoes {
    peers: BTreeMap<NodeId, Peer>,
    /// This sequencer has every epoch that was announced before then.
    pub current_at: Option<Time>,
}

#[derive(Default)]
struct Peer {
    reading: (u64, Time),
    /// What `current_at` may be, once this sequencer has that epoch.
    proof: Option<(Epoch, Time)>,
}

impl Echoes {
    pub fn hear(&mut self, from: NodeId, clock: Clock, head: Epoch, context: &Context) {
        let peer = self.peers.entry(from).or_default();
        peer.reading = clock.reading;
        let (boot, sent) = clock.echo;
        let new = clock.current.filter(|_| boot == context.boot).and_then(|(epoch, ago)| {
            Some((epoch, Time { micros: sent.micros.checked_sub(ago.as_micros() as u64)? }))
        });
        let reached = [peer.proof, new].into_iter().flatten().filter(|it| it.0 <= head);
        self.current_at = self.current_at.max(reached.map(|it| it.1).max());
        peer.proof = peer.proof.filter(|it| it.0 > head).or(new);
    }

    pub fn clock_for(&self, to: NodeId, head: Epoch, context: &Context) -> Clock {
        Clock {
            reading: (context.boot, context.now),
            echo: self.peers.get(&to).map(|it| it.reading).unwrap_or_default(),
            current: self.current_at.map(|at| (head, context.now - at)),
        }
    }

    pub fn is_current(&self, now: Time, context: &Context) -> bool {
        let lifetime = context.tuning.sequencer.status.heartbeat_interval * PROOF_INTERVALS;
        context.format < Clock::FORMAT || self.current_at.is_some_and(|at| now - at < lifetime)
    }
}
