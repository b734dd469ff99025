//! How large a replica's store may grow on its disk.
//!
//! A store that has filled its disk cannot even shrink: a deletion is a write, and a compaction writes
//! its output before it frees its inputs. So growth must end earlier, and leave two things free: room for
//! compaction, and a margin for the writes that were admitted before the limit was noticed.

use std::{collections::BTreeMap, io, os::unix::fs::MetadataExt, path::Path};

use lockstep_model::limits;

use crate::files;

/// A compaction may rewrite all of a small store. Of a large one it rewrites at most the checkpoints
/// that wait to be merged, which take this much at the default budget.
const COMPACTION_BYTES: u64 = 4 << 30;
/// On a large disk this part is left for compaction instead, since many replicas may share it.
const COMPACTION_DIVISOR: u64 = 20;
/// A compaction's inputs are [kept](crate::kept) until the next commit, and a second may begin before that.
/// Both rewrite everything only in a tiny store, for which they take up to this much.
const TWO_COMPACTIONS_BYTES: u64 = 64 << 20;
/// However small the disk, this much may be dead for good.
pub const MIN_BASE_LEVEL_BYTES: u64 = 16 << 20;
/// The base level, the tables that wait to join it, and the output of merging the two take four times its size.
/// That leaves half of the room to new rows, while a base level that has become too large is merged away.
const BASE_LEVEL_DIVISOR: u64 = 8;
const MARGIN_DIVISOR: u64 = 64;
const MIN_MARGIN_BYTES: u64 = 16 << 20;
const MAX_MARGIN_BYTES: u64 = 512 << 20;
/// Reading this much takes about a second.
const MAX_COUNTED_BYTES: u64 = 1 << 30;

pub struct Space {
    disk_bytes: u64,
    /// What is free, and what the store's folder holds. A compaction under way does not change this.
    usable_bytes: u64,
}

impl Space {
    pub fn of(dir: &Path) -> io::Result<Space> {
        let disk = rustix::fs::statvfs(dir)?;
        // A file may have two names, or be deleted meanwhile.
        let held = files::list(dir)?.into_iter().filter_map(|file| file.metadata().ok());
        let held: BTreeMap<_, _> = held.map(|file| (file.ino(), file.len())).collect();
        // A file system that has no limit may give its size as 0.
        let free_bytes = if disk.f_blocks == 0 { u64::MAX } else { disk.f_bavail * disk.f_frsize };
        Ok(Space {
            disk_bytes: disk.f_blocks * disk.f_frsize,
            usable_bytes: free_bytes.saturating_add(held.values().sum()),
        })
    }

    #[cfg(test)]
    pub fn unshared(disk_bytes: u64) -> Space {
        Space { disk_bytes, usable_bytes: disk_bytes }
    }

    /// How many more bytes may be stored. `count_rows` gives the size of the rows in the tables that are not
    /// overwritten or deleted. It reads them all, so it is called only for a small store that is nearly full.
    pub fn room<E>(
        &self,
        table_bytes: u64,
        count_rows: impl FnOnce() -> Result<u64, E>,
    ) -> Result<u64, E> {
        self.room_before(self.margin(), table_bytes, count_rows)
    }

    /// Whether two compactions in a row might not fit, if the first one's inputs stay.
    pub fn is_short(&self, table_bytes: u64) -> bool {
        let room = self.room_beside(self.margin(), table_bytes, table_bytes);
        room <= table_bytes.min(COMPACTION_BYTES) / 2
    }

    /// The most that the store's base level may hold, since all of it may replace rows that then lie dead.
    /// It is a power of two, and so changes seldom.
    pub fn max_base_level_bytes(&self, table_bytes: u64) -> u64 {
        let room = self.room_beside(self.margin(), table_bytes, table_bytes);
        1 << (room / BASE_LEVEL_DIVISOR).max(MIN_BASE_LEVEL_BYTES).ilog2()
    }

    /// How much one commit may take of the margin.
    pub fn overdraft(&self) -> u64 {
        self.margin() / 4
    }

    /// Whether so much of the margin is gone that one more overdraft might not fit beside a compaction.
    /// Its last transaction may pass the overdraft by all that it writes.
    pub fn is_overdrawn<E>(
        &self,
        table_bytes: u64,
        count_rows: impl FnOnce() -> Result<u64, E>,
    ) -> Result<bool, E> {
        let margin = (self.margin() / 2 + limits::TXN_BYTES as u64).min(self.margin());
        // Most commits can do without the count.
        Ok(self.room_beside(margin, table_bytes, table_bytes) == 0
            && self.room_before(margin, table_bytes, count_rows)? == 0)
    }

    fn margin(&self) -> u64 {
        (self.disk_bytes / MARGIN_DIVISOR).clamp(MIN_MARGIN_BYTES, MAX_MARGIN_BYTES)
    }

    fn room_before<E>(
        &self,
        margin: u64,
        table_bytes: u64,
        count_rows: impl FnOnce() -> Result<u64, E>,
    ) -> Result<u64, E> {
        let room = self.room_beside(margin, table_bytes, table_bytes);
        if room > table_bytes / 4 || table_bytes > MAX_COUNTED_BYTES {
            return Ok(room);
        }
        // A compaction does not see the deletions in the levels above it.
        let rewritten_bytes = count_rows()?.clamp(table_bytes / 4 * 3, table_bytes);
        Ok(self.room_beside(margin, table_bytes, rewritten_bytes))
    }

    fn room_beside(&self, margin: u64, table_bytes: u64, rewritten_bytes: u64) -> u64 {
        let spare = self.usable_bytes.saturating_sub(margin + table_bytes);
        let for_large_store = COMPACTION_BYTES.max(self.disk_bytes / COMPACTION_DIVISOR);
        // A small store needs each new byte twice, and a tiny one three times.
        let small = spare.saturating_sub(rewritten_bytes) / 2;
        let tiny = spare.saturating_sub(2 * rewritten_bytes) / 3;
        let beside_one = small.max(spare.saturating_sub(for_large_store));
        beside_one.min(tiny.max(spare.saturating_sub(TWO_COMPACTIONS_BYTES)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// All in MiB.
    fn room(disk: u64, usable: u64, tables: u64, rows: u64) -> u64 {
        let space = Space { disk_bytes: disk << 20, usable_bytes: usable << 20 };
        space.room(tables << 20, || Ok::<_, ()>(rows << 20)).unwrap() >> 20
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
            let is_overdrawn = |mib: u64| space.is_overdrawn(mib << 20, || Ok::<_, ()>(mib << 20));
            ((0..).find(|&mib| is_overdrawn(mib).unwrap()).unwrap(), space.overdraft() >> 20)
        };
        // Each leaves the store's size once more, and then 16 MiB of a margin of 16, or 40 of 64.
        assert_eq!([256, 4096].map(overdrawn_from), [(120, 4), (2028, 16)]);
    }

    #[test]
    fn the_base_level_shrinks_with_the_room() {
        let base = |(disk, tables): (u64, u64)| {
            Space::unshared(disk << 20).max_base_level_bytes(tables << 20) >> 20
        };
        assert_eq!([(305, 0), (305, 130), (2500, 1000)].map(base), [16, 16, 16]);
        let tables = [10_000, 18_500, 20_000, 25_000];
        assert_eq!(tables.map(|tables| base((25_000, tables))), [1024, 128, 64, 16]);
    }

    #[test]
    fn dead_rows_need_no_room_to_be_rewritten() {
        assert_eq!([room(250, 250, 120, 120), room(250, 250, 120, 100)], [0, 7]);
    }
}
