# R25. Until an upgrade is finalised, a change of lanes can cost a feed reader its cursor

Found by an independent test of the fix of [R17](r17-lost-history-passes.md), by a model. It is open, and 0.2.0 does not have it.

In a cluster of format 17, a sound cursor gets `changes_gone`, although every change is still there. It shows in two ways:

- The reader is away during a reboot and a later change of lanes, or during two changes of lanes.
- The reader is behind when the lanes change. It gets its next cursor from a sequencer of 0.2.0, and presents that to an upgraded one.

## Cause

Format 17 keeps only the closing branch through a change of lanes, and 0.2.0 writes zeros in a cursor whose branch it has forgotten. Either cursor is too old to tell, and the fix of R17 refuses those.

## Tries

1. Each sequencer remembered the dropped branches, and used them to check cursors. That failed, and was taken out: a node replaces its process at a change of lanes, so it remembers nothing.
2. Letting such cursors pass at format 17 was not taken. A reader of a lost history would go on with no error, which is R17, and worse than a refusal.

Left to try: each sequencer stores the dropped branches in a file that 0.2.0 ignores, and asks the others before it refuses. That would not help a cursor with zeros, which names no branch.

## Meanwhile

Finalise before changing the lanes. If the cluster has never been rolled back, a refused reader can go on from its cursor's position, which is the part before the `@`.

## Test

`upgrade_refuses_sound_cursor.py`, with the cases `away` and `mixed`.
