# H43. A shrink that could not fit filled its target, until trades there were refused

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** Every write on the target got `disk_full` for 10 to 15 s, and the partition was left with next to no room.

**Cause.** A replica cancels a move only when it is full, which is also when it refuses callers. The plan compared nothing with the targets' room.

**Fix.** Replicas report `disk_room_bytes`. The command refuses a plan that would leave any less than a reserve: a sixteenth of its disk, and at most 256 MB.
The plan misses rows that are not yet stored, so the command also checks the reserve before each move, and stops if that is gone.

**Second try.** An independent test of the fix, by a model, found that it stopped a rebalancing that would have halved a nearly full partition.
The plan gave that partition some empty slots, and the check before each move demanded the whole reserve. Now a partition that the plan makes smaller only needs room for twice the move's estimate.
`resize_cannot_relieve_full_partition.py` shows it.

**Where else.** A growth and a rebalancing pass the same checks. Memory for request ids is still judged only by the replica.

**Test.** `shrink_fills_its_target.py`. It shows the check of the plan. No test shows that the check before each move stops one.

**Cost.** A round of statuses before each move, which a silent node makes last 0.3 s. Rows that await compaction count in the plan, so it can refuse a shrink that would just fit.

**Third try.** A single move that was larger than both its estimate and the reserve still filled its target, and 16 trades were refused in `unforeseen_move_fills_target.py`.
A replica objects to a move once it has under a quarter of the room with which the move began, and under half of its margin.

**Fourth try.** Moves were not ordered by room. A resize stopped if a nearly full partition was to get a large slot before it had given its own away (`resize_fills_before_it_relieves.py`).
A target that lacks room, and that the plan makes smaller, now gets slots only once nothing else can move. The command then waits up to two minutes for compaction to free the room.

*Cost.* Moves to such a target go one at a time. Two full partitions that must swap large slots have no order that fits, and the command now says so two minutes later.
