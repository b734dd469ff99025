# Where the time goes

## The questions

One machine cannot run Kestrel's peak, and its messages cost microseconds. Before the message path is redesigned, these need separate machines:

1. At 400,000 trades/s, how far is each stage from its limit, on the median machine and on the last?
2. Do the machines compute, send, sync or wait?
3. Are the slowest lanes those whose leaders' machines stall, and did those leaders have better siblings? A rig of simulated machines says so.
4. What gives way first as the load rises?

The smallest cluster that answers them is the target's own: 30 servers of 8 cores and four generators, for about ten minutes, by [`tools/fleet`](../tools/fleet).

## `fcd08019`, without a compiler profile

200 partitions and 10 lanes, with epochs of 10 ms, on virtual machines of an AMD EPYC. The least round trip was 3 ms, through tunnels that use the machines' own cores.
**The load was Kestrel's, but not the data:** 4 million players with four small items, since such a machine cannot hold twenty stores of 10 GB. Runs of 15 s, in this order. Every final check passed.

| Offered | Median; p99, ms | Failed | CPU-s a million | Cores that other tenants took, of 8: mean; most | Floor just afterwards: median; p99 |
|---|---|---|---|---|---|
| idle | | | | | 18; 39 |
| 400,000/s | 66; 464 | 0 | 158 | 2.4; 5.4 | 25; 83 |
| 400,000/s | 54; 1,704 | 0 | 155 | 2.0; 5.1 | 32; 104 |
| with the drop and bots: trades; claims | 46; 236, and 73; 267 | 0 | 167 | 1.2; 4.6 | |
| 400,000/s | 37; 651 | 0 | 163 | 1.8; 5.0 | 14; 33 |
| 1M/s | 168; never | 5.4% | 94 | 1.7; 4.2 | |

**The clients' p99s are mostly the generators' own.** In every run one or two generators lost 3 to 4 of their 8 cores, and sent 86 to 354 ms late at p99 (1.6 s at 1M/s), which counts in the wait.
The sequencers time the stages themselves, so the next table does not have that.

### The table

This is the third plain run. Each lane's figure is the mean of the trades that its leader took. The *limit* is arithmetic: 1.5 ms for a hop, and 0.8 ms for a sync, which is the best machine's. Where a row adds up stages or states, it adds their ranks, which may be of different machines.

| Stage, ms | Limit | Half of the lanes | 90% | The last | The median trade | The slowest 1% |
|---|---|---|---|---|---|---|
| intake | 0 | 1.0 | 1.3 | 3.7 | 0.9 | 14.1 |
| wait for the tick | 0 | 4.6 | 4.7 | 4.8 | 5.1 | 15.6 |
| lane's commit | 3.8: two hops and a sync | 9.4 | 13.1 | **30.2** | 7.4 | **101.1** |
| epoch | 0 with one log; 6.8 with this design's four hops and a sync | 12.9 | 14.8 | 15.7 | 12.5 | 36.7 |
| slice, loan and answer | 0.2: a hop for the 15% that cross | 3.2 | 4.3 | 6.1 | 2.9 | 9.5 |
| **inside the cluster** | **4.0;** 10.8 | 31 | 38 | 61 | **28.8** | **177** |

The client's two hops add 3 ms to each. So the median trade takes 7 times the least that the hardware needs, and 2.7 times the least for two commits in a row. The CPU's limit is 40 to 55 s a million, by the arithmetic of a study of the path, against 163.

| A server's 8 cores | Mean | Half | 90% | Last |
|---|---|---|---|---|
| computing: user time | 1.47 | 1.43 | 1.91 | 2.07 |
| in the kernel, mostly sending: system time and soft interrupts | 1.59 | 1.60 | 1.90 | 1.96 |
| idle while a sync is under way | 0.22 | 0.22 | 0.29 | 0.33 |
| taken by other tenants | 1.75 | 1.58 | 3.51 | 5.04 |
| idle: waiting for the tick and for peers | 2.86 | 3.16 | 4.22 | 4.46 |
| *a write to the log, with its sync, in ms* | 4.7 | 2.4 | 7.6 | 44.4 |
| *the sequencer's loop runs, as a share of the time* | 0.44 | 0.42 | 0.57 | 0.59 |
| *it is ready, and waits for a core* | 0.18 | 0.16 | 0.28 | 0.31 |

Of those 3.06 cores, the 20 replicas took 1.34, the sequencer 0.84, and the tunnels and interrupts the rest. A server sent 37 MB/s to others, and 51 MB/s to itself.
Of 363,000 frames a second, 214,000 carried row sets, 53,000 slices and 28,000 parts.

