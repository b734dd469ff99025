# H55. A full partition that lends rows stays full after its rows are deleted

**Open.**

**Found by** an independent test of the fixes of [V22](v22-deletions-fill-full-disks.md) and [H30](h30-disk-full-outlasts-remedies.md), by a model.

**How it shows.** Two partitions' disks are at the store's floor, because of another file or a burst. A client reads a large row on each, five times a second.
All other rows are deleted, and the deletions commit. After 35 s one partition has freed nothing, and refuses writes. Without the reader it is freed in 2 s.
`full_partition_is_emptied.py`, given two partitions and no reader, ended the same way in two runs of three.

**Cause,** by reading alone. `TableStore::write` lets only deletions and 128 KiB go below the floor. The checkpoint with the deletions also holds the rows that were lent, so it waits for room.

**Tries.** None was built. Letting every entry go below the floor would use the room that the merge needs to free the deleted rows.
A fix must either keep room for such entries, or store the deletions without them. Until then the disk needs more room.

**Where else.** [H56](h56-full-with-backup-stays-full.md) has the same wait.

**Test.** `full_lender_stays_full.py`.
