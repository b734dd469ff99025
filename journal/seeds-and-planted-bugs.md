# Fresh seeds and planted bugs before 0.2.0

The aim was 100,000 fresh seeds, and **9,325 were played** for this entry. A seed takes 2.7 CPU-seconds, so the aim needs 32 idle cores for over two hours, and the machine was busy.
The profile is flat. Its largest part, about 15%, encodes and decodes slot maps, and was left alone.

| Code | Seeds from | Played | Failed |
|---|---|---|---|
| `c5984422`, with the fix to timers' ids | 2900000 | 100 | none |
| `813f835e` | 2901000 | 375 | 2901089, **2901168** |
| about `e966ad2c`, before it was rebased | 2902000 | 550 | none |
| `25898840` | 2020000 and 2903000 | 3,925 | 2020281, 2021113, 2021727, 2903755 |
| `6f0b74a6` | 2040000 | 4,375 | 2040799, 2042187, 2043723, 2043899 |

None gave a wrong answer or lost data. No seed draws a rush on a drop, so 200 more scenarios from 2950000 were played with one on `813f835e`, and passed.

## Fixed

**A replica stopped with "blocks never overlap"** (2901168). It had asked a sibling to fill a gap in its change log, and then restarted, which cuts the log back to the checkpoint. The reply's blocks went past
the new end. The replica stored them, and later appended the same epochs itself. It now takes no block past the end. The test is in `changes/keeper.rs`.

**All of a sequencer's firings of timers had one hash in the lock table.** The second half of their ids was its boot number, and the table hashes only that half. So they met in one bucket, and lost their implicit locks. The cost was not measured.
The [earlier diagnosis](final-check.md#fresh-seeds-and-two-cores) of "a receipt has outlived its lock" was one id on two slots, but an id decides its slot. That fix stays, since any two ids can share a hash, and it now has a story in `ids.rs`.

## Still open

The seeds from 913000 are those of `e1107c4f`.

| Seeds | Failure | Cause |
|---|---|---|
| 914765, 2901089, 2020281 | the cluster does not grow in 30 s | Bulk rows move in pages of 512 bytes, one in each epoch. In 2901089, 2,050 of the 2,093 epochs after the faults had a step |
| 2043723, 2043899 | the bound on the inbox | A move's page has all the writes since the last. The inbox lets a single task pass its share, and the check allows only 96 KiB for that |
| 914770, 2021113, 2040799 | the bound on slices | On an uneven slot map, a move's slots take several KB to list. Each change of the configuration puts that in every partition's slice, and does not wait for room. These logs had shares of under 80 KB |
| 915972 | the bound on the sent log | Over 200 loans in [one epoch](bugs/t1-sent-log-bound.md#what-cannot-wait) |
| 913353, 915968, 2903755 | a replica does not serve in 30 s | It fetches state in chunks of 68 to 118 bytes, hardly faster than the load writes. The last seed was not traced |
| 2042187 | the backup does not catch up | A change log of 12 KB gets new gaps all the time |
| 2021727 | a reader does not finish in 30 s | Not traced. It has bulk rows, and snapshots in pages of 1 KB |

## Planted bugs

All 169 were tried on the first code above, with 60 seeds each in place of the usual 3,000, and 158 were caught. One named a file that had just moved, and was caught afterwards. Ten survived:

| Bug | What catches it now |
|---|---|
| a deposit does not wait for an adoption; a sum is carried past a page | a new story moves a fee wallet under deposits |
| a target says that an id from before its time never ran; a partition drains with row sets that others need | a new story for each |
| a manifest does not wait for its pages | the simulated target checks the order of its writes |
| an empty disk votes if disks are never restored; a request's life starts when it is read | a new unit test for each |
| a learner counts reports of different terms | a unit test that was already there |
| hot keys share a line | its story. That had gone blind, because its second key never counted as hot. It has a third case, with longer bursts |
| what is never sent is paid for | its story, unchanged, on later code. So that story depends on its timing |

Four bugs in streaks and one in loaded records are new among the 169. A 170th undoes the fix to the change log, and is caught. `make planted` was not run whole again afterwards.
