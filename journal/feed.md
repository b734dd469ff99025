# The change feed, and explain

A bad deploy minted coins, and nothing could say which wallets it had changed. [The change logs](change-log.md) have that, but each holds one partition's transactions, and their entries show tokens' hashes and seeds.

## Who merges

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| each client | Every language would need Zstandard, the failover between replicas, and the rules of a resize. |
| a replica, with a stream and buffers for each reader | A slow reader holds memory. A replica also knows only its last branch, so it cannot judge an old cursor. |
| a node that fetches raw logs | A node has no token, so this needs a new message between peers. A filter would save no traffic. |
| **replicas filter, and a sequencer merges one page a call** | Chosen. The sequencer asks with its caller's token, and only sorts encoded transactions. It knows every branch, and can lease recording. |

The price is a call to every partition for every page, and that pages beyond the shortest are fetched again. Nothing was measured beyond two partitions.

Shares go by position, so that a transaction comes to exactly one reader. Shares by slot would keep each key's order, but would give a trade to two readers, or cut it in two.

## Resizes

A bare position does not say how many partitions there were. So partition 0 checkpoints when partitions last retired, and whether they have since been removed.
A partition that has joined since says where its log begins.

A removed partition takes its log with it. Only the first two options and the last were built.

| Option | Verdict |
|---|---|
| give readers a fixed 3 s | A reader that is steadily a little behind must start again. |
| wait for the oldest epoch that was read lately | A reader that is down throughout still loses its place. |
| wait for every reader of the last hour | One look with `lockstep changes` would hold a shrink for an hour. |
| read the old entries from the backup | There may be none. |
| **partition 0 copies the retiring logs** | Chosen, in place of the wait. It never retires, so no copy is handed on, and it already says which partitions to ask. |

The copies are made through the API with the operator's token, outside the cores, so the simulator does not cover them. A copy says by its blocks what it holds, so an unfinished or damaged one
gives an error and never a hole. The price is that one partition's disks bound what is kept, and that a new disk is not refilled.

## Rate and lag, at first

Two partitions and one lane, with a backup, the benchmark and `lockstep changes --json` all on four cores. 100,000 players, 8 s a run, folders in memory. The machine's load average was 110 to 140, and checkout's own p99 was 15 to 170 ms
with nothing recording, so these show large effects only. The last four rows ran at niceness -10. The lag is from a transaction's epoch to its line of JSON. Every run passed its final check.

| Build, each with the changes above it | Trades/s | Lag in ms, p50 / p99 | Catching up, thousands a second |
|---|---|---|---|
| replicas open blocks on the API's helper thread | 20,000 | 2,731 / 3,049; 1,347 / 1,714 | 45, 98 |
| on the token's own thread | 20,000 | 95 / 288; 79 / 245; 39 / 102 | 101, 86, 93 |
| the same | 40,000 | 462 / 603; 1,405 / 3,629 | 105, 78 |
| the program prints while it fetches | 40,000 | 1,601 / 1,982; 170 / 447 | 119, 120 |
| a round takes up to 3 MB, and not 1 MB | 40,000 | 76 / 225 | 138 |
| the same | 15,000 | 35 / 88; 35 / 68 | 162 |

The helper thread was a wrong guess. Its low priority was to protect checkout, but no trade passes through a replica's API, and on busy cores it starved.
The second wrong guess was that CPU limited the rate. A round waits for about six turns of replicas' cores, which are slow under load, so the size of a round did.

| µs of CPU a trade, all nodes | Nothing recording | A backup | A backup and the feed |
|---|---|---|---|
| 15,000 trades/s | 92, 102 | | 133, 134 |
| 20,000 | 75, 76, 87 | 89, 91 | 95, 110, 109 |
| 40,000 | 50, 53, 40, 56, 39, 53 | 60, 66 | 66, 63, 63, 64, 67 |

Both together cost 1.3 to 1.4 times. At 40,000 trades/s the feed's own threads take 3 to 4 µs a trade on replicas, and about 1 µs on the sequencer. A replica then decoded each entry whole and encoded it again.

## At 120,000 trades a second

Two partitions and one lane on eight cores, with a backup and `lockstep changes --json`. 200,000 players, 6 to 8 s a run, folders in memory. The nodes ran at real-time priority on a machine with
a load average near 200. Without recording, eight runs took 35.3 to 41.6 µs a trade, with a p99 of 9.8 to 11.8 ms, so trust a ratio to a tenth.

