//! The fuzzer's way into the peer port: from a caller's bytes to the messages that the core would
//! be given. `tests/fuzz/README.md` has the rest.

use std::{net, path::Path, sync::LazyLock};

use lockstep_membership::dial_back::Meeting;
use lockstep_membership::founding::Charter;
use lockstep_model::{NodeId, Time, Topology, codec, message::Message};
use mio::net::TcpStream;

use super::{
    connection::Connection,
    frame::{Outbox, Partial},
    hello::Hello,
};
use lockstep_platform::{
    ClusterFile,
    membership::{Greeting, Membership},
};

static CLUSTER: LazyLock<ClusterFile> = LazyLock::new(|| {
    let cluster = ClusterFile::local(Topology { partitions: 2, lanes: 1 }, 7000).unwrap();
    ClusterFile { id: "a".into(), ..cluster }
});

/// A connection must have a socket, though nothing is read from this one.
static SOCKET: LazyLock<net::TcpStream> = LazyLock::new(|| {
    let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
    net::TcpStream::connect(listener.local_addr().unwrap()).unwrap()
});

fn hello_of(node: NodeId) -> Hello {
    let mut hello = Hello::new(&CLUSTER, node);
    hello.founding = Some(Charter { genesis: Default::default(), founders: Vec::new() }.founding());
    hello.has_charter = true;
    hello
}

/// Bytes that encode as themselves.
struct Verbatim<'a>(&'a [u8]);

impl serde::Serialize for Verbatim<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        use serde::ser::SerializeTuple;
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

/// The caller says a proper hello if `greets`, sends each of `payloads` in a sound frame, and then
/// `noise`. All of it arrives `fragment_bytes` at a time. Returns the number of messages delivered.
pub fn peer(greets: bool, payloads: &[&[u8]], noise: &[u8], fragment_bytes: usize) -> usize {
    let (me, caller) = (CLUSTER.nodes[0].name, CLUSTER.nodes[1].name);
    let (mut outbox, mut wire) = (Outbox::default(), Vec::new());
    let greeting = Greeting {
        name: caller,
        process: 1,
        site: Default::default(),
        claim: None,
        is_listed: true,
    };
    if greets {
        outbox.push(&hello_of(caller).addressed_to(me, Some(greeting.clone()), false));
    }
    for payload in payloads {
        outbox.close_frame();
        outbox.push(&Verbatim(payload));
    }
    outbox.write_to(&mut wire).unwrap();
    wire.extend(noise);

    let (hello, now) = (hello_of(me), Time::default());
    let mut membership = Membership::load(Path::new("/nonexistent"), me).unwrap();
    // It has no folder, so it settles only in memory.
    _ = membership.settle(Default::default(), &CLUSTER.nodes);
    membership.greeted(&greeting, Meeting { was_dialled: true, is_claim_unconfirmed: false });
    let (stream, remote) = (SOCKET.try_clone().unwrap(), ([127, 0, 0, 1], 1).into());
    let mut connection =
        Connection::accept(super::link::Stream::Socket(TcpStream::from_std(stream)), remote, now);
    let (mut partial, mut delivered) = (Partial::default(), 0);
    let mut deliver = |from, message: Message| {
        assert!(from != me && CLUSTER.topology().contains(from));
        assert!(codec::decode::<Message>(&codec::encode(&message)).unwrap() == message);
        delivered += 1;
    };
    _ = wire.chunks(fragment_bytes).try_for_each(|fragment| {
        partial.feed(fragment, |bytes| {
            connection.consume(now, &hello, &mut membership, bytes, &mut deliver)
        })
    });
    delivered
}

#[test]
fn the_fuzzer_s_frames_are_heard_only_after_a_hello() {
    let message = Message::ExecResults {
        origin: CLUSTER.nodes[0].name,
        pace: Default::default(),
        exec_results: "x".into(),
    };
    let payload = codec::encode(&super::Item::Message(message));
    assert_eq!([true, false].map(|greets| peer(greets, &[&payload], b"noise", 3)), [1, 0]);
}
