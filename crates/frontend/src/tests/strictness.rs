//! No part of a request is changed or dropped: what cannot be honoured is refused, and never runs.

use std::{
    io::{self, Write},
    net::{Shutdown, TcpStream},
    sync::atomic::Ordering::SeqCst,
};

use bytes::Bytes;
use futures::{StreamExt, executor::block_on, stream};
use lockstep_api::{self as api, lockstep_client::LockstepClient, request::Operation};
use lockstep_sequencer::Answer;
use prost::{Message, encoding};
use serde_json::Value;

use crate::{
    codec::wire,
    net::framing::{self, Messages},
    shares::budget::Pool,
    tests::{AT, Fixture, node, read},
};

fn with_header(node: &Fixture, method: &str, header: &str) -> (u16, Value) {
    node.raw(&format!("{method} /v1/keys/k HTTP/1.0\r\ncontent-length: 0\r\n{header}"), b"")
}

#[track_caller]
pub fn assert_invalid((code, reply): (u16, Value), complaint: &str) {
    assert_eq!((code, reply["reason"]["code"].as_str()), (400, Some("invalid")), "{reply}");
    assert!(reply["reason"]["message"].as_str().unwrap().contains(complaint), "{reply}");
}

#[test]
fn a_header_that_would_change_a_write_is_refused() {
    let node = node("seq-0-0", vec![Answer::Saved(AT)]);
    for (name, value) in [
        ("content-encoding", "gzip"),
        ("if-match", "\"other\""),
        ("if-none-match", "*"),
        ("if-unmodified-since", "Sat, 29 Oct 1994 19:43:31 GMT"),
        ("content-range", "bytes 0-1/9"),
        ("content-type", "multipart/form-data; boundary=x"),
        ("content-md5", "1B2M2Y8AsgTpgAmY7PhCfg=="),
        ("idempotency-key", "order-17"),
        ("x-http-method-override", "GET"),
        ("authorization", "Bearer a\r\nauthorization: Bearer b"),
    ] {
        for method in ["PUT", "DELETE"] {
            assert_invalid(with_header(&node, method, &format!("{name}: {value}")), name);
        }
    }
    let head = "PUT /v1/keys/k HTTP/1.1\r\nconnection: close\r\ntransfer-encoding: gzip, chunked";
    assert_invalid(node.raw(head, b"0\r\n\r\n"), "transfer-encoding");
    assert_eq!(node.submitted.load(SeqCst), 0);

    for (method, header) in [
        ("PUT", "content-encoding: identity"),
        ("PUT", "content-type: application/x-www-form-urlencoded"),
        ("PUT", "x-request-id: 7"),
        ("GET", "if-none-match: \"other\""),
    ] {
        assert_eq!(with_header(&node, method, header).0, 202, "{header}");
    }
}

