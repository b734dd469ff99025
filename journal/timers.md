# Timers

**Problem.** An auction needed an outside scheduler to close it, and that needed its own failover.

## Where a timer lives

The other options were argued, and not built.

| Option | Why not |
|---|---|
| The user's own rows, with a schedule in the configuration that names prefixes, a procedure and a token | An operator's step, which a restore loses. Each user designs a queue |
| A row under the auction's own tag, and an index by time in each store | It is local, and scales best. But checkpoints, state transfers, bulk stores and moves would all have to keep the index |
| One row whose key holds the due time | `now() + 60000` is what everyone writes, and that key differs in every run, so it can never be declared |
| **A row by name, and an entry that is first written at time 0, in one of 16 tags** | It costs one more small transaction, which moves the entry to its time |

So a timer is only rows and transactions, and the oracle, the change log, exports and moves needed no code. Sixteen queues bound the partitions that share the work. A call that sets a timer usually spans partitions.

An import may bring an entry before its timer, and the entry is then dropped. So putting a timer's row writes an entry too.

## Who fires it

**Wrong guess:** that the lane's leader could read each queue with an ordinary range. A firing that waits for a dead partition holds a lock within its queue's tag. The range would wait for that, and every later call that sets a timer would
wait for the range. So replicas read their queues from the cache, with no lock, and report only those that have entries. Without timers there is no message and nothing in the log. A trade pays a few comparisons and
one copy of its module's name, which was not measured.

`lockstep timers` does use ranges, so it may be refused during such an outage.

**Found by the simulator.** With a cache of 259 bytes, entries were evicted between their load and the next report, and timers never ran. A cold read is now repeated in the turn in which its rows come, and a queue's tag is never evicted whole.

## Failures and rights

An abort undoes the timer's deletion, so a second transaction postpones it. Doing both in one would not cover a call that is refused or too large, which never runs.

A timer can name only a procedure of the module that sets it, and procedures cannot write the queues' keys. It does not run as the setter's token: a listing should expire even after that token is revoked.
All timers share one tenant, so a flood of them delays other timers.

## Timings

Two runs of `tests/speed/pages.py`, on the busy machine of [ranges.md](ranges.md), with 2 partitions. Each timer ran exactly once.

| Timers | Late by, median | Most |
|---|---|---|
| 100 over 3 s, in an idle cluster | 63, 38 ms | 134, 115 ms |
| 20,000 at one moment | 1,089, 578 ms | 2,872, 1,689 ms |

An idle cluster cuts an epoch every 100 ms, and a timer waits for an epoch that has reached its time.
