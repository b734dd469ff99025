# R44. While partition 0 was down, status understated the backup's lag

Found by an independent test of the operator's tools, by a model. All of partition 0 was killed, and the others went on committing. Status gave a lag of 0.3 s while a restore would have lost 36 s.

## The cause

Only partition 0's lag stood for the whole backup. Status and `LockstepBackupBehind` take the greatest lag of the partitions that serve, so they left that one out.

## The fix

Every uploader already reads partition 0's progress in each round. Once that is over 4 s behind, the uploader reports partition 0's lag as its own, and stores it in its progress so that its siblings do too. So the metric is right.

Partition 0 learns that another partition is down from its audit, which may be minutes away in a large backup. So status calls the backup *failing* as soon as any partition has no serving replica, and names that partition.
The alert counts such a partition as behind since it last served. Either of these alone would have left the number wrong.

An earlier try had only the first part. It was held back because it shifted the simulator's draws, and seed 493 then failed for [another reason](h88-first-base-waits.md#the-skip-was-deleted).

## Tests

`backup_lag_without_partition_0.py` gave 500 ms for 36 s before. It now also demands `failing`, and the name of the partition that is down. `ops/alerts.test.yml` has the alert.

## Cost

No further call to the target. The number does not show an outage of partition 0 in its first 4 s, nor that of another until the next audit.
