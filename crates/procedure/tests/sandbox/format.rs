//! An outcome is recorded and hashed, message and all. So what a transaction comes to, in which words
//! and for how much fuel, is as much a format as the log is. Two builds that differed in it, and not in
//! their version, would accept each other and then disagree.
//!
//! `outcomes.txt` lists a case of every abort, under the version that gives those outcomes.

use std::{env, fmt::Write, fs};

use lockstep_model::{
    Blob, Env, Epoch, ExecResult, Position, Workspace,
    catalog::{Catalog, Revision},
    codec::FORMAT_VERSION,
    evaluate,
    txn::{Check, Condition, Draft, Mutation, Op},
};
use lockstep_procedure::Sandbox;

use crate::world::{accesses, assemble};

const PINNED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sandbox/outcomes.txt");

/// The bodies of procedures. Handles 1 to 4 are the [`ARGUMENTS`], and `#` stands for `i32.const`.
const BODIES: [(&str, &str); 31] = [
    ("commit", "(drop (call $add (#1) (i64.const 1))) (call $slice (#2) (#0) (#2))"),
    ("unreachable", "unreachable"),
    ("load", "(i32.load (#-1))"),
    ("table", "(call_indirect (result i32) (#9))"),
    ("null", "(call_indirect (result i32) (#1))"),
    ("signature", "(call_indirect (result i32) (#0))"),
    ("divide", "(i32.div_u (#1) (i32.sub (local.get 0) (#4)))"),
    ("wrap", "(i32.div_s (#0x80000000) (i32.sub (local.get 0) (#5)))"),
    ("convert", "(i32.trunc_f32_s (f32.const nan))"),
    ("recurse", "(call $deep) (#0)"),
    ("spin", "(drop (call $get (#1))) (loop (br 0)) (#0)"),
    ("grow", "(memory.grow (#300))"),
    ("hoard", "(loop (drop (call $memory_read (#0) (#65536))) (br 0)) (#0)"),
    ("reject", "(call $reject (#4)) (#0)"),
    ("overflow", "(call $overflow) (#0)"),
    ("absent", "(call $length (#0))"),
    ("handle", "(call $length (#9))"),
    ("buffer", "(call $buffer_take (#9))"),
    ("address", "(call $memory_read (#-1) (#1))"),
    ("parse", "(drop (call $parse_number (#4))) (#0)"),
    ("not_a_number", "(drop (call $add (#2) (i64.const 1))) (#0)"),
    ("sum", "(drop (call $add (#1) (i64.const 0x7fffffffffffffff))) (#0)"),
    ("get", "(call $get (#3))"),
    ("put", "(call $put (#3) (#1)) (#0)"),
    ("deposit", "(call $deposit (#3) (i64.const 1)) (#0)"),
    ("scan", "(call $scan (#3))"),
    ("long_key", "(call $get (call $memory_read (#0) (#2000)))"),
    ("long_value", "(call $put (#1) (call $memory_read (#0) (#300000))) (#0)"),
    ("writes", "(loop (call $put (#1) (call $memory_read (#0) (#200000))) (br 0)) (#0)"),
    ("record", "(call $memory_read (#0) (#100000))"),
    ("result", "(call $memory_read (#0) (#4200000))"),
];
const ARGUMENTS: [&[u8]; 4] = [b"number", b"text", b"{other}/", b"\"\n\xc3\xa9\xff"];

#[derive(Default)]
struct Transcript {
    catalog: Catalog,
    epoch: u64,
    text: String,
}

impl Transcript {
    fn of(text: String) -> Transcript {
        let mut transcript = Transcript { text, ..Transcript::default() };
        transcript.procedures();
        transcript.updates();
        transcript.changes_to_the_catalog();
        transcript
    }

    fn run(&mut self, name: &str, op: Op) {
        self.epoch += 1;
        let position = Position { epoch: Epoch(self.epoch), index: 0 };
        let (mut sandbox, mut workspace) = (Sandbox::new(), Workspace::default());
        let result = if op.changes_catalog() {
            self.catalog.change(&op, position, &mut Default::default())
        } else {
            let txn = Draft { id: None, accesses: accesses("number text"), op }.seal(1).unwrap();
            for access in &txn.read_write_set.accesses {
                let rows = [("number", "7"), ("text", "seven")];
                let row = rows.iter().find(|(key, _)| *access.key == *key.as_bytes());
                workspace.declare_key(access, row.map(|&(_, value)| value.into()));
            }
            evaluate(
                &txn,
                Env::at(position),
                false,
                None,
                &mut workspace,
                &self.catalog,
                &mut sandbox,
            )
            .0
        };
        let ExecResult::Decided(_, outcome) = result else { panic!("{name}: {result:?}") };
        let outcome = outcome.map_or_else(
            |abort| format!("{}: {}", <&str>::from(abort.code), abort.message.replace('\n', "\\n")),
            |_| "committed".into(),
        );
        writeln!(self.text, "{name}, {} fuel: {outcome}", sandbox.fuel_used()).unwrap();
    }

