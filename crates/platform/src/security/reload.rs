//! Follows a node's certificates on disk, so that a renewal needs no restart.
//!
//! The files are read again and again, and not watched: tools replace them by renames and by links.
//!
//! Invariant: only files with which the node could start are put in force. Open connections stay.

use std::{
    fs,
    sync::{Arc, RwLock},
    thread,
    time::Duration,
};

use lockstep_model::NodeId;

use super::{Certs, Identity, Keyring};
use crate::threads;

const READ_INTERVAL: Duration = Duration::from_secs(2);

/// The identity for new connections. Clones see the same one.
#[derive(Clone)]
pub struct LiveIdentity(Arc<RwLock<Arc<Identity>>>);

impl From<Identity> for LiveIdentity {
    fn from(identity: Identity) -> LiveIdentity {
        LiveIdentity(Arc::new(RwLock::new(identity.into())))
    }
}

impl LiveIdentity {
    pub fn current(&self) -> Arc<Identity> {
        self.0.read().unwrap().clone()
    }

    /// Reloads the CAs and the node's certificate whenever they change, for as long as a clone lives.
    /// `host` is where the node runs, if it has replaced another machine.
    pub fn follow(&self, certs: Certs, me: NodeId, host: Option<String>, keyring: Arc<Keyring>) {
        let live = Arc::downgrade(&self.0);
        threads::spawn("certificates", move || {
            let (mut in_force, mut has_warned) = (None, false);
            let load = || {
                host.iter().try_for_each(|host| Identity::check_host(&certs, me, host))?;
                Identity::load_without_root(&certs, me)
            };
            while let Some(live) = live.upgrade() {
                let files = Some([certs.ca(), certs.node(me)].map(|path| fs::read(path).ok()));
                match (files != in_force).then(load) {
                    None => has_warned = false,
                    Some(Ok(identity)) => {
                        keyring.reseal(identity.seal.clone());
                        *live.write().unwrap() = identity.into();
                        if std::mem::replace(&mut in_force, files).is_some() {
                            tracing::info!("{me} has loaded its new certificates");
                        }
                    }
                    Some(Err(error)) if !has_warned => {
                        has_warned = true;
                        tracing::warn!("{error}. {me} keeps the certificates that it has");
                    }
                    Some(Err(_)) => {}
                }
                drop(live);
                thread::sleep(READ_INTERVAL);
            }
        });
    }
}
