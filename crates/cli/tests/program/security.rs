//! What strangers and each kind of token can do to a secure cluster, and when that ends.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use lockstep_client::{Answer, Call, Read, Request};
use lockstep_model::{NodeId, PartitionId, Zone, catalog::TOKENS};
use lockstep_platform::security::{
    Certs, Identity, Rights, Seal, Versioned, claimed_version, new_token,
};
use rustix::process::Signal;

use crate::{
    harness::{Site, eventually},
    secure_shop::{MODULE, Shop},
};

const PAY: &str = "call marketplace.transfer ann bob 1";
const CHECKOUT: &str = "--role application --allow marketplace.transfer";

fn refusal(answer: &Answer) -> Option<&str> {
    let Answer::Refused(reason) = answer else { return None };
    Some(&reason.code)
}

fn seal_of(site: &Site, node: &str) -> Seal {
    Identity::load(&Certs(site.path("shop/certs")), node.parse().unwrap()).unwrap().seal
}

#[test]
fn a_stranger_can_neither_read_nor_write_nor_deploy() {
    let mut shop = Shop::open(1);
    let forged = shop.root[..shop.root.len() - 1].to_owned();
    let hash = fs::read_to_string(shop.site.path("shop/certs/root.hash")).unwrap();
    let hash = hash.split_once(' ').unwrap().0.to_owned();
    let as_root = shop.site.env.clone();
    for (ca, token) in
        [("", &*shop.root), (&as_root[0].1, ""), (&as_root[0].1, &forged), (&as_root[0].1, &hash)]
    {
        shop.site.env = vec![("LOCKSTEP_CA", ca.into()), ("LOCKSTEP_TOKEN", token.into())];
        for line in [
            "get {ann}/coins",
            "put {bob}/coins 9",
            "deploy theirs marketplace.wasm",
            PAY,
            "status",
            "token list",
        ] {
            assert!(shop.site.expect(4, line).err.contains("unauthenticated"));
        }
    }
    for node in ["seq-0-0", "rep-0-2"] {
        for line in [
            "GET /v1/keys/%7Bann%7D/coins",
            "PUT /v1/keys/%7Bbob%7D/coins",
            "PUT /v1/modules/theirs",
            "GET /v1/requests/x",
            "GET /v1/cluster",
            "GET /v1/status",
            "GET /v1/hash",
            "GET /metrics",
            "POST /v1/tokens",
            "GET /healthz/../metrics",
            "GET //v1/status",
            "POST /lockstep.v1.Lockstep/Execute",
            "POST /lockstep.v1.Lockstep/Pipeline",
        ] {
            assert_eq!(shop.https(node, "", line), 401, "{line}");
            assert_eq!(shop.https(node, &forged, line), 401, "{line}");
            assert_eq!(shop.http(node, &shop.root, line), 403, "{line}");
        }
        assert_eq!(
            (shop.http(node, "", "GET /readyz"), shop.https(node, "", "GET /healthz")),
            (200, 200)
        );
    }

    shop.site.env = as_root;
    assert_eq!(shop.site.expect(0, "get {bob}/coins").out.trim(), "0");
    shop.site.expect(3, "call theirs.view ann");
}

#[test]
fn a_stranger_with_the_cluster_file_cannot_take_a_dead_nodes_place() {
    let shop = Shop::open(1);
    let site = &shop.site;
    site.signal("rep-0-1", Signal::KILL);
    let refused = || site.node("seq-0-1")["counters"]["peer_connections_refused"].as_u64().unwrap();
    let try_to_join = || {
        eventually(|| site.has_ended("rep-0-1"));
        let (before, _impostor) = (refused(), site.spawn("node --dir den --name rep-0-1"));
        eventually(|| refused() > before + 10 && shop.http("rep-0-1", "", "GET /healthz") == 200);
        assert_eq!(shop.http("rep-0-1", "", "GET /readyz"), 503);
        assert_eq!(site.node("rep-0-1")["reachable"], false, "nor does a client talk to it");
    };
    fs::create_dir(site.path("den")).unwrap();
    fs::copy(site.path("shop/cluster.toml"), site.path("den/cluster.toml")).unwrap();
    try_to_join();

    // Certificates of its own making, with the right names. It gladly trusts the real ones too.
    site.expect(0, "certs --cluster den/cluster.toml");
    let authorities =
        ["den/certs/ca.pem", "shop/certs/ca.pem"].map(|ca| fs::read(site.path(ca)).unwrap());
    fs::write(site.path("den/certs/ca.pem"), authorities.concat()).unwrap();
    try_to_join();

    // The owner's node is let back in, also with a renewed certificate.
    eventually(|| site.has_ended("rep-0-1"));
    site.expect(0, "certs --cluster shop/cluster.toml");
    let _real = site.spawn("node --dir shop --name rep-0-1");
    eventually(|| site.node("rep-0-1")["serving"] == true);
    site.expect(0, "verify");
}

