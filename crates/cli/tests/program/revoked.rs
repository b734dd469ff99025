//! A revoked token can do nothing, by any route. The routes come from the API's descriptions.

use std::{
    collections::BTreeSet,
    fs,
    io::{Read, Write},
};

use lockstep_client::api;
use prost::Message;
use rustix::process::Signal;

use crate::{harness::eventually, secure_shop::Shop};

const PROJECT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const WITHOUT_TOKEN: [&str; 2] = ["GET /healthz", "GET /readyz"];
/// Beside those, all that a node does not refuse outright while it has heard from no sequencer.
const IN_DOUBT: [&str; 11] = [
    "GET /metrics",
    "GET /openapi.json",
    "GET /v1/cluster",
    "GET /v1/overview",
    "GET /v1/status",
    "POST /lockstep.v1.Lockstep/Describe",
    "POST /lockstep.v1.Lockstep/GetStatus",
    PIPELINE,
    "POST /lockstep.v1.Recovery/GetEvidence",
    GET_STANDING,
    FOUND,
];
const EXECUTE: &str = "POST /lockstep.v1.Lockstep/Execute";
const PIPELINE: &str = "POST /lockstep.v1.Lockstep/Pipeline";
const WATCH: &str = "POST /lockstep.v1.Watches/Watch";
const GET_STANDING: &str = "POST /lockstep.v1.Recovery/GetStanding";
const FOUND: &str = "POST /lockstep.v1.Recovery/Found";
const VOUCH: &str = "POST /lockstep.v1.Recovery/Vouch";
const WAITS: &[u8] = b"the node waits: it has not yet compared its tokens";

fn routes() -> BTreeSet<String> {
    let mut routes =
        BTreeSet::from(["GET /v1/future", "POST /lockstep.v1.Future/Call"].map(String::from));
    let openapi = fs::read(format!("{PROJECT}/docs/openapi.json")).unwrap();
    let openapi: serde_json::Value = serde_json::from_slice(&openapi).unwrap();
    for (path, methods) in openapi["paths"].as_object().unwrap() {
        let methods = methods.as_object().unwrap().keys().filter(|it| *it != "parameters");
        let path = path.replace(['{', '}'], "");
        routes.extend(methods.map(|method| format!("{} {path}", method.to_uppercase())));
    }
    for file in fs::read_dir(format!("{PROJECT}/proto/lockstep/v1")).unwrap() {
        let (text, mut service) = (fs::read_to_string(file.unwrap().path()).unwrap(), "");
        for line in text.lines() {
            match Vec::from_iter(line.trim().split([' ', '(']))[..] {
                ["service", name, ..] => service = name,
                ["rpc", name, ..] => {
                    _ = routes.insert(format!("POST /lockstep.v1.{service}/{name}"))
                }
                _ => {}
            }
        }
    }
    assert!(routes.contains("POST /lockstep.v1.Configuration/Change"));
    routes
}

/// Sends a call's headers. The result sends `message` as its gRPC body, and gives the whole reply.
fn begin(
    shop: &Shop,
    (node, token): (&str, &str),
    route: &str,
    message: &[u8],
) -> impl FnOnce() -> Vec<u8> + use<> {
    let mut body = Vec::new();
    if route.starts_with('P') {
        body = [&[0], &(message.len() as u32).to_be_bytes()[..], message].concat();
    }
    let mut stream = shop.connect_tls(node).unwrap();
    let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
    let head =
        format!("{route} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{headers}\r\n\r\n");
    stream.write_all(head.as_bytes()).unwrap();
    move || {
        let mut reply = Vec::new();
        // A refusal may close the connection first.
        _ = stream.write_all(&body);
        _ = stream.read_to_end(&mut reply);
        reply
    }
}

fn has(reply: &[u8], part: &[u8]) -> bool {
    reply.windows(part.len()).any(|it| it == part)
}

#[track_caller]
fn assert_refused_except(shop: &Shop, caller: (&str, &str), refusal: &[u8], open: &[&[&str]]) {
    let mut served = routes();
    served.retain(|route| !has(&begin(shop, caller, route, &[])(), refusal));
    assert_eq!(served, open.concat().into_iter().map(String::from).collect(), "{}", caller.0);
}

#[tokio::test]
async fn a_node_that_may_have_missed_a_revocation_serves_only_status_and_recovery() {
    restart_without_copies_after_revoking("stolen").await;
}

#[tokio::test]
async fn the_epoch_log_ends_a_revoked_token_before_any_partition_runs() {
    restart_without_copies_after_revoking("root").await;
}

