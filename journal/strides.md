# Strides: followers take several epochs at a time

The first design had strides of four epochs. [The second](#longer-strides) replaced it. [A later entry](fewer-frames.md) supersedes its limits, its lengths and its handling of late replicas.

## The problem

At 2,000 trades/s a partition, an epoch holds ten trades for each, and [waking for it](epoch-cost.md) costs far more than running them. All three pipelines pay that in every tick, although the leaders' pipeline answers nearly every caller.

## The design

A follower passes on parts and assembles only in every fourth epoch, so its replicas sleep in between (`path/strides.rs`). The two followers are two epochs apart. One of them therefore covers for a stalled leader's replica at most a tick later than before.
Raft's appends and syncs are not held back. A sequencer that sees a failure, a slow machine, contention, over 64 local transactions for each partition in an epoch, or a caller at a follower says so at once, and all strides end for at least 500 ms.
So the drop runs without them, and so does a cluster whose HTTP callers use followers.

## Results

On 32 idle cores with one disk: 12 partitions, 4 lanes, 600,000 players and 24,000 trades/s, in runs of 12 s. The compiler's profile was stale for all builds.

| | CPU-seconds a million | Median, ms | p99, ms |
|---|---|---|---|
| before | 330, 329 | 9.0, 9.1 | 13.3, 17.1 |
| [one sync, and direct writes](one-sync.md) | 318, 329 | 7.8, 8.8 | 11.9, 23.8 (a noisy host) |
| **and strides** | **260, 277** | 7.5, 7.9 | 11.3, 11.9 |
| a tick of 7 ms, without strides | 253 | 8.7 | 13.0 |
| a tick of 7 ms, with strides | 229 | 9.2 | 13.7 |

**The target of 175 is missed.** Of the 6 cores that are left, sequencers' cores take 2.7, replicas 2.0, log threads 0.65 and API threads 0.6.
Replicas' wake-ups fell only from 14,700 to 11,800 a second, where we expected about 9,000. A stride probably still takes four: for slices, loans, returns and the watch timer.

In the simulator, the p99 of the 300 ms after a leader's replica dies is 12.75 ms with strides, and 12.5 without.

## Other ways

| | Why not |
|---|---|
| a tick of 7 ms by default | it saves a seventh more, but adds 2 ms to the p99, and the drop has none to spare. `epoch_interval_ms` offers it |
| strides for the third pipeline only | half the saving, by estimate |
| returns that ride with the next stride | a key that is lent twice in a stride would wait 20 ms for each return, and a warm key would fall ever further behind |

## What it uncovered

`a_sequencer_that_hears_epochs_late_does_not_spare_a_token_its_rests` failed, on its own seed and on none of eleven others. A gateway that hears of epochs late took 5 ms of each run for ordering, even on quicker links, and so cut the token's rest too short.
It now takes at most two measured round trips.

## Longer strides

A profile at full speed, on a busy machine with one disk, showed no strides at all. Some sequencer always counted as slow, because of its syncs. A wake-up cost a core about 100 µs, nearly half of it in the kernel.

| Change | By itself, for one node in a second |
|---|---|
| A slow machine no longer ends strides. The other pipelines never made up for a slow disk anyway | strides in four fifths of one run on that disk, in place of none |
| A stride lasts 40 ms. A leader's replica that is a tick late interrupts strides until the next status broadcast | a follower's slices: 622 frames without strides, and 109 with |
| The epoch leader times the strides, and holds its announcements until each ends | its frames of epochs: 2,220 and 1,090 |
| A stride's row sets leave once a millisecond, and not as each epoch's phase ends | a follower's frames of row sets: 632 and 426 |
| Pings are five times rarer while the round trips are steady | 318 frames and 66 |
| A replica's watch timer may be a stride late while it has no tasks | not counted apart |

Together, in memory, a follower's core wakes about 1,100 times a second and its replicas 120 times. Without strides that was 2,070 and 450.
**The CPU time was not measured on an idle machine.** Side by side on the busy one and its disk, the old build took 353 CPU-seconds a million and the new one 297, with equal waits.
The new one also had other changes, to the allocator and the replica. That ratio would give about 190 on an idle machine, so 175 probably needs more.
The leaders' pipeline now takes half of the CPU. What is left is a longer tick while all are calm, which was not built: it would add 2 ms to the p99 at the peak.

What failed:

- **Strides of 80 ms.** They kept ending. A replica judges by log time whether a task is stuck, and the limit is 50 ms, so we took that for the cause. `Tuning` now demands a shorter stride.
- **Ending strides for 500 ms when a leader's replica is late.** On a busy machine they then ran for only a third of the time.
- **Sending a stride's last announcement directly.** It overtook those that were held, and followers had to ask for it. The story now demands that a healthy cluster asks for nothing.