### Why the last were last

**They had slower machines, and no better one to turn to.** The three plain runs give 30 lanes:

| Cores taken from the worse of the leader and its better follower | Lanes | Lane's commit, ms: median; range |
|---|---|---|
| under 1 | 11 | 6.7; 4.9 to 8.1 |
| 1 to 2.5 | 11 | 9.8; 6.5 to 13.1 |
| over 2.5 | 8 | 34.7; 16.6 to 66.6 |

- **Wrong guess: that leaders were badly chosen.** Only 4 of the 30 had a sibling that lost 0.3 cores less, and those 4 committed in 7.6 to 24 ms. The slowest lanes had two or three bad machines. A commit needs a follower too, and the better follower predicts its time as well as the leader does (correlations of 0.83 and 0.80).
  So choosing leaders better would have gained little here. With three members on a bad majority, only doing less on those machines helps, or sending that lane's trades through another.
- **The machines mostly wait, and yet threads queue.** With 2.9 cores idle, the sequencer's loop waits for a core 0.4 s for each second that it runs, and the replicas' loops 2 s for each. Twenty processes wake at the same tick, and a core that another tenant holds keeps its queue.
- **The loop is the first to fill.** At 1M/s it was busy 87% of the time on the mean machine, followers included, and the epoch's stage went from 13 to 46 to 61 ms on every lane.

### What to do, in order

1. Fewer wake-ups and frames: replicas that share a process, and backups that trail. Half of the CPU is the kernel's, and the queues for cores are in every stage.
2. The epoch's stage and the tick, which are 17.6 ms of the median trade's 28.8.
3. Syncs that do not wait behind each other, since a bad machine's write takes 8 to 44 ms.
4. Leaders, last.

In the next run, put the generators on machines from which nothing is taken, or use more of them.

## With packed replicas

The questions, for the same 34 machines and about a quarter of an hour:

1. One machine's loopback makes a frame cheap. What do shared threads and one connection gain where a frame crosses a real network, in turn with `fcd08019`?
2. Where does the time go then?
3. How long does `upgrade finalise` stop 200 partitions? On one machine, 630 restarts would queue for its cores.

`f64f91cd`, [packed](packed-replicas.md), against `fcd08019`, both without a profile, at 400,000 trades/s on other machines of the same kind. The least round trip was 2 ms. The generators were the four of six machines that lost least in a spin of 4 s.
Each run had a new cluster, and the floor was timed just before it. Nothing failed, and every final check passed.

| In this order | Median; p99, ms | CPU-s a million | Frames/s | Cores taken, of 8: mean; most | Floor: median; p99 | Generators late, p99 |
|---|---|---|---|---|---|---|
| `fcd08019` | 49; 186 | 165 | 334,000 | 1.9; 4.8 | 43; 93 | 43 |
| packed | 51; 118 | 139 | 152,000 | 1.6; 4.4 | 30; 71 | 20 |
| `fcd08019` | 39; 106 | 173 | 377,000 | 1.4; 4.6 | 34; 68 | 9 |
| packed | 43; 100 | 145 | 151,000 | 1.6; 4.5 | 16; 23 | 8 |
| `fcd08019` | 41; 158 | 172 | 368,000 | 1.5; 4.2 | 18; 40 | 22 |
| packed | 40; 150 | 146 | 160,000 | 1.7; 4.8 | 24; 47 | 7 |

**Packing saves 16% of the CPU and 57% of the frames, and no gain in the waits is shown.** Each packed p99 is lower than the run before it, but by less than the runs differ among themselves, and its generators were less late.

| The second pair: mean; 90%; the last | `fcd08019` | Packed |
|---|---|---|
| cores: user time | 1.62; 1.94; 2.30 | 1.44; 1.81; 2.22 |
| the kernel's | 1.67; 1.95; 2.25 | 1.50; 1.78; 1.89 |
| idle, with a sync under way or not | 3.17; 4.27; 5.16 | 3.39; 4.73; 5.38 |
| the replicas run | 1.38; 1.59; 1.82 | 1.14; 1.33; 1.78 |
| they wait for a core | 2.51; 4.89; 5.61 | 0.70; 1.39; 2.67 |
| the sequencer runs | 0.94; 1.29; 1.40 | 0.80; 1.21; 1.31 |
| its loop waits for a core | 0.17; 0.29; 0.32 | 0.09; 0.14; 0.21 |
| ms: the lane's commit | 9.2; 11.6; 19.5 | 10.3; 13.2; 23.3 |
| the epoch | 15.9; 16.2; 18.0 | 19.5; 20.4; 20.5 |
| slice, loan and answer | 3.1; 3.7; 4.0 | 4.6; 5.8; 6.2 |

