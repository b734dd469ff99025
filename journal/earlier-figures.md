# Earlier figures

The report on performance as it stood at `a6335d4b`, with the figures of many commits. [The present one](../docs/performance.md) has those of one.

Everything is [counted](../docs/benchmark.md) from the intended send time, with three replicas, fsync, checkpoints, hashes and
request ids on, and every run here passed its final check. A refusal is infinitely slow. **Bold is a missed target.**
[figures/](figures) has the runs, the worse ones too, each with its commit, machine and command; `figures/plot` draws the plots.

| Machine | |
|---|---|
| *quiet* | a 32-core virtual machine (AMD EPYC) that ran nothing else. Three runs of each |
| *one* | a 32-core virtual machine (Intel Xeon), with all nodes on one disk. Single runs |
| *separate* | virtual machines with a round trip of 2 to 3 ms, through tunnels that use their own cores. Single runs, and the machines' speed varied by up to a factor of two |

## Checkout

These figures are of `95535143`, on the quiet machine. **The other sections were measured on earlier commits.** `make speed` runs [the loads](../tests/speed/run.py), each for 30 s on a new cluster.
The load on one key had a warm-up of 5 s here. The last four rows had 10 s, and are of `f7092a06`. A cell lists all its runs, and waits are p99s. Nothing failed where no share is given.

| Load | Measured | `a27f4ec4`, in turn | Target |
|---|---|---|---|
| 8 cores, 1M players, 15% crossing, 250,000 trades/s | **4.3% failed, 51 ms, 74 ms** | 58, 42, 52% failed | 25 ms |
| its CPU-seconds a million | **31, 28, 28** | 75, 55, 64 | 25 |
| the same at 180,000/s | **27, 30,** 24 ms, for 34, 33, 32 CPU-seconds | | |
| at Zipf 0.99, 120,000/s; 250,000/s | 19 ms; **27% failed** | | 25 ms at 250,000/s |
| claims on one key, with buyers on 12 partitions, 120,000/s; 200,000/s | **168 ms with 0.6% failed; 36% failed** | | 25 ms at 200,000/s |
| 12 partitions, 4 lanes, 24,000 trades/s | 10, 11, 11 ms | | 15 ms |
| its CPU-seconds a million | **219, 228, 223** | | 175 |
| beside a drop of 60,000/s with bots: trades | **17, 15.4, 18 ms** | | 15 ms |
| its claims | **20.3,** 18, **22 ms** | | 20 ms |

These loads have only single short trials, with two of the three replicas' folders in memory:

| Load | Measured | Target |
|---|---|---|
| [10 GB on one core, 2,000 trades/s](own-tables.md), with items of 6 KB; of 250 B | 36; 32% busy | 60% |
| there, an empty replica serves after | 64; 85 s | 120 s |
| and one that is 30 minutes behind | **over 200; 127 s** | 120 s |

Not measured: 400,000 trades/s for 12 minutes, and the drop at 10 GB.

## The message path

This section is from commit `814ad39` and those just before it, which replaced the [message path](message-path.md). *Contention* and *Sharing between tokens* are later. **The other sections below are earlier.**

On the quiet machine, with 12 partitions, 4 lanes, 24,000 trades/s and a delay on every link between nodes ([runs](figures/message-path-one-machine.txt)):

| `--delay-ms` | Limit: 10 + 9 × delay | p99 in three runs | `c5c4c04` |
|---|---|---|---|
| 0 | 10 | **10.1**, **10.4**, 9.8 | |
| 1.5 | 23.5 | 23.3, 23.5, 23.1 | |
| 3 | 37 | 36.4, **37.4**, 36.5 | 48.6, 47.0, 47.1 |
| 6 | 64 | 64.0, 63.9, 63.6 | |

A sequencer that is stopped half of the time adds at most 1 ms to p99, once it has handed over what it leads.

On separate machines, with 200 partitions, 10 lanes, 1M players, a tick of 10 ms and 400,000 trades/s, alternating with `c5c4c04` ([runs](figures/message-path-fleet.csv)).
A bare chain of nine hops and two fsyncs had a p99 of 15 to 19 ms.

| | `c5c4c04` | The new path | Target |
|---|---|---|---|
| p99 in ms, with replicas beside their sequencers | 41 to 44 | **30 to 33** | 0.55 times |
| the same, with six of the 30 machines made slow | 60 to 64 | 33 to 39 | |
| the same, with a drop of 60,000/s: trades; claims | 47; 60 | 39; 49 | |
| p99 in ms, with replicas apart | 46 to 73 | **35 to 36** | 0.7 times; it is 0.71 |
| frames in 10 ms from the busiest sequencer | 155 to 165 | 109 to 117 | 120 |
| trades committed a second, of 1.5M offered | 1.41M | **1.46M** | 1.5 times |

## Against other databases

