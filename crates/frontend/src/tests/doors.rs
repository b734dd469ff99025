//! The guards that every route has, as an HTTP caller sees them.

use std::collections::BTreeMap;

use lockstep_model::history::Mark;

use super::*;
use crate::relay::history::HistoryPublisher;

struct Heard {
    status: u16,
    headers: BTreeMap<String, String>,
    body: Value,
}

/// One HTTP/1.1 call that does not ask for its connection to be closed.
fn call(address: &str, line: &str, headers: &[(&str, &str)]) -> Heard {
    use std::io::{BufRead, BufReader};
    let mut stream = TcpStream::connect(address).unwrap();
    let headers = String::from_iter(headers.iter().map(|(name, it)| format!("{name}: {it}\r\n")));
    write!(stream, "{line} HTTP/1.1\r\nhost: localhost\r\n{headers}\r\n").unwrap();
    let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
    let status = lines.next().unwrap()[9..12].parse().unwrap();
    let header = |line: String| line.split_once(": ").map(|(name, it)| (name.into(), it.into()));
    let headers = BTreeMap::from_iter(lines.by_ref().map_while(header));
    // A chunk's length may come first.
    let body = serde_json::from_str(&lines.find(|it| it.starts_with('{')).unwrap()).unwrap();
    Heard { status, headers, body }
}

impl Heard {
    fn word(&self) -> (u16, &str, &str) {
        let code = self.body["reason"]["code"].as_str().unwrap_or_default();
        (self.status, self.body["status"].as_str().unwrap(), code)
    }
}

fn committing() -> Vec<Answer> {
    vec![Answer::Decided(AT, Ok(Output::Rows(Vec::new())))]
}

fn begin_branch(publisher: &mut HistoryPublisher, head: &mut EpochRecord, lot: u64) {
    head.epoch = head.epoch.next();
    head.branches.push(Branch { epoch: head.epoch, lot });
    publisher.publish(head, head.restated_config.as_deref());
}

#[test]
fn an_http_attempt_is_taken_once_by_its_tickets_giver_whichever_node_gets_it() {
    let mut cluster = ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7000).unwrap();
    let mut start = |name: &str| {
        let reactor = Reactor::new().unwrap();
        let node = serve(frontend_in(cluster.clone(), name, &reactor), reactor, committing());
        let entry = cluster.nodes.iter_mut().find(|it| it.name.to_string() == name);
        entry.unwrap().api.clone_from(&node.address);
        node
    };
    let [giver, other, replica] = ["seq-0-0", "seq-0-1", "rep-0-0"].map(&mut start);
    let described = call(&giver.address, "GET /v1/cluster", &[]).body;
    let text = |field: &str| described[field].as_str().unwrap();
    let named = format!("{}@{}", text("node"), text("identity"));
    let put = |at: &Fixture, count: u64, is_forwarded: bool| {
        let attempt = format!("{}{count:016x}", text("ticket"));
        let onward = [("lockstep-node", &*named), ("lockstep-forward", "1")];
        let headers =
            [&[("lockstep-attempt", &*attempt)][..], &onward[..2 * usize::from(is_forwarded)]];
        let heard = call(&at.address, "PUT /v1/keys/k", &headers.concat());
        (heard.headers.get("lockstep-attempt") == Some(&attempt), heard)
    };
    for (count, at) in [(1, &giver), (2, &other), (3, &replica)] {
        let (is_taken, first) = put(at, count, true);
        assert_eq!((is_taken, first.word()), (true, (200, "committed", "")));
        for (twin_at, is_forwarded) in [(&giver, false), (&other, true), (&other, false)] {
            let (is_taken, twin) = put(twin_at, count, is_forwarded);
            assert_eq!((is_taken, twin.word()), (false, (504, "unknown", "repeated")));
        }
    }
    assert_eq!([&giver, &other].map(|it| it.submitted.load(SeqCst)), [3, 0]);

    drop(giver);
    eventually_unknown(|| put(&other, 4, true).1);
}

/// A node's threads end a moment after it is dropped.
fn eventually_unknown(call: impl Fn() -> Heard) {
    let began = Instant::now();
    while call().word() != (504, "unknown", "disconnected") {
        assert!(began.elapsed() < Duration::from_secs(60));
    }
}

