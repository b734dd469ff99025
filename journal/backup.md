# Backup and restore

## The problem

The only backup was a copy of a stopped cluster's folders, and a drill with such a copy had destroyed production. [Change logs and snapshots](change-log.md) existed, and so did
[a builder of stores](bulk-stores.md). Missing was something that keeps uploading them through failures, and that founds a cluster on them again.

Options without numbers were only argued.

## Who uploads

| Option | Verdict |
|---|---|
| A client, like the export | one more process to keep alive, and all of a fleet's changes pass through it |
| An elected replica | a new protocol, and a leader that cannot reach the target would keep its post |
| All three replicas | three times the writes |
| **Whoever last wrote the partition's progress object. A sibling takes over when that stands still** | chosen: objects are true by themselves, so two uploaders only waste work |

The upload is one async function over two traits, and not a state machine. The simulator polls it with a waker that does nothing, so it is deterministic all the same.

## What a target holds

- **An idle partition writes no segments.** One a second would be 600,000 empty files in a week. The progress object says how far the silence goes. Since a late write can set that back,
  `lockstep backup` waits for an epoch that changes the configuration. That has an entry on every partition, so its promise rests on segments alone.
- **The command labels the target, and replicas never do.** Otherwise hosts that do not share a folder would each fill their own, and all report success.
- **A hole must be explained.** Unless it is past the progress or in a declared gap, it is an error. Otherwise a lost last segment would give an earlier state in silence.
- **Partition 0 stores each slot map,** so a restore knows whose logs it needs without reading any. A move needs no new base.

The folder does not go through `object_store`. Its feature for files changes the features of `libc`, which compiles RocksDB again, and the project already had a durable `replace`.

## Restoring

- The export's merge held one slot's changes in memory. A fee wallet gets every trade, so hours of log would not fit. Changes are now sorted on disk by key, and merged as streams.
- The proof is by old partition, and not of the whole cluster's sum. So a host of a fleet reads its own bases, and not 2 TB. **It still reads every partition's changes since the bases.** At 400,000 trades/s
  and bases four hours old, that is 650 GB for each host. A shuffle between the hosts would remove it, and was not built.
- Hosts need not meet, as they do for a [migration](migration.md). The first writes the charter and the chosen bases into a file, and the rest is a function of that.
- Each partition's store is built once on a host, and copied for its siblings there.

## Measured

Two partitions and one lane as nine processes on four cores, 100,000 players, 10,000 trades/s for 10 s, folders in memory, with the machine's load average near 100. The modes took turns in one cluster.

| µs of CPU a trade | Without | With a backup |
|---|---|---|
| all nodes | 156, 141, 149 | 167, 160, 161 |
| the change logs' threads | 0 | 7.4, 7.6, 7.7 |
| the uploads' threads | | 1.4, 1.4, 1.4 |

Segments took 112 bytes a trade in each run. The lag, polled from `lockstep status`, was 0.5 s at the median and 1.1 s at most. It reached 2.0 s when the uploader was killed, and 1.8 s when it was frozen.

| One partition, rows of 1 KB that do not compress | First base | Check | Restore | Onto eight partitions |
|---|---|---|---|---|
| 1 GB, on RocksDB | 8.1 s | 2.4 s, 51 MB | 14.6 s, 326 MB | 9.3 s, 1,333 MB |
| 2.5 GB, on RocksDB, loaded while the backup ran | | 6.3 s, 243 MB | 38.3 s, 346 MB | 24.4 s, 1,475 MB |
| 1 GB, on the present store | 4.1 s | 3.9 s, 55 MB | 8.6 s, 150 MB | 5.7 s, 502 MB |

Time grew with the size, and memory hardly did. So 10 GB should restore in about 90 s, if the disk keeps up. That size was not run, and nor were peak load, checkout's p99, or a real S3.

## What went wrong

- **Retired partitions.** The first design took each partition to speak for its own log. One that is removed before its last upload cannot, and the backup would have been stuck for a day while every
  replica reported no lag. Partition 0 now declares that gap. A number that is used again had the opposite fault: a needless gap, and new bases everywhere.
- **A partition of 1 GB seemed to take 2 GB.** The store of that time gave each table a second name, which the measurement counted twice.

The simulator found no bug in the upload. `tools/planted-bugs backup:` plants five, and each was caught within 35 seeds.
