//! Limits on one transaction. Outcomes depend on them, so they are part of the engine's behaviour:
//! changing one means a new [`FORMAT_VERSION`](crate::codec::FORMAT_VERSION).

pub const KEY_BYTES: usize = 1024;
/// What can be put. Deposits may add [a little](crate::DEPOSIT_TAIL_BYTES) behind that.
pub const VALUE_BYTES: usize = 256 << 10;
pub const ID_BYTES: usize = 256;
/// The name of a module or of a procedure in it.
pub const NAME_BYTES: usize = 64;
pub const MODULE_BYTES: usize = 1 << 20;

/// How many different builds of a module the catalog keeps, the current one included.
pub const KEPT_DIGESTS: usize = 4;
/// The catalog and each module's current code are in every replica's memory, so the API bounds the number
/// of modules, their code together, and the procedures that one module has disabled.
pub const MODULES: usize = 1024;
pub const CATALOG_BYTES: usize = 32 << 20;
pub const DISABLED_PROCEDURES: usize = 256;
/// How many replaced versions the catalog remembers, of all modules together, to answer late copies
/// of the changes that created them.
pub const REPLACED_VERSIONS: usize = 4 * MODULES;
/// How many spans of older versions with the same code it remembers of each module. A span takes about
/// 300 bytes, and counts once more for each procedure that its first version had disabled.
pub const VERSION_SPANS: usize = 16;

/// Keys and prefixes declared, and also arguments passed.
pub const KEYS: usize = 4096;
/// Ranges declared. Each may add a whole allowance to a shared loan.
pub const RANGES: usize = 16;
/// Keys declared only for deposits. Further ones count as written. No allowance covers the rows of
/// deposits, so their number has to bound that work.
pub const DEPOSIT_KEYS: usize = 8;
/// What a request carries, what a transaction reads, and what it writes: each on its own.
pub const TXN_BYTES: usize = 8 << 20;
/// Rows that a transaction reads, and rows that it writes: each on its own.
pub const TXN_ROWS: usize = 16_384;
/// A transaction that names up to this many partitions may read all of that from any one of them.
/// Each doubling of their number halves what it may read from one, down to [`PARTITION_BYTES`].
pub const FULL_PARTITIONS: usize = 8;
pub const PARTITION_BYTES: usize = 1 << 20;
/// What a procedure may spend. Most instructions cost 1, and 1 takes about a nanosecond at most.
/// Instrumented for fuzzing it takes a hundred, and endless loops would use up the whole run.
pub const FUEL: u64 = if cfg!(fuzzing) { 500_000 } else { 16_000_000 };
/// What a procedure returns.
pub const RESULT_BYTES: usize = 4 << 20;
/// What a transaction returns if it has an idempotency record, which keeps that in memory for minutes.
pub const RECORDED_BYTES: usize = 64 << 10;
/// The message of an abort. Longer ones are cut.
pub const MESSAGE_BYTES: usize = 512;
