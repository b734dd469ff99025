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
| A claimed time is refused | 120003612, 130002895, 130004034, 130007137 |
| A check misses a lost segment | 130001648 |
| A restore to the end is refused | 130007542 |
| Slow readers | 130001786 |

All are open, and each kind has an expected failure. Those of the last five name seeds, in `crates/sim/tests/open_seeds.rs`, so a change to a core may need other seeds. None was tried on real processes.
A seed that no text describes was sorted by its message alone.

**A claimed time is refused.** A restore refuses a time that `backup --check` had listed. In 120003612, a check had claimed a time 10 ms after the one that partition 1's progress later held.
Presumably another uploader, or a late write, set that progress back. That was not confirmed.

**A check misses a lost segment.** In 130001648, the target lost a segment of partition 2. The uploader reported that, and took new bases. A later check passed, although an earlier claim within the retention needed the segment. Why it passed was not found.

**A restore to the end is refused.** In 130007542, change logs that last a second gave a new target gaps before its first promise. A restore then accepts only `--at 793` or earlier, and says so.
Whether anything had been claimed, or the ledger only fails to know that error for a refusal, was not settled.

**Slow readers.** In 130001786, the simulator's own readers did not catch up in 30 s. It divides the limits by 4,096, as seeds 493 and 92002437 did, and its load keeps overflowing a change log of 3 KB.

Of the earlier seeds, 91000346 [still fails](t1-write-beyond-the-notes.md) on the first build. Seeds 249, 493 and 92002437 pass on it, but no fix was made for them.
