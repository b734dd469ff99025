# 250,000 trades a second on eight cores

**The aim was a p99 of 25 ms at 25 CPU-seconds a million. Both are missed: 38 ms at 25.6, with none refused.** That is one run of 20 s on an idle Zen 3 machine, with a compiler profile of this load alone.
Before, the same load took 28 to 31 CPU-seconds, with a p99 of 51 ms at best. Those figures are from other hosts, which differ by a fifth.
This supersedes what [speed](speed.md#what-did-not-work) and [compiled procedures](compiled-procedures.md#then-the-cache) say of huge pages.

## Where a trade goes

| µs, all nodes together | Before, on a busy Zen 5 | After, on the idle Zen 3 |
|---|---|---|
| three replicas' cores | 15.6 | 14.7 |
| their checkpoints, merges and huge pages | 2.5 | 2.4 |
| the leader's API threads | 3.1 | 2.9 |
| its core and writers | 2.8 | 2.5 |
| two followers' cores | 2.2 | 2.2 |
| three logs | 0.4, in memory | 1.0, on a disk |

**We found no large step.** The profile of a replica's core is flat: the procedure is a sixth, waiting for prefetches a twelfth, and no other line has 3%. A skeleton takes 2.4 µs on each replica, so the floor is about 10 with the sequencers.

## Each change

Siblings do the same work, and agree within 1%. So a change that can be switched for one replica was measured beside its siblings, in one run. The rest are differences between profiles of a busy machine, and only rough.

| Change | Gain |
|---|---|
| A background thread gathers a replica's resident memory into huge pages | 6.5% of its core, by siblings. The whole cluster took 25.6 against 26.3 |
| The core's thread gets blocks of 8 to 512 KiB from mimalloc | 2.6% of a replica's core, by siblings, and 0.25 µs on the sequencers |
| A sequencer's threads ask for time slices of 0.7 ms | median 12 against 17 ms, and p99 38 against 103, in one run each |
| A batch's tickets and encoded requests lie together, and are prefetched | 0.6 µs of the leader's core |
| A warmed tag is found without the index, and a pack takes its checksum into the write buffer | 0.6 µs |
| A pack that grows gets a quarter more room, which the cache counts | 0.2 µs |
| Short strings and cells are built in their places | 0.3 µs |
| The write buffer is one run, and the lock tables shrink after a backlog | 0.5 µs of the cores. Checkpoints took no less |
| One lane's log is not compressed | 1.0 µs, which compression had just added |
| A busy node keeps its freed memory | not measured. On a fleet, a sequencer had spent a third of its time faulting it in again |

**Huge pages failed before because of who waited for them.** This kind of virtual machine takes about 4 ms to clear a fresh one. On first touch, the core's thread waits for that. `MADV_COLLAPSE` clears the page before it stops anyone.
It still costs about half a CPU-second for each replica, so it is done only for busy ones. It gave a sequencer 4%, which would not repay it while its log grows.

## What failed

| Trial | Result |
|---|---|
| Warming 12 or 5 tasks together, in place of 32 | 2% and 8% slower, by siblings |
| Checkpoints three times as large | merges saved 0.4 µs, and page faults doubled. On 32 cores the p99 was 57 ms against 30 |
| Encoding a new call by hand | kept, but the API's threads gained less than the noise |
| Replicas at a niceness of 5 | median 11.3 against 12.2 ms, but p99 48 against 38 |
| Spreading a checkpoint at 24 MB/s, for up to 1.5 s | p99 88 against 120 ms on eight cores, and 80 against 69 on 32. That host was slow and noisy, and the build had no fitting profile, so this decides nothing |

## Other machines

**400,000 trades/s on 32 cores and one disk** had none refused in six runs of about 20 s. The p99 was 30, 39 and 69 ms with the default settings, on three hosts. The slowest trades waited mostly for the syncs of the two logs.

**48 processes on eight cores** gain nothing from the time slices and the allocator's changes. Of 160,000 trades/s, 1.2% failed with them, at 47.2 CPU-seconds a million and a median of 93 ms. Without them it was 0.3%, 45.8 and 74 ms, in one run each.

## Not tried

By estimate: hashing sixteen requests at once on the API's threads, 0.3 µs. Sending results once for several turns, 0.4 µs for 0.5 ms of waiting. Fewer frames from clients, 0.9 µs for 0.75 ms.
