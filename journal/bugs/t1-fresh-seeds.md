# T1. The last runs of fresh seeds

The aim was 20,000 seeds with no failure. Time ran out after 8,000, of which 9 failed. A run of 4,000 just before had 4 failures. No seed showed a wrong answer to a request.

| Build | Seeds |
|---|---|
| about `677da5fd` | `120000000..120004000` |
| `677da5fd`, with rehearsals counted apart | `130000000..130001600` |
| `3cc85aca` | `130001600..130008000` |

| Kind | Failing seeds |
|---|---|
| [The sent log's bound](t1-sent-log-bound.md) | 120002998, 130003425, 130004792, 130007683 |
| The inbox's bound, presumably by [remnants](t1-remnants-beyond-the-inbox.md) | 120000196 |
| [A move never applies its page](h84-page-is-never-applied.md), fixed | 120002900 |
| [A claimed time is refused](r36-listed-time-is-refused.md), fixed | 120003612, 130002895, 130004034, 130007137 |
| [A check misses a lost segment](r37-check-misses-early-loss.md), fixed | 130001648 |
| [A restore to the end is refused](r38-end-refused-before-first-promise.md), fixed | 130007542 |
| Slow readers | 130001786 |

Each kind that is open has an expected failure. None was tried on real processes.
A seed that no text describes was sorted by its message alone.

**Slow readers.** In 130001786, the simulator's own readers did not catch up in 30 s. The check was at fault. A page holds about one record there, and the reader of snapshots rests for up to a second after one page in twenty.
It spent 11 s on an older snapshot, and 19 s on the one that counted, nearly all of that resting. The readers of changes were at the head throughout. From 15 s into that wait the reader now takes no rests within a snapshot. The limit is still 30 s.
An independent reading found a first version less strict, since it also dropped the rest after a refusal.

Seed 493 still fails with that message under some draws, as with the tries at [R26](r26-restore-after-clocks-ran-ahead.md), [R43](r43-old-restore-takes-newer-changes.md) and [R44](r44-lag-without-partition-0.md).

Of the earlier seeds, 91000346 [still fails](t1-write-beyond-the-notes.md) on the first build. Seeds 249, 493 and 92002437 pass on it, but no fix was made for them.

After R36, R37, R38 and H88, the backup's ledger was to judge 2,000 fresh seeds. Time ran out after 202, the first that have a backup from 150000000 on. None failed.

## `9e2dad94`

Of 4,000 seeds from 140000000, five failed. None was traced, and they are sorted by their messages alone.

| Kind | Failing seeds |
|---|---|
| A backup lacks a segment that a claimed epoch, or its end, needs. It came from the skip of [H88](h88-first-base-waits.md#the-skip-was-deleted), which is gone | 140000058, 140002781 |
| The sent log's bound | 140002068 |
| The cluster does not finish growing | 140002813 |
| A node does not come to serve | 140003167 |

`open_seeds.rs` has one seed of each new kind as an expected failure.
