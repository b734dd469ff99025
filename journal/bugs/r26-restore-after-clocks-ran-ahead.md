# R26. A restore to a time left out earlier writes, after all clocks had been ahead

Suspected from reading the code, and confirmed by a model. A step of all clocks under a running cluster does no harm, since sequencers ignore it. But all machines booted with clocks an hour ahead, and
`restore --at` a later time exited 0 with 1 of the 51 rows that were confirmed by then.

## The cause

`--at` goes by the time that procedures saw. That never goes back, so it stays ahead of the true time for many hours.

## The fix

A past time is refused while the backup's end lies over 10 s in the future of the restoring machine. The error names the epoch that the cluster's time gives.

## The second fix

Once the true time had passed the backup's end, the step looked like an outage, and `--at` went by the cluster's time in silence.

Every replica now compares the cluster's time with its own clock twice a second, and stores a *lead* while that is over 2 s behind. A restore to a time is refused if two replicas of one partition have a lead that covers it,
so one wrong machine refuses nothing. The error names the exact epoch by the cluster's time, and an estimate by the clocks.

A lead shows only once the clocks are right again. So each progress lists the *leaps* of the cluster's time over log time, and a lead reaches back to the last leap that is large enough to explain it.

An independent test of the core, by a model, found the mirror image. The cluster ignores a step forward for minutes, so `--at` then kept a deletion that came after the time. A lead of the clocks counts too, once it is over 4 s
and the cluster's time has gone on for 2 s at that distance. A replica that has been cut off, or replays, shows no such thing.

| Not chosen | Why |
|---|---|
| restoring the estimated epoch | a time from the feed or from `explain` is the cluster's, and would then keep the very transaction that was to be undone |
| the sequencers' agreed reading in each epoch | it needs format 18, and sees nothing if only the sequencers' clocks are wrong |

**What no record shows.** Clocks that were never set right while the backup ran, and for how long slow clocks had been wrong before their step. And if an outage longer than the lead came between the step and its correction, the lead is taken to begin with that outage.

## Tests

`restore_after_clocks_ran_ahead.py`, and the same with `CASE=later`. `restore_after_clocks_set_right.py`, which restores the epoch that the refusal names.

## Cost

A machine whose clock is behind needs `--at EPOCH` to restore from a running backup. So do the times since the last outage, if most clocks have been set back by less than that outage: nothing tells that from a correction.
A replica that sees a lead makes one write and one deletion every 10 s.

## A regression

An independent test of the second fix, by a model, found that it refused too much. Five seconds of wrong clocks, which the cluster ignores, barred every time between the true one and theirs.

A replica now deletes a lead when its clock steps back by the amount that the lead began with. When it starts, and agrees with the cluster, it also deletes its leads whose clock lies in the future. And two leads second each other only if they overlap in the cluster's time.
`clock_glitch_bars_times.py` showed the regression in each of its four cases, and is clear now. The cost is one listing for each start of a replica.

Clocks that were behind, and were set right while their replicas were down, leave their leads. A cluster whose time was ahead, and that stood still until the clocks had caught up, leaves the same readings.
