//! Work that is still around long after its caller has been answered.

use std::{
    fs,
    io::{Write, read_to_string},
    net::TcpStream,
    thread,
    time::Duration,
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{Site, eventually};

const MARKETPLACE: &[u8] = include_bytes!("../../../../examples/marketplace/marketplace.wasm");

fn send(node: &Value, line: &str, body: &str) -> TcpStream {
    let mut stream = TcpStream::connect(node["address"].as_str().unwrap()).unwrap();
    write!(stream, "{line} HTTP/1.0\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
    stream
}

fn answer(stream: TcpStream) -> Value {
    let reply = read_to_string(stream).unwrap();
    serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap()
}

#[test]
fn a_copy_that_waits_at_a_paused_sequencer_does_not_run_once_its_id_is_forgotten() {
    let site = Site::new();
    assert!(site.up("up --dir first --port PORT").stop(Signal::INT));
    let cluster = fs::read_to_string(site.path("first/cluster.toml")).unwrap();
    fs::create_dir(site.path("shop")).unwrap();
    let cluster = cluster.replace("[settings]", "[settings]\nrequest_ttl_s = 2");
    fs::write(site.path("shop/cluster.toml"), cluster).unwrap();
    let _up = site.up("up --dir shop --port PORT");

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
    // A record outlasts `request_ttl_s` by the 20 s for which a copy may run.
    thread::sleep(Duration::from_secs(25));
    kill_process(pid, Signal::CONT).unwrap();
    held.into_iter().map(answer).for_each(drop);

    assert_eq!(site.expect(0, "get coins").out, "20\n");
    eventually(|| answer(send(paused, "GET /v1/keys/coins", ""))["value"] == "20");
}

#[test]
fn replicas_drop_a_scout_that_its_sequencer_has_given_up_on() {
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
    assert_eq!(loaded_after_a_while(), loaded_after_a_while(), "it is still reading for the scout");
}
