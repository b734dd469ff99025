# R25. Until an upgrade is finalised, a change of lanes could cost a feed reader its cursor

Found by an independent test of the fix of [R17](r17-lost-history-passes.md), by a model. 0.2.0 does not have it.

In a cluster of format 17, a sound cursor gets `changes_gone`, although every change is still there. It shows in two ways:

- The reader is away during a reboot and a later change of lanes, or during two changes of lanes.
- The reader is behind when the lanes change. It gets its next cursor from a sequencer of 0.2.0, and presents that to an upgraded one.

## Cause

Format 17 keeps only the closing branch through a change of lanes, and 0.2.0 writes zeros in a cursor whose branch it has forgotten. Either cursor is too old to tell, and the fix of R17 refuses those.

## Tries

1. Each sequencer remembered the dropped branches, and used them to check cursors. That failed, and was taken out: a node replaces its process at a change of lanes, so it remembers nothing.
2. Letting such cursors pass at format 17 was not taken. A reader of a lost history would go on with no error, which is R17, and worse than a refusal.

## Fix

While the format lists no branches, each sequencer keeps them in the file `branches`, which 0.2.0 ignores. So it judges cursors and marks across a change of lanes as format 18 does.
A sequencer that lacks a branch, as one of a new lane does, asks those of the first lane.

Two kinds of cursor cannot be judged by anyone, because 0.2.0 has destroyed the evidence: one with zeros, and one from before a change of lanes that 0.2.0 made. They pass, as they did there, but only for epochs whose branch format 17 drops. Any other cursor that is too old to tell is still refused.

An independent test of upgrades, by a model, then found that rule one epoch short. A page of 0.2.0 usually ends exactly at the change of lanes, so its cursor's last epoch is the era's genesis, and was still refused.
That epoch now passes too. `cursor_at_the_change_of_lanes.py` shows it.

## Elsewhere

A sequencer that lacks a branch marks its cursors with the next that it knows. One that knew more would have called those `history_changed`, so such a mark fits wherever that later branch is.

## Tests

`upgrade_refuses_sound_cursor.py` in both cases. `lane_change_forgets_history.py` with `CASE=unfinalised` checks that a lost cursor stays refused, on the new lane too.
`the_folders_of_0_2_0_open_whole` demanded the refusal of a sound cursor of 0.2.0, and demands its changes instead.

## Cost

A small file. A lost cursor passes if the first lane's sequencers all ran 0.2.0 during the change of lanes, or have all lost their folders since.
