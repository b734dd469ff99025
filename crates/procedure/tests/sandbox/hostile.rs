//! Modules that try to stall a replica, exhaust it, or remember an earlier call.

use lockstep_model::AbortCode;
use lockstep_procedure::{limits::CALL_FUEL, validate};

use crate::world::{World, assemble, procedure};

const F: &str = r#"(func (export "f") (param i32))"#;

#[test]
fn what_cannot_be_run_safely_is_refused_with_the_reason() {
    let many = |text: &str, times: usize| text.repeat(times);
    let cases = [
        (format!("{F} (func $s (loop (br 0))) (start $s)"), "on starting, it used all of its"),
        (format!("{F} (func $s (drop (call $buffer_new))) (start $s)"), "only a procedure can"),
        (format!("{F} (func $s unreachable) (start $s)"), "on starting, it trapped"),
        (format!("{F} (memory 257)"), "more than 16777216 bytes of memory"),
        (format!("{F} (table 10001 funcref)"), "10000 table entries"),
        (format!("{F} (table 1 funcref) (table 1 funcref)"), "at most 1 table"),
        (format!("{F} (memory 1) (memory 1)"), "multiple memories"),
        (format!("{F} (memory 1 1 shared)"), "threads"),
        (format!("{F} (memory i64 1)"), "memory64"),
        (format!(r#"{F} (memory 1) (data (i32.const 65536) "x")"#), "out of bounds"),
        (format!(r#"(import "wasi" "clock_time_get" (func)) {F}"#), "clock_time_get"),
        (format!(r#"(import "lockstep" "get" (func)) {F}"#), "get"),
        (format!(r#"(import "lockstep" "get" (memory 1)) {F}"#), "get"),
        (
            format!(r#"(import "lockstep/meter" "pay" (func (param i32))) {F}"#),
            "not a host function",
        ),
        (format!("{F} (table 0 funcref) (elem (i32.const 0) 0)"), "out of bounds table access"),
        (format!("{F} (func (return_call 0))"), "tail calls"),
        (format!("{F} (func (result i32 i32) unreachable)"), "multi-value"),
        (format!("{F} (func (local v128))"), "SIMD"),
        (format!("{F} {}", many("(func)", 10_000)), "at most 10000 functions"),
        (format!("{F} (func (param {}))", many("i32 ", 33)), "at most 32 parameters"),
        (format!("{F} (func (local {}))", many("i32 ", 1025)), "at most 1024 locals"),
        (format!("{F} (func {} unreachable)", many("i32.const 0 ", 1025)), "1024 operands"),
        (format!("{F} (func {} {})", many("block ", 1024), many("end ", 1024)), "nested blocks"),
        (format!(r#"{F} (data "{}")"#, many("x", 1 << 20)), "at most 1048576 bytes"),
        (r#"(func (export "f"))"#.into(), "must take one i32"),
        (r#"(func (export "a.b") (param i32))"#.into(), "`a.b` is not a name"),
        ("(memory 1)".into(), "exports no procedure"),
    ];
    for (fields, reason) in cases {
        let code = assemble(&fields);
        let refusal = validate(&code).expect_err(reason).to_string();
        assert!(refusal.contains(reason), "expected `{reason}` in: {refusal}");
        assert_eq!(World::new(&code).aborts("f", "", AbortCode::InvalidModule), refusal);
    }
    assert!(validate(b"export function f() {}").unwrap_err().to_string().contains("`.wasm`"));
}

#[test]
fn an_endless_loop_runs_out_of_fuel_and_the_next_call_has_all_of_its_own() {
    let mut world = procedure("", "(loop (br_if 0 (local.get $count))) (i32.const 0)");
    let message = world.aborts("f forever", "", AbortCode::OutOfFuel);
    assert!(message.starts_with("`m.f` used all of its 16000000 fuel"), "{message}");
    world.commits("f", "");
    assert!(world.sandbox.fuel_used() < 10);
}

#[test]
fn host_functions_pay_for_the_bytes_that_they_touch() {
    let big = "x".repeat(60_000);
    let (one, two, zero) = ("(i32.const 1)", "(i32.const 2)", "(i32.const 0)");
    for work in [
        format!("(drop (call $equal {one} {two}))"),
        format!("(drop (call $find {one} {zero} {zero}))"),
        format!("(drop (call $slice {one} {zero} (i32.const -1)))"),
        format!("(drop (call $memory_read {zero} (i32.const 60000)))"),
        format!("(drop (call $format {zero} (i32.const 60000) {zero} {zero} {zero} {zero}))"),
        format!("(call $memory_write {one} {zero})"),
        format!("(call $buffer_append (call $buffer_new) {one})"),
        format!("(memory.fill {zero} {zero} (i32.const 60000))"),
    ] {
        let mut world = procedure("", &format!("{work} {zero}"));
        world.commits(&format!("f {big} {big}"), "");
        assert!(world.sandbox.fuel_used() >= 60_000 / 8, "{work}");
    }
}

#[test]
fn a_scan_pays_for_the_absent_keys_that_it_passes() {
    let mut world = procedure("", "(call $scan (i32.const 1))");
    let keys: String = (0..4000).map(|key| format!("{{a}}/{key} ")).collect();
    assert_eq!(world.commits("f {a}/", &format!("{keys} {{a}}/*")), "0");
    assert!(world.sandbox.fuel_used() > 4000);
}

#[test]
fn a_loop_of_host_calls_runs_out_of_fuel_too() {
    let mut world = procedure("", "(loop (drop (call $get (i32.const 1))) (br 0)) (i32.const 0)");
    world.aborts("f key", "key", AbortCode::OutOfFuel);
    assert!(world.sandbox.fuel_used() <= CALL_FUEL);
}

#[test]
fn every_way_of_taking_memory_has_a_limit() {
    let forever = |work: &str| format!("(loop {work} (br 0)) (i32.const 0)");
    let page = "(call $memory_read (i32.const 0) (i32.const 65536))";
    for work in [
        "(drop (memory.grow (i32.const 1)))",
        "(drop (table.grow (ref.null func) (i32.const 100)))",
        &format!("(drop {page})"),
        &format!("(call $buffer_append (call $buffer_new) {page})"),
    ] {
        procedure("(table 1 funcref)", &forever(work)).aborts("f", "", AbortCode::OutOfMemory);
    }

    // Handles are so small that the fuel runs out first, unless the strings are nearly full already.
    let nearly_full = format!("(drop {page})").repeat(500);
    for work in ["(drop (call $print_number (i64.const 1)))", "(drop (call $buffer_new))"] {
        procedure("", &forever(work)).aborts("f", "", AbortCode::OutOfFuel);
        procedure("", &(nearly_full.clone() + &forever(work))).aborts(
            "f",
            "",
            AbortCode::OutOfMemory,
        );
    }

    let puts = forever(&format!("(call $put (i32.const 1) {page})"));
    procedure("", &puts).aborts("f key", "key", AbortCode::TooLarge);
    let result =
        "(drop (memory.grow (i32.const 64))) (call $memory_read (i32.const 0) (i32.const 4194305))";
    procedure("", result).aborts("f", "", AbortCode::TooLarge);
    for locals in [0, 1000] {
        let deep = format!("(func $deep (local {}) (call $deep))", "i64 ".repeat(locals));
        let message =
            procedure(&deep, "(call $deep) (i32.const 0)").aborts("f", "", AbortCode::Trap);
        assert_eq!(message, "`m.f` trapped in `deep`: call stack exhausted");
    }
}

/// Each case is a change, and an expression that is 0 only until the change is made.
fn changes() -> Vec<(String, &'static str)> {
    let memory = "(i32.load (i32.const 0))";
    let table = "(i32.eqz (ref.is_null (table.get (i32.const 0))))";
    let stores = ["i32.store", "i32.store8", "i32.store16", "f32.store", "f64.store"];
    let wide_stores = ["i64.store", "i64.store8", "i64.store16", "i64.store32"];
    let stores = stores.iter().chain(&wide_stores).map(|store| {
        let value = if store.starts_with('f') { "0.1" } else { "1" };
        (format!("({store} (i32.const 0) ({}.const {value}))", &store[..3]), memory)
    });
    let others = [
        ("(memory.fill (i32.const 0) (i32.const 1) (i32.const 1))", memory),
        ("(memory.copy (i32.const 0) (i32.const 8) (i32.const 1))", memory),
        ("(memory.init $data (i32.const 0) (i32.const 0) (i32.const 1))", memory),
        ("(call $memory_write (i32.const 1) (i32.const 0))", memory),
        ("(call_indirect (i32.const 1))", memory),
        ("(drop (memory.grow (i32.const 1)))", "(i32.sub (memory.size) (i32.const 1))"),
        ("(global.set $global (i32.const 1))", "(global.get $global)"),
        ("(table.set (i32.const 0) (ref.func $store))", table),
        ("(table.fill (i32.const 0) (ref.func $store) (i32.const 1))", table),
        ("(table.copy (i32.const 0) (i32.const 1) (i32.const 1))", table),
        ("(table.init $elem (i32.const 0) (i32.const 0) (i32.const 1))", table),
        (
            "(drop (table.grow (ref.null func) (i32.const 1)))",
            "(i32.sub (table.size) (i32.const 2))",
        ),
        // These probes trap if the segment has been dropped. Being mutating, they check that a new
        // instance has its own segments; a shared one has no way to look at them.
        (
            "(data.drop $data)",
            "(memory.init $data (i32.const 0) (i32.const 0) (i32.const 1)) (i32.const 0)",
        ),
        (
            "(elem.drop $elem)",
            "(table.init $elem (i32.const 0) (i32.const 0) (i32.const 1)) (i32.const 0)",
        ),
    ];
    stores.chain(others.map(|(change, probe)| (change.into(), probe))).collect()
}

#[test]
fn no_call_sees_what_an_earlier_call_changed() {
    for (change, probe) in changes() {
        let mut world = World::new(&assemble(&format!(
            r#"(memory (export "memory") 1) (data (i32.const 8) "x") (data $data "x")
            (table 2 funcref) (elem (i32.const 1) $store) (elem $elem func $store)
            (global $global (mut i32) (i32.const 0))
            (func $store (i32.store (i32.const 0) (i32.const 1)))
            (func $probe (export "probe") (param i32) (result i32)
                (call $print_number (i64.extend_i32_u (block (result i32) {probe}))))
            (func (export "change") (param i32) (call $outer))
            (func (export "change_and_trap") (param i32) (call $outer) unreachable)
            (func (export "change_and_probe") (param i32) (result i32)
                (call $outer) (call $probe (i32.const 0)))
            (func $outer (call $inner))
            (func $inner {change})"#
        )));
        assert_ne!(world.run("change_and_probe x", ""), Ok("0".into()), "{change} shows");
        world.commits("change x", "");
        world.aborts("change_and_trap x", "", AbortCode::Trap);
        assert_eq!(world.run("probe", ""), Ok("0".into()), "{change} was remembered");
    }
}

#[test]
fn every_call_starts_from_what_the_start_function_left() {
    let fields = "(global $next (mut i64) (i64.const 0))
        (func $start (global.set $next (i64.const 41))) (start $start)";
    let body = "(global.set $next (i64.add (global.get $next) (i64.const 1)))
        (call $print_number (global.get $next))";
    let mut world = procedure(fields, body);
    assert_eq!([world.commits("f", ""), world.commits("f", "")], ["42", "42"]);
}

#[test]
fn handles_end_with_their_call() {
    let mut world = procedure("", "(i32.const 2)");
    assert_eq!(world.commits("f a secret", ""), "secret");
    world.aborts("f a", "", AbortCode::Trap);

    let mut world = procedure(
        "",
        "(if (local.get $count) (then (drop (call $buffer_new)))) (call $buffer_take (i32.const 1))",
    );
    world.commits("f new", "");
    world.aborts("f", "", AbortCode::Trap);
}
