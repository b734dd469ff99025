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
