# Moving slots

**Problem.** Partitions were fixed for a cluster's life, so an owner had to buy the last year's fleet on the first day.

## Who carries the rows

| Option | Verdict |
|---|---|
| Lock the slots, and send them whole | A slot of Kestrel's has 122 MB, so the pause would be seconds. Argued only |
| A client reads a settled snapshot, and installs it by transactions | The first design. Every byte passes the operator's machine, and nine sequencers' disks beside checkout's. It needs a new operation at the gateways, pauses of a replica, rounds to catch up, and a client that is trusted with the switch. Not built |
| Replicas copy outside the log | A replica that replays the switch would need its own copy again, and an old disk has none. Argued only |
| **Pages are row sets, and steps are in the epoch log** | Built. Replay, archives and state transfer needed no change |

The operator only adds a move to the configuration. Replicas ask for each step, and the epoch leader orders it when majorities of both partitions have. So a move goes at the pace of the
second-slowest replica, finishes without its operator, and is all in the simulated cores. A wish that is false or late can only cost time: a handover sends whatever is left, and the end of a move purges whatever is left.

## Equal pages without a lock

Row sets must be the same from every replica. Locking the slots for each page would give that, but would keep 1% of all traffic waiting for disk reads throughout a resize. A partition that died with
a loan out would also take those slots with it, at any moment and not only at a switch.

So a page is the slots *as of* the step before. The source notes each write with its epoch and the value that it replaced, and undoes the later ones in what it reads from the store. Three things needed care:

- **Sums of deposits** are carried across epochs, differently on each replica. None may now pass a step.
- **A receipt** can be replaced once the horizon has passed it, and nothing has its old value then. Freezing the horizon during a move was not enough, since a slow replica may make a page after a
  cancellation. So a slice that moves the horizon locks the slots, on just those replicas that still owe a page.
- **Records** were to be listed from the index in memory, where a slot's had been kept in eight shards for that purpose. That reads a thirtieth of the index for each slot, on the core's thread.
  A job now scans the stored chunks once for each move, and the sharding is gone.

**Wrong guess.** That writes could be noted when their task finishes. A task that installs a page writes in several attempts. In a replay, those rows were noted under the next task to finish, as writes of a later
move of the same slots. Seed 65 found that, the only failure in the first 200.

## Records whose windows have ended

Each replica evicts those when it needs the memory, so no page that holds them can be the same from all three. They were first left behind, and a late repeat got *unknown* after any move. That weakened a promise.

| Option | Verdict |
|---|---|
| Agree in the log on the oldest record to move | A replica that replays the move may have evicted more already. Argued only |
| The target fetches them outside the log | A replica that was down would never have them, and its *unknown* could be the first result. Argued only |
| **A second part of the page, which replicas need not agree on** | Built. Copies are compared without it |

They go newest first, so pages differ only once one replica has run out. Each states the range that it covers, and the target trusts only an unbroken one. Oldest first, one change of source in mid-move would have left a gap.

Below that range the target must not say that an id never ran. It first raised its one time for evicted records, for all its slots. A look-up of an earlier epoch that was still
queued then got *unknown* too, in about one seed of 300. The time is now kept for each set of adopted slots.

## Requests that were routed by the old map

The first design had gateways plan everything that names a moving slot, and expire older batches. But a look-up must run at its id's home, and the planner may bundle it elsewhere. Instead the assembler makes a
misplaced local transaction a no-op, and its gateway sends another copy. That extra trip overlaps the pause, and gateways need not know that anything is moving.

## Joining

A new partition needs the catalog. As a row set, it would have had to be byte for byte the same from replicas that keep different builds, and later deploys would have had to wait for it. A joining partition has no other
state, so each replica takes any later checkpoint's catalog from partition 0.

The design never used a number twice, so that an old folder could not pass for a new one. But every client and tool assumes partitions from 0 up. A returning number has a new first watermark, so an old folder is just an old disk.
Half of the simulator's removed replicas keep their folders. Watermarks were judged for a lane's partitions together, which is unsafe once one writer knows of more partitions than another. Each now rests on its own.

Addresses are not in the configuration, which goes to every partition at each change. A new replica claims its name as a replacement does, which also fences an earlier machine of that name.

**Wrong guess.** That a join is just a replacement. Its claim was only in its folder, so on an empty or old one the replica heard that it had been replaced by its own address, and stopped.
Claiming again by itself would let a copy with the same host name fence its original. So the replica takes up the *same* claim, which leaves it where a founder on a lost disk is, and dial-back keeps copies out.
A join's lot is a hash of its addresses, which tells it from a replacement at the same address. That one still stops its predecessor.

Registrars cannot change, so those of a retired partition keep running. Changing them is a change of quorum that a sequencer on an old disk would not know of.

## The slot map

A flat map takes 16 KB or more, and a resize changes it several times a second. It is encoded as runs, in the order in which the first map dealt the slots. From 2 partitions to 16, then 4, then 1, the whole
configuration stays under 1,000 bytes.

## The pause

In the simulator, with 1,000 trades/s and 1,000 claims/s:

