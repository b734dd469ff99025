# The two commits

## The problem

On [thirty real machines](where-the-time-goes.md), the median trade spent 5 ms waiting for the tick, 7 to 10 in its lane's commit and 13 to 26 in the epoch's stage. The slowest 1% were mostly of lanes with two or three bad machines.
The target is a p99 of 25 ms, or the floor's if that is higher.

A trade makes six hops and three syncs, since an epoch's write has [a note](slow-disks.md). With hops of 1.2 ms, syncs of 0.8 and half a tick of 5, that is 12 ms before any work or stall.

## The rig

Waits cannot be measured on a busy machine, so [`fleet`](../crates/sim/examples/fleet) runs the real cores in virtual time. Its noise was fitted by hand to that run: other tenants take 20% of a machine's time on average and up to 60%, and a sync takes 0.8 to 27 ms.
The floor there has a median of 30 ms and a p99 of 100, like the worst real ones. Unless a row says otherwise, figures are for 200 partitions, 400,000 trades/s, `--thin 20 --players 400000`, and seeds 1 to 4.

**The rig is too kind.** It priced a tick's fixed work at what this machine pays, and the rented ones pay two or three times that for cache misses and wake-ups. See [the tick](#the-tick). With `--thin`, a drop is priced far too high.

## What the epoch's stage waits for

Four gauges now divide it. These are means, in ms.

| | Deputy | Cut | Commit | Assembly |
|---|---|---|---|---|
| the rig, before, tick of 10 ms | 0.7 | 3.3 | 8.9 | 0.1 |
| the rig, now | 0.5 | 1.0 | 10.0; by seed 6 to 18 | 0.0 |
| real machines, good members, tick of 10 ms | 1.3 | 1.8 | 4.9 | 0.8 |
| real machines, three bad members, tick of 5 ms | 1.4 | 1.2 | 24 | 1.6 |

**A wrong guess: that one bad lane slows all ten.** Assembly hardly waits for parts. The stage is the same on every lane because it is the epoch log's commit, and the third best of five fixed machines sets that.

## Each change

The first six rows are with three pipelines, and each "without" leaves out one change. Single seeds differ by more than the small effects.

| | Median | p99 by seed | CPU, µs |
|---|---|---|---|
| before, tick of 10 ms | 28.5 | 49, 76, 73, 63 | 71 |
| before, 5 ms | 26.2 | 49, 80, 79, 58 | 82 |
| **all changes, 5 ms** | 25.3 | **45, 70, 48, 43** | 84 |
| without diversion | 25.6 | 49, 70, 75, 65 | 83 |
| without the lateness of wake-ups | 25.7 | 44, 74, 52, 41 | 84 |
| without overlapping quick syncs | 25.7 | 45, 70, 49, 41 | 84 |
| all changes, one pipeline | 24.5 | 46, 64, 48, 44 | 69 |
| there, one epoch a tick | 25.2 | 43, 105, 46, 49 | 68 |

- **Diversion is the gain.** A lane with two slow members sends its batches through a quick lane, which appends them at once. The lane's commit went from 33 ms of the slowest 1% to 14.
  A lane whose leader is slow itself is no refuge: a story found a batch that crossed that leader's handover.
- **Two epochs a tick** take 1.5 ms off the wait for the cut. The pacer no longer waits for a tick's centre, so rests and the budget of extra epochs went. Three a tick gained 0.2 ms more, and would outgrow the limits that count epochs.
  Epochs are spaced by the time that they take to commit, or with slow disks they would use up their window in a burst.
- **Overlapping syncs on every disk** took 1.1 ms off the epoch's commit, and nothing off the p99. The writer's threads now take their own steps, so that an overlap needs no hand-off. Its CPU on real disks was not measured apart.
- **Leaders.** A ping times both ends, so the best and the second best machine of a lane always got the same round trip. That is probably why an earlier study's rule kept worse leaders. The latency now counts how late the loop wakes from its own timers.
  No gain in the p99 is shown. On the real fleet the worst machine was still handed the epoch log twice, each time as the load began, perhaps because its samples were those of an idle machine.