async fn restart_without_copies_after_revoking(revoked: &str) {
    let mut shop = Shop::open(1);
    let standings =
        shop.client(&shop.root).await.standings(std::time::Duration::from_secs(60)).await;
    let mut charter = standings.unwrap().remove(0).charter.unwrap();
    shop.token("boss", "--role admin");
    let format = lockstep_model::codec::FORMAT_VERSION;
    let promise = api::FormatPromise { format }.encode_to_vec();
    begin(
        &shop,
        ("rep-0-0", &shop.root),
        "POST /lockstep.v1.Configuration/PromiseFormat",
        &promise,
    )();
    let stolen = shop.token("stolen", "--role admin");
    let secret = if revoked == "root" { shop.root.clone() } else { stolen };
    // It must miss the revocation, which a checkpoint could otherwise store.
    shop.site.signal("rep-0-0", Signal::KILL);
    shop.site.expect(0, &format!("token revoke {revoked}"));
    assert!(shop.up.stop(Signal::INT));
    for name in ["seq-0-0", "seq-0-1", "seq-0-2", "rep-0-0"] {
        fs::remove_file(shop.site.path(&format!("shop/{name}/tokens.json"))).unwrap();
    }
    shop.up = shop.site.spawn("node --dir shop --name seq-0-0");
    let start = |name| shop.site.spawn(&format!("node --dir shop --name {name}"));
    let (sequencer, replica) = (("seq-0-0", &*shop.root), ("rep-0-0", &*shop.root));
    let await_note = |caller: (&str, &str), note: &[u8]| {
        eventually(|| shop.https(caller.0, caller.1, "GET /v1/status") == 200);
        eventually(|| has(&begin(&shop, caller, "GET /v1/status", &[])(), note));
    };

    await_note(sequencer, b"its tokens with a sequencer's");
    assert_refused_except(&shop, sequencer, WAITS, &[&WITHOUT_TOKEN, &IN_DOUBT]);

    // A peer that has missed the revocation too does not end the doubt.
    let unwitting = start("rep-0-0");
    await_note(replica, b"its tokens with the catalog's");
    for route in routes().iter().filter(|it| it.contains(".Backup/") || it.contains(".Feed/")) {
        assert!(has(&begin(&shop, replica, route, &[])(), WAITS), "{route}");
    }
    assert!(unwitting.stop(Signal::INT));
    let _sequencers = ["seq-0-1", "seq-0-2"].map(start);
    if revoked == "root" {
        eventually(|| shop.https(sequencer.0, &secret, "GET /v1/status") == 401);
        assert_refused_except(&shop, sequencer, b"HTTP/1.1 401", &[&WITHOUT_TOKEN]);
    } else {
        await_note(sequencer, b"its tokens with the catalog's");
        assert_refused_except(&shop, sequencer, WAITS, &[&WITHOUT_TOKEN, &IN_DOUBT, &[VOUCH]]);

        // What gets past the guard runs no transaction, and gives no secret away.
        let read = api::Read { keys: vec!["k".into()], ..Default::default() };
        let operation = Some(api::request::Operation::Read(read));
        let request = api::Request { operation, ..Default::default() };
        assert!(has(&begin(&shop, sequencer, EXECUTE, &request.encode_to_vec())(), WAITS));
        let requests = api::Requests { requests: vec![request] }.encode_to_vec();
        assert!(has(&begin(&shop, sequencer, PIPELINE, &requests)(), WAITS));
        charter.founders[0] ^= 1;
        for route in [GET_STANDING, FOUND] {
            let reply = begin(&shop, sequencer, route, &charter.encode_to_vec())();
            assert!(has(&reply, b"seq-0-0") && !has(&reply, &charter.genesis), "{route}");
        }
    }

    let _replicas = ["rep-0-0", "rep-0-1", "rep-0-2"].map(start);
    for caller in [(sequencer.0, &*secret), (replica.0, &*secret)] {
        eventually(|| shop.http(caller.0, "", "GET /readyz") == 200);
        assert_refused_except(&shop, caller, b"HTTP/1.1 401", &[&WITHOUT_TOKEN]);
    }
    let endpoint = &shop.cluster.nodes[0].api;
    shop.site.expect(0, &format!("config --recording on --token-file boss --endpoint {endpoint}"));
}

