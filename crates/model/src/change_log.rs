//! What a replica needs from the disk that holds its *change log*: the effects of the transactions that
//! its partition has hosted, in the order of their positions.
//!
//! The log is a set of [`Block`]s, each of which holds every entry of a range of positions. The ranges never
//! overlap, but may leave gaps. No transaction depends on the log, so damage to it is no fault of the node:
//! the damaged blocks vanish, and leave a gap.

use std::{
    collections::BTreeMap,
    ops::{Bound, Range},
    sync::{Mutex, MutexGuard},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, LogTime, Position, store::Fault};

/// All the entries from one position up to another, which may be none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Block {
    pub from: Position,
    /// The first position after it.
    pub to: Position,
    /// No entry is later than this.
    pub time: LogTime,
    /// The entries, compressed.
    pub data: Bytes,
}
crate::first_variant!(Block);

/// Partitions that were removed together. Partition 0 keeps copies of their logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Bounds", into = "Bounds")]
pub struct Retirement {
    /// From the end of the retirement before, up to where these ran nothing any more. Their logs may begin earlier.
    pub epochs: Range<Epoch>,
    pub partitions: Range<u16>,
}

/// The test of formats knows a type only by its name, so the messages can have only one kind of `Range`.
type Bounds = (Epoch, Epoch, u16, u16);

impl From<Retirement> for Bounds {
    fn from(Retirement { epochs, partitions }: Retirement) -> Bounds {
        (epochs.start, epochs.end, partitions.start, partitions.end)
    }
}

impl From<Bounds> for Retirement {
    fn from((from, to, first, end): Bounds) -> Retirement {
        Retirement { epochs: from..to, partitions: first..end }
    }
}

/// What a change log may keep.
#[derive(Clone, Copy, Debug)]
pub struct Keep {
    pub from: Position,
    pub since: LogTime,
    pub max_bytes: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// Ascending, with a gap after each but the last.
    pub ranges: Vec<Range<Position>>,
    pub bytes: u64,
}

/// One thread at a time may change the log, while others read and sync it.
pub trait ChangeLog: Send + Sync {
    /// Adds a block where there is none. A power cut may undo that, until the next sync.
    fn insert(&self, block: &Block) -> Result<(), Fault>;

    fn sync(&self) -> Result<(), Fault>;

    /// Gives the first block that ends after `from`, and some of those that follow it without a gap, as long
    /// as all fit in `max_bytes`.
    fn read(&self, from: Position, max_bytes: usize) -> Result<Vec<Block>, Fault>;

    /// Durably drops the blocks that end after `end`.
    fn truncate(&self, end: Position) -> Result<(), Fault>;

    /// Drops the oldest blocks, many at a time, and gives the position at which the last of those ended. The
    /// log may then still hold some that are too old, but is not too large.
    fn trim(&self, keep: Keep) -> Result<Option<Position>, Fault>;

    fn holdings(&self) -> Holdings;
}

impl Keep {
    /// Whether the oldest blocks, which end at `to` and `time`, must go from a log of this size.
    pub fn drops(&self, to: Position, time: LogTime, log_bytes: u64) -> bool {
        to <= self.from || time < self.since || log_bytes > self.max_bytes
    }
}

impl Holdings {
    /// From ascending ranges, each with its size.
    pub fn of(parts: impl Iterator<Item = (Range<Position>, u64)>) -> Holdings {
        let mut all = Holdings::default();
        for (range, bytes) in parts {
            all.bytes += bytes;
            match all.ranges.last_mut().filter(|last| last.end == range.start) {
                Some(last) => last.end = range.end,
                None => all.ranges.push(range),
            }
        }
        all
    }

    /// The first part of `within` that is not held.
    pub fn first_gap(&self, within: Range<Position>) -> Option<Range<Position>> {
        let around = self.ranges.iter().find(|range| range.contains(&within.start));
        let start = around.map_or(within.start, |range| range.end);
        let next = self.ranges.iter().find(|range| range.start > start);
        Some(start..next.map_or(within.end, |range| range.start.min(within.end)))
            .filter(|gap| !gap.is_empty())
    }
}

/// The meaning of a change log, for the simulator and for real ones to be tested against.
#[derive(Default)]
pub struct MemoryChangeLog {
    blocks: Mutex<Blocks>,
    trimmed: Mutex<Position>,
}

/// By the position at which each ends, with whether it has been synced.
type Blocks = BTreeMap<Position, (Block, bool)>;

impl MemoryChangeLog {
    /// Loses the blocks that `is_lost` chooses. It is told whether each has been synced.
    pub fn lose(&self, mut is_lost: impl FnMut(bool) -> bool) {
        self.blocks().retain(|_, (_, is_synced)| !is_lost(*is_synced));
    }

    fn blocks(&self) -> MutexGuard<'_, Blocks> {
        self.blocks.lock().expect("no thread has panicked")
    }

    /// Where the furthest block that was ever trimmed ends.
    pub fn trimmed(&self) -> Position {
        *self.trimmed.lock().expect("no thread has panicked")
    }
}

fn after(blocks: &Blocks, from: Position) -> impl Iterator<Item = &Block> {
    blocks.range((Bound::Excluded(from), Bound::Unbounded)).map(|(_, (block, _))| block)
}

impl ChangeLog for MemoryChangeLog {
    fn insert(&self, block: &Block) -> Result<(), Fault> {
        let mut blocks = self.blocks();
        let is_free = after(&blocks, block.from).next().is_none_or(|next| next.from >= block.to);
        assert!(is_free && block.from < block.to, "blocks never overlap");
        blocks.insert(block.to, (block.clone(), false));
        Ok(())
    }

    fn sync(&self) -> Result<(), Fault> {
        self.blocks().values_mut().for_each(|(_, is_synced)| *is_synced = true);
        Ok(())
    }

    fn read(&self, from: Position, max_bytes: usize) -> Result<Vec<Block>, Fault> {
        let (mut found, mut bytes) = (Vec::<Block>::new(), 0);
        for block in after(&self.blocks(), from) {
            bytes += size_of::<Block>() + block.data.len();
            if found.last().is_some_and(|last| last.to < block.from || bytes > max_bytes) {
                break;
            }
            found.push(block.clone());
        }
        Ok(found)
    }

    fn truncate(&self, end: Position) -> Result<(), Fault> {
        self.blocks().retain(|&to, _| to <= end);
        Ok(())
    }

    fn trim(&self, keep: Keep) -> Result<Option<Position>, Fault> {
        let (mut bytes, mut dropped) = (self.holdings().bytes, None);
        let mut blocks = self.blocks();
        while let Some(oldest) = blocks.first_entry()
            && keep.drops(*oldest.key(), oldest.get().0.time, bytes)
        {
            let (block, _) = oldest.remove();
            (bytes, dropped) = (bytes - block.data.len() as u64, Some(block.to));
        }
        let mut trimmed = self.trimmed.lock().expect("no thread has panicked");
        *trimmed = dropped.unwrap_or_default().max(*trimmed);
        Ok(dropped)
    }

    fn holdings(&self) -> Holdings {
        Holdings::of(self.blocks().values().map(|(it, _)| (it.from..it.to, it.data.len() as u64)))
    }
}
