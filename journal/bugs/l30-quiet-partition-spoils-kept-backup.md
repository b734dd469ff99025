# L30. A quiet partition spoiled the backup of a lost history

Found by an independent test of the backup's fixes, by a model. An unfinalised cluster was rolled back, and lost a write on partition 1. After a reboot and `upgrade finalise`, the backup refused to restore that write.

## The cause

Before the upgrade is finalised, a replica knows only its newest branch, and compares its log with the target's. Partition 0 had lost nothing, and went on. Finalising told it of the earlier branches, which it wrote into its progress. That put a fork inside the promised epochs.

## The fix

A progress gains no branch that is older than its first.

## Where else

Partition 0 still uploads in that case. The partition that lost something does not, so the backup ends where the lost history did, and reports that it fails.

## Tests

`quiet_partition_spoils_kept_backup.py`.

## Cost

A backup that began before the upgrade was finalised lists no branch from before that.
