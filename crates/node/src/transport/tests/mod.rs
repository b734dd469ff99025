//! Transports on real loopback sockets, turned by hand.

mod packed;

use std::{io::Write, net, time::Instant};

use bytes::Bytes;
use lockstep_model::Topology;
use lockstep_platform::membership::{Claim, Lease, MembershipError};
use tempfile::TempDir;

use super::*;
use lockstep_platform::{Certs, address};

/// Only ever reached by a test that has failed.
const TIMEOUT: Duration = Duration::from_secs(60);

struct End {
    reactor: Reactor,
    transport: Transport,
    heard: Vec<Message>,
    folder: TempDir,
}

impl End {
    fn new(cluster: &ClusterFile, index: usize, listener: net::TcpListener) -> End {
        End::in_folder(cluster, index, listener, TempDir::new().unwrap())
    }

    fn in_folder(
        cluster: &ClusterFile,
        index: usize,
        listener: net::TcpListener,
        folder: TempDir,
    ) -> End {
        let (reactor, name) = (Reactor::new().unwrap(), cluster.nodes[index].name);
        let mut membership = Membership::load(folder.path(), name).unwrap();
        membership.claim_lease = Some(Lease::grant());
        let mut transport =
            Transport::new(cluster.clone().into(), name, membership, listener, &reactor).unwrap();
        transport.settle(Default::default()).unwrap();
        transport
            .join(reactor.now(), Charter { genesis: Default::default(), founders: Vec::new() });
        End { reactor, transport, heard: Vec::new(), folder }
    }

    /// A new machine that takes the name of node `index`.
    fn replacing(cluster: &ClusterFile, index: usize) -> End {
        let (listener, folder) = (address::listen_anywhere(), TempDir::new().unwrap());
        let mut node = cluster.nodes[index].clone();
        node.peer = listener.local_addr().unwrap().to_string();
        let mut membership = Membership::load(folder.path(), node.name).unwrap();
        membership.claim(node, Default::default(), &cluster.nodes).unwrap();
        membership.store_news().unwrap();
        End::in_folder(cluster, index, listener, folder)
    }

    /// Gives it the certificate of the node at `index`.
    fn certified(mut self, certs: &Certs, index: usize) -> End {
        let name = self.transport.cluster.nodes[index].name;
        self.transport
            .secure(lockstep_platform::security::Identity::load(certs, name).unwrap().into(), None);
        self
    }

    fn say(&mut self, to: NodeId, message: Message) {
        self.transport.send(self.reactor.now(), [(to, message)].into_iter());
    }

    fn turn(&mut self) {
        self.try_turn().unwrap();
    }

    fn try_turn(&mut self) -> Result<(), NodeError> {
        let deadline = self.reactor.now() + Duration::from_micros(200);
        let hear = |_, _, message| self.heard.push(message);
        let now = self.transport.receive(&mut self.reactor, deadline, hear)?;
        self.transport.send(now, std::iter::empty());
        Ok(())
    }
}

/// A cluster whose first `N` nodes have listeners. The second is known by a host name.
fn cluster<const N: usize>() -> (ClusterFile, [net::TcpListener; N]) {
    cluster_of(1)
}

fn cluster_of<const N: usize>(partitions: u16) -> (ClusterFile, [net::TcpListener; N]) {
    let mut cluster = ClusterFile::local(Topology { partitions, lanes: 1 }, 7000).unwrap();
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
    Message::ExecResults {
        origin,
        pace: Default::default(),
        exec_results: Bytes::from(vec![number; bytes]),
    }
}

fn turn_until(a: &mut End, b: &mut End, mut done: impl FnMut(&mut End, &mut End) -> bool) {
    let started = Instant::now();
    while !done(a, b) {
        assert!(started.elapsed() < TIMEOUT);
        a.turn();
        b.turn();
    }
}

