//! Whatever the module and whatever came before, a call gives the same result for the same fuel.

use lockstep_model::{Blob, Halt};
use lockstep_procedure::{Sandbox, validate};
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::world::{MARKETPLACE, World, assemble, procedure};

const KEYS: &str = "{ann}* {bob}* {eve}* {drop:gold} {drop:iron} {listing:7} {listing:8}";
const CALLS: [&str; 14] = [
    "trade ann bob axe 5",
    "trade ann bob axe 500",
    "transfer ann bob 1",
    "claim bob gold new",
    "list ann 8 axe 3",
    "cancel ann 7",
    "buy bob 7 9",
    "swap coins bob ann 2 item ann bob axe",
    "view ann bob eve",
    "inventory ann",
    "open_drop iron 1 1",
    "create_player eve 1 hat red",
    "seed 1 2 100 eve",
    "transfer ann stranger 1",
];
const ROWS: [(&str, &str); 5] = [
    ("{ann}/coins", "100"),
    ("{ann}/i/axe", "rusty"),
    ("{bob}/coins", "50"),
    ("{drop:gold}", "5 0 3 0"),
    ("{listing:7}", "ann bow 4 long"),
];

type Effect = (Result<String, Halt>, Vec<(Blob, Blob)>, u64);

fn effect(world: &mut World, call: &str) -> Effect {
    world.rows = ROWS.map(|(key, value)| (key.into(), value.into())).into();
    let result = world.run(call, KEYS);
    (result, world.rows.clone().into_iter().collect(), world.sandbox.fuel_used())
}

/// Runs the calls in one sandbox, and each again in a sandbox that has run nothing.
fn assert_independent(code: &[u8], calls: &[&str]) {
    let (mut used, mut new) = (World::new(code), World::new(code));
    for call in calls {
        new.sandbox = Sandbox::new();
        assert_eq!(effect(&mut used, call), effect(&mut new, call), "{call}");
    }
}

fn calls() -> impl Strategy<Value = Vec<&'static str>> {
    vec(proptest::sample::select(&CALLS[..]), 1..20)
}

/// The marketplace with bytes changed. Most changes make it invalid, so `only_valid` undoes those.
fn mutant(flips: &[(Index, u8)], only_valid: bool) -> Vec<u8> {
    let mut code = MARKETPLACE.to_vec();
    for (at, bit) in flips {
        *at.get_mut(&mut code) ^= 1 << bit;
        if only_valid && validate(&code).is_err() {
            *at.get_mut(&mut code) ^= 1 << bit;
        }
    }
    code
}

/// One call of a host function, with arguments that are now and then handles or addresses.
fn host_call() -> impl Strategy<Value = String> {
    let functions = [
        "(drop (call $get @))",
        "(call $put @ @)",
        "(drop (call $add @ (i64.extend_i32_s @)))",
        "(drop (call $get_number @ (i64.const 0)))",
        "(drop (call $scan @))",
        "(drop (call $equal @ @))",
        "(drop (call $is_name @))",
        "(drop (call $find @ @ @))",
        "(drop (call $slice @ @ @))",
        "(drop (call $parse_number @))",
        "(drop (call $format @ @ @ @ @ @))",
        "(call $buffer_append (call $buffer_new) @)",
        "(drop (call $buffer_take @))",
        "(drop (call $memory_read @ @))",
        "(call $memory_write @ @)",
        "(call $reject @)",
    ];
    let argument = prop_oneof![8 => 0..6, 1 => 65_530..65_540, 1 => -2..0, 1 => any::<i32>()];
    (proptest::sample::select(functions.to_vec()), vec(argument, 6)).prop_map(|(call, numbers)| {
        let fill = |call: String, number| call.replacen('@', &format!("(i32.const {number})"), 1);
        numbers.iter().fold(call.to_string(), fill)
    })
}

proptest! {
    #[test]
    fn the_marketplace_is_independent_of_call_order(calls in calls()) {
        assert_independent(MARKETPLACE, &calls);
    }

    #[test]
    fn so_is_a_damaged_marketplace(
        flips in vec((any::<Index>(), 0..8u8), 1..30),
        only_valid in prop::bool::weighted(0.8),
        calls in calls(),
    ) {
        assert_independent(&mutant(&flips, only_valid), &calls);
    }

    #[test]
    fn so_is_any_use_of_the_host(body in vec(host_call(), 1..4)) {
        let code = procedure("", &format!("{} (i32.const 4)", body.concat())).module.code;
        assert_independent(&code, &["f {ann}/coins {ann}/ 7 é", "f {bob}/i/x  {eve}", "f"]);
    }

    #[test]
    fn garbage_after_a_valid_beginning_never_panics(
        kept in any::<Index>(),
        garbage in vec(any::<u8>(), 0..64),
    ) {
        let code = [&MARKETPLACE[..kept.index(MARKETPLACE.len())], &garbage].concat();
        assert_independent(&code, &CALLS[..2]);
    }
}

#[test]
fn a_nan_has_the_same_bits_on_every_processor() {
    let code = assemble(
        r#"(func (export "f") (param i32) (result i32) (call $print_number (i64.reinterpret_f64
            (f64.div (f64.convert_i32_u (local.get 0)) (f64.convert_i32_u (local.get 0))))))"#,
    );
    assert_eq!(World::new(&code).commits("f", ""), 0x7ff8_0000_0000_0000_i64.to_string());
}
