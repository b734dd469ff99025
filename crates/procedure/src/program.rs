//! One compiled module, and the running of its procedures.
//!
//! Every call starts from the state that the module has just after its start function. Procedures
//! that cannot change that state share one instance. Any other gets a new instance, which is
//! dropped after the call. So nothing is ever restored, and nothing can be forgotten in restoring.

use std::collections::BTreeMap;

use lockstep_model::{
    AbortCode, Blob,
    limits::{MESSAGE_BYTES, RESULT_BYTES},
    txn::validate_name,
};
use wasmi::{
    CompilationMode, Config, CustomFuelCosts, Engine, Error, Linker, Module, OperatorCost, Store,
    TrapCode, TypedFunc,
};

use crate::{
    InvalidModule,
    abi::{self, Host},
    call::{Call, Handle, NONE, Result, Stop},
    growth::Growth,
    inspect::inspect,
    limits,
};

/// A megabyte takes about as long to compile as the longest run does.
const COMPILED_FUEL_PER_BYTE: usize = 16;

pub struct Program {
    module: Module,
    linker: Linker<Host>,
    shared: Instance,
    /// Each procedure's entry in the shared instance, or `None` if it needs one of its own.
    procedures: BTreeMap<Blob, Option<Entry>>,
    resident_bytes: usize,
    /// What a new instance costs a procedure that needs one.
    instance_fuel: u64,
    code_bytes: usize,
}

struct Instance {
    store: Store<Host>,
    exports: wasmi::Instance,
}

/// A procedure takes the number of its arguments, and may return the handle of its result.
#[derive(Clone, Copy)]
enum Entry {
    Silent(TypedFunc<u32, ()>),
    Returning(TypedFunc<u32, Handle>),
}

impl Program {
    pub fn compile(code: &[u8]) -> std::result::Result<Program, InvalidModule> {
        let exports = inspect(code)?;
        if exports.is_empty() {
            return Err(InvalidModule("it exports no procedure".into()));
        }
        // An engine never frees code, so each module has its own.
        let engine = Engine::new(&config());
        let module = Module::new(&engine, code).map_err(|error| {
            Growth::default().assert_deterministic(&error);
            InvalidModule(error.to_string())
        })?;
        let linker = abi::linker(&engine);
        let shared = Instance::start(&linker, &module)?;

        let mut procedures = BTreeMap::new();
        for (name, mutating) in exports {
            validate_name(&name.into()).map_err(|invalid| InvalidModule(invalid.0))?;
            let entry = shared.entry(name).ok_or_else(|| {
                let shape = "take one i32, and return one i32 or nothing";
                InvalidModule(format!(
                    "`{name}` is exported, so it is a procedure and must {shape}"
                ))
            })?;
            procedures.insert(name.into(), (!mutating).then_some(entry));
        }
        let compiled_bytes = 16 * code.len();
        let resident_bytes =
            compiled_bytes + limits::STACK_BYTES + shared.store.data().growth.memory_bytes();
        let start_fuel = limits::START_FUEL - shared.store.get_fuel().expect("fuel is on");
        let memory_fuel = shared.store.data().growth.memory_bytes() / abi::COPIED_BYTES_PER_FUEL;
        let instance_fuel = start_fuel + (memory_fuel + code.len()) as u64;
        Ok(Program {
            module,
            linker,
            shared,
            procedures,
            resident_bytes,
            instance_fuel,
            code_bytes: code.len(),
        })
    }

    pub fn procedure_names(&self) -> Vec<String> {
        self.procedures.keys().map(Blob::to_string).collect()
    }

    /// An estimate of the memory that this holds between calls.
    pub fn resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    /// Roughly what compiling and starting it took, in fuel.
    pub fn compilation_fuel(&self) -> u64 {
        self.instance_fuel
            + (self.resident_bytes / 8 + self.code_bytes * COMPILED_FUEL_PER_BYTE) as u64
    }

    /// Runs a procedure, lending it `call`. Returns its result and the fuel that it used.
    pub fn run(
        &mut self,
        procedure: &Blob,
        arguments: u32,
        call: &mut Option<Box<Call>>,
    ) -> (Result<Blob>, u64) {
        let fuel = call.as_ref().expect("no call is running").workspace.allowance().fuel();
        match self.procedures.get(procedure) {
            Some(&Some(entry)) => self.shared.run(entry, arguments, call, fuel, 0),
            Some(None) if fuel < self.instance_fuel => (Err(Stop::out_of_fuel(fuel)), 0),
            Some(None) => {
                let started = Instance::start(&self.linker, &self.module);
                let mut instance = started.expect("a module that started once starts again");
                let entry = str::from_utf8(procedure).ok().and_then(|name| instance.entry(name));
                let entry = entry.expect("all instances export the same");
                instance.run(entry, arguments, call, fuel, self.instance_fuel)
            }
            None => {
                // A message has no room for more, and the call pays for none of this.
                let names = self.procedures.keys().take(MESSAGE_BYTES / 2).map(Blob::to_string);
                let names = names.collect::<Vec<_>>().join(", ");
                let reason = format!("does not exist: the module has {names}");
                (Err(Box::new(Stop::Failed(AbortCode::UnknownProcedure, reason))), 0)
            }
        }
    }
}

