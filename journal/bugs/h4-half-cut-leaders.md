# H4. A leader with a few bad links stopped the trimming of every log, and then all service

**How it showed.** The epoch leader could not reach one lane, or a lane's leader could not reach the other lanes or two replicas of a partition. Every group had a connected
majority, and no election was due. The logs filled, and healthy lanes then refused everything (`half_cut_leader.py`, `deaf_leader.py`).

**Cause.** Three steps of trimming are a leader's alone, and each relied on what that leader heard at first hand.

**Fix.**

| The leader lacks | Now |
|---|---|
| what a lane has released, for the truncation point | every status broadcast repeats what its sender has heard of every lane. These numbers only rise, so the path does not matter |
| a replica's checkpoint, for a watermark | it says so in its status, and followers then pass the reports on. The leader uses them only once the replica's own have stopped, so that a late copy replaces no newer report |
| the other lanes' parts, so that it never assembles the newest epoch | after a second of that it hands over to a sibling that has. A sequencer that is not level is never handed the lead for being quick |

Resigning would not do for the first two, because every candidate may have some bad link. Parts are too large to pass on through a sibling.

**Tests.** The stories of `sim/tests/half_cut.rs`. Three of them were expected failures until this change.

**Cost.** About 3 bytes a lane in each status broadcast, and, while a leader misses some replica's reports, two more small messages for each report.

**Not covered.** Requests to drop data early (`Reclaims`) are still heard only at first hand. A leader that is cut off from the lane that asks trims at the usual pace,
and waits for a lagging third replica for the whole replay window.
