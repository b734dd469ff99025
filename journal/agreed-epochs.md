# Only agreed epochs leave the cluster

A repair replaces a wrong replica's state, but cannot recall what a backup, an export or a feed has taken of it ([L44](bugs/l44-backup-keeps-overruled-row.md)).

## Where to wait

| Option | Verdict |
|---|---|
| The uploader waits for a confirmed epoch | leaves the feed, exports and siblings that fill gaps. Not built |
| Each reader's query waits | the wrong entries still reach the log, which outlives a state transfer and is then covered by a later, right hash. Not built |
| **The log takes only agreed epochs** | chosen. Until then entries are pending, in memory and in checkpoints, and so share the fate of the state that made them. One line decides it for every reader |

Agreement comes from the audit's hashes and not from the sequencers' digests, so it does not depend on which replica is active. Hashes go round every 500 ms, which is too slow for a feed.
So a replica with a waiting reader asks, with the message that disputes use. A sibling now keeps the question until it has completed that epoch. One of 0.3.0 answers only if it has already, and otherwise the round serves. Format 19 is unchanged.

## When nobody can agree

Waiting for ever would stop the backup while two replicas are down, which is when it matters most. So an undisputed epoch leaves after four rounds of the audit, and at once while no sibling has been heard for that long.
That opens the hole again, as do a wrong loan and an uploader of 0.3.0. So the backup also mends itself:

| Option | Verdict |
|---|---|
| The repaired replica declares a gap | it has lost its disk, and may never come back. And a gap does not hide segments from a restore |
| Delete the wrong segments, declare a gap, take new bases | takes back epochs that `--check` has listed, and costs a base of every partition |
| **Compare the last hash, and write the wrong segments again** | chosen. The right entries are in the change log, so nothing is lost, and earlier releases restore the result |

A replica replaces segments only once a sibling has really confirmed its own hash. Otherwise a lone wrong replica could overwrite a right backup.
