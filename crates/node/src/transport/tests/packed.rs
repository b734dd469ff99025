//! A sequencer and packed replicas, whose trunks are served on a thread as in a real process.

use lockstep_platform::reactor::Host;

use super::*;

const REPLICAS: [usize; 3] = [3, 6, 9];

struct Packed {
    cluster: ClusterFile,
    sequencer: End,
    replicas: Vec<End>,
    certs: (Certs, TempDir),
}

impl Packed {
    /// It returns once all are on channels.
    fn new() -> Packed {
        let (cluster, listeners) = cluster_of::<10>(3);
        let (certs, trunks) = (certs(&cluster), SharedTrunks::start(&Host::new().unwrap(), || {}));
        let ends = listeners.into_iter().enumerate().filter(|(at, _)| at % 3 == 0);
        let mut ends = ends.map(|(at, it)| End::new(&cluster, at, it).certified(&certs.0, at));
        let (sequencer, mut replicas) = (ends.next().unwrap(), Vec::from_iter(ends));
        replicas.iter_mut().for_each(|it| it.transport.share(trunks.as_ref().unwrap().clone()));
        let mut packed = Packed { cluster, sequencer, replicas, certs };
        packed.await_channels();
        packed
    }

    fn await_channels(&mut self) {
        for replica in &mut self.replicas {
            turn_until(&mut self.sequencer, replica, |sequencer, replica| {
                replica.say(sequencer.transport.me, note(0, 0));
                sequencer.say(replica.transport.me, note(0, 0));
                channel_of(sequencer, replica).and(channel_of(replica, sequencer)).is_some()
            });
        }
    }
}

fn channel_of<'a>(end: &'a End, to: &End) -> Option<&'a channel::Channel> {
    let key = end.transport.peers.get(&to.transport.me)?.channel?;
    end.transport.connections[key].link.stream.channel()
}

fn frames(end: &End) -> u64 {
    let counters = end.transport.traffic.sent_by_kind.counters();
    counters.filter(|(name, _)| name.starts_with("frames")).map(|(_, count)| count).sum()
}

#[test]
fn a_turns_messages_to_all_replicas_leave_in_one_frame_and_each_gets_its_own() {
    let Packed { mut sequencer, mut replicas, .. } = Packed::new();
    let trunk = channel_of(&sequencer, &replicas[0]).unwrap().trunk.clone();
    assert!(
        replicas.iter().all(|it| Arc::ptr_eq(&channel_of(&sequencer, it).unwrap().trunk, &trunk))
    );
    for bytes in [10, 5000, 300 << 10, 5 << 20] {
        let before = frames(&sequencer);
        let notes = (1..).zip(&replicas).map(|(number, it)| (it.transport.me, note(number, bytes)));
        sequencer.transport.send(sequencer.reactor.now(), notes);
        assert_eq!(frames(&sequencer), before + 1);
        for (number, replica) in (1..).zip(&mut replicas) {
            let own = note(number, bytes);
            turn_until(&mut sequencer, replica, |_, it| it.heard.contains(&own));
            assert!(replica.heard.drain(..).all(|it| it == own || it == note(0, 0)));
            replica.say(sequencer.transport.me, own.clone());
            turn_until(&mut sequencer, replica, |it, _| it.heard.contains(&own));
        }
    }
}

#[test]
fn a_replica_that_reads_nothing_holds_up_no_other_and_later_gets_all_in_order() {
    let Packed { mut sequencer, mut replicas, .. } = Packed::new();
    let [stalled, brisk, _] = &mut replicas[..] else { unreachable!() };
    let notes = Vec::from_iter((1..=20).map(|number| note(number, 400 << 10)));
    for note in &notes {
        sequencer.say(stalled.transport.me, note.clone());
        sequencer.say(brisk.transport.me, note.clone());
        turn_until(&mut sequencer, brisk, |_, it| it.heard.last() == Some(note));
    }
    turn_until(&mut sequencer, stalled, |_, it| it.heard.last() == notes.last());
    assert!(stalled.heard.ends_with(&notes));
}

