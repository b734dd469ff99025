//! A node's memory budget, and how it is divided.
//!
//! Everything in a node that grows with its load has a share of one budget, and stops growing at
//! that share. The shares are fixed, so a flood in one place cannot take memory from another, and
//! they leave room for the copies that the allocator and the encoders make in passing.
//!
//! Outcomes never depend on a share, so the nodes of one cluster may have different budgets.

/// The shares, in bytes. A node uses those of its own role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Memory {
    pub budget_bytes: usize,

    /// A replica's cached rows.
    pub cache_bytes: usize,
    /// A replica's request records.
    pub record_bytes: usize,
    /// A checkpoint is taken early once this much has been written or received since the last.
    /// Twice as much may wait for a checkpoint while another is being stored.
    pub checkpoint_bytes: usize,
    /// The parcels that a replica keeps for their receivers to replay.
    pub kept_bytes: usize,
    /// A replica's unfinished tasks.
    pub task_bytes: usize,
    /// The parcels that have reached a replica and not been used.
    pub inbox_bytes: usize,
    /// The rows that a replica is reading from disk.
    pub load_bytes: usize,
    /// A replica's compiled modules.
    pub module_bytes: usize,

    /// The untrimmed log of a sequencer's lane. Slices cut from other lanes' logs may take as much.
    pub log_bytes: usize,
    /// Requests that a sequencer has accepted and not answered.
    pub pending_bytes: usize,
}

impl Memory {
    /// The largest legal transaction needs several copies of 8 MiB on its way.
    pub const MIN_BUDGET_BYTES: usize = 512 << 20;
    pub const REPLICA_DEFAULT_BYTES: usize = 4 << 30;
    pub const SEQUENCER_DEFAULT_BYTES: usize = 8 << 30;

    /// Divides a budget.
    pub fn of(budget_bytes: usize) -> Memory {
        let part = budget_bytes / 64;
        Memory {
            budget_bytes,
            cache_bytes: 8 * part,
            record_bytes: 20 * part,
            checkpoint_bytes: part,
            kept_bytes: 4 * part,
            task_bytes: 2 * part,
            inbox_bytes: part,
            load_bytes: part,
            module_bytes: 2 * part,
            log_bytes: 12 * part,
            pending_bytes: 4 * part,
        }
    }
}
