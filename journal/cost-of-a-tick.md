# What a tick costs

## The problem

[On thirty machines](where-the-time-goes.md#with-a-tick-that-follows-the-load), 27 of the 41 busy cores did not grow with the load, and the p99 was 56 to 80 ms. The aims were half of `fcd08019`'s CPU, and the floor's p99.

**The two changes that were timed save 4 to 5% of the CPU there, and show no gain in the waits. Both aims are missed.** Fewer pings and reports may save 2% more.

## One tick

200 partitions, 10 lanes, packed, 400,000 trades/s, and a tick of 10 ms with two epochs. The frames are those of the trial below.

| Frames a tick | Needed | Sent | After |
|---|---|---|---|
| the lanes' logs: appends, answers and reports | 90 | 102, and 14 heartbeats | |
| parts | 90 between leaders, and 60 in batches | 147 | 130, by arithmetic |
| the epoch log, and its members' reports to the leaders | 110 | 80 | |
| row sets between leaders | 180 | 280, with those of the trunks | |
| slices, results and acknowledgements on trunks | 50 | 46 | |
| status broadcasts | 0 | 105 | |
| pings | 0 | 83 | 55, in the rig |
| reports between sibling replicas | 0 | 52 | 24, by arithmetic |

| Cores of one machine | A leader's | A follower's | Limit |
|---|---|---|---|
| its 20 replicas' turns | 1.04 | 0.63 | 0.25: the 6.2 µs that a trade takes on a full core |
| their checkpoints, merges and scrubs | 0.14 | 0.18 | |
| the sequencer's loop, log and planner | 0.75 | 0.37 | 0.17 and 0.05, [by arithmetic](outside-the-core.md#the-roofline) |
| its API | 0.42 | 0.02 | 0.05 |

Profiles of those machines are flat, and so are those of 630 real processes on clocks that ran 24 times slower. A replica's functions all take two to three times as long as on a full core.

## A trial of eleven changes at once

Two runs on shared machines differ by more than most changes do. So one program had all the candidates behind switches, which it drew anew every two seconds from the wall clock, alike on every machine.
A least-squares fit of the logarithms of each second's figures then gave each switch's own effect, from one run of 160 s. The commit "Try eleven changes to the path at random, two seconds at a time" has the switches and the fit.

Other tenants took 1.5 cores of the mean machine, and the floor's p99 was 114 ms. With all switches off, the fit gives a median of 30 ms and a p99 of 53.

| Change, in % | Median | p99 | A follower's replicas | Its sequencer | A leader's replicas | Its sequencer | |
|---|---|---|---|---|---|---|---|
| *standard error, at least* | 1.6 | 7 | 0.7 | 0.6 | 0.4 | 0.4 | |
| trailing replicas run on few threads | −0.9 | −3 | **−9.2** | 0.5 | 1.0 | 0.0 | kept |
| their batches are 50 ms apart, not 30 | −1.1 | −1 | **−8.6** | **−3.7** | −0.2 | −0.4 | kept as 45, for the long tick |
| one epoch a tick | **7.3** | 9 | −0.9 | −2.2 | **−5.5** | −0.3 | |
| a tick of 5 ms, with one epoch | −3.5 | 6 | **4.6** | **10.3** | **8.5** | **5.0** | |
| loans wait 0.5 ms for their phase, not 2, with four times the spare frames | 1.8 | −1 | −0.1 | −0.4 | 2.8 | −0.2 | |
| a hedge after 3 ms and a round trip | 0.1 | 2 | −0.4 | −0.5 | 0.3 | −0.8 | |
| no writer threads | −1.1 | −2 | −1.0 | −1.6 | 0.4 | −1.7 | |
| leaders and the epoch log's members spin for 1 ms before they sleep | −0.3 | 2 | 2.7 | **8.5** | −0.6 | **21.1** | |
| no naps in the API | 0.0 | 2 | −1.5 | −0.8 | −0.4 | 1.1 | |
| each replica prefers one thread | **5.5** | **29** | 2.4 | −0.3 | −0.7 | −2.3 | |
| epochs of up to 1,500 crossings are planned in the loop | −0.1 | 12 | −0.8 | −0.7 | −0.5 | −2.1 | |

Both changes that were kept also cut the time that other tenants took from the followers' machines, by 12% and 9%.

Three such runs of 70 s on one quiet machine, with 36 partitions and links of 1 ms, agreed where they could tell. Spinning took 5% off the median there for 80% more of the sequencers' CPU, and the naps cost 2%. Few threads saved nothing, since 12 replicas had 26 cores.

### Wrong guesses

- **That the epochs are the fixed cost.** Halving them saves 2% of all CPU, and costs 2 ms. Three a tick gained nothing in the rig: the wait for the cut fell by 1 ms, and the commit grew by as much.
- **That the naps had slowed the intake.** They only move time from the wait for the tick.
- **That a replica's memory should stay with one thread.** The allocator has a twelfth of a packed process's time, but the attempt saved nothing. It took turns out of their order, which probably caused the longer waits.
- **That an earlier hedge would cover the tail after the epoch.** So those waits are probably the leader's own stalls, or its whole machine's.

## What sets the p99

By second, it followed the time that other tenants took from the worst generator (a correlation of 0.54) and from the worst leader (0.46). The epoch leader and the third best seat of the epoch log had 0.24 and 0.26.
The worst leader lost 1.9 cores on average, and the *best* machine of the worst lane lost 1.4. So a better choice of leaders or seats has little left to gain. In the calmest 40 s, the seconds' p99s were 40 to 59 ms.

## The other changes

| Change | By itself |
|---|---|
| A stall counts as a change for the pings only if it is longer than the machine's usual ones | in three seeds of the rig, pings fell from 7,600 to 8,200 frames a second to 5,100 to 5,800 |
| A replica's three reports to its siblings share a frame | not measured. They had drifted apart in real processes, and never do in the rig |
| `--delay-ms` visits only the connections that have bytes, and gives a sequencer no turn for a delayed write | the visits alone were a tenth of the sequencers' loops in slow motion. **This is a cost of the test and not of a cluster,** and `fcd08019` pays it too |

| They cost | |
|---|---|
| few threads | A hedge or a takeover that meets a round under way waits for it, for about 10 ms at most. Readers, watchers and a sibling that catches up end the patience |
| longer batches | In three seeds of the rig, a lost leader's second had a p99 of 30 to 31 ms against 29 to 31, and a lost zone's 126 to 151 against 132 to 181 |
| sparse pings | A machine that stalls as long as before, but more often, is found slow up to five times later |

## On one machine

[This table](earlier-figures.md#one-machine-on-4580cc32) has the runs of `4580cc32` and `fcd08019`, and [these](earlier-figures.md#one-machine-on-a060f15b) are from before the changes above. In each round of four loads, 47 s long, the cores waited for their host for 0.1, 0.3 and 0.4 s, and with `fcd08019` for 0.3, 0.4 and 1.0 s.

With 36 partitions a trade takes 0.71 to 0.76 times the release's CPU, where it took 0.73 to 0.80. The p99 is 1.08 to 1.12 times the release's. The generator was 3.0 to 3.4 ms late at p99, against 1.6 to 1.8, which may be part of that.
The highest rate within 25 ms on 8 cores was not sought.

**At Zipf 0.99 on 8 cores the p99 is still worse than the release's, in all three pairs,** at the same CPU. The medians are 15.3, 17.3 and 19.0 ms, against 13.6, 15.2 and 18.9.

| The slowest 1%, mean ms | `4580cc32` | `fcd08019` |
|---|---|---|
| intake | 2.8, 2.5, 3.4 | 1.7, 1.6, 2.3 |
| **admission** | **8.8, 11.2, 68.1** | 2.8, 2.5, 4.7 |
| the lane's commit | 12.1, 10.7, 12.6 | 7.2, 9.8, 11.1 |
| epoch | 9.2, 7.9, 11.2 | 7.1, 8.2, 9.3 |
| slice | 7.9, 8.0, 13.6 | 3.1, 6.4, 5.7 |
| locks | 7.5, 3.8, 3.6 | 1.4, 4.7, 3.8 |
| loan | 1.9, 1.9, 2.4 | under 0.5, 0.5, 1.0 |
| answer | 1.7, 1.8, 2.2 | 2.0, 2.5, 2.6 |

The median trade's admission is no longer than the release's, so this looks like a gate that closes now and then, perhaps because slices wait longer. No gate's counter was read, so the cause is not known.

## What the simulator found

The new draws failed three stories.

- **A restarted machine sent all its old row sets again,** in one seed of ten. Its sequencer fed the replicas before it had heard the epoch leader, so they could not tell that they were behind. A replica now stays silent beside a serving sibling until it can.
- The story of a rotten page relied on a replica asking the lender before its siblings. It now cuts the replica off from those.
- **`a_drop_passes_a_buyer_who_has_just_traded_with_a_paused_partition` passes by luck.** The drop stops in 6 of 9 seeds without these changes, and in 3 with them. Probably the claim is previewed before the trade, 20 ms earlier, has taken its lock. That is not mended.

## Not built

| | Why not |
|---|---|
| Moving the epoch log's seats | Its commit takes 5 to 9 ms of the median. But the seats explain little of the p99, and recovery assumes that they are fixed |
| Status broadcasts that ride in other frames | Three fifths of the pairs of sequencers have no other frames, and a later broadcast leaves less slack for a stall |
| The gateway's threads, and the plain round | 2M trades/s has not run on separate machines. The rig collapses there, but `--thin` hides the load from the gates, so that shows little |
