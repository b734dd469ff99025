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

**Not tried by an independent test:** the fixes to these last finds, those to revocation, folders, the clients and migration, and those of R10, R16, R18 to R20, V20, V21, V23, V24, V29, H26, H33, H34, H38, H44, P12, P16, P20 to P22, and L13's races.

## Changed tests

The tests of the fixes also read each changed test, and found these weaker:

| Test | What became of it |
|---|---|
| the simulator's ledger skipped its checks beside rotted rows, and took any error before the first claim | made strict again |
| the ledger excuses a refusal for ever once an object has been lost, if `--check` fails too | as it was |
| `no_damaged_missing…` let damage to the label and the last promise pass | `--check` must notice both |
| `released.rs` demands that a cursor of 0.2.0 from before a change of lanes is refused | part of R25 |
| `security.rs` expects a lone restarted sequencer to list no tokens | that is V18's fix |
| `seeds.rs` counts four scripted runs towards its coverage | as it was |
| `imports.rs` expects a repeat to load nothing | that is L17's fix |

Nobody else has checked these later changes: `a_new_founding_takes_only_the_marks…` (R17), `the_largest_transaction_can_be_read…`, whose set-up waits out a retryable refusal, and
`a_value_that_forges_addresses…`, whose set-up raced the thread that prepares segments.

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
