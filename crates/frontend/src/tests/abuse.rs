//! Clients that speak HTTP/2 by hand, to make the API hold what it should not.

use std::{
    io::{self, Read, Write},
    net::{SocketAddr, TcpStream},
    time::{Duration, Instant},
};

use futures::{FutureExt, StreamExt, stream};
use lockstep_api as api;
use lockstep_model::{Tenant, limits::MODULE_BYTES};
use prost::Message;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};

use crate::{
    access::guard::Errand,
    net::{
        connection::{Limits, Retirement},
        http2::{SEND_BUFFER_BYTES, STREAM_WINDOW_BYTES},
    },
    services::pipeline::Pipeline,
    shares::{
        budget::{PoolAccount, Purpose},
        tenants::Tenancies,
    },
    tests::smallest_sequencer,
    *,
};
use lockstep_platform::{
    address,
    reactor::Reactor,
    security::{Certs, Identity, Keyring, Rights},
};

/// Only ever reached by a test that has failed.
const TIMEOUT: Duration = Duration::from_secs(60);
const MOMENT: Duration = Duration::from_millis(100);
const FOR_EVER: Duration = Duration::from_secs(3600);
const PIPELINE: &str = "/lockstep.v1.Lockstep/Pipeline";

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 1;
const ACK: u8 = 1;
const END_HEADERS: u8 = 4;
const FRAME_BYTES: usize = 16 << 10;
const WIDE_OPEN: u32 = 1 << 30;
/// How `:status: 200` is compressed.
const OK: u8 = 0x88;

/// A sequencer with the smallest budget, whose core answers nothing.
struct Node {
    address: SocketAddr,
    anyone: Client,
    strangers: Arc<PoolAccount>,
    _alive: (Server, Reactor),
}

impl Node {
    fn start(unused_time: Duration, prepare: impl FnOnce(&mut Frontend, &Reactor)) -> Node {
        Node::start_with(Retirement { unused_time, notice_time: MOMENT }, prepare)
    }

    fn start_with(retirement: Retirement, prepare: impl FnOnce(&mut Frontend, &Reactor)) -> Node {
        // These tests together open more connections than the usual soft limit allows.
        let maximum = getrlimit(Resource::Nofile).maximum;
        _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let (reactor, listener) = (Reactor::new().unwrap(), address::listen_anywhere());
        let mut frontend = smallest_sequencer(&reactor);
        prepare(&mut frontend, &reactor);
        let (address, anyone) = (listener.local_addr().unwrap(), Client::anyone(&frontend));
        let strangers = frontend.tenants.strangers.memory.clone();
        let limits = Limits { retirement, stranger_time: FOR_EVER, ..Limits::default() };
        let server = Server::start_with(listener, Instant::now(), frontend, limits).unwrap();
        Node { address, anyone, strangers, _alive: (server, reactor) }
    }

    fn open() -> Node {
        Node::start(FOR_EVER, |_, _| {})
    }

    /// With a `window` of 0, the link takes no response's body.
    fn link(&self, window: u32) -> Link {
        let socket = TcpStream::connect(self.address).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.set_nodelay(true).unwrap();
        let unsent = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
        let mut link =
            Link { socket, unsent, next_stream: 1, last_stream: 0, was_asked_to_go: false };
        link.frame(SETTINGS, 0, 0, &[&[0, 4][..], &window.to_be_bytes()].concat());
        link.frame(WINDOW_UPDATE, 0, 0, &WIDE_OPEN.to_be_bytes());
        link
    }

    fn await_nothing_held(&self) {
        let started = Instant::now();
        while self.anyone.account.held() > 0 {
            assert!(started.elapsed() < TIMEOUT, "the memory never came back");
            std::thread::sleep(Duration::from_millis(5));
        }
    }
}

struct Link {
    socket: TcpStream,
    /// Sent in one piece before the next read, so that the node finds all the calls at once.
    unsent: Vec<u8>,
    next_stream: u32,
    /// That of the frame which was read last.
    last_stream: u32,
    was_asked_to_go: bool,
}

impl Link {
    fn frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let length = (payload.len() as u32).to_be_bytes();
        self.unsent.extend([&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat());
    }

