# What a trade costs outside a replica's core

## The problem

[On thirty machines](where-the-time-goes.md), at 400,000 trades/s, a sequencer took 0.8 cores, which is 60 µs a trade for the three of a lane. A server sent 2,700 bytes for a trade of 178.
Packing had added 1.3 ms to the slice and the answer. The aims were half of the whole CPU, and 2M trades/s.

**The changes here take 5 to 15% off the sequencers, so they meet neither aim.** None was timed on a quiet machine, or by itself on separate machines.

## The roofline

By arithmetic, for 10 lanes of 20 partitions. A frame costs 33 µs to write and to read, and a sync 150 µs of CPU.

| | For each trade, µs | For each tick, µs | A trade at 400,000/s with ticks of 10 ms; of 5 | At 2M/s, of 10 |
|---|---|---|---|---|
| a leader's API | 0.6: parsing, three blocks of BLAKE3, the answer | 260: a frame each way for four clients | 1.3; 1.9 | 1.4, with 24 clients |
| its loop and log | 1.5: three visits to a request, compression, eight copies of 78 bytes, loans and plans | 1,060: 23 frames each way, and two syncs | 4.2; 6.8 | 2.0 |
| each follower | 0.6 | 280: four frames each way, and a sync | 1.3; 2.0 | 0.7 |
| **a lane** | | | **8; 13** | **5** |

In slow motion, with [trailing](where-the-time-goes.md), four lanes and ticks of 5 ms, a leader's loop took 22 µs and a follower's 9. So the loops are three to four times their roofline.

## The profile

`perf` on four cores of a machine whose load was 30 to 200, with no hardware counters. Clusters with 20 partitions to a lane ran on clocks that were 16 to 40 times slower, so that a tick held what it does on a fleet.
Only ratios carry over.

- **It is flat.** No function of a loop has 3%, apart from `memmove` under a heavy load. The samples lie where a turn first touches its data. By estimate a turn costs 60 µs.
- Of a loop's time, a quarter is reading and acting on messages, a quarter the core's poll, a sixth sending, and a twentieth waiting.
- **At 200,000/s to a lane, the log's threads took 18 of the sequencers' 60 µs.** Nine of them compressed the same bytes.
- **A client's frame costs an API thread 30 to 45 µs,** and a request 4. With one request to a frame, the API took more than the leader's loop.
- **Few convoys formed.** A leader takes dozens of turns in a tick, each took the few requests that had come, and those had 20 partitions. Crossing trades also overflowed the list of forming convoys.
- With three lanes, messages for timing, status broadcasts and heartbeats were a third of all frames, and a tick of 20 ms cost nearly what one of 10 did.

## Each change

Runs of 6 s in turn, in µs a trade. Threads that a change does not touch differed by up to a tenth.

| Change | Load | Before | After |
|---|---|---|---|
| **The gateway compresses each local section once,** and only replicas unpack it (`model/local_section.rs`). The log compresses nothing | 3 lanes, 24,000/s: the log's threads | 8.8, 8.4 | 2.8, 3.0 |
| | there: the loops | 43.0, 43.3 | **44.8, 44.4** |
| | 1 lane, 40,000/s: the whole cluster | 57.7, 56.9 | 57.2, 57.7 |
| **API threads nap** for half of the time until the tick (`frontend/shares/naps.rs`), and the core lets requests gather likewise | 1 lane, 10,000/s: the API | 14.5, 15.2 | 12.1, 11.8 |
| | there: the three sequencers | 71, 71 | 64, 62 |
| | six clients, 8,000/s: the API | 31.4, 33.5 | 28.5, 31.0 |
| | 20 partitions, 16,000/s: the API | 10.9, 10.2 | 9.2, 9.6 |
| | there: trades in convoys | 54%, 60% | 65%, 64% |
| | 3 lanes on four full cores: the API | 17.8 | **18.7** |
| The client boxes a request and keeps its agenda by turn. The benchmark fetches accounts together | 40,000/s: the generator's two threads | 10.1, 10.2 | 9.4, 9.5 |
| | 3 lanes, 24,000/s | 13.3, 13.7 | **14.4, 14.4** |

The runs with compression also had the changes to the client, the inlining and the table of convoys, and other loads on the machine. With one lane their p99s were 66 and 48 ms, against 30 and 34. We could not tell that from noise.
Naps moved 0.6 ms of the median trade from admission to intake, and left the sum no longer.

Compression costs the leader's loop 0.6 to 0.8 µs, about what it saves there in copies. Cross-partition transactions stay plain, since every sequencer reads them and slices would outgrow the log that bounds them.
So a drop now writes three times as many bytes to the logs' disks as it did.

These were **not measured apart:**

- A packed process wakes as many threads as its due turns need at once, up to half the processors. Before, one more woke each 0.5 ms, so 5 ms of slices took 2 ms. By arithmetic they now take 1.3 on eight cores.
  Its trunks are written when the round ends, or after 0.5 ms.
- A client with over 1,024 requests pending lets its frames fill for a fortieth of the usual wait, and 2 ms at most. At 2M/s, 24 clients would otherwise send 400,000 frames a second.
- **Relief needs 60,000 requests a second, and a loop that is 90% busy.** On the fleet, leaders were 80% busy with their ticks alone. Followers committed 30% of the trades, partly through relief, and so could not trail.
- Inlining the operations on times and numbers, mimalloc's unaligned calls, and prefetching in the gateway.

## What failed

| Trial | Result |
|---|---|
| The program's code on huge pages | Replicas that had them took 0 to 3% more than their siblings. The host may map the guest with small pages |
| Going through a sequencer's partitions only in the turns that concern them | Two leaders with it took 448 and 461 samples, and two without 485 and 463. The commit "Try looking at a sequencer's partitions only in the turns that concern them" has it |

**Wrong guess: that bytes were much of the loops' cost.** At Kestrel's load they are not: the turns are.

**The 13% more CPU of unpacked replicas** [on a quiet machine](packed-replicas.md#on-a-quiet-machine) did not come back. With 12 partitions, 3 lanes and 12,000/s, `394fbd71` took 270, 254 and 244 CPU-s a million, and `fcd08019` 259, 273 and 252.
But those four cores were full, so that is weak evidence.

## Not built

| | Why not |
|---|---|
| Clients that hold their frames until just before the tick | A stall would then make a request that has already waited miss its tick, which raises the p99 |
| Status broadcasts through the leaders | They are an eighth of the frames, and by estimate 2 µs a trade. But routes, detours and health all judge a sequencer by hearing it directly |
| The plain round, or compressing crossing trades for the wire | They are now half of the bytes. With ten lanes, planning and carrying them takes an estimated 3 µs a trade. It matters with thirty |
| The gateway's threads | At 400,000/s the gateway is a quarter of a leader's loop. At 2M/s we estimate 4.3 µs a trade for that loop, or 86% of it, so they will be needed there |

**At 2M/s the sequencer's gate will probably give way first.** It allows 1M requests a second, and halves that for each 15 ms or so by which ordering is late, whoever is the cause. A lane needs 200,000/s, so a delay of about 40 ms throttles it.
