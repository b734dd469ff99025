//! Which machine holds each name, when that is no longer the one in the cluster file.
//!
//! A machine that was given up for dead may come back, and two live processes under one name could
//! vote twice. So each replacement is a higher *incarnation* of its name, and the news travels
//! ahead of everything that follows from it: a node stores it before it acts again, and sends it on
//! every connection before any later message. Whoever has the news ignores the old process, and the
//! old process stops when it hears it.
//!
//! So nothing that the old process did can follow from anything that the new one did. To the
//! protocol that is a crash and then a start from an empty disk, which it survives anyway.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{Arc, RwLock},
};

use lockstep_model::{NodeId, store::Fault};
use lockstep_storage::{files::disk_fault, sealed};
use serde::{Deserialize, Serialize};

use crate::NodeEntry;

#[derive(Debug, thiserror::Error)]
pub enum MembershipError {
    #[error(
        "{name} has been replaced by the machine at {by}, and must not run here any more. \
         If that one is gone, take its place with `lockstep replace`"
    )]
    Replaced { name: NodeId, by: String },
    #[error("cannot read {path}: {cause}; empty the folder, and the node will catch up")]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Fault(#[from] Fault),
}

const FILE: &str = "membership record";

/// The machine in the cluster file has the default, which is the lowest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// How often the name has changed hands.
    pub number: u32,
    /// Random. It decides between two machines that claim a name at once.
    pub lot: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    pub incarnation: Incarnation,
    pub node: NodeEntry,
}

/// The latest known replacement of each name. Clones see each other's changes.
#[derive(Clone, Default)]
pub struct Replacements(Arc<RwLock<BTreeMap<NodeId, Replacement>>>);

impl Replacements {
    pub fn of(&self, name: NodeId) -> Option<Replacement> {
        self.0.read().unwrap().get(&name).cloned()
    }

    pub fn all(&self) -> Vec<Replacement> {
        self.0.read().unwrap().values().cloned().collect()
    }

    /// Where the node that the cluster file lists as `listed` is now.
    pub fn locate(&self, listed: &NodeEntry) -> NodeEntry {
        self.of(listed.name).map_or_else(|| listed.clone(), |latest| latest.node)
    }

    pub fn incarnation(&self, name: NodeId) -> Incarnation {
        self.0.read().unwrap().get(&name).map(|latest| latest.incarnation).unwrap_or_default()
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Stored {
    mine: Incarnation,
    replacements: Vec<Replacement>,
}

/// What one node knows of replacements, and keeps in its folder.
pub struct Membership {
    me: NodeId,
    /// This folder's incarnation of `me`.
    pub mine: Incarnation,
    pub known: Replacements,
    /// The names whose replacement has been learnt and not yet stored.
    news: Vec<NodeId>,
    path: PathBuf,
}

impl Membership {
    pub fn load(folder: &Path, me: NodeId) -> Result<Membership, MembershipError> {
        let path = folder.join(FILE);
        let parse = |text: String| toml::from_str(&text).map_err(io::Error::other);
        let Stored { mine, replacements } = sealed::read(&path)
            .and_then(|text| text.map_or(Ok(Stored::default()), parse))
            .map_err(|cause| MembershipError::Unreadable { path: path.clone(), cause })?;
        let known = replacements.into_iter().map(|latest| (latest.node.name, latest)).collect();
        let known = Replacements(Arc::new(RwLock::new(known)));
        Ok(Membership { me, mine, known, news: Vec::new(), path })
    }

    /// Makes this folder the holder of its name at new addresses, after `earlier` replacements.
    pub fn claim(&mut self, node: NodeEntry, earlier: u32) -> Result<(), MembershipError> {
        let number = earlier.max(self.known.incarnation(self.me).number).saturating_add(1);
        self.mine = Incarnation { number, lot: crate::entropy() as u32 };
        self.learn(vec![Replacement { incarnation: self.mine, node }]);
        self.store_news().map(drop)
    }

    /// [`Membership::store_news`] must follow before the node sends or writes anything.
    pub fn learn(&mut self, heard: Vec<Replacement>) {
        for replacement in heard {
            let name = replacement.node.name;
            if replacement.incarnation > self.known.incarnation(name) {
                self.known.0.write().unwrap().insert(name, replacement);
                self.news.push(name);
            }
        }
    }

    /// Makes what was learnt durable, and returns the names that it concerns. It waits for the
    /// disk, but only once for each machine replaced.
    pub fn store_news(&mut self) -> Result<Vec<NodeId>, MembershipError> {
        if !self.news.is_empty() {
            let stored = Stored { mine: self.mine, replacements: self.known.all() };
            sealed::write(&self.path, &toml::to_string(&stored).expect("it is plain TOML"))
                .map_err(disk_fault(&self.path))?;
            self.check_mine()?;
        }
        Ok(std::mem::take(&mut self.news))
    }

    /// Fails if another machine has taken this one's name.
    pub fn check_mine(&self) -> Result<(), MembershipError> {
        match self.known.of(self.me).filter(|latest| latest.incarnation > self.mine) {
            Some(latest) => Err(MembershipError::Replaced { name: self.me, by: latest.node.api }),
            None => Ok(()),
        }
    }
}
