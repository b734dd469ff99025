# H19. Overwrites outrun compaction

**How it showed.** On an overloaded machine, `disk_outgrows_sizing.py` ended once with a trade that had failed five times, after it had waited 20 s for a compaction. It did not then print the reason.
Beside endless loops on every core, trades on constant data get `disk_full` within seconds. No replica stopped then.
Without the loops, a caller who does not wait for compactions was refused too, and one replica ran out of disk, and again after a restart. That is what [H15](h15-disk-amplification.md) left.

**Cause.** `storage/src/state.rs` gives RocksDB's compaction threads the lowest priority, so that they never delay a trade. With no idle time they do not run, and dead rows keep their room.

**The stop is fixed.** Admission does not heed one full disk beside two with room. So the replica whose compaction lagged went on storing checkpoints, into the room that the compaction needed.
Now it holds itself back, in two places:

- Execution waits once the next checkpoint would pass the room by a quarter of the margin (`executor/running/mod.rs`).
- Once half of the margin is gone, a commit waits for as long as compaction has work (`storage/src/state.rs`). Every commit first frees the inputs of finished compactions.

The replica falls behind, as with a slow disk, and catches up. It still stops if the data itself outgrows its disk. This is no proven bound: one task can pass the limit by what it writes, and so can the records of a checkpoint.

**Cost.** A replica with no room checkpoints in steps of 4 to 128 MiB, and answers nothing while it waits. A compaction costs one more save of the manifest's tail.

**The refusals are not fixed.** Ordinary priority was tried, in one run on a machine that was overloaded besides. Trades were still refused, after 15 s instead of 11, so the change was not kept.
The priority is then not the only cause: overwrites can also [outrun a compaction](v11-full-disks.md) that gets its share of the processor.

**Tests.** `starved_compaction.py` and `outrun_compaction.py`, both expected failures. For the stop: `one_small_disk.py`, `a_replica_whose_disk_alone_is_full_…` in the simulator,
and `a_compactions_inputs_are_freed_before_a_commit_needs_their_room`.
