//! Runs a module on the `wasmi` interpreter, which takes every module and is ready at once.

use wasmi::{
    Caller, CompilationMode, Config, Engine, Error, Linker, Memory, ResourceLimiter, Store,
    TrapCode, TypedFunc,
    errors::{ErrorKind, InstantiationError, LimiterError, MemoryError, TableError},
};

use super::{Entries, Trap};
use crate::{
    abi::{self, Host},
    call::{Result, Stop},
    limits, meter,
};

/// Room for the frames that metering adds, so that the module's own limit always comes first.
const MAX_FRAMES: usize = limits::CALL_DEPTH + 8;

/// The most stack that a module can use, given the locals and operands of its largest function.
pub const fn stack_bytes(frame_values: usize) -> usize {
    MAX_FRAMES * (frame_values + 16) * size_of::<u64>()
}

pub struct Module {
    module: wasmi::Module,
    linker: Linker<Data>,
}

pub struct Instance {
    store: Store<Data>,
    exports: wasmi::Instance,
    entries: Entries<TypedFunc<u32, u64>>,
}

type Data = (Host, Option<Memory>);

impl Module {
    pub fn new(metered: &[u8]) -> std::result::Result<Module, Error> {
        let mut config = Config::default();
        config
            // No allowance would cover translating a function in the middle of a call.
            .compilation_mode(CompilationMode::Eager)
            .set_max_recursion_depth(MAX_FRAMES)
            .set_max_stack_height(2 * stack_bytes(2 * limits::FRAME as usize))
            .set_max_cached_stacks(1);
        // An engine never frees code, so each module has its own.
        let engine = Engine::new(&config);
        let module = wasmi::Module::new(&engine, metered).inspect_err(assert_has_memory)?;
        let mut linker = Linker::new(&engine);
        abi::define!(linker, Caller<Data>, Error::from(TrapCode::UnreachableCodeReached));
        Ok(Module { module, linker })
    }

    /// An instance whose start function has yet to run.
    pub fn instantiate(&self) -> Result<Instance> {
        let mut store = Store::new(self.linker.engine(), Data::default());
        store.limiter(|(host, _)| host);
        let exports = self.linker.instantiate_and_start(&mut store, &self.module);
        let host = &mut store.data_mut().0;
        let exports = exports.map_err(|error| {
            host.growth.assert_has_memory();
            assert_has_memory(&error);
            host.stop.take().unwrap_or_else(|| match error.kind() {
                // The interpreter's words for this differ from one process to the next.
                ErrorKind::Instantiation(InstantiationError::ElementSegmentDoesNotFit {
                    ..
                }) => Stop::trap("out of bounds table access"),
                // The API refuses to deploy such a module, so no outcome has these words.
                _ => Stop::trap(error),
            })
        })?;
        store.data_mut().1 = exports.get_memory(&store, meter::MEMORY);
        Ok(Instance { store, exports, entries: Entries(Vec::new()) })
    }
}

impl super::Instance for Instance {
    fn host(&mut self) -> &mut Host {
        &mut self.store.data_mut().0
    }

    fn enter(&mut self, entry: usize, arguments: u32) -> std::result::Result<u64, Trap> {
        let Instance { store, exports, entries } = self;
        let entry = entries.get(entry, |name| exports.get_typed_func(&*store, name).ok());
        entry.call(&mut *store, arguments).map_err(|error| classify(&store.data().0, &error))
    }

    fn global(&mut self, name: &str) -> u32 {
        let global = self.exports.get_global(&self.store, name);
        global.and_then(|it| it.get(&self.store).i32()).expect("the module is metered") as u32
    }
}

fn classify(host: &Host, error: &Error) -> Trap {
    host.growth.assert_has_memory();
    assert_has_memory(error);
    match error.as_trap_code() {
        _ if host.stop.is_some() => Trap::Host,
        Some(TrapCode::UnreachableCodeReached) => Trap::Unreachable,
        Some(TrapCode::MemoryOutOfBounds) => Trap::Memory,
        Some(TrapCode::TableOutOfBounds) => Trap::Table,
        Some(TrapCode::IndirectCallToNull) => Trap::NullFunction,
        Some(TrapCode::BadSignature) => Trap::Signature,
        Some(TrapCode::IntegerDivisionByZero) => Trap::DivisionByZero,
        Some(TrapCode::IntegerOverflow) => Trap::Overflow,
        Some(TrapCode::BadConversionToInteger) => Trap::Conversion,
        _ => panic!("the interpreter has failed: {error}"),
    }
}

fn assert_has_memory(error: &Error) {
    let is_exhausted = match error.kind() {
        ErrorKind::TrapCode(code) => *code == TrapCode::OutOfSystemMemory,
        // `wasmi` does not export this error's type.
        ErrorKind::Translation(error) => error.to_string().contains("out of system memory"),
        _ => false,
    };
    assert!(!is_exhausted, "this machine is out of memory: {error}");
}

type Verdict<T> = std::result::Result<T, LimiterError>;
const DENIED: LimiterError = LimiterError::ResourceLimiterDeniedAllocation;

impl ResourceLimiter for Host {
    fn memory_growing(&mut self, from: usize, to: usize, max: Option<usize>) -> Verdict<bool> {
        self.may_grow_memory(from, to, max).ok_or(DENIED)
    }

    fn table_growing(&mut self, from: usize, to: usize, max: Option<usize>) -> Verdict<bool> {
        self.may_grow_table(from, to, max).ok_or(DENIED)
    }

    fn memory_grow_failed(&mut self, _: &MemoryError) -> Verdict<()> {
        self.growth.note_failure();
        Err(DENIED)
    }

    fn table_grow_failed(&mut self, _: &TableError) -> Verdict<()> {
        self.growth.note_failure();
        Err(DENIED)
    }

    fn instances(&self) -> usize {
        1
    }

    fn tables(&self) -> usize {
        1
    }

    fn memories(&self) -> usize {
        1
    }
}
