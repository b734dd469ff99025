//! Moves a packed replica's messages with a sequencer from their own socket to a channel of a [trunk](super::trunks).
//!
//! Invariant: a peer's channel is sent on only while the peer is heard on it.

use std::{io, time::Duration};

use lockstep_model::{NodeId, Time};

use super::{
    SILENCE, SharedTrunks, Transport, bulk, connection::Connection, link::Stream, peer_entry,
    trunks::FIRST_BYTES,
};

const OPEN_INTERVAL: Duration = Duration::from_secs(1);

impl Transport {
    /// From now on opens a channel to each sequencer that this replica hears.
    pub fn share(&mut self, trunks: SharedTrunks) {
        self.shared_trunks = Some(trunks);
    }

    /// Whether the connection may be read. If it turns out to be a trunk, or to be for [bulk], it is handed over.
    pub(super) fn sort_caller(&mut self, key: usize) -> bool {
        let Some(connection) = self.connections.get_mut(key).filter(|it| it.is_unsorted) else {
            return true;
        };
        let mut first = [0; FIRST_BYTES.len()];
        let peeked = connection.link.stream.socket().map(|it| it.peek(&mut first));
        if matches!(peeked, Some(Err(error)) if error.kind() == io::ErrorKind::WouldBlock) {
            return false;
        }
        connection.is_unsorted = false;
        let is_sequencer = matches!(self.me, NodeId::Sequencer(..));
        if first != if is_sequencer { FIRST_BYTES } else { bulk::FIRST_BYTES } {
            return true;
        }
        let Connection { link, remote, .. } = self.connections.remove(key);
        link.stream.deregister(&self.seat);
        match is_sequencer {
            true => self.trunks.adopt(link, remote),
            false => self.bulk.accept(&link),
        }
        false
    }

    /// Accepts a channel that a caller has opened. False if there is none.
    pub(super) fn accept_channel(&mut self, now: Time) -> bool {
        let Some(channel) = self.trunks.accept() else { return false };
        let remote = channel.trunk.remote;
        _ = self.register(Connection::accept(Stream::Channel(channel), remote, now));
        self.limit_strangers(now);
        true
    }

    /// False if a frame for `to` will share one of a trunk's that has been counted.
    pub(super) fn opens_trunk_frame(&self, to: NodeId) -> bool {
        let key = self.peers.get(&to).and_then(|peer| peer.channel);
        key.and_then(|key| self.connections[key].link.stream.channel())
            .is_none_or(|it| it.opens_frame())
    }

    /// Sends on the channel `key` from now on, since `from` has just spoken on it.
    pub(super) fn choose_channel(&mut self, key: usize, from: NodeId) {
        let peer = peer_entry(&mut self.peers, &self.cluster, &self.membership, from);
        if let Some(former) = peer.channel.replace(key).filter(|&it| it != key) {
            self.connections[former].link.stream.shut_down();
        }
    }

    /// `from` has just spoken on the socket `key`. Gives up a silent channel, or opens one.
    pub(super) fn review_channel(&mut self, now: Time, key: usize, from: NodeId) {
        let peer = peer_entry(&mut self.peers, &self.cluster, &self.membership, from);
        let is_silent = |it: &Connection| it.heard_at.is_none_or(|at| now - at >= SILENCE);
        if let Some(silent) = peer.channel.take_if(|it| is_silent(&self.connections[*it])) {
            self.connections[silent].link.stream.shut_down();
        }
        let Some(trunks) = &self.shared_trunks else { return };
        if peer.channel.is_some() || now < peer.open_channel_at {
            return;
        }
        peer.open_channel_at = now + OPEN_INTERVAL;
        if let (NodeId::Sequencer(..), Some(greeting)) = (from, &self.connections[key].greeting)
            && let Some(remote) = peer.address.current(now)
        {
            let opened: io::Result<_> = trunks.open(remote, greeting.process).and_then(|channel| {
                self.register(Connection::open(channel, from, &self.hello, &self.membership, now))
            });
            _ = opened.inspect_err(|error| tracing::debug!("no channel to {from}: {error}"));
        }
    }
}
