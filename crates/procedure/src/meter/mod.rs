//! Rewrites a module so that it counts its own fuel and call depth.
//!
//! Engines have limits of their own, but each counts differently, and replicas may use different
//! engines for one call. A *metered* module does the counting in ordinary instructions, so every
//! correct engine stops it at the same place. It has two more globals:
//!
//! - [`DEBT`] is the fuel that the code has used and not yet paid. The host holds the call's balance,
//!   so host functions pay without reaching into the instance. The code pays through the import
//!   [`PAY`] whenever it finds that it owes more than [`CREDIT`], and the host collects the rest at the end.
//! - [`FRAME`] is the call depth and the running function. The host reads it after a trap.
//!
//! The procedures and the start function become numbered *entries*. An entry resets both globals,
//! calls its function, and returns the result and the debt together. Other functions are not exported.
//!
//! The original must have passed [`inspect`](crate::inspect), so it cannot name anything that is added.

mod body;

use std::collections::BTreeSet;

use wasm_encoder::{Encode, ExportKind, Function, InstructionSink, SectionId, ValType};
use wasmparser::{
    BinaryReader, ConstExpr, ElementItems, ExternalKind, Operator, Payload, Result, SectionLimited,
};

use crate::{
    call::Handle,
    inspect::{self, Outline},
};

/// The module of the added import.
pub const IMPORTS: &str = "lockstep/meter";
pub const PAY: &str = "pay";
pub const DEBT: &str = "debt";
pub const FRAME: &str = "frame";
pub const MEMORY: &str = "memory";

/// An eighth of the least allowance. A trade or a claim owes less, and pays only at its end.
const CREDIT: i32 = 2000;
/// [`FRAME`] has the function's index in this many low bits, and the depth above them.
const FUNCTION_BITS: u32 = 16;

/// The value of [`FRAME`].
#[derive(Clone, Copy)]
pub struct Frame(pub u32);

impl Frame {
    pub fn depth(self) -> usize {
        (self.0 >> FUNCTION_BITS) as usize
    }

    /// The running function's index in the original module, unless the entry is itself an import.
    pub fn function(self) -> Option<u32> {
        (self.depth() > 0).then_some(self.0 % (1 << FUNCTION_BITS))
    }
}

/// Splits what an entry returns into the result and the debt.
#[inline]
pub fn unpack(returned: u64) -> (Handle, u32) {
    (returned as Handle, (returned >> 32) as u32)
}

/// The indices of what is added to a module. Only the import moves anything: the module's own functions.
#[derive(Clone, Copy)]
struct Added {
    pay: u32,
    /// A function that pays the debt.
    settle: u32,
    debt: u32,
    frame: u32,
}

impl Added {
    fn moved(self, function: u32) -> u32 {
        function + u32::from(function >= self.pay)
    }
}

pub fn meter(code: &[u8], outline: &Outline) -> Vec<u8> {
    let added = Added {
        pay: outline.imported_functions,
        settle: outline.function_types.len() as u32 + 1,
        debt: outline.globals,
        frame: outline.globals + 1,
    };
    let (sections, referenced) = Default::default();
    let mut writer = Writer { code, outline, added, sections, referenced };
    writer.copy_sections().expect("the module has been validated");
    writer.add_counters();
    writer.add_entries();
    writer.finish()
}

#[derive(Default)]
struct Section {
    count: u32,
    items: Vec<u8>,
}

struct Writer<'a> {
    code: &'a [u8],
    outline: &'a Outline<'a>,
    added: Added,
    /// By id.
    sections: [Option<Section>; 13],
    /// The functions that code takes references to. That is valid only for a function which is also
    /// named outside the code, so they are exported.
    referenced: BTreeSet<u32>,
}

