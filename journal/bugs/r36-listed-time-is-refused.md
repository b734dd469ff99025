# R36. A restore refused a time that a check had listed

Found by [fresh seeds](t1-fresh-seeds.md) of the simulator: 120003612, 130002895, 130004034 and 130007137 on `2228fb98`. `backup --check` listed a span's last time, and a later restore refused it.
The times lay 11 to 64 ms beyond what the target then allowed. It was not tried on real processes, where it needs two replicas that upload at once, or one that stops between two writes.

## The cause

A span's last time is the latest that its next epoch is known to have reached. A replica knows only a lower bound of that, and siblings know different ones. The inventory kept only the furthest *position*, and so could lose the latest *time*.

| Seed | What had told the time | What became of it |
|---|---|---|
| 120003612, 130004034 | a segment | a sibling's segment covered it, so it no longer counted |
| 130007137 | a progress | a sibling stored a further one, with an earlier time |
| 130002895 | the copy of a progress | a gap began there, and the pruning took the copy for spare |

## The fix

Before a restore refuses a time past a span's end, it asks every copy of a progress and every segment, whether they count or not. Those of a twin, and segments of 0.2.0, are left out.
A copy is deleted only once its time has been passed too, and one from before a gap stays for as long as the gap.

A check lists no more than before, so it rests on no further objects. Raising a progress's time to the greatest known was not chosen: a sibling in a race cannot know the other's, and a twin's time could get in.

## Tests

`a_listed_time_outlasts_*` in `crates/backup/src/inventory/tests.rs` build the three targets by hand. Each failed before the fix. Two more show that a twin's time is not believed, and that copies are still pruned.

## Cost

A restore to a time outside all spans lists the segments once more. A few more objects of about 150 bytes stay for each gap.
