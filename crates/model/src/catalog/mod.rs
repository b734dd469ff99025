//! The catalog: deployed modules, their history, and a secure cluster's table of tokens.
//!
//! An operator changes these when the cluster is in trouble, so a change must not depend on any one
//! partition or wait for any lock. Every partition therefore holds the whole catalog and changes it
//! at the same position, and any partition can answer for it.
//!
//! Every change creates the next version of one module. A deploy brings new code. A [`Revision`]
//! reuses code that the catalog already has, to roll back or to disable or enable a procedure. So
//! history only moves forward, and a call runs the version that is current at its position.
//!
//! Invariants:
//!
//! - A change names the version that it creates, and only the next version can be created. That
//!   makes a repeated or late copy harmless without an idempotency record, which only one partition
//!   could consult. The API sees to it that the version before has been created already.
//! - Which code can be restored is part of each version's description, so it depends on the log
//!   alone. Replicas free other code at different times, but no outcome depends on when.

mod builds;

use std::collections::{BTreeMap, BTreeSet};

pub use builds::BuildChange;
use builds::Builds;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Abort, AbortCode, Blob, Digest, ExecResult, Output, Position, StateHash, codec, limits, txn::Op,
};

/// The entry whose "code" is the table of tokens. This is not a valid module name, so no caller can
/// deploy, call or read the entry, and listings leave it out.
pub const TOKENS: &str = "lockstep/tokens";

/// One version of a WebAssembly module.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Module {
    pub info: ModuleInfo,
    pub code: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModuleInfo {
    pub name: Blob,
    /// Counts from 1.
    pub version: u32,
    pub digest: Digest,
    pub size_bytes: u32,
    /// Calls after this position run this version.
    pub deployed: Position,
    /// The version whose deploy supplied the code: this version, unless a revision created it.
    pub origin: u32,
    /// Calls of these procedures abort without running. Each version inherits the set.
    pub disabled: BTreeSet<Blob>,
    /// The other code that a roll-back from this version can restore, the most recently used first.
    pub restorable: Vec<EarlierCode>,
}

/// Code that a module had before, with the latest version that had it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierCode {
    pub version: u32,
    pub digest: Digest,
    pub size_bytes: u32,
}

/// A change to a module that needs no new code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Revision {
    /// Restores the code of version `to`. The default is the code that was replaced when the current
    /// code was deployed, so a second roll-back goes further back instead of undoing the first.
    RollBack {
        to: Option<u32>,
    },
    Disable(Blob),
    Enable(Blob),
}

impl Module {
    /// Version 1 of `name`, for running code outside any catalog.
    pub fn standalone(name: impl Into<Blob>, code: &[u8]) -> Module {
        let none = ModuleInfo { name: name.into(), ..ModuleInfo::default() };
        let info = none.next(Digest::of(&[code]), code.len() as u32, 1, Position::default());
        Module { info, code: Bytes::copy_from_slice(code) }
    }
}

impl ModuleInfo {
    /// Describes the version after this one. Version 0 stands for a module that does not exist yet.
    fn next(&self, digest: Digest, size_bytes: u32, origin: u32, deployed: Position) -> ModuleInfo {
        let others = self.kept_code().filter(|code| code.version > 0 && code.digest != digest);
        ModuleInfo {
            name: self.name.clone(),
            version: self.version + 1,
            digest,
            size_bytes,
            deployed,
            origin,
            disabled: self.disabled.clone(),
            restorable: others.take(limits::KEPT_DIGESTS - 1).collect(),
        }
    }

    /// All the code that replicas keep while this version is current, starting with its own.
    pub fn kept_code(&self) -> impl Iterator<Item = EarlierCode> {
        let ModuleInfo { version, digest, size_bytes, .. } = *self;
        [EarlierCode { version, digest, size_bytes }].into_iter().chain(self.restorable.clone())
    }

    fn hash(&self) -> StateHash {
        StateHash::of_module(&codec::encode(self))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// Each module's versions, oldest first. A replaced version keeps its description, to answer
    /// late copies of the change that created it, but loses its code once nothing can run that.
    modules: BTreeMap<Blob, Vec<Module>>,
    /// The modules that have changed since [`Catalog::prune`] last finished with them.
    unpruned: BTreeSet<Blob>,
    builds: Builds,
}

impl Catalog {
    /// Runs a deploy or a revision, adding any new version to `hash`. Changes must come in the order
    /// of their positions.
    pub fn change(&mut self, op: &Op, position: Position, hash: &mut StateHash) -> ExecResult {
        let version = match op {
            Op::Deploy { name, version, code } => self.deploy(name, *version, code, position, hash),
            Op::Revise { name, version, revision } => {
                self.revise(name, *version, revision, position, hash)
            }
            _ => panic!("only deploys and revisions change the catalog"),
        };
        match version {
            Ok(info) => ExecResult::Decided(info.deployed, Ok(Output::Modules(vec![info]))),
            Err(abort) => ExecResult::Decided(position, Err(abort)),
        }
    }

    fn deploy(
        &mut self,
        name: &Blob,
        version: u32,
        code: &Bytes,
        position: Position,
        hash: &mut StateHash,
    ) -> Result<ModuleInfo, Abort> {
        let (digest, versions) = (Digest::of(&[code]), self.versions(name));
        if version as usize == versions.len() + 1 {
            let none = ModuleInfo { name: name.clone(), ..ModuleInfo::default() };
            let current = versions.last().map_or(&none, |module| &module.info);
            let info = current.next(digest, code.len() as u32, version, position);
            self.push(Module { info, code: code.clone() }, hash);
        }
        self.confirm(name, version, |info| info.digest == digest)
    }

