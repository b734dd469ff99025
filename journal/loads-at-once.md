# A drop on one core: loads that need no job

**A replica now reads a cold key on the spot if the store can answer from memory. With 10 GB on a disk, a replica of one core then commits 97.7% of a drop, and is 91 to 95% busy.
So the aim of 70% with nothing refused is still missed.**

These are single runs of 30 s at `25898840`, on an idle 32-core AMD EPYC with one disk, and with no compiler profile that fitted. The load is that of `one-core-drop`, and the final checks passed.

| Data, and a replica's memory | Claims refused | Trades refused | Busy | µs a commit: all, executor |
|---|---|---|---|---|
| 10 GB, 4 GiB | 2.3%, all in the first 4 s | none | 91 to 95% | 15, 12 |
| 1 GB, 512 MiB | 2.7%, most in the last 3 s | none | 96 to 98% | 16, 12 |
| the same, [before](streaks.md#a-replica-of-one-core) | two thirds | | 100% | 45, 30 |

The guess is that the first seconds at full size go to reading wallets, which the benchmark has not used before. On virtual machines of one core, a build without the later changes below committed 42,000 of 62,000 requests a second.

## The problem

[An earlier trial](streaks.md#a-replica-of-one-core) committed a third of 60,000 claims/s on a replica of one core. A buyer with 50 KB of items is a loose tag, which is cached in part.
So the cache could not know that a claimed copy's key is new. Every claim asked for a job, and waited for it in six lock queues.

Those jobs hardly read anything. Per commit they made 0.11 read calls, because the store's filters answered. **The cost was in the waiting:** the executor's own thread took 14 of a commit's 20 µs.

## Options

| Option | Verdict |
|---|---|
| A cached list or filter of each loose tag's keys | Not built. Making it takes a scan of every layer, *estimated* at 30 µs. That pays only if a buyer returns many times, as in the scaled-down benchmark and in no real drop. |
| Small rows and stubs in a pack | Not built. It changes the stored layout, and stops helping once a few copies have overfilled the pack. |
| Holding a slice back until its cold rows have come | Not built. Unrelated trades would wait for the disk, and each claim would still have a load to account for. |
| **Asking the store on the executor's thread** | Chosen. It keeps no state, and works for a tag of any size and for a loan's home. |

`StateStore::get_at_once` reads filters and indexes from memory, and blocks with `RWF_NOWAIT`. It makes the same checks as any read. If it would wait, or finds damage, it says nothing, and the usual job follows.
The cache runs the ordinary `Load` against it (`state/cache/at_once.rs`), so the rules for late loads cover it. The simulator answers 85% of such reads in every fifth seed.

No allowance pays for these reads. So they get half of the thread's time by estimate, 5 ms at a stretch, and eight keys of a task. A file system that refuses `RWF_NOWAIT` keeps the gain from the filters.

## Each change

Unless it says otherwise: one partition, 20,000 players with 8 items of 6,250 bytes, 512 MiB and one core for each replica, data in memory, 2,000 trades/s and 60,000 claims/s. These are single runs of 8 s
on a 32-core AMD EPYC that also ran compilers, where equal builds differ by a third. So small gains are given as shares of a profile. Only the first build had a compiler profile.

| Change | Its own gain |
|---|---|
| before, at `e1107c4f` | 17% refused, 100% busy, 20 µs a commit |
| loads at once | nothing refused, 72 to 77% busy, 10.5 to 12 µs |
| The filters of all layers are fetched together | A look-up's own two functions fell from 8.0% to 3.4% of the replica. The next row, in the same build, is part of that. |
| An evicted loose tag leaves its last updated row for 16 more rounds | 30,000 evictions in place of 103,000, and half as many read calls on the executor's thread |
| Eviction stops after a few tags that cannot go | It had taken 11% of a replica with 10,000 players on a disk, and 41% on a virtual machine with 60,000 waiting tasks. The first is now 2%. |
| A task queues only for the tags that it competes for | A claim behind a cold buyer joins two queues, and not six. Not measured apart. |
| Pages grow by two rows, and a long row gets its page directly | Allocating and copying fell from 2.0 to 1.6 times the procedure's time, which is 3% of the replica. 100,000 players with items of 1,100 bytes. |
| Fewer searches and checks for an absent key | About 2% of the executor's thread, which is within the noise |

With four partitions and such buyers, 95% or more of hosted transactions ran in streaks, before and after. With 15,000 loans and 2,000 trades a second, a home was 35% busy in place of 66%, and the host 47% in place of 90%.
The p99 was 15 ms in both, with real-time scheduling. The later build also had other work on loose rows. Two earlier pairs ran without real-time scheduling. There the later build waited longer, and once refused 6%. The busy machine is the suspected cause.

## A backlog that fed itself

A replica that is slower than its siblings during a flood of cold scans ends with some 50,000 waiting tasks. It went through all their locks for its health report, even while it was behind and sent none.
It now makes no report then, and keeps a large one for longer. Beside two busy loops on its core, the executor's thread fell from 54% to 27% of the replica's CPU time, and the loads got the rest.

Admitting nothing while thousands of tasks wait for the disk would be simpler. But one token's cold reads could then stop checkout on all three replicas.

The same backlog killed two replicas of 4 GiB for lack of memory. Each task scanned 20 inventories, and three things had no bound: tasks that held a part of their rows, prefetches that were queued, and rows that a later task had locked.
Tasks now gather their rows in a window (`schedule/gathering.rs`), and an overfull cache evicts the rows of the others. A unit test of such a backlog had put 105 MB in a cache of 16 MiB, and now stays under 32 MiB.
A cluster with 1 GB did not show the fault, so the fix has not been seen at full size.

## Wrong guesses

- The earlier entry held that a list of keys, local chains and fewer stored rows were all needed. Two thirds of the cost went without them.
- Runs of 8 s in memory refused nothing, and promised about 70%. A disk and 30 s added 4 µs to a commit.
- The first version made its system call directly. The scripts that imitate a slow disk replace the C library's calls, so their disks would have seemed cached.
- A miss was first charged 4 µs. But it starts the disk read, which takes about 40 µs of CPU on a virtual machine.

## What is left

- No function has more than 4% of the profile. Loose rows and their memory are about a sixth, the store's look-ups a tenth, and checkpoints and merges a fifth.
- A wallet that is on disk only still costs a disk read. A drop right after a restart has one for each buyer.
