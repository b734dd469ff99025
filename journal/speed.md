# Speed

The test is 160,000 trades/s among 1M players, 15% cross-partition, with two partitions and one lane on 8 cores. The machine
was shared for the first steps, so trust the profiles more than the totals. [The report](../docs/performance.md) has the
figures from a quiet one.

| Step | What the profile showed | CPU-s per million | Commits/s |
|---|---|---|---|
| the first version | 18% in finding a tag and then its row: a chain of cache misses for every key | 54 | 123,000 |
| rows packed end to end; 32 tasks' memory fetched together, pass by pass | that fell to 5%. Checkpoints now 16%, sorting 64 MB with a miss for each comparison | 46 | 151,000 |
| writes sorted in 128 piles; the store takes borrowed bytes | checkpoints 8% | 42 | 158,000 |
| freed memory kept for 15 s | page faults had stalled whole seconds | 40 | 160,000 |
| a filter before the lock table; the last tag remembered | no gain that we could measure | 40 | 160,000 |

What is left is flat. On a replica: copying and comparing short strings 15%, the procedure about 20%, hashing 8%, and no
other function over 7%. Replicas take three quarters of the total, three times over the same work. With no cross-partition, or
with one partition, a million trades cost 32 CPU-seconds: a cross-partition trade costs nearly three times a local one.

## The second round: Zipf, and why a backlog was dearer than no backlog

At Zipf 0.99 the second version was *worse* than the first. We guessed at storms of requests for late loans. One profile
showed otherwise: 42% of all CPU went to listing the tags of stuck tasks, every 15 ms, by looking at every queued task. With
100,000 queued the look took longer than 15 ms, so every turn began with one, and commits fell from 104,000 a second to 97.
The lesson came back twice more: **nothing may cost more per task because there are many tasks.**

Single runs of 12 to 20 s on a Xeon, the first four while it was also building. Between runs CPU varies by about 4%.

| Step | What the profile showed | Zipf 0.99: offered, committed | Uniform: CPU-s per million |
|---|---|---|---|
| before | see above | 110,000, 27,000 | 48 |
| a task is counted once as it gets stuck; lock queues in a slab; XXH3 for the state hash; keys compared by words; the journal sorted by numbers; loans leave before a slice's local transactions run | finding a row 11%: a busy player's tag kept a marker for every item that it had ever sold | 130,000, 122,000 | 47, with a load average of 140 |
| deleted rows leave a large tag until it is near shedding; pages of 512 bytes | under a backlog 85% of tasks queued, at 1.5 KB each, and every one was a string of cache misses: 58 CPU-s per million against 43 | 130,000, all; 160,000, 121,000 | 38 to 39 |
| with over 1,024 lock queues, tasks that can run come before new ones | flat | 160,000, all | 36 to 39 |

The last rule first looked only at the number of queues, and then a flood on one key delayed its partition's other trades
(p99 106 ms). A drop has many tasks but few locks, so the rule now also asks for two locks a task.

XXH3 replaced BLAKE3 in the state hash, which as a 128-bit sum never resisted a forger. We nearly missed that a state transfer
used the same hash to decide that a row need not be sent: a player who can choose an item's bytes could have made a lagging
replica keep an old value. The fetch has its own BLAKE3 digest again.

What is left, of all CPU at 160,000/s: sequencers 27%, checkpoints 12%, the procedure 16%, waiting for memory about 12% (a
dependent load takes 270 ns on this machine). To reach 33 we would next store a small tag as one row, which would more than
halve what a checkpoint writes by count, and decode requests on the sequencer without copying.

**The stalls that we could not explain** are two. One disk holds every node, and while a checkpoint or a compaction is on it,
all three fsyncs of a lane take 6 to 19 ms at once, twice in a row for each trade. And the 64 shards of the index of request
ids all filled at the same moment on all three replicas, for turns of 10 to 36 ms. The shards now differ in size, so they
grow one at a time.

## The third round: stalls on the core's thread

A stall of 30 to 70 ms still came every 15 s, even with the data in memory and no disk. We logged every turn over 6 ms, and they
were at the same instant in all nodes. It was our own cure from the first table: the allocator keeps freed memory for 15 s, then
gives all of it back on whichever thread next frees something, and all nodes start together.

| Stall | Cure |
|---|---|
| the allocator's purge, 15 to 70 ms | a thread of its own, at times that differ between nodes |
| copying idempotency records for a checkpoint, 12 to 17 ms | they are cut into chunks as they come |
| a compaction's reads of 4 MB held up the logs' fsyncs for 9 to 15 ms | a new table is read back in pieces of 512 KB, and compaction's rate follows its backlog |
| discarding a deleted table's blocks, 21 to 80 ms for every fsync on that disk | **none.** A sequencer should not share a disk with replicas |

Turns over 6 ms fell from 163 and 49 in two runs of 24 s to 2. But p99 moved much less than we expected:

