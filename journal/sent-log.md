# The sent log: who is stopped, and what enforces its bound

## The problem

A partition keeps the row sets that it has sent until their receiver has a checkpoint. Three rules limited that sent log, all through health reports to the sequencers.
A token was refused at a quarter of the room, a receiver was refused once the room was full, and everything was refused at twice the room. An outside review and the simulator found four defects.

- A quarter of the room is exactly the amount after which a receiver first takes an early checkpoint. With no fault, 300 reads a second of two 100 KB values got the same token's checkout refused.
- The quota ignored the receiver. With two replicas of partition 2 down, all trades between partitions 0 and 1 were refused.
- The rule for receivers ignored the token. A read-only token that filled the log got every token refused.
- Reports come late, so the log passed its share by whatever had been admitted meanwhile (seeds 5680 and 6474).

## Who is stopped

One rule replaces the three. Bytes are billed to an account for each receiver and tenant. An account's heavy requests are throttled once it holds more than is still free, and its light requests at
twice that. An eighth of the share never counts as free, and is divided evenly between the accounts, so that a burst in one account does not stop the small ones. A lone account's heavy requests
stop at 1.75 times the amount for a checkpoint. Accounts are stored in the checkpoint, so a restart does not forget whose rows are kept.

The separate refusal for loans is gone: the code is `overloaded`, and `over_quota` now concerns only idempotency records.

## What enforces the bound

| Option | Verdict |
|---|---|
| Report the log full earlier | It cannot be enough. Seed 6474 had a share of 2 KB and held 108 KB. |
| Drop row sets | Their receiver could never replay. |
| Admit no slice while the log is full | A partition that cannot checkpoint would stop its healthy lenders altogether. |
| Keep row sets on disk | The only bound with no exception. It needs new jobs, and a new form of checkpoint and state transfer. |
| A task waits for room | Chosen. Only the tasks of an account that has used its part of the reserve wait. They keep their locks, like tasks that wait for a loan. |

The wait needs one exception. A watermark covers whole epochs, so a receiver frees nothing of an epoch until it has all of that epoch's row sets. A task therefore waits only while an earlier epoch is kept for
its receiver. Room is also tested before a row set's size is known. So the log can pass its share by one epoch's row sets for each receiver, and by one row set for each account. Only admission's windows bound
one epoch. The excess no longer grows with the delay of a report, the length of a backlog, or a replay.

## Results

These runs had three partitions, one token, 200 trades a second between partitions 0 and 1, and the reads above. The machine was shared and overloaded.

| Checkout refused | Before, one run | After |
|---|---|---|
| With no fault | 8.1% | none in three runs |
| With two replicas of partition 2 down | 100% | none in two runs |

With no fault, up to 6% of the reads were still refused. In the one run whose counters were read, only the window for heavy requests had throttled them.

In seeds 5500 to 8499 a sent log passed its share by at most 40 KB, where the check allows 98 KB. Seeds 5500 to 6999 also pass if no task ever waits, because the new reports come earlier. So the wait is
tested by a story in `tenants.rs`, in which the log otherwise reaches twice its share.
