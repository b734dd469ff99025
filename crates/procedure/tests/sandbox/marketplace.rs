//! The marketplace does what its README says, with exactly the keys that it says to declare.

use std::collections::BTreeSet;

use lockstep_model::{AbortCode, Blob, Halt, txn::Access};
use lockstep_procedure::{limits::CALL_FUEL, validate};

use crate::world::{MARKETPLACE, World, accesses};

/// For calls that are expected to abort whatever they declare.
const ALL: &str = "{ann}* {bob}* {cat}* {eve}* {drop:gold} {listing:7}";
const MAX: i64 = i64::MAX;

fn market() -> World {
    let mut world = World::new(MARKETPLACE);
    world.commits("create_player ann 100 axe rusty", "{ann}/coins {ann}/i/axe");
    world.commits("create_player bob 50", "{bob}/coins");
    world.commits("create_player cat 0", "{cat}/coins");
    world
}

#[test]
fn the_module_has_the_documented_procedures() {
    assert_eq!(
        validate(MARKETPLACE).unwrap().join(" "),
        "buy cancel claim create_player inventory list open_drop seed swap trade transfer view"
    );
}

#[test]
fn a_trade_moves_the_item_one_way_and_the_price_the_other() {
    let mut world = market();
    let keys = "{ann}/coins {bob}/coins {ann}/i/axe {bob}/i/axe";
    assert_eq!(world.commits("trade ann bob axe 50", keys), "");
    assert_eq!(world.state(), "{ann}/coins=150, {bob}/coins=0, {bob}/i/axe=rusty, {cat}/coins=0");

    world.commits("trade bob ann axe 20 cat 3", &format!("{keys} {{cat}}/coins"));
    assert_eq!(world.state(), "{ann}/coins=130, {ann}/i/axe=rusty, {bob}/coins=17, {cat}/coins=3");

    world.commits("trade ann bob axe 10 bob 4", keys);
    assert_eq!(world.commits("view ann bob cat", ALL), "136 11 3");
}

#[test]
fn a_trade_only_deposits_its_fee() {
    let (mut world, trade) = (market(), "trade ann bob axe 50 eve 3");
    let keys = "{ann}/coins {bob}/coins {ann}/i/axe {bob}/i/axe";
    assert!(world.recon_query(trade, keys).contains(&Access::deposit("{eve}/coins")));
    assert_eq!(world.run(trade, keys), Err(Halt::Undeclared(Access::deposit("{eve}/coins"))));
    world.commits(trade, &format!("{keys} +{{eve}}/coins"));
    assert_eq!(world.commits("view ann bob eve", ALL), "147 0 3");
}

#[test]
fn a_trade_cannot_make_or_lose_anything() {
    let mut world = market();
    for (call, message) in [
        ("trade ann bob axe 51", "not enough coins"),
        ("trade bob ann axe 1", "no such item"),
        ("trade ann eve axe 1", "unknown player"),
        ("trade ann ann axe 1", "same player"),
        ("trade ann bob axe 0", "bad amount"),
        ("trade ann bob axe -1", "bad amount"),
        ("trade ann bob axe 5 cat 6", "bad amount"),
        ("trade ann bob axe 5 cat -1", "bad amount"),
        ("trade ann bob axe", "wrong number of arguments"),
        ("trade ann bob axe 5 cat", "wrong number of arguments"),
    ] {
        world.rejects(call, ALL, message);
    }
    world.commits("create_player eve 9 axe shiny", ALL);
    world.rejects("trade ann eve axe 1", ALL, "item exists");
    assert_eq!(
        world.aborts("trade ann bob axe 9223372036854775808", ALL, AbortCode::NotANumber),
        "`m.trade` expected a 64-bit number and found `9223372036854775808`"
    );
}

#[test]
fn no_argument_can_reach_another_key() {
    let mut world = market();
    world.commits("open_drop gold 1 1", ALL);
    let long = "a".repeat(65);
    let calls = [
        "trade @ bob axe 1",
        "trade ann @ axe 1",
        "trade ann bob @ 1",
        "trade ann bob axe 2 @ 1",
        "transfer @ bob 1",
        "transfer ann @ 1",
        "swap coins @ bob 1",
        "swap coins ann @ 1",
        "swap item ann bob @",
        "claim @ gold x",
        "claim ann @ x",
        "claim ann gold @",
        "list @ 7 axe 1",
        "list ann @ axe 1",
        "list ann 7 @ 1",
        "cancel @ 7",
        "cancel ann @",
        "buy @ 7 1",
        "buy bob @ 1",
        "view ann @",
        "inventory @",
        "open_drop @ 1 1",
        "create_player @ 1",
        "create_player eve 1 @ data",
        "seed 1 1 0 @",
    ];
    for call in calls {
        for name in ["", "ann}", "{ann", "a/b", "drop:gold", "%", "é", &long] {
            world.rejects(&call.replace('@', name), ALL, "bad name");
        }
    }
}

