# H1. One dead or recovering replica stopped every request

**How it showed.** Beside 24 MB/s of writes, one dead replica got everything refused after 28 s, for 200 s (`dead_replica_fills_log.py`, `idle_epochs_stall.py`). A replica that
fetched state did the same (`slow_fetch_fills_log.py`, `pinned_log.py`). Lenders' sent logs filled too (`loans_one_replica_down.py`), and a lender and its host could
wait for each other until the replica was back (`sent_log_deadlock.py`). On a slow link, a state transfer was abandoned again and again.

**Cause.** The watermark waited for the third replica for a number of epochs, or for 15 minutes, whatever those weighed. The lane that judges it could not know: the bytes
are in other lanes' logs and other partitions' sent logs. The deadlock had the same cause, since the window was measured from a host that could admit no further epoch.
And the long wait could not simply go, because a transfer copied one checkpoint, which was useless unless the log was kept for the whole copy.

**Fix.**

- Whoever keeps data sends a *reclaim* (`model/src/reclaim.rs`). At a third of the size at which it would refuse a caller, replicas are asked for checkpoints. At two thirds, the watermark
  stops waiting for the third replica, and a partition that cannot checkpoint is copied forward, by its lane or its deputy. No watermark passes what two replicas have stored.
- A full sent log has always reclaimed what its oldest waiting task needs, and that does not depend on the host admitting anything. The watermark also rests on the pair of replicas that covers the most
  epochs, and no longer on the pair that got furthest. A replica that died in the middle of an epoch kept that epoch open for ever.
  And a replica that has stopped behind the watermark fetches state, or with a sibling dead its partition would have only one checkpoint that counts.
- A transfer goes in rounds. The donor remembers the keys that it writes, and each round fetches only those rows from a newer checkpoint. So it ends whenever rows arrive faster than they are written,
  however large the store and however short the log. A second comparison of the two stores would not do, since that too takes a time that depends on their size.
- A recipient no longer repeats a request. It sends a reminder, whose small reply travels behind the rows and so tells whether they were lost.

**Tests.** The stories of `crates/sim/tests/retention.rs`, and unit tests in `reclaim.rs` and `watermarks.rs`. Every run of the simulator now checks that two stored checkpoints include each watermark.
The fetch of `slow_fetch_fills_log.py` can now end before the script does. That counts only if the log has had to give way by then, and a single request that a full log holds back now fails the script.
With budgets of 512 MiB and 12 MB/s of writes, a replica of 550 MB was dead for ten minutes, and then caught up in 5 s on its old disk and in 11 s on an empty one. Nothing was refused, and no node passed 270 MiB.
An earlier run, whose cores were shared with other large clusters, had 11% refused, probably because memory comes back only as fast as replicas checkpoint.

**Cost.** Under heavy writes a replica that restarts must fetch state sooner: after about 400 MB of one lane's log or 75 MB of loans with the default budgets, where it had 20 s.
A donor may hold 2/64 of its budget in keys. Each further round costs it a checkpoint.

**Giving way too soon.** With the least budget, two loans of 8 MB are more than a sent log likes to keep. So with no fault, reads sent a sound replica of their host to fetch state, and in the simulator
a cut of 20 ms was enough. A replica that has kept up so far now has 300 ms after its siblings' checkpoints (`large_loans_do_not_strand_a_replica_that_is_a_moment_behind_its_siblings`).
Large loans can be throttled for that long when a replica dies.

**What this left.** If a log filled faster than the shortest round, a replica could catch up only if callers were slowed. For a while it could ask to be waited for, which got callers refused
and did not always help. [Archives](h1-slow-replica.md) have replaced that.
