# Reads outside the log

A read went through the log, took locks and ran on three replicas. A page of 20 rows cost 79 µs of CPU, as much as 3.5 payments,
and one stuck listing stopped every page of its storefront. [The manual](../docs/reads.md) says what reads do now.

## How a replica knows its age

| Option | Why not |
|---|---|
| compare the epoch's time with the replica's clock | it needs clocks that are set, and the log's time stands still while they disagree |
| count from the last feed | a deposed or cut-off sequencer goes on feeding old epochs, and a feed can lie unread through a pause |
| have a sequencer poll the epoch log's majority | a second proof of leadership, which would have to allow for restored disks and eras all over again |
| **have a batch ordered, and count from asking** | chosen. It rests only on the log's own safety, and measures one interval on one machine |

The batch is a *barrier*. Under load it is one that was going anyway. The epoch before it is a *floor*. A node asks for floors only while it has readers.

## Which epoch a read gets

The first idea was the newest *complete* epoch. But one stuck loan keeps every later epoch of its partition incomplete, so all
pages there would grow too old a second into any pause. Only the read's own rows have to be finished. So a replica takes the newest admitted epoch, looks for
unfinished tasks that may write those rows, and steps back to before the oldest. An undo log gives the values that later tasks have replaced. It is kept only while there are readers.

A page ends at its last row, so a stuck listing beyond that does not count. Locks could not say so, since nobody knows beforehand where a page ends.

Several partitions are asked for one epoch. If one can give only an earlier one, the others are asked again for that.

Watches can start from `executor/schedule/past`: `Scheduler::read` gives rows at an epoch, and `Past::note` sees each finished write with its epoch.
