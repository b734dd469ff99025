//! A URL names what its sender wrote, or is refused.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpStream},
    sync::atomic::Ordering::SeqCst,
};

use lockstep_sequencer::Answer;
use proptest::{collection::vec, prelude::*};

use crate::{
    net::fragments::Fragments,
    tests::strictness::assert_invalid,
    tests::{AT, node},
};

#[test]
fn a_spelling_that_could_name_something_else_is_refused_with_advice() {
    let node = node("seq-0-0", vec![Answer::Saved(AT)]);
    let spellings = [
        ("sword#2", "%23", "sword%232"),
        ("sword#", "%23", "sword%23"),
        ("k?id=order#2", "%23", "k?id=order%232"),
        ("k?id=a+1", "%2B", "k?id=a%2B1"),
        ("100%", "%25", "100%25"),
        ("%zz", "%25", "%25zz"),
        ("%é", "%25", "%25é"),
        ("k?id=5%4", "%25", "k?id=5%254"),
        ("k?id=%FF", "not UTF-8", "%FF"),
        ("what?", "%3F", "what%3F"),
        ("k?id", "%3F", "k%3Fid"),
        ("k?id=a?id=b", "%3F", "k?id=a%3Fid=b"),
        ("k?id=a&", "%26", "k?id=a%26"),
        ("a\\b", "%5C", "a%5Cb"),
        ("a/../b", "%2F", "a%2F..%2Fb"),
        ("a/%2e%2E/b", "%2F", "a/.../b"),
        ("../a", "%2F", ".."),
        ("a/.", "%2F", "a%2F."),
        ("k?id=a&%69d=b", "duplicate", "{ann}/c++/1.5?id={ann}a/../b=&timeout_ms=9"),
    ];
    for (wrong, advice, _) in spellings {
        assert_invalid(node.http(&format!("DELETE /v1/keys/{wrong}"), ""), advice);
    }
    for (line, advice) in [
        ("GET /v1/requests/order#2", "%23"),
        ("GET /v1/requests/order?", "%3F"),
        ("GET /v1/changes?prefix=a+b", "%2B"),
        ("DELETE /v1/tokens/shop#2", "%23"),
        ("DELETE http://localhost/v1/keys/sword#2", "%23"),
    ] {
        assert_invalid(node.http(line, ""), advice);
    }
    assert_eq!(node.submitted.load(SeqCst), 0);
    let unambiguous = ["a;b", "k?id=a;b", "a//b", "/a", "a/"];
    for right in spellings.map(|(_, _, right)| right).into_iter().chain(unambiguous) {
        assert_eq!(node.http(&format!("DELETE /v1/keys/{right}"), "").0, 202, "{right}");
    }
}

/// What follows a request's target. Each has text that could be taken for a request with a `#`.
const HTTP1_RESTS: [&str; 5] = [
    " HTTP/1.1\r\nreferer: GET /a#b HTTP/1.1\r\n\r\n",
    " HTTP/1.1\nx-content-length: 9\n\n\r\n",
    " HTTP/1.1\r\nContent-Length:  023 \r\n\r\n\r\n\r\nGET /a#b HTTP/1.1\r\n",
    " HTTP/1.1\r\ncontent-length: 1\r\n\r\n#",
    " HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nA;x=#\r\n\r\n0\r\n\r\n#\r\n\r\n1\r\n#\r\n0\r\nx: #\r\n\r\n",
];

fn http1_requests(requests: &[(usize, bool)]) -> String {
    let key = |has_hash| if has_hash { "k#2" } else { "k" };
    let text = |&(rest, has_hash): &(usize, _)| {
        format!("PUT /v1/keys/{}{}", key(has_hash), HTTP1_RESTS[rest])
    };
    requests.iter().map(text).collect()
}

#[test]
fn in_a_pipeline_of_http1_only_the_requests_with_a_hash_are_refused() {
    let node = node("seq-0-0", vec![Answer::Saved(AT)]);
    let rests = 0..HTTP1_RESTS.len();
    let requests = Vec::from_iter(rests.flat_map(|it| [(it, false), (it, true), (it, false)]));
    let mut stream = TcpStream::connect(&node.address).unwrap();
    stream.write_all(http1_requests(&requests).as_bytes()).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    let replies = io::read_to_string(stream).unwrap();
    let codes = Vec::from_iter(replies.split("HTTP/1.1 ").skip(1).map(|reply| &reply[..3]));
    assert_eq!(codes, ["202", "400", "202"].repeat(HTTP1_RESTS.len()));
}

