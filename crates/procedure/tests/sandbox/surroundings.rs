//! The time and the random numbers that a procedure gets.

use std::collections::BTreeSet;

use lockstep_model::{
    AbortCode, Env, Epoch, HashKey, LogTime, Position, Runtime, Seed, Surroundings, Workspace,
    txn::{Draft, Op, Request},
};

use crate::world::{World, assemble};

fn run(world: &mut World, env: Env, request: Option<Request>) -> i64 {
    let mut workspace = Workspace::default();
    workspace.surroundings = Surroundings::new(env, request);
    let result = world.sandbox.call(&world.module, &"f".into(), &[], &mut workspace);
    result.unwrap().to_number().unwrap()
}

fn printing(number: &str) -> World {
    World::new(&assemble(&format!(
        r#"(import "lockstep" "now" (func $now (result i64)))
        (import "lockstep" "random" (func $random (result i64)))
        (import "lockstep" "random_below" (func $random_below (param i64) (result i64)))
        (func (export "f") (param i32) (result i32) (call $print_number {number}))"#
    )))
}

fn env(secret: &[u8], epoch: u64) -> Env {
    let position = Position { epoch: Epoch(epoch), index: 0 };
    Env {
        position,
        wall_ms: 1_800_000_000_000 + epoch,
        clocks_disagree: false,
        seed: Seed::Secret {
            key: HashKey::derive(secret),
            salt: 0,
            receipts_since: LogTime::default(),
        },
    }
}

fn request(id: &str, argument: &str) -> Option<Request> {
    let (module, procedure, args) = ("m".into(), "f".into(), vec![argument.into()]);
    let op = Op::Call { module, procedure, args, discover: false };
    Draft { id: Some(id.into()), accesses: Vec::new(), op }.seal(0).unwrap().read_write_set.request
}

#[test]
fn the_time_is_the_epochs() {
    assert_eq!(run(&mut printing("(call $now)"), env(b"", 7), None), 1_800_000_000_007);
}

#[test]
fn a_roll_depends_on_the_secret_and_the_request_and_not_on_where_that_runs() {
    let world = &mut printing("(call $random)");
    let (first, asked) = (env(b"secret", 1), request("a", "x"));
    let roll = run(world, first, asked);
    assert_eq!(run(world, env(b"secret", 2), asked), roll);
    let recorded = Env { seed: Seed::Known(first.seed_of(asked)), ..Env::default() };
    assert_eq!(run(world, recorded, None), roll);

    let others = BTreeSet::from([
        roll,
        run(world, env(b"another", 1), asked),
        run(world, first, request("b", "x")),
        run(world, first, request("a", "y")),
        run(world, first, None),
        run(world, env(b"secret", 2), None),
        run(&mut printing("(drop (call $random)) (call $random)"), first, asked),
    ]);
    assert_eq!(others.len(), 7);
}

#[test]
fn a_winning_id_rolls_anew_once_its_receipt_may_have_been_dropped() {
    let (world, asked) = (&mut printing("(call $random)"), request("lucky", "x"));
    let [first, later] = [0, 1000].map(|millis| {
        let seed =
            Seed::Secret { key: HashKey::derive(b""), salt: 0, receipts_since: LogTime { millis } };
        run(world, Env { seed, ..Env::default() }, asked)
    });
    assert_ne!(first, later);
}

/// A plain remainder of 64 bits would fall in the first two thirds of this bound three times in four.
#[test]
fn a_bound_that_does_not_divide_the_rolls_gives_no_bias() {
    const BOUND: i64 = 3 << 61;
    let world = &mut printing(&format!("(call $random_below (i64.const {BOUND}))"));
    let mut thirds = [0; 3];
    for epoch in 0..9000 {
        thirds[(run(world, env(b"secret", epoch), None) / (BOUND / 3)) as usize] += 1;
    }
    assert!(thirds.iter().all(|count| (2800..3200).contains(count)), "{thirds:?}");
}

#[test]
fn a_bound_must_be_positive() {
    let below = |bound: i64| printing(&format!("(call $random_below (i64.const {bound}))"));
    assert_eq!(below(1).commits("f", ""), "0");
    for bound in [0, -1, i64::MIN] {
        assert_eq!(
            below(bound).aborts("f", "", AbortCode::Trap),
            format!("`m.f` trapped: it asked for a random number below {bound}")
        );
    }
}
