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
//! A caller who may not read could learn about rows by declaring them, and seeing whether that makes
//! the call too large. So its accesses are [guesses too](Txn::conceal_untouched_rows).
//!
//! Under a guessed prefix, a call can touch more keys than could be declared one by one. It is too
//! large all the same, or its outcome would depend on whether that guess had been dropped.
//!
//! Invariant: a call aborts for its size only because of accesses that it makes at its position in
//! the order, or that were declared by a caller who may read.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    AbortCode, Allowance, Blob, DEPOSIT_TAIL_BYTES, Digest, Halt, Output, Size, Topology, Wanted,
    Workspace, codec, limits,
    txn::{Access, AccessKind, Txn},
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tracing {
    /// By the caller.
    pub declared: Vec<Access>,
    /// The [digest](Tracing::digest) of certain accesses that have just proved not to fit.
    pub too_large: Option<Digest>,
    /// For a call that does not discover its keys: all that it may touch.
    pub permitted: Option<Vec<Access>>,
}

/// The accesses that a run needs beyond its caller's, in the order of their first use.
#[derive(Debug, Default)]
pub(crate) struct Trace {
    accesses: Vec<Access>,
    /// What those and the caller's allow.
    known: Allowed,
    permitted: Option<Allowed>,
}

/// What some accesses allow.
#[derive(Debug, Default)]
struct Allowed {
    keys: BTreeMap<Blob, AccessKind>,
    readable: Prefixes,
    writable: Prefixes,
}

impl Txn {
    /// Makes the answer to a call independent of rows that it declares and does not touch.
    ///
    /// Their size still decides how many runs the call takes, which its caller can time. So that
    /// this cannot spell out a key, a prefix that ends within a name is not gathered until the
    /// procedure asks for it.
    pub fn conceal_untouched_rows(&mut self, topology: Topology) {
        let discovers = self.op.discovers();
        if self.read_write_set.accesses.is_empty() || (!discovers && self.always_fits(topology)) {
            return;
        }
        let accesses = &mut self.read_write_set.accesses;
        self.discovery = if discovers {
            Discovery::Guessed
        } else {
            let permitted = Some(accesses.clone());
            Discovery::Traced(Box::new(Tracing { permitted, ..Tracing::default() }))
        };
        // As a key, it still takes the call to the partition that it needs.
        for access in accesses.iter_mut() {
            access.prefix &= matches!(access.key.last(), Some(b'/' | b'}'));
        }
        Access::normalize(accesses);
    }

    /// Whether it may read all that it declares, whatever the rows hold.
    fn always_fits(&self, topology: Topology) -> bool {
        const ROW_BYTES: usize = limits::KEY_BYTES + limits::VALUE_BYTES + DEPOSIT_TAIL_BYTES;
        let set = &self.read_write_set;
        let most = Size { rows: set.accesses.len(), bytes: set.accesses.len() * ROW_BYTES };
        debug_assert_eq!(set.allowance, Allowance::FULL);
        !set.accesses.iter().any(|access| access.prefix)
            && !most.exceeds(set.allowance_per_partition(topology))
    }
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
            Discovery::Guessed => {
                // Only a trace tells how many different keys it has touched.
                let may_lack_keys =
                    depth as usize > limits::KEYS && accesses.iter().any(|access| access.prefix);
                return (workspace.overfull() || may_lack_fuel || may_lack_keys).then(too_large);
            }
            Discovery::Declared => return None,
        };
        if workspace.overfull() {
            return (accesses != tracing.declared).then(too_large);
        }
        let trace = workspace.take_trace();
        let needs_too_much = if undeclared.is_empty() {
            tracing.room_for(&trace) < trace.len()
        } else {
            let certain = trace.get(..=depth as usize);
            certain.is_some_and(|certain| tracing.too_large == Some(Tracing::digest(certain)))
        };
        if needs_too_much {
            let (keys, rows, bytes) = (limits::KEYS, limits::TXN_ROWS, limits::TXN_BYTES);
            let message = format!(
                "the call needs more than {keys} keys and prefixes, or reads more than {rows} rows \
                 or {bytes} bytes, or more than its share of that from one of many partitions"
            );
            *result = Err(Halt::abort(AbortCode::TooLarge, message));
            return None;
        }
        if undeclared.is_empty() && (!may_lack_fuel || accesses == tracing.with(&trace)) {
            return None;
        }
        Some(Wanted { accesses: trace, depth, is_too_large: false })
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let Discovery::Traced(tracing) = self else { return 0 };
        let accesses = tracing.declared.iter().chain(tracing.permitted.iter().flatten());
        accesses.map(|it| size_of::<Access>() + it.key.heap_bytes()).sum()
    }
}

impl Tracing {
    pub fn digest(certain: &[Access]) -> Digest {
        Digest::of(&[&codec::encode(&certain)])
    }

    /// How much of a trace can be declared within the limit on keys.
    pub fn room_for(&self, trace: &[Access]) -> usize {
        let mut names = BTreeSet::from_iter(self.declared.iter().map(|it| (&it.key, it.prefix)));
        let fitting = trace.iter().take_while(|it| {
            names.insert((&it.key, it.prefix));
            names.len() <= limits::KEYS
        });
        fitting.count()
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

    pub(crate) fn new(Tracing { declared, permitted, .. }: &Tracing) -> Trace {
        let permitted = permitted.as_deref().map(Allowed::by);
        Trace { accesses: Vec::new(), known: Allowed::by(declared), permitted }
    }

    /// Whether the call is held to what its caller declared.
    pub(crate) fn is_confined(&self) -> bool {
        self.permitted.is_some()
    }

    pub(crate) fn forbids(&self, access: &Access) -> bool {
        self.permitted.as_ref().is_some_and(|permitted| !permitted.allows(access))
    }

    /// Returns how many accesses are listed.
    pub(crate) fn note(&mut self, access: Access) -> u32 {
        if self.accesses.len() < Trace::MAX_ACCESSES
            && !self.known.allows(&access)
            && access.validate().is_ok()
        {
            self.known.allow(&access);
            self.accesses.push(access);
        }
        self.accesses.len() as u32
    }

    pub(crate) fn into_accesses(self) -> Vec<Access> {
        self.accesses
    }
}

impl Allowed {
    fn by(accesses: &[Access]) -> Allowed {
        let mut allowed = Allowed::default();
        accesses.iter().for_each(|access| allowed.allow(access));
        allowed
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
