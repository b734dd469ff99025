# What a trade costs inside a replica

**A cold trade costs about a sixth less, where the aim was half. A warm one costs hardly less, where the aim was 30%.**

## The problem

A replica of one core, with 200 items of 250 B for each player, spent over three times as much on a trade as with small inventories. And at 2,000 trades/s even a warm trade cost three times what it does in bulk.

## Method

The three replicas of each partition ran different builds on one log, with epochs of 10 ms and none trailing. They changed cores every 0.4 s, and equal builds then agreed within 3%.
The machine was a Xeon at 2.1 GHz, virtual and very busy. The builds were incremental, with 64 codegen units and no profile. *Cold* is a quarter of the real size: 50,000 players and 1 GiB.

| µs for a trade on one replica, before | All | The executor |
|---|---|---|
| cold, 2,000/s | 104 | 80 |
| warm, 2,000/s, with 15% crossing | 30 | 26 |
| the same, eight replicas in a process | 22 | 15 |
| warm, 15,000/s | 12.4 | 9.9 |

## The roofline

| On this machine | CPU |
|---|---|
| a random read of 8 KB, with 17 begun together | 18 µs |
| the same by `io_submit`; of 4 KB; one by one; with `O_DIRECT` | 19; 15; 58; 11 µs |
| a cache line after a sleep of 10 ms, even among 256 KB | 140 ns: nothing has stayed cached |
| the same among 64 MB, with small pages; with huge ones | 290; 140 ns |

A cold trade must read its item, and 0.85 of those reads miss the kernel's cache: 15 µs. Checkpoints, merges and the scrub take 10, and the trade itself 10 in bulk. So the limit is **35 µs,** or 50 with what a warm trade pays for running only twenty at a time.

Of the 104, the cache took a quarter, the kernel's reads a seventh, searching the tables an eighth, and the bookkeeping of loads a fourteenth. No function had 3%.

## The cold trade

| Change | Its gain |
|---|---|
| **Thinning.** A cache that has been full forgets a tag's stored items and deletions just before the tag's next transaction, and a sole page keeps its room. Eviction and relocation had come back to each tag, and missed the processor's cache each time | those two fell from 6.3 to 0.7% of the replica, and thinning takes 2.3% |
| A task that lacks a row waits for it after its first attempt, and not its second. Pages of the index are prefetched, and a block's buffer is kept | with thinning: **104 → 90.5 µs,** and 90 → 74 |
| **Reading ahead.** A table whose reads mostly miss is left to the job, which searches once and begins all its reads together. A job takes 32 loads, and not 16. Rows of up to 512 bytes are hashed in batches | **90.5 → 87.7 µs,** and the executor's part 67 → 54. The hashing of that is about 1% |
| A roomy store lists its files 5 times a checkpoint, and not 17 | the listings had taken 2.5%, and grow with the store. Not measured afterwards |
| A page of records is searched without building each record | that search had taken 3.5% of the replicas on 30 machines. Not measured afterwards |

Reading ahead saves little CPU. It is kept because the executor, on which a drop waits, no longer makes the system calls, and because a job's reads had waited for the disk one by one once the budget for [loads at once](loads-at-once.md) was spent.

Thinning costs a read, usually from the kernel's cache, if a player soon uses an item again that was written a checkpoint or more ago. It never drops what a load has brought, so it needs to know of no lock.

### At full size

One run, with 200,000 players, 4 GiB, 2,000 trades/s and the backup on. Two of the replicas trailed. The figures cover 40 s, which began 130 s after the traffic.

| Replica | µs a trade | Busy | In the 130 s before, while the backup's base was copied |
|---|---|---|---|
| the one that answers | 106 | **21%,** where the aim is 20 | up to 29% |
| one that trails | 62 | 12% | 12 to 14% |
| one that trails, and feeds the backup | 104 | 21% | up to 84% |

The rows follow the roles, which two of the replicas seem to have exchanged during the run. An earlier run of `fcd08019`, with no backup, took 207 µs. It was not run beside this one, so much of the difference may be the machine's.

## On machines of one core

A profile of real machines with 10 GB showed what one large machine had hidden. Of a calm replica's 39% of its core, about 12 were the kernel's for cold reads: telling the virtual disk of each read apart (3.5), the page cache, and evicting from it.

Most of those reads began on the executor's thread, which should have left them to jobs. On one core the job runs after the executor's turn, so it found the block that the executor had asked for, and counted it as cached. The share of misses then stays near a half, under the threshold of two thirds.
That cause is inferred from the code and the profile.

