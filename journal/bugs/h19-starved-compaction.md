# H19. Overwrites outrun compaction

**How it showed.** On an overloaded machine, `disk_outgrows_sizing.py` ended once with a trade that had failed five times, after it had waited 20 s for a compaction. It did not then print the reason.
Beside endless loops on every core, trades on constant data get `disk_full` within seconds. No replica stopped then.
Without the loops, a caller who does not wait for compactions was refused too, and one replica ran out of disk, and again after a restart. That is what [H15](h15-disk-amplification.md) left.

**Cause.** `storage/src/state.rs` gives RocksDB's compaction threads the lowest priority, so that they never delay a trade. With no idle time they do not run, and dead rows keep their room.

**Not fixed.** Ordinary priority was tried, in one run on a machine that was overloaded besides. Trades were still refused, after 15 s instead of 11, so the change was not kept.
The priority is then not the only cause: overwrites can also [outrun a compaction](v11-full-disks.md) that gets its share of the processor.

**Tests.** `starved_compaction.py` and `outrun_compaction.py`, both expected failures.
