# Earlier verdicts

This is the page of verdicts as it stood before 0.3.0. Many of the bugs that it calls open have been fixed since. [The present verdicts](../tests/promises/verdicts.md) replace it.

These are the verdicts on [the promises](../tests/promises/promises.md) for the program of `84823d2b`. They come from two independent tests of the core, by models, on three or four shared cores. Of 241 rows:

- **80 are broken** by a bug that is still open, or were judged together with one that is. The [known issues](../docs/known-issues.md) list those bugs.
- **156 held:** the named runs found nothing, and no open bug is known to break them. For 107 of them, the runs covered only a part of the row.
- **5 were not checked.**

[The journal](independent-tests.md) has the tests of later builds.

## The runs

| Run | What it was |
|---|---|
| DEEP | a replayed record of requests on a secure cluster with a cache of 1 MB, under kills, pauses, wipes and resizes. Its ten seeds include an upgrade from 0.2.0, 34 partitions, slow links and large rows |
| STORM | the same with cut links and imitated power cuts |
| OWN | another load and replay, with growth, changes of lanes and a restore |
| GO, RESIZES | the Go program here, and [resizes.py](../tests/promises/resizes.py) |
| TIMERS, REST | direct checks |
| ENGINES | 416,000 random WebAssembly functions, compared with V8 |
| CROWDS | drops, bots and overload beside exports, a backup, an upgrade and resizes |
| directed X | the group X of [directed.py](../tests/promises/directed.py) |

Other names are the project's own tests, and scripts of [../bugs](../tests/bugs). The other runs in capitals used programs that are not in the repository. *Earlier* marks the first test, on `677da5fd`, whose server is the same.

## Each row

Rows on one line were judged together. The last column is the number of that promise in the independent tests' reports.

