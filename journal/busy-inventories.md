# Busy players' inventories, and the CPU of a trade

**Most of what skewed traffic cost beyond even traffic was in its busy players' loose tags, and not in its locks.** The changes here save about 8% of the CPU of skewed traffic, and about 5% of even traffic's.
Those totals are estimates from the table below. The aims were 25 and 22 CPU-seconds a million on eight cores, and by those estimates both are missed. No idle machine and no fitting compiler profile was used.

## Where the time went

These are profiles of `e1107c4f`, with 250,000 trades/s offered to eight cores of a busy Zen 5 machine. The skewed run failed a quarter of its trades. Its procedure was also a fifth slower, so discount that column by as much.

| µs a commit, three replicas together | Even | Zipf 0.99 |
|---|---|---|
| reading and writing rows | 2.5 | 6.1 |
| of that, searching loose tags | 0 | 2.6 |
| sorting a checkpoint's writes | 0.2 | 2.2 |
| queues and locks, with the allocator | 1.1 | 2.1 |
| the procedure | 2.1 | 2.6 |

A player who trades 30,000 times a second soon has too many items for a pack. Each step of the search among its pages read a page, and missed the processor's cache.
Its stored keys also agree in the eleven bytes that a checkpoint sorted by, so they were sorted again by whole keys. A crowd's members are loose too, and rows took about a quarter of what a crowd added to the replicas' time.

## Each change

*Siblings* means that the replicas of each partition ran different builds in one run of 8 s, with 600,000 players. Equal builds differed by up to 4%, so only the sums are fairly sure.
The builds had many codegen units, and were about a third slower than a released one.

| Change | Gain |
|---|---|
| Writes whose keys start alike are ranked again by their next ten bytes | checkpoints take 0.5 µs a skewed trade on each replica, and not 1.1, by siblings |
| A page's entry in its list has a *fence*, eight bytes of its first key (`state/fenced.rs`) | 1% of a core by siblings, and 3% by their profiles. Inventories are larger in a longer run |
| Balances are converted eight digits at a time, and cells are built without a copy; hash blocks are transposed by shuffles; relocation prefetches; results are sent together | together 4% and 8% of a core under even traffic, by siblings |
| of that, the shuffles | 52 ns a trade for hashing, and not 116, with AVX-512 |
| of that, holding results for up to 1 ms while a slice's local transactions run (`running/held_results.rs`) | 16% fewer frames from a replica. In one skewed run of each build, the median wait rose from 8.3 to 8.8 ms, and the p99 from 14.5 to 16.5 |
| A loose tag's pages are fetched ahead by key; a return's rows are written together; lists of waiters are reused | 2% and 4% of a core with a crowd, by siblings. **Under a skew they cost 1% and 3%,** since the busiest pages are cached anyway |
| A cache with room rests between rounds of relocation | relocation was 0.4 µs of 16 under even traffic. Not measured afterwards |
| A row's head goes into its hash block from a register; a loose tag is found once for all its writes | not measured |

The whole cluster took 41.5 CPU-seconds a million at 150,000 skewed trades/s before, 39.6 with the first three rows, and 36.5 with all.
The last build also had other work: a task queues only for the tags that it competes for, and sequencers send fewer frames.

**A short run overstates the rest between relocations.** With 100 MB cached under a limit of 2 GB, a round comes only every few minutes. Over a long time it costs about a twentieth of what it did, and a full cache pays as before.
We first scaled the rate by how full the cache is. That would have reopened [the hole in V17's first fix](bugs/v17-sparse-rows.md): at half the limit the rate is one byte for each, and a writer can stay ahead.

## Not built

- **A bundle as one task.** After the discount, skew adds only about 0.8 µs of locks. Queueing only for contended tags takes part of that.
- **Fewer host calls.** A trade makes 17, and entering and leaving them is at most 0.7 µs on three replicas.
- **Holding results while a hot key's queue runs.** That would delay the ordinary trades of a crowd's host, which are the nearest to their limit.

## Contended runs

Each case read 2.4M players twice, on one thread of the benchmark, and each reading took 8 s. Up to four threads now share that. Beyond its measured time, a case at 3 ms of delay takes 12 s, and took about 22.
Four of those are its warm-up. So the 48 required runs should take about 20 minutes, of which their warm-ups and measured times are 12.5.

Skipping the drain after a clean run saved 2 s more, and was reverted. Sequencers still reported pending requests just after such a run, so the drain checks something that the final check does not.

These are p99s of ordinary trades on their worst partition, at `e1107c4f`. The runs had 3 s, 600,000 players and 1.5 ms of delay, with data in memory and real-time scheduling. Nothing was refused.

| | Baseline | `crowd-1200` | `buys` | `two-crowds` |
|---|---|---|---|---|
| ms, against a limit of 26.0 | 21.2 | 23.3 | 22.9 | **27.5** |
| cores busy | 5.8 | 14.9 | 14.2 | 23.5 |

In `two-crowds`, every stage was slower, and all partitions alike. So the cause seems to be CPU, and no one queue. A crowd's trade takes two loans, and over 200 µs on all nodes together, mostly in cache misses and wake-ups.
Only fewer loans would change that much: see [one loan for each partition and epoch](chains.md#one-loan-for-each-partition-and-epoch-was-not-built).