#[test]
fn messages_go_on_when_a_trunk_is_lost_and_it_is_dialled_again() {
    let mut packed = Packed::new();
    let (sequencer, replica) = (&mut packed.sequencer, &mut packed.replicas[0]);
    channel_of(sequencer, replica).unwrap().trunk.link.stream.shut_down();
    for replica in &mut packed.replicas {
        turn_until(sequencer, replica, |a, b| channel_of(a, b).is_none());
        sequencer.say(replica.transport.me, note(1, 10));
        turn_until(sequencer, replica, |_, it| it.heard.contains(&note(1, 10)));
    }
    packed.await_channels();
}

/// Each comes by the trunk of replicas that are heard.
#[test]
fn a_channel_lets_in_neither_a_copy_of_a_replica_nor_another_nodes_certificate() {
    let Packed { cluster, mut sequencer, replicas, certs } = Packed::new();
    let (name, trunk) =
        (sequencer.transport.me, &channel_of(&replicas[0], &sequencer).unwrap().trunk.clone());
    let [mut original, ..] = <[End; 3]>::try_from(replicas).ok().unwrap();
    for certificate in [REPLICAS[0], REPLICAS[1]] {
        let mut intruder = End::new(&cluster, REPLICAS[0], address::listen_anywhere())
            .certified(&certs.0, certificate);
        let Transport { hello, membership, .. } = &intruder.transport;
        let connection =
            Connection::open(trunk.open(), name, hello, membership, intruder.reactor.now());
        connection.push(&Item::Message(note(9, 10)));
        intruder.transport.register(connection).unwrap();
        let refused = sequencer.transport.traffic.connections_refused;
        turn_until(&mut sequencer, &mut intruder, |sequencer, _| {
            original.turn();
            sequencer.transport.traffic.connections_refused > refused
        });
        sequencer.say(original.transport.me, note(certificate as u8, 10));
        turn_until(&mut sequencer, &mut intruder, |_, _| {
            original.turn();
            original.heard.contains(&note(certificate as u8, 10))
        });
        assert!(!sequencer.heard.contains(&note(9, 10)) && intruder.heard.is_empty());
    }
}

#[test]
fn a_replaced_replica_is_turned_away_on_its_channel_and_its_neighbours_are_not() {
    let Packed { cluster, mut sequencer, mut replicas, certs } = Packed::new();
    let mut new = End::replacing(&cluster, REPLICAS[0]).certified(&certs.0, REPLICAS[0]);
    turn_until(&mut sequencer, &mut new, |sequencer, new| {
        new.say(sequencer.transport.me, note(1, 10));
        sequencer.heard.contains(&note(1, 10))
    });
    drop(new);
    sequencer.heard.clear();
    replicas[0].say(sequencer.transport.me, note(2, 10));
    let started = Instant::now();
    while replicas[0].try_turn().is_ok() {
        assert!(started.elapsed() < TIMEOUT);
        sequencer.turn();
    }
    replicas[1].say(sequencer.transport.me, note(3, 10));
    turn_until(&mut sequencer, &mut replicas[1], |it, _| it.heard.contains(&note(3, 10)));
    assert!(!sequencer.heard.contains(&note(2, 10)));
}

#[test]
fn a_caller_that_breaks_a_trunks_rules_loses_it() {
    use channel::Piece;
    let data = || Piece::Data(0, vec![0; channel::MAX_PIECE_BYTES].into());
    let (cluster, [listener]) = cluster();
    let mut sequencer = End::new(&cluster, 0, listener);
    for piece in [Piece::Open(0), data()] {
        let (mut outbox, mut wire) = (Outbox::default(), Vec::new());
        for piece in [Piece::Open(0), piece] {
            outbox.push(&piece);
            outbox.write_to(&mut wire).unwrap();
        }
        assert!(wire.starts_with(&trunks::FIRST_BYTES));
        let mut caller = net::TcpStream::connect(&cluster.nodes[0].peer).unwrap();
        let caller = thread::spawn(move || {
            caller.set_read_timeout(Some(TIMEOUT)).unwrap();
            let ended =
                caller.write_all(&wire).and_then(|()| io::copy(&mut caller, &mut io::sink()));
            assert!(!ended.is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock));
        });
        while !caller.is_finished() {
            sequencer.turn();
        }
        caller.join().unwrap();
    }
}
