//! Compiles busy modules to machine code, one at a time and away from the thread that runs calls.
//!
//! A module is compiled once the interpreter has spent about as long on it as compiling may take. So
//! modules that are seldom called cost nothing, and nobody can keep the compiler busy without paying
//! for as much fuel. Whatever goes wrong, the module just stays interpreted.

use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};

use lockstep_model::{Digest, catalog::Module};

use crate::{
    engine::{Instance, native},
    inspect::inspect,
    meter::meter,
};

/// What a compiled module holds besides its code and its memory: an engine, host functions and a table.
const ENGINE_BYTES: usize = 256 << 10;

/// A module as machine code.
pub struct Compiled {
    pub module: native::Module,
    pub shared: native::Instance,
    pub resident_bytes: usize,
}

/// The most that compiling a module takes.
#[derive(Clone, Copy)]
pub struct Estimate {
    pub compiler_bytes: usize,
    /// The shared instance's.
    pub memory_bytes: usize,
}

impl Estimate {
    pub fn bytes(self) -> usize {
        self.compiler_bytes + self.memory_bytes
    }

    /// The compiler's time, which goes by the same things as its memory does.
    pub fn fuel(self) -> u64 {
        2 * self.compiler_bytes as u64
    }
}

/// The work of compiling one module. The sandbox finds the result at a later call.
pub struct Compilation {
    module: Module,
    estimate: Estimate,
    result: Sender<Box<Compiled>>,
}

/// Why a module stays interpreted.
#[derive(Debug, thiserror::Error)]
#[error("module `{name}` cannot be compiled, so it stays interpreted, which is slower: {reason}")]
pub struct NotCompiled {
    name: String,
    reason: String,
}

impl Compilation {
    /// The memory that is set aside for this.
    pub fn reserved_bytes(&self) -> usize {
        self.estimate.bytes()
    }

    /// Takes milliseconds for a usual module, and about a second for one that reserves 200 MB.
    pub fn run(self) -> Result<(), NotCompiled> {
        let compiled = self.compile().map_err(|error| NotCompiled {
            name: self.module.info.name.to_string(),
            reason: format!("{error:#}"),
        })?;
        _ = self.result.send(Box::new(compiled));
        Ok(())
    }

    fn compile(&self) -> wasmtime::Result<Compiled> {
        let code = &self.module.code;
        let outline = inspect(code)?;
        let module = native::Module::compile(&meter(code, &outline))?;
        let mut shared = module.instantiate()?;
        let started = shared.start(outline.start_entry());
        started.map_err(|stop| wasmtime::format_err!("it did not start: {stop:?}"))?;
        let resident_bytes =
            ENGINE_BYTES + 16 * code.len() + module.code_bytes() + self.estimate.memory_bytes;
        Ok(Compiled { module, shared, resident_bytes })
    }
}

pub struct Compiler {
    /// For all machine code, and for the compilation that is under way.
    pub budget_bytes: usize,
    start: Box<dyn FnMut(Compilation) + Send>,
    running: Option<(Digest, Receiver<Box<Compiled>>)>,
}

impl Compiler {
    pub fn new(budget_bytes: usize, start: impl FnMut(Compilation) + Send + 'static) -> Compiler {
        Compiler { budget_bytes, start: Box::new(start), running: None }
    }

    #[inline]
    pub fn is_busy(&self) -> bool {
        self.running.is_some()
    }

    pub fn start(&mut self, module: &Module, estimate: Estimate) {
        assert!(!self.is_busy(), "the budget covers one compilation");
        let (result, receiver) = mpsc::channel();
        self.running = Some((module.info.digest, receiver));
        (self.start)(Compilation { module: module.clone(), estimate, result });
    }

    /// The module whose compilation has ended, with its machine code unless that failed.
    pub fn take_result(&mut self) -> Option<(Digest, Option<Box<Compiled>>)> {
        match self.running.as_ref()?.1.try_recv() {
            Err(TryRecvError::Empty) => None,
            result => Some((self.running.take()?.0, result.ok())),
        }
    }
}
