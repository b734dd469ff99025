//! What the host holds for one call: its rows, its byte strings and its fuel.
//!
//! A procedure names a string by a handle: 0 is none, 1 to n are the arguments, and later ones
//! count up. Nothing is freed before the call ends, so a handle is only an index. Sizes are
//! counted from lengths and never from capacities, which depend on earlier calls.

use lockstep_model::{AbortCode, Blob, Halt, Workspace};

use crate::limits;

pub type Handle = u32;
pub const NONE: Handle = 0;

/// What a string or a buffer counts against [`limits::STRING_BYTES`], besides its bytes.
const HANDLE_BYTES: usize = 64;
/// Handles to keep room for between calls.
const KEPT_HANDLES: usize = 1024;

/// Why a procedure cannot go on. Boxed, so that the results of host functions fit in registers.
pub type Result<T> = std::result::Result<T, Box<Stop>>;

#[derive(Debug)]
pub enum Stop {
    /// The procedure's own abort, or a complaint of the rows, which names its key.
    Halt(Halt),
    /// To be reported after the procedure's name.
    Failed(AbortCode, String),
    /// A failure whose message will name the function in which it happened.
    Trap { reason: String, function: Option<u32> },
}

impl From<Halt> for Box<Stop> {
    #[cold]
    fn from(halt: Halt) -> Box<Stop> {
        Box::new(Stop::Halt(halt))
    }
}

impl Stop {
    #[cold]
    pub fn trap(reason: impl std::fmt::Display) -> Box<Stop> {
        Box::new(Stop::Trap { reason: reason.to_string(), function: None })
    }

    #[cold]
    #[inline(never)]
    fn no_string(handle: Handle) -> Box<Stop> {
        match handle {
            NONE => Stop::trap("it used a value that is absent"),
            _ => Stop::trap(format_args!("{handle} is not the handle of a string")),
        }
    }

    #[cold]
    pub fn out_of_fuel(given: u64) -> Box<Stop> {
        let reason = format!("used all of its {given} fuel: look for an endless loop, or do less");
        Box::new(Stop::Failed(AbortCode::OutOfFuel, reason))
    }

    #[cold]
    pub fn out_of_memory(limit: impl std::fmt::Display) -> Box<Stop> {
        Box::new(Stop::Failed(AbortCode::OutOfMemory, format!("needs more than {limit}")))
    }
}

#[derive(Default)]
pub struct Call {
    pub workspace: Workspace,
    /// The name under which its module is deployed.
    pub module: Blob,
    pub strings: Strings,
    pub buffers: Vec<Vec<u8>>,
    /// Where `format` builds its result.
    pub scratch: Vec<u8>,
    pub fuel: Fuel,
    /// The key or prefix that was used last, to tell where a failure happened.
    pub last_key: Handle,
    /// Whether this is the run of a start function, which has only fuel.
    pub is_start: bool,
    /// Replicas keep no lines.
    pub logged: Option<Vec<String>>,
}

impl Call {
    /// Forgets everything, and frees what an unusually large call needed.
    pub fn clear(&mut self) {
        self.strings.all.clear();
        self.strings.all.shrink_to(KEPT_HANDLES);
        self.strings.bytes = 0;
        self.buffers = Vec::new();
        self.scratch.clear();
        self.scratch.shrink_to(lockstep_model::limits::KEY_BYTES);
        self.last_key = NONE;
    }
}

/// The call's fuel. Its code may [owe](crate::meter) a little of what is left.
#[derive(Default)]
pub struct Fuel {
    pub left: u64,
    pub given: u64,
}

impl Fuel {
    #[inline]
    pub fn give(&mut self, amount: u64) {
        *self = Fuel { left: amount, given: amount };
    }

    #[inline]
    pub fn used(&self) -> u64 {
        self.given - self.left
    }

    /// Fails if the call could not pay that much.
    #[inline]
    pub fn check(&self, amount: usize) -> Result<()> {
        if amount as u64 <= self.left { Ok(()) } else { Err(Stop::out_of_fuel(self.given)) }
    }

    #[inline]
    pub fn pay(&mut self, amount: usize) -> Result<()> {
        self.check(amount).map(|()| self.left -= amount as u64)
    }
}

#[derive(Default)]
pub struct Strings {
    all: Vec<Blob>,
    bytes: usize,
}

impl Strings {
    pub fn set_arguments(&mut self, args: &[Blob]) {
        assert!(self.all.is_empty(), "the arguments have the first handles");
        self.all.extend_from_slice(args);
    }

    #[inline]
    pub fn get(&self, handle: Handle) -> Result<&Blob> {
        self.all.get(handle.wrapping_sub(1) as usize).ok_or_else(|| Stop::no_string(handle))
    }

    /// Adds a string whose bytes are counted already, or belong to a row.
    #[inline(always)]
    pub fn add(&mut self, string: Blob) -> Result<Handle> {
        self.reserve_handle()?;
        // Unlike `push`, this needs no copy on the stack.
        self.all.extend(std::iter::once_with(|| string));
        Ok(self.all.len() as Handle)
    }

    /// The same for [the front](Blob::set_to_front) of some bytes.
    #[inline(always)]
    pub fn add_front(&mut self, bytes: &[u8], length: usize) -> Result<Handle> {
        self.reserve_handle()?;
        let count = self.all.len();
        self.all.resize_with(count + 1, Blob::default);
        self.all[count].set_to_front(bytes, length);
        Ok(count as Handle + 1)
    }

    #[inline]
    pub fn add_copy(&mut self, bytes: &[u8]) -> Result<Handle> {
        self.reserve(bytes.len())?;
        self.add(bytes.into())
    }

    #[inline]
    pub fn reserve_handle(&mut self) -> Result<()> {
        self.reserve(HANDLE_BYTES)
    }

    #[inline]
    pub fn reserve(&mut self, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        if self.bytes > limits::STRING_BYTES {
            let limit = limits::STRING_BYTES;
            return Err(Stop::out_of_memory(format_args!("{limit} bytes of strings")));
        }
        Ok(())
    }
}
