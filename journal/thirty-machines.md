# Thirty machines

## The questions

One machine cannot run 630 processes at 400,000 trades/s, and its messages cost a few microseconds. So these need separate machines:

1. What is the p99 at Kestrel's peak, against the floor and against `a27f4ec4`, and in which stage is it spent?
2. Do the [changes for skew](skew.md), which were judged in a model, hold with real loan times?
3. Which thread fills first on the way to 2M trades/s?
4. What does the failure of a whole machine cost, and how long does a power cut of all take?

The smallest cluster that answers them is the target's own: 30 machines of 8 cores, and the generators.

## Method

Each machine runs a sequencer and 20 replicas: 200 partitions, 10 lanes and epochs of 10 ms. Four generators of 8 cores run `lockstep bench --share I/4 --players 4000000`, and five above 400,000/s.
The round trip is 2 ms, through tunnels that use the machines' own cores. **The machines are uneven:** some lost two to four of their eight cores to other tenants, and so did the generators.

## The first visit: `a6335d4b`

Runs of 15 s. The floor's p99 was 17 ms on the idle cluster, and 69 ms just after the 630 processes had started.

| Offered | Median, ms | p99, ms | Failed | Sequencers' cores: leaders; followers |
|---|---|---|---|---|
| 400,000/s, twice | 22, 23 | 41, 50 | 0 | 57%; 44% |
| with the drop and bots: trades; claims | 30; 40 | 92; 105 | 0 | 66%; 52% |
| Zipf 0.99 | 34 | 109 | 0 | 70%; 55% |
| from a client that ignores placement | 29 | 63 | 0 | 71%; 52% |
| 95% crossing, twice | 107, 80 | never, 498 | 4.0%, 0.9% | 85%; 81% |
| 1M/s | 48 | 135 | 0.2% | 76%; 63% |
| 2M/s | 175 | never | 41% | up to 94% |

- **The limit was the sequencer's one thread, on followers too.** Half of each machine was idle, and a replica was under 15% busy. Of 382,000 frames a second, 240,000 carried row sets.
  An append or an acknowledgement waited behind those, so a lane's commit took 4 ms for one round trip and a sync of 0.7 ms.
- **The changes for skew held.** `a27f4ec4` had refused over half at Zipf 0.99.
- **One machine's failure hardly showed.** In one run of 60 s, two machines were paused for 2 s, one was cut off for 3 s and one lost its power. Each had led a lane just before the run, and one the epoch log. Nothing failed, and the worst second had 67 ms against the run's 43.
- **A power cut of all took 22 s from the restart.** Checkpoints were restored and leaders elected within 2 s. Over 85% then failed for 12 s more, while no thread was over half busy. So replay was bound by round trips.

A first run at 1M/s gave no result, because one generator ended silently. We looked for a deadlock in the client. In fact our script had started the fifth generator minutes early, and its own time limit ended it.

## The second visit: switches

This was `2e9e3cf0` with switches, without a compiler profile, on other machines. One run of 12 s each, in this order, at 400,000/s. The floor's median was 14 ms and its p99 22.

| | Median, ms | p99, ms |
|---|---|---|
| as it was | 27.9 | 56 |
| epochs of 7 ms | 27.8 | 60 |
| epochs of 5 ms | 26.8 | 52 |
| an extra epoch at once for a late lane, and a shorter wait for it | 24.3 | 42 |
| CUBIC in place of BBR | 27.9 | 55 |
| writer threads always, and API threads woken at most every 0.5 ms | 24.7 | 40 |
| strides allowed, though none began | 25.0 | 55 |
| all of those, with epochs of 7 ms | 24.4 | 59 |
| as it was, again | 23.6 | 46 |

**The two unchanged runs differ by as much as any switch,** so single runs cannot rank them. One thing is clear: a shorter epoch only moved the wait from the tick to the epoch's commit, and took up to 43% more frames.
We had expected the tick to be the main lever.

At 95% crossing nothing was refused any more, with a p99 of 114 ms. Of 1.5M/s, 1.34M committed. Two more runs gave no result within their 38 s, while one machine had lost most of its cores.

## The third visit: `a35ddc24`

[The earlier figures](earlier-figures.md#thirty-machines-on-a35ddc24) have these runs. Each visit had other machines, so only large differences count, and no change's own gain was measured here.

| | `a6335d4b` | `a35ddc24` |
|---|---|---|
| 400,000/s: p99 in ms; CPU-seconds a million | 41, 50; 126 | 53, 44, 52; 145 to 149 |
| with the drop: trades | 92 | 58, 49, 55 |
| 95% crossing | 0.9 to 4% failed | 77, 67, 143 |
| commits a second, of 2M offered | 1.18M | 1.57M |
| normal after a power cut of all | 22 s | 8, 9, 10 s |

**The plain load has gained nothing, and costs as much CPU as on `a27f4ec4`** (145 on the same machines). With ten trades for each partition in 5 ms, the cost is frames and wake-ups, and there are still 390,000 frames a second.
Followers never stride there. Three pipelines of row sets make most of those frames, so that is the next thing to cut.

The slowest trades spend 11 ms on their lane's commit and 14 to 19 on the epoch's. The generators themselves sent up to 6 to 11 ms late at p99, which counts in the wait and not in the floor.

The script's mistake of the first visit voided one run at 1M/s and one at 2M/s again. The floor's figure beside the first round was lost.

## On one machine, against `a6335d4b`

In turn, on an idle machine of 32 cores. In the last round other tenants took much of it, after the even load had run. The report has that round too.

| | `a6335d4b` | `a35ddc24` |
|---|---|---|
| 250,000/s on 8 cores | 89 ms; 138 with 0.5% failed; 134 with 0.4% | 50, 53, 51 ms |
| its CPU-seconds a million | 28.3, 28.8, 28.9 | 26.5, 26.0, 25.9 |
| at Zipf 0.99 | 17% failed | 8%, 11% failed |
| 24,000/s on 12 partitions: CPU-seconds a million | 250 | 201, 188 |
| beside the drop: trades; claims | 18; 22 ms | 20, 17; 23, 20 ms |
