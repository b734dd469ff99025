# L20. A backup mixed two histories

Found by an independent test of backups, by a model. After a roll-back the backup rightly failed. One reboot later it went on by itself, and called itself healthy. A drill's copy once ruined production's target so.

## The cause

The target was compared only with the cluster's newest branch, so a second branch hid the first.

## The fix

Each progress lists the branches of its history, and is compared with the replica's whole list. One function does that for the upload, the bases and the restore.

Before `upgrade finalise` a replica knows only its newest branch. To refuse there would end the backup at every power cut, so the replica compares the target's last segments with its own change log. If it no longer has those, a gap parts the two logs.
Storing the fork in the target was rejected: a copy's mark would stop the original too.

## Where else

- A copy could get in through a partition that the original lacks. Every uploader therefore checks partition 0's history too.
- `--to` on a copy was satisfied by the original's epochs. It also needs the word of its own replicas.
- A copy that started before its original was a true continuation, and took the target. A cluster at new addresses therefore waits for `--to`. A copy with unchanged addresses still cannot tell that it is one.

## Tests

`two_histories_mix.py`, `a_later_branch_does_not_hide_a_fork`, and `a_cluster_at_new_addresses_uploads_only_once_it_is_told_to`.

## Cost

One more read a second for each partition. After a move of the whole cluster, the operator must repeat `--to`.

## Twins

A copy with unchanged addresses that started first took the target, and a restore silently gave its rows.

**No design can tell which is the original.** Stop a cluster, copy its disks, and start both, one after the other. The run in which the copy starts first and the one in which the original does are the same to every node
and to the target. And until the second starts, both are the same as a plain reboot, after which the backup has to go on. So the first must upload, and a restore that chooses by itself is wrong in one of the two runs.

The second therefore stores a *dispute*. Both then report a failure, the shared history is not pruned, and a restore past it needs an epoch. The second goes on at a new target, and `--to` in the first ends the dispute.
Letting the second upload beside the first was rejected, since a restore would still have to ask. A twin's segment that slips in while both start counts as [damage](l22-lost-object-goes-unnoticed.md). No test covers that race.

`unmoved_copy_takes_target.py` shows it. The cost: after a roll-back, or a late drill at the same addresses, a restore needs `--at EPOCH`.
