//! Runs the real sequencers and replicas in a simulated world, on one thread, from one seed.
//!
//! A seed draws a [`Scenario`]: a cluster, its load and its faults. The [`World`] plays it and
//! checks everything that the nodes say and store against a serial run of the log. Then it heals
//! every fault and demands progress. Work has [`Costs`] in time, and memory is held to its shares.
//! A broken promise is a panic, which [`sweep`] catches and reports with its seed.
//! `crates/sim/README.md` has the whole picture.

mod audit;
mod backups;
mod clients;
mod configuring;
mod connections;
pub mod copies;
mod cost;
mod dice;
mod driver;
mod environment;
mod eras;
mod faults;
mod fencing;
mod footprint;
mod genesis;
mod gossip;
mod id_rules;
mod log_disk;
mod log_history;
mod machine;
mod moves;
mod nemesis;
mod network;
mod operator;
mod oracle;
mod procedures;
mod reads;
mod registrar;
mod replaced;
mod scenario;
mod service;
mod settle;
mod slowness;
mod stages;
mod state_copy;
mod state_disk;
mod streams;
mod sweep;
mod syncs;
mod tally;
mod traffic;
mod wall_clock;
mod watch;
mod watchers;
mod witness;
mod workload;
mod world;

pub use backups::target::target_holding;
pub use cost::Costs;
pub use environment::trace;
pub use id_rules::dated_id;
pub use machine::Backup;
pub use nemesis::Incident;
pub use scenario::Scenario;
pub use slowness::Slowness;
pub use state_disk::store_in_memory;
pub use sweep::{Failure, Sweep, sweep};
pub use tally::{Seen, Tally};
pub use traffic::Traffic;
pub use workload::{Kind, RANDOM};
pub use world::World;

/// The world's own time, which no node can read.
pub type Micros = u64;
pub const MS: Micros = 1000;
pub const SECOND: Micros = 1000 * MS;
