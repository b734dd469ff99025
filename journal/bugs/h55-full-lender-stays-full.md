# H55. A full partition that lends rows stays full after its rows are deleted

**Found by** an independent test of the fixes of [V22](v22-deletions-fill-full-disks.md) and [H30](h30-disk-full-outlasts-remedies.md), by a model.

**How it shows.** Two partitions' disks are at the store's floor, because of another file or a burst. A client reads a large row on each, five times a second.
All other rows are deleted, and the deletions commit. After 35 s one partition has freed nothing, and refuses writes. Without the reader it is freed in 2 s.
`full_partition_is_emptied.py`, given two partitions and no reader, ended the same way in two runs of three.

**Cause.** `TableStore::write` let only deletions and 128 KiB go below the floor. The checkpoint with the deletions also holds the rows that were lent, so it waited for room.

**Fix.**

- A write may go below the floor unless it adds for good. That covers the summary, pending entries, and what is left of a pack. A merge's room stays free.
- A checkpoint's overdraft shrinks with the free space. Once the margin is gone, the sent log's share is no larger than that (`executor/running/disk_room.rs`).
- A checkpoint that waits is also given up once the next would carry much less.

**Second try.** With that, `full_partition_is_emptied.py` failed in both runs: deletions of absent keys filled what lay below the floor. Near the floor they are not stored.

**Where else.** [H56](h56-full-with-backup-stays-full.md) had the same wait. By reading, so had the deletion of a part of a pack. And a replica that believed it had room did not measure it while its checkpoint waited.

**Test.** `full_lender_stays_full.py`.

**Cost.** With a few megabytes free, requests that span partitions can get `overloaded`. Near the floor, a checkpoint looks up each key that it deletes.

**What remains,** by reading: two partitions whose disks fill at once, and that each already keep more for the other than fits, wait for each other. See also [V22](v22-deletions-fill-full-disks.md).
