# The independent tests of 0.2.0 and of its fixes

Each test was made by a model that had not written the code, on real processes.

| Part | Build | Found |
|---|---|---|
| the core, with a record of 195,000 transactions checked against the promises. Many rows outside the core were not checked | `40f6e8df` | H44, H53, H54, P24, P25 |
| clients and connectors | `40f6e8df` | L27, R19, R23, R24, H39, H40, H45, P27, P28 |
| the operator's tools | `40f6e8df` | L26, L28, L29, R20, H41 to H43, H46, H48 to H52, P21, P29, and R10 in `verify` |
| the fixes to imports and resizing | `96341ba8` | a hole in L16; regressions from L14, L17, R13 and H43; P30 |
| the fixes to transactions, damage and full disks | `1df262b6` | a regression from R12; H55, H56 |
| the fixes to drops, the feed and history, with a record of 346,727 transactions | `1df262b6`, `4f9c021f` | three regressions from R17, of which R25 is open |
| the fixes to backups | `1df262b6`, `4f9c021f` | L30, L31, H57, P31, P32, P33 |
| the gaps that the fixes' authors had named | `e60de235` | what remains of L27, V19, H28 and H32; V30 |
| the core, with 13 recorded fault runs and a verdict for every promise | `06c2e450` | R27, H61, H62, H68, P35, P37, P40 |
| clients and connectors, with 71,000 recorded writes | `06c2e450` | a hole in L16; regressions from L27 and R13; R28, H63, H64 |
| the operator's tools | `06c2e450` | L32, H66, H67, H68, P36; holes in L26, L28, V20 and V25 |
| the fixes to rolls, timers and imports | `ee5f51d0` | two regressions from V26 and one from L16; a hole in V27 |
| the further fixes to backups | `ee5f51d0` | holes in L20 (two, one open), L21, L22 and V20 |
| the further fixes to storage | `ee5f51d0` | regressions from L25, L33, H47 and V30; holes in V30 and H54 (open) |
| previews and proxy loans, with 465,000 decisions replayed | `ee5f51d0` | one regression, and no wrong loan |
| the further fixes to revocation and clients | `ee5f51d0` | a regression from V19; holes in V19, H60 and P15 |
| the further fixes to replacing and resizing | `31376045` | regressions from H68 (two, one of which erased live stores), H69, P37 and R31; a hole in L14 (open) |
| the fixes to those finds | `a272028f`, `d020ffe3` | a regression from R31, whose fix nobody else has tried; more of H47 (open) |
| the core, with 300,000 recorded requests, and a replica 30 minutes behind at 300 trades a second. It left 71 of 142 promises unchecked | `bbf2722a` | H78, V35; holes in R31 (two) and H32; a regression from R16 |
| clients and connectors, with 59,000 recorded requests | `bbf2722a` | a hole in L16; R33, R34, H73, H77, H79, H80, P41 to P43; leads to L35 and R35 |
| the operator's tools, with a ledger of 19,900 writes | `bbf2722a` | L34, H74, H75, and H76, a regression from P37 |
| the fixes to copies, replacements and registrars | `4220745e` | regressions from H24 (undone), H65 and H75; two holes in H71 |
| the fixes to damage, full disks and transfers | before `b6424648` | regressions from V22 and L33 (undone) |
| the fixes to busy partitions, transfers, cut links and clients | `f16f86ba` | a regression in catching up (undone) |
| the fixes to backups and imports | `f16f86ba` | a regression from R26; a hole in H74 |
| the core, in four short recorded runs. Of 142 promises, 29 held, 66 held in the part that was tried, and 47 were not checked | `677da5fd` | no bug of the product. The self-test of `tests/promises/resizes.py` once missed a falsified look-up, which is unexplained |
| the operator's tools, with only five minutes of load, and the fix of H74 | `677da5fd` | nothing |
| of the clients and connectors, only the fix of R35 | `677da5fd` | only leads, which became R41 |
| the core, with 156,000 replayed outcomes. Of 142 promises, 42 held, 97 held in the part that was tried, and 3 were not checked | `84823d2b` | nothing |
| clients and connectors, with 78,000 recorded requests | `84823d2b` | R39, R40, R42, H86, H87 |
| the operator's tools | `84823d2b` | R43, R44, P44 to P46; a hole in R25; 0.2.0's `recover` fails beside an upgraded node, which the changelog now says |
| the fixes to clients, the kit, tokens and leases | `e81bb1f7` | R45; regressions from R41 and R42; a hole in H86 |
| parity, and the fixes of L33, H82 and V30 | `e81bb1f7` and later | two regressions from L25; holes in L33 (open) and H82 |
| the fixes to time, leases, timers and rolls, with 15,596 outcomes replayed through an upgrade | `34791e67` | two regressions from R31 (one open), and a hole in it (open) |
| the fixes to replacements, lanes and backups | `34791e67`, `38245f66` | regressions from L26 and H88; a hole in L26 (open) |
| two changed tests | `38245f66` | R46 |

