//! Limits on a module and on one call. Outcomes depend on them, and on the prices of fuel, so
//! changing either means a new [`FORMAT_VERSION`](lockstep_model::codec::FORMAT_VERSION).
//! `tests/sandbox/format.rs` pins both.

pub use lockstep_model::limits::FUEL as CALL_FUEL;
/// What a module's start function may spend.
pub const START_FUEL: u64 = 1_000_000;
pub const COPIED_BYTES_PER_FUEL: usize = 8;
/// Of a table.
pub const COPIED_ENTRIES_PER_FUEL: usize = 2;

pub const MEMORY_BYTES: usize = 16 << 20;
/// The byte strings that the host holds for one call, beyond its arguments and rows.
pub const STRING_BYTES: usize = 32 << 20;
pub const CALL_DEPTH: usize = 512;
pub const TABLE_ENTRIES: usize = 10_000;

// The rest bound the time that it takes to compile and to instantiate a module.

/// Functions, and also types, imports, exports, globals and segments: each on its own.
pub const ITEMS: u32 = 10_000;
/// Of a function type.
pub const PARAMETERS: usize = 32;
/// Locals, operands on the stack, and nested blocks in one function: each on its own.
pub const FRAME: u32 = 1024;
