# H84. A move's target loaded one row for ever

**Found by** the simulator, in seed 120002900. All three replicas of a move's target kept one epoch open for good, and the cluster never finished growing. No answer was wrong.

**Cause.** A task that applies a page holds no locks, so nothing kept its rows in the cache. A new row of a large tag takes two loads, and a full cache evicted the tag between them.
The task asked for the same tag and the same key in turn, thousands of times. That seed's cache has 2 KB, and gives way to a page that is larger than the inbox. A real node was not tried.

**Fix.** `Scheduler::evict` treats the key of each move's next item as locked, and keeps its tag.

**Test.** `a_moves_target_applies_a_page_though_its_cache_is_full`, in `crates/sim/tests/open_seeds.rs`. It draws that seed's faults twelve times. Without the fix, four of them hang.
Fourteen draws that failed without the fix, in four different ways, all pass with it. Scripted stories that moved a tag of up to 10,000 rows into a cache of 1 or 2 KB did not show it, with or without a pause of the source.

**Elsewhere.** Other tasks lock what they load, and the queues of timers are pinned.

**Cost.** One row for each move stays in the cache.
