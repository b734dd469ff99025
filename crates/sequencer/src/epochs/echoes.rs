//! Proves how recent this sequencer's epochs are, however slow its links are.
//!
//! Epochs that arrive steadily may all have been long on their way, with a revocation behind them. Only a round trip
//! shows that. So sequencers send each other a [`Clock`], which echoes the receiver's last. A sequencer that has a peer's
//! head was as current, when it sent the echoed reading, as that peer says it is. The proofs begin at the epoch leader,
//! which needs only the echoes of most members.
//!
//! A member whose log holds a change of the configuration beyond its head states that epoch as its head. Most members hold
//! a change before anyone answers it, so no later proof can miss it.

use std::collections::BTreeMap;

use lockstep_model::{Epoch, NodeId, Time, message::Clock};

use crate::context::Context;

#[derive(Default)]
pub struct Echoes {
    peers: BTreeMap<NodeId, Peer>,
    /// This sequencer has every epoch that was announced before then.
    current_at: Option<Time>,
}

#[derive(Default)]
struct Peer {
    reading: (u64, Time),
    /// Its oldest echo whose head this sequencer has yet to reach.
    waiting: Option<Clock>,
    /// This sequencer has every epoch that the peer had then.
    level_at: Option<Time>,
}

impl Echoes {
    pub fn current_at(&self) -> Option<Time> {
        self.current_at
    }

    pub fn hear(&mut self, from: NodeId, clock: Clock, head: Epoch, context: &Context) {
        let peer = self.peers.entry(from).or_default();
        peer.reading = clock.reading;
        let new = Some(clock).filter(|it| it.echo.0 == context.boot);
        for Clock { echo: (_, sent), current_ago, .. } in
            [peer.waiting, new].into_iter().flatten().filter(|it| it.head <= head)
        {
            let ago = current_ago.filter(|&it| it <= sent - Time::default());
            self.current_at = self.current_at.max(ago.map(|it| sent - it));
            peer.level_at = peer.level_at.max(Some(sent));
        }
        peer.waiting = [peer.waiting, new].into_iter().flatten().find(|it| it.head > head);
    }

    /// For the epoch leader. Its followers may know of a commit before it does, or have deposed it.
    pub fn lead(&mut self, context: &Context) {
        let level_at = |member| match member == context.me {
            true => Some(context.now),
            false => self.peers.get(&member)?.level_at,
        };
        let mut times = Vec::from_iter(context.topology.epoch_members().into_iter().map(level_at));
        times.sort_unstable();
        self.current_at = self.current_at.max(times[(times.len() - 1) / 2]);
    }

    pub fn clock_for(&self, to: NodeId, head: Epoch, context: &Context) -> Clock {
        Clock {
            reading: (context.boot, context.now),
            echo: self.peers.get(&to).map(|it| it.reading).unwrap_or_default(),
            head,
            current_ago: self.current_at.map(|at| context.now - at),
            wall: context.wall,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lockstep_model::{Settings, Topology};

    use super::*;

    const TOPOLOGY: Topology = Topology { partitions: 1, lanes: 3 };

    fn at(seconds: u64) -> Time {
        Time::default() + Duration::from_secs(seconds)
    }

    fn context() -> Context {
        Context::new(TOPOLOGY.epoch_members()[0], TOPOLOGY, Settings::default(), 1, at(100))
    }

    fn echo(boot: u64, sent: Time, head: u64, ago_s: Option<u64>) -> Clock {
        let current_ago = ago_s.map(Duration::from_secs);
        Clock {
            reading: (1, at(7)),
            echo: (boot, sent),
            head: Epoch(head),
            current_ago,
            wall: Default::default(),
        }
    }

    #[test]
    fn a_proof_dates_from_this_boots_question_and_needs_the_peers_head() {
        let (mut echoes, context) = (Echoes::default(), &context());
        let peer = TOPOLOGY.epoch_members()[1];
        echoes.hear(peer, echo(!context.boot, at(99), 5, Some(0)), Epoch(5), context);
        echoes.hear(peer, echo(context.boot, at(90), 6, Some(2)), Epoch(5), context);
        assert_eq!(echoes.current_at(), None);
        echoes.hear(peer, echo(context.boot, at(91), 7, Some(2)), Epoch(6), context);
        assert_eq!(echoes.current_at(), Some(at(88)));
    }

    #[test]
    fn the_leader_is_as_current_as_most_members_echoes() {
        let (mut echoes, context) = (Echoes::default(), &context());
        let steps = [(99, None), (90, Some(90)), (95, Some(95))];
        for (&member, (sent, expected)) in TOPOLOGY.epoch_members()[1..].iter().zip(steps) {
            echoes.hear(member, echo(context.boot, at(sent), 5, None), Epoch(5), context);
            echoes.lead(context);
            assert_eq!(echoes.current_at(), expected.map(at));
        }
    }
}
