# Honest mixes

The limits of [admission by cost](admission.md) were tested only against attackers, and refusing more can only help in that test. An outside review then found five
ways in which honest traffic got checkout or a valid call refused on `c5c4c04`, and none on `bfe7069`. [`make mixes`](../tests/mixes) tests that side.

It drives `lockstep bench`, which already has most of the loads, the counting and the final check. The rest is Python, on the client and the cluster of the
end-to-end tests. The hostile run's Go code was the alternative, but it is one program with a checkout of its own, and has no swaps, drops or retries.

## What each defect needed

These are single runs of `c5c4c04`, on 32 cores that other work kept fully busy. `bfe7069` refused no checkout in any mix that it can run.

| Defect | Mix | Result | Wrong guess |
|---|---|---|---|
| Waiting swaps filled their pipeline's limit | `swaps` | 32% of trades refused | |
| A second token hid a hot key | `flood-second-token` | 42% of trades refused | |
| The quota of loans refused the only token | `reads`, `reads-replicas-down` | 2% and 6% of trades refused | Reads of the same two keys did not reach the quota on a busy machine. They now choose among 50 |
| A stuck read filled the inbox | `exports-partition-down` | 23% of transfers failed | With tokens, the quota of loans acted first and hid the defect |
| Stuck updates filled the task queue | `imports-partition-down` | 39 to 42% of trades failed in four runs, and none in a fifth | Sent with the client as the outage began, all the updates came too late and were refused |
| Discovery was always stale | `first-discovery` | the call never committed | Beside other requests some calls committed, so this one mix has no checkout |

With 200,000 players a partition the whole took nearly six minutes, mostly for loading and checking, so the mixes use 20,000.

## Mixes for the sent log

Three more mixes came from [a review of the sent log](sent-log.md#light-and-heavy-rows). These are single runs on a shared machine, of `1c2c753` and of the fixes.

| Defect | Mix | Transfers that failed before | After |
|---|---|---|---|
| Large loans counted against the token's checkout | `exports` | 34% | none |
| The same, while the loans were stuck | `exports-behind-a-trade` | 86% | none |
| A booking and the sent log deadlocked | `audits-partition-paused` | 90%, and the final check failed | none |

A read of three partitions no longer gets the full allowance on credit, so a stuck read in `exports-partition-down` would be lent nothing. The reads now set `saved_only`. The lender then keeps 21 MB, and 86% of
transfers fail on `1c2c753`. The mixes with stuck requests now print a counter that shows whether they met their case. `imports-partition-down` had all six updates stored in two of four runs, three in one,
and none in one that ran beside a build. Beside a build on the same cores, `audits-partition-paused` also had 125 of 16,194 trades refused as `partition_unavailable`, with waits of over a second.