    /// The result depends only on the versions before `version`, so every copy has the same one.
    fn revise(
        &mut self,
        name: &Blob,
        version: u32,
        revision: &Revision,
        position: Position,
        hash: &mut StateHash,
    ) -> Result<ModuleInfo, Abort> {
        let versions = self.versions(name);
        let Some(before) = versions.get(..(version as usize).wrapping_sub(1)) else {
            return Err(self.conflict(name, version));
        };
        let source = match revision {
            Revision::RollBack { to } => Some(roll_back_target(name, before, *to)?),
            Revision::Disable(_) | Revision::Enable(_) => before.last().map(|module| &module.info),
        };
        let digest = source.map(|source| source.digest);
        if let Some(source) = source.filter(|_| before.len() == versions.len()) {
            let current = &before[before.len() - 1].info;
            let mut info = current.next(source.digest, source.size_bytes, source.origin, position);
            match revision {
                Revision::RollBack { .. } => {}
                Revision::Disable(procedure) => _ = info.disabled.insert(procedure.clone()),
                Revision::Enable(procedure) => _ = info.disabled.remove(procedure),
            }
            let holder = current.kept_code().find(|code| code.digest == source.digest);
            let code = before[holder.expect("the code is kept").version as usize - 1].code.clone();
            self.push(Module { info, code }, hash);
        }
        self.confirm(name, version, |info| match revision {
            Revision::RollBack { .. } => Some(info.digest) == digest,
            Revision::Disable(procedure) => info.disabled.contains(procedure),
            Revision::Enable(procedure) => !info.disabled.contains(procedure),
        })
    }

    fn push(&mut self, module: Module, hash: &mut StateHash) {
        let name = module.info.name.clone();
        let versions = self.modules.entry(name.clone()).or_default();
        let in_order = versions.last().is_none_or(|last| last.info.deployed < module.info.deployed);
        assert!(in_order, "the catalog is changed in the order of the log");
        *hash += module.info.hash();
        if !module.has_code() {
            self.builds.want(module.info.digest);
        }
        versions.push(module);
        self.unpruned.insert(name);
    }

    /// A change commits if the version that it names is as it wanted, whichever copy created that.
    fn confirm(
        &self,
        name: &Blob,
        version: u32,
        is_as_wanted: impl Fn(&ModuleInfo) -> bool,
    ) -> Result<ModuleInfo, Abort> {
        match self.versions(name).get((version as usize).wrapping_sub(1)) {
            Some(module) if is_as_wanted(&module.info) => Ok(module.info.clone()),
            _ => Err(self.conflict(name, version)),
        }
    }

    fn conflict(&self, name: &Blob, version: u32) -> Abort {
        let current = self.versions(name).len();
        let message = format!("`{name}` is at version {current}: cannot create version {version}");
        Abort::new(AbortCode::VersionConflict, message)
    }

    fn versions(&self, name: &[u8]) -> &[Module] {
        self.modules.get(name).map_or(&[], Vec::as_slice)
    }

    /// The version that is current at `position`.
    pub fn find(&self, name: &[u8], position: Position) -> Option<&Module> {
        self.versions(name).iter().rfind(|module| module.info.deployed < position)
    }

    /// The version that a call at `position` runs, or the reason why the call must not run.
    pub fn callable(
        &self,
        name: &Blob,
        procedure: &Blob,
        position: Position,
    ) -> Result<&Module, Abort> {
        let Some(module) = self.find(name, position) else {
            let message = format!("no module `{name}` is deployed");
            return Err(Abort::new(AbortCode::UnknownProcedure, message));
        };
        if module.info.disabled.contains(procedure) {
            let message = format!("an administrator has disabled `{name}.{procedure}`");
            return Err(Abort::new(AbortCode::ProcedureDisabled, message));
        }
        Ok(module)
    }

    pub fn list(&self, position: Position) -> Vec<ModuleInfo> {
        let names = self.modules.keys().filter(|name| name[..] != *TOKENS.as_bytes());
        names.filter_map(|name| Some(self.find(name, position)?.info.clone())).collect()
    }

    /// The version that is current at `position`, with its code, if it is later than `newer_than`.
    pub fn read(&self, name: &[u8], newer_than: u32, position: Position) -> Option<Box<Module>> {
        let module = self.find(name, position).filter(|module| module.info.version > newer_than)?;
        Some(Box::new(module.clone()))
    }

    pub fn hash(&self) -> StateHash {
        let versions = self.modules.values().flatten();
        versions.fold(StateHash::default(), |sum, module| sum + module.info.hash())
    }
}

/// The version whose code a roll-back restores, if the last of `versions` is the current one.
fn roll_back_target<'a>(
    name: &Blob,
    versions: &'a [Module],
    to: Option<u32>,
) -> Result<&'a ModuleInfo, Abort> {
    let unavailable = |message| Abort::new(AbortCode::VersionUnavailable, message);
    let Some(Module { info: current, .. }) = versions.last() else {
        return Err(unavailable(format!("`{name}` has no earlier version")));
    };
    let mut infos = versions.iter().map(|module| &module.info);
    let target = match to {
        Some(to) => infos.find(|info| info.version == to).ok_or_else(|| {
            unavailable(format!("`{name}` has versions 1 to {}, and not {to}", current.version))
        })?,
        None => infos
            .rfind(|info| info.version < current.origin && info.digest != current.digest)
            .ok_or_else(|| {
                let origin = current.origin;
                unavailable(format!(
                    "`{name}` has the code of version {origin}, and had no other code before that: \
                     name the version to restore, or deploy"
                ))
            })?,
    };
    if current.kept_code().all(|code| code.digest != target.digest) {
        let version = target.version;
        return Err(unavailable(format!(
            "the code of version {version} of `{name}` is no longer kept: deploy it from its file"
        )));
    }
    Ok(target)
}
