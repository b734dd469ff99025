//! Runs a node as a process: the thin driver that gives the pure [`Sequencer`] and [`Replica`]
//! their sockets, disks and clock. It knows nothing of the protocol.
//!
//! One *core thread* owns the protocol and the peers' sockets. Each turn it reads all that is
//! ready, feeds the core, polls it once and writes. What could block or can be done elsewhere is on
//! other threads, and crosses over in batches: the public API, the log's syncs, a replica's reads
//! and checkpoints.
//!
//! [`Sequencer`]: lockstep_sequencer::Sequencer
//! [`Replica`]: lockstep_executor::Replica

mod address;
mod api;
mod cluster_file;
mod drain;
mod jobs;
mod log_writer;
mod membership;
mod node;
mod reactor;
mod replica;
mod rollback_guard;
mod security;
mod sequencer;
mod threads;
mod transport;
mod vitals;

pub use api::json::{answer as answer_json, data as data_json, tokens as tokens_json};
pub use cluster_file::{ClusterFile, ClusterFileError, NodeEntry, Tuning};
pub use node::{
    NodeError, NodeOptions, Protection, check_node, claim_name, claimed_address, run_node,
};
pub use security::{Certs, CertsError};
pub use vitals::resident_bytes;

/// Ways in for the targets in `tests/fuzz/`.
#[cfg(fuzzing)]
pub mod fuzz {
    pub use crate::{api::fuzz::*, transport::fuzz::*};
}

/// 64 bits that the operating system's randomness decides.
fn entropy() -> u64 {
    use std::hash::{BuildHasher, RandomState};
    RandomState::new().hash_one(())
}
