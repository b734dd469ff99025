# Toward 200,000 claims a second on one key

**A drop was bound by the host's core and by the disk. The host now runs a drop's claims as *streaks*, straight from the slice, and the logs write half as much.
That raised the limit from 150,000 to about 190,000 claims/s on the slower of two machines, so the aim is still missed.
A one-core replica whose buyers are on disk still carries only a third of the drop.**

Unless it says otherwise: 12 partitions, 4 lanes and 2.4M players on one 32-core AMD EPYC, in single runs of 8 to 25 s. An *idle* machine ran nothing else, and a *busy* one also ran compilers.
No changed build had a fresh compiler profile.

## What limited it

[An earlier scratch program](chains.md) put a claim at 2.4 µs on the host, and yet 120,000 claims/s failed. That program had no procedure and no sockets. With the real procedure it takes 2.8 µs at best,
and 4.3 as a median on the busy machine. In the cluster, a claim took 4.2 µs there, and 6.3 on the idle machine, so the host was saturated at 150,000/s. The procedure was a quarter of the time on both.
So the second machine was slower throughout. The guess is that its virtual cores shared physical ones.

| Share of the host's core at `a6335d4b` | |
|---|---|
| the procedure, with its host functions | 24% |
| gathering, writing, hashing and returning rows | 20% |
| queues, warming and decoding | 22% |
| taking in loans | 5% |
| the allocator, and copying | 15% |
| the kernel | 6% |

The disk was the second limit. At 150,000 claims/s the cluster wrote 526 MB/s, or 3.5 KB a claim, to a disk that takes about 720 MB/s from one writer. Logs were 283 MB/s, because each entry is synced by its lane and by two deputies:
nine times. Checkpoints were 200 MB/s, and came in bursts. The host's sent log asked all eleven homes for one at the same moment, and the slowest requests then waited 350 ms for the two logs.

**Wrong guesses.** No window or quota was the limit. The gate followed the host's pace, and the sent log stayed under a third of its bound. The gate for locks passes only about 165,000 claims/s, but the gateways' windows carry the rest.
`perf record` on 45 threads raised a drop's p99 from 11 to 30 ms, so seconds with a profiler say nothing of waits.

## Each change

| Change | Its own gain |
|---|---|
| LZ4 for log records of 12 KiB or more | Logs take 950 bytes a claim, and not 1,890. Compression is a quarter of the log threads' time. On a sample of a log, Zstandard's output was half as long, at a third of the speed. |
| A keeper asks its largest pile first (`model/reclaim.rs`) | Homes checkpoint in turn, and no more often. The effect on waits was not measured apart. |
| A hash that keeps neighbouring loans together; buffers sized at once; a chain's rows warmed once | Not shown. In profiles, the allocator and copying fell from 15% to 10%, but the procedure's share did not rise. |
| **Streaks** | 28,600 to 22,300 instructions a claim, and 17% less time, in the scratch program with both builds on one core. |

With the first three, the idle machine still refused 26% of 200,000 claims/s. Its drop of 60,000/s with bots had a p99 of 14.2 ms for trades and 17.1 for claims.

With data in memory on the busy machine, and real-time scheduling, a build that formed no streaks refused 11% of 200,000 claims/s. With streaks it refused none, at a p99 of 14.4 ms, and the host was 83% busy.
The second build also had changes to the handling of overload. With that machine's busy disk, a later build refused none either, but had a p99 of 79 ms. Its host was 71% busy, and the slowest claims waited for the logs.

On the idle machine, with data in memory, streaks held 200,000 claims/s at 16 to 21 ms for the first nine measured seconds. The host was then saturated, and **3.3% of the run's claims were refused.** Why a claim grows dearer
during a run was not found. The runs with data on disk lost 1 to 9 cores to other virtual machines. They refused 15% and 39%, and the drop had a p99 of 30 to 38 ms for trades and 36 to 44 for claims. Its quiet seconds had 12 and 14.

Two further changes were aimed at the disk:

- Checkpoints compress the sent log. The host's three replicas then wrote 48 to 65 MB/s, and not 79.
- *Not kept:* a checkpoint began at 64 MB/s, for up to 400 ms. The noisy runs above were its only trial, and could not judge it. It is the commit "Spread a checkpoint's writes when there is time to spare".

## Streaks

[A bundle as one task](replica-path.md) was first designed with one loan for each home and epoch, and [that was rejected](chains.md): one locked wallet would hold up all the others. Streaks keep the half of that design that
saves the host's time, and leave loans as they are.

- The planner marks each hosted transaction that needs the same keys of its host as the one before. The host queues a run of those as one follower of a chain, without decoding it.
- Their loans have a range of numbers, so the inbox can take them without knowing their users. They stay encoded.
- Each member is decoded over the one before, just as it runs. The hot row is read, written and hashed once a turn.
- A member whose loan is late or shared becomes an ordinary task, and the streak goes on after it. A checkpoint holds members as ordinary tasks.

Both kinds commit in `Performer::run`, and differ only in where their rows are (`schedule/rows.rs`). In the scratch program, 530,000 results, their returns and the state hash were the same with and without streaks.

The first version formed no streak of calls, because it took the length of the module's name for the number of arguments. The simulator's story used updates, and passed. So random seeds now also get rushes of calls.
Of 234 such seeds, one failed: 2021 passes the simulator's bound on the inbox by 5 KB, in the pool for bookings. It fails with the same bytes when streaks are off, and has not been fixed.

## Why replicas asked again for row sets

A row set is asked for once it is 40 ms late, and a home cannot tell a lost return from one that its host has not made yet. So whenever a replica of the host is that far behind, every home in its pipeline asks for every return.
At 150,000 claims/s, with no bots and a saturated host, that was 7M requests in 25 s. With bots, and a host that kept up, there were none in three runs, and 218 in a fourth whose machine stalled.
So bots are not the cause. They only make a claim dearer, which put the earlier, slower host behind. That last step is an inference.

## A replica of one core

[Loads at once](loads-at-once.md) supersede this section.

With `make speed FLAGS='--loads one-core-drop --scale 0.1'`, on the idle machine, **20,000 of 60,000 claims/s committed,** and the replicas were 100% busy. Streaks do not apply, since there is one partition.

A commit took 45 µs: 30 on the core thread, 10 in loads, 2 in checkpoints and 2.5 in compaction. A buyer with 50 KB of items is a loose tag. The cache cannot know that the claimed copy's key is new, so every claim
waits for a load, and every claim therefore joins six lock queues. About a sixth of the core's time was the overload's own cost: counting stuck tasks, and copying them into checkpoints.

The trades alone [take 36%](own-tables.md) of the core, which leaves 5.7 µs for a claim within 70%. Checkpoints and compaction take most of that. So nothing was built. It would take at least these:

- a tag's first load that lists its keys, so that a new key needs no load;
- followers that also hold implicit locks, so that local claims form chains;
- fewer stored rows for each claim.

## What is left

- The procedure is now half of the host's instructions. A claim makes 29 host calls.
- One claim in twelve has its buyer on the host, and takes the lock queues.
- A home takes about 10 µs for each loan, so the homes' 33 replicas use more CPU than the host's three.
