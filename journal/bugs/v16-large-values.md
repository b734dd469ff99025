# V16. A replica passes the least budget under large values

**How it showed.** In the promise check, a replica took 586 MiB of a budget of 512. The load was calls, updates and reads of values of up to 256 KiB. It needs no fault: of three calm runs of 170 s, one reached 551 MiB.
One run of `082b1e3` reached 549, and one of `7b5c920` 344. [The verdicts](../../tests/promises/verdicts.md#f7-replicas-pass-the-smallest-budget-under-large-values) have all the figures.
A hostile run on 12 starved cores, with [V15's fix](v15-attacks-together.md), took a replica to 1,199 MiB of 1,024, and failed 10,192 trades. That may have another cause.

**Cause.** Not found. The counted shares held tens of MiB, and the rest was in the allocator's arena, not RocksDB's. Memory was still rising slowly at the end, so it may be a leak.
Updates and reads of large values alone, with no procedure, stayed under 200 MiB.

**Not fixed,** and no fix has been tried.

**Test.** `large_values_memory.py` is the expected failure. It plays that calm load. Its own first two runs, on starved cores, stayed within the budget.
