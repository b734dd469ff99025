//! How a sequencer reaches the replicas for its callers' watches. Each token has one hub, so it needs one call for each
//! partition, however many calls it has here. The hub presents this sequencer's own history mark, and believes only a
//! replica whose marks this history leads to.

use std::sync::{Arc, Mutex, Weak};

use axum::http::HeaderMap;
use futures::{
    FutureExt,
    future::{BoxFuture, ready},
};
use lockstep_api as api;
use lockstep_client::{Credentials, Error, WatchHost, WatchHub, Watches};
use lockstep_model::{NodeId, PartitionId, Placement, history::Mark};

use crate::{
    Client, Frontend,
    access::guard,
    shares::budget::{PoolAccount, Purpose},
};

#[derive(Default)]
pub struct Relay(Mutex<Weak<WatchHub>>);

pub(crate) fn watches(frontend: &Arc<Frontend>, client: &Client, headers: &HeaderMap) -> Watches {
    let mut known = client.tenancy.relay.0.lock().unwrap();
    let hub = known.upgrade().unwrap_or_else(|| {
        WatchHub::new(
            Host {
                frontend: frontend.clone(),
                token: String::from_utf8_lossy(guard::bearer(headers).unwrap_or_default()).into(),
                newest: Mutex::default(),
            },
            share_of(&client.account, usize::MAX),
        )
    });
    *known = Arc::downgrade(&hub);
    hub.watches()
}

struct Host {
    frontend: Arc<Frontend>,
    token: String,
    /// The greatest mark of a replica, which may be ahead of this sequencer.
    newest: Mutex<Option<Mark>>,
}

/// Charges the account for a hub, which is full at `max_bytes`, or once the account has no room for what is large.
pub fn share_of(
    account: &Arc<PoolAccount>,
    max_bytes: usize,
) -> impl FnMut(usize) -> bool + Send + use<> {
    let (account, mut held) = (account.clone(), account.charge(0));
    move |bytes| {
        held.resize(bytes);
        bytes < max_bytes && account.room(Purpose::Large).is_some()
    }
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

    fn mark(&self) -> String {
        let history = &self.frontend.history;
        let newest = *self.newest.lock().unwrap();
        let heard = newest.filter(|&it| history.leads_to(it)).map(|it| it.to_string());
        history.mark().max(heard.unwrap_or_default())
    }

    fn hear<'a>(&'a self, mark: String, _: &'a str, _: u64) -> BoxFuture<'a, bool> {
        // A replica of 0.3.0 gives none.
        let Ok(mark) = mark.parse::<Mark>() else { return ready(true).boxed() };
        let history = &self.frontend.history;
        let is_own = history.leads_to(mark);
        let mut newest = self.newest.lock().unwrap();
        if is_own && newest.is_none_or(|it| it.epoch < mark.epoch || !history.leads_to(it)) {
            *newest = Some(mark);
        }
        ready(is_own).boxed()
    }
}
