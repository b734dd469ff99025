//! Work that is still around long after its caller has been answered.

use std::{
    fs,
    io::{Write, read_to_string},
    net::TcpStream,
    thread,
    time::{Duration, Instant},
};

use futures::{SinkExt, channel::mpsc};
use lockstep_api::{
    self as api, lockstep_client::LockstepClient, mutation::Change, request::Operation,
};
use lockstep_model::Topology;
use lockstep_sequencer::Refusal;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::{Running, Site, answer, eventually, send};

const MARKETPLACE: &[u8] = include_bytes!("../../../../examples/marketplace/marketplace.wasm");

fn up_with_ids_kept_for_2_s(site: &Site, flags: &str) -> Running {
    assert!(site.up(&format!("up --dir first {flags}")).stop(Signal::INT));
    let cluster = fs::read_to_string(site.path("first/cluster.toml")).unwrap();
    fs::create_dir(site.path("shop")).unwrap();
    let cluster =
        cluster.replace("[settings]", "[settings]\nrequest_ttl_s = 2\nreceipt_retention_s = 2");
    let cluster = cluster.replace("founding =", "# founding =");
    fs::write(site.path("shop/cluster.toml"), cluster).unwrap();
    site.up("up --dir shop --port PORT")
}

#[test]
fn a_copy_that_waits_at_a_paused_sequencer_does_not_run_once_its_id_is_forgotten() {
    let site = Site::new();
    let _up = up_with_ids_kept_for_2_s(&site, "--port PORT");

    let mut sequencers = ["seq-0-0", "seq-0-1", "seq-0-2"].map(|name| site.node(name));
    sequencers.sort_by_key(|node| node["lane_leader"] == true || node["epoch_leader"] == true);
    let [paused, _, other] = &sequencers;
    let pid = Pid::from_raw(paused["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();

    // Each payment is hedged, as the clients do.
    let hedge = |id| {
        let pay = json!({"id": id, "mutations": [{"key": "coins", "add": 1}]}).to_string();
        let held = send(paused, "POST /v1/update", &pay);
        eventually(|| answer(send(other, "POST /v1/update", &pay))["status"] == "committed");
        held
    };
    let held: Vec<TcpStream> = (0..20).map(hedge).collect();
    // A receipt outlasts its retention by the 20 s for which a copy may run.
    thread::sleep(Duration::from_secs(25));
    kill_process(pid, Signal::CONT).unwrap();
    // A client gives up on `overloaded`, where another sequencer would have served it.
    assert!(held.into_iter().all(|held| answer(held)["reason"]["code"] != "overloaded"));

    assert_eq!(site.expect(0, "get coins").out, "20\n");
    eventually(|| answer(send(paused, "GET /v1/keys/coins", ""))["value"] == "20");
}

#[test]
fn a_change_that_waits_at_a_paused_sequencer_beyond_its_timeout_does_not_undo_a_later_one() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT");
    fs::write(site.path("shop.wasm"), MARKETPLACE).unwrap();
    site.expect(0, &format!("deploy {}", site.path("shop.wasm").display()));

    let mut sequencers = ["seq-0-0", "seq-0-1", "seq-0-2"].map(|name| site.node(name));
    sequencers.sort_by_key(|node| node["lane_leader"] == true || node["epoch_leader"] == true);
    let pid = Pid::from_raw(sequencers[0]["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    let held = send(&sequencers[0], "POST /v1/procedures/shop.trade/disable?timeout_ms=2000", "");
    thread::sleep(Duration::from_secs(3));
    site.expect(0, "disable shop.trade");
    site.expect(0, "enable shop.trade");
    kill_process(pid, Signal::CONT).unwrap();

    let answer = answer(held);
    assert!(answer["status"] == "refused" && answer["reason"]["retryable"] == true, "{answer}");
    assert_eq!(site.json(0, "modules")["modules"][0]["version"], 3);
}

#[test]
fn a_sequencer_that_wakes_does_not_hang_up_on_callers_that_it_had_just_accepted() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT");
    let node = site.node("seq-0-0");
    let connect = |_| TcpStream::connect(node["address"].as_str().unwrap()).unwrap();
    let callers: Vec<TcpStream> = (0..20).map(connect).collect();
    // Connections are accepted in order.
    eventually(|| answer(send(&node, "GET /v1/keys/coins", ""))["status"] == "committed");

    let pid = Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(pid, Signal::STOP).unwrap();
    // A caller has 10 s for its first call.
    thread::sleep(Duration::from_secs(11));
    for mut caller in &callers {
        write!(caller, "GET /v1/keys/coins HTTP/1.0\r\n\r\n").unwrap();
    }
    kill_process(pid, Signal::CONT).unwrap();
    assert!(callers.into_iter().all(|caller| answer(caller)["status"].is_string()));
}

#[test]
fn a_copy_behind_slow_requests_on_its_connection_does_not_run_once_its_id_is_forgotten() {
    let site = Site::new();
    let _up = up_with_ids_kept_for_2_s(&site, "--partitions 2 --lanes 1 --port PORT");
    let partition_of =
        |key: &str| Topology { partitions: 2, lanes: 1 }.partition_of(key.as_bytes());
    let mut keys = (0..).map(|number: u32| number.to_string());
    let stuck = keys.find(|key| partition_of(key) != partition_of("coins")).unwrap();
    for zone in 0..3 {
        site.signal(&format!("rep-{}-{zone}", partition_of(&stuck)), Signal::KILL);
    }
    for zone in (0..3).cycle().take(9) {
        let node = site.node(&format!("seq-0-{zone}"));
        let read = || answer(send(&node, &format!("GET /v1/keys/{stuck}?timeout_ms=400"), ""));
        eventually(|| read()["reason"]["code"] == "partition_unavailable");
    }

    let node = site.node("seq-0-0");
    let pay = json!({"id": "{coins}1", "mutations": [{"key": "coins", "add": 1}]}).to_string();
    // Each of these waits 400 ms for its partition.
    let slow = format!("GET /v1/keys/{stuck}?timeout_ms=400 HTTP/1.1\r\nhost: localhost\r\n\r\n");
    let sent = Instant::now();
    let held = send(&node, &format!("{}POST /v1/update", slow.repeat(80)), &pay);
    eventually(|| answer(send(&node, "POST /v1/update", &pay))["status"] == "committed");

    let replies = read_to_string(held).unwrap();
    assert!(replies.contains("partition_unavailable") && replies.matches("HTTP/1.").count() == 81);
    assert!(sent.elapsed() > Duration::from_secs(25), "the copy did not wait for its id's life");
    eventually(|| {
        let reply = read_to_string(send(&node, "GET /v1/requests/%7Bcoins%7D1", "")).unwrap();
        reply.starts_with("HTTP/1.0 404")
    });
    eventually(|| answer(send(&node, "GET /v1/keys/coins", ""))["status"] == "committed");
    assert_eq!(site.expect(0, "get coins").out, "1\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_on_a_pipeline_that_is_not_read_does_not_run_once_its_id_is_forgotten() {
    let site = Site::new();
    let _up = up_with_ids_kept_for_2_s(&site, "--port PORT");
    let node = site.node("seq-0-0");
    let large = "x".repeat(250_000);
    eventually(|| answer(send(&node, "PUT /v1/keys/large", &large))["status"] == "committed");

    let request = |id: &'static str, operation| api::Request {
        id: id.into(),
        operation: Some(operation),
        ..Default::default()
    };
    let read = api::Read { keys: vec!["large".into()], ..Default::default() };
    let add = api::Mutation { key: "coins".into(), change: Some(Change::Add(1)) };
    let pay = request("1", Operation::Update(api::Update { checks: vec![], mutations: vec![add] }));
    let address = format!("http://{}", node["address"].as_str().unwrap());
    let connect = async || LockstepClient::connect(address.clone()).await.unwrap();
    let (mut requests, stream) = mpsc::unbounded();
    let mut stalled = connect().await.max_decoding_message_size(usize::MAX);
    let mut answers = stalled.pipeline(stream).await.unwrap().into_inner();

    // Their answers fill the stream's window, and the node stops reading it.
    let reads = vec![request("", Operation::Read(read)); 100];
    requests.send(api::Requests { requests: reads }).await.unwrap();
    thread::sleep(Duration::from_secs(3));
    requests.send(api::Requests { requests: vec![pay.clone()] }).await.unwrap();
    drop(requests);
    let mut other = connect().await;
    while other.execute(pay.clone()).await.unwrap().get_ref().status() != api::Status::Committed {}
    thread::sleep(Duration::from_secs(25));

    let on_an_idle_connection =
        other.execute(request("", Operation::ListModules(api::ListModules {})));
    let refusal = on_an_idle_connection.await.unwrap().into_inner().reason;
    let reason = refusal.unwrap_or_default();
    assert!(reason.code != "overloaded" && reason.message != Refusal::Late.to_string());
    while answers.message().await.unwrap().is_some() {}
    assert_eq!(site.expect(0, "get coins").out, "1\n");
}

#[test]
fn replicas_drop_a_recon_query_that_its_sequencer_has_given_up_on() {
    let site = Site::new();
    let _up = site.up("up --dir shop --port PORT");
    fs::write(site.path("shop.wasm"), MARKETPLACE).unwrap();
    site.expect(0, "deploy shop.wasm");

    let players: Vec<String> = (0..16_000).map(|number| format!("p{number}")).collect();
    let view = json!({"procedure": "shop.view", "args": players}).to_string();
    answer(send(&site.node("seq-0-0"), "POST /v1/call", &view));

    let replica = site.node("rep-0-0");
    let loaded_after_a_while = || {
        thread::sleep(Duration::from_secs(2));
        answer(send(&replica, "GET /v1/status", ""))["counters"]["loaded"].as_u64().unwrap()
    };
    assert_eq!(
        loaded_after_a_while(),
        loaded_after_a_while(),
        "it is still reading for the reconnaissance query"
    );
}
