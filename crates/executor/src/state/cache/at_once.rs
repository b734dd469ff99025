//! Loads a cold key on the executor's own thread, if the store can answer from memory.
//!
//! Most cold keys need no disk. The store's filters show that a new key does not exist, and the kernel caches many of the
//! blocks with wallets. A job would cost several times such a read. Worse, its task would wait with its locks, so on a
//! hot key every later task would have to queue.
//!
//! No allowance pays for these reads, so they have a budget of the thread's time. Beyond it, loads are jobs, which
//! tenants share fairly.
//!
//! Invariant: this is an ordinary [`Load`], which starts and ends between two writes.

use std::{hash::BuildHasher, sync::Arc};

use lockstep_model::{
    Allowance, Blob, Size, Time,
    store::{Direction, Fault, StateStore, View, Visit},
    tag_of,
    tuning::ExecutorTuning,
};

use super::{Cache, CheckpointNumber, Contents};
use crate::state::Load;

/// Of one task. A wide task could otherwise take the whole budget.
const MAX_KEYS: usize = 8;
/// About what it takes to look in the filters, to read a block, and to copy and check a row.
const LOOK_MICROS: usize = 1;
const BLOCK_MICROS: usize = 4;
const BYTES_PER_MICRO: usize = 1024;
/// A miss may make the kernel begin to read the block.
const MISS_MICROS: usize = 30;
const MISSES: usize = 256;

#[derive(Default)]
pub struct AtOnce {
    pub store: Option<Arc<dyn StateStore>>,
    budget_micros: usize,
    /// The part that first loads leave, so that a rush of cold tags does not send the new keys of cached ones to jobs.
    reserved_micros: usize,
    renewed_at: Time,
    /// The hashes of some loads that need the disk, until they are done. A task asks for each several times.
    misses: Vec<u64>,
    /// Since that was last counted.
    pub(super) loaded: usize,
}

impl AtOnce {
    pub fn renew_budget(&mut self, now: Time, tuning: &ExecutorTuning) {
        let earned = (now - std::mem::replace(&mut self.renewed_at, now)) / 2;
        self.budget_micros = (self.budget_micros + earned.as_micros() as usize)
            .min(tuning.max_loading_at_once.as_micros() as usize);
        self.reserved_micros = tuning.max_loading_at_once.as_micros() as usize / 4;
        self.misses.resize(MISSES, 0);
    }

    pub(super) fn forget_miss(&mut self, hash: u64) {
        self.misses.get_mut(hash as usize % MISSES).into_iter().for_each(|miss| *miss = 0);
    }
}

/// The part of a store that is in memory. Any other read fails.
struct InMemory<'a>(&'a dyn StateStore);

const WOULD_WAIT: Fault = Fault::Disk(String::new());

impl View for InMemory<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        self.0.get_at_once(key).ok_or(WOULD_WAIT)
    }

    fn scan_in(&self, _: Direction, _: &[u8], _: &[u8], _: &mut Visit) -> Result<(), Fault> {
        Err(WOULD_WAIT)
    }
}

impl Cache {
    /// The same as [`Cache::need`], but loads the key if that is quick. `index` is its place among its task's keys.
    #[inline]
    pub fn need_or_load(&mut self, index: usize, key: &[u8]) -> Result<(), Load> {
        self.need(key).or_else(|load| self.load_at_once(index, key, load))
    }

    /// The same for a key that has just been found to need this load.
    #[inline(never)]
    pub fn load_at_once(&mut self, index: usize, key: &[u8], load: Load) -> Result<(), Load> {
        // The task may have to wait all the same, and its rows then stay.
        let is_overfull = self.excess_bytes() > self.limit / 8;
        match load {
            _ if index >= MAX_KEYS || is_overfull || self.run_at_once(&load).is_none() => Err(load),
            Load::Tag(_) => self.need_or_load(index, key),
            _ => Ok(()),
        }
    }

    fn run_at_once(&mut self, load: &Load) -> Option<()> {
        let floor = if let Load::Tag(_) = load { self.at_once.reserved_micros } else { 0 };
        let AtOnce { store, budget_micros, misses, loaded: count, .. } = &mut self.at_once;
        let store = InMemory(store.as_deref().filter(|_| *budget_micros > floor)?);
        let hash = self.hasher.hash_one(load);
        let miss = misses.get_mut(hash as usize % MISSES).filter(|miss| **miss != hash)?;
        let Ok(loaded) = load.clone().run(&store, &mut Size::default(), Allowance::MIN) else {
            (*miss, *budget_micros) = (hash, budget_micros.saturating_sub(MISS_MICROS));
            return None;
        };
        let rows =
            loaded.rows.iter().map(|(_, value)| BLOCK_MICROS + value.len() / BYTES_PER_MICRO);
        *budget_micros = budget_micros.saturating_sub(LOOK_MICROS + rows.sum::<usize>());
        *count += 1;
        match load {
            Load::Key(key) if loaded.rows.is_empty() => self.note_absent(key),
            _ => self.take_in(loaded),
        }
        Some(())
    }

    /// The key has only just been missed among the cached rows, so they need no second search.
    fn note_absent(&mut self, key: &Blob) {
        let at = self.find(tag_of(key)).expect("only a cached tag asks for one key");
        let Contents::Loose(loose) = &mut self.groups[at].contents else {
            unreachable!("a pack has all its tag's rows")
        };
        self.bytes -= loose.bytes();
        let before = loose.covered.bytes();
        loose.covered.set_absent(key, CheckpointNumber(0));
        self.bytes += loose.bytes();
        self.relocation.note_allocated(loose.covered.bytes().saturating_sub(before));
    }
}
