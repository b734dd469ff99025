//! Reads many keys that are likely to be on the disk.
//!
//! One by one, each would wait for the disk in its turn. Each system call also leaves the processor's caches cold for the
//! next search of an index. So this finds all the keys' blocks, then has the kernel begin on them all, and reads
//! each only when it is asked for.
//!
//! Invariant: it gives what its version does, and makes the same checks.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use lockstep_model::{
    Blob,
    store::{Direction, Fault, View, Visit},
};

use super::{
    TableStore,
    block::Pointer,
    table::{Source, Table},
    version::Version,
};

/// A key's block in the newest table that may have it, if any may.
type Place = Option<(Arc<Table>, Pointer)>;

pub struct Ahead<'a> {
    store: &'a TableStore,
    version: Arc<Version>,
    keys: Vec<(Blob, Place)>,
    /// They are asked for in their order, but some not at all.
    passed: AtomicUsize,
}

impl<'a> Ahead<'a> {
    pub fn begin(store: &'a TableStore, keys: Vec<Blob>) -> Result<Ahead<'a>, Fault> {
        let version = store.tree.current();
        let mut placed = Vec::with_capacity(keys.len());
        for key in keys {
            let block = version.find_in_tables(Source::Disk, &key, |table| {
                Ok(Some((table.clone(), table.block_of(Source::Disk, &key)?)))
            })?;
            placed.push((key, block));
        }
        placed.iter().flat_map(|it| &it.1).for_each(|(table, block)| table.begin_read(*block));
        Ok(Ahead { store, version, keys: placed, passed: 0.into() })
    }
}

impl View for Ahead<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        let passed = self.passed.load(Relaxed);
        if let Some(skipped) = self.keys[passed..].iter().position(|it| *it.0 == *key) {
            self.passed.store(passed + skipped + 1, Relaxed);
            let Some((table, block)) = &self.keys[passed + skipped].1 else { return Ok(None) };
            if let Some(found) = table.get_in(Source::Disk, *block, key)? {
                return Ok(found);
            }
        }
        self.version.get(key)
    }

    fn scan_in(
        &self,
        direction: Direction,
        from: &[u8],
        to: &[u8],
        visit: &mut Visit,
    ) -> Result<(), Fault> {
        self.store.scan_in(direction, from, to, visit)
    }
}
