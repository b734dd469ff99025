//! How large a replica's store may grow on its disk.
//!
//! A store that has filled its disk cannot even shrink: a deletion is a write, and a compaction writes
//! its output before it frees its inputs. So growth must end earlier, and leave two things free: room for
//! compaction, and a margin for the writes that were admitted before the limit was noticed.
//!
//! What has been admitted must be run, so a burst can pass any margin. New rows then wait above a *floor* of free space.
//! What lies below that is for the commits that delete, and for the merges that free what they have deleted.

use std::{io, path::Path};

use lockstep_model::limits;

use super::parity;
use crate::{files, volume::Volume};

/// A merge may rewrite all of a small store before it frees any. Of a large one it holds a table of each input.
const COMPACTION_BYTES: u64 = 4 << 30;
/// On a large disk this part is left for compaction instead, since many replicas may share it.
const COMPACTION_DIVISOR: u64 = 20;
/// A snapshot may keep a merge's inputs while a second begins.
/// Both rewrite everything only in a tiny store, for which they take up to this much.
const TWO_COMPACTIONS_BYTES: u64 = 64 << 20;
/// Snapshots may keep all of the room for compaction but this part of the store, since a merge goes table by table.
const UNKEPT_DIVISOR: u64 = 4;
const MARGIN_DIVISOR: u64 = 64;
const MIN_MARGIN_BYTES: u64 = 16 << 20;
const MAX_MARGIN_BYTES: u64 = 512 << 20;
/// No table takes the last of a disk, which is for the manifest and the node's other small files.
pub const LAST_BYTES: u64 = 256 << 10;
/// No commit takes this much, so that a merge can always free what has been deleted.
const MERGE_BYTES: u64 = 6 * LAST_BYTES;
/// The floor has room for eight of a merge's [tables](super::policy::Policy::table_bytes), and for the largest rows.
const FLOOR_DIVISOR: u64 = 32;
pub const MIN_FLOOR_BYTES: u64 = 4 << 20;

/// A table's [parity] is as large as the table only if this many would fit.
const PARITY_DIVISOR: u64 = 16;

pub struct Space {
    pub disk_bytes: u64,
    /// What is free, and what the store's folder holds beside parity. A compaction under way hardly changes this.
    pub usable_bytes: u64,
    pub free_bytes: u64,
    /// What merges would free of the tables, if no snapshot kept it.
    pub kept_bytes: u64,
}

impl Space {
    pub fn of(dir: &Path) -> io::Result<Space> {
        let disk = Space::at_most(dir)?;
        // A file may be deleted meanwhile.
        let held = files::list(dir)?.into_iter().filter(|file| !parity::is_parity(file));
        let held = held.filter_map(|file| file.metadata().ok());
        let usable_bytes = disk.free_bytes.saturating_add(held.map(|file| file.len()).sum());
        Ok(Space { usable_bytes, ..disk })
    }

    /// As if the store had the disk to itself, which takes no look at its files.
    pub fn at_most(dir: &Path) -> io::Result<Space> {
        let Volume { size_bytes, free_bytes } =
            Volume::of(dir)?.unwrap_or(Volume { size_bytes: 0, free_bytes: u64::MAX });
        Ok(Space { disk_bytes: size_bytes, usable_bytes: size_bytes, free_bytes, kept_bytes: 0 })
    }

    pub fn max_parity_bytes(&self) -> u64 {
        self.beside_merge() / PARITY_DIVISOR
    }

    #[cfg(test)]
    pub fn unshared(disk_bytes: u64) -> Space {
        Space { disk_bytes, usable_bytes: disk_bytes, free_bytes: disk_bytes, kept_bytes: 0 }
    }

    /// How many more bytes may be stored. `live_bytes` is the part of the tables that is not overwritten or deleted.
    pub fn room(&self, table_bytes: u64, live_bytes: u64) -> u64 {
        self.room_before(self.margin(), table_bytes, live_bytes)
    }

    /// Whether two compactions in a row might not fit, if the first one's inputs stay.
    pub fn is_short(&self, table_bytes: u64) -> bool {
        let room = self.room(table_bytes, table_bytes);
        room <= table_bytes.min(COMPACTION_BYTES) / 2
    }

    /// How much one commit may take of the margin, or of what is left of it.
    pub fn overdraft(&self) -> u64 {
        self.margin().min(self.beside_merge()).max(LAST_BYTES) / 4
    }

    pub fn is_near_floor(&self) -> bool {
        self.above_floor() <= self.margin() / 2
    }

    /// Whether the smallest table fits.
    pub fn has_last_room(&self) -> bool {
        self.free_bytes >= 2 * LAST_BYTES
    }

    /// How much a commit can write that adds no rows.
    pub fn beside_merge(&self) -> u64 {
        self.free_bytes.saturating_sub(MERGE_BYTES)
    }

    /// Whether so much of the margin is gone that one more overdraft might not fit beside a compaction.
    /// Its last transaction may pass the overdraft by all that it writes.
    pub fn is_overdrawn(&self, table_bytes: u64, live_bytes: u64) -> bool {
        let margin = (self.margin() / 2 + limits::TXN_BYTES as u64).min(self.margin());
        self.room_before(margin, table_bytes, live_bytes) == 0
    }

