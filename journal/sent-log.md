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

## Light and heavy rows

At first a token had one account for each receiver, so its large loans counted against its own checkout. A further review showed the cost on a cluster without tokens. Three reads of 7 MB every 3 s
got 68 to 86% of checkout refused. Three such reads that were stuck behind a dead partition got all of it refused for the whole outage.

A token now has a light and a heavy account, and only the light account can stop light requests. Four details were needed.

- **Rows are heavy by their size,** above 64 KiB. The allowance does not tell, because a trade on credit and a read of 7 MB on credit both have the full one. So room is now tested once the size is known,
  and a waiting task is attempted again only when its account has room. Admission gives no credit while the token's heavy flow is stopped, or light requests would go on sending heavy rows.
- **Heavy rows stop at three quarters of the share,** and what they add beyond that does not count against light rows. Otherwise a burst would leave checkout only its part of the reserve.
  Lowering the heavy flow's threshold for reports as well was a wrong guess: a token that borrowed steadily was then refused.
- **The two kinds of bill are scaled apart** when row sets are dropped. With one factor, a stuck loan's bytes would drift into the light account a little at each checkpoint.
- **A host counts used loans towards an early checkpoint only once their epoch has finished.** Before, the checkpoint fell in the middle of the epoch, freed nothing, and reset the count.

| Checkout that failed, in single runs of the mixes on a shared machine | Before | After |
|---|---|---|
| `exports`: transfers beside three reads every 3 s | 684 of 2,000 | none |
| `exports-behind-a-trade`: transfers beside stuck reads | 1,382 of 1,600 | none |

Large reads are still refused while the log is full of them. A token's light requests are still refused once its own light rows fill the log, as they do when the receiver cannot checkpoint.

## What enforces the bound

| Option | Verdict |
|---|---|
| Report the log full earlier | It cannot be enough. Seed 6474 had a share of 2 KB and held 108 KB. |
| Drop row sets | Their receiver could never replay. |
| Admit no slice while the log is full | A partition that cannot checkpoint would stop its healthy lenders altogether. |
| Keep row sets on disk | The only bound with no exception. It needs new jobs, and a new form of checkpoint and state transfer. |
| A task waits for room | Chosen. Only the tasks of an account that has used its part of the reserve wait. They keep their locks, like tasks that wait for a loan. |

The wait needs one exception. A watermark covers whole epochs, so a receiver frees nothing of an epoch until it has all of that epoch's row sets. A task therefore waits only while an earlier epoch is kept for
its receiver. A row set is also taken whole if any room is free. So the log can pass its share by one epoch's row sets for each receiver, and by one row set for each account. Only admission's windows bound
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
