//! `lockstep explain`, and the runbook's drill for a bad deploy.

use std::{collections::BTreeSet, fs};

use serde_json::json;

use crate::{
    feeds::{changes, position},
    harness::{Site, eventually},
    restores::{lose, rows},
    secure_shop::MODULE,
};

/// Its `transfer` forgets to debit the payer.
const MINTING: &str = r#"(module
    (import "lockstep" "format" (func $format (param i32 i32 i32 i32 i32 i32) (result i32)))
    (import "lockstep" "parse_number" (func $parse (param i32) (result i64)))
    (import "lockstep" "add" (func $add (param i32 i64) (result i64)))
    (memory (export "memory") 1)
    (data (i32.const 0) "{\00%\00}\00/\00c\00o\00i\00n\00s\00")
    (func (export "transfer") (param i32)
        (call $format (i32.const 0) (i32.const 18) (i32.const 2) (i32.const 0) (i32.const 0) (i32.const 0))
        (drop (call $add (call $parse (i32.const 3))))))"#;

/// `roll KEY` adds a random number and the time. `later PROCEDURE KEY` has a timer do that.
const DICE: &str = r#"(module
    (import "lockstep" "add" (func $add (param i32 i64) (result i64)))
    (import "lockstep" "now" (func $now (result i64)))
    (import "lockstep" "random_below" (func $random (param i64) (result i64)))
    (import "lockstep" "timer_set" (func $set (param i32 i32 i64)))
    (func (export "roll") (param i32)
        (drop (call $add (i32.const 1) (i64.add (call $now) (call $random (i64.const 1000000000))))))
    (func (export "later") (param i32) (call $set (i32.const 1) (i32.const 2) (call $now))))"#;

#[test]
fn a_bad_deploy_is_undone_by_listing_its_wallets_and_restoring_to_before_it() {
    let site = Site::new();
    let up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    fs::copy(MODULE, site.path("marketplace.wasm")).unwrap();
    fs::write(site.path("bad.wasm"), wat::parse_str(MINTING).unwrap()).unwrap();
    site.expect(0, "deploy marketplace.wasm");
    site.expect(0, "backup --to vault");
    for player in ["ann", "bob", "cy", "di"] {
        site.expect(0, &format!("call marketplace.create_player {player} 1000"));
    }
    site.expect(0, "call marketplace.transfer ann di 5 --id honest");
    let before = rows(&site);
    let deployed = site.json(0, "deploy marketplace bad.wasm");
    // Discovery on a replica that still has the old code would add the payer's key.
    site.expect(0, "call marketplace.transfer ann bob 400 --id minted --write {bob}/coins");
    site.expect(0, "call marketplace.transfer di cy 500");
    let rolled_back = site.json(0, "rollback marketplace");
    site.expect(0, "call marketplace.transfer di ann 1");

    let (from, to) = (position(&deployed), position(&rolled_back));
    let bad = changes(&site, &format!("--from {from} --to {to} --procedure marketplace.*"));
    let writes = bad.iter().flat_map(|it| it["writes"].as_array().unwrap());
    let wallets = BTreeSet::from_iter(writes.map(|it| it["key"].as_str().unwrap()));
    assert_eq!(wallets, ["{bob}/coins", "{cy}/coins"].into());

    let minted = site.json(0, &format!("explain {}", position(&bad[0])));
    assert_eq!(minted, site.json(0, "explain minted"));
    assert_eq!(minted["reads"], json!([{"key": "{bob}/coins", "value": "1000"}]));
    assert_eq!(
        minted["writes"],
        json!([{"key": "{bob}/coins", "before": "1000", "after": "1400"}])
    );
    let discovered = site.json(0, &format!("explain {}", position(&bad[1])));
    let mut reads = discovered["reads"].as_array().unwrap().clone();
    reads.retain(|it| *it != json!({"key": "{di}/coins", "value": "1005"}));
    assert_eq!(reads, [json!({"key": "{cy}/coins", "value": "1000"})]);
    let honest = site.json(0, "explain honest");
    for (explained, version) in [(honest, 1), (minted, 2), (discovered, 2)] {
        assert!(explained["module_version"] == version && explained["rerun"]["same"] == true);
    }
    let fixed = site.expect(9, "explain minted --module marketplace.wasm").out;
    assert!(fixed.contains("differs") && fixed.contains("{ann}/coins"), "{fixed}");

    let epoch = deployed["position"]["epoch"].as_u64().unwrap() - 1;
    site.expect(0, "backup --to vault");
    site.expect(0, &format!("restore --from vault --dir before --at {epoch}"));
    lose(&site, up, "shop");
    let _up = site.up("up --dir before --port PORT");
    assert_eq!(rows(&site), before);
}

#[test]
fn rolls_timers_updates_and_aborts_run_again_alike_and_what_has_no_record_is_named() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    fs::write(site.path("dice.wasm"), wat::parse_str(DICE).unwrap()).unwrap();
    site.expect(0, "put word hello --id early");
    site.expect(0, "config --recording on");
    let start = position(&site.json(0, "deploy dice.wasm"));
    site.expect(0, "put score 1 --id put");
    site.expect(0, "call dice.roll score --id 7.5");
    site.expect(3, "call dice.roll word --id aborted");
    site.expect(0, "call dice.later roll score");
    let mut all = Vec::new();
    eventually(|| {
        all = changes(&site, &format!("--from {start} --to now"));
        all.last().unwrap()["timer"] == true
    });
    let [_, rolled, set, fired] = &all[..] else { panic!("{all:#?}") };
    assert_eq!((&set["writes"], &fired["args"]), (&json!([]), &json!(["score"])));
    assert_eq!(fired["procedure"], "dice.roll");
    assert_eq!(fired["writes"][0]["before"], rolled["writes"][0]["after"]);

    for which in ["put", "7.5 --id", "aborted", &position(set), &position(fired)] {
        let explained = site.json(0, &format!("explain {which}"));
        assert_eq!(explained["rerun"]["same"], true, "{explained:#}");
        assert_eq!(explained["status"] == "aborted", which == "aborted");
    }
    site.expect_error("explain early", "recording was off");
    site.expect_error("explain never", "no transaction has run with that id");
    site.expect_error(&format!("explain {start}"), "no transaction is recorded");
}

#[test]
fn a_copy_that_follows_the_guide_equals_the_rows_after_a_timer_has_fired() {
    let site = Site::new();
    let _up = site.up("up --dir shop --partitions 2 --lanes 1 --port PORT");
    fs::write(site.path("dice.wasm"), wat::parse_str(DICE).unwrap()).unwrap();
    site.expect(0, "config --recording on");
    site.expect(0, "deploy dice.wasm");
    // The timer fails until the row is a number.
    site.expect(0, "put score none");
    let start = position(&site.json(0, "call dice.later roll score"));
    let exported = site.expect(0, "export").out;
    assert!(exported.contains("/call/dice.roll/score"), "the export has the timer");
    let mut copy = crate::exports::parse(&exported);

    site.expect(0, "put score 1");
    let mut all = Vec::new();
    eventually(|| {
        all = changes(&site, &format!("--from {start} --to now"));
        all.last().unwrap()["timer"] == true
    });
    for write in all.iter().flat_map(|it| it["writes"].as_array().unwrap()) {
        copy.insert(write["key"].as_str().unwrap().into(), write["after"].as_str().unwrap().into());
    }
    assert_eq!(copy, rows(&site));
}
