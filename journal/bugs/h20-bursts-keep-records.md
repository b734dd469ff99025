# H20. A flood of refused repeats can keep a token's records until its quota is full

**How it showed.** In the simulator, a token wrote steadily and used 7% of a small share for records. With one burst of 20,000 refused requests in each life, no record expired. After four lives every write was refused as `over_quota`, and stayed so for as long as the bursts went on.

**Cause.** This comes with [R1's fix](r1-shed-repeat.md). To spare the replicas, a gateway passed on only so many ids in a tenth of a second. Beyond that it had all of the token's records on the partition renewed, since any of them might have been asked for.

**Fix.** A gateway passes on every id, in messages of 1,024 that leave as they fill (`gateway/reminders.rs`). The gateway's cap is gone. A sequencer takes far longer to read a request than a replica to look up its id:

| For each refused request | Time |
|---|---|
| a sequencer [reads, checks and hashes it](../overload.md) | 5,000 ns, or 1,300 for the least request in a pipeline |
| a replica with 1.2 million records decodes the id, and has no record of it | 25 ns |
| the same, with a record, in random order | 190 ns |

Two other ways were weighed. A Bloom filter has to be tested against every record, and each false match renews a whole bucket, so a lasting flood would again keep everything. A queue that paces the ids would delay renewals, and would need the old rule once it was full.

**Tests.** In `crates/sim/tests/ids.rs`: `a_burst_of_refusals_in_each_life_keeps_no_other_record`, which was the expected failure, and `a_large_burst_of_refusals_renews_just_the_records_that_it_asks_for`.

## Found by attacking the fix

At first nothing limited the replicas' work, and one token could stall a partition for all. On four cores, two sequencers refused 1.8 million repeats of 400,000 recorded requests a second. That took 2.7 of their cores, and 28% of a core on each replica.
With the replicas held to a ninth of a core, as if the sequencers had nine times the cores, 78% of the payments through the third sequencer got no answer within a second.

A replica now finds at most 500,000 of one token's records a second, and 250,000 at once (`Records::remind`). Beyond that it renews all of that token's records, since to drop an id could let a repeat run twice.
Ids without a record do not count, so a bulk load renews nothing. In the same run, which reached 1.2 million a second, no payment failed, and their p99 was 84 ms. It was 48 ms with the gateway's cap.
The tests are `a_flood_of_repeats_is_not_looked_up_…` in `records.rs`, and `a_repeat_behind_more_repeats_…` in `ids.rs`.

Memory held. With a replica paused for 30 s under 2.2 million repeats a second, no sequencer passed 162 MiB of 512, and a request that was repeated in the flood for five lives ran once.

## What is left

- A flood beyond that pace keeps all of its token's records, as a burst once did (`known_issue_h20_…`). A replica that wakes to a backlog of reminders can pass the pace too, once.
- To read an id and miss it in the index has no limit. At 25 to 40 ns each, a flood that fills 30 to 50 of the sequencers' cores would take all of a replica's time. No flood of that size has been run.
