# Recovery

## A checkpoint in the middle of an epoch

**The problem.** The plan was to keep each epoch's writes apart, and checkpoint only complete epochs. But
one transaction that waits on a dead partition leaves its epoch incomplete on a healthy one, for as long
as the outage lasts. That partition would take no checkpoint, its write sets would grow, and it would pin
every lane's log.

**The choice.** There is one version of every row, and a task changes the state in a single step as it
finishes. A checkpoint is the state as it stands, plus the unfinished tasks. The hash at an epoch still
exists, because the hash is a sum: each epoch adds up what its own tasks changed. It also removed a
look-up in several write sets from every read. In one benchmark run, 4 of a replica's 7 checkpoints had
unfinished tasks, so the path is an everyday one and not a rare one.

## A dead partition and the log

Replicas write no log, so a partition that is down needs the lanes' logs from its checkpoint on.

| Option | Why not |
|---|---|
| Keep the log, and refuse everything when it is full | one partition of 200 stops all the others |
| Each dispatcher writes the slices to a file of its own | replacing the dispatchers one by one loses them |
| **The lane's leader writes the slices into the log again** | chosen: as durable as the log, and nothing new to replicate |

Little is ordered for a partition once it is throttled, so the copy-forward stays the size of one checkpoint interval.

## Fetching state

Copying the donor's files would be quickest for an empty replica, but cannot resume from another donor, and
sends 10 GB to a replica that lacks 60 MB. Instead the fetcher sends the digests of its rows, range by range,
and gets back the rows that differ. One mechanism then covers empty, old and half-fetched stores.

Measured on separate machines: one partition of 200,000 players and 10 GB, each replica on one core with
4 GiB, a round trip of 2 to 3 ms, 2,000 trades/s, one run ([by second](figures/recovery-10-gb.csv)).
To be 30 minutes behind, the replica missed 3.6M trades, made at 30,000 a second.

| | Target | Flat out (`4dfbd01`) | Paced to 64 MB/s, in eight streams (`f91bebb`) |
|---|---|---|---|
| 3.6M trades behind, serves again | 2 min | 66 s | 57 s |
| empty, serves again | 5 min | 122 s | 173 s |
| p99 over the five minutes that hold both | 25 ms | **33.6 ms**; worst second 64 | **42.0 ms**; worst second 82 |
| p99 with no fetch, on the same machines | | 25.0 ms | 44.4 ms, just after loading |

Nothing failed, but the p99 misses. Flat out, the donor hashes 10 GB on the core that also executes, and the first answer
of two busy replicas is late too. So we spent some of the spare time on pacing. The two columns are from different machines, and
the second's were so noisy that the generator itself ran 10 ms late at p99. A paced fetch did not show above that noise, which
is all that this run can say.

**The first attempt killed two of the three replicas.** Loading players is a small call that writes 5 MB, and the
bound on unstored writes was looked at only between feeds. Now nothing runs while the journal is full. The survivor
then had a median wait of 4.5 s, at 86% of its core. Each player's 50 KB shared a block with the wallet, so a cold
wallet dragged such a block through memory from every file that it looked in. Values over 1 KB now stand apart in the
store, and the same load had a median of 13 ms and a p99 of 25.0. We changed both at once.
