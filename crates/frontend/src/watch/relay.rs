//! How a sequencer reaches the replicas for its callers' watches. Each token has one hub, so it needs one call for each
//! partition, however many calls it has here.

use std::sync::{Arc, Mutex, Weak};

use axum::http::HeaderMap;
use lockstep_api as api;
use lockstep_client::{Credentials, Error, WatchHost, WatchHub, Watches};
use lockstep_model::{NodeId, PartitionId, Placement};

use crate::{
    Client, Frontend,
    access::guard,
    shares::budget::{PoolAccount, Purpose, Reservation},
};

#[derive(Default)]
pub struct Relay(Mutex<Weak<WatchHub>>);

pub(crate) fn watches(frontend: &Arc<Frontend>, client: &Client, headers: &HeaderMap) -> Watches {
    let mut known = client.tenancy.relay.0.lock().unwrap();
    let hub = known.upgrade().unwrap_or_else(|| {
        WatchHub::new(Host {
            frontend: frontend.clone(),
            token: String::from_utf8_lossy(guard::bearer(headers).unwrap_or_default()).into(),
            held: client.account.charge(0).into(),
            account: client.account.clone(),
        })
    });
    *known = Arc::downgrade(&hub);
    hub.watches()
}

struct Host {
    frontend: Arc<Frontend>,
    token: String,
    account: Arc<PoolAccount>,
    held: Mutex<Reservation>,
}

impl WatchHost for Host {
    fn placement(&self) -> Placement {
        self.frontend.shape.get().placement.clone()
    }

    fn source(&self, partition: PartitionId, failures: usize) -> Option<(String, api::Node)> {
        let replica = NodeId::Replica(partition, self.frontend.me.zone().plus(failures as u32));
        Some((self.frontend.identity().to_string(), self.frontend.node(replica)))
    }

    fn credentials(&self) -> Result<Credentials, Error> {
        let secure = self.frontend.ca.as_ref().map(|ca| Credentials::new(ca, &self.token));
        Ok(secure.transpose()?.unwrap_or_default())
    }

    fn hold(&self, bytes: usize) -> bool {
        self.held.lock().unwrap().resize(bytes);
        self.account.room(Purpose::Large).is_some()
    }
}
