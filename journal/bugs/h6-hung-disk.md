# H6. A sequencer whose disk hung reported perfect health, and grew without bound

**How it showed.** With one follower's disk hung, `lockstep status` said that the cluster would survive another failure, and restarting a sibling stopped it
(`hung_disk_unseen.py`). Under 20 MB/s the follower took 648 MiB of 512 (`hung_disk_memory.py`).

**Cause.** Health was judged from syncs that had finished. And a follower answers heartbeats without its disk, so its leader sent one more append for each answer,
which the follower queued for the disk and could not trim. Only a leader looked at the age of its oldest write.

**Fix.** Every member now applies the leader's test. Once a write has waited a second, the disk has *stalled*. The sequencer is then unready, does not count as a voter in its
status, and is nobody's source or successor. It drops each message whose answer would wait for the disk: appends, requests for votes, and probes. A follower also drops
appends while half of the log's share of memory is unsynced, so the bound does not depend on the rate.

**Tests.** The stories of `sim/tests/hung_disk.rs`. Two fail on the old code, and the third without the bound on bytes. The simulator's incident `slow_disk` now hangs a sequencer's disk if it lasts over a second.

**Cost.** A follower that stalls for over a second must be sent again what it dropped. A sequencer on a disk that often stalls that long is often unready.

**Not covered.** A replica's hung disk, which shows as a checkpoint that does not move.
