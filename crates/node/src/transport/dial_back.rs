//! Checks that a caller is the process at its name's address.
//!
//! `lockstep_membership::dial_back` has the rule. An unconfirmed caller's connection is not read
//! meanwhile, so it loses nothing. The check is a connection of its own, a *probe*, which ends after
//! the two hellos. An ordinary dial would make the peer give up the connection that it is using.

use std::{io, time::Duration};

use lockstep_membership::dial_back::Verdict;
use lockstep_model::{NodeId, Time};
use lockstep_platform::membership::{MembershipError, Rejection};

use super::{
    Transport,
    connection::{Check, Connection, Item, REFUSAL_PAUSE},
    peer_entry,
};

/// A probe waits this long at a time for a host name to be looked up.
const LOOK_UP_PAUSE: Duration = Duration::from_millis(2);

impl Transport {
    /// Acts on what has just been read from a connection.
    pub(super) fn check_callers(&mut self, now: Time, key: usize, was_greeted: bool) {
        let Some(connection) = self.connections.get_mut(key) else { return };
        let Some(peer) = connection.peer.filter(|_| connection.is_greeted()) else { return };
        let (dialled, is_probe, remote) =
            (connection.dialled, connection.is_probe, connection.remote);
        if let Some(opinion) = connection.opinion.take() {
            if let Some(greeting) = connection.greeting.as_ref().filter(|_| opinion.is_ok()) {
                self.membership.known.set_accepted_by(peer, greeting.incarnation());
            }
            let rejection = opinion.err().filter(|_| !self.has_called_here(key));
            self.note_opinion(now, peer, rejection);
            if rejection.is_some() && self.membership.unheard_claim().is_some() {
                _ = self.open_probe(now, self.me);
            }
        }
        if was_greeted {
            return;
        }
        if self.connections[key].verdict(&self.membership) == Some(Verdict::OtherSite) {
            self.traffic.connections_refused += 1;
            if dialled {
                self.note_opinion(now, peer, Some(Rejection::OtherSite));
            }
            self.complain(
                now,
                format_args!(
                    "refused the peer at {remote}: it is {peer} of a copy of this cluster, or of the \
                     cluster that this one was copied or moved from"
                ),
            );
        }
        if dialled && self.connections[key].is_applicant {
            self.call_on_first_lane();
        }
        if dialled {
            self.review(now, peer);
        }
        if dialled && is_probe {
            self.close(now, key, io::Error::other("the probe has its answer").into());
        }
        self.probe(now, key);
    }

    /// Whether the process at the other end has also dialled this node, and so has found it at its name's address.
    /// Its refusal is then out of date, though it may arrive last, since it comes by another connection.
    fn has_called_here(&self, key: usize) -> bool {
        let process = |it: &Connection| it.greeting.as_ref().map(|greeting| greeting.process);
        self.connections.iter().any(|(_, it)| {
            !it.dialled
                && !it.is_channel()
                && it.is_heard(&self.membership)
                && process(it) == process(&self.connections[key])
        })
    }

    /// Dials back, if this is a caller that waits for that.
    pub(super) fn probe(&mut self, now: Time, key: usize) {
        let Some(Connection { peer: Some(name), check: Check::Pending { probe: None }, .. }) =
            self.connections.get(key)
        else {
            return;
        };
        match self.open_probe(now, *name) {
            Some(Ok(probe)) => self.connections[key].check = Check::Pending { probe: Some(probe) },
            Some(Err(_)) => self.refuse(now, key),
            None => self.chores_at = self.chores_at.min(now + LOOK_UP_PAUSE),
        }
    }

    /// `None` while the host's name is being looked up.
    fn open_probe(&mut self, now: Time, name: NodeId) -> Option<io::Result<usize>> {
        let peer = peer_entry(&mut self.peers, &self.cluster, &self.membership, name);
        let remote = peer.address.current(now)?;
        let dialled = Connection::dial(remote, name, true, &self.hello, &self.membership, now);
        Some(dialled.and_then(|connection| self.register(connection)))
    }

    /// Fails if this connection has found the holder of this node's claim at the claim's address. An empty folder takes
    /// up any claim for its address, though that address may have passed to a successor.
    pub(super) fn check_own_address(&self, key: usize) -> Result<(), MembershipError> {
        let probe = self.connections.get(key).filter(|it| it.dialled && it.peer == Some(self.me));
        let found = probe.and_then(|it| it.greeting.as_ref());
        found.map_or(Ok(()), |found| self.membership.check_own_address(found))
    }

    /// Refuses the caller for which this probe was made, unless it has been confirmed.
    pub(super) fn probe_ended(&mut self, now: Time, probe: usize) {
        let pending = Check::Pending { probe: Some(probe) };
        if let Some((key, _)) = self.connections.iter().find(|(_, it)| it.check == pending) {
            self.refuse(now, key);
        }
    }

    /// Judges every connection with `name` again, since a process has answered at its address.
    fn review(&mut self, now: Time, name: NodeId) {
        let open = self.connections.iter().filter(|(_, it)| it.peer == Some(name) && !it.is_probe);
        for key in open.map(|(key, _)| key).collect::<Vec<_>>() {
            let connection = &mut self.connections[key];
            match (connection.check, connection.verdict(&self.membership)) {
                (Check::Pending { .. }, Some(Verdict::Hear | Verdict::Replaced)) => {
                    connection.admit(&self.membership);
                    self.to_read.push(key);
                }
                (Check::Passed, Some(Verdict::Unconfirmed))
                | (Check::Failed { .. }, Some(Verdict::Hear)) => {
                    self.close(now, key, io::Error::other("its address has changed hands").into());
                }
                _ => {}
            }
        }
    }

    fn refuse(&mut self, now: Time, key: usize) {
        let connection = &mut self.connections[key];
        let (name, remote) = (connection.peer.expect("it has said hello"), connection.remote);
        connection.check = Check::Failed { until: now + REFUSAL_PAUSE };
        connection.push(&Item::NotAtYourAddress);
        self.to_write.push(key);
        self.to_read.push(key);
        self.chores_at = self.chores_at.min(now + REFUSAL_PAUSE);
        self.traffic.connections_refused += 1;
        let address = self.membership.known.peer_address(name, &self.cluster);
        self.complain(
            now,
            format_args!(
                "refused the peer at {remote}: it says that it is {name}, but it is not what answers \
                 at {address}. It may run on a copy of that node's folder"
            ),
        );
    }

    /// Asks the replaced sequencers what they make of this node, so that clients can be sent to them.
    pub(super) fn call_on_unconfirmed(&mut self) {
        let topology = self.cluster.topology();
        for name in
            self.membership.known.unconfirmed().into_iter().filter(|&it| topology.contains(it))
        {
            self.call_on(name);
        }
    }

    /// Records whether `peer` takes this node for the holder of its name.
    pub(super) fn note_opinion(&mut self, now: Time, peer: NodeId, rejection: Option<Rejection>) {
        self.membership.known.set_rejection(peer, rejection);
        if let Some(rejection) = rejection {
            self.complain(now, format_args!("{}", rejection.explain(peer)));
        }
    }
}