#[test]
fn peers_that_read_nothing_share_one_backlog_and_leave_room_for_a_peer_that_reads() {
    let (mut cluster, [first, second, _deaf @ ..]) = cluster::<6>();
    cluster.settings.memory_mb = Some(512);
    let (mut a, mut b) = (End::new(&cluster, 0, first), End::new(&cluster, 1, second));
    for deaf in &cluster.nodes[2..] {
        (0..40).for_each(|_| a.say(deaf.name, note(0, 1 << 20)));
    }
    let share_bytes = cluster.settings_of(a.transport.me).memory.peer_bytes;
    assert!(a.transport.backlog_bytes() <= share_bytes + (4 << 20));

    let larger_than_the_share = note(1, share_bytes + 1);
    a.say(b.transport.me, larger_than_the_share.clone());
    turn_until(&mut a, &mut b, |_, b| !b.heard.is_empty());
    assert!(b.heard == [larger_than_the_share]);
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
fn a_refusal_that_arrives_after_its_senders_own_call_does_not_count() {
    let (cluster, [first, _, third]) = cluster();
    let (mut a, mut b) = (End::new(&cluster, 0, first), End::new(&cluster, 2, third));
    a.say(b.transport.me, note(1, 1));
    b.say(a.transport.me, note(1, 1));
    turn_until(&mut a, &mut b, |a, b| a.heard.len() == 1 && b.heard.len() == 1);

    let key = b.transport.peers[&a.transport.me].accepted.unwrap();
    b.transport.connections[key].push(&Item::NotAtYourAddress);
    b.transport.connections[key].push(&Item::Message(note(2, 1)));
    b.transport.to_write.push(key);
    turn_until(&mut a, &mut b, |a, _| a.heard.len() == 2);
    assert!(a.transport.membership.known.rejections().is_empty());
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
        assert_eq!(a.transport.connections.iter().filter(|(_, it)| !it.is_probe).count(), 2);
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
fn writers_keep_each_peers_messages_in_order_and_finish_the_last_turn() {
    const PEERS: usize = 17;
    const ROUNDS: u8 = 100;
    for has_tls in [false, true] {
        let (cluster, listeners) = cluster_of::<{ PEERS + 1 }>(5);
        let (certs, _folder) = certs(&cluster);
        let mut ends = listeners.into_iter().enumerate().map(|(index, listener)| {
            let end = End::new(&cluster, index, listener);
            if has_tls { end.certified(&certs, index) } else { end }
        });
        let (mut a, mut peers) = (ends.next().unwrap(), Vec::from_iter(ends));
        a.transport.writers = Writers::new(8);
        // The large ones do not fit in a socket's buffer.
        let note_of = |round| note(round, if round % 50 == 9 { 3 << 20 } else { 100 });
        let broadcast = |a: &mut End, round| {
            let messages = cluster.nodes[1..].iter().map(|node| (node.name, note_of(round)));
            a.transport.send(a.reactor.now(), messages);
        };
        // The peers read one after another, so on a busy machine the last would be given up as dead.
        for peer in &mut peers {
            a.say(peer.transport.me, note_of(0));
            turn_until(&mut a, peer, |_, peer| !peer.heard.is_empty());
        }
        for (_, connection) in &a.transport.connections {
            socket2::SockRef::from(connection.link.stream.socket().unwrap())
                .set_tcp_user_timeout(None)
                .unwrap();
        }
        for round in 1..ROUNDS {
            broadcast(&mut a, round);
            for peer in peers.iter_mut().filter(|_| round % 20 == 19) {
                turn_until(&mut a, peer, |_, peer| peer.heard.len() > round.into());
            }
        }
        broadcast(&mut a, ROUNDS);
        drop(a);
        let started = Instant::now();
        for peer in &mut peers {
            while peer.heard.len() <= ROUNDS.into() && started.elapsed() < TIMEOUT {
                peer.turn();
            }
            assert!(peer.heard.iter().cloned().eq((0..=ROUNDS).map(note_of)));
        }
    }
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

/// `old` speaks to `peer`, who must not hear it, until it learns that it has been replaced.
fn assert_turned_away(old: &mut End, peer: &mut End) {
    let started = Instant::now();
    peer.heard.clear();
    let error = loop {
        assert!(started.elapsed() < TIMEOUT);
        old.say(peer.transport.me, note(0, 10));
        peer.turn();
        if let Err(error) = old.try_turn() {
            break error;
        }
    };
    peer.turn();
    assert!(matches!(error, NodeError::Membership(MembershipError::Replaced { .. })), "{error}");
    assert!(peer.heard.is_empty());
}

#[test]
fn whoever_hears_from_someone_who_met_the_replacement_is_deaf_to_the_old_machine() {
    let (cluster, [first, second, third]) = cluster();
    let mut old = End::new(&cluster, 0, first);
    let (mut witness, mut distant) = (End::new(&cluster, 1, second), End::new(&cluster, 2, third));
    old.say(distant.transport.me, note(1, 10));
    turn_until(&mut old, &mut distant, |_, distant| distant.heard.len() == 1);
    witness.say(distant.transport.me, note(2, 10));
    turn_until(&mut witness, &mut distant, |_, distant| distant.heard.len() == 2);

    let mut new = End::replacing(&cluster, 0);
    new.say(witness.transport.me, note(3, 10));
    turn_until(&mut new, &mut witness, |_, witness| witness.heard.len() == 1);
    witness.say(distant.transport.me, note(4, 10));
    turn_until(&mut witness, &mut distant, |_, distant| distant.heard.len() == 3);

    assert!(!new.transport.peers.contains_key(&distant.transport.me), "the two have met");
    assert_turned_away(&mut old, &mut distant);
    distant.say(new.transport.me, note(5, 10));
    turn_until(&mut distant, &mut new, |_, new| new.heard == [note(5, 10)]);
}

#[test]
fn a_node_that_remembers_a_former_replacement_finds_the_next_by_its_cluster_file() {
    let (mut cluster, [first, second]) = cluster();
    let mut peer = End::new(&cluster, 1, second.try_clone().unwrap());
    let mut former = End::replacing(&cluster, 0);
    former.say(peer.transport.me, note(1, 10));
    turn_until(&mut former, &mut peer, |_, peer| peer.heard.len() == 1);
    drop((former, peer.transport));

    // The next machine is at the address in the file, and calls nobody.
    cluster.nodes[0].api = "127.0.0.1:1".into();
    let (node, folder) = (cluster.nodes[0].clone(), TempDir::new().unwrap());
    let mut membership = Membership::load(folder.path(), node.name).unwrap();
    membership.claim(node, Claim { earlier: 1, ..Claim::default() }, &cluster.nodes).unwrap();
    membership.store_news().unwrap();
    let mut next = End::in_folder(&cluster, 0, first, folder);
    let mut peer = End::in_folder(&cluster, 1, second, peer.folder);
    turn_until(&mut peer, &mut next, |peer, next| {
        peer.say(next.transport.me, note(2, 10));
        !next.heard.is_empty()
    });
}

#[test]
fn a_restarted_peer_still_turns_the_old_machine_away() {
    let (cluster, [first, second]) = cluster();
    let mut peer = End::new(&cluster, 1, second.try_clone().unwrap());
    let mut out_of_reach = cluster.clone();
    out_of_reach.nodes[0].peer = "127.0.0.1:1".into();
    let mut new = End::replacing(&out_of_reach, 0);
    new.say(peer.transport.me, note(1, 10));
    turn_until(&mut new, &mut peer, |_, peer| peer.heard.len() == 1);
    drop((new, peer.transport));

    let mut peer = End::in_folder(&cluster, 1, second, peer.folder);
    assert_turned_away(&mut End::new(&cluster, 0, first), &mut peer);
}

#[test]
fn of_two_machines_that_claim_a_name_at_once_the_lesser_stops() {
    let (cluster, [_, second]) = cluster();
    let mut peer = End::new(&cluster, 1, second);
    let mut rivals = [(); 2].map(|()| End::replacing(&cluster, 0));
    rivals.sort_by_key(|rival| rival.transport.membership.fence.mine());
    let [lesser, greater] = &mut rivals;
    greater.say(peer.transport.me, note(1, 10));
    turn_until(greater, &mut peer, |_, peer| peer.heard.len() == 1);
    assert_turned_away(lesser, &mut peer);
}

/// The copy has the original's cluster file and certificate, but runs elsewhere.
#[test]
fn a_copy_is_neither_heard_nor_told_anything_and_does_not_disturb_its_original() {
    let (cluster, [first, second]) = cluster();
    let (certs, _folder) = certs(&cluster);
    let mut original = End::new(&cluster, 0, first).certified(&certs, 0);
    let mut copy = End::new(&cluster, 0, address::listen_anywhere()).certified(&certs, 0);
    let mut peer = End::new(&cluster, 1, second).certified(&certs, 1);
    let (name, peers_name) = (original.transport.me, peer.transport.me);
    let mut sent = 0;
    turn_until(&mut original, &mut peer, |original, peer| {
        copy.say(peers_name, note(0, 10));
        copy.turn();
        original.say(peers_name, note(1, 10));
        peer.say(name, note(2, 10));
        sent += 1;
        peer.transport.traffic.connections_refused >= 2
    });
    turn_until(&mut original, &mut peer, |a, b| (a.heard.len(), b.heard.len()) == (sent, sent));
    assert!(peer.heard.iter().all(|it| *it == note(1, 10)) && copy.heard.is_empty());
    assert!(copy.transport.traffic().rejection.is_some());
    assert!(original.transport.traffic().rejection.is_none());

    // Nor is the copy heard while the original is down.
    drop(original);
    let refused = peer.transport.traffic.connections_refused;
    turn_until(&mut copy, &mut peer, |copy, peer| {
        copy.say(peers_name, note(0, 10));
        peer.transport.traffic.connections_refused > refused
    });
    assert_eq!(peer.heard.len(), sent);
}

#[test]
fn a_node_that_was_refused_while_its_port_was_closed_is_taken_back() {
    // It does not listen yet, but keeps its port from other tests.
    let first =
        socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM.nonblocking(), None)
            .unwrap();
    first.bind(&std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
    let (mut cluster, [_, second]) = cluster();
    cluster.nodes[0].peer = first.local_addr().unwrap().as_socket().unwrap().to_string();
    let mut a = End::new(&cluster, 0, address::listen_anywhere());
    let mut b = End::new(&cluster, 1, second);
    a.say(b.transport.me, note(1, 10));
    turn_until(&mut a, &mut b, |a, _| a.transport.traffic().rejection.is_some());

    first.listen(16).unwrap();
    a.transport.listener = TcpListener::from_std(first.into());
    a.reactor.seat().register(&a.transport.listener, LISTENER).unwrap();
    turn_until(&mut a, &mut b, |a, _| a.transport.traffic().rejection.is_none());
}

#[test]
fn a_peer_of_another_founding_is_not_heard_and_both_know_why() {
    let (cluster, [_, second]) = cluster();
    let (mut stray, mut peer) = (End::replacing(&cluster, 0), End::new(&cluster, 1, second));
    stray
        .transport
        .join(stray.reactor.now(), Charter { genesis: Default::default(), founders: vec![1] });
    stray.say(peer.transport.me, note(1, 10));
    turn_until(&mut stray, &mut peer, |stray, peer| {
        [stray, peer].iter().all(|end| end.transport.traffic().foreigner.is_some())
    });
    assert!(peer.heard.is_empty());
    assert!(peer.transport.membership.known.all().is_empty(), "its claim to a name was believed");
}

#[test]
fn a_change_to_what_surrounds_the_messages_comes_with_a_new_version() {
    let name = "seq-0-0".parse().unwrap();
    let node = lockstep_platform::NodeEntry { name, api: String::new(), peer: String::new() };
    let claim =
        lockstep_platform::membership::Replacement { incarnation: Default::default(), node };
    let (news, site) = (vec![claim.clone()], Default::default());
    let greeting = lockstep_platform::membership::Greeting {
        name,
        process: 0,
        site,
        claim: Some(claim),
        is_listed: true,
    };
    let mut hello = Hello::new(&cluster::<0>().0, name).addressed_to(name, Some(greeting), false);
    hello.founding = "0".parse().ok();
    lockstep_model::assert_formats!(
        (19, "525172fe369c05f1"),
        [NodeId],
        hello,
        Item::NotAtYourAddress,
        Item::Replacements(news)
    );
}

/// The previous program must be able to read it. Fields may only be added at the end.
#[test]
fn the_hello_of_an_empty_folder_never_changes() {
    let cluster = ClusterFile { id: "c".into(), ..cluster::<0>().0 };
    let [from, to] = ["rep-0-1", "seq-0-2"].map(|name| name.parse().unwrap());
    let mut hello = Hello::new(&cluster, from).addressed_to(to, None, false);
    hello.founding = Some(9.into());
    let [hello, news] = [
        lockstep_model::codec::encode(&hello),
        lockstep_model::codec::encode(&Item::Replacements(Vec::new())),
    ];
    assert!(
        hello[2..].starts_with(&[1, b'c', 1, 1, 216, 4, 1, 0, 1, 0, 0, 2, 1, 9, 0, 0, 0, 0, 0])
    );
    assert_eq!(news[..], [1, 0]);
}
