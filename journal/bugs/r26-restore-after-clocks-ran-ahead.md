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

**Open.** An independent test of the fix, by a model, found that it refuses too much. Five seconds of wrong clocks, which the cluster ignores, bar every time between the true one and theirs (`clock_glitch_bars_times.py`).
`Lead::times` spans all of that, and `lead_at` lets leads second each other that were not at one moment.

**A try that was undone.** A replica deleted a lead when its clock stepped back by the amount that the lead began with, and two leads had to overlap to second each other. The script was then clear.
But an independent test of backups, by a model, set all clocks back for 62 s, and a restore to a time within them exited 0 without a row that was deleted 4.5 s later. The cluster's time had run at nine tenths of its pace, so the lead was true.
A refusal is the lesser bug. Narrowing such a lead to the cluster's own times, in place of deleting it, is untried.
