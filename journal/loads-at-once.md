# A drop on one core: loads that need no job

**A replica now reads a cold key on the spot if the store can answer from memory. At a tenth of its real size, a replica of one core then refuses none of a drop.**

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
| Eviction stops after a few tags that cannot go | It had taken 11% of a replica with 10,000 players on a disk, and 41% on a virtual machine with 60,000 waiting tasks. Later profiles show about 1%, but those two cases were not run again. |
| A task queues only for the tags that it competes for | A claim behind a cold buyer joins two queues, and not six. Not measured apart. |
| Pages grow by two rows, and a long row gets its page directly | Allocating and copying fell from 2.0 to 1.6 times the procedure's time, which is 3% of the replica. 100,000 players with items of 1,100 bytes. |
| Fewer searches and checks for an absent key | About 2% of the executor's thread, which is within the noise |

With four partitions and loose buyers, 98% of hosted transactions ran in streaks, before and after. The homes were about 30% busy in both, with 15,000 loans and 2,000 trades a second. Their caches held most buyers whole, so that run says little about cold homes.

## A backlog that fed itself

A replica that is slower than its siblings during a flood of cold scans ends with some 50,000 waiting tasks. It went through all their locks for its health report, even while it was behind and sent none.
It now makes no report then, and keeps a large one for longer. Beside two busy loops on its core, the executor's thread fell from 54% to 27% of the replica's CPU time, and the loads got the rest.

Admitting nothing while thousands of tasks wait for the disk would be simpler. But one token's cold reads could then stop checkout on all three replicas.

## Wrong guesses

- The earlier entry held that a list of keys, local chains and fewer stored rows were all needed before nothing would be refused. None was.
- The first version made its system call directly. The scripts that imitate a slow disk replace the C library's calls, so their disks would have seemed cached.
- A miss was first charged 4 µs. But it starts the disk read, which takes about 40 µs of CPU on a virtual machine.

## What is left

- No function has more than 4% of the profile. Loose rows and their memory are about a sixth, the store's look-ups a tenth, and checkpoints and merges a fifth.
- A wallet that is on disk only still costs a disk read. A drop right after a restart has one for each buyer.
