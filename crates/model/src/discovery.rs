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
//! The call may then touch thousands of keys under a prefix that has been dropped, and each of them has
//! to be declared. So keys under the caller's prefixes have [room of their own](Room). A call that
//! passes that is too large even while its prefix is kept, or its outcome would tell which it was.
//! Ranges under those prefixes have room of their own too, and a further one is traced as its whole prefix.
//!
//! Invariant: a call aborts for its size only because of accesses that it makes at its position in
//! the order, or that were declared by a caller who may read.

use std::{
    collections::{BTreeMap, BTreeSet},
    slice,
};

use serde::{Deserialize, Serialize};

use crate::{
    AbortCode, Allowance, Blob, DEPOSIT_TAIL_BYTES, Digest, Halt, LogTime, Output, Placement, Size,
    Wanted, Workspace, codec, limits,
    txn::{Access, AccessKind, Txn},
    workspace::Prefixes,
};

/// Where a transaction's accesses come from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Discovery {
    /// All from its caller.
    #[default]
    Declared,
    /// Some may be guesses. With the prefixes that its caller declared, if those are among them.
    Guessed(Vec<Blob>),
    /// Some may be guesses, and a stale run gives its trace.
    Traced(Box<Tracing>),
    /// Another that is traced. A run that [rolls](crate::env) gives its trace even if it lacks no key.
    Rehearsed(Box<Discovery>),
    /// One of the first three, for a call of which an earlier run has rolled.
    Rolled {
        /// The horizon of receipts that the first such run had, if the rolls depend on it.
        horizon: Option<LogTime>,
        /// Whether the call has been rehearsed often enough.
        may_take_effect: bool,
        keys: Box<Discovery>,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tracing {
    /// By the caller.
    pub declared: Vec<Access>,
    /// The [digest](Tracing::digest) of certain accesses that have just proved not to fit.
    pub too_large: Option<Digest>,
    /// For a call that does not discover its keys: all that it may touch.
    pub permitted: Option<Vec<Access>>,
    /// For a call that does: as in [`Discovery::Guessed`].
    pub prefixes: Vec<Blob>,
}

/// Counts the keys and prefixes that a traced call would declare.
#[derive(Debug, Default)]
struct Room {
    /// Those that its caller declared, and that are only guesses.
    prefixes: Prefixes,
    names: BTreeSet<(Blob, bool)>,
    ranges: Vec<Access>,
    ranges_under_prefixes: Vec<Access>,
    keys_under_prefixes: usize,
    name_bytes: usize,
}

/// The accesses that a run needs beyond its caller's, in the order of their first use.
#[derive(Debug, Default)]
pub(crate) struct Trace {
    accesses: Vec<Access>,
    /// What those and the caller's allow.
    known: Allowed,
    permitted: Option<Allowed>,
    /// The list ends with the first access that does not fit.
    room: Room,
}

/// What some accesses allow.
#[derive(Debug, Default)]
struct Allowed {
    keys: BTreeMap<Blob, AccessKind>,
    ranges: Vec<Access>,
    readable: Prefixes,
    writable: Prefixes,
}

impl Txn {
    /// Makes the answer to a call independent of rows that it declares and does not touch.
    ///
    /// Their size still decides how many runs the call takes, which its caller can time. So that
    /// this cannot spell out a key, a prefix that ends within a name is not gathered until the
    /// procedure asks for it, and nor is a range that begins after a key.
    pub fn conceal_untouched_rows(&mut self, placement: &Placement) {
        let discovers = self.op.discovers();
        if self.read_write_set.accesses.is_empty() || (!discovers && self.always_fits(placement)) {
            return;
        }
        let accesses = &mut self.read_write_set.accesses;
        self.discovery = if discovers {
            Discovery::Guessed(prefixes_of(accesses).collect())
        } else {
            let permitted = Some(accesses.clone());
            Discovery::Traced(Box::new(Tracing { permitted, ..Tracing::default() }))
        };
        // As a key, it still takes the call to the partition that it needs.
        for access in accesses.iter_mut() {
            access.prefix &= matches!(access.key.last(), Some(b'/' | b'}'))
                && access.range().is_none_or(|range| range.after.is_none());
            if !access.prefix && access.is_range() {
                access.kind = AccessKind::Read;
            }
        }
        Access::normalize(accesses);
    }

    /// Whether it may read all that it declares, whatever the rows hold.
    fn always_fits(&self, placement: &Placement) -> bool {
        const ROW_BYTES: usize = limits::KEY_BYTES + limits::VALUE_BYTES + DEPOSIT_TAIL_BYTES;
        let set = &self.read_write_set;
        let most = Size { rows: set.accesses.len(), bytes: set.accesses.len() * ROW_BYTES };
        debug_assert_eq!(set.allowance, Allowance::FULL);
        !set.accesses.iter().any(|access| access.prefix)
            && !most.exceeds(set.allowance_per_partition(placement))
    }
}

fn prefixes_of(accesses: &[Access]) -> impl Iterator<Item = Blob> {
    accesses.iter().filter(|it| it.prefix && !it.is_range()).map(|access| access.key.clone())
}

impl Discovery {
    /// Without what it says about rolls.
    #[inline]
    pub fn of_keys(&self) -> &Discovery {
        match self {
            Discovery::Rehearsed(keys) | Discovery::Rolled { keys, .. } => keys.of_keys(),
            _ => self,
        }
    }

    #[inline]
    pub(crate) fn horizon_of_rolls(&self) -> Option<LogTime> {
        match self {
            Discovery::Rehearsed(discovery) => discovery.horizon_of_rolls(),
            Discovery::Rolled { horizon, .. } => *horizon,
            _ => None,
        }
    }

    /// What keeps a finished run from being final, if anything. `result` may become an abort.
    #[inline]
    pub(crate) fn wanted(
        &self,
        accesses: &[Access],
        workspace: &mut Workspace,
        result: &mut Result<Output, Halt>,
    ) -> Option<Wanted> {
        if matches!(self, Discovery::Declared) && !workspace.notes_accesses() {
            return None;
        }
        let (mut undeclared, depth) = (workspace.take_touched(), workspace.depth());
        let too_large = || Wanted { accesses: Vec::new(), depth, is_too_large: true };
        // A scan pays for passing every declared key, guessed or not.
        let may_lack_fuel = workspace.has_scanned()
            && matches!(result, Err(Halt::Abort(abort)) if abort.code == AbortCode::OutOfFuel);
        let tracing = match self.of_keys() {
            Discovery::Traced(tracing) => tracing,
            _ if !undeclared.is_empty() => {
                undeclared.truncate(limits::KEYS);
                return Some(Wanted { accesses: undeclared, depth, is_too_large: false });
            }
            Discovery::Guessed(_) => {
                // Only a trace tells how many different keys it has touched.
                let may_lack_keys =
                    depth as usize > limits::KEYS && accesses.iter().any(|access| access.prefix);
                return (workspace.overfull() || may_lack_fuel || may_lack_keys).then(too_large);
            }
            _ => return None,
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
            let ranges = limits::RANGES;
            let message = format!(
                "the call needs more than {keys} keys and prefixes or {ranges} ranges, or too many keys under those \
                 that it declared, or reads more than {rows} rows or {bytes} bytes, or more than \
                 its share of that from one of many partitions"
            );
            *result = Err(Halt::abort(AbortCode::TooLarge, message));
            return None;
        }
        let is_rehearsal =
            matches!(self, Discovery::Rehearsed(_)) && workspace.surroundings.has_rolled();
        if undeclared.is_empty()
            && !is_rehearsal
            && (!may_lack_fuel || accesses == tracing.with(&trace))
        {
            return None;
        }
        Some(Wanted { accesses: trace, depth, is_too_large: false })
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        match self {
            Discovery::Declared => 0,
            Discovery::Rehearsed(keys) | Discovery::Rolled { keys, .. } => keys.bytes(),
            Discovery::Guessed(prefixes) => bytes_of(prefixes),
            Discovery::Traced(tracing) => {
                let accesses = tracing.declared.iter().chain(tracing.permitted.iter().flatten());
                bytes_of(accesses.map(|it| &it.key).chain(&tracing.prefixes))
            }
        }
    }
}

fn bytes_of<'a>(keys: impl IntoIterator<Item = &'a Blob>) -> usize {
    keys.into_iter().map(|key| size_of::<Access>() + key.heap_bytes()).sum()
}

