# Contradictions and unsafe defaults

A reading of 0.2.0's documents, by a model, found 18 places where they disagreed, and 18 groups of unsafe defaults. Each was checked against the code.
A row that names no test or bug rests on reading alone.

## Contradictions

| | About | What is true | What was done |
|---|---|---|---|
| 1 | Log time and fast clocks | It follows the epoch leader's monotonic clock. One that runs fast shortens every retention | **Open:** [R31](bugs/r31-fast-clock-drops-receipts.md). Both guides say what it follows |
| 2 | Ids from format 13 | That preview promised ten minutes, and kept no older record to migrate | Promise 6 names the exception, and the API's list points to the assumptions |
| 3 | "Never a wrong answer", and the first result | A bit that flips outside the rows gives wrong answers. If it was in a module, the repair did not end them | The repair is fixed: [R30](bugs/r30-repair-kept-changed-code.md). **Open:** [R32](bugs/r32-first-result-is-believed.md). The assumption stands with the others |
| 4 | When a folder may go | That the other two serve is not enough | One section of replacing.md has the rule, and `status --wait` checks it: [L33](bugs/l33-wait-passes-refilled-replica.md) |
| 5 | "Do nothing" after a restart or a lost disk | An emptied replacement needs `replace` again. Reboots beside a dead sequencer [need an operator](old-disks.md) | **Open:** [H65](bugs/h65-emptied-replacement-stays-out.md). deploying.md has both cases |
| 6 | The runs on 471 machines | There were two, and both refused the drop | The README and performance.md already said so |
| 7 | T as "a fault in the tests" | A failing seed may be the product's fault | The known issues already called it a test that fails. See [T1](bugs/t1-failing-seeds.md) |
| 8 | Other keys beside a hot key or a busy host | A contended set has its own line at the gate, as a hot key has. Other keys keep their share. `a_drop_gets_no_request_for_another_busy_key_refused` covers a key; a full host was not measured | The runbook has the stronger statement |
| 9 | Checkpoints and pauses | A checkpoint does not pause execution. A disk that is slower than the writes does: see [H19](bugs/h19-starved-compaction.md). A snapshot pauses one replica, and only while a sibling serves | sizing.md says when execution waits |
| 10 | "Every further request is refused" after a roll-back | Forks, changes of tokens and late calls were not. A mark is too old only after 4,096 branches ([R17](bugs/r17-lost-history-passes.md)). It can still trail its answer by milliseconds | Fixed: [R29](bugs/r29-calls-pass-a-roll-back.md). So is the trailing mark: [R48](bugs/r48-mark-trails-answer.md) |
| 11 | What the role `backup` may configure | Only `Get` and `LeaseRecording`, as config.proto says | `a_backup_token_may_only_read_the_configuration_and_lease_recording` holds it |
| 12 | What `explain` sees of other tokens | Not their numbers. A record's seed is of that transaction alone | Fixed earlier: [V29](bugs/v29-record-names-the-token.md) |
| 13 | A restore's default lanes | The old number, or with `--partitions` that of a new cluster | backup.md and `--help` both say so |
| 14 | Naming a missing object | A missing manifest, page, shape or progress is named. A segment is given by its folder and a position. A backup of 0.2.0 cannot name a lost manifest | Fixed with [L22](bugs/l22-lost-object-goes-unnoticed.md). The verdict on N4 describes 0.2.0 |
| 15 | Two lanes from `up` | Several partitions get at least three | Fixed earlier: [H10](bugs/h10-two-lanes-by-default.md) |
| 16 | A key's partition, and what the configuration may change | The slot map decides. A resize changes it and the lanes, and `upgrade finalise` the format | api.md is corrected, and has the formula once |
| 17 | Changing addresses | All together, or one by `replace`. The refusal keeps [copies](copied-folders.md) out | api.md is corrected |
| 18 | Reserved keys, and fsyncs | Timers and imports have prefixes. A write to the log has one fsync | api.md and monitoring.md are corrected |

## Unsafe defaults

