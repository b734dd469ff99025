//! Executes one partition's share of the order.
//!
//! The sequencers have already decided which transactions run and in what order. A replica's job is
//! to reach the state that running them one at a time would give, without ever waiting for a disk
//! or for another partition when other work is ready. Because the result is a function of the log,
//! the three replicas of a partition need no leader and write no log of their own.
//!
//! Read the modules in this order:
//!
//! - `replica` and `running`: the phases of a replica's life, and one turn of its loop.
//! - `subscription`: how slices arrive.
//! - `schedule`: the lock queues that decide when each task runs.
//! - `exchange`: loans, by which a transaction uses the rows of several partitions.
//! - `state` and `checkpoint`: the rows in memory, and how they become durable.
//! - `reads`: reads that are in no log, and take no locks. `watches`: those that go on with the changes.
//! - `repair`: what happens to a replica that is wrong or too far behind.
//! - `changes`: the record of what transactions did. `query` has what readers may ask of it.
//! - `moves`: how slots pass to another partition.
//! - `bulk`: whole stores in and out, for migration, backup and restore.
//!
//! Nothing here does I/O. A driver calls any of [`Replica::receive`] and [`Replica::finished`],
//! then [`Replica::poll`] once, and carries out the [`Effects`]. A broken invariant of the
//! replica's own state panics. A corrupt disk or a forked log is a
//! [`Fault`](lockstep_model::store::Fault) instead, on which the driver acts.

mod audience;
mod bulk;
mod changes;
mod checkpoint;
mod context;
mod exchange;
mod job;
mod memo;
mod moves;
#[cfg(test)]
mod no_procedures;
pub mod query;
mod reads;
mod recon;
mod repair;
mod replica;
mod running;
mod schedule;
pub mod settled;
mod spot_checks;
mod state;
mod subscription;
mod watches;

pub use bulk::{Beginning, BuildError, Built, SlotRows, StoreBuilder, read_slot, row_order};
pub use checkpoint::stored_watermark;
pub use job::{Done, Job, Urgency};
use lockstep_model::{Counters, Epoch, NodeId, message::Message, prefetch, read, watch};
pub use memo::Memo;
pub use reads::ReadId;
pub use repair::scrub_stored;
pub use replica::Replica;
pub use schedule::{Hashes, NoHash};
pub use state::layout::slot_of_entry;
pub use state::{checksum, unless_cache_changes};

/// The stored form of a small tag, for tests that damage one.
pub mod pack {
    pub use crate::state::pack::{push, rows};
}

#[derive(Default)]
pub struct Effects {
    pub messages: Vec<(NodeId, Message)>,
    pub jobs: Vec<Job>,
    pub answers: Vec<(query::QueryId, query::Answer)>,
    pub reads: Vec<(ReadId, Result<read::Found, read::Decline>)>,
    pub watches: Vec<(watch::StreamId, watch::Reply)>,
}

#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Whether it is caught up and answering.
    pub serving: bool,
    /// Every transaction up to this epoch has run.
    pub complete: Epoch,
    pub checkpointed: Epoch,
    /// That of the last epoch admitted.
    pub time: lockstep_model::LogTime,
    /// Whether it could restart from that checkpoint by replay, with no sibling's help.
    pub restartable: bool,
    /// Whether it has fetched its state, and has yet to find that the rows add up to their hash.
    pub is_unproven: bool,
    pub open_snapshots: u64,
    pub watches: u64,
    /// How many more bytes of rows fit on its disk. `None` until it runs on its store.
    pub disk_room_bytes: Option<u64>,
    /// The newest epoch that it has been fed, which is therefore committed. `None` until it has
    /// read its checkpoint.
    pub received: Option<Epoch>,
    /// How far `complete` is behind the newest epoch that it has heard of.
    pub lag_epochs: u64,
    /// Siblings whose state hash differs from its own.
    pub hash_disputes: u64,
    /// For how long the checkpoint has been under way, if one is.
    pub checkpoint_age: std::time::Duration,
    /// Whether it has no room, and no compaction can make any.
    pub is_disk_full: bool,
    pub cache_bytes: u64,
    /// The modules that run as machine code.
    pub compiled_modules: u64,
    /// The code of modules that is in memory.
    pub code_bytes: u64,
    pub record_bytes: u64,
    /// The receipts of chosen ids in the stored checkpoint, and about what they take on disk.
    pub receipts: u64,
    pub receipt_bytes: u64,
    /// For how long the disk has room for more, unless it always will at their present pace.
    pub receipts_fit_for: Option<std::time::Duration>,
    /// The most that any tenant has used of its quota of records. At 100 its requests are refused.
    pub record_quota_percent: u64,
    /// Loans and returns kept for other partitions to replay.
    pub sent_log_bytes: u64,
    /// Loans and returns that have arrived and not been used, or that have room reserved.
    pub inbox_bytes: u64,
    /// The part of that which finished tasks have written into loans that have further users.
    pub remnant_bytes: u64,
    /// Slices, loans and returns kept for a sibling that is behind, in memory and on disk.
    pub archive_bytes: u64,
    pub change_log_bytes: u64,
    /// Entries that wait for an earlier epoch to be complete, or for the disk.
    pub pending_entry_bytes: u64,
    /// The first part of the change log that it lacks.
    pub change_gap: Option<std::ops::Range<lockstep_model::Position>>,
    /// Whether neither sibling has any of what the change log lacks.
    pub is_change_gap_lasting: bool,
    /// The part of its change log in which partitions that have since been removed may have run transactions.
    pub retired_changes: std::ops::Range<lockstep_model::Position>,
    /// Unfinished tasks.
    pub task_bytes: u64,
    /// Whether it holds rows of slots that its partition does not own, as it does during a move.
    pub has_foreign_rows: bool,
    /// For an operator: why the replica is not serving, how far a state transfer has got, and
    /// which hashes do not match.
    pub notes: Vec<String>,
    pub counters: Counters,
}
