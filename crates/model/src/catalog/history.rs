//! One module's versions, in bounded memory.
//!
//! A change has no idempotency record. A late copy is answered from the version that it names, so
//! the *recent* versions are remembered. Older ones are remembered as *spans* that have the same code, so
//! only deploys and roll-backs push those out. Of still older ones, only the *landmarks* are remembered:
//! those that a roll-back is likely to name, however many changes have come since.
//!
//! The disabled procedures can take 16 KB. So they are stored once, as they are now, and each version
//! notes only which one it switched.
//!
//! Invariant: what is recent, in a span or a landmark depends on the log alone. A replica may hold an
//! older version for its tasks or for its code, but no change looks at that.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Module, ModuleInfo};
use crate::{Blob, Digest, Position, StateHash, codec, limits};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct History {
    /// Oldest first. There are gaps only before the recent and the live ones.
    pub versions: Vec<Version>,
    /// The versions after this one are recent.
    pub forgotten: u32,
    /// Oldest first. Each ends where the next begins, and the last with version `forgotten`.
    spans: Vec<CodeSpan>,
    landmarks: BTreeMap<u32, Source>,
    disabled: BTreeSet<Blob>,
}

/// Consecutive versions that have the code of one deploy.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct CodeSpan {
    first: ModuleInfo,
    source: Source,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Version {
    /// Its description lists no disabled procedures: see [`History::describe`].
    pub module: Module,
    pub step: Step,
    /// See [`Source::previous`].
    pub previous: Option<u32>,
}

/// What a version changed, besides what its description shows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    Nothing,
    /// It disabled this procedure, or enabled it.
    Switched(Blob),
    /// It restored the code of this version.
    Restored(u32),
}

/// The code of a version, as a later version takes it over.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Source {
    pub digest: Digest,
    pub size_bytes: u32,
    pub origin: u32,
    /// The last version before `origin` that had other code. A roll-back restores it by default.
    pub previous: Option<u32>,
}

impl Version {
    pub fn number(&self) -> u32 {
        self.module.info.version
    }

    pub fn source(&self) -> Source {
        let ModuleInfo { digest, size_bytes, origin, .. } = self.module.info;
        Source { digest, size_bytes, origin, previous: self.previous }
    }

    fn hash(&self) -> StateHash {
        StateHash::of_module(&codec::encode(&(&self.module.info, &self.step, self.previous)))
    }
}

impl History {
    /// The number of the latest version.
    pub fn current(&self) -> u32 {
        self.versions.last().map_or(0, Version::number)
    }

    pub fn recent_count(&self) -> usize {
        (self.current() - self.forgotten) as usize
    }

    pub fn recent(&self, number: u32) -> Option<&Version> {
        self.held(number).filter(|_| number > self.forgotten)
    }

    /// A version that this replica happens to hold.
    pub fn held(&self, number: u32) -> Option<&Version> {
        let at = self.versions.binary_search_by_key(&number, Version::number).ok()?;
        Some(&self.versions[at])
    }

    /// The version that is current at `position`.
    #[inline]
    pub fn at(&self, position: Position) -> Option<&Version> {
        self.versions.iter().rfind(|it| it.module.info.deployed < position)
    }

    /// The code of a version that is recent, in a span or a landmark.
    pub fn source(&self, number: u32) -> Option<Source> {
        if number > self.forgotten {
            return self.held(number).map(Version::source);
        }
        let span = self.spans.iter().rfind(|span| span.first.version <= number);
        span.map(|span| span.source).or_else(|| self.landmarks.get(&number).copied())
    }

    /// The description of a version that is no longer recent, if a span begins with it. Every deploy
    /// begins one.
    pub fn first_of_span(&self, number: u32) -> Option<&ModuleInfo> {
        self.spans.iter().map(|span| &span.first).find(|first| first.version == number)
    }

