//! Records what the partition's transactions did, for backups, exports and feeds.
//!
//! Only a transaction's host sees it whole: a return nets the writes of a bundle, and deposits reach their homes
//! as sums. So the host writes the transaction's *entry*, with the rows before and after. Every replica of the
//! host writes the same. A cluster's history is the entries of all its partitions, merged by position.
//!
//! Tasks finish out of order, and the [change log](lockstep_model::change_log) is in order. So an entry is
//! *pending* until its epoch is complete and a sibling has agreed on its hash (`repair/agreement.rs`). A job then sorts
//! the epoch's entries into the log. So a repair, which replaces the pending entries, finds nothing wrong in the log.
//!
//! - `recorder` writes entries, and holds the pending ones.
//! - `pending` stores those with a checkpoint, since no replay will run their transactions again.
//! - `jobs` write and read the log.
//! - `keeper` decides when to append and trim, and fills gaps from a sibling.
//! - `tail` holds the newest blocks for a feed.
//!
//! Invariants:
//!
//! - A block of the log holds every entry of its range.
//! - Each entry of a checkpoint's finished tasks is in the checkpoint, or was synced in the log before it, or
//!   lies in a gap. A restore cuts the log back to that checkpoint, so replay makes no entry twice.
//! - No transaction waits for a reader, nor fails because the log cannot be written.

mod hosts;
mod jobs;
mod keeper;
mod pending;
mod recorder;
mod tail;

pub use hosts::Hosts;
pub use jobs::{Reading, Writing, Written};
pub use keeper::{Keeper, Situation};
pub use pending::PendingEntries;
pub use recorder::{Recorder, Recording};
