# The fixed cost of an epoch

## The problem

At 2,000 trades/s a partition, an epoch holds ten trades for each. A million trades then cost 350 CPU-seconds, 60% of it in sequencers, and the target is 175. The profile is flat.
A quarter of it is the kernel, and the rest is ordinary code that runs on cold caches after each wake-up. So the work was to count what one tick does, and to remove what no trade waits for.

## Method

Only four cores of a very busy machine were free, and a saturated node batches by itself, which hides wake-ups. So clusters ran in slow motion: a trial build multiplied every base timer by 4 or 8, and the rate was divided alike.
Frames come from the nodes' counters, wake-ups and CPU time from `/proc`, and system calls from `perf stat`. Slow motion overstates what runs on real time, such as the API's timers and the generator's bursts.

CPU times of runs in turn differed by a third for unchanged threads, so only builds that ran at the same time are compared. **Nothing here was measured at full speed on an idle machine.**

## One tick

12 partitions and 4 lanes, on disk, before and after. "After" still had the leader's wait and the riding pongs, which are described under what failed. So a leader now writes a little more often,
and each sequencer has 0.8 more frames and wake-ups. The same goes for the CPU times below.

| | Lane's leader | Follower | Epoch leader | Replica |
|---|---|---|---|---|
| frames sent | 22.9 → 15.1 | 24.1 → 18.0 | 34.2 → 29.5 | 1.7 → 1.8 |
| wake-ups of the core | 41.0 → 13.8 | 16.1 → 11.4 | 23.5 → 15.8 | 2.9 → 2.1 |
| sleeps of the log's thread, about 6.5 for a write | 11.5 → 7.9 | 14.3 → 12.0 | 16.3 → 14.9 | |
| system calls, in all threads | 198 → 120 | 79 → 57 | | 10.2 → 8.3 |

With 6 partitions and 3 lanes, side by side, a million trades cost 582 against 486 CPU-seconds, and 650 against 539. That is **17% less, where the target needs 50%.** The sequencers' cores and log threads fell by a fifth.
In the simulator's `a_steady_tick_takes_few_frames_and_syncs`, nine sequencers went from 208 frames and 29 writes a tick to 145 and 20.

## Each change by itself

These are counts for one tick. The machine was too noisy to give each its own CPU time.

| Change | Saves |
|---|---|
| An append serves as a heartbeat while every follower keeps up (`consensus/group.rs`) | 0.8 to 1 frame for each sequencer, and 2.5 for the epoch leader |
| Returns ride while loans flow steadily and no set is contended in every tick (`dispatch/router.rs`) | about 5 frames for each sequencer, and one wake-up in four of a replica |
| A follower's copies of its wards' entries join its next write (`path/syncs.rs`) | 10 of 30 writes in the simulator. The mean wait changed by -400 to +60 µs, with disks of up to 4 ms down to 0.5 |
| Up to 32 requests wait for the tick without waking the core (`frontend/relay/queue.rs`) | 13 of a leader's 24 wake-ups |
| The timer is moved back before it fires in vain (`platform/reactor.rs`), and the gateway's sweep takes no turn of its own | not counted apart |
| The log's thread does not spin before it sleeps | four calls of `sched_yield` for each write, by crossbeam's code |

Two of them have a price. A trade that wants a lent key again in the same epoch may wait a tick longer for its return, as it already did on a busy sequencer.
And if the leaders of both its deputies stall at once, a lane's cut waits up to a tick for their followers.

## The floor

A follower of four lanes must send about 16 frames: parts, slices and two hops of loans to three peers each, an acknowledgement, a report and its results, and five more if it is in the epoch log. It sends 19.
So this message path has little left. On that machine a frame cost about 13 µs in the kernel alone, and a sync 140 to 180 µs of CPU. The 280 frames and at least 34 syncs of a tick
come to about 70 CPU-seconds a million, before any wake-up or any work on a trade.

The rest of the target must come from the replicas, which take 40%, and from the leaders' API threads. Those wake 16 to 22 times a tick, and take as much as 40% of a leader.

## What failed

- **A leader that waits for its wards' entries, and writes all three logs at once.** It waited no longer than one sync takes. We expected four syncs in a row in place of six. But lanes are not that well aligned,
  and one deputy's word is enough. It saved 2 writes of 20, and added 60 to 230 µs to the mean wait and up to 750 to the p99. It gained only on a disk of 4 ms. Commit `726443ed` has it.
- **A pong that rides with the next ping,** less the time that it waited, saved 0.8 frames for each sequencer. Then a stuttering leader handed over too late in one seed of the simulator's story.
  A pong at once nearly always finds its asker awake. A later one meets the asker's own stalls, so a slow machine finds its siblings slow too. The same commit has it.
- **Holding returns only while no contended set exists.** Chance makes small sets under an even load, so the saving came and went. Only a set that is written in every tick now counts.
- **Letting a replica's watch timer be a tick late** saves about 0.2 wake-ups. It was dropped because `a_backlog_of_deposits_drains_when_it_fills_the_task_queues` failed with it and passed without.
  That was a wrong guess: the story failed again after a rebase. It failed on one of ten seeds both with and without all these changes. Its replicas stay so close to their limit that they may count as catching up for 30 s.
  Ten seeds cannot show that the changes are innocent, and the story failed on its own seeds until a replica began to drain a backlog sooner.

## Not built

- **Pings that ride too.** A follower sends to its leader just after hearing from it, so those samples would miss a leader that stutters.
- **Acknowledgements that ride.** The epoch leader counts the majority itself, so it would be safe, and save a frame for each follower. But most batches have a timed request, whose `lane_commit` stage would be wrong.
- **`O_DIRECT`.** In a C loop, a record of 13 KB and its note took 282 µs of CPU in place of 365, and 615 µs of waiting in place of 703. That is about 3% of the whole, and needs aligned buffers and a way for file systems that refuse it. It was [built later](one-sync.md#results).

## One sync for a write

At that time a write took two syncs, for its record and for [its end](bugs/l5-blank-block.md). One sync for lanes' and wards' entries would save at least 12 syncs a tick on four lanes, and up to two of the six in a row.

**No format can do it alone.** Two of the log's block tests make the same disk: one damages every block that the last write changed, and the other cuts the power while those blocks are being written. The first must report damage, and the
second must open. Only something that is written after the record's sync tells them apart. A second copy, parity or padding in the same sync does not.

**"A lost tail is only an old disk" is not enough.** Recovery from peers is safe while a minority of the disks is old, and today a damaged log does not use up that allowance: it is known, and counts as silent. Without the note,
a damaged tail beside one restored disk, or two damaged tails, would let a lane go on without an entry that an epoch covers. An operator could also set `disks_never_restored` after the power cut.

So a lane's member must also [doubt its tail](one-sync.md), which has since been built.
