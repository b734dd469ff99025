# T1. A move's target loaded one row for ever

**Open. Found by** the simulator, in seed 120002900. All three replicas of a move's target kept one epoch open for good, and the cluster never finished growing. No answer was wrong.

**Cause.** A task that applies a page holds no locks, so nothing keeps its rows in the cache. A new row of a large tag takes two loads, and a full cache evicts the tag between them.
The task asked for the same tag and the same key in turn, thousands of times. That seed's cache has 2 KB, and gives way to a page that is larger than the inbox. A real node was not tried.

**A fix that is not in yet.** `Scheduler::evict` can treat the key of each move's next item as locked, and its tag as `Pin::SomeKeys`. The seed then passes. Few other tests were run with it.

**Test.** The expected failure `known_issue_t1_a_moves_target_applies_a_page…`, in `crates/sim/tests/open_seeds.rs`. Stories that moved a tag of up to 10,000 rows into a cache of 1 KB did not show it.
