//! A hash index from keys that are stored elsewhere to where they are.
//!
//! It is split into shards and keeps each entry's hash, so that growing it moves a small part at a
//! time and touches nothing else: a table of millions must not pause checkout to rehash. The shards
//! differ in size, or they would all grow at the same moment, and on all three replicas.

use hashbrown::HashTable;

const SHARDS: usize = 256;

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
        let table = &mut self.shards[shard];
        if table.len() == table.capacity() {
            rebuild(table);
        }
        table.insert_unique(spread(short), (short, value), |entry| spread(entry.0));
    }

    /// Removes the entry, and says whether it was there.
    #[inline]
    pub fn remove(&mut self, hash: u64, value: T) -> bool {
        let (shard, short) = split(hash);
        let entry = self.shards[shard].find_entry(spread(short), |e| *e == (short, value));
        entry.map(|entry| entry.remove()).is_ok()
    }
}

/// Removals leave marks that fill a table too. By itself it would then double, even if half empty.
#[cold]
fn rebuild<T>(table: &mut HashTable<(u32, T)>) {
    let room = table.len() + table.len() / 8 + 8;
    for entry in std::mem::replace(table, HashTable::with_capacity(room)) {
        table.insert_unique(spread(entry.0), entry, |entry| spread(entry.0));
    }
}

/// The first shard gets twice the share of the last.
#[inline]
fn split(hash: u64) -> (usize, u32) {
    let even = (hash >> 48) as usize;
    let bent = (2 * even + ((even * even) >> 16)) / 3;
    ((bent * SHARDS) >> 16, hash as u32)
}

/// The table takes its bucket from the low bits and its tag from the high ones.
#[inline]
pub fn spread(short: u32) -> u64 {
    u64::from(short) << 32 | u64::from(short)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_grows_a_little_at_a_time_and_not_at_all_under_churn() {
        const LIVE: u32 = 400_000;
        let hash = |number: u32| lockstep_model::message::fingerprint(&number.to_le_bytes());
        let bytes = |index: &Index<u32>| index.shards.iter().map(HashTable::allocation_size).sum();
        let (mut index, mut sizes) = (Index::new(), Vec::<usize>::new());
        for number in 0..10 * LIVE {
            index.insert(hash(number), number);
            number.checked_sub(LIVE).inspect(|&old| _ = index.remove(hash(old), old));
            if number % (LIVE / 40) == 0 {
                sizes.push(bytes(&index));
            }
        }
        assert!(sizes[20..].windows(2).all(|pair| pair[1] < pair[0] * 11 / 10), "{sizes:?}");
        assert!(sizes[399] < sizes[40] * 5 / 4, "{sizes:?}");
        assert!(
            (9 * LIVE..10 * LIVE).all(|it| index.find(hash(it), |found| found == it).is_some())
        );
    }
}
