//! Reads many keys that are likely to be on the disk.
//!
//! One by one, each would wait for the disk in its turn. Each system call also leaves the processor's caches cold for the
//! next search of an index. So this finds all the keys' blocks, then has the kernel begin on them all, and reads
//! each only when it is asked for. Blocks that the kernel is unlikely to cache are read [directly](super::direct), all at once.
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
    direct::Batch,
    table::{Source, Table},
    version::Version,
};

/// A key's block in the newest table that may have it, if any may.
type Place = Option<(Arc<Table>, Pointer)>;

pub struct Ahead<'a> {
    store: &'a TableStore,
    version: Arc<Version>,
    /// Each with its number in the batch, if it is there.
    keys: Vec<(Blob, Place, Option<usize>)>,
    batch: Batch,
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
            placed.push((key, block, None));
        }
        let mut direct = Vec::new();
        for (_, place, number) in &mut placed {
            if let Some((table, block)) = &*place
                && let Some(file) = table.begin_read(*block)
            {
                *number = Some(direct.len());
                direct.push((file, block.offset, block.bytes as usize));
            }
        }
        let batch = Batch::read(&direct);
        Ok(Ahead { store, version, keys: placed, batch, passed: 0.into() })
    }
}

impl View for Ahead<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Blob>, Fault> {
        let passed = self.passed.load(Relaxed);
        if let Some(skipped) = self.keys[passed..].iter().position(|it| *it.0 == *key) {
            self.passed.store(passed + skipped + 1, Relaxed);
            let (_, Some((table, block)), number) = &self.keys[passed + skipped] else {
                return Ok(None);
            };
            let found = match number.and_then(|it| self.batch.get(it)) {
                Some(bytes) => table.get_among(bytes, *block, key)?,
                None => table.get_in(Source::Disk, *block, key)?,
            };
            if let Some(found) = found {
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
