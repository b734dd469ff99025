# H81. A backlogged partition gave hardly any snapshot

**Found by** the simulator, in `a_backlog_of_deposits_drains_when_it_fills_the_task_queues`, once other changes had shifted its draws. In 30 s, one partition refused 97 of 98 requests for a snapshot.

**Cause.** A snapshot needed two serving replicas at one moment, and a replica with a backlog does not count as serving. Under a load that fills the task queues, all three have one most of the time.

**Fix.** A replica whose only impediment is its backlog may pause for a snapshot. A sibling must still be serving.

**Test.** That story, unchanged, fails without the fix. Nobody else has tested the fix.

**What that left.** A partition on which no replica served still gave no snapshot. In `backlog_gives_no_export.py`, three replicas share a core under an overload, and an export waited 20 to 40 s for one. It gives up after a minute.
Dropping the need for a serving sibling was not tried. It would not be enough: a replica that is replaying refuses too, and a pause ends after 100 ms, which a large backlog outlasts.

**Second fix.** [A snapshot no longer pauses](../snapshots.md), and its checkpoint is not starved of the processor. The script is clear.
