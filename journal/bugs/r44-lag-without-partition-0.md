# R44. While partition 0 was down, status understated the backup's lag

Found by an independent test of the operator's tools, by a model. All of partition 0 was killed, and the others went on committing. Status gave a lag of 0.3 s while a restore would have lost 36 s.

## The cause

Only partition 0's lag stood for the whole backup. Status and `LockstepBackupBehind` take the greatest lag of the partitions that serve, so they left that one out.

## Open: a fix that works, and was held back

It is not in the product. It shifts the simulator's draws, and seed 493 of `seeds` then fails, since the simulator's own readers do not catch up in time ([T1](t1-fresh-seeds.md)). There was no time to trace that.
All other tests of the simulator passed with it. The rest of this page describes that try.

Every uploader already reads partition 0's progress in each round. Once that is over 4 s behind its own, it reports partition 0's lag as its own. So the metric is right, and the alert needs no change.
Status names partition 0 as the slowest if the lag is that partition's, or if it is down.

Calling the backup *failing* while a partition is down was not chosen: the number would still be wrong, and the alert blind.

## Tests

`backup_lag_without_partition_0.py` gave 500 ms for 36 s without the try, and 35,314 ms with it.

## Cost

No further call to the target. In its first 4 s, such an outage does not show in the lag.
