//! One member of a Raft group. A lane and the epoch log are each such a group.
//!
//! The library does the replication and counts the votes. This adds what it leaves out: fast,
//! ranked elections (`timer`), and safety when a disk comes back old or empty (`recovery_peer` has the reasoning,
//! and `rejoin` acts on it).

mod durable;
mod environment;
mod group;
mod log;
mod recovery_peer;
mod timer;
mod wire;

pub use environment::Environment;
pub use group::{Group, LogEvidence};
pub use log::Log;
pub use recovery_peer::{first_term_of, generation_of};
