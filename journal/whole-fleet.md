# The whole fleet

## The questions

[Two earlier runs](full-fleet.md#471-machines) refused nearly all of the drop, and lost their final check. One machine cannot hold 2 TB, or give a one-core host a drop whose buyers are on 199 other partitions across a real network.

1. **A rehearsal:** does that host carry 60,000 claims a second, and does an empty replica of 10 GB serve within a minute, when only those two partitions have the brief's machines? The other 198 run on the thirty machines, with small inventories.
2. **The whole:** does the brief's fleet hold 2 TB at 400,000 trades/s, through the drop, pauses, a zone's loss and a replica that is 30 minutes behind, and pass the final check?

## The rehearsal

This was `a060f15b`, once: 40M players, 400,000 trades/s for 200 s, and the drop with bots from second 40 to 90. The floor had a median of 21 ms and a p99 of 99, and other tenants took 0.8 cores of the mean server. The final check passed.

| | |
|---|---|
| trades: median; p99 | 30; 99 ms, and 1,153 of 80M refused |
| claims | **25% refused,** in bursts, with a median of 131 ms |
| the drop's host: idle time of its machines; its loop's share | 6 to 9%; 50%, against 28% before the drop |
| messages relayed by the sequencers, mostly probes | 60,000 a second in the drop, against 2,600 |
| a calm replica of 10 GB: its machine's busy share; its process's | 36 to 45%; 25 to 29% |
| an empty replica has its files after; serves after | 132; 157 s. The machines' tunnel shares the one core, and gave 97 MB/s |

- **The census before the run took five minutes, and spoilt the start.** Its scans are calls, which all three replicas run, and admission follows the quickest. Two trailing replicas began 60 and 160 s behind, and one of them had not caught up by the end. `bench --filled` now starts from what `fill` made, and reads nobody.
- The scans also made the balancer move slots off one of the two slow partitions. That move was still copying four minutes later, and was then cancelled.
- The sequencers' `status` showed 61,800 claims a second on the key, and we first took that for success. Only the generator's report showed the refusals.

On the same machines, with 4M players and a floor of 297 ms at p99, 2M trades/s had a median of 156 ms, and 6.7% were refused. A trade then cost 53 µs.

A second visit to thirty machines asks which of eleven changes to the tick's fixed work gain anything there. One machine's messages cost too little to tell.
