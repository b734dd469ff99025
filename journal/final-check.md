# The last check from outside

People who had not read the source listed what the documents promise, recorded what clients sent and got back while nodes failed under load, and checked the
record against each promise. Every seed was run once on each build, and these are all the runs. [The latest pass](#eras-streaks-and-records-on-disk) was on `a35ddc24`.
**No run in the two tables below lost an acknowledged write or gave a wrong answer.**

## The promises

| [Promise](../tests/checker/README.md#the-promises) | Checked by |
|---|---|
| 1. What is acknowledged is never lost or reversed | `saved`, `tally`, `replay`; the benchmark's balances |
| 2. Strictly serializable | `porcupine`, `positions`, `replay` |
| 3, 4. Replicas have the same state and verdicts | `hashes`, `lockstep verify`; no mismatch in the logs |
| 5. No wrong answer without a majority; a refusal has no effect | `majority`, `refused`; refused writes read back |
| 6. An id takes effect once and keeps its answer | `ids`; ids repeated after the run, at up to 582 s |
| 7. An old or empty disk catches up first | `caught-up`, `replay`, after wipes and roll-backs |
| Coins are conserved, and an item has one owner | `market`; the benchmark's check |
| Service goes on without a minority, and returns; no node exits | `incidents`; a write to 16 tags |

The checker rejects eight of nine doctored histories. It misses a deploy falsely answered *saved*, which a separate script judged.

## On one machine

The *deck* is all 51 of the checker's faults, on every shape of 1 to 3 lanes and 1 to 4 partitions. *Floods* are new schedules of kills, pauses, wipes and
roll-backs, with `checker load` beside a benchmark that overloads the cluster. Each pass also aimed at the fix before it.

| Build | Deck: seeds, attempts | Floods | Aimed at the last fix | What failed |
|---|---|---|---|---|
| `e6a0982` | 2100 to 2111, 1,989,691 | 5 runs, 286 faults | 1957, 2051, 2060 and 2061 unchanged, and five new runs | Run 2062 seemed to leave a silent connection open, but its script looked at the connection only every 4.5 s. A script that watches throughout, which a second reader found as strict, saw it closed in time, in runs 2130 and 2062 |
| `c4dea20` | 2000 to 2011, 1,967,323 | 6 runs, 314 faults | 7 runs of new callers during pauses | **2051:** short pauses still cost callers their connections. **2060, 2061:** many pauses kept silent ones open too long; 2062 too seemed to. Fixed in `e6a0982` |
| `d3e8a82` | 1900 to 1911, 1,947,430 | 8 runs, 355 faults | 10 such runs; no id of 7,200 ran twice | **1957:** a hang-up after five pauses in a row. Fixed in `c4dea20` |
| `14af20e` | 1700 to 1712, 2,190,163 | 8 runs, 217 faults | 31 wakings; no trade failed at any | 1824, [a wrong schedule](bugs.md#changed-tests-checked-by-someone-who-did-not-write-the-change). Then a test on two cores found the hang-ups |
| `efb1c76` | 1500 to 1512 and three old, 2,603,521 | 7 runs, 75 faults | 20 wakings, 0 of 3.9M trades failed; 18 catch-ups under load | nothing. A reader found [the second storm at waking](stragglers.md#coming-back) |

## On separate machines

These had real power cuts, which drop unsynced writes and the notes, and also network cuts, slow, old and wiped disks, clock jumps and long pauses. The three older
passes added full disks and lossy links, and the two oldest replaced a destroyed machine. `checker load` ran beside the benchmark, with floods.

| Build | Machines | Seeds | Checker's attempts | Median CPU, from outside | Result |
|---|---|---|---|---|---|
| `e6a0982` | 4, a zone on each of three | 843332 | 93,682 | 71 to 99% on the zones | passed |
| `c4dea20` | 13 | 841422 | 144,114 | 44 to 60% | passed |
| `d3e8a82` | 16 | 564102, 263008 | 429,967 | 37 to 46% | passed |
| `14af20e` | 16 | 478134, 205183, 668774 | 741,963 | 21 to 44% | passed |
| `efb1c76` | 16 | 925220, 870916, 889831 | 980,853 | 29 to 33% | 870916 **failed,** since its script did not sync an old disk that it restored. It passed once that was mended and reviewed |

The passes shrank as our time on those machines ran out. The builds after `14af20e` differ from it only in the timer of a new connection.

## Repeated on `f631419`

The independent check was repeated with `checker run`. It did not cover memory or real power cuts.

| Seed | Lanes, partitions | Added delay | Attempts | Result |
|---|---|---|---|---|
| 92411 | 2, 3 | | 272,629 | passed |
| 92412 | 3, 3 | 3 ms | 202,287 | passed |
| 92413 | 1, 2 | 3 ms | 152,407 | passed |
| 92414 | 2, 2 | | 182,303 | 6 of 7 hands passed, and **one is void** |

In the void hand, the exit of the shell that had launched the run sent SIGHUP to two paused replicas, so the fault never restored their disks. The first two hands were then repeated, and passed.

A slow leader after an overload gave no wrong answer in 221,561 attempts, but **kept the lead for the whole 14 s in 2 of 8 rounds.** The simulator showed
[a defect that has this effect](bugs.md#found-in-a-check-of-the-message-path), which has since been fixed. These rounds have not been repeated with the fix.

## Repeated on `045939e`

The independent check was repeated once contended sets and deposits were in. Every run passed at the first try. It did not cover latency, memory or real power cuts.

| Seed of `checker run` | Attempts |
|---|---|
| 649261018, with 3 ms of delay and the faults for contended sets | 52,764 |
| 384985950 | 179,818 |
| 958561370 | 136,349 |
| 829696536 | 215,210 |
| 180435086, with 1 ms of delay | 299,333 |
| 662433719 | 260,354 |

Five more runs, of 1,108,412 attempts in all, sent the benchmark's loads and deposits while nodes were killed and paused.

The check also read the tests that had been changed. It found two looser but justified (`slow_machines` and `demand_commits`), and one loosened without need, in the relevance filter, whose bound has been restored.

## Repeated on `7b07a064`

This build has receipts, registrars, the pinned founding, packs and the change log. The list of promises does not yet have rows for migration, export or time.

`make promises` ran whole, once, from seed 527170, on 24 cores that a sweep of seeds and a compiler shared. It replayed 627,068 transactions, and found no lost write and no wrong answer.
92 rows held, and 18 more held but have a known bug. **Row A27 broke, so the command failed.**

- **What was seen.** In the part `limits`, several of 462 different requests under a recorded id were answered *unknown* (`no_answer`), and not refused as `id_reused`. The part took 18 s, so they were no timeouts. No second request ran.
- **The likely cause, not confirmed.** The gateway answers *unknown* in place of `id_reused` while a second copy of the request may be in the log (`exec_results.rs`). That rule is older than these changes, and its reason was that the record could expire.
- **What is not known** is why there were second copies on a healthy cluster, and whether the changes to the tick made them more frequent. Ten runs with a trace, six of them together on three cores, showed none. Those runs were for diagnosis, and do not clear the row.
- **The fix to try.** A receipt without a retention never expires, so its `id_reused` is final however many copies there are. The replica would have to say which kind of record it found, since a migrated record does expire.

Simulator seeds 7700000 to 7701199 all passed. On the builds just before, seeds 208, 53115 and 910143 did not finish a state transfer in tiny chunks, and 910442 passed the sent log's bound. Those are T1's symptoms, and none was traced fully.

## Service that was lost, and still is

No check fails for these, and we have not established the causes of the first three.

- A killed sequencer that restarts in a flood had 2 and 6 trades refused, though its lane was serving.
- A lane's majority that restarts in a flood had 1,930 and 2,315 refused.
- A partition that came back in a flood had 84 to 89% of all trades refused for two seconds, against 39% while it was down.
- With one lane, a follower whose fsync takes 200 ms and the other follower dead, about half of 30,000 writes a second are refused.
- A cut between two lanes, or a lane's majority cut off one way, stops checkout while it lasts, [as documented](../docs/guarantees.md#what-is-not-promised).

## Reading

Three readers who had written none of it looked for a lost write or a wrong answer in acks, trimming, recovery, voting, request ids, the sandbox, the relevance filter, the scheduler,
checkpoints, repair and the Rust client. They found [the deploy that was aborted and then committed](bugs.md), the second storm at waking, and two weak tests. Nobody read the scrubber, the packed rows, the news of
replacements, or the Go and Python clients in this check.

## What is not covered

Speed; TLS during floods; roles; the drain on SIGTERM; `--trust-disk` and a dead member beside a total power cut, on separate machines; flipped bits and network cuts during
overload on one; an id's last seconds; the Go and Python clients. No cluster in those tables had more than 36 nodes. Under `checker load`, `majority` and `caught-up` have nothing to judge.

## Earlier checks

- On `9845894`, seeds 1411, 1426 and 1460 **failed** through a gap in the checker's load, since mended, and 1420 and 1421 for too little work on a starved machine. Seed 1435 had 1,515
  trades refused at a waking, which led to the last fixes. Three runs on separate machines passed.
- On `37ca24c`, 44 of 45 hands passed. **Seed 1101 failed:** with eight lanes Porcupine ran out of time, and found the order in 171 s when given longer. Three runs on separate machines passed,
  and showed that a cut between lanes starved other partitions.
- On `8038cd5`, the deck on twelve shapes (seeds 800 to 821), 92 faults during overload and three runs on 16 machines passed. So did a shorter check on `cc3668a`.
- On `545b221`, **an id ran twice** (seeds 580 and 582), which has been fixed. On `95d4610`, `f91bebb` and `6ae4376` the promises held.
- On `2c6cf32`, the benchmark's check **failed** on separate machines: it took a replaced replica for dead.
- On `e5baa7a`, **seed 108 failed:** with two zones killed and one back, nothing committed for 90 s. On `a10c793`, **seed 202 found a stale note that lost writes.** Both have been fixed.

## Resizes, backups and the feed

[resizes.py](../tests/promises/resizes.py) was written from the documents, by someone who wrote none of these features. Sixteen clients and the benchmark load a cluster that is resized without a break, between one and five partitions.
Meanwhile one zone's nodes are killed, paused, wiped or put back on old folders, everything is killed at once, and `lockstep resize` is killed and run again.
Each run ends with a restore to the end, and three to random epochs and shapes.

| Promise | Judged as |
|---|---|
| Rows and deposits move with their slots, none lost or doubled, and the order stays strictly serializable | `outcomes`, `reads`, `order` |
| A range gives exactly its page, and `delete_first` removes exactly the first rows | `reads`, `outcomes` |
| Receipts and dated ids' records move too, so a repeat or look-up gets the first answer | `ids` |
| `expired` means that no copy ran. Neither it nor `forgotten` comes inside the window, to within a second | `ids` |
| What is saved runs, and what is only refused does not | `saved`, `refused` |
| A timer runs once, never early, and not after it was cancelled | `timers`, `exports` |
| The feed has each commit once, whole, in order and at its caller's position, and nothing else | `feed` |
| An export that exits 0 is the state at one epoch, also during a move | `exports` |
| A restore has exactly its epoch's rows and timers on any shape, and the due timers then run once | `restores` |
| It has the records of the ids up to its epoch, and of no later ones | `restored ids` |
| A killed resize resumes, the backup has no gap, the feed goes on, hashes agree, and an old or empty disk catches up by itself | `service` |

These are all the runs, on four cores of a busy machine. **None lost an acknowledged write or gave a wrong answer.** After each pass, the check also rejected all of its 17 or 18 doctored records.

| Build | Seed | Flags | Attempts, resizes | Result |
|---|---|---|---|---|
| `0.1.0+66074174` | 799320 | 30 s | 21,024, 2 | **failed:** two added replicas exited. Not restored |
| | 546447, 851961 | as below | | **void:** the script restarted `up` before the killed nodes had ended |
| | 546447 | 60 s, `--ttl 8`, no wipes | 22,279, 2 | **failed** by the first mistake below. The same record then passed |
| | 851961 | 75 s, 3 partitions | 35,536, 1 | passed |
| | 174592 | 150 s, `--rate 1000` | 70,039, 5 | **failed:** added replicas exited seven times. All else held |
| | 974073 | 150 s, one lane and partition, `--ttl 15`, dead partitions and cancellations | 79,045, 4 | **failed** by the second mistake. The same record then passed |
| | 414622 | 100 s, `--large-slots`, no wipes | 37,429, 2 | **failed** by the third mistake. All else held |
| | 194415 | 80 s, 3 lanes, 5 partitions, `--rate 2000`, disks and pauses | 18,631, 1 | passed |
| `0.1.0+9f59b05a` | 756611 | 100 s | 36,828, 2 | **failed:** added replicas exited four times. All else held |
| | 414622 | as above | 38,512, 2 | passed |

**A defect, [since fixed](moves.md#joining).** A replica that a resize added does not come back on an empty folder, or on one from before its last claim to its name. `lockstep node` exits, saying that it has been replaced by the machine at its own address.
`lockstep replace` brings it back. The script does that so as to check the rest, and still fails the run.

**The script's mistakes.** Nobody else has yet checked these corrections, or the wait for killed nodes.

1. It wanted an outcome for a saved id that had aborted and been forgotten. The model must now abort such a request at its position.
2. It did not know that a timer is postponed while its partition is down. A later time now passes only if the timer's row gives that reason.
3. The benchmark compared its hashes during the last fault, and found replicas dead. It now runs 15 s longer than the faults.

**Not covered:** network cuts, real power cuts, `lockstep join`, S3, TLS, gRPC's answers beyond the benchmark's check, the feed's filters and shares, restores by time or on several hosts, retention, and `explain`.

## After the new store and one sync

- `make promises` passed on `cfab8341`: 111 rows held, A27 among them. That build lacked direct log writes, strides and the early takeover.
- `tests/power/cuts.py`, which drops unsynced writes, passed on `fdbed409`, and its control failed.
- The suite then showed that a resize took a reader of the feed for caught up once a page had been sent to it. It now counts the page's start.
- Nobody has reviewed that the seeds no longer have to reach `note_returned`, which a story demands.
- **`checker run --seed 88117` failed** on `fdbed409`, with every answer right. A sequencer refused to start after a bit of `membership` was flipped. That is documented, but the checker demands self-repair.
  The file now holds its text twice. Peers cannot restore it: they do not know whether the folder is a replaced machine's, or a copy.
- Three of the store's tests were found looser than before: `rows.rs` no longer loses a whole row, `state.rs` accepts a fetch after a truncated manifest, and `bulk.rs` has only large chunks.
- **`damaged_log_tail.py` seemed to show that a blank last block now needs a second `recover`,** and we blamed one sync. That was wrong. The script blanked the end of the log's *first* segment, which a new log soon leaves.
  That is damage in the middle of a log, so the log was rightly set aside. The script now blanks the newest segment, and allows a second `recover` only if it has blanked more than one block. The unchanged program passes.

## Eras, streaks and records on disk

Someone who wrote none of the changes since `a6335d4b` checked them, with real processes on a busy machine. **No run lost an acknowledged write, doubled one or gave a wrong answer.**
The directed cases were chosen after reading the code for eras and records.

### What it found

| Defect | Found by | State |
|---|---|---|
| One sequencer that lost its folder in the stop of a change of lanes halted the whole cluster until `recover`. The others took their restart for a reboot | `directed.py stops`, and seed 610005 | fixed in `7b0dce6d` |
| At each change of lanes, every replica said that the backup belonged to a lost history, and advised a new one | `status`, during that halt | fixed in `f1f9527a` |
| After a killed `resize --dir` had removed lanes, adding them again waited a minute and failed | `cuts.py --change-lanes` | fixed in `7b0dce6d`. Not tried again: the script now finishes each change first |
| `migrate` refuses format 15, which `a6335d4b` wrote, though it converts the older preview's 14 | `test_migration.py`, with that program added | so on `a35ddc24` |

### The final program, `a35ddc24`

| Check | Seeds | Amount | Result |
|---|---|---|---|
| [`make promises`](../tests/promises/verdicts.md) | 660000 | 134 rows | passed. A first start on fewer cores was stopped for time, after 19 parts had passed |
| `checker run`, with jumping clocks; the first with `--move-slots`, the last with contended sets | 650001 to 650004 | 996,806 attempts | passed |
| `tests/power/cuts.py`, with one lane, three, and `--change-lanes` | 670001 to 670003 | 50 cuts, 448,012 attempts | passed; for 670003, see the second mistake below. The control, which never syncs tables, failed as it must |
| scripts of the fixed bugs of groups L and R | | 44 | clear |
| those of H, P and V that need under six cores and are not slow | | 73 | 70 clear on two cores each. `price_list` was **OPEN** there and `star_of_hot_tags` broken, and both were clear with the four that they ask for. For `warm_key_refused`, see the third mistake |
| the reproductions of the faults that were reported against `a27f4ec4` | | 14 | 13 right. The drill with copies predates the pinned founding, and is right once its new host gets the pin |
| `test_migration.py`, `test_rolling.py` | | 27 cases | passed |

Not run: the scripts that are slow or need more cores, those of open bugs, the simulator, the planted bugs and the fuzzers. No check had network cuts or TLS during a change of lanes, or ran on separate machines.

### Runs of `resizes.py` before it

| Build | Seed | Flags | Attempts, resizes | Result |
|---|---|---|---|---|
| `0.1.0+fac5e3c2` | 610001 | lanes | 37,038, 12 | passed |
| `0.1.0+edb289c9` | 610003 | both kinds, a drop with bots, `--ttl 8` | 40,181, 3 | **failed:** the benchmark stops asking after 6.4 s of such a window, and never learnt 2,305 outcomes. The replay held |
| | 610005 | lanes, `--ttl 8` | 39,914, 12 | **failed** by the first defect. After `recover`, the replay held |
| `0.1.0+c65686cd` | 610006 | both kinds | 55,552, 12 | **void** by the first mistake, and then passed |
| | 610007 | both kinds, `--reader-away` | 83,297, 8 | passed |
| `0.1.0+0d240146` | 610005 | as above | 79,783, 14 | passed |
| | 610008 | lanes, mostly lost folders | 78,030, 15 | passed |

These builds also passed 13 power cuts around changes of lanes, `checker run --move-slots` from seed 640001, and 18 parts of `make promises`.

**The scripts' mistakes.** Nobody else has checked these corrections.

1. `resizes.py` gave a name that had been added again, on another port, a folder from its earlier life. The node refused it, as documented. Old folders now belong to an address.
2. `cuts.py` crashed when a cut fell before a new era's log had noted its end. The cluster came back from those folders, with equal hashes. The script now skips such a log, and the seed was run again.
3. `warm_key_refused` demanded 10,000 refusals at the gate, to show that its flood was too much. The final program refused 650,163 requests as it read them, and counted 1,792 at the gate. The script now adds the two, and is clear.

### Changed tests

| Test | As strict as before? |
|---|---|
| `damaged_log_tail.py` | Yes. It has the case of `a27f4ec4` again, with one `recover`, and a second case. A run needed no second `recover` in either |
| `faults.go` flips `membership` too | Stricter, and it passes |
| the lost batch, in `stuck.rs` | Stricter for a lost batch, but it had dropped the write that waits at a dead leader's gate. **Restored** as a story of its own, which passes |
| the oracle's excuse for a forgotten id | Stricter: a move no longer excuses it |
| a page's ended records are not compared between replicas | Looser, of necessity, since each replica evicts by itself. The oracle still judges every answer from them |
| seeds need not reach `ran_in_streak` or `note_returned` | Looser, but a story demands each. That story needs only 21 claims in streaks, so `directed.py drops` now runs about 250,000 under faults |
| the tests of lanes excuse trades that are refused for overload after the stop | **Looser,** after 7 and 11 `hot_key` refusals on a busy machine. That is sound for answers: the books and hashes are still checked, and any other failure counts. But the excuse has no bound, so these tests no longer show that clients wait out the stop |
| a dropped change of lanes, in `moves.rs` | Looser by design: requests that come during the stop are now refused as `no_leader`, which clients retry |
| `a_tick_has_one_epoch`, the queue's floods, strides, the reclaim's numbers, the reader through a shrink | Each follows a changed mechanism, with bounds as exact |
| `heavy_slots_get…`, the mover's lapse, a node past its share of memory | Yes. The first one's isolated slot moved to a new test |
| the writers' test, which is new | It turns off the socket's timeout, which is not its subject |
| the checker's `feed` and `time` | Additions. Only the new auctions are left out of `replay`, and `feed` replays them |

| Loosened earlier | Hides something? |
|---|---|
| `held_repeat.py`; the oracle's use of `RecordAges` | No longer. The first sends an undated copy again, and the second is gone |
| the crowd's queue; the bounded logs; `slow_machines_are_routed_around` | No. Each gained a tighter bound in place of the one that it eased |
| `verify` may fail once | No. Only for a node whose bits were flipped, and never for differing hashes |
| 25 ms links in `exports-partition-down-delay` | No. They keep three exports in flight, which is its subject |
| `rows.rs`, `state.rs`, `bulk.rs` | No. A lost row is now a changed block, and `verify` must still find a deleted one. A truncated manifest must cost no table. `fetch_rewrites_store.py` wrote 356 MB for 360 MB of small rows |

## Three failed runs of `make test` on that program

Other work kept the machine's load at 100 to 170 during these.

| Failure | Cause | Change |
|---|---|---|
| the demo's drop never began | the page gave up after 3 s, which cancelled the set-up | fixed in the page. The test now forces the delay, and failed without the fix |
| the demo's look-up found no commit | probably its first claim was refused, or had not run yet | the demo commits that claim before it offers the id |
| two tests of changing lanes had 7 and 11 trades refused as `hot_key` | the backlog of the stop | **the tests were loosened,** and the system was not changed. The guide now says that part of the backlog may be refused. Superseded: [the system was fixed](eras.md), and the tests restored |
| `explain` listed one more read | by the code, discovery on a replica that still had the old module. Not reproduced | the test declares its key, with the same assertions. Nobody else has checked that |

## Fresh seeds, and two cores

The 169 tests of the real program passed on two cores. The rest of `make test` was not run there.

Nine of the seeds 913000 to 915999 failed, and none by a wrong answer.

- **Four stopped a replica** with "a receipt has outlived its lock". One id on two slots has two locks with the same hash, and an implicit lock is known only by its hash. So the first id seemed still locked, and its loaded record stayed.
  That is fixed, and the four pass. The independent check above was not repeated afterwards. **Superseded:** [the ids were different ones, of timers](seeds-and-planted-bugs.md#fixed).
- **Five are open,** under T1. 913353 and 915968 waited in vain for every node to serve, and 914765 for the cluster to grow. 914770 passed the bound on slices, and 915972 that on the sent log.

## Before 0.2.0

A model that wrote none of the product checked the program of `267afb84`, with real processes and folders in memory. **No run lost an acknowledged write, doubled one or gave a wrong answer.**
The checks shared 32 cores with each other and with other work. The load was 250 to 390 during the first runs, and 30 to 200 later.

| Check | Seeds | Amount | Result |
|---|---|---|---|
| [`make promises`](earlier-verdicts.md#the-last-whole-run-of-make-promises) | 790000 | 137 rows | passed |
| `resizes.py`, with both kinds of resize and the reader away; with large slots, dead partitions and cancellations | 780021, 780022 | | passed |
| `checker run --move-slots` | 780001 | 5 hands | **failed** in one hand, by the checker's mistake below. Passed once that was corrected |
| `checker run`, with one lane and with three | 780002, 780003 | 10 hands | **each failed** `enough` in one hand of about 2,000 writes: no roll-back, or no switch of a procedure, succeeded. All other judgements passed |
| `checker run`: contended sets; eight dead lanes among moves; three lanes under less load | 780004 to 780006 | | passed |
| `cuts.py`, with one lane and with `--change-lanes` | 780011, 780013 | 25 cuts | passed |
| `cuts.py`, with three lanes | 780012 | 14 cuts | **failed** `enough` in the same way, so its last `verify` did not run. All other judgements passed |
| the same, under less load | 780014 | 23 cuts | passed, with 38,611 writes against 5,903 |
| every script of `make bugs` | | 158 | 146 of fixed bugs were clear, and **three failed:** see below. Of the open bugs' scripts, seven showed, and H19's two did not |
| the reproductions of the faults that were reported against `a27f4ec4` | | 14 | 13 right. The drill with copies gives no verdict until its hosts get the pin, and is then right |
| `make migrations`, with the old clients | | 29 cases | passed. The old examples first hung in `npm install`, for want of a network, and were run again from npm's cache |
| `make mixes` | 780032 | | passed |
| `make hostile`, which needs at least 176 s | 780031 | 180 s | **missed** five limits, beside other work. p99 was 188 ms under `memory`, 107 under `bursts`, and 114 and 105 under all attacks, against 100. The roll-back took up to 2.6 s, against 2. None of 711,635 trades failed, no node passed 642 of 1,024 MiB, and `cold` and `absent` gave 21 and 34 ms |

`star_of_hot_tags` was broken by its own control, which found the machine too busy. `overloaded_drop`, which needs 24 idle cores, was **OPEN** at a load of 110: the trades' median went from 7 to 12 ms, and none failed.
Just afterwards it went from 6 to 24 ms on `e1107c4f`, and from 6 to 7 on `a27f4ec4`, which refused over three times as many claims as this program. Each script was run once more, at a load of 36, and was clear. The median then went from 7 to 8 ms.

`hostile_together` also needs 24 idle cores, which it did not have, and was **OPEN**. No trade failed, but p99 was 114 ms overall, and 971 ms under `bursts`, against 100. It was not run again, so a regression is not ruled out.

An earlier build, `25898840`, passed `cuts.py` from seed 770001 and the scripts of groups L and R. Two other scripts failed on it, on four crowded cores, and were clear on the final program.
`second_token_drop` was OPEN, with nearly all failed trades refused by the benchmark's own full client. `slow_procedure` lost a connection, probably because opening all 1,000 took over the 10 s that a silent caller gets.

Not run: the simulator, the planted bugs, the fuzzers, the control of `cuts.py`, `make hostile-wide`, and anything on a real disk under load or on separate machines.

**The checker's mistake.** `dead-lane` chose its keys by the founding slot map. A resize was draining partition 1, so the cluster refused the key for 90 s, naming the dead lane's partition 2.
In the record, the slots near it were refused alike, while two others of partition 1 committed. The checker now reads the present map. Nobody else has checked that correction.
It could still fail wrongly if the lane dies during the switch of that very slot.

### Copies, late repeats and founding

These three promises were last attacked before backups, moves, joins and changes of lanes existed. Three new groups of `directed.py` combine them, under payments with chosen ids and with dated ids of a 6 s window. Every payment is repeated after each step.

| Group | Tries |
|---|---|
| `drills` | copies beside a grown cluster: from before it grew, of the founders, of the added nodes, of all, and from the midst of a move and of a change of lanes. Some copies are told to resize |
| `rejoins` | whole groups on empty volumes, with `join` and `init`; removed names that are added again on their old folders, and then on new machines beside the old ones |
| `revivals` | restores under the old id and addresses while the old added nodes run; old pins, old folders, the old target, two epochs for two hosts, and a restore of a restore |

They found one gap, in the guide. A cluster that had grown by `join` could not be moved by its steps: each machine's file lists other nodes, so they took each other for different copies and nothing served. The guide now has the missing step.

The first drafts had three mistakes. They wanted `init` to fail where it only repeats the old pin. They did not expect a retired replica that still runs to be taken back. And the copies could not start a program that lay in `/dev/shm`.

### Changed tests

No Rust test has been deleted since `e1107c4f`, and none needed restoring.

| Test | As strict as before? |
|---|---|
| the tests of lanes | Stricter: no refused trade is excused |
| the count of strides, from 125..175 to 100..125, and the third pipeline's sequence | Yes. Three followers now end 25 strides a second and three end 12.5, which makes 112.5. The band is narrower |
| three scripts' slow disks also fail `preadv2` | Yes. Otherwise the new reads from memory would bypass the slow disk. So these scripts say nothing of a flood of those reads, which `make hostile` sends |
| a fifth of the simulator's seeds read most keys at once | Those seeds have fewer slow loads. The others have as many as before |
| the cache against a map, fences' flipped bits, the busy seller, the pacer | Additions. The old cases remain |
| the client's test of ids, the dispatcher's tests, formats' pins, the verdicts of `make contention` and `make speed` | Moved or renumbered, with the same conditions |
| the benchmark's census | Yes, unless `--sample-data` is given |

| Changed earlier | Hides something? |
|---|---|
| `founding.rs` | Not about founding twice. Its cases of remembered foundings went with that mechanism, and two expected failures became tests that pass. **One test has no successor:** that founders do not all call on each other, which concerns the start of hundreds of nodes |
| `deliver_test.go`, `isolation_tests.rs`, `ids.rs` | No. They lost tests of clocks, reminders and renewals, which are gone. Repeats that are shed, held or cut off must still run once |
| `explaining.rs` declares its key | No. The assertions are the same, the feed's guide says that reads include unused discovered keys, and a discovered call is still run again |
| `resizes.py`: a forgotten saved id | Very little. The model must abort it at the saved position, and a doctored loss is caught. A lost request that would have aborted passes, which no client can tell |
| `resizes.py`: postponed timers, the longer benchmark, old folders by address | No. A timer may only be later, and only with its reason. Folders from a name's earlier life are now in `rejoins` |
| `cuts.py` skips a log without an end | No. It only deals one fault less, and only with `--change-lanes` |
| `warm_key_refused` | No. Its verdict is unchanged, and the gate must still have been full |

## Before 0.3.0

**The question,** written before the run: does the release's program keep every promise while nodes fail under load, after the last fixes? The check starts over seventy clusters, and judges waits as well as answers.
Eight shared cores cannot hold that in the time that is left, so it takes one machine of 32 cores. Each part gets its own cores and network namespace, and each seed runs once.

**The answer:** no run lost data or gave a wrong answer, but seven failed. [The verdicts](../tests/promises/verdicts.md) list every run. The program was `0.3.0+01e3dda9`, from `e1b338ef`, and the machine was held for 34 minutes.

**Wrong guess:** that cores of their own would keep the load below the number of cores. A cluster of 12 to 21 nodes on two cores keeps many threads waiting, so the load stood at 120 to 220, with about a third of the processor time idle.

| Failure | Traced to |
|---|---|
| `windows`, seed 841000: 16 answers differed from the replay | The check. It looks ids up in mid-run, once, by the time of their first use. A chosen id from 15.9 s was looked up at 47.42 s, and was absent. It was sent again at 47.79 s, and answered *unknown*. No other id in the record has an open fate. With that request placed in epoch 7809, within its own attempt, no answer differs. The folders were not kept, so its receipt was not seen. The check must look a chosen id up again at the end |
| `relieved`, seed 830004: no slot moved | Probably [the known delay](independent-test-of-storefronts.md#rebalancing). The cluster was packed, on three cores. Over nine tenths of the costly calls were refused, and in each overload one of the source's replicas was seen not to serve. No note gave a reason |
| the checker's seeds 2 and 7: `enough` | In one hand each, no `enable` succeeded, and in seed 7 no `disable`. Both hands had only the fault `roll-back-zone-other-user`, and lasted 14 and 22 s on two cores, so they are probably too short. The failing requests were not examined |
| `resizes.py --founded-by`: a traceback | The check. `finalise` had to wait for a resize until the load was ending, so no read of bounded age was served, and the self-test had none to doctor. So little load ran after the upgrade |
| `reshape`: a shrink took over 180 s | Probably the one core that it was given. Its folder was not kept. To trace it, the case ran twice on another machine. That shrink took 30 s on two cores, and on one core it advanced steadily for 140 s. Both runs held |
| `make overload` | Not traced, and not compared with an earlier build. Commits stayed at 101 to 106% of capacity, and nothing failed afterwards |

The stall of seed 830005 is a note and no failure, so its record was not kept.

### Changed tests of 0.3.0

| Change | As strict as before? |
|---|---|
| 20 more seeds for loans by proxy | Yes: an addition. If a tenth reach the path, about one redraw in eight will miss it |
| a rotten row in a replayed loan | A little looser. It needs a rot of the very row that was lent, and silences only the check on false alarms |
| the watch that outlives its token | It can fail: with a valid token, the same held request shows the row at a sequencer and a replica. That control was run once, and is not in the test |
| a watch may show a rotten row until the repair | Yes. It excuses one value, and adds a demand |
| time for each page of bulk rows, in moves and snapshots | Yes. The data bounds it, and a stall still fails |
| time for records' pages, and a lapse after which the load rests | No, and both were taken back |
| the exchange's kills may outlast its traffic | Yes. `verify` then demands every replica |