    /// Starts a GET if `flags` end the stream, and else a POST. Returns the stream.
    fn call(&mut self, path: &str, flags: u8) -> u32 {
        self.call_with(path, flags, &[])
    }

    fn metered_pipeline(&mut self) -> u32 {
        let name = api::METERED_HEADER.as_bytes();
        self.call_with(PIPELINE, 0, &[&[0, name.len() as u8], name, b"\x011"].concat())
    }

    fn call_with(&mut self, path: &str, flags: u8, encoded_headers: &[u8]) -> u32 {
        let method = if flags & END_STREAM > 0 { 0x82 } else { 0x83 };
        let mut block = vec![method, 0x86, 0x04, path.len().min(127) as u8];
        if let Some(rest) = path.len().checked_sub(127) {
            prost::encoding::encode_varint(rest as u64, &mut block);
        }
        block.extend([path.as_bytes(), encoded_headers].concat());
        let stream = self.next_stream;
        self.next_stream += 2;
        for (number, piece) in block.chunks(FRAME_BYTES).enumerate() {
            let end = if (number + 1) * FRAME_BYTES >= block.len() { END_HEADERS } else { 0 };
            match number {
                0 => self.frame(HEADERS, flags | end, stream, piece),
                _ => self.frame(CONTINUATION, end, stream, piece),
            }
        }
        stream
    }

    /// The next frame's kind, flags and payload. Pings are answered.
    fn next(&mut self) -> io::Result<(u8, u8, Vec<u8>)> {
        self.socket.write_all(&std::mem::take(&mut self.unsent))?;
        let mut head = [0; 9];
        self.socket.read_exact(&mut head)?;
        let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        self.socket.read_exact(&mut payload)?;
        self.last_stream = u32::from_be_bytes([head[5], head[6], head[7], head[8]]);
        self.was_asked_to_go |= head[3] == GOAWAY;
        if head[3..5] == [PING, 0] {
            self.frame(PING, ACK, 0, &payload);
        }
        Ok((head[3], head[4], payload))
    }

    fn next_of(&mut self, kind: u8) -> io::Result<Vec<u8>> {
        loop {
            match self.next()? {
                (found, _, payload) if found == kind => return Ok(payload),
                _ => {}
            }
        }
    }

    /// Makes that many calls at once, reads all their responses, and tells how many succeeded.
    fn burst(&mut self, path: &str, calls: usize) -> usize {
        (0..calls).for_each(|_| _ = self.call(path, END_STREAM));
        let (mut ended, mut succeeded) = (0, 0);
        while ended < calls {
            let (kind, flags, payload) = self.next().expect("the connection goes on");
            succeeded += usize::from(kind == HEADERS && payload[0] == OK);
            ended += usize::from(kind <= HEADERS && flags & END_STREAM > 0);
        }
        succeeded
    }

    /// Goes on answering pings until the node hangs up.
    fn await_end(&mut self) {
        let error = std::iter::repeat_with(|| self.next()).find_map(Result::err).unwrap();
        assert_ne!(error.kind(), io::ErrorKind::WouldBlock, "the node never hung up");
    }
}

#[test]
fn a_connection_gives_back_the_tables_of_a_burst_and_a_modest_one_is_left_alone() {
    let node = Node::start(MOMENT, |_, _| {});
    let (mut modest, mut bursty) = (node.link(WIDE_OPEN), node.link(WIDE_OPEN));
    assert_eq!([modest.burst("/", 30), bursty.burst("/", 500)], [30, 500]);
    bursty.await_end();
    assert!(bursty.was_asked_to_go);
    assert_eq!((modest.burst("/", 30), modest.was_asked_to_go), (30, false));
    drop(modest);
    node.await_nothing_held();
}

#[test]
fn calls_that_a_client_had_queued_when_it_was_asked_to_go_are_served() {
    let node =
        Node::start_with(Retirement { unused_time: MOMENT, notice_time: FOR_EVER }, |_, _| {});
    let mut link = node.link(WIDE_OPEN);
    link.burst("/", 500);
    while !link.was_asked_to_go {
        link.next().unwrap();
    }
    // Like gRPC's clients, it answers any ping that came with that before it sends its calls.
    link.frame(PING, 0, 0, &[0; 8]);
    link.next_of(PING).unwrap();
    assert_eq!(link.burst("/", 10), 10);
}

