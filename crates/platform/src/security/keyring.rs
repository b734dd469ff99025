//! A node's own copy of the table of tokens, against which it checks every call.
//!
//! [`TableCopy`] has the rules by which the copy changes. It is kept in the node's folder, under the
//! node's [`Seal`], so a node knows its callers with every other node down, even after a restart. But it
//! may have slept through a revocation, so it runs no transaction until its copy is *confirmed* by
//! another sequencer's, and *checked* against the catalog.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    sync::{
        Arc, RwLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread,
    time::Duration,
};

use crossbeam_channel::{Receiver, Sender};
use lockstep_membership::copy::{Claims, TableCopy};
use lockstep_model::revoked::Revoked;
use lockstep_storage::files;

use super::{
    CertsError, Grant, Identity, Listed, SECRET, Seal, Table, failed, secret,
    table::{ROOT, mark_of_root},
    touch::Touch,
};
use crate::{reactor::Inbox, threads};

const FILE: &str = "tokens.json";
const STORE_RETRY: Duration = Duration::from_secs(1);

pub struct Keyring {
    root_hash: String,
    seal: RwLock<Seal>,
    held: RwLock<Held>,
    /// Counts the times that the core's thread has been given something to tell.
    news: AtomicU64,
    stored_version: AtomicU64,
    confirmed: AtomicBool,
    /// Mirrors the copy's, so that a transaction takes no lock.
    checked: AtomicBool,
    pub touch: Touch,
    to_store: Sender<()>,
    /// Wakes the core thread, to tell the neighbours.
    pub(super) changed: Arc<Inbox<()>>,
}

struct Held {
    copy: TableCopy<Table>,
    /// By hash. A comparison's timing could only tell of a hash, which opens nothing.
    grants: BTreeMap<String, Arc<Grant>>,
    /// The hashes that the latest change of the copy has put out of force.
    just_revoked: Vec<String>,
    /// What the epoch log says, which the copy may not show yet.
    revoked_in_log: Revoked,
}

impl Keyring {
    pub fn open(folder: &Path, identity: &Identity, changed: Arc<Inbox<()>>) -> Arc<Keyring> {
        let path = folder.join(FILE);
        let seal = identity.seal.clone();
        let unsealed = || io::Error::other("it is damaged, or this node did not write it");
        let table = fs::read(&path).and_then(|stored| seal.open(&stored).ok_or_else(unsealed));
        let table = table.unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(
                    "cannot read {}: {error}. A peer will send it",
                    files::shown(&path).display()
                );
            }
            Table::default()
        });
        let (version, held) = (table.version, Held::new(table, &identity.root_hash));
        let (to_store, changes) = crossbeam_channel::bounded(1);
        let keyring = Arc::new(Keyring {
            root_hash: identity.root_hash.clone(),
            seal: seal.into(),
            held: held.into(),
            news: 0.into(),
            stored_version: version.into(),
            confirmed: false.into(),
            checked: false.into(),
            touch: Touch::default(),
            to_store,
            changed,
        });
        let weak = Arc::downgrade(&keyring);
        threads::spawn("tokens", move || store(weak, path, changes));
        keyring
    }

    /// Gives the folder of a node that is not running its first copy of the table.
    pub fn store(folder: &Path, identity: &Identity, table: &Table) -> Result<(), CertsError> {
        write(&folder.join(FILE), &identity.seal.close(table))
    }

    /// Stores the table again if `seal` is new, so that the next start can open it.
    pub(super) fn reseal(&self, seal: Seal) {
        let mut own = self.seal.write().unwrap();
        if !own.is_same_as(&seal) {
            *own = seal;
            _ = self.to_store.try_send(());
        }
    }

    pub fn find(&self, token: &[u8]) -> Option<Arc<Grant>> {
        let hash = secret::hash(token);
        self.held.read().unwrap().grants.get(&hash).cloned()
    }

    /// Whether the token is known to be older than the copy. Any other that is not found may be newer.
    pub fn has_seen_revoked(&self, token: &[u8]) -> bool {
        let hash = secret::hash(token);
        self.held.read().unwrap().just_revoked.contains(&hash)
    }

    pub fn root_hash(&self) -> &str {
        &self.root_hash
    }

    pub fn table(&self) -> Arc<Table> {
        self.held.read().unwrap().copy.table().clone()
    }

    pub(super) fn news(&self) -> u64 {
        self.news.load(SeqCst)
    }

    /// The version that would be in force after a power cut.
    pub fn stored_version(&self) -> u64 {
        self.stored_version.load(SeqCst)
    }

    pub fn is_confirmed(&self) -> bool {
        self.confirmed.load(SeqCst)
    }

    /// See [`TableCopy::is_checked`].
    pub fn is_checked(&self) -> bool {
        self.checked.load(SeqCst)
    }

    pub(super) fn confirm(&self) {
        self.confirmed.store(true, SeqCst);
    }

    /// Puts a committed table in force, unless one as new already is.
    pub fn adopt(&self, table: Table) {
        self.update(|copy| copy.adopt(table));
    }

    /// Puts out of force the tokens that the configuration lists.
    pub fn follow_log(&self, revoked: &Revoked) {
        let mut held = self.held.write().unwrap();
        if held.revoked_in_log != *revoked {
            held.revoked_in_log = revoked.clone();
            let earlier = std::mem::take(&mut held.just_revoked);
            held.put_in_force(&self.root_hash);
            held.just_revoked.extend(earlier);
        }
    }

    /// Call this before reading the catalog, and [`Keyring::judge`] afterwards.
    pub fn take_claims(&self) -> Claims {
        self.update(TableCopy::take_claims)
    }

    /// Puts the catalog's table in the place of every claimed copy, here and at the neighbours.
    pub fn judge(&self, claims: Claims, truth: Table) {
        self.update(|copy| copy.judge(claims, truth));
        self.wake_gossip();
    }

    /// If `step` changes the table, the new one is put in force, stored and announced.
    pub(super) fn update<T>(&self, step: impl FnOnce(&mut TableCopy<Table>) -> T) -> T {
        let mut held = self.held.write().unwrap();
        let before = held.copy.stamp();
        let result = step(&mut held.copy);
        let after = held.copy.stamp();
        if after != before {
            held.put_in_force(&self.root_hash);
        }
        // Only now, so that no caller passes with a token of the table that was replaced.
        self.checked.store(held.copy.is_checked(), SeqCst);
        drop(held);
        if after != before {
            if after.version <= before.version {
                tracing::warn!(
                    "this node's table of tokens claimed version {}, and the catalog has overruled it",
                    before.version
                );
            }
            tracing::info!("version {} of the table of tokens is in force", after.version);
            _ = self.to_store.try_send(());
            self.wake_gossip();
        }
        result
    }

    fn wake_gossip(&self) {
        self.news.fetch_add(1, SeqCst);
        _ = self.changed.offer((), 1);
    }
}

