//! The rows ahead of a copy's cursor that have been written, and that this replica's store may lack.
//!
//! A reading takes their values from the cache. So a page is the same whatever the store held, and each replica may
//! forget a key as soon as its own checkpoint has the row. The memory does not grow with the length of the copy.
//!
//! A copy would never end if rows were added ahead of it as fast as it reads. While that is so, keys are charged to
//! the move even after they have been forgotten, which cancels it in the end.

use std::collections::BTreeMap;

use lockstep_model::{Blob, Change, Epoch};

use super::{
    notes::is_ahead,
    page::{Cursor, Item},
};
use crate::state::State;

#[derive(Clone, Debug, Default)]
pub struct Unstored {
    /// A checkpoint that completes the epoch has the key's row.
    keys: BTreeMap<Blob, Epoch>,
    bytes: usize,
    /// No key has an earlier epoch.
    oldest: Option<Epoch>,
    /// How much more has been added ahead of the cursor than copied, and the keys' bytes since that was last nothing.
    backlog_bytes: usize,
    backlog_key_bytes: usize,
}

impl Unstored {
    pub fn charged_bytes(&self) -> usize {
        self.bytes.max(self.backlog_key_bytes)
    }

    /// The epoch that a checkpoint must complete to free some keys, if they take more than `max_bytes`.
    pub fn wanted_checkpoint(&self, max_bytes: usize) -> Option<Epoch> {
        self.oldest.filter(|_| self.bytes > max_bytes)
    }

    /// `values` are those before a write and after it.
    pub fn add(&mut self, key: &Blob, values: &[Option<Blob>; 2], epoch: Epoch) {
        if self.keys.insert(key.clone(), epoch).is_none() {
            self.bytes += key_bytes(key);
            self.backlog_key_bytes += key_bytes(key);
        }
        self.oldest.get_or_insert(epoch);
        let size = |value| Item::Row(key.clone(), Some(value)).bytes();
        let [before, after] = values.clone().map(|value| value.map_or(0, size));
        self.backlog_bytes = (self.backlog_bytes + after).saturating_sub(before);
    }

    /// Only part of a page counts, so that a copy which barely gains is cancelled too.
    pub fn count_page(&mut self, page_bytes: usize) {
        self.backlog_bytes = self.backlog_bytes.saturating_sub(page_bytes - page_bytes / 8);
        if self.backlog_bytes == 0 {
            self.backlog_key_bytes = 0;
        }
    }

    /// To be called before a reading starts, since one that runs may have an older view of the store.
    pub fn forget(&mut self, stored: Epoch) {
        if self.oldest.is_some_and(|oldest| oldest <= stored) {
            self.keys.retain(|_, epoch| *epoch > stored);
            self.bytes = self.keys.keys().map(key_bytes).sum();
            self.oldest = self.keys.values().min().copied();
        }
    }

    /// The newest values of the rows between two places. `None` if the store must be read again: a row that has left
    /// the cache is in the store, but perhaps only since the reading began.
    pub fn newest(&mut self, from: &Cursor, to: &Cursor, state: &mut State) -> Option<Vec<Change>> {
        let (mut rows, count) = (Vec::new(), self.keys.len());
        self.keys.retain(|key, _| {
            if is_ahead(key, from) && !is_ahead(key, to) {
                let Ok(value) = state.cache.get(key) else {
                    self.bytes -= key_bytes(key);
                    return false;
                };
                rows.push((key.clone(), value.map(Blob::from)));
            }
            true
        });
        (self.keys.len() == count).then_some(rows)
    }
}

pub fn key_bytes(key: &Blob) -> usize {
    size_of::<Blob>() + key.len()
}