impl Tracing {
    pub fn digest(certain: &[Access]) -> Digest {
        Digest::of(&[&codec::encode(&certain)])
    }

    pub fn take_declared_for_guesses(&mut self) {
        self.prefixes.extend(prefixes_of(&std::mem::take(&mut self.declared)));
    }

    /// How much of a trace can be declared within the limit on keys.
    pub fn room_for(&self, trace: &[Access]) -> usize {
        let mut room = Room::new(self);
        let fitting = trace.iter().take_while(|access| {
            room.take(access);
            !room.is_passed()
        });
        fitting.count()
    }

    /// The caller's accesses and these, as a transaction holds them.
    pub fn with(&self, traced: &[Access]) -> Vec<Access> {
        merged(&self.declared, traced)
    }
}

fn merged(some: &[Access], others: &[Access]) -> Vec<Access> {
    let mut accesses = [some, others].concat();
    Access::normalize(&mut accesses);
    accesses
}

impl Room {
    fn new(Tracing { declared, permitted, prefixes, .. }: &Tracing) -> Room {
        let mut room = Room::default();
        let permitted = prefixes_of(permitted.as_deref().unwrap_or_default());
        permitted.chain(prefixes.iter().cloned()).for_each(|prefix| room.prefixes.insert(&prefix));
        declared.iter().for_each(|access| room.take(access));
        room
    }