#[tokio::test]
async fn each_role_can_do_its_own_job_and_no_more() {
    let shop = Shop::open(1);
    let tokens = [
        ("boss", "--role admin"),
        ("checkout", CHECKOUT),
        ("lobby", "--role application --allow marketplace.* --read"),
        ("grafana", "--role read-only"),
    ];
    let secrets = tokens.map(|(name, flags)| shop.token(name, flags));
    for (line, codes) in [
        (PAY, [0, 0, 0, 4]),
        ("call marketplace.view ann", [0, 4, 0, 4]),
        ("call other.transfer", [3, 4, 4, 4]),
        ("get {ann}/coins", [0, 4, 0, 0]),
        ("put {bob}/hat 9", [0, 4, 4, 4]),
        ("delete {bob}/hat", [0, 4, 4, 4]),
        ("deploy second marketplace.wasm", [0, 4, 4, 4]),
        ("modules", [0, 4, 0, 0]),
        ("rollback second --to 1", [0, 4, 4, 4]),
        ("disable second.view", [0, 4, 4, 4]),
        ("enable second.view", [0, 4, 4, 4]),
        ("status", [0, 0, 0, 0]),
        ("verify", [0, 4, 0, 0]),
        ("config", [0, 4, 4, 4]),
        ("config --recording off", [0, 4, 4, 4]),
        ("token list", [0, 4, 4, 4]),
        ("token create another --role admin", [0, 4, 4, 4]),
        ("token set-weight another 9", [0, 4, 4, 4]),
        ("token revoke another", [0, 4, 4, 4]),
    ] {
        for ((name, _), code) in tokens.iter().zip(codes) {
            shop.site.expect(code, &format!("{line} --token-file {name}"));
        }
    }
    for (node, line, codes) in [
        ("seq-0-1", "PUT /v1/keys/k", [200, 403, 403, 403]),
        ("seq-0-1", "GET /v1/keys/k", [200, 403, 200, 200]),
        ("seq-0-1", "GET /v1/requests/unused", [404, 403, 404, 404]),
        ("seq-0-1", "POST /v1/modules/second/rollback?to=1", [200, 403, 403, 403]),
        ("seq-0-1", "POST /v1/procedures/second.view/disable", [200, 403, 403, 403]),
        ("seq-0-1", "POST /v1/procedures/second.view/enable", [200, 403, 403, 403]),
        ("seq-0-1", "GET /v1/tokens", [200, 403, 403, 403]),
        ("seq-0-1", "DELETE /v1/tokens/nobody", [400, 403, 403, 403]),
        ("seq-0-1", "PATCH /v1/tokens/checkout", [400, 403, 403, 403]),
        ("rep-0-1", "GET /metrics", [200, 403, 200, 200]),
        ("rep-0-1", "GET /v1/hash", [200, 403, 200, 200]),
    ] {
        assert_eq!(secrets.each_ref().map(|token| shop.https(node, token, line)), codes, "{line}");
    }

    // A reader cannot use up an id, and a refusal does not end its pipeline.
    let reader = shop.client(&secrets[3]).await;
    let squat = Request::from(Read::new().key("k")).id("order-1");
    assert_eq!(refusal(&reader.execute(squat).await), Some("forbidden"));
    assert_eq!(reader.look_up("order-1").await.unwrap(), None);

    // Not even an admin reaches the tokens as a module.
    let admin = shop.client(&secrets[0]).await;
    let requests = [
        Request::deploy(TOKENS, fs::read(MODULE).unwrap().into(), 7),
        Request::roll_back(TOKENS, Some(1), 7),
        Request::set_disabled(&format!("{TOKENS}.p"), true, 7),
        Call::new(&format!("{TOKENS}.p")).into(),
    ];
    for request in requests {
        assert_eq!(refusal(&admin.execute(request).await), Some("invalid"));
    }
}