    /// `version` must be recent or live, here and in [`History::describe`].
    #[inline]
    pub fn is_disabled(&self, version: &Version, procedure: &Blob) -> bool {
        let switches = self.switched_after(version).filter(|&it| it == procedure).count();
        self.disabled.contains(procedure) != (switches % 2 == 1)
    }

    pub fn describe(&self, version: &Version) -> ModuleInfo {
        let mut disabled = self.disabled.clone();
        self.switched_after(version).for_each(|procedure| switch(&mut disabled, procedure));
        ModuleInfo { disabled, ..version.module.info.clone() }
    }

    #[inline]
    fn switched_after(&self, version: &Version) -> impl Iterator<Item = &Blob> {
        let later = self.versions.iter().rev().take_while(|it| it.number() > version.number());
        later.filter_map(|it| match &it.step {
            Step::Switched(procedure) => Some(procedure),
            Step::Nothing | Step::Restored(_) => None,
        })
    }

    /// The code of a build that the current version keeps. It is empty if it is only on disk.
    pub fn code(&self, digest: Digest) -> Bytes {
        let current = &self.versions.last().expect("the module is deployed").module.info;
        let kept = current.kept_code().find(|code| code.digest == digest).expect("it is kept");
        self.held(kept.version).map_or_else(Bytes::new, |it| it.module.code.clone())
    }

    pub fn push(&mut self, version: Version, hash: &mut StateHash) {
        let deployed = version.module.info.deployed;
        let in_order = self.versions.last().is_none_or(|it| it.module.info.deployed < deployed);
        assert!(in_order, "the catalog is changed in the order of the log");
        *hash -= self.hash_of_rest();
        *hash += version.hash();
        if let Step::Switched(procedure) = &version.step {
            switch(&mut self.disabled, procedure);
        }
        self.versions.push(version);
        self.landmarks = self.find_landmarks();
        *hash += self.hash_of_rest();
    }

    /// For each kept build: the last version that had it, its origin, and the version before that.
    fn find_landmarks(&self) -> BTreeMap<u32, Source> {
        let known = |number| Some((number, self.source(number)?));
        let current = &self.versions.last().expect("a version was pushed").module.info;
        let kept = current.kept_code().filter_map(|code| known(code.version));
        let numbers = kept.flat_map(|(last, it)| [Some(last), Some(it.origin), it.previous]);
        numbers.flatten().filter_map(known).collect()
    }

    /// Forgets the oldest of the recent versions.
    pub fn forget_one(&mut self, hash: &mut StateHash) {
        assert!(self.recent_count() > 1, "the current version is never forgotten");
        *hash -= self.hash_of_rest() + self.held(self.forgotten + 1).expect("it is recent").hash();
        self.add_to_spans(self.forgotten + 1);
        self.forgotten += 1;
        *hash += self.hash_of_rest();
    }

    fn add_to_spans(&mut self, number: u32) {
        let version = self.recent(number).expect("it is not forgotten yet");
        let source = version.source();
        if self.spans.last().is_none_or(|span| span.source.origin != source.origin) {
            self.spans.push(CodeSpan { first: self.describe(version), source });
        }
        let weight = |span: &CodeSpan| 1 + span.first.disabled.len();
        while self.spans.iter().map(weight).sum::<usize>() > limits::VERSION_SPANS {
            self.spans.remove(0);
        }
    }

    pub fn hash(&self) -> StateHash {
        let recent = self.versions.iter().filter(|it| it.number() > self.forgotten);
        recent.fold(self.hash_of_rest(), |sum, version| sum + version.hash())
    }

    /// Of all but the versions.
    fn hash_of_rest(&self) -> StateHash {
        let Some(current) = self.versions.last() else { return StateHash::default() };
        let History { forgotten, spans, landmarks, disabled, .. } = self;
        let rest = (&current.module.info.name, forgotten, spans, landmarks, disabled);
        StateHash::of_module(&codec::encode(&rest))
    }
}

fn switch(disabled: &mut BTreeSet<Blob>, procedure: &Blob) {
    if !disabled.remove(procedure) {
        disabled.insert(procedure.clone());
    }
}
