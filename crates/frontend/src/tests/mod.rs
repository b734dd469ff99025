//! The API on a real port, with the test playing the core.

mod abuse;
mod defence;
mod doors;
mod isolation;
mod spelling;
mod strictness;

use std::{
    io::{Read, Write},
    net::TcpStream,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use futures::{FutureExt, StreamExt, stream};
use lockstep_api::{self as api, lockstep_client::LockstepClient, request::Operation};
use lockstep_membership::founding::{Holding, Standing};
use lockstep_model::{
    Abort, AbortCode, Epoch, Genesis, Memory, Output, Position, Topology,
    catalog::{EarlierCode, Module, ModuleInfo},
    limits,
    log::{Branch, EpochRecord},
    txn::{Access, Check, Condition, Mutation, Op},
};
use lockstep_sequencer::Answer;
use prost::Message;
use serde_json::{Value, json};

use crate::{services::pipeline::*, *};
use lockstep_platform::{ClusterFile, address, reactor::Reactor};

pub const AT: Position = Position { epoch: Epoch(7), index: 3 };

pub struct Fixture {
    pub address: String,
    pub submitted: Arc<AtomicUsize>,
    stopped: Arc<AtomicBool>,
    _server: Server,
}

pub fn frontend(name: &str, reactor: &Reactor) -> Frontend {
    let cluster = ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7000).unwrap();
    frontend_in(cluster, name, reactor)
}

pub fn frontend_in(cluster: ClusterFile, name: &str, reactor: &Reactor) -> Frontend {
    let commands = Commands::new(reactor.inbox());
    Frontend::new(cluster.into(), name.parse().unwrap(), Default::default(), commands)
}

/// A node whose core gives these answers, round and round.
pub fn node(name: &str, answers: Vec<Answer>) -> Fixture {
    let reactor = Reactor::new().unwrap();
    serve(frontend(name, &reactor), reactor, answers)
}

pub fn serve(frontend: Frontend, mut reactor: Reactor, answers: Vec<Answer>) -> Fixture {
    let (submitted, stopped) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicBool::new(false)));
    let (commands, count, stop) = (frontend.commands.clone(), submitted.clone(), stopped.clone());
    thread::spawn(move || {
        while !stop.load(SeqCst) {
            reactor.wait(reactor.now() + Duration::from_millis(100)).unwrap();
            for command in commands.take() {
                let Command::Submit(batch) = command else { continue };
                for (ticket, _) in batch.submissions {
                    let answer = answers[count.fetch_add(1, SeqCst) % answers.len()].clone();
                    batch
                        .mailbox
                        .put(ticket, answer)
                        .into_iter()
                        .for_each(crate::shares::naps::Sleeper::wake);
                }
            }
        }
    });
    let listener = address::listen_anywhere();
    let address = listener.local_addr().unwrap().to_string();
    Fixture {
        address,
        submitted,
        stopped,
        _server: Server::start(listener, Instant::now(), frontend).unwrap(),
    }
}

impl Fixture {
    pub fn http(&self, line: &str, body: impl AsRef<[u8]>) -> (u16, Value) {
        let body = body.as_ref();
        self.raw(&format!("{line} HTTP/1.0\r\ncontent-length: {}", body.len()), body)
    }

    pub fn raw(&self, head: &str, body: &[u8]) -> (u16, Value) {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        write!(stream, "{head}\r\n\r\n").unwrap();
        stream.write_all(body).unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).unwrap();
        let (head, body) = reply.split_once("\r\n\r\n").unwrap();
        (head[9..12].parse().unwrap(), serde_json::from_str(body).unwrap_or_else(|_| body.into()))
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        self.stopped.store(true, SeqCst);
    }
}

pub fn read(sequence: u64, key: &'static str) -> api::Request {
    let read = api::Read { keys: vec![key.into()], ..Default::default() };
    api::Request { sequence, operation: Some(Operation::Read(read)), ..Default::default() }
}