impl Held {
    fn new(table: Table, root_hash: &str) -> Held {
        let mut held = Held {
            copy: TableCopy::new(table),
            grants: BTreeMap::new(),
            just_revoked: Vec::new(),
            revoked_in_log: Revoked::default(),
        };
        held.put_in_force(root_hash);
        held
    }

    fn put_in_force(&mut self, root_hash: &str) {
        let table = self.copy.table();
        let mut before = std::mem::take(&mut self.grants);
        let in_force = table.in_force(root_hash).filter(|it| {
            !self.revoked_in_log.contains(if it.name == ROOT {
                mark_of_root(it.hash)
            } else {
                it.tenant
            })
        });
        for Listed { name, hash, rights, tenant, weight } in in_force {
            let grant = match before.remove(hash) {
                Some(grant) if grant.tenant == tenant => grant,
                // A root token gets a new number when the node hears that an earlier one was revoked.
                renumbered => {
                    renumbered.inspect(|it| it.revoke());
                    Grant::new(name, rights, tenant).into()
                }
            };
            grant.set_weight(weight);
            self.grants.insert(hash.into(), grant);
        }
        before.values().for_each(|gone| gone.revoke());
        self.just_revoked = before.into_keys().collect();
    }
}

fn write(path: &Path, sealed: &[u8]) -> Result<(), CertsError> {
    files::replace(path, "tmp", SECRET, sealed).map_err(failed("write", path))
}

fn store(keyring: Weak<Keyring>, path: PathBuf, changes: Receiver<()>) {
    while changes.recv().is_ok()
        && let Some(keyring) = keyring.upgrade()
    {
        let table = keyring.table();
        let sealed = keyring.seal.read().unwrap().close(&table);
        match write(&path, &sealed) {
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
    use lockstep_membership::gossip::Gossip;
    use lockstep_model::{Topology, Weight, message::Tokens};

    use super::*;
    use crate::{
        ClusterFile,
        security::{Rights, Versioned},
    };

    #[test]
    fn a_revocation_takes_effect_over_a_false_copy_which_cannot_then_come_back() {
        let table = Table::default().with("stolen", "hash", Rights::ADMIN, Weight::default());
        let false_table = Table { version: u64::MAX, ..table.clone().unwrap() };
        let mut copy = TableCopy::new(false_table.clone());
        copy.adopt(table.unwrap().without("stolen", "root hash").unwrap());
        assert_eq!(copy.stamp().version, 2);

        let cluster = ClusterFile::local(Topology { partitions: 1, lanes: 1 }, 7000).unwrap();
        let [me, peer] = [0, 1].map(|at| cluster.nodes[at].name);
        let mut gossip = Gossip::new(me, cluster.topology(), cluster.protocol_tuning(me).gossip, 0);
        let another = Table { version: 7, ..false_table };
        gossip.hear(peer, Tokens::Newer(Some(another.encode())), &mut copy).unwrap();
        assert_eq!(copy.stamp().version, 2);
    }

    #[test]
    fn a_new_weight_reaches_the_grant_that_an_open_call_holds() {
        let [light, heavy] = [2, 200].map(|number: u8| Weight(number.try_into().unwrap()));
        let table = Table::default().with("checkout", "hash", Rights::ADMIN, light).unwrap();
        let mut held = Held::new(table.clone(), "root hash");
        let grant = held.grants["hash"].clone();
        assert_eq!(grant.weight(), light);

        let stored = table.with_weight("checkout", heavy).unwrap().encode();
        held.copy.adopt(Table::decode(&stored).unwrap());
        held.put_in_force("root hash");
        assert_eq!((grant.weight(), grant.is_revoked()), (heavy, false));
        assert_eq!(held.grants["root hash"].weight(), Weight::default());
    }
}
