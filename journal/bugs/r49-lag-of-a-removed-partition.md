# R49. After a shrink, status understated the backup's lag

**Found by** the simulator, in seed 210000221 of `ff3e2e3b`: "/vault ends at 293, before epoch 331". The seed passed a few commits later, but only because the uploads drew differently.

**Cause.** The names of the stored objects, read with a debugger, showed that partition 1 had never uploaded anything after epoch 293. So nothing was lost from the target, and the claim was wrong.
Status gives the greatest lag of the present partitions. Partition 1 had just been removed, and partition 0 had got to 331. Partition 0 stands in for a removed partition, but only once its own upload has reached the shrink, and then with its own position.
The first guess, that a stretch without entries had lost its only witness as in R46, was wrong.

**Fix.** Partition 0's progress says how many partitions there have been since a promise last passed the configuration, and the time of the last promise. A replica that knows of fewer reports no more than that time, even while the target is down.

| Rejected | Why |
|---|---|
| Always report the last promise | Audits rest for ten times their length, so a healthy backup would seem behind |
| Read the removed partition's progress | The target may be down, which is when a partition falls behind |

**Cost.** From a shrink until the next promise, the lag is that of the last promise.

**Left.** While partition 0 is down too, the others repeat its lag without this limit.

**Test.** `status_still_counts_the_lag_of_a_partition_that_has_been_removed`, in `crates/sim/tests/stories/backups.rs`.
