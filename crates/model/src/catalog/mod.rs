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
//! - Only so many versions are [remembered](history). A copy that comes later still changes nothing,
//!   and is told that its outcome is no longer known.
//! - Which code can be restored is part of each version's description, so it depends on the log
//!   alone. Replicas free other code at different times, but no outcome depends on when.

mod builds;
mod history;

use std::collections::{BTreeMap, BTreeSet};

pub use builds::BuildChange;
use builds::Builds;
use bytes::Bytes;
pub use history::Step;
use history::{History, Source, Version};
use serde::{Deserialize, Serialize};

use crate::{
    Abort, AbortCode, Blob, Digest, ExecResult, Output, Position, StateHash, limits, txn::Op,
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

impl Revision {
    /// The procedure that it disables or enables, and whether it disables it.
    fn switch(&self) -> Option<(&Blob, bool)> {
        match self {
            Revision::RollBack { .. } => None,
            Revision::Disable(procedure) => Some((procedure, true)),
            Revision::Enable(procedure) => Some((procedure, false)),
        }
    }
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
    /// Describes the version after this one, but for its disabled procedures. Version 0 stands for a
    /// module that does not exist yet.
    fn next(&self, digest: Digest, size_bytes: u32, origin: u32, deployed: Position) -> ModuleInfo {
        let others = self.kept_code().filter(|code| code.version > 0 && code.digest != digest);
        ModuleInfo {
            name: self.name.clone(),
            version: self.version + 1,
            digest,
            size_bytes,
            deployed,
            origin,
            disabled: BTreeSet::new(),
            restorable: others.take(limits::KEPT_DIGESTS - 1).collect(),
        }
    }

    /// All the code that replicas keep while this version is current, starting with its own.
    pub fn kept_code(&self) -> impl Iterator<Item = EarlierCode> {
        let ModuleInfo { version, digest, size_bytes, .. } = *self;
        [EarlierCode { version, digest, size_bytes }].into_iter().chain(self.restorable.clone())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// A replaced version loses its code once nothing can run that.
    modules: BTreeMap<Blob, History>,
    /// The modules that have changed since [`Catalog::prune`] last finished with them.
    unpruned: BTreeSet<Blob>,
    builds: Builds,
}

impl Catalog {
    /// Runs a deploy or a revision, and brings `hash` up to date. Changes must come in the order of
    /// their positions.
    pub fn change(&mut self, op: &Op, position: Position, hash: &mut StateHash) -> ExecResult {
        let (Op::Deploy { name, version, .. } | Op::Revise { name, version, .. }) = op else {
            panic!("only deploys and revisions change the catalog")
        };
        let none = History::default();
        let history = self.modules.get(name).unwrap_or(&none);
        if *version == history.current() + 1 {
            match next_version(name, history, op, position) {
                Ok(next) => self.push(next, hash),
                Err(abort) => return ExecResult::Decided(position, Err(abort)),
            }
        }
        match confirm(name, self.modules.get(name).unwrap_or(&none), op, *version) {
            Some(Ok(info)) => ExecResult::Decided(info.deployed, Ok(Output::Modules(vec![info]))),
            Some(Err(abort)) => ExecResult::Decided(position, Err(abort)),
            None => ExecResult::Forgotten,
        }
    }

    fn push(&mut self, version: Version, hash: &mut StateHash) {
        let name = version.module.info.name.clone();
        if !version.module.has_code() {
            self.builds.want(version.module.info.digest);
        }
        self.modules.entry(name.clone()).or_default().push(version, hash);
        self.unpruned.insert(name);

        // The longest history gives way, so a module that is changed in a loop forgets only its own.
        let replaced: usize = self.modules.values().map(|it| it.recent_count() - 1).sum();
        if replaced > limits::REPLACED_VERSIONS {
            let longest = self.modules.iter_mut().max_by_key(|(_, it)| it.recent_count());
            let (name, history) = longest.expect("there is a module");
            history.forget_one(hash);
            self.unpruned.insert(name.clone());
        }
    }

    /// The version that is current at `position`. Its description lists no disabled procedures.
    pub fn find(&self, name: &[u8], position: Position) -> Option<&Module> {
        Some(&self.current_at(name, position)?.1.module)
    }

    #[inline]
    fn current_at(&self, name: &[u8], position: Position) -> Option<(&History, &Version)> {
        let history = self.modules.get(name)?;
        Some((history, history.at(position)?))
    }

    /// The version that a call at `position` runs, or the reason why the call must not run.
    pub fn callable(
        &self,
        name: &Blob,
        procedure: &Blob,
        position: Position,
    ) -> Result<&Module, Abort> {
        let Some((history, version)) = self.current_at(name, position) else {
            let message = format!("no module `{name}` is deployed");
            return Err(Abort::new(AbortCode::UnknownProcedure, message));
        };
        if history.is_disabled(version, procedure) {
            let message = format!("an administrator has disabled `{name}.{procedure}`");
            return Err(Abort::new(AbortCode::ProcedureDisabled, message));
        }
        Ok(&version.module)
    }

    pub fn list(&self, position: Position) -> Vec<ModuleInfo> {
        let modules = self.modules.iter().filter(|(name, _)| name[..] != *TOKENS.as_bytes());
        modules.filter_map(|(_, history)| Some(history.describe(history.at(position)?))).collect()
    }

    /// The version that is current at `position`, with its code, if it is later than `newer_than`.
    pub fn read(&self, name: &[u8], newer_than: u32, position: Position) -> Option<Box<Module>> {
        let (history, version) = self.current_at(name, position)?;
        (version.number() > newer_than).then(|| {
            Box::new(Module { info: history.describe(version), code: version.module.code.clone() })
        })
    }

    pub fn hash(&self) -> StateHash {
        self.modules.values().fold(StateHash::default(), |sum, history| sum + history.hash())
    }
}

/// The version that a change creates, if it is the next.
fn next_version(
    name: &Blob,
    history: &History,
    op: &Op,
    position: Position,
) -> Result<Version, Abort> {
    let (current, number) = (history.versions.last(), history.current() + 1);
    let none = ModuleInfo { name: name.clone(), ..ModuleInfo::default() };
    let before = current.map_or(&none, |it| &it.module.info);
    let (source, step) = match (op, current) {
        (Op::Deploy { code, .. }, _) => {
            let info = before.next(Digest::of(&[code]), code.len() as u32, number, position);
            let previous = info.restorable.first().map(|code| code.version);
            let module = Module { info, code: code.clone() };
            return Ok(Version { module, step: Step::Nothing, previous });
        }
        (Op::Revise { revision: Revision::RollBack { to }, .. }, _) => {
            let target = roll_back_target(name, current, *to)?;
            let source = history.source(target).ok_or_else(|| {
                unavailable(format!(
                    "version {target} of `{name}` is no longer remembered: name a version that is \
                     listed as restorable, or deploy"
                ))
            })?;
            check_kept(before, target, source)?;
            (source, Step::Restored(target))
        }
        (Op::Revise { revision, .. }, Some(current)) => {
            let (procedure, disables) = revision.switch().expect("it is no roll-back");
            let switches = history.is_disabled(current, procedure) != disables;
            (
                current.source(),
                if switches { Step::Switched(procedure.clone()) } else { Step::Nothing },
            )
        }
        _ => return Err(conflict(name, history, number)),
    };
    let info = before.next(source.digest, source.size_bytes, source.origin, position);
    let module = Module { info, code: history.code(source.digest) };
    Ok(Version { module, step, previous: source.previous })
}

/// A change commits if the version that it names is as it wanted, whichever copy created that. So
/// every copy has the same outcome, or `None` once that takes a version which has been forgotten.
fn confirm(
    name: &Blob,
    history: &History,
    op: &Op,
    number: u32,
) -> Option<Result<ModuleInfo, Abort>> {
    if !(1..=history.current()).contains(&number) {
        return Some(Err(conflict(name, history, number)));
    }
    if let (Op::Deploy { code, .. }, Some(info)) = (op, history.first_of_span(number)) {
        let is_as_wanted = info.digest == Digest::of(&[code]);
        return Some(if is_as_wanted {
            Ok(info.clone())
        } else {
            Err(conflict(name, history, number))
        });
    }
    let version = history.recent(number)?;
    let digest = version.module.info.digest;
    let is_as_wanted = match op {
        Op::Deploy { code, .. } => Ok(digest == Digest::of(&[code])),
        Op::Revise { revision: Revision::RollBack { to }, .. } => {
            let before = if number > 1 { Some(history.recent(number - 1)?) } else { None };
            match roll_back_target(name, before, *to) {
                Ok(target) if version.step == Step::Restored(target) => Ok(true),
                Ok(target) => {
                    let (source, before) = (history.source(target)?, &before?.module.info);
                    check_kept(before, target, source).map(|()| digest == source.digest)
                }
                Err(abort) => Err(abort),
            }
        }
        Op::Revise { revision, .. } => {
            let (procedure, disables) = revision.switch().expect("it is no roll-back");
            Ok(history.is_disabled(version, procedure) == disables)
        }
        _ => unreachable!("it changes the catalog"),
    };
    Some(match is_as_wanted {
        Ok(true) => Ok(history.describe(version)),
        Ok(false) => Err(conflict(name, history, number)),
        Err(abort) => Err(abort),
    })
}

/// The version whose code a roll-back from `current` restores.
fn roll_back_target(name: &Blob, current: Option<&Version>, to: Option<u32>) -> Result<u32, Abort> {
    let current = current.ok_or_else(|| unavailable(format!("`{name}` has no earlier version")))?;
    let ModuleInfo { version, origin, .. } = current.module.info;
    match to {
        Some(to) if (1..=version).contains(&to) => Ok(to),
        Some(to) => Err(unavailable(format!("`{name}` has versions 1 to {version}, and not {to}"))),
        None => current.previous.ok_or_else(|| {
            unavailable(format!(
                "`{name}` has the code of version {origin}, and had no other code before that: \
                 name the version to restore, or deploy"
            ))
        }),
    }
}

fn check_kept(current: &ModuleInfo, target: u32, source: Source) -> Result<(), Abort> {
    if current.kept_code().any(|code| code.digest == source.digest) {
        return Ok(());
    }
    let name = &current.name;
    Err(unavailable(format!(
        "the code of version {target} of `{name}` is no longer kept: deploy it from its file"
    )))
}

fn unavailable(message: String) -> Abort {
    Abort::new(AbortCode::VersionUnavailable, message)
}

fn conflict(name: &Blob, history: &History, version: u32) -> Abort {
    let current = history.current();
    let message = format!("`{name}` is at version {current}: cannot create version {version}");
    Abort::new(AbortCode::VersionConflict, message)
}
