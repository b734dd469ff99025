# Speed

The test is 160,000 trades/s among 1M players, 15% crossing, with two partitions and one lane on 8 cores. The machine
was shared for the first steps, so trust the profiles more than the totals. [The report](../docs/performance.md) has the
figures from a quiet one.

| Step | What the profile showed | CPU-s per million | Commits/s |
|---|---|---|---|
| the first version | 18% in finding a tag and then its row: a chain of cache misses for every key | 54 | 123,000 |
| rows packed end to end; 32 tasks' memory fetched together, pass by pass | that fell to 5%. Checkpoints now 16%, sorting 64 MB with a miss for each comparison | 46 | 151,000 |
| writes sorted in 128 piles; the store takes borrowed bytes | checkpoints 8% | 42 | 158,000 |
| freed memory kept for 15 s | page faults had stalled whole seconds | 40 | 160,000 |
| a sieve before the lock table; the last tag remembered | no gain that we could measure | 40 | 160,000 |

What is left is flat. On a replica: copying and comparing short strings 15%, the procedure about 20%, hashing 8%, and no
other function over 7%. Replicas take three quarters of the total, three times over the same work. With no crossing, or
with one partition, a million trades cost 32 CPU-seconds: a crossing trade costs nearly three times a local one.

## What did not work

- **Huge pages.** We expected fewer TLB misses to pay. CPU was the same (40.0 against 39.9) and p99 was 342 ms against 45.
  This virtual machine gives free memory back to its host, so a fresh 2 MB page is very slow to touch.
- **Thin link-time optimisation** showed no gain through the noise, and rebuilds everything.
- **Checkpoints by size came at the same moment** on all three replicas, which defeats first-answer-wins. Each zone now has
  its own threshold.

## Epochs and lanes

At low rates the cost is per epoch, not per trade: 370 CPU-seconds per million at 2,000 trades/s, 156 at 10,000, 45 at
120,000. An epoch of 5 ms gives a median of 6 to 7 ms under load; 10 ms gives 10 to 12. The default is 5, and a fleet should
use 10. One lane of four-core machines carried 300,000 trades/s, so lanes are counted by the replicas they feed, 20
partitions each, and not by throughput. There are at least two, so that a client can hedge and a restart needs no operator.

From 25 to 320 partitions, CPU per trade and per node stayed flat. Messages per request rose from 14 to 19, because every
sequencer talks to every other. So what sequencers pass on is paced by their number of peers, to 40,000 messages a second.

## Where the design ends

On paper, from the figures above.

**At 10 times Kestrel** (4M trades/s, 2,000 partitions, 100 lanes) two things break. Every sequencer plans every crossing
transaction: 600,000 a second at about 1 µs and 150 bytes is most of a core and 90 MB/s each, and if 95% crossed, the same
ceiling comes at 630,000 trades/s. And 300 sequencers that all talk to each other get one message to each peer every 8 ms.
The cure for both is a tier of planners. Bundles never span connected components, so keys can be hashed among planners, with
one round to merge the components that they share. Parcels would go by a two-level tree.

**At 100 times**, an epoch's record has 1,000 cuts and goes to 3,000 sequencers, from one leader, 100 times a second: 8 GB/s.
It needs Scalog's tree of aggregators. A hot key does not scale with any of this. It stays at one core, about 110,000 claims
a second, and past that the stock must be split among several keys, as [the guide](../docs/modelling.md) says.
