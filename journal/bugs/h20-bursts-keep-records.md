# H20. Bursts of refusals can keep a token's records until its quota is full

**How it showed.** In the simulator, a token wrote steadily and used 7% of a small share for records. With one burst of 20,000 refused requests in each life, no record expired. After four lives every write was refused as `over_quota`, and stayed so for as long as the bursts went on.

**Cause.** This comes with [R1's fix](r1-shed-repeat.md). To spare the replicas, a gateway passed on only so many ids in a tenth of a second. Beyond that it had all of the token's records on the partition renewed, since any of them might have been asked for.

**Fix.** A gateway passes on every id, in messages of 1,024 that leave as they fill (`gateway/reminders.rs`). The cap is gone, and so is the renewal of all records. The flood paces itself, because a sequencer takes far longer to read a request than a replica to look up its id:

| For each refused request | Time |
|---|---|
| a sequencer [reads, checks and hashes it](../overload.md) | 5,000 ns |
| a replica with 1.2 million records decodes the id, and has no record of it | 25 ns |
| the same, with a record, in random order | 190 ns |

Two other ways were weighed. A Bloom filter has to be tested against every record, and each false match renews a whole bucket, so a lasting flood would again keep everything. A queue that paces the ids would delay renewals, and would need the old rule once it was full.

**Tests.** In `crates/sim/tests/ids.rs`: `a_burst_of_refusals_in_each_life_keeps_no_other_record`, which was the expected failure, and `a_large_burst_of_refusals_renews_just_the_records_that_it_asks_for`.

**Cost.** Nothing changes up to the old cap, which was 1.3 million of a token's refusals a second on one partition, spread evenly over the sequencers. Beyond it, each further million a second takes 2.5% of the time of that partition's replicas, or 19% if all are repeats of recorded requests.
To read a million takes five of the sequencers' cores. No flood of that size has been run.
