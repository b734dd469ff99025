//! What a node's public API and its driver both stand on: the description of the cluster, the
//! node's credentials, and the operating system's addresses, threads and timers.

pub mod address;
mod build_name;
mod children;
mod cluster_file;
pub mod membership;
pub mod memory_limit;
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

/// A trial's switches. They are `TRIAL`, or else drawn anew every two seconds, alike on all machines.
#[allow(clippy::all)]
pub fn trial() -> u64 {
    static FIXED: std::sync::LazyLock<Option<u64>> =
        std::sync::LazyLock::new(|| std::env::var("TRIAL").ok().map(|it| it.parse().unwrap()));
    FIXED.unwrap_or_else(|| {
        let mut x = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 2).wrapping_mul(0x9e3779b97f4a7c15);
        x = (x ^ x >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        x = (x ^ x >> 27).wrapping_mul(0x94d049bb133111eb);
        x ^= x >> 31;
        static SMALL: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("SMALL").is_ok());
        x & 0xfffc | if *SMALL { (x >> 32) % 2 * 3 } else { 1 + (x >> 32) % 3 }
    })
}
pub static SPINS: std::sync::atomic::AtomicBool = std::sync::atomic::AtomicBool::new(false);
