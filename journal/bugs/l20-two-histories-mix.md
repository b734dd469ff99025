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
Letting the second upload beside the first was rejected, since a restore would still have to ask. A twin's segment that slips in while both start counts as [damage](l22-lost-object-goes-unnoticed.md).

`unmoved_copy_takes_target.py` shows it. The cost: after a roll-back, or a late drill at the same addresses, a restore needs `--at EPOCH`.

## Twins that hide their fork

An independent test of these fixes, by a model, found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Before `upgrade finalise`, the epoch that "both share" had the copy's rows | A progress then lists only the newest branch, and the copy had rebooted | If the two lists share no branch, the replica bisects the segments for the first that differs from its own log, by branch or by entries | `dispute_names_the_copys_epoch.py` |
| Nothing was disputed if that copy was ahead | The original took itself for a replica that lags | A live replica makes the same search. Being behind is no proof by itself, since a sibling may have passed a new branch | the same, with `CASE=ahead` |
| Nothing was disputed if the copy ended between its first `reached/` object and its progress | The fork was found in the one, and looked for in the other | The progress that was judged is the one that is disputed | `twin_dies_in_its_first_round.py` |

The search lists the partition's segments. It cannot see a fork that is older than both the replica's change log and its newest branch.

## A twin that dies before its first progress

A copy that ended after its first segments left those behind. The original went on, and status and `--to` called the backup healthy, but a restore failed with "mixes two histories".

**Cause.** A plan took any segment whose name covered the next position.

**Fix.** Each segment begins where a progress had sealed the log, so the names give a chain from the progress backwards (`inventory/strays.rs`). A segment off that chain counts only where the chain has nothing, and is first read for its branch.
Reading every segment was rejected, since each audit would download the backup. Marking the twin's segments when a replica takes the turn was rejected, since one can arrive later.

**Where else.** These were found by reading, among all that a twin can store before its first progress, and have no test of their own.

- A shape, after a resize in the drill. A stored shape names its branch, and is passed over if a progress contradicts that.
- A promise. It could vouch for the twin's segment, so it now ends with partition 0's progress. And its epoch kept the original from auditing until it had got as far, so it names its branch too.

**Test.** `twin_dies_in_its_first_round.py` with `CASE=segment`.

**Cost.** An audit or a survey reads a segment that is newer than the progress which it found: usually none, or one for each partition.

`--to` also says so when it ends a dispute.