#[tokio::test]
async fn a_tokens_weight_changes_while_it_is_in_use_and_outlives_a_restart() {
    let shop = Shop::open(1);
    let token = shop.token("checkout", &format!("{CHECKOUT} --weight 10"));
    shop.token("batch", "--role read-only");
    let weights = |site: &Site| {
        let list = site.json(0, "token list");
        ["root", "batch", "checkout"].map(|name| {
            let mut tokens = list["tokens"].as_array().unwrap().iter();
            tokens.find(|token| token["name"] == name).unwrap()["weight"].as_u64().unwrap()
        })
    };
    assert_eq!(weights(&shop.site), [1, 1, 10]);

    let game = shop.client(&token).await;
    let pay = || game.execute(Call::new("marketplace.transfer").arg("ann").arg("bob").arg("1"));
    pay().await.committed().unwrap();
    let changed = shop.site.json(0, "token set-weight checkout 255");
    assert_eq!(changed["behind"], serde_json::json!([]));
    pay().await.committed().unwrap();
    let listing = shop.site.expect(0, "token list").out;
    let line = listing.lines().find(|line| line.starts_with("checkout")).unwrap();
    assert_eq!(line.split_whitespace().nth(2), Some("255"), "{listing}");

    for (code, mistake) in [(2, "checkout 0"), (2, "checkout 256"), (4, "nobody 2"), (4, "root 2")]
    {
        shop.site.expect(code, &format!("token set-weight {mistake}"));
    }
    assert!(shop.up.stop(Signal::INT));
    let _up = shop.site.up("up --dir shop");
    assert_eq!(weights(&shop.site), [1, 1, 255]);
}

#[tokio::test]
async fn a_revoked_token_is_cut_off_everywhere_and_stays_so() {
    let shop = Shop::open(1);
    let (site, token) = (&shop.site, shop.token("checkout", CHECKOUT));
    let boss = shop.token("boss", "--role admin");
    let game = shop.client(&token).await;
    let pay = || game.execute(Call::new("marketplace.transfer").arg("ann").arg("bob").arg("1"));
    pay().await.committed().unwrap();

    site.signal("rep-0-2", Signal::KILL);
    let revoked = site.json(0, "token revoke checkout");
    assert!(revoked["behind"].as_array().unwrap().contains(&"rep-0-2".into()));
    eventually(|| site.has_ended("rep-0-2"));
    let slept = site.spawn("node --dir shop --name rep-0-2");
    let refused_by_all = |shop: &Shop, token: &str| {
        shop.names().iter().all(|node| shop.https(node, token, "GET /v1/status") == 401)
    };
    eventually(|| refused_by_all(&shop, &token));
    // The first may be in doubt, if it was sent before the client saw its pipelines end.
    assert!(pay().await.committed().is_err());
    assert_eq!(refusal(&pay().await), Some("unauthenticated"));
    assert_eq!(site.expect(0, "get {bob}/coins").out.trim(), "1");

    site.expect(0, "token revoke root");
    assert!(slept.stop(Signal::INT));
    let mut shop = shop;
    assert!(shop.up.stop(Signal::INT));
    // Even with every copy of the table gone, and no `--secure`.
    for node in &shop.cluster.nodes {
        fs::remove_file(shop.site.path(&format!("shop/{}/tokens.json", node.name))).unwrap();
    }
    shop.up = shop.site.up("up --dir shop");
    eventually(|| refused_by_all(&shop, &token) && refused_by_all(&shop, &shop.root));
    let site = &shop.site;
    assert_eq!(site.expect(0, "get {bob}/coins --token-file boss").out.trim(), "1");

    let status = site.json(0, "status --token-file boss");
    let mut traces = contents(&site.path("shop/logs"));
    for node in status["nodes"].as_array().unwrap() {
        traces.extend(contents(&site.path("shop").join(node["name"].as_str().unwrap())));
        traces.extend(
            ["cmdline", "environ"]
                .map(|part| fs::read(format!("/proc/{}/{part}", node["pid"])).unwrap()),
        );
    }
    for secret in [&token, &boss, &shop.root] {
        assert!(!traces.iter().any(|trace| String::from_utf8_lossy(trace).contains(secret)));
    }
}

fn contents(path: &Path) -> Vec<Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| contents(&entry.unwrap().path())).collect(),
        Err(_) => fs::read(path).into_iter().collect(),
    }
}