Three replicas on 8 cores of the quiet machine and 1M players; medians of three runs. `make compare` gave the first two rows, on `6c633be`.
The other two are from an earlier sitting with all four, in which Lockstep made 160,090 and PostgreSQL 14,405.

| Commits a second | Uniform | Zipf 0.99 | One key | CPU-s per million, uniform |
|---|---|---|---|---|
| Lockstep, 15% cross-partition | 160,029 | 160,128 | 118,499 | 37 |
| PostgreSQL, serializable | 13,864 | 4,588 | 935 | 419 |
| etcd | 6,606 | 2,669 | 563 | 953 |
| Redis (one shard, and a failover can lose writes) | 66,061 | 60,355 | 78,842 | 37 |

Those are rates. The goal was 160,000 a second *within 25 ms* and under 33 CPU-seconds per million, and that is **missed**:
25 ms holds up to about 120,000. Three runs each of `6c633be`, alternating with the first version, `05f85b6`:

| Offered | First version: failed | Its p99, ms | `6c633be`: failed | p99, ms | CPU-s per million, in that order |
|---|---|---|---|---|---|
| 120,000/s | 0, 0, 0.2% | 237, 311, 411 | 0 | 16, 22, 17 | 56 to 61; 37 to 41 |
| 160,000/s | 0.8, 10, 13% | 547, never, never | 0 | **30, 30, 44** | 47 to 54; **39 to 41** |
| 160,000/s, Zipf 0.99 | 46, 56, 61% | never | 0 | **68, 82, 42** | 87 to 122; **38 to 43** |
| 120,000/s on one key, one partition | 12, 25, 1.8% | never | 0 | 19, 32, 61 | 45 to 53; 38 to 40 |

**That was the best of three sittings** on nearly the same program. In the other two (`efb1c76`, `14af20e`) the first version did worse too. There, 160,000 a second had a p99 of
33 to 373 ms, and one run of six refused 1.1%. Zipf 0.99 refused up to 18%, in four runs of six, and one key up to 0.7%, in two. 120,000 a second stayed within 22 ms in all nine runs.

At 160,000 the cores are about 80% busy, so a checkpoint delays trades. Under Zipf that is at the edge: a backlog makes each trade
dearer, and a run that once falls behind may stay there. [The journal](speed.md) has the profiles. The plot is of an earlier, dearer build, `6ae4376`.

![Latency and cost against load](figures/latency-against-load.png)

At 100 trades a second the median is 2.3 to 3.0 ms. Nine idle nodes used 3 to 6% of a core together, on `119479f`.

## Hot keys

16 partitions, 2 lanes and 32,000 trades/s, 15% cross-partition. p99 in ms. [The journal](hot-keys.md) says why. On one machine, the drop, the bots,
*both* and the fee wallet are from `6c633be`, and the rest from `2c6cf32` (the second flood from `d5015f6`). On separate machines, all are from `f91bebb`.

| | Limit | One machine | Limit | Separate machines |
|---|---|---|---|---|
| a drop of 60,000/s: claims | 50 | 17 | 75 | 55 |
| other trades; their worst partition | 25 | 15; 15 | 50 | 46; 49 |
| with 30% from 100 bots: claims | 50 | 19 | 75 | 55 |
| other trades; their worst partition | 25 | 16; 17 | 50 | 44; 48 |
| 550,000 claims/s, of which about 100,000 commit: other trades, none refused | | 52, 41 | | |
| Zipf 0.99 | 50 | 11 | 75 | 32 |
| 95% cross-partition | 50 | 13 | 75 | 41 |
| both | 50 | 12 | 75 | 50 |
| a fee wallet in 60,000 trades/s | 50 | 17 | 75 | **101** |
| 5,000 buys/s racing for four listings; none ends `stale` | 100 | 20 | | |

On separate machines the hot partition has about one core, and 60,000 a second is close to all that it can do.

## Contention

Contended keys [stay on one host](contention.md). That removed the cliff for a single moderate load, and **did not remove it for heavier ones.**

