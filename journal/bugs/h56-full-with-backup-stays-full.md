# H56. With a backup on, a partition at its floor cannot be emptied

**Found by** an independent test of the fixes of [V22](v22-deletions-fill-full-disks.md) and [H30](h30-disk-full-outlasts-remedies.md), by a model.

**How it shows.** Another file leaves each disk 3.9 MiB. Every row is deleted, and the deletions commit. After 35 s next to nothing is free, writes get `disk_full`, and the change logs report gaps.
Reads go on, and a restart does not help. A partition that filled only by its own writes was emptied well under a backup. On 0.2.0 a deletion does not even commit.

**Cause.** The change log did not look at the free space, so it wrote through the floor. Its pending entries hold the deleted rows, and waited for room as in [H55](h55-full-lender-stays-full.md).

**Fix.** That of H55. And the log leaves the last 4 MiB alone. While it cannot be written and the margin is gone, the pending entries are dropped once they pass a checkpoint's overdraft.

**Test.** `full_with_backup_stays_full.py`.

**Cost.** Such deletions leave a gap in the change log, of which readers are told. The backup needs a new base.
