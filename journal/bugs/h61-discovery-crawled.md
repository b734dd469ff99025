# H61. After a pause, discovery found one key in each run

**Found by** an independent test of the core, by a model.

**How it showed.** Ten calls that read 1,000 keys of a partition took 10 s after its pause of 2 s, and five failed. H32's fix had caused this.

**Cause.** A search never again guessed on a partition that had once been down, even when its call was known to need it.

**Fix.** A partition that a certain access lies on is not avoided.

**Elsewhere.** Timers use the same search.

**Tests.** `discovery_crawls_after_pause.py`.

**Cost.** None.
