# Contention without a cliff

[Skew](skew.md) supersedes what this says of Zipf loads, and of what each sequencer reads. [Beats](beats.md) supersedes when a beat leaves.

## The problem

A lent key must go home before it can go to another host, and that trip is six hops. If the key is wanted in a different place more often than that, its queue grows
without end while the machines idle. Loopback hides this, because a trip there is shorter than an epoch. On 54 machines, `bfe7069` refused 82% of the buys in a market
whose returning buyers raced for short-lived listings. Renewals helped only while the host stayed the same. Stretching the epochs slowed everyone, and stopped at 20 ms.

## Designs that lost in a model

A model of bundles, loans, renewals and cores compared six designs. The table gives the contended class's p99 wait after its epoch arrives, in ms, with 12 partitions,
epochs of 5 ms and 3 ms of delay. The target allows about 47, and ∞ grows without end.

| | Stretching | Pass | Sticky | Cadence | Fixed | **Hints** |
|---|---|---|---|---|---|---|
| a crowd of 200 | ∞ | ∞ | 12 | 48 | ∞ | 12 |
| a crowd of 1,200 | ∞ | ∞ | 12 | 52 | ∞ | 12 |
| a crowd of 10,000 | 23 | 15 | 12 | 30 | 24 | 12 |
| buys | 25 | 18 | 11 | 30 | 32 | 11 |
| three drops | ∞ | ∞ | 13 | 62 | ∞ | 13 |
| a drop, a crowd and buys | ∞ | ∞ | ∞ | 65 | ∞ | 21 |
| two crowds | ∞ | ∞ | ∞ | ∞ | ∞ | 13 |
| Zipf 0.99 on 200 partitions | ∞ | ∞ | ∞ | 87 | ∞ | ∞ |
| cases met, of 24 | 13 | 14 | 24 | 15 | 9 | 24 |

*Pass* sends a key from host to host, which halves the trip and only moves the cliff. *Sticky* keeps each hot tag at its last host, and ends with every set on one.
*Cadence* releases all contended work once a trip. *Fixed* sends every bundle to one partition. *Hints* lets the gateways name a set's host.

## What was built

Hints, with a cadence for what hints cannot gather. The essay in [`contention/mod.rs`](../crates/sequencer/src/contention/mod.rs) describes it. It differs from the model in four ways.

- **An epoch has two rounds.** In the model, one stray trade joins two crowds' bundles, and so moves a whole crowd to the other host and back. A reader of three drops' stock does
  the same. Here such a transaction is planned in a round of its own, and moves only the keys that it names.
- **Only bridges keep to a cadence, and no timer sets it.** The model held work back at each gateway, and lost a fifth of each release to the next epoch, which costs a second trip.
  Here one lane's leader holds a family's bridges, and appends the next ones when the last have run. It needs no switch, since a lone bridge does not wait.
- **Sets are clustered by their share of bridges,** and not by whether any bridge exists. A plain union-find merges two crowds within a second at 100 strays a second.
- **Batches carry a sample of their local writes.** Without it, the busiest players under Zipf look like one set of 36,000 trades a second, and are really 150,000.

Hints are beside the transactions in the batch, so replicas never see them. Fee wallets have [their own entry](commuting-adds.md).

## What went wrong on the way

These runs had 12 partitions and 6 ms of delay on one machine, unless they say otherwise. Epochs are 5 ms, so each epoch that needs a trip adds about 35 ms to the queue.

**The first version met its targets in the simulator and collapsed in the program.** A new crowd goes without hints for about twelve epochs, which leaves a backlog of 450 ms.
Four older mechanisms then took that backlog for a failure, and each made it longer.