| p99 and longest wait, in ms | Trades | Claims |
|---|---|---|
| nothing moves | 22, 25 | 22, 23 |
| the drop's own slot moves | 23, 27 | 24, 28 |
| from 2 partitions to 6 | 23, 32 | 24, 35 |
| from 6 to 3 | 22, 39 | 23, 32 |

The longest wait grows by 10 to 15 ms with 1 ms between nodes, which is a loan, its return and the handover.
A move first had 128 slots, since two at a time of 512 raised the simulator's p99 from 21 to 33 ms. But a drop's claims wait at every switch, however small, and each move costs checkpoints. One at a time of 512 gives 23 ms for trades and 24 for claims.

## The plan

Sizes come from the indexes of the store's tables, so nothing is counted or stored for them. Loads come from one change in 64 to the slots' hashes, since a counter for each write would be a cache miss.
Both are rough, and a plan that believed them would move slots at every run. So only slots far above the mean have weights of their own.

Placing those greedily by one weight moved some again at a second run. They now move only while that lowers the sum of squares of both the sizes and the loads.

## The size of a page

It was first a constant of the replicas. Seed 306 then put a page of 180 KB into a sent log whose share was 4 KB. No real budget has a share under 32 MiB, but a replica could not have adapted,
since its siblings must make the same page. Two releases with different constants would have diverged for the same reason. So the size is now part of the move, and whoever proposes it chooses.

## With real processes

**Splitting 1 GB** of 250-byte rows, under 2,000 trades/s (`tests/speed/run.py --loads split --scale 0.1`). One page an epoch is 51 MB/s, which is the limit of one copy.

| Change | Copied | Measured |
|---|---|---|
| none | 8 MB/s | on a busy machine, in memory |
| A purge takes its rows from its reading | not alone | Loading each again had been 30% of the source's CPU. Loads are now 7% |
| Four steps may be open, since each took four epochs there and back | 26 MB/s | the same machine, with real-time priority |
| One copy at a time, of 512 slots | about 23 MB/s | the same |

On an idle machine of 32 cores, `4f466fc5` lacked only the last of those. It split the partition in 25 s in memory, while the seconds' p99 rose from 7.6 ms to about 10. With all nodes on one disk it took 27 s, and p99 rose from 10 ms to about 35,
which misses the limit of 1.5 times.

Open steps first ignored the sent log's share, and seed 1067 passed its bound. A source now allows them only while it has room for all their pages.

**From 2 partitions to 16, and then to 4,** under 16,000 trades/s and 60,000 claims/s (`--loads resize`). Every run passed the benchmark's check.

| Build | Where | Took | Worst second's p99 | Failed |
|---|---|---|---|---|
| `4f466fc5` | idle machine, one disk | 23 s, and over 14 s | 383 ms for trades | 0.15% of claims |
| the same, with two lanes and not four | the same | 23 s, and over 15 s | 245 ms | 0 |
| `4f466fc5` | idle machine, in memory | 19 s and 12 s | 65 ms | 0 |
| just before `4f466fc5` | busy machine, in memory, real-time priority | 14 s and 8 s | 33 ms | 0 |
| with the changes below | the same | 16 s and 8 s | 28 ms, and 13 while it grew | 0 |
| with the changes below | busy machine, busy disk, real-time priority | 30 s to grow | 86 ms, and 46 before it began | 0 |

Small moves ended 15 times a second, and each took nine checkpoints of several syncs. And `lockstep up` started 42 replicas at once. So:

- **`up` starts ten nodes a second.** The second of the starts went from 28 ms to 11.
- **A move has 512 slots, and a partition one copy at a time.** That is a third as many moves. With 256, the waits were the same, and growing took 21 s.
- **A move's checkpoint waits for eight times as long as the last one took,** so a slow disk slows the resize. On the busy disk, the median second went from about 44 ms to 35, and growing from 18 s to 30. That disk is too noisy to be sure.

**On an idle machine's disk,** with the moves of `e1107c4f`, growing took 27 and 25 s, and shrinking 14 and 15 s. Nothing failed, but the worst seconds had 248 and 187 ms, and a fifth of all seconds passed 50 ms.
Both runs had such a peak when `up` killed 36 replicas and their folders were deleted. One had another at the end of the growth, whose cause was not found. The shrink's copies reached 104 and 124 ms.

| Change | On the busy machine's disk |
|---|---|
| `up` stops ten nodes a second | the end of a shrink has 21 to 24 ms, like the seconds before it began |
| pages of 64 KB, not kept | growing took 46 s and not 28, and its worst second had 52 ms and not 42 |

The worst second of the shrink's copies still had 44 and 62 ms there.

## A replica that lags

In a split of 10 GB on machines of one core, one source replica fell behind and never recovered. A move goes at the pace of a majority, so the third replica queues its steps. Each step compared its 512 slots with those of
every other in the queue, which took 60 to 81% of the core. Smaller splits had ended before that showed. Queued steps are now indexed by their sets of slots, and each is woken by the one before it.
A source replica that was paused for 5 s in a split of 0.4 GB then caught up in about 3 s.
In a split of 2 GB, one whose reads were delayed for 40 s fell 7,600 epochs behind. Its core stayed under 40% busy, and it then caught up and passed `lockstep verify`.
