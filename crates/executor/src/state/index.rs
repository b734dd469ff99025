//! A hash index from keys that are stored elsewhere to where they are.
//!
//! It is split into shards and keeps each entry's hash, so that growing it moves a small part at a
//! time and touches nothing else: a table of millions must not pause checkout to rehash.

use hashbrown::HashTable;

const SHARDS: usize = 64;

pub struct Index<T> {
    shards: Vec<HashTable<(u32, T)>>,
}

impl<T: Copy + Eq> Index<T> {
    pub fn new() -> Index<T> {
        Index { shards: (0..SHARDS).map(|_| HashTable::new()).collect() }
    }

    #[inline]
    pub fn find(&self, hash: u64, mut is_it: impl FnMut(T) -> bool) -> Option<T> {
        let (shard, short) = split(hash);
        let found =
            self.shards[shard].find(spread(short), |&(s, value)| s == short && is_it(value));
        found.map(|&(_, value)| value)
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, value: T) {
        let (shard, short) = split(hash);
        self.shards[shard].insert_unique(spread(short), (short, value), |entry| spread(entry.0));
    }

    /// Removes the entry, if it is there.
    #[inline]
    pub fn remove(&mut self, hash: u64, value: T) {
        let (shard, short) = split(hash);
        if let Ok(entry) = self.shards[shard].find_entry(spread(short), |e| *e == (short, value)) {
            entry.remove();
        }
    }
}

#[inline]
fn split(hash: u64) -> (usize, u32) {
    ((hash >> 32) as usize % SHARDS, hash as u32)
}

/// The table takes its bucket from the low bits and its tag from the high ones.
#[inline]
fn spread(short: u32) -> u64 {
    u64::from(short) << 32 | u64::from(short)
}
