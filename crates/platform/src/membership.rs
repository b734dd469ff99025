//! Which machine holds each name, when that is no longer the one in the cluster file.
//!
//! An operator can give a node's name to a new machine while the old machine is still alive.
//! [`lockstep_membership::fencing`] has the rules that make that safe. This module gives the rules
//! a disk: [`Membership`] keeps their record in the node's folder, and makes news durable before
//! the node may act on it. It also publishes the addresses, as [`Replacements`], to the other
//! threads.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{Arc, RwLock},
};

use lockstep_membership::fencing::{self, Duty, Fence, Named, Record, Then};
pub use lockstep_model::Incarnation;
use lockstep_model::{NodeId, store::Fault};
use lockstep_storage::{files::disk_fault, sealed};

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

const FILE: &str = "membership";

pub type Replacement = fencing::Replacement<NodeEntry>;

impl Named for NodeEntry {
    fn name(&self) -> NodeId {
        self.name
    }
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

    fn publish(&self, fence: &Fence<NodeEntry>) {
        let by_name = fence.replacements().into_iter().map(|latest| (latest.node.name, latest));
        *self.0.write().unwrap() = by_name.collect();
    }
}

/// What one node knows of replacements, and keeps in its folder.
pub struct Membership {
    /// After [`Fence::learn`], call [`Membership::store_news`] before sending or writing anything.
    pub fence: Fence<NodeEntry>,
    pub known: Replacements,
    path: PathBuf,
}

/// News that is now durable.
pub struct Announcement {
    /// To be sent on every open connection, ahead of any later message.
    pub news: Vec<Replacement>,
    /// The nodes that have new addresses.
    pub moved: Vec<NodeEntry>,
}

impl Membership {
    pub fn load(folder: &Path, me: NodeId) -> Result<Membership, MembershipError> {
        let path = folder.join(FILE);
        let parse = |text: String| toml::from_str(&text).map_err(io::Error::other);
        let record = sealed::read(&path)
            .and_then(|text| text.map_or(Ok(Record::default()), parse))
            .map_err(|cause| MembershipError::Unreadable { path: path.clone(), cause })?;
        let (fence, known) = (Fence::restore(me, record), Replacements::default());
        known.publish(&fence);
        Ok(Membership { fence, known, path })
    }

    /// Makes this folder the holder of its name at new addresses, after `earlier` replacements.
    pub fn claim(&mut self, node: NodeEntry, earlier: u32) -> Result<(), MembershipError> {
        self.fence.claim(node, earlier, crate::entropy() as u32);
        self.store_news().map(drop)
    }

    /// Makes what was learnt durable, and fails if this node must stop. It waits for the disk, but
    /// only once for each machine replaced.
    pub fn store_news(&mut self) -> Result<Option<Announcement>, MembershipError> {
        let Some(Duty { store, then }) = self.fence.take_duty() else { return Ok(None) };
        self.known.publish(&self.fence);
        sealed::write(&self.path, &toml::to_string(&store).expect("it is plain TOML"))
            .map_err(disk_fault(&self.path))?;
        match then {
            Then::Stop { successor } => Err(replaced_by(&successor)),
            Then::Announce { news, moved } => Ok(Some(Announcement { news, moved })),
        }
    }

    /// Fails if another machine has taken this one's name.
    pub fn check_mine(&self) -> Result<(), MembershipError> {
        self.fence.successor().map_or(Ok(()), |successor| Err(replaced_by(successor)))
    }
}

fn replaced_by(successor: &NodeEntry) -> MembershipError {
    MembershipError::Replaced { name: successor.name, by: successor.api.clone() }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use lockstep_model::codec::FORMAT_VERSION;

    use super::*;

    fn stored_after_a_claim(folder: &Path) -> (NodeId, Vec<u8>) {
        let name = "seq-0-1".parse().unwrap();
        let mut membership = Membership::load(folder, name).unwrap();
        membership.fence.claim(NodeEntry { name, api: "b:1".into(), peer: "b:2".into() }, 2, 77);
        membership.store_news().unwrap();
        (name, fs::read(folder.join(FILE)).unwrap())
    }

    #[test]
    fn no_flipped_bit_goes_unnoticed() {
        let folder = tempfile::tempdir().unwrap();
        let (name, whole) = stored_after_a_claim(folder.path());
        for bit in 0..8 * whole.len() {
            let mut damaged = whole.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(folder.path().join(FILE), damaged).unwrap();
            let loaded = Membership::load(folder.path(), name);
            assert!(matches!(loaded, Err(MembershipError::Unreadable { .. })), "bit {bit}");
        }
    }

    #[test]
    fn a_change_to_the_files_format_comes_with_a_new_version() {
        let (_, stored) = stored_after_a_claim(tempfile::tempdir().unwrap().path());
        let pinned = "[mine]\nnumber = 3\nlot = 77\n\n[[replacements]]\n\n\
            [replacements.incarnation]\nnumber = 3\nlot = 77\n\n\
            [replacements.node]\nname = \"seq-0-1\"\napi = \"b:1\"\npeer = \"b:2\"\n\
            checksum: 1e051d87\n";
        assert_eq!((FORMAT_VERSION, str::from_utf8(&stored).unwrap()), (14, pinned));
    }
}