#[test]
fn a_node_that_is_of_no_use_to_its_caller_closes_the_connection() {
    let (replica, sequencer) = (node("rep-0-0", Vec::new()), node("seq-0-0", committing()));
    let closes = |heard: Heard| heard.headers.get("connection").is_some_and(|it| it == "close");
    assert!(closes(call(&replica.address, "PUT /v1/keys/k", &[])));
    assert!(closes(call(&sequencer.address, "PUT /v1/keys/k", &[("lockstep-node", "@ab")])));
    assert!(!closes(call(&sequencer.address, "PUT /v1/keys/k", &[])));
}

#[test]
fn no_error_reaches_an_http_caller_as_a_success() {
    let node = node("rep-0-0", Vec::new());
    let says_grpc = [("content-type", "application/grpc")];
    assert_eq!(call(&node.address, "PUT /v1/keys/k", &says_grpc).status, 421);
    assert_eq!(call(&node.address, "POST /lockstep.v1.Tokens/Nothing", &[]).status, 400);
}

#[test]
fn a_path_that_was_changed_on_its_way_is_refused() {
    let node = node("seq-0-0", committing());
    let sent = [("lockstep-path", "/v1/keys/a%2F..%2Fb%20c")];
    assert_eq!(
        call(&node.address, "PUT /v1/keys/b%20c", &sent).word(),
        (400, "refused", "invalid")
    );
    assert_eq!(node.submitted.load(SeqCst), 0);
    assert_eq!(call(&node.address, "PUT /v1/keys/%61%2f..%2fb%20c", &sent).status, 200);
}

#[test]
fn every_route_about_the_cluster_refuses_a_lost_mark() {
    let reactor = Reactor::new().unwrap();
    let frontend = frontend("seq-0-0", &reactor);
    let (history, genesis) = (frontend.history.clone(), Genesis::default());
    let mut head = EpochRecord::genesis(frontend.cluster.topology(), &genesis);
    begin_branch(&mut history.publisher(1, genesis), &mut head, 7);
    let (node, lost) = (serve(frontend, reactor, committing()), Mark::new(head.epoch, 8, 1));
    let lost = lost.to_string();
    for line in ["GET /v1/watch?prefix={a}", "GET /v1/changes", "GET /v1/tokens", "PUT /v1/new"] {
        let heard = call(&node.address, line, &[("lockstep-history", &lost)]);
        assert_eq!(heard.word(), (412, "refused", "history_changed"), "{line}");
    }
    assert_eq!(call(&node.address, "GET /v1/cluster", &[("lockstep-history", &lost)]).status, 200);
}

#[test]
fn a_call_that_outlasts_the_start_of_a_branch_is_unknown() {
    let reactor = Reactor::new().unwrap();
    let frontend = frontend("seq-0-0", &reactor);
    let (history, commands) = (frontend.history.clone(), frontend.commands.clone());
    let mut head = EpochRecord::genesis(frontend.cluster.topology(), &Genesis::default());
    let mut publisher = history.publisher(1, Genesis::default());
    head.epoch = AT.epoch;
    begin_branch(&mut publisher, &mut head, 7);
    let listener = address::listen_anywhere();
    let (address, mark) = (listener.local_addr().unwrap().to_string(), history.mark());
    let _server = Server::start(listener, Instant::now(), frontend).unwrap();
    let caller =
        thread::spawn(move || call(&address, "PUT /v1/keys/k", &[("lockstep-history", &mark)]));

    let mut batch = loop {
        match commands.take().pop() {
            Some(Command::Submit(batch)) => break batch,
            _ => thread::sleep(Duration::from_millis(1)),
        }
    };
    begin_branch(&mut publisher, &mut head, 8);
    let (ticket, _) = batch.submissions.remove(0);
    batch
        .mailbox
        .put(ticket, committing().remove(0))
        .into_iter()
        .for_each(crate::shares::naps::Sleeper::wake);
    assert_eq!(caller.join().unwrap().word(), (504, "unknown", "no_answer"));
}