#[test]
fn a_key_that_was_not_declared_stops_the_call() {
    let halt = market().run("transfer ann bob 1", "{ann}/coins ?{bob}/coins");
    assert_eq!(halt, Err(Halt::Undeclared(Access::write("{bob}/coins"))));
}

#[test]
fn a_transfer_needs_two_players_and_the_coins() {
    let mut world = market();
    world.commits("transfer ann bob 100", "{ann}/coins {bob}/coins");
    let keys = "?{ann}/coins ?{eve}/coins ?{bob}/coins";
    assert_eq!(world.commits("view ann eve bob", keys), "0 - 150");
    world.rejects("transfer ann bob 1", ALL, "not enough coins");
    world.rejects("transfer bob eve 1", ALL, "unknown player");
    world.rejects("transfer eve bob 1", ALL, "unknown player");
    world.rejects("transfer bob bob 1", ALL, "same player");
    world.rejects("transfer ann bob -9223372036854775808", ALL, "bad amount");
    world.commits(&format!("create_player eve {MAX}"), ALL);
    world.aborts("transfer bob eve 1", ALL, AbortCode::Overflow);
}

#[test]
fn a_drop_numbers_its_copies_until_it_sells_out() {
    let mut world = market();
    world.rejects("claim ann gold a", ALL, "unknown drop");
    world.rejects("open_drop gold 0 30", ALL, "bad amount");
    world.commits("open_drop gold 2 30", "{drop:gold}");
    world.rejects("open_drop gold 9 1", ALL, "drop exists");

    assert_eq!(world.commits("claim bob gold b", "{bob}/coins {bob}/i/b {drop:gold}"), "1");
    world.rejects("claim bob gold c", ALL, "not enough coins");
    world.rejects("claim eve gold c", ALL, "unknown player");
    world.rejects("claim ann gold axe", ALL, "item exists");
    assert_eq!(world.commits("claim ann gold a", ALL), "2");
    world.rejects("claim ann gold c", ALL, "sold out");
    assert_eq!(
        world.state(),
        "{ann}/coins=70, {ann}/i/a=gold#2, {ann}/i/axe=rusty, {bob}/coins=20, {bob}/i/b=gold#1, \
         {cat}/coins=0, {drop:gold}=0 2 30 60"
    );
}

#[test]
fn a_drops_takings_cannot_wrap() {
    let mut world = World::new(MARKETPLACE);
    world.commits(&format!("seed {MAX} 0 0 ann bob"), ALL);
    world.commits(&format!("open_drop gold 2 {MAX}"), ALL);
    world.commits("claim ann gold a", ALL);
    world.aborts("claim bob gold b", ALL, AbortCode::Overflow);
}

#[test]
fn a_listing_holds_its_item_until_the_seller_cancels() {
    let mut world = market();
    world.rows.insert("{ann}/i/axe".into(), "a bit rusty ".into());
    let before = world.state();
    world.rejects("list bob 7 axe 40", ALL, "no such item");
    world.commits("list ann 7 axe 40", "{ann}/i/axe {listing:7}");
    assert_eq!(world.rows[&Blob::from("{listing:7}")], "ann axe 40 a bit rusty ".into());
    world.rejects("trade ann bob axe 1", ALL, "no such item");
    world.rejects("list ann 7 axe 40", ALL, "listing is open");
    world.rejects("cancel bob 7", ALL, "not the seller");
    assert_eq!(world.commits("cancel ann 7", "{ann}/i/axe {listing:7}"), "axe");
    world.rejects("cancel ann 7", ALL, "listing is not open");
    assert_eq!(world.state(), before);
}

#[test]
fn a_buyer_finds_the_seller_by_reconnaissance_and_goes_stale_if_another_reopens() {
    let mut world = market();
    world.commits("list ann 7 axe 40", ALL);
    world.rejects("buy bob 7 39", ALL, "too dear");
    world.rejects("buy cat 7 40", ALL, "not enough coins");
    world.rejects("buy ann 7 40", ALL, "same player");

    let found = "{bob}/coins {listing:7} {ann}/coins {bob}/i/axe";
    assert_eq!(world.recon_query("buy bob 7 45", "{bob}/coins {listing:7}"), accesses(found));
    assert_eq!(world.commits("buy bob 7 45", found), "ann axe 40");
    assert_eq!(world.state(), "{ann}/coins=140, {bob}/coins=10, {bob}/i/axe=rusty, {cat}/coins=0");
    world.rejects("buy bob 7 45", found, "listing is not open");

    world.commits("create_player eve 0 bow long", ALL);
    world.commits("list eve 7 bow 5", ALL);
    let stale = Halt::Undeclared(Access::read("{eve}/coins"));
    assert_eq!(world.run("buy bob 7 45", found), Err(stale));
}

