//! Reads a module before the interpreter does, to refuse what would be slow to compile and to find
//! the procedures that leave their instance as they found it.
//!
//! An instance's state is its memory, globals, table and segments. A function is *mutating* if it
//! holds an instruction that can change one of those, calls through the table, or calls a function
//! that is mutating. Such instructions are listed one by one, which is sound only because
//! [`FEATURES`] closes the instruction set.

use std::collections::BTreeMap;

use wasmparser::{
    BinaryReaderError, ExternalKind, FuncValidator, FunctionBody, Operator, Parser, Payload,
    TypeRef, ValidPayload, Validator, ValidatorResources, WasmFeatures,
};

use crate::{InvalidModule, abi, limits};

/// WebAssembly 2.0 without SIMD and multiple results. With the latter, one unit of fuel or one byte
/// of code could move any number of values.
const FEATURES: WasmFeatures = WasmFeatures::WASM1
    .union(WasmFeatures::BULK_MEMORY)
    .union(WasmFeatures::REFERENCE_TYPES)
    .union(WasmFeatures::GC_TYPES)
    .union(WasmFeatures::SIGN_EXTENSION)
    .union(WasmFeatures::SATURATING_FLOAT_TO_INT);

/// Validates a module, and tells for each exported function whether it is mutating.
pub fn inspect(code: &[u8]) -> Result<BTreeMap<&str, bool>, InvalidModule> {
    at_most("bytes", code.len(), lockstep_model::limits::MODULE_BYTES)?;
    if !code.starts_with(b"\0asm") {
        return Err(InvalidModule("this is not WebAssembly: give a built `.wasm` file".into()));
    }
    let mut validator = Validator::new_with_features(FEATURES);
    let mut graph = CallGraph::default();
    let mut exports = Vec::new();
    let mut parser = Parser::new(0);
    parser.set_features(FEATURES);
    for payload in parser.parse_all(code) {
        let payload = payload?;
        check_counts(&payload)?;
        if let ValidPayload::Func(function, body) = validator.payload(&payload)? {
            graph.add_function(function.into_validator(Default::default()), &body)?;
        }
        match payload {
            Payload::TypeSection(types) => {
                for ty in types.into_iter_err_on_gc_types() {
                    at_most("parameters to a function", ty?.params().len(), limits::PARAMETERS)?;
                }
            }
            Payload::ImportSection(imports) => {
                for import in imports {
                    let import = import?;
                    if let TypeRef::Func(_) = import.ty {
                        graph.mutating.push(import.name == abi::WRITES_MEMORY);
                    }
                }
            }
            Payload::ExportSection(section) => {
                exports = section.into_iter().collect::<Result<_, _>>()?;
            }
            _ => {}
        }
    }
    let mutating = graph.spread();
    let functions = exports.iter().filter(|export| export.kind == ExternalKind::Func);
    Ok(functions.map(|export| (export.name, mutating[export.index as usize])).collect())
}

fn check_counts(payload: &Payload) -> Result<(), InvalidModule> {
    let (what, count) = match payload {
        Payload::TableSection(section) => return at_most("table", section.count(), 1),
        Payload::TypeSection(section) => ("types", section.count()),
        Payload::ImportSection(section) => ("imports", section.count()),
        Payload::FunctionSection(section) => ("functions", section.count()),
        Payload::GlobalSection(section) => ("globals", section.count()),
        Payload::ExportSection(section) => ("exports", section.count()),
        Payload::ElementSection(section) => ("element segments", section.count()),
        Payload::DataSection(section) => ("data segments", section.count()),
        _ => return Ok(()),
    };
    at_most(what, count, limits::ITEMS)
}

#[derive(Default)]
struct CallGraph {
    /// By function index, imports first.
    mutating: Vec<bool>,
    /// Pairs of callee and caller.
    calls: Vec<(u32, u32)>,
}

impl CallGraph {
    fn add_function(
        &mut self,
        mut validator: FuncValidator<ValidatorResources>,
        body: &FunctionBody,
    ) -> Result<(), InvalidModule> {
        let mut reader = body.get_binary_reader();
        validator.read_locals(&mut reader)?;
        at_most("locals in a function", validator.len_locals(), limits::FRAME)?;
        let mut mutating = false;
        while !reader.eof() {
            let offset = reader.original_position();
            let operator = reader.read_operator()?;
            validator.op(offset, &operator)?;
            at_most("operands on the stack", validator.operand_stack_height(), limits::FRAME)?;
            at_most("nested blocks", validator.control_stack_height(), limits::FRAME)?;
            mutating |= mutates(&operator);
            if let Operator::Call { function_index } = operator {
                self.calls.push((function_index, validator.index()));
            }
        }
        validator.finish(reader.original_position())?;
        self.mutating.push(mutating);
        Ok(())
    }

    /// Marks every function that can reach a mutating one.
    fn spread(self) -> Vec<bool> {
        let CallGraph { mut mutating, mut calls } = self;
        calls.sort_unstable();
        let mut pending: Vec<u32> =
            (0..mutating.len() as u32).filter(|&index| mutating[index as usize]).collect();
        while let Some(function) = pending.pop() {
            let first = calls.partition_point(|&(callee, _)| callee < function);
            for &(_, caller) in calls[first..].iter().take_while(|call| call.0 == function) {
                if !std::mem::replace(&mut mutating[caller as usize], true) {
                    pending.push(caller);
                }
            }
        }
        mutating
    }
}

fn mutates(operator: &Operator) -> bool {
    use Operator::*;
    matches!(
        operator,
        I32Store { .. }
            | I32Store8 { .. }
            | I32Store16 { .. }
            | I64Store { .. }
            | I64Store8 { .. }
            | I64Store16 { .. }
            | I64Store32 { .. }
            | F32Store { .. }
            | F64Store { .. }
            | MemoryGrow { .. }
            | MemoryFill { .. }
            | MemoryCopy { .. }
            | MemoryInit { .. }
            | DataDrop { .. }
            | GlobalSet { .. }
            | TableSet { .. }
            | TableGrow { .. }
            | TableFill { .. }
            | TableCopy { .. }
            | TableInit { .. }
            | ElemDrop { .. }
            | CallIndirect { .. }
    )
}

fn at_most<N: Ord + std::fmt::Display>(what: &str, count: N, max: N) -> Result<(), InvalidModule> {
    if count <= max {
        return Ok(());
    }
    Err(InvalidModule(format!("it can have at most {max} {what}, and has {count}")))
}

impl From<BinaryReaderError> for InvalidModule {
    fn from(error: BinaryReaderError) -> InvalidModule {
        InvalidModule(error.to_string())
    }
}