impl Writer<'_> {
    /// Counts one more item in a section, and gives the place to write it.
    fn item(&mut self, id: SectionId) -> &mut Vec<u8> {
        let section = self.sections[id as usize].get_or_insert_default();
        section.count += 1;
        &mut section.items
    }

    fn copy_sections(&mut self) -> Result<()> {
        let (mut function, mut metered) = (self.outline.imported_functions, Vec::new());
        for payload in inspect::parse(self.code) {
            let payload = payload?;
            let mut places = Vec::new();
            match &payload {
                Payload::CustomSection(_)
                | Payload::StartSection { .. }
                | Payload::CodeSectionStart { .. } => continue,
                Payload::ExportSection(exports) => {
                    for export in items(exports)? {
                        if (export.name, export.kind) == (MEMORY, ExternalKind::Memory) {
                            self.export(MEMORY, ExportKind::Memory, export.index);
                        }
                    }
                    continue;
                }
                Payload::CodeSectionEntry(original) => {
                    let parameters = self.outline.type_of(function).params().len() as u32;
                    let source = body::Source { function, parameters, body: original };
                    body::meter(source, self.added, &mut self.referenced, &mut metered)?;
                    metered[..].encode(self.item(SectionId::Code));
                    metered.clear();
                    function += 1;
                }
                Payload::GlobalSection(globals) => {
                    for global in items(globals)? {
                        places.extend(place_of_function(&global.init_expr)?);
                    }
                }
                Payload::ElementSection(elements) => {
                    for element in items(elements)? {
                        find_functions(element.items, &mut places)?;
                    }
                }
                _ => {}
            }
            if let Some((id, range)) = payload.as_section() {
                let reader = BinaryReader::new(&self.code[range.clone()], range.start);
                self.sections[usize::from(id)] = Some(self.copy(reader, &places)?);
            }
        }
        Ok(())
    }

    /// Copies a section, and renumbers the functions that it names at `places`.
    fn copy(&self, mut reader: BinaryReader, places: &[usize]) -> Result<Section> {
        let (count, mut items) = (reader.read_var_u32()?, Vec::new());
        for place in places {
            items.extend(reader.read_bytes(place - reader.original_position())?);
            self.added.moved(reader.read_var_u32()?).encode(&mut items);
        }
        items.extend(reader.read_bytes(reader.bytes_remaining())?);
        Ok(Section { count, items })
    }

    fn add_counters(&mut self) {
        const FUNCTION: u8 = 0;
        const MUTABLE: u8 = 1;
        let Added { pay, debt, frame, .. } = self.added;
        for (name, index) in [(DEBT, debt), (FRAME, frame)] {
            let global = self.item(SectionId::Global);
            ValType::I32.encode(global);
            global.push(MUTABLE);
            InstructionSink::new(global).i32_const(0).end();
            self.export(name, ExportKind::Global, index);
        }

        let ty = self.add_type(&[ValType::I32], &[]);
        let import = self.item(SectionId::Import);
        IMPORTS.encode(import);
        PAY.encode(import);
        import.push(FUNCTION);
        ty.encode(import);

        let (ty, mut settle) = (self.add_type(&[], &[]), Function::new([]));
        settle.instructions().global_get(debt).i32_const(0).global_set(debt).call(pay).end();
        self.add_function(ty, &settle);
    }

    /// The procedures come first, in the outline's order.
    fn add_entries(&mut self) {
        let (outline, added) = (self.outline, self.added);
        let entry_type = self.add_type(&[ValType::I32], &[ValType::I64]);
        let functions = outline.procedures.values().map(|it| it.function).chain(outline.start);
        for (number, function) in (0..).zip(functions) {
            let (ty, mut entry) = (outline.type_of(function), Function::new([]));
            let mut code = entry.instructions();
            code.i32_const(0).global_set(added.debt).i32_const(0).global_set(added.frame);
            if !ty.params().is_empty() {
                code.local_get(0);
            }
            code.call(added.moved(function));
            if ty.results().is_empty() {
                code.i32_const(0);
            }
            code.i64_extend_i32_u();
            code.global_get(added.debt).i64_extend_i32_u().i64_const(32).i64_shl().i64_or().end();
            self.add_function(entry_type, &entry);
            self.export(&format!("{number}"), ExportKind::Func, added.settle + 1 + number);
        }
        for function in std::mem::take(&mut self.referenced) {
            self.export(&format!("function {function}"), ExportKind::Func, function);
        }
    }

    fn add_type(&mut self, parameters: &[ValType], results: &[ValType]) -> u32 {
        const FUNCTION: u8 = 0x60;
        let index = self.sections[SectionId::Type as usize].as_ref().map_or(0, |it| it.count);
        let ty = self.item(SectionId::Type);
        ty.push(FUNCTION);
        parameters.encode(ty);
        results.encode(ty);
        index
    }

    fn add_function(&mut self, ty: u32, function: &Function) {
        ty.encode(self.item(SectionId::Function));
        function.encode(self.item(SectionId::Code));
    }

    fn export(&mut self, name: &str, kind: ExportKind, index: u32) {
        let export = self.item(SectionId::Export);
        name.encode(export);
        kind.encode(export);
        index.encode(export);
    }

    fn finish(mut self) -> Vec<u8> {
        use SectionId::*;
        let mut module = wasm_encoder::Module::HEADER.to_vec();
        for id in
            [Type, Import, Function, Table, Memory, Global, Export, Element, DataCount, Code, Data]
        {
            let Some(section) = self.sections[id as usize].take() else { continue };
            let mut count = Vec::new();
            section.count.encode(&mut count);
            id.encode(&mut module);
            (count.len() + section.items.len()).encode(&mut module);
            module.extend(count);
            module.extend(section.items);
        }
        module
    }
}

fn items<'a, T: wasmparser::FromReader<'a>>(section: &SectionLimited<'a, T>) -> Result<Vec<T>> {
    section.clone().into_iter().collect()
}

/// Adds the offset of each function index in an element segment.
fn find_functions(segment: ElementItems, places: &mut Vec<usize>) -> Result<()> {
    match segment {
        ElementItems::Functions(functions) => {
            for function in functions.into_iter_with_offsets() {
                places.push(function?.0);
            }
        }
        ElementItems::Expressions(_, expressions) => {
            for expression in expressions {
                places.extend(place_of_function(&expression?)?);
            }
        }
    }
    Ok(())
}

/// The offset of the function index in a constant, which is always one instruction.
fn place_of_function(constant: &ConstExpr) -> Result<Option<usize>> {
    let (operator, offset) = constant.get_operators_reader().read_with_offset()?;
    Ok(matches!(operator, Operator::RefFunc { .. }).then_some(offset + 1))
}
