# P40. A burst was refused as `partition_unavailable`

**Found by** an independent test of the core, by a model.

**How it showed.** With 18 nodes on four cores, every rate rose 15-fold for 3 s. Up to 4,000 requests got that code, though no node failed. 0.2.0 gave it to 174.
`the_largest_transaction_can_be_read…` also failed once with it, at a load of about 70 on 32 cores.

**Causes.** A dispatcher takes a replica for unavailable once it has admitted no slice for 50 ms, unless the replica says that it is busy.

| What was wrong | Fix | Test in `crates/sim/tests/reasons.rs` |
|---|---|---|
| A replica that was working off a large epoch or crowded queues did not say so. A trace of the script showed such replicas admitting nothing for almost half a second | It says so while slices wait and it has tasks to run | `a_partition_that_takes_long_over_one_epoch…` |
| A refusal gave the reason of its own moment. So 50 ms of silence was blamed for a whole backlog | Requests are held back as before, but hear `overloaded` until one partition has been unavailable for 250 ms on end | `a_moments_silence_is_not_called_an_outage` |
| A replica that had to store a large write first said that it was busy only if a queued task had lately finished | It says so for the first 3 s of that checkpoint. Up to 32 light requests of a token wait for a partition that is behind until their timeout, as they do for a backlogged key | `a_few_requests_wait_for_a_partition…` |

Each test fails without its fix. The third cause fits the failure of `the_largest_transaction…`, which was not reproduced.
`burst_called_unavailable.py` was clear in four runs of four with the fixes. Beside three of those, 0.2.0 showed the bug twice.

**Cost.** A caller whose timeout ends in the first 250 ms of a real outage hears `overloaded`. Hung disks on all three replicas can take 3 s to count as an outage.
A busy replica's pipeline takes row sets from its siblings more often.

**Limit.** If none of a partition's replicas gets to the end of a turn for 0.3 s, nobody can tell that from a pause, and callers hear `partition_unavailable`.