#[test]
fn a_swap_runs_its_legs_in_order_or_not_at_all() {
    let mut world = market();
    world.commits(
        "swap coins bob cat 50 coins cat ann 20 item ann cat axe",
        "{ann}/coins {bob}/coins {cat}/coins {ann}/i/axe {cat}/i/axe",
    );
    assert_eq!(world.state(), "{ann}/coins=120, {bob}/coins=0, {cat}/coins=30, {cat}/i/axe=rusty");
    world.rejects("swap item cat bob axe coins bob cat 1", ALL, "not enough coins");
    world.rejects("swap item cat bob axe item cat ann axe", ALL, "no such item");
    world.rejects("swap item cat eve axe", ALL, "unknown player");
    world.rejects("swap coins cat cat 1", ALL, "same player");
    world.rejects("swap coins cat ann -1", ALL, "bad amount");
    world.rejects("swap gems cat ann 1", ALL, "bad leg");
    world.rejects("swap coins cat ann", ALL, "wrong number of arguments");
}

#[test]
fn a_swap_of_1500_keys_and_4_mb_needs_little_of_the_fuel() {
    let mut world = World::new(MARKETPLACE);
    let (mut call, mut keys) = ("swap".to_string(), String::new());
    let data = Blob::from(vec![7; 8400]);
    for from in 0..500 {
        let to = (from + 1) % 500;
        world.rows.insert(format!("{{{from}}}/coins").into(), "1".into());
        world.rows.insert(format!("{{{from}}}/i/{from}").into(), data.clone());
        call += &format!(" item {from} {to} {from}");
        keys += &format!(" {{{from}}}/i/{from} {{{to}}}/i/{from} ?{{{to}}}/coins");
    }
    world.commits(&call, &keys);
    assert!(world.sandbox.fuel_used() < CALL_FUEL / 4);
    assert_eq!(world.commits("inventory 0", "?{0}/i/*"), "499");
    assert_eq!(world.rows[&Blob::from("{0}/i/499")], data);
}

#[test]
fn seeding_skips_those_who_exist() {
    let mut world = market();
    world.rejects("create_player ann 1", ALL, "player exists");
    world.rejects("create_player eve -1", ALL, "bad amount");
    world.rejects("create_player eve 1 bow a bow b", ALL, "item exists");
    assert_eq!(world.commits("seed 9 3 0 ann eve", "{ann}/* {eve}/*"), "1");
    assert_eq!(world.commits("view ann eve", ALL), "100 9");
    assert_eq!(world.commits("inventory eve", "?{eve}/i/*"), "eve-0 eve-1 eve-2");
    assert_eq!(world.commits("inventory bob", "?{bob}/i/*"), "");
    assert_eq!(world.rows[&Blob::from("{eve}/i/eve-2")], "sword".into());
}

fn seed(
    world: &mut World,
    players: usize,
    items: usize,
    filler_bytes: usize,
) -> Result<String, Halt> {
    let names = (0..players).map(|player| (player * 7919 % 10_007).to_string());
    let keys: String = names.clone().map(|name| format!("{{{name}}}/* ")).collect();
    let names: Vec<_> = names.collect();
    world.run(&format!("seed 5 {items} {filler_bytes} {}", names.join(" ")), &keys)
}

#[test]
fn one_call_can_seed_as_many_rows_as_a_transaction_can_write_or_over_4_mb() {
    for (players, items, filler_bytes) in [(4096, 3, 0), (90, 4, 50_000), (1000, 0, 4200)] {
        let mut world = World::new(MARKETPLACE);
        assert_eq!(seed(&mut world, players, items, filler_bytes), Ok(players.to_string()));
        assert_eq!(world.rows.len(), players * (1 + items + filler_bytes.min(1)));
    }
    let too_much = seed(&mut World::new(MARKETPLACE), 4096, 4, 0);
    assert!(matches!(too_much, Err(Halt::Abort(abort)) if abort.code == AbortCode::TooLarge));
}

#[test]
fn filler_sorts_last_has_the_size_asked_for_and_never_repeats() {
    let mut world = World::new(MARKETPLACE);
    seed(&mut world, 2, 1, 300_001).unwrap();
    let sizes = world.rows.iter().take(4).map(|(key, value)| format!("{key}:{}", value.len()));
    assert_eq!(
        sizes.collect::<Vec<_>>(),
        ["{0}/coins:1", "{0}/i/0-0:5", "{0}/pad/0:262144", "{0}/pad/1:37857"]
    );
    let words: Vec<_> = world.rows.values().flat_map(|value| value.chunks_exact(8)).collect();
    assert_eq!(words.iter().collect::<BTreeSet<_>>().len(), words.len());
}
