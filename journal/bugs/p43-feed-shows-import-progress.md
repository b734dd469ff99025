# P43. During a rolling upgrade, the feed shows an import's progress rows

**Found by** an independent test of the connectors, by a model. It came with the fix of L17, which keeps an import's progress in rows.

**Cause.** Replicas filter the feed, and those of 0.2.0 do not know that these rows are reserved.

**Open.** A sequencer passes transactions on undecoded, and may itself be of 0.2.0. Refusing imports until the replicas are upgraded would end it, but takes more from users than a few extra rows in a copy do.

**Test.** `feed_shows_import_progress.py`.