#[test]
fn a_sequencer_that_slept_through_a_revocation_runs_nothing_until_it_has_asked() {
    let mut shop = Shop::open(1);
    let token = shop.token("writer", "--role admin");
    shop.site.signal("seq-0-2", Signal::KILL);
    shop.site.expect(0, "token revoke writer");
    assert!(shop.up.stop(Signal::INT));

    shop.up = shop.site.spawn("node --dir shop --name seq-0-2");
    eventually(|| shop.https("seq-0-2", &shop.root, "GET /v1/status") == 200);
    assert_eq!(shop.https("seq-0-2", &token, "PUT /v1/keys/k"), 503);
    let _informed = shop.site.spawn("node --dir shop --name seq-0-0");
    eventually(|| shop.https("seq-0-2", &token, "PUT /v1/keys/k") == 401);
}

#[test]
fn sequencers_whose_copies_all_lack_a_revocation_run_nothing_until_they_have_read_the_catalog() {
    let mut shop = Shop::open(1);
    let stolen = shop.token("stolen", "--role admin");
    let old_copy = fs::read(shop.site.path("shop/seq-0-0/tokens.json")).unwrap();
    let old_copy = seal_of(&shop.site, "seq-0-0").open(&old_copy).unwrap();
    shop.site.expect(0, "token revoke stolen");
    let newest = shop.token("newest", "--role admin");
    assert!(shop.up.stop(Signal::INT));
    for node in &shop.cluster.nodes {
        let stored = seal_of(&shop.site, &node.name.to_string()).close(&old_copy);
        fs::write(shop.site.path(&format!("shop/{}/tokens.json", node.name)), stored).unwrap();
    }
    let site = &shop.site;
    let start = |name| site.spawn(&format!("node --dir shop --name {name}"));
    shop.up = site.spawn("node --dir shop --name seq-0-0");
    let _sequencers = ["seq-0-1", "seq-0-2"].map(start);
    // Its own note says when it has compared its copy with the other sequencers'.
    let status = format!("status --json --endpoint {}", shop.cluster.nodes[0].api);
    let waits_for_catalog = |status: serde_json::Value| {
        status["nodes"][0]["name"] == "seq-0-0"
            && status["nodes"][0].to_string().contains("its tokens with the catalog's")
    };
    let output = || site.command(&status).output().unwrap().stdout;
    eventually(|| serde_json::from_slice(&output()).is_ok_and(waits_for_catalog));
    // It waits until the epoch log runs again, which has the revocation too.
    eventually(|| {
        let code = shop.https("seq-0-0", &stolen, "PUT /v1/keys/k");
        assert!(matches!(code, 401 | 503), "{code}");
        code == 401
    });
    assert_eq!(shop.https("seq-0-0", &newest, "PUT /v1/keys/k"), 503, "it is not called unknown");

    let _replicas = ["rep-0-0", "rep-0-1", "rep-0-2"].map(start);
    eventually(|| shop.https("seq-0-0", &stolen, "PUT /v1/keys/k") == 401);
    eventually(|| shop.https("seq-0-0", &shop.root, "GET /v1/keys/k") == 404);
    assert_eq!(shop.https("seq-0-0", &newest, "GET /v1/keys/k"), 404);
}

#[test]
fn a_token_is_refused_for_good_only_by_a_node_that_could_have_heard_of_it() {
    let shop = Shop::open(1);
    let id = &shop.cluster.id;
    let revoked = shop.token("revoked", "--role admin");
    assert_eq!(claimed_version(id, revoked.as_bytes()), Some(1));
    shop.site.expect(0, "token revoke revoked");

    // The last is what the next `create` would give, before any node has heard of it.
    let [foreign, forged, next] =
        [("another", 3), (id, 2), (id, 3)].map(|(id, version)| new_token(id, version).0);
    for node in shop.names() {
        eventually(|| shop.https(&node, &revoked, "GET /v1/status") == 401);
        eventually(|| shop.https(&node, &forged, "GET /v1/status") == 401);
        let codes = [&foreign, &next].map(|token| shop.https(&node, token, "GET /v1/status"));
        assert_eq!(codes, [401, 503], "{node}");
    }
    // Another, since a read of the catalog may by now have ruled out the one that was shown.
    let next = new_token(id, 3).0;
    assert_eq!(shop.https("seq-0-0", &next, "PUT /v1/keys/k"), 503);
    shop.token("real", "--role admin");
    eventually(|| shop.https("seq-0-0", &next, "PUT /v1/keys/k") == 401);
    assert_eq!(shop.https("seq-0-0", &shop.root, "GET /v1/keys/k"), 404);
}