**On one machine** (`make contention`, `2cbddd9`), each load was added to 24,000 ordinary trades/s on 12 partitions. A cell gives the p99 in ms of the ordinary trades in each run,
and then that of the slowest added class. The [limits](../tests/contention/README.md#the-limits) follow the baseline. There were [three runs without delay, and two with](figures/contention-one-machine-gates.csv), of 5 s each.

| Load | No delay | 1.5 ms | 3 ms | 6 ms |
|---|---|---|---|---|
| `baseline` | 10, 12, 14 | 24, 25 | 36, 36 | 64, 63 |
| `crowd-200` | **13, 10, 19; 16, 12, 24** | **31, 32; 42, 41** | 40, 40; 49, 52 | 66, 66; 78, 80 |
| `crowd-1200` | **23, 15, 20; 28, 20, 30** | **31, 33; 41, 43** | **46, 43; 57, 54** | **67, 75; 78, 111** |
| `crowd-10000` | 12, 12, 14; 13, 13, 15 | **38, 35; 48, 43** | **40, 45; 50, 60** | **66, 76; 84, 95** |
| `buys` | **24, 51, 57; 36, 55, 66** | 27, 25; 56, 52 | 38, 39; 82, 84 | 66, 65; 145, 143 |
| `drop` | **28, 18, 18; 39, 25, 24** | **30, 27; 46, 39** | **40, 46; 57, 66** | 67, 70; 102, 102 |
| `three-drops` | **16, 15, 19; 21, 20, 25** | **31, 27; 42, 33** | **40, 43; 99, 55** | **481, 71; ∞, 208, refusals in 1** |
| `fee` | 12, 13, 12; 13, 15, 14 | 26, 27; 34, 36 | **40, 46; 57, 66** | **67, 71; 97, 110** |
| `all-at-once` | **up to 23% refused** | **154, 93; ∞, ∞, refusals in 2** | **146, 201; ∞, ∞, refusals in 2** | **193, 227; ∞, ∞, refusals in 2** |
| `two-crowds` | **26, 51, 72; 37, ∞, ∞, refusals in 2** | **48, 50; 125, 101, refusals in 1** | **78, 65; ∞, 307, refusals in 2** | **111, 114; ∞, ∞, refusals in 2** |
| `replaced-crowd` | **13, 19, 38; 17, 26, 75** | **29, 27; 58, 52** | **46, 45; 146, 142** | **75, 77; ∞, ∞, refusals in 2** |

Only 9 of the 40 cases met every limit in all their runs, and 30 had no refusal. [Before gates](figures/contention-one-machine.csv), in runs of 10 s, those counts were 2 and 24, and a load that collapsed took up to 43% of the
ordinary trades with it. With gates, at most 11 of them fail in a run. Each run had 4 s of warm-up, and the returning buyers were not the drop's bots.

**On separate machines** (`7c1edae`), 30 of eight cores ran 200 partitions and 10 lanes, with 4M players and 400,000 ordinary trades/s. These are the p99s of three runs of 10 s each.
The limits are 1.25 times the baseline of the same round for ordinary trades, 2.5 times for an added class, and 2 times for Zipf.

| Load | Ordinary trades | The added class | On `f631419`, before (one run) |
|---|---|---|---|
| none | 31, 26, 43 | | 29 |
| a drop of 60,000/s | **41**, 30, 36 | 49, 40, 43 | 39; 48 |
| a crowd of 1,200 | 33, **33**, 39 | 38, 38, 46 | 44; 80 |
| buys | 32, **36**, 40 | 51, 52, 61 | 41; 72 |
| Zipf 0.99 | 55, **64** with one refusal, 57 | | 101 |
| the drop, the crowd and the buys (one run) | 167 | 175 to 188 | |

Measured from outside, the median machine used 31% of its CPU, and the busiest 45%. With the drop's three replicas on one-core machines, 60,000 claims/s took 38 to 40 ms. At 85,000/s,
14% were refused, and at 120,000/s the benchmark gave no report within 100 s.

**With gates, the fleet did worse,** on two further sets of machines. No earlier commit ran beside it, so the machines may account for some of that. These are the p99s of ordinary trades.

| Load | `2cbddd9`, three runs | `9b11327` |
|---|---|---|
| none | 36, 37, 32 | 51 |
| the drop | 36, 41, **46** | 61, **448 claims refused** |
| the crowd | 44, **48, 46** | 49 |
| buys | 41, **50, 47** | 42 |
| Zipf 0.99 | **259, 82, 103** | **186 with 0.1% refused,** 95, **106** |
| all three (one run) | 797 | 410, **24% of claims refused** |
| 1,400,000 trades/s (one run), which `f631419` carried | **47% failed** | **58% failed** |

On `2cbddd9` the slowest requests waited mostly to be taken in by their sequencer, which no gate measures. Measured from outside, the median machine used 27 to 42% of its CPU at 400,000 trades/s.

## Sharing between tokens

These are single runs of [gates](gates.md) on one machine, at `9b11327`.

**Honest loads** beside checkout (`make mixes`, on 16 cores; [the runs](figures/mixes-gates.txt)). Checkout was never refused, with no delay or with 3 ms. The table has medians in ms, without delay.

| Load | With gates | `bfe7069` |
|---|---|---|
| 200 swaps/s of 250 legs, beside 16,000 trades/s | 8.9 | 10.0 |
| 500 trades/s of 64 KiB items | 5.3 | 6.4 |
| a bulk load, beside a second token | 10.7 | 11.8 |
| reads of profiles | 9.0 | 11.4 |
| reconnaissance of 60 keys, and of 300 | 35, 337 | 25, 255 |
| a drop of 60,000/s | 7.7 | 9.6 |
| reads of profiles, with two of a partition's replicas down | **48% refused** | 12.0 |

No request of the first five loads had to be admitted twice after the first second. In the last, the lender probably reaches its bound on the rows that it keeps, which `bfe7069` does not have.

**Hostile tokens** (`make hostile SECONDS=128`; [the run](figures/hostile-tenants-gates.txt)). No trade failed. Checkout's p99 was 59 ms over the run and 80 ms under all attacks at once, against a limit of 100.
Before gates it was 38 ms, because attackers were then refused even where there was room. With 3 ms of delay, those figures were 93 and **119 ms**. `make hostile-wide` gave 12 ms.
The run has since gained attacks. On `dd03634` ([the runs](figures/hostile-tenants-after-fixes.txt)), no trade failed, and the p99 was 54 ms overall and 80 ms beside the worst attack.
With 3 ms of delay those were **119** and **156 ms**, which is [a known issue](bugs/v15-attacks-together.md#still-open). `make hostile-wide` gave 9 ms.

## Stragglers

In mid-drop, each for 2 s: the hot partition's replica, a lane's leader, a follower, the epoch leader. The plot and the cuts are from `2c6cf32`, and the other
rows for one machine from `6c633be`. On separate machines, the pauses and kills are from `77cf35d`, and the last row from `f91bebb`.

![p99 in each second through the faults](figures/faults-by-second.png)

| | Worst second's p99 | Worst partition in any second | Slowest | Failed |
|---|---|---|---|---|
| *one machine; limits* | 100 | 100 | 500 | 0 |
| paused | 60 | 61 | 81 | 0 |
| killed and restarted | 71 | 74 | 93 | 0 |
| cut off one way | 96 | 98 | 123 | 0 |
| slow disk | 46 | 47 | 62 | 0 |
| *separate machines; limits* | 125 | 125 | 525 | 0 |
| paused, and killed: trades; claims | **150; 199** | **164; 213** | 201; 245 | 0 |
| slow disks, and cut off: trades | **180** | **197** | 206 | no trade, but **1.1% of claims** |

On separate machines the hot replicas have little slack with which to work off a stall. The last row is from before
[the change to throttled queues](hot-keys.md#what-a-queue-of-throttled-requests-is-for) that ended refusals in the row above.

A longer absence once cost much more when it ended. Two sequencers that wake together after 22 s raised a second's p99 to 71 ms on `6c633be`, and nothing failed;
[it was 145 ms](stragglers.md#coming-back), with 669 claims refused. When nodes restart in a flood, [some trades are still refused](final-check.md).

| One machine, even load, on `2c6cf32` | Result |
|---|---|
| a whole partition paused for 2 s (`6c633be`) | other trades: p99 11 ms, worst second 20, and 1 of 296,000 refused |
| the same under skew | 21% of other trades held up at Zipf 0.9, and 47% at 0.99. [Without throttling](stragglers.md#throttling), 55% and 86% |
| a whole partition down for 5 minutes | other trades: p99 12 ms, and 165 of 9.5M refused. Its own are refused with `partition_unavailable`, and were normal within 2 s of its restart. The logs stayed under 900 MB together; memory grew from 8.0 to 11.7 GB, as idempotency records and the cache do in any first ten minutes |
| one lane of three without its majority (the last two runs on `545b221`) | nothing failed in three runs. Worst second 63, 12 and 12 ms while it lasted; **131**, 24 and 28 as the sequencers came back |
| one copy of everything killed: a zone; a random one of each | worst second 51; 63 ms, nothing failed |
| seconds with a checkpoint against the others, one partition | mean p99 9.3 against 9.5 ms; in an earlier run 11.1 against 9.9 |

## Overload

These figures are from `2c6cf32`, before [gates](#sharing-between-tokens), and have not been measured again. The load is a burst of five times capacity for 2 s, on 16 partitions and 2 lanes. To offer that much, the servers get few cores.
[The journal](overload.md) has the design.

| | Capacity | Commits in the burst's two seconds | Refused after: median, p99 | Normal again |
|---|---|---|---|---|
| replicas on 4 cores | 149,000/s | 165,000, 162,000 | 0.9 ms, 537 ms | in the second second after it |
| replicas and sequencers on the same 4 | 98,000/s | **64,000, 68,000** | 53 ms, **1.3 s** | the same |

Where they share cores, reading and refusing the burst takes them from the replicas. Since then the window has been made to
[adapt](overload.md#how-long-is-a-requests-way), and there refusals' p99 is **about 2 s**.

## A partition of 10 GB

On separate machines, each replica with one core and 4 GiB, and cold players. The [recoveries](figures/recovery-10-gb.csv) are from `f91bebb`, and the other figures from about then.

| | Target | Measured |
|---|---|---|
| p99 at 2,000 trades/s | 25 ms | 25.0 ms on one set of machines, **44** on a noisier one |
| where it tops out | | about 85,000 trades/s. At 30,000, p99 was 49 ms |
| a replica 3.6M trades behind serves again; an empty one | 2; 5 min | 57 s; 173 s |
| p99 [meanwhile](recovery.md#fetching-state) | 25 ms | **42 ms**, on the noisier machines |

## Memory and disk over 24 minutes

`545b221` with 2 partitions, 2 lanes and 20,000 trades/s, with ids remembered for ten minutes. One replica and one sequencer are dead from
the first minute until 20 s before the end. [soak.csv](figures/soak.csv) has the command, and every node and minute.

| Each live node's peak, MB | Minute 2 | Minute 12 | Minute 16 | Minute 19 | Minute 23 |
|---|---|---|---|---|---|
| a sequencer's memory | 117 to 196 | 115 to 186 | 116 to 186 | 116 to 184 | 115 to 184 |
| its folder | 67 to 75 | 75 | 75 | 75 | 75 |
| a replica's memory | 288 to 317 | 663 to 692 | 663 to 699 | 663 to 703 | 674 to 710 |
| its folder, which swings with compaction | 110 to 210 | 323 to 602 | 324 to 652 | 394 to 576 | 341 to 727 |
| its records, as it counts them | 65 | 348 | 348 | 348 | 348 |

Everything levels off, except that a replica's memory still creeps up by 1 to 2 MB a minute, and we have not shown that this ends.
No trade failed. The dead replica served again after 8 s, and the sequencer after 1 s.

## Scale

**On one machine** (`034f05d`), at 100 trades/s a partition and up to 1,008 processes, CPU per trade and per node did not grow.

![CPU and messages against size](figures/scaling-one-machine.png)

**Kestrel's peak on one machine is missed.** Offered 400,000 trades/s for 13 minutes, `6c633be` [committed](figures/peak.csv) 387,000 a second,
with a median of 16 ms and a p99 of 29 to 76 ms in each minute's median second, and **refused 3.3%**, nearly all in three of the minutes. The nodes' memory rose by 4 GiB a minute for ten minutes,
and then stayed at 62 GiB.

**At three sizes and more, on separate machines** (`4fd70cc`), capacity for each one-core replica falls by 19% from 12 machines to 96, and by 20% from 24. The limit is 20%, so there is no slack,
and the small clusters may have had more to give. Measured from outside, the median machine was 70% busy, and the busiest 85%. [The journal](fleet.md#three-sizes) has the method.

![Capacity against size](figures/scaling-separate-machines.png)

**The fleet** has 200 partitions, 10 lanes and 40M players, without the filler that would make them 2 TB. **We could not get 600 one-core machines,** so its
630 processes ran on 24 with eight cores and 30 with four. Measured from outside, the median machine was 61% busy, and the busiest 78 to 84%.

| [Runs](figures/fleet-second-visit.csv) on `6efc827` | Median | p99 (limit 50) | Failed |
|---|---|---|---|
| 400,000 trades/s, twice | 34, 31 ms | **85, 63** | under 1% |
| with a drop of 60,000/s: trades; claims | 36; 48 | **72; 84** | under 1% |
| the same, through eight faults: trades | 43 | **90**, worst second 116; **156** for claims | none until a whole partition was paused |
| 800,000 trades/s | 54 | **105** | under 1% |
| 1.4M trades/s | 89 | **186** | 0 |
| 2M offered | | never | **1.72M committed** |

All 600 hashes agreed after the faults. The wait is the way through 30 sequencers on this network: p99 is 41 ms at a twentieth of the load. At 2M, admission refused the
excess, and nothing else broke. Waits at 1.4M were already near the 200 ms that its window allows for at most, which is the likely limit. [The journal](fleet.md) says what we would build next. The plot is of [an earlier visit](figures/fleet.csv)
with the same faults, which topped out at 1.12M. **A later commit did [much worse](#contention) at 1.4M,** on other machines.

![The fleet's p99 in each second](figures/fleet-by-second.png)

The last fault paused a whole partition, and claims waited up to its 2 s, or were refused.

## Checkout at a35ddc24

`make speed` runs [these loads](../tests/speed/run.py), each for 30 s on a new cluster. The machine was a 32-core virtual machine (AMD EPYC, Zen 3) with one disk. The loads on 12 partitions had a shortened warm-up of 5 or 10 s.
In the runs marked †, other tenants took much of that machine: from one core to about half of them.

| Load | Measured | Target |
|---|---|---|
| 8 cores, 1M players, 15% crossing, 250,000 trades/s | **50, 53, 51 ms** | 25 ms |
| its CPU-seconds a million | **26.5, 26.0, 25.9** | 25 |
| the same at 200,000/s, on another such machine | **42, 52, 55 ms** | |
| 250,000/s at Zipf 0.99 | **8%, 11%, 38%† failed** | 25 ms |
| 200,000 claims/s on one key, with buyers on 12 partitions | **66 ms, 100 ms, 39%† failed** | 25 ms |
| 12 partitions, 4 lanes, 24,000 trades/s | 11, 10, **66†** ms | 15 ms |
| its CPU-seconds a million | **201, 188, 330†** | 175 |
| beside a drop of 60,000/s with bots: trades | **20, 17, 182† ms** | 15 ms |
| its claims | **23, 20.1, 253† ms** | 20 ms |

These had one run each, on that other machine. The failures had a warm-up of 8 s.

| Load | Measured | Target |
|---|---|---|
| beside the drop, the epoch leader is paused for 2 s, and later killed and restarted: the worst second | **47 ms** | 40 ms |
| the same for the drop's lane leader; another; a follower; the drop's replica; another | 23; 37; 21; 19; 32 ms | 40 ms |
| growing from 2 partitions to 16 and shrinking to 4, beside a drop: the worst second | **241† ms** | 50 ms |
| with the backup and a feed at 120,000/s: CPU; p99 | **1.5†; 6† times as much, and 0.4% failed** | 1.3; 1.2 times |
| there, the feed's lag at p99; the backup's | **4.4† s;** 1.3† s | 0.1; 5 s |

## Thirty machines, on `a35ddc24`

200 partitions and 10 lanes ran on 30 virtual machines of 8 cores, with epochs of 10 ms and a round trip of 2 ms. Their traffic goes through tunnels that use their own cores, and their speeds differ by up to a factor of two.
Four generators ran `lockstep bench --share I/4 --players 4000000 --warmup 8 --seconds 15`, and five above 400,000/s. The *floor*, a bare chain of nine hops and two fsyncs, had a p99 of 32, 28 and 25 ms.
The last release, `a27f4ec4`, ran afterwards on the same machines.

| Load | Measured | The last release | Target |
|---|---|---|---|
| 400,000 trades/s | **53,** 44, **52 ms** | 76, 51 ms | 1.5 times the floor |
| with the drop and bots: trades | 58, 49, 55 ms | 60 ms | 1.25 times the first row |
| its claims | 70, 61, 67 ms | 80 ms | 2 times |
| at Zipf 0.99 | 79, **115,** 95 ms | 59% failed | 2 times |
| with 95% crossing | 77, 67, **143 ms** | 224 ms | 2 times |
| 1M; 1.5M; 2M trades/s, one run each | 97 ms; **4.8%; 21% failed** | | 2M/s within 100 ms |
| a machine paused for 2 s, cut off or powered off: the worst second of one run with four faults | 67 ms | | 2.5 times |
| after a power cut of all, waits are normal this long after the restart. Trades fail for the first 6 s | 8, 9, 10 s | | 15 s |

Capacity is limited by the one thread of each lane's leader. [The journal](thirty-machines.md) has more.

## Thirty machines on `307a79af`

This is `307a79af`, a preview, in turn with `fcd08019`, both without a compiler profile, by [`tools/fleet`](../tools/fleet). 200 partitions and 10 lanes ran on 30 virtual machines of 8 cores, with a round trip of 2 ms, and 4M players with four small items.
Each machine's replicas shared a process, which `fcd08019` cannot do. Runs took 12 to 20 s. Other tenants took 0.8 to 1.5 cores of the mean machine, and up to 4.9. The *floor*, a bare chain of nine hops and two fsyncs, was timed before each new cluster's first run.

| Load | Measured | `fcd08019` | Target |
|---|---|---|---|
| the floor | 22, 36, 41 ms | 20, 46, 20 ms | |
| 400,000 trades/s | **80, 56, 60 ms** | 78, 93, 82 ms | 25 ms, or the floor |
| its CPU-seconds a million | **101, 102, 99** | 156, 158, 158 | half |
| with the drop and bots, one run: trades; claims | 81; **162 ms** | 94; 119 ms | 1.2; 2 times the plain p99 |
| 1M trades/s, one run | 92 ms | | 2M/s within 100 ms |
| a zone is killed for 6 s, one run: the worst second while it is down | **502 ms** | 169 ms | 100 ms |
| trades that failed as it returned | **95,640** | 5,679 | none |

[The journal](where-the-time-goes.md) says where the time goes. Skew, mostly crossing trades and power cuts were measured only on [an earlier version](#thirty-machines-on-a35ddc24).

## 471 machines

The first of two runs, of the preview `a6116822`: 157 partitions of 10 GB on one-core machines, 8 lanes, 31.4M players and 314,000 trades/s for 37 minutes. The network was congested, and the floor beside the load had a median of 88 ms and a p99 of 223.

| | Measured |
|---|---|
| trades: median; p99; the median second's p99 | 75; **627**; 214 ms, and **0.3% failed** |
| a drop of 60,000/s with bots | **96% of claims refused** |
| the epoch leader is paused for 2 s: the worst second | 426 ms, and nothing failed |
| a whole partition is paused for 2 s | the other trades waited no longer |
| a replica that is 30 minutes behind has its state after | **428 s** |

**The final check is incomplete,** since a generator's machine was lost. The other three found their players as acknowledged, and all 467 surviving replicas' hashes agreed. [The journal](full-fleet.md#471-machines) has more.

The second run, of `267afb84`, had items of 1 KB and no congestion. Its trades had a p99 of 70 to 108 ms at the sequencers, and its one sample of the drop again had **nearly all claims refused**. Its report and check were lost.

The drop's host had CPU to spare. The likely cause is [a bug of 0.2.0](bugs/h25-drop-collapse.md): a bot's loans were not renewed if its inventory was only partly cached.
On one machine, with 12 partitions, links of 7 ms and such inventories, 0.2.0 refuses 88% of 8,000 claims/s, and this version none (`tests/bugs/cases/drop_with_large_inventories.py`). No fleet has run with the fix.

## One machine on `a060f15b`

This is `a060f15b`, a preview, in turn with `fcd08019`, both without a compiler profile, on an idle AMD EPYC of 32 cores. The runs took 5 to 8 s, by `tools/experiment` with these flags.

| Load | | Measured | `fcd08019` | Target |
|---|---|---|---|---|
| `--partitions 36 --lanes 3 --packed --up=--delay-ms=1 -- --rate 72000` | p99 | **48, 25, 26 ms** | 23, 24, 28 ms | 0.7 times |
| | CPU-s a million | **126, 122, 138** | 158, 167, 175 | half |
| `--partitions 2 --lanes 1 --server-cpus 0-7 -- --rate 200000` | p99 | **7.8% failed; 29 ms; 0.6% failed** | 4.9%, 9.4% failed; 38 ms | 25 ms |
| | CPU-s a million | **37, 29, 35** | 37, 39, 34 | 0.7 times |
| there, `--rate 150000 --zipf 0.99` | p99 | **44, 87, 54 ms** | 31, 25, 24 ms | 25 ms |
| | CPU-s a million | **38, 42, 44** | 38, 36, 40 | 0.7 times |
| there, `--rate 0 --drop-rate 150000` | p99 | **19% failed; 42, 80 ms** | 16% failed; 31, 80 ms | 25 ms |
| | CPU-s a million | **52, 39, 44** | 54, 39, 46 | 0.7 times |

## One partition before transfers by files

Single runs of previews from `e1107c4f` on, with one core and 4 GiB for each replica, 10 GB and 2,000 trades/s. Players had 8 items of 6 KB, unless it says otherwise. † marks a run without a complete final check.

| | Measured | Target |
|---|---|---|
| trades with 200 items of 250 B†: the process's busiest minute; peak disk | 33%, or **64%** while catching up; 12.5 GB | 60%; 20 GB |
| a drop of 60,000/s for 3 minutes† | **23% of claims refused.** Two replicas then ran out of memory | 70% busy |
| a replica that is 30 minutes behind serves after; an empty one has its state after | **about 320; 150 s** | 120 s |

## Checkout on `267afb84`

`make speed` runs [these loads](../tests/speed/run.py), each for 30 s on a new cluster. The machine was an idle 32-core virtual machine (AMD EPYC) with one disk.

| Load | Measured | Target |
|---|---|---|
| 8 cores, 1M players, 15% crossing, 250,000 trades/s | **49, 29, 28 ms** | 25 ms |
| its CPU-seconds a million | **26.7, 27.0, 26.8** | 25 |
| 250,000/s at Zipf 0.99 | **2.4%, 10%, 0.1% failed** | 25 ms |
| 200,000 claims/s on one key, with buyers on 12 partitions | **87 ms; 2.2%, 0.5% failed** | 25 ms |
| 12 partitions, 4 lanes, 24,000 trades/s | 12, 12, 12 ms | 15 ms |
| its CPU-seconds a million | 161, 161, 158 | 175 |
| beside a drop of 60,000/s with bots: trades | 13.4, 13.1, 14.6 ms | 15 ms |
| its claims | 15.8, 15.2, 17.2 ms | 20 ms |
| there, the epoch leader; a lane's leader is paused for 2 s, and later killed and restarted: the worst second of one run | 34; 20 ms | 40 ms |

Those figures leave out a claim's [preview](../ARCHITECTURE.md#words-of-the-code), which adds two round trips and up to one tick. [With it](bugs/h11-skew-and-drop.md#cost), the claims' p99 is about at its target.

These had one run each.

| Load | Measured | Target |
|---|---|---|
| 400,000 trades/s on all 32 cores for 12 minutes: the worst minute | 23.9 ms | 25 ms |
| with the backup and a feed at 120,000/s: CPU; p99 | 1.29; **1.22** times as much | 1.3; 1.2 times |
| there, the feed's lag at p99; the backup's; its bytes a trade | 87 ms; 1.0 s; 112 | 0.1; 5 s |
| growing from 2 partitions to 16 and shrinking to 4, beside a drop: the worst second | **54 ms** | 50 ms |
| five times capacity, from a client that slows down, and one that does not: the worst second's commits | **77%, 77%** | 90% of capacity |
| there, the refusals | **53, 82 ms** | 50 ms |

## One machine on `4580cc32`

This is `4580cc32`, a preview, in turn with `fcd08019`, both without a compiler profile, on an idle AMD EPYC of 32 cores. Each run took 6 s, by `tools/experiment` with these flags. `fcd08019` cannot pack.
*8 cores* is `--partitions 2 --lanes 1 --server-cpus 0-7 --client-cpus 8-15 --up=--cache-mb=2048`.

| Load | | Measured | `fcd08019` | Target |
|---|---|---|---|---|
| `--partitions 36 --lanes 3 --packed --up=--delay-ms=1 -- --rate 72000` | p99 | **25.5, 26.3, 26.9 ms** | 22.7, 24.4, 25.0 ms | 0.7 times |
| | CPU-s a million | **119, 125, 132** | 166, 169, 173 | half |
| 8 cores, `-- --rate 200000` | p99 | **32, 28, 56 ms** | 32, 29, 62 ms | 25 ms |
| | CPU-s a million | **30, 30, 34** | 34, 32, 34 | 0.7 times |
| there, `--rate 150000 --zipf 0.99` | p99 | **48, 44, 110 ms** | 26, 33, 39 ms | 25 ms |
| | CPU-s a million | **42, 42, 42** | 41, 43, 43 | 0.7 times |
| there, `--rate 0 --drop-rate 150000` | p99 | **107 ms; 8.6%, 3.3% failed** | 67 ms; 5.5%, 8.0% failed | 25 ms |
| | CPU-s a million | **44, 49, 45** | 46, 51, 50 | 0.7 times |

At Zipf 0.99 the p99 is worse than 0.2.0's, [most of all in the stage `admission`](cost-of-a-tick.md#on-one-machine).

## Order books and watches, in previews

These are previews on that kind of machine, with 8 partitions, 2 lanes, a delay of 1 ms and 16,000 trades/s among 100,000 players. The runs took 5 to 8 s.

| Load | Measured | Target |
|---|---|---|
| [one order book](sent-calls.md#what-it-reaches), `--order-rate 15000`, one run: orders; trades | 61; 27 ms, where trades alone take 20 | |
| `--order-rate 20000`: orders committed a second | **18,023; 15,758; 17,302.** The rest were refused | all, within 50 ms |
| `--cheapest-rate 10000`: buys of the cheapest lot | 43, 39, 43 ms | |
| [every player is watched](watches.md#numbers), with 10 reads of bounded age a trade: the median of six runs' p99s for trades | **29% higher** | a fifth |

## Other databases beside `a35ddc24`

This is `a35ddc24`, a preview. Three replicas on 8 cores, with 1M players. `make compare FLAGS='--rate 200000 --drop-rate 160000'` gave the first two rows, in one run of 15 s. Lockstep committed all that it was offered, with p99s of 29, 67 and 87 ms.
The others ran in a closed loop, at their fastest. The last two rows are [earlier medians of three](figures/compare.csv), from the same kind of machine.

| Commits a second | Even | Zipf 0.99 | One key | CPU-seconds a million, even |
|---|---|---|---|---|
| Lockstep, 15% crossing | 200,000 | 200,000 | 160,000 | 30 |
| PostgreSQL 15, serializable | 14,389 | 4,731 | 939 | 418 |
| etcd 3.4 | 6,606 | 2,669 | 563 | 953 |
| Redis 7.0: one shard, and a failover can lose writes | 66,061 | 60,355 | 78,842 | 37 |

## Thirty machines on `26d7aeb5`

This is `26d7aeb5`, a preview, after `fcd08019` on the same machines, both without a compiler profile, by [`tools/fleet`](../tools/fleet). 200 partitions and 10 lanes ran on 30 virtual machines of 8 cores, with a round trip of 2 ms, and 4M players with four small items.
Each machine's replicas shared a process, which `fcd08019` cannot do. These are single runs of 10 to 24 s. Other tenants took 0.4 to 0.6 cores of the mean machine, and up to 4.1. The *floor* is a bare chain of nine hops and two fsyncs.

| Load | Measured | `fcd08019` | Target |
|---|---|---|---|
| the floor | 22 ms | 22 ms | |
| 400,000 trades/s | **43 ms** | 45 ms | 25 ms, or the floor |
| its CPU-seconds a million | **89** | 157 | half |
| at Zipf 0.99 | **2.6% refused** | 86 ms | none refused |
| 2M trades/s | **5.5% refused** | | 100 ms |
| a zone is killed for 6 s beside a drop with bots: the trades' worst second at the loss; at the return | **103; 614 ms** | | 100 ms |
| there, refused at the return: trades; claims | **3,239; 37,937** | | none |

Without a drop, [a zone's loss and return](returning-zone.md) refused nothing, and the worst second took 139 ms. [The journal](earlier-figures.md#thirty-machines-on-307a79af) has three runs of each version on busier machines, and [says where the time goes](where-the-time-goes.md).
