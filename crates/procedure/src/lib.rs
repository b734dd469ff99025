//! The sandbox that runs users' procedures, which are WebAssembly.
//!
//! A call's outcome must be a pure function of the module, the arguments and the rows, and no
//! module may stall or crash a replica. Two ideas make that cheap:
//!
//! - Byte strings stay on the host, and a procedure holds only handles to them (`abi`). So most
//!   procedures never write their own memory.
//! - That can be proved from the code (`inspect`). Such a procedure reuses one instance, with
//!   nothing to restore. Any other gets a new instance for each call (`program`).
//!
//! A module is interpreted at first, and runs as machine code once it is busy (`compiler`). It counts
//! its own fuel (`meter`), so both engines give the same outcome (`engine`).
//!
//! `docs/procedures.md` describes all this for those who write procedures.

mod abi;
mod call;
mod compiler;
mod engine;
mod growth;
mod inspect;
pub mod limits;
mod meter;
mod program;
mod sandbox;

pub use compiler::{Compilation, NotCompiled};
pub use sandbox::Sandbox;

/// Why some code cannot be deployed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid module: {0}")]
pub struct InvalidModule(String);

/// Checks that `code` can be deployed, and returns the names of its procedures in order.
///
/// This loads the module and runs its start function, which for the largest modules takes tens
/// of milliseconds.
pub fn validate(code: &[u8]) -> Result<Vec<String>, InvalidModule> {
    Ok(program::Program::load(code)?.into_procedure_names())
}