| Build, each with the changes above it | µs a trade | The log's threads | Replicas' API | p99 in ms | The feed's lag at p99 |
|---|---|---|---|---|---|
| before | 55.6 | 7.1 | 3.7 | 17.1 | 113 |
| fields copied undecoded, blocks not cut for the feed, Zstandard's contexts kept | 54.2 | 5.8 | 2.3 | 15.4 | 99 |
| prefetching, ids written in place, a smaller Zstandard table | 45.0, 49.5 | 5.0 | 2.1 | 11.7, 12.0 | 425, 79 |
| a sibling is asked after three usual answers' time, and not 200 ms | 43.4, 48.0 | 4.6, 5.0 | 2.0, 2.1 | 10.7, 13.6 | 70, 85 |

The changes were not run one by one. By the profiles, in µs a trade: the undecoded fields saved 1.4, the contexts and the uncut blocks 1.3, the table 0.5, prefetching 0.4, and the ids 0.4.
Inlining the recorder's encoder saved almost nothing, which was a wrong guess: it waits for memory that another core has read.

What is left is 10 to 13 µs: 3.3 to compress and about 3 to record, each on three replicas together, 1.3 to sort and store, 3 for the feed and 0.6 for the upload. The last four pairs gave 1.22, 1.38, 1.09 and 1.29 times, and that rises as
a plain trade gets cheaper. With a million players, one short pair gave 1.44.

In 22 s with a million players, the lag twice reached 180 to 200 ms, and was 130 ms at p99. That suggested one replica's stall, which its siblings hide from checkout. With the earlier hedge,
the worst was 136 ms and the p99 105 ms, in a noisier run in which checkout's own p99 was 19 ms. The stall's cause was not found.

| On 2.5 MB of real entries | Ratio | MB/s |
|---|---|---|
| Zstandard 1 | 3.69 | 327 |
| **the same with a table of 4,096 entries, and matches of 7 bytes** | 3.63 | 392 |
| Zstandard -1 | 2.87 | 457 |
| LZ4 | 2.28 | 761 |

Two steps were only estimated. LZ4 in the logs, with the upload compressing again, should save 1.5 µs, for 60% more disk. One replica could compress for its siblings and save 2 µs, for traffic between zones.
No run was long enough to renew a base.

### With a disk

On the busy machine's disk, `e1107c4f` took 1.39 times the CPU and 1.53 times the p99. In memory it took 1.29 times the CPU. These were tried on 300,000 players, in runs of 6 to 10 s.

| Change | Its own gain | Kept |
|---|---|---|
| logs and backups go to the disk in pieces of 256 KB, and not all at a sync | in the next table | yes |
| the upload opens only the last block, and those that may hold a slot map | 0.4 µs a trade, by the profile | yes |
| a replica that a feed reads keeps its newest 4 MB uncompressed | about 0.8 µs by the profile. One pair of runs went from 1.34 times to 1.22 | yes |
| Zstandard with longer steps, or without Huffman codes | 10 to 30% quicker, for 30 to 55% more bytes | no |
| HTTP/2 frames of 256 KB | none | no |
| the log's threads at the core's priority | on five cores, a typical second's worst lag went from 180 ms to 120, but checkout's p99 from 26 ms to 36 | no |

Compressing once for all siblings was weighed again. It would save a quarter of a core, for 29 MB/s between zones.

The next runs had `e1107c4f` with the three kept changes, on an idle machine with one disk: a million players, 22 s each, in the order A, B, C, B, A, C. The first lost 2.4 s of CPU to other tenants.

| | µs a trade | p99 in ms | The median second's p99 | The feed's lag at p99 |
|---|---|---|---|---|
| A: nothing recording | 35.5, 31.2 | 22.1, 14.4 | 13.8, 12.3 | |
| B: a backup and a feed | 44.6, 40.3 | 18.6, 14.8 | 16.7, 14.0 | 88, 87 |
| C: the same without pieces | 42.2, 43.6 | 17.4, 19.0 | 16.4, 17.9 | 105, 98 |

Neighbouring runs of A and B give 1.26 and 1.29 times the CPU, but two runs of one kind differ by a tenth. The gain from pieces is within that noise too. The backup's lag was 1.0 s at most, and it took 114 bytes a trade.
**No run renewed a base.** That happens once the changes pass half the base's size, so at a lasting peak the bases add up to twice those bytes, and CPU that is not in these figures.

## Explain

The second run happens in the program, so no node runs old code at a caller's request. The replica gets the code through a snapshot, which pauses it for a moment. That is acceptable for a command that a person types.
Code that the catalog has dropped is still in partition 0's log, but finding it would mean scanning that, so the user gives the file.
