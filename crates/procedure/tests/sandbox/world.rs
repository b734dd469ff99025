//! One map of rows and one module, with calls written as a line of text. Each call runs on both engines.

use std::collections::BTreeMap;

use lockstep_model::{
    AbortCode, Blob, Halt, Runtime, Workspace,
    catalog::Module,
    txn::{Access, AccessKind},
};
use lockstep_procedure::Sandbox;

pub const MARKETPLACE: &[u8] = include_bytes!("../../../../examples/marketplace/marketplace.wasm");

/// A module with these fields, which can call the host's functions by name.
pub fn assemble(fields: &str) -> Vec<u8> {
    let imports = [
        ("get", "i32", "i32"),
        ("put", "i32 i32", ""),
        ("get_number", "i32 i64", "i64"),
        ("add", "i32 i64", "i64"),
        ("deposit", "i32 i64", ""),
        ("scan", "i32", "i32"),
        ("reject", "i32", ""),
        ("overflow", "", ""),
        ("length", "i32", "i32"),
        ("equal", "i32 i32", "i32"),
        ("is_name", "i32", "i32"),
        ("find", "i32 i32 i32", "i32"),
        ("slice", "i32 i32 i32", "i32"),
        ("parse_number", "i32", "i64"),
        ("print_number", "i64", "i32"),
        ("format", "i32 i32 i32 i32 i32 i32", "i32"),
        ("buffer_new", "", "i32"),
        ("buffer_append", "i32 i32", ""),
        ("buffer_take", "i32", "i32"),
        ("memory_read", "i32 i32", "i32"),
        ("memory_write", "i32 i32", ""),
    ]
    .map(|(name, parameters, result)| {
        format!(
            r#"(import "lockstep" "{name}" (func ${name} (param {parameters}) (result {result})))"#
        )
    });
    wat::parse_str(format!("(module {} {fields})", imports.concat())).unwrap()
}

/// A module with one page of memory and one procedure, `f`, whose body gives a handle.
pub fn procedure(fields: &str, body: &str) -> World {
    let f = format!(r#"(func (export "f") (param $count i32) (result i32) (local $i i32) {body})"#);
    World::new(&assemble(&format!(r#"(memory (export "memory") 1) {fields} {f}"#)))
}

/// A result, the changes, and the accesses that were noted.
type Effect = (Result<Blob, Halt>, Vec<(Blob, Option<Blob>)>, Vec<Access>);

pub struct World {
    pub sandbox: Sandbox,
    compiling: Sandbox,
    pub module: Module,
    pub rows: BTreeMap<Blob, Blob>,
}

impl World {
    pub fn new(code: &[u8]) -> World {
        let module = Module::standalone("m", code);
        let mut compiling = Sandbox::new().with_compiler(256 << 20, |it| _ = it.run());
        compiling.compile(&module);
        World { sandbox: Sandbox::new(), compiling, module, rows: BTreeMap::new() }
    }

    pub fn is_compiled(&self) -> bool {
        self.compiling.compiled_modules() == 1
    }

    /// Runs `call`, a procedure and its arguments with spaces between, and commits it if it ends
    /// well. `keys` are written, unless they start with `?`, and prefixes if they end with `*`.
    pub fn run(&mut self, call: &str, keys: &str) -> Result<String, Halt> {
        let (result, changes, _) = self.call(call, keys, Workspace::default);
        let result = result?;
        for (key, value) in changes {
            match value {
                Some(value) => self.rows.insert(key, value),
                None => self.rows.remove(&key),
            };
        }
        Ok(String::from_utf8_lossy(&result).into())
    }

    /// What one reconnaissance run touches, given the rows of `keys`.
    pub fn recon_query(&mut self, call: &str, keys: &str) -> Vec<Access> {
        self.call(call, keys, Workspace::recon).2
    }

    #[track_caller]
    pub fn commits(&mut self, call: &str, keys: &str) -> String {
        self.run(call, keys).expect("the call commits")
    }

    /// Expects an abort with this code, and returns its message.
    #[track_caller]
    pub fn aborts(&mut self, call: &str, keys: &str, code: AbortCode) -> String {
        match self.run(call, keys) {
            Err(Halt::Abort(abort)) if abort.code == code => abort.message,
            other => panic!("expected {code:?}, got {other:?}"),
        }
    }

    #[track_caller]
    pub fn rejects(&mut self, call: &str, keys: &str, message: &str) {
        assert_eq!(self.aborts(call, keys, AbortCode::Rejected), message, "{call}");
    }

    /// Every row, as `key=value` with commas between.
    pub fn state(&self) -> String {
        let rows: Vec<_> = self.rows.iter().map(|(key, value)| format!("{key}={value}")).collect();
        rows.join(", ")
    }

    fn call(&mut self, call: &str, keys: &str, new_workspace: fn() -> Workspace) -> Effect {
        let words: Vec<Blob> = call.split(' ').map(Blob::from).collect();
        let [interpreted, compiled] = [false, true].map(|compiles| {
            let mut workspace = new_workspace();
            self.declare(&mut workspace, &accesses(keys));
            let sandbox = if compiles { &mut self.compiling } else { &mut self.sandbox };
            let result = sandbox.call(&self.module, &words[0], &words[1..], &mut workspace);
            let changes = workspace.take_changes_to(&self.rows);
            ((result, changes, workspace.take_touched()), sandbox.fuel_used())
        });
        assert_eq!(interpreted, compiled, "the engines differ on `{call:.100}`");
        interpreted.0
    }

    fn declare(&self, workspace: &mut Workspace, accesses: &[Access]) {
        for access in accesses {
            if access.prefix {
                let rows = self.rows.range(access.key.clone()..);
                let rows = rows.take_while(|(key, _)| access.covers(key));
                workspace.declare_prefix(access, rows.map(|(k, v)| (k.clone(), v.clone())));
            } else {
                workspace.declare_key(access, self.rows.get(&access.key).cloned());
            }
        }
    }
}

pub fn accesses(keys: &str) -> Vec<Access> {
    let access = |word: &str| Access {
        key: word.trim_start_matches(['?', '+']).trim_end_matches('*').into(),
        prefix: word.ends_with('*'),
        kind: match word.as_bytes()[0] {
            b'?' => AccessKind::Read,
            b'+' => AccessKind::Deposit,
            _ => AccessKind::Write,
        },
    };
    let mut accesses = keys.split_whitespace().map(access).collect();
    Access::normalize(&mut accesses);
    accesses
}
