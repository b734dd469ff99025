# The message path

## The problem

At 400,000 trades/s on 200 partitions and separate machines, checkout's p99 was 68 to 132 ms, and a bare chain of nine hops on the same machines took 26 to 48.
The [stage timings](stages.md) and frame counts showed two causes. Sequencers spent most of their time on small frames: row sets alone made 300,000 a second, and a frame of 30 KB costs
less than two of 200 bytes. And about a fifth of the machines were several times slower than the rest. An election replaces a silent leader but never a slow one, and each zone
was a pipeline that ran at the speed of its slowest member.

## Designs that were compared in a skeleton

A skeleton with real processes, frames and fsyncs, but no database and no failures, ran each design on one set of machines. It was written for an outside review, which also made
these measurements. Commit `fc9bcd7` holds it, as `tools/path-skeleton`. *Beside* means that each replica shares the machine of the sequencer that feeds it. The figures are p99 in ms, for each run.

| | Apart | Beside |
|---|---|---|
| Lockstep as it was | 77, 77, 132 | 68 |
| One frame in each phase, epochs of 10 ms | 51, 54, 86 | 45, 45, 76 |
| and a common tick | 48, 51, 65 | 33, 36, 52 |
| The quickest members lead, with no common tick | 46, 48, 51 | 29, 32, 37 |
| **Both, with a tick of 10 ms** | **44, 45, 49** | **30, 31, 46** |
| with a tick of 7 ms; of 5 ms | 45, 51, 55; 49, 49, 59 | 29, 30, 31; 35, 37, 42 |
| Speculation: slices are sent before their epoch commits | 42, 50, 53 | 33, 46, 77 |
| No epoch log, as in Calvin | 42, 45, 59 | 24, 26, 40 |
| Loans go straight from replica to replica (a noisier pass, in which relayed loans took 47 and 58) | 98, 154 | |

Speculation gained nothing. Direct loans multiply the frames. Dropping the epoch log gained about 5 ms, but everyone then waits for every lane, and a dead lane stops the cluster. None of the three was built.

## What was built

[The essay in `sequencer/path`](../crates/sequencer/src/path/mod.rs) describes the result. These are the places where the real program had to differ from the skeleton.

- **The tick needs no clocks.** What matters is that the lanes' commits reach the epoch leader together. So the epoch leader tells each lane how late it was, and the lane shifts its own tick by a
  sixteenth of that. A distant lane thereby starts sooner, which a shared clock would not achieve.
- **Followers do not announce commits. The receiver counts them.** The skeleton let a follower assume that its leader had synced. Here every member reports what it has synced, and a *learner* applies Raft's rule.
  This opened a hole, which we then added to [the model check](model-check.md): a learner outlives the leader whose forgotten acknowledgement it holds.
  [`learner.rs`](../crates/consensus/src/learner.rs) has the scenario and the nonce that closes it. Groups of three are searched exhaustively. The search of five with a learner needed over 20 GB, and was abandoned.
- **Receivers choose their sources.** Nobody agrees on pipelines. Each sequencer subscribes to the member of each lane that has its own rank, so a disagreement costs a duplicate frame and never a gap.
- **A frame leaves when its phase is complete.** The epoch's plan says how many loans are due to each peer. Everything else shares a fixed budget of frames, so lateness makes frames larger.
  That replaced the router's two pauses, which had been fitted to [one fleet](fleet.md).
- **The epoch log keeps its five members.** If three of them are slow, nothing routes around that.

## Results on the fleet

[The runs](figures/message-path-fleet.csv) alternate with `c5c4c04` on the same machines, with a tick of 10 ms for both. They have 1M players, and last 12 s each. Measured from outside, the median
machine was 35% busy and the busiest server 54% with replicas beside, and 31% and 42% apart.

| p99 in ms at 400,000 trades/s | `c5c4c04` | Now | Ratio of medians | Target |
|---|---|---|---|---|
| beside | 43.3, 43.5, 40.6, 44.4 | 30.5, 30.8, 29.5, 32.9 | **0.71** | 0.55 |
| beside, with six machines made slow | 60.0, 63.8, 60.7 | 33.2, 38.9, 38.0 | 0.63 | |
| apart | 46.2, 73.3, 48.6, 52.1 | 36.4, 35.4, 35.5, 35.6 | **0.71** (0.68 on the last set alone) | 0.7 |
| beside, with a drop of 60,000/s: trades; claims | 47; 60 | 39; 49 | | |
| frames in 10 ms: the median sequencer; the epoch leader | 125; 155 to 165 | 71 to 78; 109 to 117 | | 120 |
| trades committed a second, of 1.5M offered | 1.41M | 1.46M | **1.03** | 1.5 |

**The ratio for beside is missed, though the new path is as quick as the skeleton was.** These machines were evenly quick, so the old path took 43 ms where it had taken 68. The floor was 15 to 19 ms,
and a request also waits up to one tick, so 30 ms is little above what this design allows. The ratio would need a shorter tick, and that costs frames:

| Tick | p99 | Frames: median, epoch leader | CPU-seconds a million |
|---|---|---|---|
| 10 ms | 29.5 to 33 | 71, 110 | 115 to 132 |
| 7 ms | 29, 31 | 99, 149 | 140 |
| 5 ms | 27 | 126, 192 | 152 |

