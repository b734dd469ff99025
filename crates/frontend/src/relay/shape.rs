//! The cluster's partitions and slot map, as this node's core last knew them.
//!
//! The API's threads route requests by it, and describe it to clients. If it is out of date, the core routes again.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use arc_swap::{ArcSwap, Guard};
use lockstep_model::{Config, NodeId, era::Era};
use lockstep_platform::{ClusterFile, security::Keyring};

pub struct Shape {
    /// The first configuration that was seen with the present shape.
    config: ArcSwap<Config>,
    seen_version: AtomicU32,
    /// In a secure cluster: who is told of revocations, and the version of the last that it was told.
    pub(crate) keyring: OnceLock<Arc<Keyring>>,
    told_version: AtomicU32,
}

impl Shape {
    pub(crate) fn new(cluster: &ClusterFile) -> Shape {
        let first = cluster
            .era
            .as_ref()
            .map_or_else(|| Config::first(cluster.topology()), Era::first_config);
        Shape {
            keyring: OnceLock::new(),
            told_version: 0.into(),
            seen_version: first.version.into(),
            config: ArcSwap::from_pointee(first),
        }
    }

    /// The core's thread calls this in every turn.
    #[inline]
    pub fn publish(&self, config: &Arc<Config>) {
        if config.version != self.told_version.load(Relaxed)
            && let Some(keyring) = self.keyring.get()
        {
            self.told_version.store(config.version, Relaxed);
            keyring.follow_log(&config.revoked);
        }
        if config.version > self.seen_version.load(Relaxed) {
            self.seen_version.store(config.version, Relaxed);
            let old = self.get();
            if (old.placement.version(), &old.standby, old.lane_change)
                != (config.placement.version(), &config.standby, config.lane_change)
            {
                self.config.store(config.clone());
            }
        }
    }

    #[inline]
    pub(crate) fn get(&self) -> Guard<Arc<Config>> {
        self.config.load()
    }
}

/// The nodes that clients are told of. Those of a joining partition may not have been started yet.
pub(crate) fn listed_nodes(config: &Config) -> impl Iterator<Item = NodeId> {
    let is_joining =
        |node: &NodeId| matches!(*node, NodeId::Replica(of, _) if config.is_joining(of));
    config.topology().nodes().filter(move |node| !is_joining(node))
}

pub(crate) fn retired_registrars(config: &Config) -> impl Iterator<Item = NodeId> {
    config.registrars.iter().copied().filter(|&it| !config.topology().contains(it))
}
