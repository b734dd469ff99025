# An independent check of ids, copies, founding and migration

Someone who wrote none of these changes tried to break them with real processes, and reviewed the tests that changed with them.

## What was tried

| Aim | How | Result |
|---|---|---|
| Ids | `late_repeats_under_faults.py`: both kinds, a window of 2 s, forced evictions, aborts, three partitions, power cuts, wiped and rolled-back replicas that then answer alone, outages and pauses. Seeds 9101, 9102, 9303 and 9304, two of them with a retention | no finding in 65,170 answers to 21,424 ids |
| | the same load across a migration from `a27f4ec4`, killed with a partition down and a replica's folder lost | no finding in 4,764 answers |
| | one id through several tokens, look-ups by a read-only token, reads, discovery and deadlines, 23 s and a power cut later | always the first answer |
| | 800 MiB of receipts beside a larger or a slow sibling, with budgets of 512 MiB | the replicas peaked at 256 MiB |
| Copies | unchanged cluster files, and a rehearsal of a migration | **writes landed in production:** [three holes](l12-unmoved-copies.md), now closed |
| | a copy of an `up` folder at the same, at overlapping and at other ports | refused, refused and separate |
| Old folders | a sequencer's snapshot from before `init`, or from before its first start, which one peer or both had seen. Then a power cut, `recover` and `--trust-disk` | refused each time, and nothing was lost |
| Founding | a cluster file that has lost its pin | `up` puts the same pin back |
| Migration | going back, migrating, and going back again | **the guide's script met its own earlier folder.** It now names that by the time |
| | one lane, a power cut and a sequencer's folder lost | it waits for the old program's operator, and changes nothing, as the guide says |

**A wrong guess.** The first two runs of the id script reported ten lost records. Each was a look-up that had overlapped the first copy, since the script kept only the times of answers.
It now counts a miss whenever the look-up was sent after an acknowledgement, and both seeds were run again.

## The changed tests

| Change | Verdict |
|---|---|
| the inlet's tests, and `a_pipeline_that_is_not_read_pays_for_frames` | the new test judges flow control, and no longer memory. `crafted_frames.py` does that, in `make test` |
| the founding tests, `recover_mixes_histories.py`, `restore_drill.py` | only the set-up changed, or the test became stricter |
| `forget_bob` | it restores the registrars too, which is the harder case. The plain one has its own test |
| the checker's `long-outage+reboot` | it starts registrars before `recover`, as the runbook now says, and first demands the refusal |
| `an_original_must_be_discarded` | it expected a loss. Its successors demand safety, and a loss without registrars |
| the simulator's oracle | it judges windows and receipts by its own code. `Evicted` for a window that ended before the genesis is needed, since `expired` could be false there. It accepts any other eviction once the partition has ever made more records than fit, which is loose but never hides a second run |
| the stories of reminders and marks | they went with their mechanism, but for the one on a lane with one sequencer (H17). That is back, with dated ids |
| `record_quota.rs` no longer asserts that a hanging replica is at its quota | that state is gone, since closed records count against no quota |
| a write with every sequencer paused ends *unknown*, and not refused | weaker, and a result of not asking the time. The case still shows that it runs once |
| three quota scripts use dated ids, and two tests set a retention | needed to reach the state that they test |
| the promise check's `repeats`, C3 and dates ahead | its control is now one more id that must run once. The other two follow the API |
| the set-ups in `stuck.rs` and `remedies.rs`, and `check_change_gap` | the first two keep their demands and their proof that the situation arose. The third is stricter |

## After the fixes

| Build | Run | Result |
|---|---|---|
| `f0d0b0b2` | groups L and R of `tests/bugs`, one core each | 40 clear. The four of L12 failed their set-up: the machine's disk had under a tenth free, so `status` said "nearly full" and never "healthy" |
| `6bed43c3` | those four, on a volume with room | all clear |
| `6bed43c3` | nine parts of the promise check: `folders` 780730, `tokens` 785730, `windows` 786730, `vouched` 820045, `seeds` 813045, `outage`, `repeats`, `lifetime` and `copies` | no row broken or in doubt |

The other parts of the promise check were not run on these builds.
