# H56. With a backup on, a partition at its floor cannot be emptied

**Open.**

**Found by** an independent test of the fixes of [V22](v22-deletions-fill-full-disks.md) and [H30](h30-disk-full-outlasts-remedies.md), by a model.

**How it shows.** Another file leaves each disk 3.9 MiB. Every row is deleted, and the deletions commit. After 35 s next to nothing is free, writes get `disk_full`, and the change logs report gaps.
Reads go on, and a restart does not help. A partition that filled only by its own writes was emptied well under a backup. On 0.2.0 a deletion does not even commit.

**Cause,** by reading alone. The change log does not look at the free space, so it writes through the floor. Its pending entries in the checkpoint are not deletions,
so they wait for room, as in [H55](h55-full-lender-stays-full.md).

**Tries.** None was built. A fix needs that of H55, and a change log that stops at the floor. Until then the disk needs more room.

**Test.** `full_with_backup_stays_full.py`.
