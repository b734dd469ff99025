# Data of real size

What this says of RocksDB's settings and of witnesses is superseded by [our own tables](own-tables.md).

**Problem.** The benchmark's items had five bytes, and its filler never moved. With 8 GB of 6 KB items, one core of `a27f4ec4` managed 1,069 of 2,000 trades/s. Even with small items,
compaction took 7 to 8 µs of a replica's 20 for each trade. An empty replica wrote 45 GB to fetch 8.

**Method.** `lockstep bench --items N --item-bytes B` now trades real inventories. A seller used to offer the item that it got last, which is still in every cache, so with those flags it offers any.
The runs below have one partition, and count what each thread of one replica does (`/proc/PID/task/*/io` and `schedstat`). Each is a single run on a machine with a load of 150 on 32 cores,
with at most 0.4 GB, all in the page cache. **Trust the counts, and not the times. Nothing was run at 10 GB.**

- *Small:* 400,000 players with the usual items, 15,000 trades/s for 60 s, a budget of 4 GiB.
- *Many:* 6,000 players with 200 items of 250 B, 2,000 trades/s for 30 s.

## The base level holds four checkpoints

RocksDB merges level 0 as soon as it is as large as the base level, so with 16 MB each checkpoint was merged by itself, and then again in each of two more levels.

| *Small,* both at once on four cores | 16 MB | 256 MB |
|---|---|---|
| compaction's bytes for a trade | 1,028 | **281** |
| its CPU, in µs | 7.9 | **3.4** |
| written while loading, in MB | 701 | 323 |
| tables at the end, in MB | 304 | 372 |

The cost is dead rows, which [filled disks before](bugs/h15-disk-amplification.md). So the size is the smaller of four checkpoints and an eighth of the store's room, and at least the old 16 MB. It is set again after each checkpoint.
On the disks of the tests for H15 and H19 it is 16 MB throughout. A fixed 256 MB would have been nearly those whole disks.

## A state transfer writes each byte once

A chunk's table reached from its rows to its witnesses, at the far end of the keys, so all the tables overlapped. They are now two tables, ingested in one call, and both go to the last level.

| An empty replica | One table | Two |
|---|---|---|
| *Many,* 370 MB of tables: MB written | 1,370 | **371** |
| its CPU-seconds | 6.5 | 4.0 |
| `fetch_rewrites_store.py`, 360 MB of rows: MB written | 2,279 on `a27f4ec4` | **708**, with the witnesses. Packed tags then made it 413 |

- Checkpoints still write one table. They overlap everything anyway, and RocksDB counts files to decide when to merge.
- Tables that are never merged stay as small as they came. A trial left 4,400 of them for 8 GB, and each commit lists the folder. So new rows of up to four replies are committed together.
  Rows that replace others are not held back, since a larger commit would need more of a small disk's margin.
- The pace rose from 64 to 128 MB/s, since 10 GB took 156 s at the old one. What that costs the donor's trades was not measured.

## A fetch that loses its donor

A donor that was silent for 4 s was given up, and a compaction can hold up its threads for longer. With the next donor the recipient keeps its rows, but both must read their stores from the start to compare them.
The recipient now waits longer by a quarter of the time that the transfer has taken, up to 32 s more.

The comparison itself remains, if the donor really dies: two siblings have different checkpoints, and neither knows which keys differ. A bulk load that outlasts a slow replica's archives also still makes it fetch. That was seen once, at 8 GB.

**Still open.** At `19341da7`, the simulator's seed 910143 ends while a replica still refreshes its copy. Its chunks have 77 bytes, so a reply holds a row or two, and 3% of messages are lost, at 700 ms each.
An earlier refresh in that run ended after 22 s, so it seems slow and not stuck. Refreshes are never held back for a larger commit, and another seed showed the same before these changes. Asking again sooner might cure it.

## Reads yield to compaction

Sixteen threads for a long queue of reads had compaction's niceness, and left it 5% of a core. While eight tables or more wait to be merged, those threads now share a third of a core (`storage/src/read_limit.rs`).

| Not built | Why |
|---|---|
| normal priority for compaction | it would delay trades all the time, and a thread cannot regain priority without privileges |
| the lowest priority for those reads | any other busy process would then starve them, while their transactions hold locks |
| fewer threads | reads that wait for a cloud disk need them, and cost no CPU |

With 6,000 players of 8 items of 6 KB and 3,000 trades/s offered, both builds were overloaded, on cores that they shared with other work:

| | No limit | Limit |
|---|---|---|
| compaction's share of the replica's CPU | 9% | 13% |
| read calls for a trade's rows | 1.6 | 1.2 |
| trades refused | 11% | 7% |

That is a small gain, within the noise. A third of a core is hardly a limit for a replica that gets only two thirds, so it should do more on a core of its own. That was not measured.

`status` showed such a replica as 11% busy, since it looked only at the event loop. It now also looks at all threads' share of the node's cores. Requests that waited for many different cold keys
were refused as `hot_key`, and are now `overloaded`: 1,600 of 120,000 under that overload, and then none. The first fix missed those that had done their waiting for another reason.
A few still get `partition_unavailable` while two replicas replay.

## The store's cache

10 GB of 250 B rows have about 200 MB of indexes and filters, and the cache had 32 MiB. It now has a sixteenth of the budget. A replica's shares add up to 59.5 of 64, where they made 56.

| *Many,* with a budget of 512 MiB | 4 MiB | 32 MiB |
|---|---|---|
| read calls for a trade's rows | 4.4 | **1.0** |
| bytes in them | 17,400 | 3,900 |
| their CPU, in µs | 71 | 43 |

## No second round for a small copy

A usable round was always followed by another if it was the first and took over a second. In the simulator's seed 208, with chunks of 205 bytes, the load had rewritten the small state by then, and the second round
outlasted the run. A usable copy that is no larger than the writes between two checkpoints, nor than a sixteenth of the donor's archive in memory, now ends the transfer. Without the second bound, two stories failed: a replica whose donor had no archive never caught up. The sixteenth was chosen by hand, so that the rule stays narrow. A donor that said how many keys a refresh has would need no guess. Ending every usable round would make a 10 GB replica replay a minute of trades.
