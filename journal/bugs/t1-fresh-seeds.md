# T1. The last run of fresh seeds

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
| [A move never applies its page](t1-page-is-never-applied.md) | 120002900 |
| [A claimed time is refused](r36-listed-time-is-refused.md), fixed | 120003612, 130002895, 130004034, 130007137 |
| [A check misses a lost segment](r37-check-misses-early-loss.md), fixed | 130001648 |
| [A restore to the end is refused](r38-end-refused-before-first-promise.md), fixed | 130007542 |
| Slow readers | 130001786 |

Each kind that is open has an expected failure. Those of the move and the slow readers name seeds, in `crates/sim/tests/open_seeds.rs`, so a change to a core may need other seeds. None was tried on real processes.
A seed that no text describes was sorted by its message alone.

**Slow readers.** In 130001786, the simulator's own readers did not catch up in 30 s. It divides the limits by 4,096, as seeds 493 and 92002437 did, and its load keeps overflowing a change log of 3 KB.

Of the earlier seeds, 91000346 [still fails](t1-write-beyond-the-notes.md) on the first build. Seeds 249, 493 and 92002437 pass on it, but no fix was made for them.
