# Skew on slow machines: beats that feed themselves

This follows [cohorts](cohorts.md#skew-on-slow-machines-not-solved). **The collapse now comes later, and is not gone.**

## The problem

The figures are single runs of `examples/fleet --partitions 40 --lanes 4 --rate 150000 --zipf 0.99 --no-retries`. In A the load ramps up (`--settle 2 --slowdown 3`), and in B it starts at once (`--settle 1 --slowdown 2.5`).
Even traffic commits all 150,000 a second in A, with a median of 42 ms. None of this has run on real machines.

A trace of the beats showed three loops.

1. **A slow beat makes the next one larger.** A crossing added about 70 µs to its beat, and one came every 44 µs. So beats grew from 400 crossings to 14,000 within two seconds, and local trades queued behind them. No gate saw a wait.
2. **Every home probes for the returns of a slow beat.** That took the leaders' last spare time. The measured round trip then rose from 2.5 to 20 ms, which stretches every trip and timer.
3. **A new market has 30 cadences,** for its first half second, and again whenever throttling hides its crossings from the log. Each adds its own trips to the busiest keys' queues.

## What was built

- While a skewed market's beats take over 40 ms, its hot tags' crossings pass a gate whose rate falls as 1 / delay, so a beat has a fixed size (`gateway/beats.rs`).
- A slice says how many hints its epoch's early round has. Returns and contended loans are probed for 0.2 ms later for each, and 200 ms at most.
- A family that stays home, with under two thirds of the busiest one's work, takes that one's cadence.

| Commits a second; their median and p99 in ms | A | B |
|---|---|---|
| before | 85,000; 1,092 and 1,675 | 93,000; 935 and 1,418 |
| **all three** | 120,000; 441 and 1,300 | 142,000; 238 and 847 |
| without the gate | 80,000; 1,008 and 1,749 | 81,000; 970 and 1,365 |
| without the later probes | 116,000; 583 and 1,549 | 132,000; 377 and 1,079 |

The shared cadence was measured only beside the first two of the ideas below. There it took B from 142,000; 160 and 713, to 144,000; 66 and 593.

**The price is refusals.** In A about half of the crossings are refused as `hot_key`, where all used to wait for a second or more. In the story's market of 12 partitions, at 28,000 a second, 6% of the crossings went unserved where 1% had.
At 32,000, 91% of its local trades are served, and 77% were before.

## What lost

None of these was committed.

| Idea | Result |
|---|---|
| The busiest key's home hosts the beats | B fell from 240 to 66 ms. But with 12 partitions it refused half of the crossings where the old host served all, and with 120 it committed 63,000 a second against 92,000 |
| Stuck locks are broadcast only after 215 ms, unless a partition is down | A rose to 142,000; 365 and 1,087, and B did not change. A drop with a tiny inbox then passed its share of memory in a story, which was not traced |
| Only crossings with a hint pay a toll at the host's gate | No gain. A throttled tag loses its hint, and two thirds of a large bundle never had one |
| The gate's rate halves for each 15 to 40 ms of delay | It swung between beats of 300 and of 3,000 |
| All crossings take one cadence while results are late | A fell to 106,000, and an even load was paced too |
| Later probes for a drop's returns too | Claims' median rose from 60 to 105 ms in one run |

## What is left

- With `--settle 1 --slowdown 3.5`, about 40,000 commit a second. Even traffic saturates the leaders there too, but commits 141,000.
- With `--partitions 120 --lanes 6 --rate 200000 --slowdown 2`, 92,000 commit, and 50,000 did before.
- At 500,000 a second in A, 42,000 commit. The rig has no frontend to shed a flood, so that figure overstates the loss, by how much is unknown.

In each of these the leaders are busy all the time, partly with probes and lists of stuck locks, once the backlog passes 200 ms.

A beat's host can still pause and hold up trades that only share the beat, so H11 stands as it is. For a moment none of the story's 23 pauses showed that, which was only the draw.

## What a claim waits for

`fleet --thin 10 --drop 60000 --seconds 1 --settle 2` now prints the claims' stages. Nothing was changed for them.

| ms | Admission | The two commits | To the host and back | The drop's lock |
|---|---|---|---|---|
| the median trade | 4.8 | 17.4 | 2.2 | 0 |
| the quicker half of the claims | 9.7 | 15.5 | 15.8 | 9.0 |
| their slowest tenth | 15.4 | 25.1 | 36.6 | 25.2 |

So the preview costs 5 ms, and most of the rest is spent at the host and its lane's leader. With the host on a real machine of one core, nearly all refusals came from its gate, and hardly any from stuck locks.
Relayed messages are no sign of probes: a healthy drop in the rig relays 35,000 frames a second, for its previews.

## On thirty machines

At 400,000 trades/s and Zipf 0.99, `26d7aeb5` refused 2.6% as `hot_key`, where `fcd08019` refused none. Its slowest trades waited 831 ms for admission and only 20 for locks. The question for a further visit was whether the gate did that.

It is the gate, but the gate also prevents a far worse collapse. These are single runs on other machines, each the first load of a new cluster, with a floor of 26 ms:

| | Refused | Median; p99, ms |
|---|---|---|
| `fcd08019` | 0.04% | 75; 478 |
| `a33e26e5`, with one pipeline and no gate | 62% | never |
| the gate at 40 ms, as it is | 7.3% | 43; never |
| the gate at 100 ms | 56% | never |

The last two were incremental builds, which are a little slower. We had expected a wider gate to refuse nothing. So it stays at 40 ms.

**Skew is therefore worse than in `fcd08019`,** which refused 35% in only one of four such runs, on very busy machines. The likely cause is [one pipeline](trailing.md), in which a beat waits for the slowest leader and nothing covers for it. That is not shown.
A collapsed run cost 356 to 382 µs for each trade that committed, against 129 with the gate. We took that for wasted work, but it is mostly the same cores divided by fewer commits.

## Hedges that fed the beats

**This removes one loop of the collapse. It does not stop the refusals on thirty machines.**

Four generators make four markets, and with those the rig collapses too. The figures are single runs of `fleet --rate 400000 --zipf 0.99 --markets 4 --no-retries --settle 2 --seconds 0.9 --slowdown 1.5`, of 360,000 trades each.
With 80 partitions, 4 lanes and two markets it does not collapse, even at `--slowdown 2` and without the gate.

A beat that takes over 50 ms holds locks on nearly every partition, whose replicas then report that their epochs have stopped. A leader took any such report to mean that a sibling might do better, and invited one, which reported the same, and then the third.
So each leader carried three pipelines just when it was short of time. The invited replicas also lost a trailing replica's patience, and probed. With the gate, the leaders sent 50,000 to 80,000 messages of slices a second, where one pipeline takes 30,000.

Now a report of stuck locks alone calls for no hedge while the log shows a skewed market with beats of over 256 crossings, and no partition is down (`dispatch/subscriber.rs`). A replica that is late, silent or busy still gets one.
The tries below had no condition on the size of the beats. The rig gives the same figures with it for the row in bold, and small markets keep their timing.

| | Gate | Failed | Median; p99, ms | Frames/s |
|---|---|---|---|---|
| before | 40 ms | 12,537 | 235; never | 283,000 |
| **no such hedges** | 40 ms | 2,011 | 56; 645 | 158,000 |
| before, for 1.5 s | none | 25,700 | 902; never | 268,000 |
| no such hedges | none | 0 | 109; 362 | 166,000 |
| no such hedges, and probes 300 ms later | none | 0 | 101; 366 | 158,000 |
| with hedges, but epochs count as stopped after 500 ms | none | 0 | 101; 357 | 132,000 |
| all three of those | none | 0 | 79; 301 | 133,000 |
| likewise | 40 ms | 80 | 55; 314 | 135,000 |
| with hedges, but *patience*: all probes and reports wait 0.2 ms for each hint of a recent beat | none | 0 | 82; 323 | 127,000 |
| no such hedges, and patience | 80 ms | 0 | 55; 217 | 133,000 |
| with hedges, and crossings without a hot tag keep no cadence | none | 20,114 | 713; never | 296,000 |

The run of 1.5 s had 2 s for its last answers, and the others 0.6 s, after which a trade counts as failed. Probes and lists of stuck locks, which we had blamed, follow from the hedges or are harmless without them.

### On thirty machines again

The rig does not price the lists of stuck locks, or a real machine's stalls. So the question was whether leaving out those hedges stops the refusals, or whether the reports and the gate must change too.

These are single runs of 15 s on the same machines, in this order, each the first load of a new cluster. The build was incremental, with a switch for each try. The machines were busy, and varied from run to run: the first floor had a median of 22 ms and a p99 of 79, and other tenants took up to 4 cores.
Every final check passed. *Quick* means that the gate forgets a delay as fast as time passes, and not at a quarter of that.

| | Gate | Failed | Median; p99, ms |
|---|---|---|---|
| before | 40 ms | 5.6% | 47; never |
| no such hedges, and patience | 80 ms | 5.3% | 66; never |
| likewise | none | 20% | 437; never |
| likewise | 40 ms, quick, at three times the rate | 50% | 4,375; never |
| likewise | 40 ms, quick | 2.8% | 35; never |
| **0.2.1** | | **none** | 56; 257 |
| no such hedges, and patience, one replica to a process | none | 32% | 710; never |
| no such hedges | 80 ms, quick | 7.8% | 71; never |
| no such hedges, and patience | 80 ms, quick | 7.1% | 71; never |
| before | 40 ms | 56% | never |
| no such hedges | 40 ms, quick | 4.7% | 43; never |
| **0.2.1** | | **none** | 98; 712 |
| **no such hedges, as it is now** | 40 ms | 5.3% | 50; never |
| before | 40 ms | 6.9% | 48; never |
| no such hedges | 160 ms, quick | 7.9% | 166; never |

- **No try stops the refusals.** With the gate at 40 ms they are its own: the slowest trades wait about a second for admission, and 21 to 39 ms for locks. Once it is shut it admits less than the markets offer, and beats on these machines seldom stay under 40 ms.
- **Leaving out the hedges may make a collapse rarer.** With them, one run in three collapsed in spite of the gate, and an earlier one did at 100 ms. Without them, none of seven did with a gate of 40 to 160 ms at its usual rate. So few runs on such machines are only a hint, and the rig is the reason for keeping it.
- **Real machines still collapse without the gate, where the rig does not.** Packing is not the reason. In the first such run the gateways changed a set's host 584 times a second, against 6 to 30 with the gate, and sent 760 local trades a second away from home.
  So in a backlog parts of a market seem to stop counting as skewed, and the gate does not apply to those. What starts that backlog is not shown. One pipeline is still the likely difference from 0.2.1: only one replica runs each busy wallet, on whichever machine leads.
- Patience gained nothing that two runs could show, and would report a real outage's locks up to 200 ms later. The quick gate's gain is within the noise. Neither was kept.

The next thing to try is a lasting hedge for only the busiest wallets' homes and the beats' hosts, which are about ten partitions of 200. The sequencers' counters were fetched for the first three runs only.
