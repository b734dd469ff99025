# L31. A drill took over the backup of a cluster of 0.2.0

Found by an independent test of the backup's fixes, by a model. A copy was started with the new program at new addresses, before its original. It uploaded into the original's target, and a restore gave the copy's rows.

## The cause

A progress of 0.2.0 does not say how often its cluster had moved, so no uploader took itself for a copy.

## The fix

Every move begins a branch. A cluster that has ever moved takes such a progress over only while it is serving on that progress's branch, or after `--to`. It must be so in two rounds, since a replica starts on the branch that it had stopped on.
Asking every cluster that has ever moved for `--to` was not taken: a rolling upgrade would stop its backup.

## Where else

A copy with unchanged addresses looks like a reboot, and [disputes the target](l20-two-histories-mix.md#twins).

## Tests

`drill_takes_target_of_old_release.py`.

## Cost

If a cluster has moved under 0.2.0, and its sequencers reboot just as it is upgraded, its backup fails until `--to` is repeated.