| | About | What is true | What was done |
|---|---|---|---|
| Loss 1 | A drill takes production's backup | A moved copy does not upload, and one at the same addresses raises a dispute | Fixed earlier: [L20](bugs/l20-two-histories-mix.md), [L31](bugs/l31-drill-takes-target-of-old-release.md) |
| Loss 2 | A machine is restored with its memory | The node sees what it would see after a pause, so it votes | Unchanged, and not tried. Promise 7 assumes that nobody does it |
| Loss 3 | Every disk is rolled back | No node has anything left to tell it by. Clients with marks do | [R17](bugs/r17-lost-history-passes.md), [R19](bugs/r19-open-pipeline-hides-roll-back.md) and [R29](bugs/r29-calls-pass-a-roll-back.md). Plain HTTP callers must send the header themselves |
| Loss 4 | `healthy` before the next node | Following `status --wait` lost a change log | Fixed: [L33](bugs/l33-wait-passes-refilled-replica.md). The guides name that one command |
| Loss 5 | No backup by default, and its gaps | No target can be guessed. The backup finds damage itself, and `--stop` fails if changes are missing. A restore cannot pass a partition that is down | Fixed earlier: [L22](bugs/l22-lost-object-goes-unnoticed.md), [L24](bugs/l24-stop-gives-up-at-once.md). The gaps are unchanged, and reported |
| Loss 6 | Repeating a finished import | It changes nothing | Fixed earlier: [L17](bugs/l17-import-repeated-at-its-end.md) |
| Loss 7 | Old folders, a second restore of a host, strangers at an address, a drill's shell | Calls name their cluster. Old folders that start together are a cluster, just as a drill's original is. A shell's variables are the operator's | [L27](bugs/l27-writes-to-another-cluster.md), [R10](bugs/r10-who-answered.md) and [H46](bugs/h46-restore-advice-leads-nowhere.md). The warnings on old folders and the shell stay |
| Loss 8 | A feed reader that is away | After an hour, or if a shrink's copies are lost, it gets `changes_gone`, and never a silent hole | Unchanged. Otherwise one look at the feed would cost disk for ever. `--recording on` keeps a day |
| Wrong 1 | The first result | As contradiction 3 | R30 is fixed. **Open:** R32 |
| Wrong 2 | Ids that run again | An export has only rows, so its import has no receipts. After a restore, an id runs again only if its first effect is gone too | Unchanged. A backup moves receipts |
| Wrong 3 | Free rolls | A declaration cannot choose a roll. A procedure that aborts on a roll still gives free tries | [V27](bugs/v27-free-rolls.md) has the fix and what remains. `Math.random()` is unchanged |
| Wrong 4 | Clocks that step forward | A short step is ignored | [R16](bugs/r16-clock-step.md) has the fix and what remains |
| Wrong 5 | Repeats over HTTP | Without an id or a version, a repeat has the same bytes as a second request. The clients always give one | Unchanged. Demanding one would break every `curl` of 0.2.0's guides |
| Wrong 6 | Timers in a copy, paging, CSV headers, deposits, fee wallets, wrapping | A restored cluster must run its timers. Each page is a transaction. An import says when it takes the first line for a row. A deposit reads nothing, so it can check neither a floor nor a wallet. `+` is the language's | Unchanged. Each guide gives the safe form |
| Leak 1 | Restores and revoked tokens | A restore to the end keeps them revoked, and one to an earlier point does not. A backup is not encrypted | **Open:** [V33](bugs/v33-restore-revives-revoked-token.md). Its folder is closed: [V25](bugs/v25-readable-folders.md) |
| Leak 2 | Revoked tokens at a cut-off node; no expiry | They can only see the status there, and help in a recovery. Tokens do not expire, and only a new CA ends a certificate | Fixed earlier: [V19](bugs/v19-revoked-token-moves-backup.md). The rest is unchanged |
| Leak 3 | Shared ids, and receipts | Ids are shared so that a retry survives a change of token. A guessed id gets `id_reused`, and never another's answer | Ids are unchanged. For receipts, see [V30](bugs/v30-receipts-fill-disks.md) |
| Leak 4 | `up` is open; sizes; `feed` and `explain` | `up` listens on loopback, for any user of the machine. Those two roles exist to show arguments | Unchanged, since 0.2.0's guides connect without a token. For sizes, see [V9](bugs/v9-keys-in-status.md) |
