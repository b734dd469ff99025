# R43. The restore of 0.2.0 took changes of format 18, and their timers never ran

Found by an independent test of the operator's tools, by a model. A backup ran through `upgrade finalise`, and a call then set a timer. The `restore` of 0.2.0 exited 0 and founded a cluster of format 17, in which that timer never ran.

## The cause

A restore looked only at the format of partition 0's base, which may be a day older than the changes. Format 18 keeps a timer's entry where format 17 does not look.

## The fix

The configuration that raises the format is recorded under another kind of entry, a *barrier*, which 0.2.0 refuses as unknown. A restore also refuses any configuration of a later format than its own.
The replica writes it in place of the usual entry, so it has the same size and position, the upload knows nothing of it, and no draw of the simulator shifts.

`fcd08019` does not know the kind either. No entry could be found that it accepts and 0.2.0 refuses, since both decode alike. The first try would have barred it from every backup of format 18.
This one bars it only from restoring across a finalise, until the next base. If the replica that uploads runs `fcd08019` at the finalise, there is no barrier.

## The first try, which was held back

It shifted the simulator's draws, and seed 493 of `seeds` then fails, since the simulator's own readers do not catch up in time ([T1](t1-fresh-seeds.md)). There was no time to trace that.
All other tests of the simulator passed with it.

0.2.0 cannot be changed, but it refuses an entry of a kind that it lacks. So the upload stores such an entry, a *barrier*, at each configuration of format 18 or later, in a block of its own.
Every restore from an older base of partition 0 reads that partition's log up to its epoch, so it meets the barrier exactly if it passes the finalise. A newer base has always been refused.

A restore now also checks the format of each configuration among the changes, so later releases need no such trick against this one.

New bases at the finalise were not chosen: they leave the epochs until they are done.

## The test

`old_restore_drops_timers.py` shows the bug on `fcd08019`, and is clear with the fix. It also has 0.2.0 restore an epoch before the finalise, and this program the end.
The simulator checks that exactly the configurations which raise the format are barriers.