    fn call(&mut self, module: &str, name: &str) {
        let args = ARGUMENTS.map(Blob::from).into();
        let op = Op::Call { module: module.into(), procedure: name.into(), args, discover: false };
        self.run(name, op);
    }

    fn deploy(&mut self, name: &str, version: u32, code: &[u8]) {
        self.run("deploy", Op::Deploy { name: name.into(), version, code: code.to_vec().into() });
    }

    fn revise(&mut self, name: &str, version: u32, revision: Revision) {
        self.run("revise", Op::Revise { name: name.into(), version, revision });
    }

    fn procedures(&mut self) {
        let functions = BODIES.map(|(name, body)| {
            let body = body.replace('#', "i32.const ");
            format!(r#"(func (export "{name}") (param i32) (result i32) {body})"#)
        });
        let fields = r#"(memory (export "memory") 65) (table 2 funcref) (elem (i32.const 0) $deep)
            (func $deep (call $deep))"#;
        self.deploy("m", 1, &assemble(&(fields.to_owned() + &functions.concat())));
        BODIES.iter().for_each(|(name, _)| self.call("m", name));
        self.call("m", "unknown");
        self.call("undeployed", "commit");
        self.revise("m", 2, Revision::Disable("commit".into()));
        self.call("m", "commit");
    }

    fn updates(&mut self) {
        for (key, condition) in [
            ("absent", Condition::Exists),
            ("text", Condition::Absent),
            ("text", Condition::Equals(ARGUMENTS[3].into())),
            ("number", Condition::AtLeast(8)),
            ("number", Condition::AtMost(6)),
        ] {
            let checks = vec![Check { key: key.into(), condition }];
            let mutations = vec![Mutation::Delete("text".into())];
            self.run("update", Op::Update { checks, mutations });
        }
    }

    fn changes_to_the_catalog(&mut self) {
        self.revise("n", 1, Revision::RollBack { to: None });
        self.deploy("n", 2, b"early");
        self.deploy("n", 1, b"first");
        self.call("n", "invalid");
        self.revise("n", 2, Revision::RollBack { to: None });
        self.revise("n", 2, Revision::RollBack { to: Some(9) });
        (2..=5).for_each(|version| self.deploy("n", version, &[version as u8]));
        self.revise("n", 6, Revision::RollBack { to: Some(1) });
    }
}

/// The interpreter decides which modules are valid, beyond any list of cases.
fn interpreter_versions() -> String {
    let packages = include_str!("../../../../Cargo.lock").split("[[package]]\n");
    let packages = packages.filter(|it| it.starts_with("name = \"wasmi"));
    let parser = include_str!("../../../../Cargo.toml").lines();
    let parser = parser.filter(|it| it.starts_with("wasmparser"));
    let packages = packages.map(|it| Vec::from_iter(it.lines().take(2)).join(", "));
    packages.chain(parser.map(String::from)).map(|line| line + "\n").collect()
}

/// With `UPDATE_OUTCOMES=1` this writes the file again, but only for a new version.
#[test]
fn a_change_to_any_outcome_or_to_the_interpreter_comes_with_a_new_version() {
    let heading = format!("format version {FORMAT_VERSION}\n");
    let text = format!("{heading}{}\n", interpreter_versions());
    let transcript = Transcript::of(text);

    let pinned = fs::read_to_string(PINNED).unwrap();
    if env::var_os("UPDATE_OUTCOMES").is_some() && !pinned.starts_with(&heading) {
        return fs::write(PINNED, transcript.text).unwrap();
    }
    let advice = "raise FORMAT_VERSION, and run this test with UPDATE_OUTCOMES=1";
    for (now, pinned) in transcript.text.lines().zip(pinned.lines()) {
        assert_eq!(now, pinned, "an outcome has changed: {advice}");
    }
    assert_eq!(transcript.text.len(), pinned.len(), "the cases have changed: {advice}");
}
