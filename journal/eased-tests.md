# Tests that were changed after they failed

A model that wrote none of these changes read each commit and today's test. It ran the scripts on the program of `06c2e450`, on four cores of a machine whose load was about 80.
It only read the Rust tests. The commits `9724f53f`, `80b28dd2`, `b29fb813`, `b4420434`, `7dc2aa77`, `14aa5450`, `5dab0f98` and `dfc166ca` were not part of this review.

## Before 0.2.0

| Commit | Change | Verdict | Why |
|---|---|---|---|
| `95461715` | the model of copies replaces a lost node again | strict again | It hid H38. `bfe34d9e` fixed that, and removed the operator |
| `909f1b96` | `resizes.py` excuses a saved id that was forgotten | as strict as a client can be | The window must have ended, and the model must abort the request. Nothing outside tells that from a loss. `make promises` has a window of 600 s, and never gets there |
| | it excuses postponed timers | **was weaker; mended** | Any later time passed, even one that never comes. The limit is now the documented 8 s, and two doctored records test it. Seed 974073 passed, with `--ttl 15` and dead partitions |
| | its benchmark outlasts the faults | as strict | The faults and checks are the same, under more load |
| seed 610006 | `resizes.py` ties old folders to addresses | as strict | A node must refuse another machine's folder. Roll-backs still happen: 15 in the run above |
| seed 670003 | `cuts.py` skips a log with no end | as strict | The cut still drops that log's unsynced bytes. Only the further loss of a record after the noted end is skipped |
| | it finishes each change of lanes first | **was weaker; restored** | No change followed an abandoned one, and a `resize` that failed did not fail the run. Every other change is now abandoned, and such a failure counts. The seed passed with 7 cuts, and with 12 when all were abandoned |
| | `warm_key_refused.py` adds up two kinds of refusal | as strict | That only shows that the flood was too much, and the gate must still have been full. The verdict is the same. It was clear |
| `79794473` | `dead-lane` reads the present slot map | as strict | Without moves the keys are the same. With them, a key that the map gives to a living partition must commit, so a stuck switch of its slot still fails. As before, it probes one slot a partition. Four dead lanes among moves passed, from seed 780001 |
| `26971881` | a simulated move's pages take at most half the sent log's share | **weaker** | The simulator chooses a page that fits, where the product has one size. So seeds do not show a move whose pages are large for its memory. Compare H54 |
| `07c3f89d` | old seeds draw no batches | as strict | Batches were new, so this keeps the workload that found each bug. Fresh seeds draw them |
| `3dac6ca2` | seeds need not reach `ran_in_streak` | as strict | The counter came with that commit, as did `streaks_meet_the_faults_of_random_seeds`, which demands it under random faults. That has only six seeds |
| `62c088cd`, `03d8d0f1` | small transfers end early | no test changed | The product changed, and seed 208 and the stories stayed. The copy's hash is still asserted. The bound is a guess, and does not help a large copy: see H70 |
| `fcd7089e` | a dropped change of lanes may refuse | **weaker** | A request that was sent in the stop had to commit, and may now be refused, though only as `no_leader`. No test shows real clients waiting out a dropped change. The commit's change to `lanes.rs` adds load |
| `4e0add92` | the backlog's story has slow replicas | as strict | The demands are the same, and both halves must still have refusals. It no longer has a sudden burst |
| `cd661f53` | tests of lanes excuse refusals | strict again | `d0e2f7e7` restored both files byte for byte, and no trade may fail. `no_leader` is no excuse there, since the client must then get the trade through. That the product calls an overload so is P38 |
| `eb8c3fc0` | `explaining.rs` declares its key | was weaker, and restored | The old demand was wrong, since a discovered key may go unused. But the drill no longer checks the reads of a discovered call. From outside, 60 such calls just after deploys all had the right version, result and reads. The drill explains a discovered call again, and passes |
| `c2330d99`, `dddf1ecb` | `damaged_log_tail.py` blanks the newest segment, and may recover twice | as strict | The first case is back, with one `recover`. The second `recover` is only for over one blank block. An older excuse, which passed if `recover` printed the word "damage", is deleted. It was clear |
| `87388b1f` | the set-up of `remedies.rs` | was weaker, and restored | Filling the log further is stricter. But every sequencer now reads first, so no story revokes a token after routine reads have used the room for remedies. A story revokes a token after routine reads again, and passes |
| `3c03a608` | the set-up of stuck loans | as strict | What failed was the story's check of its own set-up. That check and the demands are the same |
| `ab5e2849` | the writers' test has no socket timeout | as strict for its subject | Every message must still come, in order. No test shows that a peer which reads slowly keeps its connection |
| `e56289fb` | `SourceChanged` need not be 0 in strides | was weaker, and restored | It was swapped for `EpochsPulled`, with no reason given. Other stories demand it, but without strides. The demand is back, and passes |
| `fb70ae33` | 100 to 125 strides | as strict | Half the strides became twice as long, which gives 112.5 for 150. The range is narrower |
| `5e44f0ce` | the fuzzer drops a second change at one position | was weaker | No restore did so, and a crafted backup could have reached the assertion in `History::push`. A restore now refuses such a pair, so the fuzzer's input is again what can arrive |
| `994d0bd6` | H22's test is deleted | sound | Its mechanism went too: a founder calls only on two groups |

