//! As much of RocksDB's interface as the migration's readers use, over a map.

use std::{cell::Cell, collections::BTreeMap, convert::Infallible, path::PathBuf};

type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

thread_local! {
    /// What the next store to be opened holds.
    pub static ENTRIES: Cell<Entries> = Cell::default();
}

pub struct DB(Entries);

impl DB {
    pub fn open_for_read_only(_: &Options, _: PathBuf, _: bool) -> Result<DB, Infallible> {
        Ok(DB(ENTRIES.take()))
    }

    pub fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Vec<u8>>, Infallible> {
        Ok(self.0.get(key.as_ref()).cloned())
    }

    pub fn raw_iterator_opt(&self, Options { end }: Options) -> DBRawIterator<'_> {
        let entries = self.0.range(..end).rev();
        DBRawIterator(entries.map(|(key, value)| (&key[..], &value[..])).collect())
    }
}

/// The entries that are left, with the next one last.
pub struct DBRawIterator<'a>(Vec<(&'a [u8], &'a [u8])>);

impl DBRawIterator<'_> {
    pub fn seek(&mut self, from: &[u8]) {
        self.0.retain(|(key, _)| *key >= from);
    }

    pub fn item(&self) -> Option<(&[u8], &[u8])> {
        self.0.last().copied()
    }

    pub fn next(&mut self) {
        self.0.pop();
    }

    pub fn valid(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn status(&self) -> Result<(), Infallible> {
        Ok(())
    }
}

/// Of all the options, only the end of a scan matters.
#[derive(Default)]
pub struct Options {
    end: Vec<u8>,
}

pub type BlockBasedOptions = Options;
pub type Cache = Options;
pub type ReadOptions = Options;

impl Options {
    pub fn set_iterate_upper_bound(&mut self, end: &[u8]) {
        self.end = end.into();
    }

    pub fn new_lru_cache(_: usize) -> Cache {
        Cache::default()
    }

    pub fn set_block_cache(&mut self, _: &Cache) {}
    pub fn set_cache_index_and_filter_blocks(&mut self, _: bool) {}
    pub fn set_block_based_table_factory(&mut self, _: &BlockBasedOptions) {}
    pub fn set_max_file_opening_threads(&mut self, _: i32) {}
    pub fn set_readahead_size(&mut self, _: usize) {}
    pub fn fill_cache(&mut self, _: bool) {}
}
