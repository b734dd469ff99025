# P50. A packed process forgot a failed replica

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A replica's port was busy at the start. After a change of lanes the process ran without it, and exited with 0.

**Cause.** The restart named only the replicas that were running.

**Fix.** It also names those that have failed, or whose folders were unfit. They start again, or fail again and count towards the exit code.

**Test.** `packed_replica_forgotten`, which fails on 0.3.0. **Cost.** None.
