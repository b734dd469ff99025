# R59. After all machines had slept, `now()` gave the time from before

**Found by** an independent test of outcomes, by a model, by reading.

**How it showed.** All nodes were stopped for 10 s, with monotonic clocks that missed it, as on a host that is suspended. The first call afterwards got a time that was 10.0 s late, in 2 of 2 runs. A second later it was right.

**Cause.** The epoch leader proves a member's reading recent by its own monotonic clock, which had stood still. So the readings from before the sleep counted until the next broadcast, and they agreed with each other.

**Fix.** The uptime does count a sleep. If it has gained more than a reading's greatest age between two turns, only readings that echo a later broadcast count. A pause of that length had this effect already.

**Not chosen.** To age readings by the leader's wall clock too, as reads do. One wrong clock that steps would then stop all epochs for two broadcasts each time.

**Cost.** After a sleep, no epoch is cut for up to two broadcasts, which is 200 ms.

**Test.** `time_after_sleep.py`.