    /// Whether half of the margin is gone too.
    pub fn is_spent(&self, table_bytes: u64, live_bytes: u64) -> bool {
        self.room_before(self.margin() / 2, table_bytes, live_bytes) == 0
    }

    /// How much a commit can add before it must wait.
    pub fn above_floor(&self) -> u64 {
        self.free_bytes.saturating_sub(self.floor())
    }

    /// The same for a state transfer, whose donor may be at its floor.
    pub fn for_transfer(&self) -> u64 {
        self.free_bytes.saturating_sub(self.floor() / 4 * 3)
    }

    fn floor(&self) -> u64 {
        (self.usable_bytes / FLOOR_DIVISOR).clamp(MIN_FLOOR_BYTES, MAX_MARGIN_BYTES)
    }

    fn margin(&self) -> u64 {
        (self.disk_bytes / MARGIN_DIVISOR).clamp(MIN_MARGIN_BYTES, MAX_MARGIN_BYTES)
    }

    /// What snapshots keep takes the room for compaction first. They cannot keep more than the store that they were taken of.
    fn room_before(&self, margin: u64, table_bytes: u64, live_bytes: u64) -> u64 {
        let unkept_bytes = table_bytes.saturating_sub(self.kept_bytes);
        let for_merges = (unkept_bytes / UNKEPT_DIVISOR).min(COMPACTION_BYTES);
        let left = self.usable_bytes.saturating_sub(margin + table_bytes + for_merges);
        self.room_without_snapshots(margin, unkept_bytes, live_bytes).min(left)
    }

    fn room_without_snapshots(&self, margin: u64, table_bytes: u64, live_bytes: u64) -> u64 {
        // A merge does not see the deletions in the layers above it.
        let rewritten_bytes = live_bytes.clamp(table_bytes / 4 * 3, table_bytes);
        let spare = self.usable_bytes.saturating_sub(margin + table_bytes);
        let for_large_store = COMPACTION_BYTES.max(self.disk_bytes / COMPACTION_DIVISOR);
        // A small store needs each new byte twice, and a tiny one three times.
        let small = spare.saturating_sub(rewritten_bytes) / 2;
        let tiny = spare.saturating_sub(2 * rewritten_bytes) / 3;
        let beside_one = small.max(spare.saturating_sub(for_large_store));
        beside_one
            .min(tiny.max(spare.saturating_sub(TWO_COMPACTIONS_BYTES)))
            .min(self.above_floor())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All in MiB.
    fn room(disk: u64, usable: u64, tables: u64, rows: u64) -> u64 {
        let space = Space {
            disk_bytes: disk << 20,
            usable_bytes: usable << 20,
            free_bytes: (usable - tables) << 20,
            kept_bytes: 0,
        };
        space.room(tables << 20, rows << 20) >> 20
    }

    #[test]
    fn a_small_store_leaves_its_own_size_free_and_a_large_one_a_twentieth_of_the_disk() {
        assert_eq!([room(256, 256, 0, 0), room(256, 256, 120, 120)], [120, 0]);
        assert_eq!(room(1_000_000, 1_000_000, 900_000, 900_000), 49_488);
        // Others have taken nearly all of it.
        assert_eq!([room(1_000_000, 1512, 0, 0), room(1_000_000, 100, 0, 0)], [500, 0]);
    }

    #[test]
    fn a_tiny_store_leaves_twice_its_size_free() {
        assert_eq!([room(64, 64, 0, 0), room(64, 64, 16, 16)], [16, 0]);
        // A slightly larger one leaves only the most that two compactions take.
        assert_eq!([room(128, 128, 0, 0), room(128, 128, 48, 48)], [48, 0]);
    }

    #[test]
    fn a_commit_waits_only_once_no_more_than_half_the_margin_and_the_largest_write_are_left() {
        let overdrawn_from = |disk_mib: u64| {
            let space = Space::unshared(disk_mib << 20);
            let is_overdrawn = |mib: u64| space.is_overdrawn(mib << 20, mib << 20);
            ((0..).find(|&mib| is_overdrawn(mib)).unwrap(), space.overdraft() >> 20)
        };
        // Each leaves the store's size once more, and then 16 MiB of a margin of 16, or 40 of 64.
        assert_eq!([256, 4096].map(overdrawn_from), [(120, 4), (2028, 16)]);
    }

    #[test]
    fn a_snapshot_takes_the_room_for_compaction_but_lets_no_more_rows_in() {
        let room = |kept: u64, rows: u64| {
            let space = Space { kept_bytes: kept << 20, ..Space::unshared(256 << 20) };
            space.room((kept + rows) << 20, rows << 20) >> 20
        };
        assert_eq!([0, 100, 130, 140].map(|kept| room(kept, 80)), [40, 40, 10, 0]);
        assert_eq!([0, 50].map(|kept| room(kept, 120)), [0, 0]);
    }

    #[test]
    fn dead_rows_need_no_room_to_be_rewritten() {
        assert_eq!([room(250, 250, 120, 120), room(250, 250, 120, 100)], [0, 7]);
    }
}
