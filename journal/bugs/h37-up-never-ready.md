# H37. `up` never got ready on a resized cluster

**Found by** an independent test of changes of lanes, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| after a killed `resize --lanes 1`, `up` waited for the removed sequencers | it asked which nodes are active only if the cluster file had `resized_to` | it always learns that, from a serving sequencer's `/readyz` |
| after a growth and a move, an added node on an empty folder said that it had been replaced by itself | a join was recognised by a lot that follows from its address, which the move had changed | a charter comes with the claim to the applicant's name. In a cluster that has moved, an empty folder takes up a claim that is for its own address. An old folder takes up one that has its own lot |

Marking a join in the claim itself was dropped. It needs a new format, and would not help the claims that 0.2.0 has stored.

**Where else.** A founding partition that was added again could not start if `up` was killed before its replicas had stores. A folder that holds a join's claim may begin empty.

**Tests.** `up_waits_for_removed_lane.py` and `added_node_empty_after_move.py`.

**Cost.** In a cluster that has moved, an emptied replacement also starts with `lockstep node`, if the cluster file has its address. It catches up as any empty disk does.
