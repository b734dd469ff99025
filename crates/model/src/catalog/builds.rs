//! Where a replica keeps the code of the catalog's modules.
//!
//! A *build* is one piece of code, named by its digest. The catalog keeps four builds of each module
//! for roll-backs, which is more than a small replica has memory for, and too much to write with
//! every checkpoint. So a checkpoint stores each build once, and only the versions that a task can
//! still run or read, the *live* ones, keep their code in memory. A roll-back may then create a
//! version whose code is on disk only, and the tasks that need the code wait until it is loaded.
//!
//! Invariant: a build that can be run or restored is in memory, or in both the durable checkpoint and
//! any that is being stored.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Catalog, History, Module, Version};
use crate::{Digest, Epoch, Position, txn::Op};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Builds {
    /// Every task up to this epoch has finished.
    complete: Epoch,
    /// Those of the checkpoint that was taken last.
    stored: BTreeSet<Digest>,
    /// Those of `stored` that are not durable yet.
    #[serde(skip)]
    storing: BTreeSet<Digest>,
    /// Those that a live version lacks, each with whether its load has started.
    #[serde(skip)]
    cold: BTreeMap<Digest, bool>,
}

/// A build for a checkpoint to store, or with `None` to delete.
pub type BuildChange = (Digest, Option<Bytes>);

impl Builds {
    pub(super) fn want(&mut self, digest: Digest) {
        assert!(self.is_durable(digest), "restorable code was dropped before it was stored");
        self.cold.entry(digest).or_default();
    }

    fn is_durable(&self, digest: Digest) -> bool {
        self.stored.contains(&digest) && !self.storing.contains(&digest)
    }

    /// Where a module's live versions start.
    fn first_live(&self, versions: &[Version]) -> usize {
        let settled = versions.partition_point(|it| it.module.info.deployed.epoch <= self.complete);
        settled.saturating_sub(1)
    }
}

impl Module {
    pub(super) fn has_code(&self) -> bool {
        self.code.len() == self.info.size_bytes as usize
    }
}

impl Catalog {
    /// Frees the code that nothing after epoch `complete` can run or read, unless a roll-back can
    /// restore it and it is not on disk yet. A version that has been forgotten goes with its code.
    pub fn prune(&mut self, complete: Epoch) {
        let Catalog { modules, unpruned, builds } = self;
        builds.complete = builds.complete.max(complete);
        unpruned.retain(|name| {
            let history = modules.get_mut(name).expect("modules are never removed");
            let oldest_live = &history.versions[builds.first_live(&history.versions)].module.info;
            // A later version can restore only what this one can, or the code of a live one.
            let (first_live, restorable) = (oldest_live.version, oldest_live.restorable.clone());
            let (forgotten, mut holders) = (history.forgotten, 0);
            history.versions.retain_mut(|Version { module: Module { info, code }, .. }| {
                let can_restore = restorable.iter().any(|it| it.version == info.version);
                if info.version >= first_live || (can_restore && !builds.is_durable(info.digest)) {
                    holders += 1;
                    return true;
                }
                *code = Bytes::new();
                info.version > forgotten
            });
            holders > 1
        });
    }

    /// For a checkpoint: the changes to the stored builds since the last, in order of digest.
    pub fn take_build_changes(&mut self) -> Vec<BuildChange> {
        let Catalog { modules, builds, .. } = self;
        // A load that is under way must find its build, even if no version needs that any more.
        let mut kept: BTreeSet<Digest> = builds.cold.keys().copied().collect();
        let mut changes = BTreeMap::new();
        for history in modules.values() {
            let live = &history.versions[builds.first_live(&history.versions)..];
            for build in live.iter().flat_map(|it| it.module.info.kept_code()) {
                if kept.insert(build.digest) && !builds.stored.contains(&build.digest) {
                    let holder = history.held(build.version).map(|it| &it.module);
                    let holder = holder.filter(|it| it.has_code());
                    let holder = holder.expect("code is not dropped before it is stored");
                    changes.insert(build.digest, Some(holder.code.clone()));
                }
            }
        }
        builds.storing = changes.keys().copied().collect();
        changes.extend(builds.stored.difference(&kept).map(|&digest| (digest, None)));
        builds.stored = kept;
        changes.into_iter().collect()
    }

    /// Notes that the changes last taken are durable.
    pub fn checkpointed(&mut self) {
        self.builds.storing.clear();
    }

    /// The builds that are on disk once the changes last taken are.
    pub fn stored_builds(&self) -> impl Iterator<Item = Digest> {
        self.builds.stored.iter().copied()
    }

    /// The code of a build, unless that is only on disk or is not kept.
    pub fn code_in_memory(&self, digest: Digest) -> Option<Bytes> {
        let mut all = self.modules.values().flat_map(|it| &it.versions).map(|it| &it.module);
        all.find(|it| it.info.digest == digest && it.has_code()).map(|it| it.code.clone())
    }

    /// A copy for a checkpoint's summary.
    pub fn without_code(&self) -> Catalog {
        let mut copy = self.clone();
        let versions = copy.modules.values_mut().flat_map(|history| &mut history.versions);
        versions.for_each(|version| version.module.code = Bytes::new());
        copy
    }

    /// Gives the live versions of a summary's catalog their code back.
    pub fn restore_code<E>(
        &mut self,
        mut read: impl FnMut(Digest) -> Result<Bytes, E>,
    ) -> Result<(), E> {
        let mut read_so_far = BTreeMap::new();
        for History { versions, .. } in self.modules.values_mut() {
            let first_live = self.builds.first_live(versions);
            for Version { module: Module { info, code }, .. } in &mut versions[first_live..] {
                *code =
                    read_so_far.get(&info.digest).cloned().map_or_else(|| read(info.digest), Ok)?;
                read_so_far.insert(info.digest, code.clone());
            }
        }
        Ok(())
    }

    /// Whether an operation at `position` must wait for a build to be loaded.
    #[inline]
    pub fn lacks_code_for(&self, op: &Op, position: Position) -> bool {
        let (Op::Call { module: name, .. } | Op::ReadModule { name, .. }) = op else {
            return false;
        };
        self.lacks_code(name, position)
    }

    #[inline]
    pub fn lacks_code(&self, name: &[u8], position: Position) -> bool {
        !self.builds.cold.is_empty() && self.find(name, position).is_some_and(|it| !it.has_code())
    }

    /// The builds to start loading. Each must come back through [`Catalog::build_loaded`].
    pub fn take_build_loads(&mut self) -> impl Iterator<Item = Digest> {
        let cold = self.builds.cold.iter_mut();
        cold.filter_map(|(&digest, started)| (!std::mem::replace(started, true)).then_some(digest))
    }

    pub fn build_loaded(&mut self, digest: Digest, code: Bytes) {
        self.builds.cold.remove(&digest).expect("the load was started");
        for History { versions, .. } in self.modules.values_mut() {
            let first_live = self.builds.first_live(versions);
            let live = versions[first_live..].iter_mut().map(|version| &mut version.module);
            for module in live.filter(|it| it.info.digest == digest) {
                module.code = code.clone();
            }
        }
    }

    /// The code that is in memory.
    pub fn code_bytes(&self) -> usize {
        let versions = self.modules.values().flat_map(|history| &history.versions);
        let held = versions.map(|version| &version.module).filter(|module| module.has_code());
        let builds: BTreeMap<_, _> = held.map(|it| (it.info.digest, it.code.len())).collect();
        builds.values().sum()
    }
}