Unless marked, those regressions were mended. Of the mends, only that of L26 and the first of L25 were tried again independently.

**Only read, or not tried, by an independent test:** the fixes of L29 to L31, R14 to R16, R18, R19, R23, R29, V18, V23, V24, V29, H26, H34, H35, H38, H42, H44, H45, H48, H52, H58, H70, P12, P16, P17, P22, P27 and P30 to P33. Nor those of R37, R38, R45, H47, H83, H84 and P46, or the last of R16 and V9.

**Leads that nobody has reproduced:**
- An export tries three times for a spare snapshot, without a pause, and then goes on without one.
- `weeding::replace` credits all growth to the newest layer, which may delay freeing a full disk.
- A test of a twin that resizes during its drill ran out of time, with no output.
- `explain` believes the first replica that answers, as an export did (R45).
- A sequencer that is replaced as root, and handed to another user before `upgrade finalise`, may keep no note until it restarts (H75).
- A ticket may go stale on a saturated link.
- After a power cut and a lost host in the pause of a change of lanes, `recover` once failed, and worked when repeated.

**Seen, and not traced:** two tests each measured one wait beside a SIGTERM of over the promised 2 s, at 2,116 and 2,026 ms. One of 14 exports failed beside dead partitions and changes of lanes.

These were each seen once or twice, and not traced either:
- After a power cut with damaged last entries, one lane of six had no leader for 45 s, in one of 57 rounds.
- After changes of lanes, with links of 400 ms, `up` was not ready within 45 s in half of eight starts.
- A replay of power cuts differed in 3,835 answers, while 820 requests were unsettled. A second reading cut that to 72 by adopting the observed counters, and all were consistent with extra writes by those requests. They were not saved, so this is no proof. [A repeat](power-cut-replay.md) that settled every request had no difference.
- With mixed builds, `recover` called running retired registrars absent.
- At loads of over 100 on 32 cores, nine tests of real processes and one of the benchmark failed once each, mostly with timeouts or refusals.

**A fork beside an open Python client** crashed none of 200 children. With a channel of the program's own opened before the import it crashed 1 of 100, and with `GRPC_ENABLE_FORK_SUPPORT=1` 6 of 100. The clients' guide rules out both.

## The upgrade to format 19

An independent test of the upgrade, by a model, began from real clusters of `40f6e8df` and `fcd08019`, of 6 to 15 processes. Most runs used a build of about `06fa7882`, and 13 were repeated on `32bca248`.
`lockstep-format-18` was a build of the hook from before 0.2.1's last fixes, and not the release.

Its clients used HTTP, and shared no code with the product. They sent trades with a deposit, crossing transfers and claims on a drop, under chosen and dated ids, and repeated each until it had an outcome.
Others set timers, read the feed, and sent writes once without an id, mostly as `saved_only`. The check compared the balances with sums over the record, repeated 120 ids, and compared the order with real time, and the feed with the record.
It noticed a planted double payment and a deleted write. 100 such checks covered 148,357 requests and 8,899 timers. In those that had them, 11,748 writes were answered *saved*.