    fn take(&mut self, access @ Access { key, prefix, .. }: &Access) {
        let is_under_prefixes = self.is_under_prefixes(access);
        if access.is_range() {
            let ranges =
                if is_under_prefixes { &mut self.ranges_under_prefixes } else { &mut self.ranges };
            *ranges = merged(ranges, slice::from_ref(access));
        } else if self.names.insert((key.clone(), *prefix)) {
            self.keys_under_prefixes += usize::from(is_under_prefixes);
            self.name_bytes += key.len();
        }
    }

    fn is_under_prefixes(&self, access: &Access) -> bool {
        self.prefixes.covers(access.stem())
    }

    /// What to declare for an access: itself, or the prefix of a range that has no room.
    fn declarable(&self, access: Access) -> Access {
        let lacks_room = access.is_range()
            && self.is_under_prefixes(&access)
            && merged(&self.ranges_under_prefixes, slice::from_ref(&access)).len() > limits::RANGES;
        if !lacks_room {
            return access;
        }
        Access { key: access.stem().into(), prefix: true, kind: access.kind.plain() }
    }

    /// The names take no more bytes than those of any other transaction can.
    fn is_passed(&self) -> bool {
        self.names.len() + self.ranges.len() - self.keys_under_prefixes > limits::KEYS
            || self.ranges.len() > limits::RANGES
            || self.keys_under_prefixes > limits::TXN_ROWS
            || self.name_bytes > limits::KEYS * limits::KEY_BYTES
    }
}

impl Trace {
    pub(crate) fn new(tracing: &Tracing) -> Trace {
        Trace {
            accesses: Vec::new(),
            known: Allowed::by(&tracing.declared),
            permitted: tracing.permitted.as_deref().map(Allowed::by),
            room: Room::new(tracing),
        }
    }

    /// Whether the call is held to what its caller declared.
    pub(crate) fn is_confined(&self) -> bool {
        self.permitted.is_some()
    }

    pub(crate) fn permitted_ranges(&self) -> impl Iterator<Item = &Access> {
        self.permitted.iter().flat_map(|it| &it.ranges)
    }

    /// Those that its caller declared, and that are only guesses.
    pub(crate) fn guessed_prefixes(&self) -> &Prefixes {
        &self.room.prefixes
    }

    pub(crate) fn forbids(&self, access: &Access) -> bool {
        self.permitted.as_ref().is_some_and(|permitted| !permitted.allows(access))
    }

    /// Returns how many accesses are listed.
    pub(crate) fn note(&mut self, access: Access) -> u32 {
        if !self.room.is_passed() && !self.known.allows(&access) && access.validate().is_ok() {
            let access = self.room.declarable(access);
            self.known.allow(&access);
            self.room.take(&access);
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
        if let Some(range) = access.range() {
            return prefixes.covers(range.prefix) || self.ranges.iter().any(|it| it.serves(range));
        }
        let kind = self.keys.get(&access.key).filter(|_| !access.prefix);
        prefixes.covers(&access.key)
            || kind.is_some_and(|kind| [access.kind, AccessKind::Write].contains(kind))
    }

    fn allow(&mut self, access @ Access { key, prefix, kind }: &Access) {
        if access.is_range() {
            return self.ranges.push(access.clone());
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_under_the_callers_prefixes_have_room_beside_the_others() {
        let tracing = Tracing { prefixes: vec!["{a}/".into()], ..Tracing::default() };
        let keys = |tag, count| (0..count).map(move |it| Access::read(format!("{{{tag}}}/{it}")));
        let full = keys("a", limits::TXN_ROWS).chain(keys("b", limits::KEYS));
        for (last, fits) in [("{a}/0", true), ("{b}/0", true), ("{a}/x", false), ("{b}/x", false)] {
            let trace = Vec::from_iter(full.clone().chain([Access::write(last)]));
            assert_eq!(tracing.room_for(&trace), trace.len() - usize::from(!fits), "{last}");
        }
    }
}
