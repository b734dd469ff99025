//! Meters one function, and sets the price of each instruction.
//!
//! A *run* is a stretch of instructions that no branch enters or leaves. Each run adds its price to
//! the debt before it starts. Comparing the debt with the credit costs as much again, so that is done
//! only where a function or a loop begins, and wherever some path has gone [`MAX_UNCHECKED`] without.
//!
//! Never raise a price: a call that fitted its fuel in one release must fit in the next.

use std::collections::BTreeSet;

use wasm_encoder::{BlockType, Encode, InstructionSink, ValType};
use wasmparser::{FunctionBody, Operator, Result};

use super::{Added, CREDIT, FUNCTION_BITS};
use crate::limits::{CALL_DEPTH, COPIED_BYTES_PER_FUEL, COPIED_ENTRIES_PER_FUEL};

const MAX_UNCHECKED: u32 = 256;
/// The same after a call. It is small because every function of a deep stack may go on for this much.
const MAX_UNCHECKED_AFTER_CALL: u32 = 16;
const ZEROED_LOCALS_PER_FUEL: u32 = 8;

pub struct Source<'a> {
    pub function: u32,
    pub parameters: u32,
    pub body: &'a FunctionBody<'a>,
}

/// Growing a memory or a table also pays [by size](crate::growth).
fn price(operator: &Operator) -> u32 {
    use Operator::*;
    match operator {
        Nop | Drop | Block { .. } | Loop { .. } | Else | End | Return | Unreachable => 0,
        CallIndirect { .. } | MemoryGrow { .. } | TableGrow { .. } => 20,
        Call { .. } => 10,
        _ if length_per_fuel(operator).is_some() => 10,
        _ => 1,
    }
}

/// For an instruction whose last operand is a length: how much of that one more fuel pays for.
fn length_per_fuel(operator: &Operator) -> Option<usize> {
    use Operator::*;
    match operator {
        MemoryFill { .. } | MemoryCopy { .. } | MemoryInit { .. } => Some(COPIED_BYTES_PER_FUEL),
        TableFill { .. } | TableCopy { .. } | TableInit { .. } => Some(COPIED_ENTRIES_PER_FUEL),
        _ => None,
    }
}

pub fn meter(
    source: Source,
    added: Added,
    referenced: &mut BTreeSet<u32>,
    out: &mut Vec<u8>,
) -> Result<()> {
    let Source { function, parameters, body } = source;
    let bytes = |start, end| &body.as_bytes()[start - body.range().start..end - body.range().start];
    let (groups, mut operators) = (body.get_locals_reader()?, body.get_operators_reader()?);
    (groups.get_count() + 1).encode(out);
    out.extend(bytes(groups.original_position(), operators.original_position()));
    2u32.encode(out);
    ValType::I32.encode(out);
    let locals = groups.into_iter().map(|group| Ok(group?.0)).sum::<Result<u32>>()?;

    let mut writer = Writer {
        added,
        own_frame: parameters + locals,
        length: parameters + locals + 1,
        referenced,
        out,
        run: Vec::new(),
        run_price: 1 + locals.div_ceil(ZEROED_LOCALS_PER_FUEL),
        run_calls: false,
        unchecked: MAX_UNCHECKED,
        blocks: vec![0],
    };
    writer.enter(function);
    while !operators.eof() {
        let (operator, start) = operators.read_with_offset()?;
        writer.instruction(&operator, bytes(start, operators.original_position()));
    }
    Ok(())
}

struct Writer<'a> {
    added: Added,
    /// Two added locals: this function's value of the frame, and the length of a bulk instruction.
    own_frame: u32,
    length: u32,
    referenced: &'a mut BTreeSet<u32>,
    out: &'a mut Vec<u8>,
    /// The run so far.
    run: Vec<u8>,
    run_price: u32,
    run_calls: bool,
    /// The most that any path to here has added to the debt since it was last checked.
    unchecked: u32,
    /// For each open block, the most that was unchecked at any branch inside it.
    blocks: Vec<u32>,
}

impl Writer<'_> {
    /// Goes one deeper, names this function in the frame, and traps if that is too deep.
    fn enter(&mut self, function: u32) {
        let mut code = InstructionSink::new(self.out);
        code.global_get(self.added.frame).i32_const((1 << FUNCTION_BITS) - 1).i32_or();
        code.i32_const(1 + function as i32).i32_add();
        code.local_tee(self.own_frame).global_set(self.added.frame);
        code.local_get(self.own_frame).i32_const((CALL_DEPTH as i32 + 1) << FUNCTION_BITS);
        code.i32_ge_u().if_(BlockType::Empty).unreachable().end();
    }

    fn instruction(&mut self, operator: &Operator, bytes: &[u8]) {
        use Operator::*;
        self.run_price += price(operator);
        if let Some(length_per_fuel) = length_per_fuel(operator) {
            return self.bulk(bytes, length_per_fuel);
        }
        let (added, own_frame) = (self.added, self.own_frame);
        match *operator {
            Call { function_index } => _ = self.code().call(added.moved(function_index)),
            RefFunc { function_index } => {
                self.referenced.insert(added.moved(function_index));
                self.code().ref_func(added.moved(function_index));
            }
            _ => self.run.extend(bytes),
        }
        match *operator {
            Call { function_index } if function_index < added.pay => {}
            Call { .. } | CallIndirect { .. } => {
                self.code().local_get(own_frame).global_set(added.frame);
                self.run_calls = true;
            }
            Block { .. } => self.blocks.push(0),
            Loop { .. } => {
                self.end_run();
                self.blocks.push(0);
                (self.run_price, self.unchecked) = (1, MAX_UNCHECKED);
            }
            If { .. } => {
                self.blocks.push(0);
                self.branch();
            }
            Br { .. } | BrIf { .. } | BrTable { .. } | Return | Unreachable => _ = self.branch(),
            Else => self.unchecked = self.branch(),
            End => {
                self.unchecked = self.branch();
                self.blocks.pop();
                self.branch();
            }
            _ => {}
        }
    }

    /// It pays afterwards, so that a length which is out of bounds is a trap. The call has already
    /// paid for all of its memory at the same rate, which bounds the unpaid work.
    fn bulk(&mut self, bytes: &[u8], length_per_fuel: usize) {
        let (length, pay) = (self.length, self.added.pay);
        self.code().local_tee(length);
        self.run.extend(bytes);
        self.code().local_get(length).i32_const(length_per_fuel as i32).i32_div_u().call(pay);
    }

    fn code(&mut self) -> InstructionSink<'_> {
        InstructionSink::new(&mut self.run)
    }

    /// Ends the run, and gives the most that is unchecked on any path through the innermost block.
    fn branch(&mut self) -> u32 {
        self.end_run();
        let Some(most) = self.blocks.last_mut() else { return 0 };
        *most = self.unchecked.max(*most);
        *most
    }

    fn end_run(&mut self) {
        let Added { debt, settle, .. } = self.added;
        let (price, mut code) =
            (std::mem::take(&mut self.run_price), InstructionSink::new(self.out));
        if price > 0 {
            code.global_get(debt).i32_const(price as i32).i32_add().global_set(debt);
        }
        self.unchecked += price;
        if self.unchecked > MAX_UNCHECKED {
            code.global_get(debt).i32_const(CREDIT).i32_gt_u();
            code.if_(BlockType::Empty).call(settle).end();
            self.unchecked = 0;
        }
        if std::mem::take(&mut self.run_calls) {
            self.unchecked = self.unchecked.max(MAX_UNCHECKED - MAX_UNCHECKED_AFTER_CALL);
        }
        self.out.append(&mut self.run);
    }
}
