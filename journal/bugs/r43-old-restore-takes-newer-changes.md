# R43. The restore of 0.2.0 took changes of format 18, and their timers never ran

Found by an independent test of the operator's tools, by a model. A backup ran through `upgrade finalise`, and a call then set a timer. The `restore` of 0.2.0 exited 0 and founded a cluster of format 17, in which that timer never ran.

## The cause

A restore looked only at the format of partition 0's base, which may be a day older than the changes. Format 18 keeps a timer's entry where format 17 does not look.

## Open: a fix that works, and was held back

It is not in the product. It shifts the simulator's draws, and seed 493 of `seeds` then fails, since the simulator's own readers do not catch up in time ([T1](t1-fresh-seeds.md)). There was no time to trace that.
All other tests of the simulator passed with it. The rest of this page describes that try.

0.2.0 cannot be changed, but it refuses an entry of a kind that it lacks. So the upload stores such an entry, a *barrier*, at each configuration of format 18 or later. It lies in a block of its own, which this release passes over.
Every restore from an older base of partition 0 reads that partition's log up to its epoch, so it meets the barrier exactly if it passes the finalise. A newer base has always been refused.

A restore now also checks the format of each configuration among the changes, so later releases need no such trick against this one.

New bases at the finalise were not chosen: they leave the epochs until they are done.

## The test

`old_restore_drops_timers.py` showed the bug without the try, and was clear with it. It also has 0.2.0 restore an epoch before the finalise, and this program the end. The check of later formats has no test, since no program writes one.

## Cost

A block of some dozen bytes for each change of the configuration, from format 18. The `backup --check` of 0.2.0 replays the end as a restore does, so it should refuse too.
