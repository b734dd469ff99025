//! How many callers the proxy takes, so that they use up neither its files nor its memory.
//!
//! A connection that finds no place is told `overloaded`, and is closed. A few files are set aside for that, and while
//! those are in use too, further connections wait in the kernel.
//!
//! Invariant: callers never have the files that the client needs to reach the cluster.

use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{
    net::connection::HEADER_BYTES,
    shares::budget::{PoolAccount, Purpose, Reservation},
};

/// For the runtime, the CA's file, the resolver and the question of who calls.
const OWN_FILES: usize = 32;
/// The client has a channel, a pipeline and a call for watches to a node, and may be probing it.
const FILES_PER_NODE: usize = 4;
/// One in this many of the callers' files is for turning them away.
const REFUSING_DIVISOR: usize = 16;

pub struct Places {
    files: Arc<Semaphore>,
    served: Arc<Semaphore>,
    memory: Arc<PoolAccount>,
}

/// A connection that is served holds one.
pub struct Place {
    _served: OwnedSemaphorePermit,
    _buffers: Reservation,
}

impl Places {
    pub fn new(nodes: usize, memory: Arc<PoolAccount>) -> Places {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        // Memory runs out long before this many.
        let limit = limit.min(1 << 14) as usize;
        let files = limit - (OWN_FILES + FILES_PER_NODE * nodes).min(limit / 2);
        let served = files - files.div_ceil(REFUSING_DIVISOR);
        Places {
            files: Semaphore::new(files).into(),
            served: Semaphore::new(served).into(),
            memory,
        }
    }

    /// Waits until another connection may be accepted.
    pub async fn file(&self) -> OwnedSemaphorePermit {
        self.files.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Connections leave room for the calls that they are to carry.
    pub fn take(&self) -> Option<Place> {
        let _served = self.served.clone().try_acquire_owned().ok()?;
        Some(Place { _served, _buffers: self.memory.reserve(Purpose::Medium, HEADER_BYTES)? })
    }
}