Running the replicas at a lower priority, and waiting longer for a late lane, each changed p99 by less than runs differ.

**The highest rate is missed.** At 1.5M/s the core thread of nearly every lane leader is fully busy, on both paths, and some followers are too. Frames are then no longer the cost, since a busy loop batches by itself.
The cost is the gateway's work for each request, and each sequencer's for each cross-partition transaction.

**Ranking, or one pipeline of leaders?** The skeleton did not separate them. Commit `de856eb` has a switch for each. These are single runs.

| p99 in ms | Even machines | Six slow machines |
|---|---|---|
| both | 29.5 to 30.8 | 33.2 |
| handovers, but each zone is a pipeline | 28.7 | 38.6 |
| the leaders form a pipeline, but no machine counts as slow | 29.9 | 37.8 |

Neither matters on even machines, and each gave about 5 ms on uneven ones. That is no more than the next set of machines differed by, so it is weak evidence.

## Results on one machine

[These runs](figures/message-path-one-machine.txt) have 12 partitions, 4 lanes and 24,000 trades/s, and none had a refusal. The slope is nine hops, and there is no slack: three runs of twelve pass the limit, by 0.4 ms at most.

| `--delay-ms` | Limit: 10 + 9 × delay | p99 in three runs | `c5c4c04` |
|---|---|---|---|
| 0 | 10 | **10.1**, **10.4**, 9.8 | |
| 1.5 | 23.5 | 23.3, 23.5, 23.1 | |
| 3 | 37 | 36.4, **37.4**, 36.5 | 48.6, 47.0, 47.1 |
| 6 | 64 | 64.0, 63.9, 63.6 | |

With a lane's leader, the epoch leader or one member of each lane stopped half of the time, p99 was 8 to 9 ms, against 8 when all were healthy.
On noisier machines of eight cores, 12 of 13 runs stayed within 1.25 times the healthy p99 plus 2 ms. The other went from 12 to 21 ms with the epoch leader slow, and we do not know why.
On 8 cores a million trades took 38 to 40 CPU-seconds, against 39 to 48 on `c5c4c04` and 37 to 41 on `bfe7069`. During a drop the median trade took 8 ms, against 9 to 10.5 on `bfe7069`.
Its p99 was 15, 18 and 29 ms, against 16 to 20. We did not find the cause of the third run's tail.

## Wrong guesses

- **That a growing tenure would stop flapping.** Each handover doubled the wait for the next. But leading is work, so during a drop seven of ten leaders counted as slow, and 0.8 handovers a second went on.
  Meanwhile the checker saw a leader that really was slow keep its lead for 52 s. Members now advertise what leading cost them, and the same drop had no handover once it had settled.
- **That this cost could be a fixed time, kept for five minutes.** A review showed that any hiccup or passing overload was booked as a cost, after which a slow leader stayed for minutes. It is now a
  factor, capped at 16 for one handover (it was 8 before contended sets), and kept for a minute. A cap of 4 took five handovers to come to rest in the simulator's story.
- **That the cap made hiccups harmless.** After one hiccup of each sibling, a leader up to twelve times slower kept the lead for 51 s. A member now forgets its cost once another has led for about
  three seconds without being slow. The cap and the minute stay, because slow leaders that follow each other without a break still look like a cost of leading.
- **That routing by placement had no cost.** At 1.5M/s the slowest leader held up its lane's share of the load, and the median wait was 586 ms against the old path's 154. With a detour to a leader that owes
  less than half as much, it was 170. The Go and Python clients make no such detour.
- **That stale runs could find whatever lies behind a large value.** Each finds one more key, so a swap among 300 players with one item of 5 KB timed out. A second query now carries the value.
- **That the benchmark's loader was innocent.** A generator that had finished loading polled for the others, which made their batches count as huge beside live traffic. Loading took up to 90 s, and takes 10 with small batches.

## Left

- In a deep overload on one machine, the review saw 16 to 31% refused, against 9 to 15% on the old path. Leaders still hand over then, about once a second across the fleet. The cause was not isolated.
  That was before the client's detour and the cap on the cost of leading. Since then, the mix `flood` has refused 13, 16 and 2% of its claims, against 10, 9 and 8% on the old path, run alternately.
- If leading makes a member over 24 times slower, the cap costs further handovers. The cap was at first half as high, and the story of the slowness that follows the leader then failed on 10 of 20 seeds.
  Of its seeds 1 to 20, ten have two handovers, eight have three and two have four, whether or not costs are forgotten. The third is the last member giving way to a sibling whose cost was capped.
  With a cap of 16, all twenty have two, but a leader up to 24 times slower could then stay.
- A slow source makes its pipeline ask for parts in every tick, and not once. With six slow machines that was 3,000 requests a second across the fleet, against 1,000 on the old path, and 7% more frames.
- A lone request can wait for its lane's tick and then for the epoch leader's. With ticks of 200 ms, half of them took over 250 ms.
- A one-way cut between two leaders costs no latency, but their sources change about 19 times a second.
- Under Zipf 0.99 a client guesses the wrong lane for 14 to 38% of cross-partition trades, because it cannot see bundles.
- Seeds 17281 and 19927, of 23,000 that were played on the commit before `814ad39`, fail: a wide read does not commit within 30 s. Both draw a sent log of under 10 KB, and lenders that wait
  for room in it make their partitions look unavailable. That belongs to admission, and is not fixed.
