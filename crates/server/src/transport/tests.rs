//! Transports on real loopback sockets, turned by hand.

use std::{io::Write, net, time::Instant};

use bytes::Bytes;
use lockstep_model::Topology;

use super::*;
use crate::{Certs, address};

/// Only ever reached by a test that has failed.
const PATIENCE: Duration = Duration::from_secs(60);

struct End {
    reactor: Reactor,
    transport: Transport,
    heard: Vec<Message>,
}

impl End {
    fn new(cluster: &ClusterFile, index: usize, listener: net::TcpListener) -> End {
        let reactor = Reactor::new().unwrap();
        let name = cluster.nodes[index].name;
        let transport = Transport::new(cluster.clone().into(), name, listener, &reactor).unwrap();
        End { reactor, transport, heard: Vec::new() }
    }

    /// Gives it the certificate of the node at `index`.
    fn certified(mut self, certs: &Certs, index: usize) -> End {
        let name = self.transport.cluster.nodes[index].name;
        self.transport.secure(Identity::load(certs, name).unwrap(), None);
        self
    }

    fn say(&mut self, to: NodeId, message: Message) {
        self.transport.send(self.reactor.now(), [(to, message)].into_iter());
    }

    fn turn(&mut self) {
        let deadline = self.reactor.now() + Duration::from_micros(200);
        let hear = |_, _, message| self.heard.push(message);
        let now = self.transport.receive(&mut self.reactor, deadline, hear).unwrap();
        self.transport.send(now, std::iter::empty());
    }
}

/// A cluster whose first `N` nodes have listeners. The second is known by a host name.
fn cluster<const N: usize>() -> (ClusterFile, [net::TcpListener; N]) {
    let mut cluster = ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7000).unwrap();
    let listeners = std::array::from_fn(|index| {
        let listener = address::listen_anywhere();
        let host = if index == 1 { "localhost" } else { "127.0.0.1" };
        cluster.nodes[index].peer = format!("{host}:{}", listener.local_addr().unwrap().port());
        listener
    });
    (cluster, listeners)
}

fn note(number: u8, bytes: usize) -> Message {
    let origin = "seq-0-0".parse().unwrap();
    Message::Verdicts { origin, verdicts: Bytes::from(vec![number; bytes]) }
}

fn turn_until(a: &mut End, b: &mut End, mut done: impl FnMut(&mut End, &mut End) -> bool) {
    let started = Instant::now();
    while !done(a, b) {
        assert!(started.elapsed() < PATIENCE);
        a.turn();
        b.turn();
    }
}

#[test]
fn messages_wait_for_the_dial_and_the_reply_comes_back_on_the_same_connection() {
    let (cluster, [first, second]) = cluster();
    let (mut a, mut b) = (End::new(&cluster, 0, first), End::new(&cluster, 1, second));
    let notes = [note(1, 10), note(2, 20 << 20), note(3, 0)];
    notes.iter().for_each(|note| a.say(b.transport.me, note.clone()));
    turn_until(&mut a, &mut b, |_, b| b.heard.len() == 3);
    assert!(b.heard == notes);

    b.say(a.transport.me, note(4, 10));
    turn_until(&mut a, &mut b, |a, _| a.heard == [note(4, 10)]);
    assert_eq!((a.transport.connections.len(), b.transport.connections.len()), (1, 1));
}

#[test]
fn two_nodes_that_dial_at_once_lose_nothing_and_settle_on_one_connection() {
    let (cluster, [first, _, third]) = cluster();
    let (mut a, mut b) = (End::new(&cluster, 0, first), End::new(&cluster, 2, third));
    let dialled = |end: &End, other: &End| {
        end.transport.connections[end.transport.peers[&other.transport.me].active.unwrap()].dialled
    };
    for round in 1.. {
        a.say(b.transport.me, note(1, 10));
        b.say(a.transport.me, note(2, 10));
        turn_until(&mut a, &mut b, |a, b| a.heard.len() == round && b.heard.len() == round);
        assert_eq!(a.transport.connections.len(), 2);
        if dialled(&a, &b) != dialled(&b, &a) {
            break;
        }
        assert!(round < 100);
    }
}