#[test]
fn a_call_whose_body_is_held_back_does_not_outlive_its_token() {
    let shop = Shop::open(1);
    let stolen = shop.token("stolen", "--role admin");
    let with_body = routes().into_iter().filter(|it| it.starts_with('P') && !it.contains("Future"));
    let held = Vec::from_iter(with_body.map(|route| {
        let is_replicas = [".Backup/", "/MeasureSlots", "/ReadPartition", "/GetRecord"];
        let node =
            if is_replicas.iter().any(|it| route.contains(it)) { "rep-0-0" } else { "seq-0-0" };
        (begin(&shop, (node, &stolen), &route, &[]), route)
    }));
    shop.site.expect(0, "put {ann}/sword excalibur");
    let action = Some(api::watch_request::Action::Prefix("{ann}/".into()));
    let add = api::WatchRequests { requests: vec![api::WatchRequest { id: 1, action }] };
    let nodes = ["seq-0-0", "rep-0-0"];
    let watches = nodes.map(|node| begin(&shop, (node, &stolen), WATCH, &add.encode_to_vec()));
    shop.site.expect(0, "token revoke stolen");
    for node in nodes {
        eventually(|| shop.https(node, &stolen, "GET /v1/status") == 401);
    }
    // A stream has its 200 before its body is read. So it can only end, and must show no row.
    for reply in watches.map(|finish| finish()) {
        assert!(!has(&reply, b"excalibur"), "{}", String::from_utf8_lossy(&reply));
    }
    for (finish, route) in held.into_iter().filter(|it| ![PIPELINE, WATCH].contains(&&*it.1)) {
        let reply = finish();
        // It is empty if the node has closed the token's connections by now.
        let is_refused =
            reply.is_empty() || has(&reply, b"HTTP/1.1 401") || has(&reply, b"grpc-status: 16");
        assert!(is_refused, "{route}: {}", String::from_utf8_lossy(&reply));
    }
}

#[test]
fn the_configuration_changes_only_for_a_token_that_the_catalog_lists() {
    let shop = Shop::open(1);
    let before = shop.site.json(0, "config");
    for replica in ["rep-0-0", "rep-0-1", "rep-0-2"] {
        shop.site.signal(replica, Signal::KILL);
        eventually(|| shop.site.has_ended(replica));
    }
    let refused = shop.site.expect(5, "config --recording on");
    assert!(refused.err.contains("the table of tokens cannot be reached"), "{}", refused.err);
    assert_eq!(shop.site.json(0, "config"), before);
}

#[test]
fn a_node_that_is_out_of_touch_answers_nothing_alone_but_status_and_recovery() {
    const OUT_OF_TOUCH: &[u8] = b"the node waits: it is out of touch";
    let shop = Shop::open(1);
    let (sequencer, replica) = (("seq-0-0", &*shop.root), ("rep-0-0", &*shop.root));
    let alone = [(sequencer, "GET /v1/tokens"), (replica, "GET /v1/hash")];
    let await_all = |code| {
        for ((node, token), route) in alone {
            eventually(|| shop.https(node, token, route) == code);
        }
    };
    await_all(200);
    let majority = ["seq-0-1", "seq-0-2"];
    majority.into_iter().for_each(|name| shop.site.signal(name, Signal::KILL));
    await_all(503);

    let closed = ["oken", "Configuration", "Backup", "Feed", "changes", "ash", "uture", "Announce"];
    std::thread::scope(|scope| {
        for route in routes().into_iter().filter(|it| closed.iter().any(|part| it.contains(part))) {
            let shop = &shop;
            scope.spawn(move || {
                let is_closed = |caller| has(&begin(shop, caller, &route, &[])(), OUT_OF_TOUCH);
                assert!(is_closed(sequencer), "{route}");
                assert!(is_closed(replica) || route.ends_with("PromiseFormat"), "{route}");
            });
        }
    });
    shop.site.expect(0, "status");

    eventually(|| majority.iter().all(|name| shop.site.has_ended(name)));
    let _back = majority.map(|name| shop.site.spawn(&format!("node --dir shop --name {name}")));
    await_all(200);
}

#[test]
fn a_backup_token_may_only_read_the_configuration_and_lease_recording() {
    let shop = Shop::open(1);
    let token = shop.token("nightly", "--role backup");
    let mut allowed = routes();
    allowed.retain(|route| {
        route.contains("Configuration/")
            && !has(&begin(&shop, ("seq-0-0", &token), route, &[])(), b"forbidden")
    });
    let methods = allowed.iter().filter_map(|route| route.rsplit('/').next());
    assert_eq!(Vec::from_iter(methods), ["Get", "LeaseRecording"]);
}
