//! Greedy callers against the API alone, on a node with the smallest memory budget.

use std::{
    io::{BufRead, BufReader, ErrorKind, Read, Write},
    net::TcpStream,
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use lockstep_api::{self as api, lockstep_client::LockstepClient, request::Operation};
use lockstep_model::{Output, limits};
use lockstep_sequencer::Answer;
use prost::Message;
use serde_json::{Value, json};

use crate::{
    services::pipeline::{Pipeline, WINDOW_REQUESTS},
    shares::budget::Purpose,
    tests::{AT, Fixture, read, serve, smallest_sequencer},
    *,
};
use lockstep_platform::reactor::Reactor;

/// Only ever reached by a test that has failed.
const TIMEOUT: Duration = Duration::from_secs(60);

/// A node whose core always gives this answer, and the account of its one tenant.
fn node(answer: Answer) -> (Fixture, Arc<shares::budget::PoolAccount>) {
    let reactor = Reactor::new().unwrap();
    let frontend = smallest_sequencer(&reactor);
    let account = Client::anyone(&frontend).tenancy.memory.clone();
    (serve(frontend, reactor, vec![answer]), account)
}

fn connect(node: &Fixture) -> TcpStream {
    let stream = TcpStream::connect(&node.address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream.set_write_timeout(Some(TIMEOUT)).unwrap();
    stream
}

/// The JSON of the next HTTP/1 response.
fn next_reply(stream: &TcpStream) -> Value {
    let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
    serde_json::from_str(&lines.find(|line| line.starts_with('{')).unwrap()).unwrap()
}

fn wait_until(holds: impl Fn() -> bool) {
    let started = std::time::Instant::now();
    while !holds() {
        assert!(started.elapsed() < TIMEOUT, "it never happened");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// An update of nearly 8 MiB, which is as much as a request may carry.
fn largest_update() -> impl Iterator<Item = (String, String)> {
    (0..32).map(|number| (format!("k{number}"), "x".repeat(limits::VALUE_BYTES - 64)))
}

fn largest_request(sequence: u64) -> api::Request {
    let put = |(key, value): (String, String)| api::Mutation {
        key: key.into(),
        change: Some(api::mutation::Change::Put(value.into())),
    };
    let update = api::Update { checks: Vec::new(), mutations: largest_update().map(put).collect() };
    api::Request { sequence, operation: Some(Operation::Update(update)), ..Default::default() }
}

#[test]
fn a_body_that_finds_no_room_is_refused_and_discarded_and_its_connection_goes_on() {
    const LENGTH: usize = 30 << 20;
    let (node, account) = node(Answer::Saved(AT));
    let send_all_but_one_byte = || {
        let mut stream = connect(&node);
        write!(stream, "POST /v1/read HTTP/1.1\r\ncontent-length: {LENGTH}\r\n\r\n").unwrap();
        stream.write_all(&vec![b' '; LENGTH - 1]).unwrap();
        stream
    };
    let (hoarder, mut latecomer) = (send_all_but_one_byte(), send_all_but_one_byte());
    let reason = &next_reply(&latecomer)["reason"];
    assert_eq!((&reason["code"], &reason["retryable"]), (&json!("overloaded"), &json!(true)));
    assert_eq!(reason["retry_after_ms"], 100);

    latecomer.write_all(b" GET /v1/keys/k HTTP/1.1\r\n\r\n").unwrap();
    assert_eq!(next_reply(&latecomer)["status"], "saved");
    drop((hoarder, latecomer));
    wait_until(|| account.held() == 0);
}

#[test]
fn a_body_of_unknown_length_reserves_as_it_grows() {
    let (node, account) = node(Answer::Saved(AT));
    let _others = account.charge(account.room(Purpose::Large).unwrap() - (4 << 20));
    for (chunks, status) in [(1, "saved"), (8, "refused")] {
        let mut stream = connect(&node);
        stream.write_all(b"POST /v1/read HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n").unwrap();
        (0..chunks).for_each(|_| write!(stream, "80000\r\n{}\r\n", " ".repeat(0x80000)).unwrap());
        stream.write_all(b"e\r\n{\"keys\":[\"k\"]}\r\n0\r\n\r\n").unwrap();
        assert_eq!(next_reply(&stream)["status"], status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_requests_and_answers_pass_at_the_smallest_budget() {
    // JSON writes each of these bytes as six.
    let result = vec![1; limits::TXN_BYTES];
    let (node, _) = node(Answer::Decided(AT, Ok(Output::Value(result.into()))));
    let mutations: Vec<_> = largest_update().map(|(k, v)| json!({"key": k, "put": v})).collect();
    let mut body = json!({"mutations": mutations}).to_string().into_bytes();
    body.resize(api::MAX_MESSAGE_BYTES, b' ');
    let (code, reply) = node.http("POST /v1/update", body);
    assert_eq!((code, reply["result"].as_str().unwrap().len()), (200, limits::TXN_BYTES));

    let client = LockstepClient::connect(format!("http://{}", node.address)).await.unwrap();
    let mut client = client.max_decoding_message_size(api::MAX_MESSAGE_BYTES);
    let answer = client.execute(largest_request(1)).await.unwrap().into_inner();
    assert_eq!(answer.result.len(), limits::TXN_BYTES);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pipeline_of_the_largest_messages_waits_for_room_and_loses_none() {
    let (node, _) = node(Answer::Saved(AT));
    let mut client = LockstepClient::connect(format!("http://{}", node.address)).await.unwrap();
    let message =
        |at: u64| api::Requests { requests: (4 * at..4 * at + 4).map(largest_request).collect() };
    let answers = client.pipeline(stream::iter((0..3).map(message))).await.unwrap().into_inner();
    let answers = answers.map(|message| message.unwrap().answers).concat().await;
    assert_eq!(
        answers.iter().map(api::Answer::status).collect::<Vec<_>>(),
        [api::Status::Saved; 12]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grpc_request_that_finds_no_room_is_refused_under_its_sequence() {
    let (node, account) = node(Answer::Saved(AT));
    let _others = account.charge(account.room(Purpose::Large).unwrap());
    let mut client = LockstepClient::connect(format!("http://{}", node.address)).await.unwrap();
    let answer = client.execute(largest_request(7)).await.unwrap().into_inner();
    assert_eq!((answer.sequence, &*answer.reason.unwrap().code), (7, "overloaded"));
    assert_eq!(client.execute(read(8, "k")).await.unwrap().get_ref().status(), api::Status::Saved);
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_are_refused_once_their_windows_would_not_fit() {
    let (node, account) = node(Answer::Saved(AT));
    let room_bytes = account.room(Purpose::Small).unwrap();
    let mut client = LockstepClient::connect(format!("http://{}", node.address)).await.unwrap();
    let mut streams = Vec::new();
    let refusal = loop {
        match client.pipeline(stream::pending()).await {
            Ok(stream) => streams.push(stream),
            Err(status) => break status,
        }
        assert!(streams.len() * net::http2::STREAM_WINDOW_BYTES <= room_bytes);
    };
    assert_eq!((refusal.code(), streams.len() > 100), (tonic::Code::ResourceExhausted, true));
    assert_eq!(refusal.metadata().get("grpc-retry-pushback-ms").unwrap(), "100");
}

#[test]
fn a_connection_that_never_reads_its_refusals_is_closed() {
    let (node, account) = node(Answer::Saved(AT));
    let _others = account.charge(account.room(Purpose::Small).unwrap() - (1 << 20));
    let mut stream = connect(&node);
    // The settings shut every stream's window, so no response can be sent.
    let mut bytes =
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\x06\x04\0\0\0\0\0\0\x04\0\0\0\0".to_vec();
    for number in (1..8000u32).step_by(2) {
        let get_the_root = b"\x82\x86\x84";
        bytes.extend([b"\0\0\x03\x01\x05", &number.to_be_bytes()[..], get_the_root].concat());
    }
    stream.write_all(&bytes).unwrap();
    let ending = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
    assert!(matches!(ending, Ok(_) | Err(ErrorKind::ConnectionReset)), "{ending:?}");
}

#[test]
fn connections_that_were_refused_give_way_before_one_that_has_yet_to_speak() {
    let (node, account) = node(Answer::Saved(AT));
    let (mut slow, others) =
        (connect(&node), account.charge(account.room(Purpose::Small).unwrap()));
    let be_refused = |_| {
        let mut stream = connect(&node);
        stream.write_all(b"GET /v1/keys/k HTTP/1.1\r\n\r\n").unwrap();
        assert_eq!(next_reply(&stream)["reason"]["code"], "overloaded");
        stream
    };
    let _more_than_there_is_room_for: Vec<_> = (0..300).map(be_refused).collect();
    drop(others);
    slow.write_all(b"GET /v1/keys/k HTTP/1.1\r\n\r\n").unwrap();
    assert_eq!(next_reply(&slow)["status"], "saved");
}

#[test]
fn a_response_that_finds_no_room_is_not_held() {
    let (node, account) = node(Answer::Saved(AT));
    let room_for_one_call = shares::tenants::CONNECTION_BYTES + (14 << 10);
    let _others = account.charge(account.room(Purpose::Small).unwrap() - room_for_one_call);
    assert_eq!(node.http("GET /openapi.json", "").0, 504);
}

#[test]
fn a_pipeline_refuses_the_requests_for_whose_answers_there_would_be_no_room() {
    let frontend = Arc::new(smallest_sequencer(&Reactor::new().unwrap()));
    let client = Client::anyone(&frontend);
    let message = api::Requests { requests: vec![read(0, "k"); 1000] }.encode_to_vec();
    let flood = stream::repeat(Ok(message.into()));
    let mut pipeline = Pipeline::new(frontend.clone(), client.clone(), flood);
    let refusals =
        (0..1000).find_map(|_| pipeline.next().now_or_never()).unwrap().unwrap().unwrap().decode();

    assert_eq!(refusals.answers[0].reason.as_ref().unwrap().code, "overloaded");
    assert_eq!(refusals.answers[0].reason.as_ref().unwrap().retry_after_ms, 100);
    let submitted: usize = frontend.commands.take().iter().map(Command::submissions).sum();
    assert!((10_000..WINDOW_REQUESTS).contains(&submitted), "{submitted}");
    assert!(client.tenancy.memory.room(Purpose::Small).is_some(), "the tenant can still connect");
}

#[tokio::test]
async fn a_flood_of_status_calls_is_a_few_commands_to_the_core() {
    let frontend = smallest_sequencer(&Reactor::new().unwrap());
    let tenancy = Client::anyone(&frontend).tenancy;
    let mut flood = join_all((0..1000).map(|_| frontend.report(&tenancy))).boxed();
    let mut asked = 0;
    while (&mut flood).now_or_never().is_none() {
        for command in frontend.commands.take() {
            let Command::Report(reply) = command else { panic!("only reports were asked for") };
            _ = reply.send(Report::default());
            asked += 1;
        }
        tokio::task::yield_now().await;
    }
    assert!((1..=2).contains(&asked), "{asked}");
}

#[test]
fn an_error_does_not_quote_a_long_string() {
    let (node, _) = node(Answer::Saved(AT));
    let long = format!("\\\"{}", "\x7f".repeat(1 << 20));
    for (route, body) in [
        ("POST /v1/read", format!(r#"{{"timeout_ms": "{long}"}}"#)),
        ("POST /v1/read", format!(r#"{{"{long}": 1}}"#)),
        ("POST /v1/read", format!(r#"{{"keys": ["{long}"]}}"#)),
        ("POST /v1/update", format!(r#"{{"checks": [{{"key": "{long}"}}]}}"#)),
        ("POST /v1/call", format!(r#"{{"procedure": "{long}"}}"#)),
        ("POST /v1/call", format!(r#"{{"procedure": "m.{long}"}}"#)),
    ] {
        let (code, reply) = node.http(route, &body);
        assert_eq!((code, reply.to_string().len() < 4096), (400, true), "{:.30}", body);
    }
}