#[test]
fn the_catalog_overrules_a_copy_of_the_tokens_whatever_version_it_claims() {
    let shop = Shop::open(1);
    let site = &shop.site;
    let (stolen, file) =
        (shop.token("stolen", "--role admin"), site.path("shop/rep-0-2/tokens.json"));
    eventually(|| site.node("rep-0-2")["counters"]["tokens_version"] == 1);
    site.signal("rep-0-2", Signal::KILL);
    eventually(|| site.has_ended("rep-0-2"));
    // It is whole, so no checksum gives it away, and no version can ever pass it.
    let seal = seal_of(&shop.site, "rep-0-2");
    let mut table = seal.open(&fs::read(&file).unwrap()).unwrap();
    table.version = u64::MAX;
    fs::write(&file, seal.close(&table)).unwrap();
    let _restarted = site.spawn("node --dir shop --name rep-0-2");
    site.await_serving("rep-0-2");

    site.expect(0, "token revoke stolen");
    let later = shop.token("later", "--role admin");
    for node in &shop.cluster.nodes {
        let name = node.name.to_string();
        eventually(|| site.node(&name)["counters"]["tokens_version"] == 3);
        let codes = [&stolen, &later].map(|token| shop.https(&name, token, "GET /v1/status"));
        assert_eq!(codes, [401, 200], "{name}");
    }
}

#[test]
fn a_table_of_tokens_that_is_forged_in_a_nodes_folder_is_believed_nowhere() {
    let shop = Shop::open(1);
    let (site, file) = (&shop.site, shop.site.path("shop/rep-0-2/tokens.json"));
    let honest = shop.token("honest", "--role admin");
    eventually(|| site.node("rep-0-2")["counters"]["tokens_version"] == 1);
    // With no partition running, the catalog cannot overrule it.
    for replica in ["rep-0-0", "rep-0-1", "rep-0-2"] {
        site.signal(replica, Signal::KILL);
        eventually(|| site.has_ended(replica));
    }
    let (forged, hash) = new_token(&shop.cluster.id, 1);
    let table = seal_of(&shop.site, "rep-0-2").open(&fs::read(&file).unwrap()).unwrap();
    let table = table.with("forged", &hash, Rights::ADMIN, Default::default()).unwrap();
    fs::write(&file, table.encode()).unwrap();
    // Without its data, the replica cannot bring its partition back.
    fs::remove_dir_all(site.path("shop/rep-0-2/data")).unwrap();

    let _restarted = site.spawn("node --dir shop --name rep-0-2");
    eventually(|| shop.https("rep-0-2", &honest, "GET /v1/cluster") == 200);
    for node in ["rep-0-2", "seq-0-0", "seq-0-1", "seq-0-2"] {
        assert_ne!(shop.https(node, &forged, "GET /v1/cluster"), 200, "{node}");
    }
}

#[test]
fn a_node_does_not_start_with_a_damaged_hash_of_the_root_token() {
    let site = Site::new();
    site.expect(0, "plan --port PORT 127.0.0.1 b.invalid c.invalid");
    site.expect(0, "certs --cluster cluster.toml");
    let mut stored = fs::read(site.path("certs/root.hash")).unwrap();
    stored[0] ^= 1;
    fs::write(site.path("certs/root.hash"), stored).unwrap();
    site.expect_error("node --cluster cluster.toml --dir data --name seq-0-0", "checksum");
}

#[test]
fn checkout_and_status_go_on_while_partitions_and_sequencers_are_lost() {
    let shop = Shop::open(2);
    let (site, topology) = (&shop.site, shop.cluster.topology());
    shop.token("checkout", CHECKOUT);
    shop.token("pager", "--role read-only");
    let dead = PartitionId(0);
    let names = (0..).map(|number| format!("p{number}"));
    let mut elsewhere = names.filter(|name| topology.partition_of(name.as_bytes()) != dead);
    let [payer, payee] = [(); 2].map(|()| elsewhere.next().unwrap());
    site.expect(0, &format!("call marketplace.create_player {payer} 100"));
    site.expect(0, &format!("call marketplace.create_player {payee} 0"));
    let keys = format!("--write {{{payer}}}/coins --write {{{payee}}}/coins");
    let pay = format!("call marketplace.transfer {payer} {payee} 1 {keys} --token-file checkout");

    for zone in Zone::ALL {
        site.signal(&NodeId::Replica(dead, zone).to_string(), Signal::KILL);
    }
    // One sequencer loses its copy as well, and gets it back from the others.
    site.signal("seq-0-0", Signal::KILL);
    eventually(|| site.has_ended("seq-0-0"));
    fs::remove_file(site.path("shop/seq-0-0/tokens.json")).unwrap();
    let restarted = site.spawn("node --dir shop --name seq-0-0");
    eventually(|| site.node("seq-0-0")["serving"] == true);
    site.expect(0, &format!("{pay} --endpoint {}", shop.cluster.nodes[0].api));
    eventually(|| site.node("seq-0-0")["counters"]["tokens_version"] == 2);

    // Then the majority goes, and the last sequencer restarts with nobody to ask.
    site.signal("seq-0-1", Signal::KILL);
    eventually(|| shop.https("seq-0-0", &shop.root, "GET /v1/tokens") == 200);
    assert!(site.expect(0, "token list").out.contains("pager"));
    site.signal("seq-0-2", Signal::KILL);
    eventually(|| shop.https("seq-0-0", &shop.root, "GET /v1/tokens") == 503);
    drop(restarted);
    let _alone = site.spawn("node --dir shop --name seq-0-0");
    eventually(|| shop.http("seq-0-0", "", "GET /healthz") == 200);
    let status = site.json(0, "status --token-file pager");
    let reachable = status["nodes"].as_array().unwrap().iter().filter(|it| it["reachable"] == true);
    assert_eq!(reachable.count(), 4);
    // It cannot tell a good token from one that was revoked while it was down.
    assert_eq!(shop.https("seq-0-0", &shop.root, "GET /v1/tokens"), 503);
}

