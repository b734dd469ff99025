# Skew over all players

This changes the treatment of skewed loads in [contention](contention.md). [Beats](beats.md) supersedes its figures for the cadence, and which repeats are marked.

## The problem

On 200 partitions, 400,000 trades a second at Zipf 0.99 had 55 to 61% refused, while the replicas used less CPU than under even traffic.
On one machine, all busy players were gathered into one set, so one partition ran 80% of the trades where its hottest key needed 10%.

A model shows what went wrong on the fleet. It is `sequencer/src/assemble/fleet.rs`: the real summaries, sets, routes and plans, with modelled lock queues and processors of unlimited speed.
A busy key that waits for a loan holds up its lukewarm partners. One of those crosses to a third player, who then trades with a busy key, and that key now waits one loan longer.
Once such chains add more than a second each second, the backlog has no end. They are rare while a loan takes 8 ms, and constant at 20.

## What was built

The table gives the modelled p99 wait for locks and cadence in ms, in the third second of a load that starts at full rate, with loans of 8 and 20 ms.
The gateways take a round trip for 2 ms throughout, which is the worst case. Each row adds to the one before. Four markets are what four benchmarks make.

| | One market | Four markets | Four markets, 95% crossing |
|---|---|---|---|
| Mostly local tags stay home, and their crossings keep one cadence | 39; 1,075 | 38; 170 | 658; 5,800 |
| A skewed family is never split | 39; 1,150 | 38; 175 | 33; 2,905 |
| Lukewarm partners keep their seats | 46; 1,150 | 38; 175 | 19; 470 |
| While beats are late, all crossings keep the cadence | 38; 85 | 38; 105 | 19; 470 |

Even traffic at 95% crossing waits for one loan.

- **The beat's host** is the least loaded home of the family. Only trades of tags that are in most beats get its hint, so the others leave home only if they join the bundle.
  With one market the busiest partition runs 38,000 a second, against 50,000 when all were hinted and the hottest key's 28,000. With four it runs 19,000, against 23,500.
- **A backlog that moves** is blamed only on tags with over an eighth of the longest queue. Before, a replica listed up to 256 tags that had one waiter.
- **Pacing all crossings always** would be simpler than doing so while beats are late. But one skewed market would then slow every other caller's crossings.

## Local trades behind a beat

All that did nothing for two partitions on eight cores. On an idle machine, 150,000 trades a second had none refused when even, and 19% at Zipf 0.99. A million cost 43 and 62 CPU-seconds.
A slice's local trades come after its beat, so most of them joined the lock queues. A turn admitted 128 and ran 64, so those queues outlasted the trip.

A replica now holds the rest of a slice once a quarter of a group has queued (`executor/src/running/pileup.rs`). These runs had 12,500 trades a second and epochs of 100 ms,
which gives slices as large as those of 250,000 a second. The machine was busy, and a few trades were refused in most skewed runs, with the change or without.

| | Tasks queued, in thousands | The replicas' CPU-seconds |
|---|---|---|
| even traffic | 133, 135, 133 | 2.8, 3.2, 2.7 |
| Zipf 0.99, before | 350, 352, 361 | 3.5, 4.6, 4.4 |
| held only while other tasks can run | 323 | 3.7 |
| **also held while the replica is idle, until the next slice** | 205, 213, 199 | 3.3, 4.1, 3.1 |
| the same, with all crossings paced | 194, 204 | 4.1, 3.6 |

Skewed traffic still costs the replicas 12 to 26% more than even traffic, and its p99 is 1.4 to 2.5 times as long: a crossing waits for the beat before its own.

## Summaries

Every sequencer decoded every crossing trade twice, for relevance and for heat, and twice more in an outage. The lane's leader now writes 16 bytes beside each trade.
It also looks for repeats among the keys in its own lane's log, and marks them there. These are the ns for a trade that does not concern the lane, in the model at 95% crossing.

| | Before | Summaries with key hashes, 62 bytes | Summaries with marks |
|---|---|---|---|
| relevance | 360 | 35 | 35 to 90 |
| heat, even traffic | 750 | 370 | 110 to 210 |
| heat, Zipf 0.99 | | | 370 |

The first two columns are from an earlier trial, and the last from a busy machine. Announcing hot tags in later batches was rejected: a new crowd would be found a whole ordering delay later.
A mark is in the very transaction that repeats. Its price is that a key's writes through different lanes do not count as repeats.

## Wrong guesses, and what is left

- We expected mostly crossing traffic to be short only of cores. It was unstable too: the market was split over several hosts, and players too quiet to be seen joined those bundles in nearly every epoch.
- **One market at Zipf 0.99 and 95% crossing is unsolved.** Its host would run 337,000 of the 400,000 trades, where the hottest key has 45,000. With four markets a host runs 88,000, against 37,000.
  Most such trades are linked through shared keys within one trip, and a key has one host in a round. More hosts need more trips for each beat.
- Raising a host's capacity from 70,000 to 100,000 a second failed two tests of clustering, and was reverted.
- A skewed load that starts at full rate with loans of 20 ms waits 0.6 s in its first second, and 0.35 s in its next.