- **Wrong guess: that the queues for cores were in every stage.** They fell to a half or less, and the two commits did not move. Those wait for machines that other tenants hold, and for the slowest lane.
- **Packing adds about 1.3 ms** to the slice and the answer, in all three pairs: twenty replicas share few threads, and their frames pass a thread of their own.
- **What stands in the way of half the CPU:** the replicas' cores still take two thirds of their process, since all three replicas of a partition run every epoch as it comes. And 72,000 of the 151,000 frames still carry row sets, through three pipelines. Backups that trail address both.
- **What stands in the way of 25 ms:** the epoch's stage, 16 to 26 ms on every lane. A crossing trade or a cut waits for the slowest lane, so one bad majority slows all ten.

[The pause of the upgrade](one-protocol.md#on-separate-machines) answers the third question.

## With one pipeline

The questions, for 30 servers and six generators, and about a quarter of an hour:

1. Backups that trail and the new rules for late lanes were tuned on a rig whose stalls are a guess. What do they gain on real machines, in turn with `fcd08019`?
2. Do stalls set off the hedge so often that it eats the gain?
3. Which part of the epoch's stage is the long one, and what gives way first at 1M/s, in a drop, and when a zone is lost?

`4644d930`, packed, against `fcd08019`, both without a profile, at 400,000 trades/s. Every final check passed.

| In this order | Median; p99, ms | CPU-s a million | Frames/s | Cores taken, of 8: mean; most | Floor: median; p99 |
|---|---|---|---|---|---|
| a tick of 5 ms | 58; 156 | 162 | 152,000 | 1.0; 3.6 | 15; 22 |
| again, while six servers were profiled | 49; 281 | 164 | 170,000 | | |
| `fcd08019`, at 10 ms | 43; 158 | 193 | 389,000 | 1.0; 4.5 | 21; 46 |
| a tick of 10 ms | 30; 84 | 127 | 97,000 | 0.6; 3.6 | 16; 29 |
| with the drop and bots: trades; claims | 44; 133, and 181 with **20% refused** | 157 | 163,000 | 0.7; 2.7 | |
| a zone is killed for 6 s | 114 in that second; **47,412 failed when it returned** | 139 | 91,000 | 0.5; 1.4 | |

- **Wrong guess: that the rig's prices hold here.** At 5 ms a follower's loop ran for 0.58 of the time and a leader's for 0.69, so every hop queued, and the shorter tick lost. At 10 ms there were still 200 epochs a second, since nearly every tick had an extra one.
- **The epoch log's five members are a lottery.** In the first run three of them were among the worst machines, and its commit took 24 to 31 ms. In the fourth, with the same members no longer disturbed, it took 4.9. So those two runs do not compare the ticks alone.
- The hedge fired 60 times a second on 200 partitions with no failure. A follower's replicas took 0.8 cores, and a leader's 1.3.
- 1M/s was not run, since 400,000 had already shown what gives way.

## With a tick that follows the load

The questions, for the same size of cluster and about ten minutes:

1. Does the default tick now settle where the loops keep up, and what does it gain over `fcd08019` in three runs each, in turn?
2. Does a drop still refuse claims, and what gives way at 1M/s?

`307a79af`, packed, with default settings, against `fcd08019` at 10 ms, both without a profile. Each floor begins a new cluster, and the rows below it reuse that one. Every final check passed.

| In this order | Median; p99, ms | CPU-s a million | Frames/s | Cores taken, of 8: mean; most | Floor: median; p99 |
|---|---|---|---|---|---|
| new | 24; 80 | 101 | 104,000 | 0.8; 4.5 | 13; 22 |
| with the drop and bots: trades; claims | 32; 81, and 53; 162 | 99 | 103,000 | 0.9; 3.3 | |
| `fcd08019` | 31; 78 | 156 | 374,000 | 1.2; 3.7 | 13; 20 |
| with the drop and bots | 36; 94, and 53; 119 | 166 | 448,000 | 1.1; 4.3 | |
| new | 26; 56 | 102 | 89,000 | 1.3; 4.5 | 12; 36 |
| at 1M/s | 38; 92 | 61 | 96,000 | 0.8; 4.3 | |
| `fcd08019` | 33; 93 | 158 | 386,000 | 1.2; 3.7 | 18; 46 |
| new | 25; 60 | 99 | 93,000 | 0.8; 4.1 | 15; 41 |
| a zone is killed for 6 s | **230 to 502 while it is down; 95,640 failed on its return** | 120 | 117,000 | 1.0; 4.8 | |
| `fcd08019` | 29; 82 | 158 | 382,000 | 1.5; 4.9 | 13; 20 |
| a zone is killed for 6 s | 137 to 169; 5,679 failed | 152 | 325,000 | not read | |

**A trade costs 0.64 of what it did, and the median is 6 ms lower. The p99 is lower in two pairs of three.** No claim was refused, and 1M/s failed nothing. Losing a zone is worse than it was.

| The third plain run, ms | Intake | Tick | Lane's commit | Epoch | Slice, loan and answer |
|---|---|---|---|---|---|
| the limit | 0 | 0 | 2.8 | 4.8 | 0.2 |
| the median trade | 1.9 | 3.3 | 4.4 | 7.3 | 2.5 |
| the slowest 1% | 5.5 | 4.8 | 11.3 | 20.9 | 17.2 |
| the same in `fcd08019`'s | 6.7 | 8.7 | 47.5 | 23.8 | 4.0 |

- The lane's commit has left the tail. **What follows the epoch has entered it,** since no second pipeline covers for a leader's machine that stalls. The same cost the drop's claims.
- Intake rose from 0.6 to 1.9 ms, probably because the API's threads now nap.
- From 400,000/s to 1M/s the CPU rose only from 41 cores to 61. So about 27 of the 41 are fixed costs of ticks and epochs, and a further trade costs 34 µs. Half the CPU needs cheaper ticks more than cheaper trades.

## Release 0.3.0

The questions, for the same 34 machines and about 25 minutes. One machine cannot run this load.

1. Do the single runs of the previews hold over three runs of the release, in turn with `fcd08019`: alone, beside the drop, and through a zone's loss and empty return?
2. What do Zipf 0.99 and 2M trades/s do to it?

`e1b338ef`, packed, against `fcd08019`, both without a profile. Each row is a new cluster: the floor, a plain run, the drop, and then the zone. Every final check passed. [The report](../docs/performance.md#thirty-machines) has the other loads.

| In this order | Median; p99, ms | CPU-s a million | Cores taken, of 8: mean; most | Floor: median; p99 | Generators late, p99 | The slowest 1% inside the cluster: the lane's commit; the epoch; what follows it |
|---|---|---|---|---|---|---|
| 0.3.0, before a generator was replaced | 52; 234 | 122 | not read | 19; 87 | 112 | 26; 45; 60 |
| 0.3.0 | 49; 419 | 123 | 1.9; 4.9 | 34; 103 | 285 | 31; 44; 67 |
| `fcd08019` | 62; 293 | 164 | 2.0; 5.5 | 43; 89 | 144 | 123; 37; 5 |
| 0.3.0 | 40; 150 | 118 | 1.5; 5.1 | 32; 77 | 53 | 18; 27; 23 |
| `fcd08019` | 64; 623 | 170 | 2.3; 5.2 | 26; 61 | 245 | 200; 45; 4 |
| 0.3.0 | 39; 147 | 122 | 1.8; 4.8 | 29; 67 | 8 | 48; 53; 54 |
| `fcd08019` | 32; 120 | 174 | 1.4; 5.0 | 19; 56 | 5 | 128; 35; 5 |

- **These were the busiest machines yet, and the clients' p99s follow the generators' lateness.** One generator lost four cores, and was replaced after the first row. That did not help, since another then lost as many. The first row's drop refused 1,250 trades and 66 claims, and its run with a fault was mistyped and never began.
- **A trade costs 0.71 of what it did,** where quieter machines had shown 0.57.
- **The tail has moved, and has not shrunk.** The lane's commit takes 18 to 48 ms of it, where it took 123 to 200. What follows the epoch takes 23 to 67, where it took 5. That is the price of one pipeline, whose machine nothing covers for, and the first thing to win back.
- The zone was down from about the 6th to the 14th measured second. Its first sequencer was ready 16 to 33 s after its start in both versions, so after the load had ended. In the last run of 0.3.0, the two seconds after the return held the whole tail, and 7,801 of the 11,425 failures ended *unknown*.
- Zipf 0.99 ran once for each, after the zone's return, when that zone may not have caught up. 2M trades/s was left out, since these generators could not keep 400,000 on time.