| Promise | Tried | Verdict |
|---|---|---|
| nothing is lost or paid twice, whoever dies at any step | 60 random strikes at four steps: one or two zones, a partition, the sequencers or all nodes were killed, paused or rebooted, and one of each group was emptied or restored. Also SIGTERM, a dropped pause and two commands at once | held |
| an old or empty folder catches up | a zone, two zones (which answered nothing alone), only `data` or all but it, and after replacements, other ports or a later change of lanes | held |
| going back before `finalise` | both releases, after folders had been emptied and replaced | held |
| tokens | revoked before, between and after, with old and empty folders returning | held |
| the backup and the feed go on | restores to the epochs around the change, a target that was away throughout, and cursors from before two changes of lanes | held |
| any shape | resized, with retired registrars, restored, under `up`, and a copy upgraded beside its original | held, but for `join` |
| commands work before `finalise` | status, verify, config, timers, modules, backup, changes, explain, export, token, replace, resize, recover, and a missing previous program | held, but for `export` |
| old clients and modules work | both releases' `bench` and `marketplace.wasm`, but not their Go, Python or TypeScript clients | held: no trade failed in four runs without a fault |
| a pause of at most 1.5 s | one cluster of one or two partitions on three shared cores | 0.4 to 0.9 s, and up to 2.9 s beside other clusters. At 5,000 requests a second, the slowest trade took 1.9 s. Idle cores and large clusters were not tried |

It found:
- `export` failed before `finalise`, after printing the rows. That is fixed.
- After `finalise`, `join` on a folder from before ran the previous program, which said to use another program. It now says to empty the folder. Claiming a name in a folder of another format would have needed a second way to open one.
- `resize --dir` refuses to add a node whose folder was kept for a migration's way back from before the upgrade. It says to use an empty folder.
- After a power cut at the close, with a zone gone for good, the first `recover` failed in 4 of 8 runs: its vouchers end with the era. The second worked in all three that tried it. That is the lead above, from a change of lanes.
- With a zone killed in the pause, at 5,000 requests a second on three cores, 2 to 3% of the trades failed, as overloaded in the run that kept the reasons. No run killed a zone without an upgrade, so the cause is open.

## The last fixes of 0.2.1

An independent test of these fixes, by a model, tried other inputs than their own tests, on `e0fbfbc0` and three shared cores. Seven scripts from the studies that had found the bugs were clear, in one run each.

| Fix | Tried | Verdict |
|---|---|---|
| replaced folders | 146 swaps by mount, link and rename, at the folder, its parent and its `data`, for two replicas or two sequencers at once. Four payers read back each of 9,830 payments, and again after a power cut. 52 more swaps during `replace`, a state transfer and a change of lanes | no payment was lost or doubled |
| `restore` | 17 mounts while it ran, or after it was killed | it [deleted a store at `data`](bugs/l34-repeated-restore-deletes-folders.md), which is fixed |
| bad sectors | 8 patterns in the tails of logs and in `end`, after a power cut, beside a stale member | held: nothing answered without the sound disk. Five needed `recover --accept-data-loss`, which lost nothing |
| S3's errors | 317 errors of 11 kinds, before or after the call took effect, in `--to`, `--check`, `--stop` and `restore` | no command failed, and the rows' hash was that of a calm restore |
| deletions, lost objects and the lag | four ways to refuse or ignore deletions, the loss of each of the 14 newest objects, and partition 0 down for 12 s | held: no restore ended early in silence |
| the feed | two shrinks, after which each replica of partition 0 lost its disk | all 180 transactions came, with any one replica down |
| `#` | 35 framings, each sent in three ways, plain and over TLS. 3,000 requests over HTTP/2, with trailers and `Expect` | none reached another key, and none without a `#` was refused for one |
| other spellings | 1,562 URLs from 11 encoders of Python, Go and JavaScript | 29 got a 400, and none named another key or id |
| the scanner's CPU | one profile of a sequencer for each protocol | at most 2.4% with HTTP/1, and 0.2% with a pipeline |
| the kit | 211 expressions, and a module of the old kit | [three faults](bugs/r41-unsigned-debit.md), which are fixed. The old module answers as before, for the same fuel |
| configurations and marks | three lanes with stuttering sequencers: 48 changes, and 7,173 answers on pipelines. Commands beside a dead partition, new clients beside two dead members, and `replace` in a secure cluster that was down | held |