/// Ways to send a `:path` in HPACK, in order, and whether each has a `#`.
const HTTP2_PATHS: [(&[u8], bool); 10] = [
    (b"\x04\x0c/v1/keys/k#2", true),
    (b"\x04\x0a/v1/keys/k\x00\x05xpath\x01#", false),
    (b"\x00\x05:path\x0b/v1/keys/k#", true),
    // In Huffman's code: the name too, with `/v1/keys/k#2`. And then `/v1/keys/é{$~}`, of long codes.
    (b"\x10\x84\xb9\x58\xd3\x3f\x8a\x63\xb8\x58\xea\x5f\x48\x63\xaf\xfd\x0b", true),
    (
        b"\x05\x93\x63\xb8\x58\xea\x5f\x48\x63\xff\xf8\xff\xff\xbb\xff\xfb\xff\x3f\xfd\xff\xf7",
        false,
    ),
    // It enters the table, and is used again, after another entry, and then for its name alone.
    (b"\x44\x0c/v1/keys/k#2", true),
    (b"\xbe", true),
    (b"\x7e\x0a/v1/keys/k", false),
    (b"\xbf", true),
    (b"\x0f\x2f\x0c/v1/keys/j#2", true),
];

/// A `DELETE` for each path. Every other one has padding and a priority, and is split in its path.
fn http2_requests() -> Vec<u8> {
    let frame = |kind: u8, flags: u8, stream: u8, payload: &[u8]| {
        [&[0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream], payload].concat()
    };
    let mut wire = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(4, 0, 0, b"")].concat();
    for (stream, (path, _)) in (1..).step_by(2).zip(HTTP2_PATHS) {
        let block = [b"\x3f\xe1\x1f\x02\x06DELETE\x86\x01\x01x", path].concat();
        wire.extend(frame(0xee, 0x28, stream, b"\x04\x02/#"));
        if stream % 4 == 1 {
            wire.extend(frame(1, 0x05, stream, &block));
        } else {
            let (start, rest) = block.split_at(block.len() - path.len() / 2);
            wire.extend(frame(1, 0x29, stream, &[b"\x02\0\0\0\0#", start, b"\0\0"].concat()));
            wire.extend(frame(9, 0x04, stream, rest));
        }
    }
    wire
}

#[test]
fn in_http2_only_the_requests_with_a_hash_are_refused() {
    let node = node("seq-0-0", vec![Answer::Saved(AT)]);
    let mut stream = TcpStream::connect(&node.address).unwrap();
    stream.write_all(&http2_requests()).unwrap();
    let mut bodies = vec![String::new(); HTTP2_PATHS.len()];
    while bodies.iter().any(String::is_empty) {
        let mut head = [0; 9];
        stream.read_exact(&mut head).unwrap();
        let mut payload = vec![0; u16::from_be_bytes([head[1], head[2]]).into()];
        stream.read_exact(&mut payload).unwrap();
        match head[3] {
            0 => bodies[usize::from(head[8] / 2)] += str::from_utf8(&payload).unwrap(),
            kind => assert!(kind != 3 && kind != 7, "a reset or a farewell: {head:?}"),
        }
    }
    for (body, (path, has_hash)) in bodies.iter().zip(HTTP2_PATHS) {
        assert!(body.contains(if has_hash { "%23" } else { "saved" }), "{path:?}: {body}");
    }
}

fn scanned(is_http2: bool, wire: &[u8], piece_bytes: usize) -> Fragments {
    let mut fragments = Fragments::new(is_http2);
    wire.chunks(piece_bytes).for_each(|piece| fragments.scan(piece).unwrap());
    fragments
}

proptest! {
    #[test]
    fn a_hash_is_found_however_the_bytes_arrive(
        requests in vec((0..HTTP1_RESTS.len(), any::<bool>()), 1..8),
        piece_bytes in 1..40usize,
    ) {
        let mut fragments = scanned(false, http1_requests(&requests).as_bytes(), piece_bytes);
        for (number, (_, has_hash)) in (0..).zip(requests) {
            prop_assert_eq!(fragments.take(number).is_some(), has_hash);
        }
        let mut fragments = scanned(true, &http2_requests(), piece_bytes);
        for (stream, (_, has_hash)) in (1..).step_by(2).zip(HTTP2_PATHS) {
            prop_assert_eq!(fragments.take(stream).is_some(), has_hash);
        }
    }

    #[test]
    fn no_damage_makes_a_scanner_panic(damage in vec((0..400usize, any::<u8>()), 1..60)) {
        let http1 = http1_requests(&[0, 1, 2, 3, 4, 4].map(|rest| (rest, true))).into_bytes();
        for (is_http2, mut wire) in [(false, http1), (true, http2_requests())] {
            damage.iter().for_each(|&(at, byte)| wire[at] = byte);
            _ = Fragments::new(is_http2).scan(&wire);
        }
    }
}
