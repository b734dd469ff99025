# H19. On a machine with no idle core, compaction starves

**How it showed.** On an overloaded machine, `disk_outgrows_sizing.py` ended once with a trade that had failed five times, after it had waited 20 s for a compaction. It did not then print the reason.
Beside endless loops on every core, trades on constant data get `disk_full` within seconds. No replica stops.

**Cause.** `storage/src/state.rs` gives RocksDB's compaction threads the lowest priority, so that they never delay a trade. With no idle time they do not run, and dead rows keep their room.

**Fix.** None has been tried. Ordinary priority, at least while room is short, should cure it at some cost in latency.

**Test.** `starved_compaction.py`, an expected failure.