**What the refusals of URLs cost.** The form encoders of all three languages write a space as `+`, so an id or a prefix with a space no longer passes through them. That refusal is needed, since `a+1` and `a 1` cannot be told apart.
Python's `quote` and Go's `URL.Path` keep slashes, so a key that is a URL, or base64 with `//` or a last `/`, is now refused. The node itself reads those and `;` rightly: these refusals only guard against proxies.

It left these, none of which lost data:
- A node does not notice an empty volume that is mounted over its folder's *parent*, since its name then leads nowhere. It goes on in the hidden folder, and is empty at its next start.
- If a sequencer's folder is replaced during `join`, the resize waits until `join` is run again.
- A volume that is mounted over a running restore's `--dir` can get its file `restoring` or its cluster file. `migrate` still names its files by path, and was not tried.
- A bucket that begins to ignore deletions, without an error, is not reported.
- With recording on and one replica of partition 0 dead, a shrink had not ended after two minutes. That of `fcd08019` had not after 30 s either. The cause was not traced.
- AssemblyScript's own `list[next()] -= 1` seems to call `next` twice, and a typed array cuts a value that is too large.

## Changed tests

The tests of the fixes also read each changed test, and found these weaker:

| Test | What became of it |
|---|---|
| the simulator's ledger skipped its checks beside rotted rows, and took any error before the first claim | made strict again |
| the ledger excuses a refusal for ever once an object has been lost, if `--check` fails too | it excuses only earlier claims |
| `no_damaged_missing…` let damage to the label and the last promise pass | `--check` must notice both |
| `released.rs` demands that a cursor of 0.2.0 from before a change of lanes is refused | R25's fix lets it pass, as 0.2.0 did |
| `security.rs` expects a lone restarted sequencer to list no tokens | that is V18's fix |
| `seeds.rs` counts four scripted runs towards its coverage | drawn seeds alone count |
| `imports.rs` expects a repeat to load nothing | that is L17's fix |
| the ledger pauses the load after any gap in a change log of under 16 KB, and drops too many claims after losing an object that nothing names | it drops only a check's claims that rest on that object. The pause is [still needed](backup-promises.md#the-test), for logs under 4 KB |
| `unmoved_copy_takes_target.py` accepts a refusal | accepted: nothing can tell twins apart |
| two limits in `contention.rs` grew by 12 ms | accepted as the cost of previews |
| the simulator's bounds allow for one page and for configurations, and bulk rows' steps are off the moves' clock | accepted |
| the audit counts a rehearsal as a stale run in its coverage | restored: the seeds must now reach each of the two |
| `round_outlasts_archive.py` was eased with its fix, and seed 2994 lost its workload | both are restored |
| the story of two tokens' timers was eased, and then deleted | [restored](bugs/v26-timer-flood.md), and seen to fail if one token sets all |
| `many_outrun_compaction.py` replaces two scripts whose one caller no longer outran compaction | as strict. Its cases `alone` and `large` replace two more, and were only read |
| the simulator's reader of snapshots stops resting after 15 s | it had also dropped the rest after a refusal, which is restored |
| two property tests of the store spent cases on parity | restored. No test of real processes is left in which the scrub finds damage that only a sibling can mend |
| `lost_tails.rs` demanded H71 itself, and `security.rs` [raced a read](bugs/t2-token-shown-twice.md) | as strict |
| the audit rewrites timers' keys with the product's own code, and `rolls.rs` ignores a trace's order | slightly looser |
| `assemblyscript_kit_pitfalls.py` no longer demands an unsigned result from a difference of `u64`s | gives up a part of R35, to keep 0.2.0's answer |
| `scout_burst.py` opens its connections first | stricter: the burst must be answered |
| `an_added_replica_catches_up…` demanded H65 itself | as strict |
| `an_export_needs_its_right…` pauses the export while it kills the replicas, after the export once finished first | as strict |
| `crafted_frames.py` connects later, and `test_rewards.py` calls `seed` itself | as strict |
| `no_damaged_missing…` tries foreign marks, and its killed restore has marks in its stores | the foreign marks are stricter. The stores' marks came with their own fix |
| the kit's two scripts accept `overflow` | that is R41's fix. `kit_widens_wrapped_amount` accepts it in its control too, but `test_kits.py` demands exact results |
| `ff3e2e3b` widens the bounds on sent logs and slices by what the run shows, rests a load that outruns tiny chunks, and grants a cancelled move of bulk rows more time | looser, each for a stated reason |
| it takes the clocks' drift out of four stories, triples a retention in `contention.rs`, and pauses no crowd's host in `skew.rs` | looser, each for a stated reason. No story is left for a crowd under so short a retention |
| it deletes the expected failure of seed 140000058, in which a backup could not restore its claim | accepted: it was [traced and fixed](bugs/h88-first-base-waits.md#the-skip-was-deleted) |

[Another entry](eased-tests.md) has the review of the earlier changes.

## What the fixes cost checkout

`40f6e8df` and `8a41a888` ran alternately on an idle machine of 32 cores, for 25 s each, by `tools/experiment`. Every run passed its check.

| Load | Figure | 0.2.0 | With the fixes |
|---|---|---|---|
| 250,000 trades/s on 8 cores, 2 partitions, 1 lane | p99, ms | 36.5, 25.8, 23.9 | 56.3, 41.6, and a run in which 1.3% failed |
| | CPU-seconds a million | 27.9, 25.9, 26.0 | 27.5, 27.5, 27.4 |
| 24,000 trades/s beside 60,000 claims/s with bots, 12 partitions, 4 lanes | trades' p99, ms | 15.0, 16.5, 12.8 | 18.1, 15.9, 17.1 |
| | claims' p99, ms | 17.5, 19.3, 14.9 | 21.6, 18.7, 20.0 |
| | CPU-seconds a million | 138, 137, 134 | 147, 143, 155 |

The run with failures also had the busiest host. The [recorded profile](../tools/pgo) does not fit the new build, which alone can cost a tenth. These runs cannot tell that from the fixes' own cost.

`a272028f`, which also has previews, was compared in the same way.

| Load | Figure | 0.2.0 | `a272028f` |
|---|---|---|---|
| 250,000 trades/s | p99, ms | 28.0, 33.2, 34.5 | 68.5, 134.1, 133.2 |
| | failed | none | none, 0.49%, 0.34% |
| | CPU-seconds a million | 26.8, 27.6, 27.7 | 27.7, 28.5, 27.5 |
| the drop | trades' p99, ms | 12.6, 13.6, 15.7 | 13.9, 18.3, 16.9 |
| | claims' p99, ms | 14.6, 16.0, 18.4 | 19.1, 23.8, 22.1 |
| | CPU-seconds a million | 131, 137, 139 | 167, 165, 165 |

Here the runs with failures had the quietest host, so waiting for the host's CPUs does not explain them.

### The refusals at 250,000 trades a second

They are `overloaded`, from the partitions' gates. In the seconds that have them, the eight cores are about 95% busy, so nothing stalls: that rate is about all that they can carry.
Later runs of 12 or 18 s, alternately and on idle machines, did not show the difference again. `bbf2722a` has all of the fixes above.

| Build | Figure | 0.2.0 | `bbf2722a` |
|---|---|---|---|
| usual | runs with refusals | 6 of 8 | 5 of 8 |
| | CPU-seconds a million | 29.2 to 33.4 | 27.9 to 31.5 |
| without the profile | runs with refusals | 3 of 4 | 4 of 4 |
| | CPU-seconds a million | 29.1 to 34.6 | 29.9 to 31.0 |

With either release, every run up to 29.4 CPU-seconds a million refused nothing, and every run above that refused some. One program's cost varies by a tenth or more from run to run.
So these runs show no regression, and cannot rule out one of a few percent, which at this rate decides whether a run fails. Nor do they show what the profile gains. The scrubber and previews did no measurable work in this load.

### `515a5b1f`

It ran alternately with 0.2.0, for 12 s each. Its profile is still stale.

| Load | Figure | 0.2.0 | `515a5b1f` |
|---|---|---|---|
| 200,000 trades/s | p99, ms | 28.0, 20.7, 27.1 | 37.0, 154.2, 24.8 |
| | failed | none | none, 0.84%, none |
| | CPU-seconds a million | 32.1, 29.8, 28.8 | 32.1, 35.6, 29.7 |
| the drop, with 1.2 million players | trades' p99, ms | 26.4, 12.9, 13.6 | 13.7, 21.1, 12.6 |
| | claims' p99, ms | 31.2, 14.9, 15.7 | 18.9, 27.6, 17.3 |
| | CPU-seconds a million | 162, 145, 139 | 172, 176, 157 |

The host was busy in the first run of 0.2.0 and the second of `515a5b1f`.

### `26a3d6f6`

It has all the fixes, and ran in the same way. Its profile is still stale. No request failed in any run.

| Load | Figure | 0.2.0 | `26a3d6f6` |
|---|---|---|---|
| 200,000 trades/s | p99, ms | 24.4, 19.3, 18.3 | 45.2, 28.4, 26.2 |
| | CPU-seconds a million | 30.8, 27.9, 28.0 | 31.4, 33.4, 33.1 |
| the drop | trades' p99, ms | 13.9, 11.9, 12.5 | 13.3, 13.4, 16.0 |
| | claims' p99, ms | 16.4, 13.7, 14.6 | 18.4, 18.4, 21.5 |
| | CPU-seconds a million | 145, 133, 137 | 167, 168, 175 |

## A test whose replica had not missed the revocation

`revoked::the_epoch_log_ends_a_revoked_token_before_any_partition_runs` failed once in `make test`: a restarted replica never answered the revoked root token with 200.
The test needs a replica that has missed the revocation, and only deleted its file of tokens. If a checkpoint falls between the revocation and the stop, the replica knows of it, and rightly answers 401.
With a wait of 14 s there, both this build and `fcd08019` gave 401, and without it 200. The test now kills that replica before the revocation, and asserts all that it did.

## The feed's time while clocks disagree

The checker's `time` failed once in `make test`. After an outage of 43 s, five epochs kept the time from before it, for about 25 ms. One sequencer's clock was wrong on purpose, and the third had probably not been heard yet, so the clocks disagreed.
Two calls that read `now()` were rightly refused as `clocks_disagree`. 38 transactions that did not read it ran, and the feed gave them the old time, as its guide now allows. The check still held every transaction to the true time.

It now lets a transaction be late only if it neither opens nor closes an auction, and only while that late time does not advance. Calls that read the time, and times that are early, are held as before. Timers were never checked for lateness. **That is weaker for the feed's `time_ms`,**
because the promise is: the feed does not yet say in which epochs the clocks disagreed. With such a flag, the check could be exact again.

An independent review, by a model, confirmed the cause from the record, and made the first replacement stricter. No unit test covers the exception.
It also read three other replaced tests. It found the revocation's as strict. H70's story no longer names the phase in which the replica stalls, and the resent loan's story in `wide_reads.rs` is weaker: it should also bound its runs.

## A second look at changed tests

An independent test, by a model, read the tests that only their authors had changed.

| Test | Verdict | Now |
|---|---|---|
| the feed's times | Too weak. A timer or a lost answer had no sending time, so it hid a time that was late and advancing. A time that never caught up passed | Each transaction is held to the latest sending before it, and the last one must be on time. A unit test has seven cases |
| `damaged_log_tail.py` | It never met an overlapping record, and nor could the promise check's blanked block | Both follow such records. Two more cases blank one on slow disks. With the check of the durable end removed, the script fails in the first of them, where the older cases before it pass |
| `wide_reads.rs` | Its bound grew with the number of runs | At most two runs |
| H11 in `skew.rs` | Within the guarantees, which let lent keys wait. But only 2 of 12 draws show it, so most changes of the protocol would have passed for a fix | It tries up to 23 draws. The passing story beside it still rests on one draw, and so fails on about one new draw in six |

## Trailing replicas, diversion, transfers by files, reads and cohorts

An independent test, by a model, on four busy cores. The builds lay between `8e9bbc96` and `48f29eb9`. On the last, which had all the features and the fix below, `slots`, `CASE=transfers` and the book ran once more, and held.

| Promise | Run | Result |
|---|---|---|
| the older promises | the promise check: `seeds` twice, `packed`, `slots`, `folders`, `archives`, `deputies`, `absent` | held. Only `absent` and one `seeds` had both strict reads outside the log and transfers by files |
| a transfer loses no row | `crossfire.py`, `CASE=transfers`: 16 empty or old disks, most with the third replica down, and kills, pauses and cuts at both ends. 29,000 writes | held. The stores had at most 40 MB, so few faults fell within a copy |
| nor does a power cut | `CASE=power`: eight cuts that drop unsynced bytes, five within 30 ms of a transfer's end. 6,300 writes | held |
| a strict read shows every saved write, a bounded one keeps its bounds, and a diverted batch runs once | `CASE=order`, twice: slow disks, clocks an hour ahead, and leaders, refuges and active replicas paused, cut off or killed. 6,800 writes, 36,000 reads, 17,000 diverted batches | held. Only the second run had strict reads outside the log. All writes had ids |
| cohorts give the serial results, and a revoked token reads nothing | `book_through_reshapes.py`: two tokens on one book, through an upgrade from `fcd08019`, packing, four resizes, two changes of lanes, and pauses. 22,700 orders, 20,500 reads | held. Its 24 callers got 350 to 540 orders a second with one lane, and 100 to 200 with three |
| a wrong loan is undone | the simulator's story, with one more fault just after the loan | **broken** |

Both scripts replay every answer by position. They found nothing, so they were taken back: see the commit "Record what clients get beside transfers, diversion and cohorts".

**A wrong loan was missed whenever its lender's report was.** The two trailing replicas agree, so their word vouches for the epoch, though the borrowers took the active replica's rows.
With checkpoints every 5 s:

| Just after the loan | Before | Now |
|---|---|---|
| the lane's leader is killed | wrong rows stay | undone. An active replica repeats its last 2 s of digests to each sequencer that it turns to |
| the leader is paused for 1 s | the borrower's replicas come to differ | undone |
| both trailing replicas are paused for 1 s | undone | undone |
| the lender is paused for 1 s | the borrower's replicas come to differ. Their repair was not followed | the same |
| the lender's link to its leader drops one way, for 0.1 or 1 s | wrong rows stay | the same |
| the lender is killed | two of the borrower's replicas outvote the third, which stops as corrupt | the same |

What is left needs a silent change of memory, which the guarantees assume away, and they now name it. To close it, the leader would have to sum the row sets that it passes on.

| Changed test | Verdict |
|---|---|
| `a_call_whose_keys_keep_changing…` | As strict. The moves use another gateway, and a story in `cohorts.rs` has the case of the same one |
| `a_recon_query_stops_gathering…` | As strict. In the old order the first prefix now covers the others, so the limit would not be reached |
| `a_replica_that_cannot_run…` | As strict |
| `the_quicker_follower_succeeds_a_dead_leader` | It had lost its only check of trades. It now demands that all commit once the heir leads |
| `lateness_and_overload_do_not_multiply…` | Looser in proportion: 12 frames over at most 27, for a quarter over at most 60. Its absolute bound is lower, so it stays |