| Rows | Verdict | Bugs that break them | What the test of the core found | Reported as |
|---|---|---|---|---|
| B1 B2 | **broken** | L14 | held: the replays of DEEP, STORM and OWN | B1 |
| B3 | held | | held: the replays of DEEP, STORM and OWN | B2 |
| B4 G3 A34 | held | | held: `verify` after every finished run. Hashes between were compared only earlier (GO) | B3 |
| B5 G4 | **broken** | R32 | held: the replays of DEEP, STORM and OWN | B4 |
| B6 G5 | held | | held: DEEP, STORM: no wrong answer through outages of whole groups, and cuts | B5 |
| B7 B8 A16 | held | | held: the replays of DEEP, STORM and OWN | B6 |
| B9 F8 | held, in part | | held in part: REST: 15,000 claims/s, trades p99 22 ms, none failed. Not 60,000 | B7 |
| B10 | **broken** | H10 H11 H2 H3 | held in part: REST: a partition, each sequencer of a lane, and the lane paused 2 s: worst wait elsewhere 40 ms. No skew or drop (H11) | B8 |
| B11 B12 | **broken** | H70 | held in part: directed recovery: replicas 200,000 trades behind, or empty, served after 0.8 s. 50 s behind, not 30 minutes | B9 |
| G1 O1 | **broken** | L14 | held: the replays of DEEP, STORM and OWN | D1 |
| G2 N8 | **broken** | R32 | held: the replays of DEEP, STORM and OWN | D2 |
| A18 | held | | held: the replays of DEEP, STORM and OWN | D3 |
| G6 | held | | held: DEEP, STORM: no refused first attempt shows in the replay; every saved request ran at or before its position | D4 |
| G20 A17 A41 | held | | held: DEEP, STORM: no refused first attempt shows in the replay; every saved request ran at or before its position | D5 |
| A14 A15 | held | | held: earlier: OWN: 8,868 answers within the timeout and 1.5 s. GO: at most 39 ms past it | D6 |
| G8 G9 O4 | held, in part | | held in part: DEEP: emptied replicas and sequencers under load. Votes not observed | D7 |
| G16 G24 | **broken** | L25 | held in part: directed rot: bits flipped in memory and in the tokens | D8 |
| O3 O5 | **broken** | T1 | held in part: DEEP, STORM: service returned unaided after every fault. directed operations. Lengths of stops not judged | D9 |
| G14 G15 O6 | **broken** | H10 H3 | held in part: REST: 15 s without a partition or a lane, 400 KB writes, none failed. directed recovery: logs trimmed past a dead lane. No long outage | D10 |
| G10 G11 O7 G25 | **broken** | H24 | held in part: DEEP, STORM: service returned unaided after every fault. directed operations. Lengths of stops not judged | D11 |
| A42 | held, in part | | held in part: OWN: marks pass changes of lanes, and are refused after an earlier restore. test_history: a power cut. No upgrade or migration | D12 |
| G7 | held | | held: the replays of DEEP, STORM and OWN | I1 |
| A27 S7 | held | | held: OWN: different requests under used ids. directed limits: 484 pairs | I2 |
| G21 A43 | **broken** | R31 | held in part: directed lifetime, outage: repeats past the window, with failing leaders. No retention | I3 |
| A38 N15 A44 | held, in part | | held in part: directed lifetime, outage: repeats past the window, with failing leaders. No retention | I4 |
| A28 A45 | held, in part | | held in part: test_frozen (Rust, Python): expired and evicted ids. directed outage | I5 |
| A25 A29 | held | | held: earlier: GO: 203 saved answers; none of 3,415 refused writes without an id took effect | I6 |
| A46 | held | | held: directed full, repeats, deadlines: repeats get their outcomes when full, shed or too old. repeat_over_quota | I7 |
| A13 | held | | held: earlier: GO: 1,394 look-ups | I8 |
| A39 A47 | held, in part | | held in part: directed deadlines: held copies. DEEP: no `too_old` attempt took effect. late_deploy. The 20 s were not measured | I9 |
| G17 A48 | **broken** | R16 R31 | held in part: earlier: OWN: 8,175 log times never gained 1 s on real time. No clock was set | I10 |
| A2 | held | | held: the replays of DEEP, STORM and OWN | A1 |
| A3 | held | | held: the replays of DEEP, STORM and OWN | A2 |
| A4 A49 | held | | held: DEEP: overflow, not_a_number and undeclared_key aborts equal the model, for an admin and a token that may not read | A3 |
| A5 A6 | held | | held: DEEP: overflow, not_a_number and undeclared_key aborts equal the model, for an admin and a token that may not read | A4 |
| A7 A8 A50 | held, in part | | held in part: DEEP, OWN: discovering calls equal the model. Limits not aimed at | A5 |
| A21 A22 A23 | held | | held: the replays of DEEP, STORM and OWN | A6 |
| A24 | **broken** | H2 | held: REST: 1,139 deposits on a dead partition or lane ran, and all arrived. directed fees | A7 |
| A51 | held, in part | | held in part: DEEP: pages both ways, on cold tags of up to 600 rows, with binary keys. Cost not judged | A8 |
| A52 | held | | held: DEEP: declared pages after own writes and removals; writes outside them abort | A9 |
| A53 | held, in part | | held in part: DEEP: `delete_first`, several in an update. Before `finalise`, 53 aborted as in 0.2.0 (R12, see above). Not `delete --prefix` | A10 |
| A9 A54 | **broken** | P10 | held: earlier: GO: 57 changes replayed. directed catalog: late repeats of 403 | A11 |
| A10 A11 A55 | **broken** | P10 | held: earlier: GO: 57 changes replayed. directed catalog: late repeats of 403 | A12 |
| A12 | **broken** | H3 | held in part: rollback_without_room. Earlier: a deploy beside a dead partition | A13 |
| A36 A56 | held, in part | | held in part: ENGINES: results equal V8, NaNs included, in `try`, interpreted and compiled. Fuel and traps not compared | A14 |
| A35 A57 | held, in part | | held in part: directed limits: an endless loop. ENGINES: repeated calls give the same. Not memory or stack | A15 |
| A26 A30 A31 F2 | **broken** | V9 | held: directed limits: each limit and one past it, on 512 MB. DEEP 7: updates of up to 31 large rows on 512 MB | A16 |
| A1 A33 A58 | **broken** | R40 | held in part: earlier: OWN: 9 odd HTTP requests, all `invalid`. Not gRPC | A17 |
| A32 A59 | held | | held: earlier: GO: 32,214 attempts by pipeline | A18 |
| N19 N21 | **broken** | R16 | held in part: earlier: OWN: time never went back in 8,301 lines. No wrong clocks | A19 |
| A60 | **broken** | V27 V36 | held in part: OWN: rolls distinct, unbiased, equal in repeats | A20 |
| N9 N10 N22 | **broken** | R16 | held: TIMERS: 25,000 firings under faults, each once. Probes late by about 20 ms, at worst 470 beside 6,000 that need a dead partition. OWN: never early | A21 |
| N23 | held, in part | | held in part: TIMERS: 3,000 failing timers; those sampled had 3 tries in 6 s. All committed once unless cancelled; a forged one aborted. Not the 10 minutes | A22 |
| A37 N16 A61 | held, in part | | held in part: CROWDS, REST: the benchmark's check. Other keys not aimed at | A23 |
| C2 | held | | held: directed clients: answers equal effects under faults, for all four clients and the command | C1 |
| C4 | held | | held: directed clients: answers equal effects under faults, for all four clients and the command | C2 |
| C8 | held, in part | | held in part: test_frozen, for Rust and Python | C3 |
| C9 | not checked | | not checked: test_clients' cases of ids passed for Python | C4 |
| C1 C3 C7 | **broken** | L27 | held: directed following, copies: all four clients | C5 |
| C10 | held, in part | | held in part: test_history, for Rust and Python | C6 |
| C5 C11 | held, in part | | held in part: test_clients and test_environment, Python only: TLS, proxy variables, forks | C7 |
| C12 | held, in part | | held in part: earlier: only the project's import_exits_4, refused_after_unknown | C8 |
| C6 C13 | held, in part | | held in part: directed clients: 57 roll-backs under faults, each once | C9 |
| N17 N24 | held | | held: OWN 5101: lines, resumptions, filters, shares and exports equal the replay | F1 |
| N25 | held | | held: OWN 5101: lines, resumptions, filters, shares and exports equal the replay | F2 |
| N26 | held | | held: OWN 5101: lines, resumptions, filters, shares and exports equal the replay | F3 |
| N27 | held, in part | | held in part: earlier: OWN, RESIZES, STORM: no line lost through kills, moves and changes of lanes | F4 |
| N28 | held, in part | | held in part: earlier: OWN: a lost cursor gets `history_changed`. lane_change_forgets_history. Not `changes_gone` | F5 |
| N29 | held, in part | | held in part: REST: a killed export's lease ended in 30 s, and leases left configured recording on. Not the hour: feed_lease_in_outage exited 2 | F6 |
| N30 | **broken** | P23 | held: OWN 5101: lines, resumptions, filters, shares and exports equal the replay | F7 |
| N31 | held, in part | | held in part: REST: after every disk was emptied in turn, each zone alone gave all 360 entries. STORM: restores after power cuts equal the replay | F8 |
| N32 | held, in part | | held in part: only through exports and restores | F9 |
| N33 | held, in part | | held in part: DEEP, OWN: about 900 explains, with ranges and declared keys, exit 0. Their text not compared | F10 |
| N34 | held, in part | | held in part: only test_feed: PostgreSQL gets each trade once | F11 |
| N18 N35 | held | | held: DEEP, STORM: exports equal the replay at their epochs (but see the second try of STORM 11) | E1 |
| N36 | held, in part | | held in part: REST: each zone killed after the first row; a killed export's lease ended in 30 s. Snapshots not observed | E2 |
| N37 | held | | held: REST: line 50,001 named, nothing loaded | E3 |
| N38 | held, in part | | held in part: REST: later lines win, other rows stay, on 3 partitions. No timers | E4 |
| N39 | held, in part | | held in part: earlier: only the project's import_resumed_after_resize | E5 |
| N40 | held, in part | | held in part: earlier: only the project's csv_misread | E6 |
| N1 N41 | held, in part | | held in part: DEEP, STORM: each run restored to a random epoch on another shape, equal to the replay. Not by time, nor pruning | K1 |
| N2 N42 | **broken** | R26 | held in part: DEEP, STORM: each run restored to a random epoch on another shape, equal to the replay. Not by time, nor pruning | K2 |
| N3 N43 | held, in part | | held in part: OWN: repeats get their first answers. CROWDS: `rows_hash` equal | K3 |
| N4 N44 | **broken** | R46 | held in part: directed backups: each object damaged, then removed | K4 |
| N45 | held, in part | | held in part: earlier: only the project's lost_manifest_goes_unnoticed | K5 |
| N5 N20 | held, in part | | held in part: earlier: only the project's two_histories_mix | K6 |
| N46 | **broken** | H47 H81 | held in part: REST: a target that was unusable for 3 s delayed nothing, and caught up. No gap | K7 |
| N47 | held, in part | | held in part: earlier: OWN: `--stop` exits 0. Not credentials | K8 |
| N48 | held, in part | | held in part: earlier: only the project's two_first_restores | K9 |
| N6 N49 | held, in part | | held in part: DEEP, STORM, CROWDS: growths, shrinks and changes of lanes under faults, right answers. Lengths of stops not judged | R1 |
| N7 N50 | held, in part | | held in part: earlier: RESIZES: 3 killed resizes | R2 |
| N51 | held, in part | | held in part: DEEP, STORM, CROWDS: growths, shrinks and changes of lanes under faults, right answers. Lengths of stops not judged | R3 |
| N52 | held, in part | | held in part: earlier: only the project's shrink_under_backup_drops_feed | R4 |
| N53 | held, in part | | held in part: earlier: RESIZES, STORM, OWN: emptied and old folders, and killed sequencers, beside resizes | R5 |
| N13 N54 | held, in part | | held in part: DEEP, STORM, CROWDS: growths, shrinks and changes of lanes under faults, right answers. Lengths of stops not judged | R6 |
| N14 N55 | held, in part | | held in part: earlier: RESIZES, STORM, OWN: emptied and old folders, and killed sequencers, beside resizes | R7 |
| N11 | held, in part | | held in part: DEEP 3, CROWDS: folders of 0.2.0. test_migration: format 13. No other format | U1 |
| N12 N56 | held | | held: DEEP 3: rolled both ways under load; `finalise` refused beside an old node, then ran twice. CROWDS | U2 |
| N57 | held | | held: DEEP 3: rolled both ways under load; `finalise` refused beside an old node, then ran twice. CROWDS | U3 |
| N58 | held, in part | | held in part: test_migration, format 13 only: under load, lost folders, killed at each step, going back | U4 |
| N59 | not checked | | not checked: test_migration passed for format 13. No program of format 14 here | U5 |
| N60 | held, in part | | held in part: test_migration, format 13 only: under load, lost folders, killed at each step, going back | U6 |
| N61 | not checked | | not checked: the test failed in set-up (the old TypeScript client has no node_modules here). No package | U7 |
| G13 | held, in part | | held in part: earlier: only the project's replace_loses_acks (it waited, so no read compared the count), replace_beside_old_checkpoint | M1 |
| G19 | held, in part | | held in part: earlier: only the project's trusted_copy | M2 |
| O16 O17 | held, in part | | held in part: directed operations: `recover`, replacements, failed writes, a folder of other settings | M3 |
| O8 O9 O18 | **broken** | L26 | held in part: directed operations: `recover`, replacements, failed writes, a folder of other settings | M4 |
| G18 G23 G26 | held, in part | | held in part: earlier: only the project's sequencers_founded_again | M5 |
| G22 G27 | **broken** | L27 | held in part: earlier: only the project's copy_sends_clients_home | M6 |
| O19 | held | | held: REST: one node changed refuses to start; all changed is separate, with all rows | M7 |
| G28 | held, in part | | held in part: earlier: only the project's damaged_log_tail | M8 |
| O10 O11 | held, in part | | held in part: directed operations: `recover`, replacements, failed writes, a folder of other settings | M9 |
| O20 | held, in part | | held in part: directed rot, cached_row_changed: one replica repairs itself. Not two that differ | M10 |
| O12 O21 | held, in part | | held in part: directed operations: `recover`, replacements, failed writes, a folder of other settings | M11 |
| S1 S3 | **broken** | H3 V9 | held in part: earlier: directed security, forged_token_table, declared_keys_oracle, new_token_refused | S1 |
| S2 S14 | **broken** | V9 | held in part: earlier: directed security, forged_token_table, declared_keys_oracle, new_token_refused | S2 |
| S15 | held, in part | | held in part: earlier: directed security, forged_token_table, declared_keys_oracle, new_token_refused | S3 |
| S8 S9 S16 | held, in part | | held in part: earlier: directed security, forged_token_table, declared_keys_oracle, new_token_refused | S4 |
| S4 S5 S6 S17 | **broken** | H3 | held in part: earlier: directed security, forged_token_table, declared_keys_oracle, new_token_refused | S5 |
| S18 | held, in part | | held in part: earlier: directed security, forged_token_table, declared_keys_oracle, new_token_refused | S6 |
| S11 S12 | held, in part | | held in part: earlier: directed security, forged_token_table, declared_keys_oracle, new_token_refused | S7 |
| S13 | held, in part | | held in part: directed limits: foreign pages, on an open cluster | S8 |
| S19 | held, in part | | held in part: REST: `certs` again keeps the CA and root token; cut files are ignored. test_clients: Python follows a new CA | S9 |
| S20 | held, in part | | held in part: REST: `rows_hash` and snapshots refused to read-only and application tokens | S10 |
| S10 F9 | **broken** | V15 V32 | held in part: directed fairness: checkout beside three floods, within 512 MiB. No node crashed in any run. Weights not tried | S11 |
| F1 F3 F4 F6 | **broken** | T1 V15 | held in part: directed fairness: checkout beside three floods, within 512 MiB. No node crashed in any run. Weights not tried | S12 |
| S21 | **broken** | H3 | held in part: rollback_without_room | S13 |
| F5 F10 | held, in part | | held in part: REST: a dead partition gets that code. warm_key_refused. In CROWDS, pauses hide whether busy ones do | S14 |
| F7 F11 | **broken** | T1 | held in part: DEEP 7: 130 MiB of 512. directed fairness | G1 |
| A40 F12 | held, in part | | held in part: directed full: `disk_full` had no effect, and replicas agreed | G2 |
| F13 | **broken** | H47 | held in part: only disk_outgrows_sizing | G3 |
| O15 F14 | held, in part | | held in part: only directed absence | G4 |
| F15 | held, in part | | held in part: earlier: only the project's restore_revives_receipts | G5 |
| O22 | held, in part | | held in part: earlier: only the project's verify_misses_deleted_file | O1 |
| G12 O23 | **broken** | L33 | held in part: earlier: only the project's wait_passes_refilled_replica | O2 |
| O13 O24 | held, in part | | held in part: directed operations: no node is ready without a majority | O3 |
| O25 | held, in part | | held in part: REST: a failing backup is DEGRADED within 2 s. No alerts or gaps | O4 |
| O26 | held, in part | | held in part: earlier: only the project's replace_beside_old_checkpoint | O5 |
| O14 O27 | held, in part | | held in part: ENGINES: the counters stayed 0. DEEP, CROWDS: no mismatch logged; `rows_hash` equal after a restore | O6 |
| O2 O28 | held, in part | | held in part: earlier: GO: 15 exits with 0, and it passed; but the longest wait was 2,026 ms. Not traced | O7 |
| O29 | held, in part | | held in part: REST: of six racing `--if-version` changes one won; repeats are safe. The epoch not observed | O8 |
| O30 | held | | held: REST: exit 9 for a moved coin, an added item and a dead replica | O9 |
| A19 | not checked | | not checked | |
| A20 | not checked | | not checked | |

