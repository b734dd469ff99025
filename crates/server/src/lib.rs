//! Runs a node as a process.

mod cluster_file;

pub use cluster_file::{ClusterFile, ClusterFileError, NodeEntry, Tuning};

/// 64 bits that the operating system's randomness decides.
fn entropy() -> u64 {
    use std::hash::{BuildHasher, RandomState};
    RandomState::new().hash_one(())
}
