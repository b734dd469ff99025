# Overlapping beats, and what else slowed skewed and contended loads

This changes the cadence of [contention](contention.md), and the marks of [skew](skew.md). [Busy inventories](busy-inventories.md) supersede its account of what skew costs, and its trial of fetching pages ahead.

## The problem

- On 200 partitions, Zipf 0.99 had a p99 of 109 ms against 45 for even traffic. The slowest trades spent over half of that waiting for their beat.
- With 95% of even traffic crossing, looking for hot tags took about 15% of every sequencer's core thread, although no tag was hot.
- On eight cores, skewed traffic at 250,000 trades a second stayed in a backlog that even traffic got out of.
- `make contention` missed most of its limits.

## How it was measured

A shortened `make contention` on `a6335d4b` met its limits in 6 of the 32 cases that it reached. But that machine's host was busy, and the generator itself was up to 115 ms late.
All other figures here are single runs of 4 to 12 s with 500,000 or 600,000 players, with the cluster's folder in memory and under `chrt -r 1`, on a machine that was compiling.
That leaves out the disk and most waits for a core, so it shows the protocol's own delays. It does not show what a user would measure. Builds after `a6335d4b` had a stale compiler profile.

Measured so, `a6335d4b` refused nothing in `all-at-once`, `two-crowds` and `replaced-crowd`. Their refusals come when the machine runs short: `all-at-once` keeps 25 to 28 cores busy.

## What was built

| Cause | Change | Its own gain |
|---|---|---|
| A beat waited until the last had been ordered, run and reported. | Two may be on their way. They are spaced by 1.5 times the least that one of the last four took to run. | Zipf at 180,000 a second: p99 from 22 to 17.5 ms. |
| A stray between two crowds waited for another with which it shared nothing. | A few bridges with no common tag do not wait. | Strays at 3 ms of delay: from 88 to 70 ms. |
| A key that repeated once within a second was tracked and decoded by every sequencer. | A repeat is marked if it comes within eight trips, or is the second. A tag's name is found only once it may be hot. | At 95% crossing, from 160 to 300 ns a trade to 105 to 130, in the model. |
| In a skewed backlog, hundreds of keys had 32 waiters, and each got its own lines at the gates. | A key also needs a 24th of all waiters. | Commits at 250,000 offered: from 187,000 to 215,000 a second. |
| A fee wallet got a seat in a skewed market's tail, so every trade with a fee was paced. | A collector keeps no seat. | Fee trades in `busy-wallets`: from 80 to 48 ms. |
| A crowd of 10,000 at 1.5 ms was dissolved and found again every two seconds. Seats make quieter tags hot, which lowered its mean pressure. | A gathered load is left alone only at two thirds of that pressure. | Ordinary trades on their worst partition: from 33.5 to 25.7 ms, with the next row. |
| Clustering that crowd stopped every sequencer for 3 to 5 ms. | Seven times in eight, many hot tags are regrouped from their present sets. | 1 to 3 ms. Alone it gained nothing, since the flapping always counted as news. |
| A beat's lock queues were scattered over their slab. | The slab is cleared when it is empty. | About 2% of a replica, by its profile. |
| Busy players have large inventories, and a search checked a dozen keys. | Only the rows at which it ends are checked. | About 2%, likewise. |
| A gateway looked up the tags of every local trade. | A filter of 512 bytes has the tags that are seated away from home. | Not measured alone. The look-ups were 3% of the leader's thread. |

The model of the fleet now uses the real cadence. These are its p99 waits for locks and beats, in ms.

| Markets, and the time for a loan | 4, 3 ms | 4, 8 ms | 4, 20 ms | 1, 8 ms | 1, 20 ms |
|---|---|---|---|---|---|
| one beat at a time | 23 | 38 | 110 | 38 | 75 |
| two, spaced by their time to run | 13 | 37 | 140 | 42 | 145 |
| three, likewise | 7 | 42 | 610 | 40 | 120 |
| two, spaced by 1.5 times that | 13 | 29 | 125 | 41 | 165 |
| **the same, with late beats judged over two gaps** | 13 | 31 | 120 | 39 | 50 |

## What lost

- **Fetching the pages of large tags ahead of their tasks** (`0a00e466`). Siblings without it used 6% less CPU in the same run: the second search costs more than the cache misses.
- **Admitting 16 of a slice's local trades first,** to find a pileup sooner. It queued 25,000 fewer tasks a second over six replicas, and saved no time that we could see.
- We guessed that the time for regrouping caused the crowd of 10,000's bad seconds. The flapping did.

## What is left

- **Skewed traffic still costs 19% more CPU than even traffic:** 33.2 against 27.8 CPU-seconds a million at 200,000 a second, with a p99 of 15.5 against 13.5 ms. At 250,000 nothing was refused, but the p99 was 85 ms.
  The replicas' extra time is searching large inventories, and the explicit locks of a beat. Running a bundle as one task would remove the second.
- **`all-and-bots-buy` cannot meet its limit for buys while there is delay.** A bot's buy is a bridge, and one whose listing has changed runs twice, so it waits for two beats.
- `all-at-once`, `two-crowds`, `busy-wallets` and `any-lane` miss the limit for ordinary trades at 3 ms of delay, by 1 to 8 ms.
- A set of over 3,000 tags that ought to split may now stay whole for 16 s.
- None of this has run on the fleet.
