# R26. A restore to a time left out earlier writes, after all clocks had been ahead

What is left only refuses, and is listed as H90.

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

## Open: a third fix, which was held back

An independent test of the second, by a model, found that it refused too much. Five seconds of wrong clocks, which the cluster ignores, barred every time between the true one and theirs (`clock_glitch_bars_times.py`).

The following clears that. It is not in the product. It shifts the simulator's draws, and seed 493 of `seeds` then fails, since the simulator's own readers do not catch up in time ([T1](t1-fresh-seeds.md)). There was no time to trace that.
All other tests of the simulator passed with it.

A replica records that its clock has *undone* a lead: while that lasted, the clock stepped back to where it would have been without it. Such a lead covers only the stretch that it lasted, by the cluster's time and by the restored clock, and 20 s more.
At its start, a replica also records as undone its leads whose clock lies in the future. And two leads second each other only if they overlap.

Nothing is deleted. So if the clock returns to such a lead and stays there, the first counts in full again.

| Try | What became of it |
|---|---|
| deleting an undone lead | An independent test of backups, by a model, set all clocks back for 62 s. The cluster's time ran at nine tenths of its pace, and a restore to a time within them exited 0 without a row that was deleted 4.5 s later (`restore_within_clocks_set_back.py`). It was undone |
| narrowing every undone lead | Clocks that booted ahead, were set right and went wrong again gave 1 of 51 rows (`restore_after_clocks_ran_ahead.py`, `CASE=again`). So a lead that a leap explains is never undone |
| requiring the step to match the last reading too | not built: a lead shrinks by a tenth of its duration, so that would only clear glitches of under 20 s |

`clock_glitch_bars_times.py` shows the bug plain and with `back`, `apart` and `reboot`. With this try those were clear, and so were all the scripts that show wrong rows.
The cost is one object for each undone lead, and one listing for each start of a replica.

**What no record shows.** A cluster whose time was ahead before its backup began, and whose clocks were right only for a while and then wrong for good, looks like one with a glitch.

## What that would leave open

Most clocks jump *back*, and a restore refuses the earlier times down to theirs, in two cases. Each leaves the same readings as a story in which the refusal is right, and a refusal is the lesser bug.

| `CASE` | The clocks | The other story |
|---|---|---|
| `reboot_back` | are set right while their replicas are down | the cluster's time was ahead, and stood still until the clocks had caught up |
| `outage` | go back by less than an earlier outage lasted. All times since that outage are refused | they booted ahead, were set right, and went wrong again |

A clock that returns by another amount than it left, or in several steps, may leave its lead too.
