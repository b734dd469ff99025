# H10. With the default lanes of `up`, one lane's pause froze every partition

**Found by** an independent test under stress, by a model. [The rest of H10](h10-lane-outages.md) is older.

**How it showed.** In a cluster of `lockstep up --partitions 12`, no trade committed while the three sequencers of lane 1 were paused.

**Cause.** `up` and `restore --partitions` made two lanes, where `plan` made three. With two, lane 1 holds three of the epoch log's five members.

**Fix.** All three commands share one default, which is at least three lanes for several partitions. That was the only try. A lone partition keeps one lane, since it stops with the lane that feeds it anyway.

**Elsewhere.** `resize --partitions` keeps the number of lanes, because changing that stops all transactions for a few seconds. So a cluster that grows from one partition needs `--lanes 3` too.

**Tests.** `lanes_grow_with_the_partitions` and `paused_lane_freezes_default_up.py`.

**Cost.** Three more processes and six more ports. Each sequencer stores the logs of two other lanes, and not one.
