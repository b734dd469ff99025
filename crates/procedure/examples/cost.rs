//! Prints what the marketplace's procedures cost, interpreted and compiled, and how long hostile modules
//! can hold a replica.
//!
//!     cargo run --release -p lockstep-procedure --example cost

#![allow(clippy::disallowed_methods, reason = "this measures time")]

use std::time::{Duration, Instant};

use lockstep_model::{Blob, Halt, Runtime, Workspace, catalog::Module, txn::Access};
use lockstep_procedure::{Sandbox, validate};

const MARKETPLACE: &[u8] = include_bytes!("../../../examples/marketplace/marketplace.wasm");

type Rows = Vec<(Access, Option<Blob>)>;

fn main() {
    let row = |key: &str, value: Option<&str>| (Access::write(key), value.map(Blob::from));
    let prefix = |player| (Access::write(format!("{{{player}}}/")).as_prefix(), None);
    let rows = vec![
        row("{1234567}/coins", Some("100000")),
        row("{1234567}/i/1234567-0", Some("sword")),
        row("{7654321}/coins", Some("100000")),
        row("{7654321}/i/1234567-0", None),
    ];
    let and = |extra| [rows.clone(), vec![extra]].concat();
    let marketplace = |name, call: &str, rows: &Rows| report(name, MARKETPLACE, call, rows);
    marketplace("trade", "trade 1234567 7654321 1234567-0 25", &rows);
    marketplace("transfer", "transfer 1234567 7654321 25", &rows);
    let drop = row("{drop:gold}", Some("999000000 1000000 5 5000000"));
    marketplace("claim", "claim 7654321 gold 1234567-0", &and(drop));
    let listing = row("{listing:7}", Some("1234567 1234567-0 25 sword"));
    marketplace("buy", "buy 7654321 7 25", &and(listing));
    marketplace("seed nobody, in a new instance", "seed 1 0 0", &Vec::new());
    for (name, players, filler) in [("seed 2,000 players", 2000, 0), ("seed 5 MB", 100, 50_000)] {
        let players = (0..players).map(|player| player * 7919 % 10_007);
        let names: String = players.clone().map(|player| format!(" {player}")).collect();
        marketplace(name, &format!("seed 9 4 {filler}{names}"), &players.map(prefix).collect());
    }

    let many_prefixes: Rows = (0..4096).map(prefix).collect();
    let new_key = "(call $format (i32.const 0) (i32.const 4) (i32.const 1)
        (call $print (i64.sub (i64.const 99999) (local.tee $n (i64.add (local.get $n) (i64.const 1)))))
        (i32.const 0) (i32.const 0))";
    for (name, work) in [
        ("an empty loop", ""),
        ("a loop of empty loops", &"(loop)".repeat(10_000)),
        ("a loop of idle copies", &"(local.set $n (local.get $n)) (block) nop".repeat(10_000)),
        ("a loop of calls", "(call $nothing)"),
        (
            "a loop of divisions",
            "(local.set $n (i64.div_u (i64.const -1) (i64.or (local.get $n) (i64.const 3))))",
        ),
        ("a loop of 16 MB fills", "(memory.fill (i32.const 0) (i32.const 1) (i32.const 16777216))"),
        ("a loop of reads under 4,096 prefixes", "(drop (call $get (i32.const 1)))"),
        ("a loop of new rows in falling order", &format!("(call $put {new_key} (i32.const 1))")),
    ] {
        report(name, &hostile(&format!("(loop {work} (br 0))")), "f {999}/", &many_prefixes);
    }

    let gets = "local.get 0 ".repeat(1000);
    let blocks = "block ".repeat(1000);
    for (name, body) in [
        (
            "blocks under a full stack",
            format!("{gets} {} unreachable", "block end ".repeat(330_000)),
        ),
        (
            "sets under a full stack",
            format!("{gets} {} unreachable", "i64.const 0 local.set 1 ".repeat(250_000)),
        ),
        ("short runs", "local.get 0 br_if 0 call $nothing ".repeat(170_000)),
        ("empty loops", "loop end ".repeat(340_000)),
        (
            "wide branches",
            format!(
                "{blocks} {} {}",
                format!("block local.get 0 br_table {} end ", "99 ".repeat(110_000)).repeat(9),
                "end ".repeat(1000)
            ),
        ),
    ] {
        let code = hostile(&body);
        let time = best(|| assert!(validate(&code).is_ok()));
        println!("{:>12.2?}  load 1 MB: {name}", time);
    }
    println!("{:>12.2?}  load the marketplace", best(|| assert!(validate(MARKETPLACE).is_ok())));
}

fn hostile(body: &str) -> Vec<u8> {
    let text = format!(
        r#"(module
        (import "lockstep" "get" (func $get (param i32) (result i32)))
        (import "lockstep" "put" (func $put (param i32 i32)))
        (import "lockstep" "print_number" (func $print (param i64) (result i32)))
        (import "lockstep" "format" (func $format (param i32 i32 i32 i32 i32 i32) (result i32)))
        (memory (export "memory") 256) (data (i32.const 0) "%\00%\00") (func $nothing)
        (func (export "f") (param i32) (local $n i64) {body}))"#
    );
    wat::parse_str(text).expect("valid text")
}

/// Times a call together with the filling and emptying of its workspace.
fn report(name: &str, code: &[u8], call: &str, rows: &Rows) {
    let module = Module::standalone("m", code);
    let words: Vec<Blob> = call.split(' ').map(Blob::from).collect();
    let mut rows = rows.clone();
    rows.sort();
    let mut sandboxes = [Sandbox::new(), Sandbox::new().with_compiler(1 << 30, |it| _ = it.run())];
    sandboxes[1].compile(&module);
    let (mut workspace, mut ending) = (Workspace::default(), None);
    let mut call = |sandbox: &mut Sandbox| {
        workspace.reset(Default::default());
        for (access, value) in &rows {
            if access.prefix {
                workspace.declare_prefix(access, []);
            } else {
                workspace.declare_key(access, value.clone());
            }
        }
        ending = sandbox.call(&module, &words[0], &words[1..], &mut workspace).err();
        std::hint::black_box(workspace.changes().count());
    };
    let [interpreted, compiled] = sandboxes.each_mut().map(|sandbox| best(|| call(sandbox)));
    let ending = match ending {
        None => "committed",
        Some(Halt::Abort(abort)) => abort.code.into(),
        Some(Halt::Undeclared(_)) => "undeclared",
    };
    let fuel = sandboxes[0].fuel_used();
    println!("{interpreted:>12.2?}{compiled:>12.2?}  {name}: {ending}, {fuel} fuel");
}

/// The mean time of the fastest of several batches, which other work on the machine disturbs least.
fn best(mut work: impl FnMut()) -> Duration {
    let mut batch = |count: u32| {
        let start = Instant::now();
        (0..count).for_each(|_| work());
        start.elapsed() / count
    };
    batch(1);
    let count = (Duration::from_millis(10).div_duration_f64(batch(1)) as u32).max(1);
    (0..if count > 1 { 40 } else { 3 }).map(|_| batch(count)).min().expect("several batches")
}