#[test]
fn a_body_or_query_that_would_be_misread_or_unread_is_refused() {
    let node = node("seq-0-0", vec![Answer::Saved(AT)]);
    for (line, body, complaint) in [
        ("DELETE /v1/keys/k", r#"{"id": "d1"}"#, "takes no body"),
        ("GET /v1/keys/k", r#"{"timeout_ms": 1}"#, "takes no body"),
        ("DELETE /v1/tokens/shop", r#"{"procedures": ["m.p"]}"#, "takes no body"),
        ("POST /v1/read", r#"["coins"]"#, "expected an object"),
        ("POST /v1/update", r#"{"mutations": [["k", 5, null, null, null]]}"#, "expected an object"),
        ("POST /v1/update", r#"{"checks": [["k", true, null, null, null]]}"#, "expected an object"),
        ("POST /v1/tokens", r#"["shop", "admin"]"#, "expected an object"),
        ("POST /v1/update", r#"{"checks": [], "checks": []}"#, "duplicate field"),
        ("POST /v1/call", r#"{"args": [18446744073709551616]}"#, "a whole number"),
        ("POST /v1/call", r#"{"args": [null]}"#, "a whole number"),
        ("POST /v1/read", r#"{"keys": ["a"]} {"keys": ["b"]}"#, "trailing"),
        ("PUT /v1/keys/k?id=1&id=2", "v", "duplicate field"),
        ("GET /v1/status?time=1", "", "unknown field"),
        ("GET /v1/tokens?name=shop", "", "unknown field"),
    ] {
        assert_invalid(node.http(line, body), complaint);
    }
    for body in [&b"\xff\xfe{\0}\0"[..], b"{\"keys\": [\"caf\xe9\"]}"] {
        assert_invalid(node.http("POST /v1/read", body), "not in UTF-8");
    }
    assert_eq!(node.submitted.load(SeqCst), 0);
    assert_eq!(node.http("POST /v1/read", "\u{feff}{\"keys\": [\"k\"]}\r\n").0, 202);
}

fn field(number: u32, contents: &[u8]) -> Vec<u8> {
    let mut encoded = Vec::new();
    encoding::bytes::encode(number, &contents.to_vec(), &mut encoded);
    encoded
}

#[test]
fn a_field_that_protobuf_would_skip_is_refused() {
    let put = [field(1, b"k"), field(2, b"v")].concat();
    let update = |mutation: &[&[u8]]| field(6, &field(2, &mutation.concat()));
    let request = |rest: &[&[u8]]| wire::request([&[8, 9], &*rest.concat()].concat().into());
    for (refused, complaint) in [
        (request(&[&update(&[&put]), &field(99, b"")]), "`Request` has no field 99"),
        (request(&[&update(&[&put, &field(99, b"60s")])]), "`Mutation` has no field 99"),
        (request(&[&update(&[&put, &[4 << 3, 2]])]), "more than one `change`"),
        (request(&[&update(&[&put]), &field(5, b"")]), "more than one `operation`"),
        (request(&[&field(2, b"a"), &field(2, b"b"), &update(&[&put])]), "more than one `id`"),
    ] {
        let answer = refused.unwrap_err();
        assert_eq!((answer.sequence, answer.status()), (9, api::Status::Refused));
        assert!(answer.reason.unwrap().message.contains(complaint), "{complaint}");
    }
    // Some encoders write a default value.
    let plain = request(&[&update(&[&put])]).unwrap();
    assert_eq!(request(&[&field(2, b""), &update(&[&put])]).unwrap(), plain);

    // A pipeline's message that is a bare request would never be answered.
    assert!(wire::next_request(&mut read(1, "k").encode_to_vec().into()).is_err());
    assert!(wire::message::<api::Token>(field(99, b"until Friday").into()).is_err());
}

#[test]
fn a_second_message_fails_a_call_that_takes_one() {
    let frame = Bytes::from(framing::frame(&read(1, "k")));
    let receive = |count| {
        let chunks = stream::repeat(frame.clone()).take(count).map(Ok);
        block_on(Messages::single(chunks, Pool::new(1 << 20).open_account())).is_ok()
    };
    assert_eq!([1, 2].map(receive), [true, false]);
}

#[tokio::test]
async fn an_id_that_would_not_stop_a_second_roll_back_is_refused() {
    let node = node("seq-0-0", vec![Answer::Saved(AT)]);
    let mut client = LockstepClient::connect(format!("http://{}", node.address)).await.unwrap();
    let operation = Operation::RollBack(api::RollBack { name: "m".into(), to: 0, version: 0 });
    let request = api::Request { id: "r1".into(), operation: Some(operation), ..read(1, "k") };
    let reason = client.execute(request).await.unwrap().into_inner().reason.unwrap();
    assert!(reason.code == "invalid" && reason.message.contains("`version`"), "{reason:?}");
    assert_eq!(node.submitted.load(SeqCst), 0);
}

#[tokio::test]
async fn a_change_to_a_token_that_names_rights_is_refused() {
    let node = node("seq-0-0", Vec::new());
    let address = format!("http://{}", node.address);
    let mut client = api::tokens_client::TokensClient::connect(address).await.unwrap();
    let token = api::Token { procedures: vec!["m.p".into()], ..Default::default() };
    let revoked = client.revoke(token.clone()).await.unwrap_err();
    for error in [revoked, client.set_weight(token).await.unwrap_err()] {
        assert!(error.message().contains("rights never change"), "{error}");
    }
}

#[test]
fn a_client_that_ends_its_side_after_its_request_is_answered() {
    let node = node("seq-0-0", vec![Answer::Saved(AT)]);
    for _ in 0..20 {
        let mut stream = TcpStream::connect(&node.address).unwrap();
        stream.write_all(b"PUT /v1/keys/k HTTP/1.1\r\ncontent-length: 1\r\n\r\nv").unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        assert!(io::read_to_string(stream).unwrap().starts_with("HTTP/1.1 202"));
    }
}

#[test]
fn a_value_of_unknown_length_is_not_taken_for_empty() {
    let node = node("seq-0-0", vec![Answer::Saved(AT)]);
    for call in ["PUT /v1/keys/k", "POST /v1/modules/m/rollback", "POST /v1/procedures/m.p/enable"]
    {
        assert_invalid(node.raw(&format!("{call} HTTP/1.0"), b""), "content-length");
    }
    assert_eq!(node.submitted.load(SeqCst), 0);
}