| 150,000 trades/s on 8 cores of a noisy machine | p99 of each run, ms |
|---|---|
| before | 58, 51, 30, 32 |
| no purge at all | 26, 80 |
| compaction at idle priority | 40, 67 |
| checkpoints too | 26, 24. Not kept: a busy replica might never take one |
| the first two cures, and the rate | 22, 41, 30, 41, 34, 33 |
| and reading back | 42, 19, 35, 33 |

On the quiet machine, at 160,000, it went from 52, 67 and 317 to 59, 61 and 82, in different sittings: no gain that we can claim. At that rate 6.7
of the 8 cores are busy on average, so a checkpoint's work has nowhere to go but in front of trades. Only a cheaper trade would cure that.
With 16 partitions and cores to spare single runs were better: a drop's p99 went from 19.7 to 17.6 ms, and Zipf 0.99's from 34.5 to 11.2.

The cures have a price. With 3 GB of items, replicas took 17 CPU-seconds and not 11, in one run of each. And the limit on compaction
starts at 40 MB/s, so on paper merging 10 GB takes 53 s or more; the recovery figures are from before it.

## The fourth round: let the compiler do it

The profile was flat, with no function over 7%. That is the case for building from a recorded profile, which helps every function a little.

| CPU-s per million, 160,000 trades/s on a Xeon, in alternate runs | Uniform | Zipf 0.99 |
|---|---|---|
| plain | 40.6, 40.7, 38.6 | 42.9, 45.7 |
| [with a profile](../tools/pgo) | 35.9, 34.2, 37.3 | 42.9, 39.4 |

Only our own crates get it. Instrumenting the WebAssembly interpreter breaks its tail calls, and it overflows the stack. The price is a
binary file in the tree that slowly goes stale. Fetching the rows of queued tasks together, as for new ones, seemed to save replicas 3%,
which is within the noise.

On the quiet machine the gain is smaller than the difference between sittings. Uniform trades at 160,000 cost 41 to 45 before. Four
sittings since gave 36 to 41 (`37ca24c`; p99 76, 35, 37), 42 to 45 (`efb1c76`), 37 to 42 (`14af20e`) and 39 to 41 (`6c633be`), for nearly the same program.
At 120,000, where the cores have slack, it is clearer: 45 to 50 before, and 37 to 44 in all twelve runs since. The goal of 33 is still missed.
With no cross-partition trades it is met, at 31 to 33 (`37ca24c`), so what is missing is the cost of loans.

## What did not work

- **Huge pages.** We expected fewer TLB misses to pay. CPU was the same (40.0 against 39.9) and p99 was 342 ms against 45.
  This virtual machine gives free memory back to its host, so a fresh 2 MB page is very slow to touch.
- **Thin link-time optimisation** showed no gain through the noise, and rebuilds everything.
- **Inlining the marketplace's small functions** took a trade from 1.17 to 1.15 µs. **Pausing the router for 500 µs** and **one batch an
  epoch** changed CPU by less than the noise, and the second added 2 ms.
- **Checkpoints by size came at the same moment** on all three replicas, which defeats first-answer-wins. Each zone now has
  its own threshold.

## Epochs and lanes

At low rates the cost is per epoch, not per trade: 370 CPU-seconds per million at 2,000 trades/s, 156 at 10,000, 45 at
120,000. An epoch of 5 ms gives a median of 6 to 7 ms under load; 10 ms gives 10 to 12. The default is 5, and a fleet should
use 10. One lane of four-core machines carried 300,000 trades/s, so lanes are counted by the replicas they feed, 20
partitions each, and not by throughput. There are at least two, so that a client can hedge and a restart needs no operator.

From 25 to 320 partitions, CPU per trade and per node stayed flat. Messages per request rose from 14 to 19, because every
sequencer talks to every other. So what sequencers pass on is paced by their number of peers. On real machines
[that was not enough](fleet.md).

## Where the design ends

On paper, from the figures above.

**At 10 times Kestrel** (4M trades/s, 2,000 partitions, 100 lanes) two things break. Every sequencer still receives every
cross-partition transaction and hashes its tags, though it [plans only its share](fleet.md#three-sizes): 600,000 a second is 90 MB/s each, and if
95% crossed, the same ceiling comes at 630,000 trades/s. And 300 sequencers that all talk to each other get one message to each peer every 8 ms.
The cure for both is a tier of planners. Bundles never span connected components, so keys can be hashed among planners, with
one round to merge the components that they share. Row sets would go by a two-level tree.

**At 100 times**, an epoch's record has 1,000 cuts and goes to 3,000 sequencers, from one leader, 100 times a second: 8 GB/s.
It needs Scalog's tree of aggregators. A hot key does not scale with any of this. It stays at one core, about 110,000 claims
a second, and past that the stock must be split among several keys, as [the guide](../docs/modelling.md) says.
