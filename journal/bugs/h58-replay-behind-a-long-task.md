# H58. A replay stopped for ever behind a long transaction

**Found by** tracing the simulator's failing seeds: 61003413, 61009653 and 61011513 of 0.2.0, and 70000042 of `06c2e450`. They had been taken for slow transfers.

**How it showed.** A replica said "replaying: 4501 epochs behind" or "replaying from a sibling's archive", kept a core busy, and never ran another task. It lacked no input, and fetched no state.
With the default limits, all three replicas can stop alike after a power cut, and the partition is then down. That has been shown in the simulator only.

**Cause.** Three rules waited for each other.

1. After a long task has run, the next long one yields to short tasks, also to those that are not admitted yet (`schedule/long.rs`).
2. A replay admits no more tasks while 4,096 are queued (`running/replay.rs`). Here they all waited for a lock of that long task.
3. That window gives up after a timeout, unless the replica is loading rows. The long task had loaded cold rows, and counts as gathering until it runs.

The last rule also kept the replica from counting as stopped short, which would have begun a transfer.

**Fix.** Tasks that the window holds back do not count as waiting for their turn. The other reasons not to admit were read too: a full queue and a snapshot's pause were already left out,
crowded queues imply a short task that can run, and a pileup holds for one epoch at most.

**Test.** `a_replay_goes_on_when_all_its_tasks_wait_behind_a_long_one`, in `crates/sim/tests/restarts.rs`.

**Cost.** None is expected, and none was measured.
