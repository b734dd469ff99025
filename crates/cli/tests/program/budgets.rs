//! A node's memory budget: how it is set, and that one token cannot use up the room of another.

use std::io::Write;

use rustix::process::Signal;

use crate::{
    harness::{Site, eventually},
    secure_shop::{Shop, ask},
};

const NODE: &str = "seq-0-0";

#[test]
fn a_budget_is_checked_and_remembered_and_a_node_can_have_its_own() {
    let site = Site::new();
    site.expect_error("up --dir shop --port PORT --memory-mb 100", "must be 512 to");
    site.expect_error("up --dir shop --port PORT --memory-mb 512 --cache-mb 512", "does not fit");
    assert!(!site.path("shop").exists());

    let _up = site.up("up --dir shop --port PORT --memory-mb 600");
    site.expect_error("node --dir shop --name rep-0-0 --memory-mb 1", "must be 512 to");
    for (name, flags, budget_mb) in [("rep-0-0", "", 600), ("rep-0-1", " --memory-mb 700", 700)] {
        site.signal(name, Signal::KILL);
        eventually(|| site.has_ended(name));
        let _node = site.spawn(&format!("node --dir shop --name {name}{flags}"));
        site.await_serving(name);
        eventually(|| site.node(name)["counters"]["memory_budget_bytes"] == budget_mb << 20);
    }
}

#[test]
fn tokens_that_hoard_bodies_and_connections_stay_within_the_budget_and_hurt_no_other() {
    const BODY_BYTES: usize = 31 << 20;
    let shop = Shop::open_with("--memory-mb 512");
    let reader = shop.token("reader", "--role read-only");
    let game = shop.token("game", "--role application --allow marketplace.trade");
    let bystander = shop.token("bystander", "--role read-only");

    let body = vec![b' '; BODY_BYTES - 1];
    let mut hoard = Vec::new();
    for (token, path) in [(&reader, "/v1/read"), (&game, "/v1/call")] {
        for _ in 0..10 {
            let mut stream = shop.connect_tls(NODE).unwrap();
            let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {BODY_BYTES}");
            write!(stream, "POST {path} HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();
            stream.write_all(&body).expect("a refused body is discarded, not reset");
            hoard.push(stream);
        }
        let is_refused = |_| {
            hoard.push(shop.connect_tls(NODE).unwrap());
            ask(hoard.last_mut().unwrap(), token, "GET /v1/cluster") == 429
        };
        assert!((0..1000).any(is_refused), "its connections are not limited");
    }

    assert_eq!(shop.https(NODE, &bystander, "GET /v1/keys/%7Bann%7D/coins"), 200);
    assert!(shop.site.node(NODE)["resident_bytes"].as_u64().unwrap() < 512 << 20);
    drop(hoard);
    eventually(|| shop.https(NODE, &reader, "GET /v1/cluster") == 200);
}

#[test]
fn what_a_token_may_not_do_is_refused_before_the_body_is_sent() {
    let shop = Shop::open(1);
    let reader = shop.token("reader", "--role read-only");
    for line in ["POST /v1/update", "POST /v1/call", "PUT /v1/keys/k", "PUT /v1/modules/m"] {
        // The length is announced as a header after the request line, and no body follows.
        let token_and_length = format!("{reader}\r\nContent-Length: 1000");
        assert_eq!(shop.https(NODE, &token_and_length, line), 403, "{line}");
    }
}

#[test]
fn each_token_is_served_by_threads_of_its_own() {
    let shop = Shop::open(1);
    let tasks = format!("/proc/{}/task", shop.site.node("rep-0-0")["pid"]);
    let api_threads = || {
        let names =
            std::fs::read_dir(&tasks).unwrap().map(|task| task.unwrap().path().join("comm"));
        names.filter(|name| std::fs::read(name).is_ok_and(|name| name == b"api\n")).count()
    };
    let tokens = ["first", "second"].map(|name| shop.token(name, "--role read-only"));
    let _connections = tokens.map(|token| {
        let mut stream = shop.connect_tls("rep-0-0").unwrap();
        assert_eq!(ask(&mut stream, &token, "GET /v1/cluster"), 200);
        stream
    });
    // A replica has one for strangers, and one for each token.
    assert!(api_threads() >= 3);
}
