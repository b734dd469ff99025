# Work that waits for a dead partition

## The problem

An outside review killed a partition while a few large requests that named it were in flight. With a budget of 512 MiB, three reads of 7 MB stopped
every trade between two healthy partitions, and three updates of 6 MB stopped a healthy partition altogether. A full inbox took row sets only for the oldest
unfinished epoch, and a full task queue admitted nothing. Both rules assumed that the oldest work would finish.

The review also sent twelve reads of eight partitions each. The host fetched all their loans at once and did not count the fragments.

## Row sets

| Option | Why not |
|---|---|
| Drop a stuck task's loans after a time | A backlog behind a hot key looks the same as a dead partition, and would have to fetch its loans again one round trip at a time. The fetching of large loans would still be unbounded. |
| Reserve room for the oldest task first | The oldest task may be the one that waits for the dead partition. |
| Reserve each loan's allowance | The allowance is only a bound, and a trade on credit has the full 8 MiB. |
| **Reserve room for a task once all its row sets are known to exist** | Chosen. |

A row set that finds no room, or the first fragment of a large one, tells the host that the row set exists and how large it is. A task that holds its locks and has such an
*offer* for each row set needs no other task for its rows, so the room that it *books* comes back. Bookings have a pool of their own, which stuck work cannot enter.
The essay in `executor/src/exchange/inbox/room.rs` has the rules. Three cases needed more:

- A sender can die between its offer and the fetch. The booking lapses after three of the longest timeouts, 1.2 s by default, and other large loans wait for that long.
- A shared loan outlives its first user's booking. If another booking needs the room, the host keeps only the rows that were changed, and fetches the loan again.
- A checkpoint would copy the booked loans, so it too keeps only their changed rows.

Stuck tasks keep what they hold in the first pool for the whole outage. Row sets over 8 KiB may fill only half of that pool, so they never displace a trade's.
A row set that finds no room there needs a booking, which costs at least one more round trip.

## Bookings and the sent log

The first argument for bookings said that a booked task waits for no other task. That was false once a task could also wait for room in [the sent log](sent-log.md). A review made a younger task book the
inbox and then wait for the sent log, which only an older task could free. The older task could not book, and both partitions stayed stuck after every node was back.

| Option | Verdict |
|---|---|
| Let a booked task pass the sent log's bound | Any number of tasks could book in turn, so the bound would be gone. |
| Let an older task take a younger task's booking | It ends the deadlock, but a task that waits for a dead receiver would still hold up all later large loans. |
| **Give up the booking while waiting for the sent log** | Chosen. The task's loans may be dropped, and are then fetched again. |

The essay in `executor/src/exchange/mod.rs` now argues freedom from deadlock for all the resources together. The seeds draw small shares for both the inbox and the sent log, but had not met this order of events,
so a story in `stuck.rs` plays it.

## Arguments

A separate share for stuck tasks would only move the limit, because admission bounds each sequencer's and each token's requests, and not their sum. So a checkpoint now
stores the arguments of stuck transactions under keys of their own, and each task reads its arguments back when it can run. Keeping them in the checkpoint's summary would not do,
since every checkpoint writes the summary again. Arguments move only once they take a quarter of the share for tasks, so an ordinary backlog does not touch the disk.
A task that has read its arguments back and must then wait for another partition can give them up again.

## Measured

Single runs with real processes and a budget of 512 MiB, on a machine that other builds and tests were using.

| | Before | After |
|---|---|---|
| Trades between healthy partitions that failed, beside three stuck reads | 100% | none of 2,601 |
| Trades within the healthy partition that failed, beside three stuck updates | 100% | none of 2,642 |
| Peak memory of the host's three replicas, under twelve wide reads | 897 to 956 MiB | 159 to 194 MiB |

This change alone did not save checkout from the wide reads: 35% was still refused as `overloaded`, against 56% before. That is a matter for admission and for the lenders' sent logs.

## The simulator

Seeds that owe service now end with a partition's outage and large requests in flight. On the old executor, seed 4 failed. With production's share for tasks, so that
only the inbox could fill, seed 9 failed. The seeds also send heavy writes, and demand service after a fault as well as during it. With the rest after a fault [put back as it was](simulated-costs.md), seed 126 fails, which the simulator could not show before. The first version of those writes created
thousands of rows, which a seed that transfers one row a round trip could not copy in 30 s. The writes now delete absent keys, which weighs the same.

## What remains

- The keys of a stuck task stay in memory, because they are its locks. Enough of them still fill the share for tasks: [the guarantees](../docs/guarantees.md#what-is-not-promised) say how many.
- One transaction's loans must be in memory together, and a shared loan is as large as all its users' portions. Only admission bounds those sizes.
- What finished transactions wrote to a shared loan stays in memory until the loan's last user has run.
