# Storage: checkpoints and the Raft log

The part on checkpoints is superseded by [our own tables](own-tables.md).

All numbers are single runs of `crates/storage/examples/disks.rs` on a 32-core virtual machine with
ext4, shared with other builds. So they are CPU time where possible, and the waits are noisy.

## Checkpoints

**The problem.** A trade writes four rows, and three replicas store each. At 1 µs a row that is
12 µs a trade, more than running the procedure once. Compaction is part of the price, so the
measurement waits for it after every commit.

**The test.** 200,000 players with 10 items each, then 60 checkpoints of 40,000 random trades and a
1 MB meta row. Between checkpoints, 2,000 random gets and 2,000 scans of one player's items. Each
cell gives items of 100 B / 1,000 B: a store of 0.2 GB / 2 GB, all in the page cache.

| Commit by | Compaction | CPU µs a row | GB written | get, µs | scan, µs |
|---|---|---|---|---|---|
| write batch and flush | levelled | 3.47 / 6.89 | 3.9 / 15.3 | 12 / 17 | 20 / 48 |
| write batch and flush | universal, 8 runs | 1.69 / 3.40 | 1.3 / 6.5 | 15 / 19 | 38 / 68 |
| ingestion | levelled | 3.37 / 5.75 | 3.8 / 14.5 | 17 / 32 | 32 / 132 |
| ingestion | universal, 8 runs | 1.51 / 2.55 | 1.1 / 6.2 | 26 / 48 | 66 / 213 |
| ingestion | universal, 16 runs | 1.33 / 3.00 | 0.9 / 6.3 | 32 / 51 | 98 / 276 |
| ingestion, blob files from 512 B | universal, 8 runs | - / 3.51 | - / 5.8 | - / 45 | - / 216 |
| ingestion, no LZ4 | universal, 8 runs | 1.36 / 2.28 | 1.2 / 6.2 | 25 / 46 | 59 / 211 |
| ingestion, no LZ4, read back | universal, 4 runs | 2.06 / 4.54 | 2.2 / 13.3 | 16 / 20 | 36 / 58 |
| **ingestion, no LZ4, read back** | **universal, 8 runs** | **1.45 / 2.65** | 1.2 / 6.2 | 17 / 22 | 41 / 73 |

The rows with LZ4 use it on the last level only. Loading the store in key order, as a state transfer
does, took 1.9 / 4.4 CPU-seconds by ingestion and wrote each byte once. By write batch with universal
compaction it took 5.8 / 22.6, and wrote each byte almost four times.

**The choice** was the last row, until its [use of the disk](bugs/h15-disk-amplification.md) made us change to levelled compaction. What we learned:

- We expected ingestion to be the big win. In steady state it is only 15-20%. The style of
  compaction matters more: random keys make every checkpoint overlap everything, and levelled
  compaction rewrites the level below each time.
- Ingestion first made reads two to three times dearer. RocksDB's table writer evicts its file from
  the page cache, and its C interface has no switch for that. Reading the file back once fixes it.
- Blob files lost at this size. An ingested table holds its values inline anyway, and universal
  compaction seldom touches the large, old run where cold values end up.
- The values here are random, as is the marketplace's filler, so LZ4 could only lose. Real items
  might compress, and then it deserves another look.
- RocksDB does not slow ingestion when compaction falls behind, and ours runs at a low
  priority. So a commit waits by itself at 32 unmerged files.

**A hang in RocksDB.** We damaged one file of a small store at random, about 50,000 times. Twice the
store never finished opening. A debugger on the second showed the manifest reader spinning: one
flipped bit can turn a record into a kind that it neither accepts nor steps over. So `manifest.rs`
walks the record headers first, and reports such a file as corrupt. With it, 100,000 further trials
all passed.

**The price.** A scan looks in up to eight runs, and a full compaction needs as much free disk as
the store takes. **Not measured:** a store larger than memory. Indexes and filters are partitioned
and live in the 32 MB block cache, so memory is bounded, but cold reads will wait for the disk.

## The Raft log

The design chose `raft-engine`, if it could tell a torn tail from corruption. Version 0.4.2 cannot.

- We made 1,000 synced writes and flipped one bit a tenth of the way into the file. It opened
  without an error and **96 were left**: its default mode cuts the newest file at the first bad
  record. Its strict mode refuses a torn tail as well, which any power cut can leave.
- It panics when an fsync fails (`LogFileWriter::sync`), and says so in a comment.

So the log is our own, in `crates/storage/src/log`. It can be small, because a sequencer never reads
its log after start-up. Each record begins with its own segment number and offset, and is synced
before the next begins. If a later address appears after a bad record, that record was once durable
and the file is corrupt. A thread keeps the next file ready, zero-filled or recycled, so a sync has no
metadata to commit. Both logs share the files and the sync. An idle log would pin the other's dead
segments for ever, so it is copied forward once that frees 16 times what it costs.

Addresses are scrambled with a random salt that never leaves the node's disk. With a constant, a client
could put a future address in a value, and make all three members' logs look corrupt.

Side by side, at the same moment on the same busy disk, 10,000 synced writes paced at 1 ms:

| Bytes a write | Ours: p50, p99, max (ms) | `raft-engine`: p50, p99, max (ms) |
|---|---|---|
| 2,000 | 0.22, 4.7, 30 | 0.30, 5.2, 30 |
| 60,000 | 0.26, 4.6, 16 | 0.44, 5.5, 22 |

The tails are the disk's: a later run of the first line gave 0.16, 0.59 and 4.0. At 60,000 bytes the
whole run, 600 MB, took 1.7 CPU-seconds and ended with 17 files of 8 MB.

**The last record.** In this design, damage to the very last record looked like a torn write, and a file cut short looked like an older disk.
That [lost writes](bugs/l5-blank-block.md), so the log now notes its durable end in a second file, with a second sync. The table is from before that.
