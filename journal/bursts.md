# What a slow trade waits for

**On eight cores it waits for a core, and not for the disk. On 32 cores with one disk, it waits behind discards and checkpoints. A slow claim on one key waits for its host's core.**
We had guessed that the disk made all three tails.

## The trace

`perf` recorded every switch of threads and every request to the disk, beside the longest wait of each 10 ms. The script is in the commit "Trial: trace what slow trades wait for".
The machine was an idle virtual one with 32 cores (Zen 3), and ext4 with `discard` and no journal. Tracing took about a tenth more CPU, so traced runs had longer tails than others.

| Load | In its six worst moments |
|---|---|
| 250,000 trades/s on 8 cores | Checkpoints and merges took 0.7 to 2.1 cores, against 0.5 on average. In two, making huge pages took half a core. Under one core was idle. No request to the disk took over 3 ms in the whole trace |
| 400,000/s on 32 cores | The disk was about 80% busy. In three, discards took 19 to 31% of its time, at up to 5 ms for one table. In the others, checkpoints took 18 to 26% |
| 200,000 claims/s on one key | The host's busiest replica used 77 to 100% of its core, and checkpoints took one or two cores. The slowest claims waited 63 ms at the gate, and 16 for both logs |
| the drop of 60,000/s | Nothing stood out. The p99s were 13.8 and 16.6 ms |

A busy log also deleted segments after each trim, and then filled new ones with zeros: 19 MB/s for three logs.

## The changes

- **Background work goes in steps of half a millisecond, with rests five times as long** (`storage/pace.rs`). Before, a checkpoint never rested, and a merge rested half the time.
- **The core says whether a checkpoint has time.** It has none once the next is due, or if a keeper, a move, a snapshot or a sibling waits for one.
  [An earlier trial](eight-cores.md#what-failed) judged by the time since the last commit, which would be wrong at the start of a burst. A checkpoint is now durable up to a second later, so a power cut has that much more to replay.
- **A removed table or segment is freed 2 MiB at a time.**
- **A log keeps the segments that it has needed lately,** up to 256 MiB.
- **Huge pages are made evenly between two scans.** Clearing a fresh one takes milliseconds, for which this kernel does not preempt.

