//! Compiles a module to machine code with Winch, which is `wasmtime`'s single-pass compiler.
//!
//! Its time and memory are linear in the module, so they can be [bounded](compiler_bytes) in advance.
//! An optimising compiler's are not, and it made no procedure quicker (journal/compiled-procedures.md).

use wasmtime::{
    Caller, Config, Engine, Error, InstancePre, Linker, Memory, ResourceLimiter, Result, Store,
    Strategy, Trap as Code, TypedFunc,
};

use super::{Entries, Trap};
use crate::{
    abi::{self, Host},
    inspect::Outline,
    limits, meter,
};

/// Machine code runs on the calling thread's stack. This fits in a Rust thread's default of 2 MiB.
const STACK_BYTES: usize = 1536 << 10;

/// The most memory that compiling a module takes, or `None` if the module must stay interpreted.
pub fn compiler_bytes(outline: &Outline, metered: &[u8]) -> Option<usize> {
    // Beside its values, a frame has saved registers, padding and the arguments of a call.
    let frame_bytes = 8 * (outline.frame_values + limits::PARAMETERS) + 256;
    let fits_stack = (limits::CALL_DEPTH + 8) * frame_bytes <= STACK_BYTES;
    // Add a processor once the tests that compare the engines have passed on it.
    let is_tested = cfg!(target_arch = "x86_64");
    // These get trampolines or code that initialises them, which `wasmtime` makes with its larger compiler.
    let items = outline.function_types.len()
        + outline.types.len()
        + outline.procedures.len()
        + 2 * outline.initialisers;
    // `tests/compiler_memory.rs` holds these against the costliest modules that are known.
    let bytes = (1 << 20) + 96 * metered.len() + 768 * outline.operations + (14 << 10) * items;
    (fits_stack && is_tested).then_some(bytes)
}

pub struct Module(InstancePre<Data>);

pub struct Instance {
    store: Store<Data>,
    exports: wasmtime::Instance,
    entries: Entries<Box<TypedFunc<u32, u64>>>,
}

type Data = (Host, Option<Memory>);

impl Module {
    pub fn compile(metered: &[u8]) -> Result<Module> {
        let mut config = Config::new();
        config
            .strategy(Strategy::Winch)
            .cranelift_nan_canonicalization(true)
            .max_wasm_stack(STACK_BYTES)
            // An image would take a file descriptor, and memory that no budget counts.
            .memory_init_cow(false)
            .wasm_backtrace_max_frames(None)
            .native_unwind_info(false)
            .generate_address_map(false);
        let engine = Engine::new(&config)?;
        let mut linker = Linker::new(&engine);
        abi::define!(linker, Caller<Data>, stopped());
        linker.instantiate_pre(&wasmtime::Module::new(&engine, metered)?).map(Module)
    }

    pub fn code_bytes(&self) -> usize {
        let image = self.0.module().image_range();
        image.end.addr() - image.start.addr()
    }

    /// An instance whose start function has yet to run.
    pub fn instantiate(&self) -> Result<Instance> {
        let mut store = Store::new(self.0.module().engine(), Data::default());
        store.limiter(|(host, _)| host);
        let exports = self.0.instantiate(&mut store)?;
        store.data_mut().1 = exports.get_memory(&mut store, meter::MEMORY);
        Ok(Instance { store, exports, entries: Entries(Vec::new()) })
    }
}

impl super::Instance for Instance {
    #[inline]
    fn host(&mut self) -> &mut Host {
        &mut self.store.data_mut().0
    }

    #[inline]
    fn enter(&mut self, entry: usize, arguments: u32) -> Result<u64, Trap> {
        let Instance { store, exports, entries } = self;
        let find = |name: &str| exports.get_typed_func(&mut *store, name).ok().map(Box::new);
        let returned = entries.get(entry, find).call(&mut *store, arguments);
        returned.map_err(|error| classify(&store.data().0, &error))
    }

    fn global(&mut self, name: &str) -> u32 {
        let global = self.exports.get_global(&mut self.store, name);
        global.and_then(|it| it.get(&mut self.store).i32()).expect("the module is metered") as u32
    }
}

#[cold]
fn classify(host: &Host, error: &Error) -> Trap {
    host.growth.assert_has_memory();
    match error.downcast_ref() {
        _ if host.stop.is_some() => Trap::Host,
        Some(Code::UnreachableCodeReached) => Trap::Unreachable,
        Some(Code::MemoryOutOfBounds) => Trap::Memory,
        Some(Code::TableOutOfBounds) => Trap::Table,
        Some(Code::IndirectCallToNull) => Trap::NullFunction,
        Some(Code::BadSignature) => Trap::Signature,
        Some(Code::IntegerDivisionByZero) => Trap::DivisionByZero,
        Some(Code::IntegerOverflow) => Trap::Overflow,
        Some(Code::BadConversionToInteger) => Trap::Conversion,
        _ => panic!("compiled code has failed: {error}"),
    }
}

#[cold]
fn stopped() -> Error {
    Code::Interrupt.into()
}

impl ResourceLimiter for Host {
    fn memory_growing(&mut self, from: usize, to: usize, max: Option<usize>) -> Result<bool> {
        self.may_grow_memory(from, to, max).ok_or_else(stopped)
    }

    fn table_growing(&mut self, from: usize, to: usize, max: Option<usize>) -> Result<bool> {
        self.may_grow_table(from, to, max).ok_or_else(stopped)
    }

    fn memory_grow_failed(&mut self, error: Error) -> Result<()> {
        self.growth.note_failure();
        Err(error)
    }

    fn table_grow_failed(&mut self, error: Error) -> Result<()> {
        self.memory_grow_failed(error)
    }
}