## Since 0.2.0

| Test | Verdict | Why |
|---|---|---|
| `test_rolling.py` | stricter than before, but **it hid P39** | It keeps every earlier demand, with the real 0.2.0 and TLS. But it dropped answers without a position, and did not judge the new format's first 200 epochs. Now only the update has that slack, since it does abort there: `finalise_keeps_old_behaviour.py` showed that in 3 runs of 3. The stricter test passed |
| `tests/bugs/run` | as strict | It gained `cases/` and `name:word`, and its verdicts are the same. A misspelt word can run the default case unnoticed. All 23 in the table are read by their scripts |
| `unfinished_bodies.py` (`ccfdd679`) | as strict | The bodies were always sent in turn, and all 100 are still unfinished when memory is read. It was clear |
| `a_new_founding_takes_only_the_marks…` | stricter than in 0.2.0, **weaker** than in `5adc233b` | A mark from before the backup's first known branch passes, where it was refused. That refused sound marks too, so the old demand was wrong. A new case demands the refusal when the list is whole. Until `upgrade finalise` it is not whole, and a lost mark can pass |
| `the_largest_transaction_can_be_read…` | as strict | Only the set-up retries, at most 100 times, and only when told to. Both writes must commit, and the reads are the same |
| `a_value_that_forges_addresses…` | as strict | The set-up only keeps the value in the first segment. The control, which knows the salt, must still spoil the log |

## Tests that passed only on a quieter machine

Each script ran once as it was.

| Test | Result |
|---|---|
| `slow_procedure.py` | **It lost a connection again.** Opening all 1,000 took 10.1 s, and a node closes one that is silent for 10 s. Each now shows its token at once, by a forbidden read. The burst and the limit are the same. It is clear, also with a pause of 12 s before the burst. Nobody else has checked this change. `scout_burst.py` has the same set-up, and would not notice that its burst had failed |
| `star_of_hot_tags.py` | **OPEN:** the longest wait was 564 ms, against 152, in one round of three, which had an election. On 0.2.0 the control itself then had two elections and 386 ms. So the load may explain it, but it needs a run on idle cores |
| `price_list.py`, `second_token_drop.py` | clear |
| `enough`, in the checker | Not changed, and not traced. One client makes all roll-backs and switches, by chance. A hand of 10,647 writes had 13 disables, 13 enables and 46 roll-backs. So chance explains a hand of 2,000 writes without a switch, but hardly one without a roll-back |
| `overloaded_drop.py`, and `resizes.py` with `--ttl 8` | not run |

## A last reading against `fcd08019`

A short independent review, by a model, read the lines that six files had lost. It did not read the deleted scripts, or the new judges. Nothing was changed after it.

| File | Verdict |
|---|---|
| `tests/power/cuts.py`, `model/tests/rolls.rs` | as strict |
| `tests/bugs/bugs.toml` | **eased.** The scripts of L14, L20, L25, L26, L30, L31, R17, R25, R31, H65, P39 and P43 lost entries, and those that were traced went with format 17. L14, L26 and P43 count as fixed, and have lost their failing cases |
| `sim/src/watch.rs` | **eased.** It skips unproven copies, empty row sets and the windows of a planted wrong loan. Row sets between replicas pass no check of the connection, and the general bound on `TransferDiffered` is gone. It has new assertions on votes and donors |
| `sim/src/driver.rs` | slightly eased: `may_have_copied_rot` excuses some damage |
| `tests/promises/resizes.py` | slightly eased: ids that are assigned under `--through` are not compared |

It also found the guarantees weaker. Flipped bits in watches and in reads without an id are not caught. There are four more assumptions, of which three were known issues. A partition with one replica left refuses at 15% of the log's share, where it was about half.
