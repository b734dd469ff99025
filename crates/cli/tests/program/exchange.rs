//! Sent calls and inserted keys, by way of `examples/exchange`.

use std::{fs, io::read_to_string, thread::sleep, time::Duration};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    feeds::{changes, position},
    harness::{Site, eventually},
    restores::lose,
    secure_shop::Shop,
};

const MODULE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/exchange/exchange.wasm");
const DECLARED: &str = r#"--write {ann}/coins --write {ann}/goods/ore --write {book:ore}/fees --range {"prefix":"{book:ore}/a/","limit":8,"write":true} --range {"prefix":"{book:ore}/b/","limit":1,"write":true}"#;
const SENDS: &str = "--write {lockstep/timers/send}";

/// Bob offers twice 2 ore at 100, for each of which he is to get 190 coins.
fn open(site: &Site) {
    fs::copy(MODULE, site.path("exchange.wasm")).unwrap();
    site.expect(0, "deploy exchange.wasm");
    site.expect(0, "call exchange.give ann 1000 ore 1");
    site.expect(0, "call exchange.give bob 1 ore 4");
    for _ in 0..2 {
        site.expect(0, "call exchange.place bob ore sell 100 2");
    }
}

fn timers(site: &Site, flags: &str) -> Vec<Value> {
    site.json(0, &format!("timers{flags}"))["timers"].as_array().unwrap().clone()
}

/// Once no call is under way.
fn bobs_coins(site: &Site) -> String {
    eventually(|| timers(site, "").is_empty());
    site.expect(0, "get {bob}/coins").out.trim().into()
}

#[test]
fn two_alike_payments_both_arrive_though_their_token_may_not_pay_and_all_tools_show_them() {
    let shop = Shop::open(2);
    let site = &shop.site;
    site.expect(0, "config --recording on");
    open(site);
    shop.token("game", "--role application --allow exchange.place");
    let order = format!("call exchange.place ann ore buy 100 5 --token-file game {DECLARED}");
    let undeclared = site.json(3, &format!("{order} --id undeclared"));
    assert!(undeclared["reason"]["message"].as_str().unwrap().contains("{lockstep/timers/send}"));
    let placed = site.json(0, &format!("{order} {SENDS} --id placed"));
    assert_eq!(placed, site.json(0, &format!("{order} {SENDS} --id placed")));
    let minted = site.command("call exchange.pay 11:{ann}/coins,1:9, --token-file game").output();
    assert!(String::from_utf8(minted.unwrap().stderr).unwrap().contains("forbidden"));
    site.expect(0, "token revoke game");
    assert_eq!(bobs_coins(site), "381");
    assert_eq!(site.expect(0, "get {ann}/coins").out, "1000500\n");

    let fed =
        changes(site, &format!("--from {} --to now --procedure exchange.pay", position(&placed)));
    assert_eq!(fed.len(), 2, "{fed:#?}");
    assert!(fed.iter().all(|it| it["timer"] == true && it["writes"][0]["key"] == "{bob}/coins"));
    for which in ["undeclared", "placed", &position(&fed[0]), &position(&fed[1])] {
        let explained = site.json(0, &format!("explain {which}"));
        assert_eq!(explained["rerun"]["same"], true, "{explained:#}");
        let sent = explained["sent"].as_array().map_or(0, Vec::len);
        assert_eq!(sent, if which == "placed" { 2 } else { 0 });
    }
    let rows = "--set {ann}/coins=90 --set {book:ore}/a/000000090/x=3:bob,1:5,1:0,";
    let tried = site.json(0, &format!("try exchange.wasm place ann ore buy 100 1 {rows}"));
    assert_eq!(tried["sent"][0]["argument"], "11:{bob}/coins,2:86,");
    assert_eq!(tried["sent"][0]["declare"]["deposits"], json!(["{bob}/coins"]));
    assert!(
        tried["declare"]["writes"].as_array().unwrap().contains(&json!("{lockstep/timers/send}"))
    );
}

#[test]
fn a_payment_that_aborts_is_kept_through_a_move_a_restore_and_an_import_and_arrives_once() {
    let site = Site::new();
    let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    site.expect(0, "config --recording on");
    open(&site);
    site.expect(0, "disable exchange.pay");
    site.expect(
        0,
        &format!("call exchange.place ann ore buy 100 4 {DECLARED} {SENDS} --id placed"),
    );
    eventually(|| {
        String::from_utf8(site.command("status").output().unwrap().stdout)
            .unwrap()
            .contains("exchange.pay (0/s, ")
    });
    eventually(|| timers(&site, " --failing").len() == 2);
    assert_eq!(site.expect(0, "get {bob}/coins").out, "1\n");
    site.expect(0, "resize --dir shop --partitions 1 --yes");
    site.expect(0, "backup --to vault");
    let exported = site.expect(0, "export").out;
    // The same, had it been made while the calls were still in their parcel.
    let writes = site.json(0, "explain placed")["writes"].as_array().unwrap().clone();
    let parcel = writes.iter().find(|it| it["key"].as_str().unwrap().contains("/due/!")).unwrap();
    let [key, value] = ["key", "after"].map(|it| parcel[it].as_str().unwrap());
    let line = json!({"key": "", "value": format!("timer {} {key} {value}", key.len())});
    let rows = site.expect(0, "export --rows-only").out;
    fs::write(site.path("early.jsonl"), format!("{line}\n{rows}")).unwrap();
    fs::write(site.path("late.jsonl"), exported).unwrap();

    site.expect(0, "restore --from vault --dir copy");
    lose(&site, up, "shop");
    let _up = site.up("up --dir copy --port PORT");
    assert_eq!(timers(&site, "").len(), 2);
    // Over the cluster's own copies of the same two calls.
    site.expect(0, "import early.jsonl");
    site.expect(0, "enable exchange.pay");
    assert_eq!(bobs_coins(&site), "381");
    site.expect(0, "import late.jsonl");
    assert_eq!(bobs_coins(&site), "381");
}

#[test]
fn the_engine_gives_the_same_fills_and_wallets_while_nodes_are_killed_and_slots_move() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 3 --lanes 1 --port PORT");
    let rates = "--rate 50 --order-rate 400 --cheapest-rate 200 --buy-bots 0.3 --audit";
    // On a slow machine the kills outlast the traffic, so only `verify` must find every replica alive.
    let flags = "--json --allow-dead 2 --players 3000 --seconds 8";
    let mut bench = site.spawn(&format!("bench {flags} {rates}"));
    eventually(|| {
        site.command("modules")
            .output()
            .is_ok_and(|it| it.stdout.windows(8).any(|it| it == b"exchange"))
    });
    let _restarted = ["seq-0-0", "rep-0-0", "seq-0-1", "rep-1-1"].map(|name| {
        sleep(Duration::from_secs(1));
        site.signal(name, Signal::KILL);
        eventually(|| site.has_ended(name));
        let node = site.spawn(&format!("node --dir shop --name {name}"));
        site.await_serving(name);
        node
    });
    site.expect(0, "resize --dir shop --partitions 2 --yes");
    let report = read_to_string(bench.0.stdout.take().unwrap()).unwrap();
    let report: Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["checked"], true, "{:#}", report["check"]);
    site.expect(0, "verify --timeout 120");
    let counts = ["fills", "expired", "audits"].map(|it| report["exchange"][it].as_u64().unwrap());
    assert!(!counts.contains(&0), "{counts:?}");
}
