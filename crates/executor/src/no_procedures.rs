//! The runtime for tests in which no procedure may run.

use lockstep_model::{Blob, Halt, Runtime, Workspace, catalog::Module};

pub struct NoProcedures;

impl Runtime for NoProcedures {
    fn call(&mut self, _: &Module, _: &Blob, _: &[Blob], _: &mut Workspace) -> Result<Blob, Halt> {
        panic!("no procedure may run")
    }
}