#[test]
fn a_restarted_peer_is_reached_again() {
    let (cluster, [first, second]) = cluster();
    let mut a = End::new(&cluster, 0, first);
    for _life in 0..3 {
        let mut b = End::new(&cluster, 1, second.try_clone().unwrap());
        turn_until(&mut a, &mut b, |a, b| {
            a.say(b.transport.me, note(1, 10));
            !b.heard.is_empty()
        });
    }
}

#[test]
fn a_paused_peer_costs_its_own_messages_and_no_others() {
    let (cluster, [first, second, _paused]) = cluster();
    let (mut a, mut b) = (End::new(&cluster, 0, first), End::new(&cluster, 1, second));
    turn_until(&mut a, &mut b, |a, _| {
        a.say(cluster.nodes[2].name, note(0, 4 << 20));
        a.transport.traffic.messages_dropped > 0
    });
    a.say(b.transport.me, note(1, 10));
    turn_until(&mut a, &mut b, |_, b| b.heard == [note(1, 10)]);
}

#[test]
fn strangers_are_refused_and_never_heard() {
    let changes: [fn(&mut ClusterFile); 4] = [
        |theirs| theirs.id = "another".into(),
        |theirs| theirs.partitions += 1,
        |theirs| theirs.settings.request_ttl_s = Some(1),
        |theirs| theirs.nodes[0].name = theirs.nodes[2].name,
    ];
    for change in changes {
        let (ours, [first, second]) = cluster();
        let mut theirs = ours.clone();
        change(&mut theirs);
        let (mut a, mut stranger) = (End::new(&ours, 0, first), End::new(&theirs, 1, second));
        stranger.say(theirs.nodes[0].name, note(1, 10));
        let mut browser = net::TcpStream::connect(&ours.nodes[0].peer).unwrap();
        browser.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();

        turn_until(&mut a, &mut stranger, |a, _| a.transport.traffic.connections_refused == 2);
        assert!(a.heard.is_empty() && a.transport.connections.is_empty());
    }
}

fn certs(cluster: &ClusterFile) -> (Certs, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let certs = Certs(folder.path().into());
    certs.issue(cluster, &[]).unwrap();
    (certs, folder)
}

#[test]
fn messages_of_every_size_pass_through_tls_in_both_directions() {
    let (cluster, [first, second]) = cluster();
    let (certs, _folder) = certs(&cluster);
    let mut a = End::new(&cluster, 0, first).certified(&certs, 0);
    let mut b = End::new(&cluster, 1, second).certified(&certs, 1);
    for size in [20 << 20, 0, 1].into_iter().chain((1..40).map(|step| step * 4099)) {
        a.say(b.transport.me, note(1, size));
        turn_until(&mut a, &mut b, |_, b| !b.heard.is_empty());
        b.say(a.transport.me, b.heard[0].clone());
        turn_until(&mut a, &mut b, |a, _| !a.heard.is_empty());
        assert!(mem::take(&mut a.heard) == [note(1, size)] && mem::take(&mut b.heard).len() == 1);
    }
}

#[test]
fn one_nodes_certificate_does_not_pass_for_anothers_whoever_dials() {
    for impostor_dials in [true, false] {
        let (cluster, [first, second]) = cluster();
        let (certs, _folder) = certs(&cluster);
        let mut a = End::new(&cluster, 0, first).certified(&certs, 0);
        let mut impostor = End::new(&cluster, 1, second).certified(&certs, 2);
        match impostor_dials {
            true => impostor.say(a.transport.me, note(1, 10)),
            false => a.say(impostor.transport.me, note(1, 10)),
        }
        turn_until(&mut a, &mut impostor, |a, _| a.transport.traffic.connections_refused > 0);
        assert!(a.heard.is_empty() && impostor.heard.is_empty());
    }
}

#[test]
fn silent_callers_are_kept_few_and_keep_no_peer_out() {
    let (cluster, [first, second]) = cluster();
    let (mut a, mut b) = (End::new(&cluster, 0, first), End::new(&cluster, 1, second));
    let call = |_| net::TcpStream::connect(&cluster.nodes[0].peer).unwrap();
    let _crowd: Vec<_> = (0..2 * SPARE_STRANGERS).map(call).collect();
    b.say(a.transport.me, note(1, 10));
    turn_until(&mut a, &mut b, |a, _| !a.heard.is_empty());
    assert!(a.transport.connections.len() <= cluster.nodes.len() + SPARE_STRANGERS);
}
