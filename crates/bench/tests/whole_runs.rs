//! Whole runs of the benchmark, against databases that are honest, flaky and wrong.

mod one_map;

use clap::Parser;
use one_map::{Fault, OneMap, SHORT_TTL_S};
use serde_json::Value;

const EVERYTHING: &str = "--rate 1000 --zipf 0.99 --drop-rate 500 --drop-bots 0.3 --drop-stock 200 \
    --double-clicks 0.1 --retries 0.1 --broke-rate 100 --fee 0.5 --reads 2.4 --buy-rate 500 \
    --list-rate 200 --swap-rate 50 --large-rate 50 --large-bytes 4000";

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: lockstep_bench::Args,
}

async fn bench(database: &OneMap, flags: &str) -> Value {
    let line = format!("bench --seconds 2 --warmup 0 --timeout-ms 60000 {flags}");
    let args = Command::parse_from(line.split_whitespace()).args;
    let report = lockstep_bench::measure(&database.client().await, args).await.unwrap();
    serde_json::to_value(report).unwrap()
}

fn count(report: &Value, class: &str, field: &str) -> u64 {
    report["classes"][class][field].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_traffic_passes_and_so_does_a_later_run_with_other_players() {
    let database = OneMap::start(Fault::None).await;
    for players in [3000, 1000, 5000] {
        let report =
            bench(&database, &format!("--players {players} --threads 2 {EVERYTHING}")).await;
        assert_eq!(report["checked"], true, "{}", report["check"]);
        for class in ["trade", "repeat", "read", "fee_read", "list", "swap", "large"] {
            assert!(count(&report, class, "committed") > 0, "{class}");
        }
        assert_eq!(count(&report, "trade", "aborted"), 0);
        assert_eq!(count(&report, "claim", "committed"), 200);
        assert_eq!(count(&report, "broke", "committed"), 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn inventories_of_any_shape_are_created_traded_and_checked_also_by_a_later_run() {
    let database = OneMap::start(Fault::None).await;
    let shapes = ["--items 200 --item-bytes 250", "--items 12", "--items 8 --item-bytes 6000"];
    for (players, shape) in [20, 40, 60].into_iter().zip(shapes) {
        let flags = format!("--players {players} --rate 500 --list-rate 50 --buy-rate 50 {shape}");
        let report = bench(&database, &flags).await;
        assert_eq!(report["checked"], true, "{}", report["check"]);
        assert_eq!(count(&report, "trade", "aborted"), 0);
        if players == 20 {
            // A listed item is in escrow.
            let items = database.items();
            assert!((3900..=4000).contains(&items.len()), "{}", items.len());
            assert!(items.iter().all(|(_, data)| data.len() == 250));
            let has_moved = |key: &str| {
                let (owner, name) = key[1..].split_once("}/i/").unwrap();
                !name.starts_with(&format!("{owner}-"))
            };
            // Trading only each player's newest item would move a few hundred.
            let moved = items.iter().filter(|(key, _)| has_moved(key)).count() as u64;
            assert!(moved > count(&report, "trade", "committed") * 2 / 3, "{moved}");
        }
    }
    let large = database.items().iter().filter(|(_, data)| data.len() == 6000).count();
    assert!((100..=160).contains(&large), "{large}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_crowd_returning_buyers_and_several_drops_pass_when_shared_and_when_repeated() {
    let database = OneMap::start(Fault::None).await;
    for (run, players) in [("a", 1001), ("b", 1010)] {
        let flags = |share| {
            format!(
                "--players {players} --run {run} --share {share}/2 {EVERYTHING} --drops 3 \
                 --drop-stock 50 --buy-bots 0.9 --crowd 21 --crowd-rate 3000"
            )
            .replace("--drop-stock 200", "")
        };
        let (first, second) = (flags(0), flags(1));
        let (report, _) = tokio::join!(bench(&database, &first), bench(&database, &second));
        assert_eq!(report["checked"], true, "{}", report["check"]);
        assert_eq!(count(&report, "claim", "committed"), 3 * 50);
        assert!(count(&report, "crowd", "committed") > 5000);
        assert_eq!(count(&report, "crowd", "committed"), count(&report, "crowd", "sent"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn crowds_that_are_replaced_and_read_pass_beside_fees_and_read_bots_when_shared() {
    let database = OneMap::start(Fault::None).await;
    let flags = |share| {
        format!(
            "--players 3001 --run a --share {share}/2 --rate 100 --fee-rate 300 --drop-rate 300 \
             --drop-bots 0.9 --bot-reads 100 --crowd 21 --crowds 3 --crowd-rate 500 --crowd-prefix \
             --stray-rate 100 --crowd-replaced-every 2 --crowd-scans 100 --crowd-views 100"
        )
    };
    let (first, second) = (flags(0), flags(1));
    let (report, _) = tokio::join!(bench(&database, &first), bench(&database, &second));
    assert_eq!(report["checked"], true, "{}", report["check"]);
    for class in "fee fee_read bot_read crowd new_crowd stray crowd_scan crowd_view".split(' ') {
        assert!(count(&report, class, "committed") > 0, "{class}");
    }
    assert_eq!(report["classes"]["crowd"]["per_second"][0]["sent"], 0);
    assert_eq!(report["classes"]["new_crowd"]["per_second"][1]["sent"], 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn refusals_and_lost_answers_count_as_failures_but_the_books_still_balance() {
    let report =
        bench(&OneMap::start(Fault::Flaky).await, &format!("--players 3000 {EVERYTHING}")).await;
    assert_eq!(report["checked"], true, "{}", report["check"]);
    assert!(report["classes"]["trade"]["reasons"]["saved, but no outcome in time"].is_u64());
    assert_eq!(report["classes"]["trade"]["p99_ms"], 1e9);
    let refused = count(&report, "trade", "refused");
    assert_eq!(report["classes"]["trade"]["reasons"]["refused: overloaded"], refused);
    assert!(report["classes"]["trade"]["refused_max_ms"].as_f64().unwrap() < 1e9);
}

#[tokio::test(flavor = "multi_thread")]
async fn trades_have_dated_ids_unless_chosen_ones_are_asked_for() {
    for (flag, expected) in [("", [false, true]), ("--chosen-ids", [true, false])] {
        let database = OneMap::start(Fault::None).await;
        let report =
            bench(&database, &format!("--players 300 --rate 100 --retries 0.5 {flag}")).await;
        assert_eq!(report["checked"], true, "{}", report["check"]);
        assert_eq!(database.id_kinds().map(|count| count > 0), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_breaks_a_promise_fails_the_check() {
    for fault in [Fault::LosesTrades, Fault::ForgetsIds] {
        let report = bench(&OneMap::start(fault).await, "--players 3000 --retries 0.1").await;
        assert_eq!(report["checked"], false, "{fault:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_is_not_sent_again_once_the_cluster_may_have_forgotten_it() {
    let database = OneMap::start(Fault::KeepsTradesInDoubt).await;
    let report = bench(&database, "--players 300 --rate 20 --max-wait 5").await;
    let (max_s, ttl_s) = (database.max_resend().as_secs_f64(), f64::from(SHORT_TTL_S));
    assert!((ttl_s / 2.0..ttl_s).contains(&max_s), "resent after {max_s} s");
    assert_eq!(report["checked"], false);
    assert!(report["check"].to_string().contains("never learnt"), "{}", report["check"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_replaced_is_asked_for_its_hash_at_its_new_address() {
    for fault in [Fault::ReplacesWhileTrading, Fault::ReplacesWhileChecking] {
        let report = bench(&OneMap::start(fault).await, "--players 300 --rate 100").await;
        assert_eq!(report["checked"], true, "{fault:?}: {}", report["check"]);
        assert_eq!(report["check"]["replicas_compared"], 12);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_inventory_too_large_for_one_read_is_still_checked() {
    let flags = "--players 2 --rate 0 --drop-rate 20000";
    let report = bench(&OneMap::start(Fault::None).await, flags).await;
    assert_eq!(report["checked"], true, "{}", report["check"]);
    assert!(count(&report, "claim", "committed") > 2 * lockstep_model::limits::TXN_ROWS as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn shares_pool_their_counts_and_their_checks() {
    let database = OneMap::start(Fault::None).await;
    let flags = |share| format!("--players 3000 --seed 1 --run a --share {share}/2 {EVERYTHING}");
    let (first, second) = (flags(0), flags(1));
    let (first, second) = tokio::join!(bench(&database, &first), bench(&database, &second));
    assert_eq!(first["checked"], true, "{}", first["check"]);
    assert_eq!(first["classes"], second["classes"]);
    assert_eq!(first["generator"]["per_second"], second["generator"]["per_second"]);
    assert_eq!(count(&first, "claim", "committed"), 200);
    assert!((1800..2200).contains(&count(&first, "trade", "sent")));
}
