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

## Numbers

One partition and its client on two cores of a busy machine, with 1,024 reads in flight. Each figure is the CPU of all nodes, from one or two runs of 2 s.

| µs for each read | `fcd08019` | strict | bounded, through a sequencer | bounded, at the replicas |
|---|---|---|---|---|
| a wallet | 12.8 | 10.1 | 5.8 | 4.6 |
| a page of 20 rows | 69 | 14.9 | 11.8 | 10.2 |

The replicas gave 120,000 pages a second. PostgreSQL gave 39,000 on the same cores, and 64,000 to 88,000 with pipelines of 32.

A wallet's read is mostly the API's work, with no one large part. These figures need batches: at 400 reads a second on each replica, every read wakes two
threads and costs about 75 µs, which is more than a logged read adds to an epoch that runs anyway.

## Wrong guesses

- **That every replica hears of every epoch.** An idle partition heard only at each heartbeat, so strict reads there took 100 ms. A replica that has readers is now told at once.
- **That clients would stay in their zones.** A client never goes back in time, so one answer from a current replica keeps it from those that trail.
  Answering all such reads from 120 ms ago would mend that for clients that only read, but a hot key's read would then walk 120 ms of the undo log. Such a replica [is now fed at once](watches.md#prompt-reads).
