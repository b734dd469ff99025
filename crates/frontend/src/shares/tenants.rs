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
    time::{Duration, Instant},
};

use lockstep_model::Tenant;
use lockstep_platform::open_files;
use tokio::sync::Semaphore;

use crate::{
    access::guard::Errand,
    frontend::Queries,
    shares::{
        budget::{Pool, PoolAccount, Purpose, Reservation},
        page_room::{MAX_OVERDRAFTS, Overdraft},
        workers::Crew,
    },
};

/// What a connection is counted as: the buffers of HTTP and TLS, when they are full.
pub const CONNECTION_BYTES: usize = 128 << 10;
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub struct Tenancy {
    /// `None` for the node itself.
    pub tenant: Option<Tenant>,
    pub memory: Arc<PoolAccount>,
    monitoring: Arc<PoolAccount>,
    administration: Arc<PoolAccount>,
    connections: Arc<PoolAccount>,
    /// Counts the part of `memory` that is held for HTTP/2's tables.
    pub tables: Arc<PoolAccount>,
    pub overdraft: Overdraft,
    pub crew: OnceLock<Arc<Crew>>,
    pub attempts: crate::access::attempts::Attempts,
    pub queries: tokio::sync::Mutex<Queries>,
    pub relay: crate::watch::relay::Relay,
}

#[derive(Clone)]
struct Pools {
    memory: Arc<Pool>,
    monitoring: Arc<Pool>,
    administration: Arc<Pool>,
    connections: Arc<Pool>,
    overdrafts: Arc<Semaphore>,
}

pub struct Tenancies {
    pools: Pools,
    by_token: Mutex<BTreeMap<Tenant, Arc<Tenancy>>>,
    pub strangers: Arc<Tenancy>,
    pub node: Arc<Tenancy>,
    /// How many connections of strangers fit in the budget.
    pub max_strangers: usize,
    /// Strangers and settled connections together never fill this, so another can always be accepted.
    pub max_connections: usize,
    /// When the log last said that connections have run out.
    warned_at: Mutex<Option<Instant>>,
    /// Calls and requests that were refused because their tenant had no room.
    pub refusals: AtomicU64,
}

impl Tenancies {
    pub fn new(api_bytes: usize) -> Tenancies {
        Tenancies::within(api_bytes, open_files::for_clients())
    }

    /// Sets a sixth of `api_bytes` aside for the connections of strangers, and up to a quarter of
    /// `max_connections`.
    pub fn within(api_bytes: usize, max_connections: usize) -> Tenancies {
        let strangers_bytes = api_bytes / 6;
        let max_strangers = (strangers_bytes / CONNECTION_BYTES).min(max_connections / 4);
        // Few strangers fill their buffers, which leaves this much for their calls and for the
        // two small pools.
        let spare_bytes = strangers_bytes / 2;
        let pools = Pools {
            memory: Pool::new(api_bytes - strangers_bytes),
            monitoring: Pool::new(spare_bytes / 8 * 3),
            // The largest module must fit, even at the smallest budget.
            administration: Pool::new(spare_bytes / 8 * 3),
            connections: Pool::new(max_connections - max_strangers - 1),
            overdrafts: Semaphore::new(MAX_OVERDRAFTS).into(),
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
            max_connections,
            warned_at: Mutex::default(),
            refusals: 0.into(),
        }
    }

    pub fn of(&self, tenant: Tenant) -> Arc<Tenancy> {
        let mut by_token = self.by_token.lock().unwrap();
        if let Some(known) = by_token.get(&tenant) {
            return known.clone();
        }
        by_token.retain(|_, other| {
            Arc::strong_count(other) > 1 || other.memory.held() > 0 || other.attempts.is_in_use()
        });
        let tenancy = Tenancy::new(Some(tenant), &self.pools);
        by_token.insert(tenant, tenancy.clone());
        tenancy
    }

    /// A place for a connection that settles. The one tenant of an open cluster may have them all.
    pub fn descriptor_for(&self, tenancy: &Tenancy, is_secure: bool) -> Option<Reservation> {
        let account = &tenancy.connections;
        let is_within = |_: &_| account.held() + self.max_strangers < self.max_connections;
        let descriptor = match is_secure {
            true => account.reserve(Purpose::Small, 1),
            false => Some(account.charge(1)).filter(is_within),
        };
        if descriptor.is_none() {
            let mut warned_at = self.warned_at.lock().unwrap();
            if warned_at.is_none_or(|at| at.elapsed() >= WARNING_INTERVAL) {
                *warned_at = Some(Instant::now());
                tracing::warn!(
                    "a token has {} connections, and calls on further ones are refused: close idle \
                     connections, or raise the limit on open files",
                    account.held()
                );
            }
        }
        descriptor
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
            overdraft: Overdraft::new(pools.overdrafts.clone()),
            crew: OnceLock::new(),
            attempts: Default::default(),
            queries: Default::default(),
            relay: Default::default(),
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
