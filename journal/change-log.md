# The change log, and settled snapshots

After a bad deploy, nothing could say which rows had changed, or put them back. A backup, an export and a feed all need the same two things: a base at an exact epoch, and every change after it.

## Record effects, at the host

Replaying the inputs would need every old engine, and all partitions at once. A key's home sees only a bundle's net writes, and sums of deposits that replicas merge differently. The host
sees each transaction whole. It appends an entry exactly when a run makes an idempotency record, which every writer does once and no repeat does.

## Where entries wait

A checkpoint catches epochs part done, and replay never runs their finished tasks again. So those tasks' entries must be durable with the checkpoint, though their epoch cannot be sorted yet. While
one task waits for a dead partition, that goes for every later entry too. These were weighed on paper:

| Option | Why not |
|---|---|
| put them in the checkpoint's summary | It is rewritten each time, and an outage makes it grow without bound. |
| log entries as they finish, and let readers sort | A late entry overlaps any number of blocks. Every reader, and the filling of gaps, would need an index of intervals. |
| **store them as rows of the checkpoint, by position** | Chosen. The log stays strictly in order, a state transfer carries them for free, and an outage costs disk and no memory. |

A checkpoint stores whatever no finished job has appended, and syncs the log. So it never waits for an append, and a restore cuts the log back to it. In a healthy cluster that is under a block.

With one of two partitions stopped for 20 s at 10,000 trades/s, the other had 33 MB pending, and logged them within 2 s of its return.

Epochs are logged when they are *complete*, which is later than when their last transaction has run if a sum of deposits waits. In return each epoch's rows hash goes in the same stream.

Blocks cover ranges of positions, and not of epochs, since one epoch can be larger than any message. The log also grows while the cluster is idle, by empty blocks. So "nothing happened" and "this
replica is stuck" look different, with no special case.

## The format

The log holds the public Protocol Buffers, compressed, so a replica serves and a backup stores a block unopened. The fields are written by hand, since the generated types would allocate for each key. The
simulator decodes every entry with the generated types, so the two cannot drift apart. A seed is recorded only if the transaction rolled, since 16 random bytes do not compress.

A trade's entry has 386 bytes. On 400 real blocks of 40 KB, with the system's library:

| Zstandard level | -1 | **1** | 3 | 6 |
|---|---|---|---|---|
| bytes a trade | 136 | **114** | 109 | 107 |
| µs a trade | 1.3 | **1.6** | 1.8 | 5.2 |

[The feed's journal](feed.md#at-120000-trades-a-second) has later settings and costs.

## What it costs

Two partitions and one lane as nine processes on four cores, 100,000 players, 10,000 trades/s for 20 s, folders in memory. The three modes took turns in one cluster. The machine's load average was 140 to 240, so
trust the CPU times to a tenth, and the lags less. Every run passed its final check.

| µs of CPU a trade | Off | On | On, with one reader of all entries |
|---|---|---|---|
| a replica's core thread | 23.3, 29.0, 26.3 | 28.2, 29.3, 29.1 | 28.3, 30.0, 27.6 |
| its threads for the log | 0 | 3.0, 2.7, 2.6 | 3.1, 3.2, 3.0 |
| its API | 0.1 | 0.1 | 1.2, 1.2, 1.3 |
| all nodes | 150, 203, 174 | 189, 199, 194 | 189, 198, 190 |
| the reader's lag in ms, p50 / p99 of the worse partition | | | 31 / 223, 16 / 43, 18 / 53 |

The lag is from the epoch's time to the decoded entry. Nothing was measured at peak load, or on separate machines.

## Gaps

A replica asks its siblings for its gaps in turn, for ever. The first design took every missing range after the start of recording for a gap. But a new disk inherits from its donor where the log
begins, and both siblings go on trimming. It would have reported a gap for a day. So a sibling's reply says where its own log begins, and what all three lack at the start counts as trimmed.

## Settled snapshots

Undoing the unfinished epochs would need old versions of rows. Pausing needs nothing: tasks wait only for earlier epochs, so a replica that admits no more soon has none. The rest is an ordinary checkpoint and the
store's own snapshot. Opening one took 20 and 36 ms on the idle cluster above, and 58 to 426 ms under load. Those times include the checkpoint, during which the replica executes again.

Leases and reads are in the core, and not in the frontend. So the simulator covers them, and a replica that sets its store aside holds no handle to it.

## Tests

Readers run in two of five simulated seeds, and compare every entry and snapshot with the oracle. They found no bug in the first 700 seeds. That says little by itself, so `tools/planted-bugs changes:` plants six, and all are caught.
