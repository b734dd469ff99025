# An independent test of format 19's outcomes, by a model

It covers chosen ids, exports, the rule for time, and rolls. The model had written none of them. **It found no lost data and no wrong answer.**

**Method.** Scripts drove real processes on three shared cores, over HTTP, the program and the Python clients of this release and of `fcd08019`. They shared only the launcher with the project, and were not kept.
Each payment adds 1 to a key of its own, so the rows count its effects. The programs were `06fa7882` and, for what involves rolls or killed replicas in an export, `32bca248`.

## Ids and time

Each payment was sent up to three times at once, through random sequencers, with other declared keys and sometimes `saved_only`. Its id and keys lay on either of two partitions. Nodes were killed and paused throughout.
The checks: it ran once if any answer said so, and never if all were refusals. All answers agree, and so does a look-up. A last repeat leaves exactly one effect. No timer is early, or lost.

| Meanwhile | Payments | All attempts refused | Refused, and ran through another | Timers | Worst error of `now()` |
|---|---|---|---|---|---|
| 316 disables, enables, deploys and roll-backs | 5,583 | 2,740 | 110 | 254 | 0 s |
| two clocks went wrong in opposite ways, 44 times | 7,425 | 1,034 | 62 | 310 | 0.3 s |
| both, with calls that roll | 5,421 | 3,003 | 131 | 295 | 0.5 s |
| sound clocks with steps of 1 s, and 17 faults: pauses of up to 7 s, also beside a dead member, kills, and two reboots of all | 18,100 | 59 | 57 | 441 | 1.0 s |

Sound clocks never got `clocks_disagree`. Nor did they in three changes of lanes, an upgrade, after 7 idle seconds, or with links of 100 and 200 ms. With 400 ms, `up` does not start, and neither does that of `fcd08019`.

`set-time` is forbidden to all five lesser roles. It worked twice in one backup, in a resize, and three times beside a killed leader. A fourth such run ended *unknown*, and had changed nothing.
Eight restores by epoch had the right number of rows, and all eight by time were refused. A cluster that was restored from that backup needed `set-time`, as the runbook says.

## Exports

| Test | Result |
|---|---|
| 19 exports under load, most of them during a shrink or a growth | each has as many receipts as were answered up to its epoch |
| 17 exports of 100,000 receipts, with a replica of each partition killed in the middle | no receipt is missing or comes twice. Four were replayed with the feed, and gave the final rows |
| imports that were killed, into other numbers of partitions, then backed up and restored | the exports are equal. 7,659 repeats of calls, updates, reads and aborts got their first outcomes |
| the same lines as CSV; timers with binary arguments; exports of `fcd08019` and `40f6e8df` | all load |
| tokens | only `backup` and `admin` export, and only `admin` imports a receipt |
| 23 CSV files | as documented. `player,2027` above untagged keys, and `{player},coins`, still load as rows |

The documents of `fcd08019` show no reader of an export but `import`, and the recipe for a copy that follows the feed. That recipe now keeps one row with an empty key, which the changelog tells. The old `import` refuses a new export, and loads nothing.
The old `export` succeeds on a new cluster, without receipts. The manual now says so.

## Rolls

1,600 calls rolled the same under 24 kills and pauses, with hedges and timeouts of a few milliseconds, as on a calm copy of the same disks. Each was paid for once. An upgrade and a change of lanes keep the rolls.
Copies at new addresses repeated 0 of 100 numbers, also one that had moved before its upgrade. `explain` reran four salted calls alike, and 200 timers that roll ran once each.

**The cost is higher than the manual said.** Callers in a closed loop, two alternating runs of 2 s each:

| Calls a second, and CPU for each | `fcd08019` | `32bca248` |
|---|---|---|
| 64 callers on one hot key, no roll | 6,350 and 6,548; 0.13 ms | 6,178 and 6,335; 0.16 ms |
| the same with a roll, and declared keys | 6,176 and 6,696; 0.14 ms | 4,432 and 4,226; 0.24 ms |
| 32 callers with `discover`, where no key depends on the roll: the first 2 s | 3,834 and 3,814; 0.39 ms | 829 and 785; 1.6 ms |
| the same, later | 3,757 and 3,266; 0.41 ms | 1,733 and 1,625; 0.87 ms |

An earlier pair on a busier machine gave 6,491 and 2,777 for the second row. By reading, a first run that guesses no keys counts as one that needed a key after its roll, so the sequencer traces and rehearses all later calls.

## The replaced tests, and the proofs

| What | Verdict |
|---|---|
| `slow_clock_after_outage.py`, `stopped_clock_after_outage.py` | Their controls had come to accept a refusal from right clocks. They no longer do |
| `slow_clock_delays_timers.py` | It shows 8.9 s on `fcd08019`, and 5.0 s now. Like the two above, it accepts late timers beside a dead member, which is the design's price |
| `fast_clock_beside_dead_sequencer.py` | As strict about early timers |
| `check_wall_time` | Stricter about time that is ahead. But once any clock has been wrong, it allows disagreement until the end, and it never checks that an agreed time is not late |
| the stories of time | They follow the new rule. Three that demanded a right or paced time now demand disagreement |
| what `fcca6b56` cut | Only assertions about format 17. One of them was the control that showed `ordered_knowingly` can be above 0 |
| V32 | The proof holds: with no word from an operator, a stranger and a successor send the same bytes |
| R16's first leap | It holds for a boot. For a step that lasts five minutes, the uptime differs from a power cut's, so the mirror image is a virtual machine that was frozen for a day |

**By reading, and not tried.** If all the members' machines sleep together, their monotonic clocks miss that. For up to a broadcast's interval after waking, the leader takes the old readings for recent, and a call could get the time from before the sleep.

**The tester's own mistakes.** Three runs raised false alarms: a closure mixed up payments, the check forgot that a call with `id_is_random` aborts for good, and the feed's `after` was read as `value`. Each check was mended and run again.