| Change | Its gain |
|---|---|
| A job counts only blocks that nobody has tried. A store of over twice the budget reads unlikely blocks with `O_DIRECT`, in one `io_submit`, and every sixteenth through the cache. Each run has a list of its tables' last keys | Together **83 → 74 µs,** on two trailing siblings, at an eighth of the size, in one run. That machine counts no eviction. Not measured apart, nor on the real machines |
| A drop's host takes 512 bytes for each partition's returns, and not 4 KB | The allocator had 4% of the real host's core. Not measured afterwards |

The replica that answered took 125 µs in that run, with a flat profile. So **half of the earlier cost is still missed.** Trailing replicas that do less were not built, since they would not help that one.

The siblings of `tests/speed/transfer.py` share their files by hard links, and so their page cache too. Figures for trailing replicas from that script are too low.

### A drop's host

`tests/speed/drop_host.py`, on an idle 32-core AMD EPYC, in one run each, beside another cluster on other cores.

| Load | Result |
|---|---|
| 60,000 claims/s from 199 other partitions, and no trades | **38 to 41% busy,** 6.3 to 6.8 µs a claim, 0.25 GB resident, nothing refused. The median second's p99 was 58 ms |
| 8 partitions of 1.25 GB, 2,000 cold trades/s each, the drop, and then an export and a backup together | Both ended well, after 65 and 69 s. **The rest was lost:** a limit of 290 s ended the run during its final check, and the script prints only after that |

With the trades' 21 to 25% that would be 62 to 66%, but only by addition. Before these changes the real machines were 77 to 94% busy, with about 10 for their network's tunnel, and a quarter of the claims were refused.

The second load then ran to its end on `1e118ee0`, once, and passed its check. **The machine was not quiet:** in 274 s its cores ran for 2,686 s and waited for their host for 748. So the run shows neither that the targets are met nor that a quiet machine misses them.

| 30 s each | The three hosts are busy | µs for each claim that commits | Refused claims; trades | The median second's p99: claims; trades |
|---|---|---|---|---|
| alone | 64, 62, 59% | 10.9, 10.2, 9.7 | **34,434;** 0 | 76; 56 ms |
| beside the copies | 90, 73, 68% | 20.7, 17.0, 15.6 | **496,507; 119** | refused; 518 ms |

Another 189 requests failed without a refusal. The export took 67 s and the backup 71, and a host had at most 0.67 GB resident. Beside the copies, the threads named `changes` took 5.1, 2.2 and 2.1 µs a claim, and those named `backup` 1.5, 0.2 and 0.3.

A drop's larger log is the sequencers', and [was left as it is](outside-the-core.md).

## The warm trade

It takes about 30,000 instructions, by callgrind, and no instruction has 0.6% of the time.

| Trial | Instructions a trade |
|---|---|
| A key's tag is found in its first two words, and a task's tags by an iterator of its own | about 500 fewer |
| A transaction is decoded over the last one's strings | about 500 fewer |
| Batches of hashes take several blocks | 160 more, for short rows |
| *Failed:* `format` writes into a buffer of known size | 1,474 → 1,522 |
| *Failed:* the workspace compares keys as four words | 766 → 811 |
| *Failed:* a pack is searched by lengths and last bytes first | 1,318 → 1,291 |

With all six, the executor took 10.4 µs against 10.5, which is no gain that we can show. The failed ones are in the commit "Spend fewer instructions on each trade". Their bounds checks and prologues cost what their loops saved.

A checkpoint had compressed the sent log twice, once only to learn its length. That was 1.5% of a replica in a drop. Under even traffic the checkpoints' thread went from 1.5 to 1.3 µs.

## Wrong guesses

- **That a rare turn waits for its code.** The hot code lies on 550 pages of 44 MB. But with the program in huge pages a warm trade took 26.4 µs against 25.5, and 26.1 with the heap too. Prefetching the 5,800 lines that a profile had seen, after each sleep, gave 29.3 against 30.4 and 31.3.
  That would need a profile in the program, so it was not built. What is left is probably the branch predictor, which cannot be prefetched.
- **That a read which is begun early has ended by its task's turn,** so that no job is needed. This disk answered 17 reads in 3 ms, and a second try found a sixth of them.
- **That one system call for all of a turn's reads is cheaper.** Only `O_DIRECT` was.

## What is left

| Of a cold trade | Share | What would cut it |
|---|---|---|
| the kernel's reads | 12% | blocks of 4 KB save a sixth, for twice the index |
| the cache | 16% | one buffer for a tag that is cached in part, as a pack has |
| waking, and sending the results of two turns | 14% | |
| searching and checking tables | 12% | searching a group's keys side by side |
| checkpoints and the scrub | 10% | |
| queueing a task and its load | 8% | |

A warm trade has no such item. It needs fewer steps, such as backups that apply changes and do not execute, or a compiler profile.
