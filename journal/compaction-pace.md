# Compaction's pace

This is superseded by [our own tables](own-tables.md).

**Problem.** RocksDB's rate limiter pauses until a time of day. With the clock set back an hour during a pause, compaction stopped, and with a small budget the partition took no write after 41 s.
Its tuning had a second flaw: it gains speed only if over 90% of its intervals were exhausted. On a busy machine they are not, so it stayed near 40 MB/s while writers were refused for 103 of 258 s.

| Option | Why not |
|---|---|
| No limit | a compaction's writes hold up the log's fsync on a shared disk ([storage](storage.md)) |
| A fixed limit | it still waits for a time of day |
| Give RocksDB another clock | its C API has no way, so this needs C++ or a fork |
| Replace `pthread_cond_timedwait` in the process | the deadline is already a time of day when it gets there |
| **A compaction filter that keeps every row, and sleeps** | chosen. It counts keys and values, and not deletions or indexes |

The rate doubles for every 4 s in which a compaction runs, whatever slows it, and halves for every 2 s in which none does, between 40 and 800 MiB/s. It jumps to the top once 16 of the 32 unmerged tables wait, or the disk is short of room.

**Other waits on the wall clock.** RocksDB's remaining timed waits are in its timer for statistics and its own log, its recovery from errors, its paced deletion and `WaitForCompact`. No commit waits for any of them, and closing the store wakes them.
Lockstep's own waits, and tokio's, use the monotonic clock. Certificates depend on the time of day by nature, and start a day early.
`crates/storage/tests/clock.rs` makes every wait for a time of day endless, and then commits and closes.

**Cost.** `disks DIR state 500` commits as fast as it can, on a store of 1 GB. One run each, on four shared cores of a busy machine:

| | Rate limiter | Filter |
|---|---|---|
| whole run | 179 s | 141 s |
| slowest commit | 2 s | 0.4 s |
| CPU for a get, and for a scan | 28 and 81 µs | 17 and 30 µs |
| written | 10.4 GB | 14.4 GB |
| CPU for a written row | 5.5 µs | 7.1 µs |

Compaction that keeps up merges fewer tables at a time, so it writes more, and reads find fewer tables. The effect on the log's fsync was not measured.
