# P43. During a rolling upgrade, the feed shows an import's progress rows

**Found by** an independent test of the connectors, by a model. It came with the fix of L17, which keeps an import's progress in rows.

**Cause.** Replicas filter the feed, and those of 0.2.0 do not know that these rows are reserved.

**Fix.** A sequencer passes transactions on undecoded, and may itself be of 0.2.0, so no node can filter. `lockstep import` now refuses a cluster of format 17.
That was first judged to take more from users than a few extra rows do. But a copy that keeps them is wrong for good, and 0.2.0's own import still works meanwhile.
Refusing only while a replica runs 0.2.0 would not do: one can go back, and then serves the same change log.

**Tests.** `feed_shows_import_progress.py`, and the golden folders of 0.2.0 in `released.rs`.
