//! Deployed modules. Every partition holds the whole catalog and changes it at the same position.
//!
//! A deploy names the version that it creates, and only the next version can be created. That
//! makes a repeated or late copy harmless without a request record, which only one partition
//! could consult. The API sees to it that the version before has been created already.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Abort, AbortCode, Blob, Digest, Epoch, Output, Position, StateHash, Verdict};

/// One version of a WebAssembly module.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Module {
    pub info: ModuleInfo,
    pub code: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModuleInfo {
    pub name: Blob,
    /// Counts from 1.
    pub version: u32,
    pub digest: Digest,
    /// Calls after this position run this version.
    pub deployed: Position,
}

impl Module {
    /// Version 1 of `name`, for running code outside any catalog.
    pub fn standalone(name: impl Into<Blob>, code: &[u8]) -> Module {
        let (digest, deployed) = (Digest::of(&[code]), Position::default());
        let info = ModuleInfo { name: name.into(), version: 1, digest, deployed };
        Module { info, code: Bytes::copy_from_slice(code) }
    }
}

/// Each module's versions, oldest first. A replaced version keeps its description, to answer late
/// copies of its deploy, but loses its code once nothing can call it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog(BTreeMap<Blob, Vec<Module>>);

impl Catalog {
    /// Runs a deploy, adding any new version to `hash`.
    pub fn deploy(
        &mut self,
        name: &Blob,
        version: u32,
        code: &Bytes,
        position: Position,
        hash: &mut StateHash,
    ) -> Verdict {
        let digest = Digest::of(&[code]);
        let current = self.0.get(name).map_or(0, Vec::len) as u32;
        if version == current + 1 {
            let info = ModuleInfo { name: name.clone(), version, digest, deployed: position };
            self.0.entry(name.clone()).or_default().push(Module { info, code: code.clone() });
            *hash += StateHash::of_module(name, version, digest);
        }
        let mut versions = self.0.get(name).into_iter().flatten().map(|module| &module.info);
        match versions.find(|info| (info.version, info.digest) == (version, digest)) {
            Some(info) => Verdict::Decided(info.deployed, Ok(Output::Modules(vec![info.clone()]))),
            None => {
                let message = format!("`{name}` is at version {current}: cannot deploy {version}");
                Verdict::Decided(position, Err(Abort::new(AbortCode::VersionConflict, message)))
            }
        }
    }

    /// The version that a call at `position` runs.
    pub fn find(&self, name: &[u8], position: Position) -> Option<&Module> {
        self.0.get(name)?.iter().rfind(|module| module.info.deployed < position)
    }

    pub fn list(&self, position: Position) -> Vec<ModuleInfo> {
        self.0.keys().filter_map(|name| Some(self.find(name, position)?.info.clone())).collect()
    }

    /// Drops the code that no call after epoch `complete` can run.
    pub fn prune(&mut self, complete: Epoch) {
        for versions in self.0.values_mut() {
            let settled = versions.partition_point(|module| module.info.deployed.epoch <= complete);
            for replaced in &mut versions[..settled.saturating_sub(1)] {
                replaced.code = Bytes::new();
            }
        }
    }

    pub fn hash(&self) -> StateHash {
        let infos = self.0.values().flatten().map(|module| &module.info);
        infos.fold(StateHash::default(), |sum, info| {
            sum + StateHash::of_module(&info.name, info.version, info.digest)
        })
    }
}
