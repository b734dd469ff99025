//! Reads a module before an engine does, to refuse what would be slow to load and to find
//! the procedures that leave their instance as they found it.
//!
//! An instance's state is its memory, globals, table and segments. A function is *mutating* if it
//! holds an instruction that can change one of those, calls through the table, or calls a function
//! that is mutating. Such instructions are listed one by one, which is sound only because
//! [`FEATURES`] closes the instruction set.

use std::collections::BTreeMap;

use lockstep_model::{Blob, txn::validate_name};
use wasmparser::{
    BinaryReaderError, ElementItems, ExternalKind, FuncType, FuncValidator, FunctionBody,
    KnownCustom, Name, NameSectionReader, Operator, Parser, Payload, TypeRef, ValType,
    ValidPayload, Validator, ValidatorResources, WasmFeatures,
};

use crate::{InvalidModule, abi, limits, meter};

/// WebAssembly 2.0 without SIMD and multiple results. With the latter, one unit of fuel or one byte
/// of code could move any number of values.
const FEATURES: WasmFeatures = WasmFeatures::WASM1
    .union(WasmFeatures::BULK_MEMORY)
    .union(WasmFeatures::REFERENCE_TYPES)
    .union(WasmFeatures::GC_TYPES)
    .union(WasmFeatures::SIGN_EXTENSION)
    .union(WasmFeatures::SATURATING_FLOAT_TO_INT);

/// What the rest of the sandbox needs to know of a valid module.
#[derive(Default)]
pub struct Outline<'a> {
    pub procedures: BTreeMap<&'a str, Procedure>,
    pub start: Option<u32>,
    pub types: Vec<FuncType>,
    /// By function index, imports first.
    pub function_types: Vec<u32>,
    pub imported_functions: u32,
    pub globals: u32,
    /// The most locals and operands that one function has at a time.
    pub frame_values: usize,
    /// The instructions that do more than name a local or a constant. Mutating ones count twice.
    pub operations: usize,
    /// Its globals, its segments, and the elements in those.
    pub initialisers: usize,
    names: Option<NameSectionReader<'a>>,
}

#[derive(Clone, Copy)]
pub struct Procedure {
    pub function: u32,
    pub is_mutating: bool,
}

impl Outline<'_> {
    pub fn type_of(&self, function: u32) -> &FuncType {
        &self.types[self.function_types[function as usize] as usize]
    }

    /// The number of the start function's [entry](meter).
    pub fn start_entry(&self) -> Option<usize> {
        self.start.map(|_| self.procedures.len())
    }

    /// Names from the exports, and from as much of the name section as is well formed.
    pub fn function_names(&self) -> BTreeMap<u32, Blob> {
        let mut parts = self.names.clone().into_iter().flatten().map_while(Result::ok);
        let listed = parts.find_map(|part| match part {
            Name::Function(names) => Some(names),
            _ => None,
        });
        let listed = listed.into_iter().flatten().map_while(Result::ok);
        let listed = listed.take(self.function_types.len()).map(|it| (it.index, it.name));
        let exported = self.procedures.iter().map(|(&name, it)| (it.function, name));
        listed.chain(exported).map(|(function, name)| (function, name.into())).collect()
    }
}

pub fn parse(code: &[u8]) -> impl Iterator<Item = wasmparser::Result<Payload<'_>>> {
    let mut parser = Parser::new(0);
    parser.set_features(FEATURES);
    parser.parse_all(code)
}

