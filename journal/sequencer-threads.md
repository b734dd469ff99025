# A sequencer's work beside its core thread

## The problem

On [thirty machines](thirty-machines.md), the sequencers' core threads were the limit of every load, while half of each machine was idle. They were 44 to 58% busy at 400,000 trades/s, and 80 to 95% when
95% of those crossed partitions. Followers were nearly as busy as leaders. Two fifths was the kernel, and the rest was planning, routing row sets, looking for contention, copying and allocating.
Appends, cuts and commits waited behind all that: a lane's commit took 4 ms at 400,000/s and 10 at 1M/s, for a round trip of 2 ms and a sync of 0.7.

**The roofline.** In each tick a sequencer there must write about 65 frames and read as many: two to each of 20 replicas, two to each of nine lanes, and Raft's. At 25 µs a write and 8 a read, that is a fifth of a core
for any load. It wrote about 85. The median wait of 22 ms was already the floor's 16, plus half a tick.

## What was built

| Change | What it does |
|---|---|
| Writers (`node/transport/writers.rs`) | Up to two threads write a turn's frames if it has eight or more, or if the core is over half busy. The core helps before it sleeps, so a writer that waits for a processor delays nothing |
| Flat row sets (`dispatch/router.rs`, `path/frames.rs`) | A message is one byte string, and a sequencer appends each run to its peer's next frame. With 200 partitions a run has about one loan, which took a dozen allocations |
| A planner (`assemble/job.rs`) | Epochs with 512 cross-partition transactions or more are planned and sliced on another thread |
| Extra epochs (`path/tick.rs`) | A lane that misses its epoch gets another at once, so the rest wait for it a quarter of a tick in place of two fifths. The budget is one in six ticks |
| Messages before answers | Waking the API's threads no longer delays appends and slices |

## Results

The fleet's hosts differed from run to run by as much as any change, and the two columns are different sets of machines. These are single runs, before the budget on extra epochs and before the changes to the allocator.

| Median / p99 in ms; a leader's and a follower's core | Before | Writers, flat row sets, planner |
|---|---|---|
| 400,000/s | 22 / 41, 23 / 50; 57%, 44% | 28 / 56, 24 / 46; 52%, 40% |
| the same with extra epochs | | 24 / 42, for 2% more frames |
| 95% crossing, without the planner | 1 to 4% refused; 85%, 81% | 56 / 114, none refused; 77%, 70% |
| with it | | no report, since a starved machine outlasted the check; 72%, 67% |
| commits a second, of 2M and 1.5M offered | 1.2M | 1.34M |

**All three targets were missed in these runs:** 1.5 times the floor's p99 of 22 ms, twice that at 95% crossing, and 2M/s.

Each by itself, where that was measured:

- **Writers,** on one busy machine with 48 partitions: the p99 went from 35 to 26 ms in one pair of runs, and a follower's core from 26% to 21%. Two runs of one build differed by 5 ms there. On the fleet they take 7 to 13% of a core.
- **The planner** takes 4% of a core at 400,000/s, and 14% at 95% crossing.
- **Extra epochs,** in the simulator with a tick of 5 ms, and one lane's links slowed by 1, 2, 2.5 and 4 ms in every tenth tick: the p99 fell by 0, 1, 0.25 and 2 ms.
- Flat row sets were not measured apart. Half of what is left in the router is cache misses in its table of the copies that it has seen.

## What failed

- **A thread that reads and decodes, with encoding on the writers.** We expected a fifth of the core. With 280,000 trades/s a lane on one machine, leaders went from 81% busy to 77%, for 15% of another core.
  Their p99 was 46 and 49 ms. At 100,000/s a lane it was 61% against 60%. Most of the kernel's share of a read is the wake-up, and a second thread pays that twice.
  The commit "Try a thread that reads and decodes" has it.
- **Shorter ticks on the fleet.** With 7 and 5 ms the p99 was 60 and 52. What admission saved, the wait for the slowest of ten lanes took.
- **CUBIC in place of the kernel's BBR:** 28 / 55, as without.
- **Writers for every turn, and answers at most every 0.5 ms:** 25 / 40 in one run, but no thread used less CPU, so we took that for noise.

## Not built

- **Strides on the fleet.** They would spare the followers' machines most of their frames, and those are the starved machines for whose acknowledgements every commit waits. With the limit on the load lifted they never began,
  probably because one of 20 followers or 400 replicas is always late. Followers would have to be more patient with each other first.
- **A deputy that stores its ward's entries as they came.** It decodes and encodes them now. By estimate that is 5% of a core at 2M/s.
- **Withholding the bodies of other lanes' transactions.** Every sequencer still receives all of them, and reads their summaries. Only the reading for the plan has left the core's thread.
- **An epoch log on the quickest machines.** Leaders move to those, but its five members stay where they are.
