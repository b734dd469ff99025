# Trailing replicas

## The problem

All three replicas of a partition ran each epoch at once, in three pipelines, and each pipeline exchanged every row set. [On thirty machines](where-the-time-goes.md), 72,000 of 151,000 frames a second carried row sets.
[Strides](strides.md) saved some of that, but only while the whole cluster was calm, so a drop or a failure ended them when the CPU was needed most.

## The roofline

Callers need one answer. So one pipeline needs the phases of each tick, and the other replicas need only the bytes: one frame each way for each batch. At 10 lanes and 100 ticks a second, the leaders' loans take 9,000 frames a second.

What this cannot save is the execution, which all three replicas still do, and the two Raft logs, for which followers still wake in each tick.

## The design

| | Replaces |
|---|---|
| The leader's replica is active. The leader copies what it delivers to its followers, in their appends | three exchanges |
| Every 30 ms, a follower feeds the epochs that it knew 30 ms before | strides, calm, rests |
| The leader invites a sibling while its own replica is late | hurries, mirrors |
| Row sets go to the members that say that they are active | subscriptions by rank. Parts keep those |
| Row sets over 2 KB go straight to the receiver's three replicas | five passes through the leaders |
| Replicas report a digest for each epoch | comparing three results for each trade |

## What it gained

| 30 machines, 400,000/s, ticks of 10 ms, packed | Before | `4644d930` |
|---|---|---|
| frames of row sets, a second | 72,000 | 11,000 |
| CPU-µs a trade | 140 to 146 | 127 |

Those are single runs on different machines, and the second has other changes too. **The target, half of `fcd08019`'s 165 to 193, is missed.**

| 12 partitions, 3 lanes, 12,000/s, links of 1 ms, packed, on 4 busy cores | CPU-s a million | Median, p99 | Frames/s |
|---|---|---|---|
| `394fbd71` | 269 | 31, 70 ms | 20,000 |
| one pipeline | 263 | 26, 55 ms | 16,200 |

That is one run each, and the difference in CPU is within the noise. Strides had already taken most of the gain under an even, light load. The sequencers take over 60% of the CPU there, with a flat profile.
At 8,000/s, row sets are 2,300 of 17,500 frames a second. Cuts, epochs, the logs and pings are 10,700.

Killing a lane's leader there gave a worst second of 44 ms, beside 32 to 39 in the others, and no trade failed. In the simulator a steady tick takes 81 frames, where the story allowed 145.

## A wrong loan

With three pipelines, a wrong loan spoiled one replica of its host, which the other two outvoted. Now it spoils all three, and their own loans spread it.

| Considered | Why not |
|---|---|
| Trailing replicas take only row sets that two lenders have made | The second lender needs its own inputs vouched for first. That is a second pipeline, with all its waits |
| A checkpoint waits only for its own lenders' siblings | A host's three replicas agree on a loan that rests on a wrong one, and so vouch for it |
| Only trailing replicas go back | The active ones would go on lending wrong rows to them |
| Siblings send digests to each other | 12,000 frames a second, where reports to the sequencers share the frames of acknowledgements |

So an epoch is vouched for in the whole cluster or not at all, checkpoints wait for that, and an alarm sends every replica back. The wait is bounded, since a partition with one replica vouches for nothing.

### When the lender cannot report

That comparison needs the report of the very replica that is wrong. It missed a lender that dies within 60 ms, a lost report, a wrong renewal whose loan is right, a wrong copy sent on request, and a second wrong loan within 10 s of an alarm.

| Considered | Why not |
|---|---|
| The lender's leader sums what it forwards | It often shares a machine with the lender, and dies with it. Large row sets and resent ones pass it by |
| The borrower's sequencers compare repeats, since a hedge sends the same row sets again | An idle lender is not hedged in time, and followers would need a table of every row set |
| Borrowers report a sum for each lender | With 200 partitions that is about one number for each loan |
| **All that is made in an epoch, by most of each partition's replicas, must equal all that is taken** | Built: `dispatch/conservation.rs` |

That costs one more hash of each row set at its receiver, and about 11 bytes an epoch in each report. No frame is added. In the stories the alarm comes 135 to 160 ms after the loan.
Alarms are now numbered, so the next may follow at once.

The sum does not say who was wrong, and it waits for every partition. So the comparison of digests stays: it is sooner, and names the culprit.
We first deleted the repeat of reports to a new dispatcher as needless. The culprit then stayed unknown, and lent its row again in the replay.

Not covered by the sum: an epoch with pooled deposits, or with a loan that leaves rows out or is for an id whose window has ended (seed 311000370), since sound replicas then take other bytes than were made. Nor the last epochs before slots change their owner: a restarted sequencer with an old placement once left out a partition, and raised a false alarm (seed 311000278). Nor the first of two copies of a loan that was dropped for lack of room.
A row set at first counted when it came. An overloaded drop in the rig then raised a false alarm, so it now counts once, when it has been used.
Change logs keep what was written before the alarm. A checkpoint that other work needs waits at most 150 ms, which can be less than the sum takes.

## Wrong guesses

- **That a trailing follower could stay as it was for handovers.** It was never *level* with the newest epoch, so no slow leader gave way to it.
- **That any hedge helps.** In an overload every replica is late, and hedges took a leader from 18 frames a tick to 34. Giving up those that do not help made it 31, which is what three pipelines sent.
- **That a follower's callers could wait for the leader's relay.** Beside a leader with slow links, their longest wait went from 27 to 40.5 ms. Results now go straight to the caller's sequencer within a lane.
- **That a batch's row sets always fit.** They all come before their slices, and a small inbox dropped them and then waited for them. It now asks at once.
- **That 150 ms for each checkpoint is harmless.** In seed 93010 a sent log of 3 KB made all work wait for checkpoints, and fresh requests did not commit within 30 s. Such waits now add an eighth at most.
- **That followers have no callers.** On thirty machines, those that followed at mid-run committed 30% of the trades, and 45% beside a drop. Such a follower takes each epoch as it comes.
- **That the drop would not suffer.** On thirty machines `4644d930` refused 20% of the claims, where `fcd08019` had refused none on other such fleets. A drop waits for the slowest of ten leaders, and no other pipeline covers for one.
  Three faults added to that. Previews stayed with a replica that had answered first during a hedge, and then trailed. Trailing replicas asked for row sets that were only late. And a hedge for the drop's host was given up like those of an overload.

With those mended, among other changes, two seeds of the rig (`fleet --thin 10 --drop 60000 --seconds 1 --settle 2`) gave:

| | Claims: median, p99 in ms | Row sets asked for | Frames/s |
|---|---|---|---|
| before | 102, 173 and 627, 1,203 | 12,000 and 131,000 | 245,000 and 247,000 |
| after | 62, 121 and 341, 652 | 3,600 and 63,000 | 203,000 and 256,000 |

In the second seed the busiest leader is busy for 97% of the time, and three lanes or logs change their leader.

## Lending while the epoch commits

Not built. It can save at most what a crossing trade takes beyond a local one. In the rig that is 2.6 ms of a median of 25, and it would add a message to each host and lender in every tick, where fixed costs are already the limit.