#[test]
fn clients_that_each_had_one_burst_do_not_use_up_their_token() {
    let node = Node::open();
    let mut connected = Vec::new();
    for client in 0..100 {
        let mut link = node.link(WIDE_OPEN);
        assert_eq!(link.burst("/console/icon.svg", 1000), 1000, "client {client}");
        link.frame(PING, 0, 0, &[0; 8]);
        if link.next_of(PING).is_ok() && !link.was_asked_to_go {
            connected.push(link);
        }
    }
    assert!(connected.len() >= 5, "a token keeps the tables that it can afford");
}

#[test]
fn a_pipeline_keeps_wasted_tables_alive_only_while_its_token_can_afford_them() {
    let node = Node::start(MOMENT, |_, _| {});
    let mut link = node.link(WIDE_OPEN);
    let pipeline = link.call(PIPELINE, 0);
    link.burst("/", 500);
    while !link.was_asked_to_go {
        link.next().unwrap();
    }
    // It is still answered: an empty request is refused without the core.
    link.frame(DATA, 0, pipeline, b"\0\0\0\0\x02\x0a\0");
    assert!(String::from_utf8_lossy(&link.next_of(DATA).unwrap()).contains("no operation"));

    let _other_connections = node.anyone.tenancy.tables.charge(node.anyone.account.quota());
    link.await_end();
    node.await_nothing_held();
}

#[test]
fn a_revoked_token_loses_its_connections_and_all_that_they_hold() {
    let node = Node::open();
    let mut link = node.link(0);
    link.call("/openapi.json", END_STREAM);
    link.next_of(HEADERS).unwrap();
    node.anyone.grant.revoke();
    link.await_end();
    node.await_nothing_held();
}

/// Leaves calls with long paths unread on many connections, and checks the account after each.
fn hoard_headers(node: &Node, path: &str, account: &PoolAccount) -> Vec<Link> {
    let connect = |_| {
        let mut link = node.link(0);
        link.call("/healthz", END_STREAM);
        link.next_of(HEADERS).unwrap();
        link
    };
    let mut links: Vec<_> = (0..200).map(connect).collect();
    for link in &mut links {
        (0..3).for_each(|_| _ = link.call(&format!("{path}?{}", "x".repeat(60_000)), END_STREAM));
        (0..3).for_each(|_| _ = link.next_of(HEADERS).expect("a few refusals cost nothing"));
        assert!(account.held() <= account.quota(), "{} of {}", account.held(), account.quota());
    }
    links
}

#[test]
fn long_paths_cannot_overdraw_a_token() {
    let node = Node::open();
    let _links = hoard_headers(&node, "/console/icon.svg", &node.anyone.account);
    assert!(node.anyone.account.room(Purpose::Medium).is_none(), "the hoard was too small");
}

#[test]
fn callers_without_a_token_cannot_overdraw_their_account_or_fail_a_health_check() {
    let dir = tempfile::tempdir().unwrap();
    let node = Node::start(FOR_EVER, |frontend, reactor| {
        let certs = Certs(dir.path().into());
        certs.issue(&frontend.cluster, &[]).unwrap();
        let identity = Identity::load(&certs, frontend.me).unwrap();
        frontend
            .secure(identity.clone().into(), Keyring::open(dir.path(), &identity, reactor.inbox()));
    });
    let _links = hoard_headers(&node, "/healthz", &node.strangers);
    let _the_rest = node.strangers.charge(node.strangers.quota());
    assert_eq!(node.link(WIDE_OPEN).burst("/healthz", 1), 1);
}

#[test]
fn status_metrics_and_administration_are_served_when_the_pool_is_full() {
    let node = Node::open();
    let _everything = node.anyone.account.charge(1 << 40);
    let mut link = node.link(WIDE_OPEN);
    assert_eq!(link.burst("/openapi.json", 1), 0);
    for path in ["/healthz", "/v1/cluster", "/v1/status", "/metrics"] {
        assert_eq!(link.burst(path, 1), 1, "{path}");
    }
    // The call gets as far as an open cluster lets it.
    link.call("/v1/tokens", END_STREAM);
    assert!(String::from_utf8_lossy(&link.next_of(DATA).unwrap()).contains("not_secure"));
}

