//! The jobs that write and read the change log. The log's failures are reported, and never stop the node.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use lockstep_model::{
    LogTime, Position,
    change_log::{Block, ChangeLog, Holdings, Keep},
    store::{Fault, StateStore},
};
use lockstep_portable::blocks::{self, Opened};

use super::pending;

/// One job appends about this many blocks.
pub const BLOCKS_PER_JOB: usize = 16;

/// All that changes the log. Only one runs at a time.
pub struct Writing {
    /// From a sibling.
    pub(super) fill: Vec<Block>,
    pub(super) append: Option<Append>,
    pub(super) keep: Keep,
}

pub(super) struct Append {
    /// It may end earlier, if the store has many of its entries.
    pub range: Range<Position>,
    /// The entries in memory. Some may be in the store too, or before the range.
    pub runs: Vec<Bytes>,
    pub reads_store: bool,
    pub time: LogTime,
    pub block_bytes: usize,
    pub keeps_tail: bool,
}

#[derive(Default)]
pub struct Written {
    /// Where the appended blocks end, and how much of them came from the store.
    pub(super) logged: Position,
    pub(super) stored_bytes: u64,
    pub(super) tail: Vec<Opened>,
    pub(super) trimmed: Option<Position>,
    pub(super) holdings: Holdings,
    pub(super) failure: Option<Fault>,
}

/// Reads the first blocks that the log has within a range.
pub struct Reading {
    pub range: Range<Position>,
    pub max_bytes: usize,
    /// Whether no block may pass either end of the range.
    pub cuts: bool,
}

impl Writing {
    /// It fails only if the store does.
    pub fn run(self, store: &Arc<dyn StateStore>) -> Result<Written, Fault> {
        let (log, mut written) = (store.change_log(), Written::default());
        let mut appended = Vec::new();
        if let Some(Append { mut range, runs, reads_store, time, block_bytes, keeps_tail }) =
            self.append
        {
            let max_bytes = BLOCKS_PER_JOB * block_bytes;
            let stored = match reads_store {
                true => pending::read(&*store.clone().snapshot(), &mut range, max_bytes)?,
                false => Vec::new(),
            };
            written.stored_bytes = stored.iter().map(|(_, entry)| entry.len() as u64).sum();
            let in_memory = runs.iter().flat_map(|run| blocks::split(run));
            let entries = stored.iter().map(|(position, it)| (*position, &it[..])).chain(in_memory);
            let mut entries = Vec::from_iter(entries.filter(|it| range.contains(&it.0)));
            entries.sort_by_key(|(position, _)| *position);
            entries.dedup_by_key(|(position, _)| *position);
            for block in blocks::join(&entries, range, block_bytes) {
                appended.push(block.pack(time));
                written.tail.extend(keeps_tail.then_some(block));
            }
        }
        let inserted = (appended.iter())
            .try_for_each(|block| log.insert(block).map(|()| written.logged = block.to))
            .and_then(|()| self.fill.iter().try_for_each(|block| log.insert(block)));
        written.tail.retain(|block| block.range.end <= written.logged);
        let trimmed = log.trim(self.keep).map(|trimmed| written.trimmed = trimmed);
        let stored_bytes = if inserted.is_ok() { written.stored_bytes } else { 0 };
        let failure = inserted.and(trimmed).err();
        Ok(Written { holdings: log.holdings(), stored_bytes, failure, ..written })
    }
}

impl Reading {
    /// The blocks are consecutive.
    pub fn run(&self, log: &dyn ChangeLog) -> Result<Vec<Block>, Fault> {
        let mut found = log.read(self.range.start, self.max_bytes)?;
        found.retain(|block| block.from < self.range.end);
        let cut = |block| blocks::cut(block, &self.range).map_err(|it| Fault::Disk(it.to_string()));
        if self.cuts { found.into_iter().map(cut).collect() } else { Ok(found) }
    }
}
