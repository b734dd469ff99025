# The last check from outside

Someone who had not read the source listed what the documents promise, and ran the unchanged
checker and throwaway scripts on commit `8038cd5`, on 22 shared cores at a load average of up to 250.
Every seed was run once, all but 580 and 582 were new, and these are all the runs.
**All seven promises held, and service always returned.** The last fix is not complete:

1. **A sequencer that wakes can still fail a few trades.** A leader woke from 10, 18 or 25 s under 2,000 trades a second
   (seeds 910 to 942, 950 to 961). In 40 runs nothing failed. In four, 42 of 286,000 trades were refused as it woke:
   `overloaded` in 916, 931 (10 s) and 929 (18 s), `partition_unavailable` in 921 (25 s). All four had a load average over 150.
2. **`overloaded` is still said without overload,** at the default timeout: 3 to 42 times after a pause of 10 s (902, 904, 905),
   and 14 times to requests unread for about 20 s (895, 900). api.md gave that code only to a "very short" timeout, and has been corrected.

## The promises

| [Promise](../checker/README.md#the-promises) | Checked by |
|---|---|
| 1. What is acknowledged is never lost or reversed | `saved`, `tally`, `replay`; the benchmark's balances |
| 2. Strictly serializable | `porcupine`, `positions`, `replay` |
| 3, 4. Replicas have the same state and verdicts | `hashes`, `lockstep verify` |
| 5. No wrong answer without a majority; a refusal has no effect | `majority`, `refused`; the floods |
| 6. An id takes effect once and keeps its answer | `ids`; the repeats below |
| 7. An old or empty disk catches up first | `caught-up`, `replay`; the repeats to rebuilt replicas |
| Coins are conserved, and an item has one owner | `market`; the benchmark's check |
| Service goes on without a minority, and returns; no node exits | `incidents`; a write to 16 tags |

## The checker's own faults

Seeds 800 to 809, 820 and 821 ran every shape of 1 to 3 lanes and 1 to 4 partitions. Each dealt all 51 faults, in
three hands. All 14 checks passed in every hand, over 1,738,481 attempts and 409,373 committed writes.

## Faults during overload

`checker load` and `lockstep bench` ran together for 70 to 100 s. Only one zone lost disks.
Seeds 810 to 815 dealt 65 faults: 26 wipes of replicas, most with a kill or pause aimed at the fetch (three missed), 12 roll-backs,
6 reboots of everything with wipes, and 21 others. Seeds 816 and 817 dealt 27 kills in checkpoints and compactions.

A run had to pass `checker check`, the benchmark's check and `lockstep verify`, with no exit, panic or mismatch. A write
to 16 tags had to commit within 90 s after every fault, and while a minority was stopped. Updates with ids were
repeated throughout, and all again once every replica outside that zone was killed. **All passed.**

| Seed | Lanes | Partitions | Offered each second | Faults | Checker's attempts | Sent, committed, refused (millions) |
|---|---|---|---|---|---|---|
| 810 | 2 | 3 | 80,000 claims, 5,000 trades | 11 | 49,135 | 7.8, 1.3, 4.3 |
| 811 | 1 | 2 | 15,000 trades, bursts of 10 times | 13 | 48,522 | 6.4, 2.0, 4.3 |
| 812 | 3 | 4 | 60,000 trades at Zipf 0.99, and reads | 12 | 42,972 | 7.0, 0.9, 5.4 |
| 813 | 1 | 1 | 200,000 claims, 10,000 trades | 8 | 41,296 | 19.1, 2.2, 13.4 |
| 814 | 2 | 4 | 60,000 trades, bursts of 5 times | 9 | 44,602 | 13.2, 2.4, 9.1 |
| 815 | 3 | 2 | 80,000 trades, 90% crossing, buys, swaps | 12 | 56,304 | 8.1, 1.1, 5.6 |
| 816 | 1 | 2 | 15,000 trades, some large | 15 | 62,238 | 1.1, 0.8, 0.2 |
| 817 | 2 | 3 | 30,000 trades, 20,000 claims | 12 | 37,562 | 3.5, 1.4, 2.1 |

Seeds 850 to 852 offered 150,000 to 300,000 writes a second to one key, through 28 kills, pauses and drains. Of 31 million,
23 million were refused, and **none of those took effect.** Every one that was saved or committed took effect once.

## Ids

**No id ran twice, and no refusal took effect.** A record outlives its time by 20 s (seed 846).

- **Seeds 580 and 582** ran again unchanged. All twelve repeats were refused as `no_leader`.
- **Old ids.** Seed 830 repeated 100 updates after each of 39 faults, and last at 590 s. All 4,000 got the first answer.
- **A paused sequencer.** Requests waited through pauses of 0.9 to 56 s (843 to 845, 870 to 879, 881, 882; 37,500 ids).
  Seed 881 lost its connection; each key had been written once. 882 was added for it.
- **Unread requests.** Seeds 890 to 897, 899 and 903 left 5,932 requests unread, by HTTP and gRPC, until their id was
  forgotten, or nearly. 5,089 were refused, 703 got the right answer, and 140 lost their call or connection. 894 failed to stall.
- **Healthy connections.** Seed 900 kept 36, busy or idle for up to 130 s, and committed 2.8 million requests.
  Only the one that api.md warns of was refused, one time in seven. Nothing was refused
  after a request that took 20 s (901), and refusals ended within 3 s of a pause of 25 s (902).

## Replacing a replica

Seeds 860, 862 and 864 to 866 replaced 22 replicas under the benchmark, two during its check. It passed, though 862 and 866 were
overloaded, and each old node that woke exited. As documented, a dead replica failed it in 861, and not with `--allow-dead 1` (863).

## The checks themselves

Seed 810's history passes untouched, and failed when doctored in each of seven ways.
In seed 919 the paused node died of a SIGHUP from the script's shell, as a paused `sleep` did. It is not counted.

`8038cd5` changed two tests. The paused sequencer's is stricter. **The unread pipeline's is a little weaker:** it now lets
`overloaded` pass on the idle connection, and rests on a message's wording. `1b5e368` put the old condition back, and a second reader found it as strict as before.

## What is not covered

- **`fsync`.** A killed process keeps its page cache, so no run above says anything of a power cut.
- **Waits and size.** No wait was judged, and no cluster had more than 21 nodes.
- **During overload:** network cuts, flipped bits, a dead member beside a second fault, `majority` and `caught-up`.
  The benchmark's requests were judged by its own check alone.
- A repeat behind 65,536 requests on one pipeline, a jumping clock, a full disk, TLS and tokens, the repair of a replica
  whose hash differs, the Go and Python clients, and the rest of the checker's list of what it leaves out.

## After the format version was raised

That fix, `cc3668a`, got a shorter check, on one machine only. The whole deck passed on six shapes (seeds 1000 to 1005, 957,117 attempts), and so did
28 faults during overload (1010, 1011). Folders of version 3 were refused and left untouched, and the old build then served them. The test of formats is as
strict as before, and as blind to the checkpoint's label.

## Earlier checks

- On `95d4610` (seeds 600 to 704), all seven promises held. Its finding led to this fix.
- On `545b221` (seeds 500 to 582), **two things failed.** In seeds 580 and 582 an id ran twice: its repeat lay unread behind slow
  HTTP/1.1 requests until the id was forgotten. That has been fixed. In 561 and 563 the benchmark's check did not wait
  for a dead replica, as it was said to. The document was corrected.
- On `f91bebb`, all 19 runs passed: the whole deck on twelve shapes, 62 faults during overload, and old ids (seeds 400 to 430).
- On `6ae4376`, all 22 runs passed: the whole deck on twelve shapes (seeds 300 to 309, 320 and 321), 125 faults during
  overload (310 to 318), and ids repeated up to an age of 590 s (330). The seven doctored histories were rejected.
- On `e5baa7a`, seeds 100 to 107 and 110 to 113 passed. **Seed 108 failed:** with two zones killed and one
  back, nothing committed for 90 s, though no answer was wrong. It passed on `a10c793`.
- On `a10c793`, **seed 202 found a stale note that lost writes.** That has been fixed since.
- The change to the checker's model in `7aa80f2`, the 64 KiB limit on a record, was checked by someone who
  had not written it. It is as strict as before, and rejected six doctored histories. Only reads reach that limit.

## On separate machines

Someone who had not read the source checked commit `8038cd5`, after the last fix, on 16 virtual machines: 2 lanes and 3 partitions on 15 with two cores each, and
the clients on one with eight, joined by tunnels that use the same cores. **Nothing was lost, no answer was wrong, and every check passed.**
Each run was made once, on one cluster, with a fresh seed and a new schedule. `checker load` ran beside `lockstep bench` (3,000 trades/s and 6,000 claims/s on one key, with *floods* of
20 times that for 8 s, and no `--allow-dead`) and a probe that sent each sequencer ten updates with ids a second. A power cut dropped unsynced writes and the notes. The faults, by second:

- **H.** Pauses of 24 s: the epoch leader (22), everything (221), two sequencers (288); of 0.5 to 3 s (109 to 120). Power: a replica (59), a sequencer (75), a lane's majority (124), a partition (187),
  everything (258 in a flood, and 322). Cuts: one way (86, 97), a zone (173), all three zones (205). Slow disks on a lane's majority and a partition (138 to 164).
  Lost, repeated and reordered packets (275). A replica's machine destroyed (336) and replaced with `lockstep replace` (390). Floods: 62, 142, 252, 306.
- **I.** Two full disks (9). A sequencer's old disk, while one peer had been cut off and the other was paused (39 to 65). A replica's old disk (72). A lane's majority paused for 23 s (80). All clocks two hours
  back, a zone's eleven on, then all set right (108 to 122). A sequencer's machine destroyed (129) and replaced (185), then a replica's (256, 312). Floods: 14, 108, 186, 271, 310.
- **J.** I's schedule slipped, and its last two faults came after its load. So they got a run of their own: power to everything (10), and every sequencer paused for 24 s (27). Floods: 7, 46.

| Run | Seed | Seconds | Checker's attempts, writes committed | Trades and claims: due, committed (millions) | `checker check`, probe, `verify` | Benchmark's check |
|---|---|---|---|---|---|---|
| H | 401600 | 400 | 455,034, 119,009 | 9.1, 6.0 | passed | passed, 9 replicas compared |
| I | 823264 | 340 | 399,461, 109,875 | 9.9, 7.0 | passed | passed, 9 replicas compared |
| J | 594983 | 66 | 50,514, 9,964 | 3.3, 0.8 | passed | passed, 9 replicas compared |

| Promise | Held by |
|---|---|
| 1, 2. Durable and strictly serializable; coins and items conserved | `saved`, `tally`, `porcupine`, `positions`, `replay`, `market`; the benchmark's balances |
| 3, 4. Same state and verdicts | 14,874 comparisons of hashes; `lockstep verify`; no panic or mismatch in the logs |
| 5. Never wrong without a majority | `refused`; of 25,312 attempts inside six total outages, none was acknowledged during them |
| 6. An id takes effect once | `ids`; the probe's 41,109 commits, sent again at the end, kept their positions and had one effect each |
| 7. An old or empty disk catches up | `saved`, `tally` and `replay`, after two old disks and three empty ones. The old disk and its cut-off peer won no election while the peer that knew better slept |
| What may have lain unread is refused as `no_leader` | all 3,351 such refusals to the probe had that code, and none took effect. They ended within 4 s of waking |
| A full disk stops its node | both exited with code 1 and `the disk failed`, naming a path, and caught up once there was room. No other node exited |
| The checker can fail | H's history with a commit told *refused* fails `tally`; with one coin more, `replay` and `market` |

**The last fix. No trade failed as the epoch leader woke,** where 34 had, and the slowest took 217 ms. None failed as a lane's majority woke. That is one trial of each.
**Waking in a flood still fails trades that the pause had not:** 26,257 in the two seconds in which two sequencers woke in H, while the servers refused 75,000 requests as `overloaded`. In J almost all failed until the flood ended, 4 s after the pause.

**The longest waits.** Nothing was acknowledged for 24.1 s in a pause of 24 s, 7.9 s in a power cut of 5 s, and 9.7 s in a cut of 9 s. Outside floods, a fault of one node, one zone or a lane's majority held no trade over 300 ms and
failed none, except that about 70% failed for 20 s while the old disk's lane could feed nobody, a documented limit. Trades also failed while a partition was down, and in the flood on slow disks. The median second's p99 was 38 ms in H and 40 ms in I.

**The earlier checks.** That of `95d4610` made two runs (F and G, seeds 490803 and 356749) and passed, but saw the 34 trades fail, and a cause of `overloaded` that the API's table did not name: a very short `timeout_ms`. On one
machine, its 435 repeats that lay unread beyond their ids' life were all refused, and each id had one effect. That of `545b221` made two (D and E, seeds 619908 and 228841), and everything passed; it did not try unread repeats,
whose bug was found afterwards. That of `2c6cf32` made three (A to C, seeds 616344, 582776 and 618674) and one of ids resent into pauses. Nothing was lost or wrong, but **B failed the benchmark's own check,** which took a
replaced, live replica for dead: a bug in the client, since fixed. It also found that a paused sequencer did not always refuse what waited, and that a lane's lost majority can hold up the other lanes; the documents were
corrected. Waking in a flood failed 94,609 trades at worst then, and 221 in F, each on a different schedule.

**Not covered:** speed targets, TLS and tokens, SIGTERM, flipped bits, a new address, a replaced machine that returns, a dead member beside a power cut, `--trust-disk`, an id's last three minutes at the default, repeats that
outlive their ids, and the Go and Python clients. `majority` and `caught-up` had nothing to judge. The three destroyed machines' logs were last searched just before their end.
