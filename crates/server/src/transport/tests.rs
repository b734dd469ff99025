//! Transports on real loopback sockets, turned by hand.

use std::{io::Write, net, time::Instant};

use bytes::Bytes;
use lockstep_model::Topology;

use super::*;
use crate::address;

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
