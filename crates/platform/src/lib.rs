//! What a node's public API and its driver both stand on: the description of the cluster, the
//! node's credentials, and the operating system's addresses, threads and timers.

pub mod address;
mod build_name;
mod children;
mod cluster_file;
pub mod membership;
pub mod memory_limit;
pub mod open_files;
pub mod reactor;
pub mod security;
pub mod successor;
pub mod threads;
pub mod usage;

pub use build_name::build_name;
pub use children::die_with_parent;
pub use cluster_file::{ClusterFile, ClusterFileError, NodeEntry, Overrides};
pub use security::{Certs, CertsError};

/// 64 bits that the operating system's randomness decides.
pub fn entropy() -> u64 {
    use std::hash::{BuildHasher, RandomState};
    RandomState::new().hash_one(())
}

/// A new history's secret.
pub fn secret() -> lockstep_model::Secret {
    let random = ring::rand::generate(&ring::rand::SystemRandom::new());
    lockstep_model::Secret(random.expect("the system has randomness").expose())
}