| Mechanism | What it did | Now |
|---|---|---|
| a task queued for 140 ms was *stuck* | The crowd was throttled, went quiet, was forgotten, and began again without hints. 69% of a crowd of 200 was refused. | Tags are reported only if no epoch completes, or the backlog passes a second. |
| results later than 500 ms were presumed lost | The second copy waited for the first one's record, so its loan was not renewed, and every epoch needed a trip again. That never ended. | A renewal can inherit a record. Results are not overdue while earlier ones keep coming. |
| late row sets were asked for | Replicas asked 345 million times in one run. | A sender that is delivering late row sets is asked only for the oldest epoch's. |
| returns waited for the next tick's frames | That lengthens each trip that somebody waits for. | Returns of shared loans, and of the early round, leave at once. |

**Learning from parts before they commit lost** (`c6d1417`). It should have found a crowd four epochs sooner. But each gateway then saw different traffic, and they chose different
hosts. The first second's median for a crowd of 1,200 went from 283 ms to 983, with refusals. Gateways that read the same committed epochs agree without a message.

**Counting only the writes that cross partitions lost.** Under Zipf, a lukewarm player went to the host, traded at home, and went to the host again. The busiest wallet waited for
each such trip, and the median reached 1,054 ms. Once local writes that a hint had moved counted too, it was 61. But that rule then gathered small markets that had no need of it, so
crossings alone decide whether a family is left alone.

**Reconnaissance made buys slower.** Seven buyers in eight find the listing gone, and for the eighth the query is out of date. A procedure whose calls usually declare enough now
runs first. The buys' median went from 106 ms to 69, and their p99 from 193 to 146.

**Every lane planned every transaction of a set,** because a set is one component that names all partitions. On the fleet, the sequencers' threads were the limit: beside buys,
the p99 of ordinary trades went from 35 ms to 54 and 56. A lane now plans only its own part of a set whose hints agree, and on other machines that p99 was 32 to 40 against 26 to 43.

**Clustering took five attempts,** on made-up traffic in `contention/tests.rs`. Borůvka's first steps are guided by single trades, so they mix two crowds now and then. Parting the
tags that are apart at present, and moving strangers by majority, mended that. A drop absorbed a market that its bots also bought in, under three different voting rules, until the
bots' visits were left out of the first stage. Of 20 seeds, one still kept two crowds together for over a second at 100 strays a second, and one gave the drop a little too much of the market.

**A review with real processes** found no wrong answer in 417,000 replayed transactions, and five defects. Deposits into large values passed the memory budget. A dead partition
stopped the requests for row sets between healthy ones. Swaps among many players had lost the help of stretching, and 24 to 36% were refused until they got a cadence. A small
market was gathered needlessly. These four are fixed, and the fifth is the race for four listings, below.

## Results

