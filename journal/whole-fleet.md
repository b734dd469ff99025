# The whole fleet

## The questions

[Two earlier runs](full-fleet.md#471-machines) refused nearly all of the drop, and lost their final check. One machine cannot hold 2 TB, or give a one-core host a drop whose buyers are on 199 other partitions across a real network.

1. **A rehearsal:** does that host carry 60,000 claims a second, and does an empty replica of 10 GB serve within a minute, when only those two partitions have Kestrel's machines? The other 198 run on the thirty machines, with small inventories.
2. **The whole:** does Kestrel's fleet hold 2 TB at 400,000 trades/s, through the drop, pauses, a zone's loss and a replica that is 30 minutes behind, and pass the final check?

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

## The whole

No more than 500 machines could be had, so this was 157 partitions, 24 sequencers of six cores and five generators. [The report](../docs/performance.md#500-machines) has the figures. No machine was lost, and no replica found a differing hash or went back.

| Second | What happened | The median second's p99; the worst, ms | Trades refused |
|---|---|---|---|
| 0 to 150 | cold caches, and at 40 one replica is killed | 90; 262 | 0 |
| 150 to 270 | the drop | 112; 481 | 3,561 |
| 330 | a partition is paused | 84; 164 | 1, and 4,064 that named it |
| 380, 430 | the epoch leader is paused, and then a lane's leader | 72; 103, and 84; 129 | 0 |
| 560 | a zone is killed | 93; 121 | 0 |
| 567 | it restarts. Half of its 165 nodes serve after 8 s, and all after 14 | 89; 332 | 1,852, in one second |
| 600 to 1,000 | calm | 75; 189 | 0 |
| 1,000 | a replica's folder is deleted | 77; 217 | 0 |
| 1,150 to 1,840 | calm | 74; 315 | 714, in one second |
| 1,840 | the killed replica restarts | 117; 432 | 1,746, in one second |

- **The drop no longer collapses, but one core does not hold it.** 71% of the claims committed, against 4% on the last such fleet. Only 15 of its 120 seconds had no refusal, and a refusal took 75 ms at p99. The host's machines had 6 to 12% idle:
  its process took 62 to 69%, other tenants 7 to 11%, and the tunnel and the kernel the rest. Its profile is flat, and no function has 3%. With no trades and no tunnel, [one machine](cold-trades.md) had measured about 40%.
- **Direct reads held.** The median replica's process took 19% of its core, where the rehearsal's had taken 25 to 29%. The two builds differ in more than that.
- **The refusals of seconds 1,671 and 1,965 are untraced.** So is the rise of the p99 in the last three minutes. By half minutes it was 85 to 91 before the lagging replica restarted, and 111 to 146 from 50 s afterwards. The empty replica's transfer had caused no rise.
- **Transfers are bound by the tunnel:** 13.2 GB in 130 s, and 14.0 GB in 154 s. The lagging replica's disk had no room for two stores, so its donor first checked its files, which took 15 s.
- A trade cost 350 µs, of which the sequencers took 50. A cold trade is run by three replicas.
- The final check took 13 minutes, and the generators were its limit.
