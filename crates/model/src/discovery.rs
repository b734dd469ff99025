//! Keeps what reconnaissance has guessed from deciding a call's outcome.
//!
//! # The problem
//!
//! A trial run takes the keys that it has not read for absent, so it may go down a path that the
//! real call never takes. The accesses that it adds are therefore *guesses*. They count against the
//! limits like any others, so they can make a small call too large.
//!
//! # The idea
//!
//! A run that is too large with guesses is stale. The gateway then drops the guesses, and has the
//! call *traced*: each run lists the accesses that it needs, in order. The list is *certain* up to
//! and including the first access that was not declared, since until then the run saw only true
//! rows. The gateway declares as much of the list as fits, and so gets further with each run.
//!
//! If even the certain accesses do not fit, the gateway says so in one more run. That run aborts
//! only if it needs those very accesses.
//!
//! Invariant: a call aborts for its size only because of accesses that its caller declared, or that
//! it makes at its position in the order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    AbortCode, Blob, Digest, Halt, Output, Wanted, Workspace, codec, limits,
    txn::{Access, AccessKind},
    workspace::Prefixes,
};

/// Where a transaction's accesses come from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Discovery {
    /// All from its caller.
    #[default]
    Declared,
    Guessed,
    /// Some may be guesses, and a stale run gives its trace.
    Traced(Box<Tracing>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tracing {
    /// By the caller.
    pub declared: Vec<Access>,
    /// The [digest](Tracing::digest) of certain accesses that have just proved not to fit.
    pub too_large: Option<Digest>,
}

/// The accesses that a run needs beyond its caller's, in the order of their first use.
#[derive(Debug, Default)]
pub(crate) struct Trace {
    accesses: Vec<Access>,
    /// What those and the caller's allow.
    keys: BTreeMap<Blob, AccessKind>,
    readable: Prefixes,
    writable: Prefixes,
}

impl Discovery {
    /// What keeps a finished run from being final, if anything. `result` may become an abort.
    #[inline]
    pub(crate) fn wanted(
        &self,
        accesses: &[Access],
        workspace: &mut Workspace,
        result: &mut Result<Output, Halt>,
    ) -> Option<Wanted> {
        let (mut undeclared, depth) = (workspace.take_touched(), workspace.depth());
        let too_large = || Wanted { accesses: Vec::new(), depth, is_too_large: true };
        // A scan pays for passing every declared key, guessed or not.
        let may_lack_fuel = workspace.has_scanned()
            && matches!(result, Err(Halt::Abort(abort)) if abort.code == AbortCode::OutOfFuel);
        let tracing = match self {
            Discovery::Traced(tracing) => tracing,
            _ if !undeclared.is_empty() => {
                undeclared.truncate(limits::KEYS);
                return Some(Wanted { accesses: undeclared, depth, is_too_large: false });
            }
            Discovery::Guessed => return (workspace.overfull() || may_lack_fuel).then(too_large),
            Discovery::Declared => return None,
        };
        if workspace.overfull() {
            return (accesses != tracing.declared).then(too_large);
        }
        let trace = workspace.take_trace();
        if undeclared.is_empty() {
            if !may_lack_fuel || accesses == tracing.with(&trace) {
                return None;
            }
        } else if let Some(certain) = trace.get(..=depth as usize)
            && tracing.too_large == Some(Tracing::digest(certain))
        {
            let (keys, rows, bytes) = (limits::KEYS, limits::TXN_ROWS, limits::TXN_BYTES);
            let message = format!(
                "the call needs more than {keys} keys and prefixes, or reads more than {rows} rows \
                 or {bytes} bytes, or more than its share of that from one of many partitions"
            );
            *result = Err(Halt::abort(AbortCode::TooLarge, message));
            return None;
        }
        Some(Wanted { accesses: trace, depth, is_too_large: false })
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let Discovery::Traced(tracing) = self else { return 0 };
        tracing.declared.iter().map(|it| size_of::<Access>() + it.key.heap_bytes()).sum()
    }
}

impl Tracing {
    pub fn digest(certain: &[Access]) -> Digest {
        Digest::of(&[&codec::encode(&certain)])
    }

    /// The caller's accesses and these, as a transaction holds them.
    pub fn with(&self, traced: &[Access]) -> Vec<Access> {
        let mut accesses = [&self.declared, traced].concat();
        Access::normalize(&mut accesses);
        accesses
    }
}

impl Trace {
    /// A key is listed at most twice, so a full trace has more keys than may be declared.
    const MAX_ACCESSES: usize = 2 * limits::KEYS + 1;

    pub(crate) fn beyond(declared: &[Access]) -> Trace {
        let mut trace = Trace::default();
        declared.iter().for_each(|access| trace.allow(access));
        trace
    }

    /// Returns how many accesses are listed.
    pub(crate) fn note(&mut self, access: Access) -> u32 {
        if self.accesses.len() < Trace::MAX_ACCESSES
            && !self.allows(&access)
            && access.validate().is_ok()
        {
            self.allow(&access);
            self.accesses.push(access);
        }
        self.accesses.len() as u32
    }

    pub(crate) fn into_accesses(self) -> Vec<Access> {
        self.accesses
    }

    fn allows(&self, access: &Access) -> bool {
        let prefixes = if access.may_change() { &self.writable } else { &self.readable };
        let kind = self.keys.get(&access.key).filter(|_| !access.prefix);
        prefixes.covers(&access.key)
            || kind.is_some_and(|kind| [access.kind, AccessKind::Write].contains(kind))
    }

    fn allow(&mut self, Access { key, prefix, kind }: &Access) {
        if !prefix {
            let known = self.keys.entry(key.clone()).or_insert(*kind);
            *known = if known == kind { *kind } else { AccessKind::Write };
            return;
        }
        self.readable.insert(key);
        if *kind == AccessKind::Write {
            self.writable.insert(key);
        }
    }
}