[The report](earlier-figures.md#contention) has the latest figures and the misses. Before gates, the fleet came close to its limits, and one machine did not: 2 of 40 cases met theirs in all three runs, and 16 had refusals.

We guessed that the collapses came from the window that all requests share, and that [gates](gates.md) would end them. That was half right. With gates, at delays of 0 and 3 ms, two crowds got no ordinary
trade refused, against 16 to 34% before, and three drops got nothing refused. But 11 to 32% of the two crowds' own trades were still refused, and the three loads at once still collapsed
([the runs](figures/contention-with-gates.csv)). On another 32-core machine without delay, one run of two crowds refused nothing, and the three loads at once used all its processors. So the next
thing to measure is the cost of a contended trade on its host and on the sequencers, above all in a backlog.

## The cost of a backlog

We ran the heavy loads on six machines of eight cores, and had each replica log its time for a trade ten times a second. A crowd's trade cost its host 10 µs while the host kept up,
and 20 to 50 µs in a backlog. The profile had the same flat shape in both, which points to cache misses. Four changes followed.

| What was found | Now |
|---|---|
| A host decoded its whole backlog at once, and dropped renewals that had waited for a second, after which every epoch needed a trip. | Row sets stay encoded until their slice is admitted. With long queues, a turn finishes more than it admits. Renewals wait as long as they must. |
| When a new crowd was first found, up to a quarter of it was in fragments with hosts of their own, for up to two seconds. | A fragment joins the large set that it is written with. |
| A renewed loan was still sent, only to be dropped. | It is only kept. Two crowds cause about 40% fewer messages of row sets. |
| The planner copied every key twice. | Its keys point into the log. This was not measured alone. |

Each cell is one run with 2.4M players, and gives the p99 in ms of ordinary trades and of the crowds, or the share of the crowds' trades that was refused.
[The raw figures](figures/contention-backlog.csv) have more runs. The machines add about 0.5 ms to the delay.

| Load | Added delay | Baseline | Before | After |
|---|---|---|---|---|
| `two-crowds` | 0 | 13 to 17 | 31; 42 | 20; 23 |
| | 2.7 | 36 | 52; 65 | 49; 103 |
| | 5.7 | 62 | 82; **11%** | 79; 112 |
| `replaced-crowd` | 2.7 | 36 | 46; **0.2%** | 41; 51 |
| | 5.7 | 62 | 72; **4.4%** | 66; 82 |
| `crowd-1200` | 5.7 | 62 | 70; 85 | 66; 78 |
| `all-at-once` | 0 | 13 to 17 | 37; 46 | 45; 111 |
| | 2.7 | 36 | 97; **12%** | 84; **5%** |
| | 5.7 | 62 | 98; **14%** | 110; 187 |

Refusals are rarer, but **`all-at-once` misses its limits at every delay, and two crowds still slow ordinary trades.** Total CPU time fell by 0 to 12%. Runs vary widely with the machines
that the hosts land on: earlier trials refused 7% of two crowds at 5.7 ms with only the first two changes, and 0.5% of a replaced crowd with all four.

- **Admitting nothing while tasks were ready lost.** The host then looked like a replica in replay, so gateways took it for down and dropped the crowd's hints. 18% of a replaced crowd was refused.
- **Prefetching a task's loans** made no difference that two runs each could show, and was dropped.
- **We guessed that the gates charged wrongly.** In steady state they refused only when the hosts were 75 to 100% busy. They do err around a backlog. Its last tasks report the longest wait just as the
  host runs dry. And while a new crowd's tasks only queue, a unit of work seems to take three times as long.
- **Hosts were chosen without regard to their lanes.** When all three sets of `all-at-once` landed in one lane, its leader's thread was full, and 22% of claims were refused. A set now prefers a lane of its own.
- **A replica now reports no longer a wait than the work that it has left.** A replaced crowd then had 0, 260 and 0 refusals, against 3,364, 3,604 and 0.
- One loan for all of a set's keys on a partition would delete most of the work, but one stray would then stall the whole crowd. It was not built.

## What is left

- **A host's capacity is a constant,** in transactions a second, and throttling hides demand. A drop whose bots also buy listings (`--drop-bots-buy`) is 84,000 a second. At 6 ms it is
  throttled until it seems to fit on one host, and then stays there with half its claims refused. Splitting it was little better, since each beat of bridges stalls the drop for a trip.
- **A load that starts all at once waits up to half a second at 6 ms,** and some of it may be refused while its host catches up.
- **Every sequencer still reads every cross-partition transaction,** and forms the sets on its one thread, in 1 to 9 ms. With 100,000 such transactions a second, that is what delays ordinary trades.
- **10,000 buys a second on four listings that change 500 times a second** are about half refused, as before. The cause was not found. A run is probably always stale by the time it is repeated.
- **Ten swaps a second of 200 legs among 500 players** take about 500 ms at 3 ms of delay, and took 105. Each waits for a cadence, and admission then makes its sender rest in proportion.
- A host that dies keeps the keys that it has borrowed, and so stops its set until it is back.
- Loans of a prefix, and loans for a deposit into a set, are never renewed. Such transactions keep to a cadence, and wait about twice as long.