## The last whole run of `make promises`

It ran on the program of `267afb84`, with the Rust, Go, Python and TypeScript clients, and took 11 minutes on 16 shared cores:

```sh
TMPDIR=/dev/shm make promises FLAGS="--seed 790000"
```

All 57 parts finished, and found nothing in the 137 rows that they judge. They replayed 535,899 transactions under random faults, and caught every falsified record.
The check does not provoke the known bugs, or lets them pass. [The journal](final-check.md#before-020) has the other checks of that program, some of which failed.
`test_migration.py` judged N11 for formats 5, 6, 9, 13 and 14. Formats 15 and 16, which only unreleased commits wrote, cannot be migrated.

### Where a row held only in a narrow sense

- **N2** was judged for epochs, and not for times.
- **N4** was judged for a flipped bit in each object, and for each one missing, but for no foreign object. A missing base or segment is described, and not named.
- **N14** was judged in directed cases only as lanes are removed. Random faults cover added lanes.
- **N16** rests on the benchmark's own check and on the hashes.
- **G22, G23 and N20** were judged without TLS, on one host, with copies on other ports. `restore_drill*.py` cover TLS and host names.
- **G18 and G19** stand or fall with the replay of the runs that hide and move folders.
- **B12** was judged by hanging all three replicas' checkpoints. Checkpoints under heavy load were not timed.
- **G16** was judged by one changed value in a replica's memory, and **F9** by one token's unfinished bodies and connections.
- **C3 and C7** were judged against imitated sequencers that only refuse.

### What this run says nothing about

The check's README lists what is never checked. These faults were not dealt, or only in part, and rest on other tests. The scripts are in [../bugs](../tests/bugs).

| Fault | In this run | Elsewhere |
|---|---|---|
| a copy that is vouched for | only with all its peers up, and never with `--adopt-log` | `trusted_copy*.py`, `trusted_original*.py` |
| a stored row that vanishes | never: only flipped bits | `crates/cli/tests/program/rows.rs`, the simulator |
| a lane down with its deputies, and cuts between two lanes | answers and recovery are judged, but not service meanwhile | `lane_and_deputy.py`, `only_deputy_restart.py`, `lanes_cut.py` |
| a forged copy of the tokens | never: only flipped bits | `forged_token_table.py`, `false_tokens_beside_full_logs.py` |
| a replica of a lost history | never | `lost_history_*.py` |
| a clean-up of empty folders | only if it finds some | `empty_staging.py` |
| a client that is stopped for longer than an id lives | never | the tests of [R7](bugs/r7-held-copy.md) |
