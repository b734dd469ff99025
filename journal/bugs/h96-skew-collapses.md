# H96. A skewed market collapses, with no fault

**Open.** Found by an independent test of the limits, by a model.

**How it shows.** `skew_collapses.py` runs six partitions and two lanes on six cores, at Zipf 0.99. At 45,000 or 50,000 trades a second, 15 of 15 runs lost 32 to 66%, where 0.2.1 lost at most 1.5% in 11. Even traffic lost nothing.
Quicker cores need 56,000 or more, and lost up to 73%. After a burst of 3 s, refusals went on for up to 18 s, against 1 s. [Thirty machines](../slow-beats.md#on-thirty-machines-again) had shown the same.

**Cause.** A bisection found `9814bd5c`, "Run one pipeline, whose backups trail". The rest is inferred. Every loan must now be made on a leader's core, which is the busiest, where a sibling on an idler core used to run ahead.
Late loans make tasks queue and count as stuck. Those cost more on the same cores, so loans get later still. The median trade then waits 1.5 s for locks, against 6 ms.

| Build, on 32 EPYC cores, four runs side by side | Highest rate with no refusal | Commits under overload | Seconds of refusals after a burst | CPU-µs a trade at 35,000 even ones a second |
|---|---|---|---|---|
| 0.2.1 | 50,000 | 54,000 of 93,000 | 1 | 108 |
| 0.3.0 | 35,000 | 15,000 of 93,000 | 5 to 8 | 95 to 102 |
| Trial: every member is active, and sends each row set up to nine times | 45,000 | 66,000 to 68,000 of 93,000 | 1 to 2 | 139 |
| Trial: three pipelines by rank, with hedges | 50,000 | 53,000 of 93,000 | 1 | 124 |

Neither trial was run on over two lanes, on real machines, in the simulator or beside wrong loans.

**What did not cure it:** no hedges, later probes, later or no throttling of stuck locks, frozen heat, one cadence, and a longer wait for beats.

**The test** needs eight idle cores. The figures come from its first version. The present one has been run only at a low rate on one core, which checks its set-up.

## H97, a zone's return

A zone's return failed 3 to 6% of even trades over seven seconds, in 4 of 8 runs. But one of five controls failed 1.5% too, as did two of three runs of 0.2.1, since the load was near the cores' limit. So that script was not kept, and the fault has no test.
