//! The catalog: modules, their versions, and from format 6 on the table of tokens.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::{Digest, Format, Position, Tokens, digest, take, tokens};

type Name = Vec<u8>;
/// Code by its digest.
pub(super) type Builds = BTreeMap<Digest, Vec<u8>>;

/// As in format 13.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Catalog {
    modules: BTreeMap<Name, History>,
    unpruned: BTreeSet<Name>,
    complete: u64,
    stored: BTreeSet<Digest>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct History {
    versions: Vec<Version>,
    forgotten: u32,
    spans: Vec<(Info, Source)>,
    landmarks: BTreeMap<u32, Source>,
    disabled: BTreeSet<Name>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Version {
    info: Info,
    code: Vec<u8>,
    step: Step,
    previous: Option<u32>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Step {
    Nothing,
    Switched(Name),
    Restored(u32),
}

#[derive(Clone, Serialize, Deserialize)]
struct Source {
    digest: Digest,
    size_bytes: u32,
    origin: u32,
    previous: Option<u32>,
}

/// The same in formats 6 to 13.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Info {
    name: Name,
    version: u32,
    digest: Digest,
    size_bytes: u32,
    deployed: Position,
    origin: u32,
    disabled: BTreeSet<Name>,
    /// A version, its digest and its size.
    restorable: Vec<(u32, Digest, u32)>,
}

/// Every version of each module, with the code that the summary holds.
type Versions = BTreeMap<Name, Vec<(Info, Vec<u8>)>>;

impl Catalog {
    /// Also gives the code that the summary holds, which is none from format 9 on.
    pub fn take(bytes: &mut &[u8], format: Format) -> anyhow::Result<(Catalog, Builds)> {
        let versions = match format {
            Format::V13 | Format::V14 => return Ok((take(bytes)?, Builds::new())),
            Format::V9 => take::<(Versions, BTreeSet<Name>, u64, BTreeSet<Digest>)>(bytes)?.0,
            Format::V6 => take::<(Versions, BTreeSet<Name>)>(bytes)?.0,
            Format::V5 => take_format_5(bytes)?,
        };
        let held = versions.values().flatten().filter(|(_, code)| !code.is_empty());
        let builds = held.map(|(_, code)| (digest(&[code]), code.clone())).collect();
        let modules = versions.into_iter().map(|(name, all)| (name, History::of(all)));
        Ok((Catalog { modules: modules.collect(), ..Catalog::default() }, builds))
    }

    /// The digest of the table of tokens, if the catalog has one.
    pub fn tokens(&self) -> Option<Digest> {
        Some(self.modules.get(tokens::MODULE)?.versions.last()?.info.digest)
    }

    /// Replaces the table of tokens and its history, as of the given epoch. Returns its digest.
    pub fn set_tokens(&mut self, tokens: &Tokens, epoch: u64) -> Digest {
        let (version, digest) = (tokens.version, digest(&[tokens.encoded.as_bytes()]));
        let info = Info {
            name: tokens::MODULE.into(),
            version,
            digest,
            size_bytes: tokens.encoded.len() as u32,
            deployed: (epoch, 0),
            origin: version,
            ..Info::default()
        };
        let versions = vec![Version { info, code: vec![], step: Step::Nothing, previous: None }];
        let history = History { versions, forgotten: version - 1, ..History::default() };
        self.modules.insert(tokens::MODULE.into(), history);
        digest
    }

    /// The catalog once every task up to `epoch` has finished. It holds no code, and lists as stored
    /// the builds that can be run or restored.
    pub fn into_live(mut self, epoch: u64) -> anyhow::Result<lockstep_model::catalog::Catalog> {
        let current = self.modules.values().filter_map(|history| history.versions.last());
        let kept = current.flat_map(|Version { info, .. }| {
            info.restorable.iter().map(|&(_, digest, _)| digest).chain([info.digest])
        });
        (self.stored, self.complete) = (kept.collect(), epoch);
        self.unpruned = self.modules.keys().cloned().collect();
        // The live catalog still has this encoding. Whoever changes that must convert it here.
        lockstep_model::codec::decode(&postcard::to_stdvec(&self)?)
            .context("its catalog cannot be converted")
    }
}

/// Format 5 had no roll-back, and kept only the current code.
fn take_format_5(bytes: &mut &[u8]) -> anyhow::Result<Versions> {
    type Module = (Name, u32, Digest, Position, Vec<u8>);
    let describe = |(name, version, digest, deployed, code): Module, is_current: bool| {
        // Replicas drop the earlier code at different times, and must describe it alike.
        let size_bytes = if is_current { code.len() as u32 } else { 0 };
        let origin = version;
        (Info { name, version, digest, size_bytes, deployed, origin, ..Info::default() }, code)
    };
    let modules = take::<BTreeMap<Name, Vec<Module>>>(bytes)?.into_iter().map(|(name, all)| {
        let current = all.len();
        (name, (1..).zip(all).map(|(number, it)| describe(it, number == current)).collect())
    });
    Ok(modules.collect())
}

impl History {
    /// Before format 13, each version listed its disabled procedures, and none was forgotten.
    fn of(all: Vec<(Info, Vec<u8>)>) -> History {
        let mut history = History::default();
        for (mut info, _) in all {
            let (disabled, earlier) = (std::mem::take(&mut info.disabled), &history.versions);
            let switched = disabled.symmetric_difference(&history.disabled).next().cloned();
            let is_deploy = info.origin == info.version;
            let has_same_origin = earlier.last().is_some_and(|it| it.info.origin == info.origin);
            let step = match switched {
                Some(procedure) => Step::Switched(procedure),
                None if is_deploy || has_same_origin => Step::Nothing,
                None => Step::Restored(info.origin),
            };
            let previous = if is_deploy {
                earlier.iter().rfind(|it| it.info.digest != info.digest).map(|it| it.info.version)
            } else {
                earlier.iter().find(|it| it.info.version == info.origin).and_then(|it| it.previous)
            };
            history.versions.push(Version { info, code: Vec::new(), step, previous });
            history.disabled = disabled;
        }
        history
    }
}