#[test]
fn with_no_partition_running_tokens_still_spread_but_cannot_be_changed() {
    let shop = Shop::open(1);
    let site = &shop.site;
    shop.token("pager", "--role read-only");
    for zone in Zone::ALL {
        site.signal(&NodeId::Replica(PartitionId(0), zone).to_string(), Signal::KILL);
    }
    // With the catalog out of reach, only the other sequencers can give this one its copy back.
    site.signal("seq-0-0", Signal::KILL);
    eventually(|| site.has_ended("seq-0-0"));
    fs::remove_file(site.path("shop/seq-0-0/tokens.json")).unwrap();
    let _restarted = site.spawn("node --dir shop --name seq-0-0");
    site.await_serving("seq-0-0");
    eventually(|| site.node("seq-0-0")["counters"]["tokens_version"] == 1);

    assert!(site.expect(5, "token revoke pager").err.contains("unchanged"));
    site.expect(0, "status --token-file pager");
}

#[test]
fn a_node_does_not_listen_beyond_loopback_without_certificates() {
    let site = Site::new();
    site.expect(0, "plan --port PORT 0.0.0.0 b.invalid c.invalid");
    let node = "node --cluster cluster.toml --dir data --name seq-0-0";
    site.expect_error(node, "without TLS and tokens");
    assert!(!site.path("data").exists());

    site.expect(0, "certs");
    for secret in ["ca.key", "root.token", "seq-0-0.pem"] {
        let mode = fs::metadata(site.path("certs").join(secret)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{secret}");
    }
    for flag in ["", " --insecure"] {
        let _node = site.spawn(&format!("{node}{flag}"));
        eventually(|| site.path("data/seq-0-0/identity").exists());
        drop(_node);
        fs::remove_dir_all(site.path("data")).unwrap();
        if flag.is_empty() {
            fs::copy(site.path("certs/seq-0-1.pem"), site.path("certs/seq-0-0.pem")).unwrap();
            site.expect_error(node, "seq-0-0.pem");
            fs::remove_dir_all(site.path("certs")).unwrap();
        }
    }
}

#[tokio::test]
async fn only_an_admin_can_have_the_stores_scrubbed_or_learn_the_key_of_the_state_hash() {
    let shop = Shop::open(1);
    let reader = shop.client(&shop.token("grafana", "--role read-only")).await;
    let rows_checked = |flags: &str| {
        shop.site.json(0, &format!("verify --timeout 120{flags}"))["rows_checked"].clone()
    };
    assert_eq!(rows_checked(" --token-file grafana"), false);
    assert_eq!(rows_checked(""), true);

    let timeout = std::time::Duration::from_secs(120);
    assert!(reader.standings(timeout).await.is_err());
    assert!(!shop.client(&shop.root).await.standings(timeout).await.unwrap().is_empty());
}

/// Both sums are zero, whatever the key.
#[test]
fn two_empty_clusters_show_different_state_hashes() {
    let [first, second] = [(); 2].map(|()| {
        let site = Site::new();
        let _up = site.up("up --dir shop --partitions 1 --lanes 1 --port PORT");
        site.json(0, "verify --timeout 120")["replicas"][0]["hash"].clone()
    });
    assert_ne!(first, second);
}