#[test]
fn json_becomes_the_transaction_that_it_describes() {
    let update = r#"{"checks": [{"key": "a", "at_least": 5}, {"key": "b", "exists": false}],
        "mutations": [{"key": "a", "add": -5}, {"key": {"base64": "/w=="}, "put": 12}]}"#;
    let txn = codec::convert::transaction(
        &serde_json::from_str::<codec::json::Update>(update).unwrap().into(),
    );
    let checks = vec![
        Check { key: "a".into(), condition: Condition::AtLeast(5) },
        Check { key: "b".into(), condition: Condition::Absent },
    ];
    let mutations =
        vec![Mutation::Add("a".into(), -5), Mutation::Put(vec![255].into(), "12".into())];
    assert_eq!(txn.unwrap().op, Op::Update { checks, mutations });

    let call = |text| {
        codec::convert::transaction(
            &serde_json::from_str::<codec::json::Call>(text).unwrap().into(),
        )
    };
    let declared =
        call(r#"{"procedure": "m.p", "reads": ["a"], "write_prefixes": ["{b}/"]}"#).unwrap();
    assert_eq!(
        declared.read_write_set.accesses,
        [Access::read("a"), Access::write("{b}/").as_prefix()]
    );
    assert!(!declared.op.discovers());
    assert!(call(r#"{"procedure": "m.p"}"#).unwrap().op.discovers());
}

#[test]
fn each_kind_of_answer_has_its_http_code() {
    let rows = |rows| Answer::Decided(AT, Ok(Output::Rows(rows)));
    let node = node(
        "seq-0-0",
        vec![
            rows(vec![("k".into(), vec![255].into())]),
            rows(Vec::new()),
            Answer::Saved(AT),
            Answer::Decided(AT, Err(Abort::new(AbortCode::Rejected, "sold out"))),
            Answer::Unknown,
        ],
    );
    let position = json!({"epoch": 7, "index": 3});
    let found = json!({"status": "committed", "position": position, "value": {"base64": "/w=="}});
    assert_eq!(node.http("GET /v1/keys/%7Balice%7D/coins", ""), (200, found));
    assert_eq!(node.http("GET /v1/keys/k", "").0, 404);
    let saved = json!({"status": "saved", "position": position});
    assert_eq!(node.http("PUT /v1/keys/k?saved_only=true&id=1", "v"), (202, saved));
    let (code, aborted) = node.http("POST /v1/call", r#"{"procedure": "m.p", "args": [1]}"#);
    let reason = json!({"code": "rejected", "message": "sold out", "retryable": false});
    assert_eq!((code, &aborted["reason"]), (409, &reason));
    assert_eq!(node.http("DELETE /v1/keys/k", "").0, 504);
}

#[test]
fn a_date_that_the_log_has_not_reached_is_refused() {
    let node = node("seq-0-0", vec![Answer::Saved(AT)]);
    let (code, answer) = node.http("PUT /v1/keys/k?id=1&sent_after_ms=1700000000000", "v");
    assert_eq!((code, &answer["reason"]["retryable"]), (400, &json!(false)));
    let (code, answer) = node.http("PUT /v1/keys/k?id=1&sent_after_ms=60000", "v");
    assert_eq!((code, &answer["reason"]["code"]), (503, &json!("date_ahead")));
    assert_eq!(node.submitted.load(SeqCst), 0);
    // Another sequencer may be a little ahead of this one.
    assert_eq!(node.http("PUT /v1/keys/k?id=1&sent_after_ms=20000", "v").0, 202);
}

#[test]
fn bad_input_is_explained_and_never_reaches_the_core() {
    let node = node("seq-0-0", vec![Answer::Unknown]);
    let too_large = "x".repeat(api::MAX_MESSAGE_BYTES + 1);
    for (line, body, code, complaint) in [
        ("POST /v1/read", "{", 400, "EOF"),
        ("POST /v1/read", r#"{"key": "a"}"#, 400, "unknown field `key`"),
        ("POST /v1/read", r#"{"keys": [1.5]}"#, 400, "a whole number"),
        ("POST /v1/read", r#"{"prefixes": ["a"]}"#, 400, "whole tag"),
        ("POST /v1/read", &format!("{{\"keys\": {:?}}}", vec![1; 70_000]), 400, "can list at most"),
        ("POST /v1/read?id=1", "{}", 400, "unknown field `id`"),
        ("PUT /v1/keys/k?id=%FF", "v", 400, "not UTF-8"),
        ("POST /v1/call", r#"{"procedure": "trade"}"#, 400, "MODULE.PROCEDURE"),
        (
            "POST /v1/update",
            r#"{"mutations": [{"key": "a", "put": 1, "add": 1}]}"#,
            400,
            "exactly one",
        ),
        ("PUT /v1/keys/k", &too_large[..300_000], 400, "a value can have at most"),
        ("PUT /v1/keys/k", &too_large, 413, "send at most"),
        ("PUT /v1/modules/m", "not WebAssembly", 400, "invalid module"),
        ("POST /v1/modules/m/rollback", r#"{"to": 1}"#, 400, "takes no body"),
        ("POST /v1/procedures/trade/disable", "", 400, "MODULE.PROCEDURE"),
        ("GET /v1/call", "", 405, "there is no `GET /v1/call`"),
        ("GET /v2", "", 404, "there is no"),
    ] {
        let (got, reply) = node.http(line, body);
        assert_eq!((got, reply["status"].as_str()), (code, Some("refused")), "{line}: {reply}");
        assert!(reply["reason"]["message"].as_str().unwrap().contains(complaint), "{reply}");
    }
    assert_eq!(node.submitted.load(SeqCst), 0);
}

#[test]
fn a_replica_points_to_a_sequencer() {
    let (code, reply) = node("rep-0-1", Vec::new()).http("GET /v1/keys/k", "");
    assert_eq!(code, 421);
    assert!(reply["reason"]["message"].as_str().unwrap().ends_with("seq-0-1 at 127.0.0.1:7002"));
}

#[test]
fn a_node_whose_core_is_silent_is_alive_but_not_ready() {
    let node = node("rep-0-0", Vec::new());
    assert_eq!((node.http("GET /healthz", "").0, node.http("GET /readyz", "").0), (200, 503));
    assert!(node.http("GET /metrics", "").1.as_str().unwrap().contains("\nlockstep_serving 0\n"));
}

/// One exported procedure, `(func (export "p") (param i32))`, which does nothing.
const MODULE: &[u8] = b"\0asm\x01\0\0\0\x01\x05\x01\x60\x01\x7f\0\x03\x02\x01\0\x07\x05\x01\x01p\0\0\x0a\x04\x01\x02\0\x0b";

#[test]
fn a_deploy_that_skips_a_version_stays_out_of_the_log_where_a_late_copy_could_commit() {
    let node = node("seq-0-0", vec![Answer::Decided(AT, Ok(Output::Modules(Vec::new())))]);

    let (code, reply) = node.http("PUT /v1/modules/m?version=2", MODULE);
    assert_eq!((code, &reply["reason"]["code"]), (422, &json!("version_ahead")), "{reply}");
    assert_eq!(node.submitted.load(SeqCst), 1, "only the listing");
}

#[test]
fn a_deploy_that_loses_the_race_to_the_same_code_succeeds() {
    let theirs = ModuleInfo { deployed: AT, ..Module::standalone("m", MODULE).info };
    let list = |modules| Answer::Decided(Position::default(), Ok(Output::Modules(modules)));
    let conflict = Answer::Decided(AT, Err(Abort::new(AbortCode::VersionConflict, "")));
    let node = node("seq-0-0", vec![list(Vec::new()), conflict, list(vec![theirs])]);

    let (code, reply) = node.http("PUT /v1/modules/m", MODULE);
    assert_eq!((code, &reply["modules"][0]["version"]), (200, &json!(1)), "{reply}");
    assert_eq!((&reply["position"]["epoch"], node.submitted.load(SeqCst)), (&json!(7), 3));
}

fn listing(modules: Vec<ModuleInfo>) -> Answer {
    Answer::Decided(AT, Ok(Output::Modules(modules)))
}

#[test]
fn a_roll_back_that_loses_a_race_is_not_tried_again_on_the_winners_version() {
    let conflict = Answer::Decided(AT, Err(Abort::new(AbortCode::VersionConflict, "")));
    let node = node("seq-0-0", vec![listing(vec![Module::standalone("m", MODULE).info]), conflict]);

    let (code, reply) = node.http("POST /v1/modules/m/rollback", "");
    assert_eq!((code, &reply["reason"]["code"]), (409, &json!("version_conflict")), "{reply}");
    assert_eq!(node.submitted.load(SeqCst), 2);
}

#[test]
fn a_full_catalog_refuses_more_code_but_takes_a_fix_that_is_no_larger() {
    let small = |number: usize| Module::standalone(format!("m{number}"), b"tiny").info;
    // Their current code is small, but each keeps a build of the largest size for a roll-back.
    let once_large = |number| {
        let size_bytes = limits::MODULE_BYTES as u32;
        let restorable = vec![EarlierCode { version: 1, digest: Default::default(), size_bytes }];
        ModuleInfo { version: 2, restorable, ..small(number) }
    };
    for modules in [
        (0..limits::CATALOG_BYTES / limits::MODULE_BYTES).map(once_large).collect(),
        (0..limits::MODULES).map(small).collect(),
    ] {
        let node = node("seq-0-0", vec![listing(modules)]);
        let (code, reply) = node.http("PUT /v1/modules/another", MODULE);
        assert_eq!((code, &reply["reason"]["code"]), (422, &json!("catalog_full")), "{reply}");
        assert_eq!(node.submitted.load(SeqCst), 1, "only the listing");
        assert_eq!(node.http("PUT /v1/modules/m0", MODULE).0, 200);
        assert_eq!(node.submitted.load(SeqCst), 3);
    }
}

#[tokio::test]
async fn a_pipeline_answers_everything_once_bad_requests_too_and_then_ends() {
    const COUNT: u64 = 200_000;
    let node = node("seq-0-0", vec![Answer::Saved(AT)]);
    let mut client = LockstepClient::connect(format!("http://{}", node.address)).await.unwrap();
    let request = |sequence| read(sequence, if sequence % 1000 == 0 { "" } else { "k" });
    let input =
        stream::iter(0..COUNT).map(request).chunks(700).map(|requests| api::Requests { requests });
    let mut output = client.pipeline(input).await.unwrap().into_inner();

    let mut answered = Vec::new();
    while let Some(message) = output.message().await.unwrap() {
        for answer in message.answers {
            assert_eq!(answer.status() == api::Status::Refused, answer.sequence % 1000 == 0);
            answered.push(answer.sequence);
        }
    }
    answered.sort_unstable();
    assert!(answered.into_iter().eq(0..COUNT));
}

#[tokio::test]
async fn every_single_grpc_call_is_routed() {
    let node = node("seq-0-1", vec![Answer::Saved(AT)]);
    let mut client = LockstepClient::connect(format!("http://{}", node.address)).await.unwrap();
    let answer = client.execute(read(5, "k")).await.unwrap().into_inner();
    assert_eq!((answer.sequence, answer.status()), (5, api::Status::Saved));
    let cluster = client.describe(api::DescribeRequest {}).await.unwrap().into_inner();
    assert_eq!((cluster.nodes.len(), cluster.request_ttl_s), (6, 600));
    let status = client.get_status(api::StatusRequest::default()).await.unwrap().into_inner();
    assert_eq!(status.node.unwrap().name, "seq-0-1");
    let no_hash =
        client.get_hash(api::HashRequest { epoch: 1, scrubbed_since: 0 }).await.unwrap_err();
    assert_eq!(no_hash.code(), tonic::Code::FailedPrecondition);
}

#[test]
fn a_pipeline_stops_reading_while_its_window_is_full() {
    let frontend = Arc::new(frontend("seq-0-0", &Reactor::new().unwrap()));
    let flood = stream::repeat_with(|| {
        Ok(api::Requests { requests: vec![read(0, "k"); 1000] }.encode_to_vec().into())
    });
    let mut pipeline = Pipeline::new(frontend.clone(), Client::anyone(&frontend), flood);
    let mut run = || {
        (0..1000).for_each(|_| _ = pipeline.next().now_or_never());
        let batches = frontend.commands.take().into_iter().map(|command| match command {
            Command::Submit(batch) => batch,
            _ => panic!("a pipeline only submits"),
        });
        batches.collect::<Vec<_>>()
    };
    let count =
        |batches: &[Batch]| batches.iter().map(|batch| batch.submissions.len()).sum::<usize>();

    let batches = run();
    assert_eq!(count(&batches), WINDOW_REQUESTS);
    batches[0].mailbox.put(batches[0].submissions[0].0, Answer::Saved(AT));
    assert_eq!(count(&run()), 1);
}

/// A sequencer with the smallest memory budget that is allowed.
pub fn smallest_sequencer(reactor: &Reactor) -> Frontend {
    let mut cluster = ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7000).unwrap();
    cluster.settings.memory_mb = Some(Memory::MIN_BUDGET_BYTES as u64 >> 20);
    frontend_in(cluster, "seq-0-0", reactor)
}

/// A node that answers every request with 8 MiB, and how many of those spend its budget.
fn node_of_huge_answers() -> (Fixture, usize) {
    let huge = Answer::Decided(AT, Ok(Output::Value(vec![b'x'; 8 << 20].into())));
    let reactor = Reactor::new().unwrap();
    let frontend = smallest_sequencer(&reactor);
    let room_bytes = Client::anyone(&frontend).tenancy.memory.room(shares::budget::Purpose::Large);
    (serve(frontend, reactor, vec![huge]), room_bytes.unwrap() / (8 << 20))
}

fn assert_budget_comes_back(node: &Fixture) {
    let served = (0..100).any(|_| {
        thread::sleep(Duration::from_millis(50));
        node.http("POST /v1/read", r#"{"keys": ["k"]}"#).0 == 200
    });
    assert!(served, "answers to callers who have gone are still charged");
}

#[test]
fn http_callers_that_read_nothing_share_one_budget() {
    let (node, room) = node_of_huge_answers();
    let ask_and_stall = |_| {
        let mut stream = TcpStream::connect(&node.address).unwrap();
        let body = r#"{"keys": ["k"]}"#;
        write!(stream, "POST /v1/read HTTP/1.1\r\ncontent-length: 15\r\n\r\n{body}").unwrap();
        let mut head = [0; 12];
        stream.read_exact(&mut head).unwrap();
        (stream, head.ends_with(b"200"))
    };
    let callers: Vec<_> = (0..room + 8).map(ask_and_stall).collect();
    // While an answer is being encoded, it needs room for both of its forms.
    assert_eq!(callers.iter().filter(|(_, served)| *served).count(), room - 1);
    drop(callers);
    assert_budget_comes_back(&node);
}

#[tokio::test(flavor = "multi_thread")]
async fn pipelines_that_read_nothing_spend_the_same_budget() {
    let (node, room) = node_of_huge_answers();
    let mut callers = Vec::new();
    for _ in 0..room / 4 + 1 {
        let mut client = LockstepClient::connect(format!("http://{}", node.address)).await.unwrap();
        let requests = api::Requests { requests: vec![read(0, "k"); 4] };
        callers.push(client.pipeline(stream::iter([requests])).await.unwrap());
    }
    while node.submitted.load(SeqCst) < 4 * callers.len() {
        tokio::task::yield_now().await;
    }
    // The budget must be spent and stay so.
    let is_spent = |_| {
        thread::sleep(Duration::from_millis(20));
        node.http("POST /v1/read", r#"{"keys": ["k"]}"#).0 == 504
    };
    assert!((0..100).any(|_| (0..25).all(is_spent)), "unread answers are not charged");
    drop(callers);
    assert_budget_comes_back(&node);
}

/// Otherwise other answers take its room meanwhile, and the account is overdrawn by its frame.
#[tokio::test]
async fn a_pipelines_large_answer_stays_charged_while_it_is_encoded() {
    let reactor = Reactor::new().unwrap();
    let frontend = Arc::new(frontend("seq-0-0", &reactor));
    let client = Client::anyone(&frontend);
    let request = api::Requests { requests: vec![read(0, "k")] }.encode_to_vec();
    let input = stream::iter([Ok(request.into())]);
    let mut pipeline = Pipeline::new(frontend.clone(), client.clone(), input);
    assert!(pipeline.next().now_or_never().is_none());
    let Some(Command::Submit(batch)) = frontend.commands.take().pop() else { panic!("none came") };
    let huge = Answer::Decided(AT, Ok(Output::Value(vec![b'x'; 8 << 20].into())));
    batch.mailbox.put(batch.submissions[0].0, huge);
    let _answers = pipeline.next().await;
    assert!(client.tenancy.memory.held() >= 8 << 20);
    pipeline.release_encoded();
    assert!(client.tenancy.memory.held() < 8 << 20);
}

#[test]
fn the_status_says_over_http_too_how_many_machines_were_replaced() {
    let status = api::NodeStatus { replacements: 2, ..Default::default() };
    assert_eq!(codec::json::status(&status)["replacements"], 2);
}

#[tokio::test]
async fn a_refusal_and_unanswered_requests_do_not_hold_back_the_rest_of_a_pipeline() {
    let reactor = Reactor::new().unwrap();
    let frontend = Arc::new(frontend("seq-0-0", &reactor));
    let (input, messages) = futures::channel::mpsc::unbounded();
    let mut pipeline = Pipeline::new(frontend.clone(), Client::anyone(&frontend), messages);
    let mut send = |count| {
        let requests = api::Requests { requests: (0..count).map(|at| read(at, "k")).collect() };
        input.unbounded_send(Ok(requests.encode_to_vec().into())).unwrap();
        pipeline.next().now_or_never();
        frontend.commands.take()
    };
    let Some(Command::Submit(mut stuck)) = send(100).pop() else { panic!("none was submitted") };
    let (ticket, _) = stuck.submissions.pop().unwrap();
    stuck.mailbox.put(ticket, Answer::Refused(lockstep_sequencer::Refusal::Overloaded));
    send(0);
    assert_eq!(send(10).iter().map(Command::submissions).sum::<usize>(), 10);
}

#[tokio::test]
async fn a_call_for_another_node_or_cluster_has_no_effect_and_says_who_answers() {
    let reactor = Reactor::new().unwrap();
    let frontend = frontend("seq-0-0", &reactor);
    let id = frontend.cluster.id.clone();
    frontend.standing.send_replace(Some(Standing { folder: Holding::Empty(1), pin: None }));
    let node = serve(frontend, reactor, vec![Answer::Decided(AT, Ok(Output::Rows(Vec::new())))]);
    let ask = async |cluster_id: &str, name: &str| {
        let (name, address) = (name.into(), node.address.clone());
        let wanted = api::Node { name, address, ..Default::default() };
        let identity = api::identity_of_id(cluster_id);
        let channel = lockstep_client::Credentials::default().channel(&identity, &wanted).unwrap();
        let answer = LockstepClient::new(channel).execute(read(0, "a")).await;
        answer.map(drop).map_err(|status| (status.code(), status.message().to_owned()))
    };
    let taken_by = |who| Err((tonic::Code::Unavailable, format!("{who} answers at its address")));
    assert_eq!(ask(&id, "seq-0-1").await, taken_by("seq-0-0"));
    for name in ["seq-0-0", ""] {
        assert_eq!(ask("other", name).await, taken_by("a node of another cluster"));
    }
    assert_eq!(node.submitted.load(SeqCst), 0);
    assert_eq!([ask(&id, "seq-0-0").await, ask(&id, "").await], [Ok(()), Ok(())]);
}

#[tokio::test]
async fn a_pipeline_takes_no_request_once_a_new_branch_has_begun() {
    let reactor = Reactor::new().unwrap();
    let frontend = frontend("seq-0-0", &reactor);
    let (history, genesis) = (frontend.history.clone(), Genesis::default());
    let mut head = EpochRecord::genesis(frontend.cluster.topology(), &genesis);
    let mut publisher = history.publisher(1, genesis);
    let mut advance = |lot: Option<u64>| {
        head.epoch = head.epoch.next();
        head.branches.extend(lot.map(|lot| Branch { epoch: head.epoch, lot }));
        publisher.publish(&head, head.restated_config.as_deref());
    };
    advance(Some(7));
    let node = serve(frontend, reactor, vec![Answer::Decided(AT, Ok(Output::Rows(Vec::new())))]);
    let mut stub = LockstepClient::connect(format!("http://{}", node.address)).await.unwrap();
    let (requests, input) = futures::channel::mpsc::unbounded();
    let mut answers = stub.pipeline(input).await.unwrap().into_inner();
    let mut ask = async || {
        _ = requests.unbounded_send(api::Requests { requests: vec![read(0, "a")] });
        answers.message().await.map(|it| it.is_some()).map_err(|status| status.code())
    };
    advance(None);
    assert_eq!(ask().await, Ok(true));
    advance(Some(8));
    assert_eq!((ask().await, node.submitted.load(SeqCst)), (Err(tonic::Code::Unavailable), 1));
}
