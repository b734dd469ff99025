//! What a run does about keys and further runs once it has rolled.

use lockstep_model::{
    Allowance, Blob, Env, ExecResult, Halt, LogTime, Position, Runtime, Seed, Workspace,
    catalog::{Catalog, Module},
    discovery::Discovery,
    evaluate,
    txn::{Access, Draft, Op},
};

/// Pays a coin, and stores a roll under `prize`.
struct Loot;

impl Runtime for Loot {
    fn call(
        &mut self,
        _: &Module,
        _: &Blob,
        _: &[Blob],
        rows: &mut Workspace,
    ) -> Result<Blob, Halt> {
        rows.add(b"coins", -1)?;
        let roll = Blob::from(rows.surroundings.roll().to_string());
        rows.set(b"prize", Some(roll.clone())).map(|()| roll)
    }
}

fn run(keys: &[&str], discovery: Discovery, allowance: Allowance, horizon_ms: u64) -> ExecResult {
    let (mut catalog, mut workspace) = (Catalog::default(), Workspace::default());
    let deploy = Op::Deploy { name: "m".into(), version: 1, code: "code".into() };
    catalog.change(&deploy, Position::default(), &mut Default::default());
    let op = Op::Call { module: "m".into(), procedure: "p".into(), args: vec![], discover: false };
    let accesses = keys.iter().map(|&key| Access::write(key)).collect();
    let mut txn = Draft { id: Some("id".into()), accesses, op }.seal(0).unwrap();
    (txn.discovery, txn.read_write_set.allowance) = (discovery, allowance);
    txn.read_write_set.accesses.iter().for_each(|access| _ = workspace.declare_key(access, None));
    let seed = Seed::Secret {
        key: Default::default(),
        salt: 0,
        receipts_since: LogTime { millis: horizon_ms },
    };
    let env = Env { seed, ..Env::at(Position { index: 1, ..Position::default() }) };
    let (result, record) = evaluate(&txn, env, false, None, &mut workspace, &catalog, &mut Loot);
    assert_eq!(workspace.changes().count() > 0, matches!(result, ExecResult::Decided(_, Ok(_))));
    assert_eq!(record.is_some(), matches!(result, ExecResult::Decided(..)));
    result
}

#[test]
fn an_undeclared_key_is_found_only_after_a_roll_in_a_copy_that_cannot_have_been_saved() {
    let aborts = |keys, allowance| match run(keys, Discovery::Declared, allowance, 0) {
        ExecResult::Decided(_, Err(abort)) => Some(abort.is_for_rolled_key()),
        ExecResult::Rolled { why: Some(why), .. } if matches!(&*why, ExecResult::Stale(it) if it.accesses == [Access::write("prize")]) => {
            None
        }
        other => panic!("{other:?}"),
    };
    assert_eq!(aborts(&["coins"], Allowance::MIN), None);
    assert_eq!(aborts(&["coins"], Allowance::FULL), Some(true));
    assert_eq!(aborts(&["prize"], Allowance::MIN), Some(false));
}

#[test]
fn a_run_that_rolls_takes_effect_only_when_told_and_rolls_the_same_though_receipts_have_expired() {
    let run =
        |discovery, horizon_ms| run(&["coins", "prize"], discovery, Allowance::MIN, horizon_ms);
    let horizon = Some(LogTime { millis: 7 });
    let rolled = |horizon, may_take_effect| Discovery::Rolled {
        horizon,
        may_take_effect,
        keys: Box::default(),
    };
    let rehearsal = ExecResult::Rolled { horizon, why: None };
    assert_eq!(run(Discovery::Declared, 7), rehearsal);
    assert_eq!(run(rolled(horizon, false), 9), rehearsal);
    let outcome = run(rolled(None, true), 7);
    assert!(matches!(outcome, ExecResult::Decided(_, Ok(_))));
    assert_eq!(run(rolled(horizon, true), 9), outcome);
    assert_ne!(run(rolled(None, true), 9), outcome);
}

#[test]
fn a_traced_rehearsal_lists_only_what_it_touched_whether_or_not_its_prize_was_declared() {
    for keys in [&["coins", "padding", "prize"][..], &["coins", "padding"]] {
        let discovery = Discovery::Rehearsed(Discovery::Traced(Box::default()).into());
        let result = run(keys, discovery, Allowance::MIN, 0);
        let ExecResult::Rolled { why: Some(why), .. } = result else { panic!("{result:?}") };
        let ExecResult::Stale(mut wanted) = *why else { panic!("{why:?}") };
        Access::normalize(&mut wanted.accesses);
        assert_eq!(wanted.accesses, ["coins", "prize"].map(Access::write));
    }
}
