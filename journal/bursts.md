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
| 200,000 claims/s on one key | The host's busiest replica used 77 to 100% of its core, and checkpoints took one or two cores. In an untraced run on another host, the slowest claims waited 130 ms at the gate, and 20 for both logs |
| the drop of 60,000/s | Nothing stood out. The p99s were 13.8 and 16.6 ms |

A busy log also deleted segments after each trim, and then filled new ones with zeros: 19 MB/s for three logs.

## The changes

- **Background work goes in steps of about a millisecond, with rests nine times as long, of at most 10 ms** (`storage/pace.rs`). Before, a checkpoint never rested, and a merge rested half the time.
- **The core says whether a checkpoint has time.** It has none once the next is due, or if a keeper, a move, a snapshot or a sibling waits for one.
  [An earlier trial](eight-cores.md#what-failed) judged by the time since the last commit, which would be wrong at the start of a burst. A checkpoint is now durable a second or two later if it is large, so a power cut has that much more to replay.
- **A removed table or segment is freed 2 MiB at a time.**
- **A log keeps the segments that it has needed lately,** up to 256 MiB.
- **Huge pages are made evenly between two scans.** Clearing a fresh one takes milliseconds, for which this kernel does not preempt.

## Results

Hosts differ more than these changes do. So one run switched between the variants every 2 s, in random order, and windows in which other tenants took over 0.3 cores were left out.
Each figure is a percentile of the longest waits of 10 ms, which is stricter than one of all trades. A slower variant leaves some work to the next window, which flatters it. The log kept its segments in all variants, so that change's own gain is not known.

| Median / p90 / p98, in ms | 400,000/s on 32 cores, 15 windows each | 220,000/s on 8 cores, 10 to 13 each |
|---|---|---|
| no rests | 18 / 31 / 77 | 25 / 52 / 98 |
| rests five times as long | 18 / 22 / 27 | 26 / 64 / 101 |
| **nine times** | **18 / 21 / 26** | **21 / 36 / 50** |
| five times, and a replica yields after each turn | | 22 / 51 / 108 |
| five times, and replicas have time slices of 1 ms | | 24 / 54 / 93 |
| five times, and background threads have `SCHED_BATCH` and long slices | | 20 / 50 / 127 |
| five times, and gates ignore the measured wait | | 24 / 43 / 66 |

On 32 cores the gain is clear. On eight it is within the noise: that host needed 30 CPU-seconds a million, and lost 0.1 cores to others. The parts of the change were not measured apart.
Afterwards, a merge's step was doubled to 1 MiB, so that large stores merge as fast as before.

**The tail on eight cores follows the CPU that a trade takes.** At 250,000/s, the build without these changes had a p99 of 25.3 ms at 25.2 CPU-seconds a million, in one run of 11 s. At 30, on another host, the median alone was 30 ms.
At 28, a pause of 30 ms took 0.2 to 0.8 s to work off, whether the gates were open or not.

| Also tried, on the saturated host, with six windows each | Median / p90 |
|---|---|
| no rests; five times; nine times | 56 / 153; 44 / 135; 38 / 88 |
| sequencers at real-time priority; replicas at a niceness of 4 | 100 / 126; 82 / 148 |
| time slices of 0.1 ms for the logs | 52 / 98 |
| `SCHED_IDLE` for background threads | 29 / 47, but a whole run on the first host had a p99 of 32 ms against 25. A thread cannot leave that class without privilege, so another program could starve checkpoints |

On that host, rests did nothing for one key, where 1.7% of 200,000 claims/s failed. Nor did they help the drop, which had p99s of 12.4 and 14.3 ms over both variants.

## Twelve minutes at 400,000/s

By arithmetic, no record is evicted that soon. Records then take 33 GB on the 18 replicas' disks, and all files about 40 GB. A replica takes about 1.3 GB of memory. The longest run was 92 s.

## Not tried

Without a journal, ext4 writes a log's inode at most syncs, because its time of change has moved. That is an eighth of the disk's time, and we know of no safe way for a program to avoid it.
