//! What the API keeps for each tenant, so that one token's load falls on that token alone.
//!
//! A tenant has an account of memory, an account of connections, a crew of threads, and a queue to
//! the core. Two tenants have no token. *Strangers* are callers that have shown none, and the *node*
//! itself runs the transactions that manage tokens and modules. Neither draws on the tokens' pool.
//!
//! Two small pools lie outside the tokens' pool, so that a node which is full can still be watched
//! and steered. Any token may draw on one, for status and metrics. Only administrators draw on the
//! other. [`Tenancy::account_for`] chooses.
//!
//! Invariant: a token has at most one [`Tenancy`], which lives for as long as it holds anything.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, OnceLock, atomic::AtomicU64},
};

use lockstep_model::Tenant;
use rustix::process::{Resource, getrlimit};

use crate::{
    budget::{Pool, PoolAccount, Purpose},
    frontend::Queries,
    guard::Errand,
    workers::Crew,
};

/// What a connection is counted as: the buffers of HTTP and TLS, when they are full.
pub const CONNECTION_BYTES: usize = 128 << 10;

pub struct Tenancy {
    /// `None` for the node itself.
    pub tenant: Option<Tenant>,
    pub memory: Arc<PoolAccount>,
    monitoring: Arc<PoolAccount>,
    administration: Arc<PoolAccount>,
    pub connections: Arc<PoolAccount>,
    /// Counts the part of `memory` that is held for HTTP/2's tables.
    pub tables: Arc<PoolAccount>,
    pub crew: OnceLock<Arc<Crew>>,
    pub queries: tokio::sync::Mutex<Queries>,
}

#[derive(Clone)]
struct Pools {
    memory: Arc<Pool>,
    monitoring: Arc<Pool>,
    administration: Arc<Pool>,
    connections: Arc<Pool>,
}

pub struct Tenancies {
    pools: Pools,
    by_token: Mutex<BTreeMap<Tenant, Arc<Tenancy>>>,
    pub strangers: Arc<Tenancy>,
    pub node: Arc<Tenancy>,
    /// How many connections of strangers fit in the budget.
    pub max_strangers: usize,
    /// Calls and requests that were refused because their tenant had no room.
    pub refusals: AtomicU64,
}

/// Clients get half of the file descriptors at most, so that they cannot starve the disk or the peers.
pub fn max_connections() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 20) as usize / 2
}

impl Tenancies {
    /// Sets a sixth of `api_bytes` aside for the connections of strangers, and up to half of the
    /// file descriptors.
    pub fn new(api_bytes: usize) -> Tenancies {
        let strangers_bytes = api_bytes / 6;
        let max_strangers = (strangers_bytes / CONNECTION_BYTES).min(max_connections() / 2);
        // Few strangers fill their buffers, which leaves this much for their calls and for the
        // two small pools.
        let spare_bytes = strangers_bytes / 2;
        let pools = Pools {
            memory: Pool::new(api_bytes - strangers_bytes),
            monitoring: Pool::new(spare_bytes / 8 * 3),
            // The largest module must fit, even at the smallest budget.
            administration: Pool::new(spare_bytes / 8 * 3),
            connections: Pool::new(max_connections() - max_strangers),
        };
        let apart = |tenant, bytes| {
            Tenancy::new(tenant, &Pools { memory: Pool::new(bytes), ..pools.clone() })
        };
        Tenancies {
            by_token: Mutex::default(),
            strangers: apart(Some(Tenant::ANYONE), spare_bytes / 4),
            // The node acts only for calls that hold reservations of their own.
            node: apart(None, usize::MAX),
            pools,
            max_strangers,
            refusals: 0.into(),
        }
    }

    pub fn of(&self, tenant: Tenant) -> Arc<Tenancy> {
        let mut by_token = self.by_token.lock().unwrap();
        if let Some(known) = by_token.get(&tenant) {
            return known.clone();
        }
        by_token.retain(|_, other| Arc::strong_count(other) > 1 || other.memory.held() > 0);
        let tenancy = Tenancy::new(Some(tenant), &self.pools);
        by_token.insert(tenant, tenancy.clone());
        tenancy
    }

    /// What all tokens have reserved together.
    pub fn held_bytes(&self) -> usize {
        self.pools.memory.held()
    }
}

impl Tenancy {
    fn new(tenant: Option<Tenant>, pools: &Pools) -> Arc<Tenancy> {
        Arc::new(Tenancy {
            tenant,
            memory: pools.memory.open_account(),
            monitoring: pools.monitoring.open_account(),
            administration: pools.administration.open_account(),
            connections: pools.connections.open_account(),
            tables: Pool::new(usize::MAX).open_account(),
            crew: OnceLock::new(),
            queries: Default::default(),
        })
    }

    /// The account that pays for a call which has been authorised.
    pub fn account_for(&self, errand: Errand, is_admin: bool) -> &Arc<PoolAccount> {
        let spare = if is_admin { &self.administration } else { &self.monitoring };
        match errand {
            Errand::Administration => spare,
            // The spare pools are too small for the status calls of a large fleet of clients.
            Errand::Monitoring if spare.room(Purpose::Small) > self.memory.room(Purpose::Small) => {
                spare
            }
            Errand::Monitoring | Errand::Ordinary => &self.memory,
        }
    }
}
