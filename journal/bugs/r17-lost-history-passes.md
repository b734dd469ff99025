# R17. Cursors and marks of a lost history passed

Found by an independent test of the feed, by a model. After a roll-back, a lost cursor and mark were rightly refused, until a change of lanes or a restore. And a replica that was cut off during a roll-back fed readers the lost transactions under cursors of the new history.

## Cause

1. Only epochs listed branches: the last eight, and none of an earlier era or of a parent. A mark from before the first was judged `Fits`.
2. A parent's mark was judged by its epoch alone.
3. A replica marked its page with the first epoch of its branch, which both histories share.

## Fix

From format 18, the configuration lists every branch, up to 4,096. The epoch leader refreshes the list in each change, and makes a change itself after a new branch. An era's first branch needs none.
The configuration already reaches replicas, their checkpoints and the next era, and a restore puts the backup's list into its genesis. So no other stored type changed.

"Too old to tell" is a verdict of its own, `Forgotten`. A cursor then gets `changes_gone`. Such a mark passes, since a refusal would stop a sound client for good.

A sequencer compares a replica's branch at the last epoch that both have, and cuts the page there.

Keeping all branches in each epoch was not taken: epochs are cut every few milliseconds, and replicas never see their list.

## Elsewhere

- `ChangeCursor` in the Rust client compared only the newest branch, so a second branch hid the first. Pages of `ReadChanges` list all branches, and the client uses `Branches::judge`.
- `GetRecord` could give a lost transaction from a replica that was cut off. It needs a replica that is in touch.
- The backup had the same mistake, which is L20. An open pipeline hid a roll-back, which is R19.

## What the fix broke

An independent test of the fix, by a model, found three faults. Each takes a cluster or a backup of format 17, which has no list.

**A restore refused sound marks for good.** The first try judged a parent's mark `Changed` if it was older than the backup's list. A backup of format 17 lists only its last branch, so one reboot was enough.
The verdict now stays `Forgotten`: the mark passes, and a cursor gets `changes_gone`. A lost mark from before that branch passes too, as in 0.2.0.
Reading the branches from the segments was not tried: a segment names only its last, so the list could have gaps, which would refuse sound marks again. `restore_refuses_sound_mark.py` shows it.

**An export failed if the sequencers rebooted in its first seconds.** Its cursor ended before the only branch that the replica listed. Letting such a cursor pass, as 0.2.0 did, lets a second branch hide a fork.
So a replica remembers each branch that it leaves, with the last epoch that it ran on it, and a page gives them in the added field `left_branches`. They only ever turn `Forgotten` into `Fits`.
`unfinalised_export_fails.py` and `a_replica_vouches_for_an_unlisted_branch_only_as_far_as_it_has_run_it` show it.

**Sound cursors of the feed get `changes_gone` after a change of lanes.** That is [R25](r25-upgrade-refuses-sound-cursor.md).

## Tests

`lane_change_forgets_history.py`, `restore_forgets_history.py`, `cut_off_replica_feeds_lost_history.py`, `a_lost_history_stays_refused_through_many_power_cuts_and_a_change_of_lanes`, `a_page_counts_only_as_far_as_its_replica_is_known_to_share_the_history`, and the tests of `model/history.rs` and `client/backup.rs`.

## Cost

A second encoding of `Config`, of about 14 bytes more for each branch. One more version of the configuration after each power cut, so an `--if-version` from before it is a `conflict`.
A cursor that 0.2.0 gave for an epoch before its last change of lanes names no branch. So the recording of 0.2.0 is compared with the branch filled in.
Until `upgrade finalise`, a replica knows only the branches that it has run since it started, so `Client::changes` can give `Gone` across a power cut of all its replicas. `explain` does not work while all sequencers are down.

The extra epoch changes what the simulator's seeds do. None of the sweep's then reached the counter `hurried`, which one of about 260 had reached before, once. So the sweep also plays four seeds in which a replica stalls during strides.