- **Heirs.** An election went to the member after the last leader, however bad. The leader now names the first candidate. It also gives followers that often stall more time before it resigns. Neither was measured by itself.

Seed 2 has four bad seats in the epoch log, and nothing here helps it.

| Ways to free the epoch log from its five machines | Why not |
|---|---|
| move the seats | the best remedy, and not built. Recovery from old disks, the rosters and the model check all assume a fixed membership |
| nine members | three of five are among the worst 30% in 16% of the fleets, and five of nine in 10%. It nearly doubles an epoch's frames and syncs |
| a small quorum for commits, and a large one for elections | a zone's loss would leave too few to elect |
| report an epoch before its note is synced | saves a sync, but damage in that moment could lose an epoch unseen |

## The tick

The rig said that 5 ms suits 200 partitions too. **The real fleet said no.** Its leaders' loops were busy 0.8 of the time and its followers' 0.6, so every hop queued.

| Real machines, packed, in two clusters | Median; p99 | CPU, µs | Cores taken | The floor's p99 |
|---|---|---|---|---|
| `fcd08019`, 10 ms | 43; 158 | 193 | 1.0 | 46 |
| `4644d930`, 5 ms | 58; 156, and 49; 281 | 162, 164 | 0.95 | 22 |
| `4644d930`, 10 ms | 30; 84 | 127 | 0.6 | 29 |

So the tick now [doubles](../crates/sequencer/src/path/strain.rs) while half of the leaders' loops are over 0.65 busy, and goes back below 0.4. All timers follow, as if the setting had been changed. A small cluster keeps its tick, since its leaders are busy with requests and not with frames.
The two thresholds rest on those runs alone.

The rig agrees once its turns cost half as much again (`--slowdown 1.5`, seeds 1 and 3). A fixed tick of 5 ms has a median of 32.0, p99s of 60 and 125, and 93 µs. The tick that follows has 30.6, 56 and 80, and 87 µs.

## Failures

With `--noise quiet --partitions 60 --rate 400000 --thin 40`, the p99 of the second in which something fails:

| | Before | Now |
|---|---|---|
| the epoch leader | 62, 61, 54, 56 | 62, 62, 58, 60 |
| its zone | 161, 117, 103, 111 | 117, 78, 81, 80 |
| its zone, with zones 30 ms apart | 271 | 198, 196 |

The elections were over within 45 ms, and the rest was spent on missing parts. Each epoch showed a gap in another lane, each gap had its own grace period, and a third of the requests went to a dead machine.
Now all lanes' gaps are pulled at once, and the first request goes to all three members. A new epoch leader also makes itself known before its first commit, which shows only on long links.

With syncs of 50 ms, in turn with the program before on a busy host, the median was 181 and 165 ms against 180 and 169. A lost epoch leader still costs one election.

Still open: on the real fleet a zone's loss cost 114 ms, but **[its return](returning-zone.md) refused 47,000 trades.** Eight lanes had an election within 0.6 s, since their live leaders went silent while they served the returning nodes.

## Regions

The plan was to keep all leaders together, for two long round trips. **One is enough if the epoch leader is in another zone.** Members report their syncs straight to whoever counts them, so a lane's commit is known in the epoch leader's zone after one crossing,
and the epoch's commit in the callers' zone after the next. [`regions.rs`](../crates/sequencer/src/path/regions.rs) makes that a handicap in the usual rule for handovers. The callers' zone is a setting, since a sequencer cannot tell how far its clients are.

| Zones 30 ms apart | Median; p99 | The worst second when the callers' zone is lost |
|---|---|---|
| the rig, before | 79; not measured apart from the fault | |
| the rig, now | 47; 55 to 64 | 317, 349. Its clients stay in the lost zone, which adds 30 ms |
| 18 real processes at 3,000/s, on four busy cores | 42 to 50; 46 to 128 by second | 297, 397, 301, and nothing failed |

That loss takes 110 ms for the lanes' elections, of which 30 are the pre-vote. The new leaders then share a zone with the epoch leader, so their first trades take two round trips until it has moved.