#[test]
fn status_calls_of_a_token_without_room_do_not_push_out_other_callers_handshakes() {
    let node = Node::start(FOR_EVER, |frontend, _| {
        let rights = Rights::new("read-only", Vec::new(), false).unwrap();
        frontend.anyone = Grant::new("dashboard", rights, Tenant::ANYONE).into();
    });
    let (mut slow, _everything) = (node.link(WIDE_OPEN), node.anyone.account.charge(1 << 40));
    let watch = |_| {
        let mut link = node.link(WIDE_OPEN);
        assert_eq!(link.burst("/healthz", 1), 1);
        link
    };
    let _more_than_there_are_places_for: Vec<_> = (0..300).map(watch).collect();
    assert_eq!(slow.burst("/healthz", 1), 1);
}

#[test]
fn a_crowd_of_strangers_does_not_push_out_an_administrator_who_has_no_room() {
    let node = Node::open();
    let (mut admin, _everything) = (node.link(WIDE_OPEN), node.anyone.account.charge(1 << 40));
    assert_eq!(admin.burst("/v1/cluster", 1), 1);
    let mut crowd: Vec<_> = (0..300).map(|_| node.link(WIDE_OPEN)).collect();
    crowd[0].await_end();
    assert_eq!(admin.burst("/v1/cluster", 1), 1);
}

#[test]
fn a_flood_of_connections_from_elsewhere_pushes_out_only_its_own() {
    let node = Node::open();
    let mut slow = node.link(WIDE_OPEN);
    let connect = |_| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, 2], 0)).into()).unwrap();
        socket.connect(&node.address.into()).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket
    };
    let mut flood: Vec<_> = (0..300).map(connect).collect();
    assert_eq!(flood[0].read(&mut [0]).unwrap(), 0, "the oldest gives way");
    // A connection that was told to give way still has its last turn, in which a call would save it.
    slow.frame(PING, 0, 0, &[0; 8]);
    slow.next_of(PING).expect("it has not given way");
    assert_eq!(slow.burst("/healthz", 1), 1);
}

