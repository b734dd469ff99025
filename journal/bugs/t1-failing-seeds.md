# T1. Seeds that failed

About one fresh seed in 3,000 failed on `7b5c920`, none with a wrong answer. These causes are mended. The rest are among the known issues, and `crates/sim/tests/open_seeds.rs` keeps their scenarios.

**A deaf replica counted as working** (seeds 5004278, 5037017, 5037119 and 5056027). A dispatcher asks a partition's other replicas for their row sets when its own subscriber is late. A subscriber whose
slices had been trimmed was sent none, so it never seemed late, and one that could not hear never said that it was stranded. Such a subscriber now counts as not working.
The test is `siblings_are_asked_for_row_sets_while_the_subscriber_needs_slices_that_are_gone`. It costs nothing.

**A token's large writes starved its small ones** (scenario 3333), in about one draw of seven. None of 300 draws fails now, presumably because the last eighth of a token's quota of the log is kept for
small requests. Its forty draws are a plain test.

**These checks were wrong.**

- "`recover` does not end the wait" (scenario 3333). After `recover`, the simulator counted a member as damaged if its durable log had no mark, a rule from before `init` marked the founders.
  That hit a log that had just been adopted on a slow disk, whose mark was still being written. The operator later left that sound member out, and had no majority. The rule is gone, so more
  members count as sound and owe service. The test is `recover_counts_an_adopted_log_whose_mark_is_still_being_written`.
- "Two different records were released" (seeds 5005186 and 11528). At a crash, the simulator counted as released all that the sequencer had learnt, even in a turn that never ended. Nothing of such a turn
  leaves the process. It now counts what the last finished turn knew, and still checks every message and answer that does leave.
- The bound on records allowed for eight requests of 12 KB beyond the share, but the workload has values of 40 KB, and a read records its answer. The bound is still eight requests. For records alone, it grows
  by what the partition's eight largest records really took beyond 12 KB, so it is unchanged in a run that has no larger one.

**Fresh seeds from 700000.** Of 4,000 on `a825a243`, two failed: [701371](t1-fetch-chased-records.md), and 703013 by [the sent log's bound](t1-sent-log-bound.md), which was not traced. None showed a wrong answer. Of 2,500 more with that fix, 706261 failed by the same bound.
