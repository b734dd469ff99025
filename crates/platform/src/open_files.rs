//! Shares out the process's limit on open files, so that no caller can take those that stores, logs and peers need.
//!
//! Each node of the process has an equal share. Of that, its API port may use half, and callers on its peer port that have
//! proved nothing an eighth.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rustix::process::{Resource, getrlimit};

/// A higher limit, or none, counts as this.
const MAX_LIMIT: u64 = 1 << 20;
/// Whatever the limit, a node must be reachable.
const MIN_SHARE: usize = 32;

static NODES: AtomicUsize = AtomicUsize::new(1);

/// Call it before the nodes start. Each keeps its share for as long as the process lives.
pub fn share_between(nodes: usize) {
    NODES.store(nodes.max(1), Relaxed);
}

/// How many connections a node's API port may hold.
pub fn for_clients() -> usize {
    share() / 2
}

/// How many connections of unknown callers a node's peer port may hold.
pub fn for_unknown_peers() -> usize {
    share() / 8
}

fn share() -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(MAX_LIMIT).min(MAX_LIMIT);
    (limit as usize / NODES.load(Relaxed)).max(MIN_SHARE)
}