#[test]
fn the_largest_deploy_is_read_when_the_pool_is_full() {
    let node = Node::open();
    let _everything = node.anyone.account.charge(1 << 40);
    let (mut socket, mut reply) = (TcpStream::connect(node.address).unwrap(), String::new());
    let headers = format!("Connection: close\r\nContent-Length: {MODULE_BYTES}");
    write!(socket, "PUT /v1/modules/m HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
    socket.write_all(&vec![0; MODULE_BYTES]).unwrap();
    socket.read_to_string(&mut reply).unwrap();
    assert!(reply.contains("not WebAssembly"), "{reply}");
}

#[test]
fn a_pipeline_of_small_messages_that_is_not_read_is_held_back_and_then_answered_whole() {
    const UNKNOWN: u8 = 0xee;
    const REQUESTS: usize = 60_000;
    let node = Node::open();
    let mut link = node.link(0);
    let stream = link.call(PIPELINE, 0);
    // It is refused at once. Once the refusals fill the stream's buffer, the stream stops reading.
    let message = net::framing::frame(&api::Requests { requests: vec![tests::read(1, "")] });
    let (mut sent, mut window, mut answers) = (0, STREAM_WINDOW_BYTES, Vec::new());
    // Sends what the window allows, and reads up to the echo of a ping. Returns the requests sent so far.
    let mut exchange = |link: &mut Link, filler_bytes: usize| {
        while sent < REQUESTS && window >= message.len() {
            (sent, window) = (sent + 1, window - message.len());
            link.frame(DATA, if sent == REQUESTS { END_STREAM } else { 0 }, stream, &message);
            if filler_bytes > 0 {
                link.frame(UNKNOWN, 0, 0, &vec![0; filler_bytes]);
            }
        }
        link.frame(PING, 0, 0, &[0; 8]);
        loop {
            match link.next().expect("the connection goes on") {
                (PING, ..) => return (sent, false),
                (HEADERS, flags, _) if flags & END_STREAM > 0 => return (sent, true),
                (DATA, _, bytes) => answers.extend(bytes),
                (WINDOW_UPDATE, _, more) if link.last_stream == stream => {
                    window += u32::from_be_bytes(more.try_into().unwrap()) as usize;
                }
                (kind, _, why) => assert!(kind != GOAWAY, "{}", why.escape_ascii()),
            }
        }
    };
    // The node's first frames open the windows.
    link.next_of(WINDOW_UPDATE).unwrap();
    link.frame(SETTINGS, ACK, 0, &[]);
    let stalled_at = (0..50).map(|round| exchange(&mut link, round * 100).0).last().unwrap();
    assert!(stalled_at * message.len() <= 2 * STREAM_WINDOW_BYTES, "{stalled_at} were taken");

    link.frame(WINDOW_UPDATE, 0, stream, &WIDE_OPEN.to_be_bytes());
    while !exchange(&mut link, 0).1 {}
    let (mut rest, mut answered) = (&answers[..], 0);
    while let [0, a, b, c, d, tail @ ..] = rest {
        let (message, tail) = tail.split_at(u32::from_be_bytes([*a, *b, *c, *d]) as usize);
        (rest, answered) = (tail, answered + api::Answers::decode(message).unwrap().answers.len());
    }
    assert_eq!(answered, REQUESTS);
}

#[test]
fn a_connection_outlives_a_burst_of_cancelled_calls() {
    const RESET: u8 = 3;
    const CANCEL: u32 = 8;
    let node = Node::open();
    let mut link = node.link(WIDE_OPEN);
    for _ in 0..500 {
        let stream = link.call("/lockstep.v1.Lockstep/Execute", 0);
        link.frame(RESET, 0, stream, &CANCEL.to_be_bytes());
    }
    link.frame(PING, 0, 0, &[0; 8]);
    link.next_of(PING).expect("the connection goes on");
    assert_eq!(link.burst("/healthz", 1), 1);
}

#[test]
fn a_node_that_is_out_of_connections_says_so_and_answers_health_checks() {
    const MAX_CONNECTIONS: usize = 32;
    let node = Node::start(FOR_EVER, |frontend, _| {
        frontend.tenants = Tenancies::within(256 << 20, MAX_CONNECTIONS);
    });
    let ask = |path: &str| {
        let (mut socket, mut status) = (TcpStream::connect(node.address).unwrap(), [0; 12]);
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        write!(socket, "GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n").unwrap();
        socket.read_exact(&mut status).expect("an answer");
        (str::from_utf8(&status[9..]).unwrap().to_owned(), socket)
    };
    let idle: Vec<_> = (0..3 * MAX_CONNECTIONS).map(|_| ask("/healthz")).collect();
    assert!(idle.iter().all(|(status, _)| status == "200"));
    assert_eq!(ask("/v1/keys/k").0, "429");
}

#[test]
fn no_number_of_other_tokens_takes_an_administrators_room() {
    let tenants = Tenancies::new(32 << 20);
    let mut hoards = Vec::new();
    for greedy in (10..100).map(|number| tenants.of(Tenant(number))) {
        for errand in [Errand::Ordinary, Errand::Monitoring] {
            let take = || greedy.account_for(errand, false).reserve(Purpose::Refusal, 1024);
            hoards.extend(std::iter::from_fn(take));
        }
    }
    let root = tenants.of(Tenant::ROOT);
    let has_room = |errand| root.account_for(errand, true).room(Purpose::Small) > Some(256 << 10);
    let errands = [Errand::Ordinary, Errand::Monitoring, Errand::Administration];
    assert_eq!(errands.map(has_room), [false, true, true]);
}

#[test]
fn no_error_quotes_a_long_path_or_message() {
    let node = Node::open();
    let mut link = node.link(WIDE_OPEN);
    let long = "%01".repeat(20_000);
    for service in ["Lockstep", "Tokens", "Recovery"] {
        link.call(&format!("/lockstep.v1.{service}/{long}"), 0);
        assert!(link.next_of(HEADERS).unwrap().len() < 1024, "{service}");
    }
    for path in [format!("/{long}"), format!("/v1/hash?{long}=1")] {
        link.call(&path, END_STREAM);
        assert!(link.next_of(DATA).unwrap().len() < 8192, "{path:.20}");
    }
    // Reflection is a library's, and names the missing file in its trailers.
    let stream = link.call("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", 0);
    link.frame(DATA, 0, stream, &[&b"\0\0\0\x08\x03\x1a\x80\x10"[..], &[1; 2048]].concat());
    let mut frames = std::iter::repeat_with(|| link.next().unwrap());
    let trailers = frames.find(|(kind, flags, _)| *kind == HEADERS && flags & END_STREAM > 0);
    assert!((100..1024).contains(&trailers.unwrap().2.len()));
}

#[test]
fn a_method_that_is_spelt_with_escapes_is_no_method() {
    let node = Node::open();
    let mut link = node.link(WIDE_OPEN);
    let speaks_grpc = b"\0\x0ccontent-type\x10application/grpc";
    let stream = link.call_with("/lockstep.v1.Lockstep/%50ipeline", 0, speaks_grpc);
    link.frame(DATA, 0, stream, b"\0\0\0\0\x02\x0a\0");
    let (_, flags, _) =
        std::iter::repeat_with(|| link.next().unwrap()).find(|it| it.0 == HEADERS).unwrap();
    assert_eq!(flags & END_STREAM, END_STREAM, "an error comes without a body");
}

#[test]
fn the_refusals_of_a_pipeline_fit_in_what_it_has_reserved() {
    let frontend = Arc::new(smallest_sequencer(&Reactor::new().unwrap()));
    let call = api::Call { procedure: "\u{1}".repeat(1000), ..Default::default() };
    let operation = Some(api::request::Operation::Call(call));
    let request = api::Request { operation, ..Default::default() };
    let message = api::Requests { requests: vec![request; 1000] }.encode_to_vec();
    let flood = stream::repeat(Ok(message.into()));
    let mut pipeline = Pipeline::new(frontend.clone(), Client::anyone(&frontend), flood);
    let refusals = pipeline.next().now_or_never().unwrap().unwrap().unwrap().decode();
    assert!(refusals.encoded_len() <= SEND_BUFFER_BYTES / 2, "{}", refusals.encoded_len());
}

#[test]
fn a_crowded_token_has_idle_pipelines_cheaply_and_pays_for_what_they_hold() {
    const PIPELINES: usize = 1000;
    const EMPTY_REQUEST: &[u8] = b"\0\0\0\0\x02\x0a\0";
    let node = Node::open();
    let (account, mut link) = (&node.anyone.account, node.link(WIDE_OPEN));
    assert!(PIPELINES * STREAM_WINDOW_BYTES > account.quota());
    for _ in 0..PIPELINES {
        let pipeline = link.metered_pipeline();
        link.frame(DATA, 0, pipeline, EMPTY_REQUEST);
        assert!(String::from_utf8_lossy(&link.next_of(DATA).unwrap()).contains("no operation"));
    }

    // These read no answer, so their handlers stop, and their windows fill.
    let frame = EMPTY_REQUEST.repeat(FRAME_BYTES / EMPTY_REQUEST.len());
    let fill = || {
        let mut link = node.link(0);
        link.next_of(WINDOW_UPDATE)?;
        link.frame(SETTINGS, ACK, 0, &[]);
        for pipeline in [(); 7].map(|()| link.metered_pipeline()) {
            (0..15).for_each(|_| link.frame(DATA, 0, pipeline, &frame));
        }
        link.frame(PING, 0, 0, &[0; 8]);
        link.next_of(PING).map(|_| link)
    };
    let (before, first) = (account.held(), fill().unwrap());
    assert!(account.held() - before > 7 * 13 * FRAME_BYTES);
    let others =
        Vec::from_iter((0..2 * account.quota() / (7 * STREAM_WINDOW_BYTES)).map(|_| fill()));
    assert!(account.held() <= account.quota());
    drop((link, first, others));
    node.await_nothing_held();
}