/// Validates a module.
pub fn inspect(code: &[u8]) -> Result<Outline<'_>, InvalidModule> {
    at_most("bytes", code.len(), lockstep_model::limits::MODULE_BYTES)?;
    if !code.starts_with(b"\0asm") {
        return Err(InvalidModule("this is not WebAssembly: give a built `.wasm` file".into()));
    }
    let mut validator = Validator::new_with_features(FEATURES);
    let (mut outline, mut graph) = (Outline::default(), CallGraph::default());
    let mut exports = Vec::new();
    for payload in parse(code) {
        let payload = payload?;
        check_counts(&payload)?;
        if let ValidPayload::Func(function, body) = validator.payload(&payload)? {
            graph.add_function(function.into_validator(Default::default()), &body, &mut outline)?;
        }
        match payload {
            Payload::TypeSection(types) => {
                outline.types = types.into_iter_err_on_gc_types().collect::<Result<_, _>>()?;
                for ty in &outline.types {
                    at_most("parameters to a function", ty.params().len(), limits::PARAMETERS)?;
                }
            }
            Payload::ImportSection(imports) => {
                for import in imports {
                    let import = import?;
                    let (TypeRef::Func(ty), false) = (import.ty, import.module == meter::IMPORTS)
                    else {
                        let name = format!("{}.{}", import.module, import.name);
                        return Err(InvalidModule(format!("`{name}` is not a host function")));
                    };
                    graph.mutating.push(import.name == abi::WRITES_MEMORY);
                    outline.function_types.push(ty);
                    outline.imported_functions += 1;
                }
            }
            Payload::FunctionSection(functions) => {
                for ty in functions {
                    outline.function_types.push(ty?);
                }
            }
            Payload::GlobalSection(globals) => {
                outline.globals = globals.count();
                outline.initialisers += globals.count() as usize;
            }
            Payload::DataSection(segments) => outline.initialisers += segments.count() as usize,
            Payload::ElementSection(segments) => {
                for segment in segments {
                    outline.initialisers += 1 + match segment?.items {
                        ElementItems::Functions(elements) => elements.count() as usize,
                        ElementItems::Expressions(_, elements) => elements.count() as usize,
                    };
                }
            }
            Payload::StartSection { func, .. } => outline.start = Some(func),
            Payload::ExportSection(section) => {
                exports = section.into_iter().collect::<Result<_, _>>()?;
            }
            Payload::CustomSection(section) => {
                if let KnownCustom::Name(names) = section.as_known() {
                    outline.names = Some(names);
                }
            }
            _ => {}
        }
    }
    let mutating = graph.spread();
    for export in exports.iter().filter(|export| export.kind == ExternalKind::Func) {
        let (name, function) = (export.name, export.index);
        check_procedure(name, outline.type_of(function))?;
        let is_mutating = mutating[function as usize];
        outline.procedures.insert(name, Procedure { function, is_mutating });
    }
    if outline.procedures.is_empty() {
        return Err(InvalidModule("it exports no procedure".into()));
    }
    Ok(outline)
}

/// A procedure takes the number of its arguments, and may return the handle of its result.
fn check_procedure(name: &str, ty: &FuncType) -> Result<(), InvalidModule> {
    validate_name(&name.into()).map_err(|invalid| InvalidModule(invalid.0))?;
    if matches!((ty.params(), ty.results()), ([ValType::I32], [] | [ValType::I32])) {
        return Ok(());
    }
    let shape = "take one i32, and return one i32 or nothing";
    Err(InvalidModule(format!("`{name}` is exported, so it is a procedure and must {shape}")))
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
        outline: &mut Outline,
    ) -> Result<(), InvalidModule> {
        let mut reader = body.get_binary_reader();
        validator.read_locals(&mut reader)?;
        at_most("locals in a function", validator.len_locals(), limits::FRAME)?;
        let (mut mutating, mut operands) = (false, 0);
        while !reader.eof() {
            let offset = reader.original_position();
            let operator = reader.read_operator()?;
            validator.op(offset, &operator)?;
            at_most("operands on the stack", validator.operand_stack_height(), limits::FRAME)?;
            at_most("nested blocks", validator.control_stack_height(), limits::FRAME)?;
            operands = operands.max(validator.operand_stack_height());
            outline.operations +=
                usize::from(!is_operand(&operator)) + usize::from(mutates(&operator));
            mutating |= mutates(&operator);
            if let Operator::Call { function_index } = operator {
                self.calls.push((function_index, validator.index()));
            }
        }
        validator.finish(reader.original_position())?;
        self.mutating.push(mutating);
        outline.frame_values =
            outline.frame_values.max((validator.len_locals() + operands) as usize);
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

fn is_operand(operator: &Operator) -> bool {
    use Operator::*;
    matches!(
        operator,
        LocalGet { .. } | LocalSet { .. } | LocalTee { .. } | I32Const { .. } | I64Const { .. }
    )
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
