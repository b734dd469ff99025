# An independent test of watches, sent calls, the proxy, transfers and rebalancing

A model that wrote none of these features made it, on real processes, on a machine with one to three times more work than cores. So it judges answers, and not speed.
It found no lost write and no wrong answer. Most of its checks are now parts of [the promise check](../tests/promises), which is seen to reject falsified records.

The first runs used `a060f15b`, or a feature's build from just before it was merged. Those marked * used `f9b9c856` with the fix below. Seeds begin at 316000000, and fix neither faults nor timing.

## Beside resizes and a backup

The faults were kills and pauses of zones, kills of partitions and of all nodes, empty and old disks, resizes and changes of lanes. Ten runs of 60 to 130 s recorded 334,000 attempts, 127 exports, 22 restores and 7 imports.

| Promise | Tried | Verdict |
|---|---|---|
| a read of bounded age shows one epoch, and keeps its bounds | 32,000, at replicas, sequencers and proxies | held* |
| a watch's view is true, and has no silent gap | 6,000 fresh copies and 106,000 changes over HTTP, also of a drop, a fee wallet and the hot players of Zipf 0.99. Some readers slept for seconds | held* |
| a sent call runs exactly once, and no coin vanishes | 20,000 answers of the exchange, against a matching engine. `pay` was disabled now and then. Each import was killed twice, and repeated once it had ended | held*, also in each export, restore and import |
| a snapshot without a pause is that of its epoch | exports back to back, beside crossing trades, deposits and dead partitions. The imports had the receipts of the ids before the epoch, and of none after | held* |
| the proxy pays nothing twice, and its refusals are true | three proxies, of which two were killed, stopped or paused every few seconds, with windows of 10 to 600 s | held* |
| the same, through one address | the proxies' network led only to a balancer, through three changes of lanes | held |
| the clients for C# and Java | each through a proxy and directly, with their own ids, a window of 10 s, and pauses of their processes | held |
| an upgrade | from `fcd08019`, under proxies and watches | held* |
| rebalancing | a new partition overloaded every 45 s, beside kills, watches, orders and an operator's resize | held*. No slots moved back in any run |

## Under the random faults

| Promise | Tried | Verdict |
|---|---|---|
| a transfer loses no row | ten empty or old disks, of 200 MB, with 13 faults in a copy and 4 in a proof, four times with the third replica away. 31,000 outcomes | held, but the run failed: the benchmark's check came while the test held two replicas down. It now lasts longer |
| the same, for a store of over twice the budget* | six disks of 1.1 GB, with 4 such faults. 20,000 outcomes | held. Just after the rows were loaded, requests were refused as `overloaded` for 2 s |
| a zone's replay from its siblings' memory* | 15 returns, each with a second fault within 0.7 s. 54,000 outcomes | held |
| the older promises, and no false alarm over a loan* | storms, absent replicas and damaged disks. 129,000 outcomes | held |

Two last runs on `1d4e691d` held too: one with skew, orders, watches, proxies and the Java client together, and one of the random faults with tokens and returning zones, which had 46,000 outcomes.

**Not tried:** tokens and TLS with watches, sent calls or the proxy, watches over gRPC or through a client, chains of sends, a base that is taken in parts, and any store of real size.

## Rebalancing

**One move carried half of a large partition.** On a fleet, a few seconds of scans began a move of 40 slots, which was still copying four minutes later. A move may have 512 slots, but one of 200 partitions has only 82.
So nothing was relieved before the end, and nothing stopped when the load did. A move now has about 256 MiB, or one slot. A unit test shows its size. No large partition was timed with it.

**Relief can be late on a starved machine.** With calls of several milliseconds that were refused in part, the first move began after 8, 8, 8, 10, 24, 29, 45 and 56 s, where the guide says half a minute for all of it.
A replica that is 40 epochs behind for a moment starts its five seconds anew, as a source and as a target, and that happened to idle ones too. The callers also waited for their answers, so some seconds had no refusal.
Letting an overload outlast such moments changed nothing in two runs each (8 and 8 s without, 10 and 24 s with), and was dropped.

In the simulator, with exact speeds, heavy calls are relieved in 12 s. But if the source's two trailing replicas stutter by 5 or 10 ms, the first moves had not ended after 17 s. They probably wait for those replicas' checkpoints. That was not traced.

## The scripts of L and R

Of the 104 that `make test` leaves out, 95 were clear, and four showed the limits that they are listed for: L25, L27 and R32. Five need the program of 0.2.0, which was not built:
`failed_move_shortens_retention`, `parity_takes_transfers_room`, `boot_takes_unheard_claim`, `restore_refuses_sound_mark` and `old_restore_drops_timers`. About half ran on `a060f15b`, and the others on the marked build.

## Changed tests

| Test | Verdict |
|---|---|
| `damaged_log_tail.py` sets a case up again | It threw such a cluster away unread, and passed a payment that ran twice. It now judges both |
| H70's story | No weaker than the release's, where it was an expected failure. The doubled load only makes that failure certain |
| the frames in `lateness_and_overload…` | As strict: 12 over a healthy run, where it was 12 over that run's limit. It measures 26 when healthy, 36 with overloaded replicas, and 27 otherwise |
| `the_quicker_follower…` | As strict, since it checks trades again |
| `reads_under_faults:unmoved` | Only `make test` lacks the moves. The whole script was clear, and the promise check now reads beside every resize |
| no rebalancing in `Scenario::calm` | Accepted: those stories choose keys by partition. No seed that owes service rebalances, so only `balance.rs` and the promise check hold it to service |
| the simulator skips an unproven replica's hashes | Accepted: only beside a sibling's rotten row, and it now also demands that such a replica neither votes nor donates |
| the stories in [that entry](bugs/stories-after-the-redesigns.md), the misled replica, the restarted machine's row sets, the lone replica's snapshots and the damaged base | Their set-ups changed, and their demands did not, or follow a stronger promise |
| H11's story in `skew.rs` is now a plain test | Stricter, but no change claims the fix, so a new draw may fail it |
