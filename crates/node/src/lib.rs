//! Runs a node as a process: the thin driver that gives the pure [`Sequencer`] and [`Replica`]
//! their sockets, disks and clock. The public API is in `lockstep-frontend`.
//!
//! One *core thread* owns the protocol and the peers' sockets. Each turn it reads all that is
//! ready, feeds the core, polls it once and writes. What could block or can be done elsewhere is on
//! other threads, and crosses over in batches: the public API, the log's syncs, a replica's reads
//! and checkpoints. The replicas of a [`Process`] share their core threads.
//!
//! [`Sequencer`]: lockstep_sequencer::Sequencer
//! [`Replica`]: lockstep_executor::Replica

mod backup;
mod branches;
mod doubted;
mod drain;
mod era_logs;
mod eras;
mod folder_watch;
mod forgotten_claim;
mod founders_note;
mod founding;
mod handover;
mod jobs;
mod listen;
mod log_writer;
mod memo_file;
mod node;
mod own_name;
mod process;
mod registrar;
mod replica;
mod retired_logs;
mod rollback_guard;
mod sequencer;
mod stop_signals;
mod transport;
mod wall_clock;

pub use backup::{Passing, Patience, open_target};
pub use founding::{has_never_joined, has_never_run};
pub use handover::Handover;
pub use listen::Listen;
pub use node::{
    NodeError, NodeOptions, Protection, await_lane, check_node, claim_name, claimed_address,
    make_founder, open_in_any_format,
};
pub use process::Process;
#[cfg(fuzzing)]
pub use transport::fuzz;
