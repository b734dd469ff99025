//! Replicas keep a request's outcome for minutes, so only a request without a record may have a
//! large one.

use lockstep_model::{
    AbortCode, Blob, ExecResult, Halt, Outcome, Position, Runtime, Workspace,
    catalog::{Catalog, Module},
    codec, evaluate,
    limits::{MESSAGE_BYTES, RECORDED_BYTES},
    txn::{Access, Draft, IdempotencyRecord, Op},
};

const KEY: &str = "k";

/// Returns the key's value, and deletes it if it may.
struct Take;

impl Runtime for Take {
    fn call(
        &mut self,
        _: &Module,
        procedure: &Blob,
        _: &[Blob],
        workspace: &mut Workspace,
    ) -> Result<Blob, Halt> {
        let value = workspace.get(KEY.as_bytes())?.cloned().unwrap();
        if **procedure == *b"take" {
            workspace.set(KEY.as_bytes(), None)?;
        }
        Ok(value)
    }
}

fn call(procedure: &str, discover: bool) -> Op {
    Op::Call { module: "m".into(), procedure: procedure.into(), args: Vec::new(), discover }
}

/// The outcome, the record, and how many rows changed.
fn run(
    id: Option<&str>,
    access: Access,
    op: Op,
    bytes: usize,
) -> (Outcome, Option<IdempotencyRecord>, usize) {
    let (mut catalog, deployed) = (Catalog::default(), Position::default());
    let deploy = Op::Deploy { name: "m".into(), version: 1, code: Default::default() };
    catalog.change(&deploy, deployed, &mut Default::default());
    let mut workspace = Workspace::default();
    workspace.declare_key(&access, Some(vec![0; bytes].into()));
    let txn = Draft { id: id.map(Into::into), accesses: vec![access], op }.seal(1).unwrap();
    let position = Position { index: 1, ..deployed };
    let (exec_result, record) = evaluate(
        &txn,
        lockstep_model::Env::at(position),
        false,
        None,
        &mut workspace,
        &catalog,
        &mut Take,
    );
    let ExecResult::Decided(_, outcome) = exec_result else { panic!("{exec_result:?}") };
    (outcome, record, workspace.take_changes().len())
}

#[test]
fn a_result_too_large_for_its_record_aborts_changes_nothing_and_is_recorded_as_that() {
    for (id, access, op, max) in [
        (Some("id"), Access::read(KEY), Op::Read, RECORDED_BYTES - KEY.len()),
        (Some("id"), Access::read(KEY), call("peek", false), RECORDED_BYTES),
        (None, Access::read(KEY), call("peek", true), RECORDED_BYTES),
        (None, Access::write(KEY), call("take", false), RECORDED_BYTES),
    ] {
        let (outcome, _, changed) = run(id, access.clone(), op.clone(), max);
        assert!(outcome.is_ok() && changed == usize::from(access.is_write()), "{op:?}");

        let (outcome, record, changed) = run(id, access, op, max + 1);
        assert_eq!(record.unwrap().outcome, codec::encode_blob(&outcome));
        let abort = outcome.unwrap_err();
        assert_eq!((abort.code, changed), (AbortCode::TooLarge, 0));
        assert!(abort.message.contains("without an id") && abort.message.len() < MESSAGE_BYTES);
    }
}

#[test]
fn a_read_or_a_declared_read_only_call_has_no_record_and_may_return_more() {
    for op in [Op::Read, call("peek", false)] {
        let (outcome, record, _) = run(None, Access::read(KEY), op, 4 * RECORDED_BYTES);
        assert!(outcome.is_ok() && record.is_none());
    }
}
