//! Finds the keys of a call whose guesses have made it too large, or lie on a partition that cannot take it, from the
//! [traces](lockstep_model::discovery) of its runs.
//!
//! Declaring only what is certain would take a run for each key. So a run also declares the guesses
//! that follow in the trace: half as many after a run that was too large, and twice as many after
//! one that was not. Guesses end before the first on a partition that is to be avoided, unless the call
//! is certain to need that. They always end before one that would itself hold the call up.

use lockstep_model::{
    Blob, PartitionId, Wanted,
    discovery::{Discovery, Tracing},
    limits,
    txn::{Access, Txn},
};

use super::health::Health;
use crate::context::Context;

pub struct Search {
    tracing: Tracing,
    /// That of the last run that was not too large, and how much of it that run had declared.
    trace: Vec<Access>,
    fitted: usize,
    /// How much of the trace the next run declares.
    length: usize,
    max_guesses: usize,
    /// The caller's accesses that a [rehearsal](Search::rehearsal) has set aside, and whether they are declared again.
    spare: Vec<Access>,
    uses_spare: bool,
}

impl Search {
    /// Starts again from what the caller declared.
    pub fn new(tracing: Tracing) -> Search {
        let (trace, fitted, length, spare, uses_spare) = Default::default();
        let max_guesses = limits::KEYS;
        Search { tracing, trace, fitted, length, max_guesses, spare, uses_spare }
    }

    /// Goes on from a call that is traced from its first run, whose accesses are all guesses.
    pub fn of(txn: Txn) -> Option<Search> {
        let Discovery::Traced(tracing) = txn.discovery else { return None };
        let trace = txn.read_write_set.accesses;
        Some(Search { length: trace.len(), trace, ..Search::new(*tracing) })
    }

    /// For a call that is [rehearsed](super::rehearsals). Its first run declares what the caller did, as guesses.
    pub fn rehearsal(txn: &Txn) -> Search {
        let trace = txn.read_write_set.accesses.clone();
        let tracing = match &txn.discovery {
            Discovery::Traced(tracing) => (**tracing).clone(),
            Discovery::Guessed(prefixes) => {
                Tracing { prefixes: prefixes.clone(), ..Tracing::default() }
            }
            _ => {
                let permitted = (!txn.op.discovers()).then(|| trace.clone());
                let mut tracing =
                    Tracing { declared: trace.clone(), permitted, ..Tracing::default() };
                tracing.take_declared_for_guesses();
                tracing
            }
        };
        let spare = trace.clone();
        Search { length: trace.len(), trace, spare, ..Search::new(tracing) }
    }

    /// Adds what a query has found before the first run, unless that leaves no room.
    pub fn guess(&mut self, found: &[Access]) {
        let mut guesses = [&self.trace[..self.length], found].concat();
        Access::normalize(&mut guesses);
        if fits(&guesses) {
            (self.length, self.trace) = (guesses.len(), guesses);
        }
    }

    /// The keys that the call needs keep changing, as those do that depend on the time. The caller may have declared them all.
    pub fn use_spare(&mut self) {
        self.uses_spare = true;
    }

    /// Takes in what the last run found.
    pub fn learn(
        &mut self,
        Wanted { accesses, depth, is_too_large }: Wanted,
        avoided: &[PartitionId],
        health: &Health,
        context: &Context,
    ) {
        self.tracing.too_large = None;
        if !is_too_large {
            self.trace = accesses;
            let room = self.tracing.room_for(&self.trace);
            self.fitted = room.min(depth as usize);
            self.max_guesses = (2 * self.max_guesses + 1).min(limits::KEYS);
            let guesses = self.trace.iter().skip(self.fitted + 1).take(self.max_guesses);
            let partition_of = |access: &Access| context.placement.partition_of(&access.key);
            let certain = self.trace.iter().take(self.fitted + 1).chain(&self.tracing.declared);
            let mut avoided = avoided.to_vec();
            avoided.retain(|&it| !certain.clone().any(|access| partition_of(access) == it));
            let is_wanted =
                |it: &&Access| !avoided.contains(&partition_of(it)) && !health.may_hold_up(it);
            self.length = room.min(self.fitted + 1 + guesses.take_while(is_wanted).count());
            if room == self.fitted && room < self.trace.len() {
                self.give_up();
            }
        } else if self.uses_spare && !self.spare.is_empty() {
            self.spare.clear();
        } else if self.length > self.fitted + 1 {
            self.max_guesses = (self.length - self.fitted - 1) / 2;
            self.length = self.fitted + 1 + self.max_guesses;
        } else if self.length > self.fitted {
            self.give_up();
        } else {
            // What used to fit has grown, and the call may no longer need it.
            (self.fitted, self.length) = (0, 0);
        }
    }

    /// The next run declares only the caller's accesses.
    pub fn drop_guesses(&mut self) {
        (self.fitted, self.length, self.tracing.too_large) = (0, 0, None);
        self.spare.clear();
    }

    /// All that it keeps.
    pub fn keys(&self) -> impl Iterator<Item = &Blob> {
        let Tracing { declared, permitted, prefixes, .. } = &self.tracing;
        let accesses = declared.iter().chain(permitted.iter().flatten()).chain(&self.trace);
        accesses.chain(&self.spare).map(|access| &access.key).chain(prefixes)
    }

    /// Gives the transaction the accesses for its next run.
    pub fn declare(&self, txn: &mut Txn) {
        let traced = &self.trace[..self.length];
        let with_spare =
            self.uses_spare.then(|| self.tracing.with(&[traced, &self.spare].concat()));
        txn.read_write_set.accesses =
            with_spare.filter(|it| fits(it)).unwrap_or_else(|| self.tracing.with(traced));
        txn.discovery = Discovery::Traced(Box::new(self.tracing.clone()));
    }

    /// The certain accesses do not fit. The next run aborts, if it still needs them.
    fn give_up(&mut self) {
        self.tracing.too_large = Some(Tracing::digest(&self.trace[..=self.fitted]));
        self.length = self.fitted;
    }
}

/// Whether a transaction may declare so many.
pub fn fits(accesses: &[Access]) -> bool {
    accesses.len() <= limits::KEYS
        && accesses.iter().filter(|access| access.is_range()).count() <= limits::RANGES
}
