//! What several targets share.

pub mod damage;

use lockstep_model::{Blob, Halt, Runtime, Workspace, catalog::Module, txn::Access};
use lockstep_procedure::Sandbox;

pub fn module(code: &[u8]) -> Module {
    Module::standalone("m", code)
}

/// Declares `accesses`, over a database in which nearly every key holds something.
pub fn workspace(accesses: &[Access]) -> Workspace {
    let values = [None, Some("100"), Some("9223372036854775807"), Some("sword"), Some("")];
    let mut workspace = Workspace::default();
    for access in accesses {
        let value = values[access.key.len() % values.len()].map(Blob::from);
        match access.prefix {
            true => {
                workspace.declare_prefix(access, value.map(|value| (access.key.clone(), value)))
            }
            false => _ = workspace.declare_key(access, value),
        }
    }
    workspace
}

/// If `code` can be deployed, its procedures must do the same, for the same fuel, in a sandbox that
/// has run them before as in a fresh one. Otherwise replicas would drift apart.
pub fn check_module(code: &[u8]) {
    let Ok(mut procedures) = lockstep_procedure::validate(code) else { return };
    procedures.truncate(3);
    let (module, mut used) = (module(code), Sandbox::new());
    let first: Vec<_> = procedures.iter().map(|name| run(&mut used, &module, name)).collect();
    let mut other = Sandbox::new();
    for (name, expected) in procedures.iter().zip(first).rev() {
        assert_eq!(run(&mut other, &module, name), expected, "{name}, in another order");
        assert_eq!(run(&mut used, &module, name), expected, "{name}, again");
    }
}

type Effect = (Result<Blob, Halt>, Vec<(Blob, Option<Blob>)>, u64);

fn run(sandbox: &mut Sandbox, module: &Module, procedure: &str) -> Effect {
    let args = ["{a}/coins", "{a}/", "7", "a"].map(Blob::from);
    let mut accesses = vec![Access::write("{a}/").as_prefix(), Access::write("{a}/coins")];
    Access::normalize(&mut accesses);
    let mut workspace = workspace(&accesses);
    let result = sandbox.call(module, &procedure.into(), &args, &mut workspace);
    (result, workspace.take_changes(), sandbox.fuel_used())
}
