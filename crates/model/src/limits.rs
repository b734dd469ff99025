//! Limits on one transaction. Outcomes depend on them, so they are part of the engine's behaviour:
//! changing one means a new [`FORMAT_VERSION`](crate::codec::FORMAT_VERSION).

pub const KEY_BYTES: usize = 1024;
pub const VALUE_BYTES: usize = 256 << 10;
pub const ID_BYTES: usize = 256;
/// The name of a module or of a procedure in it.
pub const NAME_BYTES: usize = 64;
pub const MODULE_BYTES: usize = 1 << 20;

/// Keys and prefixes declared, and also arguments passed.
pub const KEYS: usize = 4096;
/// What a request carries, what a transaction reads, and what it writes: each on its own.
pub const TXN_BYTES: usize = 8 << 20;
/// Rows that a transaction reads, and rows that it writes: each on its own.
pub const TXN_ROWS: usize = 16_384;
/// What a procedure returns.
pub const RESULT_BYTES: usize = 4 << 20;
/// What a transaction returns if it has a request record, which keeps that in memory for minutes.
pub const RECORDED_BYTES: usize = 64 << 10;
/// The message of an abort. Longer ones are cut.
pub const MESSAGE_BYTES: usize = 512;

/// A running total of rows, held against the limits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Size {
    rows: usize,
    bytes: usize,
}

impl Size {
    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        self.rows += 1;
        self.bytes += key.len() + value.len();
    }

    pub fn too_large(self) -> bool {
        self.rows > TXN_ROWS || self.bytes > TXN_BYTES
    }
}
