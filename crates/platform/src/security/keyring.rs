//! A node's own copy of the table of tokens, against which it checks every call.
//!
//! The copy only ever moves to a newer version, and is kept in the node's folder. So a node knows
//! its callers with every other node down, even after a restart. But it may have slept through a
//! revocation, so it runs no transaction until its copy is *confirmed* by another sequencer's.

use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::{
        Arc, RwLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use crossbeam_channel::{Receiver, Sender};

use super::{Grant, Identity, Listed, SECRET, Table, Versioned, table, write};
use crate::{reactor::Inbox, threads};

const FILE: &str = "tokens.json";
const STORE_RETRY: Duration = Duration::from_secs(1);

pub struct Keyring {
    root_hash: String,
    held: RwLock<Held>,
    version: AtomicU64,
    stored_version: AtomicU64,
    confirmed: AtomicBool,
    to_store: Sender<()>,
    /// Wakes the core thread, to tell the neighbours.
    pub(super) changed: Arc<Inbox<()>>,
}

#[derive(Default)]
struct Held {
    table: Arc<Table>,
    /// By hash. A comparison's timing could only tell of a hash, which opens nothing.
    grants: BTreeMap<String, Arc<Grant>>,
}

impl Keyring {
    pub fn open(folder: &Path, identity: &Identity, changed: Arc<Inbox<()>>) -> Arc<Keyring> {
        let path = folder.join(FILE);
        let table = fs::read(&path).and_then(|bytes| Ok(Table::decode(&bytes)?));
        let table = table.unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!("cannot read {}: {error}. A peer will send it", path.display());
            }
            Table::default()
        });
        let (version, mut held) = (table.version, Held::default());
        held.replace(table, &identity.root_hash);
        let (to_store, changes) = crossbeam_channel::bounded(1);
        let keyring = Arc::new(Keyring {
            root_hash: identity.root_hash.clone(),
            held: held.into(),
            version: version.into(),
            stored_version: version.into(),
            confirmed: false.into(),
            to_store,
            changed,
        });
        let weak = Arc::downgrade(&keyring);
        threads::spawn("tokens", move || store(weak, path, changes));
        keyring
    }

    pub fn find(&self, token: &[u8]) -> Option<Arc<Grant>> {
        let hash = table::hash(token);
        self.held.read().unwrap().grants.get(&hash).cloned()
    }

    pub fn root_hash(&self) -> &str {
        &self.root_hash
    }

    pub fn table(&self) -> Arc<Table> {
        self.held.read().unwrap().table.clone()
    }

    pub fn version(&self) -> u64 {
        self.version.load(SeqCst)
    }

    /// The version that would be in force after a power cut.
    pub fn stored_version(&self) -> u64 {
        self.stored_version.load(SeqCst)
    }

    pub fn is_confirmed(&self) -> bool {
        self.confirmed.load(SeqCst)
    }

    pub(super) fn confirm(&self) {
        self.confirmed.store(true, SeqCst);
    }

    /// Puts a committed table in force, unless one as new already is.
    pub fn adopt(&self, table: Table) {
        let (mut held, version) = (self.held.write().unwrap(), table.version);
        if !table.supersedes(&held.table) {
            return;
        }
        held.replace(table, &self.root_hash);
        self.version.store(version, SeqCst);
        drop(held);
        tracing::info!("version {version} of the table of tokens is in force");
        _ = self.to_store.try_send(());
        _ = self.changed.offer((), 1);
    }
}

impl Held {
    fn replace(&mut self, table: Table, root_hash: &str) {
        let mut before = std::mem::take(&mut self.grants);
        for Listed { name, hash, rights, tenant, weight } in table.in_force(root_hash) {
            let grant =
                before.remove(hash).unwrap_or_else(|| Grant::new(name, rights, tenant).into());
            grant.set_weight(weight);
            self.grants.insert(hash.into(), grant);
        }
        before.values().for_each(|gone| gone.revoke());
        self.table = table.into();
    }
}

fn store(keyring: Weak<Keyring>, path: PathBuf, changes: Receiver<()>) {
    while changes.recv().is_ok()
        && let Some(keyring) = keyring.upgrade()
    {
        let table = keyring.table();
        match write(&path, SECRET, &table.encode()) {
            Ok(()) => keyring.stored_version.store(table.version, SeqCst),
            Err(error) => {
                tracing::error!("{error}");
                thread::sleep(STORE_RETRY);
                _ = keyring.to_store.try_send(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lockstep_model::Weight;

    use super::*;
    use crate::security::Rights;

    #[test]
    fn a_new_weight_reaches_the_grant_that_an_open_call_holds() {
        let [light, heavy] = [2, 200].map(|number: u8| Weight(number.try_into().unwrap()));
        let table = Table::default().with("checkout", "hash", Rights::ADMIN, light).unwrap();
        let mut held = Held::default();
        held.replace(table.clone(), "root hash");
        let grant = held.grants["hash"].clone();
        assert_eq!(grant.weight(), light);

        let stored = table.with_weight("checkout", heavy).unwrap().encode();
        held.replace(Table::decode(&stored).unwrap(), "root hash");
        assert_eq!((grant.weight(), grant.is_revoked()), (heavy, false));
        assert_eq!(held.grants["root hash"].weight(), Weight::default());
    }
}