fn config() -> Config {
    let mut config = Config::default();
    config
        // Lazy compilation charges whichever call comes first, so fuel would depend on the order.
        .compilation_mode(CompilationMode::Eager)
        .consume_fuel(true)
        .operator_cost(operator_costs())
        .fuel_cost(CustomFuelCosts {
            bytes_copied_per_fuel: abi::COPIED_BYTES_PER_FUEL as u32,
            fuel_per_bytes_translated: 0,
            fuel_per_bytes_validated: 0,
        })
        .ignore_custom_sections(true)
        .set_max_recursion_depth(limits::CALL_DEPTH)
        .set_max_stack_height(limits::STACK_BYTES)
        .set_max_cached_stacks(1);
    config
}

/// Raises the price of instructions that take far longer than an addition.
fn operator_costs() -> OperatorCost {
    OperatorCost {
        call: 10,
        call_indirect: 20,
        memory_grow: 20,
        memory_fill: 10,
        memory_copy: 10,
        memory_init: 10,
        table_grow: 20,
        table_fill: 10,
        table_copy: 10,
        table_init: 10,
        ..OperatorCost::default()
    }
}

impl Instance {
    fn start(linker: &Linker<Host>, module: &Module) -> std::result::Result<Self, InvalidModule> {
        let mut store = Store::new(linker.engine(), Host::default());
        store.limiter(|host| &mut host.growth);
        store.set_fuel(limits::START_FUEL).expect("fuel is on");
        let exports = linker.instantiate_and_start(&mut store, module).map_err(|error| {
            match *explain(store.data_mut(), &error, limits::START_FUEL) {
                Stop::Failed(_, reason) => InvalidModule(format!("on starting, it {reason}")),
                Stop::Halt(_) => unreachable!("a start function cannot reach the rows"),
            }
        })?;
        store.data_mut().memory = exports.get_memory(&store, "memory");
        Ok(Instance { store, exports })
    }

    fn entry(&self, name: &str) -> Option<Entry> {
        let function = self.exports.get_func(&self.store, name)?;
        let silent = function.typed(&self.store).map(Entry::Silent);
        silent.or_else(|_| function.typed(&self.store).map(Entry::Returning)).ok()
    }

    #[inline]
    fn run(
        &mut self,
        entry: Entry,
        arguments: u32,
        call: &mut Option<Box<Call>>,
        fuel: u64,
        fuel_used: u64,
    ) -> (Result<Blob>, u64) {
        let store = &mut self.store;
        store.data_mut().call = call.take();
        store.set_fuel(fuel - fuel_used).expect("fuel is on");
        let returned = match entry {
            Entry::Silent(function) => function.call(&mut *store, arguments).map(|()| NONE),
            Entry::Returning(function) => function.call(&mut *store, arguments),
        };
        let fuel_used = fuel - store.get_fuel().expect("fuel is on");
        let host = store.data_mut();
        let call = call.insert(host.call.take().expect("the call was lent above"));
        let result = match returned {
            Ok(NONE) => Ok(Blob::default()),
            Ok(handle) => call.strings.get(handle).and_then(checked_result),
            Err(error) => Err(explain(host, &error, fuel)),
        };
        (result, fuel_used)
    }
}

fn checked_result(result: &Blob) -> Result<Blob> {
    if result.len() > RESULT_BYTES {
        let reason = format!("returned {} bytes, and the most is {RESULT_BYTES}", result.len());
        return Err(Box::new(Stop::Failed(AbortCode::TooLarge, reason)));
    }
    Ok(result.clone())
}

fn explain(host: &mut Host, error: &Error, fuel_given: u64) -> Box<Stop> {
    host.growth.assert_deterministic(error);
    if let Some(stop) = host.stop.take() {
        return stop;
    }
    if host.growth.over_limit() {
        let (bytes, entries) = (limits::MEMORY_BYTES, limits::TABLE_ENTRIES);
        return Stop::out_of_memory(format_args!(
            "{bytes} bytes of memory or {entries} table entries"
        ));
    }
    match error.as_trap_code() {
        Some(TrapCode::OutOfFuel) => Stop::out_of_fuel(fuel_given),
        Some(code) => Stop::trap(describe(code)),
        // Only an instantiation fails without a trap, and the API refuses to deploy such a module.
        None => Stop::trap(error),
    }
}

/// An abort's message is recorded and hashed, so the words are ours and not the interpreter's.
fn describe(trap: TrapCode) -> &'static str {
    match trap {
        TrapCode::UnreachableCodeReached => "it reached an `unreachable` instruction",
        TrapCode::MemoryOutOfBounds => "out of bounds memory access",
        TrapCode::TableOutOfBounds => "out of bounds table access",
        TrapCode::IndirectCallToNull => "it called a null function",
        TrapCode::IntegerDivisionByZero => "integer divide by zero",
        TrapCode::IntegerOverflow => "integer overflow",
        TrapCode::BadConversionToInteger => "invalid conversion to integer",
        TrapCode::StackOverflow => "call stack exhausted",
        TrapCode::BadSignature => "indirect call type mismatch",
        TrapCode::OutOfFuel | TrapCode::GrowthOperationLimited | TrapCode::OutOfSystemMemory => {
            "it passed a limit"
        }
    }
}
