//! The two engines that run a [metered](crate::meter) module: an interpreter and a compiler.
//!
//! An engine only executes instructions. Fuel, depth, growth and the words of every failure are
//! decided outside it, so no outcome shows which engine ran a call.

pub mod interpreted;
pub mod native;

use std::mem;

use crate::{
    abi::Host,
    call::{Call, Handle, Result, Stop},
    limits,
    meter::{self, Frame},
};

/// Why an engine stopped an entry.
#[derive(Clone, Copy)]
pub enum Trap {
    /// The host asked it to, and has the reason.
    Host,
    Unreachable,
    Memory,
    Table,
    NullFunction,
    Signature,
    DivisionByZero,
    Overflow,
    Conversion,
}

pub trait Instance {
    fn host(&mut self) -> &mut Host;

    /// Calls an entry. Panics if that fails in a way that another machine or engine would not.
    fn enter(&mut self, entry: usize, arguments: u32) -> std::result::Result<u64, Trap>;

    fn global(&mut self, name: &str) -> u32;

    /// Runs an entry, lending it `call`, which pays for it.
    #[inline]
    fn run(&mut self, entry: usize, arguments: u32, call: &mut Box<Call>) -> Result<Handle> {
        mem::swap(&mut self.host().call, call);
        let returned = self.enter(entry, arguments);
        mem::swap(&mut self.host().call, call);
        let (result, debt) = match returned.map(meter::unpack) {
            Ok((handle, debt)) => (Ok(handle), debt),
            Err(trap) => (Err(self.explain(trap)), self.global(meter::DEBT)),
        };
        call.fuel.pay(debt as usize).and(result)
    }

    /// Runs the module's start function, if it has one. Gives the fuel that this took.
    fn start(&mut self, entry: Option<usize>) -> Result<u64> {
        let Some(entry) = entry else { return Ok(0) };
        let mut call = Box::new(Call { is_start: true, ..Call::default() });
        call.fuel.give(limits::START_FUEL);
        self.run(entry, 0, &mut call).map(|_| call.fuel.used())
    }

    /// An abort's message is recorded and hashed, so the words are ours and not an engine's.
    #[cold]
    fn explain(&mut self, trap: Trap) -> Box<Stop> {
        let frame = Frame(self.global(meter::FRAME));
        let mut stop = match trap {
            Trap::Host => self.host().stop.take().expect("the host says why it stops a call"),
            _ if frame.depth() > limits::CALL_DEPTH => Stop::trap("call stack exhausted"),
            Trap::Unreachable => Stop::trap("it reached an `unreachable` instruction"),
            Trap::Memory => Stop::trap("out of bounds memory access"),
            Trap::Table => Stop::trap("out of bounds table access"),
            Trap::NullFunction => Stop::trap("it called a null function"),
            Trap::Signature => Stop::trap("indirect call type mismatch"),
            Trap::DivisionByZero => Stop::trap("integer divide by zero"),
            Trap::Overflow => Stop::trap("integer overflow"),
            Trap::Conversion => Stop::trap("invalid conversion to integer"),
        };
        if let Stop::Trap { function, .. } = &mut *stop {
            *function = frame.function();
        }
        stop
    }
}

/// An instance's entries. Each is looked up when it is first used, since most instances use one.
struct Entries<F>(Vec<Option<F>>);

impl<F> Entries<F> {
    #[inline]
    fn get(&mut self, entry: usize, find: impl FnOnce(&str) -> Option<F>) -> &F {
        if self.0.len() <= entry {
            self.0.resize_with(entry + 1, || None);
        }
        self.0[entry].get_or_insert_with(|| {
            find(itoa::Buffer::new().format(entry)).expect("every entry is exported")
        })
    }
}
