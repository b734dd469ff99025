//! Work that is still around long after its caller has been answered.

use std::{
    fs,
    io::{Write, read_to_string},
    net::TcpStream,
    thread,
    time::Duration,
};

use serde_json::{Value, json};

use crate::harness::Site;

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
